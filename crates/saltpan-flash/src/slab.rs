//! One slab: its name, its size, which of its pages are free, and what waits to be written.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use saltpan_proto::{PAGE_BYTES, PoolId};
use saltpan_runtime::File;
use tokio::sync::oneshot;

use crate::drives::DriveId;
use crate::error::Result;
use crate::free_list::FreeList;
use crate::table::{TABLE_PAGES, Table};

pub const PAGES_PER_MIB: u32 = (1 << 20) / PAGE_BYTES as u32;
const MAX_SMALL_SHARD_BYTES: usize = 64 << 10;

/// Small and bulk shards have slabs of their own, so that a small put never waits for a bulk put's
/// sync, and small shards never splinter the long runs that bulk needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    Small,
    Bulk,
}

impl Class {
    pub const ALL: [Self; 2] = [Self::Small, Self::Bulk];

    pub fn of(shard_bytes: usize) -> Self {
        if shard_bytes <= MAX_SMALL_SHARD_BYTES { Self::Small } else { Self::Bulk }
    }
}

/// The slabs of one class on one drive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SlabSet {
    pub drive: DriveId,
    pub class: Class,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SlabId {
    pub set: SlabSet,
    pub number: u16,
}

impl SlabId {
    pub fn parse(drive: DriveId, file: &str) -> Option<Self> {
        let number = file.strip_suffix(".slab")?.split_once('-')?.1.parse().ok()?;
        let ids = Class::ALL.map(|class| Self { set: SlabSet { drive, class }, number });
        ids.into_iter().find(|id| id.to_string() == file)
    }

    /// The pages that may hold shards. The first slabs are short, so that a small pool's files come
    /// and go whole; later ones are long, so that a full node needs few descriptors.
    pub fn data_pages(self) -> Range<u32> {
        let mib = if self.number < 64 { 128 } else { 2048 };
        TABLE_PAGES..TABLE_PAGES + mib * PAGES_PER_MIB
    }
}

/// The name of its file.
impl fmt::Display for SlabId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let class = match self.set.class {
            Class::Small => "small",
            Class::Bulk => "bulk",
        };
        write!(f, "{class}-{:05}.slab", self.number)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SlotId {
    pub slab: SlabId,
    pub slot: u16,
}

/// What a slab's next flush has to do, besides writing the table's dirty pages.
#[derive(Default)]
pub struct FlushWork {
    /// Small shards, each with its offset.
    pub shards: Vec<(u64, Vec<Bytes>)>,
    /// Slots that are held until the flush has been synced.
    pub cleared: Vec<u16>,
    pub waiters: Vec<oneshot::Sender<Result<()>>>,
    pub wants_sync: bool,
    /// The size of the bulk shards that are written already, and wait for it.
    pub bulk_bytes: usize,
}

pub struct Slab {
    pub file: Arc<dyn File>,
    pub table: Table,
    /// Free pages that have flash behind them. Shards go only here.
    pub warm: FreeList,
    /// Free pages that are holes in the file, or beyond its end.
    pub cold: FreeList,
    /// Pages found free at start-up, which may be either.
    pub inherited: FreeList,
    /// What the next flush will write.
    pub work: FlushWork,
    pub is_flushing: bool,
    /// Bulk shards on their way to the file.
    pub writes_under_way: usize,
    /// Dropped to tell a flush that waits for those to start.
    pub gathering: Option<oneshot::Sender<()>>,
    /// Whether the file's name is known to be durable.
    pub is_linked: bool,
    pub failed_flushes: u64,
    /// Its file was deleted, replaced or truncated, or its drive has failed. It is only read, and closed once it is empty.
    pub is_lost: bool,
    /// It is lost only because its drive has failed, so it may be taken back if that works again.
    pub may_return: bool,
}

impl Slab {
    /// A slab with no page in any list yet.
    pub fn new(file: Arc<dyn File>, pool: PoolId) -> Self {
        Self {
            file,
            table: Table::new(pool),
            warm: FreeList::default(),
            cold: FreeList::default(),
            inherited: FreeList::default(),
            work: FlushWork::default(),
            is_flushing: false,
            writes_under_way: 0,
            gathering: None,
            is_linked: false,
            failed_flushes: 0,
            is_lost: false,
            may_return: false,
        }
    }

    pub fn has_flush_to_come(&self) -> bool {
        self.writes_under_way > 0 || self.is_flushing
    }
}

pub fn bytes_of(pages: &Range<u32>) -> Range<u64> {
    u64::from(pages.start) * PAGE_BYTES..u64::from(pages.end) * PAGE_BYTES
}
