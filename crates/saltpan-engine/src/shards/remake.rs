//! Making shards for another node's open transaction, from the shards that its extent still has.
//!
//! A writer that read all its extents back would take as long as it took to write them. So it only chooses
//! the new holders, and the old ones share the work.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use saltpan_proto::{Incarnation, ShardKey};
use tokio::time::timeout;

use super::peer::{self, Failure, Remake};
use super::rebuild::rebuild;
use super::{Location, Protection, coding, fetch_whole};
use crate::budget::Reservation;
use crate::node::Node;

/// The caller stops waiting not long after this, and shards that were sent then would be garbage.
const MAKE_WITHIN: Duration = Duration::from_secs(4);

/// Gives each target's answer. It discards nothing, since only the writer knows what is needed.
pub(super) async fn remake(
    node: &Arc<Node>,
    order: &Remake,
) -> Result<Vec<Result<Incarnation, Failure>>, Failure> {
    let made = timeout(MAKE_WITHIN, make_shards(node, order)).await;
    let (shards, _room) = made.ok().flatten().ok_or(Failure::Absent)?;
    node.count("remade_bytes", shards.iter().map(|it| it.len() as u64).sum());
    let puts = order.targets.iter().zip(shards).map(|(&(position, holder), shard)| {
        let name = order.layout.shard_name(order.extent.id, position);
        peer::put(node, holder, ShardKey { name, placed_by: order.job }, shard, true, order.payer)
    });
    Ok(join_all(puts).await)
}

/// One for each target, and their room in the outbox.
async fn make_shards(node: &Arc<Node>, order: &Remake) -> Option<(Vec<Bytes>, Reservation)> {
    let Remake { extent, layout, targets, payer, .. } = order;
    let positions = Vec::from_iter(targets.iter().map(|&(position, _)| position));
    if *layout == extent.layout && layout.data > 1 {
        return rebuild(node, extent, &positions).await;
    } else if extent.stored_len() > node.config.most_extent_bytes() {
        return None;
    }
    let (_turn, location) = (node.rebuilding.acquire().await, Location::new(extent.clone()));
    let whole = fetch_whole(Duration::ZERO, node, &location, false, (*payer, Protection::Saved));
    let (bytes, room) = whole.await.ok()?;
    let shards = coding::cut(&bytes, *layout);
    Some((positions.into_iter().map(|position| shards[position].clone()).collect(), room))
}
