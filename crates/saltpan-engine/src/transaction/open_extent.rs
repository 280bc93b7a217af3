//! An extent that an open transaction is writing: filled in memory, sealed, then placed.
//!
//! It stays whole in memory until all its holders have synced it. So a holder that fails is simply
//! replaced, and no holder ever has part of a shard.
//!
//! One that cannot be placed dooms its transaction, but a view may still load its bytes. It goes to
//! this node's flash as a temporary, or else stays in memory until there is room for that, or the
//! program takes it back. So does a temporary's own extent that the flash turns down.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use saltpan_flash::{Durability, StoreError};
use saltpan_proto::share::{Limit, Payer};
use saltpan_proto::{
    Error, ExtentId, Holder, Incarnation, NodeId, Result, Series, ShardKey, TxnId,
};
use tokio::time::{Instant, sleep};

use super::write_state::WriteState;
use crate::budget::Reservation;
use crate::calls::KEEP_TRYING_FOR;
use crate::node::Node;
use crate::shards::peer::Failure;
use crate::shards::{
    Compressor, Discards, Encoded, ExtentBuffer, FetchError, Limits, Location, Placed, Protection,
    Protector, Route, ShardUse, Stored, admit, fetch, fetch_whole, finish, peer,
    planned_extent_bytes,
};
use crate::stranded::StrandedCharge;
use crate::throughput::Sending;

/// An extent that has not grown for this long gives its room up to writers who wait.
const IDLE_AFTER: Duration = Duration::from_millis(100);
/// So does one that is not full after this many such times, or would not be at its pace.
const MOST_LOOKS: u64 = 20;
/// How often a stranded extent is offered to this node's flash again.
const SPILL_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// How long a writer waits for stranded extents that do not get fewer.
const WAIT_FOR_STRANDED: Duration = Duration::from_secs(3);

pub(super) struct OpenExtent {
    id: ExtentId,
    protection: Protection,
    txn: Arc<WriteState>,
    stage: Mutex<Stage>,
    /// The commit and the background top-up take turns.
    repairing: tokio::sync::Mutex<()>,
    discards: Discards,
    /// Its last top-up could not read it.
    is_lost: AtomicBool,
}

enum Stage {
    Filling(ExtentBuffer, Reservation),
    Sealed(Stored),
    Placed(Placed, Arc<Location>),
    /// No flash has taken it.
    Stranded {
        stored: Stored,
        charge: StrandedCharge,
    },
    Failed(Error),
}

/// Numbers the extents that take one stream of bytes, so that they make few series.
#[derive(Default)]
pub(super) struct ExtentIds(Mutex<Option<ExtentId>>);

impl ExtentIds {
    fn next(&self, node: &Node) -> ExtentId {
        let mut last = self.0.lock();
        let next = match last.filter(|last| last.number() + 1 < Series::MAX_EXTENTS) {
            Some(last) => last.series().extent(last.number() + 1),
            None => node.new_series_id().extent(0),
        };
        *last.insert(next)
    }
}

impl OpenExtent {
    /// A new extent of at most `most_bytes`, and `most_stored_bytes` once compressed, once the node's outbox has room for it.
    pub async fn open(
        txn: &Arc<WriteState>,
        ids: &ExtentIds,
        protection: Protection,
        compressor: Compressor,
        (most_bytes, most_stored_bytes): (u64, u64),
    ) -> Arc<Self> {
        let node = &txn.node;
        let planned = planned_extent_bytes(node, protection);
        let capacity = planned.min(most_bytes).min(most_stored_bytes);
        let bytes = protection.bytes_in_flight(capacity);
        let room = node.timed("outbox_wait_us", reserve(txn, bytes)).await;
        let compress_from_bytes = node.config.compress_from_bytes();
        let limits =
            Limits { stored_bytes: capacity, plain_bytes: most_bytes, compress_from_bytes };
        let stage = Mutex::new(Stage::Filling(ExtentBuffer::new(limits, compressor), room));
        let extent = Arc::new(Self {
            id: ids.next(node),
            protection,
            txn: txn.clone(),
            stage,
            repairing: <_>::default(),
            discards: Discards::default(),
            is_lost: false.into(),
        });
        node.host.spawn(seal_when_idle(Arc::downgrade(&extent), capacity, planned));
        extent
    }

    pub fn id(&self) -> ExtentId {
        self.id
    }

    /// Whether it goes to this node's flash, where no commit can free it.
    pub fn is_spilled(&self) -> bool {
        self.txn.id.is_read_only()
    }

    pub fn is_lost(&self) -> bool {
        self.is_lost.load(Ordering::Relaxed)
    }

    pub fn is_stranded(&self) -> bool {
        matches!(*self.stage.lock(), Stage::Stranded { .. })
    }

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
        if is_full {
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

    /// Takes no more bytes, and starts placing the extent.
    pub fn seal(self: &Arc<Self>) {
        let mut stage = self.stage.lock();
        let (stored, room) =
            match std::mem::replace(&mut *stage, Stage::Sealed(Stored::verbatim(Bytes::new()))) {
                Stage::Filling(buffer, room) if buffer.len() > 0 => {
                    (finish(&self.txn.node, self.id, buffer), room)
                }
                Stage::Filling(..) => return,
                later => return *stage = later,
            };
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

    fn strand(self: &Arc<Self>, stored: Stored, error: Error) {
        let node = &self.txn.node;
        let charge = node.stranded.charge(self.txn.payer, stored.bytes.len() as u64);
        *self.stage.lock() = Stage::Stranded { stored, charge };
        self.txn.note_stranded(error);
        node.host.spawn(spill_when_there_is_room(Arc::downgrade(self)));
    }

    /// No program takes back a temporary's stranded extent that only forks still have. They lose it
    /// rather than stop their user's writers.
    fn take_from_forks_if_in_the_way(&self) {
        let is_in_the_way = self.txn.node.stranded.excess_bytes(self.txn.payer) > 0;
        if let Some(family) = self.txn.family().filter(|_| is_in_the_way) {
            family.disinherit(self);
        }
    }

    /// What stands in its place in a fork that has lost it.
    pub fn as_lost(&self) -> Arc<Self> {
        let problem = "this node's flash had no room for a temporary that was inherited by a fork";
        Arc::new(Self {
            id: self.txn.node.new_series_id().extent(0),
            protection: self.protection,
            txn: self.txn.clone(),
            stage: Mutex::new(Stage::Failed(Error::NoSpace(problem.into()))),
            repairing: <_>::default(),
            discards: Discards::default(),
            is_lost: false.into(),
        })
    }

    async fn place_or_spill(&self, stored: &Stored) -> Result<Placed> {
        let (node, nowhere) = (&self.txn.node, || Placed::nowhere(self.id, stored));
        tokio::select! {
            biased;
            // What cannot commit must not keep the network and the outbox from the next attempt.
            () = self.txn.until_doomed(), if !self.is_spilled() => {}
            placed = self.place(nowhere(), stored.bytes.clone(), &[]) => match placed {
                Err(error) if !self.is_spilled() => self.txn.doom(error),
                placed => return placed,
            },
        }
        self.spill(nowhere(), stored.bytes.clone(), node.read_only_id()).await
    }

    async fn place(&self, placed: Placed, bytes: Bytes, shun: &[NodeId]) -> Result<Placed> {
        let (node, job) = (&*self.txn.node, self.txn.id);
        let first = self.txn.first_in_line.lock().await;
        let _turn = node.outbox.turn_to_place(self.txn.payer, bytes.len() as u64).await;
        drop(first);
        if job.is_read_only() {
            return self.spill(placed, bytes, job).await;
        }
        let (payer, protection) = (self.txn.payer, self.protection);
        let (near, foreseen_bytes) = (node.config.node, self.txn.foreseen_bytes());
        let (discards, is_needed) = (&self.discards, &|holder, key| self.needs(holder, key));
        let on_no_room = &|error| self.txn.note_no_room(error);
        let protector = Protector {
            node,
            job,
            payer,
            protection,
            foreseen_bytes,
            near,
            shun,
            waits_for_holders: true,
            may_commit: self.txn.may_yet_commit(),
            discards,
            is_needed,
            on_no_room,
        };
        node.count("extents_placed", 1);
        let sending = (protection == Protection::Saved).then(|| node.throughput.start(bytes.len()));
        let placed = node.timed("extent_place_us", protector.protect(placed, &bytes)).await?;
        sending.flatten().into_iter().for_each(Sending::finish);
        Ok(placed)
    }

    /// Whether a shard is one of its present ones, or may be in a record. Records are made only once
    /// the transaction has ended, and only of extents that are placed.
    fn needs(&self, holder: NodeId, key: ShardKey) -> bool {
        self.placed().is_some_and(|it| it.lists(holder, key) || self.txn.check_open().is_err())
    }

    /// A temporary goes straight to this node's flash, unknown to the directory.
    async fn spill(&self, placed: Placed, bytes: Bytes, placed_by: TxnId) -> Result<Placed> {
        self.spill_for(self.txn.payer, placed, bytes, placed_by).await
    }

    async fn spill_for(
        &self,
        payer: Payer,
        mut placed: Placed,
        bytes: Bytes,
        placed_by: TxnId,
    ) -> Result<Placed> {
        let node = &self.txn.node;
        let key = ShardKey { name: placed.extent.layout.shard_name(self.id, 0), placed_by };
        let len = bytes.len() as u64;
        let full = || Error::NoSpace("this node's flash has no room for a temporary".into());
        let admitted = admit(node, (payer, ShardUse::Temporary), key, len);
        let admitted = admitted.map_err(|why| match (why, payer) {
            (Failure::OverShare | Failure::OverQuota, Payer::User(uid)) => {
                Error::NoSpace(Limit::UncommittedFlash.reached_by(uid))
            }
            _ => full(),
        })?;
        node.store_shard(key, bytes, Durability::Unsynced).await.map_err(|error| match error {
            StoreError::Full => full(),
            error => Error::Unavailable(format!("a temporary could not spill to flash: {error}")),
        })?;
        admitted.keep();
        placed.extent.holders[0] = Some(Holder { node: node.config.node, placed_by });
        Ok(placed)
    }

    /// Its holders, once it has them.
    pub fn placed(&self) -> Option<Placed> {
        self.located().map(|(placed, _)| placed)
    }

    /// A spilled shard does not count: it stays where it is, and its readers go when this node does.
    pub fn lies_on_any(&self, nodes: &[NodeId]) -> bool {
        let Stage::Placed(placed, _) = &*self.stage.lock() else { return false };
        placed.incarnations().any(|(holder, _)| nodes.contains(&holder))
    }

    fn located(&self) -> Option<(Placed, Arc<Location>)> {
        match &*self.stage.lock() {
            Stage::Placed(placed, location) => Some((placed.clone(), location.clone())),
            _ => None,
        }
    }

    /// Replaces or reconfirms the holders that are in `doubt`, and replaces those that share a domain.
    pub async fn repair(&self, doubt: impl Fn(NodeId, Incarnation) -> bool) -> Result<()> {
        self.repair_for(KEEP_TRYING_FOR, doubt).await
    }

    /// As [`Self::repair`], but it makes no new attempt to read the extent after `patience`.
    pub async fn repair_for(
        &self,
        patience: Duration,
        doubt: impl Fn(NodeId, Incarnation) -> bool,
    ) -> Result<()> {
        let _turn = self.repairing.lock().await;
        let Some((mut placed, location)) = self.located() else { return Ok(()) };
        placed.reconfirm(&self.txn.node, doubt).await;
        let sharing = placed.sharing_holders(&self.txn.node);
        placed.vacate(|holder| sharing.contains(&holder));
        self.top_up(placed, location, &[], patience).await
    }

    /// Takes its shards off these nodes.
    pub async fn leave(&self, nodes: &[NodeId]) -> Result<()> {
        let _turn = self.repairing.lock().await;
        let Some((mut placed, location)) = self.located() else { return Ok(()) };
        placed.vacate(|holder| nodes.contains(&holder));
        self.top_up(placed, location, nodes, KEEP_TRYING_FOR).await
    }

    /// Whether it was placed with fewer spares than the pool now asks for.
    pub fn lacks_spares(&self) -> bool {
        let roster = &self.txn.node.roster;
        self.placed().is_some_and(|placed| {
            let due =
                roster.with_candidates(&BTreeSet::new(), 0, |it| it.spares_due(self.protection));
            placed.extent.layout.spare < due
        })
    }

    async fn top_up(
        &self,
        mut placed: Placed,
        location: Arc<Location>,
        shun: &[NodeId],
        patience: Duration,
    ) -> Result<()> {
        let (node, _placement) = (&self.txn.node, self.txn.note_placement());
        if !placed.is_full() || self.lacks_spares() {
            let whole =
                fetch_whole(patience, node, &location, false, (self.txn.payer, self.protection))
                    .await;
            self.is_lost.store(whole.is_err(), Ordering::Relaxed);
            let (bytes, _room) = whole.map_err(|_| {
                Error::Refused(
                    "too many of the nodes that held its writes were lost while it was open".into(),
                )
            })?;
            placed = self.place(placed, bytes, shun).await?;
            // Repair may have moved what it has staged, and readers have heard of that.
            placed.extent.generation = location.extent().generation;
            node.count("topped_up_bytes", placed.extent.len);
        }
        location.update(placed.extent.clone());
        let before = self.placed().map(|it| Vec::from_iter(it.extent.shards()));
        *self.stage.lock() = Stage::Placed(placed, location);
        let mut replaced = before.unwrap_or_default();
        replaced.retain(|&(holder, key)| node.roster.is_up(holder) && !self.needs(holder, key));
        self.discards.discard(node, replaced).await;
        Ok(())
    }

    /// Reads some of it back, from wherever it is by now.
    pub async fn read(&self, bytes: Range<u64>, route: &Route<'_>) -> Result<Encoded, FetchError> {
        let location = match &*self.stage.lock() {
            Stage::Filling(buffer, _) => return Ok(buffer.read(bytes)),
            Stage::Sealed(stored) | Stage::Stranded { stored, .. } => return Ok(stored.read(bytes)),
            Stage::Placed(_, location) => location.clone(),
            Stage::Failed(error) => return Err(FetchError::Unavailable(error.to_string())),
        };
        fetch(&self.txn.node, &location, bytes, route).await
    }
}

/// Room in the outbox, once the node could keep the bytes should they be stranded. If that does not
/// come, the transaction's writes fail.
async fn reserve(txn: &WriteState, bytes: u64) -> Reservation {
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
                txn.fail(Error::NoSpace(problem.into()));
                break;
            }
            sleep(IDLE_AFTER).await;
        }
    }
}

/// Its program may be stopped, and so take nothing back.
async fn spill_when_there_is_room(weak: Weak<OpenExtent>) {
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
            extent.take_from_forks_if_in_the_way();
            continue;
        };
        let shard = placed.extent.shards().next();
        let stage = Stage::Placed(placed.clone(), Location::new(placed.extent));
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
    while let Some(extent) = extent.upgrade() {
        let (node, payer) = (&extent.txn.node, extent.txn.payer);
        if let Ok(admitted) = admit(node, (payer, ShardUse::Temporary), key, bytes) {
            return admitted.keep();
        }
        extent.take_from_forks_if_in_the_way();
        drop(extent);
        sleep(SPILL_AGAIN_AFTER).await;
    }
}

async fn seal_when_idle(extent: Weak<OpenExtent>, capacity_bytes: u64, planned_bytes: u64) {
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

impl PartialEq for OpenExtent {
    fn eq(&self, other: &Self) -> bool {
        self.id == other.id
    }
}

impl Eq for OpenExtent {}

impl Drop for OpenExtent {
    /// Overwritten or aborted. If no commit record ever named it, nobody else can know of it.
    fn drop(&mut self) {
        let (node, stage) = (&self.txn.node, self.stage.get_mut());
        let (Stage::Placed(placed, _), false) = (stage, self.txn.was_proposed()) else {
            return;
        };
        placed.extent.shards().for_each(|(holder, key)| peer::discard(node, holder, key));
    }
}
