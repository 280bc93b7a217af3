//! Repairs lost shards, by giving committed extents a full set of holders again. Drains,
//! rebalancing, spreading and widening do the same. A shard whose holder still serves is only copied, and
//! one that is lost is decoded from the others. The whole extent is read only if that fails, or to cut it anew.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use saltpan_proto::directory::Command;
use saltpan_proto::share::Payer;
use saltpan_proto::{Error, Extent, Layout, NodeId, Result, TOLERATED_LOSSES};
use tokio::time::Instant;

use crate::calls::{KEEP_TRYING_FOR, SMALL_BYTES};
use crate::membership::Job;
use crate::node::{Node, REBUILDS_AT_ONCE};
use crate::shards::{
    Contents, Discards, Location, Placed, Protection, Protector, fetch_whole, incarnations_of,
};

/// After this long, what has been done is published, and the leader hands out the rest again.
const STEP_TIME: Duration = Duration::from_secs(2);
/// At full speed, a task moves as many extents at once as would take this long one after another,
const QUEUE_TIME: Duration = Duration::from_secs(1);
/// and at most this many.
const MAX_AT_ONCE: usize = 4;
/// A node reads only this many large extents whole at once, since they take the writers' outbox.
const WHOLE_AT_ONCE: usize = 2;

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
    let mut extents = extents.into_iter();
    let Some(first) = extents.next() else { return Ok(()) };
    done.push(place(node, &job, first, &goal).await?);
    // The others follow the first, so that the series gains one set and not one for each.
    goal.prefer = goal.prefer.or(done[0].incarnations().next().map(|(holder, _)| holder));
    let most = (QUEUE_TIME.div_duration_f64(started.elapsed()) as usize).clamp(1, MAX_AT_ONCE);
    let (mut moving, mut has_failed) = (FuturesUnordered::new(), false);
    loop {
        let at_once = if node.lease.is_full_speed.load(Ordering::Relaxed) { most } else { 1 };
        if !has_failed && started.elapsed() < STEP_TIME {
            let more = extents.by_ref().take(at_once.saturating_sub(moving.len()));
            moving.extend(more.map(|extent| place(node, &job, extent, &goal)));
        }
        match moving.next().await {
            Some(Ok(placed)) => done.push(placed),
            Some(Err(_)) => has_failed = true,
            None => break,
        }
    }
    done.sort_by_key(|placed| placed.extent.id);
    let incarnations = incarnations_of(&done);
    let extents: Vec<_> = done.into_iter().map(|placed| placed.extent).collect();
    let len = extents.iter().map(|extent| extent.len).sum();
    job.publish(Command::Relocate { txn: job.id(), extents, incarnations }).await?;
    node.count("repaired_bytes", len);
    Ok(())
}

async fn place(node: &Arc<Node>, job: &Job, extent: Extent, goal: &Goal) -> Result<Placed> {
    let may_stay = |id: &NodeId| {
        !goal.vacate.contains(id) && (node.roster.is_up(*id) || goal.excused.contains(id))
    };
    let (staying, leaving): (Vec<_>, Vec<_>) =
        extent.shards().map(|(holder, _)| holder).partition(may_stay);
    let protector = Protector {
        node,
        job: job.id(),
        payer: Payer::Repair,
        protection: goal.protection,
        foreseen_bytes: 0,
        near: goal.prefer.or(staying.first().copied()).unwrap_or(node.config.node),
        shun: &goal.shun,
        waits_for_holders: goal.waits_for_holders,
        may_commit: true,
        is_awaited: &|| false,
        discards: &Discards::default(),
        is_needed: &|_, _| false,
        on_no_room: &drop,
        is_called_off: &|| false,
    };
    let mover = Mover { node, protector, extent: &extent };
    let placed = if goal.layout.is_none()
        && extent.layout.spare > TOLERATED_LOSSES
        && let Some(placed) = mover.keep_wide(&leaving, goal).await
    {
        placed
    } else {
        mover.replace(&leaving, goal.layout).await?
    };
    // The leader paces repair by this, and cannot wait for a whole step to be published.
    node.count("repair_placed_bytes", extent.len);
    Ok(placed)
}

/// Moves the shards of one extent.
struct Mover<'a> {
    node: &'a Arc<Node>,
    protector: Protector<'a>,
    /// As the directory lists it.
    extent: &'a Extent,
}

impl Mover<'_> {
    /// A stripe with three parities goes without one of them before it is cut narrower. That would move all
    /// its bytes, and leave it with two parities as well. `None` if it would have to go without more.
    async fn keep_wide(&self, leaving: &[NodeId], goal: &Goal) -> Option<Placed> {
        let (layout, serves) = (Some(self.extent.layout), |id| self.node.roster.serves(id));
        if let Ok(placed) = self.replace(leaving, layout).await {
            return Some(placed);
        }
        let Some(&unreplaced) = leaving.iter().min_by_key(|&&id| serves(id)) else {
            let has_enough = self.extent.spares(|_| true) >= TOLERATED_LOSSES.into();
            return has_enough.then(|| Placed::listed(self.extent.clone()));
        };
        if serves(unreplaced) && !goal.excused.is_empty() {
            return None;
        }
        let others = Vec::from_iter(leaving.iter().copied().filter(|&id| id != unreplaced));
        let mut placed = self.replace(&others, layout).await.ok()?;
        placed.vacate(|id| goal.vacate.contains(&id));
        Some(placed)
    }

    /// Gives it a full set of holders without those that are `leaving`, in exactly `layout` if there is one.
    async fn replace(&self, leaving: &[NodeId], layout: Option<Layout>) -> Result<Placed> {
        let Self { node, ref protector, extent } = *self;
        let mut placed = Placed::listed(extent.clone());
        placed.vacate(|id| leaving.contains(&id));
        if layout == Some(extent.layout) && placed.is_full() {
            return Ok(placed);
        } else if layout == Some(extent.layout) && !protector.can_fill(&placed) {
            return Err(Error::unavailable("too few nodes can take its shards"));
        } else if layout.is_none_or(|layout| layout == extent.layout) && !placed.is_full() {
            protector.forward(&mut placed, extent).await;
            if !placed.is_full() {
                protector.rebuild(&mut placed, extent).await;
            }
            if placed.is_full() {
                return Ok(placed);
            }
        }
        let turns = usize::from(extent.len > SMALL_BYTES) * REBUILDS_AT_ONCE / WHOLE_AT_ONCE;
        let _turn = node.rebuilding.acquire_many(turns as u32).await;
        let location = Location::new(extent.clone());
        let fits = extent.stored_len() <= node.config.most_extent_bytes();
        let whole;
        let contents = if fits {
            let charge = (protector.payer, protector.protection);
            let fetched = fetch_whole(KEEP_TRYING_FOR, node, &location, true, charge).await;
            whole = fetched.map_err(|error| Error::unavailable(format!("{error:?}")))?;
            Contents::InMemory(&whole.0)
        } else {
            Contents::OnHolders(node, &location)
        };
        match layout {
            Some(layout) => protector.recut(placed, layout, contents).await,
            None => protector.protect_from(placed, contents).await,
        }
    }
}
