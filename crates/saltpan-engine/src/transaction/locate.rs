//! Which nodes hold a range, so that a job can be started beside its data.

use std::collections::BTreeMap;

use saltpan_proto::{BLOCK_BYTES, Grid, NodeId, Result};

use super::Transaction;
use super::pacer::Pacer;
use super::plan::Origin;
use crate::shards::Location;

const STEP_BYTES: u64 = 4 * BLOCK_BYTES;
/// One answer covers this many steps at most, or fewer if the map has this many parts there.
const MAX_STEPS: usize = 1024;
const MAX_PARTS: usize = 16_384;

/// How many bytes each serving node holds of a range, from the packed offset `from` up to the one
/// that is returned.
pub(super) async fn locate(
    txn: &Transaction,
    range: usize,
    from: u64,
) -> Result<(BTreeMap<NodeId, u64>, u64)> {
    let opened = &txn.range(range, &(from..from))?.opened;
    let (grid, len) = (Grid::of(&opened.array.spec), opened.selection.len());
    let (mut held_bytes, mut next, mut parts) = (BTreeMap::new(), from, 0);
    let mut pacer = Pacer::default();
    for _ in 0..MAX_STEPS {
        if next == len || parts >= MAX_PARTS {
            break;
        }
        let plan = txn.plan(range, next..len.min(next + STEP_BYTES)).await?;
        let mut add = |location: &Location, bytes| {
            // The holders of an external extent have only its table.
            let bytes = if location.id().series().is_external() { 0 } else { bytes };
            for (node, bytes) in location.extent().shares(bytes) {
                *held_bytes.entry(node).or_default() += bytes;
            }
        };
        for part in &plan.parts {
            if let Origin::Committed(location) = &part.origin {
                add(location, part.packed.end - part.packed.start);
            }
        }
        for part in &plan.tiles {
            if let Some(location) = &part.location {
                add(location, part.selected_bytes(&grid, &opened.selection));
                pacer.count_tile().await;
            }
        }
        (next, parts) = (plan.packed.end, parts + plan.parts.len() + plan.tiles.len());
        drop(plan);
        tokio::task::yield_now().await;
    }
    held_bytes.retain(|&node, bytes| *bytes > 0 && txn.node.roster.serves(node));
    Ok((held_bytes, next))
}
