//! Which of a view's pieces should be fetched, and which let go.
//!
//! A piece belongs to a walk's strip, or is *loose*: the answer to a fault that fits no pattern.
//! Strips that their walks have left go first, then loose pieces, and current strips last.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use saltpan_proto::local::{MAX_RUNS_OF_CALL, Reply};
use saltpan_proto::{BLOCK_BYTES, PAGE_BYTES};

use super::backing::Backing;
use super::frames::Frames;
use super::pieces::{Batch, Pieces};
use super::predictor::Predictor;
use super::trail::{Refault, Trail, TrailLimits};
use super::walk::{Step, StripId};
use crate::Result;

/// Loose pieces that are kept before any is known to be used again: the starts of a few streams.
const LOOSE_PIECES: usize = 14;
/// How many evictions back a fault on a loose piece can show that it should have been kept.
const LOOSE_GHOSTS: u64 = 1 << 15;

/// The most that is evicted at once for a thread that has caught up.
const MOST_URGENT_BYTES: u64 = 8 * BLOCK_BYTES;

/// Whether a thread that has just been served may still need a piece.
pub(super) type IsGuarded<'a> = &'a dyn Fn(&Range<u64>) -> bool;

type Run = (Range<u64>, Option<StripId>);

/// How much a view may hold in pieces.
#[derive(Clone, Copy, Default)]
pub(super) struct PieceLimits {
    pub(super) bytes: u64,
    pub(super) count: usize,
    /// Loads that may be under way, and likewise stores.
    pub(super) calls: usize,
    pub(super) crowd: Option<Crowd>,
}

/// More threads than can have whole blocks.
#[derive(Clone, Copy)]
pub(super) struct Crowd {
    pub(super) threads: usize,
    /// What each gets instead.
    pub(super) piece_bytes: u64,
}

pub(super) struct PieceWindow {
    pub(super) pieces: Pieces,
    pub(super) predictor: Predictor,
    pub(super) limits: PieceLimits,
    /// Runs to fetch ahead, the most urgent first.
    queue: VecDeque<(Range<u64>, StripId)>,
    /// A thread has caught up with the queue, so this much of its front is worth more than a current
    /// strip's pieces.
    urgent_bytes: u64,
    /// There was no room for the front of the queue.
    is_full: bool,
    /// The starts of each strip's pieces, oldest first. Some have since left it.
    strips: BTreeMap<StripId, VecDeque<u64>>,
    /// The starts of the loose pieces.
    loose: Trail,
    /// Blocks that have lost pieces, and whose page tables may be empty.
    vacated: BTreeSet<u64>,
}

impl PieceWindow {
    pub(super) fn new(predictor: Predictor) -> Self {
        let ghosts = TrailLimits { moving: 2 * LOOSE_GHOSTS, whole: 0 };
        Self {
            pieces: Pieces::default(),
            predictor,
            limits: PieceLimits::default(),
            queue: VecDeque::new(),
            urgent_bytes: 0,
            is_full: false,
            strips: BTreeMap::new(),
            loose: Trail::new(u64::MAX, ghosts, false),
            vacated: BTreeSet::new(),
        }
    }

    /// The memory that its loose pieces could use.
    pub(super) fn loose_bytes(&self) -> u64 {
        let count = (2 * self.loose.len()).min(self.loose_worth_keeping()) as u64;
        count * self.pieces.bytes() / self.pieces.len().max(1) as u64
    }

    fn loose_worth_keeping(&self) -> usize {
        match self.loose.length() {
            0 => 0,
            length => {
                length as usize
                    + LOOSE_PIECES
                    + self.limits.crowd.map_or(0, |crowd| 2 * crowd.threads)
            }
        }
    }

    /// Takes in a fault that fits no pattern, and says whether its page was evicted lately.
    pub(super) fn handle_loose_fault(&mut self, page: u64) -> bool {
        self.loose.handle_fault(page) != Refault::No
    }

    /// Whether a page that a walk has asked for is being fetched, or soon will be.
    pub(super) fn is_on_its_way(&self, offset: u64) -> bool {
        self.pieces.holds(offset) || !(self.queue.is_empty() || self.is_full)
    }

    /// Whether new pieces must wait for stores to catch up.
    pub(super) fn is_backed_up(&self) -> bool {
        self.pieces.storing() >= self.limits.calls.max(1)
    }

    /// Takes in what a walk expects to need next.
    pub(super) fn expect(&mut self, strip: StripId, step: &mut Step, on_its_way: bool) {
        std::mem::take(&mut step.kept).into_iter().for_each(|run| self.adopt(run, strip));
        if !on_its_way && !step.ahead.is_empty() {
            let missing = step.ahead.iter().filter(|run| !self.pieces.holds(run.end - 1));
            let bytes: u64 = missing.map(|run| run.end - run.start).sum();
            self.urgent_bytes = bytes.min(self.limits.bytes / 6).min(MOST_URGENT_BYTES);
        }
        step.ahead.drain(..).rev().for_each(|run| self.queue.push_front((run, strip)));
    }

    /// Starts to fetch what a thread waits for, whatever the limits, unless it is still being stored.
    pub(super) fn demand(
        &mut self,
        frames: &mut Frames,
        (run, strip): Run,
        offset: u64,
        now: u64,
    ) -> Result<()> {
        let Some(gap) = self.gaps(frames, run).into_iter().find(|gap| gap.contains(&offset)) else {
            return Ok(());
        };
        // After a failed store, other pages of the run may be gone although this one is not.
        let page = offset - offset % PAGE_BYTES..(offset + 1).next_multiple_of(PAGE_BYTES);
        let gap = if frames.backing.is_stranded() { page } else { gap };
        if self.pieces.is_being_stored(&gap) {
            return Ok(());
        }
        self.load(&frames.backing, &[(gap, strip)], false, now)
    }

    /// Starts to fetch what is queued, as far as there is room.
    pub(super) fn read_ahead(&mut self, frames: &mut Frames, is_guarded: IsGuarded<'_>, now: u64) {
        // All at once: later, the newest pieces would be those that the thread is about to need.
        if self.urgent_bytes > 0 && !self.is_backed_up() {
            let bytes = std::mem::take(&mut self.urgent_bytes);
            let (excess, count) = self.excess((bytes, (bytes / PAGE_BYTES).min(256) as usize));
            self.evict_excess(frames, (excess.min(bytes), count), true, is_guarded);
        }
        while !self.queue.is_empty()
            && self.pieces.loading() < self.limits.calls
            && !self.is_backed_up()
        {
            let mut batch = self.next_batch(frames);
            let size = |batch: &[Run]| batch.iter().map(|(run, _)| run.end - run.start).sum();
            let (bytes, count) = self.excess((size(&batch), batch.len()));
            self.evict_excess(frames, (bytes.min(2 * BLOCK_BYTES), count), false, is_guarded);
            let (mut bytes, whole) = (size(&batch), batch.len());
            while self.excess((bytes, batch.len())) != (0, 0)
                && let Some((run, strip)) = batch.pop()
            {
                bytes -= run.end - run.start;
                self.queue.push_front((run, strip.expect("only strips are fetched ahead")));
            }
            self.is_full = batch.len() < whole;
            if !batch.is_empty() && self.load(&frames.backing, &batch, true, now).is_err() {
                self.queue.clear();
            }
            frames.backing.link().flush();
            if self.is_full || whole == 0 {
                return;
            }
        }
    }

    /// Takes up to a slot's worth of missing runs off the queue.
    fn next_batch(&mut self, frames: &Frames) -> Vec<Run> {
        let (mut batch, mut taken, mut bytes) = (Vec::new(), rangemap::RangeSet::new(), 0);
        while let Some((run, strip)) = self.queue.pop_front() {
            if !self.is_current(strip) {
                continue;
            }
            let gaps = self.gaps(frames, run.clone());
            let gaps: Vec<_> =
                gaps.iter().flat_map(|gap| taken.gaps(gap).collect::<Vec<_>>()).collect();
            bytes += gaps.iter().map(|gap| gap.end - gap.start).sum::<u64>();
            let is_full = bytes > BLOCK_BYTES || batch.len() + gaps.len() > MAX_RUNS_OF_CALL;
            if is_full && batch.is_empty() {
                // It could never be sent. The thread will ask for what it needs of it.
                bytes = 0;
                continue;
            } else if is_full || gaps.iter().any(|gap| self.pieces.is_being_stored(gap)) {
                self.queue.push_front((run, strip));
                break;
            }
            self.adopt(run, strip);
            taken.extend(gaps.iter().cloned());
            batch.extend(gaps.into_iter().map(|gap| (gap, Some(strip))));
        }
        batch
    }

    /// The parts of a run that are in no piece and no held block, cut at the ends of blocks.
    fn gaps(&self, frames: &Frames, run: Range<u64>) -> Vec<Range<u64>> {
        let (mut gaps, mut end) = (Vec::new(), run.end);
        let held =
            self.pieces.overlapping(run.clone()).chain(std::iter::once(run.start..run.start));
        for piece in held {
            while piece.end < end {
                let block = (end - 1) / BLOCK_BYTES;
                let start = piece.end.max(block * BLOCK_BYTES);
                if !frames.holds(block) {
                    gaps.push(start..end);
                }
                end = start;
            }
            end = end.min(piece.start);
        }
        gaps.reverse();
        gaps
    }

    fn load(&mut self, backing: &Backing, runs: &[Run], ahead: bool, now: u64) -> Result<()> {
        self.pieces.load(backing, runs, ahead)?;
        for (run, strip) in runs {
            match strip {
                Some(strip) => self.strips.entry(*strip).or_default().push_back(run.start),
                None => self.loose.touch(run.start, now),
            }
        }
        Ok(())
    }

    /// Makes whatever is held of a run part of a strip. A piece that is larger than the run is from a
    /// time of more room, and is left to be evicted.
    fn adopt(&mut self, run: Range<u64>, strip: StripId) {
        let mut rest = run.clone();
        while let Some(piece) = { self.pieces.overlapping(rest.clone()).next() } {
            let is_larger = piece.end - piece.start > run.end - run.start;
            match if is_larger { Some(strip) } else { self.pieces.reassign(piece.start, strip) } {
                Some(before) if before == strip => {}
                before => {
                    if before.is_none() {
                        self.loose.remove(piece.start, false);
                    }
                    self.strips.entry(strip).or_default().push_back(piece.start);
                }
            }
            if piece.start <= rest.start {
                break;
            }
            rest.end = piece.start;
        }
    }

    pub(super) fn handle_gathered(
        &mut self,
        backing: &Backing,
        batch: &mut Batch,
        reply: Result<Reply>,
    ) -> Result<()> {
        self.pieces.handle_gathered(backing, batch, reply).inspect_err(|_| {
            self.queue.clear();
            let gone = batch.runs.iter().filter(|run| !self.pieces.holds(run.start));
            gone.for_each(|run| self.loose.remove(run.start, false));
        })
    }

    fn is_current(&self, strip: StripId) -> bool {
        self.predictor.walks().iter().any(|walk| walk.strip == strip)
    }

    /// By how many bytes and pieces the limits would be passed, if so many more came.
    fn excess(&self, (bytes, count): (u64, usize)) -> (u64, usize) {
        let bytes = (self.pieces.bytes() + bytes).saturating_sub(self.limits.bytes);
        (bytes, (self.pieces.len() + count).saturating_sub(self.limits.count))
    }

    /// Evicts the loose pieces that are not worth keeping, and what must go to stay within the
    /// limits. Says whether more must go.
    pub(super) fn shed(&mut self, frames: &mut Frames, is_guarded: IsGuarded<'_>) -> bool {
        if self.pieces.len() == 0 {
            self.strips.clear();
        } else if !self.is_backed_up() {
            let surplus = self.loose.len().saturating_sub(self.loose_worth_keeping());
            if surplus > 0 && !frames.backing.is_stranded() {
                let victims = self.oldest_loose(is_guarded).take(surplus).collect();
                self.evict(frames, victims, true);
            }
            let (bytes, count) = self.excess((0, 0));
            // A large excess goes a few slots at a time, so that its stores can keep up.
            let later = bytes.saturating_sub(4 * BLOCK_BYTES);
            self.evict_excess(frames, (bytes - later, count), true, is_guarded);
        }
        self.free_page_tables(frames);
        self.excess((0, 0)) != (0, 0)
    }

    /// Takes from current strips only if `at_any_cost`, and then their newest pieces. A strip that
    /// does not fit is walked round and round, so its oldest pieces are the next to be needed.
    fn evict_excess(
        &mut self,
        frames: &mut Frames,
        mut excess: (u64, usize),
        at_any_cost: bool,
        is_guarded: IsGuarded<'_>,
    ) {
        if excess == (0, 0) {
            return;
        }
        let mut victims = Vec::new();
        let mut take = |piece: Range<u64>| {
            excess = (excess.0.saturating_sub(piece.end - piece.start), excess.1.saturating_sub(1));
            victims.push(piece);
            excess == (0, 0)
        };
        let left: Vec<_> = self.strips.keys().copied().filter(|&id| !self.is_current(id)).collect();
        let mut current: Vec<_> =
            self.predictor.walks().iter().map(|w| (w.active_at, w.strip)).collect();
        current.retain(|_| at_any_cost);
        current.sort_unstable();
        let _ = left.into_iter().any(|strip| self.take_from(strip, false, is_guarded, &mut take))
            || self.oldest_loose(is_guarded).any(&mut take)
            || current.iter().any(|&(_, strip)| self.take_from(strip, true, is_guarded, &mut take));
        self.evict(frames, victims, true);
    }

    /// Offers a strip's pieces to `take` until that has had enough, and says whether it has.
    fn take_from(
        &mut self,
        strip: StripId,
        newest_first: bool,
        is_guarded: IsGuarded<'_>,
        mut take: impl FnMut(Range<u64>) -> bool,
    ) -> bool {
        let Some(mut members) = self.strips.remove(&strip) else { return false };
        let (mut spared, mut enough) = (Vec::new(), false);
        while !enough
            && let Some(start) = if newest_first { members.pop_back() } else { members.pop_front() }
        {
            match self.pieces.member(start, Some(strip)) {
                Some((piece, true)) if !is_guarded(&piece) => enough = take(piece),
                Some(_) => spared.push(start),
                None => {}
            }
        }
        members.extend(spared.into_iter().rev());
        if !members.is_empty() {
            self.strips.insert(strip, members);
        }
        enough
    }

    fn oldest_loose(&self, is_guarded: IsGuarded<'_>) -> impl Iterator<Item = Range<u64>> {
        let pieces = self.loose.oldest_first().filter_map(|(_, at)| self.pieces.member(at, None));
        pieces
            .filter(move |(piece, arrived)| *arrived && !is_guarded(piece))
            .map(|(piece, _)| piece)
    }

    /// Evicts a block's pieces, so that the block can be fetched. Says whether it can be now.
    pub(super) fn vacate(&mut self, frames: &mut Frames, block: u64) -> bool {
        let offsets = frames.backing.block(block);
        let victims = self.pieces.overlapping(offsets.clone()).collect();
        self.evict(frames, victims, false);
        !self.pieces.is_being_stored(&offsets)
    }

    fn evict(&mut self, frames: &mut Frames, victims: Vec<Range<u64>>, may_be_missed: bool) {
        for victim in &victims {
            if self.pieces.member(victim.start, None).is_some() {
                self.loose.remove(victim.start, may_be_missed);
            }
        }
        if frames.most_vacated_blocks().is_some() {
            self.vacated.extend(victims.iter().map(|victim| victim.start / BLOCK_BYTES));
        }
        if !victims.is_empty() {
            self.pieces.evict(&mut frames.backing, victims);
        }
    }

    /// Dropping a piece's pages leaves their page tables behind, which in a large view would add up.
    fn free_page_tables(&mut self, frames: &mut Frames) {
        if frames.most_vacated_blocks().is_some_and(|most| self.vacated.len() > most) {
            let is_empty = |&block: &u64| {
                !frames.holds(block)
                    && self.pieces.overlapping(frames.backing.block(block)).next().is_none()
            };
            let empty = std::mem::take(&mut self.vacated).into_iter().filter(is_empty).collect();
            frames.hide_around(empty, &self.pieces);
        }
    }

    /// Forgets all that was learnt, so that its pieces go.
    pub(super) fn reset(&mut self) {
        self.predictor.reset();
        self.queue.clear();
        self.loose.release();
    }
}
