//! The stores that the pool has written to archives, and whether each may be deleted.
//!
//! A store may be the only copy of its values. So that no map names it is not enough: the directory must
//! have a record of it, which shows that it has seen every commit that mapped it.

use imbl::OrdSet;
use saltpan_proto::directory::StoreVerdict;
use saltpan_proto::planted::Bug;
use saltpan_proto::{Error, Result, SeriesId, TxnId, Version};
use serde::{Deserialize, Serialize};

use crate::Directory;
use crate::outcomes::{Outcomes, TxnState};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stores {
    /// Each by the job that wrote it, and its random seed. Ids of jobs repeat once a log has gone back.
    recorded: OrdSet<(TxnId, u64)>,
    /// The series of which bytes were deleted or overwritten while their tables were lost.
    given_up_as_lost: OrdSet<SeriesId>,
}

impl Stores {
    pub fn forget(&mut self, writer: TxnId, seed: u64) {
        self.recorded.remove(&(writer, seed));
    }

    /// For a recovery from a log that is certain up to `version`, where it had these `outcomes`. A writer that
    /// had not ended by then may have swapped bytes in commits that are missing.
    pub fn forget_unfinished(&mut self, outcomes: &Outcomes, version: Version) {
        let has_ended = |(it, _): &(TxnId, u64)| {
            it.incarnation.0 <= version.0 && outcomes.state(*it) != TxnState::Undecided
        };
        self.recorded = self.recorded.iter().copied().filter(has_ended).collect();
    }
}

impl Directory {
    pub(crate) fn record_store(&mut self, writer: TxnId, seed: u64) -> Result<()> {
        self.check_store_writer(writer)?;
        self.stores.recorded.insert((writer, seed));
        Ok(())
    }

    pub(crate) fn check_store_writer(&self, writer: TxnId) -> Result<()> {
        match self.outcomes.state(writer) {
            TxnState::Undecided => Ok(()),
            _ => Err(Error::refused("its node has lost its lease; archive it again")),
        }
    }

    /// Ends each command. A table whose holders are only starting has not been called lost.
    pub(crate) fn note_given_up_tables(&mut self) {
        for (id, series) in self.series.take_given_up_unreadable() {
            if self.losses().has_lost_extent(&series) {
                self.stores.given_up_as_lost.insert(id);
            }
        }
    }

    pub(crate) fn store_verdict(
        &self,
        writer: TxnId,
        seed: u64,
        series: &[SeriesId],
    ) -> StoreVerdict {
        let is_mapped = series.iter().any(|&id| self.series.get(id).is_some());
        if (is_mapped && !Bug::EarlyStoreDeletion.is_planted())
            || !self.verdicts().is_closed(writer)
        {
            StoreVerdict::Needed
        } else if series.iter().any(|id| self.stores.given_up_as_lost.contains(id)) {
            StoreVerdict::GivenUpAsLost
        } else if self.stores.recorded.contains(&(writer, seed)) {
            StoreVerdict::Released
        } else {
            StoreVerdict::Unrecorded
        }
    }
}
