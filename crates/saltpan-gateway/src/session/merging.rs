//! Write coalescing: joins the thin runs that a program stores when it goes down columns.
//!
//! Each run that is written apart takes an entry in the transaction's map, and then in the
//! directory's. So once a row has several thin ones side by side, they are read back and written
//! again as one. The extents that held them are then freed, and never reach the directory.

use std::ops::Range;

use saltpan_proto::local::MAX_RUNS_OF_CALL;
use saltpan_proto::{BLOCK_BYTES, MAX_COMMIT_PIECES, Result};

use super::small_reads;
use super::state::Session;
use super::transaction::OpenTxn;
use crate::shared_memory::Slot;

/// How many runs make a merge. Fewer would write each byte more often.
const FAN_IN: u64 = 8;
/// Runs are thin if a range that was written all in such runs would take more entries than this.
const AFFORDABLE_RUNS: u64 = MAX_COMMIT_PIECES as u64 / 8;

/// Merges thin runs in some blocks, through a slot. The caller holds the range's turn to write.
pub(super) async fn merge(
    session: &Session,
    (txn, range): (&OpenTxn, usize),
    mut blocks: Vec<u64>,
    slot: &mut Slot,
) -> Result<()> {
    let grid = txn.ranges[range].grid;
    if txn.engine.written_runs(range) < AFFORDABLE_RUNS {
        return Ok(());
    }
    let thin_bytes = (grid.len / AFFORDABLE_RUNS).min(BLOCK_BYTES / FAN_IN + 1);
    blocks.dedup();
    let in_block = |block| groups(&txn.engine.stored_runs(range, grid.packed(block)), thin_bytes);
    let mut rest = blocks.into_iter().flat_map(in_block).collect::<Vec<_>>().into_iter().peekable();
    while rest.peek().is_some() {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        while batch.len() < MAX_RUNS_OF_CALL
            && let Some(group) = rest.next_if(|group| bytes + len(group) <= BLOCK_BYTES)
        {
            bytes += len(&group);
            batch.push(group);
        }
        // Merging only saves entries, so bytes that cannot be read just now stay as they are.
        let Ok(_room) = session.make_room_in(slot, 0..bytes).await else { break };
        if small_reads::read(session, (txn, range), &batch, slot.bytes_mut(0..bytes)).await.is_err()
        {
            break;
        }
        txn.write(range, &end_to_end(&batch, slot.bytes(0..bytes)), async {}).await?;
    }
    Ok(())
}

/// Each run's offset and its part of `bytes`, which has them end to end.
pub(super) fn end_to_end<'a>(runs: &[Range<u64>], mut bytes: &'a [u8]) -> Vec<(u64, &'a [u8])> {
    let mut take = |run| bytes.split_off(..len(run) as usize).expect("the runs were measured");
    runs.iter().map(|run| (run.start, take(run))).collect()
}

/// The spans of runs that touch and are thin, where there are enough of them.
fn groups(runs: &[Range<u64>], thin_bytes: u64) -> Vec<Range<u64>> {
    // A run that was merged before waits for others of its size.
    let are_alike = |a: u64, b: u64| a.max(b) < thin_bytes && a.max(b) < FAN_IN * a.min(b);
    let groups = runs.chunk_by(|a, b| a.end == b.start && are_alike(len(a), len(b)));
    let large = groups.filter(|group| group.len() as u64 >= FAN_IN);
    large.map(|group| group[0].start..group[group.len() - 1].end).collect()
}

fn len(run: &Range<u64>) -> u64 {
    run.end - run.start
}
