//! Shares a connection's allowance among its views.

use super::streams::Reach;
use super::threads::BLOCKS_PER_INSTRUCTION;
use super::trail::TrailLimits;
use super::window::Window;
use crate::memory::Want;
use crate::view_spec::RESIDENT_BLOCKS;

/// Fewer slots than this could not run every instruction. The node never allows fewer.
const FLOOR_SLOTS: u64 = BLOCKS_PER_INSTRUCTION as u64;
/// For small views whose transactions have ended.
const LINGERING_SLOTS: u64 = RESIDENT_BLOCKS;
const DEFAULT_MAX_MAP_COUNT: u64 = 65_530;

/// What follows from the size of the node.
#[derive(Clone, Copy, Debug)]
pub(super) struct Budget {
    /// Read-ahead for all streams together. One reader needs this much to keep a disk busy; many
    /// need no more, and every slot in a window is one that the node's cache cannot use.
    ahead_slots: u64,
    pub(super) trail: TrailLimits,
    pub(super) pin_slots: u64,
    /// Each block may cost two entries in the kernel's list of mappings, and the program needs some.
    max_slots: u64,
}

/// The outcome of sharing.
pub(super) struct Shares {
    pub(super) want: Want,
    /// How many slots views may hold now.
    pub(super) limit: usize,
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
            ahead_slots: (node_slots / 16).clamp(4, 64),
            trail: TrailLimits {
                moving: (node_slots / 8).min(max_slots / 2),
                whole: (node_slots * 2 / 3).min(max_slots),
            },
            pin_slots: (node_slots / 2).min(max_slots / 2),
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
        threads: usize,
        now: u64,
    ) -> Shares {
        let streams: u64 = windows.iter().map(|window| window.streams.len() as u64).sum();
        let busy_since = now.saturating_sub(4 * streams + 8);
        let fetching = windows.iter().filter(|window| window.reach.slow);
        let busy: usize = fetching.map(|window| window.streams.active_since(busy_since)).sum();
        let slow_depth = (self.ahead_slots / busy.max(1) as u64).max(2);
        // Zeros take no time to come: these only space the tripwires.
        let quick_depth = (self.ahead_slots / 8).clamp(2, 4);

        let pinned = pinned_slots(windows.iter().map(|window| &**window));
        let room = u64::from(room).min(self.max_slots);
        let limit = room.max(FLOOR_SLOTS + pinned);
        let moving: usize = windows.iter().map(|w| w.streams.active_since(busy_since)).sum();
        let affordable_depth = ((limit - pinned) / moving.max(1) as u64).saturating_sub(2);
        choose_resident(windows);
        let mut own_flowing = Vec::with_capacity(windows.len());
        for window in windows.iter_mut() {
            let slow = window.reach.slow;
            let depth = if slow { slow_depth } else { quick_depth };
            own_flowing.push(window.flowing_slots(Reach { depth, slow }));
            window.reach.depth = depth.min(affordable_depth);
        }
        let flowing = pinned + threads.saturating_sub(1) as u64 + own_flowing.iter().sum::<u64>();
        let most = self.choose_whole(windows, &own_flowing, flowing, room);

        let least = if windows.is_empty() { 0 } else { FLOOR_SLOTS + pinned };
        let slots = |count: u64| count.max(least).min(self.max_slots) as u32;
        let want = Want { least: slots(least), flowing: slots(flowing), most: slots(most) };
        Shares { want, limit: limit as usize, busy_since }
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
                most += slots - own;
            }
            window.whole = slots.is_some() && most <= room;
        }
        most
    }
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
