//! Finds out whether a node whose heartbeats are overdue is gone, so that its lease can end early.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use saltpan_proto::NodeId;
use saltpan_runtime::Unreachable;
use tokio::time::{Instant, timeout};

use crate::replica::context::{Context, Event};
use crate::shared::Shared;

/// A probe that is lost after this long met silence, not a broken connection, so its node is taken
/// to be frozen. Its lease is not waited out: every new leader restarts the leases, which could
/// keep that node's locks for over 10 s.
const PROBE_SILENCE: Duration = Duration::from_millis(1500);
/// How long the other voters have to reach a node that the leader could not.
const SECOND_OPINION: Duration = Duration::from_millis(250);
const EXIT_KNOWN_WITHIN: Duration = Duration::from_millis(100);
const PAUSE_TICKS: u64 = 4;

/// The tick from which each node may be probed again.
#[derive(Default)]
pub(super) struct Prober(BTreeMap<NodeId, u64>);

impl Prober {
    pub fn probe(&mut self, cx: &Context, node: NodeId, address: &str) {
        let due = self.0.entry(node).or_default();
        if cx.ticks >= *due {
            *due = u64::MAX;
            let address = address.to_owned();
            cx.spawn(|shared| async move {
                let is_gone = is_gone(&shared, &address).await;
                let has_exited = is_gone && has_exited(&shared, &address).await;
                Event::NodeProbed { node, is_gone, has_exited }
            });
        }
    }

    pub fn handle_probed(&mut self, cx: &Context, node: NodeId) {
        self.0.insert(node, cx.ticks + PAUSE_TICKS);
    }
}

/// Whether a node is dead or frozen. It may be the leader's own links that are cut, and a pool in
/// which it ended the leases of three sound nodes would call their bytes lost.
async fn is_gone(shared: &Shared, address: &str) -> bool {
    let started = Instant::now();
    match shared.poll(address).await {
        Err(Unreachable::NotSent) => {}
        Err(Unreachable::Lost) if started.elapsed() >= PROBE_SILENCE => {}
        _ => return false,
    }
    let relays = shared.relays_to(address);
    let answers: FuturesUnordered<_> =
        relays.iter().map(|via| shared.answers_through(via, address)).collect();
    timeout(SECOND_OPINION, answers.any(std::future::ready)).await != Ok(true)
}

/// Whether a node's process is known to have ended. That can be known only on its own machine.
async fn has_exited(shared: &Shared, address: &str) -> bool {
    timeout(EXIT_KNOWN_WITHIN, shared.network.has_exited(address)).await == Ok(true)
}
