//! The rule that each transaction is decided once, however often its commands are sent.

use saltpan_proto::directory::{Answer, Applied, Commit, Revised};
use saltpan_proto::share::Limit;
use saltpan_proto::{
    ArrayId, CatalogChange, Committed, Error, Expected, Outcome, Result, Revision, TxnId, User,
};

use crate::Directory;
use crate::budget::StepBudget;
use crate::outcomes::{Attempt, TxnState};

impl Directory {
    pub(crate) fn decide_commit(
        &mut self,
        commit: Commit,
        revised: Option<&Revised>,
        budget: &StepBudget,
    ) -> Result<Applied> {
        let txn = commit.txn;
        let publish = |directory: &mut Self| match revised {
            Some(revised) => directory.commit_revised(commit, revised, budget),
            None => directory.commit(commit, budget),
        };
        let attempt = |directory: &mut Self| match directory.deferring(publish) {
            Err(_) if budget.wants_more() => Ok(Attempt::OverBudget),
            Err(_) if budget.is_spent() => Ok(Attempt::TooCostly),
            attempt => directory.awaiting_release(attempt),
        };
        self.decide_exactly(txn, attempt)
    }

    /// As [`Self::decide`], for a caller who is told the version.
    pub(crate) fn decide_exactly(
        &mut self,
        txn: TxnId,
        attempt: impl FnOnce(&mut Self) -> Result<Attempt>,
    ) -> Result<Applied> {
        match self.decide(txn, attempt)? {
            // A repeat so late that its version and the places of its appends have been forgotten.
            Applied::Committed(_) if self.outcomes.answer(txn).is_none() => {
                Err(Error::outcome_unknown(txn))
            }
            applied => Ok(applied),
        }
    }

    /// It places no shards, so it is closed whether or not it happens.
    pub(crate) fn decide_catalog_change(
        &mut self,
        txn: TxnId,
        user: &User,
        (change, expected): (CatalogChange, Vec<Expected>),
        fresh_id: ArrayId,
        budget: &StepBudget,
    ) -> Result<Applied> {
        let names = match &change {
            CatalogChange::Reflink { name, .. } => vec![name],
            CatalogChange::Truncate { lengths } | CatalogChange::Revise { lengths, .. } => {
                lengths.iter().map(|(name, _)| name).collect()
            }
            _ => Vec::new(),
        };
        let arrays = Vec::from_iter(names.into_iter().flat_map(|name| self.names().named(name)));
        let needs_merge = matches!(change, CatalogChange::Reflink { .. });
        let forgoes_release = self.arrays.kept_through.is_some() && self.follows_overdraft(&change);
        if arrays.iter().any(|array| array.is_being_published() || self.is_length_held(array.id)) {
            return Ok(Applied::Busy);
        } else if let Some(array) = arrays.iter().find(|array| needs_merge && array.has_overlay()) {
            let (id, owner) = (array.id, array.access.owner);
            let is_stuck = matches!(self.merge_overlay(id), Attempt::Crowded);
            if forgoes_release {
                self.shortages.clear();
            }
            if !is_stuck {
                return Ok(Applied::Busy);
            } else if !self.shortages.is_empty() {
                return Ok(self.answer_to_wait());
            } else if self.outcomes.state(txn) == TxnState::Undecided {
                self.refuse(txn, Error::no_space(Limit::DirectoryMemory.reached_by(owner)));
            }
        }
        let attempt = |it: &mut Self| {
            if !it.check_conditions(&Revision { expected, ..Revision::default() }, budget)? {
                return Ok(Attempt::Busy);
            }
            if forgoes_release {
                it.forgo_release();
            }
            it.change_catalog((txn, user), change, fresh_id, budget)
        };
        let applied = self.decide(txn, |it| match it.deferring(attempt) {
            Err(_) if budget.wants_more() => Ok(Attempt::OverBudget),
            attempt => it.awaiting_release(attempt),
        });
        match applied {
            Ok(
                Applied::OverBudget
                | Applied::Busy
                | Applied::Staged(_)
                | Applied::Queued
                | Applied::AwaitsCollection(_),
            ) => {
                return applied;
            }
            Ok(Applied::Crowded) => return Ok(self.answer_to_wait()),
            _ => {}
        }
        self.outcomes.close(txn);
        applied.map(|_| Applied::Done)
    }

    /// For a change to the catalog that has shortages. A release may never come, since others may keep
    /// the same versions, so its node is told what to give up with.
    fn answer_to_wait(&self) -> Applied {
        let need = self.shortages.iter().flat_map(|it| &it.needs).next();
        need.map_or(Applied::Busy, |need| Applied::AwaitsCollection(need.refusal()))
    }

    /// Runs `attempt` if the transaction is undecided; otherwise says again what became of it.
    /// `attempt` must change nothing that can be seen unless it publishes.
    pub(crate) fn decide(
        &mut self,
        txn: TxnId,
        attempt: impl FnOnce(&mut Self) -> Result<Attempt>,
    ) -> Result<Applied> {
        let answer = match self.outcomes.state(txn) {
            _ if self.batches.is_publishing(txn) => return Ok(Applied::Busy),
            TxnState::Undecided => {
                self.locks.split(txn);
                let answer = match attempt(self) {
                    Ok(Attempt::Stale(nodes)) => return Ok(Applied::StaleHolders(nodes)),
                    Ok(Attempt::Missing(shards)) => return Ok(Applied::MissingShards(shards)),
                    Ok(Attempt::Crowded) => return Ok(Applied::Crowded),
                    Ok(Attempt::AwaitsCollection(why)) => {
                        return Ok(Applied::AwaitsCollection(why));
                    }
                    Ok(Attempt::OverBudget) => return Ok(Applied::OverBudget),
                    Ok(Attempt::TooCostly) => return Ok(Applied::TooCostly),
                    Ok(Attempt::Busy) => return Ok(Applied::Busy),
                    Ok(Attempt::Queued) => return Ok(Applied::Queued),
                    Ok(Attempt::Staged) => return Ok(Applied::Staged(self.version)),
                    Ok(Attempt::Published(appended_at)) => {
                        self.series.close(txn..=txn);
                        Ok(Committed { version: self.version, appended_at })
                    }
                    Err(error) => Err(error),
                };
                self.outcomes.decide(txn, answer.clone());
                self.locks.release([txn]);
                self.batches.abort(txn);
                answer
            }
            TxnState::Committed => self
                .outcomes
                .answer(txn)
                .unwrap_or(Ok(Committed { version: self.version, appended_at: Vec::new() })),
            TxnState::Refused => self.outcomes.answer(txn).unwrap_or_else(|| {
                Err(Error::refused(format!(
                    "node {} lost its lease, or transaction {txn} was given up; run it again",
                    txn.node
                )))
            }),
            // For one that is in doubt or was undone, its node must ask for the outcome.
            TxnState::Unknown => self.forgotten_outcome(txn).and(Err(Error::outcome_unknown(txn))),
        };
        answer.map(Applied::Committed)
    }

    /// Refuses an undecided transaction, for a reason that later questions about it will be given.
    pub(crate) fn refuse(&mut self, txn: TxnId, why: Error) {
        self.outcomes.decide(txn, Err(why));
        self.locks.release([txn]);
        self.batches.abort(txn);
    }

    /// Settles a transaction, and makes garbage of the shards that it did not publish.
    pub(crate) fn close(&mut self, txn: TxnId) -> Result<Applied> {
        let outcome = self.settle(txn);
        self.outcomes.close(txn);
        self.series.close(txn..=txn);
        outcome
    }

    /// What became of a transaction, if it has been decided.
    pub(crate) fn outcome(&self, txn: TxnId) -> Result<Answer> {
        match self.outcomes.state(txn) {
            _ if self.batches.is_publishing(txn) => Ok(Answer::Pending),
            TxnState::Undecided => Ok(Answer::Pending),
            TxnState::Committed => Ok(Answer::Outcome(Outcome::Committed)),
            TxnState::Refused => Ok(Answer::Outcome(Outcome::Refused)),
            TxnState::Unknown => self.forgotten_outcome(txn).map(Answer::Outcome),
        }
    }

    /// Says what became of a transaction, refusing it first if it is undecided.
    pub(crate) fn settle(&mut self, txn: TxnId) -> Result<Applied> {
        match self.outcomes.state(txn) {
            _ if self.batches.is_publishing(txn) => Ok(Applied::Busy),
            TxnState::Undecided => {
                let why = "it was aborted, its outcome was asked for first, or `saltpan unlock` \
                           broke its locks; run it again";
                self.refuse(txn, Error::refused(why));
                Ok(Applied::Outcome(Outcome::Refused))
            }
            TxnState::Committed => Ok(Applied::Outcome(Outcome::Committed)),
            TxnState::Refused => Ok(Applied::Outcome(Outcome::Refused)),
            TxnState::Unknown => self.forgotten_outcome(txn).map(Applied::Outcome),
        }
    }

    fn forgotten_outcome(&self, txn: TxnId) -> Result<Outcome> {
        self.arrays.doubts.outcome(txn).unwrap_or_else(|| Err(unknown(txn)))
    }
}

fn unknown(txn: TxnId) -> Error {
    Error::not_found(format!(
        "transaction {txn} is not known: it is from another pool, over two days old, or was given \
         up when the directory was rebuilt"
    ))
}
