//! Which programs may begin a write on a node that is being drained.

use saltpan_proto::{Error, Result};

use crate::membership::refresh_membership;
use crate::node::Node;

/// The directory is asked before a program is sent away, since the drain may just have been undone.
pub(crate) async fn check_not_leaving(node: &Node, uid: u32, pid: u32) -> Result<()> {
    let id = node.config.node;
    let as_last_heard =
        || node.roster.membership().turns_writer_away(id, || is_leaving_rank(node, uid, pid));
    if as_last_heard() && (refresh_membership(node).await.is_err() || as_last_heard()) {
        let why = format!("node {id} is being drained; run the program on another node");
        return Err(Error::unavailable(why));
    }
    Ok(())
}

/// Whether this node is draining, and the process is a rank that must finish its step here.
pub(super) fn is_leaving_rank(node: &Node, uid: u32, pid: u32) -> bool {
    let dependants = node.dependants(&node.roster.membership());
    dependants.iter().any(|it| it.is_rank && (it.uid, it.pid) == (uid, pid))
}
