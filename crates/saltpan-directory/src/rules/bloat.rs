//! Which windows to rewrite for their flash alone.
//!
//! Small tiles and appends are kept as copies, and later writes leave their extents up to half dead. An
//! array can so take four times the flash that it needs. That is left alone until its next sweep might not fit.

use std::ops::Range;

use itertools::Itertools;
use saltpan_proto::directory::Coding;
use saltpan_proto::{SeriesId, TOLERATED_LOSSES, User, Version};

use crate::Directory;
use crate::arrays::{Array, WINDOW_BYTES};
use crate::budget::{ANSWERING, StepBudget, TILE_STEPS};

/// A rewrite must free this much, and half as much as it writes.
const LEAST_WASTE_BYTES: u64 = 1 << 20;

/// What some bytes take on flash, and what they would take once rewritten.
#[derive(Default)]
struct Flash {
    now_bytes: u64,
    least_bytes: u64,
}

/// Judges windows, for nodes that would cut a rewritten one into so many data shards.
#[derive(Clone, Copy)]
pub(crate) struct Bloat<'a> {
    directory: &'a Directory,
    data_shards: u64,
}

impl Directory {
    /// `None` while the pool has ample flash.
    pub(crate) fn bloat(&self, coding: Coding) -> Option<Bloat<'_>> {
        self.shares().is_flash_filling().then(|| {
            // A stripe has one shard in each failure domain, however many nodes that has.
            let domains = self.nodes.up().map(|(node, _)| self.series.liveness().domain_of(node));
            let (most, spare) = (coding.data_shards_for(WINDOW_BYTES), TOLERATED_LOSSES);
            let width = domains.unique().take(usize::from(most) + usize::from(spare)).count();
            let data_shards = (width as u64).saturating_sub(spare.into()).max(1);
            Bloat { directory: self, data_shards }
        })
    }
}

impl Bloat<'_> {
    /// Whether a sweep in three copies would leave little flash free, and nothing lasting would keep
    /// what a rewrite replaces.
    pub fn is_cramped(self, array: &Array) -> bool {
        array.target.is_none()
            && !array.has_overlay()
            && array.snapshots.is_empty()
            && array.shared_bytes() == 0
            && array.map.live.bytes().saturating_mul(8) > self.directory.shares().free_flash_bytes()
            && self.directory.arrays.holds.open_on(array).next().is_none()
    }

    /// The bytes of a window, if rewriting them as one run is worth it and none is newer than `quiet`.
    pub fn window(
        self,
        array: &Array,
        number: u64,
        quiet: Version,
        budget: &StepBudget,
    ) -> Option<Range<u64>> {
        let window = number * WINDOW_BYTES..array.spec.bytes().min((number + 1) * WINDOW_BYTES);
        // Its fragments are to be rewritten in any case, and would take long to add up.
        let is_due = match array.map.live.fragmented_window(number) {
            Some(fragments) => fragments.touched <= quiet,
            None => self.is_bloated(array, &window, quiet, budget),
        };
        (is_due && array.map.live.can_be_one_run(&window, budget)).then_some(window)
    }

    fn is_bloated(
        self,
        array: &Array,
        window: &Range<u64>,
        quiet: Version,
        budget: &StepBudget,
    ) -> bool {
        let live = &array.map.live;
        let runs = live.within(window.clone()).take_while(|_| budget.try_spend(4));
        let runs = runs
            .map(|it| (Some(it.series), it.len, it.born, it.written, it.len >= WINDOW_BYTES / 4));
        let tiles = live.members_within(window, budget).into_iter();
        let tiles = tiles.take_while(|_| budget.try_spend(TILE_STEPS)).map(|(it, part)| {
            (part.source.series(), live.grid().len(&part), it.born, it.written, false)
        });
        let mut all = Flash::default();
        for (series, len, born, written, is_long_run) in runs.chain(tiles) {
            if written > quiet {
                return false;
            }
            let Flash { now_bytes, least_bytes } =
                series.and_then(|id| self.flash_of(id, len, born != written)).unwrap_or_default();
            // Its rewrite would leave the rest of its extent in need of one, and so on through the array.
            all.now_bytes += if is_long_run { least_bytes } else { now_bytes };
            all.least_bytes += least_bytes;
        }
        all.now_bytes >= all.least_bytes + LEAST_WASTE_BYTES.max(all.least_bytes / 2)
    }

    /// Compaction has cut what it made as widely as it could, so that it comes to an end.
    fn flash_of(self, id: SeriesId, len: u64, is_compacted: bool) -> Option<Flash> {
        let record = self.directory.series.get(id)?;
        let own_bytes = self.directory.series.flash_bytes(id, len);
        let layout = record.series.sets().iter().map(|it| it.layout).max_by_key(|it| it.data)?;
        let (data, spare) = (u64::from(layout.data), u64::from(layout.spare));
        if record.uses.len() > 1 {
            return Some(Flash { now_bytes: own_bytes, least_bytes: own_bytes });
        }
        let widest = if is_compacted { data } else { data.max(self.data_shards) };
        // An extent that is mostly dead is rewritten anyway.
        let held_percent = (record.plain_bytes * 100 / record.live_bytes.max(1)).clamp(100, 200);
        Some(Flash {
            now_bytes: own_bytes * held_percent / 100,
            least_bytes: own_bytes * data * (widest + spare) / ((data + spare) * widest),
        })
    }

    /// How many windows there are from the first such one to the end of its array, among the arrays that
    /// `user` may write. Zero if a bounded search finds none.
    pub fn left_for(self, user: &User) -> u64 {
        let (budget, now) = (&StepBudget::full(ANSWERING), self.directory.version());
        let arrays =
            self.directory.arrays.all_from(<_>::default()).take_while(|_| budget.try_spend(64));
        let mut cramped = arrays.filter(|it| it.may_write(user) && self.is_cramped(it));
        let left = |array: &Array| {
            let mut numbers = (0..window_count(array)).take_while(|_| budget.try_spend(64));
            let first = numbers.find(|&it| self.window(array, it, now, budget).is_some())?;
            Some(window_count(array) - first)
        };
        cramped.find_map(left).unwrap_or(0)
    }
}

pub(crate) fn window_count(array: &Array) -> u64 {
    array.spec.bytes().div_ceil(WINDOW_BYTES)
}
