//! Raft's messages, on their way in and out. The checks here are what let a node keep its Raft id
//! although its disk may have gone back in time.

use std::collections::BTreeMap;

use bytes::Bytes;
use protobuf::Message as _;
use raft::ProgressState;
use raft::prelude::{Message, MessageType};
use saltpan_proto::{NodeId, Version};
use saltpan_runtime::{Lane, Service};

use super::context::Context;
use super::raft_node::{HEARTBEAT_TICKS, MAX_MESSAGE_BYTES, RaftNode};
use crate::position::Position;
use crate::voter_set::{node_of, raft_id};
use crate::wire::{Call, Envelope};

/// Three heartbeats.
const SILENCE_TICKS: u64 = 6;

/// Messages for one node.
pub(super) struct Outgoing {
    pub address: String,
    pub request: saltpan_runtime::Message,
}

pub(super) struct Transport {
    /// See [`Envelope::from_run`]. Never 0, which stands for a run that is not known.
    run: u64,
    peers: BTreeMap<NodeId, Peer>,
    /// When each replica that has not answered its entries was last sent more all the same.
    retried_at_tick: BTreeMap<NodeId, u64>,
    /// Another process of this node has held a recovery poll since this replica started.
    pub is_displaced: bool,
}

#[derive(Clone, Copy)]
struct Peer {
    run: u64,
    heard_at_tick: u64,
    /// When it was last heard again after a silence.
    resumed_at_tick: Option<u64>,
    saved_membership: Version,
}

impl Transport {
    pub fn new(cx: &Context) -> Self {
        let run = cx.shared.host.random() | 1;
        Self { run, peers: BTreeMap::new(), retried_at_tick: BTreeMap::new(), is_displaced: false }
    }

    pub fn heard_at_tick(&self, node: NodeId) -> u64 {
        self.peers.get(&node).map_or(0, |peer| peer.heard_at_tick)
    }

    /// See [`Envelope::saved_membership`].
    pub fn saved_membership(&self, cx: &Context, node: NodeId) -> Version {
        if node == cx.node() {
            return *cx.shared.saved_membership.lock();
        }
        self.peers.get(&node).map(|peer| peer.saved_membership).unwrap_or_default()
    }

    /// How many replicas have been heard again since this tick, after a silence.
    pub fn resumed_since(&self, tick: u64) -> usize {
        self.peers.values().filter(|peer| peer.resumed_at_tick > Some(tick)).count()
    }

    /// Gives Raft the messages that are safe, and no entries unless it `has_room` for them. A
    /// snapshot message travels alone, and is returned instead.
    pub fn receive(
        &mut self,
        cx: &Context,
        raft: &mut RaftNode,
        envelope: Envelope,
        has_room: bool,
    ) -> Option<Message> {
        // Its sender may have been replaced while the message waited in the queue.
        let is_fenced = !cx.shared.view.lock().admits(envelope.from.node, &envelope.from.address);
        if envelope.epoch != raft.min_last.epoch() || is_fenced {
            return None;
        }
        self.is_displaced |=
            envelope.fence.is_some_and(|fence| fence.stops(cx.shared.process(), raft.min_last));
        if self.is_displaced {
            return None;
        }
        let from = raft_id(envelope.from.node);
        let resumed_at_tick = self.peers.get(&envelope.from.node).and_then(|known| {
            let was_silent = cx.ticks - known.heard_at_tick > SILENCE_TICKS;
            if was_silent { Some(cx.ticks) } else { known.resumed_at_tick }
        });
        let (run, saved_membership) = (envelope.from_run, envelope.saved_membership);
        let peer = Peer { run, heard_at_tick: cx.ticks, resumed_at_tick, saved_membership };
        if self.peers.insert(envelope.from.node, peer).is_none_or(|known| known.run != peer.run) {
            forget_progress(raft, from);
        }
        if let Some(match_indexes) = envelope.match_indexes {
            raft.match_indexes.learn(match_indexes.voters());
        }
        raft.recorded = raft.recorded.max(envelope.recorded);
        cx.shared.learn_of_recovery(envelope.unlogged_recovery);
        for bytes in &envelope.messages {
            let Ok(mut message) = super::parsing::message(bytes) else { continue };
            let is_addressed = message.from == from && message.to == raft.raw.raft.id;
            if !is_addressed || !is_safe(raft, &message, has_room) {
                continue;
            }
            if message.msg_type == MessageType::MsgHeartbeat && envelope.to_run != self.run {
                // It rests on what another run acknowledged, which this log may not have.
                message.commit = 0;
            }
            if message.msg_type == MessageType::MsgSnapshot {
                return Some(message);
            }
            if message.msg_type == MessageType::MsgHeartbeatResponse {
                self.handle_heartbeat_response(cx, raft, envelope.from.node, message);
            } else {
                raft.step(message);
            }
        }
        None
    }

    /// At each of these, Raft sends entries to a replica that has yet to answer the last ones. Every
    /// round of reads is a heartbeat, so that is allowed only as often as an idle leader sends one.
    fn handle_heartbeat_response(
        &mut self,
        cx: &Context,
        raft: &mut RaftNode,
        from: NodeId,
        message: Message,
    ) {
        if raft.leads() && raft.progress(from).is_some_and(|progress| progress.is_paused()) {
            let last = self.retried_at_tick.get(&from);
            if last.is_some_and(|then| cx.ticks - then < HEARTBEAT_TICKS as u64) {
                return step_without_sending(raft, message);
            }
            self.retried_at_tick.insert(from, cx.ticks);
        }
        raft.step(message);
    }

    /// Packs messages now, since what is known of their receivers may change before they are sent.
    pub fn pack(&self, cx: &Context, raft: &RaftNode, messages: Vec<Message>) -> Vec<Outgoing> {
        let mut by_node: BTreeMap<NodeId, Vec<Bytes>> = BTreeMap::new();
        let mut full = Vec::new();
        for message in messages {
            let (Some(to), Ok(bytes)) = (node_of(message.to), message.write_to_bytes()) else {
                continue;
            };
            let queued = by_node.entry(to).or_default();
            queued.push(bytes.into());
            if queued.iter().map(Bytes::len).sum::<usize>() > MAX_MESSAGE_BYTES {
                full.push((to, std::mem::take(queued)));
            }
        }
        let all = full.into_iter().chain(by_node).filter(|(_, messages)| !messages.is_empty());
        all.filter_map(|(to, messages)| self.seal(cx, raft, to, messages)).collect()
    }

    /// Has a voter stand for election at once. Raft says so only after the voter has caught up, and
    /// behind all else on the control lane. Over a lossy link, another connection is likely to be first.
    pub fn urge_to_stand(&self, cx: &Context, raft: &RaftNode, voter: NodeId) {
        let (from, to, term) = (raft.raw.raft.id, raft_id(voter), raft.term());
        let message =
            Message { msg_type: MessageType::MsgTimeoutNow, from, to, term, ..Message::default() };
        for lane in [Lane::Urgent, Lane::Read, Lane::Write] {
            for Outgoing { address, request } in self.pack(cx, raft, vec![message.clone()]) {
                let shared = cx.shared.clone();
                cx.shared
                    .host
                    .spawn(async move { drop(shared.call(&address, lane, request).await) });
            }
        }
    }

    fn seal(
        &self,
        cx: &Context,
        raft: &RaftNode,
        to: NodeId,
        messages: Vec<Bytes>,
    ) -> Option<Outgoing> {
        let address = cx.shared.address_of(to)?;
        let fence = cx.shared.view.lock().fences.get(&to).copied();
        let envelope = Envelope {
            epoch: raft.min_last.epoch(),
            from: cx.shared.sender(),
            from_run: self.run,
            to_run: self.peers.get(&to).map_or(0, |peer| peer.run),
            saved_membership: *cx.shared.saved_membership.lock(),
            match_indexes: raft.leads().then_some(raft.match_indexes),
            recorded: raft.recorded,
            messages,
            min_last: raft.min_last,
            fence,
            unlogged_recovery: *cx.shared.unlogged_recovery.lock(),
        };
        Some(Outgoing { address, request: cx.shared.request(Call::Raft(envelope)) })
    }
}

pub(super) fn send(cx: &Context, outgoing: Vec<Outgoing>) {
    for Outgoing { address, request } in outgoing {
        cx.shared.network.send(&address, Service::Directory, request);
    }
}

fn is_safe(raft: &RaftNode, message: &Message, has_room: bool) -> bool {
    use MessageType::*;
    match message.msg_type {
        MsgRequestVote | MsgRequestPreVote => {
            Position { term: message.log_term, index: message.index } >= raft.min_last
        }
        MsgTimeoutNow => raft.has_caught_up(),
        // To Raft this is a lost message, and the leader sends the entries again.
        MsgAppend => has_room,
        MsgHeartbeat | MsgSnapshot | MsgAppendResponse | MsgHeartbeatResponse => true,
        MsgRequestVoteResponse | MsgRequestPreVoteResponse => true,
        _ => false,
    }
}

/// Raft sends no entries to a replica that awaits a snapshot, so the sender passes for one meanwhile.
fn step_without_sending(raft: &mut RaftNode, message: Message) {
    let (id, term) = (message.from, raft.term());
    let Some(progress) = raft.raw.raft.mut_prs().get_mut(id) else { return };
    let before = (progress.state, progress.paused);
    progress.state = ProgressState::Snapshot;
    raft.step(message);
    // A later term has reset all progress.
    if raft.term() == term
        && let Some(progress) = raft.raw.raft.mut_prs().get_mut(id)
    {
        (progress.state, progress.paused) = before;
    }
}

/// Makes the leader find out again how much of the log a replica has.
fn forget_progress(raft: &mut RaftNode, id: u64) {
    if !raft.leads() || id == raft.raw.raft.id {
        return;
    }
    let (next_index, raft) = (raft.last().index, &mut raft.raw.raft);
    raft.msgs.retain(|message| message.to != id);
    if let Some(progress) = raft.mut_prs().get_mut(id) {
        progress.become_probe();
        (progress.matched, progress.next_idx) = (0, next_index);
    }
}
