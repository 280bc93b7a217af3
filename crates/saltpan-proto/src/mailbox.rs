//! Small reads through shared memory, with no system call on either side.
//!
//! While a node *watches* a connection's mailbox, the program may post a read there instead of making a
//! [`Call::Read`](crate::local::Call::Read). The node answers only with bytes that it has in memory. So
//! nobody ever depends on the mailbox: after a miss, or if the answer is late, the program makes the call.
//!
//! Both sides can write all of it. The node reads each field once and trusts none, so a program that
//! breaks the rules garbles only its own answers.

use std::ops::Range;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};

use crate::PAGE_BYTES;
use crate::local::{MAX_READ_BYTES, RangeRef};

/// How many threads of a program can have a read posted at once.
const CELLS: usize = 8;
const WORD_BYTES: usize = size_of::<u64>();

/// The states of a cell. The program owns it, except from `TAKEN` until the node has answered.
const FREE: u32 = 0;
const CLAIMED: u32 = 1;
const POSTED: u32 = 2;
const TAKEN: u32 = 3;
const HIT: u32 = 4;
const MISSED: u32 = 5;
/// The program gave up while the node had it, so the node frees it.
const ABANDONED: u32 = 6;

/// All zeros are an empty one that is not watched.
#[repr(C)]
pub struct Mailbox {
    is_watched: AtomicU32,
    /// Together, so that looking through an idle mailbox reads one cache line.
    states: [AtomicU32; CELLS],
    cells: [Cell; CELLS],
}

#[repr(C, align(64))]
struct Cell {
    txn: AtomicU64,
    start: AtomicU64,
    range: AtomicU32,
    len: AtomicU32,
    words: [AtomicU64; MAX_READ_BYTES / WORD_BYTES],
}

impl Mailbox {
    /// The size of the file that holds one.
    pub const BYTES: u64 = (size_of::<Self>() as u64).next_multiple_of(PAGE_BYTES);

    /// Whether a read that is posted now is likely to be seen.
    pub fn is_watched(&self) -> bool {
        self.is_watched.load(Relaxed) != 0
    }

    /// For the node.
    pub fn set_watched(&self, is_watched: bool) {
        self.is_watched.store(is_watched.into(), Relaxed);
    }

    /// For the program: asks for the bytes from the packed offset `start` on that fill `out`, of up to
    /// [`MAX_READ_BYTES`]. `None` if no cell is free.
    pub fn post<'a>(&'a self, at: RangeRef, start: u64, out: &'a mut [u8]) -> Option<Posted<'a>> {
        let mut cells = self.states.iter().zip(&self.cells);
        let (state, cell) = cells.find(|(state, _)| change(state, FREE, CLAIMED))?;
        cell.txn.store(at.txn, Relaxed);
        cell.range.store(at.range, Relaxed);
        cell.start.store(start, Relaxed);
        cell.len.store(out.len().try_into().unwrap_or(u32::MAX), Relaxed);
        state.store(POSTED, Release);
        Some(Posted { state, cell, out })
    }

    /// For the node: answers each posted read once, and says how many there were. `read` fills its part
    /// of the `buffer` and says whether it could.
    pub fn serve(
        &self,
        buffer: &mut [u8; MAX_READ_BYTES],
        mut read: impl FnMut(RangeRef, Range<u64>, &mut [u8]) -> bool,
    ) -> u64 {
        let mut served = 0;
        for (state, cell) in self.states.iter().zip(&self.cells) {
            if !change(state, POSTED, TAKEN) {
                continue;
            }
            let at = RangeRef { txn: cell.txn.load(Relaxed), range: cell.range.load(Relaxed) };
            let (start, len) = (cell.start.load(Relaxed), cell.len.load(Relaxed));
            let is_hit = buffer.get_mut(..len as usize).is_some_and(|out| {
                let packed = start.checked_add(len.into()).map(|end| start..end);
                let is_hit = packed.is_some_and(|packed| read(at, packed, out));
                is_hit.then(|| cell.fill(out)).is_some()
            });
            if !change(state, TAKEN, if is_hit { HIT } else { MISSED }) {
                state.store(FREE, Release);
            }
            served += 1;
        }
        served
    }
}

impl Cell {
    /// The rest of the last word is zeros, since the node's buffer has been used for other users.
    fn fill(&self, bytes: &[u8]) {
        for (word, bytes) in self.words.iter().zip(bytes.chunks(WORD_BYTES)) {
            let mut padded = [0; WORD_BYTES];
            padded[..bytes.len()].copy_from_slice(bytes);
            word.store(u64::from_ne_bytes(padded), Relaxed);
        }
    }
}

/// It looks first, so that a side that only polls leaves the cache line shared.
fn change(state: &AtomicU32, from: u32, to: u32) -> bool {
    state.load(Relaxed) == from && state.compare_exchange(from, to, AcqRel, Relaxed).is_ok()
}

/// A read that has been posted. Dropping this withdraws it, and frees its cell.
pub struct Posted<'a> {
    state: &'a AtomicU32,
    cell: &'a Cell,
    out: &'a mut [u8],
}

impl Posted<'_> {
    /// `None` until the node has answered. Then whether the buffer has been filled.
    pub fn poll(&mut self) -> Option<bool> {
        match self.state.load(Acquire) {
            POSTED | TAKEN => None,
            HIT => {
                for (word, out) in self.cell.words.iter().zip(self.out.chunks_mut(WORD_BYTES)) {
                    out.copy_from_slice(&word.load(Relaxed).to_ne_bytes()[..out.len()]);
                }
                Some(true)
            }
            _ => Some(false),
        }
    }
}

impl Drop for Posted<'_> {
    fn drop(&mut self) {
        let next = |state| Some(if state == TAKEN { ABANDONED } else { FREE });
        let _ = self.state.fetch_update(AcqRel, Acquire, next);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicBool;

    use super::*;

    const AT: RangeRef = RangeRef { txn: 1, range: 2 };

    fn empty() -> Box<Mailbox> {
        let cell = |_| {
            let (txn, start, range, len) = Default::default();
            Cell { txn, start, range, len, words: std::array::from_fn(|_| 0.into()) }
        };
        let (is_watched, states) = Default::default();
        Box::new(Mailbox { is_watched, states, cells: std::array::from_fn(cell) })
    }

    /// Each byte is the low bits of its offset. Every seventh read misses.
    fn read(at: RangeRef, packed: Range<u64>, out: &mut [u8]) -> bool {
        out.iter_mut().zip(packed.clone()).for_each(|(out, offset)| *out = offset as u8);
        at == AT && !packed.start.is_multiple_of(7)
    }

    #[test]
    fn a_thread_gets_only_its_own_answers_although_others_give_theirs_up() {
        let (mailbox, is_done) = (empty(), AtomicBool::new(false));
        let ask = |thread: u64| {
            for start in (thread..40_000).step_by(12) {
                let (mut out, is_patient) = (vec![0; 1 + start as usize % 40], start % 97 == 1);
                let Some(mut posted) = mailbox.post(AT, start, &mut out) else { continue };
                let mut polls = 0..if is_patient { u64::MAX } else { start % 50 };
                let answer = polls.find_map(|_| {
                    is_patient.then(std::thread::yield_now);
                    posted.poll()
                });
                drop(posted);
                assert!(answer.is_none_or(|is_hit| is_hit != start.is_multiple_of(7)));
                assert!(
                    answer != Some(true) || out.iter().zip(start..).all(|(a, b)| *a == b as u8)
                );
            }
        };
        std::thread::scope(|scope| {
            scope.spawn(|| {
                while !is_done.load(Relaxed) {
                    mailbox.serve(&mut [0; MAX_READ_BYTES], read);
                }
            });
            let threads = Vec::from_iter((0..12).map(|thread| scope.spawn(move || ask(thread))));
            let passed = Vec::from_iter(threads.into_iter().map(|it| it.join().is_ok()));
            is_done.store(true, Relaxed);
            assert!(!passed.contains(&false));
        });
        assert!(mailbox.states.iter().all(|state| state.load(Relaxed) == FREE));
    }

    #[test]
    fn a_cell_that_is_given_up_is_not_reused_until_the_node_has_done_with_it() {
        let (mailbox, mut out) = (empty(), [0; 4]);
        let mut posted = mailbox.post(AT, 1, &mut out);
        mailbox.serve(&mut [0; MAX_READ_BYTES], |_, _, _| {
            posted = None;
            assert_eq!(mailbox.states[0].load(Relaxed), ABANDONED);
            true
        });
        assert_eq!(mailbox.states[0].load(Relaxed), FREE);
    }

    #[test]
    fn impossible_reads_miss_and_no_answer_shows_the_rest_of_the_nodes_buffer() {
        let mailbox = empty();
        for (start, len, is_hit) in
            [(1, MAX_READ_BYTES + 1, false), (u64::MAX, 2, false), (1, 3, true)]
        {
            let mut out = vec![0; len];
            let mut posted = mailbox.post(AT, start, &mut out).unwrap();
            assert_eq!(mailbox.serve(&mut [0xff; MAX_READ_BYTES], read), 1);
            assert_eq!(posted.poll(), Some(is_hit));
        }
        assert_eq!(mailbox.cells[0].words[0].load(Relaxed).to_ne_bytes(), [1, 2, 3, 0, 0, 0, 0, 0]);
    }
}
