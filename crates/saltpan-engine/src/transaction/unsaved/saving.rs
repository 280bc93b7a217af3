//! Saving: each node stages, in the batch, the bytes that its own layers have written.
//!
//! It writes the value that they have now, which a later layer of any node may have given them. So where
//! two nodes' layers meet, both write the same, and the order of their parts does not matter.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use saltpan_proto::directory::LockOwner;
use saltpan_proto::local::BlockGrid;
use saltpan_proto::{Declared, Error, ErrorKind, Intent, Result, User};
use tokio::sync::oneshot;

use super::interval::Interval;
use super::layer::{Known, Layer};
use super::underlay::{Base, Underlay};
use crate::shards::{Route, Urgency};
use crate::transaction::write_set::Written;
use crate::transaction::{self, BeginRequest, Plan, Transaction, read};

const COMMIT_WITHIN: Duration = Duration::from_secs(10);
/// A part may be refused when a holder is lost, and its layers are still here.
const ATTEMPTS: u32 = 3;

/// A layer to save, and those that lie over it, itself included.
type Pile = (Known, Arc<Layer>, Vec<Known>);

/// `pid` is a rank's, which may write on a node that is being drained.
pub(super) async fn save(interval: &Arc<Interval>, user: &User, pid: u32) -> Result<()> {
    let mut parts = BTreeMap::<_, Vec<Pile>>::new();
    {
        let state = interval.state.lock();
        for known in state.past.own() {
            let Some(layer) = known.own.clone().filter(|it| !it.is_staged) else { continue };
            let above = state
                .past
                .meeting(&known.info.region)
                .filter(|it| it.info.order >= known.info.order);
            parts.entry(layer.part).or_default().push((known.clone(), layer, above.collect()));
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
    let declare = |(Known { info, .. }, ..): &Pile| Declared {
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
    for (position, (known, layer, above)) in piles.iter().enumerate() {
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
        let leaves_fill = known.info.is_dense && above.len() == 1;
        let runs = layer.runs.iter().filter(|(_, it)| !leaves_fill || **it != Written::Fill);
        let runs = rangemap::RangeSet::from_iter(runs.map(|(run, _)| run.clone()));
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
