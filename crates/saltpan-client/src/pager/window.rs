//! One view's window: which of its blocks should be held, mapped and let go.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;
use std::sync::mpsc::SyncSender;
use std::time::{Duration, Instant};

use super::frames::Frames;
use super::streams::{Reach, Streams};
use super::trail::{Stamp, Trail, TrailLimits};
use crate::view_spec::{RESIDENT_BLOCKS, ViewSpec};
use crate::{Error, Hints, Opened, Result};

/// The most that an end call may find dirty, so that it stays short.
const MAX_DIRTY_BLOCKS: u64 = 512;
/// Evicted blocks that a writer may have on their way to the node. The node's outbox is the buffer
/// that keeps flash busy: a longer queue here only shrinks the cache and lengthens the end call.
const WRITE_BEHIND_BLOCKS: u64 = 4;
/// How long a fault waits for a pool that is unavailable: several elections' worth.
const RETRY_FOR: Duration = Duration::from_secs(30);
const RETRY_EVERY: Duration = Duration::from_millis(100);

/// Blocks that a program wants to stay mapped.
pub(super) struct Pin {
    pub(super) blocks: Range<u64>,
    /// Until they all are.
    pub(super) done: Option<SyncSender<Result<()>>>,
}

pub(super) struct Window {
    pub(super) frames: Frames,
    pub(super) streams: Streams,
    pub(super) pins: BTreeMap<u64, Pin>,
    /// Who waits for the end call's flush.
    pub(super) flushed: Option<SyncSender<Result<()>>>,
    /// Who waits for a checkpoint.
    pub(super) checkpoints: Vec<SyncSender<Result<()>>>,
    pub(super) reach: Reach,
    /// There is room for all of it.
    pub(super) whole: bool,
    /// It is small, and is kept mapped as a matter of course.
    pub(super) resident: bool,
    /// Its transaction has ended.
    pub(super) ended: bool,

    trail: Trail,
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
        Self {
            streams: Streams::new(blocks, hints, now),
            pins: BTreeMap::new(),
            flushed: None,
            checkpoints: Vec::new(),
            reach: Reach { depth: 0, slow: frames.is_at_node(0) },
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

    /// Takes in that the program is at a block, and says whether that was evicted lately.
    pub(super) fn handle_touch(&mut self, block: u64, now: u64) -> bool {
        let frames = &self.frames;
        let evicted = !self.trail.contains(block) && self.trail.handle_fault(block);
        for passed in self.streams.handle_fault(block, now, |block| frames.is_mapped(block)) {
            if self.trail.contains(passed) {
                self.trail.touch(passed, now);
            }
        }
        self.reach.slow = frames.is_at_node(block);
        self.declined = false;
        evicted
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
        let connected = self.frames.range().txn.link.check().is_ok();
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
        self.is_backed_up() || self.retry.is_some_and(|(_, next)| Instant::now() < next)
    }

    fn is_backed_up(&self) -> bool {
        self.frames.is_writable() && self.frames.storing as u64 >= WRITE_BEHIND_BLOCKS
    }

    /// The end call: no more writes, and no more reason to hold memory.
    pub(super) fn freeze(&mut self, flushed: SyncSender<Result<()>>) {
        if self.frames.is_writable() {
            self.frames.revoke_writes();
        }
        (self.flushed, self.ended) = (Some(flushed), true);
        self.streams.reset();
        self.trail.release();
    }

    /// Goes on with a checkpoint, and answers those who wait once it is over.
    pub(super) fn continue_checkpoint(&mut self) {
        if !self.checkpoints.is_empty() && self.frames.checkpoint(WRITE_BEHIND_BLOCKS as usize) {
            let outcome = self.frames.store_failure().cloned().map_or(Ok(()), Err);
            self.checkpoints.drain(..).for_each(|saved| drop(saved.try_send(outcome.clone())));
        }
    }

    pub(super) fn fetch(&mut self, block: u64, ahead: bool, now: u64) -> Result<()> {
        self.frames.fetch(block, ahead).inspect_err(|_| self.declined = true)?;
        self.trail.touch(block, now);
        Ok(())
    }

    pub(super) fn evict(&mut self, blocks: &[u64]) {
        for (&block, used) in blocks.iter().zip(self.frames.evict(blocks)) {
            self.trail.remove(block, used);
        }
    }

    /// Maps what has arrived in front of the streams, up to their tripwires.
    pub(super) fn map_ahead(&mut self) {
        for block in self.streams.before_tripwires(self.reach) {
            self.frames.map(block);
            self.frames.populate();
        }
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
        let write_behind = if self.frames.is_writable() { WRITE_BEHIND_BLOCKS } else { 0 };
        (streams * (reach.depth + 1) + self.trail.length() + write_behind).min(self.blocks)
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
        let link = &self.frames.range().txn.link;
        let stranded = self.frames.store_failure().is_some() || link.check().is_err();
        if self.whole || self.resident || stranded {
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
        let packed = self.frames.range().grid.packed(block);
        match &self.opened {
            Some(opened) => {
                let Range { start, end } = opened.selection.span_of(packed);
                format!("bytes {start}..{end} of array {:?}", opened.array.spec.name)
            }
            None => format!("bytes {}..{} of a temporary", packed.start, packed.end),
        }
    }
}
