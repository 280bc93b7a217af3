//! Which kinds of view a program sweeps from start to end.
//!
//! A stream earns its windows from a single page up, which takes a stencil some thirty faults in series. A
//! program that works in steps opens the same views again and again, and need earn them only once.

use std::collections::VecDeque;

use crate::view::{Likeness, View};

const MOST_REMEMBERED: usize = 16;

/// The latest is first in each.
#[derive(Default)]
pub(crate) struct Habits {
    swept: VecDeque<Likeness>,
    /// The contents whose first block was read in pieces. The node has those pieces and not the block,
    /// so only the same faults find them there again.
    begun_in_pieces: VecDeque<[u64; 3]>,
}

impl Habits {
    /// Takes in what the program has done with a view. One that it has not swept ends the habit.
    pub fn learn(&mut self, view: &View) {
        let Some(was_swept) = view.was_swept().filter(|_| !view.is_small()) else { return };
        self.swept.retain(|it| *it != view.likeness());
        if was_swept {
            self.swept.push_front(view.likeness());
            self.swept.truncate(MOST_REMEMBERED);
        }
    }

    /// Whether a fault near a view's start begins a sweep, since the last view like this one was swept.
    pub fn begins_sweep(&mut self, view: &View) -> bool {
        let is_expected = !view.info.hints.random && self.swept.contains(&view.likeness());
        let Some(content) = view.info.content.filter(|_| !view.has_faulted() && !view.is_small())
        else {
            return is_expected;
        };
        let has_pieces = self.begun_in_pieces.contains(&content);
        if !is_expected && !has_pieces {
            self.begun_in_pieces.push_front(content);
            self.begun_in_pieces.truncate(MOST_REMEMBERED);
        }
        is_expected && !has_pieces
    }
}
