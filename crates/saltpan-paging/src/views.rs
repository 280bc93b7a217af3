//! The views of one connection, which share its memory: what they ask for, and what they give up.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use saltpan_proto::local::MAX_RUNS_OF_CALL;
use saltpan_proto::{BLOCK_BYTES, PAGE_BYTES};

use crate::budget::{Budget, Room};
use crate::residency::{Batch, BatchId, Runs, State};
use crate::view::{View, ViewId, ViewKind};

/// What the pager is to do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Get a batch, and keep it from the program.
    Fetch(ViewId, BatchId, Runs),
    /// Let the program have a batch, as soon as it has come.
    Show(ViewId, BatchId),
}

#[derive(Default)]
pub(crate) struct Views {
    pub all: BTreeMap<ViewId, View>,
    pub actions: VecDeque<Action>,
    /// Numbers batches, and places in the queues.
    serial: u64,
}

impl Views {
    pub fn get(&mut self, id: ViewId) -> &mut View {
        self.all.get_mut(&id).expect("the view is open")
    }

    pub fn sum(&self, of: impl Fn(&View) -> u64) -> u64 {
        self.all.values().map(of).sum()
    }

    pub fn are_over(&self, room: Room) -> bool {
        self.sum(|view| view.held.bytes()) > room.bytes
            || self.sum(|view| view.held.runs()) > room.runs
    }

    /// Shows the program all of some runs, and returns the batches that it did not have yet.
    pub fn give(&mut self, id: ViewId, runs: Runs, is_reused: bool) -> Vec<BatchId> {
        let (held, mut given) = (&mut self.get(id).held, Vec::new());
        for run in &runs {
            while let Some((_, batch)) =
                { held.overlapping(run.clone()).find(|(_, it)| held.guesses.contains_key(it)) }
            {
                held.set_state(batch, State::Current);
                given.push(batch);
            }
        }
        given.extend(self.fetch(id, runs, State::Current, is_reused));
        self.actions.extend(given.iter().map(|&batch| Action::Show(id, batch)));
        given
    }

    /// Asks for what is missing of some runs, in their order.
    pub fn fetch(&mut self, id: ViewId, runs: Runs, state: State, is_reused: bool) -> Vec<BatchId> {
        let (view, mut batches) = (&self.all[&id], Vec::<(Runs, u64, bool)>::new());
        let gaps = runs.iter().flat_map(|run| view.held.missing(view.around(run, PAGE_BYTES)));
        // In a view that takes only blocks, several runs may ask for the same one.
        let mut seen = BTreeSet::new();
        for gap in gaps.filter(|gap| view.info.grain_bytes == PAGE_BYTES || seen.insert(gap.start))
        {
            let (bytes, is_block) = (gap.end - gap.start, gap == view.around(&gap, BLOCK_BYTES));
            match batches.last_mut() {
                Some((pieces, sum, false))
                    if !is_block
                        && *sum + bytes <= BLOCK_BYTES
                        && pieces.len() < MAX_RUNS_OF_CALL =>
                {
                    pieces.push(gap);
                    *sum += bytes;
                }
                _ => batches.push((vec![gap], bytes, is_block)),
            }
        }
        let add = |(mut runs, bytes, is_block): (Runs, u64, bool)| {
            runs.sort_unstable_by_key(|run| run.start);
            self.serial += 1;
            self.actions.push_back(Action::Fetch(id, self.serial, runs.clone()));
            let (batch, view) = (self.serial, self.get(id));
            let bytes = if is_block { BLOCK_BYTES } else { bytes.max(view.least_batch_bytes()) };
            view.held.insert(batch, Batch { runs, bytes, is_block, state, is_reused });
            batch
        };
        batches.into_iter().map(add).collect()
    }

    /// Puts batches at the back of their view's queue for eviction.
    pub fn pass(&mut self, id: ViewId, batches: Vec<BatchId>) {
        for batch in batches {
            self.serial += 1;
            let place = State::Passed(self.serial);
            self.get(id).held.set_state(batch, place);
        }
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
            let is_wanted =
                kept + view.reuse_bytes <= most_kept && !(are_too_large && is_large_read(view));
            if is_wanted {
                kept += view.reuse_bytes;
                most = (most + view.reuse_bytes.saturating_sub(view.trail_bytes)).min(keep_bytes);
            }
            view.has_room_for_reuse = is_wanted && most <= room_bytes;
        }
        most
    }

    /// A batch that is of no use, whatever the room: a guess from before a tick, or one that has left
    /// its view's trail.
    pub fn surplus(
        &self,
        guessed_before: u64,
        may_go: impl Fn(ViewId, BatchId) -> bool,
    ) -> Option<(ViewId, BatchId)> {
        self.all.iter().find_map(|(&id, view)| {
            let is_wrong = |&(_, &tick): &(_, &u64)| tick < guessed_before || view.trail_bytes == 0;
            let wrong = view.held.guesses.iter().take_while(is_wrong).map(|(batch, _)| batch);
            let is_too_long = view.held.passed_bytes > view.keep_bytes();
            let mut batches = wrong.chain(view.held.queue.values().take_while(|_| is_too_long));
            batches.find(|&&batch| may_go(id, batch)).map(|&batch| (id, batch))
        })
    }

    /// The batch that has to make room: the one that the program passed first, or else the last guess.
    pub fn victim(
        &mut self,
        may_go: impl Fn(ViewId, BatchId) -> bool,
    ) -> Option<(ViewId, BatchId)> {
        let oldest = |(&id, view): (&ViewId, &View)| {
            let found = view.held.queue.iter().find(|&(_, &batch)| may_go(id, batch));
            found.map(|(&place, &batch)| (place, id, batch))
        };
        while let Some((place, id, batch)) = self.all.iter().filter_map(oldest).min() {
            // What has been fetched twice gets another round, three times in four. So pages that are
            // always in use outlast a sweep, and a loop that is a little too large keeps most of itself.
            let is_lucky = place.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 62 != 0;
            if !(is_lucky && self.all[&id].held.get(batch)?.is_reused) {
                return Some((id, batch));
            }
            self.pass(id, vec![batch]);
        }
        let guesses = self
            .all
            .iter()
            .flat_map(|(&id, view)| view.held.guesses.keys().map(move |&it| (id, it)));
        guesses.rev().find(|&(id, batch)| may_go(id, batch))
    }
}
