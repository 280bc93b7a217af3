//! Sends a tile's [edges](super::edges) to extents of their own, as the tile is written.
//!
//! The copies only make reading quicker. Whenever there is no room for them, they are left out.

use std::sync::Arc;

use parking_lot::Mutex;
use saltpan_codec::Grain;
use saltpan_proto::{BLOCK_BYTES, Opened, Tile};

use super::edges::Edges;
use super::fresh::Fresh;
use super::outgoing::Outgoing;
use crate::budget::Reservation;
use crate::shards::{Compressor, Protection, planned_extent_bytes};

const MAX_GATHERED_BYTES: u64 = 2 * BLOCK_BYTES;
/// The edges of one block are less than this.
const BYTES_PER_BLOCK: u64 = BLOCK_BYTES / 4;

/// Its caller writes one thing at a time.
pub(super) struct EdgeCopier {
    len: u64,
    protection: Protection,
    edges: Mutex<Edges<Arc<Fresh>>>,
    /// The memory of what is being gathered, and the most that one extent will take.
    room: Mutex<Option<(Reservation, u64)>>,
}

impl EdgeCopier {
    /// `None` for a range that has no use for one.
    pub fn new(opened: &Opened) -> Option<Box<Self>> {
        Some(Box::new(Self {
            edges: Edges::new(opened)?.into(),
            len: opened.selection.len(),
            protection: Protection::of(opened.array.spec.scratch),
            room: Mutex::default(),
        }))
    }

    pub fn before_write(&self, runs: &[(u64, &[u8])]) {
        let mut edges = self.edges.lock();
        runs.iter().for_each(|&(offset, bytes)| edges.forget(offset..offset + bytes.len() as u64));
    }

    /// Says whether the caller must now seal its extent and [send](Self::send) the edges.
    pub fn after_write(&self, outgoing: &Outgoing, runs: &[(u64, &[u8])]) -> bool {
        let &[(offset, bytes)] = runs else { return false };
        let (node, mut room) = (&outgoing.node, self.room.lock());
        if room.is_none() {
            let most = || planned_extent_bytes(node, self.protection);
            let reserved = node.staging.try_reserve(MAX_GATHERED_BYTES);
            *room = reserved.map(|reserved| (reserved, most().min(MAX_GATHERED_BYTES)));
        }
        let Some((_, most_bytes)) = *room else { return false };
        let mut edges = self.edges.lock();
        edges.gather(offset, bytes);
        offset + bytes.len() as u64 == self.len
            || edges.gathered_bytes() + BYTES_PER_BLOCK > most_bytes
    }

    /// Whether enough has been gathered for an extent. Sending it between two of the tile's own
    /// extents cuts none of those short.
    pub fn has_enough(&self) -> bool {
        let most_bytes = self.room.lock().as_ref().map_or(u64::MAX, |&(_, bytes)| bytes);
        self.edges.lock().gathered_bytes() >= most_bytes / 3
    }

    /// The caller must have no extent open, since this waits for room as it does.
    pub async fn send(&self, outgoing: &Arc<Outgoing>) {
        let (gathered, _room) = (self.edges.lock().take(), self.room.lock().take());
        let Some(gathered) = gathered else { return };
        let bytes = gathered.bytes.concat();
        if bytes.is_empty() {
            return;
        }
        // Each block of a reader takes a little of a dozen edges, which must not cost a frame each.
        let (compressor, len) = (Compressor::new(Grain::default()).off(), bytes.len() as u64);
        let extent = Fresh::open(outgoing, self.protection, compressor, len).await;
        let is_whole = extent.append(&bytes) == Some(0..len);
        extent.seal();
        if is_whole {
            outgoing.node.count("edge_bytes_copied", len);
            let id = extent.id();
            self.edges.lock().handle_copied(&gathered, extent, id);
        }
    }

    /// See [`Edges::divide`].
    pub fn divide(&self, written: Vec<Tile>) -> Vec<Tile> {
        self.edges.lock().divide(written)
    }
}
