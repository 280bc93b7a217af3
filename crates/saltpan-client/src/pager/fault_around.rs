//! Which blocks to ask the node's cache for, around the faults on a read-only view that is kept whole. Pure.
//!
//! A cached block costs no fetch, and such a view has room for it. So it need not be earned, as a
//! window's blocks are, and one call brings many.

use std::ops::Range;

use rangemap::RangeSet;
use saltpan_proto::local::MAX_BLOCKS_OF_CALL;

/// How far one fault of a sweep is followed, while all blocks turn out to be cached.
const REACH_BLOCKS: u64 = 2048;
/// A thread waits for the first call, so that one is short. Each further one is twice the last.
const FIRST_BLOCKS: u64 = 16;
/// A fault that continues nothing gets its huge page.
const STRAY_BLOCKS: u64 = 2;
/// It stops asking once so many more calls have found nothing than have found something.
const MOST_MISSES: i64 = 16;

/// The blocks of one call.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct Probe {
    pub(super) blocks: Range<u64>,
    /// The block at which the calls that follow it stop.
    until: u64,
}

#[derive(Default)]
pub(super) struct FaultAround {
    /// No block is asked for twice, so a fault waits for at most one call before it is served as usual.
    asked: RangeSet<u64>,
    pending: RangeSet<u64>,
    misses: i64,
}

impl FaultAround {
    pub(super) fn is_pending(&self, block: u64) -> bool {
        self.pending.contains(&block)
    }

    /// The call to make for a fault, of the blocks in the next `gap` that the view does not hold.
    pub(super) fn start(&mut self, gap: Range<u64>, is_sweep: bool) -> Option<Probe> {
        let (len, reach) = if is_sweep { (FIRST_BLOCKS, REACH_BLOCKS) } else { (STRAY_BLOCKS, 0) };
        let until = gap.start + reach;
        self.ask(gap, len, until)
    }

    /// Takes in which of a call's blocks were cached. Says whether to go on after it.
    pub(super) fn handle_answer(&mut self, probe: &Probe, slots: &[Option<u32>]) -> bool {
        self.pending.remove(probe.blocks.clone());
        self.misses += if slots.iter().any(Option::is_some) { -1 } else { 1 };
        self.misses = self.misses.max(-MOST_MISSES);
        let is_whole = slots.len() as u64 == probe.blocks.end - probe.blocks.start;
        is_whole && matches!(slots.last(), Some(Some(_))) && probe.blocks.end < probe.until
    }

    /// The call that follows one.
    pub(super) fn after(&mut self, last: &Probe, gap: Range<u64>) -> Option<Probe> {
        let len = 2 * (last.blocks.end - last.blocks.start).next_power_of_two();
        self.ask(gap, len.clamp(FIRST_BLOCKS, MAX_BLOCKS_OF_CALL), last.until)
    }

    fn ask(&mut self, gap: Range<u64>, len: u64, until: u64) -> Option<Probe> {
        // Calls end where the node's runs of slots do, so that no huge page is mapped in halves.
        let step = len.min(FIRST_BLOCKS);
        let end = ((gap.start + len) / step * step)
            .max((gap.start + STRAY_BLOCKS).next_multiple_of(step));
        let wanted = gap.start..gap.end.min(end);
        let blocks = self.asked.gaps(&wanted).next();
        let blocks = blocks.filter(|it| it.start == gap.start && self.misses < MOST_MISSES)?;
        self.asked.insert(blocks.clone());
        self.pending.insert(blocks.clone());
        Some(Probe { blocks, until })
    }
}
