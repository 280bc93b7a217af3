//! Publishing a batch, and clearing up after it, in log entries of bounded cost.
//!
//! First the entries that it would cut are [split](crate::commands::cuts), which can still be refused.
//!
//! A batch may have more pieces than one entry can map. So they are moved into the real maps over as
//! many entries as it takes, without starting a new epoch: readers see each array as of its epoch's
//! start, and notice nothing. Commits to those arrays wait meanwhile. The last entry starts the new
//! epoch of every array at once, and that is the batch's version.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use itertools::Itertools;
use saltpan_proto::directory::{Applied, Revised};
use saltpan_proto::history::CommitKind;
use saltpan_proto::{ArrayId, Committed, Error, Grid, Piece, Reason, Result, Tile, TxnId, User};

use crate::Directory;
use crate::arrays::{Array, Edit, Mosaic, Split, TileSegment};
use crate::batches::{Outline, Phase, Staging};
use crate::budget::{PIECE_STEPS, RANGE_STEPS, RETIRE_STEPS, SERIES_STEPS, StepBudget, TILE_STEPS};
use crate::commands::revisions::Checked;
use crate::commands::validation::writes_were_lost;
use crate::outcomes::{Attempt, TxnState};
use crate::rules::writes::{outline, steps_to_outline};
use crate::series::{Reference, SeriesTable};

/// To take a piece out of a staging array, and to collect it there later.
const MOVE_STEPS: u64 = PIECE_STEPS + 2 * RETIRE_STEPS;
/// An outline that takes no more than this is made at once, whatever is left of the budget.
const SMALL_OUTLINE_STEPS: u64 = 64 << 10;

const OPEN_PART: &str = "a transaction of this step is still open in another process; wait for \
    the workers before the step ends";

/// About what it costs to count the bytes of series that an entry refers to.
fn steps_to_count(entry: &TileSegment, grid: &Grid, series: &SeriesTable) -> u64 {
    let of_mosaic = |it: &Mosaic| {
        it.series.iter().map(|&id| series.steps_to_count(&Reference::run(id, 0, u64::MAX))).sum()
    };
    let steps = entry.mosaic.as_deref().map(of_mosaic);
    steps.unwrap_or_else(|| series.steps_to_count(&Reference::tile(grid, &entry.tile)))
        + 3 * entry.steps_to_open()
}

impl Directory {
    /// The users who have batches that only [`Maintenance::FinishBatches`] will get on with.
    ///
    /// [`Maintenance::FinishBatches`]: saltpan_proto::directory::Maintenance::FinishBatches
    pub fn users_with_unfinished_batches(&self) -> impl Iterator<Item = u32> {
        self.batches.users_with_unfinished()
    }

    pub(crate) fn decide_publish(
        &mut self,
        txn: TxnId,
        revised: Option<&Revised>,
        budget: &StepBudget,
    ) -> Result<Applied> {
        let applied = self.decide(txn, |it| {
            match it.deferring(|it| it.start_publishing(txn, revised, budget)) {
                Err(_) if budget.wants_more() => Ok(Attempt::OverBudget),
                attempt => it.awaiting_release(attempt),
            }
        });
        match applied? {
            Applied::Committed(_) if self.outcomes.answer(txn).is_none() => {
                let answer = self.outcomes.batches.answer(txn);
                answer.map(Applied::Committed).ok_or(Error::outcome_unknown(txn))
            }
            applied => Ok(applied),
        }
    }

    /// Runs a command that may end a batch, and answers only once the batch is gone. So whoever hears
    /// of its end finds its writes visible and its locks free.
    pub(crate) fn ending_batch(
        &mut self,
        txn: TxnId,
        budget: &StepBudget,
        command: impl Fn(&mut Self) -> Result<Applied>,
    ) -> Result<Applied> {
        match command(self) {
            applied if !self.batches.is_unfinished(txn) => applied,
            _ if self.finish(txn, budget) => command(self),
            _ => Ok(Applied::Busy),
        }
    }

    /// Once this has passed, the batch commits whatever becomes of its node.
    fn start_publishing(
        &mut self,
        txn: TxnId,
        revised: Option<&Revised>,
        budget: &StepBudget,
    ) -> Result<Attempt> {
        if revised.is_some_and(|it| it.revision.has_no_open_part) && self.locks.has_open_part(txn) {
            return Err(Error::bad_value(OPEN_PART));
        }
        let moves = revised.map_or(&[][..], |it| &it.revision.moved_bytes);
        if self.batches.phase(txn) == Some(Phase::Open)
            && let Some(wait) = self.lend_sources(txn, moves, budget)?
        {
            return Ok(wait);
        }
        match self.batches.phase(txn) {
            Some(Phase::Splitting) => return Ok(Attempt::Busy),
            Some(Phase::Open) => match self.split_for_batch(txn, budget) {
                Split::Done { .. } => {}
                Split::OutOfRoom => return Ok(Attempt::Crowded),
                // The few splits that are always allowed use a small budget up. If later entries made
                // them, the batch would creep on for ever, and its node never hear what it lacks.
                Split::OutOfSteps if budget.wants_more() && self.lacks_room_to_split(txn) => {
                    return Ok(Attempt::OverBudget);
                }
                Split::OutOfSteps => {
                    self.batches.set_phase(txn, Phase::Splitting);
                    return Ok(Attempt::Busy);
                }
            },
            _ => {}
        }
        let Some(overlay_cuts) = self.prepare_overlay_cuts(txn, budget)? else {
            return Ok(Attempt::Crowded);
        };
        let Some(batch) = self.batches.get(txn).filter(|batch| batch.phase == Phase::Open) else {
            return Err(Error::refused(format!("transaction {txn} is not an open batch")));
        };
        // The batch that is being published may append, and get its version before this one.
        let mut measured = batch.lengths.keys().filter_map(|&id| self.arrays.get(id));
        if measured.any(Array::is_being_published) {
            return Ok(Attempt::Busy);
        }
        let mut growth = BTreeMap::new();
        for staging in &batch.staging {
            let target = self.not_gone(staging.target)?;
            budget.spend(2 * SERIES_STEPS + target.steps_to_open(&batch.user))?;
            if target.is_being_published() || (staging.appends && self.is_length_held(target.id)) {
                return Ok(Attempt::Busy);
            }
            self.arrays.check_may_write(target, &batch.user)?;
            let staged = self.arrays.existing(staging.id)?;
            if staging.appends {
                self.arrays.check_append(
                    target,
                    staging.appended_rows(staged.spec.rows(), target.spec.rows()),
                )?;
            }
            // An end call cannot wait for holders that are still expected.
            if self.has_lost_bytes(staged, budget).or_else(|_| budget.check().map(|()| true))? {
                return Err(Error::refused(writes_were_lost(&self.arrays.name(target.id))));
            }
            let (data_bytes, memory_bytes) = growth.entry(target.access.owner).or_insert((0, 0));
            *data_bytes += staging.growth_bytes;
            *memory_bytes += staged.map.unparked_memory_bytes();
        }
        let changes_any = batch.staging.iter().any(|staging| {
            self.arrays.get(staging.id).is_some_and(|staged| match staging.appends {
                true => staged.spec.rows() > 0,
                false => staged.map.live.entries() > 0 || staging.is_lent,
            })
        });
        self.check_ranges_of_batch(txn, budget)?;
        let has_edits = revised.is_some_and(|it| it.revision.has_edits());
        if changes_any || has_edits {
            self.check_lengths(batch.lengths.values())?;
        }
        self.check_group_quotas_to_publish(&batch.staging)?;
        // The batch's own user has been paying all along.
        for (&owner, &(data_bytes, memory_bytes)) in
            growth.iter().filter(|it| *it.0 != batch.user.uid)
        {
            self.shares().check_room_to_publish(&batch.user, owner, data_bytes, memory_bytes)?;
        }
        let user = batch.user.clone();
        let checked = revised.map(|it| self.check_revised(&user, &batch.staging, it, budget));
        let checked = match checked.transpose()? {
            Some(None) => return Ok(Attempt::Busy),
            checked => checked.flatten(),
        };
        let claims = self.locks.claims_to_stage(txn, txn, budget)?;
        budget.check()?;

        let (version, owner, staging) = (self.version, batch.owner, batch.staging.clone());
        self.check_deferred(&user)?;
        // A transaction that staged itself must keep its locks even if its node is lost now.
        self.locks.hand_to_batch(txn, (txn, owner), claims);
        let lent = staging.iter().filter(|it| it.is_lent).map(|it| it.id);
        for id in staging.iter().map(|it| it.target).chain(lent) {
            self.arrays.update(id, |it| it.hide_changes(version));
        }
        overlay_cuts.iter().for_each(|cut| self.unmap_on_top(cut));
        self.batches.set_phase(txn, Phase::Publishing);
        self.count_written_bytes(txn);
        if has_edits {
            self.publish(txn, &StepBudget::unlimited());
        }
        checked.into_iter().for_each(|checked| self.apply_revision(&user, checked));
        Ok(Attempt::Busy)
    }

    /// For the arrays' logs, before the staging arrays are emptied.
    fn count_written_bytes(&mut self, txn: TxnId) {
        for it in self.batches.get_mut(txn).into_iter().flat_map(|batch| &mut batch.staging) {
            let Some(staged) = self.arrays.get(it.id) else { continue };
            let is_whole = it.appends || it.is_lent;
            it.written_bytes = if is_whole { staged.spec.bytes() } else { staged.stored_bytes() };
            if it.appends && it.is_lent {
                it.written_bytes -= self.arrays.get(it.target).map_or(0, |it| it.spec.bytes());
            }
        }
    }

    /// Staged bytes count for no Unix group until now. Those of a lent array count for its own.
    fn check_group_quotas_to_publish(&self, stagings: &[Staging]) -> Result<()> {
        let mut growth = BTreeMap::<u32, i128>::new();
        for staging in stagings {
            let target = self.not_gone(staging.target)?;
            *growth.entry(target.access.group).or_default() +=
                staging.growth_bytes - i128::from(staging.shared_bytes);
            if let Some(lent) = self.arrays.get(staging.id).filter(|_| staging.is_lent) {
                *growth.entry(lent.access.group).or_default() -= i128::from(lent.resident_bytes());
            }
        }
        self.shares().check_growth_of_groups(&growth)
    }

    fn lacks_room_to_split(&self, id: TxnId) -> bool {
        let stagings = self.batches.get(id).into_iter().flat_map(|batch| &batch.staging);
        let targets = stagings.filter_map(|it| self.arrays.get(it.target));
        targets.map(|it| it.access.owner).dedup().any(|it| !self.shares().has_room_to_merge(it))
    }

    /// Names and attributes have no versions, so edits to them cannot be hidden until a later entry.
    /// A batch that has any is published in one, and this pays for that.
    fn check_revised(
        &self,
        user: &User,
        stagings: &[Staging],
        Revised { revision, fresh_id }: &Revised,
        budget: &StepBudget,
    ) -> Result<Option<Checked>> {
        let written = stagings.iter().map(|it| it.target).collect();
        let checked = self.check_revision(user, revision, *fresh_id, written, budget)?;
        for staging in stagings.iter().filter(|_| revision.has_edits()) {
            let staged = &self.arrays.existing(staging.id)?.map.live;
            let (target, grid) = (&self.arrays.existing(staging.target)?.map.live, staged.grid());
            let runs = staged.within(0..u64::MAX).map(|it| TileSegment::of_run(grid, &it));
            for entry in runs.chain(staged.tiles().iter().cloned()) {
                let under = (!staging.appends).then(|| target.under(&entry.tile, budget));
                let replaced = under.map_or(0, |it| it.covered + it.cut) as u64;
                let counting = steps_to_count(&entry, grid, &self.series);
                budget.spend(MOVE_STEPS + 4 * TILE_STEPS + counting + replaced * RETIRE_STEPS)?;
            }
        }
        Ok(checked)
    }

    /// Splits the entries that a batch would cut, from where it last stopped.
    fn split_for_batch(&mut self, id: TxnId, budget: &StepBudget) -> Split {
        let Some(batch) = self.batches.get_mut(id) else { return Split::OutOfRoom };
        let (stagings, is_operator) = (batch.staging.clone(), batch.user.operator);
        let (mut outlines, mut split) = (std::mem::take(&mut batch.outlines), None);
        for staging in stagings.iter().filter(|staging| !staging.appends) {
            // A split may turn runs into tiles, which a batch that is being published does not look
            // for. This one cannot start before that has ended, and then it comes here again.
            if self.arrays.get(staging.target).is_some_and(Array::is_being_published) {
                continue;
            }
            let arrays = self.arrays.get(staging.id).zip(self.arrays.get(staging.target));
            let Some((staged, target)) = arrays.map(|(a, b)| (&a.map.live, &b.map.live)) else {
                continue;
            };
            let is_done = |it: &Outline| it.split == it.cutters.len();
            let has_overlay = self.arrays.has_overlay(staging.target);
            if (staged.tiles().len() + target.tiles().len() == 0 && !has_overlay)
                || outlines.get(&staging.id).is_some_and(is_done)
            {
                continue;
            } else if budget.is_spent() {
                split = Some(Split::OutOfSteps);
                break;
            }
            let Outline { cutters, split: done } = match outlines.entry(staging.id) {
                Entry::Occupied(made) => made.into_mut(),
                Entry::Vacant(place) => {
                    let Some(cutters) = self.outline_staged(staging.id, budget) else {
                        split = Some(Split::OutOfSteps);
                        break;
                    };
                    place.insert(Outline { cutters, split: 0 })
                }
            };
            let (more, end) =
                self.split_along(staging.target, &cutters[*done..], is_operator, budget);
            *done += more;
            if *done < cutters.len() {
                split = Some(end);
                break;
            }
        }
        self.batches
            .get_mut(id)
            .into_iter()
            .for_each(|it| it.outlines = std::mem::take(&mut outlines));
        split.unwrap_or(Split::Done { steps_to_unmap: 0 })
    }

    /// The outline of a staging array. `None` if the budget runs out, and then the next call goes on.
    fn outline_staged(&mut self, id: ArrayId, budget: &StepBudget) -> Option<Vec<Tile>> {
        let staged = &self.arrays.get(id)?.map.live;
        let steps = staged.entries() as u64 + steps_to_outline(staged.grid(), staged.tiles().len());
        let cutters = if steps <= budget.left().max(SMALL_OUTLINE_STEPS) {
            budget.try_spend(steps);
            let tiles = staged.tiles().iter().map(|it| it.tile.clone()).collect();
            outline(staged.grid(), staged.within(0..u64::MAX).map(|it| it.piece()), tiles)
        } else {
            self.outliners.entry(id).or_default().advance(staged, budget)?
        };
        self.outliners.remove(&id);
        Some(cutters)
    }

    /// Works on a user's batches that are no longer open, while the budget lasts.
    pub(crate) fn finish_batches(&mut self, uid: u32, budget: &StepBudget) {
        while let Some(id) = self.batches.first_unfinished(uid) {
            // An entry is one version, and no two commits may share one.
            let commits = self.batches.is_publishing(id);
            if !self.finish(id, budget) || commits {
                break;
            }
        }
    }

    fn finish(&mut self, id: TxnId, budget: &StepBudget) -> bool {
        match self.batches.phase(id) {
            Some(Phase::Splitting) => {
                let is_over = self.split_for_batch(id, budget) != Split::OutOfSteps;
                self.batches.set_phase(id, if is_over { Phase::Open } else { Phase::Splitting });
                is_over
            }
            Some(Phase::Publishing) => self.publish(id, budget) && self.clear_up(id, budget),
            _ => self.clear_up(id, budget),
        }
    }

    /// Moves pieces while the budget lasts, and at least one. Says whether the batch has committed.
    fn publish(&mut self, id: TxnId, budget: &StepBudget) -> bool {
        while let Some(&staging) = self.batches.get(id).and_then(|it| it.staging.get(it.moved)) {
            if !(self.unmap_under(id, staging, budget)
                && self.move_pieces(staging, budget)
                && self.move_tiles(staging, budget))
            {
                return false;
            }
            self.batches.get_mut(id).into_iter().for_each(|batch| batch.moved += 1);
        }
        let stagings = self.batches.get(id).map(|batch| batch.staging.clone()).unwrap_or_default();
        let appends = stagings.iter().filter_map(|&it| Some((it.target, self.reveal(it)?)));
        let appends = Vec::from_iter(appends);
        self.log_keyed_appends(stagings.iter().map(|it| it.target), appends.iter().copied());
        let appended_at = appends.into_iter().map(|(_, first_row)| first_row).collect();
        if let Some(user) = self.batches.get(id).map(|batch| batch.user.clone()) {
            for Staging { target, appends, written_bytes, .. } in stagings {
                let kind = if appends { CommitKind::Append } else { CommitKind::Write };
                if written_bytes > 0 {
                    self.log_commit(target, &user, kind, written_bytes);
                }
            }
        }
        let committed = Committed { version: self.version, appended_at };
        self.outcomes.decide(id, Ok(committed.clone()));
        self.outcomes.batches.push(id, committed);
        self.series.close(id..=id);
        self.batches.set_phase(id, Phase::Ending);
        true
    }

    /// Retires what lies under a staging array, if tiles are involved. Says whether that is done.
    fn unmap_under(&mut self, id: TxnId, staging: Staging, budget: &StepBudget) -> bool {
        let outline = self.batches.get_mut(id).and_then(|it| it.outlines.get_mut(&staging.id));
        let Some(Outline { cutters, .. }) = outline else { return true };
        let mut edit = Edit::new(staging.target, self.version, &mut self.series);
        self.arrays.update(staging.target, |array| {
            while cutters.pop_if(|it| array.map.unmap(&mut edit, it, budget)).is_some()
                && !budget.is_spent()
            {}
        });
        cutters.is_empty()
    }

    /// Says whether the staging array has no runs left.
    fn move_pieces(&mut self, staging: Staging, budget: &StepBudget) -> bool {
        let (Some(from), Some(to)) = (self.arrays.get(staging.id), self.arrays.get(staging.target))
        else {
            return true;
        };
        let shift = if staging.appends && !staging.is_lent { to.spec.bytes() } else { 0 };
        let (mut pieces, mut is_all) = (Vec::new(), true);
        for segment in from.map.live.within(0..u64::MAX) {
            if budget.is_spent() && !pieces.is_empty() {
                is_all = false;
                break;
            }
            let Piece { bytes, source } = segment.piece();
            let piece = [Piece {
                bytes: shift + bytes.start..shift + bytes.end,
                source: to.source_in_map(source),
            }];
            let _ = to.map.charge_for(&piece, !staging.appends, budget);
            budget.try_spend(MOVE_STEPS + self.series.steps_to_count(&segment.reference()));
            pieces.extend(piece);
        }
        self.forget_gone_uses(staging, pieces.iter().map(|it| it.source));
        // Out before in, so that a series is charged to one map at a time.
        let version = self.version;
        let mut edit = Edit::new(staging.id, self.version, &mut self.series);
        let end = pieces.last().map_or(0, |last| last.bytes.end - shift);
        self.arrays.update(staging.id, |array| array.map.retire(&mut edit, &(0..end)));
        edit.array = staging.target;
        self.arrays.update(staging.target, |array| {
            pieces.iter().for_each(|piece| array.map.put(&mut edit, piece, version));
        });
        is_all
    }

    /// Says whether the staging array has no tiles left. Moves one, if there is any.
    fn move_tiles(&mut self, staging: Staging, budget: &StepBudget) -> bool {
        let (version, mut tiles) = (self.version, Vec::new());
        let mut edit = Edit::new(staging.id, self.version, &mut self.series);
        self.arrays.update(staging.id, |array| {
            while (tiles.is_empty() || !budget.is_spent())
                && let Some(tile) = array.map.pop_tile(&mut edit, budget)
            {
                let counting = steps_to_count(&tile, array.map.live.grid(), edit.series);
                budget.try_spend(4 * TILE_STEPS + counting);
                tiles.push(tile);
            }
        });
        let lent = tiles.iter().filter(|_| staging.is_lent);
        self.forget_gone_uses(
            staging,
            lent.flat_map(TileSegment::members).map(|it| it.tile.source),
        );
        let mut edit = Edit::new(staging.target, self.version, &mut self.series);
        self.arrays.update(staging.target, |array| {
            for TileSegment { mut tile, mosaic, .. } in tiles {
                tile.source = array.source_in_map(tile.source);
                array.map.put_tile(&mut edit, (&tile, mosaic.map(Mosaic::written_anew)), version);
            }
        });
        self.arrays.get(staging.id).is_none_or(|staged| staged.map.live.tiles().len() == 0)
    }

    /// Lets readers see what a staging array held. Returns the first of its rows if they are appended.
    fn reveal(&mut self, staging: Staging) -> Option<u64> {
        let (version, mut first_row) = (self.version, None);
        let rows = self.arrays.get(staging.id).map_or(0, |staged| staged.spec.rows());
        self.arrays.update(staging.target, |array| {
            first_row = staging.appends.then(|| array.spec.rows());
            let rows = staging.appended_rows(rows, array.spec.rows());
            if rows > 0 {
                array.spec.shape[0] += rows;
                array.last_append = version;
            }
            if !staging.appends {
                array.last_overwrite = version;
            }
            array.last_write = version;
            array.reveal_changes(version);
        });
        if staging.appends {
            self.locks.mark_stale(staging.target);
        }
        if staging.is_lent {
            self.finish_move(staging.id, staging.target, first_row.unwrap_or(0));
        }
        first_row
    }

    /// Drops the locks and the staging arrays of a batch that has been decided, while the budget
    /// lasts. Says whether it is gone.
    fn clear_up(&mut self, id: TxnId, budget: &StepBudget) -> bool {
        while let Some(request) = self.locks.first_of_batch(id) {
            if budget.is_spent() {
                return false;
            }
            budget.try_spend(RANGE_STEPS * (1 + request.claims.len() as u64));
            if request.is_staged {
                self.locks.release_ticket(request.ticket);
            } else {
                // What a begin that is still waiting raises. An end call says `Refused`.
                let why = format!("its batch, {id}, ended while it was still open");
                self.refuse(request.asked.txn, Reason::NoBatch.error(why));
            }
        }
        let version = self.version;
        while !budget.is_spent() {
            let Some(batch) = self.batches.get_mut(id) else { return true };
            let Some(staging) = batch.staging.pop() else {
                batch.version.into_iter().for_each(|began| self.arrays.holds.end(began, version));
                if self.outcomes.state(id) == TxnState::Refused {
                    self.outcomes.refuse_parts(&batch.parts);
                }
                self.batches.remove(id);
                return true;
            };
            budget.try_spend(SERIES_STEPS);
            if staging.is_lent {
                continue;
            }
            self.outliners.remove(&staging.id);
            self.arrays.update(staging.id, |array| {
                array.map.clear(version);
                array.close_epoch(version);
            });
        }
        false
    }
}
