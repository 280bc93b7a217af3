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
use crate::{Promise, Violation};

/// The file that a store has while the directory should have a record of it.
const MARK: &str = "recorded/name";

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
        cluster.history().stores_opened.insert(folder);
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

/// Between faults: no node may report more kept stores than the faults so far explain, so that a later
/// outage cannot excuse one that was given up before it. It sends nothing and draws nothing.
pub fn check_reported(cluster: &Cluster) -> Result<(), Violation> {
    let Some(archives) = &cluster.archives else { return Ok(()) };
    let reported = cluster.running().iter().map(reported_by).max().unwrap_or(0);
    let files = Vec::from_iter(ARCHIVES.iter().flat_map(|name| archives.files(name)));
    let marks = files.iter().filter(|it| is_private(it) && it.ends_with(MARK));
    let history = cluster.history();
    let is_excused = |name: &&str| {
        history.stores_exposed.contains(*name) || history.stores_at_recovery.contains(*name)
    };
    let excused = Vec::from_iter(marks.filter_map(|it| it.split('/').nth(1)).filter(is_excused));
    if reported > excused.len() as u64 {
        return Promise::Collected.broken(format!(
            "a node keeps {reported} stores, and faults explain only {excused:?}"
        ));
    }
    Ok(())
}

/// How many stores that nothing maps this node says it has kept.
fn reported_by(node: &Node) -> u64 {
    node.engine.host().metrics().counter("unmapped_stores").get()
}

/// Once every array is deleted. A store may be left only for a reason that this run has given, and the nodes
/// must report exactly those.
pub async fn find_leak(cluster: &Cluster) -> Result<(), String> {
    let Some(archives) = &cluster.archives else { return Ok(()) };
    ARCHIVES.iter().for_each(|name| archives.set_faults(name, ArchiveFaults::default()));
    let left = ARCHIVES.iter().flat_map(|name| archives.files(name)).filter(|it| is_private(it));
    let left = Vec::from_iter(left);
    let mut kept = Vec::new();
    for store in left.iter().filter_map(|it| it.strip_suffix(MARK)) {
        kept.extend(may_be_kept(cluster, store).await.then_some(store));
    }
    if let Some(path) = left.iter().find(|path| !kept.iter().any(|it| path.starts_with(it))) {
        return Err(format!("an archive still has {path:?}"));
    }
    match cluster.running().iter().map(reported_by).sum::<u64>() {
        reported if reported == kept.len() as u64 => Ok(()),
        reported => Err(format!("nodes report {reported} stores, and the archives have {kept:?}")),
    }
}

/// It must be older than the end of the fault, or the recovery, that is its reason.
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
        Ok(Answer::Store(StoreVerdict::GivenUpAsLost)) => history.stores_exposed.contains(name),
        Ok(Answer::Store(StoreVerdict::Unrecorded)) => history.stores_at_recovery.contains(name),
        _ => false,
    }
}
