//! Failure detection: what the leader has heard from each node that has a lease. A node whose lease
//! ends counts as dead, and `commands/incarnations.rs` fences it.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use saltpan_proto::directory::{
    Coding, DrainMode, FlashNeed, Heartbeat, Maintenance, NodeState, Pin, PinReport, ProgramNeeds,
    REBOOT_GRACE, heartbeat_interval,
};
use saltpan_proto::planted::Bug;
use saltpan_proto::safety::DrainWait;
use saltpan_proto::{Garbage, Incarnation, NodeId, TxnId, Version};

use crate::Directory;
use crate::nodes::NodeRecord;

/// Four of the slowest heartbeats. With an election on top, locks are still freed within 10 s.
pub(super) const LEASE: Duration = Duration::from_secs(4);
/// A node whose heartbeat is this late is probed.
const LATE: Duration = Duration::from_millis(350);
/// When more nodes than this, and than an eighth of all, are overdue at once, the leader may be what is slow.
const FEW_OVERDUE: usize = 8;
pub(super) const PROPOSE_AGAIN: Duration = Duration::from_millis(500);
/// A node finds what does not fit by asking for verdicts.
const MAX_QUEUED_GARBAGE: usize = 32_768;
const MAX_GARBAGE_IN_REPLY: usize = 4096;
/// How long a silent node's bytes are kept. A new leader counts from its own start.
const KEPT_FOR: Duration = Duration::from_secs(300);
/// The programs of a node that is back have renewed their pins by then, unless they are suspended.
const PINS_RETURN_WITHIN: Duration = Duration::from_secs(5);
/// Programs wait a minute for a node whose process has exited, and it then has to join.
const KEPT_AFTER_EXIT_FOR: Duration = Duration::from_secs(75);

/// How long the programs of a node that has lost its lease have to come back.
pub(super) fn kept_for(has_exited: bool) -> Duration {
    if has_exited { KEPT_AFTER_EXIT_FOR } else { KEPT_FOR }
}

/// How a probe failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Probed {
    Frozen,
    Exited,
}

/// What the programs of a process that has exited may come back for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct LeftBehind {
    pub versions: bool,
    pub shards: bool,
}

#[derive(Debug, Default)]
struct NodeReport {
    incarnation: Incarnation,
    instance: u64,
    heard: Duration,
    /// When this leader learnt of the lease.
    began: Duration,
    probed: Option<Probed>,
    is_programs_only: bool,
    report: Option<Heartbeat>,
    /// All that the node had at that report.
    pins: BTreeSet<(Pin, u32)>,
    /// Each with the version that freed it.
    garbage: VecDeque<(Version, Garbage)>,
}

impl NodeReport {
    fn has_lapsed(&self, now: Duration, term: Duration) -> bool {
        let is_undiallable = self.report.as_ref().is_some_and(|it| it.peers.is_undiallable);
        self.probed.is_some() || now >= self.heard + term || is_undiallable
    }

    /// Everything, if it has not reported to this leader.
    fn left_behind(&self) -> LeftBehind {
        let needs = self.report.as_ref().map(|it| &it.programs);
        LeftBehind {
            versions: needs.is_none_or(|it| it.are_reading || it.are_awaited),
            shards: needs.is_none_or(|it| it.have_uncommitted_writes),
        }
    }
}

/// Whether a node has programs that would carry on with it after a pause or a restart.
fn has_programs(report: &Heartbeat) -> bool {
    let ProgramNeeds { are_reading, have_uncommitted_writes, are_awaited, .. } = report.programs;
    report.has_dependants
        || report.open_writers > 0
        || are_reading
        || have_uncommitted_writes
        || are_awaited
}

/// What is remembered of a node's last heartbeat once its lease has ended.
#[derive(Debug)]
struct LastWord {
    /// The one that it knew.
    membership: Version,
    /// If it had no programs, this is when the lease ended.
    programs_return_by: Duration,
    /// If not, any drain that has ended since has dealt with those programs.
    was_drained: bool,
}

#[derive(Debug, Default)]
pub(super) struct Leases {
    /// For the nodes whose process this leader knows to have ended with their last lease, or after it.
    exits: BTreeMap<NodeId, LeftBehind>,
    /// When each lease that this leader has seen end would have run out.
    full_terms: BTreeMap<NodeId, Duration>,
    leases: BTreeMap<NodeId, NodeReport>,
    membership: Version,
    /// For how long a node of this pool may be silent before it is probed.
    overdue_after: Duration,
    /// For the nodes that this leader has heard in their last lease that ended.
    last_words: BTreeMap<NodeId, LastWord>,
    /// The last pins of the nodes that have lost their leases, for as long as their versions are kept. A node
    /// that this leader had not heard has no entry.
    lapsed_pins: BTreeMap<NodeId, BTreeSet<(Pin, u32)>>,
    /// By the version of a lapse that has yet to be narrowed, the horizon of the node's last report.
    last_horizons: BTreeMap<Version, Version>,
    /// Before when nothing more is to be proposed about a node.
    quiet_until: BTreeMap<NodeId, Duration>,
}

impl Leases {
    /// Keeps exactly one entry for each incarnation that has a lease.
    pub fn follow(&mut self, now: Duration, directory: &Directory) {
        let membership = directory.membership();
        let known = std::mem::replace(&mut self.membership, membership.changed);
        if known == membership.changed {
            return;
        }
        self.overdue_after = heartbeat_interval(membership.members.len()) + LATE;
        for (node, member) in directory.nodes.changed_since(known) {
            if let Entry::Occupied(lease) = self.leases.entry(node)
                && !directory.nodes.is_alive(node, lease.get().incarnation)
            {
                let lease = lease.remove();
                if member.instance != lease.instance || lease.probed == Some(Probed::Exited) {
                    self.exits.insert(node, lease.left_behind());
                } else {
                    self.exits.remove(&node);
                }
                self.full_terms.insert(node, lease.heard + LEASE);
                self.last_words.remove(&node);
                if let Some(report) = &lease.report {
                    let wait =
                        has_programs(report).then(|| kept_for(self.exits.contains_key(&node)));
                    let programs_return_by = now + wait.unwrap_or_default();
                    let membership = report.membership;
                    let was_drained = member.state == NodeState::Drained;
                    self.last_words
                        .insert(node, LastWord { membership, programs_return_by, was_drained });
                    let lapse = directory.nodes.lapse(node);
                    let lapse = lapse.filter(|it| it.at.0 > lease.incarnation.0);
                    self.last_horizons.extend(lapse.map(|it| (it.at, report.horizon)));
                    self.lapsed_pins.entry(node).or_default().extend(lease.pins);
                }
            }
            if directory.nodes.is_alive(node, member.incarnation) {
                let lease = NodeReport {
                    incarnation: member.incarnation,
                    instance: member.instance,
                    heard: now,
                    began: now,
                    ..NodeReport::default()
                };
                self.leases.entry(node).or_insert(lease).is_programs_only =
                    member.is_programs_only();
            }
        }
    }

    /// Returns whether the heartbeat is now its node's report. It must be the latest, and if it
    /// names only changes, the leader must have the pins that they start from.
    pub fn renew(&mut self, now: Duration, mut heartbeat: Heartbeat) -> bool {
        let Some(lease) = self.leases.get_mut(&heartbeat.node) else { return false };
        let last = lease.report.as_ref().map(|last| last.sequence);
        if last > Some(heartbeat.sequence) {
            return false;
        }
        (lease.heard, lease.probed) = (now, None);
        let PinReport { since, held, dropped } = std::mem::take(&mut heartbeat.pins);
        if since > last {
            return false;
        }
        if since.is_none() {
            lease.pins = held.into_iter().collect();
        } else {
            dropped.iter().for_each(|pin| _ = lease.pins.remove(pin));
            lease.pins.extend(held);
        }
        lease.report = Some(heartbeat);
        true
    }

    pub fn silent(&self, now: Duration) -> impl Iterator<Item = NodeId> {
        let overdue =
            self.leases.iter().filter(move |(_, lease)| now >= lease.heard + self.overdue_after);
        overdue.map(|(&node, _)| node)
    }

    /// The nodes without a lease whose drains wait for programs, although their processes may have ended.
    pub fn presumed_running(&self, now: Duration, directory: &Directory) -> Vec<NodeId> {
        let is_unknown = |node: &NodeId| {
            !self.leases.contains_key(node)
                && !self.full_terms.contains_key(node)
                && !self.exits.contains_key(node)
        };
        let drains = self.drains(now, directory).into_iter();
        drains
            .filter(|it| it.1 == DrainWait::AbsentPrograms)
            .map(|it| it.0)
            .filter(is_unknown)
            .collect()
    }

    /// Counts only while the node is silent: otherwise the failed probe may be of its last incarnation.
    pub fn note_probed(&mut self, now: Duration, node: NodeId, probed: Probed) {
        if let Some(lease) = self.leases.get_mut(&node) {
            lease.probed = (now >= lease.heard + self.overdue_after).then_some(probed);
        } else if probed == Probed::Exited && self.full_term(node).is_none() {
            self.exits.insert(node, LeftBehind { versions: true, shards: true });
        }
    }

    /// The leases and drains that should end.
    pub fn poll(&mut self, now: Duration, directory: &Directory) -> Vec<Maintenance> {
        self.lapsed_pins
            .retain(|&node, _| directory.nodes.lapse(node).is_some_and(|it| it.keeps_versions));
        self.last_horizons.retain(|&at, _| directory.arrays.absent.can_narrow(at));
        // An overloaded leader's probes fail too, and if it hears under half, so do its heartbeats.
        let (overdue, all) = (self.silent(now).count(), self.leases.len());
        if overdue > FEW_OVERDUE.max(all / 8) {
            self.leases
                .values_mut()
                .for_each(|it| _ = it.probed.take_if(|it| *it == Probed::Frozen));
        }
        let term = if overdue > FEW_OVERDUE.max(all / 2) { 2 * LEASE } else { LEASE };
        let mut maintenance = Vec::new();
        for (&node, record) in &directory.nodes.records {
            let (lease, incarnation) =
                (self.leases.get(&node), directory.nodes.last_incarnation(node));
            // A lease that a probe ends early may be that of a process that is restarting.
            let is_awaited = |lease: &NodeReport| {
                let left = lease.left_behind();
                // The lapse on record then holds the drain up under later leaders too.
                let holds_drain =
                    record.drain.is_some() && lease.report.as_ref().is_some_and(has_programs);
                (lease.probed == Some(Probed::Exited)
                    && (left.versions || left.shards || holds_drain))
                    || directory.open_batches_of(node).next().is_some()
            };
            let decision = if lease.is_some_and(|it| it.probed.is_some() && is_awaited(it)) {
                Maintenance::Exit { node, incarnation }
            } else if lease.is_some_and(|lease| lease.probed == Some(Probed::Exited)) {
                Maintenance::Expire { node, incarnation }
            } else if lease.is_some_and(|it| it.has_lapsed(now, term)) {
                Maintenance::Lapse { node, incarnation }
            } else if self.drain_wait(now, directory, node, record) == Some(DrainWait::Vote) {
                Maintenance::Drained { node, incarnation }
            } else {
                continue;
            };
            if self.quiet_until.get(&node).is_none_or(|&until| now >= until) {
                self.quiet_until.insert(node, now + PROPOSE_AGAIN);
                maintenance.push(decision);
            }
        }
        maintenance
    }

    /// What each drain that is under way waits for.
    pub fn drains(&self, now: Duration, directory: &Directory) -> BTreeMap<NodeId, DrainWait> {
        let wait = |(&node, record)| Some((node, self.drain_wait(now, directory, node, record)?));
        directory.nodes.records.iter().filter_map(wait).collect()
    }

    /// The one rule for when a node may be switched off. Nothing if it has no drain under way.
    fn drain_wait(
        &self,
        now: Duration,
        directory: &Directory,
        node: NodeId,
        record: &NodeRecord,
    ) -> Option<DrainWait> {
        let (asked_at, mode) = (record.drain?, directory.membership().drain_mode(node));
        if directory.nodes.is_kept_out(node) {
            return self.wait_for_readers(now, node, record, mode);
        }
        let (is_needed, may_be_needed, is_busy, holds_kept_writes);
        if let Some(lease) = self.leases.get(&node) {
            // Only a node that knows of its drain has stopped taking transactions.
            let report = lease.report.as_ref().filter(|it| it.membership >= asked_at);
            is_needed = report.is_some_and(|it| it.open_writers > 0 || it.has_dependants);
            may_be_needed = report.is_some_and(|it| it.programs.are_awaited);
            is_busy = report.is_none();
            holds_kept_writes = self.may_hold_kept_writes(node, report, directory);
        } else {
            let last = self.last_words.get(&node);
            // A node that was gone before it heard of its drain is being retired.
            let is_retired =
                record.changed <= asked_at || last.is_some_and(|it| it.membership < asked_at);
            (is_needed, is_busy) = (false, false);
            may_be_needed = match last {
                // Its process had ended, so it was switched off already.
                _ if is_retired && self.exits.contains_key(&node) => false,
                Some(last) => now < last.programs_return_by,
                None => record.lapse.is_some_and(|it| it.keeps_versions),
            };
            holds_kept_writes = !is_retired && self.may_hold_kept_writes(node, None, directory);
        }
        Some(match mode {
            _ if directory.series.held_bytes(node) > 0 => DrainWait::Data,
            DrainMode::Prepare => DrainWait::Operator,
            DrainMode::Wait if is_needed => DrainWait::Programs,
            DrainMode::Wait if may_be_needed => DrainWait::AbsentPrograms,
            _ if is_busy
                || !directory.is_emptied(node)
                || self.topped_up_for() < Some(asked_at) =>
            {
                DrainWait::Transactions
            }
            _ if holds_kept_writes => DrainWait::SilentWriters,
            _ => DrainWait::Vote,
        })
    }

    /// Reads may begin on a drained node, and are all that a further drain of it waits for.
    fn wait_for_readers(
        &self,
        now: Duration,
        node: NodeId,
        record: &NodeRecord,
        mode: DrainMode,
    ) -> Option<DrainWait> {
        let may_be_needed = match (self.leases.get(&node), self.last_words.get(&node)) {
            (Some(NodeReport { report: Some(report), .. }), _) if report.has_dependants => {
                return Some(DrainWait::Programs);
            }
            (Some(lease), _) => lease.report.as_ref().is_none_or(|it| it.programs.are_awaited),
            (None, Some(last)) => last.was_drained && now < last.programs_return_by,
            (None, None) => record.lapse.is_some_and(|lapse| {
                // A drain that ended after the lease did has changed the record since.
                let was_drained = Some(record.changed) <= record.drain.max(Some(lapse.at));
                // That drain has given the programs up, if it was forced or the process had ended.
                let is_given_up = mode != DrainMode::Wait || self.exits.contains_key(&node);
                lapse.keeps_versions && (was_drained || !is_given_up)
            }),
        };
        may_be_needed.then_some(DrainWait::AbsentPrograms)
    }

    /// Whether a draining node may have uncommitted shards that are kept for a silent one. It reports those that
    /// it has yet to hand off. A writer speaks for itself once it has a lease again. Without a `report`, it may have any.
    fn may_hold_kept_writes(
        &self,
        holder: NodeId,
        report: Option<&Heartbeat>,
        directory: &Directory,
    ) -> bool {
        let mut silent = directory.nodes.lapses().filter(|(node, lapse)| {
            *node != holder
                && !self.leases.contains_key(node)
                && lapse.keeps_shards_from.0 < lapse.at.0
        });
        silent.any(|(node, lapse)| {
            let report = report.filter(|it| it.membership >= lapse.at);
            let held = report.and_then(|it| it.holds_writes_of.as_ref());
            held.is_none_or(|it| {
                it.iter().any(|&(id, last)| id == node && last >= lapse.keeps_shards_from)
            })
        })
    }

    /// The least [`Heartbeat::topped_up_for`]. Nothing until every node with a lease has reported.
    fn topped_up_for(&self) -> Option<Version> {
        self.leases.values().map(|lease| Some(lease.report.as_ref()?.topped_up_for)).min()?
    }

    /// The coding that is no wider than any node's. Nothing until every node with a lease has reported.
    pub fn narrowest_coding(&self) -> Option<Coding> {
        let have_all_reported = self.of_keepers().all(|lease| lease.report.is_some());
        self.narrowest_reported_coding().filter(|_| have_all_reported)
    }

    /// Likewise for the nodes that have reported so far.
    pub fn narrowest_reported_coding(&self) -> Option<Coding> {
        let codings = self.of_keepers().filter_map(|lease| Some(lease.report.as_ref()?.coding));
        codings.reduce(|a, b| Coding {
            most_data_shards: a.most_data_shards.min(b.most_data_shards),
            least_coded_bytes: a.least_coded_bytes.max(b.least_coded_bytes),
            is_wide: a.is_wide && b.is_wide,
        })
    }

    /// The least [`Heartbeat::most_extent_bytes`]. Nothing until every node with a lease has reported.
    pub fn most_extent_bytes(&self) -> Option<u64> {
        self.of_keepers().map(|lease| Some(lease.report.as_ref()?.most_extent_bytes)).min()?
    }

    /// The least [`Heartbeat::repair_grace`]. Without a report there is nobody to repair, and so no hurry.
    pub fn repair_grace(&self) -> Duration {
        let reports = self.of_keepers().filter_map(|lease| lease.report.as_ref());
        reports.map(|it| it.repair_grace).min().unwrap_or(REBOOT_GRACE)
    }

    /// A node that only runs programs has no say in how the pool keeps its data.
    fn of_keepers(&self) -> impl Iterator<Item = &NodeReport> {
        self.leases.values().filter(|it| !it.is_programs_only)
    }

    /// The horizon and the pins that the node had last reported, if this lapse still keeps more than those.
    pub fn last_read(
        &self,
        node: NodeId,
        lapsed_at: Version,
    ) -> Option<(Version, impl Iterator<Item = Pin>)> {
        let pins = self.lapsed_pins.get(&node)?.iter().map(|&(pin, _)| pin);
        Some((*self.last_horizons.get(&lapsed_at)?, pins))
    }

    /// Nothing unless the node's last lease is known to have ended with its process.
    pub fn left_by_exit(&self, node: NodeId) -> Option<LeftBehind> {
        self.exits.get(&node).copied()
    }

    /// When a node's last lease would have run out, if this leader has seen it end.
    pub fn full_term(&self, node: NodeId) -> Option<Duration> {
        self.full_terms.get(&node).copied()
    }

    pub fn count(&self) -> usize {
        self.leases.len()
    }

    /// The last heartbeat of a node that has a lease, without its pins.
    pub fn report(&self, node: NodeId) -> Option<&Heartbeat> {
        self.leases.get(&node)?.report.as_ref()
    }

    /// What the transactions need that are waiting for flash.
    pub fn flash_needs(&self) -> impl Iterator<Item = FlashNeed> {
        self.leases.values().filter_map(|lease| lease.report.as_ref()?.flash_need)
    }

    /// The map entries that a waiting transaction has yet to send, as its node last said.
    pub fn unsent_entries(&self, txn: TxnId) -> u64 {
        let mut all = self.report(txn.node).into_iter().flat_map(|it| &it.programs.unsent_entries);
        all.find(|it| it.0 == txn).map_or(0, |it| it.1)
    }

    /// Every pin that has been reported, with its node and process.
    pub fn pins(&self) -> impl Iterator<Item = (NodeId, Pin, u32)> {
        let leases = self.leases.iter();
        leases.flat_map(|(&node, lease)| lease.pins.iter().map(move |&(pin, pid)| (node, pin, pid)))
    }

    fn reported_pins(&self) -> impl Iterator<Item = &BTreeSet<(Pin, u32)>> {
        self.leases.values().map(|it| &it.pins).chain(self.lapsed_pins.values())
    }

    /// Whether some node has said that it has granted this pin.
    pub fn has_granted(&self, pin: Pin) -> bool {
        self.reported_pins().any(|it| it.range((pin, 0)..(pin, Pin::UNCHECKED)).next().is_some())
    }

    /// All the pins of which that is true.
    pub fn granted(&self) -> impl Iterator<Item = Pin> {
        self.reported_pins().flatten().filter(|it| it.1 != Pin::UNCHECKED).map(|it| it.0)
    }

    /// Whether every node with a lease has reported the pins that it granted before this version.
    pub fn have_reported(&self, since: Version) -> bool {
        self.leases.values().all(|it| it.report.as_ref().is_some_and(|it| it.horizon >= since))
    }

    /// Whether versions are kept for the programs of a node whose pins this leader has never heard, and
    /// which is away or has only just come back.
    pub fn lacks_absent_pins(&self, directory: &Directory) -> bool {
        let is_back = |node| {
            self.leases.get(&node).is_some_and(|it| it.heard >= it.began + PINS_RETURN_WITHIN)
        };
        directory.nodes.lapses().any(|(node, lapse)| {
            lapse.keeps_versions && !self.lapsed_pins.contains_key(&node) && !is_back(node)
        })
    }

    pub fn count_pins(&self) -> usize {
        self.leases.values().map(|lease| lease.pins.len()).sum()
    }

    /// The horizon, and the pins that matter before it. Nothing until every node with a lease has reported.
    pub fn needed_versions(&self, directory: &Directory) -> Option<(Version, BTreeSet<Pin>)> {
        // A node that joins later reads nothing older than the present version.
        let mut horizon = directory.version();
        for lease in self.leases.values() {
            horizon = horizon.min(lease.report.as_ref()?.horizon);
        }
        // These go into the log. The pins of one user on one epoch all keep the same, so one is enough.
        let mut epochs = BTreeSet::new();
        let pins = self.pins().map(|(_, pin, _)| pin).filter(|&pin| {
            let epoch = || directory.arrays.ended_epoch(pin, directory.version());
            pin.version < horizon
                && epoch().is_some_and(|from| epochs.insert((pin.array, from, pin.uid)))
        });
        Some((horizon, pins.filter(|_| !Bug::EarlyCollection.is_planted()).collect()))
    }

    pub fn queue_garbage(&mut self, node: NodeId, freed: Version, garbage: &Garbage) {
        if let Some(lease) = self.leases.get_mut(&node)
            && lease.garbage.len() < MAX_QUEUED_GARBAGE
        {
            lease.garbage.push_back((freed, garbage.clone()));
        }
    }

    pub fn has_garbage(&self, node: NodeId) -> bool {
        self.leases.get(&node).is_some_and(|lease| !lease.garbage.is_empty())
    }

    pub fn take_garbage(&mut self, node: NodeId, recorded: Version) -> Vec<Garbage> {
        let Some(lease) = self.leases.get_mut(&node) else { return Vec::new() };
        let due = lease.garbage.partition_point(|&(freed, _)| freed <= recorded);
        lease.garbage.drain(..due.min(MAX_GARBAGE_IN_REPLY)).map(|(_, garbage)| garbage).collect()
    }
}
