//! A second process with a node's id, on a copy of its disk. It has another address, so it never serves
//! unless the operator records that. Exactly one of the two may go on.

use std::sync::Arc;
use std::time::Duration;

use saltpan_runtime::fake::{FakeHost, SeededRng};
use tokio::time::sleep;

use crate::cluster::{Cluster, address, clone_address};
use crate::history::Excuse;
use crate::{Promise, Violation, health, operator};

const REPLACED_AFTER: Duration = Duration::from_secs(2);

/// Starts the clone beside its original, together with it, or while that is frozen.
pub async fn strike(cluster: &Arc<Cluster>, rng: &SeededRng, node: usize) -> Result<(), Violation> {
    let clone = match rng.index(3) {
        0 => cluster.start_clone(node),
        1 => {
            cluster.kill(node);
            sleep(rng.millis(0..[10, 3000][rng.index(2)])).await;
            start_both(cluster, rng, node).await
        }
        _ => {
            let original = cluster.host(node).expect("only running nodes are struck");
            cluster.excuse(Excuse::Frozen(node));
            original.pause();
            let clone = cluster.start_clone(node);
            let length = rng.millis(0..6000);
            // The operator replaces a node that has been frozen for long.
            if length > REPLACED_AFTER {
                operator::move_node(cluster, rng, node, clone_address(node)).await;
            }
            sleep(length).await;
            original.resume();
            cluster.withdraw(|excuse| excuse == Excuse::Frozen(node));
            clone
        }
    };
    await_one_survivor(cluster, rng, node, clone).await
}

/// Starts a stopped node and its clone within a few messages of each other, and gives the clone.
pub async fn start_both(cluster: &Arc<Cluster>, rng: &SeededRng, node: usize) -> FakeHost {
    let clone = cluster.start_clone(node);
    sleep(rng.millis(0..[1, 30, 500][rng.index(3)])).await;
    cluster.start(node);
    clone
}

/// Afterwards the original runs again. If the clone served, the original's disk is an old one.
pub async fn await_one_survivor(
    cluster: &Arc<Cluster>,
    rng: &SeededRng,
    node: usize,
    clone: FakeHost,
) -> Result<(), Violation> {
    let running = || usize::from(!clone.is_dead()) + usize::from(cluster.host(node).is_some());
    let one_has_stopped = async || match running() {
        2 => Err(format!("node {node} and its clone both run")),
        _ => Ok(()),
    };
    health::eventually(Promise::Protected, one_has_stopped).await?;
    sleep(rng.millis(1000..5000)).await;
    if running() == 0 {
        return Promise::Progress.broken(format!("node {node} and its clone have both stopped"));
    }
    let survivor = if clone.is_dead() { "the original" } else { "the clone" };
    cluster.history().count(format!("clones: {survivor} went on"), 1);
    clone.kill();
    if cluster.host(node).is_none() {
        let is_back = async || match operator::move_node(cluster, rng, node, address(node)).await {
            true => Ok(()),
            false => Err(format!("node {node} cannot be moved back")),
        };
        health::eventually(Promise::Progress, is_back).await?;
    }
    cluster.start(node);
    Ok(())
}
