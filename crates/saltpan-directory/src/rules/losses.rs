//! Which bytes of an array cannot be read, because too many of their holders are away.

use std::ops::Range;

use itertools::{Either, Itertools};
use rangemap::RangeSet;
use saltpan_proto::directory::{LossCursor, NodeState};
use saltpan_proto::{
    ArrayId, Error, Grid, NodeId, Piece, Reason, Result, Selection, Series, SeriesId, Source, Tile,
    Version,
};

use crate::arrays::{Arrays, MapAt, VersionedMap};
use crate::budget::{PUBLISHING, StepBudget, TILE_STEPS};
use crate::index::spans::{intersection, length};
use crate::nodes::Nodes;
use crate::series::{BadChunks, Record, SeriesTable};

/// With more damaged series than this in a range's span, it may be quicker to start from the map.
const MANY_DAMAGED: usize = 4096;

/// Some runs that ascend, with those of some tiles among them. Ends early if the budget runs out.
pub(crate) fn with_runs_of<'a>(
    runs: impl Iterator<Item = Range<u64>>,
    tiles: Vec<Tile>,
    grid: &'a Grid,
    budget: &'a StepBudget,
) -> impl Iterator<Item = Range<u64>> {
    let of_tiles = tiles.into_iter().map(|tile| grid.runs(&tile).map(|run| run.bytes));
    let of_tiles = of_tiles.kmerge_by(|a, b| a.start < b.start).take_while(|_| budget.try_spend(8));
    runs.merge_by(of_tiles, |a, b| a.start < b.start)
}

/// The part of a tile in the box around a range.
fn near(grid: &Grid, tile: &Tile, selection: &Selection) -> Option<Tile> {
    grid.restrict(tile, &grid.bounds_around(selection), &selection.span())
}

/// The first run of a range that lies in these runs, which ascend, and tiles.
fn first_selected(
    runs: impl Iterator<Item = Range<u64>>,
    tiles: &[Tile],
    grid: &Grid,
    selection: &Selection,
    budget: &StepBudget,
) -> Option<Range<u64>> {
    let tiles = tiles.iter().filter_map(|tile| near(grid, tile, selection)).collect();
    let lost = with_runs_of(runs, tiles, grid, budget);
    let mut selected = lost.map(|bytes| selection.packed_within(bytes));
    let mut packed = selected.find(|packed| !packed.is_empty())?;
    for next in selected {
        if next.start != packed.end || selection.runs_of(packed.clone()).nth(1).is_some() {
            break;
        }
        packed.end = next.end;
    }
    selection.runs_of(packed).next()
}

/// What the layers above it do not hide of a tile of one layer. Too little if the budget runs out.
fn shown_of(map: &MapAt, layer: usize, tile: Tile, budget: &StepBudget) -> Vec<Tile> {
    let (grid, mut above) = (map.array.0.map.live.grid(), Vec::new());
    for ((_, upper), version) in map.layers().skip(layer + 1) {
        above.extend(upper.tiles_under(version, &tile, budget));
        above.extend(
            upper.pieces(version, tile.span.clone(), budget).map(|it| grid.tile_of_run(&it)),
        );
    }
    above.sort_unstable_by_key(|it| (it.corners(), it.span.start));
    let (mut shown, mut left) = (Vec::new(), vec![(tile, Vec::from_iter(&above))]);
    while let Some((tile, mut cutters)) = left.pop().filter(|_| !budget.is_spent()) {
        if cutters.is_empty() {
            shown.push(tile);
            continue;
        }
        // Cutting in the middle leaves each part about half of the other cutters.
        let middle = cutters.remove(cutters.len() / 2);
        for part in grid.without(vec![tile], middle) {
            let (bounds, span) = (grid.bounds(&part), part.span.clone());
            let may_cut = |it: &&Tile| {
                !intersection(&it.span, &span).is_empty() && grid.may_meet(it.corners(), &bounds)
            };
            budget.try_spend(TILE_STEPS + cutters.len() as u64);
            left.push((part, cutters.iter().copied().filter(may_cut).collect()));
        }
    }
    shown
}

/// Only unreadable series cost any steps, so the caller's ranges are not to blame.
fn too_many_away(name: &str) -> Error {
    Error::unavailable(format!(
        "too many of the nodes that hold parts of array {name:?} are away; try again"
    ))
}

/// How far a node's shards can be counted on.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Presence {
    Gone,
    /// It is joining, or a pool that is starting awaits it.
    Expected,
    Serving,
}

/// The parts of the directory that say which bytes can be read.
#[derive(Clone, Copy)]
pub(crate) struct Losses<'a> {
    pub nodes: &'a Nodes,
    pub arrays: &'a Arrays,
    pub series: &'a SeriesTable,
    /// Present if these count too. A reader is not turned away for them, since their files may be back.
    pub bad_chunks: Option<&'a BadChunks>,
}

impl<'a> Losses<'a> {
    /// `RangeLost` names the first lost run, unless nodes that are joining may yet have them all. If the
    /// budget runs out, `Ok` means nothing, and the range must be [checked in pages](Self::check_page).
    pub fn check_readable(
        self,
        map: &MapAt,
        selection: &Selection,
        budget: &StepBudget,
    ) -> Result<()> {
        for (place, (layer, version)) in map.layers().enumerate() {
            self.judge(map, place, selection, budget, |least| {
                let reachable = move |node| self.presence(node) >= least;
                match self.unreadable_in_box(layer, version, selection, reachable, budget) {
                    Some((runs, tiles)) => (Either::Left(runs.into_iter()), tiles),
                    None => {
                        let (runs, tiles) =
                            self.unreadable(layer, version, selection.span(), reachable, budget);
                        (Either::Right(runs), tiles)
                    }
                }
            })?;
        }
        Ok(())
    }

    /// Likewise for a bounded number of the map's entries. Says from where to go on, if any are left.
    pub fn check_page(
        self,
        map: &MapAt,
        selection: &Selection,
        mut cursor: LossCursor,
        budget: &StepBudget,
    ) -> Result<Option<LossCursor>> {
        let Range { start, end } = selection.span();
        for (place, ((_, layer), version)) in map.layers().enumerate() {
            let ([runs_from, tiles_from], grid) = (&mut cursor[place], layer.live.grid());
            let (mut pieces, mut covers) = (Vec::new(), start.max(*runs_from)..end);
            if !covers.is_empty() {
                (covers, pieces) = layer.page(version, covers);
            }
            let runs = Vec::from_iter(pieces.iter().map(|it| grid.tile_of_run(it)));
            let stop = self.check_entries(map, place, &runs, selection, budget)?;
            *runs_from = stop.unwrap_or(covers.end);
            covers = start..end;
            let (tiles, more) = layer.tiles(version, &mut covers, *tiles_from);
            let stop = self.check_entries(map, place, &tiles, selection, budget)?;
            *tiles_from = stop.or(more).unwrap_or(covers.end);
        }
        let offsets = cursor[..map.layers().count()].as_flattened();
        Ok(offsets.iter().any(|&from| from < end).then_some(cursor))
    }

    /// Checks some entries of a layer, which ascend. Says where the first starts that the budget did not
    /// reach. Each is finished once it is begun, so that every page gets further.
    fn check_entries(
        self,
        map: &MapAt,
        layer: usize,
        entries: &[Tile],
        selection: &Selection,
        budget: &StepBudget,
    ) -> Result<Option<u64>> {
        let grid = map.array.0.map.live.grid();
        for entry in entries.iter().filter(|it| !grid.selected(it, selection).is_empty()) {
            if budget.is_spent() {
                return Ok(Some(entry.span.start));
            }
            let work = StepBudget::full(PUBLISHING);
            self.judge(map, layer, selection, &work, |least| {
                let reachable = move |node| self.presence(node) >= least;
                let lost = self.unreadable_in_tile(grid, entry, reachable);
                (std::iter::empty(), lost.take_while(|_| work.try_spend(8)).collect())
            })?;
            work.check().map_err(|_| too_many_away(&self.arrays.name(map.array.0.id)))?;
            budget.try_spend(work.used());
        }
        Ok(None)
    }

    /// Fails if a selected byte shows of what `find` gives: the runs and tiles of one layer that the nodes
    /// of at least some presence cannot supply.
    fn judge<R: Iterator<Item = Range<u64>>>(
        self,
        map: &MapAt,
        layer: usize,
        selection: &Selection,
        budget: &StepBudget,
        find: impl Fn(Presence) -> (R, Vec<Tile>),
    ) -> Result<()> {
        let (array, grid) = (map.array.0, map.array.0.map.live.grid());
        let mut upper = map.layers().skip(layer + 1);
        let may_be_hidden = upper.any(|((_, it), _)| it.live.entries() + it.retired.entries() > 0);
        let first_lost = |least| {
            let (runs, tiles) = find(least);
            if !may_be_hidden {
                return first_selected(runs, &tiles, grid, selection, budget);
            }
            let run = |bytes| grid.tile_of_run(&Piece { bytes, source: Source::Hole });
            let is_selected = |it: &Tile| !grid.selected(it, selection).is_empty();
            let lost = runs.map(run).chain(tiles).take_while(|_| budget.try_spend(TILE_STEPS));
            let lost = lost.filter_map(|it| near(grid, &it, selection)).filter(is_selected);
            let shown = lost.flat_map(|it| shown_of(map, layer, it, budget)).filter(is_selected);
            first_selected(std::iter::empty(), &Vec::from_iter(shown), grid, selection, budget)
        };
        if first_lost(Presence::Serving).is_none() {
            return Ok(());
        }
        let name = self.arrays.name(array.id);
        let is_starting = !self.nodes.membership.awaited.is_empty();
        Err(match first_lost(Presence::Expected) {
            Some(bytes) => Error::range_lost(name, bytes),
            None if budget.is_spent() => return Ok(()),
            None if is_starting => Reason::Starting.error(format!(
                "the pool is starting, and the nodes that hold part of array {name:?} are not back yet; see `saltpan status`"
            )),
            None => Error::unavailable(format!(
                "the nodes that hold part of array {name:?} are still joining; try again"
            )),
        })
    }

    /// Whether a reader of some of a series would get `RangeLost`.
    pub fn has_lost_extent(self, series: &Series) -> bool {
        let is_expected = |node| self.presence(node) >= Presence::Expected;
        series.sets_beyond_repair(is_expected).iter().any(Option::is_some)
    }

    /// The series that have some of the [bad chunks](Self::bad_chunks).
    pub fn with_bad_chunks(self) -> impl Iterator<Item = &'a Record> {
        let ids = self.bad_chunks.into_iter().flat_map(BadChunks::series);
        ids.filter_map(move |id| self.series.get(id))
    }

    fn presence(self, node: NodeId) -> Presence {
        match self.nodes.state(node) {
            Some(state) if state.serves() => Presence::Serving,
            Some(NodeState::Joining) => Presence::Expected,
            _ if self.nodes.membership.awaited.contains(&node) => Presence::Expected,
            _ => Presence::Gone,
        }
    }

    /// As [`Self::unreadable`], for a narrow range among very many losses: looks at what the map has in
    /// the range's box. `None` if the losses are few, or that takes over a quarter of the budget.
    fn unreadable_in_box(
        self,
        (array, map): (ArrayId, &VersionedMap),
        version: Version,
        selection: &Selection,
        reachable: impl Fn(NodeId) -> bool,
        budget: &StepBudget,
    ) -> Option<(Vec<Range<u64>>, Vec<Tile>)> {
        let damaged = self.series.health().unreadable.get(&array)?.visit(selection.span());
        damaged.take_while(|_| budget.try_spend(1)).nth(MANY_DAMAGED)?;
        let (grid, trial) = (map.live.grid(), StepBudget::of_steps(budget.left() / 4));
        let all = grid.tile_of_run(&Piece { bytes: selection.span(), source: Source::Hole });
        let around = grid.restrict(&all, &grid.bounds_around(selection), &all.span)?;
        let tiles = map.tiles_under(version, &around, &trial);
        let is_damaged = |id| self.series.health().damaged.contains(&id);
        let tiles = tiles.iter().filter(|tile| tile.source.series().is_some_and(is_damaged));
        let tiles = tiles.take_while(|_| trial.try_spend(TILE_STEPS));
        let tiles = tiles.flat_map(|tile| self.unreadable_in_tile(grid, tile, &reachable));
        let tiles = tiles.take_while(|_| trial.try_spend(8)).collect();
        let pieces = map.pieces(version, selection.span(), &trial);
        let runs = pieces.flat_map(|piece| self.unreadable_in(&piece, &reachable));
        let runs = runs.take_while(|_| trial.try_spend(8)).collect();
        (budget.try_spend(trial.used()) && !trial.is_spent()).then_some((runs, tiles))
    }

    /// The runs and the tiles within `bytes` that the `reachable` nodes cannot give. The runs ascend.
    /// Every node that serves must be `reachable`. Looks only where a damaged series is used, and
    /// finds too little if the budget runs out.
    pub fn unreadable(
        self,
        (array, map): (ArrayId, &'a VersionedMap),
        version: Version,
        bytes: Range<u64>,
        reachable: impl Fn(NodeId) -> bool + 'a,
        budget: &'a StepBudget,
    ) -> (impl Iterator<Item = Range<u64>> + 'a, Vec<Tile>) {
        let index = self.series.health().unreadable.get(&array).into_iter();
        let near = index.flat_map(|index| index.visit(bytes.clone()));
        let near = near.take_while(|_| budget.try_spend(4)).flatten();
        let archived = self.with_bad_chunks().take_while(|_| budget.try_spend(4));
        let archived = archived.flat_map(|it| &it.uses).filter(|it| it.0 == array);
        let spans = near.map(|(span, _)| span).chain(archived.map(|it| it.1.clone()));
        let spans = spans.map(|span| intersection(&span, &bytes));
        let suspect: RangeSet<_> = spans.filter(|span| !span.is_empty()).collect();
        let (grid, mut tiles) = (map.live.grid(), Vec::new());
        for span in suspect.iter() {
            for tile in map.all_tiles(version, span.clone(), budget) {
                let is_damaged = |id: SeriesId| {
                    self.series.health().damaged.contains(&id)
                        || (id.is_archived() && self.bad_chunks.is_some())
                };
                if tile.source.series().is_some_and(is_damaged) && budget.try_spend(TILE_STEPS) {
                    let tile = grid.clip(&tile, span);
                    let lost =
                        tile.iter().flat_map(|it| self.unreadable_in_tile(grid, it, &reachable));
                    tiles.extend(lost.take_while(|_| budget.try_spend(8)));
                }
            }
        }
        let pieces = suspect.into_iter().flat_map(move |span| map.pieces(version, span, budget));
        (pieces.flat_map(move |piece| self.unreadable_in(&piece, &reachable)), tiles)
    }

    /// The runs of one piece that the `reachable` nodes cannot give, as offsets in the array.
    pub fn unreadable_in(
        self,
        piece: &Piece,
        reachable: impl Fn(NodeId) -> bool,
    ) -> Vec<Range<u64>> {
        let lost = self.unreadable_from(piece.source, length(&piece.bytes), reachable);
        lost.map(|lost| piece.bytes.start + lost.start..piece.bytes.start + lost.end).collect()
    }

    /// Likewise the parts of one tile.
    fn unreadable_in_tile(
        self,
        grid: &Grid,
        tile: &Tile,
        reachable: impl Fn(NodeId) -> bool,
    ) -> impl Iterator<Item = Tile> {
        let lost = self.unreadable_from(tile.source, grid.source_len(tile), reachable);
        lost.filter_map(|lost| grid.clip_in_source(tile, lost))
    }

    /// Which of the `len` bytes from `source` on cannot be read, counted from there.
    pub fn unreadable_from(
        self,
        source: Source,
        len: u64,
        reachable: impl Fn(NodeId) -> bool,
    ) -> std::vec::IntoIter<Range<u64>> {
        let Source::Series { id, offset } = source else { return Default::default() };
        let Some(Record { series, .. }) = self.series.get(id) else { return Default::default() };
        let wanted = offset..offset + len;
        let mut lost = series.unreadable(&wanted, reachable);
        if let Some(bad_chunks) = self.bad_chunks.filter(|_| id.is_archived()) {
            let bad = bad_chunks.offsets_in(series).map(|it| intersection(&it, &wanted));
            let all = RangeSet::from_iter(bad.filter(|it| !it.is_empty()).chain(lost));
            lost = all.into_iter().collect();
        }
        lost.iter_mut().for_each(|lost| *lost = lost.start - offset..lost.end - offset);
        lost.into_iter()
    }
}
