//! Shares a connection's allowance among its views.

use std::collections::HashMap;

use saltpan_proto::{BLOCK_BYTES, FRAME_BYTES};

use super::piece_window::{Crowd, PieceLimits};
use super::streams::{MAX_DEPTH, Reach};
use super::threads::BLOCKS_PER_INSTRUCTION;
use super::trail::TrailLimits;
use super::walk::{MAX_PIECE_BYTES, Walk};
use super::window::{MAX_DIRTY_BLOCKS, Window};
use crate::memory::Want;
use crate::view_spec::RESIDENT_BLOCKS;

/// Fewer slots than this could not run every instruction. The node never allows fewer.
const FLOOR_SLOTS: u64 = BLOCKS_PER_INSTRUCTION as u64;
/// For small views whose transactions have ended.
const LINGERING_SLOTS: u64 = RESIDENT_BLOCKS;
/// Room for a loop over a few arrays, and for the blocks that it is leaving.
const SLOTS_PER_THREAD: u64 = 6;
const DEFAULT_MAX_MAP_COUNT: u64 = 65_530;

/// What follows from the size of the node.
#[derive(Clone, Copy, Debug)]
pub(super) struct Budget {
    /// Read-ahead for all streams together. One reader needs this much to keep a disk busy; many
    /// need no more, and every slot in a window is one that the node's cache cannot use.
    ahead_slots: u64,
    pub(super) trail: TrailLimits,
    pub(super) pin_slots: u64,
    /// What pieces may take to make strips wide, or to keep loose ones. Strips of one page may take more.
    piece_bytes: u64,
    /// Each block may cost two entries in the kernel's list of mappings, and the program needs some.
    max_slots: u64,
}

/// The outcome of sharing.
pub(super) struct Shares {
    pub(super) want: Want,
    /// How many blocks views may hold now.
    pub(super) limit: usize,
    /// How many threads can run without pushing out what the others need.
    pub(super) seats: usize,
    /// Fetches, and likewise stores of an end call, that may be under way at once.
    pub(super) most_calls: usize,
    /// Streams that have not moved since this tick get no more blocks.
    pub(super) busy_since: u64,
}

impl Budget {
    pub(super) fn new(node_slots: u32) -> Self {
        let max_map_count = std::fs::read_to_string("/proc/sys/vm/max_map_count")
            .map_or(None, |text| text.trim().parse().ok());
        let max_slots = max_map_count.unwrap_or(DEFAULT_MAX_MAP_COUNT) / 3;
        let node_slots = u64::from(node_slots);
        Self {
            ahead_slots: (node_slots / 16).clamp(4, 2048),
            trail: TrailLimits {
                moving: (node_slots / 8).min(max_slots / 2),
                whole: (node_slots * 2 / 3).min(max_slots),
            },
            pin_slots: (node_slots / 2).min(max_slots / 2),
            piece_bytes: (node_slots / 3).min(MAX_DIRTY_BLOCKS) * BLOCK_BYTES,
            max_slots,
        }
    }

    /// One program's budget, when this many stream on its node.
    pub(super) fn among(self, programs: u32) -> Self {
        Self { ahead_slots: (self.ahead_slots / u64::from(programs)).max(4), ..self }
    }

    /// Sets each window's reach, and whether it stays mapped. The oldest window comes first.
    pub(super) fn share(
        &self,
        windows: &mut [&mut Window],
        room: u32,
        (threads, is_crowded): (usize, bool),
        now: u64,
    ) -> Shares {
        let streams: u64 = windows.iter().map(|window| window.streams.len() as u64).sum();
        let busy_since = now.saturating_sub(4 * streams + 8);
        let fetching = windows.iter().filter(|window| window.reach.slow);
        let busy: usize = fetching.map(|window| window.streams.active_since(busy_since)).sum();
        let slow_depth = (self.ahead_slots / busy.max(1) as u64).clamp(2, MAX_DEPTH);
        // Zeros take no time to come: these only space the tripwires.
        let quick_depth =
            (self.ahead_slots / 8).clamp(2, 4).max(self.ahead_slots / 8 / streams.max(1)).min(16);

        let pinned = pinned_slots(windows.iter().map(|window| &**window));
        let room = u64::from(room).min(self.max_slots);
        choose_resident(windows);
        let (write_behind, eviction_batch) = self.batches();
        for window in windows.iter_mut() {
            window.write_behind = write_behind;
            // What a writer keeps is work for its end call, and a view that has ended keeps nothing.
            let is_prompt = window.frames.is_writable() || window.ended;
            window.eviction_batch = if is_prompt { 1 } else { eviction_batch };
        }
        let reach_of = |window: &Window| {
            let slow = window.reach.slow;
            Reach { depth: if slow { slow_depth } else { quick_depth }, slow }
        };
        let for_blocks: Vec<_> = windows.iter().map(|w| w.flowing_slots(reach_of(w))).collect();
        let piece_bytes = self.piece_bytes_wanted(windows);
        let for_pieces = windows.iter().zip(&piece_bytes).map(|(w, &bytes)| piece_slots(w, bytes));
        let own_flowing: Vec<_> = for_pieces.zip(&for_blocks).map(|(a, b)| a + b).collect();
        let spare = pinned + threads.saturating_sub(1) as u64;
        let flowing = spare + own_flowing.iter().sum::<u64>();
        let most = self.choose_whole(windows, &own_flowing, flowing, room);

        // When memory is short, a stream can do with far less than it would like, and a strip cannot.
        let floor = FLOOR_SLOTS + pinned;
        let kept_for_blocks = (spare + for_blocks.iter().sum::<u64>()).min(room / 8).max(floor);
        let in_pieces =
            self.limit_pieces(windows, &piece_bytes, room.saturating_sub(kept_for_blocks));
        if is_crowded {
            let piece_bytes = room * BLOCK_BYTES / (2 * SLOTS_PER_THREAD * threads as u64);
            let piece_bytes = piece_bytes.next_power_of_two().clamp(FRAME_BYTES, MAX_PIECE_BYTES);
            for window in windows.iter_mut().filter(|window| !window.whole) {
                window.pieces.limits.crowd = Some(Crowd { threads, piece_bytes });
                window.streams.reset();
            }
        }
        let limit = room.saturating_sub(in_pieces).max(floor);
        let moving: usize = windows.iter().map(|w| w.streams.active_since(busy_since)).sum();
        let affordable_depth = ((limit - pinned) / moving.max(1) as u64).saturating_sub(2);
        for window in windows.iter_mut() {
            window.reach.depth = reach_of(window).depth.min(affordable_depth);
        }

        let least = if windows.is_empty() { 0 } else { floor };
        let slots = |count: u64| count.max(least).min(self.max_slots) as u32;
        let want = Want { least: slots(least), flowing: slots(flowing), most: slots(most) };
        let most_calls = (self.ahead_slots / 2).max(96) as usize;
        let seats = if is_crowded { threads as u64 } else { limit / SLOTS_PER_THREAD };
        let seats = seats_for_walks(windows).unwrap_or(seats).max(1) as usize;
        Shares { want, limit: limit as usize, seats, most_calls, busy_since }
    }

    /// How many evicted blocks a writer may have on their way to the node, and how many blocks a reader
    /// evicts at once. The node's outbox is the buffer that keeps flash busy: on a small node a longer
    /// queue here only shrinks the cache. Each eviction costs a round trip between two threads.
    fn batches(&self) -> (u64, u64) {
        ((self.ahead_slots / 16).clamp(4, 64), (self.ahead_slots.saturating_sub(16) / 2).max(1))
    }

    /// How much each window would like for its pieces. All rows of all walks get the same.
    fn piece_bytes_wanted(&self, windows: &[&mut Window]) -> Vec<u64> {
        let walks = windows.iter().flat_map(|window| window.pieces.predictor.walks());
        let row_bytes = self.piece_bytes / walks.map(Walk::rows).sum::<u64>().max(1);
        let of_walk = |walk: &Walk| {
            let useful = walk.row_bytes();
            walk.rows() * row_bytes.clamp(useful.start, useful.end)
        };
        let of_window = |window: &&mut Window| {
            let strips: u64 = window.pieces.predictor.walks().iter().map(of_walk).sum();
            let bytes = strips + window.pieces.loose_bytes().min(self.piece_bytes);
            if window.commits() { bytes.min(MAX_DIRTY_BLOCKS * BLOCK_BYTES) } else { bytes }
        };
        windows.iter().map(of_window).collect()
    }

    /// Shares `room` slots in proportion to what windows want for pieces, and returns how many it gave.
    fn limit_pieces(&self, windows: &mut [&mut Window], wanted: &[u64], room: u64) -> u64 {
        let slots: u64 = windows.iter().zip(wanted).map(|(w, &bytes)| piece_slots(w, bytes)).sum();
        let all_bytes: u64 = wanted.iter().sum();
        let bytes = all_bytes.saturating_sub(slots.saturating_sub(room) * BLOCK_BYTES);
        for (window, &wanted) in windows.iter_mut().zip(wanted) {
            let share =
                |total: u64| (total as f64 * wanted as f64 / all_bytes.max(1) as f64) as u64;
            let takes_mappings = window.frames.backing.span.copies_take_mappings();
            window.pieces.limits = PieceLimits {
                // Enough for a few threads to learn what they are doing, whatever the room.
                bytes: share(bytes) + if wanted > 0 { 2 * MAX_PIECE_BYTES } else { 0 },
                count: if takes_mappings { share(self.max_slots / 2) as usize } else { usize::MAX },
                calls: piece_calls(window, wanted) as usize,
                crowd: None,
            };
        }
        slots.min(room)
    }

    /// Marks the windows that stay wholly mapped within `room`. Returns the slots that it would
    /// take for all that should, given those that each needs to stream, and that all do together.
    fn choose_whole(
        &self,
        oldest_first: &mut [&mut Window],
        own_flowing: &[u64],
        flowing: u64,
        room: u64,
    ) -> u64 {
        // If large views that are read together cannot all be whole, the node makes more of the
        // memory than one of them would: it can keep their blocks compressed.
        let large_read = |window: &Window| {
            let slots = window.whole_slots().filter(|_| !window.frames.is_writable());
            slots.filter(|&slots| slots > self.trail.moving)
        };
        let crowded =
            oldest_first.iter().filter_map(|w| large_read(w)).sum::<u64>() > self.trail.whole;

        // In this order, a view that is whole is not pushed out by a newer one.
        let (mut most, mut whole_slots) = (flowing, 0);
        for (window, own) in oldest_first.iter_mut().zip(own_flowing) {
            let slots = (window.whole_slots())
                .filter(|slots| whole_slots + slots <= self.trail.whole)
                .filter(|_| !crowded || large_read(window).is_none());
            if let Some(slots) = slots {
                whole_slots += slots;
                most += slots.saturating_sub(*own);
            }
            window.whole = slots.is_some() && most <= room;
        }
        most
    }
}

/// How many loads of pieces a window may have under way, and as many stores. Each takes a slot.
fn piece_calls(window: &Window, bytes: u64) -> u64 {
    let is_walked = !window.pieces.predictor.walks().is_empty();
    if is_walked || window.pieces.limits.crowd.is_some() {
        (bytes / (12 * BLOCK_BYTES)).clamp(3, 16)
    } else {
        2
    }
}

/// The slots that a window takes for `bytes` of pieces, with those that carry them.
fn piece_slots(window: &Window, bytes: u64) -> u64 {
    let (pieces, kinds) = (&window.pieces, 1 + u64::from(window.frames.is_writable()));
    // Many views may each have a few loose pieces, and no calls.
    let calls = match pieces.predictor.walks().is_empty() {
        true => (pieces.pieces.loading() + pieces.pieces.storing()) as u64,
        false => kinds * piece_calls(window, bytes),
    };
    bytes / BLOCK_BYTES + calls
}

/// For how many walking threads the narrowest strips fit, if any walks.
fn seats_for_walks(windows: &[&mut Window]) -> Option<u64> {
    let mut least_bytes = HashMap::<u32, u64>::new();
    for walk in windows.iter().flat_map(|window| window.pieces.predictor.walks()) {
        *least_bytes.entry(walk.thread).or_default() += walk.rows() * walk.row_bytes().start;
    }
    let room_bytes: u64 = windows.iter().map(|window| window.pieces.limits.bytes).sum();
    least_bytes.into_values().max().map(|bytes| room_bytes / bytes.max(1))
}

/// Small views are resident while they are open. So are the last few to end, which a program may
/// be about to save; the others must cost nothing, however many it keeps.
fn choose_resident(oldest_first: &mut [&mut Window]) {
    let mut lingering = 0;
    for window in oldest_first.iter_mut().rev() {
        let slots = window.small_slots();
        lingering += slots.filter(|_| window.ended).unwrap_or(0);
        window.resident = slots.is_some() && (!window.ended || lingering <= LINGERING_SLOTS);
    }
}

/// How many slots the pins of some windows take, counting those that overlap once.
pub(super) fn pinned_slots<'a>(windows: impl Iterator<Item = &'a Window>) -> u64 {
    let in_window = |window: &Window| {
        let blocks: rangemap::RangeSet<u64> =
            window.pins.values().map(|pin| pin.blocks.clone()).collect();
        blocks.iter().map(|run| run.end - run.start).sum::<u64>()
    };
    windows.filter(|window| !window.pins.is_empty()).map(in_window).sum()
}
