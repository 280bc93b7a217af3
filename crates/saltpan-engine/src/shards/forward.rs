//! Moving one shard straight from the node that has it to the node that is to hold it.

use std::time::Duration;

use saltpan_proto::Incarnation;
use saltpan_proto::share::Payer;
use tokio::time::timeout;

use super::peer::{self, Failure, Forward, Urgency};
use crate::node::Node;

/// The caller stops waiting not long after this, and a shard that was sent then would be garbage.
const START_WITHIN: Duration = Duration::from_secs(3);

/// Gives the incarnation in which the new holder acknowledged the shard. The read checks its checksums.
pub(super) async fn forward(node: &Node, order: Forward) -> Result<Incarnation, Failure> {
    let Forward { key, len, to, synced } = order;
    if len > node.config.most_extent_bytes() {
        return Err(Failure::Absent);
    }
    let room = timeout(START_WITHIN, node.outbox.reserve(Payer::Repair, len)).await;
    let _room = room.map_err(|_| Failure::Unresponsive)?;
    let shard = peer::read(node, node.config.node, key.name, 0..len, Urgency::Ahead).await?;
    let incarnation = peer::put(node, to, key, shard, synced, Payer::Repair).await?;
    node.count("forwarded_bytes", len);
    Ok(incarnation)
}
