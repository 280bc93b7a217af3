//! Raft's messages, on their way in and out. The checks here are what let a node keep its Raft id
//! although its disk may have gone back in time.

use std::collections::BTreeMap;

use bytes::Bytes;
use protobuf::Message as _;
use raft::StateRole;
use raft::prelude::{Message, MessageType};
use saltpan_proto::NodeId;
use saltpan_runtime::Service;

use super::{Replica, Responder};
use crate::Position;
use crate::seats::{node_of, raft_id};
use crate::wire::{Call, Envelope};

/// Messages for one node.
pub(super) struct Parcel {
    pub address: String,
    pub request: saltpan_runtime::Message,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Peer {
    /// See [`Envelope::from_run`].
    run: u64,
    pub heard_at_tick: u64,
}

impl Replica {
    pub(super) fn handle_envelope(&mut self, envelope: Envelope, responder: Responder) {
        // Its sender may have been replaced while the message waited in the queue.
        let is_fenced = envelope.from.is_fenced(&self.shared.knowledge.lock().membership);
        if envelope.epoch != self.floor.epoch() || is_fenced {
            return;
        }
        let from = raft_id(envelope.from.node);
        let peer = Peer { run: envelope.from_run, heard_at_tick: self.ticks };
        if self.peers.insert(envelope.from.node, peer).is_none_or(|known| known.run != peer.run) {
            self.forget_progress(from);
        }
        if let Some(reach) = envelope.reach {
            self.reach.learn(reach.voters());
        }
        for bytes in &envelope.messages {
            // Parsed by copying, so that an entry does not keep a whole network buffer alive.
            let Ok(mut message) = Message::parse_from_bytes(bytes) else { continue };
            if message.from != from || message.to != self.raft.raft.id || !self.admits(&message) {
                continue;
            }
            if message.msg_type == MessageType::MsgHeartbeat && envelope.to_run != self.run {
                // It rests on what another run acknowledged, which this log may not have.
                message.commit = 0;
            }
            if message.msg_type == MessageType::MsgSnapshot {
                // It travels alone, and is the one message whose sender waits for a reply.
                return self.handle_snapshot(message, responder);
            }
            // The only errors are for messages from strangers, which are rightly dropped.
            let _ = self.raft.step(message);
        }
    }

    fn admits(&self, message: &Message) -> bool {
        use MessageType::*;
        match message.msg_type {
            MsgRequestVote | MsgRequestPreVote => {
                Position { term: message.log_term, index: message.index } >= self.floor
            }
            MsgTimeoutNow => self.has_caught_up(),
            // To Raft this is a lost message, and the leader sends the entries again.
            MsgAppend => !self.writer.is_swamped(),
            MsgHeartbeat | MsgSnapshot | MsgAppendResponse | MsgHeartbeatResponse => true,
            MsgRequestVoteResponse | MsgRequestPreVoteResponse => true,
            _ => false,
        }
    }

    /// Makes the leader find out again how much of the log a replica has.
    fn forget_progress(&mut self, id: u64) {
        let raft = &mut self.raft.raft;
        if raft.state != StateRole::Leader || id == raft.id {
            return;
        }
        raft.msgs.retain(|message| message.to != id);
        let next_index = raft.raft_log.last_index();
        if let Some(progress) = raft.mut_prs().get_mut(id) {
            progress.become_probe();
            (progress.matched, progress.next_idx) = (0, next_index);
        }
    }

    /// Packs messages now, since what is known of their receivers may change before they are sent.
    pub(super) fn pack(&mut self, messages: Vec<Message>) -> Vec<Parcel> {
        let mut by_node: BTreeMap<NodeId, Vec<Bytes>> = BTreeMap::new();
        let mut parcels = Vec::new();
        for message in messages {
            let (Some(to), Ok(bytes)) = (node_of(message.to), message.write_to_bytes()) else {
                continue;
            };
            if message.msg_type == MessageType::MsgSnapshot {
                let parcel = self.parcel(to, vec![bytes.into()]);
                self.send_image(to, message.get_snapshot(), parcel);
                continue;
            }
            let queued = by_node.entry(to).or_default();
            queued.push(bytes.into());
            if queued.iter().map(Bytes::len).sum::<usize>() > super::MAX_MESSAGE_BYTES {
                parcels.extend(self.parcel(to, std::mem::take(queued)));
            }
        }
        by_node.retain(|_, messages| !messages.is_empty());
        parcels.extend(by_node.into_iter().filter_map(|(to, messages)| self.parcel(to, messages)));
        parcels
    }

    fn parcel(&self, to: NodeId, messages: Vec<Bytes>) -> Option<Parcel> {
        let address = self.shared.knowledge.lock().addresses.get(&to)?.clone();
        let envelope = Envelope {
            epoch: self.floor.epoch(),
            from: self.shared.sender(),
            from_run: self.run,
            to_run: self.peers.get(&to).map_or(0, |peer| peer.run),
            reach: self.leadership.is_some().then_some(self.reach),
            messages,
        };
        Some(Parcel { address, request: self.shared.request(Call::Raft(envelope)) })
    }

    pub(super) fn send(&self, parcels: Vec<Parcel>) {
        for Parcel { address, request } in parcels {
            self.shared.network.send(&address, Service::Directory, request);
        }
    }
}
