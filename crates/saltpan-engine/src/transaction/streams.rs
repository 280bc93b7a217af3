//! Which open extent takes a write, so that what is written in order lies in order.
//!
//! Bytes are one entry of the map only while they follow each other in a series. The threads of a
//! program each sweep a part of its range, and their blocks arrive interleaved. In one series that
//! would be an entry for each block, so each thread gets a series of its own, as far as memory allows.

use std::sync::Arc;

use saltpan_proto::BLOCK_BYTES;

use super::open_extent::{ExtentIds, OpenExtent};
use crate::budget::{ByteSemaphore, Reservation};
use crate::config::THREAD_EXTENT_BYTES;

/// A write of at least this many runs, each this short on average, is a strip of many rows.
const STRIP_RUNS: usize = 16;
const STRIP_RUN_BYTES: usize = 16 << 10;
/// A thread's stream goes to another once every stream could have had this many writes since its last.
/// The pager stores a thread's blocks in bursts of up to as many.
const IDLE_ROUNDS: u64 = 128;
/// When the node has no place left, this many writes since its last are enough.
const SCARCE_IDLE_WRITES: u64 = 4 * IDLE_ROUNDS;
/// A thread may borrow this many places, while that leaves a quarter of all for new threads.
const BORROWED_PLACES: u64 = 3;

/// The extents that take some writes, one after another.
#[derive(Default)]
pub(super) struct Stream {
    pub ids: ExtentIds,
    pub open: Option<Arc<OpenExtent>>,
    /// Strips are read back a few pages at a time, so they are not compressed. They are often merged,
    /// which frees whole extents of them.
    pub is_for_strips: bool,
    /// Where its last write ended, and the number of that write.
    end: u64,
    last_write: u64,
    /// For a thread's stream, its place among the few that the node allows.
    permit: Option<Reservation>,
    /// More places, for as long as one extent is filled.
    borrowed: Option<Reservation>,
    has_had_extent: bool,
}

impl Stream {
    /// The most stored bytes in its next extent, if that is less than usual. After its first, a thread
    /// borrows places that are spare, since larger shards cost less for each byte.
    pub fn size_next_extent(&mut self, permits: &ByteSemaphore) -> u64 {
        if self.permit.is_none() {
            return u64::MAX;
        }
        self.borrowed = None;
        let has_spare =
            (permits.reserved_bytes() + BORROWED_PLACES) * 4 <= permits.total_bytes() * 3;
        if std::mem::replace(&mut self.has_had_extent, true) && has_spare {
            self.borrowed = permits.try_reserve(BORROWED_PLACES);
        }
        THREAD_EXTENT_BYTES * (1 + self.borrowed.as_ref().map_or(0, |_| BORROWED_PLACES))
    }

    /// Sends its open extent off.
    pub fn seal(&mut self) {
        self.open.take().inspect(|extent| extent.seal());
    }
}

#[derive(Default)]
pub(super) struct Streams {
    main: Stream,
    strips: Stream,
    pub moved: Stream,
    threads: Vec<Stream>,
    writes: u64,
}

impl Streams {
    /// The stream for some runs. `is_written` says whether the byte at an offset has been.
    pub fn choose(
        &mut self,
        runs: &[(u64, &[u8])],
        is_written: impl FnOnce(u64) -> bool,
        permits: &ByteSemaphore,
    ) -> &mut Stream {
        let bytes: usize = runs.iter().map(|(_, bytes)| bytes.len()).sum();
        let start = runs.first().map_or(0, |&(offset, _)| offset);
        self.writes += 1;
        let own = self.threads.iter().position(|it| it.end == start).or_else(|| {
            let sweeps = bytes as u64 >= BLOCK_BYTES && start > 0 && start != self.main.end;
            (sweeps && is_written(start - 1)).then(|| self.spare(permits))?
        });
        let stream = match own {
            _ if runs.len() >= STRIP_RUNS && bytes <= runs.len() * STRIP_RUN_BYTES => {
                self.strips.is_for_strips = true;
                &mut self.strips
            }
            Some(place) => &mut self.threads[place],
            None => &mut self.main,
        };
        stream.end = runs.last().map_or(0, |(offset, bytes)| offset + bytes.len() as u64);
        stream.last_write = self.writes;
        stream
    }

    /// The stream for runs that are written again. Long ones come in order, and are kept apart from new writes.
    pub fn for_moved(&mut self, runs: &[(u64, &[u8])], permits: &ByteSemaphore) -> &mut Stream {
        if runs.iter().all(|(_, bytes)| bytes.len() > STRIP_RUN_BYTES) {
            return &mut self.moved;
        }
        self.choose(runs, |_| false, permits)
    }

    /// The place of a thread's stream that is idle or new.
    fn spare(&mut self, permits: &ByteSemaphore) -> Option<usize> {
        let idle_after = IDLE_ROUNDS * (self.threads.len() as u64 + 1);
        self.threads.iter().position(|it| it.last_write + idle_after < self.writes).or_else(|| {
            let permit = permits.try_reserve(1).or_else(|| {
                self.give_back_borrowed();
                permits.try_reserve(1)
            });
            let Some(permit) = permit else { return self.longest_idle() };
            self.threads.push(Stream { permit: Some(permit), ..Stream::default() });
            Some(self.threads.len() - 1)
        })
    }

    fn longest_idle(&self) -> Option<usize> {
        let (place, oldest) =
            self.threads.iter().enumerate().min_by_key(|(_, it)| it.last_write)?;
        (oldest.last_write + SCARCE_IDLE_WRITES < self.writes).then_some(place)
    }

    /// Ends the extent of the borrower that has waited longest. Each block that comes out of order leaves
    /// a stream behind, whose places would otherwise be missed by the threads that go on.
    fn give_back_borrowed(&mut self) {
        let borrowers = self.threads.iter_mut().filter(|it| it.borrowed.is_some());
        if let Some(oldest) = borrowers.min_by_key(|it| it.last_write) {
            oldest.seal();
            oldest.borrowed = None;
        }
    }

    /// Sends every open extent off.
    pub fn seal(&mut self) {
        self.threads.drain(..).for_each(|mut stream| stream.seal());
        [&mut self.main, &mut self.strips, &mut self.moved].into_iter().for_each(Stream::seal);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_get_larger_extents_only_out_of_places_that_are_spare() {
        let permits = ByteSemaphore::new(16);
        let thread = || Some(Stream { permit: Some(permits.try_reserve(1)?), ..Stream::default() });
        let places = |threads: &mut [Stream]| {
            Vec::from_iter(
                threads.iter_mut().map(|it| it.size_next_extent(&permits) / THREAD_EXTENT_BYTES),
            )
        };
        let mut threads = Vec::from_iter(std::iter::from_fn(thread).take(4));
        assert_eq!(places(&mut threads), [1; 4]);
        assert_eq!(places(&mut threads), [4, 4, 1, 1]);
        threads.extend(std::iter::from_fn(thread));
        assert_eq!(places(&mut threads), [1; 10]);
        assert_eq!(permits.reserved_bytes(), 10);
    }

    #[test]
    fn borrowing_takes_no_stream_from_later_threads() {
        let (permits, mut streams) = (ByteSemaphore::new(16), Streams::default());
        let block = vec![1; BLOCK_BYTES as usize];
        for thread in 1..=16 {
            let stream = streams.choose(&[(thread << 30, &block)], |_| true, &permits);
            stream.size_next_extent(&permits);
            stream.size_next_extent(&permits);
        }
        assert_eq!(streams.threads.len(), 16);
    }
}
