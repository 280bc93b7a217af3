//! The bytes that a plan takes from tiles of the map, and how few reads can fetch them.
//!
//! A tile with its halo takes a few bytes from each of its neighbours in every row. The runs that
//! come from one extent lie close together there, so they are fetched together and then dealt out.

use std::ops::Range;
use std::sync::Arc;

use saltpan_proto::{BLOCK_BYTES, Grid, Selection, Source, Tile};

use crate::shards::location::Location;

/// Runs that lie closer than this are cheaper to fetch together, gap and all.
pub(super) const BRIDGED_GAP_BYTES: u64 = 32 << 10;

/// A tile of the map, cut down to the span and the box that are wanted, and to one extent.
#[derive(Clone)]
pub(crate) struct TilePart {
    pub tile: Tile,
    /// Absent for written zeros.
    pub location: Option<Arc<Location>>,
    /// Where its first byte lies in the extent.
    pub offset: u64,
    /// It is in an upper layer, and hides whatever else the map has for its bytes.
    pub is_on_top: bool,
}

/// Equal runs that go from an extent to a range, at equal distances in each.
#[derive(Clone, Copy)]
pub(super) struct Runs {
    offset: u64,
    packed: u64,
    len: u32,
    count: u32,
    offset_stride: u32,
    packed_stride: u32,
}

impl Runs {
    fn one(offset: u64, packed: u64, len: u64) -> Self {
        Self { offset, packed, len: len as u32, count: 1, offset_stride: 0, packed_stride: 0 }
    }

    /// Each one's offset in the extent, and its packed offsets.
    pub fn each(self) -> impl Iterator<Item = (u64, Range<u64>)> {
        (0..u64::from(self.count)).map(move |number| {
            let packed = self.packed + number * u64::from(self.packed_stride);
            (
                self.offset + number * u64::from(self.offset_stride),
                packed..packed + u64::from(self.len),
            )
        })
    }

    fn in_extent(self) -> Range<u64> {
        let last = self.offset + u64::from(self.count - 1) * u64::from(self.offset_stride);
        self.offset..last + u64::from(self.len)
    }

    /// The same runs, in groups that are each worth one fetch.
    fn fetchable(self) -> impl Iterator<Item = Self> {
        let is_dense = u64::from(self.offset_stride) <= u64::from(self.len) + BRIDGED_GAP_BYTES;
        let most = if is_dense { BLOCK_BYTES as u32 / self.offset_stride.max(1) } else { 1 }.max(1);
        (0..self.count).step_by(most as usize).map(move |first| Self {
            offset: self.offset + u64::from(first) * u64::from(self.offset_stride),
            packed: self.packed + u64::from(first) * u64::from(self.packed_stride),
            count: most.min(self.count - first),
            ..self
        })
    }
}

/// One fetch, and the runs in it, ascending.
pub(super) struct TileWindow {
    pub bytes: Range<u64>,
    pub runs: Vec<Runs>,
}

impl TilePart {
    /// The runs that are both the tile's and the selection's, ascending.
    pub(super) fn runs(&self, grid: &Grid, selection: &Selection) -> Vec<Runs> {
        let ((mask, own), distance) =
            (grid.selection(&self.tile), grid.distance_in_source(&self.tile));
        let first = self.offset;
        if grid.tile_of(selection, Source::Hole).is_some() {
            // A range without steps has all the bytes of its box.
            let packed = |offset| selection.packed_within(0..offset).end;
            let group = |(run, count, stride): (Range<u64>, u64, u64)| {
                let one =
                    Runs::one(first + distance(run.start), packed(run.start), run.end - run.start);
                let second = if count > 1 { run.start + stride } else { run.start };
                let offset_stride = (first + distance(second) - one.offset) as u32;
                let packed_stride = (packed(second) - one.packed) as u32;
                Runs { count: count as u32, offset_stride, packed_stride, ..one }
            };
            return mask.run_groups(own).map(group).collect();
        }
        let (mut runs, mut rest) = (Vec::new(), self.tile.span.clone());
        while let Some((_, own)) = mask.first_run_within(rest.clone())
            && let Some((packed, wanted)) = selection.first_run_within(own.start..rest.end)
        {
            rest.start = wanted.start;
            if wanted.start < own.end {
                rest.start = own.end.min(wanted.end);
                runs.push(Runs::one(
                    first + distance(wanted.start),
                    packed,
                    rest.start - wanted.start,
                ));
            }
        }
        runs
    }

    /// How many bytes are both the tile's and the selection's.
    pub(super) fn selected_bytes(&self, grid: &Grid, selection: &Selection) -> u64 {
        let runs = self.runs(grid, selection).into_iter();
        runs.map(|runs| u64::from(runs.len) * u64::from(runs.count)).sum()
    }

    pub(super) fn windows(&self, grid: &Grid, selection: &Selection) -> Vec<TileWindow> {
        let mut windows = Vec::<TileWindow>::new();
        for runs in self.runs(grid, selection).into_iter().flat_map(Runs::fetchable) {
            let bytes = runs.in_extent();
            match windows.last_mut() {
                Some(last)
                    if bytes.start - last.bytes.end <= BRIDGED_GAP_BYTES
                        && bytes.end - last.bytes.start <= BLOCK_BYTES =>
                {
                    last.bytes.end = bytes.end;
                    last.runs.push(runs);
                }
                _ => windows.push(TileWindow { bytes, runs: vec![runs] }),
            }
        }
        windows
    }
}

impl TileWindow {
    /// See [`Runs::each`].
    pub fn each_run(&self) -> impl Iterator<Item = (u64, Range<u64>)> {
        self.runs.iter().copied().flat_map(Runs::each)
    }
}
