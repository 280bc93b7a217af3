//! Describing arrays at a version that a node is pinning. No byte or map is looked at.

use saltpan_proto::directory::PinQuery;
use saltpan_proto::{ArrayId, Error, PinnedArray, Result};

use super::shown::last_change_of_bytes;
use crate::Directory;
use crate::budget::{ANSWERING, RANGE_STEPS, StepBudget};

impl Directory {
    pub(super) fn describe_pinned(&self, query: &PinQuery) -> Result<Vec<Option<PinnedArray>>> {
        self.check_leased(query.reader)?;
        if query.version > self.version {
            return Err(Error::bad_value(format!("version {} does not exist yet", query.version)));
        }
        let budget = StepBudget::full(ANSWERING);
        let describe = |&id: &ArrayId| {
            let steps = self.arrays.tree.steps_to_reach(id) / 2 + query.user.gids.len() as u64 / 64;
            budget.spend(RANGE_STEPS + steps)?;
            match self.pinned(id, query) {
                Err(_) if query.is_renewal => Ok(None),
                pinned => pinned,
            }
        };
        query.arrays.iter().map(describe).collect()
    }

    /// `None` if the array does not have that version.
    fn pinned(&self, id: ArrayId, query: &PinQuery) -> Result<Option<PinnedArray>> {
        let &PinQuery { ref user, version, .. } = query;
        self.arrays.check_not_in_doubt(id, Some(version))?;
        let Ok((array, epoch)) = self.published_at(id, version) else { return Ok(None) };
        self.arrays.check_may_read(array, user)?;
        self.check_may_keep(array, user, version, epoch)?;
        Ok(Some(PinnedArray {
            rows: epoch.rows,
            last_change: last_change_of_bytes(array).min(version),
            last_entry_change: self.names().entry_version(id).min(version),
            is_for_holders: self.arrays.is_for_holders(array, user, version, epoch),
        }))
    }
}
