//! Where a draining node leaves the uncommitted shards of a silent writer, and how that writer finds them.
//!
//! The directory does not list such shards, and their writer cannot be told. So both sides rank the nodes
//! in the same way. The ranking only shortens the search: the writer asks every node if it must.

use std::collections::BTreeMap;

use futures::future::join_all;
use saltpan_proto::directory::Membership;
use saltpan_proto::{Extent, NodeId, SeriesId, ShardName, TxnId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::location::Location;
use super::peer::{self, Urgency};
use crate::node::Node;

const ASKED_AT_ONCE: usize = 8;

/// Whether a transaction's node has left service, or has done so since the transaction began.
pub(crate) fn has_lost_writer(membership: &Membership, txn: TxnId) -> bool {
    let writer = membership.members.get(&txn.node).filter(|_| !txn.is_read_only());
    writer.is_some_and(|it| it.incarnation > txn.incarnation || !it.state.serves())
}

/// The nodes in service, in the order in which they are offered a series' shards. Every failure domain
/// has a turn before any has a second.
pub(crate) fn ranked_takers(membership: &Membership, series: SeriesId) -> Vec<NodeId> {
    let mut takers = Vec::from_iter(
        membership.members.iter().filter(|(_, it)| it.state.serves() && it.is_storage_node()),
    );
    takers.sort_by_cached_key(|(id, _)| xxh3_64_with_seed(&id.0.to_le_bytes(), series.0[0].into()));
    let mut turns = BTreeMap::new();
    let with_turn = takers.into_iter().map(|(&id, member)| {
        (*turns.entry(&member.domain).and_modify(|turn| *turn += 1).or_insert(0), id)
    });
    let mut takers = Vec::from_iter(with_turn);
    takers.sort_by_key(|&(turn, _)| turn);
    takers.into_iter().map(|(_, id)| id).collect()
}

/// Points an uncommitted extent of this node at the nodes to which its holders have handed their shards.
pub(super) async fn follow(node: &Node, location: &Location) {
    let (before, membership) = (location.extent(), node.roster.membership());
    let mut extent = Extent::clone(&before);
    for (position, holder) in extent.holders.iter_mut().enumerate() {
        if let Some(holder) = holder
            && holder.placed_by.node == node.config.node
            && has_lost_writer(&membership, holder.placed_by)
        {
            let name = before.shard_name(position);
            holder.node = find(node, &membership, holder.node, name).await.unwrap_or(holder.node);
        }
    }
    // A top-up that has ended meanwhile knows better.
    if extent != *before && location.extent() == before {
        node.count("handoffs_followed", 1);
        location.update(extent);
    }
}

async fn find(
    node: &Node,
    membership: &Membership,
    last_holder: NodeId,
    name: ShardName,
) -> Option<NodeId> {
    let ask =
        |id| async move { peer::read(node, id, name, 0..1, Urgency::Demand).await.map(|_| id) };
    if node.roster.serves(last_holder) && ask(last_holder).await.is_ok() {
        return Some(last_holder);
    }
    for takers in ranked_takers(membership, name.extent.series()).chunks(ASKED_AT_ONCE) {
        let answers = join_all(takers.iter().copied().map(ask)).await;
        if let Some(found) = answers.into_iter().flatten().next() {
            return Some(found);
        }
    }
    None
}
