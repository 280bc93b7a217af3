//! A layer is what one part has written to one range. It never changes, and stays on the writer's node.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use rangemap::{RangeMap, RangeSet};
use saltpan_proto::{ArrayId, BLOCK_BYTES, Error, NodeId, Opened, Result, Selection};
use serde::{Deserialize, Serialize};

use super::region::{Region, RegionMap};
use crate::membership::Pinned;
use crate::node::Node;
use crate::shards::{Route, Urgency};
use crate::transaction::pacer::Pacer;
use crate::transaction::write_set::Written;
use crate::transaction::{Plan, read};

/// Runs of a layer that lie further apart are read separately.
const BRIDGED_GAP_BYTES: u64 = 64 << 10;

/// What every node of the job knows of a layer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct LayerInfo {
    /// A logical clock. Of two layers that meet, the later has the greater.
    pub order: u64,
    pub node: NodeId,
    /// Random, so that no later process of the node has the same.
    pub id: u64,
    pub region: Region,
    /// It has every byte of its region.
    pub is_dense: bool,
    /// It has taken in its node's layers of the same region, from this order on.
    pub includes_from: u64,
}

impl LayerInfo {
    fn hides(&self, other: &Self) -> bool {
        let includes = (self.node, &self.region) == (other.node, &other.region)
            && self.includes_from <= other.order;
        other.order < self.order
            && (includes || self.is_dense && self.region.contains(&other.region))
    }
}

pub(super) struct Layer {
    pub opened: Arc<Opened>,
    /// By packed offset.
    pub runs: RangeMap<u64, Written>,
    /// Its bytes are in the batch already, so the save leaves it out.
    pub is_staged: bool,
    /// Those of one part have the same, and do not meet.
    pub part: u64,
    /// They keep staged bytes from being collected.
    pub pins: Vec<Arc<Mutex<Vec<Pinned>>>>,
}

/// A layer, with its bytes if it is this node's.
#[derive(Clone)]
pub(super) struct Known {
    pub info: Arc<LayerInfo>,
    pub own: Option<Arc<Layer>>,
}

impl Known {
    fn own_bytes(&self) -> u64 {
        let runs = self.own.iter().flat_map(|layer| layer.runs.iter());
        runs.filter(|(_, it)| matches!(it, Written::In { .. }))
            .map(|(run, _)| run.end - run.start)
            .sum()
    }
}

/// Layers, without those that a later one hides.
#[derive(Default)]
pub(super) struct Stack {
    by_region: RegionMap<Vec<Known>>,
    pub len: usize,
    /// How many bytes this node's layers have, overwritten ones included.
    pub own_bytes: u64,
}

impl Stack {
    /// Adds a layer unless it is there, and drops those that it hides and that `may_go`.
    pub fn push(&mut self, layer: Known, may_go: impl Fn(&LayerInfo) -> bool) {
        let goes = |it: &Known| layer.info.hides(&it.info) && may_go(&it.info);
        let meeting = self.by_region.meeting(&layer.info.region).into_iter();
        let thinned = meeting.filter(|(_, all)| all.iter().any(goes));
        for region in Vec::from_iter(thinned.map(|(region, _)| region.clone())) {
            let all = self.by_region.entry(&region);
            for hidden in all.extract_if(.., |it| goes(it)) {
                self.len -= 1;
                self.own_bytes -= hidden.own_bytes();
            }
            if all.is_empty() {
                self.by_region.remove(&region);
            }
        }
        let all = self.by_region.entry(&layer.info.region);
        if all.iter().all(|it| it.info.id != layer.info.id) {
            self.len += 1;
            self.own_bytes += layer.own_bytes();
            all.push(layer);
        }
    }

    pub fn meeting(&self, region: &Region) -> impl Iterator<Item = Known> {
        self.by_region.meeting(region).into_iter().flat_map(|(_, all)| all).cloned()
    }

    pub fn arrays(&self) -> impl Iterator<Item = ArrayId> {
        self.by_region.arrays()
    }

    pub fn has_array(&self, array: ArrayId) -> bool {
        self.by_region.has_array(array)
    }

    pub fn all(&self) -> impl Iterator<Item = &Known> {
        self.by_region.iter().flat_map(|(_, all)| all)
    }

    pub fn own(&self) -> impl Iterator<Item = &Known> {
        self.all().filter(|it| it.own.is_some())
    }
}

/// Bytes that two ranges share: their packed offsets in a reader's range and in a layer's, and their number.
#[derive(Clone, Copy)]
struct Shared {
    in_reader: u64,
    in_layer: u64,
    len: u64,
}

/// The runs that both have within these `bytes` of their array, in order. An item is `None` for a try that found none.
fn shared_runs<'a>(
    reader: &'a Selection,
    layer: &'a Selection,
    mut bytes: Range<u64>,
) -> impl Iterator<Item = Option<Shared>> + 'a {
    std::iter::from_fn(move || {
        let (in_reader, wanted) = reader.first_run_within(bytes.clone())?;
        let (in_layer, had) = layer.first_run_within(wanted.start..bytes.end)?;
        let len = wanted.end.min(had.end).saturating_sub(had.start);
        bytes.start = had.start + len;
        let in_reader = in_reader + (had.start - wanted.start);
        Some((len > 0).then_some(Shared { in_reader, in_layer, len }))
    })
}

impl Layer {
    /// Fills its gaps from the layer right below it, which has the same region.
    pub fn take_in(&mut self, below: &Self) {
        let above = std::mem::replace(&mut self.runs, below.runs.clone());
        self.runs.extend(above);
        self.is_staged &= below.is_staged;
        self.pins.extend(below.pins.iter().cloned());
    }

    /// The packed offsets of its range that lie in any of some regions.
    pub async fn offsets_in(&self, regions: &[Region]) -> Result<RangeSet<u64>> {
        let (Opened { array, selection, .. }, mut pacer) = (&*self.opened, Pacer::default());
        let mut offsets = RangeSet::new();
        for region in regions {
            let (other, _) = region.index().resolve(&array.spec.shape, array.spec.item_bytes)?;
            for shared in shared_runs(selection, &other, selection.span()) {
                pacer.count_group(1).await;
                offsets.extend(shared.map(|it| it.in_reader..it.in_reader + it.len));
            }
        }
        Ok(offsets)
    }

    /// Hands `take` all that it has of some `packed` offsets of another range, in order, each run with its offset.
    pub async fn read(
        &self,
        node: &Arc<Node>,
        (reader, packed): (&Selection, Range<u64>),
        take: &mut (dyn FnMut(u64, &[u8]) + Send),
    ) -> Result<()> {
        let (own, span) = (&self.opened.selection, reader.span_of(packed));
        let (within, mut pacer) = (own.packed_within(span), Pacer::default());
        for (run, written) in self.runs.overlapping(&within).filter(|_| !within.is_empty()) {
            let bytes = own.span_of(run.start.max(within.start)..run.end.min(within.end));
            let mut window = Vec::new();
            for shared in shared_runs(reader, own, bytes) {
                pacer.count_group(1).await;
                let Some(shared) = shared else { continue };
                let is_far = |(first, last): (&Shared, &Shared)| {
                    shared.in_layer > last.in_layer + last.len + BRIDGED_GAP_BYTES
                        || shared.in_layer + shared.len > first.in_layer + BLOCK_BYTES
                };
                if window.first().zip(window.last()).is_some_and(is_far) {
                    self.read_window(node, written, &std::mem::take(&mut window), take).await?;
                }
                window.push(shared);
            }
            self.read_window(node, written, &window, take).await?;
        }
        Ok(())
    }

    async fn read_window(
        &self,
        node: &Arc<Node>,
        written: &Written,
        runs: &[Shared],
        take: &mut (dyn FnMut(u64, &[u8]) + Send),
    ) -> Result<()> {
        let Some((first, last)) = runs.first().zip(runs.last()) else { return Ok(()) };
        let packed = first.in_layer..last.in_layer + last.len;
        let mut plan = Plan::new(self.opened.clone(), packed.clone());
        plan.push_written(packed, written.clone());
        let bytes = read::read(node, &plan, &Route::direct(Urgency::Demand)).await?.into_bytes();
        let bytes = bytes.ok_or_else(|| Error::unavailable("unsaved bytes are damaged"))?;
        for run in runs {
            take(
                run.in_reader,
                &bytes[(run.in_layer - first.in_layer) as usize..][..run.len as usize],
            );
        }
        Ok(())
    }
}
