//! The calls that keep a version of many arrays.

use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, future};
use saltpan_engine::PinRequest;
use saltpan_proto::local::{Handle, MAX_PINNED_ARRAYS, Reply};
use saltpan_proto::{ArrayId, Error, Result, TxnId, Version};
use tokio::time::timeout;

use super::state::Session;
use super::transaction::FORGOTTEN;
use super::work::{Work, until_cancelled};

/// A hold stops the collection of every user's old versions, so it is short.
const HOLD_FOR: Duration = Duration::from_secs(2);

pub(super) fn hold_versions(session: &Session, handle: Handle) -> Result<Work> {
    let reservation = session.transactions.reserve(handle, 0)?;
    let engine = &session.gateway.engine;
    let hold = engine.hold_versions(session.user.uid);
    engine.host().spawn(async move {
        let _ = timeout(HOLD_FOR, reservation.forgotten.cancelled()).await;
        drop((hold, reservation));
    });
    Ok(future::ready(Ok(Reply::Done)).boxed())
}

pub(super) fn pin_arrays(
    session: Arc<Session>,
    handle: Handle,
    (arrays, version): (Vec<ArrayId>, Version),
    renews: Option<TxnId>,
) -> Result<Work> {
    if arrays.len() > MAX_PINNED_ARRAYS {
        return Err(Error::bad_value(format!(
            "pin at most {MAX_PINNED_ARRAYS} arrays in one call"
        )));
    }
    if renews.is_some() {
        session.gateway.restart.note_return(session.user.uid, session.pid);
    }
    let reservation = session.transactions.reserve_pins(handle, arrays.len())?;
    let forgotten = reservation.forgotten.clone();
    let work = async move {
        let (gateway, user, pid) = (&session.gateway, session.user.clone(), session.pid);
        let uid = user.uid;
        if let Some(id) = renews
            && gateway.engine.check_same_history(id).await.is_err()
        {
            return Ok(Reply::PinnedArrays { id, arrays: vec![None; arrays.len()] });
        }
        let request = PinRequest { user, pid, arrays, version, is_renewal: renews.is_some() };
        let (txn, arrays) = gateway.engine.pin(request).await?;
        let (id, _admitted) = (txn.id(), gateway.restart.admit_begun().await);
        let txn = reservation.fill(txn, Vec::new(), gateway.blocks.clone())?;
        gateway.inheritable.add((uid, pid), &txn);
        renews.into_iter().for_each(|earlier| gateway.restart.release_pins(uid, earlier));
        Ok(Reply::PinnedArrays { id, arrays })
    };
    Ok(until_cancelled(work.boxed(), forgotten, FORGOTTEN))
}
