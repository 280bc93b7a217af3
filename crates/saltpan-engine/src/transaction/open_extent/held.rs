//! An extent that is held in memory, and then copied into a pack.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use saltpan_proto::Incarnation;
use tokio::time::sleep;

use super::{ExtentIds, OpenExtent, Stage};
use crate::budget::Reservation;
use crate::outbox::Hold;
use crate::shards::{Compressor, ExtentBuffer, Limits, Protection};
use crate::transaction::write_state::WriteState;

const DROPPED_WITHIN: Duration = Duration::from_secs(3);

impl OpenExtent {
    /// An extent of `bytes` that is not sealed by being full.
    pub fn held(
        txn: &Arc<WriteState>,
        protection: Protection,
        compressor: Compressor,
        (bytes, room): (u64, Reservation),
        hold: Hold,
    ) -> Arc<Self> {
        let limits =
            Limits { stored_bytes: bytes, plain_bytes: bytes, compress_from_bytes: u64::MAX };
        let stage = Stage::Filling(ExtentBuffer::new(limits, compressor), room);
        let extent = Self::new(ExtentIds::default().next(&txn.node), protection, txn, stage);
        *extent.hold.lock() = Some(hold);
        extent
    }

    pub fn incarnation(&self) -> Incarnation {
        self.txn.id.incarnation
    }

    /// Takes no more bytes, and is not sent off either. False unless it was held.
    pub fn start_packing(&self) -> bool {
        let mut stage = self.stage.lock();
        let was_held = self.hold.lock().take().is_some();
        *stage = match std::mem::replace(&mut *stage, Stage::Packed) {
            Stage::Filling(buffer, room) if was_held => Stage::Packing(buffer.finish(), room),
            other => other,
        };
        was_held
    }

    /// Whether its bytes are in memory, and wait for its end call or its commit.
    pub fn is_held(&self) -> bool {
        matches!(*self.stage.lock(), Stage::Filling(..) | Stage::Packing(..))
    }

    /// Its size, if it is held and takes no more bytes.
    pub fn len_to_pack(&self) -> Option<u64> {
        match &*self.stage.lock() {
            Stage::Filling(buffer, _) if buffer.is_full() => Some(buffer.len() as u64),
            Stage::Packing(stored, _) => Some(stored.len),
            _ => None,
        }
    }

    /// Likewise, its bytes.
    pub fn bytes_to_pack(&self) -> Option<Bytes> {
        let encoded = match &*self.stage.lock() {
            Stage::Filling(buffer, _) if buffer.is_full() => buffer.read(0..buffer.len() as u64),
            Stage::Packing(stored, _) => stored.read(0..stored.len),
            _ => return None,
        };
        encoded.into_bytes()
    }

    pub fn note_packed(&self, pack: Arc<Self>, offset: u64) {
        self.packs.lock().push((pack, offset));
    }

    /// After a failed end call, only a view needs it. Most are dropped at once, and to send them all
    /// would add to the overload that made them fail.
    pub fn send_unpacked_if_kept(self: &Arc<Self>) {
        let extent = Arc::downgrade(self);
        self.txn.node.host.spawn(async move {
            sleep(DROPPED_WITHIN).await;
            extent.upgrade().inspect(Self::send_unpacked);
        });
    }

    /// Frees its memory, once a record that names its pack has committed.
    pub fn keep_only_packed(&self) {
        *self.stage.lock() = Stage::Packed;
    }

    /// The extent that has its bytes for the directory, which is its pack or itself, and where they start there.
    pub fn home(self: &Arc<Self>) -> (Arc<Self>, u64) {
        let is_packed = matches!(*self.stage.lock(), Stage::Packing(..) | Stage::Packed);
        self.packs.lock().last().filter(|_| is_packed).cloned().unwrap_or((self.clone(), 0))
    }
}
