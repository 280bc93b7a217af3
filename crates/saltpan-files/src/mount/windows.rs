//! Keeps what was fetched for small requests, in place of the page cache.
//!
//! A scattered read uses little of its window. So a window that has to go leaves the part that was asked
//! for, and a point's series through a long file costs about what the program reads.

use std::collections::{HashMap, VecDeque};
use std::ops::Range;
use std::sync::{Arc, OnceLock, Weak};

use super::file::File;

/// What is fetched for a smaller request, such as libnetcdf's of 8 KiB.
pub(super) const WINDOW_BYTES: u64 = 128 << 10;
/// What a part counts as at least, which bounds their number.
const LEAST_PART_BYTES: u64 = 4 << 10;

/// None if it cannot be read whole. Each request then gets its own bytes, or its own error.
pub(super) type Fetched = Arc<OnceLock<Option<Arc<Vec<u8>>>>>;

/// A file's address, which its entry keeps from being reused, and a window's start.
type Key = (usize, u64);

struct Entry {
    file: Weak<File>,
    fetched: Fetched,
    span: Range<u64>,
    /// From the first byte that was asked for to the last.
    asked: Range<u64>,
}

impl Entry {
    fn bytes(&self) -> u64 {
        (self.span.end - self.span.start).max(LEAST_PART_BYTES)
    }

    /// None if much of it was asked for, as by a program that reads in order.
    fn into_part(self) -> Option<Self> {
        let Self { file, fetched, span, asked } = self;
        let whole =
            fetched.get()?.as_ref().filter(|_| asked.end - asked.start <= WINDOW_BYTES / 2)?;
        let part = &whole[(asked.start - span.start) as usize..(asked.end - span.start) as usize];
        let fetched = Arc::new(OnceLock::from(Some(Arc::new(part.to_vec()))));
        Some(Self { file, fetched, span: asked.clone(), asked })
    }
}

#[derive(Default)]
struct Queue {
    entries: HashMap<Key, Entry>,
    /// The oldest first.
    order: VecDeque<Key>,
    bytes: u64,
}

impl Queue {
    fn push(&mut self, key: Key, entry: Entry) {
        self.bytes += entry.bytes();
        match self.entries.insert(key, entry) {
            Some(old) => self.bytes -= old.bytes(),
            None => self.order.push_back(key),
        }
    }

    fn pop_beyond(&mut self, most_bytes: u64) -> Option<(Key, Entry)> {
        let key = (self.bytes > most_bytes).then(|| self.order.pop_front())??;
        let entry = self.entries.remove(&key)?;
        self.bytes -= entry.bytes();
        Some((key, entry))
    }

    fn prune(&mut self) {
        self.entries.retain(|_, it| it.file.strong_count() > 0);
        if self.entries.len() < self.order.len() {
            self.order.retain(|key| self.entries.contains_key(key));
            self.bytes = self.entries.values().map(Entry::bytes).sum();
        }
    }
}

pub(super) struct Windows {
    whole: Queue,
    /// They get up to half of the room.
    parts: Queue,
    most_bytes: u64,
}

impl Windows {
    pub(super) fn new(most_bytes: u64) -> Self {
        Self { whole: Queue::default(), parts: Queue::default(), most_bytes }
    }

    /// What holds some bytes that lie in the file and in one window, or is to hold them, and its span.
    pub(super) fn having(
        &mut self,
        file: &Arc<File>,
        wanted: &Range<u64>,
    ) -> (Fetched, Range<u64>) {
        let start = wanted.start - wanted.start % WINDOW_BYTES;
        let key = (Arc::as_ptr(file).addr(), start);
        if let Some(Entry { fetched, span, asked, .. }) = self.whole.entries.get_mut(&key) {
            *asked = asked.start.min(wanted.start)..asked.end.max(wanted.end);
            return (Arc::clone(fetched), span.clone());
        }
        if let Some(Entry { fetched, span, .. }) = self.parts.entries.get(&key)
            && span.start <= wanted.start
            && wanted.end <= span.end
        {
            return (Arc::clone(fetched), span.clone());
        }
        let new = (Fetched::default(), start..start + WINDOW_BYTES);
        let (fetched, span) = new.clone();
        self.whole
            .push(key, Entry { file: Arc::downgrade(file), fetched, span, asked: wanted.clone() });
        self.make_room();
        new
    }

    /// Drops what is kept of files that are gone.
    pub(super) fn prune(&mut self) {
        self.whole.prune();
        self.parts.prune();
    }

    fn make_room(&mut self) {
        while let Some((key, window)) = self.whole.pop_beyond(self.most_bytes - self.parts.bytes) {
            if let Some(part) = window.into_part() {
                self.parts.push(key, part);
                while self.parts.pop_beyond(self.most_bytes / 2).is_some() {}
            }
        }
    }
}
