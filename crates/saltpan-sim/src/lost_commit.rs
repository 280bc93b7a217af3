//! The end of some runs: a commit is confirmed, every record of it is lost, and an operator forces the
//! directory to go on, or in a pool of five it goes on by itself. No node can know of that commit, so no read may be answered until the user has
//! accepted the loss. The checker finds any that was, since it lacks the commit.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use saltpan_consensus::rebuild;
use saltpan_proto::recovery::Resume;
use saltpan_proto::{NodeId, Reason};
use saltpan_runtime::fake::SeededRng;
use tokio::time::sleep;

use crate::arrays::{Array, Purpose, Slice, Tile};
use crate::cluster::Cluster;
use crate::health::{self, eventually};
use crate::history::Excuse;
use crate::operator::{accept_rebuild, resume};
use crate::program::Program;
use crate::script::Script;
use crate::{Promise, Violation};

pub async fn run(cluster: &Arc<Cluster>, rng: &SeededRng) -> Result<(), Violation> {
    cluster.accepts_recoveries.store(false, Relaxed);
    cluster.excuse(Excuse::Outage);
    let voters = cluster.running().into_iter().filter(|node| node.control.role().voter);
    let mut voters = Vec::from_iter(voters.map(|node| node.number));
    if cluster.scenario.has_random_roles {
        return hide_behind_one_disk(cluster, rng, voters).await;
    }
    let images = Vec::from_iter(cluster.disks.iter().map(|disk| disk.copy()));
    write(cluster, rng).await?;

    cluster.cut_all_power();
    cluster.disks.iter().zip(&images).for_each(|(disk, image)| disk.roll_back(image));
    let count = 1 + rng.index(3);
    let lost = Vec::from_iter((0..count).map(|_| voters.swap_remove(rng.index(voters.len()))));
    tracing::info!(target: "sim", "every disk goes back, and nodes {lost:?} are lost");
    let is_rebuilt = count > 2;
    for &node in voters.iter().filter(|_| is_rebuilt) {
        let disk = cluster.disks[node].mount(&cluster.world.boot());
        rebuild(disk, &cluster.consensus_config(node)).await.expect("a voter has a log");
    }
    cluster.numbers().filter(|node| !lost.contains(node)).for_each(|node| cluster.start(node));

    let force = async || {
        let word = async {
            if is_rebuilt {
                accept_rebuild(cluster, rng, &lost).await;
            } else {
                resume(cluster, rng, Resume::without(lost.iter().map(|&it| NodeId(it as u32))))
                    .await;
            }
        };
        // These wait for the directory, and so are the first calls that it gets.
        let reads = join_all((0..4).map(|_| perform(cluster, rng, Purpose::Read)));
        futures::join!(word, reads);
        health::status(cluster, rng).await.map(drop)
    };
    eventually(Promise::Progress, force).await?;
    sleep(Duration::from_secs(1)).await;
    expect_stop(cluster, rng, if is_rebuilt { "a rebuild" } else { "a resume" }).await
}

/// Three voters confirm the commit. After a power cut two of them are empty, and the third has an old disk.
async fn hide_behind_one_disk(
    cluster: &Arc<Cluster>,
    rng: &SeededRng,
    mut voters: Vec<usize>,
) -> Result<(), Violation> {
    voters.sort_by_cached_key(|_| rng.bits());
    let [behind @ .., empty_a, empty_b, old] = &voters[..] else { return Ok(()) };
    let image = cluster.disks[*old].copy();
    behind.iter().for_each(|&node| cluster.kill(node));
    write(cluster, rng).await?;

    cluster.cut_all_power();
    tracing::info!(target: "sim", "node {old} goes back, and {empty_a} and {empty_b} are emptied");
    cluster.excuse(Excuse::Ruin);
    cluster.disks[*old].roll_back(&image);
    [*empty_a, *empty_b].into_iter().for_each(|node| cluster.disks[node].wipe());
    cluster.numbers().for_each(|node| cluster.start(node));
    expect_stop(cluster, rng, "a power cut").await
}

async fn write(cluster: &Arc<Cluster>, rng: &SeededRng) -> Result<(), Violation> {
    let write = async || match perform(cluster, rng, Purpose::Write).await {
        Some(Ok(())) => Ok(()),
        other => Err(format!("the last write gives {other:?}")),
    };
    eventually(Promise::Progress, write).await.map(drop)
}

async fn expect_stop(
    cluster: &Arc<Cluster>,
    rng: &SeededRng,
    after: &str,
) -> Result<(), Violation> {
    let is_stopped = async || match perform(cluster, rng, Purpose::Read).await {
        Some(Err(error)) if error.reason == Some(Reason::InDoubt) => Ok(()),
        other => Err(format!("a read after {after} gives {other:?}")),
    };
    eventually(Promise::Loud, is_stopped).await?;
    cluster.history().count(format!("reads that were stopped after {after}"), 1);
    Ok(())
}

async fn perform(
    cluster: &Arc<Cluster>,
    rng: &SeededRng,
    purpose: Purpose,
) -> Option<saltpan_proto::Result<()>> {
    let script = Script::plain(Tile::of_rows(Array::Field, purpose, Slice::ALL));
    let shared = cluster.clone();
    let call = async move |node| Program::new(shared, node).perform(script).await;
    cluster.on_one_of(0..cluster.scenario.storing(), rng, call).await
}
