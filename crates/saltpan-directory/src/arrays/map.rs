//! An array's map from bytes to series, at every version that is kept.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use rangemap::RangeMap;
use saltpan_proto::directory::ArrayWrite;
use saltpan_proto::{ArrayId, Grid, Piece, Result, Selection, Source, Tile, Version};
use serde::{Deserialize, Serialize};

use super::changes::ChangeLog;
use super::edit::Edit;
use super::live::LiveMap;
use super::mosaic::{Mosaic, Mosaics};
use super::retired::Retired;
use super::segment::{Segment, within};
use super::stamps::{Notes, Stamp};
use super::tiles::{self, TileSegment};
use crate::budget::{PIECE_STEPS, RETIRE_STEPS, StepBudget, TILE_STEPS};
use crate::footprint::{ENTRY_BYTES, HOLE_BYTES};
use crate::index::spans::length;
use crate::series::Reference;

/// The most pieces in a page.
pub(crate) const PAGE_PIECES: usize = 1024;
/// One answer looks at about this many tiles of each size class.
const PAGE_TILES: usize = 2048;
/// A page is not cut shorter than this for its tiles' sake, since the next would have most of the
/// same. They come in several answers instead.
const LEAST_TILED_PAGE_BYTES: u64 = 1 << 20;
/// A piece that covers this many segments retires them in bulk.
const BULK_SEGMENTS: usize = 256;
/// Beyond this many, the records of zeroed runs are merged in pairs.
const MAX_ZEROED_RUNS: usize = 4096;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct VersionedMap {
    pub live: LiveMap,
    pub retired: Retired,
    /// Zeros have no segment, so when they were written is kept here. May claim too much.
    zeroed: RangeMap<u64, Version>,
    /// The last version that retired a segment. From it on, `live` alone has the answer.
    pub(super) last_death: Version,
    /// The memory of the series that `live` names. One that was written for several arrays counts for one of them.
    series_bytes: u64,
    changes: ChangeLog,
    /// Present only while its array is being updated.
    #[serde(skip)]
    pub(super) notes: Option<Box<Notes>>,
}

impl VersionedMap {
    pub fn new(grid: Grid) -> Self {
        Self { live: LiveMap::new(grid), ..Self::default() }
    }

    /// The memory of the newest version, and of the older ones that the horizon has yet to pass.
    pub fn unparked_memory_bytes(&self) -> u64 {
        let entries = (self.live.entries() + self.retired.recent_entries()) as u64;
        entries * ENTRY_BYTES + self.series_bytes
    }

    /// Once all its entries have been moved to another map, gives up what it is still charged for their
    /// series. That is those that were never out of both maps at once.
    pub fn shed_charges(&mut self) -> u64 {
        let is_empty = self.live.entries() == 0 && !self.retired.has_bulks();
        if is_empty { std::mem::take(&mut self.series_bytes) } else { 0 }
    }

    pub fn take_over_charges(&mut self, series_bytes: u64) {
        self.series_bytes += series_bytes;
    }

    pub fn has_retired_any(&self) -> bool {
        self.last_death > Version(0)
    }

    /// The memory of the record of where holes were written.
    pub fn holes_memory_bytes(&self) -> u64 {
        self.zeroed.len() as u64 * HOLE_BYTES
    }

    /// Takes from the budget what it would cost to [put](Self::put) these pieces.
    pub fn charge_for(&self, pieces: &[Piece], in_place: bool, budget: &StepBudget) -> Result<()> {
        budget.spend(pieces.len() as u64 * PIECE_STEPS)?;
        for piece in pieces.iter().filter(|_| in_place) {
            let replaced = self.count_within(&piece.bytes, budget);
            budget.spend(replaced.min(BULK_SEGMENTS) as u64 * RETIRE_STEPS)?;
        }
        Ok(())
    }

    /// Likewise for [`Self::remap`], which may put a piece for each segment that it finds.
    pub fn charge_for_remap(&self, pieces: &[Piece], budget: &StepBudget) -> Result<()> {
        pieces.iter().try_for_each(|piece| {
            let replaced = self.count_within(&piece.bytes, budget) as u64;
            budget.spend(PIECE_STEPS + replaced * (PIECE_STEPS + RETIRE_STEPS))
        })
    }

    fn count_within(&self, bytes: &Range<u64>, budget: &StepBudget) -> usize {
        self.live.within(bytes.clone()).take_while(|_| budget.try_spend(1)).count()
    }

    /// See [`Retired::collect`].
    pub fn collect(&mut self, edit: &mut Edit, pins: &BTreeSet<Version>, budget: &StepBudget) {
        let no_longer_live = self.retired.collect(edit, pins, self.live.grid(), budget);
        self.series_bytes = self.series_bytes.saturating_sub(no_longer_live);
    }

    /// Goes through the references that series count as live, of those entries at least that lie in `bytes`.
    pub fn visit_counted(
        &self,
        bytes: &Range<u64>,
        budget: &StepBudget,
        mut visit: impl FnMut(&Reference),
    ) {
        let live = (self.live.segments(), self.live.tiles());
        for (runs, tiles) in self.retired.bulks().chain([live]) {
            let runs = within(runs, bytes.clone()).take_while(|_| budget.try_spend(4));
            runs.for_each(|run| visit(&run.reference()));
            let tiles = tiles::near(tiles, bytes, 0).flatten();
            for tile in tiles.take_while(|it| budget.try_spend(8 + it.steps_to_open())) {
                tile.visit_references(self.live.grid(), |it, _| visit(it));
            }
        }
    }

    /// Retires everything, at no cost for now.
    pub fn clear(&mut self, version: Version) {
        let size = (self.live.entries(), self.live.bytes());
        self.retired.insert_in_bulk(self.live.take_all(), size, version);
        (self.zeroed, self.last_death) = (RangeMap::new(), version);
        self.changes.forget(version);
    }

    /// Maps a piece whose bytes a program wrote at `written`. It must not overlap another piece of
    /// the same version, and its series must exist. Tiles under it must have been [unmapped](Self::unmap).
    pub fn put(&mut self, edit: &mut Edit, piece: &Piece, written: Version) {
        self.note_changed(edit.version, &piece.bytes);
        self.note_put(self.live.grid().tile_of_run(piece), written, edit.version);
        self.retire_runs(edit, &piece.bytes);
        match piece.source {
            Source::Hole => self.note_zeroed(piece.bytes.clone(), edit.version),
            Source::Series { id, offset } => {
                let (start, len, born) = (piece.bytes.start, length(&piece.bytes), edit.version);
                let segment = Segment { start, series: id, offset, len, born, written };
                self.series_bytes += edit.refer(&segment.reference(), &piece.bytes);
                self.live.insert(segment);
            }
        }
    }

    /// Unmaps the segments in `bytes`, in bulk if they are many. Tiles stay.
    fn retire_runs(&mut self, edit: &mut Edit, bytes: &Range<u64>) {
        let found = self.live.within(bytes.clone()).take(BULK_SEGMENTS + 1).count();
        if found == 0 {
            return;
        } else if found > BULK_SEGMENTS {
            let (bytes_before, segments) = (self.live.bytes(), self.live.cut_in_bulk(bytes));
            let size = (segments.len(), bytes_before - self.live.bytes());
            self.retired.insert_in_bulk((segments, Default::default()), size, edit.version);
            self.last_death = edit.version;
        }
        self.retire(edit, bytes);
    }

    /// Unmaps the segments in `bytes`, one at a time. Tiles stay.
    pub fn retire(&mut self, edit: &mut Edit, bytes: &Range<u64>) {
        for segment in self.live.cut(bytes) {
            self.note_retired(edit.retire(segment.series, segment.len), edit.version);
            self.retired.insert(segment, edit, self.live.grid());
        }
    }

    /// [`Self::put`], for a tile of more than one run, or for a mosaic after its shape. All under it
    /// must have been unmapped.
    pub fn put_tile(
        &mut self,
        edit: &mut Edit,
        (tile, mosaic): (&Tile, Option<Arc<Mosaic>>),
        written: Version,
    ) {
        self.note_changed(edit.version, &tile.span);
        // A mosaic's shape has no source of its own, but it is no hole.
        let of_mosaic = mosaic.as_ref().map(|it| Source::Series { id: it.series[0], offset: 0 });
        let source = of_mosaic.unwrap_or(tile.source);
        self.note_put(Tile::of_shape(tile.shape(), source), written, edit.version);
        if source == Source::Hole {
            self.notes().overstated.add_holes(edit.version);
            return self.note_zeroed(tile.span.clone(), edit.version);
        }
        let grid = self.live.grid();
        let segment = TileSegment::new(grid, tile.clone(), edit.version, written).with(mosaic);
        segment.visit_references(grid, |it, span| self.series_bytes += edit.refer(it, span));
        self.live.insert_tile(segment);
    }

    /// Maps a write in place, or one that is appended at `base`. Its `mosaics` are those for `target`.
    pub fn put_write(
        &mut self,
        edit: &mut Edit,
        (write, base): (&ArrayWrite, u64),
        (mosaics, target): (&Mosaics, ArrayId),
    ) {
        for Piece { bytes, source } in Piece::joined(write.pieces.clone()) {
            let piece = Piece { bytes: base + bytes.start..base + bytes.end, source };
            self.put(edit, &piece, edit.version);
        }
        for tile in &write.tiles {
            let mosaic = mosaics.get(&(target, tile.span.start)).cloned();
            self.put_tile(edit, (tile, mosaic), edit.version);
        }
    }

    /// Retires all that lies in `cutter`, while the budget lasts. Says whether it is done.
    pub fn unmap(&mut self, edit: &mut Edit, cutter: &Tile, budget: &StepBudget) -> bool {
        let (taken, is_done) = self.live.cut_tile(cutter, budget);
        taken.into_iter().for_each(|segment| self.retire_tile(edit, segment));
        if let Some(run) = self.live.grid().as_run(cutter).filter(|_| is_done) {
            let _ = self.charge_for(std::slice::from_ref(&run), true, budget);
            self.retire_runs(edit, &run.bytes);
        }
        is_done
    }

    /// Retires any one tile, and returns it.
    pub fn pop_tile(&mut self, edit: &mut Edit, budget: &StepBudget) -> Option<TileSegment> {
        let segment = self.live.pop_tile(budget)?;
        self.retire_tile(edit, segment.clone());
        Some(segment)
    }

    fn retire_tile(&mut self, edit: &mut Edit, segment: TileSegment) {
        let mut uncharged = 0;
        segment.visit_references(self.live.grid(), |it, _| {
            uncharged += edit.retire(it.series, it.len);
        });
        self.note_retired(uncharged, edit.version);
        self.retired.insert_tile(segment, edit, self.live.grid());
    }

    fn notes(&mut self) -> &mut Notes {
        self.notes.get_or_insert_default()
    }

    /// Bytes that were `written` before this `version` are only being moved.
    fn note_put(&mut self, tile: Tile, written: Version, version: Version) {
        let notes = self.notes();
        if written == version {
            notes.writes.push((version, tile));
        } else if tile.source == Source::Hole {
            notes.overstated.add_holes(version);
            notes.emptied = notes.emptied.max(Some(written));
        }
    }

    /// Notes that bytes whose writes had these first and last versions become one entry, and gives its version.
    fn note_merged(&mut self, written: Range<Version>) -> Version {
        self.notes().overstated.add_merged(written.clone());
        written.end
    }

    fn note_changed(&mut self, version: Version, bytes: &Range<u64>) {
        self.changes.note(version, bytes, self.live.entries());
    }

    /// Whether it remembers more changes than its entries pay for.
    pub(super) fn has_too_many_changes(&self) -> bool {
        self.changes.is_too_long(self.live.entries())
    }

    pub(super) fn trim_changes(&mut self) {
        self.changes.trim(self.live.entries());
    }

    /// Notes that what readers see may have changed anywhere.
    pub fn note_all_changed(&mut self, version: Version) {
        self.changes.forget(version);
    }

    /// See [`ChangeLog::since`]. A map of one page is as quickly sent again.
    pub fn changed_since(&self, version: Version, most: usize) -> Option<Vec<Range<u64>>> {
        (self.live.entries() > PAGE_PIECES).then(|| self.changes.since(version, most))?
    }

    fn note_retired(&mut self, uncharged_bytes: u64, version: Version) {
        self.series_bytes = self.series_bytes.saturating_sub(uncharged_bytes);
        self.last_death = version;
    }

    /// Moves a tile, if all of it is mapped as it was at `read_at`.
    pub fn remap_tile(&mut self, edit: &mut Edit, tile: &Tile, read_at: Version) {
        let (grid, budget) = (self.live.grid(), StepBudget::unlimited());
        let under = self.live.tiles_under(tile, &budget);
        let old = under.iter().filter(|(whole, _)| whole.born <= read_at);
        let written = old.clone().map(|(whole, _)| whole.writes()).reduce(spanning);
        if old.map(|(_, part)| grid.len(part)).sum::<u64>() == grid.len(tile) {
            let written = self.note_merged(written.unwrap_or_default());
            self.unmap(edit, tile, &budget);
            self.put_tile(edit, (tile, None), written);
        }
    }

    /// The first and last write of a run that has tiles in it, if it is all mapped as it was at `read_at`.
    fn written_if_unchanged(&self, bytes: &Range<u64>, read_at: Version) -> Option<Range<Version>> {
        let tiles = self.live.tiles_within(bytes, &StepBudget::unlimited());
        tiles.first()?;
        let tiles =
            tiles.iter().map(|(it, part)| (it.born, it.writes(), self.live.grid().len(part)));
        let runs = self.live.within(bytes.clone());
        let runs = runs.map(|it| (it.born, it.written..it.written, it.len));
        let old = tiles.chain(runs).filter(|&(born, ..)| born <= read_at).map(|it| (it.1, it.2));
        let (written, len) = old.reduce(|all, it| (spanning(all.0, it.0), all.1 + it.1))?;
        (len == length(bytes)).then_some(written)
    }

    /// Moves all the bytes of `piece`, whose first and last write lie within `written`.
    pub fn remap_whole(&mut self, edit: &mut Edit, piece: &Piece, written: Range<Version>) {
        self.unmap(edit, &self.live.grid().tile_of_run(piece), &StepBudget::unlimited());
        let written = self.note_merged(written);
        self.put(edit, piece, written);
        self.live.compacted(piece.bytes.start);
    }

    /// Moves the bytes of `piece` that are mapped as they were at `read_at`. Tiles
    /// are moved only if nothing at all has changed.
    pub fn remap(&mut self, edit: &mut Edit, piece: &Piece, read_at: Version) {
        if let Some(written) = self.written_if_unchanged(&piece.bytes, read_at) {
            return self.remap_whole(edit, piece, written);
        }
        self.remap_runs(edit, piece, |segment| segment.born <= read_at);
    }

    /// Moves each run and tile in `piece` that was last written by `read_at`, whatever lies between
    /// them. Tiles must have been split along the piece, so the map gets no more entries.
    pub fn remap_unwritten(&mut self, edit: &mut Edit, piece: &Piece, read_at: Version) {
        self.remap_runs(edit, piece, |segment| segment.written <= read_at);
        let (grid, budget) = (self.live.grid(), StepBudget::unlimited());
        let all = grid.tile_of_run(piece);
        let tiles = self.live.tiles_within(&piece.bytes, &budget).into_iter();
        let moved = tiles.filter(|(old, _)| old.written <= read_at).filter_map(|(old, part)| {
            Some((grid.restrict(&all, &grid.bounds(&part), &part.span)?, old.writes()))
        });
        for (tile, written) in Vec::from_iter(moved) {
            let written = self.note_merged(written);
            self.unmap(edit, &tile, &budget);
            match self.live.grid().as_run(&tile) {
                Some(run) => self.put(edit, &run, written),
                None => self.put_tile(edit, (&tile, None), written),
            }
        }
    }

    /// Moves the segments in `piece` that are `chosen`, and joins those that are neighbours.
    fn remap_runs(&mut self, edit: &mut Edit, piece: &Piece, chosen: impl Fn(&Segment) -> bool) {
        let mut runs: Vec<(Range<u64>, Range<Version>)> = Vec::new();
        for segment in self.live.within(piece.bytes.clone()) {
            match runs.last_mut() {
                _ if !chosen(&segment) => {}
                Some((run, written)) if run.end == segment.start => {
                    run.end = segment.bytes().end;
                    *written = spanning(written.clone(), segment.written..segment.written);
                }
                _ => runs.push((segment.bytes(), segment.written..segment.written)),
            }
        }
        for (run, written) in runs {
            let written = self.note_merged(written);
            piece.clip(&run).into_iter().for_each(|part| self.put(edit, &part, written));
        }
        self.live.compacted(piece.bytes.start);
    }

    /// The bytes from `start` on have been cut off. If rows come there again, they are unwritten.
    pub fn forget_zeroed(&mut self, start: u64) {
        if start < u64::MAX {
            self.zeroed.remove(start..u64::MAX);
        }
    }

    /// Makes the holes in `bytes` count as written at `version`.
    pub fn note_holes_written(&mut self, bytes: Range<u64>, version: Version) {
        self.note_changed(version, &bytes);
        if !bytes.is_empty() {
            let all = Piece { bytes: bytes.clone(), source: Source::Hole };
            self.note_put(self.live.grid().tile_of_run(&all), version, version);
        }
        self.note_zeroed(bytes, version);
    }

    fn note_zeroed(&mut self, bytes: Range<u64>, version: Version) {
        self.zeroed.insert(bytes, version);
        if self.zeroed.len() > MAX_ZEROED_RUNS {
            self.notes().overstated.add_holes(version);
            let runs: Vec<_> = std::mem::take(&mut self.zeroed).into_iter().collect();
            for pair in runs.chunks(2) {
                let ((first, one), (last, other)) = (&pair[0], &pair[pair.len() - 1]);
                self.zeroed.insert(first.start..last.end, *one.max(other));
            }
        }
    }

    /// The stamps of the selected bytes that are later than `since`. Too few if the budget runs out.
    pub(super) fn stamps_after<'a>(
        &'a self,
        since: Version,
        selection: &'a Selection,
        budget: &'a StepBudget,
    ) -> impl Iterator<Item = Stamp> {
        let span = selection.span();
        let holes = self.zeroed.overlapping(span.clone());
        let holes = holes.map(|(bytes, &written)| (Stamp::Hole(written), bytes.clone()));
        let runs = self.live.within(span).take_while(|_| budget.try_spend(1));
        let runs = runs.map(|it| (Stamp::of_entry(it.born, it.written), it.bytes()));
        let newer = holes.chain(runs).filter(move |(stamp, _)| stamp.version() > since);
        let tiles = std::iter::once_with(move || self.stamps_of_tiles(since, selection, budget));
        newer
            .filter_map(|(stamp, it)| selection.touches(it).then_some(stamp))
            .chain(tiles.flatten())
    }

    fn stamps_of_tiles<'a>(
        &'a self,
        since: Version,
        selection: &'a Selection,
        budget: &'a StepBudget,
    ) -> impl Iterator<Item = Stamp> {
        let (grid, span) = (self.live.grid(), selection.span());
        let whole = grid.tile_of(selection, Source::Hole);
        let tiles = match whole {
            Some(whole) => self.live.tiles_under(&whole, budget),
            None => self.live.tiles_within(&span, budget),
        };
        let newer = tiles.into_iter().filter(move |(it, _)| it.written > since);
        let newer = newer.take_while(|(it, _)| budget.try_spend(it.steps_to_open()));
        newer.flat_map(move |(entry, part)| {
            entry.members_in(grid, part).into_iter().filter_map(move |(member, part)| {
                let of_entry = Stamp::of_entry(entry.born, entry.written);
                let stamp = member.written.map_or(of_entry, Stamp::Moved);
                (stamp.version() > since && !grid.selected(&part, selection).is_empty())
                    .then_some(stamp)
            })
        })
    }

    /// The tiles that start at `from` or later, and that a kept version may have within `bytes`. If
    /// they are too many, it moves the end of `bytes` down, or says from where to go on.
    pub fn tiles(
        &self,
        version: Version,
        bytes: &mut Range<u64>,
        from: u64,
    ) -> (Vec<Tile>, Option<u64>) {
        let retired = (version < self.last_death).then(|| self.retired.tiles(version));
        let (mut found, mut next) = (Vec::new(), u64::MAX);
        for tiles in retired.into_iter().flatten().chain([self.live.tiles()]) {
            for class in tiles::near(tiles, bytes, from) {
                for (looked_at, it) in class.enumerate() {
                    let span = &it.tile.span;
                    if looked_at >= PAGE_TILES && span.start >= from {
                        next = next.min(span.start + 1);
                    }
                    let last_start = it.mosaic.as_ref().map_or(span.start, |it| it.last_start);
                    if span.start >= next {
                        break;
                    } else if it.is_seen_by(version) && span.end > bytes.start && last_start >= from
                    {
                        found.extend(it.members().map(|it| it.tile).filter(
                            |Tile { span, .. }| {
                                (from..next.min(bytes.end)).contains(&span.start)
                                    && span.end > bytes.start
                            },
                        ));
                    }
                    if found.len() > 2 * PAGE_TILES {
                        keep_first_tiles(&mut found, &mut next);
                    }
                }
            }
        }
        keep_first_tiles(&mut found, &mut next);
        if next >= bytes.start.saturating_add(LEAST_TILED_PAGE_BYTES) {
            bytes.end = bytes.end.min(next);
        }
        let found = found.into_iter().take_while(|tile| tile.span.start < next);
        (found.collect(), Some(next).filter(|&next| next < bytes.end))
    }

    /// Every tile that a kept version may have within `bytes`. Ends early if the budget runs out.
    pub fn all_tiles<'a>(
        &'a self,
        version: Version,
        bytes: Range<u64>,
        budget: &'a StepBudget,
    ) -> impl Iterator<Item = Tile> {
        let entries = self.tile_entries(version, bytes, budget);
        let entries = entries.take_while(|it| budget.try_spend(4 * (it.count() as u64 - 1)));
        entries.flat_map(|it| it.members().map(|it| it.tile))
    }

    /// Likewise, with each mosaic as one.
    pub fn tile_entries<'a>(
        &'a self,
        version: Version,
        bytes: Range<u64>,
        budget: &'a StepBudget,
    ) -> impl Iterator<Item = &'a TileSegment> {
        let retired = (version < self.last_death).then(|| self.retired.tiles(version));
        let all = retired.into_iter().flatten().chain([self.live.tiles()]);
        let near = all.flat_map(move |tiles| tiles::near(tiles, &bytes, 0).flatten());
        near.take_while(|_| budget.try_spend(4)).filter(move |it| it.is_seen_by(version))
    }

    /// Whether a page of `bytes` would look through more than so many tiles.
    pub fn has_more_tiles(&self, version: Version, bytes: &Range<u64>, most: usize) -> bool {
        let retired = (version < self.last_death).then(|| self.retired.tiles(version));
        let all = retired.into_iter().flatten().chain([self.live.tiles()]);
        let (mut near, mut count) = (all.flat_map(|it| tiles::near(it, bytes, 0).flatten()), 0);
        near.any(|it| {
            count += it.count();
            count > most
        })
    }

    /// The parts of a version's tiles that `cutter` has too. Too few if the budget runs out.
    pub fn tiles_under(&self, version: Version, cutter: &Tile, budget: &StepBudget) -> Vec<Tile> {
        let entries = self.entries_meeting(version, cutter, budget);
        let members =
            entries.flat_map(|(it, part)| it.members_meeting(self.live.grid(), part, budget));
        members.map(|(_, part)| part).collect()
    }

    /// Likewise the entries, each with its part.
    pub fn entries_meeting<'a>(
        &'a self,
        version: Version,
        cutter: &'a Tile,
        budget: &'a StepBudget,
    ) -> impl Iterator<Item = (&'a TileSegment, Tile)> {
        let (grid, span) = (self.live.grid(), &cutter.span);
        let bounds = grid.bounds(cutter);
        let retired = (version < self.last_death).then(|| self.retired.tiles(version));
        let retired =
            retired.into_iter().flatten().flat_map(|it| tiles::near(it, span, 0).flatten());
        let retired = retired.take_while(|_| budget.try_spend(4)).filter_map(move |it| {
            (grid.may_meet(it.tile.corners(), &bounds) && budget.try_spend(TILE_STEPS))
                .then(|| Some((it, grid.restrict(&it.tile, &bounds, span)?)))?
        });
        let all = self.live.tiles_under(cutter, budget).into_iter().chain(retired);
        all.filter(move |(it, _)| it.is_seen_by(version))
    }

    /// The start of `bytes`, which is not empty, at a version that is kept: how far the answer
    /// reaches, and its pieces, without the tiles. Neighbours are joined, so later splits do not show.
    pub fn page(&self, version: Version, mut bytes: Range<u64>) -> (Range<u64>, Vec<Piece>) {
        let mut found: Vec<_> = self.live.within(bytes.clone()).take(PAGE_PIECES + 1).collect();
        if let Some(beyond) = found.get(PAGE_PIECES) {
            bytes.end = beyond.start;
        }
        found.retain(|segment| segment.born <= version);
        if version < self.last_death {
            self.retired.find(version, &mut bytes, PAGE_PIECES, &mut found);
            found.sort_unstable_by_key(|segment| segment.start);
            if let Some(beyond) = found.get(PAGE_PIECES) {
                bytes.end = bytes.end.min(beyond.start);
            }
        }
        let pieces = found.iter().filter_map(|segment| segment.piece().clip(&bytes)).collect();
        (bytes, Piece::joined(pieces))
    }

    /// Every piece of `bytes` at a version that is kept. Ends early if the budget runs out.
    pub fn pieces(
        &self,
        version: Version,
        mut bytes: Range<u64>,
        budget: &StepBudget,
    ) -> impl Iterator<Item = Piece> {
        let pages = std::iter::from_fn(move || {
            (!bytes.is_empty() && !budget.is_spent()).then(|| {
                let (covers, pieces) = self.page(version, bytes.clone());
                let was_full = covers.end < bytes.end;
                budget.try_spend(8 * if was_full { PAGE_PIECES } else { pieces.len() + 1 } as u64);
                bytes.start = covers.end;
                pieces
            })
        });
        pages.flatten()
    }
}

fn spanning(one: Range<Version>, other: Range<Version>) -> Range<Version> {
    one.start.min(other.start)..one.end.max(other.end)
}

/// Sorts tiles, and keeps as many as a page takes. Moves `next` down to the first that is left out.
fn keep_first_tiles(found: &mut Vec<Tile>, next: &mut u64) {
    found.sort_unstable_by_key(|tile| tile.span.start);
    *next = found.get(PAGE_TILES).map_or(*next, |beyond| beyond.span.start.min(*next));
    found.truncate(PAGE_TILES);
}

#[cfg(test)]
mod tests {
    use itertools::iproduct;
    use saltpan_proto::{ArraySpec, Axis, Index, SeriesId};

    use super::*;
    use crate::series::SeriesTable;

    #[derive(Clone, Copy, Debug)]
    enum Form {
        Run,
        Tile,
        /// So many that they are retired in bulk.
        Runs,
    }

    /// Replaces the whole map. The first entry of every form has the same start and size class.
    fn write(map: &mut VersionedMap, form: Form, version: u64) {
        let (mut series, grid) = (SeriesTable::default(), map.live.grid().clone());
        let mut edit = Edit::new(ArrayId(1), Version(version), &mut series);
        let source = Source::Series { id: SeriesId([0, 0, version as u32]), offset: 0 };
        let all = grid.tile_of_run(&Piece { bytes: 0..16_000, source });
        map.unmap(&mut edit, &all, &StepBudget::unlimited());
        let count = match form {
            Form::Run => 1,
            Form::Runs => 2 * BULK_SEGMENTS as u64,
            Form::Tile => {
                let index = Index(vec![Axis::range(0, 2), Axis::range(0, 4)]);
                let tile = grid.tile_of(&index.resolve(&[1000, 16], 1).unwrap().0, source);
                return map.put_tile(&mut edit, (&tile.unwrap(), None), Version(version));
            }
        };
        for at in 0..count {
            map.put(&mut edit, &Piece { bytes: 20 * at..20 * at + 20, source }, Version(version));
        }
    }

    #[test]
    fn an_entry_that_is_replaced_at_its_birth_is_not_taken_for_its_successor() {
        let forms = [Form::Run, Form::Tile, Form::Runs];
        for (unseen, successor) in iproduct!(forms, forms) {
            let mut map = VersionedMap::new(Grid::of(&ArraySpec::of_bytes("a", &[1000, 16])));
            let seen = |map: &VersionedMap| {
                (map.page(Version(5), 0..16_000), map.tiles(Version(5), &mut (0..16_000), 0))
            };
            let collect = |map: &mut VersionedMap, horizon, pins: &[_]| {
                let (pins, budget) = (pins.iter().copied().collect(), StepBudget::unlimited());
                let mut series = SeriesTable::default();
                map.collect(
                    &mut Edit::new(ArrayId(1), Version(horizon), &mut series),
                    &pins,
                    &budget,
                );
            };
            write(&mut map, unseen, 5);
            write(&mut map, successor, 5);
            let written = seen(&map);
            write(&mut map, Form::Run, 9);
            let case = (unseen, successor);
            for (horizon, pins) in [(7, &[][..]), (9, &[Version(5)])] {
                collect(&mut map, horizon, pins);
                assert!(seen(&map) == written, "{case:?}");
            }
            collect(&mut map, 9, &[]);
            assert_eq!(map.retired.entries(), 0, "{case:?}");
        }
    }
}
