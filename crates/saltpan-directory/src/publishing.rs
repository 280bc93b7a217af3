//! Publishing a batch, and clearing up after it, in log entries of bounded cost.
//!
//! A batch may have more pieces than one entry can map. So they are moved into the real maps over as
//! many entries as it takes, without starting a new epoch: readers see each array as of its epoch's
//! start, and notice nothing. Commits to those arrays wait meanwhile. The last entry starts the new
//! epoch of every array at once, and that is the batch's version.

use std::collections::BTreeMap;

use saltpan_proto::directory::Applied;
use saltpan_proto::{Committed, Error, Piece, Result, SeriesId, Source, Tile, TxnId};

use crate::Directory;
use crate::arrays::{Array, ENTRIES_PER_TILE, Edit};
use crate::batches::{Batch, Phase, Staging};
use crate::budget::{
    Budget, PIECE_STEPS, PUBLISHING, RANGE_STEPS, RETIRE_STEPS, SERIES_STEPS, TILE_STEPS,
};
use crate::decide::Attempt;
use crate::footprint::ENTRY_BYTES;
use crate::series::Reference;

/// To take a piece out of a staging array, and to collect it there later.
const MOVE_STEPS: u64 = PIECE_STEPS + 2 * RETIRE_STEPS;

/// A staged entry that would take more steps than this to move is moved in parts.
const MOST_STEPS_PER_MOVE: u64 = 1 << 20;

impl Directory {
    /// The users who have batches that only [`Upkeep::FinishBatches`] will get on with.
    ///
    /// [`Upkeep::FinishBatches`]: saltpan_proto::directory::Upkeep::FinishBatches
    pub fn users_with_unfinished_batches(&self) -> impl Iterator<Item = u32> {
        self.batches.users_with_unfinished()
    }

    pub(crate) fn decide_publish(&mut self, txn: TxnId, budget: &Budget) -> Result<Applied> {
        self.decide(txn, |directory| match directory.start_publishing(txn, budget) {
            Err(_) if budget.wants_more() => Ok(Attempt::OverBudget),
            attempt => attempt,
        })
    }

    /// Runs a command that may end a batch, and answers only once the batch is gone. So whoever hears
    /// of its end finds its writes visible and its locks free.
    pub(crate) fn ending_batch(
        &mut self,
        txn: TxnId,
        budget: &Budget,
        command: impl Fn(&mut Self) -> Result<Applied>,
    ) -> Result<Applied> {
        match command(self) {
            applied if !self.batches.is_unfinished(txn) => applied,
            _ if self.finish(txn, budget) => command(self),
            _ => Ok(Applied::Busy),
        }
    }

    /// Once this has passed, the batch commits whatever becomes of its node.
    fn start_publishing(&mut self, txn: TxnId, budget: &Budget) -> Result<Attempt> {
        let Some(batch) = self.batches.get(txn).filter(|batch| batch.phase == Phase::Open) else {
            return Err(Error::Refused(format!("transaction {txn} is not an open batch")));
        };
        let (mut growth, mut promised) = (BTreeMap::new(), Vec::new());
        for staging in &batch.staging {
            let target = self.arrays.existing(staging.target);
            let target = target.map_err(|gone| Error::Refused(gone.to_string()))?;
            budget.spend(2 * SERIES_STEPS + target.steps_to_open(&batch.user))?;
            if target.is_being_published() {
                return Ok(Attempt::Busy);
            }
            target.check_may_write(&batch.user)?;
            let staged = self.arrays.existing(staging.id)?;
            if staging.appends {
                target.check_append(staged.spec.rows())?;
            }
            let serves = |node| self.series.standing().serves(node);
            let (mut runs, tiles) =
                self.unreadable(staged, self.version, 0..u64::MAX, serves, budget);
            if runs.next().is_some() || !tiles.is_empty() {
                return Err(Error::Refused(format!(
                    "too many of the nodes that held its writes to {:?} were lost; run it again",
                    target.spec.name
                )));
            }
            let entries = entries_from_cuts(staging, staged, target, budget)?;
            promised.push((staging.id, entries));
            let (data_bytes, memory_bytes) = growth.entry(target.access.owner).or_insert((0, 0));
            *data_bytes += staging.growth_bytes;
            *memory_bytes += staged.map.unparked_memory_bytes() + entries * ENTRY_BYTES;
        }
        let promised_bytes = promised.iter().map(|&(_, entries)| entries * ENTRY_BYTES).sum();
        if promised_bytes > 0 && !self.has_room_to_stage(&batch.user, promised_bytes) {
            return Ok(Attempt::Crowded);
        }
        // The batch's own user has been paying all along.
        for (&owner, &(data_bytes, memory_bytes)) in
            growth.iter().filter(|it| *it.0 != batch.user.uid)
        {
            self.check_room_to_publish(&batch.user, owner, data_bytes, memory_bytes)?;
        }
        let claims = self.locks.claims_to_stage(txn, txn, budget)?;
        budget.check()?;

        let (version, Batch { owner, staging, .. }) = (self.version, batch.clone());
        // A transaction that staged itself must keep its locks even if its node is lost now.
        self.locks.hand_to_batch(txn, (txn, owner), claims);
        staging.iter().for_each(|it| self.arrays.update(it.target, |it| it.hide_changes(version)));
        for (id, entries) in promised {
            self.arrays.update(id, |staged| staged.promised_entries = entries);
        }
        self.batches.set_phase(txn, Phase::Publishing);
        Ok(Attempt::Busy)
    }

    /// Works on a user's batches that are no longer open, while the budget lasts.
    pub(crate) fn finish_batches(&mut self, uid: u32, budget: &Budget) {
        while let Some(id) = self.batches.first_unfinished(uid) {
            // An entry is one version, and no two commits may share one.
            let commits = self.batches.is_publishing(id);
            if !self.finish(id, budget) || commits {
                break;
            }
        }
    }

    fn finish(&mut self, id: TxnId, budget: &Budget) -> bool {
        (!self.batches.is_publishing(id) || self.publish(id, budget)) && self.clear_up(id, budget)
    }

    /// Moves pieces while the budget lasts, and at least one. Says whether the batch has committed.
    fn publish(&mut self, id: TxnId, budget: &Budget) -> bool {
        while let Some(&staging) = self.batches.get(id).and_then(|it| it.staging.get(it.moved)) {
            if !self.move_pieces(staging, budget) {
                return false;
            }
            self.batches.get_mut(id).into_iter().for_each(|batch| batch.moved += 1);
        }
        let stagings = self.batches.get(id).map(|batch| batch.staging.clone()).unwrap_or_default();
        let appended_at = stagings.iter().filter_map(|&staging| self.reveal(staging)).collect();
        self.outcomes.decide(id, Ok(Committed { version: self.version, appended_at }));
        self.series.close(id..=id);
        self.batches.set_phase(id, Phase::Ending);
        true
    }

    /// Says whether the staging array is empty now.
    fn move_pieces(&mut self, staging: Staging, budget: &Budget) -> bool {
        let (Some(from), Some(to)) = (self.arrays.get(staging.id), self.arrays.get(staging.target))
        else {
            return true;
        };
        if !staging.appends && to.map.live.tiles().len() > 0 {
            return self.move_tiles(staging, budget);
        }
        let shift = if staging.appends { to.spec.bytes() } else { 0 };
        let (mut pieces, mut is_all) = (Vec::new(), true);
        for segment in from.map.live.within(0..u64::MAX) {
            if budget.is_spent() && !pieces.is_empty() {
                is_all = false;
                break;
            }
            let Piece { bytes, source } = segment.piece();
            let piece = [Piece {
                bytes: shift + bytes.start..shift + bytes.end,
                source: source_for(to, source),
            }];
            let _ = to.map.charge_for(&piece, !staging.appends, budget);
            budget.try_spend(MOVE_STEPS + 2 * self.series.steps_to_count(&segment.reference()));
            pieces.extend(piece);
        }
        // Out before in, so that a series is charged to one map at a time.
        let version = self.version;
        let mut edit = Edit { array: staging.id, version, series: &mut self.series };
        let end = pieces.last().map_or(0, |last| last.bytes.end - shift);
        self.arrays.update(staging.id, |array| array.map.retire(&mut edit, &(0..end)));
        edit.array = staging.target;
        self.arrays.update(staging.target, |array| {
            pieces.iter().for_each(|piece| array.map.put(&mut edit, piece, version));
        });
        is_all && self.move_tiles(staging, budget)
    }

    /// Moves what is or may cut tiles. That goes an entry at a time, since each cut changes what the
    /// next costs. Moves something, if there is anything.
    fn move_tiles(&mut self, staging: Staging, budget: &Budget) -> bool {
        let version = self.version;
        for moved in 0.. {
            let arrays = self.arrays.get(staging.id).zip(self.arrays.get(staging.target));
            let Some((staged, to)) =
                arrays.and_then(|(from, to)| Some((from.map.live.first()?, to)))
            else {
                break;
            };
            if moved > 0 && budget.is_spent() {
                return false;
            }
            let mut tile = affordable_start(to, staged, budget);
            let reference = Reference::tile(to.map.live.grid(), &tile);
            budget.try_spend(4 * self.series.steps_to_count(&reference));
            tile.source = source_for(to, tile.source);
            let run = to.map.live.grid().as_run(&tile);
            let entries_before = self.arrays.map_entries();
            let mut edit = Edit { array: staging.id, version, series: &mut self.series };
            self.arrays.update(staging.id, |array| {
                run.iter().for_each(|run| array.map.retire(&mut edit, &run.bytes));
                array.map.retire_tile(&mut edit, &tile);
            });
            edit.array = staging.target;
            self.arrays.update(staging.target, |array| match &run {
                Some(run) => array.map.put(&mut edit, run, version),
                None => array.map.put_tile(&mut edit, &tile, version),
            });
            let added = self.arrays.map_entries().saturating_sub(entries_before);
            self.arrays.update(staging.id, |staged| {
                staged.promised_entries = staged.promised_entries.saturating_sub(added);
            });
        }
        true
    }

    /// Lets readers see what a staging array held. Returns the first of its rows if they are appended.
    fn reveal(&mut self, staging: Staging) -> Option<u64> {
        let (version, mut first_row) = (self.version, None);
        let rows = self.arrays.get(staging.id).map_or(0, |staged| staged.spec.rows());
        self.arrays.update(staging.target, |array| {
            first_row = staging.appends.then(|| array.spec.rows());
            if staging.appends && rows > 0 {
                array.spec.shape[0] += rows;
                array.last_append = version;
            }
            array.last_write = version;
            array.reveal_changes(version);
        });
        if staging.appends {
            self.locks.mark_stale(staging.target);
        }
        first_row
    }

    /// Drops the locks and the staging arrays of a batch that has been decided, while the budget
    /// lasts. Says whether it is gone.
    fn clear_up(&mut self, id: TxnId, budget: &Budget) -> bool {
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
                self.refuse(request.asked.txn, Error::NotFound(why));
            }
        }
        let version = self.version;
        while !budget.is_spent() {
            let Some(batch) = self.batches.get_mut(id) else { return true };
            let Some(staging) = batch.staging.pop() else {
                batch.version.into_iter().for_each(|began| self.arrays.holds.end(began, version));
                self.batches.remove(id);
                return true;
            };
            budget.try_spend(SERIES_STEPS);
            self.arrays.update(staging.id, |array| {
                array.map.clear(version);
                array.close_epoch(version);
            });
        }
        false
    }
}

/// Staged zeros are a hole again, where that reads as zeros.
fn source_for(target: &Array, staged: Source) -> Source {
    let is_hole = staged.series() == Some(SeriesId::ZEROS) && target.spec.fill.is_zeros();
    if is_hole { Source::Hole } else { staged }
}

/// How many entries publishing adds by cutting those of the target. It cannot be stopped once it has
/// begun, and each cut may multiply what the next adds, so the cuts of tiles are all tried first.
fn entries_from_cuts(
    staging: &Staging,
    staged: &Array,
    target: &Array,
    budget: &Budget,
) -> Result<u64> {
    let live = &staged.map.live;
    if staging.crossings == 0 || live.tiles().len() == 0 {
        // A run leaves what was before it and what was after it, and what it replaces is kept.
        return Ok(staging.crossings * 2 * ENTRIES_PER_TILE as u64);
    }
    let tried = budget.spend(live.entries() as u64).and_then(|()| {
        let pieces: Vec<_> = live.within(0..u64::MAX).map(|segment| segment.piece()).collect();
        let tiles: Vec<_> = live.tiles().iter().map(|segment| segment.tile.clone()).collect();
        target.map.charge_for_tiles([(&pieces[..], &tiles[..])].into_iter(), budget)
    });
    tried.map_err(|_| {
        Error::BadValue(format!(
            "its tiles cut across too many earlier writes to {:?}; use several transactions or batches, or write to a new array",
            target.spec.name
        ))
    })
}

/// As much of a tile as can be put into `target` in good time. Charges for that.
fn affordable_start(target: &Array, mut tile: Tile, budget: &Budget) -> Tile {
    let (map, grid) = (&target.map, target.map.live.grid());
    loop {
        let (trial, run) = (Budget::new(MOST_STEPS_PER_MOVE, PUBLISHING), grid.as_run(&tile));
        let tiles = if run.is_some() { &[][..] } else { std::slice::from_ref(&tile) };
        let fits = map.charge_for(run.as_slice(), true, &trial).is_ok()
            && map.charge_for_tiles([(run.as_slice(), tiles)].into_iter(), &trial).is_ok();
        budget.try_spend(8 * TILE_STEPS + MOST_STEPS_PER_MOVE - trial.left());
        match grid.clip_in_source(&tile, 0..grid.source_len(&tile) / 16) {
            Some(start) if !fits => tile = start,
            _ => return tile,
        }
    }
}
