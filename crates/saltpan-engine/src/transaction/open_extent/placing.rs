//! Sealing an open extent, and sending it to its holders or to this node's flash.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::MutexGuard;
use saltpan_flash::{Durability, StoreError};
use saltpan_proto::share::{Limit, Payer};
use saltpan_proto::{Error, Holder, NodeId, Result, ShardKey, TxnId};

use super::{OpenExtent, Stage};
use crate::budget::Reservation;
use crate::shards::peer::Failure;
use crate::shards::{Location, Placed, Protection, Protector, ShardUse, Stored, admit, finish};
use crate::throughput::Sending;

/// Says whether a holder that an end call is going round has answered after all. Only an end call may
/// pass one, and only while it is making no record.
pub(super) type HolderIsBack<'a> = Option<&'a (dyn Fn() -> bool + Sync)>;

impl OpenExtent {
    /// Takes no more bytes, and starts placing the extent.
    pub fn seal(self: &Arc<Self>) {
        let mut stage = self.stage.lock();
        self.hold.lock().take();
        let (stored, room) =
            match std::mem::replace(&mut *stage, Stage::Sealed(Stored::verbatim(Bytes::new()))) {
                Stage::Filling(buffer, room) if buffer.len() > 0 => {
                    (finish(&self.txn.node, self.id, buffer), room)
                }
                Stage::Filling(..) => return,
                later => return *stage = later,
            };
        self.start_placing(stage, stored, room);
    }

    /// Starts placing an extent that was to be packed.
    pub fn send_unpacked(self: &Arc<Self>) {
        let mut stage = self.stage.lock();
        match std::mem::replace(&mut *stage, Stage::Packed) {
            Stage::Packing(stored, room) => self.start_placing(stage, stored, room),
            other => *stage = other,
        }
    }

    fn start_placing(
        self: &Arc<Self>,
        mut stage: MutexGuard<Stage>,
        stored: Stored,
        room: Reservation,
    ) {
        *stage = Stage::Sealed(stored.clone());
        // Counted before the lock is released, or a commit could find it neither filling nor in flight.
        let in_flight = self.txn.start_placing();
        drop(stage);
        let this = self.clone();
        self.txn.node.host.spawn(async move {
            let _placement = this.txn.note_placement();
            let placed = this.place_or_spill(&stored).await.map_err(|error| this.txn.fail(error));
            let stage = match placed {
                Ok(placed) => Stage::Placed(placed.clone(), Location::new(placed.extent)),
                Err(error) if !this.txn.may_strand() => Stage::Failed(error),
                Err(error) => return this.strand(stored, error),
            };
            *this.stage.lock() = stage;
            drop((room, in_flight));
        });
    }

    async fn place_or_spill(&self, stored: &Stored) -> Result<Placed> {
        let (node, nowhere) = (&self.txn.node, || Placed::nowhere(self.id, stored));
        tokio::select! {
            biased;
            // What cannot commit must not keep the network and the outbox from the next attempt.
            () = self.txn.until_doomed(), if !self.is_spilled() => {}
            placed = self.place(nowhere(), stored.bytes.clone(), &[], None) => match placed {
                Err(error) if !self.is_spilled() => self.txn.doom(error),
                placed => return placed,
            },
        }
        self.spill(nowhere(), stored.bytes.clone(), node.read_only_id()).await
    }

    pub(super) async fn place(
        &self,
        placed: Placed,
        bytes: Bytes,
        shun: &[NodeId],
        is_back: HolderIsBack<'_>,
    ) -> Result<Placed> {
        let (node, job) = (&*self.txn.node, self.txn.id);
        let first = self.txn.first_in_line.lock().await;
        let _turn = node.outbox.turn_to_place(self.txn.payer, bytes.len() as u64).await;
        drop(first);
        if job.is_read_only() {
            return self.spill(placed, bytes, job).await;
        }
        node.count("extents_placed", 1);
        let is_saved = self.protection == Protection::Saved;
        let sending = is_saved.then(|| node.throughput.start(bytes.len()));
        let protect =
            self.with_protector(shun, is_back, async |it| it.protect(placed, &bytes).await);
        let placed = node.timed("extent_place_us", protect).await?;
        sending.flatten().into_iter().for_each(Sending::finish);
        let flash_bytes = placed.extent.shard_bytes() * placed.extent.layout.width() as u64;
        self.on_flash.get_or_init(|| self.txn.note_placed(flash_bytes));
        Ok(placed)
    }

    /// Does some `work` that places its shards, on other nodes than those to `shun`.
    pub(super) async fn with_protector<T>(
        &self,
        shun: &[NodeId],
        is_back: HolderIsBack<'_>,
        work: impl AsyncFnOnce(&Protector<'_>) -> T,
    ) -> T {
        // The shards of an attempt that is given up would keep the write's last extents from the flash.
        let is_needed = |holder, key| match is_back {
            Some(_) if !self.txn.was_proposed() => {
                self.placed().is_some_and(|it| it.lists(holder, key))
            }
            _ => self.needs(holder, key),
        };
        let protector = Protector {
            node: &self.txn.node,
            job: self.txn.id,
            payer: self.txn.payer,
            protection: self.protection,
            foreseen_bytes: self.txn.foreseen_bytes(),
            near: self.txn.node.config.node,
            shun,
            waits_for_holders: true,
            may_commit: self.txn.may_yet_commit(),
            is_awaited: &|| self.txn.is_committing(),
            discards: &self.discards,
            is_needed: &is_needed,
            on_no_room: &|error| self.txn.note_no_room(error),
            is_called_off: is_back.unwrap_or(&|| false),
        };
        work(&protector).await
    }

    /// Whether a shard is one of its present ones, or may be in a record. Records are made only once
    /// the transaction has ended, and only of extents that are placed.
    pub(super) fn needs(&self, holder: NodeId, key: ShardKey) -> bool {
        self.placed().is_some_and(|it| it.lists(holder, key) || self.txn.check_open().is_err())
    }

    /// A temporary goes straight to this node's flash, unknown to the directory.
    async fn spill(&self, placed: Placed, bytes: Bytes, placed_by: TxnId) -> Result<Placed> {
        self.spill_for(self.txn.payer, placed, bytes, placed_by).await
    }

    pub(super) async fn spill_for(
        &self,
        payer: Payer,
        mut placed: Placed,
        bytes: Bytes,
        placed_by: TxnId,
    ) -> Result<Placed> {
        let node = &self.txn.node;
        let key = ShardKey { name: placed.extent.layout.shard_name(self.id, 0), placed_by };
        let len = bytes.len() as u64;
        let full = || Error::no_space("this node's flash has no room for a temporary");
        let admitted = admit(node, (payer, ShardUse::Temporary), key, len);
        let admitted = admitted.map_err(|why| match (why, payer) {
            (Failure::OverShare | Failure::OverQuota, Payer::User(uid)) => {
                Error::no_space(Limit::UncommittedFlash.reached_by(uid))
            }
            _ => full(),
        })?;
        let stored = node.store_shard(key, bytes, Durability::Unsynced).await;
        // A put that fails may leave its shard, and the directory collects no temporary.
        stored.inspect_err(|_| node.delete_shard(key)).map_err(|error| match error {
            StoreError::Full => full(),
            error => Error::unavailable(format!("a temporary could not spill to flash: {error}")),
        })?;
        admitted.keep();
        placed.extent.holders[0] = Some(Holder { node: node.config.node, placed_by });
        Ok(placed)
    }
}
