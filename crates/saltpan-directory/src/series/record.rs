//! What the directory keeps about one series, and which descriptors it will not keep.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use saltpan_proto::{ArrayId, Error, Extent, ExtentRef, Result, Series, Version};
use serde::{Deserialize, Serialize};

use super::refcounts::Refcounts;
use super::sharing::{Origin, Sharing};
use crate::budget::SERIES_STEPS;

/// Fewer dead bytes than this are not worth rewriting an extent for.
const MIN_WASTE_BYTES: u64 = 64 << 10;
/// One repair takes extents from one aligned window of this many, so that many nodes can share a series.
const STEP_EXTENTS: u32 = 64;

/// Bytes that no version maps, in extents that are still kept.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct DeadBytes {
    /// Compaction cannot move an old version, of which one byte may keep a whole extent.
    pub immovable: u64,
    /// In series of which no old version is kept.
    pub movable: u64,
}

impl DeadBytes {
    pub fn total(self) -> u64 {
        self.immovable + self.movable
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Record {
    pub series: Arc<Series>,
    /// Only scratch arrays use it.
    pub scratch: bool,
    /// Who pays for its dead bytes: the owner of the array that it was written for, or of a clone.
    pub owner: u32,
    /// For each array that it was written for, and each clone, a span that holds all the bytes mapped to it.
    pub uses: Vec<(ArrayId, Range<u64>)>,
    pub born: Version,
    /// When bytes of it were last overwritten.
    pub touched: Version,
    /// When an extent was last given new holders.
    pub moved: Version,
    /// How many of its bytes the newest versions map.
    pub live_bytes: u64,
    /// What any kept version maps. An extent is freed when the last of its bytes is released.
    pub kept: Refcounts,
    /// The extents that are mostly dead, each with when it last lost bytes.
    pub wasteful: BTreeMap<u32, Version>,
    /// The size of the extents that have not been freed, and of all their shards.
    pub plain_bytes: u64,
    pub flash_bytes: u64,
    /// Present while clones map it.
    #[serde(default)]
    pub sharing: Option<Box<Sharing>>,
}

impl Record {
    pub(super) fn new(series: Series, scratch: bool, owner: u32, version: Version) -> Self {
        let mut record = Self {
            series: series.into(),
            scratch,
            owner,
            uses: Vec::with_capacity(1),
            born: version,
            touched: version,
            moved: version,
            live_bytes: 0,
            kept: Refcounts::default(),
            wasteful: BTreeMap::new(),
            plain_bytes: 0,
            flash_bytes: 0,
            sharing: None,
        };
        record.measure();
        record
    }

    pub fn clone_count(&self) -> usize {
        self.sharing.as_ref().map_or(0, |it| it.clones().len())
    }

    /// Whether it was written for this array.
    pub(super) fn is_original(&self, array: ArrayId) -> bool {
        self.sharing.as_ref().is_none_or(|it| it.get(array).is_none())
            && self.uses.iter().any(|it| it.0 == array)
    }

    /// How many of its bytes the newest versions of such arrays map.
    pub(super) fn original_bytes(&self) -> u64 {
        self.live_bytes - self.sharing.as_ref().map_or(0, |it| it.live_bytes())
    }

    /// At least as many of its bytes as the newest version of one of its `uses` maps.
    pub fn live_bytes_of(&self, array: ArrayId) -> u64 {
        let clone = self.sharing.as_ref().and_then(|it| it.get(array));
        clone.map_or_else(|| self.original_bytes(), |it| it.live_bytes)
    }

    /// How many others are still on flash.
    pub(super) fn unclaimed_bytes(&self) -> u64 {
        self.plain_bytes.saturating_sub(self.original_bytes())
    }

    pub fn steps_to_settle(&self) -> u64 {
        SERIES_STEPS / 2 + self.uses.len() as u64
    }

    /// What a clone's owner would pay besides, if the clone mapped `len` more bytes.
    pub fn cost_of_clone(
        &self,
        (array, origin): (ArrayId, Origin),
        len: u64,
        owner_of: impl Fn(ArrayId) -> u32,
    ) -> u64 {
        if self.series.id.is_external() {
            return 0;
        } else if self.is_original(array) {
            return len;
        }
        let mut sharing = self.sharing.as_deref().cloned().unwrap_or(Sharing::new(self.owner));
        let mut freed_bytes = 0;
        sharing.settle(self.unclaimed_bytes(), &owner_of, |_, _| ());
        sharing.add(array, origin, Version(u64::MAX));
        sharing.refer(array, len);
        sharing.settle(self.unclaimed_bytes(), &owner_of, |changed, change| {
            freed_bytes += if owner_of(changed) == owner_of(array) { change } else { 0 };
        });
        len.saturating_add_signed(-freed_bytes)
    }

    pub(super) fn measure(&mut self) {
        (self.plain_bytes, self.flash_bytes) = (0, 0);
        for extent in self.series.extents() {
            self.plain_bytes += extent.plain_len();
            self.flash_bytes += extent.shard_bytes() * extent.set.holders.len() as u64;
        }
    }

    /// Looks again at the extents at these offsets, whose counts have changed.
    pub(super) fn review_waste(&mut self, offsets: &Range<u64>, now: Version) {
        let Self { series, kept, wasteful, .. } = self;
        // What is overwritten of an external extent wastes no flash.
        if kept.is_uniform(series) || series.id.is_external() {
            return wasteful.clear();
        }
        for number in series.numbers_of(offsets) {
            let (kept_bytes, len) = (kept.of(series, number), series.bytes_of(number).count());
            let dead_bytes = (len as u64).saturating_sub(kept_bytes);
            if kept_bytes > 0 && dead_bytes > kept_bytes.max(MIN_WASTE_BYTES) {
                wasteful.insert(number, now);
            } else {
                wasteful.remove(&number);
            }
        }
    }

    /// Whether an extent has been mostly dead since `quiet`. While an old version of the series is
    /// kept, a rewrite might free nothing.
    pub fn is_worth_rewriting(&self, number: u32, quiet: Version) -> bool {
        self.live_bytes == self.kept.total()
            && self.wasteful.get(&number).is_some_and(|&it| it <= quiet)
    }

    /// Whether an eighth of an extent is dead, and its series has lost no bytes since `quiet`.
    pub fn is_worth_trimming(&self, number: u32, quiet: Version) -> bool {
        let Some(extent) = self.series.get(number) else { return false };
        let dead_bytes = extent.plain_len().saturating_sub(self.kept.of(&self.series, number));
        self.slack_bytes() > 0
            && self.touched <= quiet
            && dead_bytes > (extent.plain_len() / 8).max(MIN_WASTE_BYTES)
    }

    /// All its dead bytes, if compaction could free them and they are not too few for that.
    pub(super) fn slack_bytes(&self) -> u64 {
        let bytes = self.plain_bytes.saturating_sub(self.live_bytes);
        let is_movable = self.live_bytes > 0 && self.live_bytes == self.kept.total();
        if is_movable && bytes > MIN_WASTE_BYTES && !self.series.id.is_external() {
            bytes
        } else {
            0
        }
    }

    /// Compaction keeps a series about half full, so only the dead bytes beyond that count.
    pub(super) fn dead_bytes(&self) -> DeadBytes {
        let kept_bytes = self.kept.total();
        let bytes = self.plain_bytes.saturating_sub(2 * kept_bytes);
        match kept_bytes {
            0 => DeadBytes::default(),
            // No map counts its tables, which are mostly three copies, so its owner pays for them here.
            _ if self.series.id.is_external() => {
                DeadBytes { immovable: self.flash_bytes / 3, movable: 0 }
            }
            _ if kept_bytes == self.live_bytes => DeadBytes { immovable: 0, movable: bytes },
            _ => DeadBytes { immovable: bytes, movable: 0 },
        }
    }

    /// Extents with equal keys make up a *step*: they need the same repair, and get it together.
    pub fn step_key(extent: &ExtentRef) -> (u32, usize) {
        (extent.number / STEP_EXTENTS, extent.set_number)
    }

    /// An extent and the later ones of its step.
    pub fn step_from(&self, number: u32) -> impl Iterator<Item = Extent> {
        let key_of = |number| self.series.get(number).map(|extent| Self::step_key(&extent));
        let (key, window_end) = (key_of(number), (number + 1).next_multiple_of(STEP_EXTENTS));
        let alike = (number..window_end).filter(move |&number| key_of(number) == key);
        alike.filter_map(|number| self.series.descriptor(number))
    }
}

/// The refusal of a command that no sound node would send.
pub(crate) fn malformed(problem: &str) -> Error {
    Error::refused(format!("its record is malformed: {problem}; this is a bug, please report it"))
}

/// Turns down a descriptor that no series may have.
pub(crate) fn check_shape(series: &Series) -> Result<()> {
    let sets = series.sets();
    if series.count() > Series::MAX_EXTENTS
        || !(1..=series.count() as usize).contains(&sets.len())
        || series.bytes() > u64::from(series.count()) << 32
        || !series.extents().all(|extent| extent.has_possible_size())
        || sets.iter().any(|set| set.layout.data == 0 || set.layout.width() != set.holders.len())
        || sets.iter().any(|set| set.holders.len() > usize::from(u8::MAX))
    {
        Err(malformed("an extent's size or layout is impossible"))
    } else if sets.iter().any(|set| set.nodes().sorted().tuple_windows().any(|(a, b)| a == b)) {
        Err(malformed("two shards of an extent are on one node"))
    } else {
        Ok(())
    }
}
