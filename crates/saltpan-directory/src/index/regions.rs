//! Finds which of many regions of an array may share a byte with another.
//!
//! Byte spans tell slabs apart, but not columns or tiles, whose spans all overlap. So a region is
//! filed under its byte span and under its extent along each of the last few axes. A search walks
//! those indexes side by side, and is complete as soon as one of them is: it costs a few times what
//! the most selective axis would.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::budget::StepBudget;
use crate::index::spans::SpanIndex;

/// The byte span stands for axis 0.
pub(crate) const MAX_INDEXED_AXES: usize = 3;
/// A search walks only the byte spans for this long, which is all that slabs need.
const HEAD_START: usize = 6;

/// The spans under which a region is filed, given its extent along the axes after the first,
/// innermost first. All regions of one array have equally many.
pub(crate) fn keys(
    bytes: Range<u64>,
    inner_axes: impl Iterator<Item = Range<u64>>,
) -> impl Iterator<Item = Range<u64>> {
    std::iter::once(bytes).chain(inner_axes.take(MAX_INDEXED_AXES))
}

/// Regions that are not empty, each with a key. `K::default()` must be the least key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RegionIndex<K: Copy + Ord>(Vec<SpanIndex<K>>);

impl<K: Copy + Default + Ord> RegionIndex<K> {
    pub fn insert(&mut self, spans: impl Iterator<Item = Range<u64>>, key: K) {
        for (place, span) in spans.enumerate() {
            if place == self.0.len() {
                self.0.push(SpanIndex::default());
            }
            self.0[place].insert(&span, key);
        }
    }

    pub fn remove(&mut self, spans: impl Iterator<Item = Range<u64>>, key: K) {
        self.0.iter_mut().zip(spans).for_each(|(index, span)| index.remove(&span, key));
        self.0.retain(|index| !index.is_empty());
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Every region that meets `spans`, some more than once, and some that do not. Ends early if
    /// the budget runs out.
    pub fn candidates<'a, S: Iterator<Item = Range<u64>>>(
        &'a self,
        spans: S,
        budget: &'a StepBudget,
    ) -> impl Iterator<Item = K> + use<'a, K, S> {
        let mut walks: Vec<_> =
            self.0.iter().zip(spans).map(|(index, span)| index.visit(span)).collect();
        let turns = std::iter::repeat_n(0, HEAD_START).chain((0..walks.len()).cycle());
        let visits = turns.map_while(move |turn| walks.get_mut(turn)?.next());
        visits.take_while(|_| budget.try_spend(1)).flatten().map(|(_, key)| key)
    }

    /// Every region that meets `spans`, once, and as few others as any one index gives. For a caller
    /// that needs them all. None if the budget runs out.
    pub fn fewest_candidates(
        &self,
        spans: impl Iterator<Item = Range<u64>>,
        budget: &StepBudget,
    ) -> Vec<K> {
        let walks = self.0.iter().zip(spans).map(|(index, span)| (index.visit(span), Vec::new()));
        let mut walks: Vec<_> = walks.collect();
        for turn in (0..walks.len()).cycle().take_while(|_| budget.try_spend(HEAD_START as u64)) {
            let (walk, found) = &mut walks[turn];
            for _ in 0..HEAD_START {
                let Some(visited) = walk.next() else { return std::mem::take(found) };
                found.extend(visited.map(|(_, key)| key));
            }
        }
        Vec::new()
    }
}
