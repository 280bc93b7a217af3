//! Sends a tile's [edges](super::edges) to series of their own, as the tile is written.
//!
//! The copies only make reading quicker. Whenever there is no room for them, they are left out.

use std::sync::Arc;

use futures::future::OptionFuture;
use parking_lot::Mutex;
use saltpan_codec::Grain;
use saltpan_proto::{BLOCK_BYTES, Opened, Source, Tile};

use super::edges::Edges;
use super::open_extent::{ExtentIds, OpenExtent};
use super::outgoing::Outgoing;
use super::packing::Member;
use crate::budget::Reservation;
use crate::shards::{Compressor, Protection};

/// The edges of one block are less than this.
const BYTES_PER_BLOCK: u64 = BLOCK_BYTES / 4;

/// Its caller writes one thing at a time.
pub(super) struct EdgeCopier {
    len: u64,
    protection: Protection,
    edges: Mutex<Edges<Arc<OpenExtent>>>,
    /// For each edge.
    ids: Vec<ExtentIds>,
    /// The memory of what is being gathered, and how much that is.
    room: Mutex<Option<(Reservation, u64)>>,
}

impl EdgeCopier {
    /// `None` for a range that has no use for one.
    pub fn new(opened: &Opened) -> Option<Box<Self>> {
        let edges = Edges::new(opened)?;
        Some(Box::new(Self {
            ids: (0..edges.count()).map(|_| ExtentIds::default()).collect(),
            edges: edges.into(),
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
            let bytes = (node.config.memory_bytes / 128).clamp(2 * BLOCK_BYTES, 128 * BLOCK_BYTES);
            *room = node.staging.try_reserve(bytes).map(|reserved| (reserved, bytes));
        }
        let Some((_, most_bytes)) = *room else { return false };
        let mut edges = self.edges.lock();
        edges.gather(offset, bytes);
        offset + bytes.len() as u64 == self.len
            || edges.gathered_bytes() + BYTES_PER_BLOCK > most_bytes
    }

    /// Whether enough has been gathered to be worth sending. Sending it between two of the tile's own
    /// extents cuts none of those short.
    pub fn has_enough(&self) -> bool {
        let most_bytes = self.room.lock().as_ref().map_or(u64::MAX, |&(_, bytes)| bytes);
        self.edges.lock().gathered_bytes() >= most_bytes / 2
    }

    /// The caller must have no extent open, since this waits for room as it does. But it may have
    /// one that a `holder` holds for a pack, and then the edges are held too.
    pub async fn send(&self, outgoing: &Arc<Outgoing>, holder: Option<&Member>) {
        let (gathered, _room) = (self.edges.lock().take(), self.room.lock().take());
        let Some(gathered) = gathered else { return };
        // Each block of a reader takes a little of a dozen edges, which must not cost a frame each.
        let (compressor, mut copies) = (Compressor::new(Grain::default()).off(), Vec::new());
        for (mut rest, ids) in gathered.bytes.iter().map(Vec::as_slice).zip(&self.ids) {
            let mut extents = Vec::new();
            while !rest.is_empty() {
                let len = rest.len() as u64;
                let held = holder.map(|it| it.open_held(outgoing, compressor.clone(), len));
                let held = OptionFuture::from(held).await.flatten();
                let is_held = held.is_some();
                let open = async {
                    match held {
                        Some(held) => held,
                        None => {
                            let (compressor, most) = (compressor.clone(), (len, len));
                            OpenExtent::open(outgoing, ids, self.protection, compressor, most).await
                        }
                    }
                };
                let extent = outgoing.add(open).await;
                // Nobody would take these back if they were stranded.
                if outgoing.failure().is_some() {
                    return;
                }
                let taken = extent.append(rest);
                if !is_held {
                    extent.seal();
                }
                let Some(taken) = taken else { return };
                rest = &rest[taken.end as usize..];
                outgoing.node.count("edge_bytes_copied", taken.end);
                extents.push((extent, taken.end));
            }
            copies.push(extents);
        }
        self.edges.lock().handle_copied(&gathered, copies);
    }

    pub fn extents(&self) -> Vec<Arc<OpenExtent>> {
        self.edges.lock().extents()
    }

    /// See [`Edges::divide`].
    pub fn divide(
        &self,
        written: Vec<Tile>,
        start_of: impl Fn(&Arc<OpenExtent>) -> Source,
    ) -> Vec<Tile> {
        self.edges.lock().divide(written, start_of)
    }
}
