//! The batches that are open, being published, or being cleared away.
//!
//! What a batch has staged lies in *staging arrays*: hidden arrays, one for each array that it
//! overwrites and one for each that it appends to. To repair, drain, collection and accounting they
//! are arrays like any other. `staging` fills them and `publishing` empties them.

use std::collections::{BTreeMap, BTreeSet};

use roaring::RoaringTreemap;
use saltpan_proto::directory::{LockOwner, SeenLength};
use saltpan_proto::{
    ArrayId, Error, Incarnation, NodeId, Reason, Result, Tile, TxnId, User, Version,
};
use serde::{Deserialize, Serialize};

/// Stands for the length of an array that a batch's parts have seen with several. It has not kept them all.
pub(crate) const SEVERAL_LENGTHS: u64 = u64::MAX;

/// In the order in which the leader works on a user's batches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Phase {
    /// It will commit, and its pieces are moving into the real maps, where nobody sees them yet.
    Publishing,
    /// Its end has been asked for, and the entries that it cuts are being split. It is still undecided,
    /// and is open again after that.
    Splitting,
    /// It has been decided. Its staging arrays and its locks are being dropped.
    Ending,
    Open,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Batch {
    pub user: User,
    /// The thread that will end it, and so holds its locks.
    pub owner: LockOwner,
    /// The version that its parts read. None for a large transaction that stages itself.
    pub version: Option<Version>,
    pub phase: Phase,
    /// How many records it has staged.
    pub records: u64,
    /// In the order in which they were made.
    pub staging: Vec<Staging>,
    /// How many of those have been emptied into their targets.
    pub moved: usize,
    /// Those of its staging arrays that involve tiles, once its end has been asked for.
    pub outlines: BTreeMap<ArrayId, Outline>,
    /// The bytes of its user's own arrays that it will replace, which its quota allows for.
    pub replaced_bytes: u64,
    /// For each array, the length that the `update` ranges of its records depend on, or [`SEVERAL_LENGTHS`].
    pub lengths: BTreeMap<ArrayId, SeenLength>,
    /// The sequence numbers of the parts that it has staged, which are refused if it is.
    #[serde(default)]
    pub parts: BTreeMap<(NodeId, Incarnation), RoaringTreemap>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Staging {
    pub id: ArrayId,
    pub target: ArrayId,
    pub appends: bool,
    /// What publishing it adds to the bytes that the target's owner pays for.
    pub growth_bytes: i128,
    /// Whether it is a user's hidden array. See [`crate::commands::moved_bytes`].
    pub is_lent: bool,
    /// How many bytes of the target it covers, once the batch is being published.
    #[serde(default)]
    pub written_bytes: u64,
    /// How much less it adds for the target's Unix group. See [`Replaced`](crate::rules::shares::Replaced).
    #[serde(default)]
    pub shared_bytes: u64,
}

impl Staging {
    /// How many rows it adds to a target that has `rows`, if its own array has `own_rows`.
    pub fn appended_rows(&self, own_rows: u64, rows: u64) -> u64 {
        match (self.appends, self.is_lent) {
            (false, _) => 0,
            (true, false) => own_rows,
            (true, true) => own_rows.saturating_sub(rows),
        }
    }
}

/// The bytes that a staging array has, as few tiles.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Outline {
    /// Those under which the target has yet to be unmapped.
    pub cutters: Vec<Tile>,
    /// Along how many of them it has been split.
    pub split: usize,
}

impl Batch {
    pub fn new(user: User, owner: LockOwner, version: Option<Version>) -> Self {
        let (phase, staging) = (Phase::Open, Vec::new());
        Self {
            user,
            owner,
            version,
            phase,
            records: 0,
            staging,
            moved: 0,
            outlines: BTreeMap::new(),
            replaced_bytes: 0,
            lengths: BTreeMap::new(),
            parts: BTreeMap::new(),
        }
    }

    pub fn depend_on(&mut self, seen: SeenLength) {
        let kept = self.lengths.entry(seen.array).or_insert(seen);
        if kept.rows != seen.rows {
            kept.rows = SEVERAL_LENGTHS;
        }
        kept.is_exceeded |= seen.is_exceeded;
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Batches {
    by_id: BTreeMap<TxnId, Batch>,
    /// Those that are not open, by user.
    unfinished: BTreeSet<(u32, Phase, TxnId)>,
}

impl Batches {
    pub fn get(&self, id: TxnId) -> Option<&Batch> {
        self.by_id.get(&id)
    }

    /// Its phase must be changed with [`Self::set_phase`].
    pub fn get_mut(&mut self, id: TxnId) -> Option<&mut Batch> {
        self.by_id.get_mut(&id)
    }

    pub fn insert(&mut self, id: TxnId, batch: Batch) {
        self.by_id.insert(id, batch);
    }

    /// A batch to which `user` may add a part, with the version that its parts read.
    pub fn open_for(&self, id: TxnId, user: &User) -> Result<(&Batch, Version)> {
        let open = self.get(id).filter(|batch| batch.phase == Phase::Open);
        match open.and_then(|batch| Some((batch, batch.version?))) {
            Some((batch, version)) if batch.user.uid == user.uid => Ok((batch, version)),
            Some((batch, _)) => Err(Error::permission_denied(format!(
                "batch {id} belongs to user {}, and only they can add parts to it",
                batch.user.uid
            ))),
            None => Err(Reason::NoBatch.error(format!(
                "there is no open batch {id}: it has ended, its process has died, or the id is wrong"
            ))),
        }
    }

    pub fn stages_for(&self, array: ArrayId) -> bool {
        self.by_id.values().flat_map(|batch| &batch.staging).any(|it| it.target == array)
    }

    /// Whether a batch may have split an array's entries along its outline.
    pub fn has_split(&self, array: ArrayId) -> bool {
        let ending = self.by_id.values().filter(|batch| !batch.outlines.is_empty());
        ending.flat_map(|batch| &batch.staging).any(|it| it.target == array)
    }

    pub fn is_unfinished(&self, id: TxnId) -> bool {
        self.get(id).is_some_and(|batch| batch.phase != Phase::Open)
    }

    pub fn is_publishing(&self, id: TxnId) -> bool {
        self.get(id).is_some_and(|batch| batch.phase == Phase::Publishing)
    }

    pub fn being_published(&self) -> impl Iterator<Item = TxnId> {
        self.unfinished.iter().filter(|it| it.1 == Phase::Publishing).map(|it| it.2)
    }

    /// The arrays that those write, or move bytes out of.
    pub fn arrays_being_published(&self) -> impl Iterator<Item = ArrayId> {
        let batches = self.being_published().filter_map(|id| self.get(id));
        batches.flat_map(|batch| &batch.staging).flat_map(|it| [it.target, it.id])
    }

    pub fn phase(&self, id: TxnId) -> Option<Phase> {
        self.get(id).map(|batch| batch.phase)
    }

    pub fn set_phase(&mut self, id: TxnId, phase: Phase) {
        let Some(batch) = self.by_id.get_mut(&id) else { return };
        let uid = batch.user.uid;
        self.unfinished.remove(&(uid, std::mem::replace(&mut batch.phase, phase), id));
        if phase != Phase::Open {
            self.unfinished.insert((uid, phase, id));
        }
    }

    /// Aborts a transaction's batch, if it has one that is undecided.
    pub fn abort(&mut self, id: TxnId) {
        if self.get(id).is_some_and(|batch| matches!(batch.phase, Phase::Open | Phase::Splitting)) {
            self.set_phase(id, Phase::Ending);
        }
    }

    pub fn of_node(&self, node: NodeId) -> impl Iterator<Item = TxnId> {
        let from = self.by_id.range(TxnId { node, incarnation: Incarnation(0), sequence: 0 }..);
        from.map(|(&id, _)| id).take_while(move |id| id.node == node)
    }

    pub fn remove(&mut self, id: TxnId) {
        if let Some(batch) = self.by_id.remove(&id) {
            self.unfinished.remove(&(batch.user.uid, batch.phase, id));
        }
    }

    pub fn first_unfinished(&self, uid: u32) -> Option<TxnId> {
        self.unfinished_from(uid).filter(|&(user, _)| user == uid).map(|(_, id)| id)
    }

    pub fn users_with_unfinished(&self) -> impl Iterator<Item = u32> {
        let first_from = |uid| self.unfinished_from(uid).map(|(uid, _)| uid);
        std::iter::successors(first_from(0), move |uid| first_from(uid.checked_add(1)?))
    }

    fn unfinished_from(&self, uid: u32) -> Option<(u32, TxnId)> {
        let least = TxnId { node: NodeId(0), incarnation: Incarnation(0), sequence: 0 };
        self.unfinished
            .range((uid, Phase::Publishing, least)..)
            .next()
            .map(|&(uid, _, id)| (uid, id))
    }
}
