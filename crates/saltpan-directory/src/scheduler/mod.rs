//! The leader's duties that need a clock or the heartbeats. Nothing here is logged, so a new leader
//! starts with none of it but the [`Absences`], and nothing that is safe depends on it.

mod absences;
mod assignments;
mod compaction;
mod dispatcher;
mod flash_turns;
mod holders;
mod holds;
mod homing;
mod joining;
mod lapses;
mod leases;
mod orphans;
mod outliers;
mod overtaking;
mod pacing;
mod rebalancing;
mod recutting;
mod repacking;
mod repair;
mod repair_share;
mod slow_nodes;
mod starvation;

use std::collections::BTreeMap;
use std::time::Duration;

use saltpan_proto::directory::{
    Answer, DrainMode, FlashGrant, Heartbeat, HeartbeatReply, Maintenance, Pin, Query,
};
use saltpan_proto::status::DirectoryStatus;
use saltpan_proto::{ArrayId, NodeId, Result, Version};

pub use self::absences::Absences;
use self::dispatcher::Dispatcher;
use self::flash_turns::FlashTurns;
use self::holders::Holders;
use self::holds::Holds;
use self::joining::Joining;
use self::lapses::Lapses;
use self::leases::{Leases, Probed};
use self::orphans::Orphans;
use self::overtaking::Overtaking;
use self::slow_nodes::SlowNodes;
use crate::queries::loss_report::MAX_LISTED;
use crate::{Directory, Effects};

/// The most that the scheduler's clock moves between two calls. After a longer gap it is the leader
/// that was paused, or its clock that jumped, and the others' silence means nothing.
const MAX_STEP: Duration = Duration::from_millis(500);
const COLLECT_EVERY: Duration = Duration::from_millis(40);
/// Finding that nothing can be collected takes a pass over every node's report.
const LOOK_FOR_GARBAGE_EVERY: Duration = Duration::from_millis(5);
const PAUSE_PER_LOOK: Duration = Duration::from_micros(10);
const MAX_PAUSE: Duration = Duration::from_secs(2);
const SCAN_STAGING_EVERY: Duration = Duration::from_secs(2);
/// The arrays of a large group or snapshot that has been deleted are freed a few thousand at a time.
const FREE_EVERY: Duration = Duration::from_millis(100);
/// The last writer of a sweep merges its overlay. If that one has died, it is merged after this long.
const MERGE_AFTER: Duration = Duration::from_secs(5);
/// If nobody holds locks on the array, one entry of its merge is logged this often.
const HURRY_MERGE_EVERY: Duration = Duration::from_millis(100);
const TICK_EVERY: Duration = Duration::from_secs(60);

/// Made anew for each leadership. Every `now` is from one clock with any origin.
#[derive(Debug)]
pub struct Scheduler {
    last_now: Duration,
    /// How long it has been running, pauses left out.
    clock: Duration,
    next_collect: Duration,
    last_tick: Duration,
    last_staging_scan: Duration,
    staging_cursor: String,
    last_freeing: Duration,
    /// For each array that has an overlay, its last write and when to merge if that stays so.
    merges: BTreeMap<ArrayId, (Version, Duration)>,
    last_hurried_merge: Duration,
    /// There is overwritten data that the nodes' next reports may let go.
    awaits_reports: bool,
    /// As of the last poll.
    most_extent_bytes: Option<u64>,
    leases: Leases,
    lapses: Lapses,
    flash_turns: FlashTurns,
    holds: Holds,
    joining: Joining,
    orphans: Orphans,
    overtaking: Overtaking,
    dispatcher: Dispatcher,
    slow_nodes: SlowNodes,
}

impl Scheduler {
    /// Starts every lease timer afresh.
    pub fn new(now: Duration, directory: &Directory) -> Self {
        let mut leases = Leases::default();
        leases.follow(Duration::ZERO, directory);
        Self {
            last_now: now,
            clock: Duration::ZERO,
            next_collect: Duration::ZERO,
            last_tick: Duration::ZERO,
            last_staging_scan: Duration::ZERO,
            staging_cursor: String::new(),
            last_freeing: Duration::ZERO,
            merges: BTreeMap::new(),
            last_hurried_merge: Duration::ZERO,
            awaits_reports: false,
            most_extent_bytes: None,
            leases,
            lapses: Lapses::default(),
            flash_turns: FlashTurns::default(),
            holds: Holds::default(),
            joining: Joining::default(),
            orphans: Orphans::default(),
            overtaking: Overtaking::default(),
            dispatcher: Dispatcher::new(directory),
            slow_nodes: SlowNodes::default(),
        }
    }

    /// Makes a new scheduler count the time for which nodes were away under earlier leaders.
    pub fn after(mut self, absences: &Absences) -> Self {
        self.dispatcher.inherit(absences);
        self
    }

    fn clock_at(&self, now: Duration) -> Duration {
        self.clock + now.saturating_sub(self.last_now).min(MAX_STEP)
    }

    fn advance(&mut self, now: Duration, directory: &Directory) -> Duration {
        (self.clock, self.last_now) = (self.clock_at(now), now);
        self.leases.follow(self.clock, directory);
        self.clock
    }

    /// Renews a lease, takes in the node's report, and gives it garbage and tasks. What came
    /// after the version `recorded` may yet be undone, so its garbage is kept back.
    pub fn handle_heartbeat(
        &mut self,
        now: Duration,
        directory: &Directory,
        recorded: Version,
        mut heartbeat: Heartbeat,
    ) -> HeartbeatReply {
        let clock = self.advance(now, directory);
        let Heartbeat { node, incarnation, tasks_wanted, .. } = heartbeat;
        let (version, membership) = (directory.version(), directory.membership());
        let leased = directory.nodes.is_alive(node, incarnation);
        // What an earlier incarnation knew may have been undone by a rebuild.
        let known = if leased { heartbeat.membership } else { Version(0) };
        let mut reply = HeartbeatReply {
            // A later incarnation began in an entry that this leader has yet to apply.
            alive: leased || incarnation.0 > version.0,
            version,
            knows_pins: false,
            hurry: false,
            membership: (membership.changed > heartbeat.membership)
                .then(|| directory.nodes.changes_since(known)),
            garbage: Vec::new(),
            slow_nodes: BTreeMap::new(),
            peers_to_time: Vec::new(),
            most_extent_bytes: self.most_extent_bytes,
            spare_directory_bytes: (directory.nodes.room_bytes / 2)
                .saturating_sub(directory.footprint_bytes())
                / self.leases.count().max(1) as u64,
            is_full_speed: self.dispatcher.is_full_speed(clock),
            tasks: Vec::new(),
            flash_grant: FlashGrant::default(),
        };
        if leased {
            let slow = &mut self.slow_nodes;
            slow.handle_latency(clock, node, heartbeat.flash_latency);
            reply.peers_to_time = slow.handle_report(clock, membership, node, &heartbeat.peers);
            reply.slow_nodes = slow.named(clock);
            if let Some(last) = self.leases.report(node) {
                let program_bytes = heartbeat.activity.saturating_sub(last.activity);
                let repaired_bytes = heartbeat.repaired_bytes.saturating_sub(last.repaired_bytes);
                self.dispatcher.note_activity(clock, program_bytes, repaired_bytes);
            }
            self.lapses.note_heard(directory, node);
            self.dispatcher.handle_done(clock, directory, node, &heartbeat.tasks_done);
            reply.flash_grant = self.flash_turns.handle_report(node, heartbeat.flash_claims);
            // Programs can return only to versions that are still kept for them.
            heartbeat.programs.are_awaited &=
                directory.nodes.lapse(node).is_some_and(|it| it.keeps_versions);
            // Nobody is waiting for the answer to a heartbeat that has been overtaken.
            reply.knows_pins = self.leases.renew(clock, heartbeat);
            if reply.knows_pins {
                reply.garbage = self.leases.take_garbage(node, recorded);
                reply.tasks =
                    self.dispatcher.hand_out(clock, directory, &self.leases, node, tasks_wanted);
            }
            reply.hurry = self.awaits_reports
                || !reply.knows_pins
                || self.leases.has_garbage(node)
                || self.flash_turns.has_queue()
                || self.dispatcher.has_work_for(node);
        }
        reply
    }

    /// Takes note of a command that `directory` has just applied.
    pub fn handle_applied(&mut self, now: Duration, directory: &Directory, effects: &Effects) {
        let clock = self.advance(now, directory);
        effects.shortages.iter().for_each(|it| self.lapses.note_awaited(clock, it.clone()));
        self.awaits_reports = self.awaits_reports || directory.arrays.awaits_horizon();
        effects.garbage.iter().for_each(|(node, garbage)| {
            self.leases.queue_garbage(*node, directory.version(), garbage)
        });
    }

    /// No voter gets an answer from the node, so its lease need not run its full length.
    pub fn handle_frozen(&mut self, now: Duration, node: NodeId) {
        self.leases.note_probed(self.clock_at(now), node, Probed::Frozen);
    }

    /// The node's process is known to have ended. Its lease ends, and only what its programs may come back for is kept.
    pub fn handle_unreachable(&mut self, now: Duration, node: NodeId) {
        self.leases.note_probed(self.clock_at(now), node, Probed::Exited);
    }

    /// Whether a node's peers have found its link or its processor slow.
    pub fn answers_slowly(&self, node: NodeId) -> bool {
        self.slow_nodes.answers_slowly(node)
    }

    /// The nodes whose heartbeats are overdue: worth trying to connect to.
    pub fn silent_nodes(&self, now: Duration) -> Vec<NodeId> {
        self.leases.silent(self.clock_at(now)).collect()
    }

    /// The nodes whose drains could end if their processes were known to have: worth trying too.
    pub fn presumed_running(&self, directory: &Directory) -> Vec<NodeId> {
        self.leases.presumed_running(self.clock, directory)
    }

    /// What to log now. Call it every 50 ms. A proposal that is lost is made again.
    pub fn poll(&mut self, now: Duration, directory: &Directory) -> Vec<Maintenance> {
        let clock = self.advance(now, directory);
        let mut maintenance = self.leases.poll(clock, directory);
        maintenance.extend(self.releases(clock, directory));
        maintenance.extend(self.holds.poll(clock, directory, &self.leases));
        maintenance.extend(self.orphans.poll(clock, directory, &self.leases));
        maintenance.extend(self.overtaking.poll(clock, &directory.locks));
        self.flash_turns.poll(clock, directory);
        self.most_extent_bytes = self.leases.most_extent_bytes();
        self.dispatcher.poll(clock, directory, &self.leases, self.slow_nodes.named(clock));
        self.awaits_reports = directory.arrays.awaits_horizon();
        maintenance.extend(self.collection(clock, directory));
        maintenance.extend(self.due_merges(clock, directory));
        maintenance.extend(self.joining.poll(clock, directory));
        if clock >= self.last_staging_scan + SCAN_STAGING_EVERY {
            self.last_staging_scan = clock;
            let stages = directory.find_abandoned(&mut self.staging_cursor);
            maintenance
                .extend(stages.into_iter().map(|stage| Maintenance::DeleteAbandoned { stage }));
        }
        if directory.has_anything_to_free() && clock >= self.last_freeing + FREE_EVERY {
            self.last_freeing = clock;
            maintenance.push(Maintenance::FreeDeleted);
        }
        if clock >= self.last_tick + TICK_EVERY {
            self.last_tick = clock;
            maintenance.push(Maintenance::Tick { elapsed_s: TICK_EVERY.as_secs() as u32 });
        }
        maintenance
    }

    /// The collection that waited for the last heartbeat's report, if any. It need not wait for
    /// [`Self::poll`] as well.
    pub fn poll_collection(&mut self, now: Duration, directory: &Directory) -> Option<Maintenance> {
        let clock = self.advance(now, directory);
        self.awaits_reports.then(|| self.collection(clock, directory))?
    }

    /// A collection follows at once. A commit that came between would be refused, and not told to wait.
    fn releases(&mut self, clock: Duration, directory: &Directory) -> Vec<Maintenance> {
        let mut releases = self.lapses.poll(clock, directory, &self.leases);
        releases
            .extend(self.lapses.poll_lost(clock, directory, |it| self.dispatcher.is_given_up(it)));
        if !releases.is_empty()
            && let Some((horizon, pins)) = self.leases.needed_versions(directory)
        {
            releases.push(Maintenance::Collect { horizon, pins: pins.into_iter().collect() });
        }
        releases
    }

    fn due_merges(&mut self, clock: Duration, directory: &Directory) -> Vec<Maintenance> {
        self.merges.retain(|&array, _| directory.arrays.has_overlay(array));
        let mut may_hurry = clock >= self.last_hurried_merge + HURRY_MERGE_EVERY;
        if may_hurry {
            self.last_hurried_merge = clock;
        }
        let due = directory.arrays.overlaid().filter(|array| {
            let fresh = (array.last_write, clock + MERGE_AFTER);
            let merge = self.merges.entry(array.id).or_insert(fresh);
            let is_due = merge.0 == array.last_write
                && (merge.1 <= clock || (may_hurry && directory.is_left_half_merged(array)));
            if is_due {
                may_hurry = false;
                let has_room = directory.shares().has_room_to_merge(array.access.owner);
                merge.1 = clock + if has_room { MERGE_AFTER / 10 } else { MERGE_AFTER };
            } else if merge.0 != array.last_write {
                *merge = fresh;
            }
            is_due
        });
        due.map(|array| Maintenance::MergeOverlay { array: array.id }).collect()
    }

    fn collection(&mut self, clock: Duration, directory: &Directory) -> Option<Maintenance> {
        if clock < self.next_collect {
            return None;
        }
        // However many versions and pins there are, looking takes a small share of the time.
        let looked_at = self.leases.count_pins() + directory.arrays.count_with_old_versions();
        let pause = (PAUSE_PER_LOOK * looked_at.min(u32::MAX as usize) as u32).min(MAX_PAUSE);
        self.next_collect = clock + pause.max(LOOK_FOR_GARBAGE_EVERY);
        let (horizon, pins) = self.leases.needed_versions(directory)?;
        directory.arrays.would_collect(horizon, &pins).then(|| {
            self.next_collect = clock + pause.max(COLLECT_EVERY);
            Maintenance::Collect { horizon, pins: pins.into_iter().collect() }
        })
    }

    /// The answer to a question about who holds a version. Nothing for any other question.
    pub fn about_holders(&self, directory: &Directory, query: &Query) -> Option<Result<Answer>> {
        let holders = Holders { directory, leases: &self.leases };
        match *query {
            Query::Holds(pin) => Some(holders.check(pin).map(|()| Answer::Holds)),
            Query::HeldForms { since, after } => {
                Some(holders.forms(since, after).map(Answer::HeldForms))
            }
            _ => None,
        }
    }

    /// Adds what only the leader knows: which processes hold old versions, what repair and drains wait
    /// for, and what is still to be widened.
    pub fn annotate(&self, directory: &Directory, status: &mut DirectoryStatus) {
        let (safety, coding) = (&mut status.safety, self.leases.narrowest_reported_coding());
        safety.drains = self.leases.drains(self.clock, directory);
        safety.overdue = self.leases.silent(self.clock).collect();
        let modes = directory.membership().drain_modes.iter();
        safety.forced = modes.filter(|it| *it.1 == DrainMode::Force).map(|it| *it.0).collect();
        safety.lacking_third_parity_bytes =
            recutting::lacking_third_parity_bytes(directory, coding);
        let start_left = self.holds.wait_left(self.clock, &self.leases);
        let waits = self.dispatcher.repair_waits(self.clock, directory, start_left);
        status.repair_waits_s = waits.map(|it| it.as_secs());
        let granted = || self.leases.pins().filter(|&(.., pid)| pid != Pin::UNCHECKED);
        let readers = granted().filter_map(|(node, pin, pid)| {
            directory.old_version(pin, || format!("process {pid} on node {node}"))
        });
        status.old_versions.extend(readers.take(MAX_LISTED));
        if !status.lost_versions.is_empty() {
            for (node, pin, pid) in granted() {
                let name = || format!("process {pid} on node {node}");
                directory.name_keeper(&mut status.lost_versions, pin, name);
            }
        }
    }
}
