//! Bytes that are kept only for the programs of absent nodes. Most of those programs are dead, and a node
//! that does come back brings its shards with it. So repair rebuilds nothing for them, and status does
//! not count them. Once a program has pinned them again, they are like any others.

use itertools::Itertools;
use saltpan_proto::{ArrayId, HolderSet, SeriesId};

use crate::Directory;
use crate::series::Record;

/// If more series than this are under-protected, status counts the others whoever they are kept for.
const MAX_LOOKED_AT: usize = 64 << 10;
/// Beyond so many damaged series, a drain may have to wait until nothing is kept for absent nodes.
const MAX_LOST_LOOKED_AT: usize = 4096;

impl Directory {
    /// Whether the holders that a series lacks are only away, and nobody who is present can read it.
    pub(crate) fn is_left_unrepaired(&self, record: &Record) -> bool {
        let lists_all = |set: &HolderSet| set.holders.iter().all(Option::is_some);
        self.is_only_for_absent(record) && record.series.sets().iter().all(lists_all)
    }

    fn is_only_for_absent(&self, record: &Record) -> bool {
        record.live_bytes == 0
            && self.arrays.is_kept_only_for_absent(&record.uses, record.born..record.touched)
    }

    /// The arrays whose versions for absent nodes have extents on a draining node that `is_lost`.
    /// Those cannot be moved, so the drain would wait for as long as they are kept.
    pub(crate) fn lost_in_way_of_drains(
        &self,
        is_lost: impl Fn(&HolderSet) -> bool,
    ) -> Vec<ArrayId> {
        let liveness = self.series.liveness();
        let most = if liveness.leaving.is_empty() { 0 } else { MAX_LOST_LOOKED_AT };
        let is_in_way = |set: &HolderSet| liveness.leaving_holder(set).is_some() && is_lost(set);
        let damaged = self.series.health().damaged.iter().take(most);
        let records = damaged
            .filter_map(|&id| self.series.get(id))
            .filter(|it| self.is_only_for_absent(it) && it.series.sets().iter().any(is_in_way));
        let arrays = records.flat_map(|it| &it.uses).map(|it| it.0);
        arrays.filter(|it| !self.arrays.released.contains(it)).sorted().dedup().collect()
    }

    /// The under-protected series that are [left unrepaired](Self::is_left_unrepaired), with their bytes.
    pub(crate) fn unrepaired(&self) -> impl Iterator<Item = (SeriesId, u64)> {
        let most = if self.arrays.kept_through.is_some() { MAX_LOOKED_AT } else { 0 };
        let exposed = self.series.health().under_protected.iter().take(most);
        exposed
            .filter(|&(&id, _)| self.series.get(id).is_some_and(|it| self.is_left_unrepaired(it)))
            .map(|(&id, &bytes)| (id, bytes))
    }
}
