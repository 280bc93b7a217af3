//! One locked range, and whether two of them share a byte.

use saltpan_proto::{ArrayId, ArraySpec, Axis, Error, Index, MAX_WRITE_RUNS, Result, Selection};
use serde::{Deserialize, Serialize};

/// The positions that an index takes along one axis. There is at least one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Positions {
    first: u64,
    last: u64,
    step: u64,
}

impl Positions {
    fn meets(self, other: Self) -> bool {
        let (from, to) = (self.first.max(other.first), self.last.min(other.last));
        if from > to || !self.first.abs_diff(other.first).is_multiple_of(gcd(self.step, other.step))
        {
            return false;
        }
        let (sparse, dense) = if self.step >= other.step { (self, other) } else { (other, self) };
        let start = sparse.first + (from - sparse.first).next_multiple_of(sparse.step);
        std::iter::successors(Some(start), |position| Some(position + sparse.step))
            .take_while(|&position| position <= to)
            .any(|position| (position - dense.first).is_multiple_of(dense.step))
    }
}

fn gcd(a: u64, b: u64) -> u64 {
    if b == 0 { a } else { gcd(b, a % b) }
}

/// Bytes of an array that a transaction holds or waits for. Never empty.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub array: ArrayId,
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
        if selection.run_count() > MAX_WRITE_RUNS {
            return Err(Error::BadValue(format!(
                "a write range of array {:?} has {} separate runs, and the most is {MAX_WRITE_RUNS}; write a larger block, or several ranges",
                spec.name,
                selection.run_count()
            )));
        }
        let axes = spec.shape.iter().enumerate().map(|(axis, &length)| {
            let wanted = index.0.get(axis).copied().unwrap_or(Axis::ALL);
            let (first, count, step) = wanted.resolve(axis, length)?;
            Ok(Positions { first, last: first + (count - 1) * step, step })
        });
        Ok(Some(Self { array, selection, axes: axes.collect::<Result<_>>()? }))
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        self.array == other.array && self.axes.iter().zip(&other.axes).all(|(a, b)| a.meets(*b))
    }
}
