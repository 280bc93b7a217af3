//! One locked range, and whether two of them share a byte.

use std::iter::once;
use std::ops::Range;
use std::sync::Arc;

use saltpan_proto::{
    ArrayId, ArraySpec, Axis, Bounds, Error, Grid, Index, MAX_WRITE_RUNS, Result, Selection, Source,
};
use serde::{Deserialize, Serialize};

use crate::budget::StepBudget;

/// Euclid's algorithm takes up to 87 divisions.
const STRIDED_AXIS_STEPS: u64 = 16;

/// The positions that an index takes along one axis. There is at least one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Positions {
    first: u64,
    last: u64,
    step: u64,
}

impl Positions {
    fn span(&self) -> Range<u64> {
        self.first..self.last + 1
    }

    /// By the Chinese remainder theorem, two progressions meet nowhere, or once in every least
    /// common multiple of their steps.
    fn meets(self, other: Self) -> bool {
        let (from, to) = (self.first.max(other.first), self.last.min(other.last));
        let (divisor, inverse) = extended_gcd(self.step as i64, other.step as i64);
        let distance = other.first as i64 - self.first as i64;
        if from > to || distance % divisor != 0 {
            return false;
        }
        let (step, cycle) = (i128::from(self.step), i128::from(other.step as i64 / divisor));
        let steps_to_meet = i128::from(distance / divisor) * i128::from(inverse) % cycle;
        let meeting = i128::from(self.first) + steps_to_meet * step;
        (meeting - i128::from(from)).rem_euclid(step * cycle) <= i128::from(to - from)
    }
}

/// The greatest common divisor of `a` and `b`, and an `x` for which `a * x` is that, modulo `b`.
fn extended_gcd(a: i64, b: i64) -> (i64, i64) {
    let (mut last, mut next) = ((a, 1), (b, 0));
    while next.0 != 0 {
        let quotient = last.0 / next.0;
        (last, next) = (next, (last.0 - quotient * next.0, last.1 - quotient * next.1));
    }
    last
}

/// Arrays that had one shape when they were locked, ascending.
pub(crate) type Bundle = Arc<[ArrayId]>;

/// Bytes of an array that a transaction holds or waits for. Never empty.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub array: ArrayId,
    /// Present if it has the same bytes of several arrays, of which `array` is the first.
    pub(super) bundle: Option<Bundle>,
    pub selection: Selection,
    /// Two ranges share a byte if they meet on every axis, which is far quicker to find out than
    /// by walking their runs.
    axes: Vec<Positions>,
}

impl Claim {
    /// `None` for a range with no bytes, which needs no lock.
    pub fn resolve(array: ArrayId, spec: &ArraySpec, index: &Index) -> Result<Option<Self>> {
        let (selection, _) = index.resolve(&spec.shape, spec.item_bytes)?;
        if selection.is_empty() {
            return Ok(None);
        }
        let is_tile = || Grid::of(spec).tile_of(&selection, Source::Hole).is_some();
        if selection.run_count() > MAX_WRITE_RUNS && !is_tile() {
            return Err(Error::bad_value(format!(
                "a write range has steps and {} separate runs, and the most is {MAX_WRITE_RUNS}; write a range without steps, or several ranges",
                selection.run_count()
            )));
        }
        let mut axes = Vec::with_capacity(spec.shape.len());
        for (axis, &length) in spec.shape.iter().enumerate() {
            let wanted = index.0.get(axis).copied().unwrap_or(Axis::ALL);
            let (first, count, step) = wanted.resolve(axis, length)?;
            axes.push(Positions { first, last: first + (count - 1) * step, step });
        }
        Ok(Some(Self { array, bundle: None, selection, axes }))
    }

    /// Extends it to a bundle that starts with its array.
    pub fn on(self, bundle: &Bundle) -> Self {
        Self { bundle: (bundle.len() > 1).then(|| bundle.clone()), ..self }
    }

    /// Its positions along each axis, if it has no steps.
    pub(super) fn bounds(&self) -> Option<Bounds> {
        self.axes.iter().map(|it| (it.step == 1).then(|| it.span())).collect()
    }

    pub fn arrays(&self) -> &[ArrayId] {
        self.bundle.as_deref().unwrap_or(std::slice::from_ref(&self.array))
    }

    pub fn is_on(&self, array: ArrayId) -> bool {
        self.arrays().binary_search(&array).is_ok()
    }

    /// The spans under which it is indexed.
    pub(super) fn keys(&self) -> impl Iterator<Item = Range<u64>> {
        once(self.selection.span()).chain(self.axes.iter().skip(1).rev().map(Positions::span))
    }

    /// Meaningless once the budget has run out.
    pub(super) fn overlaps(&self, other: &Self, budget: &StepBudget) -> bool {
        let axes = || self.axes.iter().zip(&other.axes);
        budget.try_spend(1 + self.axes.len() as u64 / 8)
            && axes().all(|(a, b)| a.first <= b.last && b.first <= a.last)
            && axes()
                .filter(|(a, b)| a.step > 1 || b.step > 1)
                .all(|(a, b)| budget.try_spend(STRIDED_AXIS_STEPS) && a.meets(*b))
    }

    /// Whether it plainly has every byte of `other`, with which it shares an array. May say no wrongly.
    pub(super) fn covers(&self, other: &Self) -> bool {
        let covers = |(a, b): (&Positions, &Positions)| {
            a == b || (a.step == 1 && a.first <= b.first && b.last <= a.last)
        };
        self.axes.iter().zip(&other.axes).all(covers)
            && other.arrays().iter().all(|&it| self.is_on(it))
    }

    /// About its share of a voter's memory, with its entries in the index.
    pub(super) fn weight_bytes(&self) -> u64 {
        256 + 40 * self.axes.len() as u64 + 16 * (self.arrays().len() as u64 - 1)
    }
}

/// The spans by which to search for the claim that holds the byte at `offset`.
pub(super) fn keys_of_byte(spec: &ArraySpec, offset: u64) -> impl Iterator<Item = Range<u64>> {
    let (mut axes, mut rest) = (vec![0..0; spec.shape.len()], offset / spec.item_bytes);
    for (axis, &length) in axes.iter_mut().zip(&spec.shape).rev() {
        let position = rest % length.max(1);
        (*axis, rest) = (position..position + 1, rest / length.max(1));
    }
    once(offset..offset + 1).chain(axes.into_iter().skip(1).rev())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn positions(scale: u64) -> impl Strategy<Value = Positions> {
        (0..40 * scale, 0..12u64, 1..15 * scale).prop_map(|(first, more, step)| Positions {
            first,
            last: first + more * step,
            step,
        })
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn progressions_meet_if_they_share_a_position(
            a in prop_oneof![positions(1), positions(1 << 52)],
            mut b in prop_oneof![positions(1), positions(1 << 52)],
            forced in any::<bool>(),
        ) {
            if forced && a.last >= b.last {
                (b.first, b.last) = (b.first + (a.last - b.last), a.last);
            }
            let all = |it: Positions| (it.first..=it.last).step_by(it.step as usize);
            prop_assert_eq!(a.meets(b), all(a).any(|at| all(b).any(|other| at == other)));
        }
    }
}
