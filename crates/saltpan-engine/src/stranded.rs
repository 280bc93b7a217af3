//! The memory of extents that no flash has taken, and that their programs may still load.
//!
//! None is ever dropped, so the bound is kept by taking no new bytes. A user is stopped early enough
//! that all they have in the outbox could follow, and the node would still take other users' bytes.
//! One that goes to flash beyond its user's share still counts against that user, and no other.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use saltpan_proto::share::Payer;
use tokio::time::Instant;

#[derive(Default)]
struct Held {
    by_payer: BTreeMap<Payer, u64>,
    in_memory_bytes: u64,
    changed_at: Option<Instant>,
}

pub(crate) struct Stranded {
    held: Arc<Mutex<Held>>,
    outbox_bytes: u64,
}

/// Counts one extent until it is dropped.
pub(crate) struct StrandedCharge {
    held: Arc<Mutex<Held>>,
    payer: Payer,
    bytes: u64,
    in_memory_bytes: u64,
}

impl Stranded {
    pub fn new(outbox_bytes: u64) -> Self {
        Self { held: Arc::default(), outbox_bytes }
    }

    pub fn charge(&self, payer: Payer, bytes: u64) -> StrandedCharge {
        let mut held = self.held.lock();
        *held.by_payer.entry(payer).or_default() += bytes;
        held.in_memory_bytes += bytes;
        held.changed_at = Some(Instant::now());
        StrandedCharge { held: self.held.clone(), payer, bytes, in_memory_bytes: bytes }
    }

    /// How many bytes have to go before `payer` may open another extent.
    pub fn excess_bytes(&self, payer: Payer) -> u64 {
        let own = self.held.lock().by_payer.get(&payer).copied().unwrap_or(0);
        own.saturating_sub(self.outbox_bytes / 4).max(self.common_excess_bytes())
    }

    /// When an extent last came or went.
    pub fn changed_at(&self) -> Option<Instant> {
        self.held.lock().changed_at
    }

    /// How many have to leave memory before anyone may.
    pub fn common_excess_bytes(&self) -> u64 {
        self.held.lock().in_memory_bytes.saturating_sub(self.outbox_bytes / 3 * 4)
    }
}

impl StrandedCharge {
    pub fn leave_memory(&mut self) {
        let mut held = self.held.lock();
        held.in_memory_bytes -= std::mem::take(&mut self.in_memory_bytes);
        held.changed_at = Some(Instant::now());
    }
}

impl Drop for StrandedCharge {
    fn drop(&mut self) {
        self.leave_memory();
        let by_payer = &mut self.held.lock().by_payer;
        by_payer.entry(self.payer).and_modify(|bytes| *bytes -= self.bytes);
        by_payer.retain(|_, bytes| *bytes > 0);
    }
}
