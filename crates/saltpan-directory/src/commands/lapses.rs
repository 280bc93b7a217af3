//! A node that loses its lease in silence may only be paused, and one whose process has exited may be
//! restarting. Its programs lose their locks, but what they may still read is kept until the leader
//! releases it.

use std::collections::{BTreeMap, BTreeSet};

use saltpan_proto::job::JobAttempt;
use saltpan_proto::share::Limit;
use saltpan_proto::{ArrayId, Error, ErrorKind, Incarnation, NodeId, Result, Tile, User, Version};

use crate::Directory;
use crate::arrays::LiveMap;
use crate::budget::{MERGE_STEPS, StepBudget};
use crate::nodes::Lapse;
use crate::outcomes::Attempt;
use crate::rules::shares::{Level, Need, Shortage, Unmet};

impl Directory {
    pub(crate) fn lapse(&mut self, node: NodeId, incarnation: Incarnation) {
        if self.nodes.is_alive(node, incarnation) {
            self.end_lease(node, incarnation, &[]);
            self.keep_for_programs(node, incarnation);
        }
    }

    /// Keeps what the programs of an incarnation that ends now may still read.
    pub(super) fn keep_for_programs(&mut self, node: NodeId, incarnation: Incarnation) {
        let (earlier, absent) = (self.nodes.lapse(node), &mut self.arrays.absent);
        // One from an earlier format has no window yet.
        if let Some(earlier) = earlier.filter(|it| it.keeps_versions && !absent.has_window(it.at)) {
            absent.open(node, earlier.at, None, None);
        }
        let attempt = self.nodes.records.get(&node).and_then(|it| it.readers.1);
        absent.open(node, self.version, self.arrays.holds.oldest(), attempt);
        let keeps_shards_from = earlier.map_or(incarnation, |it| it.keeps_shards_from);
        let lapse = Lapse { at: self.version, keeps_versions: true, keeps_shards_from };
        self.set_lapse(node, Some(lapse));
    }

    pub(crate) fn narrow_lapse(
        &mut self,
        (node, lapsed_at): (NodeId, Version),
        horizon: Version,
        pins: Vec<(ArrayId, Version)>,
    ) {
        self.arrays.absent.narrow(lapsed_at, horizon, pins);
        self.set_lapse(node, self.nodes.lapse(node));
    }

    pub(crate) fn note_readers(
        &mut self,
        (node, incarnation): (NodeId, Incarnation),
        sequence: u64,
        attempt: Option<JobAttempt>,
    ) {
        let attempt = attempt.filter(|&it| !self.has_ended(it));
        if self.nodes.is_alive(node, incarnation)
            && let Some(record) = self.nodes.records.get_mut(&node)
            && sequence > record.readers.0
        {
            record.readers = (sequence, attempt);
        }
    }

    /// By the same rule that refuses its commits.
    fn has_ended(&self, JobAttempt { record, version }: JobAttempt) -> bool {
        self.arrays.existing(record).is_err() || self.names().entry_version(record) > version
    }

    /// Whether a node that has its lease has readers of an attempt that has ended.
    pub(crate) fn outlives_attempt(&self, node: NodeId) -> bool {
        let record = self.nodes.records.get(&node).filter(|it| it.leased);
        record.and_then(|it| it.readers.1).is_some_and(|it| self.has_ended(it))
    }

    /// A node's lapses that keep versions only for attempts that have ended.
    pub(crate) fn lapses_of_ended_attempts(&self, node: NodeId) -> impl Iterator<Item = Version> {
        self.arrays.absent.attempts(node).filter(|it| self.has_ended(it.1)).map(|it| it.0)
    }

    pub(crate) fn end_attempts(&mut self, node: NodeId) {
        if self.outlives_attempt(node) {
            self.nodes.records.entry(node).and_modify(|it| it.readers.1 = None);
        }
        let ended = Vec::from_iter(self.lapses_of_ended_attempts(node));
        if !ended.is_empty() {
            ended.into_iter().for_each(|at| self.arrays.absent.close(at));
            self.set_lapse(node, self.nodes.lapse(node));
        }
    }

    pub(crate) fn release(&mut self, node: NodeId, lapsed_at: Version, keeps_shards: bool) {
        let Some(lapse) = self.nodes.lapse(node).filter(|it| it.at == lapsed_at) else { return };
        // A collection that was proposed before the node joined again lacks its pins.
        self.arrays.raise_horizon(Version(self.nodes.last_incarnation(node).0));
        self.set_lapse(node, keeps_shards.then_some(Lapse { keeps_versions: false, ..lapse }));
    }

    pub(crate) fn release_arrays(
        &mut self,
        node: NodeId,
        lapsed_at: Version,
        arrays: Vec<ArrayId>,
    ) {
        if self.nodes.lapse(node).is_some_and(|it| it.at == lapsed_at && it.keeps_versions) {
            self.arrays.released.extend(arrays);
        }
    }

    /// Every incarnation that had ended by the lapse began before it.
    pub(crate) fn release_shards(&mut self, node: NodeId, lapsed_at: Version) {
        let Some(lapse) = self.nodes.lapse(node).filter(|it| it.at == lapsed_at) else { return };
        self.set_lapse(node, Some(Lapse { keeps_shards_from: Incarnation(lapse.at.0), ..lapse }));
    }

    /// What there was no room for, if a layer of an owner's array is still to be split along `cutters`.
    pub(crate) fn shortage_to_split(
        &self,
        (uid, is_operator): (u32, bool),
        level: Level,
        layer: &LiveMap,
        cutters: &[Tile],
    ) -> Option<Shortage> {
        self.arrays.kept_through?;
        let (entries, foreseen) =
            layer.entries_to_split(cutters, &StepBudget::of_steps(MERGE_STEPS));
        let needs = BTreeSet::from([Need::Split { uid, is_operator, level, entries, foreseen }]);
        Some(Shortage { uid, needs, stager: None }).filter(|it| self.shares().may_need_release(it))
    }

    /// Makes an attempt at a user's change, so as to learn all that it lacks. A check that a release
    /// may satisfy passes for now, and notes its need. So the attempt must call
    /// [`Self::check_deferred`] after its last check, and before it changes anything that can be seen.
    pub(crate) fn deferring(
        &mut self,
        attempt: impl FnOnce(&mut Self) -> Result<Attempt>,
    ) -> Result<Attempt> {
        if self.arrays.kept_through.is_none() {
            return attempt(self);
        }
        self.unmet = Some(Unmet::default());
        let attempt = attempt(self);
        // No release makes a quota larger, whatever other limits it would lift.
        let unmet = self.unmet.take().filter(|it| !it.is_over_quota());
        let Some(unmet) = unmet.map(|it| it.needs().clone()) else {
            self.shortages.clear();
            return attempt;
        };
        debug_assert!(
            unmet.is_empty() || !matches!(attempt, Ok(Attempt::Published(_) | Attempt::Staged))
        );
        let mut shortages = std::mem::take(&mut self.shortages);
        shortages.iter_mut().for_each(|it| it.needs.extend(&unmet));
        shortages.retain(|it| self.shares().may_need_release(it));
        self.shortages = shortages;
        attempt
    }

    /// Has the attempt that is under way do without a release. It must come before its first check.
    pub(crate) fn forgo_release(&mut self) {
        self.unmet = None;
    }

    /// Fails if a check has passed only for now. That is then all that `user`'s change lacks.
    pub(crate) fn check_deferred(&mut self, user: &User) -> Result<()> {
        let unmet = self.unmet.as_ref().map(|it| it.needs().clone());
        let Some(needs) = unmet.filter(|it| !it.is_empty()) else { return Ok(()) };
        self.shortages = vec![Shortage { uid: user.uid, needs, stager: None }];
        Err(Error::no_space(Limit::DirectoryMemory.reached_by(user.uid)))
    }

    /// Has an attempt that found no room wait, if it has noted shortages.
    /// The leader hears of them.
    pub(crate) fn awaiting_release(&mut self, attempt: Result<Attempt>) -> Result<Attempt> {
        if !matches!(attempt, Ok(Attempt::Crowded) | Err(Error { kind: ErrorKind::NoSpace, .. })) {
            self.shortages.clear();
        }
        match attempt {
            Err(_) if !self.shortages.is_empty() => Ok(Attempt::Crowded),
            attempt => attempt,
        }
    }

    /// A reader's version is kept only if its node has the lease, or loses it later.
    pub(crate) fn check_leased(&self, (node, incarnation): (NodeId, Incarnation)) -> Result<()> {
        if self.nodes.is_alive(node, incarnation) {
            return Ok(());
        }
        Err(Error::unavailable(format!("node {node} has lost its lease, and is joining again")))
    }

    pub(crate) fn set_lapse(&mut self, node: NodeId, lapse: Option<Lapse>) {
        self.nodes.records.entry(node).and_modify(|record| record.lapse = lapse);
        let keeping = self.nodes.lapses().filter(|(_, it)| it.keeps_versions);
        let keeping = BTreeMap::from_iter(keeping.map(|(node, it)| (node, it.at)));
        self.arrays.absent.follow(&keeping);
        let kept_through = keeping.into_values().max();
        if kept_through.is_none() || kept_through > self.arrays.kept_through {
            self.arrays.released.clear();
        }
        self.arrays.kept_through = kept_through;
    }
}
