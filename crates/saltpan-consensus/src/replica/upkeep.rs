//! The leader's shell around the steward: it passes on heartbeats, logs what the steward proposes,
//! and probes the nodes that have fallen silent.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use saltpan_proto::NodeId;
use saltpan_proto::directory::{Command, Heartbeat, Upkeep};
use saltpan_runtime::Unreachable;
use tokio::time::{Instant, sleep, timeout};

use super::leader::steward_of;
use super::{Event, Replica, Responder, decline};
use crate::shared::Shared;
use crate::wire::Reply;
use saltpan_runtime::Caller;

/// A probe that is lost after this long met silence, not a broken connection, so its node is taken
/// to be frozen. Its lease is not waited out: every new leader restarts the leases, which could
/// keep that node's locks for over 10 s.
const PROBE_SILENCE: Duration = Duration::from_millis(1500);
/// How long the other voters have to reach a node that the leader could not.
const SECOND_OPINION: Duration = Duration::from_millis(250);
const PROBE_PAUSE: Duration = Duration::from_millis(200);

impl Replica {
    pub(super) fn handle_heartbeat(&mut self, heartbeat: Heartbeat, responder: Responder) {
        let Some(steward) = steward_of(&mut self.leadership) else {
            return decline(responder);
        };
        let now = self.shared.host.now();
        let reply = steward.handle_heartbeat(now, &self.directory, heartbeat);
        let _ = responder.send(Reply::Heartbeat(reply));
        if let Some(collect) = steward.poll_collection(now, &self.directory) {
            self.stage_upkeep(collect);
        }
    }

    pub(super) fn tick_steward(&mut self) {
        let Some(steward) = steward_of(&mut self.leadership) else {
            return;
        };
        let now = self.shared.host.now();
        let (upkeep, silent) = (steward.poll(now, &self.directory), steward.silent_nodes(now));
        self.leadership.iter_mut().for_each(|leadership| leadership.proposals.prune(now));
        for upkeep in upkeep {
            // A drained node may be switched off, so its seat goes first. The steward asks again.
            if !matches!(upkeep, Upkeep::Drained { node, .. } if self.seats.contains(node)) {
                self.stage_upkeep(upkeep);
            }
        }
        silent.into_iter().for_each(|node| self.probe(node));
    }

    /// What is done for a user's waiters takes that user's turn. The rest goes ahead of all callers.
    fn stage_upkeep(&mut self, upkeep: Upkeep) {
        match upkeep {
            Upkeep::Overtake { txn } => {
                let caller = self.directory.lock_user(txn).map_or(Caller::Pool, Caller::User);
                self.queue(caller, Command::Upkeep(upkeep), None);
            }
            Upkeep::Expire { .. } => {
                if let Some(leadership) = &mut self.leadership {
                    leadership.unconfirmed_expiries.push(upkeep);
                }
            }
            _ => self.stage_command(Command::Upkeep(upkeep)),
        }
    }

    fn probe(&mut self, node: NodeId) {
        let Some(member) = self.directory.membership().members.get(&node) else { return };
        if !self.leadership.as_mut().is_some_and(|leadership| leadership.probing.insert(node)) {
            return;
        }
        let (shared, events) = (self.shared.clone(), self.events.clone());
        let address = member.address.clone();
        self.shared.host.spawn(async move {
            if is_gone(&shared, &address).await {
                let _ = events.send(Event::NodeGone(node)).await;
            }
            sleep(PROBE_PAUSE).await;
            let _ = events.send(Event::Probed(node)).await;
        });
    }

    pub(super) fn handle_node_gone(&mut self, node: NodeId) {
        if let Some(steward) = steward_of(&mut self.leadership) {
            steward.handle_unreachable(self.shared.host.now(), node);
        }
    }

    pub(super) fn handle_probed(&mut self, node: NodeId) {
        if let Some(leadership) = &mut self.leadership {
            leadership.probing.remove(&node);
        }
    }
}

/// Whether a node is dead or frozen. It may be the leader's own links that are cut, and a pool in
/// which it ended the leases of three sound nodes would call their bytes lost.
async fn is_gone(shared: &Shared, address: &str) -> bool {
    let started = Instant::now();
    match shared.poll(address, false).await {
        Err(Unreachable::NotSent) => {}
        Err(Unreachable::Lost) if started.elapsed() >= PROBE_SILENCE => {}
        _ => return false,
    }
    let relays = shared.relays_to(address);
    let answers: FuturesUnordered<_> =
        relays.iter().map(|via| shared.answers_through(via, address)).collect();
    timeout(SECOND_OPINION, answers.any(std::future::ready)).await != Ok(true)
}
