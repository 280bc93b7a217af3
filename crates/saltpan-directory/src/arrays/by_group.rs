//! What the arrays of each Unix group store, for its quota.

use std::collections::BTreeMap;

use super::Array;

/// Only those that are not zero.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct ByGroup(BTreeMap<u32, u64>);

impl ByGroup {
    pub fn add(&mut self, array: &Array) {
        if let bytes @ 1.. = counted_bytes(array) {
            *self.0.entry(array.access.group).or_default() += bytes;
        }
    }

    /// The array must be as it was when it was added.
    pub fn remove(&mut self, array: &Array) {
        if let Some(bytes) = self.0.get_mut(&array.access.group) {
            *bytes -= counted_bytes(array);
            if *bytes == 0 {
                self.0.remove(&array.access.group);
            }
        }
    }

    pub fn bytes_of(&self, gid: u32) -> u64 {
        self.0.get(&gid).copied().unwrap_or(0)
    }
}

/// A clone counts in full, so that no write or deletion of one array raises what another costs its group.
/// What a batch has staged is its user's until it is published.
fn counted_bytes(array: &Array) -> u64 {
    if array.target.is_none() { array.resident_bytes() } else { 0 }
}
