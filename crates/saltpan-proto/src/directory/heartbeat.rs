//! The regular exchange between each node and the leader. None of it is logged.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{FlashClaims, FlashGrant, Membership, PeerReport, Slowness};
use crate::{ArrayId, Extent, ExtentId, Garbage, Incarnation, Layout, NodeId, Version};

/// A disk that serves its calls sooner than this is called slow only if it keeps its peers waiting.
pub const SLOW_FLASH_LATENCY: Duration = Duration::from_millis(100);

/// How long repair waits by default for a machine, which may be rebooting. See journal/repair-grace.md.
pub const REBOOT_GRACE: Duration = Duration::from_secs(600);
/// Likewise for a stand-in, of which only a process can restart.
pub const RESTART_GRACE: Duration = Duration::from_secs(10);

/// The least time between two heartbeats of a node in a pool of so many members. Up to 2,500 members,
/// the leader hears no more than 2,500 a second. Beyond, it hears more, since a lease is no longer.
pub fn least_heartbeat_interval(members: usize) -> Duration {
    Duration::from_micros(400) * members.min(2500) as u32
}

/// The time between two heartbeats of a node that has no news.
pub fn heartbeat_interval(members: usize) -> Duration {
    least_heartbeat_interval(members).max(Duration::from_millis(400))
}

/// A version of an array that something is reading.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Pin {
    /// The array.
    pub array: ArrayId,
    /// The version.
    pub version: Version,
    /// The user who reads it, and who pays for it once it is an old version.
    pub uid: u32,
}

impl Pin {
    /// Reported in place of a process id while the user's right to the version is being checked. Such a
    /// pin keeps the version, but does not make its user a [holder](super::Query::Holds).
    pub const UNCHECKED: u32 = u32::MAX;
}

/// What a node is reading, each pin with the process id of one reader.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PinReport {
    /// Without this, `held` is every pin. With it, a pin that is not named has been the same in
    /// every heartbeat from this sequence number on.
    pub since: Option<u64>,
    /// Pins that the node has.
    pub held: Vec<(Pin, u32)>,
    /// Pins that it no longer has.
    pub dropped: Vec<(Pin, u32)>,
}

/// How widely a node cuts extents, where there are holders enough.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coding {
    /// The most data shards of a stripe with two parities.
    pub most_data_shards: u8,
    /// A smaller extent is copied.
    pub least_coded_bytes: u64,
    /// Whether extents that are large enough are cut as [`Layout::WIDE`].
    pub is_wide: bool,
}

impl Coding {
    /// The most data shards that an extent of this stored size is worth cutting into.
    pub fn data_shards_for(self, stored_len: u64) -> u8 {
        let by_size = 2 * stored_len / self.least_coded_bytes.max(1);
        by_size.min(self.most_data_shards.into()).max(1) as u8
    }

    /// Whether an extent of this stored size should be cut as [`Layout::WIDE`].
    pub fn cuts_wide(self, stored_len: u64) -> bool {
        let most_data_shards = Layout::WIDE.data;
        self.is_wide
            && Self { most_data_shards, ..self }.data_shards_for(stored_len) == most_data_shards
    }
}

/// The least that any of a node's waiting transactions needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlashNeed {
    /// The size of a shard that has found no holder.
    pub shard_bytes: u64,
    /// The flash that it is known to take in the end, on all nodes together.
    pub total_bytes: u64,
}

/// Renews a node's lease.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The sender.
    pub node: NodeId,
    /// The incarnation that it believes it is in.
    pub incarnation: Incarnation,
    /// Counts up in each incarnation, so that a delayed report never replaces a later one.
    pub sequence: u64,
    /// The node will never read a version older than this, except through `pins`.
    pub horizon: Version,
    /// What it is reading.
    pub pins: PinReport,
    /// How many transactions that can commit are open on it. A drain waits for them.
    pub open_writers: u32,
    /// Whether a program would be harmed if it were switched off.
    pub has_dependants: bool,
    /// Whether a write transaction of an earlier incarnation is still open on it.
    pub has_lapsed_writers: bool,
    /// What its programs need kept across a restart of its process.
    pub programs: ProgramNeeds,
    /// Set while some of its transactions are waiting for flash, and will be refused unless some is freed.
    pub flash_need: Option<FlashNeed>,
    /// The [`Membership::changed`] that it knows.
    pub membership: Version,
    /// Its open transactions have no shard, and will place none, on a node whose drain began by this
    /// version. A drain waits for every node to say so.
    pub topped_up_for: Version,
    /// Set while it is draining: the nodes out of service that may have uncommitted shards on it, each with
    /// the last incarnation that placed any. The drain waits while those are kept for a silent node.
    pub holds_writes_of: Option<Vec<(NodeId, Incarnation)>>,
    /// How it cuts extents.
    pub coding: Coding,
    /// The largest extent, as stored, that it can spare the memory to repair.
    pub most_extent_bytes: u64,
    /// How long its disk takes for a call.
    pub flash_latency: Duration,
    /// How long it would have repair wait for a node that is away. The pool goes by the least.
    pub repair_grace: Duration,
    /// How well it and its peers reach each other.
    pub peers: PeerReport,
    /// Counts the bytes that its programs have moved, and their begins. While that grows on any node,
    /// background work yields.
    pub activity: u64,
    /// How many more tasks it would take now.
    pub tasks_wanted: u32,
    /// The numbers of the tasks that it has finished or given up since its last answered heartbeat.
    pub tasks_done: Vec<u64>,
    /// Counts the bytes of the extents whose shards its tasks have placed.
    #[serde(default)]
    pub repaired_bytes: u64,
    /// Its free flash, and what its large writes claim.
    #[serde(default)]
    pub flash_claims: FlashClaims,
}

/// The leader's answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeartbeatReply {
    /// False if that incarnation has certainly ended: the node must join again.
    pub alive: bool,
    /// A version that is committed.
    pub version: Version,
    /// The leader now knows all the pins of this heartbeat. If not, the next must name them all.
    pub knows_pins: bool,
    /// Garbage or tasks are waiting on reports, so send the next one soon.
    pub hurry: bool,
    /// The membership, if it is newer than the node's. To a node that has a lease, the leader sends
    /// only the members that have changed, and the node's client adds the others.
    pub membership: Option<Membership>,
    /// Shards that the node may delete. Best effort: nodes also ask.
    pub garbage: Vec<Garbage>,
    /// The nodes that are far slower than the others, and should be avoided.
    pub slow_nodes: BTreeMap<NodeId, Slowness>,
    /// The peers that the node should time, and report on.
    pub peers_to_time: Vec<NodeId>,
    /// The least of the nodes' [`Heartbeat::most_extent_bytes`], once all have said. No new extent
    /// may be larger.
    pub most_extent_bytes: Option<u64>,
    /// The memory that the directory has left until it is half full, for each node with a lease.
    pub spare_directory_bytes: u64,
    /// Tasks need not yield: no program is at work, some data has no loss to spare, or repair needs all
    /// that it can get to have its share.
    pub is_full_speed: bool,
    /// Background work, each with a number.
    pub tasks: Vec<(u64, Task)>,
    /// What its large writes may claim.
    #[serde(default)]
    pub flash_grant: FlashGrant,
}

/// Background work that the leader hands to a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the variants explain their fields")]
pub enum Task {
    /// Give these extents, which are of one series and on one set, a full set of holders that are `Up`, other than `vacate`. This is repair and drain.
    /// With `prefer` it is rebalancing: the shards go to that node as they are, or stay.
    Reprotect {
        extents: Vec<Extent>,
        scratch: bool,
        vacate: Option<NodeId>,
        /// Holders that are away but expected back, and keep their places.
        excused: Vec<NodeId>,
        prefer: Option<NodeId>,
    },
    /// Rewrite the written bytes of this window of an array as few extents.
    Compact { array: ArrayId, scratch: bool, bytes: Range<u64>, rewrite: Rewrite },
    /// Give these extents, which are of one series and on one set, exactly this layout, with each holder in a failure
    /// domain of its own. Take their shards off `vacate`, and place none on `shun`. This is spreading and widening.
    Recut { extents: Vec<Extent>, layout: Layout, vacate: Vec<NodeId>, shun: Vec<NodeId> },
}

impl Task {
    /// The stored size of the largest extent that it moves.
    pub fn extent_bytes(&self) -> u64 {
        let (Self::Reprotect { extents, .. } | Self::Recut { extents, .. }) = self else {
            return 0;
        };
        extents.iter().map(Extent::stored_len).max().unwrap_or(0)
    }
}

/// Which entries of a window's map a compaction rewrites.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rewrite {
    /// The runs. Tiles stay as they are: one with holes beside it would become many runs.
    Runs,
    /// The runs and the tiles, which leave no hole between them, as one run.
    All,
    /// Only the parts of tiles that lie in this extent, as tiles.
    TilesIn(ExtentId),
}

/// What a node's programs need of the leader, above all to be kept across a restart of its process.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProgramNeeds {
    /// Some are reading, or are about to. If the process exits, its versions are kept for a while.
    pub are_reading: bool,
    /// The process is stopping, and has left the next one views of writes that were not committed.
    pub have_uncommitted_writes: bool,
    /// The last process crashed, so this one learns its pins only as its programs return.
    pub are_awaited: bool,
    /// The batches of earlier incarnations whose openers have returned.
    pub adopted_batches: Vec<crate::TxnId>,
    /// The commits that wait for the directory's memory, each with the map entries in its later records.
    pub unsent_entries: Vec<(crate::TxnId, u64)>,
}
