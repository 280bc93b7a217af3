//! How many bytes of each extent of a series the maps refer to.
//!
//! Bytes are counted, not entries, so that cutting an entry in two changes nothing here.

use std::ops::Range;

use saltpan_proto::{Grid, Series, SeriesId, Source, Tile};
use serde::{Deserialize, Serialize};

use crate::index::spans::{intersection, length};

/// The bytes of a series that one entry of a map refers to.
pub(crate) struct Reference<'a> {
    pub series: SeriesId,
    /// From the first of them to just past the last.
    pub offsets: Range<u64>,
    pub len: u64,
    /// Says which they are, if they are not all of `offsets`.
    tile: Option<(&'a Grid, &'a Tile)>,
}

impl<'a> Reference<'a> {
    pub fn run(series: SeriesId, offset: u64, len: u64) -> Self {
        Self { series, offsets: offset..offset + len, len, tile: None }
    }

    pub fn tile(grid: &'a Grid, tile: &'a Tile) -> Self {
        let (series, offset) = match tile.source {
            Source::Series { id, offset } => (id, offset),
            Source::Hole => (SeriesId::ZEROS, 0),
        };
        let (len, offsets) = (grid.len(tile), offset..offset + grid.source_len(tile));
        Self { series, len, tile: (len != length(&offsets)).then_some((grid, tile)), offsets }
    }

    /// Bytes in an archive's files count against no quota.
    pub fn charged_bytes(&self) -> u64 {
        if self.series.is_external() { 0 } else { self.len }
    }

    /// Its bytes in each extent, by number.
    pub(super) fn by_extent(&self, series: &Series) -> impl Iterator<Item = (u32, u64)> {
        let rank = self.tile.map(|(grid, tile)| grid.rank_in_source(tile));
        let mut before = 0;
        series.numbers_of(&self.offsets).map(move |number| {
            let end =
                intersection(&series.bytes_of(number), &self.offsets).end - self.offsets.start;
            let so_far = rank.as_ref().map_or(end, |rank| rank(end));
            (number, so_far - std::mem::replace(&mut before, so_far))
        })
    }
}

/// A sweep refers to a series whole and later gives it up whole, which takes no work for each extent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Refcounts {
    total: u64,
    /// References to all of the series.
    whole: i64,
    /// The other bytes of each extent. Empty until there are any.
    partial: Vec<i64>,
}

impl Refcounts {
    pub fn total(&self) -> u64 {
        self.total
    }

    pub fn of(&self, series: &Series, number: u32) -> u64 {
        if series.count() == 1 {
            return self.total;
        }
        let partial = self.partial.get(number as usize).copied().unwrap_or(0);
        (self.whole * length(&series.bytes_of(number)) as i64 + partial) as u64
    }

    /// Whether every extent is known to be referred to alike.
    pub(super) fn is_uniform(&self, series: &Series) -> bool {
        self.partial.is_empty() && series.count() > 1
    }

    /// Counts a reference once more, or once less if `sign` is -1. Says for how many extents.
    pub(super) fn add(&mut self, series: &Series, reference: &Reference, sign: i64) -> u64 {
        self.total = self.total.wrapping_add_signed(sign * reference.len as i64);
        if self.total == 0 {
            *self = Self::default();
        } else if reference.len == series.bytes() {
            self.whole += sign;
        } else if series.count() > 1 {
            self.partial.resize(series.count() as usize, 0);
            let count = |(number, len)| self.partial[number as usize] += sign * len as i64;
            return reference.by_extent(series).map(count).count() as u64;
        }
        0
    }
}
