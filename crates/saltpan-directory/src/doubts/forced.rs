//! After a forced recovery, stops each user until they have accepted that commits may be missing.
//!
//! All that shows a user the pool's contents, or builds on them, is turned down: begins, lookups,
//! listings and changes to the catalog. What runs the pool goes on, and so does a transaction that holds
//! its locks, since the log has the version that it read.

use saltpan_proto::directory::{Answer, Command, Query};
use saltpan_proto::planted::Bug;
use saltpan_proto::{CatalogChange, Error, ForcedRecoveries, Result, TxnId, User, Version};

use crate::Directory;
use crate::outcomes::TxnState;

/// How many versions a recovery skips if the clock is behind them: two days of 20,000 entries a second.
const SKIP_WITHOUT_CLOCK: u64 = 1 << 32;

impl Directory {
    /// Whether the log has the forced recovery from a log that ended in this term, or a later one.
    pub fn has_forced_recovery(&self, after_term: u64) -> bool {
        after_term <= self.forced_after_term
    }

    /// [`Self::query`], for the user on whose behalf it is asked, if any.
    pub fn query_for(&self, asker: Option<u32>, query: &Query) -> Result<Answer> {
        let check = |uid| self.forced_recoveries.check(uid);
        match query {
            Query::Begin(begins) => begins.iter().try_for_each(|it| check(it.user.uid))?,
            Query::Pin(pin) => check(pin.user.uid)?,
            Query::Changed { user, .. }
            | Query::Written { user, .. }
            | Query::Receipts { user, .. }
            | Query::Shared { user, .. } => check(user.uid)?,
            Query::Array { .. }
            | Query::Group { .. }
            | Query::Arrays(_)
            | Query::Snapshots { .. }
            | Query::Accesses { .. }
            | Query::Purged { .. } => asker.map_or(Ok(()), check)?,
            _ => {}
        }
        self.query(query)
    }

    pub(crate) fn force_recovery(&mut self, after_term: u64, after_index: u64, clock: Version) {
        if !self.has_forced_recovery(after_term) {
            self.forced_after_term = after_term;
            let first = if clock > self.version {
                clock
            } else {
                Version(self.version.0 + SKIP_WITHOUT_CLOCK)
            };
            let last_certain = self.version_of(after_index);
            // If nodes have joined since the restart, the last date is later than the missing commits.
            let is_late = self.membership().changed > last_certain;
            self.stores.forget_unfinished(&self.outcomes, last_certain);
            self.skip_versions(last_certain, self.index_of(self.version), first);
            self.doubt_last_commits(self.last_change_unix_s().filter(|_| !is_late));
        }
    }

    /// Gives the entry `index` the version `first`, which no missing commit can have had. So no version
    /// is given out twice, and neither is an incarnation, or the id of a transaction or of a series.
    pub(super) fn skip_versions(&mut self, last_certain: Version, index: u64, first: Version) {
        self.uncertain_versions.push(Version(last_certain.0 + 1)..first);
        self.advance(first);
        if self.version_of(index) != first {
            self.nodes.membership.numbering.skip_to(index, first);
            self.nodes.membership.changed = first;
        }
    }

    /// A batch may lack parts that were confirmed as staged, so none that is open can commit.
    pub(super) fn doubt_last_commits(&mut self, after_unix_s: Option<u64>) {
        if Bug::TrustedRecovery.is_planted() {
            return;
        }
        self.forced_recoveries.last_changes_unix_s.push(after_unix_s.unwrap_or(0));
        let nodes = self.membership().members.keys();
        for batch in Vec::from_iter(nodes.flat_map(|&node| self.open_batches_of(node))) {
            let why = "the pool has restarted from disks that may be old, so parts may be missing; run it again";
            self.refuse(batch, Error::refused(why));
        }
    }

    pub(crate) fn accept_recovery(&mut self, user: &User, is_for_everyone: bool) -> Result<()> {
        let ForcedRecoveries { last_changes_unix_s, accepted } = &mut self.forced_recoveries;
        if is_for_everyone && !user.operator {
            return Err(Error::permission_denied("only an operator may accept for everyone"));
        } else if is_for_everyone {
            self.forced_recoveries = ForcedRecoveries::default();
        } else if !last_changes_unix_s.is_empty() {
            accepted.insert(user.uid, last_changes_unix_s.len());
        }
        Ok(())
    }

    /// Refuses what a command would begin, if its user has a recovery to accept. A transaction that is
    /// decided already keeps its answer, so a repeat of its command is told the same as the first.
    pub(crate) fn check_accepted(&mut self, command: &Command) -> Result<()> {
        if self.forced_recoveries.last_changes_unix_s.is_empty() {
            return Ok(());
        }
        let (user, txns): (_, Vec<TxnId>) = match command {
            Command::Lock(request) | Command::LockAndCommit { request, .. } => {
                (&request.user, vec![request.txn])
            }
            Command::JointLock(joint) => {
                (&joint.user, joint.requesters.iter().map(|it| it.txn).collect())
            }
            Command::OpenBatch { txn, user, .. } => (user, vec![*txn]),
            Command::Catalog { txn, user, change, .. }
            | Command::CatalogIf { txn, user, change, .. }
                if !matches!(change, CatalogChange::AcceptRecovery { .. }) =>
            {
                (user, vec![*txn])
            }
            _ => return Ok(()),
        };
        let Err(error) = self.forced_recoveries.check(user.uid) else { return Ok(()) };
        for txn in txns {
            if self.outcomes.state(txn) == TxnState::Undecided && !self.batches.is_publishing(txn) {
                self.refuse(txn, error.clone());
            }
        }
        // The others answer with their transaction's refusal.
        if matches!(command, Command::OpenBatch { .. }) { Err(error) } else { Ok(()) }
    }
}
