//! Finds the [`Stream`] that a fault continues. A fault that continues none starts a new one.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use saltpan_proto::{BLOCK_BYTES, FRAME_BYTES, PAGE_BYTES};

use crate::nest::{Heading, LEAST_STRIDE, Nest};
use crate::residency::PageSetId;
use crate::stream::Stream;

const MOST_STREAMS: usize = 192;
const STREAMS_OF_THREAD: usize = 24;
const CHEAP_BYTES: u64 = 64 << 10;
const MOST_LEARNT_STRIDES: usize = 4;

/// The strides that are likely in a view: those of its axes, and the last few that were seen.
pub(crate) struct Strides {
    all: Vec<i64>,
    of_axes: usize,
    /// For each stride: how many of them the last stream took.
    extents: BTreeMap<i64, i64>,
}

impl Strides {
    pub fn new(of_axes: &[u64]) -> Self {
        let of_axes = of_axes.iter().map(|&bytes| bytes as i64);
        let all: Vec<_> = of_axes.filter(|&stride| stride >= LEAST_STRIDE).collect();
        Self { of_axes: all.len(), all, extents: BTreeMap::new() }
    }

    pub fn last_extent(&self, stride: i64) -> i64 {
        self.extents.get(&stride).copied().unwrap_or(0)
    }

    pub fn remember_extent(&mut self, stride: i64, extent: i64) {
        if stride == 1 || self.all.contains(&stride) {
            self.extents.insert(stride, extent);
        }
    }

    fn learn(&mut self, stride: i64) {
        if !self.all.contains(&stride) {
            self.all.insert(self.of_axes, stride);
            self.all.truncate(self.of_axes + MOST_LEARNT_STRIDES);
            self.extents.retain(|stride, _| *stride == 1 || self.all.contains(stride));
        }
    }
}

/// The streams of all views. The one that moved last is first.
#[derive(Default)]
pub(crate) struct Predictor(VecDeque<Stream>);

impl Predictor {
    /// Takes out the stream that a fault continues, with the heading that it has from now on.
    pub fn take_continued(
        &mut self,
        (view, thread, offset): (u64, u32, u64),
        strides: &mut Strides,
        is_mapped: impl Fn(u64) -> bool,
    ) -> Option<(Stream, Heading)> {
        let in_view = self.0.iter().enumerate().filter(|(_, stream)| stream.view == view);
        let all: Vec<_> = in_view.collect();
        let own: Vec<_> = all.iter().copied().filter(|(_, it)| it.thread == thread).collect();
        let as_it_is = |&(at, it): &(usize, &Stream)| {
            Some((at, None, it.nest.heading_to(offset, it.expected, &is_mapped)?))
        };
        let with_stride = |at: usize, nest: &Nest, stride: i64| {
            let (nest, level) = nest.with_stride(stride)?;
            let heading = nest.heading_to(offset, 0, &is_mapped).filter(|it| it.level == level)?;
            Some((at, Some(nest), heading))
        };
        // Three faults at equal distances are rows, even in neighbouring pages. So are the starts of
        // three streams.
        let is_third = |second: u64, first: u64| {
            first + offset == 2 * second && offset.abs_diff(second) >= LEAST_STRIDE as u64
        };
        let by_new_stride = |&(at, it): &(usize, &Stream)| {
            let (first, second) = (it.origin, it.last_fault);
            let stride = |from| offset.abs_diff(from) as i64;
            if it.is_young() && it.nest.rows() == 1 && is_third(second, first) {
                return with_stride(at, &Nest::new(&(first..first + 1)), stride(second));
            }
            own.iter().find(|(_, earlier)| is_third(first, earlier.origin))?;
            with_stride(at, &it.nest, stride(first))
        };
        let by_known_stride = |&(at, it): &(usize, &Stream)| {
            strides.all.iter().find_map(|&stride| with_stride(at, &it.nest, stride))
        };
        // Among many streams, some lie a stride apart by chance. That must not cost much.
        let is_small =
            |it: &Stream| !it.is_sweep && it.nest.rows() * it.nest.columns() <= CHEAP_BYTES;
        let may_repeat =
            || (0..).zip(&own).filter(|&(nth, (_, it))| nth < 2 || is_small(it)).map(|(_, it)| it);
        let after_skip =
            |&(at, it): &(usize, &Stream)| Some((at, None, it.heading_after_skip(offset)?));
        let mut has_skipped = false;
        // Threads that take turns at the parts of one loop continue each other's streams.
        let (at, nest, heading) = (own.iter().filter(|(_, it)| !it.is_young()).find_map(as_it_is))
            .or_else(|| {
                all.iter()
                    .filter(|(_, it)| !it.is_young() && it.nest.rows() == 1)
                    .find_map(as_it_is)
            })
            .or_else(|| may_repeat().find_map(by_known_stride))
            .or_else(|| may_repeat().find_map(by_new_stride))
            .or_else(|| all.iter().find_map(as_it_is))
            .or_else(|| own.iter().find_map(after_skip).inspect(|_| has_skipped = true))?;
        let mut stream = self.0.remove(at)?;
        stream.is_sweep = has_skipped || (stream.is_sweep && stream.faults > 1);
        if nest.is_some() || stream.heading != Some(heading) {
            stream.windows.clear();
            stream.heading = None;
        }
        stream.nest = nest.unwrap_or(stream.nest);
        if heading.level > 0 && stream.nest.extent(heading.level) > 1 {
            strides.learn(stream.nest.stride(heading.level));
        }
        (stream.thread, stream.last_fault, stream.faults) = (thread, offset, stream.faults + 1);
        Some((stream, heading))
    }

    /// The stream whose nest has an offset already.
    pub fn passed(&self, view: u64, offset: u64) -> Option<&Stream> {
        let mut grown = self.0.iter().filter(|it| it.view == view && it.heading.is_some());
        grown.find(|stream| stream.nest.contains(&stream.nest.locate(offset)))
    }

    /// Puts a stream first. Returns the page sets of those that have stopped, each list with its view.
    pub fn put(&mut self, stream: Option<Stream>, now: u64) -> Vec<(u64, Vec<PageSetId>)> {
        let mut oldest = stream.and_then(|stream| {
            let thread = stream.thread;
            self.0.push_front(stream);
            let mut own = (0..self.0.len()).filter(|&at| self.0[at].thread == thread);
            self.0.remove(own.nth(STREAMS_OF_THREAD).unwrap_or(MOST_STREAMS))
        });
        let since = self.active(now).last().map_or(now, |stream| stream.moved_at);
        let stopped = self.0.iter_mut().filter(|it| it.moved_at < since).chain(&mut oldest);
        stopped
            .filter(|it| !it.current.is_empty())
            .map(|it| (it.view, std::mem::take(&mut it.current)))
            .collect()
    }

    /// Takes the page sets of the stream that has been still for longest, with their view.
    pub fn take_oldest_current(&mut self) -> Option<(u64, Vec<PageSetId>)> {
        let stream = self.0.iter_mut().rfind(|stream| !stream.current.is_empty())?;
        Some((stream.view, std::mem::take(&mut stream.current)))
    }

    /// Ends a view's streams, and returns their page sets.
    pub fn forget(&mut self, view: u64) -> Vec<PageSetId> {
        let own = self.0.iter_mut().filter(|stream| stream.view == view);
        let current = own.flat_map(|stream| std::mem::take(&mut stream.current)).collect();
        self.0.retain(|stream| stream.view != view);
        current
    }

    /// The streams that have grown lately. The more there are, the longer each waits for its turn.
    pub fn active(&self, now: u64) -> impl Iterator<Item = &Stream> {
        let grown = self.0.iter().filter(|stream| stream.heading.is_some());
        let is_active = move |(nth, it): &(u64, &Stream)| now - it.moved_at <= 16 + 4 * nth;
        (0..).zip(grown).take_while(is_active).map(|(_, stream)| stream)
    }

    /// How many threads are active, with that of one more stream, and in how many views between them.
    pub fn threads_and_views(&self, more: &Stream, now: u64) -> (u64, u64) {
        let pairs: BTreeSet<_> =
            self.active(now).chain([more]).map(|it| (it.thread, it.view)).collect();
        let threads: BTreeSet<_> = pairs.iter().map(|&(thread, _)| thread).collect();
        (threads.len() as u64, pairs.len() as u64)
    }

    /// The most that one thread needs for a full window in each of its views: a block, or a frame of
    /// each row. Smaller windows take more work for each byte. Never zero.
    pub fn most_window_bytes_of_thread(&self) -> u64 {
        let mut bytes = BTreeMap::<u32, BTreeMap<u64, u64>>::new();
        for Stream { thread, view, nest, .. } in &self.0 {
            let full_bytes = BLOCK_BYTES.max(nest.rows() * FRAME_BYTES);
            let most = bytes.entry(*thread).or_default().entry(*view).or_default();
            *most = full_bytes.min(nest.rows() * nest.columns().max(PAGE_BYTES)).max(*most);
        }
        bytes.values().map(|of_views| of_views.values().sum()).max().unwrap_or(1)
    }
}
