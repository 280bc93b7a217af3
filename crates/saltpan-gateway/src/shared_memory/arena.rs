//! One user's part of the cache: a file in memory, cut into slots, that only the node can write.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::fs::FallocateFlags;
use saltpan_proto::local::ARENA_BYTES;
use saltpan_proto::{BLOCK_BYTES, PAGE_BYTES};

use super::mapping::Mapping;

const ARENA_SLOTS: u32 = (ARENA_BYTES / BLOCK_BYTES) as u32;
/// Up to this many bytes take only the pages that they touch.
const MAX_SPARSE_BYTES: u64 = BLOCK_BYTES / 4;

/// How a slot's memory is kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Shape {
    /// All its pages, mapped in the node, and passed from block to block without being freed.
    Whole,
    /// Only some pages, reached by system calls, because mapping them would cost more in page tables.
    Sparse,
}

impl Shape {
    pub fn for_len(len: u64) -> Self {
        if len <= MAX_SPARSE_BYTES { Self::Sparse } else { Self::Whole }
    }
}

pub(crate) struct Arena {
    file: File,
    mapping: Mapping,
    /// By [`Shape`].
    slots: Mutex<[Slots; 2]>,
}

/// Hands out the lowest free numbers, so that page tables stay few.
struct Slots {
    fresh: Range<u32>,
    freed: BinaryHeap<Reverse<u32>>,
}

impl Arena {
    /// An empty arena for a cache of at most `memory_bytes`.
    pub fn new(memory_bytes: u64) -> io::Result<Self> {
        let whole = (2 * memory_bytes / BLOCK_BYTES + 1024).min(u64::from(ARENA_SLOTS) * 3 / 4);
        let file = super::create_sealed("saltpan-cache")?;
        let mapping = Mapping::new(&file, 0..whole * BLOCK_BYTES)?;
        let slots = [0..whole as u32, whole as u32..ARENA_SLOTS];
        let slots = Mutex::new(slots.map(|fresh| Slots { fresh, freed: BinaryHeap::new() }));
        Ok(Self { file, mapping, slots })
    }

    /// What `bytes` of a slot cost the budget.
    pub fn charge_bytes(memory_bytes: u64, shape: Shape, bytes: &Range<u64>) -> u64 {
        match shape {
            Shape::Whole => BLOCK_BYTES,
            Shape::Sparse => {
                // One more page for its entries in our index and the kernel's; and never so little
                // that the slots could run out before the budget does.
                let pages = bytes.end.div_ceil(PAGE_BYTES) - bytes.start / PAGE_BYTES + 1;
                (pages * PAGE_BYTES).max(memory_bytes / u64::from(ARENA_SLOTS / 4))
            }
        }
    }

    /// A descriptor for a program.
    pub fn open_read_only(&self) -> io::Result<File> {
        File::open(format!("/proc/self/fd/{}", self.file.as_raw_fd()))
    }

    pub fn resident_bytes(&self) -> u64 {
        super::resident_bytes(&self.file)
    }

    /// A slot with no memory behind it yet.
    pub fn frame(self: &Arc<Self>, shape: Shape) -> Option<Frame> {
        let slots = &mut self.slots.lock()[shape as usize];
        let slot = slots.freed.pop().map(|Reverse(slot)| slot).or_else(|| slots.fresh.next())?;
        Some(Frame { arena: self.clone(), slot, shape, warm: false })
    }
}

/// Sole ownership of one slot. Dropping it frees the slot's memory.
pub(crate) struct Frame {
    arena: Arc<Arena>,
    slot: u32,
    shape: Shape,
    warm: bool,
}

impl Frame {
    pub fn slot(&self) -> u32 {
        self.slot
    }

    pub fn shape(&self) -> Shape {
        self.shape
    }

    /// Whether it can take a new block of this arena's user without its memory being freed first.
    pub fn is_reusable_in(&self, arena: &Arc<Arena>) -> bool {
        self.shape == Shape::Whole && Arc::ptr_eq(&self.arena, arena)
    }

    /// Part of a whole frame.
    pub fn bytes(&self, bytes: Range<u64>) -> &[u8] {
        // SAFETY: programs cannot write the arena, and only this frame writes its slot, which takes
        // `&mut self`. The file is sealed against shrinking.
        unsafe { &*self.arena.mapping.bytes(self.in_arena(bytes)) }
    }

    /// Part of a whole frame, to fill.
    pub fn bytes_mut(&mut self, bytes: Range<u64>) -> &mut [u8] {
        if !std::mem::replace(&mut self.warm, true) {
            self.arena.mapping.populate(self.in_arena(0..BLOCK_BYTES));
        }
        // SAFETY: as in `bytes`; and a slot has one frame, so this is its only reference in the node.
        unsafe { &mut *self.arena.mapping.bytes(self.in_arena(bytes)) }
    }

    pub fn write(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let place = offset..offset + bytes.len() as u64;
        match self.shape {
            Shape::Whole => self.bytes_mut(place).copy_from_slice(bytes),
            Shape::Sparse => self.arena.file.write_all_at(bytes, self.in_arena(place).start)?,
        }
        Ok(())
    }

    pub fn read(&self, offset: u64, out: &mut [u8]) -> io::Result<()> {
        let place = offset..offset + out.len() as u64;
        match self.shape {
            Shape::Whole => out.copy_from_slice(self.bytes(place)),
            Shape::Sparse => self.arena.file.read_exact_at(out, self.in_arena(place).start)?,
        }
        Ok(())
    }

    fn in_arena(&self, bytes: Range<u64>) -> Range<u64> {
        assert!(bytes.end <= BLOCK_BYTES, "outside the slot");
        let start = u64::from(self.slot) * BLOCK_BYTES;
        start + bytes.start..start + bytes.end
    }
}

impl Drop for Frame {
    fn drop(&mut self) {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        let start = self.in_arena(0..0).start;
        if let Err(error) = rustix::fs::fallocate(&self.arena.file, flags, start, BLOCK_BYTES) {
            tracing::warn!(%error, "cannot free a slot of the cache");
        }
        self.arena.slots.lock()[self.shape as usize].freed.push(Reverse(self.slot));
    }
}
