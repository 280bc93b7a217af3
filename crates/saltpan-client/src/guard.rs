//! Lets a layer above refuse this process's changes, or put conditions on them.
//!
//! `saltpan-team` sets the guard of a job. Until one is set, everything is allowed.

use std::cell::Cell;
use std::sync::OnceLock;

use saltpan_proto::team::Standing;

use crate::{ArraySpec, CatalogChange, Error, Expected, PoolId, Result, Revision, TxnId};

pub(crate) static GUARD: OnceLock<&'static dyn Guard> = OnceLock::new();

thread_local! {
    static IS_EXEMPT: Cell<bool> = const { Cell::new(false) };
}

/// Is told of every change that the process makes. Begin calls go to a [`GuardedBegin`](crate::GuardedBegin).
pub trait Guard: Sync {
    /// The process has connected, and has the preloaded library.
    fn handle_preload(&self) {}

    /// The process has opened a batch.
    fn handle_batch(&self, _pool: PoolId, _id: TxnId) {}

    /// Runs before an end call that commits. Gives the revision to commit with it.
    fn admit_commit(&self, _id: TxnId, revision: Option<Revision>) -> Result<Option<Revision>> {
        Ok(revision)
    }

    /// Gives the error for an end call that has failed.
    fn explain_commit(&self, _id: TxnId, error: Error) -> Error {
        error
    }

    /// A transaction or a batch has ended.
    fn handle_end(&self, _id: TxnId) {}

    /// Runs before a change to the catalog. Gives further conditions for the same log entry.
    fn admit_change(&self, _pool: PoolId, _change: &CatalogChange) -> Result<Vec<Expected>> {
        Ok(Vec::new())
    }

    /// Gives the error for any other call that has failed.
    fn explain(&self, error: Error) -> Error {
        error
    }

    /// What the process knows of its place in a job.
    fn standing(&self) -> Standing {
        Standing::default()
    }

    /// Whether other processes of a job may make the same arrays and groups as this one.
    fn is_job(&self) -> bool {
        false
    }

    /// Whether an array that exists is the one that a job asks for.
    fn is_as_asked(&self, found: &ArraySpec, asked: &ArraySpec) -> bool {
        found == asked
    }
}

struct Unguarded;

impl Guard for Unguarded {}

pub(crate) fn guard() -> &'static dyn Guard {
    GUARD.get().copied().unwrap_or(&Unguarded)
}

/// What this thread tells its node with a read, or a change to the catalog.
pub(crate) fn standing() -> Standing {
    if is_exempt() { Standing::EXEMPT } else { guard().standing() }
}

/// Runs saltpan's own bookkeeping, which a guard does not count as the program's changes.
pub fn exempt<T>(work: impl FnOnce() -> T) -> T {
    let was_exempt = IS_EXEMPT.replace(true);
    let result = work();
    IS_EXEMPT.set(was_exempt);
    result
}

/// Whether this thread is inside [`exempt`].
pub fn is_exempt() -> bool {
    IS_EXEMPT.get()
}
