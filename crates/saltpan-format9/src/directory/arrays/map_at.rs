//! What a reader sees of an array: its map, under its overlay, under what a batch has staged for it.

use std::ops::Range;

use crate::proto::directory::MapPage;
use crate::proto::{ArrayId, Piece, Selection, Tile, Version};

use super::{Array, VersionedMap};
use crate::directory::budget::StepBudget;
use crate::directory::index::spans::length;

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
        let (mut runs, mut tiles): Layers = Default::default();
        for (layer, ((_, map), from)) in Vec::from_iter(self.layers()).into_iter().enumerate().rev()
        {
            let (covers, mut pieces) = map.page(from, range.span.clone());
            (budget.try_spend(8 * pieces.len() as u64) && covers == range.span).then_some(())?;
            pieces.retain(|piece| selection.touches(piece.bytes.clone()));
            let meeting = map.tiles_meeting(from, range, budget);
            let in_runs =
                pieces.iter().map(|it| length(&selection.packed_within(it.bytes.clone())));
            let in_tiles = meeting.iter().map(|(_, part)| map.live.grid().len(part));
            let hides_all = in_runs.chain(in_tiles).sum::<u64>() == selection.len();
            runs[layer] = pieces;
            tiles[layer].extend(meeting.into_iter().map(|(whole, _)| whole));
            // A reader fetches every layer, and a slab may hide parts of hundreds of tiles.
            if hides_all {
                break;
            }
        }
        let page = self.assemble(range.span.clone(), (runs, tiles), false, as_of);
        (!budget.is_spent()).then_some(MapPage { is_boxed: true, ..page })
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
