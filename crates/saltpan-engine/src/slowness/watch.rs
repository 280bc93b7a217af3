//! The task that looks for late peers, times them, and tells the rest of the node whom to go round.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use saltpan_proto::NodeId;
use saltpan_proto::directory::{Finding, Slowness};
use tracing::{info, warn};

use super::findings::Findings;
use super::losses::Losses;
use super::waits::Laggards;
use super::{timers, trial};
use crate::node::Node;

/// A peer that lags is timed if its link is lossy, and has lost this many packets within this time.
const LOSSES_TO_SUSPECT: u64 = 8;
const LOSSES_COUNTED_FOR: Duration = Duration::from_secs(10);
/// A node is avoided at its first stall, but one stall is nothing to tell an operator about.
const PUBLISHED_AFTER: Duration = Duration::from_secs(4);

pub(crate) async fn watch(node: Arc<Node>) {
    node.control.host().spawn(watch_control_timers(node.clone()));
    let (mut named_since, mut losses) = (None, BTreeMap::new());
    loop {
        let late_by = timers::pause(&node.host).await;
        let now = node.host.now();
        let Laggards { lagging, mut late } = node.roster.waits.lock().poll(now);
        losses.retain(|_, &mut (since, _)| now < since + LOSSES_COUNTED_FOR);
        for &peer in &lagging {
            let (_, count) =
                losses.entry(peer).or_insert_with(|| (now, Losses::from_now(&node, peer)));
            if count.to_peer().lost >= LOSSES_TO_SUSPECT {
                late.extend(count.is_lossy().then_some(peer));
                losses.remove(&peer);
            }
        }
        late.retain(|&peer| node.roster.serves(peer));
        let mut findings = node.roster.findings.lock();
        findings.data_timers.handle_woken(late_by);
        findings.handle_lagging(now, &lagging);
        for suspect in findings.poll_trials(now, late) {
            node.host.spawn(examine(node.clone(), suspect));
        }
        let why = findings.named(node.config.node);
        node.count("times_named_slow", u64::from(why.is_some() && named_since.is_none()));
        node.store.set_avoided(why.is_some_and(|why| why != Slowness::Answers));
        named_since = why.map(|_| named_since.unwrap_or(now));
        publish(&node, why.filter(|_| named_since.is_some_and(|it| now >= it + PUBLISHED_AFTER)));
    }
}

async fn watch_control_timers(node: Arc<Node>) {
    loop {
        let late_by = timers::pause(&node.host).await;
        node.roster.findings.lock().control_timers.handle_woken(late_by);
    }
}

fn go_round_slow_nodes(node: &Node, findings: &Findings) {
    node.roster.slow_nodes.update(findings.slow_nodes(node.config.node), node.host.now());
    node.control.set_slow_nodes(node.roster.slow_nodes.all());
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
    go_round_slow_nodes(node, &findings);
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
    go_round_slow_nodes(&node, &findings);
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
