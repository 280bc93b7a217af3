//! Makes Raft snapshots of the directory (the metadata), which compact the log. Sends one to a
//! replica that the log no longer reaches, and installs it there.
//!
//! Another thread encodes a frozen copy of the directory, and the result goes a chunk at a time on a
//! bulk lane, so heartbeats wait for neither.

use std::time::Duration;

use raft::SnapshotStatus;
use raft::prelude::{Message, Snapshot};
use saltpan_proto::{NodeId, schema};
use saltpan_runtime::Lane;
use tokio::time::timeout;

use super::context::{Context, DecodedSnapshot, Event, TICK};
use super::raft_node::RaftNode;
use super::state_machine::StateMachine;
use super::transport::{Outgoing, Transport};
use super::writer::Writer;
use crate::inbox::Responder;
use crate::position::Position;
use crate::shared::Shared;
use crate::store::RaftSnapshot;
use crate::voter_set::{node_of, raft_id};
use crate::wire::{Call, Reply};

const CHUNK_BYTES: usize = 1 << 20;
/// A late chunk starts the transfer afresh, so this allows for a link that is slow, or busy with repair.
const CHUNK_TIMEOUT: Duration = Duration::from_secs(60);
const CHUNK_TIMEOUT_TICKS: u64 = (CHUNK_TIMEOUT.as_millis() / TICK.as_millis()) as u64;
const DECODE_TIMEOUT: Duration = Duration::from_secs(120);
/// A snapshot that was made to be sent is dropped after this long without use.
const IDLE_TICKS: u64 = 200;
/// How much of the applied log stays in memory, for replicas that lag a little.
const KEPT_LOG_BYTES: usize = 4 << 20;
/// And for one that is being sent a snapshot, and must go on from there; more for a larger snapshot,
/// and at most an eighth of a small node's memory.
const KEPT_LOG_BYTES_IN_TRANSFER: usize = 32 << 20;

#[derive(Default)]
pub(super) struct Snapshots {
    /// The commit that the log had at the start. A snapshot from before it would not shorten the log.
    replays_to: u64,
    /// The index of the one that is being encoded. The entries after it must stay in memory.
    making: Option<u64>,
    sending: usize,
    offer_used_at_tick: u64,
    incoming: Option<Incoming>,
    is_decoding: bool,
}

struct Incoming {
    position: Position,
    bytes: Vec<u8>,
    used_at_tick: u64,
}

fn position_of(snapshot: &Snapshot) -> Position {
    Position { term: snapshot.get_metadata().term, index: snapshot.get_metadata().index }
}

impl Snapshots {
    pub fn new(replays_to: u64) -> Self {
        Self { replays_to, ..Self::default() }
    }

    /// Starts on a snapshot if the store or another replica needs one, and frees the log's old entries.
    pub fn poll(
        &mut self,
        cx: &Context,
        raft: &mut RaftNode,
        state: &StateMachine,
        writer: &Writer,
    ) {
        let is_due = writer.wants_snapshot() && state.applied.index >= self.replays_to;
        if self.making.is_none() && (is_due || self.needs_offer(raft)) {
            self.making = Some(state.applied.index);
            let (position, voter_set) = (state.applied, state.voter_set.clone());
            let directory = state.directory.freeze();
            let encode = move || RaftSnapshot::new(position, voter_set, &directory);
            cx.spawn(
                |shared| async move { Event::SnapshotMade(shared.host.compute(encode).await) },
            );
        }
        let up_to = raft.raw.raft.raft_log.applied.min(writer.needs_entries_after());
        let up_to = up_to.min(self.making.unwrap_or(u64::MAX));
        let log = raft.raw.mut_store();
        let offer = log.offer.as_ref().map(|offer| (offer.position.index, offer.directory.len()));
        let (offered, offer_bytes) = offer.unwrap_or((u64::MAX, 0));
        log.trim(up_to.min(offered), KEPT_LOG_BYTES);
        let in_transfer =
            KEPT_LOG_BYTES_IN_TRANSFER.min(cx.shared.config.memory_bytes as usize / 8);
        log.trim(up_to, in_transfer.max(offer_bytes));
    }

    pub fn tick(&mut self, cx: &Context, raft: &mut RaftNode) {
        if self.sending == 0 && cx.ticks - self.offer_used_at_tick > IDLE_TICKS {
            raft.raw.mut_store().offer = None;
        }
        self.incoming.take_if(|incoming| cx.ticks - incoming.used_at_tick > CHUNK_TIMEOUT_TICKS);
    }

    pub fn handle_made(
        &mut self,
        cx: &Context,
        raft: &mut RaftNode,
        writer: &mut Writer,
        made: RaftSnapshot,
    ) {
        self.making = None;
        // The leader's snapshot may have replaced the log meanwhile.
        if !raft.raw.store().reaches_back_to(made.position.index) {
            return;
        }
        if self.needs_offer(raft) {
            // Raft takes it when it next hears from the replica that needs it.
            let log = raft.raw.mut_store();
            log.offer = Some(made.clone());
            log.wants_offer.set(false);
            self.offer_used_at_tick = cx.ticks;
        }
        if writer.wants_snapshot() {
            cx.shared.host.metrics().counter("directory_snapshots").add(1);
            writer.move_to(made);
        }
    }

    fn needs_offer(&self, raft: &RaftNode) -> bool {
        raft.raw.store().wants_offer.get() && self.sending == 0
    }

    /// Sends the offer, and then the Raft `message` that installs it.
    pub fn send(
        &mut self,
        cx: &Context,
        raft: &mut RaftNode,
        transport: &Transport,
        message: Message,
    ) {
        let Some(to) = node_of(message.to) else { return };
        let offer = raft.raw.store().offer.clone();
        let offer = offer.filter(|offer| offer.position == position_of(message.get_snapshot()));
        let (Some(offer), Some(last)) = (offer, transport.pack(cx, raft, vec![message]).pop())
        else {
            return raft.raw.report_snapshot(raft_id(to), SnapshotStatus::Failure);
        };
        self.sending += 1;
        cx.spawn(|shared| async move {
            Event::SnapshotSent { to, delivered: deliver(&shared, offer, last).await }
        });
    }

    pub fn handle_sent(&mut self, cx: &Context, raft: &mut RaftNode, to: NodeId, delivered: bool) {
        (self.sending, self.offer_used_at_tick) = (self.sending - 1, cx.ticks);
        let status = if delivered { SnapshotStatus::Finish } else { SnapshotStatus::Failure };
        raft.raw.report_snapshot(raft_id(to), status);
    }

    pub fn handle_chunk(
        &mut self,
        cx: &Context,
        position: Position,
        offset: u64,
        chunk: &[u8],
    ) -> Reply {
        if offset == 0 {
            self.incoming = Some(Incoming { position, bytes: Vec::new(), used_at_tick: 0 });
        }
        match &mut self.incoming {
            Some(it) if it.position == position && it.bytes.len() as u64 == offset => {
                it.bytes.extend_from_slice(chunk);
                it.used_at_tick = cx.ticks;
                Reply::Received
            }
            _ => Reply::Declined { maybe_logged: false },
        }
    }

    /// Decodes the chunks that came before a snapshot message. The leader is answered only once Raft
    /// has the message, or it would find the log still behind and send the snapshot again.
    pub fn handle_message(&mut self, cx: &Context, message: Message, responder: Responder) {
        let position = position_of(message.get_snapshot());
        let incoming = self.incoming.take_if(|incoming| incoming.position == position);
        let Some(incoming) = incoming.filter(|_| !self.is_decoding) else { return };
        self.is_decoding = true;
        let decode = move || {
            let directory = schema::decode(&incoming.bytes).ok()?;
            let voter_set = schema::decode(&message.get_snapshot().data).ok()?;
            let snapshot = RaftSnapshot { position, voter_set, directory: incoming.bytes.into() };
            Some(Box::new(DecodedSnapshot { message, snapshot, directory, responder }))
        };
        cx.spawn(|shared| async move { Event::SnapshotDecoded(shared.host.compute(decode).await) });
    }

    /// Replaces the state and the log if Raft accepts the snapshot, and says whether it did.
    pub fn install(
        &mut self,
        cx: &Context,
        raft: &mut RaftNode,
        state: &mut StateMachine,
        writer: &mut Writer,
        decoded: Option<Box<DecodedSnapshot>>,
    ) -> bool {
        self.is_decoding = false;
        let Some(decoded) = decoded else { return false };
        let DecodedSnapshot { message, snapshot, directory, responder } = *decoded;
        let _ = raft.raw.step(message);
        let _ = responder.send(Reply::Received);
        let mut unused = StateMachine::new(&snapshot, directory);
        let is_accepted = raft.raw.snap().is_some_and(|it| position_of(it) == snapshot.position);
        if is_accepted {
            std::mem::swap(state, &mut unused);
            raft.raw.mut_store().restart_at(snapshot.position);
            writer.install(snapshot);
            cx.shared.learn_voter_set(&state.voter_set);
            cx.shared.view.lock().learn_commit(state.applied);
        }
        // Freeing a large directory takes long enough to miss heartbeats.
        let host = cx.shared.host.clone();
        cx.shared.host.spawn(async move { host.compute(move || drop(unused)).await });
        is_accepted
    }
}

/// Whether every part was received.
async fn deliver(shared: &Shared, snapshot: RaftSnapshot, last: Outgoing) -> bool {
    let RaftSnapshot { position, directory, .. } = snapshot;
    let chunks = directory.chunks(CHUNK_BYTES).enumerate().map(|(number, chunk)| {
        let (offset, bytes) = ((number * CHUNK_BYTES) as u64, directory.slice_ref(chunk));
        (shared.request(Call::Chunk { snapshot: position, offset, bytes }), CHUNK_TIMEOUT)
    });
    for (request, limit) in chunks.chain([(last.request, DECODE_TIMEOUT)]) {
        let reply = timeout(limit, shared.call(&last.address, Lane::Write, request)).await;
        if !matches!(reply, Ok(Ok(Reply::Received))) {
            return false;
        }
    }
    true
}
