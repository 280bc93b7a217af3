//! The memory of extents that no flash has taken, and that their programs may still load.
//!
//! None is ever dropped, so the bound is kept by taking no new bytes. A user is stopped early enough
//! that all they have in the outbox could follow, and the node would still take other users' bytes.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use saltpan_proto::share::Payer;

type Held = Arc<Mutex<BTreeMap<Payer, u64>>>;

pub(crate) struct Stranded {
    held: Held,
    outbox_bytes: u64,
}

/// Counts one extent until it is dropped.
pub(crate) struct StrandedCharge {
    held: Held,
    payer: Payer,
    bytes: u64,
}

impl Stranded {
    pub fn new(outbox_bytes: u64) -> Self {
        Self { held: Held::default(), outbox_bytes }
    }

    pub fn charge(&self, payer: Payer, bytes: u64) -> StrandedCharge {
        *self.held.lock().entry(payer).or_default() += bytes;
        StrandedCharge { held: self.held.clone(), payer, bytes }
    }

    /// How many bytes have to go before `payer` may open another extent.
    pub fn excess_bytes(&self, payer: Payer) -> u64 {
        let held = self.held.lock();
        let (own, all) = (held.get(&payer).copied().unwrap_or(0), held.values().sum::<u64>());
        own.saturating_sub(self.outbox_bytes / 4).max(all.saturating_sub(self.outbox_bytes / 3 * 4))
    }
}

impl Drop for StrandedCharge {
    fn drop(&mut self) {
        let mut held = self.held.lock();
        held.entry(self.payer).and_modify(|bytes| *bytes -= self.bytes);
        held.retain(|_, bytes| *bytes > 0);
    }
}
