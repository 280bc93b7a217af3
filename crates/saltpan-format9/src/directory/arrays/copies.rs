//! What a snapshot of all arrays would weigh. That much room is kept, so that a backup can take one.

use std::collections::BTreeMap;

use super::Array;
use crate::directory::footprint::weight_of_copy;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Copies {
    /// Only those that are not zero.
    by_owner: BTreeMap<u32, u64>,
    total_bytes: u64,
}

impl Copies {
    pub fn add(&mut self, array: &Array) {
        if let Some(bytes) = weight(array) {
            *self.by_owner.entry(array.access.owner).or_default() += bytes;
            self.total_bytes += bytes;
        }
    }

    /// The array must be as it was when it was added.
    pub fn remove(&mut self, array: &Array) {
        let owner = array.access.owner;
        if let Some((bytes, held)) = weight(array).zip(self.by_owner.get_mut(&owner)) {
            *held -= bytes;
            self.total_bytes -= bytes;
            if *held == 0 {
                self.by_owner.remove(&owner);
            }
        }
    }

    pub fn bytes_of(&self, owner: u32) -> u64 {
        self.by_owner.get(&owner).copied().unwrap_or(0)
    }

    pub fn total_bytes(&self) -> u64 {
        self.total_bytes
    }
}

fn weight(array: &Array) -> Option<u64> {
    let has_name = array.target.is_none() && !array.is_deleted();
    has_name.then(|| weight_of_copy(array.text_bytes()))
}
