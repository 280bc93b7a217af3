//! Giving a committed extent a full set of holders again: repair, drain and rebalancing.

use std::sync::Arc;

use saltpan_proto::directory::Command;
use saltpan_proto::share::Payer;
use saltpan_proto::{Error, Extent, NodeId, Result};

use crate::membership::Job;
use crate::node::Node;
use crate::shards::{Location, Placed, Protection, Protector, fetch_whole, lives_of};

pub(super) async fn reprotect(
    node: &Arc<Node>,
    extent: Extent,
    scratch: bool,
    vacate: Option<NodeId>,
    prefer: Option<NodeId>,
) -> Result<()> {
    let (protection, len) = (Protection::of(scratch), extent.len);
    let payer = Payer::Repair;
    let _room = node.outbox.reserve(payer, protection.bytes_in_flight(extent.stored_len())).await;
    let job = Job::start_chore(node).await?;
    let bytes = fetch_whole(node, &Location::new(extent.clone())).await;
    let bytes = bytes.map_err(|error| Error::Unavailable(format!("{error:?}")))?;

    let mut placed = Placed::listed(extent);
    placed.vacate(|id| Some(id) == vacate || !node.roster.is_up(id));
    let near = prefer
        .or(placed.extent.shards().map(|(holder, _)| holder).next())
        .unwrap_or(node.config.node);
    let protector = Protector {
        node,
        job: job.id(),
        payer,
        protection,
        near,
        caches: false,
        shun: vacate.as_slice(),
    };
    let placed = [protector.protect(placed, &bytes).await?];

    let (lives, [Placed { extent, .. }]) = (lives_of(&placed), placed);
    job.publish(Command::Relocate { txn: job.id(), extent, lives }).await?;
    node.count("repaired_bytes", len);
    Ok(())
}
