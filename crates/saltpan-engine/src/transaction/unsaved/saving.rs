//! Saving: each node stages, in the batch, the bytes that its own layers have written.
//!
//! It writes the value that they have now, which a later layer of any node may have given them. So where
//! two nodes' layers meet, both write the same, and the order of their parts does not matter.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use rangemap::RangeSet;
use saltpan_proto::directory::LockOwner;
use saltpan_proto::local::BlockGrid;
use saltpan_proto::release::Gate;
use saltpan_proto::{Declared, Error, ErrorKind, Intent, Opened, Result, User};
use tokio::sync::oneshot;

use super::interval::{Interval, State};
use super::layer::{Known, Layer, LayerInfo};
use super::region::Region;
use super::underlay::{Base, Underlay};
use crate::maintenance::flatten;
use crate::shards::{Route, Urgency};
use crate::transaction::write_set::Written;
use crate::transaction::{self, BeginRequest, Plan, Transaction, read};

const COMMIT_WITHIN: Duration = Duration::from_secs(10);
/// A part may be refused when a holder is lost, and its layers are still here.
const ATTEMPTS: u32 = 3;

/// A layer to save.
struct Pile {
    known: Known,
    layer: Arc<Layer>,
    /// Those that lie over it, itself included.
    above: Vec<Known>,
    /// Its packed offsets that other layers save.
    left_out: RangeSet<u64>,
}

/// Whether a range's runs would cut a staged tile into more pieces than the directory takes. Committed tiles
/// are rewritten beforehand, but staged ones cannot be.
pub(super) fn would_cut_tiles(region: &Region, opened: &Opened) -> bool {
    !region.is_box() && flatten::has_many_runs(opened)
}

/// The regions within which a layer with steps is left out. Each is a box, all of which gets this layer's
/// values or later ones into the batch.
fn boxes_that_save(state: &State, own: &LayerInfo) -> Vec<Region> {
    let saves = |it: &LayerInfo| it.order > own.order || !state.footprint.staged.contains(&it.id);
    let others = state.past.meeting(&own.region).map(|it| it.info);
    others
        .filter(|it| it.is_dense && it.region.is_box() && saves(it))
        .map(|it| it.region.clone())
        .collect()
}

/// `pid` is a rank's, which may write on a node that is being drained.
pub(super) async fn save(interval: &Arc<Interval>, user: &User, pid: u32) -> Result<()> {
    // A node of the last release does not say which of its layers are staged.
    let knows_staged = interval.peers.node.roster.membership().format.allows(Gate::UnsavedSteps);
    let mut piles = Vec::new();
    {
        let state = interval.state.lock();
        for known @ Known { info, own } in state.past.own() {
            let Some(layer) = own.clone().filter(|it| !it.is_staged) else { continue };
            let above =
                state.past.meeting(&info.region).filter(|it| it.info.order >= info.order).collect();
            let has_steps = knows_staged && would_cut_tiles(&info.region, &layer.opened);
            let boxes = if has_steps { boxes_that_save(&state, info) } else { Vec::new() };
            piles.push((
                Pile { known: known.clone(), layer, above, left_out: RangeSet::new() },
                boxes,
            ));
        }
    }
    let mut parts = BTreeMap::<_, Vec<Pile>>::new();
    for (mut pile, boxes) in piles {
        pile.left_out = pile.layer.offsets_in(&boxes).await?;
        if pile.left_out.gaps(&(0..pile.layer.opened.selection.len())).next().is_some() {
            parts.entry(pile.layer.part).or_default().push(pile);
        }
    }
    let node = &interval.peers.node;
    // Each has a task of its own, since compressing takes a core.
    let start = |piles: Vec<Pile>| {
        let ((mut done, result), interval, user) =
            (oneshot::channel(), interval.clone(), user.clone());
        node.host.spawn(async move {
            tokio::select! {
                biased;
                () = done.closed() => {}
                staged = stage_patiently(&interval, (&user, pid), &piles) => drop(done.send(staged)),
            }
        });
        async { result.await.map_err(|_| Error::unavailable("the node is stopping"))? }
    };
    let at_once = (node.config.memory_bytes >> 24).clamp(8, 128) as usize;
    stream::iter(Vec::from_iter(parts.into_values()))
        .map(start)
        .buffer_unordered(at_once)
        .try_collect()
        .await
}

async fn stage_patiently(interval: &Interval, caller: (&User, u32), piles: &[Pile]) -> Result<()> {
    for _ in 1..ATTEMPTS {
        match stage(interval, caller, piles).await {
            Err(Error { kind: ErrorKind::Refused | ErrorKind::OutcomeUnknown(_), .. }) => {}
            staged => return staged,
        }
    }
    stage(interval, caller, piles).await
}

async fn stage(interval: &Interval, (user, pid): (&User, u32), piles: &[Pile]) -> Result<()> {
    let (peers, node) = (&interval.peers, &interval.peers.node);
    let declare = |Pile { known: Known { info, .. }, .. }: &Pile| Declared {
        array: info.region.array,
        intent: Intent::Write(info.region.index()),
    };
    let request = BeginRequest {
        user: user.clone(),
        owner: LockOwner { pid, thread: node.host.random() },
        ranges: piles.iter().map(declare).collect(),
        at: None,
        batch: Some(interval.batch),
        may_defer_lock: false,
    };
    let owner = request.owner;
    let part = transaction::begin(node, request, None, false).await.map_err(explain_deletion)?;
    part.prepare_to_write(owner, None).await;
    for (position, Pile { known, layer, above, left_out }) in piles.iter().enumerate() {
        let opened = layer.opened.clone();
        if part.opened[position].selection != opened.selection {
            let name = &opened.array.spec.name;
            return Err(Error::refused(format!(
                "array {name:?} has been shortened since a step wrote it"
            )));
        }
        // Every node keeps its layers until the batch has committed, so none needs a hold.
        let base = Base { opened, map: None, version: interval.version, pins: Arc::default() };
        let underlay = Underlay::new(peers, base, above.clone(), [].into())?;
        let leaves_fill = known.info.is_dense && above.len() == 1 && left_out.is_empty();
        let runs = layer.runs.iter().filter(|(_, it)| !leaves_fill || **it != Written::Fill);
        let runs = RangeSet::from_iter(runs.flat_map(|(run, _)| left_out.gaps(run)));
        for run in runs {
            copy(&part, position, (layer, &underlay), run).await?;
        }
        if leaves_fill {
            part.clear(position)?;
        }
    }
    part.commit(COMMIT_WITHIN).await.map(drop)
}

/// The job's own deletions are refused, so this was an outsider's.
fn explain_deletion(error: Error) -> Error {
    match error {
        Error { kind: ErrorKind::NotFound, reason: None, message, .. } => {
            Error::refused(format!("an array has been deleted since a step wrote it: {message}"))
        }
        other => other,
    }
}

/// Block by block, as a view would store it.
async fn copy(
    part: &Transaction,
    position: usize,
    (layer, underlay): (&Layer, &Arc<Underlay>),
    run: Range<u64>,
) -> Result<()> {
    let grid = BlockGrid::of(&layer.opened.selection);
    let read = |block| {
        let whole = grid.packed(block);
        let packed = whole.start.max(run.start)..whole.end.min(run.end);
        let mut plan = Plan::new(layer.opened.clone(), packed.clone());
        underlay.plan(&mut plan, packed.clone());
        async move {
            let bytes =
                read::read(&part.node, &plan, &Route::direct(Urgency::Demand)).await?.into_bytes();
            Ok::<_, Error>((
                packed.start,
                bytes.ok_or_else(|| Error::unavailable("unsaved bytes are damaged"))?,
            ))
        }
    };
    let mut blocks =
        stream::iter(grid.locate(run.start).0..=grid.locate(run.end - 1).0).map(read).buffered(2);
    while let Some((offset, bytes)) = blocks.try_next().await? {
        part.write(position, &[(offset, &bytes)]).await?;
        part.node.count("unsaved_then_saved_bytes", bytes.len() as u64);
    }
    Ok(())
}
