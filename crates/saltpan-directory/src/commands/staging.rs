//! Opening a batch, and staging records in it. A record is checked as a commit is, against the
//! arrays that it names, and then written to the batch's staging arrays instead.

use std::collections::BTreeMap;

use saltpan_proto::directory::{Applied, ArrayWrite, Commit, LockOwner, NodeState, Stage};
use saltpan_proto::release::Gate;
use saltpan_proto::{
    Access, ArrayId, Error, ErrorKind, Reason, Result, Source, TxnId, User, Version,
};

use crate::Directory;
use crate::arrays::{Array, Mosaics};
use crate::batches::{Batch, Staging};
use crate::budget::{StepBudget, TILE_STEPS, steps_to_list};
use crate::commands::commit::Writers;
use crate::commands::overlays::{entries_on_top, holes_on_top};
use crate::footprint::{weight_of, weight_of_array};
use crate::outcomes::{Attempt, TxnState};
use crate::rules::protection::NewSeries;
use crate::series::Reference;
use crate::series::malformed;

/// Each keeps an old version of every array that changes, until shortly after its end.
const MAX_BATCHES_PER_USER: usize = 256;
/// They all change at one version, so in one log entry.
const MAX_STAGING_ARRAYS: usize = 4096;
/// The most steps that a write spends on finding how many stored bytes it replaces.
const COUNTING_STEPS: u64 = 4 << 20;

/// One write of a record, as it goes into its staging array.
struct StagedWrite {
    staging: ArrayId,
    target: ArrayId,
    write: ArrayWrite,
    /// What it adds to the staging array's stored bytes.
    added_bytes: i128,
    /// The stored bytes of the target that it is the first to cover: those that this frees, and the others.
    replaced_bytes: u64,
    shared_bytes: u64,
}

impl Directory {
    pub(crate) fn open_batch(
        &mut self,
        txn: TxnId,
        user: User,
        owner: LockOwner,
    ) -> Result<Applied> {
        if self.outcomes.state(txn) != TxnState::Undecided {
            return Err(Error::unavailable(format!("batch {txn} was given up; begin again")));
        } else if self.outcomes.outliving().contains(&txn) {
            return self.batches.open_for(txn, &user).map(|(_, version)| Applied::Granted(version));
        } else if let Some(version) = self.batches.get(txn).and_then(|batch| batch.version) {
            return Ok(Applied::Granted(version));
        }
        self.check_may_open(txn, &user).inspect_err(|error| self.refuse(txn, error.clone()))?;
        self.arrays.holds.insert(self.version, &user);
        self.batches.insert(txn, Batch::new(user, owner, Some(self.version)));
        Ok(Applied::Granted(self.version))
    }

    fn check_may_open(&self, txn: TxnId, user: &User) -> Result<()> {
        // A draining node decides for itself, and its drain waits for the batch.
        if self.nodes.state(txn.node) == Some(NodeState::Drained) {
            let node = txn.node;
            return Err(Error::unavailable(format!("node {node} is being drained; use another")));
        } else if self.arrays.holds.count_of(user.uid) >= MAX_BATCHES_PER_USER {
            return Err(Reason::TooManyBatches.error(format!(
                "user {} has {MAX_BATCHES_PER_USER} batches open; end some of them",
                user.uid
            )));
        }
        self.shares().check_may_hold_versions(user)
    }

    /// Stages a part, which decides it, or one of the records of a large transaction, which does not.
    pub(crate) fn decide_stage(&mut self, stage: Stage, budget: &StepBudget) -> Result<Applied> {
        let txn = stage.commit.txn;
        self.decide_exactly(txn, |directory| {
            match directory.deferring(|it| it.stage_record(stage, budget)) {
                Err(_) if budget.wants_more() => Ok(Attempt::OverBudget),
                Err(
                    Error { kind: ErrorKind::NotFound, reason: None, message: why, .. }
                    | Error { reason: Some(Reason::NoBatch), message: why, .. },
                ) => Err(Error::refused(why)),
                attempt => directory.awaiting_release(attempt),
            }
        })
    }

    fn stage_record(&mut self, stage: Stage, budget: &StepBudget) -> Result<Attempt> {
        let Stage { ref commit, batch: id, number, .. } = stage;
        let is_part = id != commit.txn;
        let records = self.batches.get(id).map_or(0, |batch| batch.records);
        if is_part {
            self.batches.open_for(id, &commit.user)?;
        } else if number < records {
            return Ok(Attempt::Staged);
        } else if number > records {
            return Err(malformed("an earlier record of its transaction is missing"));
        }
        if let Some(attempt) = self.merge_before_staging(commit) {
            return Ok(attempt);
        }
        budget.spend(steps_to_list(&commit.series))?;
        let txn = commit.txn;
        let mut new = self.protection().check_new_series(&[txn], &commit.series)?;
        self.allow_own_series(commit, &mut new);
        self.check_record(commit, &mut new, budget)?;
        self.stage_checked(stage, new, &Writers::alone(&txn), budget)
    }

    /// What to answer if a record must wait for an overlay to be merged.
    pub(crate) fn merge_before_staging(&mut self, commit: &Commit) -> Option<Attempt> {
        let array = changes(commit).map(|it| it.array).find(|&id| self.arrays.has_overlay(id))?;
        Some(self.merge_to_stage(commit.txn, array)).filter(|it| !matches!(it, Attempt::Crowded))
    }

    /// Stages a record whose writes have been checked, if there is room and its series are safe.
    pub(crate) fn stage_checked(
        &mut self,
        stage: Stage,
        new: NewSeries,
        Writers { txns, mosaics }: &Writers,
        budget: &StepBudget,
    ) -> Result<Attempt> {
        let Stage { commit, batch: id, continues_append, .. } = stage;
        if id != commit.txn {
            self.check_lengths_in_batch(id, &commit.lengths)?;
            self.check_appends_in_batch(id, &commit.writes)?;
        }
        let writes = changes(&commit).map(|write| self.redirect(id, write, budget));
        let writes = writes.collect::<Result<Vec<_>>>()?;
        // The first member of a lattice stands for all.
        let requests = txns.iter().zip(self.locks.get_all(txns));
        let parts =
            requests.filter(|&(&txn, it)| txn != id && it.is_none_or(|it| it.asked.txn == txn));
        let parts = parts.map(|(txn, _)| txn);
        let parts = parts.map(|&txn| Ok((txn, self.locks.claims_to_stage(txn, id, budget)?)));
        let parts = parts.collect::<Result<Vec<_>>>()?;
        let memory_bytes = self.check_stagings(id, &commit, &writes)?;
        if let Some(attempt) = self.find_unfit_series(&commit, txns, &new) {
            return Ok(attempt);
        }
        // Their entries may be split from here on, even if the record is not staged.
        writes.iter().for_each(|it| drop(self.outliners.remove(&it.staging)));
        let cuts = self.prepare_cuts(writes.iter().map(|it| &it.write), &commit.user, budget)?;
        let Some(cuts) =
            cuts.filter(|_| self.shares().has_room_to_stage(&commit.user, memory_bytes))
        else {
            return Ok(Attempt::Crowded);
        };
        if self.check_deferred(&commit.user).is_err() {
            return Ok(Attempt::Crowded);
        }

        self.unmap(&cuts);
        let Commit { txn, user, series, lengths, .. } = commit;
        if self.batches.get(id).is_none() {
            let owner = self.locks.get(txn).map(|request| request.asked.owner);
            self.batches.insert(id, Batch::new(user.clone(), owner.unwrap_or_default(), None));
        }
        if let Some(batch) = self.batches.get_mut(id) {
            lengths.into_iter().for_each(|seen| batch.depend_on(seen));
        }
        let ids = self.list(series, &new);
        let appended_at = self.write_staged(id, &user, (writes, mosaics), continues_append);
        ids.into_iter().for_each(|id| self.series.remove_if_unused(id));
        let Some(owner) = self.batches.get(id).map(|it| it.owner).filter(|_| !parts.is_empty())
        else {
            return Ok(Attempt::Staged);
        };
        let is_noted = self.membership().format.allows(Gate::RefusedParts);
        for (txn, claims) in parts {
            self.locks.hand_to_batch(txn, (id, owner), claims);
            if let Some(batch) = self.batches.get_mut(id).filter(|_| is_noted) {
                batch.parts.entry((txn.node, txn.incarnation)).or_default().insert(txn.sequence);
            }
        }
        Ok(Attempt::Published(appended_at))
    }

    /// A large transaction brings each series once, and may have pieces of it in later records.
    fn allow_own_series(&self, commit: &Commit, new: &mut NewSeries) {
        for write in commit.writes.iter().filter(|_| self.batches.get(commit.txn).is_some()) {
            let staging = ArrayId::staging(commit.txn, write.array, write.appended_rows.is_some());
            for id in write.sources().filter_map(Source::series) {
                if let Some(record) = self.series.get(id)
                    && record.uses.iter().any(|&(array, _)| array == staging)
                {
                    new.allow(&record.series);
                }
            }
        }
    }

    fn redirect(
        &self,
        batch: TxnId,
        write: &ArrayWrite,
        budget: &StepBudget,
    ) -> Result<StagedWrite> {
        let (target, appends) = (self.arrays.existing(write.array)?, write.appended_rows.is_some());
        let id = ArrayId::staging(batch, target.id, appends);
        let staging = self.arrays.get(id);
        let grid = target.map.live.grid();
        let mut staged = if appends {
            write.clone()
        } else {
            let more = entries_on_top(write, grid)
                .saturating_sub((write.pieces.len() + write.tiles.len()) as u64);
            budget.spend(more.saturating_mul(8 * TILE_STEPS))?;
            holes_on_top(write, target)
        };
        staged.array = id;
        staging.map_or(Ok(()), |it| it.map.charge_for(&staged.pieces, !appends, budget))?;
        let above = staging.map(|staging| &staging.map.live);
        let (mut added_bytes, mut counted_steps) = (0, 0);
        let (mut replaced_bytes, mut shared_bytes) = (0, 0);
        let pieces = staged.pieces.iter().filter(|piece| piece.source != Source::Hole);
        for tile in pieces.map(|it| grid.tile_of_run(it)).chain(staged.tiles.iter().cloned()) {
            added_bytes += i128::from(Reference::tile(grid, &tile).charged_bytes());
            if !appends {
                let earlier = above.map(|above| above.under(&tile, budget)).unwrap_or_default();
                added_bytes -= i128::from(earlier.charged_bytes());
                // Too few, if an earlier part covered a hole here. Then the batch is charged more.
                // Likewise if it covers too many entries to count, which must not refuse it.
                let counting = StepBudget::of_steps(COUNTING_STEPS.saturating_sub(counted_steps));
                let replaced = self.shares().replaced_under(target, &tile, &counting);
                replaced_bytes += replaced.freed_bytes.saturating_sub(earlier.bytes);
                let counted_bytes = earlier.bytes.saturating_sub(replaced.freed_bytes);
                shared_bytes += replaced.shared_bytes.saturating_sub(counted_bytes);
                counted_steps += counting.used();
            }
        }
        budget.spend(counted_steps + 8 * TILE_STEPS * staged.tiles.len() as u64)?;
        Ok(StagedWrite {
            staging: id,
            target: target.id,
            write: staged,
            added_bytes,
            replaced_bytes,
            shared_bytes,
        })
    }

    /// Checks that the batch and its user can take these writes, and gives the memory they need.
    fn check_stagings(&self, id: TxnId, commit: &Commit, writes: &[StagedWrite]) -> Result<u64> {
        let batch = self.batches.get(id);
        let (mut rows, mut missing) = (BTreeMap::new(), BTreeMap::new());
        let (mut added_bytes, mut replaced_bytes) = (0, 0);
        for staged in writes {
            let (target, staging) =
                (self.arrays.existing(staged.target)?, self.arrays.get(staged.staging));
            match staging {
                Some(staging) if staging.target == Some(target.id) && !staging.is_deleted() => {}
                Some(_) => return Err(Error::refused("an array's id is in use; try again")),
                None => {
                    missing.insert(staged.staging, weight_of_array(target.spec.text_bytes()));
                }
            }
            if let Some(more) = staged.write.appended_rows {
                let rows = rows.entry(target.id).or_insert(staging.map_or(0, |it| it.spec.rows()));
                *rows = rows.saturating_add(more);
                self.arrays.check_append(target, *rows)?;
            }
            added_bytes += staged.added_bytes;
            if target.access.owner == commit.user.uid {
                replaced_bytes += staged.replaced_bytes;
            }
        }
        if batch.map_or(0, |batch| batch.staging.len()) + missing.len() > MAX_STAGING_ARRAYS {
            let advice = format!("a batch may write at most {MAX_STAGING_ARRAYS} arrays");
            return Err(Error::bad_value(advice));
        }
        added_bytes += commit.series.iter().map(|it| i128::from(it.table_bytes())).sum::<i128>();
        if added_bytes > replaced_bytes.into() {
            let allowed_for = batch.map_or(0, |batch| batch.replaced_bytes) + replaced_bytes;
            self.shares().check_flash_to_stage(&commit.user, added_bytes as u64, allowed_for)?;
        }
        let pieces = writes.iter().flat_map(|staged| &staged.write.pieces);
        let tiles = writes.iter().map(|staged| staged.write.tiles.len()).sum();
        Ok(weight_of(pieces, tiles, &commit.series) + missing.values().sum::<u64>())
    }

    /// Returns the first row of each append, among the rows that the batch appends to its array.
    fn write_staged(
        &mut self,
        id: TxnId,
        user: &User,
        (writes, mosaics): (Vec<StagedWrite>, &Mosaics),
        continues_append: bool,
    ) -> Vec<u64> {
        let (mut appended_at, mut growth, mut replaced_bytes) = (Vec::new(), BTreeMap::new(), 0);
        let mut made = Vec::new();
        for (place, staged) in writes.into_iter().enumerate() {
            let StagedWrite { staging, target, write, .. } = &staged;
            let Some(target) = self.arrays.get(*target) else { continue };
            if target.access.owner == user.uid {
                replaced_bytes += staged.replaced_bytes;
            }
            if self.arrays.get(*staging).is_none() {
                let appends = write.appended_rows.is_some();
                made.push(Staging {
                    id: *staging,
                    target: target.id,
                    appends,
                    growth_bytes: 0,
                    is_lent: false,
                    written_bytes: 0,
                    shared_bytes: 0,
                });
                self.arrays.insert(staging_array(*staging, target, appends, user, self.version));
            }
            if let Some(rows) = write.appended_rows.filter(|_| place == 0 && continues_append) {
                // The rows are there already. Taking them back puts these pieces in the same place.
                self.arrays
                    .update(*staging, |it| it.spec.shape[0] = it.spec.rows().saturating_sub(rows));
            }
            appended_at.extend(self.write(write, mosaics));
            let (growth_bytes, shared_bytes) = growth.entry(*staging).or_insert((0, 0));
            *growth_bytes += staged.added_bytes - i128::from(staged.replaced_bytes);
            *shared_bytes += staged.shared_bytes;
        }
        if let Some(batch) = self.batches.get_mut(id) {
            batch.staging.extend(made);
            for staging in &mut batch.staging {
                let (growth_bytes, shared_bytes) = growth.get(&staging.id).unwrap_or(&(0, 0));
                staging.growth_bytes += growth_bytes;
                staging.shared_bytes += shared_bytes;
            }
            batch.replaced_bytes += replaced_bytes;
            batch.records += 1;
            batch.outlines.clear();
        }
        appended_at
    }
}

/// A range that was only locked needs no staging array.
fn changes(commit: &Commit) -> impl Iterator<Item = &ArrayWrite> {
    commit.writes.iter().filter(|it| it.appended_rows.is_some() || !it.is_empty())
}

/// An empty staging array, which the batch's user pays for.
fn staging_array(id: ArrayId, target: &Array, appends: bool, user: &User, now: Version) -> Array {
    let mut spec = target.spec.clone();
    if appends {
        spec.shape[0] = 0;
    }
    let mut array = Array::new(id, spec, Access { owner: user.uid, group: 0, mode: 0 }, now);
    array.target = Some(target.id);
    array
}
