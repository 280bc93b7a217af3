//! An open extent while it takes bytes, and when it must stop.

use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use saltpan_runtime::copy_past_cache;
use tokio::time::sleep;

use super::{OpenExtent, Stage};
use crate::shards::{Encoded, ExtentBuffer};

/// An extent that has not grown for this long gives its room up to writers who wait.
const IDLE_AFTER: Duration = Duration::from_millis(100);
/// So does one that is not full after this many such times, or would not be at its pace.
const MOST_LOOKS: u64 = 20;

impl OpenExtent {
    /// Takes as much of `bytes` as it will, and says where that went. `None` once it is sealed.
    pub fn append(self: &Arc<Self>, bytes: &[u8]) -> Option<Range<u64>> {
        let taken = self.fill(|buffer| Some(buffer.append(bytes)))?;
        if taken.is_empty() {
            self.seal();
        }
        Some(taken).filter(|taken| !taken.is_empty())
    }

    /// Takes a whole block that is compressed already, if it fits, and says where that went.
    pub fn append_block(self: &Arc<Self>, block: &Encoded) -> Option<Range<u64>> {
        self.fill(|buffer| buffer.append_block(block))
    }

    /// Copies its bytes from `start` on, if they are in memory and not compressed. Says whether it has.
    pub fn copy_verbatim(&self, start: u64, out: &mut [u8]) -> bool {
        let stage = self.stage.lock();
        let bytes = match &*stage {
            Stage::Filling(buffer, _) => buffer.verbatim(start..start + out.len() as u64),
            Stage::Sealed(stored) if stored.index.is_none() => {
                Some(&stored.bytes[start as usize..][..out.len()])
            }
            _ => None,
        };
        bytes.map(|bytes| copy_past_cache(out, bytes)).is_some()
    }

    pub fn is_filling(&self) -> bool {
        matches!(*self.stage.lock(), Stage::Filling(..))
    }

    /// Whether nothing has been written to it yet.
    pub fn is_empty(&self) -> bool {
        matches!(&*self.stage.lock(), Stage::Filling(buffer, _) if buffer.len() == 0)
    }

    fn fill<T>(self: &Arc<Self>, append: impl FnOnce(&mut ExtentBuffer) -> Option<T>) -> Option<T> {
        let mut stage = self.stage.lock();
        let Stage::Filling(buffer, _) = &mut *stage else { return None };
        let (taken, is_full) = (append(buffer), buffer.is_full());
        drop(stage);
        if is_full && self.hold.lock().is_none() {
            self.seal();
        }
        taken
    }

    /// Gives up all its room but what a stripe of full width needs. False if it has that much already.
    fn shrink(&self) -> bool {
        let Stage::Filling(buffer, room) = &mut *self.stage.lock() else { return false };
        let coding = self.txn.node.config.coding();
        let stored_bytes = coding.least_coded_bytes * (u64::from(coding.most_data_shards) + 1) / 2;
        let has_shrunk = buffer.limit_to(stored_bytes);
        if has_shrunk {
            let needed = self.protection.bytes_in_flight(stored_bytes) as usize;
            drop(room.split(room.num_permits().saturating_sub(needed)));
        }
        has_shrunk
    }
}

pub(super) async fn seal_when_idle(
    extent: Weak<OpenExtent>,
    capacity_bytes: u64,
    planned_bytes: u64,
) {
    let mut last_len = 0;
    for looks in 1.. {
        sleep(IDLE_AFTER).await;
        let Some(extent) = extent.upgrade() else { return };
        let len = match &*extent.stage.lock() {
            Stage::Filling(buffer, _) => buffer.len() as u64,
            _ => return,
        };
        let (node, payer) = (&extent.txn.node, extent.txn.payer);
        let is_slow_for = |bytes| looks >= MOST_LOOKS || len <= last_len + bytes / MOST_LOOKS;
        // One that is sealed too small to be coded takes over twice the flash, so it shrinks instead.
        let likely_len = len + (len - last_len) * MOST_LOOKS.saturating_sub(looks);
        let may_shrink = likely_len > len
            && likely_len.min(capacity_bytes) >= node.config.least_coded_bytes
            && is_slow_for(planned_bytes);
        // A slow writer must keep nobody waiting, and a quick one no other user.
        if node.outbox.is_wanted_by_others(payer) {
            return extent.seal();
        }
        if node.outbox.is_contended() {
            let has_shrunk = may_shrink && extent.shrink();
            if !has_shrunk && is_slow_for(capacity_bytes) {
                return extent.seal();
            }
        }
        last_len = len;
    }
}
