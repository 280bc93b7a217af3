//! Finds which of many overlapping spans touch a range.
//!
//! Spans are sorted by the power of two of their length, then by start. In each class, a span that
//! touches a range starts less than one class length before it, so a plain B-tree can find it.

use std::ops::Range;

use crate::directory::index::leaves::{Keyed, Leaves};

/// The class of a span that is not empty: its length is below `2 << class`.
pub(crate) fn size_class(span: &Range<u64>) -> u8 {
    (span.end - span.start).ilog2() as u8
}

/// The lowest start at which a span of `class` can reach `offset`.
pub(crate) fn earliest_start(class: u8, offset: u64) -> u64 {
    offset.saturating_sub(u64::MAX >> (63 - class))
}

pub(crate) fn intersection(a: &Range<u64>, b: &Range<u64>) -> Range<u64> {
    a.start.max(b.start)..a.end.min(b.end)
}

pub(crate) fn hull(a: &Range<u64>, b: &Range<u64>) -> Range<u64> {
    a.start.min(b.start)..a.end.max(b.end)
}

pub(crate) fn length(bytes: &Range<u64>) -> u64 {
    bytes.end.saturating_sub(bytes.start)
}

/// A span's class, start and key, and then its end.
type Entry<K> = ((u8, u64, K), u64);

impl<K: Copy + Ord> Keyed for Entry<K> {
    type Key = (u8, u64, K);

    fn key(&self) -> Self::Key {
        self.0
    }
}

/// Spans that are not empty, each with a key. `K::default()` must be the least key.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct SpanIndex<K: Copy + Ord>(Leaves<Entry<K>>);

impl<K: Copy + Default + Ord> SpanIndex<K> {
    pub fn insert(&mut self, span: &Range<u64>, key: K) {
        self.0.insert(((size_class(span), span.start, key), span.end));
    }

    pub fn remove(&mut self, span: &Range<u64>, key: K) {
        self.0.remove((size_class(span), span.start, key));
    }

    pub fn is_empty(&self) -> bool {
        self.0.len() == 0
    }

    /// The spans that share a byte with `bytes`, in no useful order. Each `None` stands for a step
    /// of the search that found nothing, so that a caller can bound its work.
    pub fn visit(&self, bytes: Range<u64>) -> impl Iterator<Item = Option<(Range<u64>, K)>> + '_ {
        let Range { start, end } = bytes;
        let class_from = |class| self.0.from((class, 0, K::default())).next().map(|(at, _)| at.0);
        let classes = (0..64).scan(0, move |next, _| {
            class_from(*next).filter(|_| start < end).inspect(|class| *next = class + 1)
        });
        classes.flat_map(move |class| {
            let near = self.0.from((class, earliest_start(class, start), K::default()));
            let near = near.take_while(move |(at, _)| (at.0, at.1) < (class, end));
            let found = near.map(move |&((_, span_start, key), span_end)| {
                (span_end > start).then_some((span_start..span_end, key))
            });
            found.chain([None, None])
        })
    }
}
