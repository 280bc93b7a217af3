//! One scan's eviction queues, and the cost of evicting each of its blocks.

use std::cmp::Reverse;
use std::collections::{BTreeSet, btree_set};
use std::ops::Range;
use std::time::Duration;

use crate::block::EntryId;
use crate::predictor::ReusePredictor;

const MAX_PAUSE_TICKS: u64 = 16;

/// What evicting a block would cost. The least goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum EvictionCost {
    /// Overwritten, or its scan has been removed.
    Dead,
    /// Kept for a peer, until this time.
    Remote(Duration),
    /// No further use is expected. It was last used at this time.
    Cold(Duration),
    /// Read often, but beyond the share that is kept for such blocks.
    Frequent,
    /// Wanted after this long, but a nearer tier than its holder's flash has a copy.
    Copied(Reverse<Duration>),
    /// Wanted after this long.
    Expected(Reverse<Duration>),
    /// Wanted within this pass, or in the share that is kept for small reads.
    Imminent,
}

pub(crate) struct Scan {
    /// Equal for transactions that declare the same thing.
    pub identity: u64,
    pub predictor: ReusePredictor,
    /// After losing a block that it expected to use, it is offered no spare memory until this tick.
    full_until: u64,
    /// Doubles with each such loss in a transaction.
    pause_ticks: u64,
    /// By tick: those with no copy elsewhere, then those with one.
    idle: [BTreeSet<(u64, EntryId)>; 2],
}

impl Scan {
    pub fn new(identity: u64, predictor: ReusePredictor) -> Self {
        Self { identity, predictor, full_until: 0, pause_ticks: 0, idle: Default::default() }
    }

    pub fn open(&mut self, now: Duration, sweeps: u32) {
        self.predictor.open(now, sweeps);
        (self.full_until, self.pause_ticks) = (0, 0);
    }

    pub fn handle_overflow(&mut self) {
        if !self.is_full() {
            self.full_until = self.predictor.clock() + self.pause_ticks + 1;
            self.pause_ticks = (2 * self.pause_ticks + 1).min(MAX_PAUSE_TICKS);
        }
    }

    pub fn is_full(&self) -> bool {
        self.predictor.clock() < self.full_until
    }

    pub fn idle_set(&mut self, copied: bool) -> &mut BTreeSet<(u64, EntryId)> {
        &mut self.idle[usize::from(copied)]
    }

    pub fn into_idle(self) -> impl Iterator<Item = EntryId> {
        self.idle.into_iter().flatten().map(|(_, id)| id)
    }

    /// Its idle blocks that are not expected to be used, or that have a copy.
    pub fn cheap(&self, now: Duration) -> impl Iterator<Item = EntryId> {
        let expected = self.predictor.expected(now);
        let kinds =
            [(true, 0..u64::MAX), (false, 0..expected.start), (false, expected.end..u64::MAX)];
        kinds.into_iter().flat_map(|(copied, ticks)| self.passed(copied, ticks)).map(|&(_, id)| id)
    }

    /// Its idle blocks that are not expected to be used, in a few sequences by age.
    pub fn cold(
        &self,
        now: Duration,
    ) -> impl Iterator<Item = impl DoubleEndedIterator<Item = EntryId> + Clone> {
        let expected = self.predictor.expected(now);
        [0..expected.start, expected.end..u64::MAX].into_iter().flat_map(|ticks| {
            [true, false].map(|copied| self.passed(copied, ticks.clone()).map(|&(_, id)| id))
        })
    }

    /// Its least valuable idle block.
    pub fn victim(&self, now: Duration) -> Option<(EvictionCost, EntryId)> {
        let expected = self.predictor.expected(now);
        let cold = || {
            let (_, id) = [0..expected.start, expected.end..u64::MAX]
                .into_iter()
                .flat_map(|ticks| {
                    [true, false].map(|copied| self.passed(copied, ticks.clone()).next())
                })
                .flatten()
                .min()?;
            Some((EvictionCost::Cold(self.predictor.visited_at()), *id))
        };
        let furthest = |copied: bool, cost: fn(Reverse<Duration>) -> EvictionCost| {
            let &(tick, id) = self.passed(copied, expected.clone()).next_back()?;
            Some((cost(Reverse(self.predictor.wait_for(tick))), id))
        };
        let trailing = || {
            let (_, id) = self.idle.iter().filter_map(BTreeSet::last).max()?;
            Some((EvictionCost::Imminent, *id))
        };
        cold()
            .or_else(|| furthest(true, EvictionCost::Copied))
            .or_else(|| furthest(false, EvictionCost::Expected))
            .or_else(trailing)
    }

    /// The idle blocks of these ticks that every stream has passed.
    fn passed(&self, copied: bool, ticks: Range<u64>) -> btree_set::Range<'_, (u64, EntryId)> {
        let end = ticks.end.min(self.predictor.trailing_from());
        self.idle[usize::from(copied)]
            .range((ticks.start.min(end), EntryId::FIRST)..(end, EntryId::FIRST))
    }
}
