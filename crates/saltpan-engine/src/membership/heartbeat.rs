//! Joining the pool, staying in it, and joining again when an incarnation ends.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use saltpan_consensus::Freshness;
use saltpan_proto::directory::{
    Answer, Applied, Command, Heartbeat, Membership, NodeState, PeerReport, Query,
    heartbeat_interval, least_heartbeat_interval,
};
use saltpan_proto::release::Release;
use saltpan_proto::{Error, Incarnation, NodeId, Result, planted};
use tokio::time::{sleep, timeout};
use tracing::{debug, info, warn};

use super::dial_back;
use super::pin_reports::PinReports;
use crate::calls::{Backoff, unpack};
use crate::maintenance::{self, TaskRunner};
use crate::node::{DIRECTORY_TIMEOUT, Node};
use crate::shards::room_for_writers;
use crate::slowness::watch;

const HURRIED: Duration = Duration::from_millis(30);
/// While large writes wait for their old versions to be collected.
const COLLECTING: Duration = Duration::from_millis(10);
/// A beat that takes longer is overtaken by the next, well inside the lease.
const ANSWER_WITHIN: Duration = Duration::from_secs(1);
/// The counters that grow only by what programs do: begins, writes, and reads that miss the node's caches.
const ACTIVITY: [&str; 4] =
    ["begins", "program_written_bytes", "hit_local_flash_bytes", "hit_peer_flash_bytes"];

pub(crate) async fn keep_lease(node: Arc<Node>) {
    loop {
        let incarnation = retry(|| join_in_time(&node)).await;
        // The report may be long, and the lease must be renewed meanwhile.
        tokio::select! {
            biased;
            () = beat_until_expired(&node, incarnation) => {}
            () = enter_service(&node, incarnation) => {}
        }
        node.lease.set_incarnation(None);
        warn!(%incarnation, "this node's lease has ended; joining again");
        node.count("leases_lost", 1);
        if dial_back::problem(&node).is_some() {
            dial_back::until_diallable(&node).await;
        }
    }
}

async fn retry<T, F: Future<Output = Result<T>>>(attempt: impl Fn() -> F) -> T {
    let mut backoff = Backoff::new();
    loop {
        match attempt().await {
            Ok(value) => return value,
            Err(error) => debug!(%error, "cannot join yet"),
        }
        backoff.wait().await;
    }
}

/// A request names the history that its node had when it was made. If the node has since gone over to the
/// pool's, no leader takes it, so it must be made anew and not wait for its turn.
async fn join_in_time(node: &Node) -> Result<Incarnation> {
    let late = |_| Err(Error::unavailable("the directory has not answered"));
    timeout(DIRECTORY_TIMEOUT, join(node)).await.unwrap_or_else(late)
}

async fn join(node: &Node) -> Result<Incarnation> {
    refresh_membership(node).await?;
    let config = &node.config;
    let (after, instance) = (node.control.prepare_join().await, node.control.instance());
    let membership = node.roster.membership();
    if !membership.members.is_empty() {
        node.control.check_release(membership.format)?;
    }
    let command = if membership.members.get(&config.node).is_some_and(|it| it.instance == instance)
    {
        Command::Rejoin { node: config.node, after, instance }
    } else {
        Command::Join {
            node: config.node,
            after,
            instance,
            address: config.address.clone(),
            domain: config.domain.clone(),
            capacity_bytes: node.offered_flash_bytes(),
            directory_bytes: config.directory_bytes,
            programs_only: config.programs_only,
            release: Release::own().clone(),
        }
    };
    unpack!(node.submit(command).await?, Applied::Joined(incarnation) => incarnation)
}

pub(crate) async fn refresh_membership(node: &Node) -> Result<()> {
    unpack!(node.ask(Query::Membership).await?, Answer::Membership(it) => node.roster.update(it))
}

/// A node cannot know that its disk is current, so it says what it lacks before it counts as a copy.
/// Never returns.
async fn enter_service(node: &Arc<Node>, incarnation: Incarnation) {
    let audit = retry(|| maintenance::audit(node, Freshness::Newest));
    futures::join!(audit, dial_back::until_diallable(node));
    node.control.await_noted_format().await;
    retry(|| node.submit(Command::Ready { node: node.config.node, incarnation })).await;
    retry(|| refresh_membership(node)).await;
    *node.lease.in_service_since.lock() = node.host.now();
    node.lease.set_incarnation(Some(incarnation));
    info!(%incarnation, "in service");
    dial_back::keep_checking(node).await
}

async fn beat_until_expired(node: &Arc<Node>, incarnation: Incarnation) {
    let tasks = TaskRunner::new(node.clone());
    let mut backoff = Backoff::new();
    let mut pin_reports = PinReports::default();
    for sequence in 1.. {
        let report = node.pins.number_report();
        let programs = node.lease.program_needs(node.pins.report_readers(node.host.now()));
        let (horizon, pins) = node.pins.report();
        let tasks_done = tasks.done();
        let membership = node.roster.membership();
        let is_undiallable = node.lease.is_undiallable.load(Ordering::Relaxed);
        let core_wait_percent = node.host.metrics().counter("core_wait_percent").get() as u8;
        let peers = PeerReport {
            is_undiallable,
            core_wait_percent,
            ..node.roster.findings.lock().report()
        };
        let findings = peers.findings.clone();
        let heartbeat = Heartbeat {
            node: node.config.node,
            incarnation,
            sequence,
            horizon,
            pins: pin_reports.next(sequence, pins),
            open_writers: node.lease.open_writers.load(Ordering::Relaxed),
            has_dependants: node.programs.get().is_some_and(|it| it.has_dependants()),
            has_lapsed_writers: node.lease.has_writers_before(incarnation),
            programs,
            flash_need: node.lease.flash_need(node.host.now()),
            membership: membership.changed,
            topped_up_for: node.open_writes.topped_up_for(&membership),
            holds_writes_of: holds_writes_of(node, &membership),
            coding: node.config.coding(),
            most_extent_bytes: node.config.most_extent_bytes(),
            flash_latency: node.store.latency(),
            repair_grace: node.config.repair_grace,
            peers,
            activity: ACTIVITY.map(|name| node.host.metrics().counter(name).get()).iter().sum(),
            tasks_wanted: tasks.wanted(),
            tasks_done: tasks_done.clone(),
            repaired_bytes: node.host.metrics().counter("repair_placed_bytes").get(),
            flash_claims: node.flash_turns.report(room_for_writers(node)),
        };
        let Ok(reply) = node.control.heartbeat(heartbeat, ANSWER_WITHIN).await else {
            backoff.wait().await;
            continue;
        };
        backoff = Backoff::new();
        if !reply.alive {
            return;
        }
        node.lease.held_at.fetch_max(reply.version.0, Ordering::SeqCst);
        node.pins.observe(reply.version);
        pin_reports.handle_answer(sequence, reply.knows_pins);
        if reply.knows_pins {
            node.pins.note_answered(report);
        }
        if let Some(membership) = reply.membership {
            node.roster.update(membership);
        }
        if let Some(bytes) = reply.most_extent_bytes {
            node.roster.set_most_extent_bytes(bytes);
        }
        node.lease.spare_directory_bytes.store(reply.spare_directory_bytes, Ordering::Relaxed);
        node.flash_turns.handle_grant(reply.flash_grant);
        node.lease.is_full_speed.store(reply.is_full_speed, Ordering::Relaxed);
        if node.config.avoids_slow_nodes {
            watch::handle_answer(node, &findings, reply.slow_nodes, reply.peers_to_time);
        }
        if let Some((command, count)) = planted::new_command(membership.format) {
            node.host.metrics().counter("planted_commands").set(count);
            let sender = node.clone();
            node.host.spawn(async move { drop(sender.submit(command).await) });
        }
        maintenance::delete_in_background(node, reply.garbage);
        tasks.forget(&tasks_done);
        tasks.start(reply.tasks);

        let expects_garbage = node.lease.expects_garbage(node.host.now());
        let wanted = if reply.hurry && expects_garbage { COLLECTING } else { HURRIED };
        let members = node.roster.membership().members.len();
        let (least, usual) = (least_heartbeat_interval(members), heartbeat_interval(members));
        let shortest = wanted.max(least);
        let rest = async {
            sleep(shortest).await;
            if !reply.hurry && !expects_garbage {
                let _ = timeout(usual.saturating_sub(shortest), node.lease.news.notified()).await;
            }
        };
        let new_pins = async {
            sleep(least).await;
            node.lease.new_pins.notified().await;
        };
        tokio::select! {
            biased;
            () = rest => {}
            () = new_pins => {}
        }
    }
}

/// See [`Heartbeat::holds_writes_of`]. A node knows what it holds only once it is in service.
fn holds_writes_of(node: &Node, membership: &Membership) -> Option<Vec<(NodeId, Incarnation)>> {
    let state = |id| membership.members.get(&id).map(|member| member.state);
    let is_draining = state(node.config.node) == Some(NodeState::Draining);
    (is_draining && node.lease.incarnation().is_some()).then(|| {
        let writers = node.garbage_candidates.writers().into_iter();
        writers.filter(|&(id, _)| !state(id).is_some_and(NodeState::serves)).collect()
    })
}
