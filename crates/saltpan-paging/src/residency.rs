//! Which pages of one view are held, and in which order they go.
//!
//! Pages come and go in *page sets*: one whole block, or pieces of any blocks that fit in one call.
//! Mapped pages give no faults, so their use cannot be seen, and they go first in, first out. What
//! can be seen is a *refault*: a fault on a page that was evicted. The bytes evicted since then say
//! how much more the view would have had to keep, as in Linux's detection of working sets.

use std::collections::BTreeMap;
use std::ops::Range;

use rangemap::RangeMap;
use saltpan_proto::BLOCK_BYTES;

/// Numbers a connection's page sets. Later ones are higher.
pub type PageSetId = u64;

/// Whole pages, in order. Each run lies within one block.
pub type Runs = Vec<Range<u64>>;

/// How many evicted runs are remembered, in each of two generations.
const MOST_GHOSTS: usize = 1 << 15;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum State {
    /// Read ahead at this tick, and not shown to the program.
    Guess(u64),
    /// A thread is in it.
    Current,
    /// At this place in the queue for eviction.
    Passed(u64),
}

pub(crate) struct PageSet {
    pub runs: Runs,
    pub is_block: bool,
    pub state: State,
    /// For a probe that has not been shown: the bytes that it stands for.
    pub probe_bytes: Option<u64>,
    /// The memory that it is charged for.
    pub bytes: u64,
}

impl PageSet {
    pub fn piece_bytes(&self) -> u64 {
        if self.is_block { 0 } else { self.bytes }
    }
}

/// Bytes of all page sets, and of those that are pieces.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Distance {
    pub bytes: i64,
    pub piece_bytes: i64,
}

#[derive(Default)]
pub(crate) struct Residency {
    page_sets: BTreeMap<PageSetId, PageSet>,
    /// By the start of each run: its end, and its page set.
    index: BTreeMap<u64, (u64, PageSetId)>,
    pub guesses: BTreeMap<PageSetId, u64>,
    pub queue: BTreeMap<u64, PageSetId>,
    /// The memory of the page sets in each state.
    pub guess_bytes: u64,
    pub current_bytes: u64,
    pub passed_bytes: u64,
    /// How many of the page sets are whole blocks.
    pub blocks: u64,
    passed_piece_bytes: u64,
    evicted: Distance,
    /// For evicted pages: what had been evicted before, less what was held. The newer generation is first.
    ghosts: [RangeMap<u64, Distance>; 2],
}

impl Residency {
    pub fn bytes(&self) -> u64 {
        self.guess_bytes + self.current_bytes + self.passed_bytes
    }

    pub fn runs(&self) -> u64 {
        self.index.len() as u64
    }

    pub fn get(&self, id: PageSetId) -> Option<&PageSet> {
        self.page_sets.get(&id)
    }

    pub fn take_probe(&mut self, id: PageSetId) -> Option<u64> {
        self.page_sets.get_mut(&id)?.probe_bytes.take()
    }

    /// The held runs that have any of some offsets, last first.
    pub fn overlapping(
        &self,
        offsets: Range<u64>,
    ) -> impl Iterator<Item = (Range<u64>, PageSetId)> {
        let earlier = self.index.range(..offsets.end).rev().map(|(&at, &(end, id))| (at..end, id));
        earlier.take_while(move |(run, _)| run.end > offsets.start)
    }

    /// The offsets around some that are not held, out to the nearest run on each side.
    pub fn gap_around(&self, offsets: &Range<u64>, end: u64) -> Range<u64> {
        let before = self.index.range(..offsets.start).next_back().map(|(_, &(end, _))| end);
        let after = self.index.range(offsets.end..).next().map(|(&start, _)| start);
        before.unwrap_or(0)..after.unwrap_or(end)
    }

    /// Whether the program has been given the page at an offset, though it may still be on its way.
    pub fn is_given(&self, offset: u64) -> bool {
        let mut found = self.overlapping(offset..offset.saturating_add(1));
        found.next().is_some_and(|(_, id)| !self.guesses.contains_key(&id))
    }

    /// The parts of some offsets that are not held, cut at the ends of blocks.
    pub fn missing(&self, offsets: Range<u64>) -> Runs {
        let (mut gaps, mut end) = (Vec::new(), offsets.end);
        let held = self.overlapping(offsets.clone()).map(|(run, _)| run);
        for run in held.chain(std::iter::once(offsets.start..offsets.start)) {
            while run.end < end {
                gaps.push(run.end.max((end - 1) / BLOCK_BYTES * BLOCK_BYTES)..end);
                end = gaps[gaps.len() - 1].start;
            }
            end = end.min(run.start);
        }
        gaps.reverse();
        gaps
    }

    pub fn insert(&mut self, id: PageSetId, page_set: PageSet) {
        self.index.extend(page_set.runs.iter().map(|run| (run.start, (run.end, id))));
        self.enlist(id, page_set);
    }

    pub fn set_state(&mut self, id: PageSetId, state: State) {
        if let Some(page_set) = self.delist(id) {
            self.enlist(id, PageSet { state, ..page_set });
        }
    }

    pub fn remove(&mut self, id: PageSetId) -> Option<PageSet> {
        let page_set = self.delist(id)?;
        page_set.runs.iter().for_each(|run| _ = self.index.remove(&run.start));
        Some(page_set)
    }

    /// Removes a page set, and remembers its pages if the program may have used them.
    pub fn evict(&mut self, id: PageSetId) {
        let ghost = Distance {
            bytes: self.evicted.bytes - self.passed_bytes as i64,
            piece_bytes: self.evicted.piece_bytes - self.passed_piece_bytes as i64,
        };
        let was_shown =
            |it: &PageSet| !matches!(it.state, State::Guess(_)) && it.probe_bytes.is_none();
        if let Some(page_set) = self.remove(id).filter(was_shown) {
            if self.ghosts[0].len() > MOST_GHOSTS {
                self.ghosts[1] = std::mem::take(&mut self.ghosts[0]);
            }
            page_set.runs.iter().for_each(|run| self.ghosts[0].insert(run.clone(), ghost));
            self.evicted.bytes += page_set.bytes as i64;
            self.evicted.piece_bytes += page_set.piece_bytes() as i64;
        }
    }

    /// For an evicted page: how long the queue would have had to be to keep it.
    pub fn refault_distance(&self, offset: u64) -> Option<Distance> {
        let (ghost, now) =
            (self.ghosts.iter().find_map(|ghosts| ghosts.get(&offset))?, self.evicted);
        Some(Distance {
            bytes: now.bytes - ghost.bytes,
            piece_bytes: now.piece_bytes - ghost.piece_bytes,
        })
    }

    fn enlist(&mut self, id: PageSetId, page_set: PageSet) {
        *self.bytes_in(page_set.state) += page_set.bytes;
        self.blocks += u64::from(page_set.is_block);
        match page_set.state {
            State::Guess(tick) => drop(self.guesses.insert(id, tick)),
            State::Passed(place) => {
                self.queue.insert(place, id);
                self.passed_piece_bytes += page_set.piece_bytes();
            }
            State::Current => {}
        }
        self.page_sets.insert(id, page_set);
    }

    fn delist(&mut self, id: PageSetId) -> Option<PageSet> {
        let page_set = self.page_sets.remove(&id)?;
        *self.bytes_in(page_set.state) -= page_set.bytes;
        self.blocks -= u64::from(page_set.is_block);
        self.guesses.remove(&id);
        if let State::Passed(place) = page_set.state {
            self.queue.remove(&place);
            self.passed_piece_bytes -= page_set.piece_bytes();
        }
        Some(page_set)
    }

    fn bytes_in(&mut self, state: State) -> &mut u64 {
        match state {
            State::Guess(_) => &mut self.guess_bytes,
            State::Current => &mut self.current_bytes,
            State::Passed(_) => &mut self.passed_bytes,
        }
    }
}
