//! Claims by array and region.

use std::collections::BTreeMap;
use std::ops::Range;

use itertools::Itertools;
use saltpan_proto::ArrayId;

use super::{Claim, Ticket};
use crate::budget::StepBudget;
use crate::index::regions::RegionIndex;

/// A claim's byte span, which stands for axis 0, and its three innermost axes.
const INDEXED_SPANS: usize = 4;

/// Each claim is named by its request and its place there.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct ClaimIndex(BTreeMap<ArrayId, RegionIndex<(Ticket, u32), INDEXED_SPANS>>);

impl ClaimIndex {
    pub fn insert(&mut self, claim: &Claim, name: (Ticket, u32)) {
        self.0.entry(claim.array).or_default().insert(claim.keys(), name);
    }

    pub fn remove(&mut self, claim: &Claim, name: (Ticket, u32)) {
        let Some(index) = self.0.get_mut(&claim.array) else { return };
        index.remove(claim.keys(), name);
        if index.is_empty() {
            self.0.remove(&claim.array);
        }
    }

    /// See [`RegionIndex::candidates`].
    pub fn candidates<'a>(
        &'a self,
        array: ArrayId,
        spans: impl Iterator<Item = Range<u64>>,
        budget: &'a StepBudget,
    ) -> impl Iterator<Item = (Ticket, u32)> {
        let index = self.0.get(&array).filter(|_| budget.try_spend(2));
        index.map(|index| index.candidates(spans, budget)).into_iter().flatten()
    }
}

/// A claim that shares a byte with an earlier one of `claims`. Meaningless once the budget has run
/// out.
pub(crate) fn first_overlap<'a>(claims: &'a [Claim], budget: &StepBudget) -> Option<&'a Claim> {
    if claims.iter().map(|it| it.array).sorted_unstable().dedup().count() == claims.len() {
        return None;
    }
    let mut earlier = ClaimIndex::default();
    for (place, claim) in (0..).zip(claims) {
        let mut near = earlier.candidates(claim.array, claim.keys(), budget);
        if near.any(|(_, other)| claims[other as usize].overlaps(claim, budget)) {
            return Some(claim);
        }
        drop(near);
        earlier.insert(claim, (Ticket::default(), place));
    }
    None
}
