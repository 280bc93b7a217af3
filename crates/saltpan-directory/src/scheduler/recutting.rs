//! Gives extents the layout that the pool's nodes allow. One with two holders in a failure domain is
//! *spread*, and cut narrower if it must be. One that is narrower than it need be is *widened*, once
//! flash is short. A node that repair or a drain has overfilled is *relieved* of some, which are cut
//! narrower if they must be.
//!
//! All leave each holder in a domain of its own, and none overfills a node that would then be relieved,
//! so the moves come to an end. Spreading and relief never take the flash that users need to go on writing.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use saltpan_proto::directory::{Coding, Task};
use saltpan_proto::share::OPERATOR_FLASH_PERCENT;
use saltpan_proto::{
    ExtentId, ExtentRef, HolderSet, Layout, NodeId, SeriesId, Version, shard_bytes_on_flash,
};

use super::assignments::{Assignments, Target};
use crate::Directory;
use crate::nodes::FULL_COPIES;
use crate::series::{Liveness, Record};

/// Spreading fills no node beyond this, which is short of where users' writes are refused.
const FILL_PERCENT: u64 = 85;
/// A holder whose shard is replaced by a smaller one may go this far, until the old one is freed.
const PASSING_FILL_PERCENT: u64 = 98;
/// Widening frees flash, so in a pool that is nearly full it may take a node this far beyond the mean.
const ABOVE_MEAN_PERCENT: u64 = 5;
/// An extent is widened if a holder is this full. From here on, a rewrite may need the flash.
const WIDEN_FROM_PERCENT: u64 = 33;
/// Up to here, writers leave a slow holder out of a wide stripe on purpose.
const WIDEN_BY_ONE_FROM_PERCENT: u64 = 60;
/// Relief takes at most this many data shards from a stripe. More would cost too much flash.
const MOST_NARROWED_FOR_RELIEF: u8 = 2;
/// Nothing is cut anew until the number of domains has been the same for this long.
const STEADY_FOR: Duration = Duration::from_secs(10);
/// More than any layout is wide.
const MAX_DOMAINS_KEPT: usize = 32;
const MAX_LOOKED_AT_PER_SURVEY: usize = 2048;

#[derive(Debug, Default)]
pub(super) struct Recutting {
    /// The nodes that are up, as of the last survey.
    flash: BTreeMap<NodeId, Flash>,
    to_spread: Room,
    to_widen: Room,
    /// How many domains are up, and since when.
    domains: (usize, Duration),
    is_steady: bool,
    /// What each task that `flash` does not show yet may add to any one node.
    due_bytes: BTreeMap<ExtentId, u64>,
    /// The narrowest of the nodes' own.
    coding: Option<Coding>,
    cursor: SeriesId,
    /// The first extents of steps to widen, or to take off an overfull node.
    narrow: VecDeque<ExtentId>,
}

/// How full a node may get, and which domains have the most room then.
#[derive(Debug, Default)]
struct Room {
    percent: u64,
    /// Each with the room of its roomiest node.
    domains: Vec<(NodeId, u64)>,
}

#[derive(Clone, Copy, Debug)]
struct Flash {
    held_bytes: u64,
    capacity_bytes: u64,
}

impl Flash {
    fn room_bytes(self, percent: u64) -> u64 {
        (self.capacity_bytes / 100 * percent).saturating_sub(self.held_bytes)
    }

    fn excess_bytes(self, percent: u64) -> u64 {
        self.held_bytes.saturating_sub(self.capacity_bytes / 100 * percent)
    }
}

impl Recutting {
    pub fn survey(
        &mut self,
        now: Duration,
        directory: &Directory,
        assignments: &Assignments,
        coding: Option<Coding>,
    ) {
        let flash = directory.nodes.up().map(|(node, member)| {
            let held_bytes = directory.series.held_bytes_on_flash(node);
            (node, Flash { held_bytes, capacity_bytes: member.capacity_bytes })
        });
        (self.flash, self.coding) = (flash.collect(), coding);
        self.due_bytes.retain(|&id, _| assignments.is_out(Target::Move(id)));
        let sum = |of: fn(&Flash) -> u64| self.flash.values().map(of).fold(0, u64::saturating_add);
        let mean_percent = sum(|it| it.held_bytes) / (sum(|it| it.capacity_bytes) / 100).max(1);
        let widen_percent = mean_percent
            .saturating_add(ABOVE_MEAN_PERCENT)
            .clamp(FILL_PERCENT, PASSING_FILL_PERCENT);
        [self.to_spread, self.to_widen] = [FILL_PERCENT, widen_percent].map(|percent| {
            let rooms = self.flash.iter().map(|(&node, it)| (node, it.room_bytes(percent)));
            let mut domains = by_domain(directory.series.liveness(), rooms);
            domains.truncate(MAX_DOMAINS_KEPT);
            Room { percent, domains }
        });
        if self.to_spread.domains.len() != self.domains.0 {
            self.domains = (self.to_spread.domains.len(), now);
        }
        self.is_steady = now >= self.domains.1 + STEADY_FOR;
    }

    /// Whether compaction could place an extent of `bytes`, in any layout.
    pub fn has_room_for(&self, liveness: &Liveness, bytes: u64, scratch: bool) -> bool {
        let rooms = self.flash.iter().map(|(&id, it)| (id, it.room_bytes(OPERATOR_FLASH_PERCENT)));
        let (rooms, spare) = (by_domain(liveness, rooms), liveness.wanted_spares(scratch) as u8);
        let most = self.coding.filter(|_| !scratch).map_or(1, |it| it.data_shards_for(bytes));
        (1..=most).map(|data| Layout { data, spare }).any(|layout| {
            rooms.get(layout.width() - 1).is_some_and(|it| it.1 >= on_flash(layout, bytes))
        })
    }

    /// Looks through the next few series for extents to widen or relieve. None was written to after `settled`.
    pub fn find_narrow(&mut self, directory: &Directory, settled: Version) {
        let is_short_of_flash =
            self.flash.values().any(|it| it.room_bytes(WIDEN_FROM_PERCENT) == 0);
        if !self.narrow.is_empty() || !self.is_steady || !is_short_of_flash {
            return;
        }
        let (liveness, mut looked_at) = (directory.series.liveness(), 0);
        for record in directory.series.all_from(std::mem::take(&mut self.cursor)) {
            if looked_at >= MAX_LOOKED_AT_PER_SURVEY {
                self.cursor = record.series.id;
                break;
            }
            looked_at += record.series.count() as usize;
            if record.touched <= settled {
                let mut steps = BTreeSet::new();
                let narrow = record.series.extents().filter(|it| {
                    self.better(liveness, it).is_some() && steps.insert(Record::step_key(it))
                });
                let narrow: Vec<_> = narrow.map(|it| record.series.id.extent(it.number)).collect();
                self.narrow.extend(narrow);
            }
        }
    }

    /// The widest layout, up to its own, in which an extent that shares a domain could be spread now.
    pub fn spread(&self, liveness: &Liveness, extent: &ExtentRef) -> Option<Layout> {
        let data = extent.set.layout.data;
        let least = if self.is_steady { 1 } else { data };
        liveness.shares_domain(extent.set).then(|| self.widest(liveness, extent, least, data))?
    }

    fn better(&self, liveness: &Liveness, extent: &ExtentRef) -> Option<Layout> {
        self.wider(liveness, extent).or_else(|| self.relieved(liveness, extent))
    }

    /// The widest layout, up to its own, in which an extent could do without its overfull holders.
    fn relieved(&self, liveness: &Liveness, extent: &ExtentRef) -> Option<Layout> {
        let data = extent.set.layout.data;
        extent.set.nodes().find(|&node| self.must_leave(liveness, extent.set, node))?;
        self.widest(liveness, extent, data.saturating_sub(MOST_NARROWED_FOR_RELIEF).max(1), data)
    }

    /// Whether a holder is fuller than writers may make it. In a pool that is nearly full, widening may
    /// overfill a node, so none is relieved.
    fn must_leave(&self, liveness: &Liveness, set: &HolderSet, node: NodeId) -> bool {
        self.to_widen.percent == FILL_PERCENT
            && self.flash.get(&node).is_some_and(|it| it.excess_bytes(OPERATOR_FLASH_PERCENT) > 0)
            && !liveness.shares_domain(set)
    }

    fn wider(&self, liveness: &Liveness, extent: &ExtentRef) -> Option<Layout> {
        let (data, most) =
            (extent.set.layout.data, self.coding?.data_shards_for(extent.stored_len()));
        let layout = self.widest(liveness, extent, data.checked_add(1)?, most)?;
        let is_by_one = data > 2 && layout.data == data + 1;
        let percent = if is_by_one { WIDEN_BY_ONE_FROM_PERCENT } else { WIDEN_FROM_PERCENT };
        let mut holders = extent.set.nodes().filter_map(|node| self.flash.get(&node));
        holders.any(|it| it.room_bytes(percent) == 0).then_some(layout)
    }

    /// Leaves alone what is scratch, or waits for repair or a drain.
    fn widest(
        &self,
        liveness: &Liveness,
        extent: &ExtentRef,
        least: u8,
        most: u8,
    ) -> Option<Layout> {
        let (set, spare) = (extent.set, FULL_COPIES as u8 - 1);
        let most = most.min(self.domains.0.saturating_sub(spare.into()) as u8);
        if least > most || set.spares(|node| self.flash.contains_key(&node)) < spare.into() {
            return None;
        }
        let mut layouts = (least..=most).rev().map(|data| Layout { data, spare });
        layouts.find(|&it| self.room_bytes(liveness, set, it) >= on_flash(it, extent.stored_len()))
    }

    /// How much each of as many domains as `layout` needs could take.
    fn room_bytes(&self, liveness: &Liveness, set: &HolderSet, layout: Layout) -> u64 {
        let keeps_shards = layout.data == set.layout.data;
        let holders = set.nodes().map(|node| {
            let keeps_shard = keeps_shards && !self.must_leave(liveness, set, node);
            (node, if keeps_shard { u64::MAX } else { self.room_on(node, set, layout) })
        });
        let room = if layout.data > set.layout.data { &self.to_widen } else { &self.to_spread };
        let rooms = by_domain(liveness, holders.chain(room.domains.iter().copied()));
        rooms.get(layout.width() - 1).map_or(0, |&(_, bytes)| bytes)
    }

    fn room_on(&self, node: NodeId, set: &HolderSet, layout: Layout) -> u64 {
        let percent = if layout.data <= set.layout.data {
            self.to_spread.percent
        } else if set.nodes().any(|holder| holder == node) {
            PASSING_FILL_PERCENT
        } else {
            self.to_widen.percent
        };
        self.flash.get(&node).map_or(0, |it| it.room_bytes(percent))
    }

    pub fn next_widening(
        &mut self,
        now: Duration,
        directory: &Directory,
        assignments: &Assignments,
    ) -> Option<(Target, Task)> {
        while let Some(id) = self.narrow.pop_front() {
            let extent =
                directory.series.get(id.series()).and_then(|it| it.series.get(id.number()));
            if self.is_steady
                && assignments.is_open(now, Target::Move(id))
                && let Some(layout) =
                    extent.and_then(|it| self.better(directory.series.liveness(), &it))
                && let Some(task) = self.plan(directory, id, layout)
            {
                return Some((Target::Move(id), task));
            }
        }
        None
    }

    /// A task for as much of the step from `id` on as there is room for, beside the tasks that are out.
    pub fn plan(&mut self, directory: &Directory, id: ExtentId, layout: Layout) -> Option<Task> {
        let (record, liveness) = (directory.series.get(id.series())?, directory.series.liveness());
        let set = record.series.get(id.number())?.set;
        let (room_bytes, others_bytes) =
            (self.room_bytes(liveness, set, layout), self.due_bytes.values().sum::<u64>());
        let is_relieved =
            |&node: &NodeId| layout.data <= set.layout.data && self.must_leave(liveness, set, node);
        let relieved: Vec<_> = set.nodes().filter(is_relieved).collect();
        let excesses = relieved.iter().map(|node| self.flash[node].excess_bytes(FILL_PERCENT));
        let enough_bytes = excesses.max().unwrap_or(u64::MAX);
        let (mut extents, mut bytes) = (Vec::new(), 0);
        for extent in record.step_from(id.number()) {
            let worth = self.coding.map_or(1, |it| it.data_shards_for(extent.stored_len()));
            let more = bytes + on_flash(layout, extent.stored_len());
            if others_bytes + more > room_bytes || others_bytes + bytes >= enough_bytes {
                break;
            } else if layout.data <= worth.max(set.layout.data) {
                bytes = more;
                extents.push(extent);
            }
        }
        extents.first()?;
        *self.due_bytes.entry(id).or_default() += bytes;
        let is_full = |&node: &NodeId| self.room_on(node, set, layout) < others_bytes + bytes;
        let shun = self.flash.keys().copied().filter(is_full).collect();
        let vacate = liveness.sharing_holders(set).chain(relieved).collect();
        Some(Task::Recut { extents, layout, vacate, shun })
    }
}

/// What each holder's shard of an extent takes of its flash.
fn on_flash(layout: Layout, extent_bytes: u64) -> u64 {
    shard_bytes_on_flash(layout.shard_bytes(extent_bytes))
}

/// Each domain with the most room that any of these nodes in it has, the roomiest first.
fn by_domain(
    liveness: &Liveness,
    rooms: impl Iterator<Item = (NodeId, u64)>,
) -> Vec<(NodeId, u64)> {
    let mut domains = BTreeMap::new();
    for (node, bytes) in rooms {
        let most = domains.entry(liveness.domain_of(node)).or_default();
        *most = bytes.max(*most);
    }
    let mut domains = Vec::from_iter(domains);
    domains.sort_by_key(|&(_, bytes)| Reverse(bytes));
    domains
}
