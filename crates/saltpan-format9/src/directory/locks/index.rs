//! Claims by array and region.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use crate::proto::ArrayId;
use itertools::Itertools;
use smallvec::SmallVec;

use super::{Bundle, Claim, Ticket};
use crate::directory::budget::StepBudget;
use crate::directory::index::regions::RegionIndex;

/// A claim's byte span, which stands for axis 0, and its three innermost axes.
const INDEXED_SPANS: usize = 4;

/// An array is in at most so many bundles, since a search for its claims looks through each.
const MAX_BUNDLES_PER_ARRAY: usize = 4;

/// Each claim is named by its request and its place there.
type Regions = RegionIndex<(Ticket, u32), INDEXED_SPANS>;

/// A claim on a bundle is indexed once, under that bundle.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct ClaimIndex {
    regions: BTreeMap<Bundle, Regions>,
    /// The bundles of several arrays that each array is in.
    bundles: BTreeMap<ArrayId, BTreeSet<Bundle>>,
}

impl ClaimIndex {
    pub fn insert(&mut self, claim: &Claim, name: (Ticket, u32)) {
        if let Some(regions) = self.regions.get_mut(claim.arrays()) {
            return regions.insert(claim.keys(), name);
        }
        let bundle = claim.bundle.clone().unwrap_or_else(|| claim.arrays().into());
        for &array in bundle.iter().filter(|_| bundle.len() > 1) {
            self.bundles.entry(array).or_default().insert(bundle.clone());
        }
        self.regions.entry(bundle).or_default().insert(claim.keys(), name);
    }

    pub fn remove(&mut self, claim: &Claim, name: (Ticket, u32)) {
        let arrays = claim.arrays();
        let Some(regions) = self.regions.get_mut(arrays) else { return };
        regions.remove(claim.keys(), name);
        if regions.is_empty() {
            self.regions.remove(arrays);
            for array in arrays {
                if self.bundles.get_mut(array).is_some_and(|it| it.remove(arrays) && it.is_empty())
                {
                    self.bundles.remove(array);
                }
            }
        }
    }

    pub fn has_room_for(&self, bundle: &[ArrayId]) -> bool {
        let has_room = |it: &BTreeSet<_>| it.len() < MAX_BUNDLES_PER_ARRAY || it.contains(bundle);
        bundle.iter().all(|array| self.bundles.get(array).is_none_or(has_room))
    }

    /// See [`RegionIndex::candidates`]. Each is on one of these `arrays` at least.
    pub fn candidates<'a, S: Iterator<Item = Range<u64>>>(
        &'a self,
        arrays: &[ArrayId],
        spans: S,
        budget: &'a StepBudget,
    ) -> impl Iterator<Item = (Ticket, u32)> + use<'a, S> {
        budget.try_spend(2 * arrays.len() as u64);
        let (mut all, mut seen) = (SmallVec::<[&Regions; 2]>::new(), SmallVec::<[_; 2]>::new());
        for array in arrays.iter().filter(|_| !self.regions.is_empty()) {
            all.extend(self.regions.get(std::slice::from_ref(array)));
            for bundle in self.bundles.get(array).into_iter().flatten() {
                if !seen.iter().any(|&it| Arc::ptr_eq(it, bundle)) {
                    seen.push(bundle);
                    all.extend(self.regions.get(bundle));
                }
            }
        }
        let spans = SmallVec::<[_; INDEXED_SPANS]>::from_iter(spans.take(INDEXED_SPANS));
        all.into_iter().flat_map(move |it| it.candidates(spans.clone().into_iter(), budget))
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
        let mut near = earlier.candidates(claim.arrays(), claim.keys(), budget);
        if near.any(|(_, other)| claims[other as usize].overlaps(claim, budget)) {
            return Some(claim);
        }
        drop(near);
        earlier.insert(claim, (Ticket::default(), place));
    }
    None
}
