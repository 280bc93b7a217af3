//! Copy calls: bytes move between a caller's buffer and the node through workspace slots, several
//! blocks at a time.
//!
//! The buffer may itself be a view, so it is only ever touched with no lock held.

use std::ops::Range;
use std::sync::mpsc;
use std::time::Instant;

use saltpan_proto::local::{BlockGrid, Call, Reply};

use crate::Result;
use crate::interrupt::WaitLimit;
use crate::memory::Slot;
use crate::remote::RemoteRange;

/// Enough reads in flight to keep a disk busy.
pub(crate) const READ_DEPTH: u32 = 16;
/// The node only copies a store into its own buffers, so a few are enough.
const WRITE_DEPTH: u32 = 4;

/// The part of a copy that lies in one block.
pub(crate) struct Part {
    pub(crate) packed: Range<u64>,
    pub(crate) in_buffer: Range<usize>,
    pub(crate) in_slot: Range<usize>,
}

/// Cuts `bytes` from the packed offset `start` on at the block boundaries.
pub(crate) fn parts(grid: BlockGrid, start: u64, bytes: usize) -> impl Iterator<Item = Part> {
    let (mut next, end) = (start, start + bytes as u64);
    std::iter::from_fn(move || {
        (next < end).then(|| {
            let (block, in_slot) = grid.locate(next);
            let packed = next..grid.packed(block).end.min(end);
            let run = |from: u64| from as usize..(from + packed.end - packed.start) as usize;
            next = packed.end;
            Part { in_buffer: run(packed.start - start), in_slot: run(in_slot), packed }
        })
    })
}

/// Fills `out` from the packed offset `start` on.
pub(crate) fn read(range: &RemoteRange, start: u64, out: &mut [u8]) -> Result<()> {
    let load = |part: &Part, slot: &mut Slot| Call::Load {
        range: range.name(),
        packed: part.packed.clone(),
        slot: slot.number,
    };
    pipeline(range, parts(range.grid, start, out.len()), READ_DEPTH, load, |part, slot| {
        // SAFETY: the node has answered, so it has done with the slot.
        out[part.in_buffer].copy_from_slice(&unsafe { slot.bytes() }[part.in_slot]);
    })
}

/// Stores `bytes` from the packed offset `start` on. If this fails, so does the transaction.
pub(crate) fn write(range: &RemoteRange, start: u64, bytes: &[u8]) -> Result<()> {
    let store = |part: &Part, slot: &mut Slot| stage(range, part, bytes, slot);
    pipeline(range, parts(range.grid, start, bytes.len()), WRITE_DEPTH, store, |_, _| {})
        .inspect_err(|error| range.txn.fail(error))
}

/// Queues runs of `all`, the bytes of a small range, to be sent with the end call.
pub(crate) fn write_behind(range: &RemoteRange, all: &[u8], runs: &[Range<u64>]) -> Result<()> {
    for block in parts(range.grid, 0, all.len()) {
        let clip =
            |run: &Range<u64>| run.start.max(block.packed.start)..run.end.min(block.packed.end);
        let packed: Vec<_> = runs.iter().map(clip).filter(|run| !run.is_empty()).collect();
        if !packed.is_empty() {
            let mut slot = range.txn.link.memory.take_slot()?;
            stage(range, &block, all, &mut slot);
            let store = Call::Store { range: range.name(), packed, slot: slot.number };
            range.txn.write_behind(store, slot);
        }
    }
    Ok(())
}

/// Copies a part into a slot that no call names yet, and returns the call that stores it.
fn stage(range: &RemoteRange, part: &Part, bytes: &[u8], slot: &mut Slot) -> Call {
    // SAFETY: the node has not been told of the slot, and no view maps it.
    let staged = unsafe { slot.bytes() };
    staged[part.in_slot.clone()].copy_from_slice(&bytes[part.in_buffer.clone()]);
    Call::Store { range: range.name(), packed: vec![part.packed.clone()], slot: slot.number }
}

/// Makes one call for each part, with up to `depth` in flight. A slot travels with its call, so
/// that it is not reused under the node if the caller gives up.
pub(crate) fn pipeline<P: Send + 'static>(
    range: &RemoteRange,
    mut parts: impl Iterator<Item = P>,
    depth: u32,
    mut prepare: impl FnMut(&P, &mut Slot) -> Call,
    mut finish: impl FnMut(P, &mut Slot),
) -> Result<()> {
    let link = &range.txn.link;
    let first = Vec::from_iter(parts.by_ref().take(depth as usize));
    let most = first.len().max(1);
    let share = link.start_copy(most as u32);
    let mut parts = first.into_iter().chain(parts);
    let (sender, answers) = mpsc::channel();
    let mut wait_limit = WaitLimit::interruptible(None);
    let mut in_flight = 0;
    loop {
        while in_flight < share.slots()
            && let Some(part) = parts.next()
        {
            let mut slot = link.memory.take_slot()?;
            let (call, sender) = (prepare(&part, &mut slot), sender.clone());
            link.queue(call, move |reply| drop(sender.send((reply, part, slot))));
            in_flight += 1;
            if most > 1 {
                link.flush();
            }
        }
        if in_flight == 0 {
            return Ok(());
        }
        wait_limit.next_sleep()?;
        let asked = Instant::now();
        let (reply, part, mut slot) = link.wait(&answers, wait_limit)?;
        link.count_stall(asked.elapsed());
        in_flight -= 1;
        if let Reply::Doomed(error) = reply? {
            return Err(error);
        }
        finish(part, &mut slot);
    }
}
