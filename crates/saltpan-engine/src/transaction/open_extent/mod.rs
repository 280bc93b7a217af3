//! An extent that an open transaction is writing: filled in memory, sealed, then placed.
//!
//! It stays whole in memory until all its holders have synced it. So a holder that fails is simply
//! replaced, and no holder ever has part of a shard.

mod external;
mod filling;
mod held;
mod placing;
mod resident;
mod stranding;
mod top_up;

use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

use futures::FutureExt;
use parking_lot::Mutex;
use saltpan_proto::{BLOCK_BYTES, Error, Extent, ExtentId, NodeId, Result, Series, TxnId};

use self::filling::seal_when_idle;
use self::stranding::reserve;
use super::write_state::{OnFlash, WriteState};
use crate::budget::Reservation;
use crate::config::{RANK_EXTENT_BYTES, THREAD_EXTENT_BYTES};
use crate::node::Node;
use crate::outbox::Hold;
use crate::shards::{
    Compressor, Discards, Encoded, ExtentBuffer, FetchError, Limits, Location, Placed, Protection,
    Route, Stored, fetch, peer, planned_extent_bytes,
};
use crate::stranded::StrandedCharge;

pub(super) struct OpenExtent {
    id: ExtentId,
    protection: Protection,
    txn: Arc<WriteState>,
    stage: Mutex<Stage>,
    /// The commit and the background top-up take turns.
    repairing: tokio::sync::Mutex<()>,
    discards: Discards,
    on_flash: OnceLock<OnFlash>,
    /// Its last top-up could not read it.
    is_lost: AtomicBool,
    /// It was stranded, and has gone to this node's flash although its user's share of that is full.
    is_beyond_share: AtomicBool,
    /// Present while it is filling, and is held for a pack. Locked after `stage`.
    hold: Mutex<Option<Hold>>,
    /// The packs that have a copy of it, the latest last, each with where that starts.
    packs: Mutex<Vec<(Arc<OpenExtent>, u64)>>,
}

enum Stage {
    Filling(ExtentBuffer, Reservation),
    Sealed(Stored),
    /// Its end call is trying to commit it as part of a pack.
    Packing(Stored, Reservation),
    /// That has happened.
    Packed,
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
        let counted = (capacity > THREAD_EXTENT_BYTES).then(|| node.outbox.count_filling(bytes));
        let among_ranks = match counted {
            Some(None) => reserve_for_rank(txn, protection, capacity.min(RANK_EXTENT_BYTES)).await,
            _ => None,
        };
        let is_in_the_way = among_ranks.is_none();
        let (capacity, room) = match among_ranks {
            Some(reserved) => reserved,
            None => (capacity, node.timed("outbox_wait_us", reserve(txn, bytes)).await),
        };
        let compress_from_bytes = node.config.compress_from_bytes();
        let limits =
            Limits { stored_bytes: capacity, plain_bytes: most_bytes, compress_from_bytes };
        let stage = Stage::Filling(ExtentBuffer::new(limits, compressor), room);
        let extent = Self::new(ids.next(node), protection, txn, stage);
        if is_in_the_way {
            let watch = seal_when_idle(Arc::downgrade(&extent), capacity, planned);
            node.host.spawn(watch.map(|()| drop(counted)));
        }
        extent
    }

    /// An extent that is only ever read: from where it was placed, or with an error.
    pub fn finished(txn: &Arc<WriteState>, extent: Result<Extent>) -> Arc<Self> {
        let (id, stage) = match extent {
            Ok(it) => (it.id, Stage::Placed(Placed::listed(it.clone()), Location::new(it))),
            Err(error) => (txn.node.new_series_id().extent(0), Stage::Failed(error)),
        };
        Self::new(id, Protection::of(true), txn, stage)
    }

    /// One that an earlier process placed on other nodes, and that can be topped up.
    pub fn adopted(txn: &Arc<WriteState>, extent: Extent) -> Arc<Self> {
        let (id, protection) = (extent.id, Protection::of(extent.layout.spare == 0));
        let stage = Stage::Placed(Placed::unconfirmed(extent.clone()), Location::new(extent));
        Self::new(id, protection, txn, stage)
    }

    /// The transaction that wrote it.
    pub fn writer(&self) -> TxnId {
        self.txn.id
    }

    /// Waits until it is no longer on its way to its holders, once it is sealed.
    pub async fn landed(&self) {
        let _ = self.txn.landed().await;
    }

    fn new(id: ExtentId, protection: Protection, txn: &Arc<WriteState>, stage: Stage) -> Arc<Self> {
        Arc::new(Self {
            id,
            protection,
            txn: txn.clone(),
            stage: stage.into(),
            repairing: <_>::default(),
            discards: Discards::default(),
            on_flash: OnceLock::new(),
            is_lost: false.into(),
            is_beyond_share: false.into(),
            hold: Mutex::default(),
            packs: Mutex::default(),
        })
    }

    pub fn id(&self) -> ExtentId {
        self.id
    }

    /// Whether it is to survive losses, unlike a scratch array's.
    pub fn is_saved(&self) -> bool {
        self.protection == Protection::Saved
    }

    /// Whether it goes to this node's flash, where no commit can free it.
    pub fn is_spilled(&self) -> bool {
        self.txn.id.is_read_only()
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

    /// Reads some of it back, from wherever it is by now.
    pub async fn read(&self, bytes: Range<u64>, route: &Route<'_>) -> Result<Encoded, FetchError> {
        let mut read = self.read_own(bytes.clone(), route).await;
        // Also if it has been sent off since: a record that named a pack may have landed unheard.
        let mut packs = if read.is_err() { self.packs.lock().clone() } else { Vec::new() };
        while let (Err(_), Some((pack, offset))) = (&read, packs.pop()) {
            read = Box::pin(pack.read_own(offset + bytes.start..offset + bytes.end, route)).await;
        }
        read
    }

    async fn read_own(&self, bytes: Range<u64>, route: &Route<'_>) -> Result<Encoded, FetchError> {
        let location = match &*self.stage.lock() {
            Stage::Filling(buffer, _) => return Ok(buffer.read(bytes)),
            Stage::Sealed(stored) | Stage::Packing(stored, _) | Stage::Stranded { stored, .. } => {
                return Ok(stored.read(bytes));
            }
            Stage::Placed(_, location) => location.clone(),
            Stage::Packed => return Err(FetchError::Unavailable("it is in a pack".into())),
            Stage::Failed(error) => return Err(FetchError::Unavailable(error.to_string())),
        };
        fetch(&self.txn.node, &location, bytes, route).await
    }
}

/// With a rank on every core, the outbox has a few MiB for each. A large node has more room for them,
/// of which each gets an even share of what their end calls could send.
async fn reserve_for_rank(
    txn: &WriteState,
    protection: Protection,
    capacity: u64,
) -> Option<(u64, Reservation)> {
    let Node { outbox, roster, stranded, throughput, lease, .. } = &*txn.node;
    let most_bytes = throughput.most_unsent_bytes.get();
    let even_share = most_bytes / lease.writers.lock().len().max(1) as u64;
    let even_share = Some(even_share).filter(|&it| it >= THREAD_EXTENT_BYTES)?;
    let capacity = capacity.min(even_share / BLOCK_BYTES * BLOCK_BYTES);
    let [bytes, most_bytes] = [capacity, most_bytes].map(|it| protection.bytes_in_flight(it));
    let room = outbox.reserve_for_rank(bytes, most_bytes).await?;
    let has_flash = !roster.is_short_of_flash() && stranded.excess_bytes(txn.payer) == 0;
    has_flash.then_some((capacity, room))
}

impl PartialEq for OpenExtent {
    fn eq(&self, other: &Self) -> bool {
        self.id == other.id
    }
}

impl Eq for OpenExtent {}

impl Drop for OpenExtent {
    /// Overwritten or aborted. If no commit record ever named it, nobody else can know of it.
    /// No record names a temporary, although its transaction may have proposed one before it spilled.
    fn drop(&mut self) {
        let (node, stage) = (&self.txn.node, self.stage.get_mut());
        let Stage::Placed(placed, _) = stage else { return };
        for (holder, key) in placed.extent.shards() {
            if key.placed_by.is_read_only() || !self.txn.was_proposed() {
                peer::discard(node, holder, key);
            }
        }
    }
}
