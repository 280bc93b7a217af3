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

/// A tile of the map, cut down to the span and the box that are wanted.
#[derive(Clone)]
pub(crate) struct TilePart {
    pub tile: Tile,
    /// Absent for written zeros.
    pub location: Option<Arc<Location>>,
    /// A batch has staged it, and it hides whatever else the map has for its bytes.
    pub is_on_top: bool,
}

/// Bytes that go from an extent to a range.
#[derive(Clone, Copy)]
pub(super) struct Run {
    pub offset: u64,
    pub packed: u64,
    pub len: u32,
}

/// One fetch, and the runs in it, ascending.
pub(super) struct TileWindow {
    pub bytes: Range<u64>,
    pub runs: Vec<Run>,
}

impl TilePart {
    /// The runs that are both the tile's and the selection's, ascending.
    pub(super) fn runs<'a>(
        &self,
        grid: &Grid,
        selection: &'a Selection,
    ) -> impl Iterator<Item = Run> + use<'a> {
        let ((mask, _), distance) =
            (grid.selection(&self.tile), grid.distance_in_source(&self.tile));
        let first = if let Source::Extent { offset, .. } = self.tile.source { offset } else { 0 };
        let mut rest = self.tile.span.clone();
        std::iter::from_fn(move || {
            loop {
                let (_, own) = mask.first_run_within(rest.clone())?;
                let (packed, wanted) = selection.first_run_within(own.start..rest.end)?;
                if wanted.start < own.end {
                    rest.start = own.end.min(wanted.end);
                    let len = (rest.start - wanted.start) as u32;
                    return Some(Run { offset: first + distance(wanted.start), packed, len });
                }
                rest.start = wanted.start;
            }
        })
    }

    pub(super) fn windows(&self, grid: &Grid, selection: &Selection) -> Vec<TileWindow> {
        let mut windows = Vec::<TileWindow>::new();
        for run in self.runs(grid, selection) {
            let bytes = run.offset..run.offset + u64::from(run.len);
            match windows.last_mut() {
                Some(last)
                    if bytes.start - last.bytes.end <= BRIDGED_GAP_BYTES
                        && bytes.end - last.bytes.start <= BLOCK_BYTES =>
                {
                    last.bytes.end = bytes.end;
                    last.runs.push(run);
                }
                _ => windows.push(TileWindow { bytes, runs: vec![run] }),
            }
        }
        windows
    }
}
