//! A draining node's part for the uncommitted shards of a writer that has lost its lease. That writer may
//! be dead, so the drain cannot wait for it to move them. It may be paused, so they cannot be dropped.

use std::sync::Arc;
use std::time::Duration;

use saltpan_proto::directory::{Answer, NodeState, Query, Verdict};
use saltpan_proto::{Error, NodeId, Result, Series, SeriesKey, ShardKey, TOLERATED_LOSSES};
use tokio::time::sleep;
use tracing::debug;

use super::collect::held;
use crate::calls::unpack;
use crate::node::Node;
use crate::shards::handoff::{has_lost_writer, ranked_takers};
use crate::shards::peer::{self, Failure};

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A taker may hold another shard of the same extent. With this many copies, the losses that an extent
/// must survive still cost it no more shards than nodes.
const COPIES: usize = TOLERATED_LOSSES as usize + 1;

pub(super) async fn hand_off_while_draining(node: Arc<Node>) {
    let mut changes = node.roster.subscribe();
    loop {
        while node.roster.state(node.config.node) == Some(NodeState::Draining) {
            let membership = node.roster.membership();
            let mut keys = node.garbage_candidates.not_handed_off();
            keys.retain(|key| has_lost_writer(&membership, key.placed_by));
            for key in keys {
                if let Err(error) = hand_off(&node, key).await {
                    debug!(%error, "a silent writer's shards cannot be handed off yet");
                }
            }
            sleep(LOOK_EVERY).await;
        }
        node.garbage_candidates.forget_handoffs();
        if changes.changed().await.is_err() {
            return;
        }
    }
}

async fn hand_off(node: &Node, key: SeriesKey) -> Result<()> {
    let shards = held(node, key, 0..Series::MAX_EXTENTS);
    let query = Query::Verdicts { node: node.config.node, shards: shards.clone() };
    let answer = node.ask(query).await?;
    let verdicts = unpack!(answer, Answer::Verdicts(it) if it.len() == shards.len() => it)?;
    let mut takers = ranked_takers(&node.roster.membership(), key.series);
    takers.retain(|&id| node.roster.is_up(id));
    let offered = takers.clone();
    for (&shard, _) in shards.iter().zip(verdicts).filter(|(_, it)| *it == Verdict::Undecided) {
        copy(node, shard, &mut takers).await?;
    }
    // A taker whose own drain begins after this answer finds the shards on its flash.
    unpack!(node.ask(Query::Membership).await?, Answer::Membership(it) => node.roster.update(it))?;
    if offered.iter().all(|&id| node.roster.is_up(id))
        && shards == held(node, key, 0..Series::MAX_EXTENTS)
    {
        node.garbage_candidates.note_handed_off(key);
    }
    Ok(())
}

/// Gives a shard to the first of `takers`, and drops those that fail.
async fn copy(node: &Node, shard: ShardKey, takers: &mut Vec<NodeId>) -> Result<()> {
    let len = match node.store.verify(shard).await.map_err(Failure::from) {
        Ok(len) => len,
        Err(Failure::Absent) => return Ok(()),
        Err(_) => return Err(Error::unavailable("this node's flash fails")),
    };
    let mut copies = 0;
    while copies < COPIES {
        let Some(&taker) = takers.get(copies) else {
            return Err(Error::unavailable("too few nodes can take a copy"));
        };
        match peer::hand_over(node, taker, shard, len).await {
            Ok(()) => copies += 1,
            Err(_) => _ = takers.remove(copies),
        }
    }
    node.count("handed_off_bytes", len);
    Ok(())
}
