//! What the pool says about itself. `saltpan status --json` prints a [`PoolStatus`].

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::directory::NodeState;
pub use crate::job::Counters;
use crate::job::JobProcesses;
use crate::release::{Format, Release};
use crate::safety::Safety;
use crate::share::{Limit, Payer};
use crate::{NodeId, TxnId, Version};

/// The counter of a [`NodeReport`] that is 1 if all of its drives have failed.
pub const NO_DRIVE: &str = "flash_has_no_drive";

/// The counter by which a node says that this member has another history of the directory.
pub fn other_history_counter(member: NodeId) -> String {
    format!("other_history_on_node_{member}")
}

/// The counter by which the node that was asked for the status says that this member failed its handshake.
pub fn refusal_counter(member: NodeId) -> String {
    format!("refused_by_node_{member}")
}

/// The whole pool, as one node can see it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PoolStatus {
    /// The directory's account, or why it cannot be had and what to do about that.
    pub directory: Result<DirectoryStatus, String>,
    /// Every node that is known.
    pub nodes: Vec<NodeStatus>,
}

/// One node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// Its number.
    pub id: NodeId,
    /// Its standing, as last heard from the directory.
    pub state: NodeState,
    /// Where other nodes reach it.
    pub address: String,
    /// Its failure domain.
    pub domain: String,
    /// Whether it holds no shards and runs no programs.
    pub is_directory_only: bool,
    /// What it says of itself, if it answered.
    pub report: Option<NodeReport>,
    /// Its report did not come in time, but the leader has heard from it meanwhile.
    #[serde(default)]
    pub is_late: bool,
    /// Whether it holds no shards and has no vote.
    #[serde(default)]
    pub programs_only: crate::directory::ProgramsOnly,
}

/// What a running node says of itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeReport {
    /// Its one process.
    pub pid: u32,
    /// The directory that holds all that it keeps on flash.
    pub dir: String,
    /// Whether it votes in the directory.
    pub voter: bool,
    /// Whether it leads the directory.
    pub leader: bool,
    /// Its figures.
    pub counters: Counters,
    /// The users who have reached one of its limits.
    pub at_limit: Vec<(u32, Limit)>,
    /// The programs that have used it most lately.
    pub programs: Vec<ProgramStatus>,
    /// The job and the command of each process that has begun a transaction there.
    pub processes: Vec<JobProcesses>,
    /// While it is draining, the programs that the drain waits for: the first thousand.
    pub dependants: Vec<Dependant>,
    /// The age of its oldest open write transactions, in milliseconds.
    pub ages_ms: Vec<(TxnId, u64)>,
    /// The shard bytes that it has written to flash for each payer, also before its last start.
    pub written_by: Vec<(Payer, u64)>,
    /// The members that have lately called it from other addresses than those on record.
    pub misplaced: Vec<(NodeId, String)>,
    /// The members that have lately called it, and to which it could not open a connection.
    pub undiallable: Vec<NodeId>,
    /// Members in service that have answered none of its calls for longer than a lease.
    #[serde(default)]
    pub unreachable: Vec<NodeId>,
    /// What it runs.
    #[serde(default)]
    pub release: Release,
    /// No release that lacks this format starts on its flash.
    #[serde(default)]
    pub noted_format: Format,
}

/// A process that would be harmed if its node were switched off.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dependant {
    /// The user.
    pub uid: u32,
    /// The process.
    pub pid: u32,
    /// Its open transactions, and those whose views it has kept.
    pub transactions: u32,
    /// Its allocations that spill to the node's flash.
    pub spills: u32,
    /// Whether it is a rank of a team, which leaves after its present step.
    pub is_rank: bool,
}

/// What a program has done on one connection, from its start.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProgramStatus {
    /// The connection's number on its node.
    pub connection: u64,
    /// The user.
    pub uid: u32,
    /// The process.
    pub pid: u32,
    /// The size of all its ranges and temporaries, times the sweeps that it has announced.
    pub declared_bytes: u64,
    /// What it has been given, from any tier.
    pub fetched_bytes: u64,
    /// What it has written.
    pub written_bytes: u64,
    /// How long at least one of its threads has waited for a view, by its own word.
    pub stalled_us: u64,
    /// Whether it has a large view open, and so is in the middle of its work.
    pub has_views: bool,
}

/// The directory's account of the pool. Long lists are cut short; the totals are exact.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryStatus {
    /// The newest version.
    pub version: Version,
    /// How many arrays there are.
    pub arrays: u64,
    /// How many entries their maps have, old versions included.
    pub map_entries: u64,
    /// How many extents there are.
    pub extents: u64,
    /// The written bytes of the newest version of every array.
    pub stored_bytes: u64,
    /// Bytes of extents that can be read, but would not survive the promised losses.
    pub under_protected_bytes: u64,
    /// How many of those each array has, in any version that is kept, the most first.
    pub under_protected: Vec<(String, u64)>,
    /// Bytes that cannot be read: for each array, those of the kept version that has lost the most.
    pub lost_bytes: u64,
    /// Those of the newest versions, by array name.
    pub lost: Vec<(String, Range<u64>)>,
    /// Whether there are more such ranges than are listed.
    pub lost_is_cut_short: bool,
    /// How many bytes the newest version of each array has lost.
    pub lost_arrays: Vec<(String, u64)>,
    /// How many such arrays there are, listed or not.
    pub lost_array_count: u64,
    /// The older versions that have lost bytes, and are still kept.
    pub lost_versions: Vec<LostVersion>,
    /// The members that a starting pool still expects.
    pub awaited: Vec<NodeId>,
    /// Bytes that cannot be read until some of those are back. They count as under-protected, not as lost.
    pub awaited_bytes: u64,
    /// The nodes that an operator holds, each with the seconds that are left.
    pub holds: BTreeMap<NodeId, u32>,
    /// Set while all repair waits for nodes that may be back: the seconds until it gives the first up.
    pub repair_waits_s: Option<u64>,
    /// How many changes a rebuild has left in doubt, which nobody has kept or undone yet.
    pub doubts: u64,
    /// The shard bytes that the directory lists on each node. A drain counts this down.
    pub held_bytes: BTreeMap<NodeId, u64>,
    /// Who holds or waits for which range.
    pub locks: Vec<LockStatus>,
    /// Who keeps old versions, and at what cost.
    pub old_versions: Vec<OldVersion>,
    /// What each user is charged for. This list is never cut short.
    pub users: BTreeMap<u32, UserStatus>,
    /// What it is safe to switch off.
    pub safety: Safety,
    /// The restarts that may have lost commits, and who has accepted them.
    #[serde(default)]
    pub forced_recoveries: crate::ForcedRecoveries,
    /// The schedules of snapshots whose last attempt has failed.
    #[serde(default)]
    pub failing_schedules: Vec<(crate::schedule::ScheduleKey, crate::schedule::Failure)>,
    /// The Unix groups that have a quota. This list is never cut short.
    #[serde(default)]
    pub group_quotas: BTreeMap<u32, GroupQuota>,
    /// What nodes may store and send.
    #[serde(default)]
    pub format: Format,
    /// No release that lacks this may run. It is later than `format` only during a finalization.
    #[serde(default)]
    pub required_format: Format,
    /// The release with which each member last joined.
    #[serde(default)]
    pub releases: BTreeMap<NodeId, Release>,
    /// How many chunks of the pool's own stores reads have found damaged or gone. Their bytes count as lost.
    #[serde(default)]
    pub bad_chunks: u64,
}

/// A Unix group's quota, and how much of it is used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupQuota {
    /// What their owners pay for, of the newest versions of the arrays that have this group.
    pub stored_bytes: u64,
    /// The most that they may.
    pub quota_bytes: u64,
}

/// What one user makes the pool hold.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UserStatus {
    /// The written bytes of the newest versions of its arrays.
    pub stored_bytes: u64,
    /// The overwritten or deleted bytes, of anyone's arrays, that its snapshots and readers keep.
    pub old_version_bytes: u64,
    /// Its quota, if it has one.
    pub quota_bytes: Option<u64>,
    /// Its part of each voter's memory.
    pub directory_bytes: u64,
    /// The limits that it has reached, or nearly.
    pub at_limit: Vec<Limit>,
    /// The further bytes of its arrays that are in an archive's files.
    #[serde(default)]
    pub external_bytes: u64,
    /// The further bytes of its clones that other arrays pay for.
    #[serde(default)]
    pub shared_bytes: u64,
    /// Whether its readers keep more old versions than there is free flash, or than its quota. That is about
    /// half of what stops its writes.
    #[serde(default)]
    pub keeps_many_versions: bool,
}

/// One range that is locked or waited for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockStatus {
    /// The transaction, which names its node.
    pub txn: TxnId,
    /// The user.
    pub uid: u32,
    /// The process.
    pub pid: u32,
    /// The array's name.
    pub array: String,
    /// From its first byte to past its last.
    pub bytes: Range<u64>,
    /// False while it waits.
    pub held: bool,
}

/// A place in the list of all locks: the version that logged a request, and one of its ranges.
pub type LockCursor = (Version, u32);

/// Some of the locks that are held or waited for, oldest first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockPage {
    /// At most a thousand.
    pub locks: Vec<LockStatus>,
    /// Where the next page starts, if there is one.
    pub next: Option<LockCursor>,
}

/// A superseded version that is kept.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OldVersion {
    /// The array's name.
    pub array: String,
    /// The version.
    pub version: Version,
    /// Who keeps it, in words: a process on a node, or a snapshot.
    pub held_by: String,
    /// The flash that only old versions use, and this one among them.
    pub flash_bytes: u64,
}

/// A superseded version that is kept, and cannot be read in full.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostVersion {
    /// The array's name.
    pub array: String,
    /// The first version in which the array was so.
    pub version: Version,
    /// How many of its bytes cannot be read.
    pub lost_bytes: u64,
    /// Who keeps it, in words: snapshots, users' programs or batches, and processes.
    pub held_by: Vec<String>,
}
