//! Finding out early that a holder has fallen silent, while a program waits for its shards.
//!
//! The network gives a peer two seconds, since its verdict fails every call. A wrong guess here only sends a
//! few shards elsewhere, so it can be made sooner. A holder that is merely busy still answers an echo.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use saltpan_proto::{NodeId, TOLERATED_LOSSES};
use tokio::time::{sleep, timeout};

use super::peer;
use crate::node::Node;

const ASK_EVERY: Duration = Duration::from_millis(250);
const ANSWER_WITHIN: Duration = Duration::from_millis(400);

/// Asks the holders that have large shards on their way, and notes the silent ones. Never returns.
pub(crate) async fn watch_holders<T>(node: &Node) -> T {
    sleep(ASK_EVERY).await;
    let _only_one = node.watching_holders.lock().await;
    loop {
        let mut asked = node.roster.backlogged();
        asked.remove(&node.config.node);
        // Their answers show that the fault is not this node's.
        let members = node.roster.membership();
        let others = members.members.keys().copied().filter(|&id| node.roster.is_up(id));
        let others = others.filter(|id| *id != node.config.node && !asked.contains(id));
        let wanted = if asked.is_empty() { 0 } else { usize::from(TOLERATED_LOSSES) + 1 };
        let witnesses = BTreeSet::from_iter(others.take(wanted.saturating_sub(asked.len())));
        let ask = |&id: &NodeId| async move {
            let answered = timeout(ANSWER_WITHIN, peer::echo(node, id, Bytes::new())).await;
            answered.is_err().then_some(id)
        };
        let answers = join_all(asked.union(&witnesses).map(ask)).await;
        let silent = Vec::from_iter(answers.iter().flatten());
        if silent.len() <= TOLERATED_LOSSES.into() && silent.len() < answers.len() {
            for &id in silent.into_iter().filter(|id| asked.contains(id)) {
                node.count("holders_found_silent", 1);
                node.roster.note_silent(id, node.host.now());
            }
        }
        sleep(ASK_EVERY).await;
    }
}
