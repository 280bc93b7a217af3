//! The memory behind one view's blocks: fetching it, mapping it, and saving what was written.
//! Mechanism only: what to hold is decided elsewhere.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use saltpan_proto::PAGE_BYTES;
use saltpan_proto::local::{Call, Reply, ToNode};

use super::backing::{Backing, must};
use super::event::{BlockRef, Event};
use super::parallel;
use super::pieces::Pieces;
use super::threads::Threading;
use crate::changes::Baseline;
use crate::link::unexpected;
use crate::memory::Slot;
use crate::remote::RemoteRange;
use crate::{BLOCK_BYTES, Error, Result, mapping};

/// What one page of page tables covers, two levels up. Replacing that much at once frees both.
const TABLE_SPAN_BYTES: usize = 1 << 30;
/// Likewise three levels up. Replacing takes as many spare addresses, so only vast views do this.
const VAST_TABLE_SPAN_BYTES: usize = 1 << 39;

/// How many blocks may be left with empty page tables, of 4 KiB each or less, by pieces that are gone.
const VACATED_BLOCKS: usize = 2048;
/// Likewise in a vast view, where each may have three tables to itself.
const VAST_VACATED_BLOCKS: usize = 8;

/// How many blocks are worth a thread: to hash or clear, and to take out of the page tables.
const SCANS_OF_THREAD: usize = 4;
const UNMAPS_OF_THREAD: usize = 32;

enum Frame {
    Fetching {
        ahead: bool,
    },
    /// A cache slot.
    Lent(u32),
    /// Read-only zeros.
    Zeros,
    /// A workspace slot that has yet to be cleared.
    Blank(Slot),
    /// A workspace slot with the same bytes as the node, which the program has not seen.
    Loaded(Slot),
    /// A workspace slot, and what the node has for the block.
    Own(Slot, Baseline),
    /// The slot is with a `Store`.
    Storing,
    /// The only copy, which the node would not take.
    Unsaved(Slot),
}

struct Block {
    frame: Frame,
    /// Which of the view's mappings shows it, if any.
    mapped: Option<u64>,
    /// The program has been able to reach it.
    shown: bool,
    /// The program has been able to write it since its baseline was taken.
    exposed: bool,
}

/// What came of a call.
pub(super) enum Answered {
    Arrived,
    NotFetched { ahead: bool, error: Option<Error> },
    Stored,
}

/// The blocks that a view holds.
pub(super) struct Frames {
    // First, so that nothing is mapped any more when the slots are dropped.
    pub(super) backing: Backing,
    blocks: BTreeMap<u64, Block>,
    /// How many times a block has been mapped.
    mappings: u64,
    /// Blocks that were mapped and have no page-table entries yet.
    bare: Vec<u64>,
    /// The blocks that a checkpoint has yet to look at, and those whose copies it is storing.
    unchecked: BTreeSet<u64>,
    copying: BTreeSet<u64>,
    /// Calls under way, of each kind.
    pub(super) fetching: usize,
    pub(super) storing: usize,
    /// Cache slots that are held or asked for.
    pub(super) borrowed: usize,
}

impl Frames {
    pub(super) fn new(backing: Backing) -> Self {
        Self {
            backing,
            blocks: BTreeMap::new(),
            mappings: 0,
            bare: Vec::new(),
            unchecked: BTreeSet::new(),
            copying: BTreeSet::new(),
            fetching: 0,
            storing: 0,
            borrowed: 0,
        }
    }

    pub(super) fn is_writable(&self) -> bool {
        self.backing.span.is_writable()
    }

    /// How many slots it takes up.
    pub(super) fn len(&self) -> usize {
        self.blocks.len()
    }

    pub(super) fn holds(&self, block: u64) -> bool {
        self.blocks.contains_key(&block)
    }

    /// Whether a block is held, and no call for it is under way.
    pub(super) fn is_settled(&self, block: u64) -> bool {
        let busy = |held: &Block| matches!(held.frame, Frame::Fetching { .. } | Frame::Storing);
        self.blocks.get(&block).is_some_and(|held| !busy(held)) && !self.copying.contains(&block)
    }

    /// A number that is the same for as long as a block stays mapped.
    pub(super) fn mapping_of(&self, block: u64) -> Option<u64> {
        self.blocks.get(&block)?.mapped
    }

    pub(super) fn is_mapped(&self, block: u64) -> bool {
        self.mapping_of(block).is_some()
    }

    pub(super) fn is_at_node(&self, block: u64) -> bool {
        self.backing.is_at_node(&self.backing.block(block))
    }

    /// Starts to get a block that is not held, and has no pieces.
    pub(super) fn fetch(&mut self, block: u64, ahead: bool) -> Result<()> {
        self.backing.check_kept(&self.backing.block(block))?;
        let (range, memory) = (self.backing.range.name(), &self.backing.range.txn.link.memory);
        let frame = match (self.is_at_node(block), self.is_writable()) {
            (false, false) => Frame::Zeros,
            (false, true) => Frame::Blank(memory.take_slot()?),
            (true, false) => {
                self.borrowed += 1;
                self.call(block, Call::Borrow { range, block, ahead }, None);
                Frame::Fetching { ahead }
            }
            (true, true) => {
                let (slot, packed) = (memory.take_slot()?, self.backing.range.grid.packed(block));
                self.call(block, Call::Load { range, packed, slot: slot.number }, Some(slot));
                Frame::Fetching { ahead }
            }
        };
        self.fetching += usize::from(matches!(frame, Frame::Fetching { .. }));
        self.blocks.insert(block, Block { frame, mapped: None, shown: false, exposed: false });
        Ok(())
    }

    /// Takes in the answer to a block's call. A block that was evicted is kept if it is `wanted`.
    pub(super) fn handle_answer(
        &mut self,
        block: u64,
        reply: Result<Reply>,
        slot: Option<Slot>,
        wanted: bool,
    ) -> Answered {
        let mut held = self.blocks.remove(&block).expect("a block stays until it is answered");
        let Frame::Fetching { ahead } = held.frame else {
            self.handle_stored(block, held, reply, slot.expect("a store has a slot"), wanted);
            return Answered::Stored;
        };
        self.fetching -= 1;
        self.borrowed -= usize::from(slot.is_none() && !matches!(reply, Ok(Reply::Lent { .. })));
        held.frame = match (reply, slot) {
            (Ok(Reply::Done), Some(slot)) => Frame::Loaded(slot),
            (Ok(Reply::Lent { slot }), None) => Frame::Lent(slot),
            (Ok(Reply::Zeros), None) => Frame::Zeros,
            (Ok(Reply::Declined), _) => return Answered::NotFetched { ahead, error: None },
            (reply, _) => {
                let error = Some(reply.map_or_else(|error| error, |other| unexpected(&other)));
                return Answered::NotFetched { ahead, error };
            }
        };
        self.blocks.insert(block, held);
        Answered::Arrived
    }

    fn handle_stored(
        &mut self,
        block: u64,
        held: Block,
        reply: Result<Reply>,
        slot: Slot,
        wanted: bool,
    ) {
        self.storing -= 1;
        let frame = match reply {
            Ok(_) if !wanted && held.mapped.is_none() => return,
            Ok(_) => Frame::Loaded(slot),
            Err(error) => {
                self.backing.fail(error);
                Frame::Unsaved(slot)
            }
        };
        self.blocks.insert(block, Block { frame, ..held });
    }

    /// Maps those of some blocks that have arrived.
    pub(super) fn map(&mut self, blocks: impl IntoIterator<Item = u64>) {
        let is_ready = |block: &u64| {
            let held = self.blocks.get(block).filter(|held| held.mapped.is_none());
            held.is_some_and(|held| !matches!(held.frame, Frame::Fetching { .. } | Frame::Storing))
        };
        let blocks: BTreeSet<u64> = blocks.into_iter().filter(is_ready).collect();
        let mut taken = self.take_out(blocks);
        let backing = &self.backing;
        let unprepared = |(_, held): &&mut (u64, Block)| {
            matches!(held.frame, Frame::Blank(_) | Frame::Loaded(_))
        };
        let mut unprepared: Vec<_> = taken.iter_mut().filter(unprepared).collect();
        parallel::for_each(&mut unprepared, SCANS_OF_THREAD, |(block, held)| {
            held.frame = prepare(backing, *block, std::mem::replace(&mut held.frame, Frame::Zeros));
        });
        let parts = taken.iter().map(|(block, held)| {
            let (addresses, in_slot) = self.place_of(*block);
            let source = match &held.frame {
                Frame::Zeros => None,
                Frame::Lent(slot) => Some(backing.link().memory.cache_slot(*slot)),
                Frame::Own(slot, _) | Frame::Unsaved(slot) => Some(slot.source()),
                _ => unreachable!("it has arrived, and was prepared"),
            };
            (addresses, source.map(|(file, start)| (file, start + in_slot)))
        });
        must(backing.span.show(parts.collect()));
        for (block, held) in taken {
            self.mappings += 1;
            self.bare.push(block);
            let (mapped, exposed) = (Some(self.mappings), self.is_writable());
            self.blocks.insert(block, Block { mapped, shown: true, exposed, ..held });
        }
    }

    fn take_out(&mut self, blocks: impl IntoIterator<Item = u64>) -> Vec<(u64, Block)> {
        blocks.into_iter().filter_map(|block| self.blocks.remove_entry(&block)).collect()
    }

    /// Fills in the page tables of the blocks that were just mapped. It is most of the cost of
    /// mapping, so a thread that waits for one of them is woken first. `Many` threads are quicker to
    /// do it for themselves, as they go.
    pub(super) fn populate(&mut self, threads: Threading) {
        for block in std::mem::take(&mut self.bare) {
            if threads == Threading::Few && self.is_mapped(block) {
                mapping::populate(self.place_of(block).0);
            }
        }
    }

    /// Makes the page at an address raise SIGBUS.
    pub(super) fn poison(&self, address: usize) {
        let page = address - address % PAGE_BYTES as usize;
        must(self.backing.span.poison(page..page + PAGE_BYTES as usize));
    }

    /// Lets settled blocks go, and returns for each whether the program could have used it. Those
    /// that were changed stay held until the node has them.
    pub(super) fn evict(&mut self, blocks: &[u64], pieces: &Pieces) -> Vec<bool> {
        let was_mapped = |block: &u64| self.blocks.get_mut(block)?.mapped.take().map(|_| *block);
        let mut unmapped: Vec<_> = blocks.iter().filter_map(was_mapped).collect();
        self.depopulate(&mut unmapped);
        self.hide_around(unmapped, pieces);
        self.store_changes(blocks);
        let (mut used, mut unused) = (Vec::new(), Vec::new());
        let mut evict = |&block: &u64| {
            let shown = self.blocks[&block].shown;
            if !matches!(self.blocks[&block].frame, Frame::Storing) {
                match self.blocks.remove(&block).map(|held| held.frame) {
                    Some(Frame::Lent(slot)) if shown => used.push(slot),
                    Some(Frame::Lent(slot)) => unused.push(slot),
                    Some(Frame::Unsaved(_)) => self.backing.discard(self.backing.block(block)),
                    _ => {}
                }
            }
            shown
        };
        let shown = blocks.iter().map(&mut evict).collect();
        self.borrowed -= used.len() + unused.len();
        give_back(&self.backing.range, used, unused);
        shown
    }

    /// Empties the page tables of mapped blocks. That is most of the work of unmapping them, and many
    /// threads can do it at once. Each call interrupts every processor that runs the program.
    fn depopulate(&self, blocks: &mut [u64]) {
        if blocks.len() < 2 * UNMAPS_OF_THREAD {
            return;
        }
        blocks.sort_unstable();
        let adjacent = blocks.chunk_by(|a, b| a + 1 == *b);
        let mut runs: Vec<_> = adjacent.flat_map(|run| run.chunks(UNMAPS_OF_THREAD)).collect();
        let runs_of_thread = (runs.len() * UNMAPS_OF_THREAD / blocks.len()).max(1);
        parallel::for_each(&mut runs, runs_of_thread, |run| {
            let addresses = self.place_of(run[0]).0.start..self.place_of(run[run.len() - 1]).0.end;
            // SAFETY: a mapped block shows a shared file or read-only zeros, so it keeps its bytes.
            let _ = unsafe { mapping::drop_pages(addresses) };
        });
    }

    /// Takes away the right to write. From here on no block can change.
    pub(super) fn revoke_writes(&mut self, pieces: &Pieces) {
        let mapped = self.blocks.iter().filter(|(_, held)| held.mapped.is_some());
        let shown = mapped.map(|(&block, _)| self.backing.block(block)).chain(pieces.resident());
        let shown: Vec<_> = shown.map(|offsets| self.backing.addresses(&offsets)).collect();
        must(self.backing.span.revoke_writes(shown.into_iter()));
    }

    /// Stores the changes in a view whose writes were revoked, with at most `limit` stores under
    /// way, and says whether all are answered.
    pub(super) fn flush(&mut self, limit: usize) -> bool {
        while self.storing < limit {
            let exposed = self.blocks.iter().filter(|(_, held)| held.exposed);
            let next: Vec<_> =
                exposed.map(|(&block, _)| block).take(limit - self.storing).collect();
            if next.is_empty() {
                break;
            }
            self.store_changes(&next);
        }
        self.storing == 0
    }

    /// Notes the blocks that may have changes now.
    pub(super) fn start_checkpoint(&mut self) {
        let exposed = self.blocks.iter().filter(|(_, held)| held.exposed);
        self.unchecked.extend(exposed.map(|(&block, _)| block));
    }

    /// Stores their changes, with at most `limit` stores under way, and says whether all are answered.
    pub(super) fn checkpoint(&mut self, limit: usize) -> bool {
        while self.storing < limit
            && let Some(&block) = self.unchecked.difference(&self.copying).next()
        {
            self.unchecked.remove(&block);
            if let Err(error) = self.store_copy(block) {
                self.backing.fail(error);
            }
        }
        self.storing == 0
    }

    /// The program may be writing the block. So it is a copy that is compared, sent, and taken for
    /// the new baseline.
    fn store_copy(&mut self, block: u64) -> Result<()> {
        let packed = self.backing.range.grid.packed(block);
        let start = self.backing.range.grid.locate(packed.start).1 as usize;
        let in_slot = start..start + (packed.end - packed.start) as usize;
        let Some(Frame::Own(slot, baseline)) = self.blocks.get_mut(&block).map(|b| &mut b.frame)
        else {
            return Ok(());
        };
        let link = &self.backing.range.txn.link;
        let mut copy = link.memory.take_slot()?;
        // SAFETY: no call names the copy yet. The block's own bytes are only copied, and a fork that
        // races with a store may see either value.
        let bytes = unsafe {
            let bytes = &mut copy.bytes()[in_slot.clone()];
            slot.visit(|own| bytes.copy_from_slice(&own[in_slot]));
            bytes
        };
        let packed = baseline.changes(bytes, packed.start);
        if !packed.is_empty() {
            *baseline = Baseline::of(bytes);
            let store = Call::Store { range: self.backing.range.name(), packed, slot: copy.number };
            self.backing.call(store, move |view, reply| {
                drop(copy);
                Event::CopyStored { block: BlockRef { view, block }, reply }
            });
            link.flush();
            self.copying.insert(block);
            self.backing.note_stored(self.backing.block(block));
            self.storing += 1;
        }
        Ok(())
    }

    pub(super) fn handle_copy_stored(&mut self, block: u64, reply: Result<Reply>) {
        self.copying.remove(&block);
        self.storing -= 1;
        let Err(error) = reply else { return };
        self.backing.fail(error);
        if let Some(mut held) = self.blocks.remove(&block) {
            if let Frame::Own(slot, _) = held.frame {
                held.frame = Frame::Unsaved(slot);
            }
            self.blocks.insert(block, held);
        }
    }

    /// The blocks that lie in the node's cache.
    pub(super) fn lent(&self) -> Vec<u64> {
        let lent = self.blocks.iter().filter(|(_, held)| matches!(held.frame, Frame::Lent(_)));
        lent.map(|(&block, _)| block).collect()
    }

    /// Puts a copy in the place of a lent block, and says whether that worked.
    pub(super) fn copy_lent(&mut self, block: u64) -> bool {
        let Frame::Lent(lent) = self.blocks[&block].frame else { return true };
        let memory = &self.backing.range.txn.link.memory;
        let (cache, start) = memory.cache_slot(lent);
        let (Ok(cache), Ok(mut slot)) = (cache.get(), memory.take_slot()) else { return false };
        // SAFETY: no call or view has the slot yet.
        if rustix::io::pread(cache, unsafe { slot.bytes() }, start) != Ok(BLOCK_BYTES as usize) {
            return false;
        }
        let copy = Block { frame: Frame::Loaded(slot), mapped: None, shown: true, exposed: false };
        self.blocks.insert(block, copy);
        self.borrowed -= 1;
        self.map([block]);
        true
    }

    /// Unmaps the view, and only then gives its cache slots back.
    pub(super) fn close(self) {
        let mapped = self.blocks.iter().filter(|(_, held)| held.mapped.is_some());
        self.depopulate(&mut mapped.map(|(&block, _)| block).collect::<Vec<_>>());
        drop(self.backing.span);
        let lent = |shown: bool| {
            let slot = |held: &Block| match held.frame {
                Frame::Lent(slot) if held.shown == shown => Some(slot),
                _ => None,
            };
            self.blocks.values().filter_map(slot).collect()
        };
        give_back(&self.backing.range, lent(true), lent(false));
    }

    /// How many blocks may be left with empty page tables, unless that is all of them.
    pub(super) fn most_vacated_blocks(&self) -> Option<usize> {
        let most = if self.is_vast() { VAST_VACATED_BLOCKS } else { VACATED_BLOCKS };
        (self.backing.range.grid.blocks() > most as u64).then_some(most)
    }

    fn is_vast(&self) -> bool {
        self.backing.span.addresses().len() > 2 * VAST_TABLE_SPAN_BYTES
    }

    /// Hides the whole gap around each of some blocks, which are not mapped and have no pieces. That
    /// takes neighbours in one call, leaves one entry in the kernel's list of mappings, and frees the
    /// page tables, which a single block is too small to do.
    pub(super) fn hide_around(&mut self, mut blocks: Vec<u64>, pieces: &Pieces) {
        blocks.sort_unstable();
        let (all, mut hidden_to) = (self.backing.pages(), 0);
        let table_span = if self.is_vast() { VAST_TABLE_SPAN_BYTES } else { TABLE_SPAN_BYTES };
        for block in blocks {
            let own = self.place_of(block).0;
            if own.end <= hidden_to {
                continue;
            }
            let mapped =
                |(&block, held): (&u64, &Block)| held.mapped.map(|_| self.backing.block(block));
            let before = self.blocks.range(..block).rev().find_map(mapped);
            let after = self.blocks.range(block..).find_map(mapped);
            let gap = pieces.gap_around(&self.backing.block(block));
            let start = before.map_or(all.start, |before| before.end).max(gap.start);
            let end = after.map_or(all.end, |after| after.start).min(gap.end);
            let Range { start, end } = self.backing.addresses(&(start..end));
            hidden_to = end.min(own.end.next_multiple_of(table_span));
            must(self.backing.span.hide(start.max(own.start - own.start % table_span)..hidden_to));
        }
    }

    /// Sends the node what changed in blocks that can no longer be written.
    fn store_changes(&mut self, blocks: &[u64]) {
        let exposed: Vec<_> =
            blocks.iter().copied().filter(|block| self.blocks[block].exposed).collect();
        let mut taken: Vec<_> =
            self.take_out(exposed).into_iter().map(|held| (held, Vec::new())).collect();
        let backing = &self.backing;
        parallel::for_each(&mut taken, SCANS_OF_THREAD, |((block, held), changes)| {
            if let Frame::Own(slot, baseline) = &mut held.frame {
                let start = backing.range.grid.packed(*block).start;
                *changes =
                    with_bytes(backing, slot, *block, |bytes| baseline.changes(bytes, start));
            }
        });
        for ((block, held), packed) in taken {
            let frame = match held.frame {
                Frame::Own(slot, _) if !packed.is_empty() => {
                    self.backing.note_stored_packed(&packed);
                    let store =
                        Call::Store { range: self.backing.range.name(), packed, slot: slot.number };
                    self.call(block, store, Some(slot));
                    self.storing += 1;
                    Frame::Storing
                }
                other => other,
            };
            self.blocks.insert(block, Block { frame, exposed: false, ..held });
        }
        self.backing.link().flush();
    }

    /// A block's addresses, and where in its slot they start.
    fn place_of(&self, block: u64) -> (Range<usize>, u64) {
        let offsets = self.backing.block(block);
        (self.backing.addresses(&offsets), offsets.start % BLOCK_BYTES)
    }

    fn call(&self, block: u64, call: Call, slot: Option<Slot>) {
        let answer =
            move |view, reply| Event::Answer { block: BlockRef { view, block }, reply, slot };
        self.backing.call(call, answer);
    }
}

/// Makes a frame fit to be mapped.
fn prepare(backing: &Backing, block: u64, frame: Frame) -> Frame {
    match frame {
        Frame::Blank(mut slot) => {
            if !slot.fresh {
                with_bytes(backing, &mut slot, block, |bytes| bytes.fill(0));
            }
            Frame::Own(slot, Baseline::Zeros)
        }
        // It will never be compared.
        Frame::Loaded(slot) if !backing.is_writable() => Frame::Own(slot, Baseline::Zeros),
        Frame::Loaded(mut slot) => {
            let baseline = with_bytes(backing, &mut slot, block, |bytes| Baseline::of(bytes));
            Frame::Own(slot, baseline)
        }
        ready => ready,
    }
}

/// Lends the view's bytes in a block's slot. The program must not be able to write them.
fn with_bytes<T>(
    backing: &Backing,
    slot: &mut Slot,
    block: u64,
    visitor: impl FnOnce(&mut [u8]) -> T,
) -> T {
    let packed = backing.range.grid.packed(block);
    let start = backing.range.grid.locate(packed.start).1 as usize;
    let len = (packed.end - packed.start) as usize;
    // SAFETY: a slot is only in hand while no call names it, and every caller has it unmapped or has
    // revoked writes, in which case it only reads.
    unsafe { slot.visit(|bytes| visitor(&mut bytes[start..][..len])) }
}

fn give_back(range: &RemoteRange, used: Vec<u32>, unused: Vec<u32>) {
    if !used.is_empty() {
        range.txn.link.tell(&ToNode::GiveBack { slots: used });
    }
    if !unused.is_empty() {
        range.txn.link.tell(&ToNode::GiveBackUnused { slots: unused });
    }
}
