//! What each call does.

use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, TryFutureExt, future};
use saltpan_engine::BeginRequest;
use saltpan_proto::directory::LockOwner;
use saltpan_proto::local::{Call, HeapClaim, Need, Reply};
use saltpan_proto::{ArrayId, Declared, Error, Index, Intent, Reason, Result, Version};
use tokio_util::sync::CancellationToken;

use super::reading::Wish;
use super::state::Session;
use super::tickets::TICKET_BYTES;
use super::work::{MIN_TIMEOUT_MS, Work, until_cancelled, with_timeout};
use super::{beginning, external, pinning, reading, writing};
use crate::admission::Term;
use crate::governor::ClaimRequest;
use crate::teams::OwnSteps;

/// Whether a call may wait for long, and so can be cancelled.
pub(super) fn waits(call: &Call) -> bool {
    matches!(
        call,
        Call::Begin { .. }
            | Call::WaitForChange { .. }
            | Call::Drain { .. }
            | Call::Team(_)
            | Call::AwaitService
    )
}

/// Whether the node may put a call off, until it is cancelled.
pub(super) fn is_postponed(call: &Call) -> bool {
    matches!(call, Call::PinPassing { need: Need::Later, .. })
}

/// Whether a call changes nothing, and has an answer that may be large.
pub(super) fn is_lookup(call: &Call) -> bool {
    matches!(
        call,
        Call::Array { .. }
            | Call::Arrays(_)
            | Call::Snapshots { .. }
            | Call::Status
            | Call::Locks { .. }
            | Call::Jobs { .. }
            | Call::Group { .. }
            | Call::Accesses { .. }
            | Call::Purged { .. }
            | Call::Givers
            | Call::HeldForms { .. }
            | Call::ExternalMask { .. }
            | Call::Histories { .. }
            | Call::Receipts(_)
            | Call::Schedules { .. }
            | Call::Doubts { .. }
    )
}

/// Does at once the part of a call that depends on the order of messages.
pub(super) fn start(
    session: &Arc<Session>,
    call: Call,
    mut cancel: Option<CancellationToken>,
) -> Work {
    let shared = session.clone();
    let timer = match call {
        Call::Begin { .. } | Call::BeginBatch { .. } => Some(&session.account.begins),
        Call::Commit { .. } | Call::CommitRevised { .. } => Some(&session.account.ends),
        _ => None,
    };
    let steps =
        OwnSteps::of_call(&session.gateway.teams, (session.user.uid, &session.caller), &call);
    let started = match call {
        Call::Begin { txn, ranges, at, timeout_ms, thread, batch, may_defer_lock, .. } => {
            beginning::begin(
                shared,
                txn,
                ranges,
                (at, batch, may_defer_lock),
                (thread, steps),
                timeout_ms,
            )
        }
        Call::BeginBatch { txn, thread } => beginning::begin_batch(shared, txn, thread, None),
        Call::AdoptBatch { txn, batch, thread } => {
            beginning::begin_batch(shared, txn, thread, Some(batch))
        }
        Call::Reclaim { txn, claim } => beginning::reclaim(shared, txn, *claim),
        Call::BeginSpill { txn, bytes } => beginning::begin_spill(&shared, txn, bytes),
        Call::Inherit { txn, from, range } => beginning::inherit(&shared, txn, from, range),
        Call::HoldVersions { txn } => pinning::hold_versions(&shared, txn),
        Call::PinArrays { txn, arrays, version, renews } => {
            pinning::pin_arrays(shared, txn, (arrays, version), renews)
        }
        Call::PinCached { range, blocks } => reading::pin_cached(shared, range, blocks),
        Call::Pin { range, block, ahead } => {
            let wish = Wish { is_ahead: ahead, may_pass: false, postponed: None };
            reading::pin(shared, range, block, wish)
        }
        Call::PinPassing { range, block, need } => {
            let wish =
                Wish { is_ahead: need != Need::Now, may_pass: true, postponed: cancel.take() };
            reading::pin(shared, range, block, wish)
        }
        Call::Load { range, packed, slot } => reading::load(shared, range, packed, slot),
        Call::Read { range, packed, knocks } => reading::read(shared, range, packed, knocks),
        Call::LoadRanges { txn, ranges, slot } => reading::load_ranges(shared, txn, ranges, slot),
        Call::Locate { range, from } => reading::locate(shared, range, from),
        Call::Store { range, packed, slot } => writing::store(shared, range, packed, slot),
        Call::Gather { range, packed, slot } => reading::gather(shared, range, packed, slot),
        Call::Scatter { range, packed, slot, leisure } => {
            writing::scatter(shared, range, packed, slot, leisure)
        }
        Call::StoreExternal { range, start, table, sample } => {
            external::store(&shared, range, start, (*table, sample))
        }
        Call::Stage { range, packed, fetches, under } => {
            external::stage(shared, range, packed, fetches, under)
        }
        Call::ExternalMask { range, packed } => external::mask(shared, range, packed),
        Call::Archive { txn, step } => external::archive(&shared, txn, step),
        Call::Clear { range } => writing::clear(&shared, range),
        Call::Commit { txn, within_ms } => {
            writing::commit(&shared, txn, None, Duration::from_millis(within_ms))
        }
        Call::CommitRevised { txn, within_ms, revision } => writing::commit(
            &shared,
            txn,
            Some((*revision, steps)),
            Duration::from_millis(within_ms),
        ),
        Call::Foresee { txn, stored_bytes } => writing::foresee(&shared, txn, stored_bytes),
        Call::Abort { txn } => writing::abort(&shared, txn),
        Call::GiveUp { txn } => writing::give_up(&shared, txn),
        Call::Salvage { range, saved, slot } => writing::salvage(shared, range, saved, slot),
        Call::WaitForChange { array, index, since, timeout_ms } => {
            Ok(wait_for_change(shared, (array, index), since, timeout_ms, steps))
        }
        Call::ClaimHeap(claim) => Ok(claim_heap(shared, claim).boxed()),
        Call::ReserveCopies { bytes } => {
            let is_granted = session.attachment.reserve_copies(bytes);
            Ok(future::ready(Ok(if is_granted { Reply::Done } else { Reply::Declined })).boxed())
        }
        call => Ok(ask_engine(shared, call, steps).boxed()),
    };
    let mut work = started.unwrap_or_else(|error| future::ready(Err(error)).boxed());
    if let Some(timer) = timer {
        work = timer.time(work).boxed();
    }
    match cancel {
        Some(cancel) => until_cancelled(work, cancel, "the call was cancelled"),
        None => work,
    }
}

/// A call will not be started. If it carried bytes, its transaction must not commit without them.
/// If it was to end one, the program takes that for ended, so its locks must go.
pub(super) fn reject(session: &Session, call: &Call, error: &Error) {
    if let Call::Store { range, .. } | Call::Scatter { range, .. } | Call::Clear { range } = call
        && let Ok(txn) = session.transactions.get(range.txn)
    {
        txn.poison(error);
    }
    if let &Call::Commit { txn, .. }
    | &Call::CommitRevised { txn, .. }
    | &Call::Abort { txn }
    | &Call::GiveUp { txn } = call
    {
        writing::abort_unasked(session, txn, error);
    }
}

async fn claim_heap(session: Arc<Session>, claim: HeapClaim) -> Result<Reply> {
    let _turn = session.share.heap_claims.acquire().await;
    let (answer, reply) = tokio::sync::oneshot::channel();
    let request = ClaimRequest { program: session.program.clone(), claim, answer };
    session.gateway.governor.claim(request);
    reply.await.map_err(|_| Error::unavailable("the node cannot measure its memory"))
}

/// Looks once more when the time is up, so that even a timeout of 0 finds what has already changed.
fn wait_for_change(
    session: Arc<Session>,
    (array, index): (ArrayId, Index),
    since: Version,
    timeout_ms: Option<u64>,
    steps: OwnSteps,
) -> Work {
    let work = async move {
        let (engine, user) = (&session.gateway.engine, &session.user);
        if !steps.is_empty() {
            let read = BeginRequest {
                user: user.clone(),
                owner: LockOwner { pid: session.pid, thread: 0 },
                ranges: vec![Declared { array, intent: Intent::Read(index.clone()) }],
                at: None,
                batch: None,
                may_defer_lock: false,
            };
            Box::pin(steps.check_wait(&read)).await?;
        }
        let waiting = engine.wait_for_change(user, array, index.clone(), since);
        let Some(timeout_ms) = timeout_ms else { return waiting.await };
        if let Ok(answer) = tokio::time::timeout(Duration::from_millis(timeout_ms), waiting).await {
            return answer;
        }
        let found = engine.find_change(user, array, index, since).await?;
        found.ok_or_else(|| Reason::NoChange.error(format!("nothing changed in {timeout_ms} ms")))
    };
    let in_all_ms = timeout_ms.map(|timeout_ms| timeout_ms.saturating_add(MIN_TIMEOUT_MS));
    with_timeout(work.map_ok(Reply::Version).boxed(), in_all_ms, "for a change")
}

/// The other calls that belong to no transaction.
async fn ask_engine(session: Arc<Session>, call: Call, steps: OwnSteps) -> Result<Reply> {
    let (engine, user) = (&session.gateway.engine, &session.user);
    match call {
        Call::Ticket => {
            let charge = session.share.charge(TICKET_BYTES, Term::Long)?;
            Ok(Reply::Ticket(session.tickets.keep(engine.ticket(&session.author()).await?, charge)))
        }
        Call::Catalog { ticket, change, expected, .. } => {
            let ticket = session.tickets.take(ticket)?;
            if !steps.is_empty() {
                Box::pin(steps.check_change(engine, &change)).await?;
            }
            let deleted = session.passing.note(&change);
            let is_creation = change.only_creates_an_array();
            let done = engine.redeem(ticket, change, expected).await;
            deleted.iter().for_each(|name| session.passing.forget(name));
            done.map(|id| if is_creation { Reply::Created(id) } else { Reply::Done })
        }
        Call::Array { name } => engine.array(&name).await.map(Reply::Array),
        Call::Group { name } => engine.group(&name).await.map(Reply::Group),
        Call::Arrays(listing) => engine.arrays(listing).await.map(Reply::Arrays),
        Call::Snapshots { after } => engine.snapshots(after).await.map(Reply::Snapshots),
        Call::Outcome { id } => engine.outcome(user, id).await.map(Reply::Outcome),
        Call::Team(call) => session
            .seat
            .call(&session.gateway.teams, (user, &session.caller, &session.share), call)
            .await
            .map(Reply::Team),
        Call::Account => Ok(Reply::Account(session.account.read())),
        Call::AwaitService => session.gateway.restart.joined().map(|()| Ok(Reply::Done)).await,
        Call::CheckDiallable => engine.check_diallable().map(|()| Reply::Done),
        Call::CheckService => {
            let served = engine.check_service(user.uid, session.pid).await?;
            Ok(Reply::InService { for_ms: served.as_millis() as u64 })
        }
        Call::Status => Ok(Reply::Status(engine.status().await)),
        Call::Locks { from } => engine.locks(from).await.map(Reply::Locks),
        // It may say yes wrongly, and a read that follows is checked.
        Call::Written { array, .. } if steps.changed(None).contains(&array) => {
            Ok(Reply::Written(true))
        }
        Call::Written { array, index } => {
            engine.is_written(user, array, index).await.map(Reply::Written)
        }
        Call::Accesses { arrays, version, is_kept } => {
            engine.accesses(arrays, version, is_kept).await.map(Reply::Accesses)
        }
        Call::Shared { arrays, bytes } => {
            engine.is_shared(user, arrays, bytes).await.map(Reply::Shared)
        }
        Call::FindDependent { paths, after, files } => {
            // It reads tables as a load does, and takes as much memory for that.
            let _turn = session.share.loads.acquire().await;
            let (found, last) = engine.find_dependent(&paths, &files, after).await?;
            Ok(Reply::Dependent { found, last })
        }
        Call::OtherKeepers { name } => {
            let _turn = session.share.loads.acquire().await;
            engine.other_keepers(&name).await.map(Reply::Keepers)
        }
        Call::Doubts { after } => engine.doubts(after).await.map(Reply::Doubts),
        Call::Histories { arrays } => engine.histories(user, arrays).await.map(Reply::Histories),
        Call::Receipts(query) => engine.receipts(user, query).await.map(Reply::Receipts),
        Call::DayOld => engine.day_old_version().await.map(Reply::DayOld),
        Call::Schedules { after } => engine.schedules(after).await.map(Reply::Schedules),
        Call::HeldForms { since, after } => {
            engine.held_forms(since, after).await.map(Reply::HeldForms)
        }
        Call::Givers => engine.givers(user.uid).await.map(Reply::Givers),
        Call::Purged { snapshot, after } => engine.purged(snapshot, after).await.map(Reply::Purged),
        Call::Jobs { name } => {
            name.iter().try_for_each(|name| saltpan_proto::check_name_length(name))?;
            Ok(Reply::Jobs(engine.jobs(user, name).await))
        }
        Call::Drain { node, mode } => engine.drain_in(mode, user, node).await.map(|()| Reply::Done),
        Call::Hold { nodes, for_s } => engine.hold(user, nodes, for_s).await.map(|()| Reply::Done),
        Call::Undrain { node } => engine.undrain(user, node).await.map(|()| Reply::Done),
        Call::AcceptRebuild { destroyed } => {
            engine.accept_rebuild(user, destroyed).await.map(Reply::Accepted)
        }
        Call::MoveNode { node, address } => {
            engine.move_node(user, node, address).await.map(|()| Reply::Done)
        }
        Call::Finalize { without } => engine.finalize(user, without).await.map(Reply::Finalized),
        Call::Resume(word) => engine.resume(user, word).await.map(Reply::Resumed),
        _ => Err(Error::bad_value("Hello may be said only once")),
    }
}

/// The slot of its workspace that a call has the node read or write.
pub(super) fn workspace_slot(call: &Call) -> Option<u32> {
    match *call {
        Call::Load { slot, .. }
        | Call::LoadRanges { slot, .. }
        | Call::Store { slot, .. }
        | Call::Gather { slot, .. }
        | Call::Scatter { slot, .. }
        | Call::Salvage { slot, .. } => Some(slot),
        _ => None,
    }
}
