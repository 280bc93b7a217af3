//! Who is in the pool, as last heard, and what this node has seen of each of them since.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use saltpan_proto::directory::{Membership, NodeState, Rings, Slowness};
use saltpan_proto::{NodeId, Version};
use tokio::sync::watch;
use tokio::time::Instant;

use super::links::Links;
use super::roll_call::RollCall;
use super::slow_nodes::SlowNodes;
use crate::shards::placement::{Candidates, Load};
use crate::slowness::findings::Findings;
use crate::slowness::waits::Waits;

/// How long a peer that failed a call is passed over. A dead one loses its lease meanwhile.
const SUSPECT_FOR: Duration = Duration::from_secs(3);
/// A holder that stays silent is found so again within this time.
const SILENT_FOR: Duration = Duration::from_secs(1);
/// A node that cannot be dialled asks again well within this time, for as long as it runs.
const UNDIALLABLE_FOR: Duration = Duration::from_secs(6);
/// A holder that was waited for in vain may stay full, so it is not waited for again for this long.
const FULL_FOR: Duration = Duration::from_secs(60);
/// From here on, an array might no longer be rewritten if its stripes took more flash than they need.
const SHORT_OF_FLASH_PERCENT: u8 = 33;
/// From here on, a slow disk that was given up is tried again.
const RETRY_SLOW_DISKS_PERCENT: u8 = 60;

pub(crate) struct Roster {
    membership: watch::Sender<Arc<Membership>>,
    /// At most one for each member.
    peers: Mutex<BTreeMap<NodeId, Peer>>,
    /// With the version of the membership that they were laid out for.
    rings: Mutex<(Version, Arc<Rings>)>,
    /// The callers that could not be dialled, each with until when that is reported.
    undiallable: Mutex<BTreeMap<NodeId, Duration>>,
    placements: AtomicU64,
    most_extent_bytes: AtomicU64,
    /// The membership in which none of the nodes that are down answered a call, and when that was.
    pub absentees_silent: Mutex<Option<(Version, tokio::time::Instant)>>,
    pub slow_nodes: SlowNodes,
    pub waits: Mutex<Waits>,
    pub findings: Mutex<Findings>,
    pub links: Mutex<Links>,
    pub roll_call: RollCall,
}

#[derive(Clone, Copy, Default)]
struct Peer {
    suspect_until: Duration,
    unreachable_until: Duration,
    silent_until: Duration,
    without_drive_until: Duration,
    room_expected: Option<RoomExpected>,
    load: Load,
}

/// Writers wait for a holder to get room for a shard of `bytes`, `until` a time.
#[derive(Clone, Copy)]
struct RoomExpected {
    bytes: u64,
    until: Duration,
}

impl Roster {
    pub fn new(membership: Membership) -> Self {
        Self {
            membership: watch::Sender::new(Arc::new(membership)),
            peers: Mutex::default(),
            rings: Mutex::default(),
            undiallable: Mutex::default(),
            placements: AtomicU64::new(0),
            most_extent_bytes: AtomicU64::new(u64::MAX),
            absentees_silent: Mutex::default(),
            slow_nodes: SlowNodes::default(),
            waits: Mutex::default(),
            findings: Mutex::default(),
            links: Mutex::default(),
            roll_call: RollCall::default(),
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

    /// The largest extent that every node could repair.
    pub fn most_extent_bytes(&self) -> u64 {
        self.most_extent_bytes.load(Ordering::Relaxed)
    }

    pub fn set_most_extent_bytes(&self, bytes: u64) {
        self.most_extent_bytes.store(bytes, Ordering::Relaxed);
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
        self.membership.borrow().address_of(node).map(Into::into)
    }

    pub fn state(&self, node: NodeId) -> Option<NodeState> {
        self.membership.borrow().members.get(&node).map(|member| member.state)
    }

    /// Whether the node takes new shards.
    pub fn is_up(&self, node: NodeId) -> bool {
        self.membership.borrow().members.get(&node).is_some_and(|member| member.takes_shards())
    }

    pub fn is_programs_only(&self, node: NodeId) -> bool {
        self.membership.borrow().members.get(&node).is_some_and(|member| member.is_programs_only())
    }

    /// Whether the node's shards count as copies.
    pub fn serves(&self, node: NodeId) -> bool {
        self.state(node).is_some_and(NodeState::serves)
    }

    /// Whether the node has a lease, or a pool that is starting still expects it.
    pub fn may_answer(&self, node: NodeId) -> bool {
        self.state(node).is_some_and(|state| state != NodeState::Down)
            || self.membership.borrow().awaited.contains(&node)
    }

    pub fn suspect(&self, node: NodeId, now: Duration) {
        self.peers.lock().entry(node).or_default().suspect_until = now + SUSPECT_FOR;
    }

    /// Whether the node has just failed a call, or is slow.
    pub fn is_suspect(&self, node: NodeId, now: Duration) -> bool {
        self.slow_nodes.contains(node)
            || self.peers.lock().get(&node).is_some_and(|peer| now < peer.suspect_until)
    }

    /// Notes that a peer has said that all its drives have failed.
    pub fn note_no_drive(&self, node: NodeId, now: Duration) {
        self.suspect(node, now);
        self.peers.lock().entry(node).or_default().without_drive_until = now + SUSPECT_FOR;
    }

    /// The peers that have just said so, and those whose disks have stalled.
    pub fn without_drive(&self, now: Duration) -> BTreeSet<NodeId> {
        let peers = self.peers.lock();
        let failed = peers.iter().filter(|(_, it)| now < it.without_drive_until);
        failed.map(|(&id, _)| id).chain(self.slow_nodes.with(Slowness::StalledDisk)).collect()
    }

    /// Notes that the network gave up on a peer. One that is merely slow is only a suspect.
    pub fn note_unreachable(&self, node: NodeId, now: Duration) {
        self.peers.lock().entry(node).or_default().unreachable_until = now + SUSPECT_FOR;
    }

    pub fn is_unreachable(&self, node: NodeId, now: Duration) -> bool {
        self.peers.lock().get(&node).is_some_and(|peer| now < peer.unreachable_until)
    }

    /// Notes that a holder answers nothing while others do. The network has yet to give up on it.
    pub fn note_silent(&self, node: NodeId, now: Duration) {
        let mut peers = self.peers.lock();
        let peer = peers.entry(node).or_default();
        peer.silent_until = now + SILENT_FOR;
        peer.suspect_until = peer.suspect_until.max(peer.silent_until);
    }

    pub fn is_silent(&self, node: NodeId, now: Duration) -> bool {
        self.peers.lock().get(&node).is_some_and(|peer| now < peer.silent_until)
    }

    /// The nodes to which large shards are on their way.
    pub fn backlogged(&self) -> BTreeSet<NodeId> {
        let peers = self.peers.lock();
        peers.iter().filter(|(_, peer)| peer.load.backlog > 0).map(|(&id, _)| id).collect()
    }

    /// Notes how it went to dial a node that asked for it.
    pub fn note_dialled(&self, node: NodeId, has_failed: bool, now: Duration) {
        let mut undiallable = self.undiallable.lock();
        undiallable.retain(|&id, until| id != node && now < *until);
        undiallable.extend(has_failed.then_some((node, now + UNDIALLABLE_FOR)));
    }

    pub fn undiallable(&self, now: Duration) -> Vec<NodeId> {
        self.undiallable.lock().iter().filter(|it| now < *it.1).map(|(&id, _)| id).collect()
    }

    /// The nodes that have just failed a call. One that is slow counts until it recovers.
    pub fn failing(&self, now: Duration) -> BTreeSet<NodeId> {
        let has_failed = |&(&id, peer): &(&NodeId, &Peer)| {
            now - self.slow_nodes.slow_for(id, now).unwrap_or_default() < peer.suspect_until
        };
        self.peers.lock().iter().filter(has_failed).map(|(&id, _)| id).collect()
    }

    /// The [`Self::failing`] nodes, less the slow disks that stripes cannot afford to go without: the
    /// others would fill up while those stood half empty. A node that answers slowly is given up as a
    /// dead one is, however full the others are.
    pub fn given_up(&self, now: Duration) -> BTreeSet<NodeId> {
        let mut failing = self.failing(now);
        if !failing.is_empty() && self.has_peer_as_full_as(RETRY_SLOW_DISKS_PERCENT) {
            failing.retain(|&id| !self.slow_nodes.may_retry(id) || self.is_unreachable(id, now));
        }
        failing.extend(self.slow_nodes.with(Slowness::Answers));
        failing
    }

    fn has_peer_as_full_as(&self, percent: u8) -> bool {
        self.peers.lock().values().any(|peer| peer.load.full_percent >= percent)
    }

    pub fn load(&self, node: NodeId) -> Load {
        self.peers.lock().get(&node).map(|peer| peer.load).unwrap_or_default()
    }

    pub fn is_short_of_flash(&self) -> bool {
        self.has_peer_as_full_as(SHORT_OF_FLASH_PERCENT)
    }

    /// Notes that a holder has taken a shard of `bytes`. That it takes a smaller one than it has turned
    /// down is no news, and must not make the wait for it start again.
    pub fn note_stored(&self, node: NodeId, bytes: u64, full_percent: u8, now: Duration) {
        let mut peers = self.peers.lock();
        let peer = peers.entry(node).or_default();
        peer.load.full_percent = full_percent;
        peer.room_expected.take_if(|it| now < it.until && bytes >= it.bytes);
    }

    /// Notes that a holder has no room for `bytes`, and says whether it is still worth waiting for.
    pub fn note_full(&self, node: NodeId, bytes: u64, now: Duration, wait: Duration) -> bool {
        let mut peers = self.peers.lock();
        let expected = &mut peers.entry(node).or_default().room_expected;
        expected.take_if(|it| now > it.until + FULL_FOR);
        let expected = expected.get_or_insert(RoomExpected { bytes, until: now + wait });
        expected.bytes = expected.bytes.min(bytes);
        now < expected.until
    }

    /// Whether any holder that had no room is still worth waiting for.
    pub fn expects_room(&self, now: Duration) -> bool {
        self.peers.lock().values().any(|peer| peer.room_expected.is_some_and(|it| now < it.until))
    }

    /// Counts a large shard as being on their way to `node`, for as long as the result lives.
    pub fn note_sending(&self, node: NodeId) -> Sending<'_> {
        self.peers.lock().entry(node).or_default().load.backlog += 1;
        Sending { roster: self, node, started: Instant::now() }
    }
}

pub(crate) struct Sending<'a> {
    roster: &'a Roster,
    node: NodeId,
    started: Instant,
}

impl Drop for Sending<'_> {
    fn drop(&mut self) {
        // The count starts again if the node does.
        if let Some(Peer { load, .. }) = self.roster.peers.lock().get_mut(&self.node) {
            load.backlog = load.backlog.saturating_sub(1);
            load.latency = self.started.elapsed();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_wait_for_a_full_holder_starts_again_only_once_it_has_taken_as_large_a_shard() {
        let s = Duration::from_secs;
        for (stored_bytes, starts_again) in [(99, false), (100, true)] {
            let (roster, holder) = (Roster::new(Membership::default()), NodeId(1));
            assert!(roster.note_full(holder, 100, s(0), s(4)));
            roster.note_stored(holder, stored_bytes, 95, s(3));
            assert_eq!(roster.note_full(holder, 100, s(5), s(4)), starts_again);
        }
    }
}
