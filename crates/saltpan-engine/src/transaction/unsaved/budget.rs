//! All that grows with an interval, and when that has the next step save.
//!
//! A step learns that it saves before it begins, so the interval goes on for a step or two after a bound is
//! passed. No bound on earlier steps ever refuses a later one.

use std::collections::{BTreeMap, BTreeSet};

use saltpan_proto::{ArrayId, Error, Result};

use super::interval::State;
use super::layer::Stack;
use super::region::Region;
use crate::node::Node;

/// About the memory that a node takes for each layer that it knows and each claim, and that the directory
/// takes for each staged append.
const ENTRY_BYTES: u64 = 1 << 10;
/// The share of the node's memory that those may take. One step may take twice that.
const ENTRIES_SHARE: u64 = 32;
/// A quarter of what one batch may write to.
const MOST_ARRAYS: usize = 1024;
/// Overwritten bytes may take this share of the node's memory, or as much as the bytes that are current.
const OVERWRITTEN_SHARE: u64 = 8;

fn most_entries(node: &Node) -> u64 {
    (node.config.memory_bytes / ENTRIES_SHARE).max(1 << 20) / ENTRY_BYTES
}

/// Whether the next step should save.
pub(super) fn is_spent(node: &Node, state: &State) -> bool {
    let arrays = BTreeSet::from_iter(state.past.arrays().chain(state.footprint.arrays()));
    let spilled_bytes = state.past.own_bytes.saturating_sub(node.residents.limit_bytes());
    state.entries() > most_entries(node)
        || arrays.len() > MOST_ARRAYS
        || spilled_bytes > node.store.free_bytes() / 2
        || keeps_overwritten_bytes(&state.past, node.config.memory_bytes / OVERWRITTEN_SHARE)
}

/// Fails if the open step by itself has written more ranges here than the node can keep track of.
pub(super) fn check_room(node: &Node, state: &State) -> Result<()> {
    let most = 2 * most_entries(node);
    if state.present.len as u64 > most {
        return Err(Error::no_space(format!(
            "the step writes over {most} separate ranges on one node, which is more than it can keep \
             unsaved; declare fewer and larger ones, or save every step"
        )));
    }
    Ok(())
}

/// A layer is dropped only once a single later one hides all of it, so layers that overlap may pile up.
fn keeps_overwritten_bytes(layers: &Stack, allowed_bytes: u64) -> bool {
    if layers.own_bytes <= allowed_bytes {
        return false;
    }
    let mut by_array = BTreeMap::<ArrayId, (u64, BTreeSet<&Region>)>::new();
    for (region, layer) in layers.own().filter_map(|it| Some((&it.info.region, it.own.as_ref()?))) {
        let item_bytes = layer.opened.array.spec.item_bytes;
        by_array.entry(region.array).or_insert((item_bytes, BTreeSet::new())).1.insert(region);
    }
    let sizes =
        by_array.values().map(|(bytes, all)| bytes.saturating_mul(Region::most_elements(all)));
    let current_bytes = sizes.fold(0, u64::saturating_add);
    layers.own_bytes.saturating_sub(current_bytes) > allowed_bytes.max(current_bytes)
}
