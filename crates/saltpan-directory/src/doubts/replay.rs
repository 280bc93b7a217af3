//! Applying the end of a survivor's log, and making doubts of what it changes.

use std::collections::{BTreeMap, BTreeSet};

use saltpan_proto::directory::{Command, Maintenance};
use saltpan_proto::schedule::ScheduleChange;
use saltpan_proto::{ArrayId, CatalogChange, Doubt, GroupInfo, SnapshotInfo, TxnId, User, Version};

use super::records::{Other, Record, outermost_first, with_inner};
use crate::Directory;
use crate::arrays::Arrays;
use crate::outcomes::{Outcomes, TxnState};
use crate::rules::names::Names;
use crate::snapshot::Purge;
use crate::tree::{STAGING, Tree};

/// A directory that is being rebuilt.
pub struct Replay {
    directory: Directory,
    certain: Certain,
    changes: Vec<Change>,
    /// A collection has been held back, so there is less room than the entries were logged with.
    is_fuller: bool,
}

/// The last state that is known to have been committed.
struct Certain {
    /// One at which the arrays were so, and that no snapshot has taken.
    version: Version,
    /// That of its last entry.
    last: Version,
    arrays: Arrays,
    outcomes: Outcomes,
    /// The batches that commit whatever the lost voters did.
    publishing: BTreeSet<TxnId>,
}

/// What some transactions did. The fields are those of [`Doubt`] and [`Record`].
#[derive(Default)]
struct Change {
    transactions: Vec<TxnId>,
    names: BTreeSet<String>,
    is_listed: bool,
    others: Vec<Other>,
    /// The owners of the snapshots among `others`.
    owners: BTreeSet<u32>,
}

/// Changes that share one of these cannot be undone apart.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Name(String),
    Snapshot(String),
    Quota(u32),
    GroupQuota(u32),
    Doubt(u64),
    /// For all the transactions that changed nothing that can be seen.
    Nothing,
}

impl Replay {
    /// Starts from the last state that is known to have been committed.
    pub fn new(mut directory: Directory) -> Self {
        directory.free_all_deleted();
        // An entry that makes a snapshot changes no array.
        let mut taken =
            BTreeSet::from_iter(directory.catalog.snapshots.values().map(|it| it.version));
        taken.extend(directory.arrays.capture.as_ref().map(|it| it.version));
        let mut earlier = (0..=directory.version.0).rev().map(Version);
        let certain = Certain {
            version: earlier.find(|it| !taken.contains(it)).unwrap_or_default(),
            last: directory.version,
            arrays: directory.arrays.clone(),
            outcomes: directory.outcomes.clone(),
            publishing: directory.batches.being_published().collect(),
        };
        Self { directory, certain, changes: Vec::new(), is_fuller: false }
    }

    /// See [`Directory::version_of`].
    pub fn version_of(&self, index: u64) -> Version {
        self.directory.version_of(index)
    }

    /// Applies an entry that may or may not have been committed.
    pub fn apply(&mut self, version: Version, mut command: Command, allowance: u64) {
        if let Command::Maintenance(Maintenance::Collect { horizon, .. }) = &mut command {
            self.is_fuller |= *horizon > self.certain.version;
            *horizon = self.certain.version.min(*horizon);
        }
        let (directory, own) = (&mut self.directory, transaction_of(&command));
        let mut transactions = BTreeSet::from_iter(directory.batches.being_published().chain(own));
        if let Command::JointCommit(joint) = &command {
            transactions.extend(&joint.txns);
        }
        transactions.retain(|&txn| directory.outcomes.state(txn) != TxnState::Committed);
        let (other, tree) = (other_in(directory, version, &command), directory.arrays.tree.clone());
        directory.arrays.touched = Some(BTreeSet::new());
        directory.arrays.doubts.replayed = Some(Vec::new());
        let mut trial =
            matches!(other, Some(Other::PlannedPurge { .. })).then(|| directory.clone());
        let target = trial.as_mut().unwrap_or(directory);
        let apply = |it: &mut Directory| it.apply_within(version, command, allowance);
        let sets_quota = matches!(other, Some(Other::Quota { .. } | Other::GroupQuota { .. }));
        let _ = match self.is_fuller && own.is_some() && !sets_quota {
            true => target.without_limits(apply),
            false => apply(target),
        };
        transactions.retain(|&txn| target.outcomes.state(txn) == TxnState::Committed);
        directory.advance(version);
        directory.free_all_deleted();

        let mut change = Change { transactions: Vec::from_iter(transactions), ..Change::default() };
        let touched = directory.arrays.touched.take().unwrap_or_default();
        touched.iter().for_each(|&id| change.note_node(directory, &tree, id));
        touched.iter().for_each(|&id| change.note_receipt(directory, &tree, id));
        if let Some(other) =
            other.filter(|_| own.is_some_and(|it| change.transactions.contains(&it)))
        {
            change.note_other(directory, other);
        }
        for other in directory.arrays.doubts.replayed.take().unwrap_or_default() {
            change.note_other(directory, other);
        }
        if !change.transactions.is_empty() || !change.names.is_empty() {
            self.changes.push(change);
        }
    }

    /// The rebuilt directory, whose own entries start at `first`. Its version is that of the last.
    pub fn finish(mut self, first: Version) -> Directory {
        self.directory.skip_versions(self.certain.last, first.0, first);
        while let Some(uid) = self.publishing_user() {
            self.log(Maintenance::FinishBatches { uid });
        }
        // Every node must join again: what it holds, and what it has open, may be ahead of this log.
        for (node, member) in self.directory.membership().members.clone() {
            self.log(Maintenance::Expire { node, incarnation: member.incarnation });
        }
        for txn in self.directory.outcomes.outliving().clone() {
            self.log(Maintenance::AbandonBatch { txn });
        }
        self.directory.stores.forget_unfinished(&self.certain.outcomes, self.certain.last);
        self.directory.outcomes.forget_uncertain(&self.certain.outcomes);
        for change in linked(std::mem::take(&mut self.changes)) {
            self.add_doubt(change);
        }
        self.directory.doubt_last_commits(self.directory.last_change_unix_s());
        self.directory
    }

    fn publishing_user(&self) -> Option<u32> {
        let batches = &self.directory.batches;
        Some(batches.get(batches.being_published().next()?)?.user.uid)
    }

    fn log(&mut self, maintenance: Maintenance) {
        let version = Version(self.directory.version.0 + 1);
        self.apply(version, Command::Maintenance(maintenance), u64::MAX);
    }

    fn add_doubt(&mut self, change: Change) {
        let Change { transactions, names, is_listed, others, mut owners } = change;
        let Self { directory, certain, .. } = self;
        if !transactions.is_empty() && transactions.iter().all(|it| certain.publishing.contains(it))
        {
            return transactions.into_iter().for_each(|txn| directory.outcomes.remember(txn));
        }
        let name_of = |id, side| format!("in-doubt-{id}-{side}");
        let is_free = |&id: &u64| {
            ["before", "after"]
                .iter()
                .all(|it| !directory.catalog.snapshots.contains_key(&name_of(id, *it)))
        };
        let id = (directory.arrays.doubts.last_id + 1..u64::MAX).find(is_free).unwrap_or(u64::MAX);
        directory.arrays.doubts.last_id = id;
        let old = Names { catalog: &directory.catalog, arrays: &certain.arrays };
        let sides = [
            snapshot_of(old, &names, name_of(id, "before"), certain.version),
            snapshot_of(directory.names(), &names, name_of(id, "after"), directory.version),
        ];
        for side in &sides {
            owners.extend(side.arrays.iter().map(|it| it.access.owner));
            owners.extend(side.groups.iter().map(|it| it.access.owner));
        }
        let is_operators = others.iter().any(|other| match other {
            Other::Closed { record, .. } => record.doubt.owner.is_none(),
            other => matches!(other, Other::Quota { .. } | Other::GroupQuota { .. }),
        });
        let owner = owners.first().copied().filter(|_| owners.len() == 1 && !is_operators);
        let [before, after] = sides.map(|it| directory.add_side(it, owner.unwrap_or(0)));
        let (names, described) =
            (Vec::from_iter(names), others.iter().filter_map(Other::describe).collect());
        let doubt = Doubt { id, owner, names, others: described, transactions, before, after };
        directory.open_doubt(Record { doubt, is_listed, others });
    }
}

impl Directory {
    /// So that each deletion shows in the records at its own entry.
    fn free_all_deleted(&mut self) {
        while self.has_anything_to_free() {
            self.go_on_freeing();
        }
    }

    /// Adds one of a doubt's two snapshots and returns its name, unless it is empty.
    fn add_side(&mut self, snapshot: SnapshotInfo, owner: u32) -> Option<String> {
        if snapshot.arrays.is_empty() && snapshot.groups.is_empty() {
            return None;
        }
        let (name, snapshot) = (snapshot.name.clone(), SnapshotInfo { owner, ..snapshot });
        self.add_snapshot(snapshot.into(), BTreeSet::new());
        Some(name)
    }
}

impl Change {
    /// Notes what the last entry did to an array or a group, if anybody can see that. `old` is the
    /// tree before it.
    fn note_node(&mut self, directory: &Directory, old: &Tree, id: ArrayId) {
        let Directory { arrays, version, .. } = directory;
        let names = [old, &arrays.tree].map(|tree| tree.name(id).filter(|_| tree.is_visible(id)));
        let record = arrays.get(id);
        let is_listed = names[0] != names[1]
            || record.is_some_and(|it| it.last_catalog_change.max(it.last_append) == *version);
        if (is_listed || record.is_some_and(|it| it.last_write == *version))
            && names != [None, None]
        {
            self.is_listed |= is_listed;
            self.names.extend(names.into_iter().flatten());
        }
    }

    /// Notes an array that the last entry made under `.staging`, together with a change that can be seen.
    fn note_receipt(&mut self, Directory { arrays, .. }: &Directory, old: &Tree, id: ArrayId) {
        if !self.names.is_empty()
            && old.node(id).is_none()
            && arrays.tree.node(id).is_some_and(|it| it.parent == Some(STAGING))
            && arrays.get(id).is_some_and(|it| !it.is_group)
        {
            self.others.push(Other::MadeReceipt(arrays.name(id)));
        }
    }

    fn note_other(&mut self, directory: &Directory, other: Other) {
        match &other {
            Other::MadeSnapshot(name) => {
                self.owners.extend(directory.catalog.snapshots.get(name).map(|it| it.owner));
            }
            Other::DeletedSnapshot { snapshot, .. } => _ = self.owners.insert(snapshot.owner),
            Other::Purge { user: User { uid, .. }, name }
            | Other::PlannedPurge { uid, name, .. } => {
                self.owners.insert(*uid);
                self.names.insert(name.clone());
            }
            Other::Closed { record, .. } => {
                self.owners.extend(record.doubt.owner);
                self.names.extend(record.doubt.names.iter().cloned());
                self.is_listed |= record.is_listed;
            }
            Other::Quota { .. }
            | Other::GroupQuota { .. }
            | Other::Reopened(_)
            | Other::MadeReceipt(_) => {}
        }
        self.others.push(other);
    }

    fn subjects(&self) -> Vec<Subject> {
        let others = with_inner(&self.others).into_iter().filter_map(|other| match other {
            Other::Closed { record, .. } => Some(Subject::Doubt(record.doubt.id)),
            Other::Quota { uid, .. } => Some(Subject::Quota(*uid)),
            Other::GroupQuota { gid, .. } => Some(Subject::GroupQuota(*gid)),
            other => other.snapshot().cloned().map(Subject::Snapshot),
        });
        let all = Vec::from_iter(self.names.iter().cloned().map(Subject::Name).chain(others));
        if all.is_empty() { vec![Subject::Nothing] } else { all }
    }

    fn absorb(&mut self, later: Self) {
        self.transactions.extend(later.transactions);
        self.names.extend(later.names);
        self.is_listed |= later.is_listed;
        self.others.extend(later.others);
        self.owners.extend(later.owners);
    }
}

/// The user's transaction that a command may commit.
fn transaction_of(command: &Command) -> Option<TxnId> {
    match command {
        Command::Commit(commit)
        | Command::LockAndCommit { commit, .. }
        | Command::CommitRevised { commit, .. } => Some(commit.txn),
        Command::JointCommit(joint) => joint.txns.first().copied(),
        Command::Stage(stage) => Some(stage.commit.txn),
        Command::Catalog { txn, .. }
        | Command::CatalogIf { txn, .. }
        | Command::Publish { txn }
        | Command::PublishRevised { txn, .. } => Some(*txn),
        _ => None,
    }
}

/// What a command is about to do besides changing arrays and groups, if it commits.
fn other_in(directory: &Directory, version: Version, command: &Command) -> Option<Other> {
    let (user, change) = command.catalog_change()?;
    Some(match change {
        CatalogChange::CreateSnapshot { name, .. }
        | CatalogChange::Schedule { change: ScheduleChange::Take { name, .. }, .. } => {
            Other::MadeSnapshot(name.clone())
        }
        CatalogChange::DeleteSnapshot { name, .. }
        | CatalogChange::Schedule { change: ScheduleChange::Trim { name, .. }, .. } => {
            directory.deletion_of(name)?
        }
        CatalogChange::Purge { name, unchanged_since } => {
            let purge =
                Purge { version, ..directory.plan_purge(user, name, *unchanged_since).ok()? };
            Other::PlannedPurge { uid: user.uid, name: name.clone(), purge }
        }
        &CatalogChange::SetQuota { uid, .. } => directory.quota_change_of(uid),
        &CatalogChange::SetGroupQuota { gid, .. } => directory.group_quota_change_of(gid),
        _ => return None,
    })
}

/// Joins the changes that share a subject. A name stands for all that is under it.
fn linked(mut changes: Vec<Change>) -> impl Iterator<Item = Change> {
    let all = BTreeSet::from_iter(changes.iter().flat_map(|it| it.names.iter().cloned()));
    for Change { names, .. } in &mut changes {
        let top =
            |name: &String| outermost_first(name).find(|it| all.contains(*it)).map(String::from);
        *names = names.iter().filter_map(top).collect();
    }
    // A union-find: each change points at an earlier one of its set, and the first at itself.
    let mut links = Vec::from_iter(0..changes.len());
    let first = |links: &[usize], mut at: usize| {
        while links[at] != at {
            at = links[at];
        }
        at
    };
    let mut first_with = BTreeMap::new();
    for (at, change) in changes.iter().enumerate() {
        for subject in change.subjects() {
            let earlier = *first_with.entry(subject).or_insert(at);
            let (one, other) = (first(&links, earlier), first(&links, at));
            links[one.max(other)] = one.min(other);
        }
    }
    let mut joined = BTreeMap::<usize, Change>::new();
    for (at, change) in changes.into_iter().enumerate() {
        joined.entry(first(&links, at)).or_default().absorb(change);
    }
    joined.into_values()
}

/// All that is at or under `tops`, whoever may read it.
fn snapshot_of(
    names: Names,
    tops: &BTreeSet<String>,
    name: String,
    version: Version,
) -> SnapshotInfo {
    let (mut arrays, mut groups) = (Vec::new(), Vec::new());
    tops.iter().flat_map(|top| names.under(top, "")).for_each(|it| match it.record.is_group {
        true => groups.push(it.group_info(true)),
        false => arrays.push(it.array_info(true)),
    });
    let mut ancestors = Vec::from_iter(tops.iter().flat_map(|top| names.ancestors(top)));
    arrays.sort_by(|one, other| one.spec.name.cmp(&other.spec.name));
    groups.sort_by_cached_key(GroupInfo::sort_key);
    ancestors.sort_by_cached_key(GroupInfo::sort_key);
    ancestors.dedup_by_key(|group| group.id);
    let created_s = names.arrays.unix_s;
    SnapshotInfo { name, owner: 0, version, created_s, arrays, groups, ancestors }
}
