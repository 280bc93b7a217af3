//! Sends an image of the directory to a replica that the log no longer reaches, a chunk at a time
//! and on a bulk lane, so that heartbeats never wait for it.

use std::time::Duration;

use raft::SnapshotStatus;
use raft::prelude::{Message, Snapshot};
use saltpan_directory::Directory;
use saltpan_proto::{NodeId, codec};
use saltpan_runtime::Lane;
use tokio::time::timeout;

use super::peers::Parcel;
use super::{Event, Replica, Responder};
use crate::Position;
use crate::seats::raft_id;
use crate::shared::Shared;
use crate::store::Image;
use crate::wire::{Call, Reply};

const CHUNK_BYTES: usize = 1 << 20;
const CHUNK_TIMEOUT: Duration = Duration::from_secs(5);
const DECODE_TIMEOUT: Duration = Duration::from_secs(120);
/// An image that is being sent or received is dropped after this long without use.
const IDLE_TICKS: u64 = 200;

#[derive(Default)]
pub(super) struct Transfers {
    sending: usize,
    offer_used_at_tick: u64,
    incoming: Option<Incoming>,
    is_decoding: bool,
}

/// The leader's image, decoded, and the Raft message that came with it.
pub(super) struct Arrival {
    message: Message,
    image: Image,
    directory: Directory,
    responder: Responder,
}

struct Incoming {
    image: Position,
    bytes: Vec<u8>,
    used_at_tick: u64,
}

fn position_of(snapshot: &Snapshot) -> Position {
    Position { term: snapshot.get_metadata().term, index: snapshot.get_metadata().index }
}

impl Replica {
    pub(super) fn needs_offer(&self) -> bool {
        self.raft.store().wants_offer.get() && self.transfers.sending == 0
    }

    /// Raft takes the image when it next hears from the replica that needs it.
    pub(super) fn offer(&mut self, image: Image) {
        let log = self.raft.mut_store();
        log.offer = Some(image);
        log.wants_offer.set(false);
        self.transfers.offer_used_at_tick = self.ticks;
    }

    pub(super) fn drop_idle_images(&mut self) {
        let Transfers { sending, offer_used_at_tick, incoming, .. } = &mut self.transfers;
        if *sending == 0 && self.ticks - *offer_used_at_tick > IDLE_TICKS {
            self.raft.mut_store().offer = None;
        }
        incoming.take_if(|incoming| self.ticks - incoming.used_at_tick > IDLE_TICKS);
    }

    /// Sends the offer, and then `last`: the Raft message that installs it.
    pub(super) fn send_image(&mut self, to: NodeId, snapshot: &Snapshot, last: Option<Parcel>) {
        let offer = self.raft.store().offer.clone();
        let offer = offer.filter(|image| image.position == position_of(snapshot));
        let (Some(image), Some(last)) = (offer, last) else {
            return self.raft.report_snapshot(raft_id(to), SnapshotStatus::Failure);
        };
        self.transfers.sending += 1;
        let shared = self.shared.clone();
        self.spawn_errand(async move {
            Event::ImageSent { to, delivered: deliver(&shared, image, last).await }
        });
    }

    pub(super) fn handle_image_sent(&mut self, to: NodeId, delivered: bool) {
        self.transfers.sending -= 1;
        self.transfers.offer_used_at_tick = self.ticks;
        let status = if delivered { SnapshotStatus::Finish } else { SnapshotStatus::Failure };
        self.raft.report_snapshot(raft_id(to), status);
    }

    pub(super) fn handle_chunk(&mut self, image: Position, offset: u64, chunk: &[u8]) -> Reply {
        if offset == 0 {
            self.transfers.incoming = Some(Incoming { image, bytes: Vec::new(), used_at_tick: 0 });
        }
        match &mut self.transfers.incoming {
            Some(incoming) if incoming.image == image && incoming.bytes.len() as u64 == offset => {
                incoming.bytes.extend_from_slice(chunk);
                incoming.used_at_tick = self.ticks;
                Reply::Received
            }
            _ => Reply::Declined { maybe_logged: false },
        }
    }

    /// Decodes the chunks that came before a snapshot message. The leader is answered only once Raft
    /// has the message, or it would find the log still behind and send the image again.
    pub(super) fn handle_snapshot(&mut self, message: Message, responder: Responder) {
        let position = position_of(message.get_snapshot());
        let incoming = self.transfers.incoming.take_if(|incoming| incoming.image == position);
        let Some(incoming) = incoming.filter(|_| !self.transfers.is_decoding) else { return };
        self.transfers.is_decoding = true;
        let decode = move || {
            let directory = codec::decode(&incoming.bytes).ok()?;
            let seats = codec::decode(&message.get_snapshot().data).ok()?;
            let image = Image { position, seats, directory: incoming.bytes.into() };
            Some(Box::new(Arrival { message, image, directory, responder }))
        };
        let host = self.shared.host.clone();
        self.spawn_errand(async move { Event::ImageArrived(host.compute(decode).await) });
    }

    /// Replaces the directory and the log, if Raft accepts the image.
    pub(super) fn handle_arrival(&mut self, arrival: Option<Box<Arrival>>) {
        self.transfers.is_decoding = false;
        let Some(arrival) = arrival else { return };
        let Arrival { message, image, directory, responder } = *arrival;
        let _ = self.raft.step(message);
        let _ = responder.send(Reply::Received);
        let mut unused = directory;
        if self.raft.snap().is_some_and(|snapshot| position_of(snapshot) == image.position) {
            std::mem::swap(&mut self.directory, &mut unused);
            (self.seats, self.applied) = (image.seats.clone(), image.position);
            self.unapplied.clear();
            self.raft.mut_store().restart_at(image.position);
            self.writer.install(image);
            self.shared.knowledge.lock().learn_commit(self.applied);
            self.shared.learn_seats(&self.seats);
            self.note_applied();
            self.queries.wake(|_| true);
        }
        self.review_leadership();
        // Freeing a large directory takes long enough to miss heartbeats.
        let host = self.shared.host.clone();
        self.shared.host.spawn(async move { host.compute(move || drop(unused)).await });
    }
}

/// Whether every part was received.
async fn deliver(shared: &Shared, image: Image, last: Parcel) -> bool {
    let chunks = image.directory.chunks(CHUNK_BYTES).enumerate().map(|(number, chunk)| {
        let (offset, bytes) = ((number * CHUNK_BYTES) as u64, image.directory.slice_ref(chunk));
        (shared.request(Call::Chunk { image: image.position, offset, bytes }), CHUNK_TIMEOUT)
    });
    for (request, patience) in chunks.chain([(last.request, DECODE_TIMEOUT)]) {
        let reply = timeout(patience, shared.call(&last.address, Lane::Write, request)).await;
        if !matches!(reply, Ok(Ok(Reply::Received))) {
            return false;
        }
    }
    true
}
