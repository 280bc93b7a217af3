//! An extent of an unsaved step that stays in memory, as it was written, until that memory is needed.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use saltpan_proto::Error;

use super::{OpenExtent, Stage};
use crate::residents::Charge;
use crate::shards::{Location, Placed, Protection, Stored};
use crate::transaction::write_state::WriteState;

impl OpenExtent {
    /// One that has an id, and cannot be read until it has [settled](Self::settle).
    pub fn unsettled(txn: &Arc<WriteState>) -> Arc<Self> {
        let stage = Stage::Failed(Error::unavailable(String::new()));
        Self::new(txn.node.new_series_id().extent(0), Protection::of(true), txn, stage)
    }

    pub fn settle(self: &Arc<Self>, bytes: Bytes, charge: Charge) {
        let extent = Arc::downgrade(self);
        let spill = move || {
            let extent = extent.upgrade();
            async move { if let Some(extent) = extent { extent.leave_memory().await } else { true } }.boxed()
        };
        let mut stage = self.stage.lock();
        *stage = Stage::Sealed(Stored::verbatim(charge.attach(bytes, Arc::new(spill))));
    }

    /// False if the flash has no room. It then stays where it is.
    pub async fn leave_memory(&self) -> bool {
        let stored = match &*self.stage.lock() {
            Stage::Sealed(stored) => stored.clone(),
            _ => return true,
        };
        let (nowhere, txn) = (Placed::nowhere(self.id, &stored), &self.txn);
        let Ok(placed) = self.spill_for(txn.payer, nowhere, stored.bytes, txn.id).await else {
            return false;
        };
        txn.node.count("unsaved_evicted_bytes", stored.len);
        *self.stage.lock() = Stage::Placed(placed.clone(), Location::new(placed.extent));
        true
    }
}
