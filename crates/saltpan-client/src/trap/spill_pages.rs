//! The pages of a spill, which is one private anonymous mapping for life. See journal/one-mapping.md.
//!
//! The pager never replaces that mapping or changes its rights, so the kernel keeps the program's
//! protections. Pages come by `UFFDIO_COPY` or `UFFDIO_MOVE`, and go by being moved to other addresses.
//! So every `MADV_DONTNEED` or `MADV_FREE` that the kernel reports is the program's.
//!
//! The report does not say which of the two it is, and its caller goes on as soon as it has been read.
//! So where pages are installed, the page tables have the last word, once that call is over. Elsewhere
//! a dropped page is noted, and is zeros when it is next installed.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Mutex;

use rangemap::RangeSet;
use rustix::io::{Errno, Result};
use saltpan_proto::PAGE_BYTES;

use super::grace::GracePeriod;
use super::userfault::{Userfault, ZEROS, across_mappings};
use crate::mapping::{self, HUGE_PAGE, Mapping, Rights};
use crate::{background, lock};

const PAGE: usize = PAGE_BYTES as usize;
/// What a page of page tables covers, at the lowest level and the next.
const TABLE_BYTES: [usize; 2] = [2 << 20, 1 << 30];

/// The listener records drops here, and the pager does the rest.
pub(crate) struct SpillPages {
    userfault: &'static Userfault,
    state: Mutex<State>,
}

/// All are addresses.
#[derive(Default)]
struct State {
    /// The program can store to these. A page that is missing among them is zeros.
    installed: RangeSet<usize>,
    /// These were dropped while they were not installed, so the bytes that are kept for them are stale.
    dropped: RangeSet<usize>,
    /// These were dropped while they were installed, by calls that may not have reached them yet.
    in_doubt: RangeSet<usize>,
    /// Likewise, but those calls are over when the period is.
    settling: Option<(RangeSet<usize>, GracePeriod)>,
    /// The library has put another mapping in their place.
    poisoned: RangeSet<usize>,
}

impl State {
    fn is_in_doubt(&self, part: &Range<usize>) -> bool {
        self.in_doubt.overlaps(part) || self.settling.iter().any(|(it, _)| it.overlaps(part))
    }
}

impl SpillPages {
    pub(super) fn new(userfault: &'static Userfault, dropped: RangeSet<usize>) -> Self {
        Self { userfault, state: Mutex::new(State { dropped, ..State::default() }) }
    }

    pub(super) fn handle_drop(&self, part: Range<usize>) {
        let state = &mut *lock(&self.state);
        state.dropped.extend(state.installed.gaps(&part));
        for installed in state.installed.overlapping(&part) {
            state.in_doubt.insert(installed.start.max(part.start)..installed.end.min(part.end));
        }
    }

    /// Whatever is mapped there now would lose its pages to the pager.
    pub(super) fn handle_unmap(&self, part: Range<usize>) {
        if lock(&self.state).poisoned.gaps(&part).next().is_some() {
            background::die(
                "the program has used `munmap`, `mremap` or `MAP_FIXED` on a spilled allocation; \
                 use those only on memory from `mmap`",
            );
        }
    }

    pub(super) fn expect_poison(&self, part: Range<usize>) {
        lock(&self.state).poisoned.insert(part);
    }

    /// The pages that are zeros, whatever the node has for them.
    pub(super) fn dropped(&self) -> RangeSet<usize> {
        let _in_step = self.userfault.pause_events();
        lock(&self.state).dropped.clone()
    }

    /// Shows a copy of some bytes, or zeros, in a part that traps. Dropped pages get zeros in any case.
    pub(super) fn install(&self, part: Range<usize>, bytes: Option<&[u8]>) -> Result<()> {
        across_mappings(part.clone(), |rest| {
            // A drop that is reported from here on takes effect after the copy, or else fails it.
            let _in_step = self.userfault.pause_events();
            let next_dropped = lock(&self.state).dropped.overlapping(&rest).next().cloned();
            let (end, bytes) = match next_dropped {
                Some(dropped) if dropped.start <= rest.start => (dropped.end.min(rest.end), None),
                later => (later.map_or(rest.end, |it| it.start), bytes),
            };
            let source = match bytes {
                Some(bytes) => &bytes[rest.start - part.start..end - part.start],
                None => &ZEROS[..ZEROS.len().min(end - rest.start)],
            };
            let copied = rest.start..rest.start + self.userfault.try_copy(rest.start, source)?;
            if !copied.is_empty() {
                let mut state = lock(&self.state);
                state.dropped.remove(copied.clone());
                state.installed.insert(copied.clone());
            }
            Ok(copied.len())
        })
    }

    /// Likewise for both halves of a huge page, at a third of the cost. Says whether it could get one.
    ///
    /// The page is a new one. A withdrawn page may still be in a pipe or a socket, so none is used again.
    pub(crate) fn install_huge(&self, start: usize, halves: [Option<&[u8]>; 2]) -> Result<bool> {
        let Some(page) = self.userfault.moves.then(Mapping::huge_page).flatten() else {
            return Ok(false);
        };
        let to = mapping::pointer(page.addresses().start).cast();
        // SAFETY: the page is writable, and nobody else's.
        let out = unsafe { std::slice::from_raw_parts_mut(to, HUGE_PAGE) };
        for (out, bytes) in out.chunks_mut(HUGE_PAGE / 2).zip(halves) {
            bytes.inspect(|bytes| out.copy_from_slice(bytes));
        }
        let part = start..start + HUGE_PAGE;
        // A fault or a withdrawal leaves an empty page table, for which the kernel would split the page.
        self.free_tables(part.clone());
        let in_step = self.userfault.pause_events();
        let is_dropped = lock(&self.state).dropped.overlaps(&part);
        let moved = if is_dropped { 0 } else { self.userfault.try_move(start, page.addresses()) };
        lock(&self.state).installed.extend(Some(start..start + moved).filter(|_| moved > 0));
        drop(in_step);
        // SAFETY: as above.
        self.install(start + moved..part.end, Some(&unsafe { page.bytes() }[moved..]))
            .map(|()| true)
    }

    /// Puts zeros in the place of the pages that the program has dropped from an installed part. The
    /// page tables tell which, since the kernel does not report those that a guard has replaced.
    pub(crate) fn refill(&self, part: Range<usize>) -> Result<()> {
        mapping::missing_pages(part).try_for_each(|page| self.fill_if_missing(page).map(drop))
    }

    fn fill_if_missing(&self, page: usize) -> Result<bool> {
        match self.userfault.copy(page, &ZEROS[..PAGE]) {
            Err(Errno::EXIST) => Ok(false),
            copied => copied.map(|()| true),
        }
    }

    /// Whether a call that drops some of an installed part may be under way.
    pub(crate) fn is_in_doubt(&self, part: &Range<usize>) -> bool {
        lock(&self.state).is_in_doubt(part)
    }

    /// Ends the doubts that it can, and says whether any are left.
    pub(crate) fn settle(&self) -> bool {
        let mut state = lock(&self.state);
        if state.settling.is_none() && !state.in_doubt.is_empty() {
            state.settling = Some((std::mem::take(&mut state.in_doubt), GracePeriod::start()));
        }
        state.settling.take_if(|(_, period)| period.is_over());
        state.settling.is_some() || !state.in_doubt.is_empty()
    }

    /// Stops stores to some installed parts for good, so that they can be [withdrawn](Self::withdraw).
    /// It changes nothing, and says so, if any is in doubt.
    pub(crate) fn seal(&self, parts: &[Range<usize>]) -> Result<bool> {
        let write_protect = |is_on| {
            parts.iter().try_for_each(|part| self.userfault.write_protect(part.clone(), is_on))
        };
        write_protect(true)?;
        // No store can follow a drop that is reported from here on, so either kind may leave zeros.
        let in_step = self.userfault.pause_events();
        let mut state = lock(&self.state);
        if parts.iter().any(|part| state.is_in_doubt(part)) {
            drop((state, in_step));
            return write_protect(false).map(|()| false);
        }
        parts.iter().for_each(|part| state.installed.remove(part.clone()));
        Ok(true)
    }

    /// Makes a sealed part trap again, and returns what it had: in order, and readable.
    pub(crate) fn withdraw(&self, part: Range<usize>) -> Result<Vec<Mapping>> {
        match self.move_out(part.clone(), 0) {
            // The kernel moves one mapping at a time, and the program's protections split this one.
            Err(Errno::FAULT) if part.len() > PAGE => {
                let middle = part.start + part.len() / PAGE / 2 * PAGE;
                let mut moved = self.withdraw(part.start..middle)?;
                moved.extend(self.withdraw(middle..part.end)?);
                Ok(moved)
            }
            moved => {
                let moved = moved?;
                // SAFETY: the moved pages are nobody else's.
                unsafe { mapping::make_readable(moved.addresses()) }?;
                mapping::announce_unmapped(part);
                Ok(vec![moved])
            }
        }
    }

    /// Likewise for many small parts, whose bytes it returns end to end. Where the kernel can, they are
    /// moved side by side, which takes one call for each and no turn of the listener.
    pub(crate) fn withdraw_pieces(&self, parts: &[Range<usize>]) -> Result<Vec<u8>> {
        let len = parts.iter().map(Range::len).sum();
        let (row, mut start) = (Mapping::reserve(len)?, 0);
        let is_moved = self.userfault.moves && parts.len() > 2;
        if is_moved {
            self.userfault.register(&row, Rights::ReadWrite, true)?;
        }
        let places = Vec::from_iter(parts.iter().map(|part| {
            let (place, to) = (start, row.addresses().start + start);
            start += part.len();
            place..place + if is_moved { self.userfault.try_move(to, part.clone()) } else { 0 }
        }));
        if is_moved {
            self.userfault.unregister(row.addresses())?;
        }
        let mut bytes = Vec::with_capacity(len);
        for (part, place) in parts.iter().zip(places) {
            let rest = part.start + place.len()..part.end;
            if !place.is_empty() {
                // SAFETY: registering made the row readable, and it is nobody else's.
                bytes.extend_from_slice(&unsafe { row.bytes() }[place.clone()]);
                mapping::announce_unmapped(part.start..rest.start);
            }
            if !rest.is_empty() {
                let next = row.addresses().start + place.end;
                assert!(
                    !is_moved || mapping::is_missing(next),
                    "the kernel counts all that it moves"
                );
                // SAFETY: withdrawn pages are readable, and nobody else's.
                self.withdraw(rest)?
                    .iter()
                    .for_each(|it| bytes.extend_from_slice(unsafe { it.bytes() }));
            }
        }
        Ok(bytes)
    }

    /// Frees the page tables of a gap that has no pages. They move with it, if the two are aligned alike.
    pub(super) fn free_tables(&self, gap: Range<usize>) {
        assert!(!lock(&self.state).installed.overlaps(&gap), "the gap has no pages");
        let [low, high] = TABLE_BYTES;
        let gap = gap.start.next_multiple_of(low)..gap.end - gap.end % low;
        let alignment = if gap.len() >= high { high } else { low };
        if gap.is_empty() {
            return;
        }
        // The room is given back at once. If another thread takes it first, these tables stay for now.
        let room = Mapping::reserve(gap.len() + alignment).map(|room| room.addresses().start);
        let Ok(free_from) = room else { return };
        let hint = free_from + gap.start.wrapping_sub(free_from) % alignment;
        if self.move_out(gap.clone(), hint).is_err() && gap.len() > low {
            let middle = gap.start + gap.len() / low / 2 * low;
            self.free_tables(gap.start..middle);
            self.free_tables(middle..gap.end);
        }
    }

    /// Its missing pages are zeros in the result, which is ordinary memory.
    fn move_out(&self, part: Range<usize>, hint: usize) -> Result<Mapping> {
        // SAFETY: the part is this spill's, and traps afterwards.
        let moved = unsafe { mapping::move_pages(part, hint) }?;
        self.userfault.unregister(moved.addresses()).map(|()| moved)
    }

    /// Copies an installed part that must stay. A load would wait for the pager at a dropped page, and
    /// crash at a guard page.
    pub(crate) fn read_in_place(&self, start: usize, out: &mut [u8]) -> io::Result<()> {
        let (memory, mut done) = (File::open("/proc/thread-self/mem")?, 0);
        while done < out.len() {
            done += match memory.read_at(&mut out[done..], (start + done) as u64) {
                Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Err(_) if self.fill_if_missing(start + done)? => 0,
                read => read?,
            };
        }
        Ok(())
    }
}
