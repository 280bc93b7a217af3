//! The exact bytes of a range: equal runs on a regular grid.
//!
//! A view holds these bytes and no others, packed end to end. So there are two kinds of offset:
//! *array* offsets, and *packed* offsets into the view.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// A set of bytes of an array, in ascending order.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Selection {
    offset: u64,
    run_bytes: u64,
    /// `(count, stride_bytes)`, innermost first. Every count is at least 2.
    repeats: Vec<(u64, u64)>,
}

impl Selection {
    /// One run.
    pub fn contiguous(bytes: Range<u64>) -> Self {
        Self { offset: bytes.start, run_bytes: bytes.end - bytes.start, repeats: Vec::new() }
    }

    /// An element at `offset`, repeated by each `(count, stride_bytes)` of `steps`, innermost first.
    pub(crate) fn strided(offset: u64, item_bytes: u64, steps: &[(u64, u64)]) -> Self {
        let mut selection = Self::contiguous(offset..offset + item_bytes);
        for &(count, stride) in steps {
            match count {
                0 => return Self::contiguous(0..0),
                1 => {}
                _ if selection.is_contiguous() && stride == selection.run_bytes => {
                    selection.run_bytes *= count;
                }
                _ => selection.repeats.push((count, stride)),
            }
        }
        selection
    }

    /// How many bytes are selected.
    pub fn len(&self) -> u64 {
        self.run_bytes * self.run_count()
    }

    /// Whether no byte is selected.
    pub fn is_empty(&self) -> bool {
        self.run_bytes == 0
    }

    /// Whether the bytes are one run.
    pub fn is_contiguous(&self) -> bool {
        self.repeats.is_empty()
    }

    /// How many runs there are.
    pub fn run_count(&self) -> u64 {
        self.repeats.iter().map(|&(count, _)| count).product()
    }

    /// The array offsets from the first selected byte to just past the last.
    pub fn span(&self) -> Range<u64> {
        self.span_of(0..self.len())
    }

    /// The array offsets from the first of the `packed` bytes to just past the last.
    pub fn span_of(&self, packed: Range<u64>) -> Range<u64> {
        if packed.is_empty() {
            return self.offset..self.offset;
        }
        self.array_offset(packed.start)..self.array_offset(packed.end - 1) + 1
    }

    /// Where the byte at a packed offset lies in the array.
    pub fn array_offset(&self, packed: u64) -> u64 {
        let mut run = packed / self.run_bytes;
        let mut offset = self.offset + packed % self.run_bytes;
        for &(count, stride) in &self.repeats {
            offset += run % count * stride;
            run /= count;
        }
        offset
    }

    /// The packed offsets of the selected bytes that lie within `bytes` of the array.
    pub fn packed_within(&self, bytes: Range<u64>) -> Range<u64> {
        self.selected_before(bytes.start)..self.selected_before(bytes.end)
    }

    fn selected_before(&self, array_offset: u64) -> u64 {
        let mut rest = array_offset.saturating_sub(self.offset);
        let (mut selected, mut inner_bytes) = (0, self.len());
        for &(count, stride) in self.repeats.iter().rev() {
            inner_bytes /= count;
            let whole = (rest / stride).min(count - 1);
            selected += whole * inner_bytes;
            rest -= whole * stride;
        }
        selected + rest.min(self.run_bytes)
    }

    /// The array offsets of the `packed` bytes, run by run.
    pub fn runs_of(&self, packed: Range<u64>) -> impl Iterator<Item = Range<u64>> + '_ {
        let mut next = packed.start;
        std::iter::from_fn(move || {
            (next < packed.end).then(|| {
                let len = (self.run_bytes - next % self.run_bytes).min(packed.end - next);
                let start = self.array_offset(next);
                next += len;
                start..start + len
            })
        })
    }

    /// The first run within `bytes` of the array, clipped to them, after its packed offset.
    pub fn first_run_within(&self, bytes: Range<u64>) -> Option<(u64, Range<u64>)> {
        let packed = Some(self.selected_before(bytes.start)).filter(|&at| at < self.len())?;
        let start = self.array_offset(packed);
        let end = bytes.end.min(start + self.run_bytes - packed % self.run_bytes);
        (start < end).then_some((packed, start..end))
    }

    /// Whether any selected byte lies within `bytes`.
    pub fn touches(&self, bytes: Range<u64>) -> bool {
        !self.packed_within(bytes).is_empty()
    }

    /// The bytes of a range that lie in a box of its array's grid, in all rows. They are one set,
    /// and up to two more where the box cuts through elements.
    pub(crate) fn within_box(&self, lengths: &[u64], bounds: &[Range<u64>]) -> Vec<Self> {
        if self.is_empty() {
            return Vec::new();
        }
        let (mut sets, mut stride) = (vec![(0, Vec::new())], 1);
        let inner = lengths.iter().copied().zip(bounds.iter().cloned());
        for (length, stretch) in inner.chain([(u64::MAX, 0..u64::MAX)]) {
            let parts = self.along(stride, length).within(stretch);
            let extended = |(offset, steps): &(u64, Vec<_>), part: &Stripes| {
                let more = [(part.width, stride), (part.count, part.step * stride)];
                (offset + part.start * stride, [&steps[..], &more].concat())
            };
            let all =
                sets.iter().flat_map(|set| parts.iter().flatten().map(|it| extended(set, it)));
            sets = all.collect();
            stride = stride.saturating_mul(length);
        }
        sets.iter().map(|(offset, steps)| Self::strided(*offset, 1, steps)).collect()
    }

    /// The positions that a range has on an axis of this `length`, which are `stride` bytes apart.
    fn along(&self, stride: u64, length: u64) -> Stripes {
        let position = |offset: u64| offset / stride % length;
        let (start, last) = (position(self.offset), position(self.offset + self.run_bytes - 1));
        let repeat = self.repeats.iter().find(|(_, apart)| (1..length).contains(&(apart / stride)));
        let (count, step) = repeat.map_or((1, 1), |&(count, apart)| (count, apart / stride));
        Stripes { start, width: last + 1 - start, count, step }
    }
}

/// Positions on one axis: `count` stretches of `width`, which start `step` apart.
#[derive(Clone, Copy)]
struct Stripes {
    start: u64,
    width: u64,
    count: u64,
    step: u64,
}

impl Stripes {
    /// The stripe that `stretch` cuts at its start, those that it has whole, and the one that it
    /// cuts at its end.
    fn within(self, stretch: Range<u64>) -> [Option<Self>; 3] {
        let Self { start, width, count, step } = self;
        let starting_before = |at: u64| at.saturating_sub(start).div_ceil(step).min(count);
        let first = starting_before(stretch.start);
        let end = starting_before(stretch.end.saturating_sub(width - 1)).max(first);
        let cut = |number: u64| {
            let own = start + number * step;
            let (start, end) = (own.max(stretch.start), (own + width).min(stretch.end));
            (start < end).then(|| Self { start, width: end - start, count: 1, step: 1 })
        };
        [
            first.checked_sub(1).and_then(cut),
            (first < end).then(|| Self { start: start + first * step, count: end - first, ..self }),
            Some(end).filter(|&end| end < count).and_then(cut),
        ]
    }
}
