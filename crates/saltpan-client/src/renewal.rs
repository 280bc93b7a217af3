//! What an open transaction gets back from its node after a restart: its read ranges, or its batch.
//!
//! Views are not renewed here, but by their pager.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, TryLockError, Weak};

use saltpan_proto::local::{Call, ReadRange};

use crate::connection::Connection;
use crate::interrupt::WaitLimit;
use crate::link::Renewable;
use crate::remote::{MOST_CLAIMS, Remote, RemoteRange};
use crate::restart_wait::TRY_EVERY;
use crate::session::Session;
use crate::{Error, Hints, Result, TxnId, wire};

/// A read range, as the transaction began it.
pub(crate) struct Begun<'a> {
    pub(crate) remote: &'a RemoteRange,
    pub(crate) hints: Hints,
    pub(crate) reads: ReadRange,
}

type RenewedRange = (RemoteRange, Arc<Session>);

/// A transaction's renewed parts.
pub(crate) struct Renewals {
    pub(crate) connection: Connection,
    /// The transaction, to be renewed at the next restart too.
    owner: Weak<dyn Renewable>,
    /// Locked while the node is asked, so that nothing is claimed twice.
    renewed: Mutex<Renewed>,
}

/// Each part comes before its session, so that it is dropped first.
#[derive(Default)]
struct Renewed {
    ranges: BTreeMap<u32, RenewedRange>,
    batch: Option<(Arc<Remote>, Arc<Session>)>,
    last_session: Weak<Session>,
}

impl Renewals {
    pub(crate) fn new(connection: Connection, owner: Weak<dyn Renewable>) -> Self {
        Self { connection, owner, renewed: Mutex::default() }
    }

    /// Does some reading of a range whose first node has gone, and again if the next goes meanwhile.
    pub(crate) fn read<T>(
        &self,
        range: &Begun<'_>,
        mut read: impl FnMut(&RemoteRange, &Arc<Session>) -> Result<T>,
    ) -> Result<T> {
        let wait_limit = WaitLimit::interruptible(None);
        self.connection.repeating(wait_limit, |session| {
            let claimed = self.ranges(session, std::slice::from_ref(range), wait_limit)?.remove(0);
            let (remote, session) = claimed.map_err(Error::without_reason)?;
            read(&remote, &session)
        })
    }

    /// Some ranges as a node that is there knows them. Those that none does are claimed through `session`.
    pub(crate) fn ranges(
        &self,
        session: &Arc<Session>,
        ranges: &[Begun<'_>],
        wait_limit: WaitLimit,
    ) -> Result<Vec<Result<RenewedRange>>> {
        let (link, mut renewed) = (&session.link, self.lock(wait_limit)?);
        let mut all = Vec::new();
        for some in ranges.chunks(MOST_CLAIMS) {
            let ask = |range: &Begun<'_>| match renewed.ranges.get(&range.remote.position) {
                Some(known) if !known.0.txn.link.is_broken() => Ok(known.clone()),
                known => {
                    let (last, txn) = (known.map_or(range.remote, |it| &it.0), Remote::new(link));
                    let call = last.claim(&txn, range.hints, Some(range.reads.clone()), None);
                    Err((txn, link.ask(call).1))
                }
            };
            for (range, asked) in some.iter().zip(Vec::from_iter(some.iter().map(ask))) {
                all.push(asked.or_else(|(txn, answer)| {
                    let remote = range.remote.claimed(txn, link.wait(&answer, wait_limit)??)?;
                    let known = (remote, Arc::clone(session));
                    renewed.ranges.insert(range.remote.position, known.clone());
                    self.note(&mut renewed, session);
                    Ok(known)
                }));
            }
        }
        Ok(all)
    }

    /// The batch `id` as a node that is there knows it. If none does, it is adopted through `session`.
    pub(crate) fn batch(
        &self,
        session: &Arc<Session>,
        (id, thread): (TxnId, u64),
        wait_limit: WaitLimit,
    ) -> Result<Arc<Remote>> {
        let mut renewed = self.lock(wait_limit)?;
        if let Some((known, _)) = renewed.batch.as_ref().filter(|it| !it.0.link.is_broken()) {
            return Ok(Arc::clone(known));
        }
        let remote = Remote::new(&session.link);
        let call = Call::AdoptBatch { txn: remote.handle, batch: id, thread };
        wire::begun(session.link.call(call, wait_limit)?)?;
        renewed.batch = Some((Arc::clone(&remote), Arc::clone(session)));
        self.note(&mut renewed, session);
        Ok(remote)
    }

    fn note(&self, renewed: &mut Renewed, session: &Arc<Session>) {
        if !std::ptr::eq(renewed.last_session.as_ptr(), Arc::as_ptr(session)) {
            renewed.last_session = Arc::downgrade(session);
            session.link.renew_after_restart(self.owner.clone());
        }
    }

    /// The holder may be waiting for the node, and for longer than the caller will.
    fn lock(&self, mut wait_limit: WaitLimit) -> Result<MutexGuard<'_, Renewed>> {
        loop {
            match self.renewed.try_lock() {
                Ok(renewed) => return Ok(renewed),
                Err(TryLockError::Poisoned(renewed)) => return Ok(renewed.into_inner()),
                Err(TryLockError::WouldBlock) => {
                    std::thread::sleep(wait_limit.next_sleep()?.min(TRY_EVERY / 100));
                }
            }
        }
    }
}
