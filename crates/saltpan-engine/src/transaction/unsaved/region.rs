//! Ranges as boxes with steps, which can be compared exactly, and a set that finds those that meet one. Pure.

use std::collections::{BTreeMap, BTreeSet};

use saltpan_proto::{ArrayId, ArraySpec, Axis, Index, Intent, Opened, Result};
use serde::{Deserialize, Serialize};

/// The elements of a range that is not empty, whatever the array's length becomes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Region {
    pub array: ArrayId,
    axes: Vec<Positions>,
}

/// Every `step`th position from `first` up to and including `last`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Positions {
    first: u64,
    last: u64,
    step: u64,
}

impl Region {
    /// `None` if the range is empty.
    pub fn of(array: ArrayId, spec: &ArraySpec, index: &Index) -> Result<Option<Self>> {
        let resolve = |(axis, &length): (usize, &u64)| {
            let (first, count, step) =
                index.0.get(axis).copied().unwrap_or(Axis::ALL).resolve(axis, length)?;
            Ok(count.checked_sub(1).map(|more| Positions {
                first,
                last: first + more * step,
                step,
            }))
        };
        let axes: Result<Option<_>> = spec.shape.iter().enumerate().map(resolve).collect();
        Ok(axes?.map(|axes| Self { array, axes }))
    }

    /// `None` also for an append, which has no place yet.
    pub fn of_range(intent: &Intent, opened: &Opened) -> Result<Option<Self>> {
        match intent {
            Intent::Read(index) | Intent::Write(index) | Intent::Update(index) => {
                Self::of(opened.array.id, &opened.array.spec, index)
            }
            Intent::Append(_) => Ok(None),
        }
    }

    /// An upper bound on how many elements some regions of one array have together: the sum of their sizes,
    /// or the size of the box around them.
    pub fn most_elements(all: &BTreeSet<&Self>) -> u64 {
        let count = |it: &Positions| (it.last - it.first) / it.step + 1;
        let sizes = all.iter().map(|it| it.axes.iter().map(count).product());
        let width = |axis: usize| {
            let along = || all.iter().map(|it| it.axes[axis]);
            let (first, last) = (along().map(|it| it.first).min(), along().map(|it| it.last).max());
            first.zip(last).map_or(0, |(first, last)| last - first + 1)
        };
        let around = (0..all.first().map_or(0, |it| it.axes.len())).map(width).product();
        sizes.fold(0, u64::saturating_add).min(around)
    }

    /// Whether it has no steps.
    pub fn is_box(&self) -> bool {
        self.axes.iter().all(|it| it.step == 1 || it.first == it.last)
    }

    pub fn index(&self) -> Index {
        let slice = |&Positions { first, last, step }: &Positions| Axis::Slice {
            start: Some(first as i64),
            stop: Some(last as i64 + 1),
            step,
        };
        Index(self.axes.iter().map(slice).collect())
    }

    /// Whether the two have an element in common.
    pub fn meets(&self, other: &Self) -> bool {
        self.array == other.array && self.axes.iter().zip(&other.axes).all(|(a, b)| a.meets(*b))
    }

    pub fn contains(&self, other: &Self) -> bool {
        self.array == other.array && self.axes.iter().zip(&other.axes).all(|(a, b)| a.contains(*b))
    }

    /// For each axis, the logarithm of a cell width that is at least the region's.
    fn scale(&self) -> Vec<u32> {
        self.axes.iter().map(|it| (it.last - it.first + 1).next_power_of_two().ilog2()).collect()
    }

    fn cell(&self, scale: &[u32]) -> Vec<u64> {
        self.axes.iter().zip(scale).map(|(axis, shift)| axis.first >> shift).collect()
    }
}

impl Positions {
    fn meets(self, other: Self) -> bool {
        let (low, high) = (self.first.max(other.first), self.last.min(other.last));
        if low > high {
            return false;
        }
        // By the Chinese remainder theorem, the common positions are a progression too, if any.
        let (step, other_step) = (i128::from(self.step), i128::from(other.step));
        let (divisor, factor) = extended_gcd(step, other_step);
        let (distance, cycle) =
            (i128::from(other.first) - i128::from(self.first), other_step / divisor);
        let steps = (distance / divisor % cycle * factor).rem_euclid(cycle);
        let common = i128::from(self.first) + steps * step;
        distance % divisor == 0
            && (common - i128::from(low)).rem_euclid(step * cycle) <= i128::from(high - low)
    }

    fn contains(self, other: Self) -> bool {
        (self.first <= other.first && other.last <= self.last)
            && (other.first - self.first).is_multiple_of(self.step)
            && (other.first == other.last || other.step.is_multiple_of(self.step))
    }
}

/// The greatest common divisor, and a factor that gives it when `a` is multiplied by it, modulo `b`.
fn extended_gcd(a: i128, b: i128) -> (i128, i128) {
    let (mut this, mut next) = ((a, 1), (b, 0));
    while next.0 != 0 {
        let times = this.0 / next.0;
        (this, next) = (next, (this.0 - times * next.0, this.1 - times * next.1));
    }
    this
}

/// The regions of one size, by the cell in which they start.
type Cells<T> = BTreeMap<Vec<u64>, BTreeMap<Region, T>>;

/// A map from regions. It keeps a grid for each size, so that a tile's neighbours are found in a few cells.
pub(super) struct RegionMap<T>(BTreeMap<ArrayId, BTreeMap<Vec<u32>, Cells<T>>>);

impl<T> Default for RegionMap<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T: Default> RegionMap<T> {
    pub fn entry(&mut self, region: &Region) -> &mut T {
        let scale = region.scale();
        let cell = region.cell(&scale);
        let cells = self.0.entry(region.array).or_default().entry(scale).or_default();
        cells.entry(cell).or_default().entry(region.clone()).or_default()
    }

    /// Whether it has this very region.
    pub fn has(&self, region: &Region) -> bool {
        let scale = region.scale();
        let cell =
            self.0.get(&region.array).and_then(|it| it.get(&scale)?.get(&region.cell(&scale)));
        cell.is_some_and(|it| it.contains_key(region))
    }

    pub fn remove(&mut self, region: &Region) -> Option<T> {
        let scale = region.scale();
        let (cell, cells) = (region.cell(&scale), self.0.get_mut(&region.array)?.get_mut(&scale)?);
        let removed = cells.get_mut(&cell)?.remove(region);
        if cells[&cell].is_empty() {
            cells.remove(&cell);
        }
        removed
    }

    /// The entries that have an element in common with `region`.
    pub fn meeting(&self, region: &Region) -> Vec<(&Region, &T)> {
        let mut found = Vec::new();
        for (scale, cells) in self.0.get(&region.array).into_iter().flatten() {
            match cells_around(region, scale, cells.len()) {
                Some(near) => found.extend(near.iter().filter_map(|it| cells.get(it)).flatten()),
                None => found.extend(cells.values().flatten()),
            }
        }
        found.retain(|(other, _)| region.meets(other));
        found
    }

    /// Those of which it has ever had a region.
    pub fn arrays(&self) -> impl Iterator<Item = ArrayId> {
        self.0.keys().copied()
    }

    /// Whether it has ever had a region of this array.
    pub fn has_array(&self, array: ArrayId) -> bool {
        self.0.contains_key(&array)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Region, &T)> {
        self.0.values().flat_map(BTreeMap::values).flat_map(BTreeMap::values).flatten()
    }
}

/// The cells in which a region of this `scale` must start to meet `region`, unless there are over `most`.
fn cells_around(region: &Region, scale: &[u32], most: usize) -> Option<BTreeSet<Vec<u64>>> {
    let mut cells = BTreeSet::from([Vec::new()]);
    for (axis, shift) in region.axes.iter().zip(scale) {
        let along = axis.first.saturating_sub((1 << shift) - 1) >> shift..=axis.last >> shift;
        if (along.end() - along.start()).saturating_add(1).saturating_mul(cells.len() as u64)
            > most as u64
        {
            return None;
        }
        let extended = |cell: Vec<u64>| along.clone().map(move |at| [&cell[..], &[at]].concat());
        cells = cells.into_iter().flat_map(extended).collect();
    }
    Some(cells)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn region() -> impl Strategy<Value = Region> {
        let axis = (0..40u64, 0..6u64, 1..7u64).prop_map(|(first, more, step)| Positions {
            first,
            last: first + more * step,
            step: if more == 0 { 1 } else { step },
        });
        prop::collection::vec(axis, 2).prop_map(|axes| Region { array: ArrayId(1), axes })
    }

    fn elements(region: &Region) -> BTreeSet<(u64, u64)> {
        let along = |axis: usize| {
            let Positions { first, last, step } = region.axes[axis];
            (first..=last).step_by(step as usize)
        };
        along(0).flat_map(|row| along(1).map(move |column| (row, column))).collect()
    }

    proptest! {
        #[test]
        fn regions_compare_and_are_found_as_their_elements_say(
            all in prop::collection::btree_set(region(), 1..300),
            wanted in region(),
        ) {
            let (mut map, own) = (RegionMap::<()>::default(), elements(&wanted));
            for other in &all {
                map.entry(other);
                prop_assert_eq!(wanted.contains(other), own.is_superset(&elements(other)));
            }
            let found = BTreeSet::from_iter(map.meeting(&wanted).into_iter().map(|it| it.0));
            let expected = all.iter().filter(|other| !own.is_disjoint(&elements(other)));
            prop_assert_eq!(found, expected.collect());
        }
    }
}
