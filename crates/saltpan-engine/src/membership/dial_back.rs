//! Whether other nodes can open connections to this one.
//!
//! Heartbeats travel on connections that the node has dialled itself, so they show nothing of that.
//! It asks its peers to dial it, and stays out of service while they cannot.

use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use saltpan_proto::NodeId;
use saltpan_proto::directory::{Answer, NodeState, Query};
use tokio::time::{sleep, timeout};
use tracing::{error, info};

use crate::node::Node;
use crate::shards::peer::{self, Dialled};

const CHECK_EVERY: Duration = Duration::from_secs(2);
const CHECK_AGAIN_AFTER: Duration = Duration::from_millis(500);
/// Long enough for one lost packet to be sent again.
const DIAL_WITHIN: Duration = Duration::from_millis(1500);
/// Two of them may be dead, and two must agree.
const WITNESSES: usize = 4;
/// The first witness has this long before the others are asked too.
const HEAD_START: Duration = Duration::from_millis(100);

/// Returns once the node is not known to be out of its peers' reach.
pub(super) async fn until_diallable(node: &Node) {
    let is_undiallable = &node.lease.is_undiallable;
    let mut has_failed = false;
    while is_blocked(node).await {
        if std::mem::replace(&mut has_failed, true) && !is_undiallable.swap(true, Ordering::Relaxed)
        {
            error!("{}", explain(node));
            node.lease.news.notify_one();
        }
        sleep(CHECK_AGAIN_AFTER).await;
        // Without a lease it is told of no change, and its witnesses may leave.
        if let Ok(Answer::Membership(membership)) = node.ask(Query::Membership).await {
            node.roster.update(membership);
        }
    }
    if is_undiallable.swap(false, Ordering::Relaxed) {
        info!("this node can be dialled again");
    }
}

/// Never returns.
pub(super) async fn keep_checking(node: &Node) {
    loop {
        sleep(CHECK_EVERY).await;
        until_diallable(node).await;
    }
}

/// What is wrong and what to do about it, if the node cannot be dialled.
pub(crate) fn problem(node: &Node) -> Option<String> {
    node.lease.is_undiallable.load(Ordering::Relaxed).then(|| explain(node))
}

fn explain(node: &Node) -> String {
    format!(
        "node {} is out of service, because the others cannot connect to it at {}; open that port \
         in its firewall, and check `address` and `listen` in its configuration",
        node.config.node, node.config.address
    )
}

/// Whether no witness can dial this node. It takes two to put it out of service, and one to keep it out.
async fn is_blocked(node: &Node) -> bool {
    let witnesses = spread_after(node, node.config.node);
    let mut answers: FuturesUnordered<_> = (witnesses.iter().enumerate())
        .map(|(turn, &(witness, _))| async move {
            if turn > 0 {
                sleep(HEAD_START).await;
            }
            peer::dial_back(node, witness).await
        })
        .collect();
    let mut failures = 0;
    while let Some(answer) = answers.next().await {
        match answer {
            Dialled::Reached => return false,
            Dialled::Failed => failures += 1,
            Dialled::CannotTell => {}
        }
    }
    failures >= witnesses.len().clamp(1, 2) || (failures > 0 && problem(node).is_some())
}

/// Dials a `caller` that asks for it. A node that can dial nobody, as when names cannot be resolved,
/// is no witness: the whole pool would leave service, although its connections still work.
pub(crate) async fn witness(node: &Node, caller: NodeId, address: &str) -> Dialled {
    let dialled = if can_dial(node, address).await {
        Dialled::Reached
    } else {
        let mut others = spread_after(node, caller);
        if others.is_empty() {
            others.push((node.config.node, node.config.address.clone()));
        }
        let dials: FuturesUnordered<_> = others.iter().map(|it| can_dial(node, &it.1)).collect();
        if dials.any(std::future::ready).await { Dialled::Failed } else { Dialled::CannotTell }
    };
    node.roster.note_dialled(caller, dialled == Dialled::Failed, node.host.now());
    dialled
}

async fn can_dial(node: &Node, address: &str) -> bool {
    timeout(DIAL_WITHIN, node.network.can_dial(address)).await == Ok(true)
}

/// Some nodes in service other than this one and `start`, with their addresses: the next after
/// `start`, and others from all over the pool.
fn spread_after(node: &Node, start: NodeId) -> Vec<(NodeId, String)> {
    let membership = node.roster.membership();
    let round = membership.members.range(start..).chain(membership.members.range(..start));
    let others: Vec<_> = round
        .filter(|(id, it)| it.state == NodeState::Up && ![start, node.config.node].contains(id))
        .collect();
    let spread = others.iter().step_by((others.len() / WITNESSES).max(1)).take(WITNESSES);
    spread.map(|&(&id, member)| (id, member.address.clone())).collect()
}
