//! Waiting for the pool to be well, judged as an operator would: by its status.

use std::time::Duration;

use saltpan_proto::VOTERS;
use saltpan_proto::directory::{NodeState, ProgramsOnly};
use saltpan_proto::status::{DirectoryStatus, PoolStatus};
use saltpan_runtime::fake::{FakeHost, SeededRng};
use tokio::time::{Instant, sleep};

use crate::arrays::Array;
use crate::cluster::{Cluster, operator};
use crate::operator::{keep_doubts, resume_whole_pool};
use crate::scenario::Scenario;
use crate::{Promise, Violation, protection};

const WITHIN: Duration = Duration::from_secs(90);
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A node that has just been let go may yet find that it lost its lease.
const GOOD_LOOKS: u32 = 3;

/// Calls `look` until it has no complaint, or it is too late. Gives the time that took.
pub async fn eventually(
    promise: Promise,
    mut look: impl AsyncFnMut() -> Result<(), String>,
) -> Result<Duration, Violation> {
    let started = Instant::now();
    loop {
        match look().await {
            Ok(()) => return Ok(started.elapsed()),
            Err(complaint) if started.elapsed() > WITHIN => {
                return promise.broken(format!("after {WITHIN:?}, {complaint}"));
            }
            Err(complaint) => tracing::debug!(target: "sim", "waiting: {complaint}"),
        }
        sleep(LOOK_EVERY).await;
    }
}

pub async fn status(
    cluster: &Cluster,
    rng: &SeededRng,
) -> Result<(DirectoryStatus, PoolStatus), String> {
    let status = cluster.on_any(rng, async |node| node.engine.status().await).await;
    let status = status.ok_or("no node gives a status")?;
    let directory = status.directory.clone()?;
    Ok((directory, status))
}

/// Waits until the nodes that run are up, the others down, every seat is filled and every byte is
/// protected. From then on, the pool owes its users two more losses.
pub async fn await_protection(cluster: &Cluster, rng: &SeededRng) -> Result<Duration, Violation> {
    let mut good_looks = 0;
    let look = async || {
        find_fault(cluster, rng).await.inspect_err(|_| good_looks = 0)?;
        good_looks += 1;
        if good_looks < GOOD_LOOKS {
            Err("the pool is well only now and then".into())
        } else {
            Ok(())
        }
    };
    let took = eventually(Promise::Protected, look).await?;
    if cluster.scenario.has_random_roles {
        check_holdings(cluster, rng).await?;
    }
    Ok(took.saturating_sub(LOOK_EVERY * (GOOD_LOOKS - 1)))
}

/// An extent that is overwritten or moved during a look seems exposed, so it must seem so twice.
async fn check_holdings(cluster: &Cluster, rng: &SeededRng) -> Result<(), Violation> {
    let first = protection::find_exposed(cluster).await.unwrap_or_default();
    cluster.history().count("looks at what a healthy pool holds", 1);
    for extent in protection::find_exposed(cluster).await.unwrap_or_default() {
        if first.contains(&extent) && find_fault(cluster, rng).await.is_ok() {
            return Promise::Protected
                .broken(format!("the pool is well, and lacks shards of {extent:?}"));
        }
    }
    Ok(())
}

/// Waits until no byte is lost, other than of the scratch array.
pub async fn await_nothing_lost(cluster: &Cluster, rng: &SeededRng) -> Result<(), Violation> {
    let look = async || {
        let lost = status(cluster, rng).await?.0.lost;
        let saved = lost.iter().find(|(array, _)| *array != Array::Scratch.name());
        saved.map_or(Ok(()), |lost| Err(format!("{lost:?} is lost")))
    };
    eventually(Promise::Saved, look).await.map(drop)
}

/// Flipped bits are a loss that status cannot show until the node's own scrub has come by them.
pub async fn await_scrubs(cluster: &Cluster, rng: &SeededRng) -> Result<(), Violation> {
    let hosts: Vec<_> = (cluster.numbers())
        .filter_map(|node| cluster.host(node).filter(|_| cluster.unscrubbed.lock().remove(&node)))
        .collect();
    if !hosts.is_empty() {
        let has_scrubbed =
            |host: &FakeHost| host.host().metrics().counter("scrub_passes").get() > 0;
        let look = async || {
            hosts.iter().all(has_scrubbed).then_some(()).ok_or("no scrub has ended".into())
        };
        eventually(Promise::Protected, look).await?;
        await_protection(cluster, rng).await?;
    }
    Ok(())
}

async fn find_fault(cluster: &Cluster, rng: &SeededRng) -> Result<(), String> {
    let status = status(cluster, rng).await;
    // Five voters that all answer need nobody. A rebuild leaves fewer.
    let Scenario { nodes, has_histories, .. } = cluster.scenario;
    if status.is_err() && (nodes < VOTERS || has_histories) {
        resume_whole_pool(cluster, rng).await;
    }
    let (directory, status) = status?;
    if let Some(what) = directory.forced_recoveries.awaiting(operator().uid) {
        return Err(what);
    }
    if directory.doubts > 0 {
        if has_histories {
            keep_doubts(cluster, rng).await;
        }
        return Err("changes are in doubt".into());
    }
    if status.nodes.len() < cluster.scenario.nodes {
        return Err("some nodes have not joined".into());
    }
    for node in &status.nodes {
        let (id, is_running) = (node.id, cluster.host(node.id.0 as usize).is_some());
        if node.programs_only == ProgramsOnly::Yes {
            let held_bytes = directory.held_bytes.get(&id).copied().unwrap_or(0);
            assert_eq!(held_bytes, 0, "node {id} only runs programs, and is a holder");
            assert!(
                !directory.safety.voters.contains(&id),
                "node {id} only runs programs, and votes"
            );
            let is_converted = cluster.scenario.convert == Some(id.0 as usize);
            cluster.history().count("looks at a node that was converted", is_converted.into());
        }
        if matches!(node.state, NodeState::Draining | NodeState::Drained) {
            cluster.on_any(rng, async move |node| node.engine.undrain(&operator(), id).await).await;
        }
        if node.state != if is_running { NodeState::Up } else { NodeState::Down } {
            return Err(format!("node {id} is {:?}", node.state));
        }
    }
    let is_voter = |report: &&saltpan_proto::status::NodeReport| report.voter;
    let voters =
        status.nodes.iter().filter_map(|node| node.report.as_ref()).filter(is_voter).count();
    match directory.under_protected_bytes {
        _ if voters != cluster.scenario.voters() => Err(format!("there are {voters} voters")),
        0 => Ok(()),
        bytes => Err(format!("{bytes} bytes are under-protected")),
    }
}
