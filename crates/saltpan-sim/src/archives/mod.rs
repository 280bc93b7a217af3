//! Arrays that rest on archives.
//!
//! The shared arrays are archived again and again while they are written. That changes no value, so it is
//! not in the history, and the checker judges their reads as ever. Their archive keeps what it has been
//! seen to keep, but fails and damages writes. The other archive also goes down and spoils its files.

mod files;

use std::sync::Arc;

use saltpan_engine::{Archiving, BeginRequest, Transaction};
use saltpan_proto::archiving::{Member, Progress};
use saltpan_proto::directory::LockOwner;
use saltpan_proto::external::is_private;
use saltpan_proto::{ArrayId, Declared, Index, Intent, Result};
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
        let ending = archive(&node, &rng, COLD, chosen).await.unwrap_or_else(|error| {
            tracing::debug!(target: "sim", "archiving failed: {error}");
            "failed"
        });
        cluster.history().count(format!("archivings: {ending}"), 1);
    }
}

/// As `saltpan archive` does, but slowly, and now and then it dies halfway.
async fn archive(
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

/// Once every array is deleted. Only a run with a ruin or a forced recovery may leave stores, which may then
/// be the only copies. The nodes must report exactly those.
pub fn find_leak(cluster: &Cluster) -> Result<(), String> {
    let Some(archives) = &cluster.archives else { return Ok(()) };
    ARCHIVES.iter().for_each(|name| archives.set_faults(name, ArchiveFaults::default()));
    let left = ARCHIVES.iter().flat_map(|name| archives.files(name)).filter(|it| is_private(it));
    let left = Vec::from_iter(left);
    let may_keep = cluster.scenario.ends_in_ruin
        || cluster.history().counts.contains_key("forced recoveries that were accepted");
    let kept = left.iter().filter_map(|it| it.strip_suffix("recorded/name")).filter(|_| may_keep);
    let kept = Vec::from_iter(kept);
    if let Some(path) = left.iter().find(|path| !kept.iter().any(|it| path.starts_with(it))) {
        return Err(format!("an archive still has {path:?}"));
    }
    let of_node = |it: &Node| it.engine.host().metrics().counter("unmapped_stores").get();
    match cluster.running().iter().map(of_node).sum::<u64>() {
        reported if reported == kept.len() as u64 => Ok(()),
        reported => Err(format!("nodes report {reported} stores, and the archives have {kept:?}")),
    }
}
