//! What to rewrite: fragmented windows, and what is left of extents that are mostly dead or partly
//! lost.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use saltpan_proto::directory::{Chore, Rewrite};
use saltpan_proto::{ArrayId, ExtentId, Source, Version};

use super::jobs::Job;
use crate::Directory;
use crate::arrays::{Array, MAX_COMPACTED_SEGMENTS, Segment, WINDOW_BYTES};
use crate::budget::Budget;
use crate::extents::Record;
use crate::spans::{intersection, length};

/// A window that this many commits have fragmented is compacted without waiting for quiet.
const BUSY_COMMITS: u32 = 512;
/// So is one with this many fragments: they take a third as much memory as its bytes take flash.
const COSTLY_FRAGMENTS: u32 = 8192;
const MAX_LOOKED_AT_PER_POLL: usize = 128;

/// Goes round the directory's sets of candidates, a few at each poll.
#[derive(Debug, Default)]
pub(super) struct Compaction {
    next_window: (ArrayId, u64),
    next_wasteful: ExtentId,
    next_damaged: ExtentId,
    pub queue: VecDeque<Job>,
    /// No job of the queue is planned before this.
    pub paused_until: Duration,
}

impl Compaction {
    /// The next few candidates, whether or not they are due.
    pub fn candidates(&mut self, directory: &Directory) -> Vec<Job> {
        let windows = directory.arrays.fragmented_from(self.next_window);
        let windows = take_turn(windows, &mut self.next_window);
        let extents =
            |set: &BTreeSet<_>, next: &mut _| take_turn(set.range(*next..).copied(), next);
        let damaged = extents(&directory.extents.health().partly_readable, &mut self.next_damaged);
        let wasteful = extents(directory.extents.wasteful(), &mut self.next_wasteful);
        let evacuations = damaged.into_iter().chain(wasteful).map(Job::Evacuate);
        let windows = windows.into_iter().map(|(id, at)| Job::Defragment(id, at));
        evacuations.chain(windows).collect()
    }
}

fn take_turn<T: Default>(mut rest: impl Iterator<Item = T>, next: &mut T) -> Vec<T> {
    let turn = rest.by_ref().take(MAX_LOOKED_AT_PER_POLL).collect();
    *next = rest.next().unwrap_or_default();
    turn
}

/// Whether a window is fragmented, and either untouched since `quiet` or too busy to wait for.
pub(super) fn is_window_due(
    directory: &Directory,
    id: ArrayId,
    number: u64,
    quiet: Version,
) -> bool {
    let window =
        directory.arrays.get(id).and_then(|array| array.map.live.fragmented_window(number));
    window.is_some_and(|window| {
        window.touched <= quiet
            || window.commits >= BUSY_COMMITS
            || window.fragments >= COSTLY_FRAGMENTS
    })
}

pub(super) fn defragment(
    directory: &Directory,
    id: ArrayId,
    number: u64,
    budget: &Budget,
) -> Option<Chore> {
    let array = directory.arrays.get(id)?;
    let live = &array.map.live;
    let all = live.mergeable_span(number, budget).map(|bytes| (bytes, Rewrite::All));
    let (bytes, rewrite) = all.or_else(|| Some((live.fragments_span(number)?, Rewrite::Runs)))?;
    Some(Chore::Compact { array: id, bytes, scratch: array.spec.scratch, rewrite })
}

/// A chore for the first readable bytes that still map to an extent.
pub(super) fn evacuate(directory: &Directory, record: &Record, budget: &Budget) -> Option<Chore> {
    record.uses.iter().find_map(|(id, span)| {
        let array = directory.arrays.get(*id).filter(|array| array.target.is_none())?;
        let (live, extent) = (&array.map.live, record.extent.id);
        let run = first_run(directory, live.within(span.clone()), extent);
        let Some(run) = run else {
            let (bytes, scratch) =
                (first_tiled_span(directory, array, span, extent, budget)?, array.spec.scratch);
            return Some(Chore::Compact {
                array: *id,
                bytes,
                scratch,
                rewrite: Rewrite::TilesIn(extent),
            });
        };
        let bytes = run.start..run.end.min(run.start + WINDOW_BYTES);
        Some(Chore::Compact {
            array: *id,
            bytes,
            scratch: array.spec.scratch,
            rewrite: Rewrite::Runs,
        })
    })
}

/// A span in which the tiles that lie in `extent` are readable, and hold about a window's bytes at
/// most.
fn first_tiled_span(
    directory: &Directory,
    array: &Array,
    within: &Range<u64>,
    extent: ExtentId,
    budget: &Budget,
) -> Option<Range<u64>> {
    let grid = array.map.live.grid();
    let serves = |node| directory.extents.standing().serves(node);
    let lost = directory.extents.get(extent)?.extent.unreadable(serves);
    let tiles = array.map.all_tiles(directory.version(), within.clone(), budget);
    tiles.filter(|tile| tile.source.extent() == Some(extent)).find_map(|tile| {
        let Source::Extent { offset, .. } = tile.source else { return None };
        let used = offset..offset + grid.source_len(tile);
        let lost = lost.iter().map(|lost| intersection(lost, &used)).filter(|it| !it.is_empty());
        let readable = first_gap(used.clone(), &lost.collect::<Vec<_>>());
        let run_bytes = length(&grid.bounds(tile)[0]);
        let most_bytes = WINDOW_BYTES.min(run_bytes.saturating_mul(MAX_COMPACTED_SEGMENTS as u64));
        let end = readable.end.min(readable.start + most_bytes);
        Some(grid.clip_in_source(tile, readable.start - offset..end - offset)?.span)
    })
}

/// Starts and ends in `extent`. Stops short of lost bytes, and of any large run of another extent:
/// to rewrite that would leave the other mostly dead in turn, and so on through the array.
fn first_run(
    directory: &Directory,
    segments: impl Iterator<Item = Segment>,
    extent: ExtentId,
) -> Option<Range<u64>> {
    let serves = |node| directory.extents.standing().serves(node);
    let mut run: Option<Range<u64>> = None;
    for segment in segments.skip_while(|it| it.extent != extent).take(MAX_COMPACTED_SEGMENTS) {
        let (bytes, is_ours) = (segment.bytes(), segment.extent == extent);
        let readable = first_gap(bytes.clone(), &directory.unreadable_in(&segment.piece(), serves));
        let start = match &run {
            Some(_) if readable.start != bytes.start => break,
            Some(_) if !is_ours && length(&bytes) >= WINDOW_BYTES / 4 => break,
            Some(run) => run.start,
            None if is_ours && !readable.is_empty() => readable.start,
            None => continue,
        };
        if is_ours {
            run = Some(start..readable.end);
        }
        if readable.end != bytes.end || bytes.end - start >= WINDOW_BYTES {
            break;
        }
    }
    run
}

/// The first run of `bytes` outside `lost`, which ascends and lies within it. May be empty.
fn first_gap(mut bytes: Range<u64>, lost: &[Range<u64>]) -> Range<u64> {
    for lost in lost {
        if lost.start > bytes.start {
            return bytes.start..lost.start;
        }
        bytes.start = lost.end;
    }
    bytes
}
