//! Repairs lost shards, by giving committed extents a full set of holders again. Drains,
//! rebalancing, spreading and widening do the same. A shard whose holder still serves is only copied;
//! the whole extent is read only to rebuild a shard, or to cut it anew.

use std::sync::Arc;
use std::time::Duration;

use saltpan_proto::directory::Command;
use saltpan_proto::share::Payer;
use saltpan_proto::{Error, Extent, Layout, NodeId, Result};
use tokio::time::Instant;

use crate::calls::KEEP_TRYING_FOR;
use crate::membership::Job;
use crate::node::Node;
use crate::shards::{
    Contents, Discards, Location, Placed, Protection, Protector, fetch_whole, incarnations_of,
};

/// After this long, what has been done is published, and the leader hands out the rest again.
const STEP_TIME: Duration = Duration::from_secs(2);

/// Where extents are to go.
pub(super) struct Goal {
    pub protection: Protection,
    /// The layout that they must get. Otherwise they keep theirs if they can.
    pub layout: Option<Layout>,
    /// The holders that they must leave.
    pub vacate: Vec<NodeId>,
    /// The holders that they keep although those are away.
    pub excused: Vec<NodeId>,
    /// The nodes that must get no new shard.
    pub shun: Vec<NodeId>,
    pub prefer: Option<NodeId>,
    /// Whether to fail, and not cut narrower, while a full holder may yet get room.
    pub waits_for_holders: bool,
}

pub(super) async fn reprotect(
    node: &Arc<Node>,
    extents: Vec<Extent>,
    mut goal: Goal,
) -> Result<()> {
    let (job, started, mut done) = (Job::start_task(node).await?, Instant::now(), Vec::new());
    for extent in extents {
        let placed = match place(node, &job, extent, &goal).await {
            Ok(placed) => placed,
            Err(error) if done.is_empty() => return Err(error),
            Err(_) => break,
        };
        // The others follow the first, so that the series gains one set and not one for each.
        goal.prefer = goal.prefer.or(placed.incarnations().next().map(|(holder, _)| holder));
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

async fn place(node: &Arc<Node>, job: &Job, extent: Extent, goal: &Goal) -> Result<Placed> {
    let (payer, protection) = (Payer::Repair, goal.protection);
    let mut placed = Placed::listed(extent.clone());
    let may_stay = |id| node.roster.is_up(id) || goal.excused.contains(&id);
    placed.vacate(|id| goal.vacate.contains(&id) || !may_stay(id));
    let near = goal
        .prefer
        .or(placed.extent.shards().map(|(holder, _)| holder).next())
        .unwrap_or(node.config.node);
    let (job, shun, discards) = (job.id(), &goal.shun, &Discards::default());
    let protector = Protector {
        node,
        job,
        payer,
        protection,
        foreseen_bytes: 0,
        near,
        shun,
        waits_for_holders: goal.waits_for_holders,
        may_commit: true,
        discards,
        is_needed: &|_, _| false,
        on_no_room: &drop,
    };
    if goal.layout.is_none_or(|layout| layout == extent.layout) && !placed.is_full() {
        protector.forward(&mut placed, &extent).await;
        if placed.is_full() {
            return Ok(placed);
        }
    }
    let location = Location::new(extent.clone());
    let fits = extent.stored_len() <= node.config.most_extent_bytes();
    let whole;
    let contents = if fits {
        let fetched =
            fetch_whole(KEEP_TRYING_FOR, node, &location, true, (payer, protection)).await;
        whole = fetched.map_err(|error| Error::Unavailable(format!("{error:?}")))?;
        Contents::InMemory(&whole.0)
    } else {
        Contents::OnHolders(node, &location)
    };
    match goal.layout {
        Some(layout) => protector.recut(placed, layout, contents).await,
        None => protector.protect_from(placed, contents).await,
    }
}
