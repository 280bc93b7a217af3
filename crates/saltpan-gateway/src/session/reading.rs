//! The calls that bring bytes to a program: by mapping a cached block, or by copying.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::try_join_all;
use saltpan_engine::Urgency;
use saltpan_memory::{Direction, Priority};
use saltpan_proto::local::{
    Handle, MAX_BLOCKS_OF_CALL, MAX_RANGES_OF_CALL, MAX_READ_BYTES, RangeRef, Reply,
};
use saltpan_proto::{BLOCK_BYTES, Error, Result};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::block_read::{BlockRead, no_slot};
use super::mapped::PendingSlot;
use super::state::Session;
use super::work::Work;
use super::{mailboxes, small_reads};
use crate::account::Metric;
use crate::block_cache::PinnedBlock;

/// A program may be this far over its allowance, which it may not have heard of yet.
const GRACE_SLOTS: u32 = 4;
/// Each run of a gather may be a read of its own, so this many count as one more load.
const RUNS_PER_LOAD: usize = 64;
/// Likewise for whole ranges.
const RANGES_PER_LOAD: u64 = 4;

/// A block that is needed later is decoded after this long in any case, so that no call waits on a program.
const MOST_POSTPONED: Duration = Duration::from_millis(500);

/// How a program wants a block.
pub(super) struct Wish {
    /// Nobody waits for it yet.
    pub is_ahead: bool,
    /// Its view will not keep it.
    pub may_pass: bool,
    /// A passing block need not be decoded until this is cancelled.
    pub postponed: Option<CancellationToken>,
}

pub(super) fn pin(session: Arc<Session>, at: RangeRef, block: u64, wish: Wish) -> Result<Work> {
    let (txn, range) = session.transactions.range(at)?;
    let packed = txn.ranges[range].grid.packed(block);
    let read = BlockRead::prepare(session.clone(), txn.clone(), range, packed.clone())?;
    let shared = txn.clone();
    let work = async move {
        // A plan and a fetch take far more memory than the call is charged, so few run at once.
        let turn = session.share.loads.acquire().await;
        let mut read = read.await?;
        if read.is_zeros() {
            session.account.add(Metric::ZeroBytes, read.len_bytes());
            return Ok(Reply::Zeros);
        }
        let reserve_slot = || {
            let limit = session.allowance() + GRACE_SLOTS;
            session.mapped.reserve_slot(if session.arena.is_behind() { 0 } else { limit })
        };
        let slot_number = if wish.is_ahead {
            map_ahead(&session, &mut read, &wish, turn).await?
        } else if let Some(pending) = reserve_slot() {
            Some(map_now(&session, &mut read, &wish, pending).await?)
        } else {
            drop((read, turn));
            let pending = session.wait_for_slot(reserve_slot).await?;
            let _turn = session.share.loads.acquire().await;
            let mut read = BlockRead::plan(&session, shared, range, packed).await?;
            Some(map_now(&session, &mut read, &wish, pending).await?)
        };
        let Some(slot) = slot_number else {
            session.account.add(Metric::PrefetchDeclinedBlocks, 1);
            return Ok(Reply::Declined);
        };
        Ok(Reply::Pinned { slot })
    };
    Ok(txn.unless_forgotten(work.boxed()))
}

pub(super) fn pin_cached(session: Arc<Session>, at: RangeRef, blocks: Range<u64>) -> Result<Work> {
    let (txn, range) = session.transactions.range(at)?;
    if txn.ranges[range].writable || blocks.end.saturating_sub(blocks.start) > MAX_BLOCKS_OF_CALL {
        let problem =
            format!("one call pins up to {MAX_BLOCKS_OF_CALL} blocks, of a read-only range");
        return Err(Error::bad_value(problem));
    }
    let shared = txn.clone();
    let work = async move {
        let _turn = session.share.loads.acquire().await;
        let mut found = Vec::new();
        for block in blocks {
            let packed = shared.ranges[range].grid.packed(block);
            let mut read = BlockRead::plan(&session, shared.clone(), range, packed).await?;
            found.push(hold_cached(&session, &mut read));
            // One miss may be the range's first block, which is often only part of a cached one.
            if let [.., None, None] = found[..] {
                break;
            }
        }
        // Only now, so that a call that fails or is dropped leaves nothing pinned.
        let slots = found.into_iter().map(|it| it.map(|(pending, pinned)| pending.map(pinned)));
        Ok(Reply::PinnedRun(slots.collect()))
    };
    Ok(txn.unless_forgotten(work.boxed()))
}

/// The block is not offered to the tiers. Its view fits, and compressed copies would push out the rest of it.
fn hold_cached<'a>(
    session: &'a Session,
    read: &mut BlockRead,
) -> Option<(PendingSlot<'a>, PinnedBlock)> {
    let pending =
        read.is_cached(session).then(|| session.mapped.reserve_slot(session.allowance()))??;
    read.visit(session, Direction::Reading);
    let pinned = read.find(session).filter(|pinned| pinned.slot().is_some())?;
    session.account.add(Metric::MemoryHitBytes, read.len_bytes());
    Some((pending, pinned))
}

async fn map_ahead(
    session: &Session,
    read: &mut BlockRead,
    wish: &Wish,
    turn: impl Send,
) -> Result<Option<u32>> {
    let Some(pending) = session.mapped.reserve_slot(session.allowance()) else { return Ok(None) };
    read.visit(session, Direction::Reading);
    let priority = Priority::Prefetch(session.mapped.fetching().into());
    let passing = wish.may_pass.then(|| read.reserve_passing(session)).flatten();
    let Some(pinned) = passing.or_else(|| read.reserve(session, priority)) else { return Ok(None) };
    if let Some(postponed) = wish.postponed.as_ref().filter(|_| pinned.is_passing())
        && let Ok(_place) = session.gateway.blocks.postponed.try_acquire()
    {
        read.prefetch(session, &pinned).await?;
        drop(turn);
        let _ = timeout(MOST_POSTPONED, postponed.cancelled()).await;
    }
    if read.fill(session, &pinned, Urgency::Ahead).await? {
        pinned.mark_prefetched(&session.account);
    }
    Ok(Some(pending.map(pinned)))
}

async fn map_now(
    session: &Session,
    read: &mut BlockRead,
    wish: &Wish,
    pending: PendingSlot<'_>,
) -> Result<u32> {
    read.visit(session, Direction::Reading);
    let passing = wish.may_pass.then(|| read.reserve_passing(session)).flatten();
    let pinned =
        passing.or_else(|| read.reserve(session, Priority::Required)).ok_or_else(no_slot)?;
    read.fill(session, &pinned, Urgency::Demand).await?;
    pinned.mark_used();
    Ok(pending.map(pinned))
}

pub(super) fn load(
    session: Arc<Session>,
    at: RangeRef,
    packed: Range<u64>,
    slot: u32,
) -> Result<Work> {
    let (txn, range) = session.transactions.range(at)?;
    let (_, in_slot) = txn.ranges[range].locate(&packed)?;
    let read = BlockRead::prepare(session.clone(), txn.clone(), range, packed)?;
    let mut slot = session.workspace_slot(slot)?;
    let work = async move {
        let _room = session.make_room_in(&slot, in_slot).await?;
        let _turn = session.share.loads.acquire().await;
        session.wait_until_served().await?;
        read.await?.load(&session, &mut slot).await?;
        Ok(Reply::Done)
    };
    Ok(txn.unless_forgotten(work.boxed()))
}

pub(super) fn read(
    session: Arc<Session>,
    at: RangeRef,
    packed: Range<u64>,
    knocks: bool,
) -> Result<Work> {
    let (txn, range) = session.transactions.range(at)?;
    txn.ranges[range].locate(&packed)?;
    if txn.ranges[range].writable || packed.end - packed.start > MAX_READ_BYTES as u64 {
        let problem = format!("this call reads up to {MAX_READ_BYTES} bytes, of a read-only range");
        return Err(Error::bad_value(problem));
    }
    let (mut bytes, shared) = (vec![0; (packed.end - packed.start) as usize], txn.clone());
    let work = async move {
        let _turn = session.share.loads.acquire().await;
        let was_in_memory =
            small_reads::read_run(&session, (&shared, range), packed, &mut bytes).await?;
        if knocks && was_in_memory {
            mailboxes::knock(&session);
        }
        Ok(Reply::Read { bytes: bytes.into(), was_in_memory })
    };
    Ok(txn.unless_forgotten(work.boxed()))
}

pub(super) fn load_ranges(
    session: Arc<Session>,
    txn: Handle,
    ranges: Range<u32>,
    slot: u32,
) -> Result<Work> {
    let (txn, ranges) =
        (session.transactions.get(txn)?, ranges.start as usize..ranges.end as usize);
    let open = txn.ranges.get(ranges.clone()).filter(|all| {
        all.len() <= MAX_RANGES_OF_CALL
            && all.iter().all(|it| !it.writable && it.grid.len <= BLOCK_BYTES)
    });
    let bytes =
        open.map(|all| all.iter().map(|it| it.grid.len).sum()).filter(|&it| it <= BLOCK_BYTES);
    let bytes = bytes.ok_or_else(|| {
        Error::bad_index(format!("up to {MAX_RANGES_OF_CALL} read-only ranges must fit a slot"))
    })?;
    let (mut slot, shared) = (session.workspace_slot(slot)?, txn.clone());
    let work = async move {
        let _room = session.make_room_in(&slot, 0..bytes).await?;
        let _turn =
            session.share.loads.acquire_many(1 + ranges.len() as u64 / RANGES_PER_LOAD).await;
        session.wait_until_served().await?;
        let (session, txn, mut rest) = (&*session, &*shared, slot.bytes_mut(0..bytes));
        let read = |range: usize| {
            let grid = txn.ranges[range].grid;
            let out = rest.split_off_mut(..grid.len as usize).expect("they were added up");
            let runs = Vec::from_iter((0..grid.blocks()).map(|block| grid.packed(block)));
            async move { small_reads::read(session, (txn, range), &runs, out).await }.boxed()
        };
        try_join_all(Vec::from_iter(ranges.map(read))).await.map(|_| Reply::Done)
    };
    Ok(txn.unless_forgotten(work.boxed()))
}

pub(super) fn gather(
    session: Arc<Session>,
    at: RangeRef,
    packed: Vec<Range<u64>>,
    slot: u32,
) -> Result<Work> {
    let (txn, range) = session.transactions.range(at)?;
    let bytes = txn.ranges[range].measure(&packed)?;
    let (mut slot, shared) = (session.workspace_slot(slot)?, txn.clone());
    let open = &txn.ranges[range];
    let stored = open.write_order.after_writes_to(&open.blocks_of(&packed));
    let work = async move {
        let _room = session.make_room_in(&slot, 0..bytes).await?;
        let loads = 1 + packed.len() / RUNS_PER_LOAD;
        let _turn = session.share.loads.acquire_many(loads as u64).await;
        stored.await;
        session.wait_until_served().await?;
        small_reads::read(&session, (&shared, range), &packed, slot.bytes_mut(0..bytes)).await?;
        Ok(Reply::Done)
    };
    Ok(txn.unless_forgotten(work.boxed()))
}

pub(super) fn locate(session: Arc<Session>, at: RangeRef, from: u64) -> Result<Work> {
    let (txn, range) = session.transactions.range(at)?;
    let asked = txn.clone();
    let work = async move {
        // It plans as a load does, and takes as much memory for that.
        let _turn = session.share.loads.acquire().await;
        let (held_bytes, until) = asked.engine.locate(range, from).await?;
        Ok(Reply::Located { held_bytes: held_bytes.into_iter().collect(), until })
    };
    Ok(txn.unless_forgotten(work.boxed()))
}
