//! Extents that no flash has taken.
//!
//! One that cannot be placed dooms its transaction, but a view may still load its bytes. It goes to
//! this node's flash as a temporary, or else stays in memory until there is room for that, or the
//! program takes it back. So does a temporary's own extent that the flash turns down.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use saltpan_proto::share::Payer;
use saltpan_proto::{Error, ShardKey};
use tokio::time::{Instant, sleep};

use super::{OpenExtent, Stage};
use crate::budget::Reservation;
use crate::node::Node;
use crate::shards::{Location, Placed, ShardUse, Stored, admit};
use crate::stranded::StrandedCharge;
use crate::transaction::write_state::WriteState;

/// How often a stranded extent is offered to this node's flash again.
const SPILL_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// How long a writer waits for stranded extents that do not get fewer.
const WAIT_FOR_STRANDED: Duration = Duration::from_secs(3);
/// How often it looks meanwhile.
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(100);

impl OpenExtent {
    /// Whether it counts towards the bound at which its user's writers are stopped.
    pub fn is_stranded(&self) -> bool {
        matches!(*self.stage.lock(), Stage::Stranded { .. })
            || self.is_beyond_share.load(Ordering::SeqCst)
    }

    pub(super) fn strand(self: &Arc<Self>, stored: Stored, error: Error) {
        let node = &self.txn.node;
        let charge = node.stranded.charge(self.txn.payer, stored.bytes.len() as u64);
        *self.stage.lock() = Stage::Stranded { stored, charge };
        self.txn.note_stranded(error);
        node.host.spawn(spill_when_there_is_room(Arc::downgrade(self)));
    }

    /// Puts a stranded extent on the flash that is kept for repair and drains, since the node is stopping.
    /// The next process charges it to its user.
    pub async fn spill_for_restart(&self) {
        let stored = match &*self.stage.lock() {
            Stage::Stranded { stored, .. } => stored.clone(),
            _ => return,
        };
        let (nowhere, id) = (Placed::nowhere(self.id, &stored), self.txn.node.read_only_id());
        if let Ok(placed) = self.spill_for(Payer::Repair, nowhere, stored.bytes, id).await {
            *self.stage.lock() = Stage::Placed(placed.clone(), Location::new(placed.extent));
        }
    }

    /// If it stops its user's writers and only forks still have it, their programs are told to take it
    /// back. They may be stopped, so those of a temporary lose it if that has freed nothing since the
    /// last call, at which the excess was `last_excess_bytes`.
    fn take_from_forks_if_in_the_way(&self, last_excess_bytes: &mut Option<u64>) {
        let excess_bytes = self.txn.node.stranded.excess_bytes(self.txn.payer);
        let families = if excess_bytes > 0 { self.txn.forked() } else { Vec::new() };
        let error = Error::no_space("this node's flash had no room for what a fork inherited");
        let is_recalled = families.iter().filter(|it| it.recall(self.id, &error)).count() > 0;
        let is_stuck = last_excess_bytes.is_some_and(|last| excess_bytes >= last);
        if let Some(family) = self.txn.family().filter(|_| is_stuck) {
            family.disinherit(self.id);
        }
        *last_excess_bytes = is_recalled.then_some(excess_bytes);
    }

    /// What stands in its place in a fork that has lost it.
    pub fn as_lost(&self) -> Arc<Self> {
        let problem = "this node's flash had no room for a temporary that was inherited by a fork";
        Self::finished(&self.txn, Err(Error::no_space(problem)))
    }
}

/// Room in the outbox, once the node could keep the bytes should they be stranded. If that does not
/// come, the transaction's writes fail.
pub(super) async fn reserve(txn: &WriteState, bytes: u64) -> Reservation {
    let Node { outbox, stranded, .. } = &*txn.node;
    // A writer that has failed must get on to take its bytes back.
    let excess_bytes = || {
        let may_strand = || txn.may_strand() && txn.check_writable().is_ok();
        Some(stranded.excess_bytes(txn.payer)).filter(|&bytes| bytes > 0 && may_strand())
    };
    loop {
        // Asked only with the room in hand, or any number could be queued behind the bound.
        let room = outbox.reserve(txn.payer, bytes).await;
        let Some(mut least_bytes) = excess_bytes() else { return room };
        drop(room);
        // A program may make temporaries by the hundred, and must not wait in vain for each.
        let changed_at = stranded.changed_at().filter(|_| txn.id.is_read_only());
        let mut fell_at = changed_at.unwrap_or_else(Instant::now);
        while let Some(bytes) = excess_bytes() {
            if bytes < least_bytes {
                (least_bytes, fell_at) = (bytes, Instant::now());
            } else if fell_at.elapsed() > WAIT_FOR_STRANDED {
                let problem = "this node's flash, or your share of it, is full, and so is its memory \
                    for writers that cannot commit; free some flash, or resume or end such programs";
                txn.fail(Error::no_space(problem));
                break;
            }
            sleep(LOOK_AGAIN_AFTER).await;
        }
    }
}

/// Its program may be stopped, and so take nothing back.
async fn spill_when_there_is_room(weak: Weak<OpenExtent>) {
    let mut excess_bytes = None;
    loop {
        sleep(SPILL_AGAIN_AFTER).await;
        let Some(extent) = weak.upgrade() else { return };
        let stored = match &*extent.stage.lock() {
            Stage::Stranded { stored, .. } => stored.clone(),
            _ => return,
        };
        let (node, id) = (&extent.txn.node, extent.txn.node.read_only_id());
        // A user who is over their share must not keep the others from writing.
        let is_in_the_way = node.stranded.common_excess_bytes() > 0;
        let payer = if is_in_the_way { Payer::Operator } else { extent.txn.payer };
        let nowhere = Placed::nowhere(extent.id, &stored);
        let Ok(placed) = extent.spill_for(payer, nowhere, stored.bytes, id).await else {
            extent.take_from_forks_if_in_the_way(&mut excess_bytes);
            continue;
        };
        let shard = placed.extent.shards().next();
        let stage = Stage::Placed(placed.clone(), Location::new(placed.extent));
        extent.is_beyond_share.store(is_in_the_way, Ordering::SeqCst);
        let old = std::mem::replace(&mut *extent.stage.lock(), stage);
        if let (true, Stage::Stranded { stored, mut charge }, Some((_, key))) =
            (is_in_the_way, old, shard)
        {
            charge.leave_memory();
            node.host.spawn(charge_when_there_is_room(
                weak,
                key,
                stored.bytes.len() as u64,
                charge,
            ));
        }
        return;
    }
}

/// A spilled extent counts as stranded until its user's share of the flash has room for it.
async fn charge_when_there_is_room(
    extent: Weak<OpenExtent>,
    key: ShardKey,
    bytes: u64,
    _charge: StrandedCharge,
) {
    let mut excess_bytes = None;
    while let Some(extent) = extent.upgrade() {
        let (node, payer) = (&extent.txn.node, extent.txn.payer);
        if let Ok(admitted) = admit(node, (payer, ShardUse::Temporary), key, bytes) {
            extent.is_beyond_share.store(false, Ordering::SeqCst);
            return admitted.keep();
        }
        extent.take_from_forks_if_in_the_way(&mut excess_bytes);
        drop(extent);
        sleep(SPILL_AGAIN_AFTER).await;
    }
}
