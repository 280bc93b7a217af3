//! How many saved bytes are in extents without a third parity. Only the leader knows from which size on
//! an extent should have one, so they are counted by size.

use std::collections::BTreeMap;

use crate::proto::TOLERATED_LOSSES;

use super::record::Record;

/// Sizes are rounded down to a multiple of this.
const SIZE_STEP_BYTES: u64 = 32 << 10;

/// Plain bytes, by the stored size of their extents.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct NarrowBytes(BTreeMap<u64, u64>);

impl NarrowBytes {
    /// Adds or removes what `record` contributes.
    pub(super) fn count(&mut self, record: &Record, add: bool) {
        if record.scratch {
            return;
        }
        for extent in record.series.extents().filter(|it| it.set.layout.spare <= TOLERATED_LOSSES) {
            let size = extent.stored_len() / SIZE_STEP_BYTES * SIZE_STEP_BYTES;
            let sum = self.0.entry(size).or_default();
            *sum = if add { *sum + extent.plain_len() } else { *sum - extent.plain_len() };
            if *sum == 0 {
                self.0.remove(&size);
            }
        }
    }
}
