//! NumPy's basic indexing, kept unresolved until the version, and so the length of axis 0, is known.

use serde::{Deserialize, Serialize};

use crate::proto::{Error, Result, Selection};

/// What an index says about one axis. Negative numbers count from the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are those of a Python slice")]
pub enum Axis {
    /// One position, which must exist. The axis is dropped from the view.
    At(i64),
    /// A slice, clipped to the axis as in NumPy.
    Slice { start: Option<i64>, stop: Option<i64>, step: u64 },
}

impl Axis {
    /// The whole axis.
    pub const ALL: Self = Self::Slice { start: None, stop: None, step: 1 };

    /// The positions `start..stop`.
    pub fn range(start: i64, stop: i64) -> Self {
        Self::Slice { start: Some(start), stop: Some(stop), step: 1 }
    }

    /// The first position, how many there are, and the distance between them.
    pub fn resolve(self, axis: usize, length: u64) -> Result<(u64, u64, u64)> {
        let from_end = |at: i64| i128::from(at) + if at < 0 { i128::from(length) } else { 0 };
        match self {
            Self::At(at) => match u64::try_from(from_end(at)) {
                Ok(position) if position < length => Ok((position, 1, 1)),
                _ => Err(Error::BadIndex(format!(
                    "index {at} is out of bounds for axis {axis} with size {length}"
                ))),
            },
            Self::Slice { step: 0, .. } => Err(Error::BadValue("slice step cannot be zero".into())),
            Self::Slice { start, stop, step } => {
                let clip = |at| from_end(at).clamp(0, i128::from(length)) as u64;
                let start = start.map_or(0, clip);
                let count = stop.map_or(length, clip).saturating_sub(start).div_ceil(step);
                Ok((start, count, if count > 1 { step } else { 1 }))
            }
        }
    }
}

/// A range of an array. Axes that it leaves out are taken whole.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Index(pub Vec<Axis>);

impl Index {
    /// The bytes that this index stands for in an array that passed its check, and the shape of
    /// their view.
    pub fn resolve(&self, shape: &[u64], item_bytes: u64) -> Result<(Selection, Vec<u64>)> {
        if self.0.len() > shape.len() {
            return Err(Error::BadIndex(format!(
                "too many indices for array: array is {}-dimensional, but {} were indexed",
                shape.len(),
                self.0.len()
            )));
        }
        let (mut offset, mut stride) = (0, item_bytes);
        let (mut steps, mut view_shape) = (Vec::new(), Vec::new());
        for (axis, &length) in shape.iter().enumerate().rev() {
            let wanted = self.0.get(axis).copied().unwrap_or(Axis::ALL);
            let (start, count, step) = wanted.resolve(axis, length)?;
            if matches!(wanted, Axis::Slice { .. }) {
                view_shape.insert(0, count);
            }
            offset += start * stride;
            steps.push((count, step * stride));
            stride *= length;
        }
        Ok((Selection::strided(offset, item_bytes, &steps), view_shape))
    }
}
