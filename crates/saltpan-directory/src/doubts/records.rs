//! The record of each doubt, and the checks that turn down a call which would show it or build on it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use saltpan_proto::{Doubt, Error, Outcome, Reason, Result, STAGING_PREFIX, TxnId, User};
use serde::{Deserialize, Serialize};

use crate::snapshot::{Purge, Snapshot};

/// A page of doubts ends with the one that takes it past this many names and transactions.
const PAGE_ITEMS: usize = 1024;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Doubts {
    pub(super) open: BTreeMap<u64, Record>,
    /// The names of the open ones. One lies under another only if that is of a later rebuild.
    names: BTreeMap<String, u64>,
    /// The snapshots that they made or deleted.
    snapshots: BTreeMap<String, u64>,
    /// These are never forgotten, since a doubt may be settled late.
    transactions: BTreeMap<TxnId, u64>,
    pub(super) settled: BTreeMap<u64, Outcome>,
    pub(super) last_id: u64,
    /// While a rebuild replays an entry, what a decision in it did. Such a one is not final.
    #[serde(skip)]
    pub(super) replayed: Option<Vec<Other>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Record {
    pub(super) doubt: Doubt,
    /// Whether a listing would show it, as it would anything but new bytes in place of old ones.
    pub(super) is_listed: bool,
    /// In the order of the log.
    pub(super) others: Vec<Other>,
}

/// A change to something other than arrays and groups.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Other {
    MadeSnapshot(String),
    /// Its arrays still keep its version.
    DeletedSnapshot {
        snapshot: Snapshot,
        purged: BTreeSet<String>,
    },
    /// As format 8 recorded it, by name alone.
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
    /// This one cannot be taken back, so it is not made until it is kept.
    PlannedPurge {
        uid: u32,
        name: String,
        purge: Purge,
    },
    /// A hidden array by which a program knows that the change has been made. It goes if that is undone.
    MadeReceipt(String),
    GroupQuota {
        gid: u32,
        old_bytes: Option<u64>,
    },
}

/// These changes, and those of the doubts that they closed.
pub(super) fn with_inner(others: &[Other]) -> Vec<&Other> {
    let inner = others.iter().flat_map(|other| match other {
        Other::Closed { record, .. } => with_inner(&record.others),
        _ => Vec::new(),
    });
    others.iter().chain(inner).collect()
}

impl Other {
    pub(super) fn snapshot(&self) -> Option<&String> {
        match self {
            Self::MadeSnapshot(name) => Some(name),
            Self::DeletedSnapshot { snapshot, .. } => Some(&snapshot.name),
            _ => None,
        }
    }

    /// Nothing if users do not know of it.
    pub(super) fn describe(&self) -> Option<String> {
        Some(match self {
            Self::MadeReceipt(_) => return None,
            Self::MadeSnapshot(name) => format!("made snapshot {name:?}"),
            Self::DeletedSnapshot { snapshot, .. } => {
                format!("deleted snapshot {:?}", snapshot.name)
            }
            Self::Purge { name, .. } | Self::PlannedPurge { name, .. } => {
                format!("purged {name:?}")
            }
            Self::Quota { uid, .. } => format!("set the quota of user {uid}"),
            Self::GroupQuota { gid, .. } => format!("set the quota of Unix group {gid}"),
            Self::Closed { record, outcome } => {
                let verb = match outcome {
                    Some(Outcome::Committed) => "kept",
                    Some(Outcome::Refused) => "undid",
                    None => "closed",
                };
                format!("{verb} change {}", record.doubt.id)
            }
            Self::Reopened(id) => format!("put change {id} in doubt again"),
        })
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
        Some(self.settled.get(id).copied().ok_or(Error::outcome_unknown(txn)))
    }

    /// Fails for a name that is in doubt, or lies under one that is.
    pub fn check_name(&self, name: &str) -> Result<()> {
        self.check_receipt(name)?;
        self.at_or_above(name).map_or(Ok(()), |(name, record)| Err(record.error(name)))
    }

    fn check_receipt(&self, name: &str) -> Result<()> {
        let is_it = |it: &&Other| matches!(it, Other::MadeReceipt(made) if made == name);
        let mut open = self.open.values().take_while(|_| name.starts_with(STAGING_PREFIX));
        let found = open.find(|it| with_inner(&it.others).iter().any(is_it));
        found.map_or(Ok(()), |it| Err(it.error(it.doubt.names.first().map_or(name, |it| it))))
    }

    /// Likewise, and for a name that has one under it.
    pub fn check_tree(&self, name: &str) -> Result<()> {
        self.check_overlap(name, |_| true)
    }

    /// Likewise, unless only bytes are in doubt.
    pub fn check_listing(&self, prefix: &str) -> Result<()> {
        self.check_overlap(prefix, |record| record.is_listed)
    }

    pub fn has_names(&self) -> bool {
        !self.names.is_empty()
    }

    /// Fails for a name that a change in doubt may have purged from its snapshots.
    pub fn check_not_purged(&self, name: &str) -> Result<()> {
        let purges = |it: &Record| {
            with_inner(&it.others)
                .iter()
                .any(|it| matches!(it, Other::Purge { .. } | Other::PlannedPurge { .. }))
        };
        let found = self.at_or_above(name).filter(|(_, record)| purges(record));
        found.map_or(Ok(()), |(name, record)| Err(record.error(name)))
    }

    /// The deleted snapshots that an undo may bring back.
    pub fn deleted_snapshots(&self) -> impl Iterator<Item = &Snapshot> {
        self.open.values().flat_map(|it| with_inner(&it.others)).filter_map(|other| match other {
            Other::DeletedSnapshot { snapshot, .. } => Some(snapshot),
            _ => None,
        })
    }

    /// Likewise to change them, each with the names that have been purged from it.
    pub fn deleted_snapshots_mut(&mut self) -> Vec<(&mut Snapshot, &mut BTreeSet<String>)> {
        let (mut records, mut found) = (Vec::from_iter(self.open.values_mut()), Vec::new());
        while let Some(record) = records.pop() {
            for other in &mut record.others {
                match other {
                    Other::DeletedSnapshot { snapshot, purged } => found.push((snapshot, purged)),
                    Other::Closed { record, .. } => records.push(record),
                    _ => {}
                }
            }
        }
        found
    }

    /// Fails for a user whose quota is in doubt.
    pub fn check_quota(&self, uid: u32) -> Result<()> {
        let sets_it = |it: &&Other| matches!(it, Other::Quota { uid: of, .. } if *of == uid);
        self.check_none(sets_it, &format!("the quota of user {uid}"))
    }

    /// Likewise for a Unix group.
    pub fn check_group_quota(&self, gid: u32) -> Result<()> {
        let sets_it = |it: &&Other| matches!(it, Other::GroupQuota { gid: of, .. } if *of == gid);
        self.check_none(sets_it, &format!("the quota of Unix group {gid}"))
    }

    fn check_none(&self, changes_it: impl Fn(&&Other) -> bool, subject: &str) -> Result<()> {
        let found = self.open.values().find(|it| with_inner(&it.others).iter().any(&changes_it));
        found.map_or(Ok(()), |record| Err(record.error(subject)))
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
    pub(super) fn check_turn(&self, record: &Record, outcome: Outcome) -> Result<()> {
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

    pub(super) fn insert(&mut self, record: Record) {
        let Doubt { id, ref names, ref transactions, .. } = record.doubt;
        self.names.extend(names.iter().map(|name| (name.clone(), id)));
        self.snapshots.extend(record.snapshots().map(|it| (it.clone(), id)));
        self.transactions.extend(transactions.iter().map(|&txn| (txn, id)));
        self.open.insert(id, record);
    }

    pub(super) fn remove(&mut self, id: u64) -> Option<Record> {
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
    pub(super) fn snapshots(&self) -> impl Iterator<Item = &String> {
        with_inner(&self.others).into_iter().filter_map(Other::snapshot)
    }

    /// The earlier doubts that it opened again.
    pub(super) fn reopened(&self) -> impl Iterator<Item = u64> {
        with_inner(&self.others).into_iter().filter_map(|other| match other {
            Other::Reopened(id) => Some(*id),
            _ => None,
        })
    }

    /// The snapshots that it deleted.
    pub(super) fn deleted(&self) -> impl Iterator<Item = &Snapshot> {
        self.others.iter().filter_map(|other| match other {
            Other::DeletedSnapshot { snapshot, .. } => Some(snapshot),
            _ => None,
        })
    }

    pub(super) fn own_snapshots(&self) -> impl Iterator<Item = &String> {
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

/// The groups above a name, and then the name.
pub(super) fn outermost_first(name: &str) -> impl Iterator<Item = &str> {
    name.match_indices('/').map(|(end, _)| &name[..end]).chain([name])
}
