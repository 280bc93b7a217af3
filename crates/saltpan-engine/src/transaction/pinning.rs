//! Keeping one version of some arrays without opening them: a transaction that has pins and no ranges.

use std::sync::Arc;

use saltpan_proto::directory::{Answer, Pin, PinQuery, Query};
use saltpan_proto::share::Payer;
use saltpan_proto::{ArrayId, PinnedArray, Reason, Result, User, Version};

use super::begin::{check_runs_programs, once_unpinned, retry};
use super::old_version::{check_holds, secure};
use super::outgoing::Outgoing;
use super::returning::announce_reader;
use super::{Role, Transaction};
use crate::calls::unpack;
use crate::membership::Job;
use crate::node::Node;

/// What a program asks to have pinned.
#[derive(Clone, Debug)]
pub struct PinRequest {
    /// Who asks.
    pub user: User,
    /// Which process.
    pub pid: u32,
    /// The arrays.
    pub arrays: Vec<ArrayId>,
    /// The version, which something must still hold.
    pub version: Version,
    /// See [`PinQuery::is_renewal`].
    pub is_renewal: bool,
}

/// Also describes each array. One that is `None` does not have the version, and is not pinned.
pub(crate) async fn pin(
    node: &Arc<Node>,
    PinRequest { user, pid, arrays, version, is_renewal }: PinRequest,
) -> Result<(Transaction, Vec<Option<PinnedArray>>)> {
    check_runs_programs(node)?;
    let _claim = is_renewal.then(|| node.lease.claims.start());
    let announced = announce_reader(node);
    Job::wait_for_service(node).await?;
    let uid = user.uid;
    let pin_of = move |array| Pin { array, version, uid };
    let is_listed = node.pins.is_listing(uid, version);
    let pin_all = || node.pins.pin(arrays.iter().copied().map(pin_of), Pin::UNCHECKED);
    let _early = pin_all();
    let _secured =
        if version < node.pins.horizon() { secure(node, pin_all()).await? } else { None };
    let ask = || async {
        let reader = (node.config.node, node.lease.incarnation().unwrap_or_default());
        let (user, arrays) = (user.clone(), arrays.clone());
        let query = Query::Pin(PinQuery { user, arrays, version, reader, is_renewal });
        unpack!(node.ask(query).await?, Answer::Pin(described) => described)
    };
    let mut described = once_unpinned(None, || retry(&ask)).await?;
    for (&array, found) in arrays.iter().zip(&mut described).take_while(|_| !is_listed) {
        if found.is_some_and(|it| it.is_for_holders) {
            match retry(|| check_holds(node, pin_of(array), is_renewal)).await {
                Err(why) if is_renewal && why.reason == Some(Reason::NotHeld) => *found = None,
                checked => checked?,
            }
        }
    }
    let found = arrays.iter().zip(&described).filter(|(_, it)| it.is_some());
    let mut pins = node.pins.pin(found.map(|(&array, _)| pin_of(array)), pid);
    // Begins at this version then need not wait for the leader.
    pins.mark_secured();
    if let Some(announced) = announced {
        announced.await;
    }
    let id = node.read_only_id();
    let txn = Transaction {
        node: node.clone(),
        id,
        version,
        role: Role::Alone,
        outgoing: Outgoing::new(node.clone(), id, Payer::of(&user)),
        user,
        pid,
        opened: Vec::new(),
        ranges: Vec::new(),
        pins: Arc::new(vec![pins].into()),
        job: None,
        inherited_job: None,
        deferred_lock: None,
        turn: None.into(),
        peer: None.into(),
    };
    Ok((txn, described))
}
