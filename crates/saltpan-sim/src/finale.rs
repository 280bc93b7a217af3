//! After the last fault: read everything, then look at the disks themselves for what status cannot
//! show, which is a copy that is only believed in, or one that is never deleted.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use saltpan_consensus::Freshness;
use saltpan_proto::directory::{Answer, Query};
use saltpan_proto::{CatalogChange, Error, ErrorKind};
use saltpan_runtime::fake::SeededRng;

use crate::arrays::{Array, Purpose, Slice, Tile};
use crate::cluster::{Cluster, Node, operator};
use crate::health::{self, eventually};
use crate::program::{Program, clones};
use crate::script::Script;
use crate::{Promise, Violation, arbiter, lost_commit, revisions};

pub async fn run(cluster: &Arc<Cluster>) -> Result<(), Violation> {
    let rng = &cluster.world.rng();
    cluster.history().load.end = cluster.world.now();
    cluster.is_winding_down.store(true, Relaxed);
    eventually(Promise::Progress, async || find_unfinished(cluster)).await?;
    let count = cluster.history().transactions.len();
    join_all((0..40).map(|_| arbiter::ask(cluster, rng, rng.index(count)))).await;
    if cluster.scenario.has_revisions {
        eventually(Promise::Final, async || revisions::check(cluster, rng).await).await?;
    }
    if cluster.scenario.clones_arrays {
        clones::finish(cluster, rng).await?;
    }
    for array in Array::ALL {
        read_or_heal(cluster, rng, array).await?;
    }
    health::await_protection(cluster, rng).await?;
    let nothing_is_lost = async || match health::status(cluster, rng).await?.0.lost {
        lost if lost.is_empty() => Ok(()),
        lost => {
            Err(format!("status says that {lost:?} are lost, though they were read or overwritten"))
        }
    };
    eventually(Promise::Loud, nothing_is_lost).await?;

    if cluster.scenario.loses_a_commit {
        return lost_commit::run(cluster, rng).await;
    }

    delete(cluster, rng, Array::Scratch).await?;
    eventually(Promise::Protected, async || find_missing_copy(cluster).await).await?;
    for array in Array::ALL {
        delete(cluster, rng, array).await?;
    }
    if cluster.scenario.clones_arrays {
        // By then the sources have been collected.
        tokio::time::sleep(Duration::from_secs(10)).await;
        clones::check_kept(cluster, rng).await?;
        let count = std::mem::take(&mut cluster.history().clones).len();
        cluster.history().count("clones: outlived their sources", count as u64);
        clones::delete_unknown(cluster, rng).await?;
    }
    eventually(Promise::Collected, async || find_leak(cluster, rng).await).await?;
    eventually(Promise::Final, async || find_unfinished(cluster)).await.map(drop)
}

fn find_unfinished(cluster: &Cluster) -> Result<(), String> {
    match cluster.history().transactions.iter().find(|txn| !txn.is_over || txn.is_in_doubt()) {
        Some(txn) if txn.is_over => Err(format!("no outcome is known of {}", txn.describe())),
        Some(txn) => Err(format!("{} of {:?} has not ended", txn.describe(), txn.tiles)),
        None => Ok(()),
    }
}

/// The checker judges these reads like any others, and whether a loss was allowed.
async fn read_or_heal(
    cluster: &Arc<Cluster>,
    rng: &SeededRng,
    array: Array,
) -> Result<(), Violation> {
    let perform = async |purpose, rows| {
        let (script, shared) =
            (Script::plain(Tile::of_rows(array, purpose, rows)), cluster.clone());
        let call = async move |node| Program::new(shared, node).perform(script).await;
        cluster.on_one_of(0..cluster.scenario.storing(), rng, call).await
    };
    let look = async || match perform(Purpose::Read, Slice::ALL).await {
        Some(Ok(())) => Ok(()),
        Some(Err(error @ Error { kind: ErrorKind::RangeLost(_), .. })) => {
            join_all((0..24).map(|row| perform(Purpose::Read, Slice::of(row..row + 1)))).await;
            let written = perform(Purpose::Write, Slice::ALL).await;
            Err(format!("{error}; overwriting gave {written:?}"))
        }
        other => Err(format!("reading {array:?} gives {other:?}")),
    };
    eventually(Promise::Loud, look).await.map(drop)
}

async fn delete(cluster: &Cluster, rng: &SeededRng, array: Array) -> Result<(), Violation> {
    let delete = async move |node: Node| {
        node.engine.catalog(&operator(), CatalogChange::Delete { name: array.name() }).await
    };
    let look = async || match cluster.on_any(rng, delete).await {
        Some(Ok(()) | Err(Error { kind: ErrorKind::NotFound, reason: None, .. })) => Ok(()),
        other => Err(format!("deleting {array:?} gives {other:?}")),
    };
    eventually(Promise::Progress, look).await.map(drop)
}

/// Every extent must have its spares, in different domains, and each must pass its checksums.
async fn find_missing_copy(cluster: &Cluster) -> Result<(), String> {
    let (nodes, scenario) = (cluster.running(), &cluster.scenario);
    let ask =
        async |query| nodes[0].control.ask(query, Freshness::Newest, Duration::from_secs(5)).await;
    let mut ids = BTreeSet::new();
    for node in &nodes {
        let mut after = None;
        loop {
            let answer = ask(Query::Holdings { node: node.engine.node(), after }).await;
            let Ok(Answer::Holdings(keys)) = answer else {
                return Err(format!("holdings: {answer:?}"));
            };
            let Some(&last) = keys.last() else { break };
            ids.extend(keys.iter().map(|key| key.series));
            after = Some(last);
        }
    }
    let mut extents = Vec::new();
    for id in ids {
        let answer = ask(Query::Series(vec![id])).await;
        let Ok(Answer::Series(found)) = answer else { return Err(format!("series: {answer:?}")) };
        for series in found.into_iter().flatten() {
            extents.extend((0..series.count()).filter_map(|number| series.descriptor(number)));
        }
    }
    let is_protected = async |extent: &saltpan_proto::Extent| {
        let mut domains = BTreeSet::new();
        for (holder, key) in extent.shards() {
            if nodes[holder.0 as usize].store.verify(key).await == Ok(extent.shard_bytes()) {
                domains.insert(cluster.effective_domains()[holder.0 as usize]);
            }
        }
        let is_enough =
            domains.len() >= usize::from(extent.layout.data) + 2.min(scenario.nodes - 1);
        is_enough
            .then_some(())
            .ok_or_else(|| format!("only domains {domains:?} have good shards of {extent:?}"))
    };
    join_all(extents.iter().map(is_protected)).await.into_iter().collect::<Result<(), _>>()?;
    for extent in extents {
        let cut = match (extent.layout.data, extent.layout.spare) {
            (1, _) => "copied",
            (_, 3) => "wide",
            _ => "coded",
        };
        let form = if extent.compressed_len.is_some() { "compressed" } else { "plain" };
        cluster.history().count(format!("extents at the end: {cut}, {form}"), 1);
    }
    Ok(())
}

async fn find_leak(cluster: &Cluster, rng: &SeededRng) -> Result<(), String> {
    let (directory, _) = health::status(cluster, rng).await?;
    let is_charged = directory.users.values().any(|it| it.stored_bytes + it.shared_bytes > 0);
    if directory.extents + directory.map_entries > 0 || !directory.locks.is_empty() || is_charged {
        return Err(format!("every array is deleted, but the directory has {directory:?}"));
    }
    crate::archives::find_leak(cluster).await?;
    // Staged chunks are a cache, which nothing deletes while the flash has room.
    let has_shards = |node: &&Node| match cluster.scenario.has_archives {
        true => node.store.keys().iter().any(|key| key.name.data > 0),
        false => node.store.used_bytes() > 0,
    };
    match cluster.running().iter().find(has_shards) {
        Some(node) => {
            Err(format!("node {} still has {:?}", node.number, node.store.keys().first()))
        }
        None => Ok(()),
    }
}
