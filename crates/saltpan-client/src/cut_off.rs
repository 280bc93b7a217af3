//! The batches that this process ended while their node went. The pool may still keep them for it.
//!
//! Their locks are a thread's, whichever connection it uses, so the record is the process's.

use std::sync::Mutex;

use saltpan_proto::local::Call;
use saltpan_proto::{ErrorKind, PoolId, TxnId};

use crate::interrupt::WaitLimit;
use crate::link::Link;
use crate::per_process::PerProcess;
use crate::{Result, lock};

fn batches() -> &'static Mutex<Vec<(PoolId, TxnId)>> {
    static BATCHES: PerProcess<Mutex<Vec<(PoolId, TxnId)>>> = PerProcess::new();
    BATCHES.get(|_| true, Mutex::default)
}

/// Notes that the program has ended a batch, of which the pool may not have heard.
pub(crate) fn note(link: &Link, batch: TxnId) {
    lock(batches()).push((link.peer.pool, batch));
}

/// Asks for the outcomes of those batches, which refuses any that is still open. Otherwise the pool
/// would take their locks for this program's own, and answer its next write with `Deadlock`.
pub(crate) fn settle(link: &Link, wait_limit: WaitLimit) -> Result<()> {
    let noted = lock(batches()).clone();
    for (pool, id) in noted.into_iter().filter(|it| it.0 == link.peer.pool) {
        match link.call(Call::Outcome { id }, wait_limit) {
            Err(error) if error.kind == ErrorKind::Unavailable => return Err(error),
            // It is open, and this connection is another user's.
            Err(error) if error.kind == ErrorKind::PermissionDenied => {}
            _ => lock(batches()).retain(|&it| it != (pool, id)),
        }
    }
    Ok(())
}
