//! A lease may end by the leader's fault. So before a program is told that bytes are lost, the nodes that
//! count as down are called.

use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use saltpan_proto::Version;
use saltpan_proto::directory::NodeState;
use tokio::time::{Instant, timeout};

use super::refresh_membership;
use crate::node::Node;
use crate::shards::peer;

const ANSWER_WITHIN: Duration = Duration::from_millis(500);
/// Silence is not checked again for this long, or each lost array of a backup would wait for it.
const SILENCE_HOLDS_FOR: Duration = Duration::from_secs(5);
/// Of more nodes than this, a sample is called.
const MOST_CALLED: usize = 64;

/// Whether nodes may be returning that a begin, which knew this membership, had to do without.
pub(crate) async fn may_be_returning(node: &Node, known: Version) -> bool {
    let was_silent =
        |(at, since): (Version, Instant)| at == known && since.elapsed() < SILENCE_HOLDS_FOR;
    let _ = timeout(ANSWER_WITHIN, refresh_membership(node)).await;
    let membership = node.roster.membership();
    if membership.changed != known {
        return true;
    } else if node.roster.absentees_silent.lock().is_some_and(was_silent) {
        return false;
    }
    let storing = membership.members.iter().filter(|(_, it)| it.is_storage_node());
    let down = Vec::from_iter(storing.filter(|(_, it)| it.state == NodeState::Down));
    let sample = down.iter().step_by(down.len().div_ceil(MOST_CALLED).max(1));
    let calls = FuturesUnordered::from_iter(sample.map(|it| peer::echo(node, *it.0, Bytes::new())));
    let answers = timeout(ANSWER_WITHIN, calls.any(std::future::ready)).await == Ok(true);
    *node.roster.absentees_silent.lock() = (!answers).then(|| (known, Instant::now()));
    answers
}
