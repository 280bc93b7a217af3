//! Arrays that rest on archives.
//!
//! The shared arrays are archived again and again while they are written. That changes no value, so it is
//! not in the history, and the checker judges their reads as ever. Their archive keeps what it has been
//! seen to keep, but fails and damages writes. The other archive also goes down and spoils its files.

mod files;

use std::sync::Arc;
use std::time::Duration;

use saltpan_consensus::Freshness;
use saltpan_engine::{Archiving, BeginRequest, Transaction};
use saltpan_proto::archiving::{Member, Progress};
use saltpan_proto::directory::{Answer, LockOwner, Query, StoreVerdict};
use saltpan_proto::external::is_private;
use saltpan_proto::{ArrayId, Declared, Index, Intent, Result, SeriesId};
use saltpan_runtime::fake::{ArchiveFaults, SeededRng};
use tokio::time::sleep;

pub use self::files::Files;
use crate::arrays::Array;
use crate::cluster::{Cluster, Node, operator};
use crate::scenario::{ARCHIVES, COLD, FLAKY};

pub async fn archive_shared_arrays(cluster: Arc<Cluster>, node: Node) {
    let (rng, archives) = (cluster.world.rng(), cluster.archives.clone().expect("it has them"));
    let ids = cluster.arrays.borrow().clone().expect("programs start after the arrays are made");
    loop {
        sleep(rng.millis(1..20_000)).await;
        if cluster.is_winding_down() {
            return archives.set_faults(COLD, ArchiveFaults::default());
        }
        archives
            .set_faults(COLD, ArchiveFaults { is_down: false, one_in: [0, 0, 60][rng.index(3)] });
        let chosen = Array::ALL.into_iter().filter(|&it| it != Array::Scratch && rng.percent(60));
        let chosen = chosen.map(|it| ids[it as usize]).collect();
        let ending = archive(&cluster, &node, &rng, COLD, chosen).await.unwrap_or_else(|error| {
            tracing::debug!(target: "sim", "archiving failed: {error}");
            "failed"
        });
        cluster.history().count(format!("archivings: {ending}"), 1);
    }
}

/// As `saltpan archive` does, but slowly, and now and then it dies halfway.
async fn archive(
    cluster: &Cluster,
    node: &Node,
    rng: &SeededRng,
    to: &str,
    arrays: Vec<ArrayId>,
) -> Result<&'static str> {
    let member = |id: &ArrayId| Member { path: id.to_string(), is_swapped: true };
    let members = arrays.iter().map(member).collect();
    let whole = |array| Declared { array, intent: Intent::Read(Index(Vec::new())) };
    let txn = begin(node, arrays.into_iter().map(whole).collect()).await?;
    let store =
        Archiving::open(&txn, to.into(), members, [900, 5000, 40_000][rng.index(3)]).await?;
    if let Progress::Opened { url, .. } = store.opened() {
        let folder = url.rsplit('/').nth(1).expect("the pool named it").into();
        cluster.history().stores_opened.insert(folder, cluster.world.now());
    }
    let is_killed = async || {
        sleep(rng.millis(0..[1, 100, 2000][rng.index(3)])).await;
        rng.percent(4)
    };
    while store.write(&txn).await? != Progress::Finished {
        if is_killed().await {
            return Ok("killed while writing");
        }
    }
    store.describe("", "{}".into()).await?;
    while store.swap(&txn).await? != Progress::Finished {
        if is_killed().await {
            return Ok("killed while swapping");
        }
    }
    Ok("finished")
}

async fn begin(node: &Node, ranges: Vec<Declared>) -> Result<Transaction> {
    let (user, owner) = (operator(), LockOwner { pid: 3, thread: node.engine.host().random() });
    let request =
        BeginRequest { user, owner, ranges, at: None, batch: None, may_defer_lock: false };
    node.engine.begin(request).await
}

/// A forced recovery may drop the records of the stores that exist by then, and of no later one.
pub fn note_recovery(cluster: &Cluster) {
    let Some(archives) = &cluster.archives else { return };
    let files = ARCHIVES.iter().flat_map(|name| archives.files(name)).filter(|it| is_private(it));
    let stores = files.filter_map(|it| it.split('/').nth(1).map(String::from));
    cluster.history().stores_at_recovery.extend(stores);
}

/// The names of the arrays whose chunks a store has.
fn arrays_in(cluster: &Cluster, store: &str) -> Vec<String> {
    let archives = cluster.archives.as_ref().expect("it has a store");
    if archives.files(FLAKY).iter().any(|it| it.starts_with(store)) {
        return vec![files::NAME.into()];
    }
    let (files, ids) = (archives.files(COLD), cluster.arrays.borrow().clone().unwrap_or_default());
    let has_chunks = |array: &Array| {
        let folder = format!("{store}data.zarr/{}/", ids[*array as usize]);
        files.iter().any(|it| it.starts_with(&folder))
    };
    Array::ALL.into_iter().filter(has_chunks).map(Array::name).collect()
}

/// Once every array is deleted. A store may be left only for a reason that this run has given, and the nodes
/// must report exactly those.
pub async fn find_leak(cluster: &Cluster) -> Result<(), String> {
    let Some(archives) = &cluster.archives else { return Ok(()) };
    ARCHIVES.iter().for_each(|name| archives.set_faults(name, ArchiveFaults::default()));
    let left = ARCHIVES.iter().flat_map(|name| archives.files(name)).filter(|it| is_private(it));
    let left = Vec::from_iter(left);
    let mut kept = Vec::new();
    for store in left.iter().filter_map(|it| it.strip_suffix("recorded/name")) {
        kept.extend(may_be_kept(cluster, store).await.then_some(store));
    }
    if let Some(path) = left.iter().find(|path| !kept.iter().any(|it| path.starts_with(it))) {
        return Err(format!("an archive still has {path:?}"));
    }
    let of_node = |it: &Node| it.engine.host().metrics().counter("unmapped_stores").get();
    match cluster.running().iter().map(of_node).sum::<u64>() {
        reported if reported == kept.len() as u64 => Ok(()),
        reported => Err(format!("nodes report {reported} stores, and the archives have {kept:?}")),
    }
}

/// It must be older than the outage or the recovery that is its reason, or hold an array that was seen lost.
async fn may_be_kept(cluster: &Cluster, store: &str) -> bool {
    let name = store.split('/').nth(1).expect("it lies in the private folder");
    let [_, writer, parts, seed] = Vec::from_iter(name.split('-'))[..] else { return false };
    let seed = u64::from_str_radix(seed, 16).expect("the pool named it");
    let parts = 0..parts.parse().expect("the pool named it");
    let series = parts.map(|part| SeriesId::of_store(seed, part)).collect();
    let query = Query::Store { writer: writer.parse().expect("the pool named it"), series, seed };
    let node = cluster.running().remove(0);
    let answer = node.control.ask(query, Freshness::Newest, Duration::from_secs(5)).await;
    let history = cluster.history();
    match answer {
        Ok(Answer::Store(StoreVerdict::GivenUpAsLost)) => {
            history.has_exposed(name)
                || arrays_in(cluster, store).iter().any(|it| history.has_lost(it))
        }
        Ok(Answer::Store(StoreVerdict::Unrecorded)) => history.stores_at_recovery.contains(name),
        _ => false,
    }
}
