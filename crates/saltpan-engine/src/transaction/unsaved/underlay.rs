//! What a range of an unsaved step shows where it has not written itself: the layers that meet it, the
//! latest on top, and under them the committed bytes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use rangemap::RangeSet;
use saltpan_proto::directory::Pin;
use saltpan_proto::{
    BLOCK_BYTES, Error, ErrorKind, ExtentId, NodeId, Opened, Result, Selection, Version,
};
use saltpan_runtime::Buffer;

use super::layer::{Known, Layer, LayerInfo};
use super::peers::{self, Hold, Peers};
use crate::membership::Pinned;
use crate::shards::{Encoded, FetchError, Route, Urgency};
use crate::transaction::write_set::Written;
use crate::transaction::{ArrayMap, Plan, read};

/// Other nodes' layers are asked for in rounds, with one call to each node. A round has only so many layers
/// and bytes, since those under them may not be needed.
const MOST_LAYERS_OF_ROUND: usize = 1024;
const MOST_BYTES_OF_ROUND: u64 = 8 * BLOCK_BYTES;
const MOST_BYTES_OF_CALL: u64 = BLOCK_BYTES;
/// With more gaps between the layers' bytes, the committed bytes are read in one piece.
const MOST_GAPS: usize = 4;

/// A range as the directory has resolved it.
#[derive(Clone)]
pub(super) struct Base {
    pub opened: Arc<Opened>,
    /// Present if its committed bytes show through.
    pub map: Option<Arc<ArrayMap>>,
    pub version: Version,
    pub pins: Arc<Mutex<Vec<Pinned>>>,
}

pub(in crate::transaction) struct Underlay {
    /// To a plan, the range's packed offsets are those of an extent with this id.
    pub id: ExtentId,
    peers: Peers,
    base: Base,
    /// The latest first, each with its bytes in the array.
    layers: Vec<(Known, Selection)>,
    _holds: Arc<[Hold]>,
}

impl Underlay {
    /// The `holds` must keep those of the `layers` that are on other nodes.
    pub(super) fn new(
        peers: &Peers,
        base: Base,
        mut layers: Vec<Known>,
        holds: Arc<[Hold]>,
    ) -> Result<Arc<Self>> {
        layers.sort_by_key(|it| std::cmp::Reverse(it.info.order));
        let spec = &base.opened.array.spec;
        let with_bytes = |layer: Known| {
            let (selection, _) = layer.info.region.index().resolve(&spec.shape, spec.item_bytes)?;
            Ok((layer, selection))
        };
        let layers = layers.into_iter().map(with_bytes).collect::<Result<_>>()?;
        let id = peers.node.new_series_id().extent(0);
        Ok(Arc::new(Self { id, peers: peers.clone(), base, layers, _holds: holds }))
    }

    pub(super) fn layers(&self) -> impl Iterator<Item = &LayerInfo> {
        self.layers.iter().map(|(layer, _)| &*layer.info)
    }

    /// Those that keep the committed bytes under the layers.
    pub fn pins(&self) -> Vec<Pin> {
        let Base { opened, map, pins, .. } = &self.base;
        let (arrays, pins) =
            ([opened.array.id].into_iter().chain(map.iter().map(|it| it.array())), pins.lock());
        arrays.flat_map(|array| pins.iter().flat_map(move |it| it.held_of(array))).collect()
    }

    pub(super) fn depth(&self) -> usize {
        self.layers.len()
    }

    /// Adds some `packed` offsets to a plan. False if no layer has any of them.
    pub fn plan(self: &Arc<Self>, plan: &mut Plan, packed: Range<u64>) -> bool {
        let Some((layer, _)) = self.touching(&packed).next() else { return false };
        // The writer's own runs have the key that they had then, so the cache finds them.
        match layer.own.as_ref().and_then(|layer| self.runs_as_written(layer, packed.clone())) {
            Some(runs) => runs.into_iter().for_each(|(run, it)| plan.push_written(run, it)),
            None => plan.push_unsaved(packed, self.clone()),
        }
        true
    }

    fn touching(&self, packed: &Range<u64>) -> impl Iterator<Item = &(Known, Selection)> {
        let span = self.base.opened.selection.span_of(packed.clone());
        self.layers.iter().filter(move |(_, selection)| selection.touches(span.clone()))
    }

    /// Where a layer has all of these offsets, if they lie side by side in its range too.
    fn runs_as_written(
        &self,
        layer: &Layer,
        packed: Range<u64>,
    ) -> Option<Vec<(Range<u64>, Written)>> {
        let (own, other) = (&self.base.opened.selection, &layer.opened.selection);
        let (span, len) = (own.span_of(packed.clone()), packed.end - packed.start);
        let there = other.packed_within(span.clone());
        let is_alike =
            own == other || (span.end - span.start == len && there.end - there.start == len);
        if !is_alike || layer.runs.gaps(&there).next().is_some() {
            return None;
        }
        let distance = there.start as i64 - packed.start as i64;
        let here =
            |offset: u64| offset.clamp(there.start, there.end).wrapping_add_signed(-distance);
        let moved = |(run, written): (&Range<u64>, &Written)| {
            let written = match written.clone() {
                Written::In { extent, shift } => Written::In { extent, shift: shift + distance },
                other => other,
            };
            (here(run.start)..here(run.end), written)
        };
        Some(layer.runs.overlapping(&there).map(moved).collect())
    }

    /// For a plan that has this as a part.
    pub fn fetch(&self, packed: Range<u64>) -> BoxFuture<'_, Result<Encoded, FetchError>> {
        let explain = |error: Error| match error.kind {
            ErrorKind::RangeLost(bytes) => {
                FetchError::Lost(self.base.opened.selection.packed_within(bytes))
            }
            _ => FetchError::Unavailable(error.to_string()),
        };
        async move { self.assemble(packed).await.map(Encoded::verbatim).map_err(explain) }.boxed()
    }

    async fn assemble(&self, packed: Range<u64>) -> Result<Bytes> {
        let wanted = (&self.base.opened.selection, packed.clone());
        let mut canvas = Canvas::new(packed.clone());
        let touching = Vec::from_iter(self.touching(&packed));
        let mut below = &touching[..];
        while !canvas.missing.is_empty() && !below.is_empty() {
            let (count, calls) = self.next_round(below, &packed);
            let ask = |(node, (layers, bytes))| {
                peers::read(&self.peers, (node, layers, bytes), wanted.clone())
                    .map(move |patches| (node, patches.map(Vec::into_iter)))
            };
            let mut answers =
                BTreeMap::from_iter(join_all(Vec::from_iter(calls.into_iter().map(ask))).await);
            for (layer, _) in below.split_off(..count).unwrap_or_default() {
                if canvas.missing.is_empty() {
                    break;
                }
                let paint = &mut |offset, bytes: &[u8]| canvas.paint(offset, bytes);
                if let Some(own) = &layer.own {
                    own.read(&self.peers.node, wanted.clone(), paint).await?;
                } else if let Some(patches) = answers.get_mut(&layer.info.node) {
                    let patch = patches.as_mut().map_err(|error| error.clone())?.next();
                    patch.into_iter().for_each(|patch| patch.each(paint));
                }
            }
        }
        let gaps = Vec::from_iter(canvas.missing.iter().cloned());
        if gaps.len() > MOST_GAPS {
            // This fails if committed bytes are lost, although a layer may lie over those.
            let all = gaps[0].start..gaps[gaps.len() - 1].end;
            match self.paint_committed(&mut canvas, all).await {
                Err(Error { kind: ErrorKind::RangeLost(_), .. }) => {}
                painted => return painted.map(|()| canvas.bytes.freeze()),
            }
        }
        for gap in gaps {
            self.paint_committed(&mut canvas, gap).await?;
        }
        Ok(canvas.bytes.freeze())
    }

    /// How many of some layers, from the top, make a round. With each node's, and the most bytes that those have.
    fn next_round(
        &self,
        layers: &[&(Known, Selection)],
        packed: &Range<u64>,
    ) -> (usize, BTreeMap<NodeId, (Vec<u64>, u64)>) {
        let span = self.base.opened.selection.span_of(packed.clone());
        let (mut calls, mut round_bytes) = (BTreeMap::<_, (Vec<_>, u64)>::new(), 0);
        for (count, (layer, selection)) in layers.iter().enumerate() {
            let within = selection.packed_within(span.clone());
            let bytes = (within.end - within.start).min(packed.end - packed.start);
            let call_bytes = calls.get(&layer.info.node).map_or(0, |it| it.1 + bytes);
            round_bytes += bytes;
            let is_full = round_bytes > MOST_BYTES_OF_ROUND || call_bytes > MOST_BYTES_OF_CALL;
            if count == MOST_LAYERS_OF_ROUND || count > 0 && is_full {
                return (count, calls);
            } else if layer.own.is_none() {
                let (ids, sum) = calls.entry(layer.info.node).or_default();
                ids.push(layer.info.id);
                *sum += bytes;
            }
        }
        (layers.len(), calls)
    }

    async fn paint_committed(&self, canvas: &mut Canvas, packed: Range<u64>) -> Result<()> {
        let (node, Base { opened, map, version, .. }) = (&self.peers.node, &self.base);
        let map = map.as_ref().ok_or_else(|| Error::unavailable("unsaved bytes are missing"))?;
        let mut plan = Plan::new(opened.clone(), packed.clone());
        plan.push_committed(node, map, *version, packed.clone(), crate::Planning::WHOLE).await?;
        let bytes = read::read(node, &plan, &Route::direct(Urgency::Demand)).await?.into_bytes();
        canvas.paint(packed.start, &bytes.ok_or_else(|| Error::unavailable("bytes are damaged"))?);
        Ok(())
    }
}

/// Bytes that are put together from the top down: each keeps the first value that it is given.
struct Canvas {
    start: u64,
    bytes: Buffer,
    missing: RangeSet<u64>,
}

impl Canvas {
    fn new(packed: Range<u64>) -> Self {
        let bytes = Buffer::new((packed.end - packed.start) as usize);
        Self { start: packed.start, bytes, missing: RangeSet::from_iter([packed]) }
    }

    fn paint(&mut self, offset: u64, bytes: &[u8]) {
        let run = offset..offset + bytes.len() as u64;
        for gap in self.missing.overlapping(&run) {
            let (from, to) = (gap.start.max(run.start), gap.end.min(run.end));
            let part = &bytes[(from - offset) as usize..(to - offset) as usize];
            self.bytes[(from - self.start) as usize..][..part.len()].copy_from_slice(part);
        }
        self.missing.remove(run);
    }
}
