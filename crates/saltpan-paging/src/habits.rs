//! Which kinds of view a program sweeps from start to end.
//!
//! A stream earns its windows from a single page up, which takes a stencil some thirty faults in series. A
//! program that works in steps opens the same views again and again, and need earn them only once.

use std::collections::VecDeque;

use crate::view::{Likeness, View};

const MOST_REMEMBERED: usize = 16;

/// The latest is first.
#[derive(Default)]
pub(crate) struct Habits(VecDeque<Likeness>);

impl Habits {
    /// Takes in what the program has done with a view. One that it has not swept ends the habit.
    pub fn learn(&mut self, view: &View) {
        let Some(was_swept) = view.was_swept().filter(|_| !view.is_small()) else { return };
        self.0.retain(|it| *it != view.likeness());
        if was_swept {
            self.0.push_front(view.likeness());
            self.0.truncate(MOST_REMEMBERED);
        }
    }

    /// Whether the last view like this one was swept.
    pub fn expects_sweep(&self, view: &View) -> bool {
        !view.info.hints.random && self.0.contains(&view.likeness())
    }
}
