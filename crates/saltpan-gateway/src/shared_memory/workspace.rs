//! One connection's memory, which both the program and the node write.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;

use parking_lot::Mutex;
use saltpan_proto::local::ARENA_BYTES;
use saltpan_proto::{BLOCK_BYTES, Error, Result};

use super::mapping::Mapping;
use crate::slots::UserMappings;

/// The node maps a workspace piecemeal: a hundred whole ones would fill its address space.
const CHUNK_BYTES: u64 = 256 * BLOCK_BYTES;
/// Bounds the page tables that a program can make the node keep.
const MAX_CHUNKS: usize = 16;
/// Each slot that the node touches may cost it this much in page tables.
const TABLE_BYTES_PER_SLOT: u64 = BLOCK_BYTES / 512;

pub(crate) struct Workspace {
    file: File,
    /// By number, the most recently used last.
    chunks: Mutex<VecDeque<(u64, Arc<Mapping>)>>,
    user: Arc<UserMappings>,
    /// Its size when it was last measured, which `user` counts.
    counted_bytes: Mutex<u64>,
}

impl Workspace {
    pub fn new(user: Arc<UserMappings>) -> io::Result<Self> {
        let file = super::create_sealed("saltpan-workspace", ARENA_BYTES)?;
        Ok(Self { file, chunks: Mutex::default(), user, counted_bytes: Mutex::default() })
    }

    /// The most that the node's page tables take once it has touched the slots up to this one.
    pub fn table_bytes(slot: u32) -> u64 {
        u64::from(slot).min(MAX_CHUNKS as u64 * CHUNK_BYTES / BLOCK_BYTES) * TABLE_BYTES_PER_SLOT
    }

    pub fn descriptor(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }

    /// Measures it, and counts the result against its user.
    pub fn resident_bytes(&self) -> u64 {
        let mut counted_bytes = self.counted_bytes.lock();
        let bytes = super::resident_bytes(&self.file);
        drop(self.user.expose(counted_bytes.saturating_sub(bytes)));
        self.user.recount(std::mem::replace(&mut *counted_bytes, bytes), bytes);
        bytes
    }

    /// The program has hung up. The kernel would charge the node for the pages that it touched first,
    /// for as long as the program kept its descriptor. A node that is stopping must not call this: a
    /// view that still maps a slot would show zeros.
    pub fn free(&self) {
        super::free(&self.file, 0..ARENA_BYTES);
    }

    /// Whether [`Self::slot`] needs no new mapping for it.
    pub fn has_mapped(&self, slot: u32) -> bool {
        let number = u64::from(slot) * BLOCK_BYTES / CHUNK_BYTES;
        self.chunks.lock().iter().any(|&(mapped, _)| mapped == number)
    }

    pub fn slot(&self, slot: u32) -> Result<Slot> {
        let offset = u64::from(slot) * BLOCK_BYTES;
        if offset >= ARENA_BYTES {
            return Err(Error::bad_value(format!("the workspace has no slot {slot}")));
        }
        let chunk = self.chunk(offset / CHUNK_BYTES).map_err(|error| {
            Error::unavailable(format!("the node cannot map the workspace: {error}"))
        })?;
        Ok(Slot { chunk, start: offset % CHUNK_BYTES })
    }

    fn chunk(&self, number: u64) -> io::Result<Arc<Mapping>> {
        let mut chunks = self.chunks.lock();
        let known = chunks.iter().rposition(|&(mapped, _)| mapped == number);
        let chunk = match known.and_then(|at| chunks.remove(at)) {
            Some((_, chunk)) => chunk,
            None => {
                let start = number * CHUNK_BYTES;
                let map = || Mapping::new(&self.file, start..start + CHUNK_BYTES);
                Arc::new(self.user.stalls.count(map)?)
            }
        };
        if chunks.len() == MAX_CHUNKS {
            self.user.stalls.count(|| drop(chunks.pop_front()));
        }
        chunks.push_back((number, chunk.clone()));
        Ok(chunk)
    }
}

impl Drop for Workspace {
    fn drop(&mut self) {
        self.user.stalls.count(|| self.chunks.get_mut().clear());
        drop(self.user.expose(*self.counted_bytes.get_mut()));
        self.user.recount(*self.counted_bytes.get_mut(), 0);
    }
}

/// One slot of a workspace.
///
/// The protocol gives it to the node for the length of a call, but nothing can hold a program to
/// that. So its bytes are only copied or compressed, and no length or offset is taken from them
/// in place. A program that breaks the rule garbles its own data and nothing else.
pub(crate) struct Slot {
    chunk: Arc<Mapping>,
    start: u64,
}

impl Slot {
    pub fn bytes(&self, bytes: Range<u64>) -> &[u8] {
        // SAFETY: the chunk lives as long as `self`, the file cannot shrink, any bits are valid
        // bytes, and nothing depends on their staying the same (see the type).
        unsafe { &*self.in_chunk(bytes) }
    }

    pub fn bytes_mut(&mut self, bytes: Range<u64>) -> &mut [u8] {
        // SAFETY: as in `bytes`.
        unsafe { &mut *self.in_chunk(bytes) }
    }

    /// Whether these bytes have pages already, so that touching them takes no memory.
    pub fn is_resident(&self, bytes: Range<u64>) -> bool {
        assert!(bytes.end <= BLOCK_BYTES, "outside the slot");
        self.chunk.is_resident(self.start + bytes.start..self.start + bytes.end)
    }

    fn in_chunk(&self, bytes: Range<u64>) -> *mut [u8] {
        assert!(bytes.end <= BLOCK_BYTES, "outside the slot");
        self.chunk.bytes(self.start + bytes.start..self.start + bytes.end)
    }
}
