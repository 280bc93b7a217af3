//! Who is in the pool, as last heard, and what this node has seen of each of them since.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use saltpan_proto::directory::{Membership, NodeState};
use saltpan_proto::{NodeId, Version};
use tokio::sync::watch;

use super::slow_disks::SlowDisks;
use crate::shards::placement::{Candidates, Load, Rings};

/// How long a peer that failed a call is passed over. A dead one loses its lease meanwhile.
const SUSPECT_FOR: Duration = Duration::from_secs(3);

pub(crate) struct Roster {
    membership: watch::Sender<Arc<Membership>>,
    /// At most one for each member.
    peers: Mutex<BTreeMap<NodeId, Peer>>,
    /// With the version of the membership that they were laid out for.
    rings: Mutex<(Version, Arc<Rings>)>,
    placements: AtomicU64,
    pub slow_disks: SlowDisks,
}

#[derive(Clone, Copy, Default)]
struct Peer {
    suspect_until: Duration,
    unreachable_until: Duration,
    load: Load,
}

impl Roster {
    pub fn new(membership: Membership) -> Self {
        Self {
            membership: watch::Sender::new(Arc::new(membership)),
            peers: Mutex::default(),
            rings: Mutex::default(),
            placements: AtomicU64::new(0),
            slow_disks: SlowDisks::default(),
        }
    }

    pub fn membership(&self) -> Arc<Membership> {
        self.membership.borrow().clone()
    }

    /// Lets `choose` pick among the nodes that could take a shard now.
    pub fn with_candidates<T>(
        &self,
        avoid: &BTreeSet<NodeId>,
        turn: u64,
        choose: impl FnOnce(&Candidates) -> T,
    ) -> T {
        let membership = &*self.membership();
        let (rings, load) = (&*self.rings(membership), &|id| self.load(id));
        choose(&Candidates { membership, rings, avoid, load, turn })
    }

    fn rings(&self, membership: &Membership) -> Arc<Rings> {
        let mut cached = self.rings.lock();
        if cached.0 != membership.changed {
            *cached = (membership.changed, Arc::new(Rings::of(membership)));
        }
        cached.1.clone()
    }

    /// Counts this node's placements, so that they take the rings in turn.
    pub fn next_turn(&self) -> u64 {
        self.placements.fetch_add(1, Ordering::Relaxed)
    }

    pub fn subscribe(&self) -> watch::Receiver<Arc<Membership>> {
        self.membership.subscribe()
    }

    /// Takes a membership if it is newer.
    pub fn update(&self, membership: Membership) {
        self.membership.send_if_modified(|known| {
            if membership.changed <= known.changed {
                return false;
            }
            // What was seen of a node says nothing about its next incarnation.
            let incarnation_in = |membership: &Membership, id| {
                membership.members.get(&id).map(|member| member.incarnation)
            };
            self.peers
                .lock()
                .retain(|&id, _| incarnation_in(known, id) == incarnation_in(&membership, id));
            *known = Arc::new(membership);
            true
        });
    }

    pub fn address(&self, node: NodeId) -> Option<String> {
        self.membership.borrow().members.get(&node).map(|member| member.address.clone())
    }

    pub fn state(&self, node: NodeId) -> Option<NodeState> {
        self.membership.borrow().members.get(&node).map(|member| member.state)
    }

    /// Whether the node takes new shards.
    pub fn is_up(&self, node: NodeId) -> bool {
        self.state(node) == Some(NodeState::Up)
    }

    /// Whether the node's shards count as copies.
    pub fn serves(&self, node: NodeId) -> bool {
        self.state(node).is_some_and(NodeState::serves)
    }

    pub fn has_lease(&self, node: NodeId) -> bool {
        self.state(node).is_some_and(|state| state != NodeState::Down)
    }

    pub fn suspect(&self, node: NodeId, now: Duration) {
        self.peers.lock().entry(node).or_default().suspect_until = now + SUSPECT_FOR;
    }

    /// Whether the node has just failed a call, or has a slow disk.
    pub fn is_suspect(&self, node: NodeId, now: Duration) -> bool {
        self.slow_disks.contains(node)
            || self.peers.lock().get(&node).is_some_and(|peer| now < peer.suspect_until)
    }

    /// Notes that the network gave up on a peer. One that is merely slow is only a suspect.
    pub fn note_unreachable(&self, node: NodeId, now: Duration) {
        self.peers.lock().entry(node).or_default().unreachable_until = now + SUSPECT_FOR;
    }

    pub fn is_unreachable(&self, node: NodeId, now: Duration) -> bool {
        self.peers.lock().get(&node).is_some_and(|peer| now < peer.unreachable_until)
    }

    pub fn suspects(&self, now: Duration) -> BTreeSet<NodeId> {
        let peers = self.peers.lock();
        let failed = peers.iter().filter(|(_, peer)| now < peer.suspect_until).map(|(&id, _)| id);
        failed.chain(self.slow_disks.all()).collect()
    }

    fn load(&self, node: NodeId) -> Load {
        self.peers.lock().get(&node).map(|peer| peer.load).unwrap_or_default()
    }

    pub fn note_fullness(&self, node: NodeId, full_percent: u8) {
        self.peers.lock().entry(node).or_default().load.full_percent = full_percent;
    }

    /// Counts `bytes` as being on their way to `node`, for as long as the result lives.
    pub fn note_sending(&self, node: NodeId, bytes: u64) -> Sending<'_> {
        self.peers.lock().entry(node).or_default().load.backlog_bytes += bytes;
        Sending { roster: self, node, bytes }
    }
}

pub(crate) struct Sending<'a> {
    roster: &'a Roster,
    node: NodeId,
    bytes: u64,
}

impl Drop for Sending<'_> {
    fn drop(&mut self) {
        // The count starts again if the node does.
        if let Some(Peer { load, .. }) = self.roster.peers.lock().get_mut(&self.node) {
            load.backlog_bytes = load.backlog_bytes.saturating_sub(self.bytes);
        }
    }
}
