//! The views of one connection, which share its memory: what they ask for, and what they give up.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use saltpan_proto::local::MAX_RUNS_OF_CALL;
use saltpan_proto::{BLOCK_BYTES, PAGE_BYTES};

use crate::budget::{Budget, Room};
use crate::credit::Credit;
use crate::residency::{PageSet, PageSetId, Runs, State};
use crate::view::{View, ViewId, ViewKind};

/// A node's views keep at least this much between them, so that a loop over a dozen goes by whole blocks.
const LEAST_KEPT_UNSENT_BYTES: u64 = 32 * BLOCK_BYTES;

/// What the pager is to do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Get a page set, and keep it from the program.
    Fetch(ViewId, PageSetId, Runs),
    /// Let the program have a page set, as soon as it has come.
    Show(ViewId, PageSetId),
    /// The program has a whole window to go through before it reaches a page set that was just asked for.
    /// Until then, that may stay compressed.
    Postpone(ViewId, PageSetId),
    /// It is in the next window now.
    Hasten(ViewId, PageSetId),
}

/// On what ground some runs are fetched.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Ground {
    /// They cost no credit.
    Demand,
    /// A window that counts as used once it is shown.
    Trusted,
    /// A window whose pieces count as used as far as their probes are. Blocks have none.
    Probed,
}

pub(crate) struct Views {
    pub credit: Credit,
    pub all: BTreeMap<ViewId, View>,
    pub actions: VecDeque<Action>,
    /// Numbers page sets, and places in the queues.
    serial: u64,
}

impl Views {
    pub fn new(credit: Credit) -> Self {
        Self { credit, all: BTreeMap::new(), actions: VecDeque::new(), serial: 0 }
    }

    pub fn get(&mut self, id: ViewId) -> &mut View {
        self.all.get_mut(&id).expect("the view is open")
    }

    pub fn sum(&self, of: impl Fn(&View) -> u64) -> u64 {
        self.all.values().map(of).sum()
    }

    pub fn are_over(&self, room: Room) -> bool {
        self.sum(|view| view.held.bytes()) > room.bytes
            || self.sum(|view| view.held.runs()) > room.runs
            || self.sum(|view| view.held.blocks) > room.blocks
    }

    /// Shows the program some runs, but for probes, and returns the page sets that it did not have yet.
    pub fn give(&mut self, id: ViewId, runs: Runs, ground: Ground) -> Vec<PageSetId> {
        let (held, mut given) = (&mut self.get(id).held, Vec::new());
        for run in &runs {
            while let Some((_, page_set)) =
                { held.overlapping(run.clone()).find(|(_, it)| held.guesses.contains_key(it)) }
            {
                held.set_state(page_set, State::Current);
                given.push(page_set);
            }
        }
        given.extend(self.fetch(id, runs, State::Current, ground));
        let is_shown =
            |&&it: &&_| self.all[&id].held.get(it).is_some_and(|it| it.probe_bytes.is_none());
        self.actions
            .extend(given.iter().filter(is_shown).map(|&page_set| Action::Show(id, page_set)));
        given
    }

    /// Asks for what is missing of some runs, in their order.
    pub fn fetch(
        &mut self,
        id: ViewId,
        runs: Runs,
        state: State,
        ground: Ground,
    ) -> Vec<PageSetId> {
        let (view, each_bytes) = (&self.all[&id], self.credit.probe_bytes());
        let is_block = |run: &Range<u64>| *run == view.around(run, BLOCK_BYTES);
        let (mut page_sets, mut open) = (Vec::<PageSet>::new(), usize::MAX);
        let mut push = |run: Range<u64>, probe_bytes: Option<u64>| {
            let (bytes, is_block) = (run.end - run.start, is_block(&run));
            let is_piece = !is_block && probe_bytes.is_none();
            let fits = |it: &&mut PageSet| {
                it.bytes + bytes <= BLOCK_BYTES && it.runs.len() < MAX_RUNS_OF_CALL
            };
            if let Some(page_set) = page_sets.get_mut(open).filter(|it| is_piece && fits(it)) {
                page_set.runs.push(run);
                return page_set.bytes += bytes;
            }
            open = if is_piece { page_sets.len() } else { open };
            let bytes = if is_block { BLOCK_BYTES } else { bytes };
            page_sets.push(PageSet { runs: vec![run], bytes, is_block, state, probe_bytes });
        };
        let gaps = runs.iter().flat_map(|run| view.held.missing(view.around(run, PAGE_BYTES)));
        // In a view that takes only blocks, several runs may ask for the same one.
        let mut seen = BTreeSet::new();
        for mut gap in
            gaps.filter(|it| view.info.grain_bytes == PAGE_BYTES || seen.insert(it.start))
        {
            let has_probes = ground == Ground::Probed && !is_block(&gap);
            for page in self.credit.sample(gap.clone(), each_bytes).take_while(|_| has_probes) {
                (gap.start < page).then(|| push(gap.start..page, None));
                gap.start = page + PAGE_BYTES;
                push(page..gap.start, Some(each_bytes));
            }
            (!gap.is_empty()).then(|| push(gap, None));
        }
        let add = |mut page_set: PageSet| {
            self.credit.spend(if ground == Ground::Demand { 0 } else { page_set.bytes });
            self.serial += 1;
            page_set.runs.sort_unstable_by_key(|run| run.start);
            self.actions.push_back(Action::Fetch(id, self.serial, page_set.runs.clone()));
            let (serial, view) = (self.serial, self.get(id));
            page_set.bytes = page_set.bytes.max(view.least_page_set_bytes());
            view.held.insert(serial, page_set);
            serial
        };
        page_sets.into_iter().map(add).collect()
    }

    /// Makes a page set of a block that has come unasked, unless some of it is held.
    pub fn adopt(&mut self, id: ViewId, block: Range<u64>) -> Option<PageSetId> {
        self.serial += 1;
        let (serial, held) = (self.serial, &mut self.get(id).held);
        if held.overlapping(block.clone()).next().is_some() {
            return None;
        }
        let (runs, state) = (vec![block], State::Passed(serial));
        held.insert(
            serial,
            PageSet { runs, is_block: true, state, probe_bytes: None, bytes: BLOCK_BYTES },
        );
        Some(serial)
    }

    /// Puts page sets at the back of their view's queue for eviction. They go by offset, since only bytes
    /// that are stored in order share an entry of the map.
    pub fn pass(&mut self, id: ViewId, mut page_sets: Vec<PageSetId>) {
        page_sets.sort_by_key(|&it| self.all[&id].held.get(it).map(|it| it.runs[0].start));
        for page_set in page_sets {
            self.serial += 1;
            let place = State::Passed(self.serial);
            self.get(id).held.set_state(page_set, place);
        }
    }

    /// Shares out what end calls can send. What small views do not need goes to the larger ones.
    pub fn share_unsent(&mut self, mut left_bytes: u64) {
        let mut writers: Vec<_> = self.all.values_mut().filter(|it| it.awaits_commit()).collect();
        writers.sort_by_key(|view| view.bytes());
        for (views_left, view) in (1..=writers.len() as u64).rev().zip(writers) {
            let bytes = view.bytes().min(left_bytes / views_left);
            view.limit_unsent(bytes);
            left_bytes -= bytes;
        }
    }

    /// Whether so many views keep the least that any does, that their end calls could not send it all.
    pub fn keep_too_much(&self, room: Room) -> bool {
        let kept_bytes = |view: &View| {
            let Range { start, end } = view.info.offsets;
            let bytes = view.held.passed_bytes.min(view.unsent_share_bytes).min(end - start);
            if view.awaits_commit() { bytes } else { 0 }
        };
        self.sum(kept_bytes) > room.unsent_bytes.max(LEAST_KEPT_UNSENT_BYTES / room.programs)
    }

    /// Marks the views that keep all that they come back to, and returns the memory that it would take
    /// for all that should.
    pub fn share(
        &mut self,
        Budget { trail_bytes, keep_bytes, .. }: Budget,
        room_bytes: u64,
    ) -> u64 {
        // What a view needs is only known roughly, so a little too much is still worth trying.
        let most_kept = keep_bytes + keep_bytes / 4;
        // If large views that are read together cannot all be kept, the node makes more of the memory
        // than one of them would: it can keep their blocks compressed.
        let is_large_read = |it: &View| {
            it.info.kind == ViewKind::ReadOnly && it.reuse_bytes > trail_bytes.max(it.trail_bytes)
        };
        let are_too_large =
            self.sum(|it| if is_large_read(it) { it.reuse_bytes } else { 0 }) > most_kept;
        // In this order, a view that is kept is not pushed out by a newer one.
        let (mut most, mut kept) = (self.sum(|view| view.trail_bytes), 0);
        for view in self.all.values_mut() {
            let is_wanted = kept + view.reuse_bytes <= most_kept
                && view.reuse_bytes <= view.unsent_share_bytes
                && !(are_too_large && is_large_read(view));
            if is_wanted {
                kept += view.reuse_bytes;
                most = (most + view.reuse_bytes.saturating_sub(view.trail_bytes)).min(keep_bytes);
            }
            view.has_room_for_reuse = is_wanted && most <= room_bytes;
        }
        most
    }

    /// A page set that is of no use, whatever the room: a guess from before a tick, or one that has left
    /// its view's trail.
    pub fn surplus(
        &self,
        guessed_before: u64,
        may_go: impl Fn(ViewId, PageSetId) -> bool,
    ) -> Option<(ViewId, PageSetId)> {
        self.all.iter().find_map(|(&id, view)| {
            let is_wrong = |&(_, &tick): &(_, &u64)| tick < guessed_before || view.trail_bytes == 0;
            let wrong = view.held.guesses.iter().take_while(is_wrong).map(|(page_set, _)| page_set);
            let is_too_long = view.held.passed_bytes > view.keep_bytes();
            let mut page_sets = wrong.chain(view.held.queue.values().take_while(|_| is_too_long));
            page_sets.find(|&&page_set| may_go(id, page_set)).map(|&page_set| (id, page_set))
        })
    }

    /// The page set of some views that the program passed first, with its place in the queues.
    pub fn oldest(
        &self,
        is_chosen: impl Fn(&View) -> bool,
        may_go: impl Fn(ViewId, PageSetId) -> bool,
    ) -> Option<(u64, (ViewId, PageSetId))> {
        let oldest = |(&id, view): (&ViewId, &View)| {
            let found = view.held.queue.iter().find(|&(_, &page_set)| may_go(id, page_set));
            found.map(|(&place, &page_set)| (place, (id, page_set)))
        };
        self.all.iter().filter(|(_, view)| is_chosen(view)).filter_map(oldest).min()
    }

    /// The page set that has to make room: the one that the program passed first, or else the last guess.
    pub fn victim(
        &mut self,
        may_go: impl Fn(ViewId, PageSetId) -> bool,
    ) -> Option<(ViewId, PageSetId)> {
        while let Some((place, (id, page_set))) = self.oldest(|_| true, &may_go) {
            // Refaults earn credit only in a loop that does not fit. Then what was fetched twice gets
            // another round, three times in four, so that the loop keeps some of itself. Otherwise
            // the order is strict, which gets rid of every page that was fetched in vain.
            let held = &self.all[&id].held;
            let is_reused = held.refault_distance(held.get(page_set)?.runs[0].start).is_some();
            let is_lucky = place.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 62 != 0;
            if !(is_reused && is_lucky && self.credit.is_ample()) {
                return Some((id, page_set));
            }
            self.pass(id, vec![page_set]);
        }
        let guesses = self
            .all
            .iter()
            .flat_map(|(&id, view)| view.held.guesses.keys().map(move |&it| (id, it)));
        guesses.rev().find(|&(id, page_set)| may_go(id, page_set))
    }
}
