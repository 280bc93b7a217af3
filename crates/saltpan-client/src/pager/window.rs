//! One view's window: which of its blocks should be held, mapped and let go.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;
use std::sync::mpsc::SyncSender;
use std::time::{Duration, Instant};

use rangemap::RangeSet;
use saltpan_proto::{BLOCK_BYTES, PAGE_BYTES, Size};

use super::frames::Frames;
use super::piece_window::{PieceLimits, PieceWindow};
use super::predictor::{Fetch, Miss, Predictor, Room};
use super::streams::{Reach, Streams};
use super::threads::Threading;
use super::trail::{Refault, Stamp, Trail, TrailLimits};
use super::walk::Step;
use crate::view_spec::{RESIDENT_BLOCKS, ViewSpec};
use crate::{Error, Hints, Opened, Result};

/// The most that an end call may find dirty, so that it stays short.
pub(super) const MAX_DIRTY_BLOCKS: u64 = 512;
/// How long a fault waits for a pool that is unavailable: several elections' worth.
const RETRY_FOR: Duration = Duration::from_secs(30);
const RETRY_EVERY: Duration = Duration::from_millis(100);

/// How near to a mapped block a fault must be to count as the program's going on from there.
const EDGE_BYTES: u64 = 4 * PAGE_BYTES;
/// How many separate runs of blocks that it has had a view remembers.
const MAX_VISITED_RUNS: usize = 1 << 16;

/// So many of either have cost the program seconds.
const SLOW_STRIP_REFAULTS: u64 = 100_000;
const SLOW_LOOSE_FAULTS: u64 = 30_000;

/// Blocks that a program wants to stay mapped.
pub(super) struct Pin {
    pub(super) blocks: Range<u64>,
    /// Until they all are.
    pub(super) done: Option<SyncSender<Result<()>>>,
}

pub(super) struct Window {
    pub(super) frames: Frames,
    pub(super) streams: Streams,
    pub(super) pieces: PieceWindow,
    pub(super) pins: BTreeMap<u64, Pin>,
    /// Who waits for the end call's flush.
    pub(super) flushed: Option<SyncSender<Result<()>>>,
    /// Who waits for a checkpoint.
    pub(super) checkpoints: Vec<SyncSender<Result<()>>>,
    pub(super) reach: Reach,
    /// How many stores it may have under way, and how many surplus blocks it evicts at once.
    pub(super) write_behind: u64,
    pub(super) eviction_batch: u64,
    /// There is room for all of it.
    pub(super) whole: bool,
    /// It is small, and is kept mapped as a matter of course.
    pub(super) resident: bool,
    /// Its transaction has ended.
    pub(super) ended: bool,

    /// Faults that fitted no pattern, and rows that were fetched again since their strip did not fit.
    loose_faults: u64,
    strip_refaults: u64,

    trail: Trail,
    /// The blocks that the program has used, and that were evicted.
    visited: RangeSet<u64>,
    blocks: u64,
    opened: Option<Opened>,
    /// Reading ahead failed, and is not tried again until the program moves.
    declined: bool,
    /// When fetches began to fail, and when to try next.
    retry: Option<(Instant, Instant)>,
}

impl Window {
    pub(super) fn new(frames: Frames, spec: ViewSpec, mut limits: TrailLimits, now: u64) -> Self {
        let blocks = spec.range.grid.blocks();
        let temporary = spec.opened.is_none();
        if spec.writable && !temporary {
            limits.whole = limits.whole.min(MAX_DIRTY_BLOCKS);
            limits.moving = limits.moving.min(MAX_DIRTY_BLOCKS);
        }
        // A small view is fetched at once, so there is nothing to foresee.
        let hints = Hints { random: spec.hints.random || blocks <= RESIDENT_BLOCKS, ..spec.hints };
        let axis_strides = spec.opened.as_ref().map_or(Vec::new(), |opened| {
            let inner = |bytes: &mut u64, &len: &u64| {
                *bytes /= len.max(1);
                Some(*bytes)
            };
            opened.shape.iter().scan(spec.range.grid.len, inner).collect()
        });
        Self {
            pieces: PieceWindow::new(Predictor::new(frames.backing.pages(), axis_strides)),
            loose_faults: 0,
            strip_refaults: 0,
            visited: RangeSet::new(),
            streams: Streams::new(blocks, hints, now),
            pins: BTreeMap::new(),
            flushed: None,
            checkpoints: Vec::new(),
            reach: Reach { depth: 0, slow: frames.is_at_node(0) },
            write_behind: 1,
            eviction_batch: 1,
            whole: false,
            resident: false,
            ended: false,
            trail: Trail::new(blocks, limits, temporary || spec.hints.sweeps > 1),
            frames,
            blocks,
            opened: spec.opened,
            declined: false,
            retry: None,
        }
    }

    /// How many slots it takes, if it is small.
    pub(super) fn small_slots(&self) -> Option<u64> {
        (self.blocks <= RESIDENT_BLOCKS).then_some(self.blocks)
    }

    /// Takes in a fault. Returns what to fetch for it, and whether that was evicted lately.
    pub(super) fn handle_fault(&mut self, thread: u32, offset: u64, now: u64) -> (Fetch, bool) {
        let (block, page) = (offset / BLOCK_BYTES, offset - offset % PAGE_BYTES);
        let walking = self.pieces.predictor.is_walking(thread, offset);
        if self.pieces.pieces.installation_at(offset).is_some() {
            return (
                Fetch::Pieces(None, Step { demand: page..page + PAGE_BYTES, ..Step::default() }),
                false,
            );
        } else if walking && self.frames.holds(block) {
            // No stream may start from here: it would fetch the whole of every row.
            return (Fetch::Block, false);
        }
        let refault = if walking { Refault::No } else { self.look_for_ghost(block) };
        let on_its_way = self.pieces.is_on_its_way(offset);
        let fetch = if self.takes_pieces() && (walking || !self.expects_block(offset, refault)) {
            let miss =
                Miss { thread, offset, on_its_way, revisited: self.visited.contains(&block) };
            let trail_bytes = self.trail.limits().moving * BLOCK_BYTES;
            let PieceLimits { bytes: piece_bytes, crowd, .. } = self.pieces.limits;
            let room = Room {
                piece_bytes,
                trail_bytes,
                crowd_piece_bytes: crowd.map(|crowd| crowd.piece_bytes),
            };
            self.pieces.predictor.handle_miss(miss, room, now)
        } else {
            Fetch::Block
        };
        let piece_refault = match &fetch {
            Fetch::Block if self.pieces.limits.crowd.is_some() && self.takes_pieces() => false,
            Fetch::Block => {
                self.advance_to(block, now);
                false
            }
            Fetch::Pieces(None, step) => {
                self.loose_faults += u64::from(step.demand == (page..page + PAGE_BYTES));
                self.pieces.handle_loose_fault(page)
            }
            Fetch::Pieces(Some(_), step) => {
                self.streams.reset();
                self.strip_refaults += if step.refault { step.ahead.len() as u64 } else { 0 };
                step.refault
            }
        };
        let comes_back = self.pieces.predictor.walks().iter().any(|walk| walk.moves > 0);
        if !self.ended && (comes_back || self.loose_faults > self.blocks.max(256) / 4) {
            self.trail.expect_reuse();
        }
        (fetch, piece_refault || refault != Refault::No)
    }

    /// Queues the rest of the strip that a fault at an offset has asked for, if that is not done yet.
    pub(super) fn expect_rest(&mut self, fetch: &mut Fetch, offset: u64) {
        if let Fetch::Pieces(Some(strip), step) = fetch {
            self.pieces.expect(*strip, step, self.pieces.pieces.holds(offset));
        }
    }

    /// Whole blocks are best for a view that can keep them all.
    fn takes_pieces(&self) -> bool {
        !self.whole && !self.resident && self.frames.backing.span.takes_copies()
    }

    /// Whether the program is known to use most of the block at an offset.
    fn expects_block(&self, offset: u64, refault: Refault) -> bool {
        let (block, is_mapped) = (offset / BLOCK_BYTES, |block| self.frames.is_mapped(block));
        if self.pieces.limits.crowd.is_some() {
            return self.frames.holds(block);
        }
        let beside = [offset.saturating_sub(EDGE_BYTES), offset + EDGE_BYTES];
        refault == Refault::Near
            || self.frames.holds(block)
            || beside.iter().any(|offset| is_mapped(offset / BLOCK_BYTES))
            || self.streams.explain(block, is_mapped)
    }

    fn look_for_ghost(&mut self, block: u64) -> Refault {
        if self.trail.contains(block) { Refault::No } else { self.trail.handle_fault(block) }
    }

    /// Takes in that the program has pinned a block, to copy it.
    pub(super) fn handle_touch(&mut self, block: u64, now: u64) {
        self.look_for_ghost(block);
        self.advance_to(block, now);
    }

    fn advance_to(&mut self, block: u64, now: u64) {
        let frames = &self.frames;
        for passed in self.streams.handle_fault(block, now, |block| frames.is_mapped(block)) {
            if self.trail.contains(passed) {
                self.trail.touch(passed, now);
            }
        }
        self.reach.slow = frames.is_at_node(block);
        self.declined = false;
    }

    /// Takes in that a block is held or not after an answer from the node.
    pub(super) fn handle_settled(&mut self, block: u64, now: u64) {
        match (self.frames.holds(block), self.trail.contains(block)) {
            (true, false) => self.trail.touch(block, now),
            (false, true) => self.trail.remove(block, false),
            _ => {}
        }
    }

    /// Gives the next fetch that fails the whole of [`RETRY_FOR`] again.
    pub(super) fn forget_failures(&mut self) {
        self.retry = None;
    }

    /// Takes in a fetch that failed, and returns the error if the block is beyond hope.
    pub(super) fn handle_not_fetched(
        &mut self,
        ahead: bool,
        error: Option<Error>,
    ) -> Option<Error> {
        self.declined = true;
        if ahead {
            return None;
        }
        let now = Instant::now();
        let since = self.retry.map_or(now, |(since, _)| since);
        let connected = self.frames.backing.link().check().is_ok();
        let passing = matches!(error, None | Some(Error::Unavailable(_)));
        if connected && passing && now - since < RETRY_FOR {
            self.retry = Some((since, now + RETRY_EVERY));
            return None;
        }
        self.retry = None;
        error.or_else(|| Some(Error::Unavailable("the node has no memory for it".into())))
    }

    /// Whether fetches are to wait a little: after one that failed, or for stores to catch up.
    pub(super) fn is_backing_off(&self) -> bool {
        self.is_backed_up()
            || self.pieces.is_backed_up()
            || self.retry.is_some_and(|(_, next)| Instant::now() < next)
    }

    fn is_backed_up(&self) -> bool {
        self.frames.is_writable() && self.frames.storing as u64 >= self.write_behind
    }

    /// The end call: no more writes, and no more reason to hold memory.
    pub(super) fn freeze(&mut self, flushed: SyncSender<Result<()>>) {
        if self.frames.is_writable() {
            self.frames.revoke_writes(&self.pieces.pieces);
            self.pieces.pieces.start_checkpoint();
        }
        (self.flushed, self.ended) = (Some(flushed), true);
        self.streams.reset();
        self.pieces.reset();
        self.trail.release();
    }

    /// Starts to send the node all that has changed so far.
    pub(super) fn checkpoint(&mut self, saved: SyncSender<Result<()>>) {
        self.checkpoints.push(saved);
        self.frames.start_checkpoint();
        self.pieces.pieces.start_checkpoint();
    }

    /// Goes on with a checkpoint or an end call, which may have this many stores of blocks under way,
    /// and answers those who wait once it is over.
    pub(super) fn continue_saving(&mut self, most_stores: usize) {
        if self.flushed.is_none() && self.checkpoints.is_empty() {
            return;
        }
        let few = self.write_behind as usize;
        let mut is_over = self.pieces.pieces.checkpoint(&mut self.frames.backing, few);
        is_over &=
            if self.ended { self.frames.flush(most_stores) } else { self.frames.checkpoint(few) };
        if is_over {
            let outcome = self.frames.backing.store_failure().cloned().map_or(Ok(()), Err);
            let waiting = self.checkpoints.drain(..).chain(self.flushed.take());
            waiting.for_each(|saved| drop(saved.try_send(outcome.clone())));
        }
    }

    /// Starts to get a block that is not held, unless pieces of it are still being stored.
    pub(super) fn fetch(&mut self, block: u64, ahead: bool, now: u64) -> Result<()> {
        if self.pieces.vacate(&mut self.frames, block) {
            self.frames.fetch(block, ahead).inspect_err(|_| self.declined = true)?;
            self.trail.touch(block, now);
        }
        Ok(())
    }

    pub(super) fn evict(&mut self, blocks: &[u64]) {
        if self.visited.len() > MAX_VISITED_RUNS {
            self.visited.clear();
        }
        for (&block, used) in blocks.iter().zip(self.frames.evict(blocks, &self.pieces.pieces)) {
            self.trail.remove(block, used);
            if used {
                self.visited.insert(block..block + 1);
            }
        }
    }

    /// Whether an end call will have to wait for what it has changed.
    pub(super) fn commits(&self) -> bool {
        self.frames.is_writable() && self.opened.is_some()
    }

    /// The calls that it has under way.
    pub(super) fn calls(&self) -> usize {
        let pieces = &self.pieces.pieces;
        self.frames.fetching + self.frames.storing + pieces.loading() + pieces.storing()
    }

    /// Why the program is slow, and what to do about it, if it fetches far more than it uses.
    pub(super) fn diagnosis(&self) -> Option<String> {
        let walks = self.pieces.predictor.walks().iter();
        let longest = walks.max_by_key(|walk| walk.rows());
        if let Some(walk) = longest.filter(|_| self.strip_refaults > SLOW_STRIP_REFAULTS) {
            return Some(format!(
                "this program is slow because it walks across {} rows of {}, {} apart, and the {} \
                 that it needs of them at once do not fit in the node's memory; put the last axis \
                 in the innermost loop, take fewer rows at a time, or use a larger node",
                walk.rows(),
                self.name(),
                Size(walk.stride_bytes()),
                Size(walk.rows() * walk.row_bytes().start),
            ));
        }
        (self.loose_faults > SLOW_LOOSE_FAULTS && !self.whole).then(|| {
            format!(
                "this program is slow because it has waited for {} pages of {} one at a time, in no \
                 order that can be foreseen; sort the indices, or use a node that can hold the array",
                self.loose_faults,
                self.name(),
            )
        })
    }

    /// The array, or the temporary, in words.
    pub(super) fn name(&self) -> String {
        let array = |opened: &Opened| format!("array {:?}", opened.array.spec.name);
        self.opened.as_ref().map_or("a temporary".into(), array)
    }

    /// Maps what has arrived in front of the streams, up to their tripwires.
    pub(super) fn map_ahead(&mut self, threading: Threading) {
        // Unmapping takes a lock that mapping needs too, and many threads would wait for it. A large
        // node loses little by lending a view that fits until the program has done with it.
        let is_read = !self.ended && !self.frames.is_writable();
        if threading == Threading::Many && self.eviction_batch > 1 && is_read {
            self.trail.expect_reuse();
        }
        self.frames.map(self.streams.before_tripwires(self.reach));
        self.frames.populate(threading);
    }

    /// The blocks to fetch for the streams that have moved since a tick, each after its distance.
    pub(super) fn missing_ahead(&self, since: u64) -> impl Iterator<Item = (u64, u64)> {
        let paused = self.declined || self.is_backed_up();
        let coming = (!paused).then(|| self.streams.coming(self.reach, since));
        coming.into_iter().flatten().filter(|&(_, block)| !self.frames.holds(block))
    }

    /// How many slots it needs to stream at full speed, if streams were given this reach.
    pub(super) fn flowing_slots(&self, reach: Reach) -> u64 {
        if self.resident {
            return self.blocks;
        }
        let streams = self.streams.len() as u64;
        let write_behind = if self.frames.is_writable() { self.write_behind } else { 0 };
        (streams * (reach.depth + 1) + self.trail.length() + write_behind + self.eviction_batch - 1)
            .min(self.blocks)
    }

    /// How many slots it takes wholly mapped, if it should be.
    pub(super) fn whole_slots(&self) -> Option<u64> {
        self.trail.wants_whole().then_some(self.blocks)
    }

    /// Held blocks that are on their way out.
    pub(super) fn leaving(&self) -> usize {
        self.frames.len() - self.trail.len()
    }

    pub(super) fn is_pinned(&self, block: u64) -> bool {
        self.pins.values().any(|pin| pin.blocks.contains(&block))
    }

    /// The blocks that the trail has no use for, oldest first. When the node is gone or takes no
    /// more stores, what is here is all that there is, and none goes without need.
    pub(super) fn surplus(&self) -> Vec<u64> {
        if self.whole || self.resident || self.frames.backing.is_stranded() {
            return Vec::new();
        }
        let most_ahead = self.streams.len() as u64 * (self.reach.depth + 1);
        if self.eviction_batch > 1
            && (self.trail.len() as u64)
                < most_ahead + self.trail.length() + self.eviction_batch - 1
        {
            return Vec::new();
        }
        let ahead = self.held_ahead(0);
        let surplus = (self.trail.len() - ahead.len()).saturating_sub(self.trail.length() as usize);
        let behind = self.trail.oldest_first().filter(|(_, block)| !ahead.contains(block));
        behind.map(|(_, block)| block).take(surplus).collect()
    }

    /// Up to `count` blocks that pass a test, oldest first, leaving out those ahead of the streams
    /// that have moved since a tick.
    pub(super) fn oldest_behind(
        &self,
        count: usize,
        since: u64,
        may_go: impl Fn(u64) -> bool,
    ) -> Vec<(Stamp, u64)> {
        let ahead = self.held_ahead(since);
        let behind = self.trail.oldest_first().filter(|(_, block)| !ahead.contains(block));
        behind.filter(|&(_, block)| may_go(block)).take(count).collect()
    }

    fn held_ahead(&self, since: u64) -> HashSet<u64> {
        let coming = self.streams.coming(self.reach, since).map(|(_, block)| block);
        coming.filter(|&block| self.trail.contains(block)).collect()
    }

    /// Says which bytes a block has, for an error.
    pub(super) fn describe(&self, block: u64) -> String {
        let packed = self.frames.backing.range.grid.packed(block);
        let in_array = self.opened.as_ref().map(|opened| opened.selection.span_of(packed.clone()));
        let Range { start, end } = in_array.unwrap_or(packed);
        format!("bytes {start}..{end} of {}", self.name())
    }
}
