//! Failure domains that change under the data. Once status says that all is well, any two may go.

use std::time::Duration;

use tokio::time::sleep;

use super::Nemesis;
use super::fault::Fault;
use crate::Violation;
use crate::history::Excuse;

impl Nemesis {
    pub(super) async fn change_domains(&self) -> Result<(), Violation> {
        let nodes = self.cluster.scenario.nodes;
        self.cluster.excuse(Excuse::Outage);
        let count = 1 + self.rng.index(nodes);
        self.relabel(count).await;
        self.await_recovery().await?;
        self.lose_two_domains();
        // With three or four domains, two faults may leave too few to write to.
        if (3..5).contains(&count) {
            self.await_recovery().await?;
            self.relabel([2, 5, nodes][self.rng.index(3)]).await;
        }
        Ok(())
    }

    /// The pool becomes two racks and one more node, whose drive dies. The racks must go on committing.
    pub(super) async fn kill_drive_of_third_domain(&self) -> Result<(), Violation> {
        let Self { cluster, rng, .. } = self;
        let (lone, before) = (rng.index(cluster.scenario.nodes), cluster.domains.lock().clone());
        let mut racks = Vec::from_iter((1..cluster.scenario.nodes).map(|it| it % 2));
        racks.insert(lone, 2);
        cluster.excuse(Excuse::Outage);
        self.restart_in(racks).await;
        self.await_recovery().await?;
        cluster.excuse(Excuse::Victim(lone));
        cluster.withdraw(|excuse| excuse == Excuse::Outage);
        self.strike(lone, Fault::DeadDrive, Duration::from_secs(25)).await?;
        self.await_recovery().await?;
        cluster.excuse(Excuse::Outage);
        self.restart_in(before).await;
        Ok(())
    }

    /// Restarts every node in one of `count` domains of any sizes.
    async fn relabel(&self, count: usize) {
        let Self { cluster, rng, .. } = self;
        let draw = |node| if node < count { node } else { rng.index(count) };
        let mut domains: Vec<_> = cluster.numbers().map(draw).collect();
        domains.sort_by_cached_key(|_| rng.bits());
        self.restart_in(domains).await;
    }

    /// Restarts each node in its one of these domains, all at once or one after another.
    async fn restart_in(&self, domains: Vec<usize>) {
        let Self { cluster, rng, .. } = self;
        self.announce("Relabel", format_args!("{domains:?}"));
        let pause_ms = [0, 2000, 15_000][rng.index(3)];
        for (node, domain) in domains.into_iter().enumerate() {
            cluster.kill(node);
            cluster.domains.lock()[node] = domain;
            cluster.start(node);
            sleep(rng.millis(0..pause_ms)).await;
        }
    }

    fn lose_two_domains(&self) {
        let domains = self.cluster.effective_domains();
        let lost = [(); 2].map(|()| domains[self.rng.index(domains.len())]);
        self.announce("LoseDomains", format_args!("{lost:?} of {domains:?}"));
        let nodes = self.cluster.numbers().filter(|&node| lost.contains(&domains[node]));
        nodes.for_each(|node| self.destroy_shards(node));
    }
}
