//! One declared range of an open transaction, as the cache sees it.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use parking_lot::Mutex;
use saltpan_memory::{Access, BlockAddress, Direction, Position, ScanId};
use saltpan_proto::local::{BlockGrid, Hints, MAX_RUNS_OF_CALL};
use saltpan_proto::{BLOCK_BYTES, Error, Opened, Result};

use super::write_order::WriteOrder;
use crate::block_cache::BlockCache;
use crate::readers::Reader;

/// A range of fewer blocks is a row or a field of a larger array, and its accesses count as random.
const MIN_SWEPT_BLOCKS: u64 = 8;

/// What the program declared that it would do with a range.
#[derive(Clone, Copy)]
pub(super) struct RangeUse {
    pub hints: Hints,
    pub writable: bool,
    /// False for appends and temporaries, whose bytes have no place in an array yet.
    pub placed: bool,
}

pub(super) struct OpenRange {
    pub grid: BlockGrid,
    pub writable: bool,
    pub write_order: Arc<WriteOrder>,
    /// The id of the last call that stores to it, or 0.
    pub last_store: AtomicU64,
    hints: Hints,
    /// The same whenever this user declares these bytes this way, so that sweeps are recognised
    /// across transactions.
    identity: u64,
    /// Where its first block lies, if its blocks are on the array's own grid.
    first_address: Option<BlockAddress>,
    array_bytes: u64,
    /// By [`Direction`], opened on first use. None once the transaction has ended.
    scans: Mutex<Option<[Option<ScanId>; 2]>>,
    _reader: Option<Reader>,
}

impl OpenRange {
    pub fn new(blocks: &BlockCache, uid: u32, opened: &Opened, usage: RangeUse) -> Self {
        let RangeUse { hints, writable, placed } = usage;
        let Opened { array, selection, .. } = opened;
        let mut hasher = DefaultHasher::new();
        (uid, array.id, selection, writable).hash(&mut hasher);
        let block = selection.span().start / BLOCK_BYTES;
        let on_grid = placed && selection.is_contiguous();
        Self {
            grid: BlockGrid::of(selection),
            writable,
            write_order: Arc::default(),
            last_store: AtomicU64::new(0),
            hints,
            identity: hasher.finish(),
            first_address: on_grid.then_some(BlockAddress { uid, array: array.id, block }),
            array_bytes: array.spec.bytes(),
            _reader: (!writable).then(|| blocks.readers.add(array.id)),
            scans: Mutex::new(Some([None; 2])),
        }
    }

    /// The one block that holds these packed bytes, and their place in its slot.
    pub fn locate(&self, packed: &Range<u64>) -> Result<(u64, Range<u64>)> {
        if packed.start < packed.end && packed.end <= self.grid.len {
            let (block, lead) = self.grid.locate(packed.start);
            if packed.end <= self.grid.packed(block).end {
                return Ok((block, lead..lead + (packed.end - packed.start)));
            }
        }
        let len = self.grid.len;
        Err(Error::bad_index(format!("bytes {packed:?} are not in one block of a range of {len}")))
    }

    /// How many bytes the runs of a `Gather` or a `Scatter` have, if they keep its rules.
    pub fn measure(&self, runs: &[Range<u64>]) -> Result<u64> {
        let in_order = runs.is_sorted_by(|a, b| a.end <= b.start);
        if runs.len() <= MAX_RUNS_OF_CALL && in_order {
            let lens = runs.iter().map(|run| self.locate(run).map(|_| run.end - run.start));
            let bytes = lens.sum::<Result<u64>>()?;
            if bytes <= BLOCK_BYTES {
                return Ok(bytes);
            }
        }
        Err(Error::bad_index(format!(
            "up to {MAX_RUNS_OF_CALL} runs must be in order, and fit a slot"
        )))
    }

    /// The block of each run.
    pub fn blocks_of(&self, runs: &[Range<u64>]) -> Vec<u64> {
        runs.iter().map(|run| self.grid.locate(run.start).0).collect()
    }

    pub fn place(&self, block: u64) -> Option<BlockAddress> {
        self.first_address.map(|first| BlockAddress { block: first.block + block, ..first })
    }

    /// Where a block lies among those that programs will map beside it.
    pub fn position(&self, block: u64) -> Position {
        let Some(place) = self.place(block) else {
            return Position { sequence: self.identity, block, will_stay: true };
        };
        let mut hasher = DefaultHasher::new();
        place.array.hash(&mut hasher);
        Position { sequence: hasher.finish(), block: place.block, will_stay: true }
    }

    /// Whether these bytes of a slot are all that the array has at `place`.
    pub fn fills(&self, place: &BlockAddress, in_slot: &Range<u64>) -> bool {
        let rest = self.array_bytes.saturating_sub(place.block * BLOCK_BYTES);
        *in_slot == (0..rest.min(BLOCK_BYTES))
    }

    /// Tells the cache that the program has reached a block.
    pub fn visit(
        &self,
        blocks: &BlockCache,
        direction: Direction,
        block: u64,
        key: u128,
    ) -> Access {
        match self.scan(blocks, direction) {
            Some(scan) => blocks.policy(|cache, now| cache.visit(now, scan, block, key)),
            None => Access::Random,
        }
    }

    /// None if there is no order to learn.
    pub fn scan(&self, blocks: &BlockCache, direction: Direction) -> Option<ScanId> {
        let count = self.grid.blocks();
        if self.hints.random || count < MIN_SWEPT_BLOCKS {
            return None;
        }
        let mut scans = self.scans.lock();
        let scan = &mut scans.as_mut()?[direction as usize];
        if scan.is_none() {
            let is_in_place = direction == Direction::Writing
                && self.first_address.is_some_and(|it| blocks.readers.has_any(it.array));
            *scan = blocks.policy(|cache, now| {
                let scan =
                    cache.open_scan(now, self.identity, direction, count, self.hints.sweeps)?;
                if is_in_place {
                    cache.write_in_place(scan);
                }
                Some(scan)
            });
        }
        *scan
    }

    /// The scan of its reads, if there were any.
    pub fn reading_scan(&self) -> Option<ScanId> {
        self.scans.lock().as_ref()?[Direction::Reading as usize]
    }

    /// Its transaction has ended. Unless it `committed`, nobody will read what it wrote.
    pub fn close(&self, blocks: &BlockCache, committed: bool) {
        let scans = self.scans.lock().take();
        for scan in scans.into_iter().flatten().flatten() {
            blocks.policy(|cache, now| match self.writable && !committed {
                true => cache.discard_scan(scan),
                false => cache.close_scan(now, scan),
            });
        }
    }
}
