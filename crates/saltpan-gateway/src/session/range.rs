//! One declared range of an open transaction, as the cache sees it.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use saltpan_memory::{Direction, Place, Purpose, TrackId};
use saltpan_proto::local::{BlockGrid, Hints, MAX_RUNS_OF_CALL};
use saltpan_proto::{BLOCK_BYTES, Error, Opened, Result};

use super::turns::Turns;
use crate::blocks::Blocks;

/// A range of fewer blocks is a small read, not a sweep.
const MIN_SWEPT_BLOCKS: u64 = 3;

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
    pub turns: Arc<Turns>,
    hints: Hints,
    /// The same whenever this user declares these bytes this way, so that sweeps are recognised
    /// across transactions.
    identity: u64,
    /// Where its first block lies, if its blocks are on the array's own grid.
    first_place: Option<Place>,
    array_bytes: u64,
    /// By [`Direction`], opened on first use. None once the transaction has ended.
    tracks: Mutex<Option<[Option<TrackId>; 2]>>,
}

impl OpenRange {
    pub fn new(uid: u32, opened: &Opened, usage: RangeUse) -> Self {
        let RangeUse { hints, writable, placed } = usage;
        let Opened { array, selection, .. } = opened;
        let mut hasher = DefaultHasher::new();
        (uid, array.id, selection, writable).hash(&mut hasher);
        let block = selection.span().start / BLOCK_BYTES;
        let on_grid = placed && selection.is_contiguous();
        Self {
            grid: BlockGrid::of(selection),
            writable,
            turns: Arc::default(),
            hints,
            identity: hasher.finish(),
            first_place: on_grid.then_some(Place { uid, array: array.id, block }),
            array_bytes: array.spec.bytes(),
            tracks: Mutex::new(Some([None; 2])),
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
        Err(Error::BadIndex(format!("bytes {packed:?} are not in one block of a range of {len}")))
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
        Err(Error::BadIndex(format!(
            "up to {MAX_RUNS_OF_CALL} runs must be in order, and fit a slot"
        )))
    }

    /// The block of each run.
    pub fn blocks_of(&self, runs: &[Range<u64>]) -> Vec<u64> {
        runs.iter().map(|run| self.grid.locate(run.start).0).collect()
    }

    pub fn place(&self, block: u64) -> Option<Place> {
        self.first_place.map(|first| Place { block: first.block + block, ..first })
    }

    /// Whether these bytes of a slot are all that the array has at `place`.
    pub fn fills(&self, place: &Place, in_slot: &Range<u64>) -> bool {
        let rest = self.array_bytes.saturating_sub(place.block * BLOCK_BYTES);
        *in_slot == (0..rest.min(BLOCK_BYTES))
    }

    /// Tells the cache that the program has reached a block.
    pub fn visit(&self, blocks: &Blocks, direction: Direction, block: u64, key: u128) -> Purpose {
        match self.track(blocks, direction) {
            Some(track) => blocks.policy(|cache, now| cache.visit(now, track, block, key)),
            None => Purpose::Loose,
        }
    }

    /// None if there is no order to learn.
    pub fn track(&self, blocks: &Blocks, direction: Direction) -> Option<TrackId> {
        let count = self.grid.blocks();
        if self.hints.random || count < MIN_SWEPT_BLOCKS {
            return None;
        }
        let mut tracks = self.tracks.lock();
        let track = &mut tracks.as_mut()?[direction as usize];
        if track.is_none() {
            *track = blocks.policy(|cache, now| {
                cache.open_track(now, self.identity, direction, count, self.hints.sweeps)
            });
        }
        *track
    }

    /// The track of its reads, if there were any.
    pub fn reading_track(&self) -> Option<TrackId> {
        self.tracks.lock().as_ref()?[Direction::Reading as usize]
    }

    /// Its transaction has ended. Unless it `committed`, nobody will read what it wrote.
    pub fn close(&self, blocks: &Blocks, committed: bool) {
        let tracks = self.tracks.lock().take();
        for track in tracks.into_iter().flatten().flatten() {
            blocks.policy(|cache, now| match self.writable && !committed {
                true => cache.discard_track(track),
                false => cache.close_track(now, track),
            });
        }
    }
}
