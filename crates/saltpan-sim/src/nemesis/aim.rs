//! Whom to strike, and when: where it hurts most.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use saltpan_proto::TxnId;
use saltpan_runtime::fake::SeededRng;
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, Node};
use crate::history::Excuse;

pub struct Aim {
    cluster: Arc<Cluster>,
    rng: SeededRng,
    /// Those struck since the pool was last well. None is struck twice.
    struck: RefCell<Vec<usize>>,
}

impl Aim {
    pub fn new(cluster: Arc<Cluster>, rng: SeededRng) -> Self {
        Self { cluster, rng, struck: RefCell::default() }
    }

    /// The pool is well again, so anyone may be next.
    pub fn forget(&self) {
        self.struck.take();
    }

    /// Makes a node a victim, unless it is one already.
    pub fn claim(&self, node: usize) -> bool {
        let is_new = !self.struck.borrow().contains(&node);
        if is_new {
            self.struck.borrow_mut().push(node);
            self.cluster.excuse(Excuse::Victim(node));
        }
        is_new
    }

    /// The leader, another voter, a node that is committing, a holder of that commit, or anyone.
    pub async fn choose(&self) -> usize {
        let aim = self.rng.index(10);
        let txn = if aim >= 5 { self.await_commit().await } else { None };
        let is_aimed_at = |node: &&Node| match (aim, txn) {
            (0..=2, _) => node.control.role().leader,
            (3..=4, _) => node.control.role().voter,
            (5..=6, Some(txn)) => node.engine.node() == txn.node,
            (7..=8, Some(txn)) => node.store.keys().iter().any(|key| key.placed_by == txn),
            _ => true,
        };
        let mut victims = self.struck.borrow_mut();
        let mut candidates = self.cluster.running();
        candidates.retain(|node| !victims.contains(&node.number));
        let aimed: Vec<_> = candidates.iter().filter(is_aimed_at).cloned().collect();
        let victim = self.rng.pick(&aimed).or(self.rng.pick(&candidates)).expect("most nodes run");
        let role = victim.control.role();
        let post = if role.leader {
            "the leader"
        } else if role.voter {
            "another voter"
        } else {
            "no voter"
        };
        tracing::info!(target: "sim", "node {} is {post}", victim.number);
        self.cluster.history().count(format!("victims: {post}"), 1);
        victims.push(victim.number);
        self.cluster.excuse(Excuse::Victim(victim.number));
        victim.number
    }

    /// Returns in the middle of an end call, or just after one, if there is one soon.
    pub async fn await_commit(&self) -> Option<TxnId> {
        let mut committing = self.cluster.committing.subscribe();
        timeout(Duration::from_millis(500), committing.changed()).await.ok()?.ok()?;
        let txn = *committing.borrow();
        let scenario = &self.cluster.scenario;
        sleep(
            self.rng.millis(0..4 * (scenario.network_delay_ms.end + scenario.disk_latency_ms.end)),
        )
        .await;
        txn
    }
}
