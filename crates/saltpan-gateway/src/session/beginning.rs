//! The calls that begin a transaction.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, RandomState};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use futures::{FutureExt, future};
use saltpan_engine::{BeginRequest, Transaction};
use saltpan_proto::directory::LockOwner;
use saltpan_proto::local::{Claim, Handle, Hints, ReadRange, Reply};
use saltpan_proto::{Declared, Intent, Reason, Result, TxnId, Version, check_ranges};

use super::range::{OpenRange, RangeUse};
use super::restart::UNKNOWN_PID;
use super::state::Session;
use super::transaction::{FORGOTTEN, PendingTxn};
use super::work::{MIN_TIMEOUT_MS, Work, until_cancelled, with_timeout};
use super::writing;
use crate::teams::OwnSteps;

pub(super) fn begin(
    session: Arc<Session>,
    handle: Handle,
    ranges: Vec<(Declared, Hints)>,
    (at, batch, may_defer_lock): (Option<Version>, Option<TxnId>, bool),
    (thread, steps): (u64, OwnSteps),
    lock_wait_ms: Option<u64>,
) -> Result<Work> {
    // First, since a call that can never succeed must not be told to wait for room.
    check_ranges(ranges.iter().map(|(declared, _)| declared))?;
    let reservation = session.transactions.reserve(handle, ranges.len())?;
    let use_of = |(Declared { intent, .. }, hints): &(Declared, Hints)| RangeUse {
        hints: *hints,
        writable: intent.writes(),
        placed: !matches!(intent, Intent::Append(_)),
    };
    let uses: Vec<_> = ranges.iter().map(use_of).collect();
    // A part of a batch is logged with the batch.
    let is_logged = batch.is_none() && uses.iter().any(|it| it.writable);
    let read = BeginRequest {
        user: if is_logged { session.author() } else { session.user.clone() },
        owner: owner_in(&session, thread),
        ranges: ranges.into_iter().map(|(declared, _)| declared).collect(),
        at,
        batch,
        may_defer_lock,
    };
    let forgotten = reservation.forgotten.clone();
    let abandoned = session.transactions.after_abandoned();
    let work = async move {
        abandoned.await;
        let checked = (!steps.is_empty()).then(|| read.clone());
        if let Some(request) = &checked {
            Box::pin(steps.check_begin(request)).await?;
        }
        let lock_wait = lock_wait_ms.map(Duration::from_millis);
        let txn = match (session.gateway.engine.begin_within(read, lock_wait).await, &checked) {
            (Err(error), Some(request)) => {
                // If the steps have just been handed over, the program asks the next process.
                let _admitted = session.gateway.restart.admit_begun().await;
                return Err(steps.explain(request, error));
            }
            (begun, _) => begun?,
        };
        if let Some(Err(error)) = checked.map(|it| steps.check_lengths(&it, txn.ranges())) {
            Box::pin(txn.abort()).await;
            return Err(error);
        }
        let _admitted = session.gateway.restart.admit_begun().await;
        open(&session, session.pid, reservation, txn, &uses)
    };
    // The pool's own work is not waiting for locks, so a timeout of 0 takes free ones.
    let in_all_ms = lock_wait_ms.map(|lock_wait_ms| lock_wait_ms.max(MIN_TIMEOUT_MS));
    let work = until_cancelled(work.boxed(), forgotten, FORGOTTEN);
    Ok(with_timeout(work, in_all_ms, "for its locks"))
}

/// Opens a batch, or takes over an `earlier` process's.
pub(super) fn begin_batch(
    session: Arc<Session>,
    handle: Handle,
    thread: u64,
    earlier: Option<TxnId>,
) -> Result<Work> {
    let reservation = session.transactions.reserve(handle, 0)?;
    let owner = owner_in(&session, thread);
    let forgotten = reservation.forgotten.clone();
    let work = async move {
        let batch = match earlier {
            Some(id) => session.gateway.engine.adopt_batch(id, &session.user, owner).await?,
            None => session.gateway.engine.begin_batch(&session.author(), owner).await?,
        };
        open(&session, session.pid, reservation, batch, &[])
    };
    Ok(until_cancelled(work.boxed(), forgotten, FORGOTTEN))
}

pub(super) fn begin_spill(session: &Session, handle: Handle, bytes: u64) -> Result<Work> {
    let reservation = session.transactions.reserve(handle, 1)?;
    let txn = session.gateway.engine.spill(&session.user, bytes)?;
    let temporary = RangeUse { hints: Hints::default(), writable: true, placed: false };
    Ok(future::ready(open(session, session.pid, reservation, txn, &[temporary])).boxed())
}

pub(super) fn inherit(session: &Session, handle: Handle, from: TxnId, range: u32) -> Result<Work> {
    let reservation = session.transactions.reserve(handle, 1)?;
    let parent = session.gateway.inheritable.get(session.user.uid, from)?;
    let txn = parent.engine.fork(range as usize)?;
    let writable = parent.ranges[range as usize].writable;
    let snapshot = RangeUse { hints: Hints::default(), writable, placed: !writable };
    // The parent has made this connection, for a child that does not exist yet.
    Ok(future::ready(open(session, UNKNOWN_PID, reservation, txn, &[snapshot])).boxed())
}

pub(super) fn reclaim(session: Arc<Session>, handle: Handle, claim: Claim) -> Result<Work> {
    session.gateway.restart.note_return(session.user.uid, session.pid);
    let mut reservation = session.transactions.reserve_claim(handle)?;
    let (forgotten, hints) = (reservation.forgotten.clone(), claim.hints);
    let work = async move {
        let kept = take_handed_over(&session, &claim).await?;
        reservation.is_handed_over = kept.is_some();
        let txn = match kept {
            Some(txn) => txn,
            None => Box::pin(read_again(&session, claim)).await?,
        };
        let writable = txn.is_writable(0);
        let uses = [RangeUse { hints, writable, placed: !writable }];
        open(&session, session.pid, reservation, txn, &uses)
    };
    Ok(until_cancelled(work.boxed(), forgotten, FORGOTTEN))
}

/// The range as the last process handed it over, if it did.
async fn take_handed_over(session: &Session, claim: &Claim) -> Result<Option<Transaction>> {
    let (restart, uid) = (&session.gateway.restart, session.user.uid);
    if claim.reads.is_some() || !restart.is_self_contained(uid, claim) {
        let checked = session.gateway.engine.check_same_history(claim.from).await;
        checked.map_err(|error| Reason::NotKept.error(error.to_string()))?;
    }
    Ok(restart.take(uid, claim))
}

async fn read_again(session: &Session, claim: Claim) -> Result<Transaction> {
    let ReadRange { array, index, version } = claim.reads.ok_or_else(|| {
        let node = session.gateway.engine.node();
        Reason::NotKept.error(format!(
            "this program's node, {node}, is gone, and its next process does not have them"
        ))
    })?;
    let request = BeginRequest {
        user: session.user.clone(),
        owner: LockOwner { pid: session.pid, thread: 0 },
        ranges: vec![Declared { array, intent: Intent::Read(index) }],
        at: Some(version),
        batch: None,
        may_defer_lock: false,
    };
    session.gateway.engine.read_again(claim.from, request).await
}

/// Hands the program a transaction that the engine has begun. The process `pid` will claim it after a restart.
fn open(
    session: &Session,
    pid: u32,
    reservation: PendingTxn,
    txn: Transaction,
    uses: &[RangeUse],
) -> Result<Reply> {
    let begun =
        Reply::Begun { id: txn.id(), version: txn.version(), ranges: txn.ranges().to_vec() };
    let ranges = (txn.ranges().iter().zip(uses))
        .map(|(opened, &usage)| {
            OpenRange::new(&session.gateway.blocks, session.user.uid, opened, usage)
        })
        .collect();
    for (opened, usage) in txn.ranges().iter().zip(uses) {
        let sweeps = u64::from(usage.hints.sweeps.max(1));
        let (bytes, name) = (opened.selection.len(), &opened.array.spec.name);
        session.account.declared_bytes.add(bytes.saturating_mul(sweeps));
        let name = if name.is_empty() { "(temporaries)" } else { name };
        session
            .account
            .arrays
            .lock()
            .add(name, if usage.writable { [0, bytes] } else { [bytes, 0] });
    }
    let handle = reservation.handle;
    let txn = reservation.fill(txn, ranges, session.gateway.blocks.clone())?;
    session.gateway.inheritable.add((session.user.uid, pid), &txn);
    if uses.iter().any(|it| it.writable) {
        writing::watch_for_failure(session, handle);
    }
    Ok(begun)
}

fn owner_in(session: &Session, thread: u64) -> LockOwner {
    let secret = &session.gateway.config.owner_secret;
    lock_owner(secret, session.user.uid, (session.pid, session.attachment.number), thread)
}

/// Programs number their own threads, and one that has two connections is still one owner.
///
/// The kernel gives a pid of 0 for every program outside the node's pid namespace. Those can be
/// told apart only by their connections, whose numbers the node's next process gives out again.
///
/// A program chooses `thread`, so the hash has a secret key. It covers the user, since a connection
/// can outlive its pid, which another user's program may then get.
fn lock_owner(
    secret: &[u8; 32],
    uid: u32,
    (pid, connection): (u32, u64),
    thread: u64,
) -> LockOwner {
    static THIS_PROCESS: LazyLock<RandomState> = LazyLock::new(RandomState::new);
    let program = if pid == 0 { THIS_PROCESS.hash_one(connection) } else { pid.into() };
    let hasher = BuildHasherDefault::<DefaultHasher>::new();
    LockOwner { pid, thread: hasher.hash_one((secret, uid, program, thread)) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_thread_numbers_are_one_owner_only_within_one_program() {
        let owner = |pid, connection| lock_owner(&[0; 32], 1, (pid, connection), 1).thread;
        assert_eq!(owner(7, 0), owner(7, 1));
        assert_ne!(owner(7, 0), owner(8, 0));
        assert_ne!(owner(0, 0), owner(0, 1));
        assert_ne!(owner(0, 7), owner(7, 0));
    }

    #[test]
    fn a_user_who_has_kept_a_connection_does_not_own_the_locks_of_its_pids_next_program() {
        assert_ne!(lock_owner(&[0; 32], 1, (7, 0), 1), lock_owner(&[0; 32], 2, (7, 1), 1));
    }
}
