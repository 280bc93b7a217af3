//! Finding the windows that [take too much flash](crate::rules::bloat), in a small share of the time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use saltpan_proto::directory::{Coding, Rewrite, Task};
use saltpan_proto::{ArrayId, Version};

use super::assignments::{Assignments, Target};
use crate::Directory;
use crate::arrays::{Array, WINDOW_BYTES};
use crate::budget::{ANSWERING, StepBudget};
use crate::rules::bloat::window_count;

/// A look takes about so many steps, and is followed by a pause of ten times as long.
const LOOK_STEPS: u64 = 32 << 10;
const PAUSE_PER_STEP: Duration = Duration::from_nanos(500);
/// Longer than the pause after a look at the costliest window.
const CLAIMED_FOR: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(super) struct Repacking {
    next_window: (ArrayId, u64),
    next_look: Duration,
    queue: VecDeque<(Target, Task)>,
    /// The windows that are being rewritten for this reason.
    out: BTreeSet<Target>,
    /// The arrays that have lately had such windows, each with until when that counts.
    claimed: BTreeMap<ArrayId, Duration>,
}

impl Repacking {
    /// Looks at the next few windows, once those that it has found are handed out.
    pub fn poll(
        &mut self,
        now: Duration,
        directory: &Directory,
        assignments: &Assignments,
        (coding, quiet): (Option<Coding>, Version),
    ) {
        self.out.retain(|&target| assignments.is_out(target));
        self.claimed.retain(|_, &mut until| now < until);
        for &target in &self.out {
            if let Target::Defragment(id, _) = target {
                self.claimed.insert(id, now + CLAIMED_FOR);
            }
        }
        let Some(bloat) = coding.and_then(|it| directory.bloat(it)) else {
            return self.queue.clear();
        };
        if !self.queue.is_empty() || now < self.next_look {
            return;
        }
        let (first, mut steps) = (std::mem::take(&mut self.next_window), 0);
        // Any other array counts as one window, which bounds the search.
        let windows = directory.arrays.all_from(first.0).flat_map(|array| {
            let is_due = bloat.is_cramped(array) && array.pinners().is_empty();
            let from = if array.id == first.0 { first.1 } else { 0 };
            let end = if is_due { window_count(array) } else { from + 1 };
            (from..end).map(move |number| (array, number, is_due))
        });
        for (array, number, is_due) in windows {
            if steps >= LOOK_STEPS {
                self.next_window = (array.id, number);
                break;
            }
            let (target, budget) =
                (Target::Defragment(array.id, number), StepBudget::full(ANSWERING));
            if is_due
                && assignments.is_open(now, target)
                && let Some(bytes) = bloat.window(array, number, quiet, &budget)
            {
                let (array, scratch) = (array.id, array.spec.scratch);
                self.claimed.insert(array, now + CLAIMED_FOR);
                self.queue.push_back((
                    target,
                    Task::Compact { array, bytes, scratch, rewrite: Rewrite::All },
                ));
            }
            steps += 64 + budget.used();
        }
        self.next_look = now + PAUSE_PER_STEP * steps as u32;
    }

    /// Whether other compaction is to leave an array alone. To move one tile would make the rewrite of
    /// its windows void.
    pub fn has_claimed(&self, array: ArrayId) -> bool {
        self.claimed.contains_key(&array)
    }

    pub fn is_idle(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn next(
        &mut self,
        now: Duration,
        directory: &Directory,
        assignments: &Assignments,
    ) -> Option<(Target, Task)> {
        let is_kept = |it: &Array| {
            !it.snapshots.is_empty() || directory.arrays.holds.open_on(it).next().is_some()
        };
        let (target, task) =
            std::iter::from_fn(|| self.queue.pop_front()).find(|&(target, _)| {
                let Target::Defragment(id, _) = target else { return false };
                assignments.is_open(now, target)
                    && directory.arrays.get(id).is_some_and(|it| !is_kept(it))
            })?;
        self.out.insert(target);
        Some((target, task))
    }

    /// Whether a task of this kind has ended without leaving its window one run.
    pub fn has_failed(&mut self, directory: &Directory, target: Target) -> bool {
        let Target::Defragment(id, number) = target else { return false };
        let is_one_run = |array: &Array| {
            let end = array.spec.bytes().min((number + 1) * WINDOW_BYTES);
            let first = array.map.live.within(number * WINDOW_BYTES..end).next();
            first.is_some_and(|it| it.bytes() == (number * WINDOW_BYTES..end))
        };
        self.out.remove(&target) && !directory.arrays.get(id).is_some_and(is_one_run)
    }
}
