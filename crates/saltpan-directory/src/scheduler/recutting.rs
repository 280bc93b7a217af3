//! Gives extents the layout that the pool's nodes allow. One with two holders in a failure domain is
//! *spread*, and cut narrower if it must be. One that is narrower than it need be is *widened*, once
//! flash is short or if it gains a third parity. A node that repair or a drain has overfilled is *relieved* of some, which are cut
//! narrower if they must be.
//!
//! All leave each holder in a domain of its own, and none overfills a node that would then be relieved,
//! so the moves come to an end. Spreading and relief leave users the flash that they need to go on writing.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use itertools::Itertools;
use saltpan_proto::directory::{Coding, Rings, Slowness, Task};
use saltpan_proto::share::OPERATOR_FLASH_PERCENT;
use saltpan_proto::{
    ExtentId, ExtentRef, HolderSet, Layout, NodeId, SeriesId, TOLERATED_LOSSES, Version,
    shard_bytes_on_flash,
};

use super::assignments::{Assignments, Target};
use crate::Directory;
use crate::series::{Liveness, Record};

/// Spreading leaves no domain fuller than this or than it was. This is short of where users' writes are refused.
const FILL_PERCENT: u64 = 85;
/// A holder whose shard is replaced by a smaller one may go this far, until the old one is freed.
const PASSING_FILL_PERCENT: u64 = 98;
/// Spreading takes only this much of such room at a time, or one shard.
const PASSING_STEP_PERCENT: u64 = 1;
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
    /// Those that writers go round, and on which widening therefore puts nothing.
    slow: BTreeSet<NodeId>,
    to_spread: Room,
    to_widen: Room,
    /// How many domains are up, and since when.
    domains: (usize, Duration),
    is_steady: bool,
    /// What each task that `flash` does not show yet may add to any one node.
    due_bytes: BTreeMap<ExtentId, u64>,
    /// The narrowest of the nodes' own.
    coding: Option<Coding>,
    /// As of this version of the membership.
    suits_wide_stripes: (Version, bool),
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

/// A layout for the extents on a set.
#[derive(Clone, Copy)]
struct Cut<'a> {
    liveness: &'a Liveness,
    set: &'a HolderSet,
    layout: Layout,
    /// What each shard of the first extent takes.
    shard_bytes: u64,
}

impl<'a> Cut<'a> {
    fn new(liveness: &'a Liveness, extent: &ExtentRef<'a>, layout: Layout) -> Self {
        let shard_bytes = on_flash(layout, extent.stored_len());
        Self { liveness, set: extent.set, layout, shard_bytes }
    }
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
        slow: &BTreeMap<NodeId, Slowness>,
    ) {
        let flash = directory.nodes.up().map(|(node, member)| {
            let held_bytes = directory.series.held_bytes_on_flash(node);
            (node, Flash { held_bytes, capacity_bytes: member.capacity_bytes })
        });
        if self.suits_wide_stripes.0 != directory.membership().changed {
            let membership = directory.membership();
            self.suits_wide_stripes =
                (membership.changed, Rings::of(membership).suits_wide_stripes());
        }
        // A pool that is starting would put the new shards on stand-ins.
        let is_wide = self.suits_wide_stripes.1 && directory.membership().awaited.is_empty();
        let in_this_pool = |it: Coding| Coding { is_wide: it.is_wide && is_wide, ..it };
        (self.flash, self.coding) = (flash.collect(), coding.map(in_this_pool));
        self.due_bytes.retain(|&id, _| assignments.is_out(Target::Move(id)));
        let sum = |of: fn(&Flash) -> u64| self.flash.values().map(of).fold(0, u64::saturating_add);
        let mean_percent = sum(|it| it.held_bytes) / (sum(|it| it.capacity_bytes) / 100).max(1);
        let widen_percent = mean_percent
            .saturating_add(ABOVE_MEAN_PERCENT)
            .clamp(FILL_PERCENT, PASSING_FILL_PERCENT);
        let is_avoided = |why| why != Slowness::Disk || !self.is_short_of_flash();
        self.slow = slow.iter().filter(|it| is_avoided(*it.1)).map(|it| *it.0).collect();
        let room = |percent, avoided: &BTreeSet<NodeId>| {
            let nodes = self.flash.iter().filter(|(node, _)| !avoided.contains(node));
            let rooms = nodes.map(|(&node, it)| (node, it.room_bytes(percent)));
            let mut domains = by_domain(directory.series.liveness(), rooms);
            domains.truncate(MAX_DOMAINS_KEPT);
            Room { percent, domains }
        };
        (self.to_spread, self.to_widen) =
            (room(FILL_PERCENT, &BTreeSet::new()), room(widen_percent, &self.slow));
        if self.to_spread.domains.len() != self.domains.0 {
            self.domains = (self.to_spread.domains.len(), now);
        }
        self.is_steady = now >= self.domains.1 + STEADY_FOR;
    }

    fn is_short_of_flash(&self) -> bool {
        self.flash.values().any(|it| it.room_bytes(WIDEN_FROM_PERCENT) == 0)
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
        let is_wide =
            self.coding.is_some_and(|it| it.is_wide) && self.domains.0 >= Layout::WIDE.width();
        if !self.narrow.is_empty() || !self.is_steady || !(is_wide || self.is_short_of_flash()) {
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
        let least = if self.is_steady { 1 } else { extent.set.layout.data };
        liveness.shares_domain(extent.set).then(|| self.no_wider(liveness, extent, least))?
    }

    /// Whether enough domains have room to give an extent all the holders of its layout.
    pub fn can_complete(&self, liveness: &Liveness, extent: &ExtentRef) -> bool {
        self.fits(liveness, extent, extent.set.layout)
    }

    fn better(&self, liveness: &Liveness, extent: &ExtentRef) -> Option<Layout> {
        self.wider(liveness, extent).or_else(|| self.relieved(liveness, extent))
    }

    /// The widest layout, up to its own, in which an extent could do without its overfull holders.
    fn relieved(&self, liveness: &Liveness, extent: &ExtentRef) -> Option<Layout> {
        let data = extent.set.layout.data;
        extent.set.nodes().find(|&node| self.must_leave(liveness, extent.set, node))?;
        self.no_wider(liveness, extent, data.saturating_sub(MOST_NARROWED_FOR_RELIEF).max(1))
    }

    /// Whether a holder is fuller than writers may make it. In a pool that is nearly full, widening may
    /// overfill a node, so none is relieved.
    fn must_leave(&self, liveness: &Liveness, set: &HolderSet, node: NodeId) -> bool {
        self.to_widen.percent == FILL_PERCENT
            && self.flash.get(&node).is_some_and(|it| it.excess_bytes(OPERATOR_FLASH_PERCENT) > 0)
            && !liveness.shares_domain(set)
    }

    fn wider(&self, liveness: &Liveness, extent: &ExtentRef) -> Option<Layout> {
        let (own, coding, bytes) = (extent.set.layout, self.coding?, extent.stored_len());
        let wide = coding.cuts_wide(bytes).then_some(Layout::WIDE).into_iter();
        let layouts = wide.chain(with_two_spares(1..=coding.data_shards_for(bytes)));
        let layouts = layouts.filter(|it| it.data > own.data && it.spare >= own.spare);
        let layout = self.first_that_fits(liveness, extent, layouts)?;
        let is_by_one = own.data > 2 && layout.data == own.data + 1;
        let percent = if is_by_one { WIDEN_BY_ONE_FROM_PERCENT } else { WIDEN_FROM_PERCENT };
        let mut holders = extent.set.nodes().filter_map(|node| self.flash.get(&node));
        (layout.spare > own.spare || holders.any(|it| it.room_bytes(percent) == 0))
            .then_some(layout)
    }

    /// An extent's own layout if that fits, or else the widest that does, with at least `least` data shards.
    fn no_wider(&self, liveness: &Liveness, extent: &ExtentRef, least: u8) -> Option<Layout> {
        let own = extent.set.layout;
        let most = match self.coding {
            Some(coding) if own.spare > TOLERATED_LOSSES => coding.most_data_shards,
            _ => own.data,
        };
        let narrower = with_two_spares(least..=most.min(own.data - 1));
        self.first_that_fits(liveness, extent, std::iter::once(own).chain(narrower))
    }

    /// Leaves alone what is scratch, or waits for repair or a drain.
    fn first_that_fits(
        &self,
        liveness: &Liveness,
        extent: &ExtentRef,
        mut layouts: impl Iterator<Item = Layout>,
    ) -> Option<Layout> {
        let spares = extent.set.spares(|node| self.flash.contains_key(&node));
        layouts.find(|&it| spares >= TOLERATED_LOSSES.into() && self.fits(liveness, extent, it))
    }

    fn fits(&self, liveness: &Liveness, extent: &ExtentRef, layout: Layout) -> bool {
        let cut = Cut::new(liveness, extent, layout);
        layout.width() <= self.domains.0 && self.room_bytes(cut) >= cut.shard_bytes
    }

    /// How much each of as many domains as a cut needs could take.
    fn room_bytes(&self, cut: Cut) -> u64 {
        let Cut { liveness, set, layout, .. } = cut;
        let keeps_shards = layout.data == set.layout.data;
        let holders = set.nodes().filter(|node| self.flash.contains_key(node)).map(|node| {
            let keeps_shard = keeps_shards && !self.must_leave(liveness, set, node);
            let room_bytes = || self.room_on(node, cut).max(self.passing_room_on(node, cut));
            (node, if keeps_shard { u64::MAX } else { room_bytes() })
        });
        let room = if layout.data > set.layout.data { &self.to_widen } else { &self.to_spread };
        let rooms = by_domain(liveness, holders.chain(room.domains.iter().copied()));
        rooms.get(layout.width() - 1).map_or(0, |&(_, bytes)| bytes)
    }

    fn room_on(&self, node: NodeId, Cut { set, layout, .. }: Cut) -> u64 {
        let percent = if layout.data <= set.layout.data {
            self.to_spread.percent
        } else if self.slow.contains(&node) {
            0
        } else if set.nodes().any(|holder| holder == node) {
            PASSING_FILL_PERCENT
        } else {
            self.to_widen.percent
        };
        self.flash.get(&node).map_or(0, |it| it.room_bytes(percent))
    }

    /// What a holder can take of a narrower cut that spreads a set, given that the old shards are then freed.
    fn passing_room_on(&self, node: NodeId, cut: Cut) -> u64 {
        let Cut { liveness, set, layout, shard_bytes } = cut;
        let (old_data, new_data) = (u64::from(set.layout.data), u64::from(layout.data));
        let is_freed =
            new_data < old_data && set.nodes().contains(&node) && liveness.shares_domain(set);
        let Some(flash) = self.flash.get(&node).filter(|_| is_freed) else { return 0 };
        let passing_bytes = flash.room_bytes(PASSING_FILL_PERCENT);
        let beside = set.nodes().filter(|&it| liveness.domain_of(it) == liveness.domain_of(node));
        let beside = Vec::from_iter(beside.filter_map(|it| self.flash.get(&it)));
        // A domain that loses as much as it gains may be full already. Its roomiest holder takes the shard.
        let is_free = beside.len() as u64 * new_data >= old_data
            && beside.iter().all(|it| it.room_bytes(PASSING_FILL_PERCENT) <= passing_bytes);
        let lasting_bytes = match is_free {
            true => u64::MAX,
            false => {
                flash.room_bytes(FILL_PERCENT).saturating_mul(old_data) / (old_data - new_data)
            }
        };
        let step_bytes = shard_bytes.max(flash.capacity_bytes / 100 * PASSING_STEP_PERCENT);
        passing_bytes.min(lasting_bytes).min(step_bytes)
    }

    /// The nodes that cannot take `bytes` of a cut. Passing room counts only in a domain that has no other.
    fn without_room(&self, cut: Cut, bytes: u64) -> Vec<NodeId> {
        let (roomy, mut others): (Vec<_>, Vec<_>) =
            self.flash.keys().partition(|&&node| self.room_on(node, cut) >= bytes);
        let roomy = BTreeSet::from_iter(roomy.into_iter().map(|it| cut.liveness.domain_of(it)));
        others.retain(|&node| {
            roomy.contains(&cut.liveness.domain_of(node)) || self.passing_room_on(node, cut) < bytes
        });
        others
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
        let cut @ Cut { set, .. } = Cut::new(liveness, &record.series.get(id.number())?, layout);
        let (room_bytes, others_bytes) =
            (self.room_bytes(cut), self.due_bytes.values().sum::<u64>());
        let is_relieved =
            |&node: &NodeId| layout.data <= set.layout.data && self.must_leave(liveness, set, node);
        let relieved: Vec<_> = set.nodes().filter(is_relieved).collect();
        let excesses = relieved.iter().map(|node| self.flash[node].excess_bytes(FILL_PERCENT));
        let enough_bytes = excesses.max().unwrap_or(u64::MAX);
        let (mut extents, mut bytes) = (Vec::new(), 0);
        for extent in record.step_from(id.number()) {
            let worth = self.coding.map_or(1, |it| match it.cuts_wide(extent.stored_len()) {
                true if layout == Layout::WIDE => layout.data,
                _ => it.data_shards_for(extent.stored_len()),
            });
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
        let shun = self.without_room(cut, others_bytes + bytes);
        let vacate = liveness.sharing_holders(set).chain(relieved).collect();
        Some(Task::Recut { extents, layout, vacate, shun })
    }
}

/// The bytes that survive two losses, and will survive three once widening and repair have caught up.
/// A leader that has heard no `coding` yet must not say that there are none, so it counts every size.
pub(super) fn lacking_third_parity_bytes(directory: &Directory, coding: Option<Coding>) -> u64 {
    let (membership, series) = (directory.membership(), &directory.series);
    let staying = (membership.members.iter())
        .filter(|(node, it)| it.is_storage_node() && !series.liveness().leaving.contains(node));
    let is_wide = coding.is_none_or(|it| it.is_wide)
        && BTreeSet::from_iter(staying.map(|(_, it)| &it.domain)).len() >= Layout::WIDE.width()
        && Rings::of(membership).suits_wide_stripes();
    if !is_wide {
        return 0;
    }
    let is_large = |stored_len| coding.is_none_or(|it| it.cuts_wide(stored_len));
    series.narrow().bytes_where(is_large) + series.health().lost_third_parity_bytes
}

/// The widest first.
fn with_two_spares(data: RangeInclusive<u8>) -> impl Iterator<Item = Layout> {
    data.rev().map(|data| Layout { data, spare: TOLERATED_LOSSES })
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
