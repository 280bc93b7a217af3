//! A nest of strides: the offsets `column + i * stride + j * larger_stride + …`, with each index in
//! a range. A sweep has only the columns. A walk along time has one stride more, and a tile two.

use std::ops::Range;

use saltpan_proto::{BLOCK_BYTES, PAGE_BYTES};

const PAGE: i64 = PAGE_BYTES as i64;
const BLOCK: i64 = BLOCK_BYTES as i64;
/// Rows that are closer than this use all of their pages, and count as a sweep.
pub(crate) const LEAST_STRIDE: i64 = PAGE + 1;
/// The fewest columns of a window. With fewer, the work for each row would outweigh its bytes.
const LEAST_COLUMNS: i64 = 128;
/// How far aside of its columns a fault in the next row may be.
const HALO_COLUMNS: i64 = 512;
const MOST_LEVELS: usize = 5;

#[derive(Clone, Debug, PartialEq, Eq)]
struct Level {
    stride: i64,
    range: Range<i64>,
}

/// The levels are in order of stride. The first is the columns, whose stride is one byte.
#[derive(Default)]
pub(crate) struct Nest(Vec<Level>);

/// The level along which a nest grows, and in which direction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Heading {
    pub level: usize,
    pub backwards: bool,
}

/// A fault's place: its index at each level.
pub(crate) type Place = [i64; MOST_LEVELS];

fn len(range: &Range<i64>) -> i64 {
    range.end - range.start
}

impl Nest {
    pub fn new(bytes: &Range<u64>) -> Self {
        Self(vec![Level { stride: 1, range: bytes.start as i64..bytes.end as i64 }])
    }

    /// How many separate runs of bytes it has.
    pub fn rows(&self) -> u64 {
        self.0[1..].iter().map(|level| len(&level.range) as u64).product()
    }

    pub fn columns(&self) -> u64 {
        len(&self.0[0].range) as u64
    }

    pub fn stride(&self, level: usize) -> i64 {
        self.0[level].stride
    }

    pub fn largest_stride(&self) -> u64 {
        self.0[self.0.len() - 1].stride as u64
    }

    pub fn extent(&self, level: usize) -> i64 {
        len(&self.0[level].range)
    }

    /// How many indices lie between the nest and one of a level, that one included. Negative if it
    /// comes before the nest.
    pub fn beyond(&self, level: usize, index: i64) -> i64 {
        let range = &self.0[level].range;
        index - index.clamp(range.start, range.end - 1)
    }

    /// The same offsets with one more level, of one index, and that level. `None` if there is no gap
    /// for it between the others.
    pub fn with_stride(&self, stride: i64) -> Option<(Self, usize)> {
        let at = self.0.partition_point(|level| level.stride < stride);
        let span: i64 = self.0[..at].iter().map(|it| (len(&it.range) - 1) * it.stride).sum();
        let fits = span < stride && self.0.get(at).is_none_or(|it| span + stride < it.stride);
        (fits && self.0.len() < MOST_LEVELS).then(|| {
            let mut levels = self.0.clone();
            levels.insert(at, Level { stride, range: 0..1 });
            (Self(levels), at)
        })
    }

    /// The place that is nearest to the middle of the nest, of those that have this offset.
    pub fn locate(&self, offset: u64) -> Place {
        let middle = |it: &Level| it.stride * (it.range.start + it.range.end - 1) / 2;
        let (mut place, mut rest) = (Place::default(), offset as i64);
        for (at, level) in self.0.iter().enumerate().rev() {
            let inner: i64 = self.0[..at].iter().map(middle).sum();
            place[at] = (rest - inner + level.stride / 2).div_euclid(level.stride);
            rest -= place[at] * level.stride;
        }
        place
    }

    pub fn contains(&self, place: &Place) -> bool {
        self.0.iter().zip(place).all(|(level, index)| level.range.contains(index))
    }

    /// Where the nest must grow to reach a fault, if the program can have gone there from it in a
    /// straight line. That line is mapped, or it would have faulted sooner, and no longer than the
    /// nest and what is `expected` of it.
    pub fn heading_to(
        &self,
        offset: u64,
        expected: i64,
        is_mapped: impl Fn(u64) -> bool,
    ) -> Option<Heading> {
        let place = self.locate(offset);
        let beyond = |level: usize| self.beyond(level, place[level]);
        let mut outside = (1..self.0.len()).filter(|&at| beyond(at) != 0);
        let level = outside.next().unwrap_or(0);
        // Some kernels tell only the page of a fault, and a halo may reach a few columns aside.
        let slack = if offset.is_multiple_of(PAGE_BYTES) { PAGE } else { HALO_COLUMNS };
        let is_aside = outside.next().is_some() || (level > 0 && beyond(0).abs() >= slack);
        let stride = self.0[level].stride.max(PAGE);
        let steps = (beyond(level).abs() * self.0[level].stride - 1) / stride;
        if is_aside
            || beyond(level) == 0
            || steps
                > if level == 0 {
                    (BLOCK + expected + self.extent(0)) / PAGE
                } else {
                    2 + expected + self.extent(level)
                }
        {
            return None;
        }
        let back = |steps: i64| (offset as i64 - beyond(level).signum() * steps * stride) as u64;
        let samples = std::iter::successors(Some(1), |&at| Some(at + (at + 1) / 2));
        let is_passable = samples.take_while(|&at| at <= steps).all(|at| is_mapped(back(at)));
        is_passable.then_some(Heading { level, backwards: beyond(level) < 0 })
    }

    /// About how many bytes of pages it adds to grow by one index at a level.
    pub fn bytes_per_index(&self, level: usize) -> u64 {
        match level {
            0 => self.rows(),
            _ => self.rows() / self.extent(level) as u64 * (self.columns() + PAGE_BYTES),
        }
    }

    /// The fewest indices by which it can grow at a level. Rows whose pages end in the same column
    /// all need their next page at once.
    pub fn least_growth(&self, level: usize) -> i64 {
        if level == 0 { self.common_alignment().clamp(LEAST_COLUMNS, PAGE) } else { 1 }
    }

    fn common_alignment(&self) -> i64 {
        1 << self.0[1..].iter().fold(BLOCK, |bits, level| bits | level.stride).trailing_zeros()
    }

    /// The indices of a window that starts at the index `from`, and takes about `most_bytes` at most.
    /// It has no more indices than the program has `earned`.
    pub fn window(&self, heading: Heading, from: i64, earned: i64, most_bytes: u64) -> Range<i64> {
        let Heading { level, backwards } = heading;
        let affordable = (most_bytes / self.bytes_per_index(level)) as i64;
        // A sweep that has been through a block goes on by blocks.
        let earned =
            if self.0.len() == 1 && earned >= BLOCK / 4 { earned.max(BLOCK) } else { earned };
        let count = earned.min(affordable).max(self.least_growth(level));
        let unit = if level == 0 { self.common_alignment().min(1 << count.ilog2()) } else { 1 };
        match backwards {
            false => from..(from + count).div_euclid(unit) * unit,
            true => (from - count + unit).div_euclid(unit) * unit..from + 1,
        }
    }

    /// The runs of a window, across all the other levels, in the order of the heading and as far as a
    /// view has them. If `is_rounded`, they are aligned to about their size: then few compressed frames
    /// are read twice, and wide runs are whole blocks.
    pub fn runs(
        &self,
        heading: Heading,
        window: &Range<i64>,
        is_rounded: bool,
        view: &Range<u64>,
    ) -> Vec<Range<u64>> {
        let level = heading.level;
        let is_rounded = is_rounded && level == 0 && self.0.len() > 1;
        let align =
            if is_rounded { 1 << len(window).clamp(PAGE, BLOCK).ilog2() } else { PAGE_BYTES };
        let range_at = |at: usize| if at == level { window } else { &self.0[at].range }.clone();
        let mut starts = vec![0];
        for (at, it) in self.0.iter().enumerate().skip(1).rev() {
            let rows = |start: i64| range_at(at).map(move |index| start + index * it.stride);
            starts = starts.into_iter().flat_map(rows).collect();
        }
        starts.sort_unstable();
        let (columns, mut runs) = (range_at(0), Vec::<Range<u64>>::new());
        for start in starts {
            let [from, to] = [columns.start, columns.end].map(|at| (start + at).max(0) as u64);
            let run =
                (from - from % align).max(view.start)..to.next_multiple_of(align).min(view.end);
            match runs.last_mut() {
                _ if run.is_empty() || to <= view.start || from >= view.end => {}
                Some(last) if last.end >= run.start => last.end = run.end,
                _ => runs.push(run),
            }
        }
        if heading.backwards {
            runs.reverse();
        }
        runs
    }

    /// Takes in a fault's place and a window, except for rows that lie outside the view.
    pub fn grow(&mut self, place: &Place, level: usize, window: &Range<i64>, view: &Range<u64>) {
        let top = self.0.len() - 1;
        let in_view = self.locate(view.start)[top]..self.locate(view.end - 1)[top] + 1;
        let clipped = window.start.max(in_view.start)..window.end.min(in_view.end);
        let window = if level == top { &clipped } else { window };
        for (at, more) in [(level, window.clone()), (0, place[0]..place[0] + 1)] {
            let range = &mut self.0[at].range;
            *range = range.start.min(more.start)..range.end.max(more.end);
        }
    }

    /// Makes one level of two, where the inner has grown to fill the outer's stride.
    pub fn join_levels(&mut self) -> bool {
        let fills = |pair: &[Level]| {
            let gap = pair[1].stride - len(&pair[0].range) * pair[0].stride;
            gap < LEAST_COLUMNS && pair[1].stride % pair[0].stride == 0
        };
        let Some(at) = self.0.windows(2).position(fills) else { return false };
        let (outer, inner) = (self.0.remove(at + 1), &mut self.0[at]);
        let ratio = outer.stride / inner.stride;
        inner.range.start += outer.range.start * ratio;
        inner.range.end += (outer.range.end - 1) * ratio;
        self.join_levels();
        true
    }
}
