//! One seed, from an empty pool to the verdict.

use std::panic::{self, AssertUnwindSafe};
use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use saltpan_proto::{ArraySpec, Edit, Error, Revision};
use saltpan_runtime::fake::{DiskImage, SeededRng, World};

use crate::arrays::Array;
use crate::cluster::create;
use crate::cluster::{Cluster, Node, Programs, operator};
use crate::history::History;
use crate::nemesis::{Histories, Nemesis};
use crate::operator::accept_recoveries;
use crate::scenario::Scenario;
use crate::{
    Promise, Report, Violation, arbiter, archives, checker, finale, health, program, revocations,
    tally, unsaved,
};

/// Runs the simulation of one seed. The same seed and code give the same report.
pub fn run(seed: u64) -> Report {
    run_with(seed, None)
}

/// As [`run`], but with this many nodes if given, rather than the few that the seed draws.
pub fn run_with(seed: u64, nodes: Option<usize>) -> Report {
    let simulation =
        AssertUnwindSafe(|| World::run(seed, async |world| simulate(seed, nodes, world).await));
    let (history, ending) = panic::catch_unwind(simulation).unwrap_or_else(|panic| {
        let text = panic
            .downcast_ref::<String>()
            .map(String::as_str)
            .or(panic.downcast_ref::<&str>().copied());
        (History::default(), Promise::Sound.broken(format!("a panic: {}", text.unwrap_or("?"))))
    });
    let checked = checker::check(&history);
    Report {
        seed,
        trace: tally::trace(&history),
        longest_stall: checker::longest_stall(&history).length,
        longest_recovery: history.longest_recovery,
        // A wrong byte says more than the stuck pool that may follow from it.
        violation: checked.and(ending).err(),
        counts: tally::counts(history),
    }
}

async fn simulate(
    seed: u64,
    nodes: Option<usize>,
    world: World,
) -> (History, Result<(), Violation>) {
    let rng = world.rng();
    let mut scenario = Scenario::draw(seed, &rng);
    if let Some(nodes) = nodes {
        scenario = scenario.grown_to(nodes);
    }
    tracing::info!(target: "sim", "{scenario:?}");
    let programs: Programs = |cluster, node| Box::pin(program::start_all(cluster, node));
    let cluster = Stopping(Cluster::new(&world, scenario, programs));
    let ending = async {
        let first_images = set_up(&cluster.0, &rng).await?;
        world.spawn(arbiter::run(cluster.0.clone()));
        world.spawn(accept_recoveries(cluster.0.clone()));
        if cluster.0.scenario.has_revocations {
            world.spawn(revocations::run(cluster.0.clone()));
        }
        program::survivors::start(&cluster.0);
        let job = cluster.0.scenario.has_unsaved_steps.then(|| unsaved::Job::start(&cluster.0));
        let job = OptionFuture::from(job).await.transpose()?;
        let files = cluster.0.scenario.has_archives.then(|| archives::Files::start(&cluster.0));
        let files = OptionFuture::from(files).await.transpose()?;
        Nemesis::new(&cluster.0, first_images).run().await?;
        OptionFuture::from(files.map(archives::Files::finish)).await.transpose()?;
        OptionFuture::from(job.map(unsaved::Job::finish)).await.transpose()?;
        finale::run(&cluster.0).await
    };
    let ending = ending.await;
    cluster.stop();
    let mut history = cluster.0.history();
    history.load.end = history.load.end.min(world.now());
    history.count("simulated seconds", world.now().as_secs());
    (std::mem::take(&mut *history), ending)
}

/// The nodes' tasks refer to the cluster and it to them, so it must let go even after a panic.
struct Stopping(Arc<Cluster>);

impl Stopping {
    fn stop(&self) {
        self.0.numbers().for_each(|node| self.0.kill(node));
    }
}

impl Drop for Stopping {
    fn drop(&mut self) {
        self.stop();
    }
}

/// Gives the images of disks that were taken before the pool had grown, if any.
async fn set_up(cluster: &Arc<Cluster>, rng: &SeededRng) -> Result<Vec<DiskImage>, Violation> {
    cluster.found().await;
    let first_images = match cluster.scenario.has_histories {
        true => Histories { cluster, rng }.take_first_images().await,
        false => Vec::new(),
    };
    cluster.numbers().for_each(|node| cluster.start(node));
    health::await_protection(cluster, rng).await?;
    let mut ids = Vec::new();
    for array in Array::ALL {
        let spec = array.spec(cluster.scenario.nodes);
        match cluster.on_any(rng, |node| create(node, spec)).await {
            Some(Ok(id)) => ids.push(id),
            other => return Promise::Progress.broken(format!("creating {array:?} gave {other:?}")),
        }
    }
    if cluster.scenario.has_large_snapshots
        && let other @ (None | Some(Err(_))) = cluster.on_any(rng, create_many).await
    {
        return Promise::Progress.broken(format!("creating many arrays gave {other:?}"));
    }
    cluster.arrays.send_replace(Some(ids));
    cluster.history().load = cluster.world.now()..Duration::MAX;
    Ok(first_images)
}

/// Their names come first, so a snapshot lists the arrays that are written in its last log entry.
async fn create_many(node: Node) -> Result<(), Error> {
    let spec = |number| ArraySpec::of_bytes(&format!("0/{number}"), &[1]);
    let edits = (0..2500).map(|number| Edit::CreateArray { spec: spec(number), mode: None });
    node.engine.catalog(&operator(), Revision::of(edits).into()).await
}
