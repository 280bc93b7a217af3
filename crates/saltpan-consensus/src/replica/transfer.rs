//! Sends an image of the directory to a replica that the log no longer reaches, a chunk at a time
//! and on a bulk lane, so that heartbeats never wait for it.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use raft::SnapshotStatus;
use raft::prelude::{Message, Snapshot};
use saltpan_directory::Directory;
use saltpan_proto::{NodeId, codec};
use saltpan_runtime::Lane;
use tokio::time::timeout;

use super::peers::Parcel;
use super::{Event, Replica};
use crate::Position;
use crate::seats::raft_id;
use crate::shared::Shared;
use crate::store::Image;
use crate::wire::{Call, Reply};

const CHUNK_BYTES: usize = 1 << 20;
const CHUNK_TIMEOUT: Duration = Duration::from_secs(5);
/// An image that is being sent or received is dropped after this long without use.
const IDLE_TICKS: u64 = 200;

#[derive(Default)]
pub(super) struct Transfers {
    sending: usize,
    offer_used_at_tick: u64,
    incoming: Option<Incoming>,
    /// The directory of the snapshot that Raft has been given.
    arrived: Option<(Position, Bytes)>,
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
    /// Makes the image that Raft has asked for, which it takes when it next hears from the replica.
    pub(super) fn make_offer(&mut self) {
        if self.raft.store().wants_offer.take() && self.transfers.sending == 0 {
            self.raft.mut_store().offer = None;
            let image = Image::new(self.applied, self.seats.clone(), &self.directory);
            self.raft.mut_store().offer = Some(image);
            self.transfers.offer_used_at_tick = self.ticks;
        }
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
        let (shared, events) = (self.shared.clone(), self.events.clone());
        self.shared.host.spawn(async move {
            let delivered = deliver(&shared, image, last).await.is_some();
            let _ = events.send(Event::ImageSent { to, delivered }).await;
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

    /// Pairs a snapshot message with the chunks that came before it. False if they did not.
    pub(super) fn attach_image(&mut self, message: &mut Message) -> bool {
        let position = position_of(message.get_snapshot());
        let incoming = self.transfers.incoming.take_if(|incoming| incoming.image == position);
        let Some(incoming) = incoming else { return false };
        self.transfers.arrived = Some((position, incoming.bytes.into()));
        true
    }

    /// Replaces the directory and the log, if Raft has accepted the image that arrived.
    pub(super) fn install(&mut self, snapshot: &Snapshot) -> io::Result<()> {
        let arrived = self.transfers.arrived.take();
        if snapshot.is_empty() {
            return Ok(());
        }
        let (position, directory) = arrived
            .filter(|(position, _)| *position == position_of(snapshot))
            .ok_or_else(|| io::Error::other("an image of the directory came without its chunks"))?;
        // Freed first, so that two directories are never in memory at once.
        self.directory = Directory::default();
        self.directory = codec::decode(&directory).map_err(io::Error::other)?;
        self.seats = codec::decode(&snapshot.data).map_err(io::Error::other)?;
        self.applied = position;
        self.raft.mut_store().restart_at(position);
        self.writer.install(Image { position, seats: self.seats.clone(), directory });
        Ok(())
    }
}

async fn deliver(shared: &Shared, image: Image, last: Parcel) -> Option<()> {
    let chunks = image.directory.chunks(CHUNK_BYTES).enumerate().map(|(number, chunk)| {
        let (offset, bytes) = ((number * CHUNK_BYTES) as u64, image.directory.slice_ref(chunk));
        shared.request(Call::Chunk { image: image.position, offset, bytes })
    });
    for request in chunks.chain([last.request]) {
        let reply = timeout(CHUNK_TIMEOUT, shared.call(&last.address, Lane::Write, request)).await;
        matches!(reply, Ok(Ok(Reply::Received))).then_some(())?;
    }
    Some(())
}
