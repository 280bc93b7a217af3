//! Schedules of snapshots. The leader's node sends what is due as changes of the schedule's own user,
//! so they meet every check that the user's own would. A schedule's `turn` lets only one of them count.
//!
//! Each new snapshot pushes an old one out, so it is taken only if it is of the same dataset: the name
//! has not passed to a stranger, and there still are arrays under it. And one that has lost bytes pushes
//! out no snapshot that still has them.

use std::collections::BTreeSet;

use saltpan_proto::release::Gate;
use saltpan_proto::schedule::{
    Failure, MAX_FAILURE_CHARS, Retention, ScheduleChange, ScheduleInfo, ScheduleKey,
};
use saltpan_proto::{Error, Page, Placement, Result, TxnId, User, Usurper, Version};

use crate::Directory;
use crate::budget::{ANSWERING, KEY_STEPS, NAME_STEPS, SNAPSHOT_STEPS, StepBudget, VISIT_STEPS};
use crate::catalog::{Schedule, weight_of_schedule};
use crate::outcomes::Attempt;
use crate::rules::names::{missing, not_owned};
use crate::snapshot::Snapshot;

const MAX_SCHEDULES_PER_USER: usize = 64;
const MAX_GROUPS: usize = 1024;
const PAGE_SCHEDULES: usize = 64;

impl Directory {
    pub(crate) fn change_schedule(
        &mut self,
        (txn, user): (TxnId, &User),
        prefix: String,
        change: ScheduleChange,
        budget: &StepBudget,
    ) -> Result<Attempt> {
        change.check(&prefix)?;
        let key = (user.uid, prefix);
        match change {
            ScheduleChange::Set(retention) => self.set_schedule(user, key, retention)?,
            ScheduleChange::Cancel { owner } => self.cancel_schedule(user, (owner, key.1))?,
            ScheduleChange::Take { turn, name, now_s } => {
                self.check_turn(&key, turn, None)?;
                self.check_name_is_not_taken(&key)?;
                let needs_arrays = self.kept_snapshots(&key).any(|it| it.arrays.len() > 0);
                let names = (name.clone(), key.1.clone());
                let attempt = self.snapshot((txn, user), names, needs_arrays, budget)?;
                if matches!(attempt, Attempt::Published(_)) {
                    self.end_turn(&key, Some((name, now_s)));
                }
                return Ok(attempt);
            }
            ScheduleChange::Trim { turn, name } => {
                self.check_turn(&key, turn, Some(&name))?;
                self.delete_snapshot(user, &name, None)?;
                self.end_turn(&key, None);
            }
        }
        Ok(Attempt::Published(Vec::new()))
    }

    fn set_schedule(&mut self, user: &User, key: ScheduleKey, retention: Retention) -> Result<()> {
        self.check_has_readable(user, &key.1)?;
        let old = self.catalog.schedules.get(&key);
        let all = self.catalog.schedules.range((user.uid, String::new())..);
        if old.is_none()
            && all.take_while(|it| it.0.0 == user.uid).count() >= MAX_SCHEDULES_PER_USER
        {
            return Err(Error::no_space(format!(
                "user {} has {MAX_SCHEDULES_PER_USER} schedules; cancel one, or schedule a group above them",
                user.uid
            )));
        }
        let gids = user.gids.iter().take(MAX_GROUPS).copied().collect();
        let new = Schedule {
            user: User { gids, job: None, ..*user },
            retention,
            turn: self.version,
            next_s: 0,
            taken: old.map(|it| it.taken.clone()).unwrap_or_default(),
            failure: None,
        };
        let weight = |it| weight_of_schedule(&key.1, it);
        self.shares().check_catalog_room(user, user.uid, old.map_or(0, weight), weight(&new))?;
        self.check_deferred(user)?;
        self.replace_schedule(&key, Some(new));
        Ok(())
    }

    /// Turns down a prefix of which this user's first snapshot is sure to fail.
    fn check_has_readable(&self, user: &User, prefix: &str) -> Result<()> {
        self.arrays.doubts.check_name(prefix)?;
        if self.arrays.tree.find(prefix).is_none() {
            return Err(missing(&self.arrays.tree, prefix, "array or group"));
        }
        let (budget, mut refusal) = (StepBudget::of_steps(SNAPSHOT_STEPS), Ok(()));
        for it in self.names().under(prefix, "") {
            if !budget.try_spend(VISIT_STEPS) || it.record.may_read(user) {
                return Ok(());
            } else if !it.record.is_group && refusal.is_ok() {
                refusal = self.arrays.check_may_read(it.record, user);
            }
        }
        refusal
    }

    /// Fails if the name no longer stands for the dataset of the last snapshot. See [`Usurper`].
    fn check_name_is_not_taken(&self, key: &ScheduleKey) -> Result<()> {
        let ((uid, prefix), tree) = (key, &self.arrays.tree);
        let then = self.kept_snapshots(key).rev().find_map(|it| it.top(prefix));
        let now = tree.find(prefix).and_then(|id| self.arrays.get(id));
        let Some((then, now)) = then.zip(now) else { return Ok(()) };
        let movers = Placement::movers(tree.lineage(now.id).map(|(_, node)| node.placement()));
        let movers = movers.filter(|_| self.membership().format.allows(Gate::SoundSchedules));
        let owner = then.1.owner;
        Err(Error::permission_denied(match Usurper::of(*uid, then, (now.id, now.access), movers) {
            Some(Usurper::Owner(other)) => format!(
                "user {other} has taken this name from user {owner}, so the old snapshots stay; to follow \
                 the new owner, cancel the schedule and make another"
            ),
            Some(Usurper::Mover(other)) => format!(
                "user {other} has moved something else to this name, so the old snapshots stay; to follow \
                 that, cancel the schedule and make another"
            ),
            None => return Ok(()),
        }))
    }

    /// The places among `kept` of the snapshots that must stay: for each array that has lost bytes in the
    /// newest, the latest of those in which its name has lost the fewest. `None` if that takes too long to tell.
    fn last_sound(&self, kept: &[&Snapshot]) -> Option<BTreeSet<usize>> {
        let (budget, mut places) = (StepBudget::full(ANSWERING), BTreeSet::new());
        let is_open = self.membership().format.allows(Gate::SoundSchedules);
        let Some(newest) = kept.last().filter(|_| is_open) else { return Some(places) };
        let damaged = self.damaged_arrays().into_iter().take_while(|_| budget.try_spend(KEY_STEPS));
        for info in damaged.filter_map(|id| newest.arrays.get(id)).filter(|it| !it.spec.scratch) {
            let mut best = (u64::MAX, kept.len() - 1);
            for (place, snapshot) in kept.iter().enumerate().rev() {
                if best.0 == 0 || !budget.try_spend(NAME_STEPS) {
                    break;
                }
                let array =
                    snapshot.arrays.named(&info.spec.name).and_then(|it| self.arrays.get(it.id));
                let lost_bytes = array.map(|it| self.lost_bytes_at(it, snapshot.version, &budget));
                best = lost_bytes.filter(|&it| it < best.0).map_or(best, |it| (it, place));
            }
            places.extend((best.1 < kept.len() - 1).then_some(best.1));
        }
        (!budget.is_spent()).then_some(places)
    }

    /// The oldest snapshot, if there are too many. Those that must stay are not counted.
    fn surplus<'a>(&'a self, it: &'a Schedule) -> Option<&'a String> {
        let (kept, keep) = (Vec::from_iter(self.snapshots_of(it)), it.retention.keep as usize);
        // New terms delete nothing until a snapshot has been taken under them.
        let staying = (it.next_s > 0 && kept.len() > keep).then(|| self.last_sound(&kept))??;
        let oldest = (0..kept.len()).find(|place| !staying.contains(place))?;
        (kept.len() - staying.len() > keep).then(|| &kept[oldest].name)
    }

    fn cancel_schedule(&mut self, user: &User, key: ScheduleKey) -> Result<()> {
        let (owner, prefix) = &key;
        if !self.catalog.schedules.contains_key(&key) {
            return Err(Error::not_found(format!(
                "user {owner} has no schedule for {prefix:?}; `saltpan snapshot schedule` lists them"
            )));
        } else if !user.operator && user.uid != *owner {
            return Err(not_owned("the schedule for", prefix, *owner));
        }
        self.replace_schedule(&key, None);
        Ok(())
    }

    /// Checks that a schedule is still at this turn, and has this snapshot too many.
    fn check_turn(&self, key: &ScheduleKey, turn: Version, surplus: Option<&str>) -> Result<()> {
        let info = self.catalog.schedules.get(key).map(|it| self.describe_schedule(key, it));
        match info.is_some_and(|it| it.turn == turn && it.surplus.as_deref() == surplus) {
            true => Ok(()),
            false => Err(Error::unavailable("the schedule has changed meanwhile")),
        }
    }

    /// A snapshot has been deleted, or one has been `taken` at that date.
    fn end_turn(&mut self, key: &ScheduleKey, taken: Option<(String, u64)>) {
        let Some(mut schedule) = self.catalog.schedules.get(key).cloned() else { return };
        schedule.taken = self.still_kept(&schedule).cloned().collect();
        (schedule.turn, schedule.failure) = (self.version, None);
        if let Some((name, now_s)) = taken {
            let version = self.catalog.snapshots.get(&name).map(|it| it.version);
            schedule.taken.extend(version.map(|version| (name, version)));
            // It keeps its time of day, and makes up for no snapshot that it has missed.
            let every_s = u64::from(schedule.retention.every_s);
            let late_s = now_s.checked_sub(schedule.next_s).filter(|_| schedule.next_s > 0);
            schedule.next_s = now_s.saturating_add(every_s - late_s.unwrap_or(0) % every_s);
        }
        self.replace_schedule(key, Some(schedule));
    }

    pub(crate) fn note_failure(&mut self, key: &ScheduleKey, turn: Version, why: &str) {
        let Some(schedule) = self.catalog.schedules.get_mut(key).filter(|it| it.turn == turn)
        else {
            return;
        };
        let since_s = schedule.failure.as_ref().map_or(self.arrays.unix_s, |it| it.since_s);
        let why = why.chars().take(MAX_FAILURE_CHARS).collect();
        schedule.failure = Some(Failure { since_s, why });
    }

    fn replace_schedule(&mut self, key: &ScheduleKey, new: Option<Schedule>) {
        let weight = |it: Option<&Schedule>| it.map_or(0, |it| weight_of_schedule(&key.1, it));
        let old = self.catalog.schedules.remove(key);
        self.recharge_snapshot(key.0, weight(old.as_ref()), weight(new.as_ref()));
        self.catalog.schedules.extend(new.map(|it| (key.clone(), it)));
    }

    /// A snapshot that has been made again under the same name has another version.
    fn still_kept<'a>(
        &'a self,
        it: &'a Schedule,
    ) -> impl DoubleEndedIterator<Item = &'a (String, Version)> {
        let snapshots = &self.catalog.snapshots;
        it.taken.iter().filter(|(name, at)| snapshots.get(name).is_some_and(|it| it.version == *at))
    }

    /// Oldest first.
    fn kept_snapshots(&self, key: &ScheduleKey) -> impl DoubleEndedIterator<Item = &Snapshot> {
        self.catalog.schedules.get(key).into_iter().flat_map(|it| self.snapshots_of(it))
    }

    fn snapshots_of<'a>(
        &'a self,
        it: &'a Schedule,
    ) -> impl DoubleEndedIterator<Item = &'a Snapshot> {
        self.still_kept(it).filter_map(|(name, _)| self.catalog.snapshots.get(name).map(|it| &**it))
    }

    fn describe_schedule(&self, (owner, prefix): &ScheduleKey, it: &Schedule) -> ScheduleInfo {
        let kept = Vec::from_iter(self.still_kept(it).map(|(name, _)| name));
        ScheduleInfo {
            prefix: prefix.clone(),
            owner: *owner,
            retention: it.retention,
            turn: it.turn,
            next_s: it.next_s,
            kept: kept.len() as u32,
            newest: kept.last().copied().cloned(),
            surplus: self.surplus(it).cloned(),
            failure: it.failure.clone(),
        }
    }

    /// See [`Query::Schedules`](saltpan_proto::directory::Query::Schedules).
    pub(crate) fn list_schedules(&self, after: Option<&ScheduleKey>) -> Page<(User, ScheduleInfo)> {
        let rest = self.catalog.schedules.range(after.cloned().unwrap_or_default()..);
        let mut rest = rest.filter(|&(key, _)| Some(key) != after);
        let page = rest.by_ref().take(PAGE_SCHEDULES);
        let items = page.map(|(key, it)| (it.user.clone(), self.describe_schedule(key, it)));
        Page { items: items.collect(), is_last: rest.next().is_none() }
    }

    pub(crate) fn failing_schedules(&self) -> impl Iterator<Item = (ScheduleKey, Failure)> {
        let all = self.catalog.schedules.iter();
        all.filter_map(|(key, it)| it.failure.clone().map(|failure| (key.clone(), failure)))
    }
}
