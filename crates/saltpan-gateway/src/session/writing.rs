//! Storing, and ending a transaction.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::{FutureExt, future};
use saltpan_engine::{Urgency, WrittenBlock};
use saltpan_memory::{Direction, Priority};
use saltpan_proto::local::{Handle, RangeRef, Reply, ToProgram};
use saltpan_proto::{BLOCK_BYTES, Error, ErrorKind, Result, Revision};
use tokio::time::{Instant, timeout, timeout_at};

use super::block_read::BlockRead;
use super::merging;
use super::range::OpenRange;
use super::state::Session;
use super::transaction::OpenTxn;
use super::unsaved;
use super::work::Work;
use crate::account::Metric;
use crate::teams::OwnSteps;

/// An abort lets earlier stores land, so that the view keeps what it held, but frees the locks
/// after this long whatever happens.
const ABORT_TIMEOUT: Duration = Duration::from_secs(2);
/// What an end call keeps for freeing its locks, should its stores be too slow.
const RELEASE_RESERVE: Duration = Duration::from_millis(400);
/// No end call takes longer, whatever the program asks.
const MAX_COMMIT_TIME: Duration = Duration::from_secs(10);

pub(super) fn store(
    session: Arc<Session>,
    at: RangeRef,
    packed: Vec<Range<u64>>,
    slot: u32,
) -> Result<Work> {
    let (txn, range) = session.transactions.range(at)?;
    let open = &txn.ranges[range];
    let checked = locate_runs(open, &packed).and_then(|at| Ok((at, session.workspace_slot(slot)?)));
    let ((block, in_slot), slot) =
        checked.inspect_err(|error| poison_if_writable(&txn, range, error))?;
    let turn = open.write_order.take(vec![block]);
    let shared = txn.clone();
    let work = async move {
        let start = in_slot.iter().map(|place| place.start).min().unwrap_or(0);
        let end = in_slot.iter().map(|place| place.end).max().unwrap_or(0);
        let runs = packed.iter().zip(in_slot).map(|(run, place)| (run.start, slot.bytes(place)));
        let runs: Vec<_> = runs.collect();
        let mut is_cached = false;
        let written = async {
            // One run that needs no more memory may be compressed while it waits for its turn.
            if runs.len() > 1 || !slot.is_resident(start..end) {
                turn.come().await;
            }
            let _room = session.make_room_in(&slot, start..end).await?;
            if let Some((write, bytes)) =
                unsaved::copy_to_cache(&session, (&shared, range), &runs).await
            {
                turn.come().await;
                is_cached = true;
                return shared.engine.write_in_memory(write, bytes).await.map(|()| None);
            }
            shared.write(range, &runs, turn.come()).await
        };
        // The program may be in its end call already.
        let written = shared.engine.hasten(Instant::now() + MAX_COMMIT_TIME, written).await;
        // A store that fails early must not let later ones overtake earlier ones.
        turn.come().await;
        let written = written.inspect_err(|error| shared.poison(error))?;
        if runs.len() > 1 {
            let _ = shared
                .fill_scattered(range, &[block], true)
                .await
                .inspect_err(|it| shared.poison(it));
        }
        turn.fulfil();
        let bytes = runs.iter().map(|(_, bytes)| bytes.len() as u64).sum();
        session.account.add(Metric::StoredBytes, bytes);
        let reply = shared.stored();
        if !is_cached {
            keep_written(&session, shared, range, block, (bytes, written)).await;
        }
        Ok(reply)
    };
    Ok(txn.unless_forgotten(work.boxed()))
}

pub(super) fn scatter(
    session: Arc<Session>,
    at: RangeRef,
    packed: Vec<Range<u64>>,
    slot: u32,
    leisure: bool,
) -> Result<Work> {
    let (txn, range) = session.transactions.range(at)?;
    let open = &txn.ranges[range];
    let measured = check_writable(open).and_then(|()| open.measure(&packed));
    let checked = measured.and_then(|bytes| Ok((bytes, session.workspace_slot(slot)?)));
    let (bytes, mut slot) = checked.inspect_err(|error| poison_if_writable(&txn, range, error))?;
    let blocks = open.blocks_of(&packed);
    let turn = open.write_order.take(blocks.clone());
    let shared = txn.clone();
    let work = async move {
        turn.come().await;
        let written = async {
            let room = session.make_room_in(&slot, 0..bytes).await?;
            shared
                .write(range, &merging::end_to_end(&packed, slot.bytes(0..bytes)), async {})
                .await?;
            drop(room);
            let tidied = async {
                shared.fill_scattered(range, &blocks, leisure).await?;
                if leisure {
                    merging::merge(&session, (&shared, range), blocks, &mut slot).await?;
                }
                Ok(())
            };
            // An error would tell the program that its bytes are still in the slot, and only there.
            if let Err(error) = tidied.await {
                shared.poison(&error);
            }
            Ok(())
        };
        let written = shared.engine.hasten(Instant::now() + MAX_COMMIT_TIME, written).await;
        written.inspect_err(|error| shared.poison(error))?;
        turn.fulfil();
        session.account.add(Metric::StoredBytes, bytes);
        Ok(shared.stored())
    };
    Ok(txn.unless_forgotten(work.boxed()))
}

/// Acts on a writer's failure when it happens. Its program may be computing, or waiting for others.
pub(super) fn watch_for_failure(session: &Session, handle: Handle) {
    let (Ok(txn), Some(notices)) = (session.transactions.get(handle), session.notices.get()) else {
        return;
    };
    let (doomed, stranded) = (txn.engine.until_doomed(), txn.engine.until_stranded());
    let (txn, notices) = (Arc::downgrade(&txn), notices.clone());
    tokio::spawn(async move {
        doomed.await;
        txn.upgrade().inspect(|txn| txn.engine.unlock_if_doomed());
        if let Some(error) = stranded.await {
            let _ = notices.send(ToProgram::Stranded { txn: handle, error });
        }
    });
}

pub(super) fn salvage(
    session: Arc<Session>,
    at: RangeRef,
    saved: Range<u64>,
    slot: u32,
) -> Result<Work> {
    let (txn, range) = session.transactions.range(at)?;
    let (mut slot, shared) = (session.workspace_slot(slot)?, txn.clone());
    let turn = txn.ranges[range].write_order.take_all();
    let work = async move {
        turn.come().await;
        let next = shared.engine.salvage(range, saved).await;
        turn.fulfil();
        let Some(packed) = next? else { return Ok(Reply::Done) };
        let in_slot = 0..packed.end - packed.start;
        let _room = session.make_room_in(&slot, in_slot.clone()).await?;
        let _turn = session.share.loads.acquire().await;
        let (plan, _held) = session.share.plans.plan(&shared.engine, range, packed.clone()).await?;
        shared.engine.read(&plan, slot.bytes_mut(in_slot), Urgency::Demand).await?;
        Ok(Reply::Salvaged { packed })
    };
    Ok(txn.unless_forgotten(work.boxed()))
}

/// A commit that was sent behind a store must not go ahead without that store's bytes.
fn poison_if_writable(txn: &OpenTxn, range: usize, error: &Error) {
    if txn.ranges[range].writable {
        txn.poison(error);
    }
}

/// The block that all the runs lie in, and their places in its slot.
fn locate_runs(range: &OpenRange, packed: &[Range<u64>]) -> Result<(u64, Vec<Range<u64>>)> {
    check_writable(range)?;
    let places: Vec<_> = packed.iter().map(|run| range.locate(run)).collect::<Result<_>>()?;
    let block = places.first().map_or(0, |&(block, _)| block);
    let bytes: u64 = packed.iter().map(|run| run.end - run.start).sum();
    if places.iter().any(|&(other, _)| other != block) || bytes > BLOCK_BYTES {
        return Err(Error::bad_index("the runs of a store must lie apart, in one block"));
    }
    Ok((block, places.into_iter().map(|(_, in_slot)| in_slot).collect()))
}

fn check_writable(range: &OpenRange) -> Result<()> {
    let advice = "the range was declared read-only; declare it with write or update";
    if range.writable { Ok(()) } else { Err(Error::bad_value(advice)) }
}

/// Caches a block that was written whole, while there is memory that nothing else has a use for.
/// A job that reads in one sweep what it wrote in the last then finds that much of it in memory.
async fn keep_written(
    session: &Session,
    txn: Arc<OpenTxn>,
    range: usize,
    block: u64,
    (bytes, written): (u64, Option<WrittenBlock>),
) {
    let (open, blocks) = (&txn.ranges[range], &session.gateway.blocks);
    let mut priority = Priority::Opportunistic;
    if let Some(place) = open.place(block) {
        let (own_reads, has_readers) = (open.reading_scan(), blocks.readers.has_any(place.array));
        blocks.policy(|cache, _| {
            // The old slot has its huge page, and lies beside its neighbours already.
            if !has_readers && !cache.is_read_at_random(&place) {
                priority = Priority::Successor;
            }
            cache.supersede(&place, own_reads);
        });
    }
    let packed = open.grid.packed(block);
    if bytes < packed.end - packed.start {
        return;
    }
    let scan = open.scan(blocks, Direction::Writing);
    if scan.is_none() && bytes < BLOCK_BYTES {
        return;
    } else if scan.is_some_and(|scan| blocks.policy(|cache, _| cache.is_full_for(scan))) {
        // It would be the next to be evicted. The scan's clock must still advance.
        open.visit(blocks, Direction::Writing, block, 0);
        return;
    }
    // The bytes come back from the engine's buffer: the workspace may have changed since.
    let Ok(mut read) = BlockRead::plan(session, txn, range, packed).await else { return };
    read.visit(session, Direction::Writing);
    if !read.is_zeros() {
        read.keep(session, written, priority).await;
    }
}

pub(super) fn clear(session: &Session, at: RangeRef) -> Result<Work> {
    let (txn, range) = session.transactions.range(at)?;
    check_writable(&txn.ranges[range])?;
    let turn = txn.ranges[range].write_order.take_all();
    let shared = txn.clone();
    let work = async move {
        turn.come().await;
        shared.engine.clear(range).inspect_err(|error| shared.poison(error))?;
        turn.fulfil();
        Ok(Reply::Done)
    };
    Ok(txn.unless_forgotten(work.boxed()))
}

pub(super) fn foresee(session: &Session, handle: Handle, stored_bytes: u64) -> Result<Work> {
    let is_of_use = session.transactions.get(handle)?.engine.foresee(stored_bytes);
    Ok(std::future::ready(Ok(if is_of_use { Reply::Done } else { Reply::Declined })).boxed())
}

pub(super) fn commit(
    session: &Session,
    handle: Handle,
    revision: Option<(Revision, OwnSteps)>,
    within: Duration,
) -> Result<Work> {
    let txn = session.transactions.get(handle)?;
    txn.committing.store(true, Ordering::Relaxed);
    let (stored, within) = (after_stores(&txn), within.min(MAX_COMMIT_TIME));
    let (deadline, engine) = (Instant::now() + within, session.gateway.engine.clone());
    let work = async move {
        let _ = timeout(within - RELEASE_RESERVE.min(within / 4), stored).await;
        if !txn.ranges.iter().all(|range| range.write_order.all_fulfilled()) {
            txn.poison(&Error::refused("its bytes could not be written in time"));
        }
        let mut failure = txn.poisoned().cloned().map(refusal);
        if let Some((revision, steps)) = revision.as_ref().filter(|it| !it.1.is_empty()) {
            let checked = timeout_at(deadline, Box::pin(steps.check_revision(&engine, revision)));
            let late = |_| Err(Error::refused("the directory did not answer in time"));
            failure = failure.or(checked.await.unwrap_or_else(late).err());
        }
        let committed = match failure {
            None => {
                let revision = revision.map(|(revision, _)| revision);
                txn.engine
                    .commit_revised(revision, deadline.saturating_duration_since(Instant::now()))
                    .await
            }
            Some(cause) => {
                let _ = timeout_at(deadline, txn.engine.abort_now()).await;
                Err(cause)
            }
        };
        txn.close_ranges(committed.is_ok());
        committed.map(Reply::Committed)
    };
    Ok(work.boxed())
}

fn refusal(cause: Error) -> Error {
    match cause {
        Error { kind: ErrorKind::Refused, reason: None, .. }
        | Error { kind: ErrorKind::NoSpace, reason: None, .. } => cause,
        other => Error::refused(format!("one of its stores failed: {other}")),
    }
}

pub(super) fn abort(session: &Session, handle: Handle) -> Result<Work> {
    let txn = session.transactions.get(handle)?;
    let stored = after_stores(&txn);
    let work = async move {
        let _ = timeout(ABORT_TIMEOUT, stored).await;
        txn.engine.abort().await;
        txn.close_ranges(false);
        Ok(Reply::Done)
    };
    Ok(work.boxed())
}

pub(super) fn give_up(session: &Session, handle: Handle) -> Result<Work> {
    let txn = session.transactions.get(handle)?;
    txn.poison(&Error::refused("its end call has failed"));
    let released = txn.engine.abort_now();
    txn.close_ranges(false);
    Ok(released.map(|()| Ok(Reply::Done)).boxed())
}

/// Aborts with no call to answer or to charge for, so at most once for a transaction.
pub(super) fn abort_unasked(session: &Session, handle: Handle, why: &Error) {
    if let Ok(txn) = session.transactions.get(handle)
        && !txn.committing.swap(true, Ordering::Relaxed)
    {
        txn.poison(why);
        drop(give_up(session, handle));
    }
}

/// Ready once the stores that were sent so far are over.
fn after_stores(txn: &OpenTxn) -> impl Future<Output = ()> + use<> {
    let write_order: Vec<_> =
        txn.ranges.iter().map(|range| range.write_order.after_all()).collect();
    future::join_all(write_order).map(drop)
}
