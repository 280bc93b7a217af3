//! What some of the ranks have given to one round. Pure.
//!
//! A reduction follows one binary tree over the ranks: 0 with 1, 2 with 3, then those two results,
//! and so on. Two values are combined as soon as both are at hand, on whichever node that is. So the
//! result's bits depend on the number of ranks, and not on their places or their order of arrival.

use std::collections::BTreeMap;

use bytes::{Bytes, BytesMut};
use serde::{Deserialize, Serialize};

use super::reduce::combine;
use super::{Break, MAX_RANKS, Op, RoundResult, StepNews};

/// The parts of some ranks, combined as far as they can be.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partial {
    pub op: Op,
    /// By first rank. One of level `n` stands for `2^n` ranks, or for all up to the last.
    parts: BTreeMap<u32, (u32, Bytes)>,
    has_more: bool,
    pub is_draining: bool,
    #[serde(default)]
    pub news: StepNews,
}

impl Partial {
    pub fn of_rank(rank: u32, op: Op, bytes: Bytes, has_more: bool) -> Self {
        let parts = BTreeMap::from_iter((!bytes.is_empty()).then_some((rank, (0, bytes))));
        Self { op, parts, has_more, is_draining: false, news: StepNews::default() }
    }

    /// Whether each part is well formed and within its first rank's limit, which is `None` for a rank
    /// that the sender does not speak for.
    pub fn is_within(&self, most_bytes: impl Fn(u32) -> Option<usize>) -> bool {
        self.parts.iter().all(|(&first, (level, bytes))| {
            *level <= MAX_RANKS.ilog2() && Some(bytes.len()) <= most_bytes(first)
        })
    }

    pub fn bytes(&self) -> usize {
        self.parts.values().map(|(_, bytes)| bytes.len()).sum()
    }

    /// Takes in what other ranks of a team of `size` have given.
    pub fn merge(&mut self, other: Self, size: u32) -> Result<(), Break> {
        if self.op != other.op {
            return Err(Break::Mismatch(self.op, other.op));
        }
        self.has_more |= other.has_more;
        self.is_draining |= other.is_draining;
        self.news.merge(other.news);
        for (first, (level, bytes)) in other.parts {
            self.insert(first, level, bytes, size);
        }
        Ok(())
    }

    fn insert(&mut self, mut first: u32, mut level: u32, mut bytes: Bytes, size: u32) {
        let end = |first: u32, level: u32| size.min(first + (1 << level));
        while let Op::Reduce { reduction, element, .. } = self.op
            && 1 << level < size
        {
            let sibling = first ^ (1 << level);
            if sibling < size {
                let is_whole = |it: &(u32, Bytes)| end(sibling, it.0) == end(sibling, level);
                if !self.parts.get(&sibling).is_some_and(is_whole) {
                    break;
                }
                let (_, other) = self.parts.remove(&sibling).unwrap_or_default();
                let (left, right) = if first < sibling { (bytes, other) } else { (other, bytes) };
                let mut left = BytesMut::from(left);
                combine(reduction, element, &mut left, &right);
                bytes = left.freeze();
            }
            (first, level) = (first.min(sibling), level + 1);
        }
        self.parts.insert(first, (level, bytes));
    }

    /// For when every rank has given its part.
    pub fn into_result(self) -> RoundResult {
        let parts = self.parts.into_iter().map(|(rank, (_, bytes))| (rank, bytes)).collect();
        RoundResult {
            parts,
            has_more: self.has_more,
            is_draining: self.is_draining,
            news: self.news,
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;
    use crate::team::{Element, Reduction};

    const SUM: Op = Op::Reduce { reduction: Reduction::Sum, element: Element::Float32, count: 1 };

    fn pairwise(values: &[f32]) -> f32 {
        let (left, right) = values.split_at(values.len().next_power_of_two() / 2);
        if left.is_empty() { right[0] } else { pairwise(left) + pairwise(right) }
    }

    #[test]
    fn a_sum_has_the_same_bits_however_its_ranks_are_grouped_and_ordered() {
        let mut rng = StdRng::seed_from_u64(1);
        for size in (1..70).cycle().take(700) {
            let values = Vec::from_iter((0..size).map(|_| rng.random_range(-9f32..9.0).powi(9)));
            let part = |(rank, it): (u32, &f32)| {
                Partial::of_rank(rank, SUM, it.to_le_bytes().to_vec().into(), false)
            };
            let mut groups = Vec::from_iter((0..).zip(&values).map(part));
            while groups.len() > 1 {
                let one = groups.swap_remove(rng.random_range(..groups.len()));
                groups.choose_mut(&mut rng).unwrap().merge(one, size).unwrap();
            }
            let expected = Bytes::from(pairwise(&values).to_le_bytes().to_vec());
            assert_eq!(groups.remove(0).into_result().parts, [(0, expected)], "{size} ranks");
        }
    }
}
