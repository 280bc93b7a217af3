//! Predicts when a program will next want a block of a range, for eviction. What to prefetch is
//! decided in `saltpan-paging`.
//!
//! Time is counted in *ticks*: the blocks of the range that were visited so far. A program that
//! repeats a pass in any fixed order wants a block again one period after it last did. That holds
//! also for several threads, and from one transaction to the next.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

/// A visit at most this many ticks after the last is a trailing stream, not a new pass.
const MAX_LAG_TICKS: u64 = 128;
/// The contents of this many blocks are compared from pass to pass. One would not do: a stencil's
/// boundary stays the same while all the rest changes.
const SAMPLES: usize = 32;
/// How many samples it takes to change the verdict.
const MAX_STABILITY: i8 = 3;
const MAX_REGULARITY: i8 = 8;
/// Read-ahead reorders visits by about this much.
const JITTER_TICKS: u64 = 16;
/// A closed range is expected back within twice its usual cycle, and this much more.
const GRACE: Duration = Duration::from_secs(1);

/// Names a *scan*: one range that programs pass over, in one transaction or in several.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ScanId(pub(crate) u64);

/// Whether blocks come from the pool or from the program.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// The program reads them.
    Reading,
    /// The program wrote them, and is expected to read them once, in the same order.
    Writing,
}

/// What a sampled block held at its last visit, and when that was.
#[derive(Clone, Copy, Debug)]
struct Sample {
    block: u64,
    content: u128,
    tick: u64,
}

/// Each return to this block counts as one pass.
#[derive(Clone, Copy, Debug)]
struct ReferenceBlock {
    block: u64,
    tick: u64,
}

/// Learns the period of one scan, and whether it repeats.
#[derive(Clone, Debug)]
pub struct ReusePredictor {
    direction: Direction,
    blocks: u64,
    clock: u64,
    period_ticks: u64,
    /// How far behind the leading stream the last one follows, as a stencil's planes do.
    lag_ticks: u64,
    recent: VecDeque<(u64, u64)>,
    reference: Option<ReferenceBlock>,
    declared_sweeps: u32,
    passes: u32,
    /// It has made more passes than it declared, so further ones are expected.
    repeats_undeclared: bool,
    samples: [Option<Sample>; SAMPLES],
    /// Negative if most sampled blocks had new contents at their next visit.
    stability: i8,
    /// Negative if most sampled blocks were not visited again after about one period.
    regularity: i8,
    /// Blocks visited before this tick have been overwritten since.
    current_from: u64,
    /// It writes what is being read: the blocks of its last pass are wanted until this one reaches them.
    is_in_place: bool,
    opened: (Duration, u64),
    visited_at: Duration,
    closed_at: Option<Duration>,
    /// From one opening to the next.
    cycle: Duration,
}

impl ReusePredictor {
    pub(crate) fn new(direction: Direction, blocks: u64) -> Self {
        Self {
            direction,
            blocks,
            clock: 0,
            period_ticks: blocks,
            lag_ticks: 0,
            recent: VecDeque::new(),
            reference: None,
            declared_sweeps: 1,
            passes: 0,
            repeats_undeclared: false,
            samples: [None; SAMPLES],
            stability: 0,
            regularity: MAX_REGULARITY,
            current_from: 0,
            is_in_place: false,
            opened: (Duration::ZERO, 0),
            visited_at: Duration::ZERO,
            closed_at: None,
            cycle: Duration::ZERO,
        }
    }

    pub(crate) fn open(&mut self, now: Duration, sweeps: u32) {
        if self.closed_at.take().is_some() {
            self.cycle = now.saturating_sub(self.opened.0);
        }
        if self.direction == Direction::Writing {
            (self.current_from, self.is_in_place) = (self.clock, false);
        }
        (self.declared_sweeps, self.passes) = (sweeps, 0);
        (self.opened, self.visited_at) = ((now, self.clock), now);
        self.recent.clear();
    }

    pub(crate) fn write_in_place(&mut self) {
        self.is_in_place = true;
    }

    pub(crate) fn close(&mut self, now: Duration) {
        self.closed_at = Some(now);
        self.cycle = self.cycle.max(now.saturating_sub(self.opened.0));
    }

    /// Notes a visit, and returns the tick at which this pass first reached the block.
    pub(crate) fn visit(&mut self, now: Duration, block: u64, content: u128) -> u64 {
        self.visited_at = now;
        if let Some(&(_, tick)) = self.recent.iter().rev().find(|&&(seen, _)| seen == block) {
            self.lag_ticks = self.lag_ticks.max(self.clock - tick);
            return tick;
        }
        let tick = self.clock;
        self.clock += 1;
        self.recent.push_back((block, tick));
        if self.recent.len() as u64 > MAX_LAG_TICKS.min(self.blocks / 3) {
            self.recent.pop_front();
        }
        self.count_passes(ReferenceBlock { block, tick });
        self.sample(Sample { block, content, tick });
        tick
    }

    fn count_passes(&mut self, here: ReferenceBlock) {
        match self.reference {
            Some(last) if last.block == here.block => {
                self.period_ticks = here.tick - last.tick;
                self.repeats_undeclared |= self.passes == 0 || self.passes >= self.declared_sweeps;
                self.passes = self.passes.saturating_add(1);
            }
            Some(last) if here.tick - last.tick <= self.blocks + self.blocks / 8 => return,
            // The reference block was not revisited within one pass; choose another.
            _ => self.passes = self.passes.saturating_add(1),
        }
        self.reference = Some(here);
    }

    fn sample(&mut self, here: Sample) {
        let stride = self.blocks.div_ceil(SAMPLES as u64).max(1);
        let last = self.samples[(here.block / stride) as usize % SAMPLES].get_or_insert(here);
        if last.block != here.block || last.tick == here.tick {
            return;
        }
        let last = std::mem::replace(last, here);
        // A random order is often on time by chance, so a miss counts for more.
        let error_ticks = (here.tick - last.tick).abs_diff(self.period_ticks);
        let change = if error_ticks <= self.period_ticks / 8 + JITTER_TICKS { 1 } else { -2 };
        self.regularity = (self.regularity + change).clamp(-MAX_REGULARITY, MAX_REGULARITY);
        if self.passes <= 1 && !self.repeats_undeclared {
            return;
        }
        let change = if last.content == here.content { 1 } else { -1 };
        self.stability = (self.stability + change).clamp(-MAX_STABILITY, MAX_STABILITY);
        if let Some(pass_start) = self.reference.filter(|_| self.stability < 0) {
            self.current_from = pass_start.tick;
        }
    }

    /// Whether its order cannot be predicted, and it has not declared that it will repeat.
    pub(crate) fn is_irregular(&self) -> bool {
        self.regularity < 0 && self.direction == Direction::Reading && self.sweeps_left() == 0
    }

    /// Whether a transaction has the range open.
    pub fn is_open(&self) -> bool {
        self.closed_at.is_none()
    }

    /// The size of its range.
    pub(crate) fn blocks(&self) -> u64 {
        self.blocks
    }

    /// How many more passes are declared after this one.
    pub fn sweeps_left(&self) -> u32 {
        self.declared_sweeps.saturating_sub(self.passes.max(1))
    }

    /// Whether the blocks of this pass will be wanted again.
    pub fn repeats(&self) -> bool {
        (self.repeats_undeclared && self.stability >= 0)
            || self.direction == Direction::Writing
            || (self.is_open() && self.sweeps_left() > 0)
    }

    /// Whether a stream follows the leading one, and so reads each block again within the pass.
    pub fn has_trailing_stream(&self) -> bool {
        self.lag_ticks > 0
    }

    /// Whether its blocks have new contents in each pass, as those of a time-stepping model do.
    pub fn is_rewritten(&self) -> bool {
        self.stability < 0
    }

    /// How long a pass takes, at the pace so far.
    pub fn period(&self) -> Duration {
        self.duration_of(self.period_ticks)
    }

    pub(crate) fn clock(&self) -> u64 {
        self.clock
    }

    pub(crate) fn direction(&self) -> Direction {
        self.direction
    }

    /// How many blocks it would like cached.
    pub(crate) fn working_set_blocks(&self, now: Duration) -> u64 {
        if self.expected(now).is_empty() { 0 } else { self.period_ticks.min(self.blocks) }
    }

    /// The ticks whose blocks will be wanted in a later pass.
    pub(crate) fn expected(&self, now: Duration) -> Range<u64> {
        let is_abandoned = |closed| now > closed + 2 * self.cycle + GRACE;
        if self.is_irregular() || self.closed_at.is_some_and(is_abandoned) {
            return 0..0;
        }
        // A block that has not been visited for one and a half periods is no longer expected.
        let overdue = self.clock.saturating_sub(self.period_ticks + self.period_ticks / 2);
        let last_pass = if self.is_in_place && self.is_open() { self.period_ticks } else { 0 };
        let current_from = self.current_from.min(self.clock.saturating_sub(last_pass));
        let start = overdue.max(current_from);
        let end = match self.reference {
            _ if self.repeats() => u64::MAX,
            Some(pass_start) if self.is_open() && self.passes > 0 => pass_start.tick,
            _ => 0,
        };
        start..end.max(start)
    }

    /// The first tick whose block a trailing stream has yet to pass.
    pub(crate) fn trailing_from(&self) -> u64 {
        let has_streams = self.is_open() && !self.is_irregular();
        self.clock.saturating_sub(if has_streams { self.lag_ticks } else { 0 })
    }

    /// How long until the block of an expected tick is wanted.
    pub(crate) fn wait_for(&self, tick: u64) -> Duration {
        self.duration_of((tick + self.period_ticks).saturating_sub(self.clock))
    }

    pub(crate) fn visited_at(&self) -> Duration {
        self.visited_at
    }

    pub(crate) fn duration_of(&self, ticks: u64) -> Duration {
        let (opened_at, opened_tick) = self.opened;
        let elapsed = self.visited_at.saturating_sub(opened_at);
        let share = ticks as f64 / (self.clock - opened_tick).max(1) as f64;
        Duration::try_from_secs_f64(elapsed.as_secs_f64() * share).unwrap_or(Duration::MAX)
    }
}
