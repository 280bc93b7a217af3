//! Borrowing and loading: the calls that bring bytes to a program.

use std::ops::Range;
use std::sync::Arc;

use futures::FutureExt;
use saltpan_engine::Urgency;
use saltpan_memory::{Claim, Direction};
use saltpan_proto::local::{RangeRef, Reply};
use saltpan_proto::{Error, Result};

use super::loans::Fetching;
use super::request::Request;
use super::small_reads;
use super::state::Session;
use super::work::Work;
use crate::account::Figure;

/// A program may be this far over its allowance, which it may not have heard of yet.
const GRACE_SLOTS: u32 = 4;
/// Each run of a gather may be a read of its own, so this many count as one more load.
const RUNS_PER_LOAD: usize = 64;

pub(super) fn borrow(session: Arc<Session>, at: RangeRef, block: u64, ahead: bool) -> Result<Work> {
    let (txn, range) = session.transactions.range(at)?;
    let packed = txn.ranges[range].grid.packed(block);
    let request = Request::prepare(txn.clone(), range, packed.clone())?;
    let shared = txn.clone();
    let work = async move {
        // A plan and a fetch take far more memory than the call is charged, so few run at once.
        let turn = session.share.loads.acquire().await;
        let mut request = request.await?;
        if request.is_zeros() {
            session.account.add(Figure::ZeroBytes, request.len_bytes());
            return Ok(Reply::Zeros);
        }
        let promise = || session.loans.promise(session.allowance() + GRACE_SLOTS);
        let lent = if ahead {
            borrow_ahead(&session, &mut request).await?
        } else if let Some(promise) = promise() {
            Some(borrow_now(&session, &mut request, promise).await?)
        } else {
            drop((request, turn));
            let promise = session.wait_for_slot(promise).await?;
            let _turn = session.share.loads.acquire().await;
            let mut request = Request::plan(shared, range, packed).await?;
            Some(borrow_now(&session, &mut request, promise).await?)
        };
        let Some(slot) = lent else {
            session.account.add(Figure::PrefetchDeclinedBlocks, 1);
            return Ok(Reply::Declined);
        };
        Ok(Reply::Lent { slot })
    };
    Ok(txn.unless_forgotten(work.boxed()))
}

async fn borrow_ahead(session: &Session, request: &mut Request) -> Result<Option<u32>> {
    let Some(promise) = session.loans.promise(session.allowance()) else { return Ok(None) };
    request.visit(session, Direction::Reading);
    let claim = Claim::Ahead(session.loans.fetching().into());
    let Some(lease) = request.reserve(session, claim) else { return Ok(None) };
    if request.fill(session, &lease, Urgency::Ahead).await? {
        lease.mark_prefetched(&session.account);
    }
    Ok(Some(promise.lend(lease)))
}

async fn borrow_now(
    session: &Session,
    request: &mut Request,
    promise: Fetching<'_>,
) -> Result<u32> {
    request.visit(session, Direction::Reading);
    let lease = request.reserve(session, Claim::Owed).ok_or_else(|| {
        Error::Unavailable("the user's programs hold every slot of the node's cache".into())
    })?;
    request.fill(session, &lease, Urgency::Demand).await?;
    lease.mark_used();
    Ok(promise.lend(lease))
}

pub(super) fn load(
    session: Arc<Session>,
    at: RangeRef,
    packed: Range<u64>,
    slot: u32,
) -> Result<Work> {
    let (txn, range) = session.transactions.range(at)?;
    let (_, in_slot) = txn.ranges[range].locate(&packed)?;
    let request = Request::prepare(txn.clone(), range, packed)?;
    let mut slot = session.workspace_slot(slot)?;
    let work = async move {
        let _room = session.make_room_in(&slot, in_slot).await?;
        let _turn = session.share.loads.acquire().await;
        request.await?.load(&session, &mut slot).await?;
        Ok(Reply::Done)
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
    let stored = open.turns.after_writes_to(&open.blocks_of(&packed));
    let work = async move {
        let _room = session.make_room_in(&slot, 0..bytes).await?;
        let loads = 1 + packed.len() / RUNS_PER_LOAD;
        let _turn = session.share.loads.acquire_many(loads as u32).await;
        stored.await;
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
