//! The task that looks for late peers, times them, and tells the rest of the node whom to go round.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use saltpan_proto::NodeId;
use saltpan_proto::directory::{Finding, Slowness};
use tokio::time::{Instant, sleep};
use tracing::{info, warn};

use super::trial;
use crate::node::Node;

/// The pauses between looks vary, so that they cannot keep step with a process that stutters.
const SHORTEST_PAUSE_MS: u64 = 50;
const PAUSE_SPREAD_MS: u64 = 100;
/// A node is avoided at its first stall, but one stall is nothing to tell an operator about.
const PUBLISHED_AFTER: Duration = Duration::from_secs(4);

pub(crate) async fn watch(node: Arc<Node>) {
    let mut named_since = None;
    loop {
        let pause = Duration::from_millis(SHORTEST_PAUSE_MS + node.host.random() % PAUSE_SPREAD_MS);
        let due = Instant::now() + pause;
        sleep(pause).await;
        let now = node.host.now();
        let mut late = node.roster.waits.lock().poll_late(now);
        late.retain(|&peer| node.roster.serves(peer));
        let mut findings = node.roster.findings.lock();
        findings.handle_timer(due.elapsed());
        for suspect in findings.poll_trials(now, late) {
            node.host.spawn(examine(node.clone(), suspect));
        }
        let why = findings.named(node.config.node);
        named_since = why.map(|_| named_since.unwrap_or(now));
        publish(&node, why.filter(|_| named_since.is_some_and(|it| now >= it + PUBLISHED_AFTER)));
    }
}

/// Takes the leader's answer to a heartbeat that had these `reported` findings.
pub(crate) fn handle_answer(
    node: &Node,
    reported: &[(NodeId, Finding)],
    named: BTreeMap<NodeId, Slowness>,
    wanted: Vec<NodeId>,
) {
    let mut findings = node.roster.findings.lock();
    findings.handle_answer(reported, named, wanted);
    findings.forget(|peer| !node.roster.serves(peer));
    node.roster.slow_nodes.update(findings.slow_nodes(node.config.node), node.host.now());
}

/// A peer that is in use is slow only if it fails two trials in a row: one may meet a passing stall.
async fn examine(node: Arc<Node>, suspect: NodeId) {
    let is_in_use = node.roster.slow_nodes.why(suspect) != Some(Slowness::Answers);
    let mut finding = trial::run(&node, suspect).await;
    if finding == Finding::Slow && is_in_use {
        finding = trial::run(&node, suspect).await;
    }
    if finding == Finding::Slow && is_in_use {
        info!(peer = %suspect, "a peer answers far more slowly than others; going round it");
        node.count("slow_peers_found", 1);
    }
    let mut findings = node.roster.findings.lock();
    findings.handle_finding(node.host.now(), suspect, finding);
    node.roster.slow_nodes.update(findings.slow_nodes(node.config.node), node.host.now());
    if finding == Finding::Slow || !is_in_use {
        node.lease.news.notify_one();
    }
}

/// Sets the counters from which `status` and the alerts learn that this node is slow.
fn publish(node: &Node, why: Option<Slowness>) {
    let (metrics, latency) = (node.host.metrics(), node.store.latency());
    let [disk, answers] = ["flash_slow", "answers_slow"].map(|name| metrics.counter(name));
    let answers_slowly = why == Some(Slowness::Answers);
    let has_slow_disk = why.is_some() && !answers_slowly;
    if has_slow_disk && disk.get() == 0 {
        warn!(?latency, "this node's disk is far slower than the others'; the pool is avoiding it");
    }
    if answers_slowly && answers.get() == 0 {
        warn!("this node answers far more slowly than the others; the pool is avoiding it");
    }
    disk.set(has_slow_disk.into());
    answers.set(answers_slowly.into());
    metrics.counter("flash_latency_ms").set(latency.as_millis() as u64);
}
