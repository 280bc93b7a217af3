//! What a reader sees of an array: its map, under its overlay, under what a batch has staged for it.

use std::ops::Range;

use saltpan_proto::directory::{MapPage, PageMosaic};
use saltpan_proto::{ArrayId, Piece, Selection, Tile, Version};

use super::{Array, VersionedMap};
use crate::budget::StepBudget;
use crate::index::spans::length;

/// A page brings the descriptors of all a mosaic's series, so one with more is decoded for its reader.
const MAX_SERIES_OF_SENT_MOSAIC: usize = 16;

/// Each array comes with the start of the reader's epoch. Later changes to a map, within that epoch,
/// are those of a batch that is not yet visible.
pub(crate) struct MapAt<'a> {
    pub array: (&'a Array, Version),
    pub staged: Option<(&'a Array, Version)>,
}

/// The runs and the tiles of each layer, the lowest first.
type Layers = ([Vec<Piece>; 3], [Vec<Tile>; 3]);

impl MapAt<'_> {
    /// The array and the version by which nodes cache it. Equal names mean equal maps.
    pub fn name(&self) -> (ArrayId, Version) {
        let (top, from) = self.staged.unwrap_or(self.array);
        (top.id, from.max(self.array.1))
    }

    /// The lowest first, each with its array and version.
    pub fn layers(&self) -> impl Iterator<Item = ((ArrayId, &VersionedMap), Version)> {
        let (array, from) = self.array;
        let staged = self.staged.map(|(staging, from)| ((staging.id, &staging.map), from));
        array.layers().map(|map| ((array.id, map), from)).into_iter().chain(staged)
    }

    /// The start of `bytes`, which is not empty, without the descriptors of its series.
    pub fn page(&self, mut covers: Range<u64>, tiles_from: Option<u64>, as_of: Version) -> MapPage {
        let (mut runs, mut tiles): Layers = Default::default();
        for (((_, map), from), runs) in self.layers().zip(&mut runs) {
            (covers, *runs) = map.page(from, covers);
        }
        let mut more_tiles = None;
        for (((_, map), from), tiles) in self.layers().zip(&mut tiles) {
            let more;
            (*tiles, more) = map.tiles(from, &mut covers, tiles_from.unwrap_or(0));
            more_tiles = more_tiles.into_iter().chain(more).min();
        }
        let more_tiles = more_tiles.filter(|&it| it < covers.end);
        let may_lack_tiles = more_tiles.or(tiles_from).is_some();
        MapPage { more_tiles, ..self.assemble(covers, (runs, tiles), may_lack_tiles, as_of) }
    }

    /// A [boxed](MapPage::is_boxed) page for a `selection`, which is `range` as a tile. `None` if it
    /// has more runs in its span than a page takes, or if the budget runs out.
    pub fn boxed_page(
        &self,
        range: &Tile,
        selection: &Selection,
        as_of: Version,
        budget: &StepBudget,
    ) -> Option<MapPage> {
        let ((mut runs, mut tiles), mut mosaics): (Layers, Vec<_>) = Default::default();
        for (layer, ((_, map), from)) in Vec::from_iter(self.layers()).into_iter().enumerate().rev()
        {
            let (covers, mut pieces) = map.page(from, range.span.clone());
            (budget.try_spend(8 * pieces.len() as u64) && covers == range.span).then_some(())?;
            pieces.retain(|piece| selection.touches(piece.bytes.clone()));
            let in_runs =
                pieces.iter().map(|it| length(&selection.packed_within(it.bytes.clone())));
            let (grid, mut hidden_bytes) = (map.live.grid(), in_runs.sum::<u64>());
            runs[layer] = pieces;
            for (entry, part) in map.entries_meeting(from, range, budget) {
                hidden_bytes += grid.len(&part);
                match &entry.mosaic {
                    Some(mosaic) if mosaic.series.len() <= MAX_SERIES_OF_SENT_MOSAIC => {
                        budget.try_spend(entry.steps_to_open() / 16);
                        let corners = grid.corners(&grid.tight_bounds(&part));
                        let (layer, table) = (layer as u8, mosaic.table());
                        mosaics.push(PageMosaic { layer, corners, table });
                    }
                    _ => tiles[layer]
                        .extend(entry.members_meeting(grid, part, budget).map(|it| it.0)),
                }
            }
            // A reader fetches every layer, and a slab may hide parts of hundreds of tiles.
            if hidden_bytes == selection.len() {
                break;
            }
        }
        let page = self.assemble(range.span.clone(), (runs, tiles), !mosaics.is_empty(), as_of);
        (!budget.is_spent()).then_some(MapPage { is_boxed: true, mosaics, ..page })
    }

    /// An upper layer's runs are given as tiles wherever they `may_hide_tiles`.
    fn assemble(
        &self,
        covers: Range<u64>,
        (runs, mut tiles): Layers,
        mut may_hide_tiles: bool,
        as_of: Version,
    ) -> MapPage {
        let grid = self.array.0.map.live.grid().clone();
        let clipped =
            |runs: &[Piece]| Vec::from_iter(runs.iter().filter_map(|it| it.clip(&covers)));
        let mut pieces = clipped(&runs[0]);
        for layer in 1..runs.len() {
            may_hide_tiles |= !tiles[layer - 1].is_empty();
            if may_hide_tiles {
                tiles[layer].extend(clipped(&runs[layer]).iter().map(|it| grid.tile_of_run(it)));
            } else if !runs[layer].is_empty() {
                pieces = lay_over(&pieces, clipped(&runs[layer]), &covers);
            }
        }
        let ([tiles, overlay, staged], series) = (tiles, Vec::new());
        MapPage {
            covers,
            pieces,
            tiles,
            overlay,
            staged,
            more_tiles: None,
            as_of,
            grid,
            series,
            is_boxed: false,
            mosaics: Vec::new(),
        }
    }
}

/// The `pieces`, which lie within `covers`, and what shows there of those `below`.
fn lay_over(below: &[Piece], mut pieces: Vec<Piece>, covers: &Range<u64>) -> Vec<Piece> {
    let starts = [covers.start].into_iter().chain(pieces.iter().map(|piece| piece.bytes.end));
    let ends = pieces.iter().map(|piece| piece.bytes.start).chain([covers.end]);
    let showing = |gap: Range<u64>| {
        let first = below.partition_point(|piece| piece.bytes.end <= gap.start);
        below[first..].iter().map_while(move |piece| piece.clip(&gap))
    };
    let showing: Vec<_> = starts.zip(ends).flat_map(|(start, end)| showing(start..end)).collect();
    pieces.extend(showing);
    pieces.sort_unstable_by_key(|piece| piece.bytes.start);
    pieces
}
