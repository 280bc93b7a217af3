//! The arrays that programs share, and ranges of them. Which bytes a range stands for is worked out
//! here afresh, so that the checker does not share a mistake with the pool.

use std::ops::Range;

use saltpan_proto::{ArraySpec, Axis, Index, Intent};

/// All have two axes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Array {
    /// Large enough for several coded extents.
    Field,
    /// One row of single bytes, for ranges that start and end anywhere.
    Bytes,
    Scratch,
    /// Starts empty, and is appended to.
    Log,
    /// A row for each node to show that it can commit.
    Pulse,
}

impl Array {
    pub const ALL: [Self; 5] = [Self::Field, Self::Bytes, Self::Scratch, Self::Log, Self::Pulse];

    /// How many rows it starts with, in a pool of this many nodes.
    pub fn first_rows(self, nodes: usize) -> usize {
        let (rows, ..) = self.geometry();
        if self == Self::Pulse { rows.max(nodes) } else { rows }
    }

    /// The fewest rows, the columns, and the size of an element.
    pub fn geometry(self) -> (usize, usize, usize) {
        match self {
            Self::Field => (24, 40, 200),
            Self::Bytes => (1, 12_000, 1),
            Self::Scratch => (12, 16, 256),
            Self::Log => (0, 3, 100),
            Self::Pulse => (9, 1, 8),
        }
    }

    pub fn row_bytes(self) -> usize {
        let (_, columns, item_bytes) = self.geometry();
        columns * item_bytes
    }

    pub fn name(self) -> String {
        format!("{self:?}")
    }

    pub fn spec(self, nodes: usize) -> ArraySpec {
        let (_, columns, item_bytes) = self.geometry();
        ArraySpec {
            dtype: format!("|V{item_bytes}"),
            item_bytes: item_bytes as u64,
            scratch: self == Self::Scratch,
            ..ArraySpec::of_bytes(&self.name(), &[self.first_rows(nodes) as u64, columns as u64])
        }
    }
}

/// `start:stop:step` along one axis.
#[derive(Clone, Copy, Debug, Hash)]
pub struct Slice {
    pub start: usize,
    pub stop: usize,
    pub step: usize,
}

impl Slice {
    pub const ALL: Self = Self::of(0..1 << 30);

    pub const fn of(range: Range<usize>) -> Self {
        Self { start: range.start, stop: range.end, step: 1 }
    }

    fn positions(self, length: usize) -> impl Iterator<Item = usize> {
        (self.start..self.stop.min(length)).step_by(self.step)
    }

    fn axis(self) -> Axis {
        Axis::Slice {
            start: Some(self.start as i64),
            stop: Some(self.stop as i64),
            step: self.step as u64,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Purpose {
    Read,
    Write,
    Update,
    /// As many rows as `rows.stop`.
    Append,
}

/// One declared range.
#[derive(Clone, Copy, Debug, Hash)]
pub struct Tile {
    pub array: Array,
    pub purpose: Purpose,
    pub rows: Slice,
    pub columns: Slice,
}

impl Tile {
    pub fn of_rows(array: Array, purpose: Purpose, rows: Slice) -> Self {
        Self { array, purpose, rows, columns: Slice::ALL }
    }

    pub fn intent(&self) -> Intent {
        let index = Index(vec![self.rows.axis(), self.columns.axis()]);
        match self.purpose {
            Purpose::Read => Intent::Read(index),
            Purpose::Write => Intent::Write(index),
            Purpose::Update => Intent::Update(index),
            Purpose::Append => Intent::Append(self.rows.stop as u64),
        }
    }

    /// Its bytes, in order, in an array of `array_bytes`. An append's count from 0.
    pub fn runs(&self, array_bytes: usize) -> Vec<Range<usize>> {
        let ((_, columns, item_bytes), row_bytes) = (self.array.geometry(), self.array.row_bytes());
        let rows =
            if self.purpose == Purpose::Append { self.rows.stop } else { array_bytes / row_bytes };
        let mut runs: Vec<Range<usize>> = Vec::new();
        for row in self.rows.positions(rows) {
            for start in
                self.columns.positions(columns).map(|column| row * row_bytes + column * item_bytes)
            {
                match runs.last_mut() {
                    Some(last) if last.end == start => last.end += item_bytes,
                    _ => runs.push(start..start + item_bytes),
                }
            }
        }
        runs
    }
}
