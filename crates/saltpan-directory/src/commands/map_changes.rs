//! The catalog changes that edit maps and move no data: shortening arrays, and sharing their bytes.
//!
//! They take no locks, and are turned down if anyone holds one on the bytes that they would change.

use std::collections::BTreeSet;
use std::ops::Range;

use saltpan_proto::directory::ArrayWrite;
use saltpan_proto::share::Limit;
use saltpan_proto::{ArrayId, Error, Piece, Result, Source, User, Version};

use crate::Directory;
use crate::arrays::{Array, Mosaics};
use crate::budget::{MERGE_STEPS, SERIES_STEPS, StepBudget, TILE_STEPS};
use crate::footprint::weight_of;
use crate::rules::permissions::check_builder;
use crate::rules::writes::under_writes;
use crate::series::Reference;

impl Directory {
    pub(crate) fn truncate(
        &mut self,
        user: &User,
        lengths: &[(String, u64)],
        budget: &StepBudget,
    ) -> Result<()> {
        let (mut writes, mut kept_rows, mut seen) = (Vec::new(), Vec::new(), BTreeSet::new());
        for &(ref name, rows) in lengths {
            let array = self.names().named(name)?;
            budget.spend(array.steps_to_open(user) + SERIES_STEPS)?;
            self.arrays.check_may_write(array, user)?;
            if array.spec.shape.first().is_none_or(|&length| length < rows) {
                let problem = format!("array {name:?} has shape {:?}", array.spec.shape);
                return Err(Error::bad_value(format!(
                    "{problem}, so it cannot be cut to {rows} rows"
                )));
            } else if !seen.insert(array.id) {
                return Err(Error::bad_value(format!("array {name:?} is named twice")));
            } else if rows < array.spec.rows() {
                self.check_unlocked(array, rows, budget)?;
                let bytes = rows * array.spec.row_bytes()..array.spec.bytes();
                let tail =
                    Some(Piece { bytes, source: Source::Hole }).filter(|it| !it.bytes.is_empty());
                let write = in_place(array.id, tail.into_iter().collect());
                array.map.charge_for(&write.pieces, true, budget)?;
                writes.push(write);
                kept_rows.push(rows);
            }
        }
        self.write_all(user, &writes, budget)?;
        let version = self.version;
        for (write, rows) in writes.iter().zip(kept_rows) {
            self.arrays.update(write.array, |array| {
                array.spec.shape[0] = rows;
                array.map.forget_zeroed(array.spec.bytes());
                (array.last_append, array.last_write) = (version, version);
                (array.last_truncation, array.last_overwrite) = (version, version);
                array.open_epoch(version);
            });
            self.locks.mark_stale(write.array);
        }
        Ok(())
    }

    /// Series never change and their bytes are reference counted, so two maps can name the same ones.
    /// A series is charged to one owner, so no other user may share it.
    pub(crate) fn reflink(
        &mut self,
        user: &User,
        (source, version): (ArrayId, Version),
        name: &str,
        bytes: &Range<u64>,
        budget: &StepBudget,
    ) -> Result<()> {
        self.arrays.check_not_in_doubt(source, Some(version))?;
        let ((source, epoch), target) =
            (self.at(source, version)?, self.names().owned(user, name)?);
        if let Some(stage) = self.arrays.tree.stage_of(target.id).and_then(|id| self.arrays.get(id))
        {
            check_builder(user, stage.access, || self.arrays.name(stage.id))?;
        }
        self.arrays.check_may_read(source, user)?;
        self.arrays.check_may_read_past(source, user, version, epoch)?;
        if !source.access.may_manage(user)
            || self.arrays.is_for_holders(source, user, version, epoch)
        {
            return Err(Error::permission_denied(
                "only its owner may share an array's bytes; copy them",
            ));
        }
        if !source.is_laid_out_like(target) || bytes.end > target.spec.bytes() {
            let problem =
                format!("array {name:?} is not laid out like {:?}", self.arrays.name(source.id));
            return Err(Error::bad_value(problem));
        }
        self.check_unlocked(target, 0, budget)?;

        let grid = source.map.live.grid();
        let [write, on_top] = source.layers().map(|map| {
            let pieces = map.pieces(epoch.from, bytes.clone(), budget);
            let mut write =
                in_place(target.id, pieces.filter(|it| it.source != Source::Hole).collect());
            let tiles = map.all_tiles(epoch.from, bytes.clone(), budget);
            let tiles = tiles.take_while(|_| budget.try_spend(TILE_STEPS));
            tiles.flat_map(|it| grid.clip(&it, bytes)).for_each(|it| write.push_tile(grid, it));
            write.pieces.sort_unstable_by_key(|piece| piece.bytes.start);
            write
        });
        budget.check()?;
        let has_overlay = on_top.sources().next().is_some();
        if has_overlay && self.batches.stages_for(target.id) {
            return Err(Error::unavailable(format!("a batch writes array {name:?}; try again")));
        }
        let pieces = write.pieces.iter().chain(&on_top.pieces);
        let tiles = write.tiles.iter().chain(&on_top.tiles);
        let mut added_bytes = 0;
        for tile in
            pieces.clone().map(|piece| grid.tile_of_run(piece)).chain(tiles.clone().cloned())
        {
            let reference = Reference::tile(grid, &tile);
            budget.spend(SERIES_STEPS + 2 * self.series.steps_to_count(&reference))?;
            added_bytes += reference.charged_bytes();
        }
        target.map.charge_for(&write.pieces, true, budget)?;
        let owner = target.access.owner;
        let memory_bytes = weight_of(pieces, tiles.count(), &[]);
        let is_overdrawn = self.is_overdraft((source, version), target, added_bytes);
        let overdraft = is_overdrawn.then_some((target.id, source.id));
        if is_overdrawn {
            self.forgo_release();
            self.check_room_to_overdraw(user, owner, memory_bytes)?;
        } else {
            self.shares().check_flash(user, owner, added_bytes)?;
            self.shares().check_catalog_room(user, owner, 0, memory_bytes)?;
        }
        let exists = |array| self.arrays.get(array).is_some();
        if !write
            .sources()
            .chain(on_top.sources())
            .filter_map(Source::series)
            .all(|id| self.series.make_shareable(id, exists))
        {
            return Err(Error::bad_value("too many arrays share these bytes; copy them"));
        }
        self.write_all(user, &[write], budget)?;
        self.overdrawn.extend(overdraft);
        if let Some(target) = self.arrays.get(on_top.array).filter(|_| has_overlay) {
            // It is too late to fail, so the count has a bound of its own.
            let bound = StepBudget::of_steps(MERGE_STEPS);
            let hidden = under_writes(&target.map.live, &[&on_top], &bound);
            self.write_overlay(on_top.array, &[&on_top], &Mosaics::new(), hidden.bytes);
        }
        Ok(())
    }

    fn check_unlocked(&self, array: &Array, from_row: u64, budget: &StepBudget) -> Result<()> {
        if self.is_locked_from(array, from_row, budget) {
            budget.check()?;
            return Err(Error::unavailable(format!(
                "array {:?} is being written there; see `saltpan locks`, and try again",
                self.arrays.name(array.id)
            )));
        }
        Ok(())
    }

    fn write_all(&mut self, user: &User, writes: &[ArrayWrite], budget: &StepBudget) -> Result<()> {
        let cuts = self.prepare_cuts(writes.iter(), user, budget)?;
        let cuts =
            cuts.ok_or_else(|| Error::no_space(Limit::DirectoryMemory.reached_by(user.uid)))?;
        self.check_deferred(user)?;
        self.unmap(&cuts);
        writes.iter().for_each(|write| _ = self.write(write, &Mosaics::new()));
        Ok(())
    }
}

fn in_place(array: ArrayId, pieces: Vec<Piece>) -> ArrayWrite {
    ArrayWrite { array, appended_rows: None, pieces, tiles: Vec::new() }
}
