//! Ways to a second history of the directory: disks from before the pool grew, and rebuilds. None of
//! them gives up a commit, so every promise holds throughout.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::{join, join_all};
use saltpan_consensus::{inspect, rebuild};
use saltpan_runtime::fake::{DiskImage, SeededRng};
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, address};
use crate::history::Excuse;
use crate::operator::accept_rebuild;

pub struct Histories<'a> {
    pub cluster: &'a Arc<Cluster>,
    pub rng: &'a SeededRng,
}

impl Histories<'_> {
    /// Images of the founder's disk as it was installed, or of two disks of a pool of three.
    pub async fn take_first_images(&self) -> Vec<DiskImage> {
        let Self { cluster, rng } = *self;
        if rng.percent(50) {
            return vec![cluster.disks[0].copy()];
        }
        (0..3).for_each(|node| cluster.start(node));
        sleep(rng.millis(0..4000)).await;
        cluster.disks[..2].iter().map(|disk| disk.copy()).collect()
    }

    pub async fn strike(&self, first_images: &[DiskImage]) {
        self.cluster.excuse(Excuse::Outage);
        match self.rng.index(5) {
            0 | 1 => self.restore(first_images).await,
            2 => self.rebuild_beside_the_pool().await,
            3 => self.rebuild_needlessly().await,
            _ => self.rebuild_after_three_losses().await,
        }
    }

    /// The restored nodes start first after a power cut, or cut off from the running pool.
    async fn restore(&self, images: &[DiskImage]) {
        let Self { cluster, rng } = *self;
        self.announce("RestoreFromBeforeGrowth");
        if rng.percent(60) {
            self.cluster.cut_all_power();
        }
        let restored = 0..images.len();
        for (node, image) in images.iter().enumerate() {
            cluster.kill(node);
            cluster.disks[node].roll_back(image);
            for other in restored.end..cluster.scenario.nodes {
                cluster.network.cut(&address(node), &address(other));
            }
        }
        restored.for_each(|node| cluster.start(node));
        sleep(rng.millis(0..8000)).await;
        cluster.network.heal();
    }

    async fn rebuild_beside_the_pool(&self) {
        self.announce("RebuildBesideThePool");
        let Some(&node) = self.rng.pick(&self.voters()) else { return };
        self.cluster.kill(node);
        sleep(self.rng.millis(0..10_000)).await;
        self.order_rebuild(node).await;
    }

    /// The voters were not lost after all, and the rebuilt node starts with them or after them.
    async fn rebuild_needlessly(&self) {
        self.announce("RebuildNeedlessly");
        let Some(&node) = self.rng.pick(&self.voters()) else { return };
        self.cluster.cut_all_power();
        self.order_rebuild(node).await;
        self.start_all_but(&[node]).await;
        sleep(self.rng.millis(0..[100, 10_000][self.rng.index(2)])).await;
    }

    /// Three voters lose their logs, or return late. The other survivor may be rebuilt too, and
    /// start with the rest or after them.
    async fn rebuild_after_three_losses(&self) {
        let Self { cluster, rng } = *self;
        self.announce("RebuildAfterThreeLosses");
        cluster.accepts_recoveries.store(true, Relaxed);
        let (voters, mut logs) = (self.voters(), Vec::new());
        self.cluster.cut_all_power();
        for node in voters {
            let disk = cluster.disks[node].mount(&cluster.world.boot());
            let found = inspect(disk, &cluster.consensus_config(node)).await;
            logs.push((found.expect("the disk is sound").last, node));
        }
        logs.sort_unstable();
        let [lost @ .., (_, other), (_, best)] = &logs[..] else { return };
        let mut late = Vec::new();
        for &(_, node) in lost {
            if rng.percent(30) {
                late.push(node);
                continue;
            }
            let files = cluster.disks[node].files();
            let logs = files.iter().filter(|(file, _)| file.starts_with("directory-"));
            logs.for_each(|(file, _)| cluster.disks[node].delete(file));
        }
        self.order_rebuild(*best).await;
        if rng.percent(50) {
            self.order_rebuild(*other).await;
            late.extend(rng.percent(50).then_some(*other));
        }
        self.start_all_but(&late).await;
        let pause = Duration::from_secs(6) + rng.millis(0..6000);
        let _ = join(timeout(pause, accept_rebuild(cluster, rng, &late)), sleep(pause)).await;
    }

    async fn order_rebuild(&self, node: usize) {
        tracing::info!(target: "sim", "the directory is rebuilt on node {node}");
        let disk = self.cluster.disks[node].mount(&self.cluster.world.boot());
        rebuild(disk, &self.cluster.consensus_config(node)).await.expect("a voter has a log");
    }

    async fn start_all_but(&self, late: &[usize]) {
        let start = async |node| {
            sleep(self.rng.millis(0..1000)).await;
            self.cluster.start(node);
        };
        join_all(self.cluster.numbers().filter(|node| !late.contains(node)).map(start)).await;
    }

    fn voters(&self) -> Vec<usize> {
        let running = self.cluster.running().into_iter();
        running.filter(|node| node.control.role().voter).map(|node| node.number).collect()
    }

    fn announce(&self, fault: &str) {
        tracing::info!(target: "sim", "{fault}");
        self.cluster.history().count(format!("faults: {fault}"), 1);
    }
}
