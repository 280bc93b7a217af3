//! Changes that are *in doubt* after a rebuild.
//!
//! The end of a survivor's log may have been committed and confirmed, or replaced and refused. Only
//! the users know. So `replay` applies it, and notes what each transaction changed. Until `settling`
//! keeps or undoes a change, the checks here turn down every call that would show it or build on it.

mod replay;
mod settling;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use saltpan_proto::{
    ArrayId, Doubt, Error, Outcome, Reason, Result, SnapshotInfo, TxnId, User, Version,
};
use serde::{Deserialize, Serialize};

pub use self::replay::Replay;
use crate::Directory;
use crate::arrays::Arrays;

/// A page of doubts ends with the one that takes it past this many names and transactions.
const PAGE_ITEMS: usize = 1024;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Doubts {
    open: BTreeMap<u64, Record>,
    /// The names of the open ones. One lies under another only if that is of a later rebuild.
    names: BTreeMap<String, u64>,
    /// The snapshots that they made or deleted.
    snapshots: BTreeMap<String, u64>,
    /// These are never forgotten, since a doubt may be settled late.
    transactions: BTreeMap<TxnId, u64>,
    settled: BTreeMap<u64, Outcome>,
    last_id: u64,
    /// While a rebuild replays an entry, what a decision in it did. Such a one is not final.
    #[serde(skip)]
    replayed: Option<Vec<Other>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Record {
    doubt: Doubt,
    /// Whether a listing would show it, as it would anything but new bytes in place of old ones.
    is_listed: bool,
    /// In the order of the log.
    others: Vec<Other>,
}

/// A change to something other than arrays and groups.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Other {
    MadeSnapshot(String),
    /// Its arrays still keep its version.
    DeletedSnapshot {
        snapshot: SnapshotInfo,
        purged: BTreeSet<String>,
    },
    /// This one cannot be taken back, so it is not made until it is kept.
    Purge {
        user: User,
        name: String,
    },
    Quota {
        uid: u32,
        old_bytes: Option<u64>,
    },
    /// An earlier doubt was closed. What cannot be taken back of its decision waits until this is
    /// kept. It has no outcome if it was closed by undoing [`Self::Reopened`].
    Closed {
        record: Record,
        outcome: Option<Outcome>,
    },
    /// An earlier doubt is open again, since its decision was undone.
    Reopened(u64),
}

/// These changes, and those of the doubts that they closed.
fn with_inner(others: &[Other]) -> Vec<&Other> {
    let inner = others.iter().flat_map(|other| match other {
        Other::Closed { record, .. } => with_inner(&record.others),
        _ => Vec::new(),
    });
    others.iter().chain(inner).collect()
}

impl Other {
    fn snapshot(&self) -> Option<&String> {
        match self {
            Self::MadeSnapshot(name) => Some(name),
            Self::DeletedSnapshot { snapshot, .. } => Some(&snapshot.name),
            _ => None,
        }
    }

    fn describe(&self) -> String {
        match self {
            Self::MadeSnapshot(name) => format!("made snapshot {name:?}"),
            Self::DeletedSnapshot { snapshot, .. } => {
                format!("deleted snapshot {:?}", snapshot.name)
            }
            Self::Purge { name, .. } => format!("purged {name:?}"),
            Self::Quota { uid, .. } => format!("set the quota of user {uid}"),
            Self::Closed { record, outcome } => {
                let verb = match outcome {
                    Some(Outcome::Committed) => "kept",
                    Some(Outcome::Refused) => "undid",
                    None => "closed",
                };
                format!("{verb} change {}", record.doubt.id)
            }
            Self::Reopened(id) => format!("put change {id} in doubt again"),
        }
    }
}

impl Doubts {
    pub fn count(&self) -> u64 {
        self.open.len() as u64
    }

    /// See [`Query::Doubts`](saltpan_proto::directory::Query::Doubts).
    pub fn page(&self, after: u64) -> Vec<Doubt> {
        let (rest, mut items) = (self.open.range((Bound::Excluded(after), Bound::Unbounded)), 0);
        let fits = |doubt: &Doubt| {
            let before = items;
            items += 1 + doubt.names.len() + doubt.transactions.len();
            before < PAGE_ITEMS
        };
        rest.map(|(_, record)| record.doubt.clone()).take_while(fits).collect()
    }

    /// What became of a transaction, if it has ever been in doubt.
    pub fn outcome(&self, txn: TxnId) -> Option<Result<Outcome>> {
        let id = self.transactions.get(&txn)?;
        Some(self.settled.get(id).copied().ok_or(Error::OutcomeUnknown(txn)))
    }

    /// Fails for a name that is in doubt, or lies under one that is.
    pub fn check_name(&self, name: &str) -> Result<()> {
        self.at_or_above(name).map_or(Ok(()), |(name, record)| Err(record.error(name)))
    }

    /// Likewise, and for a name that has one under it.
    pub fn check_tree(&self, name: &str) -> Result<()> {
        self.check_overlap(name, |_| true)
    }

    /// Likewise, unless only bytes are in doubt.
    pub fn check_listing(&self, prefix: &str) -> Result<()> {
        self.check_overlap(prefix, |record| record.is_listed)
    }

    /// Fails for a snapshot whose making or deletion is in doubt. `None` stands for any.
    pub fn check_snapshot(&self, name: Option<&str>) -> Result<()> {
        let found = match name {
            Some(name) => self.snapshots.get_key_value(name),
            None => self.snapshots.first_key_value(),
        };
        found.and_then(|it| self.record(it)).map_or(Ok(()), |(name, it)| Err(it.error(name)))
    }

    /// Likewise, and for one that an open doubt needs.
    pub fn check_may_delete_snapshot(&self, name: &str) -> Result<()> {
        let needs = |it: &&Record| it.own_snapshots().any(|own| own == name);
        let found = self.open.values().find(needs);
        found.map_or_else(|| self.check_snapshot(Some(name)), |record| Err(record.error(name)))
    }

    /// Fails while a doubt of a later rebuild depends on this one being as it is. Undoing that one
    /// brings back all that is under its names, and so would bring back an undone change there.
    fn check_turn(&self, record: &Record, outcome: Outcome) -> Result<()> {
        let id = record.doubt.id;
        let above = record.doubt.names.iter().filter_map(|name| self.at_or_above(name));
        let above = above.map(|(_, it)| it).filter(|_| outcome == Outcome::Refused);
        let reopening = self.open.range(id..).map(|(_, it)| it);
        let reopening = reopening.filter(|it| it.reopened().any(|it| it == id));
        above.chain(reopening).map(|it| it.doubt.id).find(|&it| it > id).map_or(Ok(()), |later| {
            let message = format!("change {later} builds on change {id}; keep or undo that first");
            Err(Reason::InDoubt.error_of(record.doubt.names.first().map_or("", |it| it), message))
        })
    }

    fn check_overlap(&self, name: &str, counts: impl Fn(&Record) -> bool) -> Result<()> {
        if self.names.is_empty() {
            return Ok(());
        }
        let name = name.trim_end_matches('/');
        let start = if name.is_empty() { String::new() } else { format!("{name}/") };
        let under = self.names.range(start.clone()..).take_while(|it| it.0.starts_with(&start));
        let mut all =
            self.at_or_above(name).into_iter().chain(under.filter_map(|it| self.record(it)));
        all.find(|it| counts(it.1)).map_or(Ok(()), |(name, record)| Err(record.error(name)))
    }

    fn at_or_above(&self, name: &str) -> Option<(&str, &Record)> {
        if self.names.is_empty() {
            return None;
        }
        self.record(outermost_first(name).find_map(|it| self.names.get_key_value(it))?)
    }

    fn record<'a>(&'a self, (name, id): (&'a String, &u64)) -> Option<(&'a str, &'a Record)> {
        Some((name, self.open.get(id)?))
    }

    fn insert(&mut self, record: Record) {
        let Doubt { id, ref names, ref transactions, .. } = record.doubt;
        self.names.extend(names.iter().map(|name| (name.clone(), id)));
        self.snapshots.extend(record.snapshots().map(|it| (it.clone(), id)));
        self.transactions.extend(transactions.iter().map(|&txn| (txn, id)));
        self.open.insert(id, record);
    }

    fn remove(&mut self, id: u64) -> Option<Record> {
        let record = self.open.remove(&id)?;
        record.doubt.names.iter().for_each(|name| _ = self.names.remove(name));
        record.snapshots().for_each(|it| _ = self.snapshots.remove(it));
        // These have the same names, and it was listed in their place.
        let reopened = BTreeSet::from_iter(record.reopened()).into_iter();
        let reopened = Vec::from_iter(reopened.filter_map(|id| self.open.remove(&id)));
        reopened.into_iter().for_each(|it| self.insert(it));
        Some(record)
    }
}

impl Record {
    /// Those that it made or deleted.
    fn snapshots(&self) -> impl Iterator<Item = &String> {
        with_inner(&self.others).into_iter().filter_map(Other::snapshot)
    }

    /// The earlier doubts that it opened again.
    fn reopened(&self) -> impl Iterator<Item = u64> {
        with_inner(&self.others).into_iter().filter_map(|other| match other {
            Other::Reopened(id) => Some(*id),
            _ => None,
        })
    }

    /// The snapshots that it deleted.
    fn deleted(&self) -> impl Iterator<Item = &SnapshotInfo> {
        self.others.iter().filter_map(|other| match other {
            Other::DeletedSnapshot { snapshot, .. } => Some(snapshot),
            _ => None,
        })
    }

    fn own_snapshots(&self) -> impl Iterator<Item = &String> {
        self.doubt.before.iter().chain(&self.doubt.after)
    }

    fn error(&self, name: &str) -> Error {
        let Doubt { id, owner, .. } = self.doubt;
        let who = owner.map_or(String::new(), |uid| format!("user {uid} or "));
        let message = format!(
            "{name:?} is in doubt: the directory was rebuilt, and its last change may have been \
             refused; see `saltpan doubts`, then have {who}an operator run `saltpan doubts keep {id}` \
             or `saltpan doubts undo {id}`"
        );
        Reason::InDoubt.error_of(name, message)
    }
}

impl Arrays {
    /// Fails for an array or a group that is in doubt. A snapshot's version may be read all the same,
    /// unless it may have been purged.
    pub fn check_not_in_doubt(&self, id: ArrayId, read_at: Option<Version>) -> Result<()> {
        if self.doubts.names.is_empty() {
            return Ok(());
        }
        let name = self.name(id);
        let Some((name, record)) = self.doubts.at_or_above(&name) else { return Ok(()) };
        let is_snapshot =
            self.get(id).zip(read_at).is_some_and(|(it, at)| it.snapshots.contains_key(&at));
        let may_be_purged =
            with_inner(&record.others).iter().any(|it| matches!(it, Other::Purge { .. }));
        if is_snapshot && !may_be_purged { Ok(()) } else { Err(record.error(name)) }
    }
}

impl Directory {
    /// Repeats past changes that had room when they were first made, and must not be refused now.
    fn without_limits<T>(&mut self, change: impl FnOnce(&mut Self) -> T) -> T {
        const AMPLE_BYTES: u64 = 1 << 56;
        let room_bytes = std::mem::replace(&mut self.nodes.room_bytes, AMPLE_BYTES);
        let flash_bytes = std::mem::replace(&mut self.nodes.flash_bytes, AMPLE_BYTES);
        let quotas = std::mem::take(&mut self.nodes.membership.quotas);
        let result = change(self);
        (self.nodes.room_bytes, self.nodes.flash_bytes) = (room_bytes, flash_bytes);
        self.nodes.membership.quotas = quotas;
        result
    }

    /// Opens a doubt, and keeps the versions that either decision needs.
    fn open_doubt(&mut self, record: Record) {
        let own = record.own_snapshots().filter_map(|it| self.catalog.snapshots.get(it).cloned());
        Vec::from_iter(own).iter().for_each(|snapshot| self.keep_version_of(snapshot));
        record.deleted().for_each(|snapshot| self.keep_version_of(snapshot));
        self.arrays.doubts.insert(record);
    }

    /// What deleting a snapshot is about to do.
    fn deletion_of(&self, name: &str) -> Option<Other> {
        let snapshot = self.catalog.snapshots.get(name)?.clone();
        let purged = self.purged.get(name).cloned().unwrap_or_default();
        Some(Other::DeletedSnapshot { snapshot, purged })
    }

    /// What setting a user's quota is about to do.
    fn quota_change_of(&self, uid: u32) -> Other {
        Other::Quota { uid, old_bytes: self.membership().quotas.get(&uid).copied() }
    }

    /// Has a snapshot's arrays keep its version. Each one's owner pays, so no purge takes it away.
    fn keep_version_of(&mut self, snapshot: &SnapshotInfo) {
        for info in &snapshot.arrays {
            self.arrays
                .update(info.id, |it| _ = it.snapshots.insert(snapshot.version, it.access.owner));
        }
    }
}

/// The groups above a name, and then the name.
fn outermost_first(name: &str) -> impl Iterator<Item = &str> {
    name.match_indices('/').map(|(end, _)| &name[..end]).chain([name])
}
