//! Repairs lost shards, by giving committed extents a full set of holders again. Drains and
//! rebalancing do the same.

use std::sync::Arc;
use std::time::Duration;

use saltpan_proto::directory::Command;
use saltpan_proto::share::Payer;
use saltpan_proto::{Error, Extent, NodeId, Result};
use tokio::time::Instant;

use crate::membership::Job;
use crate::node::Node;
use crate::shards::{Location, Placed, Protection, Protector, fetch_whole, incarnations_of};

/// After this long, what has been done is published, and the leader hands out the rest again.
const STEP_TIME: Duration = Duration::from_secs(2);

pub(super) async fn reprotect(
    node: &Arc<Node>,
    extents: Vec<Extent>,
    scratch: bool,
    vacate: Option<NodeId>,
    mut prefer: Option<NodeId>,
) -> Result<()> {
    let (job, started, mut done) = (Job::start_task(node).await?, Instant::now(), Vec::new());
    for extent in extents {
        let placed = match place(node, &job, extent, Protection::of(scratch), vacate, prefer).await
        {
            Ok(placed) => placed,
            Err(error) if done.is_empty() => return Err(error),
            Err(_) => break,
        };
        // The others follow the first, so that the series gains one set and not one for each.
        prefer = prefer.or(placed.incarnations().next().map(|(holder, _)| holder));
        done.push(placed);
        if started.elapsed() >= STEP_TIME {
            break;
        }
    }
    let incarnations = incarnations_of(&done);
    let extents: Vec<_> = done.into_iter().map(|placed| placed.extent).collect();
    let len = extents.iter().map(|extent| extent.len).sum();
    job.publish(Command::Relocate { txn: job.id(), extents, incarnations }).await?;
    node.count("repaired_bytes", len);
    Ok(())
}

async fn place(
    node: &Arc<Node>,
    job: &Job,
    extent: Extent,
    protection: Protection,
    vacate: Option<NodeId>,
    prefer: Option<NodeId>,
) -> Result<Placed> {
    let payer = Payer::Repair;
    let _room = node.outbox.reserve(payer, protection.bytes_in_flight(extent.stored_len())).await;
    let bytes = fetch_whole(node, &Location::new(extent.clone()), true).await;
    let bytes = bytes.map_err(|error| Error::Unavailable(format!("{error:?}")))?;

    let mut placed = Placed::listed(extent);
    placed.vacate(|id| Some(id) == vacate || !node.roster.is_up(id));
    let near = prefer
        .or(placed.extent.shards().map(|(holder, _)| holder).next())
        .unwrap_or(node.config.node);
    let protector =
        Protector { node, job: job.id(), payer, protection, near, shun: vacate.as_slice() };
    protector.protect(placed, &bytes).await
}
