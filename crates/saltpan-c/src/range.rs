//! `saltpan_range`, and its translation into a declaration.

use saltpan_proto::local::Hints;
use saltpan_proto::{Axis, Declared, Error, Index, Intent, Result};

use crate::argument::{required, unsigned};
use crate::array::Array;

const INDEXED_AXES: usize = 8;
const READ: i32 = 0;
const WRITE: i32 = 1;
const UPDATE: i32 = 2;
const APPEND: i32 = 3;

#[derive(Clone, Copy, Default, PartialEq)]
#[repr(C)]
struct Slice {
    start: i64,
    stop: i64,
    step: i64,
}

/// A `saltpan_range`.
#[derive(Default)]
#[repr(C)]
pub struct Range<'a> {
    array: Option<&'a Array>,
    intent: i32,
    sweeps: i32,
    random: i32,
    rows: i64,
    index: [Slice; INDEXED_AXES],
}

impl<'a> Range<'a> {
    fn of_rows(array: Option<&'a Array>, intent: i32, start: i64, stop: i64) -> Self {
        let mut range = Self { array, intent, ..Self::default() };
        // The program may go on to set one field of the slice. An array that has no axes takes none.
        let has_axes = array.is_some_and(|it| !it.info.spec.shape.is_empty());
        if has_axes || (start, stop) != (0, i64::MAX) {
            range.index[0] = Slice { start, stop, step: 1 };
        }
        range
    }

    pub fn array(&self) -> Result<&'a Array> {
        required(self.array, "a range's array")
    }

    pub fn index(&self) -> Result<Index> {
        let whole = Slice::default();
        let narrowed = self.index.iter().rposition(|&slice| slice != whole).map_or(0, |at| at + 1);
        if self.index[..narrowed] == [Slice { start: 0, stop: i64::MAX, step: 1 }] {
            return Ok(Index::default());
        }
        let axes = self.index[..narrowed].iter().map(|&slice| {
            if slice == whole {
                return Ok(Axis::ALL);
            }
            let step = unsigned(slice.step, "a slice's step")?;
            Ok(Axis::Slice { start: Some(slice.start), stop: Some(slice.stop), step })
        });
        axes.collect::<Result<_>>().map(Index)
    }

    /// Whether the index of an append leaves out some of its rows or columns.
    fn is_narrowed(&self) -> Result<bool> {
        let shape = &self.array()?.info.spec.shape;
        let len = |axis| {
            if axis == 0 { self.rows } else { shape.get(axis).map_or(i64::MAX, |&it| it as i64) }
        };
        let is_whole = |(axis, slice): (usize, &Slice)| {
            *slice == Slice::default()
                || (slice.start, slice.step) == (0, 1) && slice.stop >= len(axis)
        };
        Ok(!self.index.iter().enumerate().all(is_whole))
    }

    pub fn declare(&self) -> Result<(Declared, Hints)> {
        let intent = match self.intent {
            READ => Intent::Read(self.index()?),
            WRITE => Intent::Write(self.index()?),
            UPDATE => Intent::Update(self.index()?),
            APPEND if self.is_narrowed()? => {
                return Err(Error::bad_index(
                    "an append has whole rows, so its index may leave nothing out",
                ));
            }
            APPEND => Intent::Append(unsigned(self.rows, "the number of rows to append")?),
            other => return Err(Error::bad_value(format!("{other} is not a saltpan_intent"))),
        };
        let sweeps = unsigned::<u32>(self.sweeps, "the number of sweeps")?.max(1);
        let declared = Declared { array: self.array()?.info.id, intent };
        Ok((declared, Hints { sweeps, random: self.random != 0 }))
    }
}

#[unsafe(no_mangle)]
extern "C" fn saltpan_read(array: Option<&Array>, start: i64, stop: i64) -> Range<'_> {
    Range::of_rows(array, READ, start, stop)
}

#[unsafe(no_mangle)]
extern "C" fn saltpan_write(array: Option<&Array>, start: i64, stop: i64) -> Range<'_> {
    Range::of_rows(array, WRITE, start, stop)
}

#[unsafe(no_mangle)]
extern "C" fn saltpan_update(array: Option<&Array>, start: i64, stop: i64) -> Range<'_> {
    Range::of_rows(array, UPDATE, start, stop)
}

#[unsafe(no_mangle)]
extern "C" fn saltpan_append(array: Option<&Array>, rows: i64) -> Range<'_> {
    Range { array, intent: APPEND, rows, ..Range::default() }
}
