//! Named snapshots, their schedules, and who is an operator. The names of arrays and groups are in [`crate::tree`].

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use imbl::OrdMap;
use saltpan_proto::schedule::{Failure, Retention, ScheduleKey};
use saltpan_proto::{ArrayId, TxnId, User, Version};
use serde::{Deserialize, Serialize};

use crate::arrays::SavedRecord;
use crate::footprint::weight_of_copy;
use crate::snapshot::Snapshot;
use saltpan_proto::schedule::{MAX_FAILURE_CHARS, MAX_SUFFIX_BYTES};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Catalog {
    /// A checkpoint shares them.
    pub snapshots: BTreeMap<String, Arc<Snapshot>>,
    /// The one that [`Arrays::capture`](crate::arrays::Arrays::capture) is for.
    pub unfinished: Option<Unfinished>,
    /// The large snapshots that wait for their turn. Each user has one place at most.
    pub waiting: VecDeque<(u32, TxnId)>,
    pub discarded: VecDeque<Discarded>,
    /// What the snapshots add to the directory's footprint.
    pub snapshot_bytes: u64,
    /// The users who have created arrays, groups or snapshots as operators.
    pub operators: BTreeSet<u32>,
    #[serde(default)]
    pub schedules: OrdMap<ScheduleKey, Schedule>,
    /// By Unix group, in bytes. Users' quotas are in the membership, since every node needs those.
    #[serde(default)]
    pub group_quotas: BTreeMap<u32, u64>,
}

/// See [`ScheduleInfo`](saltpan_proto::schedule::ScheduleInfo).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Schedule {
    /// Its maker, with the groups that they had then.
    pub user: User,
    pub retention: Retention,
    pub turn: Version,
    pub next_s: u64,
    /// Its snapshots, oldest first. Some may have been deleted since its last turn.
    pub taken: Vec<(String, Version)>,
    pub failure: Option<Failure>,
}

/// A snapshot that nobody sees yet. What it lists so far is charged for, and keeps its version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Unfinished {
    pub txn: TxnId,
    pub snapshot: Snapshot,
    /// The names of the arrays that have been purged from it.
    pub purged: BTreeSet<String>,
    /// Whether it has met arrays, and whether its user could read any.
    pub has_met_arrays: bool,
    pub has_met_readable: bool,
}

/// What is left of a snapshot that has been deleted or given up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Discarded {
    pub snapshot: Snapshot,
    /// These keep its version too.
    pub unlisted: OrdMap<ArrayId, Arc<SavedRecord>>,
}

/// It is paid for beforehand, with all the names that it will list and a failure.
pub(crate) fn weight_of_schedule(prefix: &str, schedule: &Schedule) -> u64 {
    let names = schedule.taken.len().max(schedule.retention.keep as usize + 1);
    let names_bytes = names * (size_of::<(String, u64)>() + prefix.len() + MAX_SUFFIX_BYTES);
    weight_of_copy(prefix.len() + 4 * schedule.user.gids.len() + MAX_FAILURE_CHARS + names_bytes)
}
