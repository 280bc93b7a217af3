//! Publishing a transaction. Everything is checked before anything is changed.

use std::ops::Range;

use saltpan_proto::directory::{ArrayWrite, Commit};
use saltpan_proto::history::CommitKind;
use saltpan_proto::planted::Bug;
use saltpan_proto::{
    ArrayId, Committed, Error, Grid, Piece, Result, Selection, Series, SeriesId, Source, Tile,
    TxnId, User, Version,
};

use crate::Directory;
use crate::arrays::{Array, Edit, LiveMap, Mosaics, TileSegment};
use crate::budget::{PIECE_STEPS, StepBudget, TILE_STEPS, steps_to_list};
use crate::commands::overlays::Layers;
use crate::outcomes::Attempt;
use crate::rules::protection::{NewSeries, packer_of};
use crate::rules::writes::by_array;
use crate::series::malformed;

/// Whom a record is for.
pub(crate) struct Writers<'a> {
    /// Ascending. The record names only the first.
    pub txns: &'a [TxnId],
    /// The record has only their shapes.
    pub mosaics: Mosaics,
}

impl<'a> Writers<'a> {
    pub fn alone(txn: &'a TxnId) -> Self {
        Self { txns: std::slice::from_ref(txn), mosaics: Mosaics::new() }
    }
}

impl Directory {
    pub(crate) fn commit(&mut self, commit: Commit, budget: &StepBudget) -> Result<Attempt> {
        let mut arrays = commit.writes.iter().filter_map(|write| self.arrays.get(write.array));
        let mut appends = commit.writes.iter().filter(|write| write.appended_rows.is_some());
        if arrays.any(Array::is_being_published) || appends.any(|it| self.is_length_held(it.array))
        {
            return Ok(Attempt::Busy);
        } else if self.locks.get(commit.txn).is_some_and(|request| request.asked.batch.is_some()) {
            return Err(malformed("it is a part of a batch"));
        }
        budget.spend(steps_to_list(&commit.series))?;
        let mut new = self.protection().check_new_series(&[commit.txn], &commit.series)?;
        self.check_record(&commit, &mut new, budget)?;
        let txn = commit.txn;
        self.publish_record(commit, new, &Writers::alone(&txn), budget)
    }

    /// Maps a record whose writes have been checked, if there is room and its series are safe.
    pub(crate) fn publish_record(
        &mut self,
        commit: Commit,
        new: NewSeries,
        Writers { txns, mosaics }: &Writers,
        budget: &StepBudget,
    ) -> Result<Attempt> {
        if commit.writes.iter().any(|write| !write.is_empty()) {
            self.check_lengths(&commit.lengths)?;
        }
        match self.shares().check_flash_room(&commit, budget) {
            Err(why)
                if !budget.is_spent() && self.shares().should_await_collection(&commit, budget) =>
            {
                return Ok(Attempt::AwaitsCollection(why));
            }
            checked => budget.check().and(checked)?,
        }
        if let Some(attempt) = self.find_unfit_series(&commit, txns, &new) {
            return Ok(attempt);
        }
        let overlaid = match self.choose_layers(&commit, txns, budget)? {
            Layers::Overlaid(arrays) => arrays,
            Layers::AfterMerge(attempt) => return Ok(attempt),
        };
        let (on_top, in_maps): (Vec<_>, Vec<_>) = (commit.writes.iter()).partition(|write| {
            write.appended_rows.is_none() && overlaid.contains_key(&write.array)
        });
        let cuts = self.prepare_cuts(in_maps.iter().copied(), &commit.user, budget)?;
        let Some(cuts) = cuts else { return Ok(Attempt::Crowded) };
        if !self.shares().has_room_to_commit(&commit, budget)?
            || self.check_deferred(&commit.user).is_err()
        {
            return Ok(Attempt::Crowded);
        }

        self.unmap(&cuts);
        let ids = self.list(commit.series, &new);
        for (id, writes) in by_array(on_top.into_iter()) {
            self.write_overlay(id, &writes, mosaics, overlaid[&id]);
        }
        let appended_at: Vec<_> =
            in_maps.into_iter().filter_map(|write| self.write(write, mosaics)).collect();
        ids.into_iter().for_each(|id| self.series.remove_if_unused(id));
        let appends = commit.writes.iter().filter(|write| write.appended_rows.is_some());
        appends.clone().for_each(|write| self.locks.mark_stale(write.array));
        let appends = appends.map(|write| write.array).zip(appended_at.iter().copied());
        self.log_keyed_appends(commit.writes.iter().map(|write| write.array), appends);
        for write in &commit.writes {
            self.log_write(write, &commit.user, CommitKind::Write);
        }
        Ok(Attempt::Published(appended_at))
    }

    /// Logs a write that has been mapped, as this `kind` unless it is an append.
    pub(crate) fn log_write(&mut self, write: &ArrayWrite, user: &User, kind: CommitKind) {
        let Some(array) = self.arrays.get(write.array).filter(|_| !write.is_empty()) else {
            return;
        };
        let (kind, bytes) = if let Some(rows) = write.appended_rows {
            (CommitKind::Append, rows * array.spec.row_bytes())
        } else {
            let pieces = write.pieces.iter().map(|it| it.bytes.end - it.bytes.start);
            let tiles = write.tiles.iter().map(|it| array.map.live.grid().len(it));
            (kind, pieces.chain(tiles).sum())
        };
        self.log_commit(write.array, user, kind, bytes);
    }

    /// What to answer if a record's writer must place some of its series anew.
    ///
    /// A pack's other bytes count as dead until their own records come, which may be never. So close
    /// to a quota each transaction brings its own extents, and is judged by those alone.
    pub(crate) fn find_unfit_series(
        &self,
        commit: &Commit,
        txns: &[TxnId],
        new: &NewSeries,
    ) -> Option<Attempt> {
        let Commit { user, series, incarnations, .. } = commit;
        let packs = || {
            series.iter().filter(|it| packer_of(it).is_some() && self.series.get(it.id).is_none())
        };
        let bytes = packs().map(Series::bytes).sum();
        let mut payers = packs().flat_map(|pack| [new.owner(pack.id), user.uid]);
        if bytes > 0 && payers.any(|uid| self.shares().check_quota(uid, 0, bytes).is_err()) {
            return Some(Attempt::Stale(Vec::new()));
        }
        self.protection().unprotected(txns, series, new, incarnations)
    }

    /// Checks a record's writes against its user's rights, its locks and its `new` series.
    pub(crate) fn check_record(
        &self,
        commit: &Commit,
        new: &mut NewSeries,
        budget: &StepBudget,
    ) -> Result<()> {
        by_array(commit.writes.iter())
            .iter()
            .try_for_each(|(&id, writes)| self.check_writes(commit, id, writes, new, budget))
    }

    fn check_writes(
        &self,
        commit: &Commit,
        array: ArrayId,
        writes: &[&ArrayWrite],
        new: &mut NewSeries,
        budget: &StepBudget,
    ) -> Result<()> {
        let array = self.writable(array, &commit.user)?;
        let (mut appended_rows, mut in_place) = (0u64, Vec::new());
        for write in writes {
            budget.spend(PIECE_STEPS + array.steps_to_open(&commit.user))?;
            array.map.charge_for(&write.pieces, write.appended_rows.is_none(), budget)?;
            let limit = if let Some(rows) = write.appended_rows {
                appended_rows = appended_rows.saturating_add(rows);
                self.arrays.check_append(array, appended_rows)?;
                rows * array.spec.row_bytes()
            } else {
                in_place.extend(write.pieces.iter().map(|piece| &piece.bytes));
                array.spec.bytes()
            };
            new.check_pieces(&write.pieces, limit, array)?;
            if write.appended_rows.is_some() && !write.tiles.is_empty() {
                return Err(malformed("an append has tiles"));
            }
            new.check_tiles(&write.tiles, array, budget)?;
        }
        if !Bug::NoFencing.is_planted() {
            self.check_fence(commit.txn, array, &in_place, budget)?;
            let mut tiles = writes.iter().flat_map(|write| &write.tiles);
            tiles.try_for_each(|tile| self.check_fence_around(commit.txn, array, tile, budget))?;
        }
        in_place.sort_by_key(|bytes| bytes.start);
        if in_place.windows(2).any(|pair| pair[0].end > pair[1].start) {
            return Err(malformed("two of its writes overlap"));
        }
        let tiles = writes.iter().flat_map(|write| &write.tiles);
        check_disjoint(array.map.live.grid(), in_place.into_iter().cloned(), tiles, budget)
    }

    /// Checks that a tile lies within one range of which the transaction holds the lock.
    fn check_fence_around(
        &self,
        txn: TxnId,
        array: &Array,
        tile: &Tile,
        budget: &StepBudget,
    ) -> Result<()> {
        let grid = array.map.live.grid();
        let held = self.locks.held_at(txn, (array.id, &array.spec), tile.span.start, budget);
        budget.spend(TILE_STEPS)?;
        if held.is_some_and(|held| lies_within(grid, tile, held)) {
            return Ok(());
        }
        Err(not_locked(&self.arrays.name(array.id), &tile.span))
    }

    /// Checks that the transaction holds a lock on every byte of `runs`.
    fn check_fence(
        &self,
        txn: TxnId,
        array: &Array,
        runs: &[&Range<u64>],
        budget: &StepBudget,
    ) -> Result<()> {
        // A run is nearly always in the same range as the run before it.
        let mut likely: Option<&Selection> = None;
        for &run in runs {
            let mut rest = run.clone();
            while !rest.is_empty() {
                let held = || self.locks.held_at(txn, (array.id, &array.spec), rest.start, budget);
                likely = likely.filter(|it| it.touches(rest.start..rest.start + 1)).or_else(held);
                budget.spend(1)?;
                let locked = likely.and_then(|it| it.first_run_within(rest.clone()));
                rest.start =
                    locked.ok_or_else(|| not_locked(&self.arrays.name(array.id), run))?.1.end;
            }
        }
        Ok(())
    }

    /// Adds series that have been checked. The caller maps them, and then removes those that are unused.
    pub(crate) fn list(&mut self, all: Vec<Series>, new: &NewSeries) -> Vec<SeriesId> {
        let ids = all.iter().map(|series| series.id).collect();
        for series in all {
            if let Some(job) = packer_of(&series) {
                if self.series.get(series.id).is_some() {
                    continue;
                }
                self.outcomes
                    .decide(job, Ok(Committed { version: self.version, appended_at: Vec::new() }));
                self.series.close(job..=job);
            }
            let (scratch, owner) = (new.is_scratch(series.id), new.owner(series.id));
            self.series.insert(series, scratch, owner, self.version);
        }
        ids
    }

    /// Maps one write that has been checked, and [unmapped](Self::unmap). Returns its first row if it is an append.
    pub(crate) fn write(&mut self, write: &ArrayWrite, mosaics: &Mosaics) -> Option<u64> {
        let (version, mut first_row) = (self.version, None);
        let mut edit = Edit::new(write.array, self.version, &mut self.series);
        self.arrays.update(write.array, |array| {
            first_row = write.appended_rows.map(|_| array.spec.rows());
            let base = first_row.map_or(0, |_| array.spec.bytes());
            let target = array.target.unwrap_or(array.id);
            array.map.put_write(&mut edit, (write, base), (mosaics, target));
            if let Some(rows @ 1..) = write.appended_rows {
                array.spec.shape[0] += rows;
                array.last_append = version;
            } else if write.pieces.is_empty() && write.tiles.is_empty() {
                return;
            } else {
                array.last_overwrite = version;
            }
            array.last_write = version;
            array.open_epoch(version);
        });
        first_row
    }
}

/// Whether a range has no steps, and every byte of a tile.
pub(crate) fn lies_within(grid: &Grid, tile: &Tile, range: &Selection) -> bool {
    grid.tile_of(range, Source::Hole).is_some_and(|whole| {
        let inside = || grid.restrict(tile, &grid.bounds(&whole), &whole.span);
        (&whole.span, whole.corners()) == (&tile.span, tile.corners())
            || inside().is_some_and(|inside| grid.len(&inside) == grid.len(tile))
    })
}

/// Checks that `tiles` share no byte with each other or with `runs`, which are disjoint.
pub(crate) fn check_disjoint<'a>(
    grid: &Grid,
    runs: impl Iterator<Item = Range<u64>>,
    tiles: impl Iterator<Item = &'a Tile>,
    budget: &StepBudget,
) -> Result<()> {
    let mut tiles = tiles.peekable();
    if tiles.peek().is_none() {
        return Ok(());
    }
    let (mut seen, any) = (LiveMap::new(grid.clone()), Version(0));
    let runs = runs.map(|bytes| grid.tile_of_run(&Piece { bytes, source: Source::Hole }));
    runs.for_each(|run| seen.insert_tile(TileSegment::new(grid, run, any, any)));
    for tile in tiles {
        let overlaps = seen.under(tile, budget).bytes > 0;
        budget.spend(2 * TILE_STEPS * grid.lengths().len() as u64)?;
        if overlaps {
            return Err(malformed("two of its writes overlap"));
        }
        seen.insert_tile(TileSegment::new(grid, tile.clone(), any, any));
    }
    Ok(())
}

fn not_locked(name: &str, bytes: &Range<u64>) -> Error {
    Error::refused(format!(
        "it does not hold the lock on bytes {bytes:?} of array {name:?}; run it again"
    ))
}
