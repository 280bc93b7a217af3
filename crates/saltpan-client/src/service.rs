//! Asking whether a program would be served, for one that can move its work to another node.

use std::path::Path;
use std::time::Duration;

use saltpan_proto::local::{Call, Reply};

use crate::interrupt::WaitLimit;
use crate::session::Session;
use crate::wire::unpack;
use crate::{Error, NodeId, PoolId, Result, locate};

/// Asks the node that a new connection would reach: that of the environment, or of the stand-in pool in
/// `dir`. Gives its pool, and for how long it has had its lease.
///
/// Fails if the node is gone, cut off or drained, or is silent for `within`.
pub fn check_service(
    dir: Option<&Path>,
    node: Option<NodeId>,
    within: Duration,
) -> Result<(PoolId, Duration)> {
    let (pool, reply) = ask(dir, node, Call::CheckService, within)?;
    let served = unpack!(reply, Reply::InService { for_ms } => Duration::from_millis(for_ms))?;
    Ok((pool, served))
}

/// The members that are in service, and yet do not answer that node. It calls every one of them.
pub fn silent_peers(
    dir: Option<&Path>,
    node: Option<NodeId>,
    within: Duration,
) -> Result<Vec<NodeId>> {
    let (_, reply) = ask(dir, node, Call::Status, within)?;
    let nodes = unpack!(reply, Reply::Status(status) => status.nodes)?;
    Ok(nodes.iter().filter(|it| it.state.serves() && it.report.is_none()).map(|it| it.id).collect())
}

fn ask(
    dir: Option<&Path>,
    node: Option<NodeId>,
    call: Call,
    within: Duration,
) -> Result<(PoolId, Reply)> {
    let sockets = dir.map_or_else(locate::from_environment, |dir| locate::in_pool(dir, node))?;
    let wait_limit = WaitLimit::interruptible(Some(within));
    let mut connected = Err(Error::unavailable("no node to connect to"));
    for socket in &sockets {
        connected = connected.or_else(|_| Session::connect(socket, wait_limit));
    }
    let session = connected?;
    Ok((session.link.peer.pool, session.link.call(call, wait_limit)?))
}
