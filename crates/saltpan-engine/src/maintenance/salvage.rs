//! Healing lost extents with the shards that a drained node still has, as one does that was retired
//! while it was down. It may be switched off at any moment, so it never becomes a holder: it repairs
//! the extent itself, or gives its shard to a node in service.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use saltpan_proto::directory::{Answer, Member, Query, Verdict};
use saltpan_proto::{Error, Extent, Holder, NodeId, Result, Series, SeriesId, ShardKey};
use tokio::time::sleep;
use tracing::debug;

use super::repair::{self, Goal};
use crate::calls::unpack;
use crate::node::Node;
use crate::shards::{Protection, Urgency, peer};

const LOOK_EVERY: Duration = Duration::from_secs(2);
/// How many nodes are offered a shard before the next look.
const MOST_TAKERS: usize = 8;

pub(super) async fn salvage_for_ever(node: Arc<Node>) {
    loop {
        sleep(LOOK_EVERY).await;
        if !is_drained(&node) {
            continue;
        }
        let keys = node.store.keys().into_iter().filter(|key| !key.placed_by.is_read_only());
        let mut drained = None;
        for id in BTreeSet::from_iter(keys.map(|key| key.name.extent.series())) {
            let Ok(lost) = find_lost(&node, id).await else { break };
            for (extent, key) in lost {
                let drained = match &drained {
                    Some(known) => known,
                    None => drained.insert(find_drained(&node).await),
                };
                if let Err(error) = salvage(&node, extent, key, drained).await {
                    debug!(%error, "a lost extent cannot be healed yet");
                }
            }
        }
    }
}

/// One that only runs programs may have been drained once, and is no more a holder than it was then.
fn is_drained(node: &Node) -> bool {
    node.roster.membership().members.get(&node.config.node).is_some_and(Member::keeps_nothing)
        && node.lease.incarnation().is_some()
}

fn is_served(node: &Node, holder: Option<Holder>) -> bool {
    holder.is_some_and(|holder| node.roster.serves(holder.node))
}

/// The extents of a series that are lost, each with a shard here that it lacks.
async fn find_lost(node: &Node, id: SeriesId) -> Result<Vec<(Extent, ShardKey)>> {
    if !is_drained(node) {
        return Ok(Vec::new());
    }
    let answer = node.ask(Query::Series(vec![id])).await?;
    let series = unpack!(answer, Answer::Series(mut series) => series.pop().flatten())?;
    let if_lacking = |key: ShardKey| {
        let extent = series.as_ref()?.descriptor(key.name.extent.number())?;
        let lacks = |at| extent.shard_name(at) == key.name && !is_served(node, extent.holders[at]);
        let is_lost = extent.spares(|holder| node.roster.serves(holder)) < 0;
        (is_lost && (0..extent.holders.len()).any(lacks)).then_some((extent, key))
    };
    let keys = node.store.keys_of(id.extent(0)..=id.extent(Series::MAX_EXTENTS - 1));
    Ok(keys
        .into_iter()
        .filter(|key| !key.placed_by.is_read_only())
        .filter_map(if_lacking)
        .collect())
}

/// The drained nodes that run, this one first.
async fn find_drained(node: &Node) -> Vec<NodeId> {
    let (own, membership) = (node.config.node, node.roster.membership());
    let others = membership.members.iter();
    let others = others.filter(|&(&id, member)| id != own && member.keeps_nothing());
    let answers = others.map(|(&id, _)| async move { peer::report(node, id).await.map(|_| id) });
    [own].into_iter().chain(join_all(Vec::from_iter(answers)).await.into_iter().flatten()).collect()
}

async fn salvage(
    node: &Arc<Node>,
    listed: Extent,
    key: ShardKey,
    drained: &[NodeId],
) -> Result<()> {
    let mut extent = listed.clone();
    for position in 0..extent.holders.len() {
        if is_served(node, extent.holders[position]) {
            continue;
        }
        extent.holders[position] = None;
        for &id in drained {
            if peer::read(node, id, extent.shard_name(position), 0..1, Urgency::Ahead).await.is_ok()
            {
                // Reads go by the shard's name alone, and the repair keeps no drained holder.
                extent.holders[position] = Some(Holder { node: id, placed_by: key.placed_by });
                break;
            }
        }
    }
    if extent.spares(|_| true) >= 0 {
        if extent.stored_len() > node.config.most_extent_bytes() {
            // It is read again for each new shard. The directory's list must not replace this one.
            extent.generation = u32::MAX;
        }
        let goal = Goal {
            protection: Protection::Saved,
            layout: None,
            vacate: drained.to_vec(),
            excused: Vec::new(),
            shun: drained.to_vec(),
            prefer: None,
            waits_for_holders: false,
        };
        match repair::reprotect(node, vec![extent], goal).await {
            Ok(()) => return Ok(()),
            Err(error) => debug!(%error, "a lost extent cannot be repaired"),
        }
    }
    hand_over(node, &listed, key).await
}

/// One shard may make some bytes readable, or all of them once another disk returns. Its new holder
/// reports it as it would one of its own.
async fn hand_over(node: &Node, extent: &Extent, key: ShardKey) -> Result<()> {
    let mut takers = Vec::from_iter(node.roster.membership().members.keys().copied());
    takers.retain(|&id| node.roster.is_up(id) && extent.shards().all(|(holder, _)| holder != id));
    // The same each time, but not for every shard.
    let turn = key.name.extent.number() as usize + usize::from(key.name.index);
    let turn = turn % takers.len().max(1);
    takers.rotate_left(turn);
    for taker in takers.into_iter().take(MOST_TAKERS) {
        let answer = node.ask(Query::Verdicts { node: taker, shards: vec![key] }).await?;
        if unpack!(answer, Answer::Verdicts(verdicts) => verdicts != [Verdict::Wanted])? {
            return Ok(());
        }
        if peer::hand_over(node, taker, key, extent.shard_bytes()).await.is_ok() {
            return Ok(());
        }
    }
    Err(Error::unavailable("no node in service can take the shard"))
}
