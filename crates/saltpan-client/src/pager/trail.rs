//! Decides how many blocks a view keeps behind the program, and which go first. Pure.
//!
//! Mapped blocks give no faults, so nobody sees the program come back to them. What can be seen is
//! a fault on a block that was just evicted. The number of evictions in between says how much
//! longer the trail would have had to be, as in Linux's detection of working sets.

use std::collections::{BTreeMap, HashMap, VecDeque};

/// Loops reach a little way back without anyone meaning them to.
const SHORTEST: u64 = 2;

/// When a block was last known to be used: the connection's tick, then the order within it.
pub(super) type Stamp = (u64, u64);

/// How long a trail may get.
#[derive(Clone, Copy, Debug)]
pub(super) struct TrailLimits {
    /// Behind a moving program.
    pub(super) moving: u64,
    /// If it is to cover the whole view.
    pub(super) whole: u64,
}

/// Whether a fault was on something that was evicted lately.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Refault {
    No,
    /// So lately that the trail has now grown to keep it.
    Near,
    /// Too long ago for that.
    Far,
}

/// The blocks that a view holds, by age. Its loose pieces have a trail of their own.
pub(super) struct Trail {
    blocks: u64,
    limits: TrailLimits,
    length: u64,
    wants_whole: bool,
    by_age: BTreeMap<Stamp, u64>,
    stamps: HashMap<u64, Stamp>,
    touches: u64,
    /// For blocks evicted lately: the number of the eviction, and the trail's length then.
    ghosts: HashMap<u64, (u64, u64)>,
    ghosts_by_age: VecDeque<(u64, u64)>,
    evictions: u64,
}

impl Trail {
    /// `reused` says that the program is known to come back to every block.
    pub(super) fn new(blocks: u64, limits: TrailLimits, reused: bool) -> Self {
        Self {
            blocks,
            limits,
            length: SHORTEST,
            wants_whole: reused && blocks <= limits.whole,
            by_age: BTreeMap::new(),
            stamps: HashMap::new(),
            touches: 0,
            ghosts: HashMap::new(),
            ghosts_by_age: VecDeque::new(),
            evictions: 0,
        }
    }

    /// How many blocks to keep, apart from those that streams are at or coming to.
    pub(super) fn length(&self) -> u64 {
        self.length
    }

    /// Whether the view should stay wholly mapped if there is room.
    pub(super) fn wants_whole(&self) -> bool {
        self.wants_whole
    }

    /// Takes in that the program is likely to come to every block, and more than once.
    pub(super) fn expect_reuse(&mut self) {
        self.wants_whole = self.blocks <= self.limits.whole;
    }

    pub(super) fn limits(&self) -> TrailLimits {
        self.limits
    }

    pub(super) fn handle_fault(&mut self, block: u64) -> Refault {
        self.length = self.length.max(SHORTEST);
        let Some((eviction, length_then)) = self.ghosts.remove(&block) else { return Refault::No };
        let needed = length_then + self.evictions - eviction + 1;
        if 2 * needed > self.blocks && self.blocks <= self.limits.whole {
            self.wants_whole = true;
        } else if needed <= self.limits.moving {
            self.length = self.length.max(needed);
            return Refault::Near;
        }
        Refault::Far
    }

    /// Makes a block the newest, adding it if need be.
    pub(super) fn touch(&mut self, block: u64, now: u64) {
        self.touches += 1;
        if let Some(old) = self.stamps.insert(block, (now, self.touches)) {
            self.by_age.remove(&old);
        }
        self.by_age.insert((now, self.touches), block);
    }

    /// Takes a block out. If the program `used` it, a fault on it will say something.
    pub(super) fn remove(&mut self, block: u64, used: bool) {
        if let Some(stamp) = self.stamps.remove(&block) {
            self.by_age.remove(&stamp);
        }
        if !used {
            return;
        }
        self.evictions += 1;
        self.ghosts.insert(block, (self.evictions, self.length));
        self.ghosts_by_age.push_back((block, self.evictions));
        if self.ghosts_by_age.len() as u64 > self.limits.whole.max(self.limits.moving)
            && let Some((oldest, eviction)) = self.ghosts_by_age.pop_front()
            && self.ghosts.get(&oldest).is_some_and(|ghost| ghost.0 == eviction)
        {
            self.ghosts.remove(&oldest);
        }
    }

    /// Keeps nothing, until the program shows that it is still there.
    pub(super) fn release(&mut self) {
        (self.length, self.wants_whole) = (0, false);
    }

    pub(super) fn contains(&self, block: u64) -> bool {
        self.stamps.contains_key(&block)
    }

    pub(super) fn len(&self) -> usize {
        self.stamps.len()
    }

    pub(super) fn oldest_first(&self) -> impl DoubleEndedIterator<Item = (Stamp, u64)> {
        self.by_age.iter().map(|(&stamp, &block)| (stamp, block))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Plays accesses against a trail, and counts the faults.
    fn play(blocks: u64, accesses: impl Iterator<Item = u64>) -> (Trail, u64) {
        let mut trail = Trail::new(blocks, TrailLimits { moving: 32, whole: 150 }, false);
        let mut faults = 0;
        for block in accesses {
            if !trail.contains(block) {
                faults += 1;
                trail.handle_fault(block);
                trail.touch(block, faults);
            }
            while !trail.wants_whole() && trail.len() as u64 > trail.length() {
                let (_, oldest) = trail.oldest_first().next().unwrap();
                trail.remove(oldest, true);
            }
        }
        (trail, faults)
    }

    #[test]
    fn a_sweep_larger_than_memory_keeps_next_to_nothing() {
        let (trail, _) = play(1000, (0..1000).cycle().take(3000));
        assert_eq!((trail.length(), trail.wants_whole()), (SHORTEST, false));
    }

    #[test]
    fn a_second_sweep_of_a_view_that_fits_keeps_all_of_it() {
        let (_, faults) = play(100, (0..100).cycle().take(1000));
        assert!(faults <= 200, "{faults} faults");
    }

    #[test]
    fn hazard_11_the_trail_grows_to_hold_the_planes_of_a_stencil() {
        let (trail, faults) = play(1000, (4..996).flat_map(|at| [at - 4, at, at + 4]));
        assert!(faults < 1030, "{faults} faults");
        assert!(trail.length() <= 24, "a trail of {}", trail.length());
    }
}
