//! What to rewrite: fragmented windows, and what is left of extents that are mostly dead or partly
//! lost.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use saltpan_proto::directory::{Rewrite, Task};
use saltpan_proto::{ArrayId, ExtentId, SeriesId, Source, Version};

use super::assignments::Target;
use crate::Directory;
use crate::arrays::{Array, FRAGMENT_WEIGHT, MAX_COMPACTED_SEGMENTS, Segment, WINDOW_BYTES};
use crate::budget::{StepBudget, TILE_STEPS};
use crate::index::spans::length;
use crate::series::Record;

/// A window that this many commits have fragmented is compacted without waiting for quiet.
const BUSY_COMMITS: u32 = 512;
/// So is one with this many fragments: they take a third as much memory as its bytes take flash.
const COSTLY_FRAGMENTS: u64 = 8192;
const MAX_LOOKED_AT_PER_POLL: usize = 128;
/// So many short series side by side are worth joining.
const LEAST_JOINED: usize = 4;
/// A window with more runs is fragmented.
const MOST_JOINED: usize = 64;

/// Goes round the directory's sets of candidates, a few at each poll.
#[derive(Debug, Default)]
pub(super) struct Compaction {
    next_window: (ArrayId, u64),
    next_overlaid_window: (ArrayId, u64),
    next_costly_window: (ArrayId, u64),
    next_wasteful: ExtentId,
    next_over_quota: (u32, ExtentId),
    next_damaged: ExtentId,
    pub queue: VecDeque<Target>,
    /// No target of the queue is planned before this.
    pub paused_until: Duration,
}

impl Compaction {
    /// The next few candidates, whether or not they are due.
    pub fn candidates(&mut self, directory: &Directory) -> Vec<Target> {
        let windows = directory.arrays.fragmented_from(self.next_window);
        let mut windows = take_turn(windows, &mut self.next_window);
        let overlaid = under_stuck_overlays(directory, self.next_overlaid_window);
        windows.extend(take_turn(overlaid, &mut self.next_overlaid_window));
        let costly = of_costly_arrays(directory, self.next_costly_window);
        windows.extend(take_turn(costly, &mut self.next_costly_window));
        let (health, wasteful) = (directory.series.health(), directory.series.wasteful());
        let damaged = extents_from(directory, &health.partly_readable, self.next_damaged, |it| {
            let liveness = directory.series.liveness();
            let is_lost: Vec<_> =
                it.series.sets().iter().map(|it| liveness.spares_left(it) < 0).collect();
            it.series.extents().filter(move |it| is_lost[it.set_number]).map(|it| it.number)
        });
        let wasteful =
            extents_from(directory, wasteful, self.next_wasteful, |it| it.wasteful.keys().copied());
        let damaged = take_turn(damaged, &mut self.next_damaged);
        let mut wasteful = take_turn(wasteful, &mut self.next_wasteful);
        let over_quota = of_owners_over_quota(directory, self.next_over_quota);
        let over_quota = take_turn(over_quota, &mut self.next_over_quota);
        wasteful.extend(over_quota.into_iter().map(|(_, id)| id));
        let evacuations = damaged.into_iter().chain(wasteful).map(Target::Evacuate);
        let windows = windows.into_iter().map(|(id, at)| Target::Defragment(id, at));
        evacuations.chain(windows).collect()
    }
}

/// The extents, from `first` on, of the series whose dead bytes take their owners past their quotas.
/// Those that are mostly dead are candidates anyway.
fn of_owners_over_quota(
    directory: &Directory,
    first: (u32, ExtentId),
) -> impl Iterator<Item = (u32, ExtentId)> {
    let owners = directory.series.slack().range(first.0..);
    let over = owners.filter(|&(&uid, _)| directory.shares().is_over_quota_with_slack(uid));
    over.flat_map(move |(&uid, slack)| {
        let from = if uid == first.0 { first.1 } else { ExtentId::default() };
        let extents = extents_from(directory, &slack.series, from, |record| {
            record
                .series
                .extents()
                .map(|it| it.number)
                .filter(|it| !record.wasteful.contains_key(it))
        });
        extents.map(move |id| (uid, id))
    })
}

/// Whether to rewrite an extent that is mostly live, to bring its owner back within their quota. If a
/// snapshot or a batch kept the old one, that would only add to what they hold.
pub(super) fn is_due_for_quota(
    directory: &Directory,
    record: &Record,
    number: u32,
    quiet: Version,
) -> bool {
    let arrays = &directory.arrays;
    let is_kept = |it: &Array| !it.snapshots.is_empty() || arrays.holds.on(it).next().is_some();
    record.is_worth_trimming(number, quiet)
        && directory.shares().is_over_quota_with_slack(record.owner)
        && !record.uses.iter().filter_map(|it| arrays.get(it.0)).any(is_kept)
}

/// A staging array is never remapped. An overlay is about to be merged, which would make a rewrite void,
/// unless there is no memory for that.
fn can_be_compacted(directory: &Directory, array: &Array) -> bool {
    array.target.is_none()
        && !(array.has_overlay() && directory.shares().has_room_to_merge(array.access.owner))
}

/// The fragmented windows, from `first` on, under overlays that there is no memory to merge.
fn under_stuck_overlays(
    directory: &Directory,
    first: (ArrayId, u64),
) -> impl Iterator<Item = (ArrayId, u64)> {
    let arrays = directory.arrays.overlaid().filter(move |array| array.id >= first.0);
    let stuck = arrays.filter(|array| can_be_compacted(directory, array));
    stuck.flat_map(move |array| {
        let from = if array.id == first.0 { first.1 } else { 0 };
        array.map.live.fragmented_from(from).map(|number| (array.id, number))
    })
}

/// The windows in which runs start, from `first` on, of owners who are getting short of memory. Any
/// other array counts as one window, which bounds the search.
fn of_costly_arrays(
    directory: &Directory,
    first: (ArrayId, u64),
) -> impl Iterator<Item = (ArrayId, u64)> {
    let is_filling = directory.footprint_bytes() > directory.nodes.room_bytes / 4;
    directory.arrays.all_from(first.0).take_while(move |_| is_filling).flat_map(move |array| {
        let is_costly = may_join(directory, array);
        let next = move |number: &u64| {
            let mut later = array.map.live.within((number + 1) * WINDOW_BYTES..u64::MAX);
            let from = later.next().filter(|_| is_costly)?.bytes();
            Some((from.start / WINDOW_BYTES).max((from.end - 1) / WINDOW_BYTES))
        };
        let from = if array.id == first.0 { first.1 } else { 0 };
        std::iter::successors(Some(from), next).map(|number| (array.id, number))
    })
}

/// Whether to rewrite an array's short series for their memory. If anyone kept the old ones, that would
/// only double their flash.
fn may_join(directory: &Directory, array: &Array) -> bool {
    array.target.is_none()
        && !array.has_overlay()
        && array.snapshots.is_empty()
        && array.pinners().is_empty()
        && array.shared_bytes() == 0
        && !directory.shares().could_double(array.access.owner, false)
}

/// Runs that start in a window and lie side by side, each of them a whole short series, as appends
/// leave them. None is newer than `quiet`.
fn short_series(
    directory: &Directory,
    array: &Array,
    number: u64,
    quiet: Version,
) -> Option<Range<u64>> {
    let window = number * WINDOW_BYTES..(number + 1) * WINDOW_BYTES;
    let is_short = |run: &Segment| {
        let is_whole =
            |it: &Record| it.series.bytes() == run.len && it.uses.len() <= 1 + it.clone_count();
        run.len <= WINDOW_BYTES / LEAST_JOINED as u64
            && run.born <= quiet
            && directory.series.get(run.series).is_some_and(is_whole)
    };
    let runs = array.map.live.within(window.start..u64::MAX).take(MOST_JOINED);
    let runs = runs.take_while(|run| run.start < window.end).filter(is_short);
    let runs = Vec::from_iter(runs.map(|run| run.bytes()));
    let joined = runs.chunk_by(|a, b| a.end == b.start).find(|it| it.len() >= LEAST_JOINED)?;
    let start = joined.first()?.start;
    Some(start..joined.iter().rfind(|it| it.end - start <= WINDOW_BYTES)?.end)
}

/// Some extents of each of these series, from `first` on.
fn extents_from<'a, N: Iterator<Item = u32>>(
    directory: &'a Directory,
    series: &'a BTreeSet<SeriesId>,
    first: ExtentId,
    numbers_of: impl Fn(&'a Record) -> N,
) -> impl Iterator<Item = ExtentId> {
    let records = series.range(first.series()..).filter_map(|&id| directory.series.get(id));
    let ids = records.flat_map(move |it| numbers_of(it).map(|number| it.series.id.extent(number)));
    ids.filter(move |&id| id >= first)
}

fn take_turn<T: Default>(mut rest: impl Iterator<Item = T>, next: &mut T) -> Vec<T> {
    let turn = rest.by_ref().take(MAX_LOOKED_AT_PER_POLL).collect();
    *next = rest.next().unwrap_or_default();
    turn
}

/// Whether a window is fragmented, and either untouched since `quiet` or too busy to wait for. Or else
/// whether it has short series to join.
pub(super) fn is_window_due(
    directory: &Directory,
    id: ArrayId,
    number: u64,
    quiet: Version,
) -> bool {
    let array = directory.arrays.get(id).filter(|array| can_be_compacted(directory, array));
    array.is_some_and(|array| match array.map.live.fragmented_window(number) {
        // Its origin has the same fragments, and takes it along.
        Some(window) if array.shared_bytes() > 0 && window.touched <= array.cloned_at => false,
        Some(window) => {
            window.touched <= quiet
                || window.commits >= BUSY_COMMITS
                || window.weight >= COSTLY_FRAGMENTS * FRAGMENT_WEIGHT
        }
        None => {
            may_join(directory, array) && short_series(directory, array, number, quiet).is_some()
        }
    })
}

pub(super) fn defragment(
    directory: &Directory,
    id: ArrayId,
    number: u64,
    budget: &StepBudget,
) -> Option<Task> {
    let array = directory.arrays.get(id)?;
    let live = &array.map.live;
    let window = number * WINDOW_BYTES..array.spec.bytes().min((number + 1) * WINDOW_BYTES);
    // What has been merged is no fragment, but would keep the others apart.
    let (bytes, rewrite) =
        if array.has_overlay() && !window.is_empty() && live.can_be_one_run(&window, budget) {
            (window, Rewrite::All)
        } else if live.fragmented_window(number).is_some() {
            let all = live.mergeable_span(number, budget).map(|bytes| (bytes, Rewrite::All));
            all.or_else(|| Some((live.fragments_span(number)?, Rewrite::Runs)))?
        } else {
            (short_series(directory, array, number, directory.version())?, Rewrite::Runs)
        };
    Some(Task::Compact { array: id, bytes, scratch: array.spec.scratch, rewrite })
}

/// A task for the first readable bytes that still map to an extent.
pub(super) fn evacuate(directory: &Directory, id: ExtentId, budget: &StepBudget) -> Option<Task> {
    let record = directory.series.get(id.series())?;
    let extent = (id.series(), record.series.get(id.number())?.bytes);
    record.uses.iter().find_map(|(array, span)| {
        let array =
            directory.arrays.get(*array).filter(|it| it.target.is_none() && !it.has_overlay())?;
        let segments = array.map.live.within(span.clone()).take_while(|_| budget.try_spend(1));
        let (bytes, rewrite) = match first_run(directory, segments, &extent) {
            Some(run) => (run.start..run.end.min(run.start + WINDOW_BYTES), Rewrite::Runs),
            None => {
                (first_tiled_span(directory, array, span, &extent, budget)?, Rewrite::TilesIn(id))
            }
        };
        Some(Task::Compact { array: array.id, bytes, scratch: array.spec.scratch, rewrite })
    })
}

/// A series, and the offsets of one of its extents.
type Place = (SeriesId, Range<u64>);

/// The part of an extent among the `len` bytes from `source` on, counted from there. May be empty.
fn part_of((series, bytes): &Place, source: Source, len: u64) -> Range<u64> {
    match source {
        Source::Series { id, offset } if id == *series => {
            let [start, end] =
                [bytes.start, bytes.end].map(|it| it.saturating_sub(offset).min(len));
            start..end
        }
        _ => 0..0,
    }
}

/// A span in which the tiles that lie in `extent` are readable, and hold about a window's bytes at
/// most.
fn first_tiled_span(
    directory: &Directory,
    array: &Array,
    within: &Range<u64>,
    extent: &Place,
    budget: &StepBudget,
) -> Option<Range<u64>> {
    let grid = array.map.live.grid();
    let serves = |node| directory.series.liveness().serves(node);
    let tiles = array.map.all_tiles(directory.version(), within.clone(), budget);
    let mut tiles =
        tiles.filter(|it| it.source.series() == Some(extent.0) && budget.try_spend(TILE_STEPS));
    tiles.find_map(|tile| {
        let tile =
            grid.clip_in_source(&tile, part_of(extent, tile.source, grid.source_len(&tile)))?;
        let len = grid.source_len(&tile);
        let readable = first_gap(
            0..len,
            directory.losses().unreadable_from(tile.source, len, serves).as_slice(),
        );
        let run_bytes = length(&grid.bounds(&tile)[0]);
        let most_bytes = WINDOW_BYTES.min(run_bytes.saturating_mul(MAX_COMPACTED_SEGMENTS as u64));
        let end = readable.end.min(readable.start + most_bytes);
        Some(grid.clip_in_source(&tile, readable.start..end)?.span)
    })
}

/// Starts and ends in `extent`. Stops short of lost bytes, and of any large run of another extent:
/// to rewrite that would leave the other mostly dead in turn, and so on through the array.
fn first_run(
    directory: &Directory,
    segments: impl Iterator<Item = Segment>,
    extent: &Place,
) -> Option<Range<u64>> {
    let serves = |node| directory.series.liveness().serves(node);
    let parts = segments.flat_map(|segment| {
        let (piece, start) = (segment.piece(), segment.start);
        let ours = part_of(extent, piece.source, segment.len);
        let (first, end) = (start + ours.start, start + ours.end);
        let parts = [(start..first, false), (first..end, true), (end..u64::MAX, false)];
        parts.into_iter().filter_map(move |(bytes, is_ours)| Some((piece.clip(&bytes)?, is_ours)))
    });
    let mut run: Option<Range<u64>> = None;
    for (piece, is_ours) in parts.skip_while(|(_, is_ours)| !is_ours).take(MAX_COMPACTED_SEGMENTS) {
        let bytes = piece.bytes.clone();
        let readable = first_gap(bytes.clone(), &directory.losses().unreadable_in(&piece, serves));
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
