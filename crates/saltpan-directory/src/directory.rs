//! The state machine: its parts, and which module carries out each command.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use saltpan_proto::directory::{Applied, Command, Maintenance, Member, Membership, NodeState};
use saltpan_proto::release::Gate;
use saltpan_proto::{
    ArrayId, Error, ForcedRecoveries, Garbage, Incarnation, NodeId, Result, TxnId, Version,
};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::ages::Ages;
use crate::arrays::Arrays;
use crate::batches::Batches;
use crate::budget::{LOCKING, PUBLISHING, StepBudget};
use crate::catalog::Catalog;
use crate::commands::outliner::Outliner;
use crate::locks::{Locks, Ticket};
use crate::nodes::Nodes;
use crate::outcomes::{Attempt, Outcomes};
use crate::rules::losses::Losses;
use crate::rules::names::Names;
use crate::rules::protection::Protection;
use crate::rules::shares::{Shares, Shortage, Unmet};
use crate::rules::verdicts::Verdicts;
use crate::series::{BadChunks, SeriesTable};
use crate::stores::Stores;
use crate::usage::Cost;

/// Everything that the pool agrees on. Its serde form is the snapshot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Directory {
    pub(crate) version: Version,
    pub(crate) nodes: Nodes,
    pub(crate) catalog: Catalog,
    pub(crate) arrays: Arrays,
    pub(crate) series: SeriesTable,
    pub(crate) locks: Locks,
    pub(crate) last_ticket: Ticket,
    pub(crate) batches: Batches,
    pub(crate) outcomes: Outcomes,
    /// For each array, the last transaction that could not stage a record because of its overlay.
    pub(crate) merge_waiters: BTreeMap<ArrayId, TxnId>,
    /// For the staging arrays whose outlines are half made.
    pub(crate) outliners: BTreeMap<ArrayId, Outliner>,
    /// By snapshot, the names of the arrays that were purged from it.
    pub(crate) purged: BTreeMap<String, BTreeSet<String>>,
    /// The hidden arrays of restores that a quota had no room for, each with its source.
    pub(crate) overdrawn: BTreeMap<ArrayId, ArrayId>,
    /// The versions that a recovery has skipped or left in doubt. Readers may have seen other bytes there.
    pub(crate) uncertain_versions: Vec<Range<Version>>,
    #[serde(default)]
    pub(crate) forced_recoveries: ForcedRecoveries,
    /// The `after_term` of the last [`Maintenance::ForceRecovery`].
    #[serde(default)]
    pub(crate) forced_after_term: u64,
    #[serde(default)]
    pub(crate) stores: Stores,
    #[serde(default)]
    pub(crate) ages: Ages,
    #[serde(default)]
    pub(crate) bad_chunks: BadChunks,
    /// What the entry that is being applied has lacked, of the room that is kept for silent nodes.
    #[serde(skip)]
    pub(crate) shortages: Vec<Shortage>,
    /// What its checks have lacked so far, while they are [deferred](Self::deferring).
    #[serde(skip)]
    pub(crate) unmet: Option<Unmet>,
}

// `Directory::serialize` and `Directory::deserialize` are the derived, inherent ones.
impl Serialize for Directory {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for Directory {
    /// Rebuilds the indexes that need more than one part of the state.
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut directory = Self::deserialize(deserializer)?;
        directory.series.set_liveness(directory.nodes.liveness());
        directory.arrays.count_copies();
        directory.arrays.trim_changes();
        directory.outcomes.count_answers();
        directory.outcomes.trim_answers(directory.nodes.room_bytes);
        Ok(directory)
    }
}

/// A directory as it once was. It encodes as that directory did, and is good for nothing else.
#[derive(Debug, Serialize)]
#[serde(transparent)]
pub struct Frozen(Directory);

/// What a command means for the world outside the directory.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Effects {
    /// Shards that no series lists any more, each with its holder.
    pub garbage: Vec<(NodeId, Garbage)>,
    /// Where an answer that was *Pending* may now be another.
    pub changed: Vec<Topic>,
    /// What a user's change has to wait for, of the room that is kept for silent nodes.
    pub shortages: Vec<Shortage>,
}

/// What a question that is *Pending* waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Topic {
    /// A transaction's request for locks is granted, or ends.
    Locks(TxnId),
    /// An array changes.
    Array(ArrayId),
}

impl Directory {
    /// The version of the last log entry.
    pub fn version(&self) -> Version {
        self.version
    }

    /// The version of an entry of the log, once all before it have been applied.
    pub fn version_of(&self, index: u64) -> Version {
        self.membership().numbering.version_of(index)
    }

    /// The last entry of the log whose version is not later than this.
    pub fn index_of(&self, version: Version) -> u64 {
        self.membership().numbering.index_of(version)
    }

    /// The date of the last command, in seconds since 1970, if any has been dated.
    pub fn last_change_unix_s(&self) -> Option<u64> {
        Some(self.arrays.unix_s).filter(|&unix_s| unix_s > 0)
    }

    /// Who is in the pool.
    pub fn membership(&self) -> &Membership {
        &self.nodes.membership
    }

    /// The membership, without the members that have been as they are since `known`.
    pub fn membership_since(&self, known: Version) -> Membership {
        self.nodes.changes_since(known)
    }

    /// The version of the last change to a member, such as the end of its lease.
    pub fn member_changed(&self, node: NodeId) -> Version {
        self.nodes.records.get(&node).map_or(Version(0), |record| record.changed)
    }

    /// About the most memory that it takes on a voter, with a snapshot.
    pub fn footprint_bytes(&self) -> u64 {
        self.shares().footprint_bytes()
    }

    /// The memory that a member would give it as a voter.
    pub fn room_bytes_on(&self, node: NodeId) -> u64 {
        self.nodes.records.get(&node).map_or(0, |record| record.directory_bytes)
    }

    pub(crate) fn shares(&self) -> Shares<'_> {
        Shares {
            nodes: &self.nodes,
            catalog: &self.catalog,
            arrays: &self.arrays,
            series: &self.series,
            added_to_backup: 0,
            ignored: Cost::default(),
            unmet: self.unmet.as_ref(),
        }
    }

    pub(crate) fn losses(&self) -> Losses<'_> {
        Losses { nodes: &self.nodes, arrays: &self.arrays, series: &self.series, bad_chunks: None }
    }

    pub(crate) fn verdicts(&self) -> Verdicts<'_> {
        Verdicts { nodes: &self.nodes, series: &self.series, outcomes: &self.outcomes }
    }

    pub(crate) fn protection(&self) -> Protection<'_> {
        Protection { nodes: &self.nodes, series: &self.series, outcomes: &self.outcomes }
    }

    pub(crate) fn names(&self) -> Names<'_> {
        Names { catalog: &self.catalog, arrays: &self.arrays }
    }

    /// A copy to encode while this one goes on changing. The maps and series are shared, not copied.
    pub fn freeze(&self) -> Frozen {
        Frozen(Self {
            ages: self.ages.clone(),
            version: self.version,
            nodes: self.nodes.clone(),
            catalog: self.catalog.clone(),
            arrays: self.arrays.clone(),
            series: self.series.frozen(),
            locks: self.locks.frozen(),
            last_ticket: self.last_ticket,
            batches: self.batches.clone(),
            outcomes: self.outcomes.clone(),
            merge_waiters: self.merge_waiters.clone(),
            outliners: self.outliners.clone(),
            purged: self.purged.clone(),
            overdrawn: self.overdrawn.clone(),
            forced_recoveries: self.forced_recoveries.clone(),
            forced_after_term: self.forced_after_term,
            uncertain_versions: self.uncertain_versions.clone(),
            stores: self.stores.clone(),
            bad_chunks: self.bad_chunks.clone(),
            shortages: Vec::new(),
            unmet: None,
        })
    }

    /// Passes over log entries that hold no command.
    pub fn advance(&mut self, version: Version) {
        self.version = self.version.max(version);
    }

    /// [`Self::apply_within`] the largest allowance.
    pub fn apply(&mut self, version: Version, command: Command) -> (Result<Applied>, Effects) {
        self.apply_within(version, command, u64::MAX)
    }

    /// Applies the log entry `version`, which must be later than all before it, in about `allowance`
    /// steps at most. No command can panic. One that fails changes nothing, except that its
    /// transaction is refused.
    pub fn apply_within(
        &mut self,
        version: Version,
        command: Command,
        allowance: u64,
    ) -> (Result<Applied>, Effects) {
        if version <= self.version {
            let problem = format!("log entry {version} does not follow entry {}", self.version);
            return (Err(Error::bad_value(problem)), Effects::default());
        }
        self.version = version;
        // Before the command, whose reply needs its own answers.
        self.outcomes.trim_answers(self.nodes.room_bytes);
        let is_users = command.is_commit() || command.catalog_change().is_some();
        let publishes = is_users || matches!(command, Command::Remap(_));
        let budget = StepBudget::new(allowance, if publishes { PUBLISHING } else { LOCKING });
        let stager =
            if let Command::Stage(stage) = &command { Some(stage.commit.txn) } else { None };
        let applied = self.dispatch(command, &budget);
        self.settle_series([]);
        let mut shortages = std::mem::take(&mut self.shortages);
        let waits =
            matches!(applied, Ok(Applied::Crowded | Applied::Busy | Applied::AwaitsCollection(_)));
        shortages.retain(|_| is_users && waits);
        shortages.iter_mut().for_each(|it| it.stager = stager);
        self.review_newly_due(&StepBudget::new(budget.left(), LOCKING));
        let locks = self.locks.take_settled().into_iter().map(Topic::Locks);
        let changed = self.arrays.take_changed();
        changed.iter().for_each(|&(id, before)| self.arrays.close_old_versions(id, before));
        let changed = locks.chain(changed.into_iter().map(|(id, _)| Topic::Array(id)));
        self.note_given_up_tables();
        let (garbage, changed) = (self.series.take_freed(), changed.collect());
        (applied, Effects { garbage, changed, shortages })
    }

    fn dispatch(&mut self, command: Command, budget: &StepBudget) -> Result<Applied> {
        self.check_accepted(&command)?;
        let done = |()| Applied::Done;
        match command {
            Command::Join {
                node,
                after,
                instance,
                address,
                domain,
                capacity_bytes,
                directory_bytes,
                programs_only,
                release,
            } => {
                let incarnation = Incarnation(self.version.0);
                let is_kept_out = self.nodes.is_kept_out(node);
                let state = if is_kept_out { NodeState::Drained } else { NodeState::Joining };
                let (programs_only, capacity_bytes) =
                    self.nodes.grant(node, programs_only, capacity_bytes);
                let member = Member {
                    address,
                    domain,
                    incarnation,
                    instance,
                    state,
                    capacity_bytes,
                    programs_only,
                };
                self.join(node, after, member, (directory_bytes, release))
            }
            Command::Rejoin { node, after, instance } => self.rejoin(node, after, instance),
            Command::Missing { node, shards } => {
                self.lose_shards(node, &shards);
                Ok(Applied::Done)
            }
            Command::Found { node, shards } => {
                self.take_back(node, &shards);
                Ok(Applied::Done)
            }
            Command::Ready { node, incarnation } => self.ready(node, incarnation).map(done),
            Command::Drain { node, mode, user } => self.drain(node, mode, &user).map(done),
            Command::Undrain { node, user } => self.undrain(node, &user).map(done),
            Command::Catalog { txn, user, change, fresh_id } => {
                self.decide_catalog_change(txn, &user, (change, Vec::new()), fresh_id, budget)
            }
            Command::CatalogIf { txn, user, change, fresh_id, expected } => {
                self.decide_catalog_change(txn, &user, (change, expected), fresh_id, budget)
            }
            Command::Lock(request) => self.lock(request, budget),
            Command::Commit(commit) => self.decide_commit(commit, None, budget),
            Command::CommitRevised { commit, revised } => {
                self.decide_commit(commit, Some(&revised), budget)
            }
            Command::PublishRevised { txn, revised } => {
                self.ending_batch(txn, budget, |it| it.decide_publish(txn, Some(&revised), budget))
            }
            Command::LockAndCommit { request, rows, commit } => {
                self.lock_and_commit(request, rows, commit, budget)
            }
            Command::JointLock(joint) => Ok(self.lock_jointly(joint, budget)),
            Command::JointCommit(joint) => Ok(self.commit_jointly(joint, budget)),
            Command::OpenBatch { txn, user, owner } => self.open_batch(txn, user, owner),
            Command::Stage(stage) => self.decide_stage(stage, budget),
            Command::Publish { txn } => {
                self.ending_batch(txn, budget, |it| it.decide_publish(txn, None, budget))
            }
            Command::Refuse { txn } => self.ending_batch(txn, budget, |it| it.settle(txn)),
            Command::Close { txn } => self.ending_batch(txn, budget, |it| it.close(txn)),
            Command::Relocate { txn, extents, incarnations } => {
                self.decide(txn, |directory| directory.relocate(txn, extents, &incarnations))
            }
            Command::Remap(remap) => {
                self.decide(remap.txn, |directory| match directory.remap(remap, budget) {
                    Err(_) if budget.wants_more() => Ok(Attempt::OverBudget),
                    attempt => attempt,
                })
            }
            Command::Hold { nodes, for_s, user } => self.hold(&nodes, for_s, &user).map(done),
            Command::Upgrade(step) => self.upgrade(&step).map(done),
            Command::RecordStore { writer, seed } => self.record_store(writer, seed).map(done),
            Command::ForgetStore { writer, seed } => {
                self.stores.forget(writer, seed);
                Ok(Applied::Done)
            }
            Command::JudgeChunk { extent, bytes, is_bad } => {
                self.bad_chunks
                    .judge((extent, bytes), is_bad, |id| self.series.extent(id).is_some());
                Ok(Applied::Done)
            }
            Command::Barrier => Ok(Applied::Done),
            Command::Readers { node, incarnation, sequence, attempt } => {
                self.note_readers((node, incarnation), sequence, attempt);
                Ok(Applied::Done)
            }
            Command::Maintenance(maintenance) => Ok(self.maintenance(maintenance, budget)),
        }
    }

    fn maintenance(&mut self, maintenance: Maintenance, budget: &StepBudget) -> Applied {
        match maintenance {
            Maintenance::Expire { node, incarnation } => self.expire(node, incarnation),
            Maintenance::Lapse { node, incarnation } => self.lapse(node, incarnation),
            Maintenance::Exit { node, incarnation } => self.exit(node, incarnation),
            Maintenance::AbandonBatch { txn } => self.abandon_batch(txn),
            Maintenance::Release { node, lapsed_at, keeps_shards } => {
                self.release(node, lapsed_at, keeps_shards)
            }
            Maintenance::ReleaseArrays { node, lapsed_at, arrays } => {
                self.release_arrays(node, lapsed_at, arrays)
            }
            Maintenance::ReleaseShards { node, lapsed_at } => self.release_shards(node, lapsed_at),
            Maintenance::NarrowLapse { node, lapsed_at, horizon, pins } => {
                self.narrow_lapse((node, lapsed_at), horizon, pins)
            }
            Maintenance::EndAttempts { node } => self.end_attempts(node),
            Maintenance::ScheduleFailed { key, turn, why } => self.note_failure(&key, turn, &why),
            Maintenance::Collect { horizon, pins } => {
                let horizon = horizon.min(Version(self.version.0 - 1));
                let pins = pins.into_iter().collect();
                self.arrays.collect(horizon, &pins, &mut self.series);
            }
            Maintenance::Overtake { txn } => return self.overtake(txn, budget),
            Maintenance::Drained { node, incarnation } => self.drained(node, incarnation),
            Maintenance::Tick { elapsed_s } => {
                self.outcomes.tick(elapsed_s);
                if self.membership().format.allows(Gate::Receipts) {
                    self.ages.tick(elapsed_s, self.version);
                }
            }
            Maintenance::Move { node, address } => self.move_node(node, address),
            Maintenance::AgeHolds { elapsed_s } => self.age_holds(elapsed_s),
            Maintenance::AwaitMembers { lost } => self.await_members(&lost),
            Maintenance::StopAwaiting { nodes } => self.stop_awaiting(&nodes),
            Maintenance::SetDate { unix_s } => self.arrays.unix_s = unix_s,
            Maintenance::DeleteAbandoned { stage } => self.delete_abandoned(stage),
            Maintenance::ForgetStores => self.stores = Stores::default(),
            Maintenance::FreeDeleted => self.go_on_freeing(),
            Maintenance::MergeOverlay { array } => drop(self.merge_overlay(array)),
            Maintenance::JoinTiles { array } => self.join_tiles(array),
            Maintenance::ForceRecovery { after_term, after_index, clock } => {
                self.force_recovery(after_term, after_index, clock)
            }
            Maintenance::FinishBatches { uid } => self.finish_batches(uid, budget),
            Maintenance::ReviewWaiters { uid } => return self.review_waiters(uid, budget),
        }
        Applied::Done
    }
}
