//! Telling which declared ranges are being read in order, and how far to stage ahead of each.

use std::collections::BTreeMap;
use std::ops::Range;

use parking_lot::Mutex;
use saltpan_proto::{BLOCK_BYTES, TxnId};

/// Forgetting one only makes its window start small again.
const MOST_STREAMS: usize = 4096;
/// The blocks of a view or of a large copy are fetched in no exact order, and cached ones not at all.
const SLACK_BYTES: u64 = 16 * BLOCK_BYTES;
/// A window is at most this many times what has been read, so little is fetched in vain.
const GROWTH: u64 = 4;

pub(crate) struct Streams {
    most_ahead_bytes: u64,
    /// By transaction and range.
    all: Mutex<BTreeMap<(TxnId, usize), Stream>>,
}

#[derive(Default)]
struct Stream {
    end: u64,
    read_bytes: u64,
    staged_until: u64,
}

impl Streams {
    pub fn new(most_ahead_bytes: u64) -> Self {
        Self { most_ahead_bytes, all: Mutex::default() }
    }

    /// Notes a read of some packed offsets in a range of `len`, and gives those to stage now.
    pub fn note(&self, key: (TxnId, usize), read: &Range<u64>, len: u64) -> Option<Range<u64>> {
        let all = &mut *self.all.lock();
        if all.len() >= MOST_STREAMS && !all.contains_key(&key) {
            all.pop_first();
        }
        let stream = all.entry(key).or_default();
        if read.start.abs_diff(stream.end) > SLACK_BYTES {
            *stream = Stream::default();
        }
        stream.end = stream.end.max(read.end);
        stream.read_bytes += read.end - read.start;
        let ahead_bytes = (GROWTH * stream.read_bytes).min(self.most_ahead_bytes);
        let next = stream.end.max(stream.staged_until)..len.min(stream.end + ahead_bytes);
        let is_due = next.end == len || next.end >= next.start + ahead_bytes / 4;
        if stream.read_bytes < 2 * BLOCK_BYTES || next.is_empty() || !is_due {
            return None;
        }
        stream.staged_until = next.end;
        Some(next)
    }
}
