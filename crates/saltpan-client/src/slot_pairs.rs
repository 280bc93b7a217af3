//! The workspace slots that go in pairs, each of which is one huge page behind a writable view. Pure.

use std::collections::HashMap;

/// No new pair is begun while so many have only one half in use, beyond an eighth of all.
const MOST_HALVES: usize = 32;

/// A pair goes by its first slot, whose number is even.
#[derive(Default)]
pub(crate) struct SlotPairs {
    /// Those in use, by the huge page of addresses that each was taken for.
    open: HashMap<usize, Pair>,
    /// How many of them have only one half in use.
    halves: usize,
    /// Free ones that still have their memory.
    pub(crate) warm: Vec<u32>,
}

struct Pair {
    first: u32,
    is_taken: [bool; 2],
    is_zeros: [bool; 2],
}

/// One slot of a pair.
pub(crate) struct Half {
    pub(crate) number: u32,
    pub(crate) is_zeros: bool,
    /// The pair has no memory yet.
    pub(crate) is_new: bool,
}

impl SlotPairs {
    /// How many slots have memory only because the other of their pair is in use.
    pub(crate) fn halves(&self) -> u32 {
        self.halves as u32
    }

    /// The slot for one `half` of a `page`, unless that is still in use. `cold` gives a pair without memory.
    pub(crate) fn take(
        &mut self,
        page: usize,
        half: usize,
        cold: impl FnOnce() -> Option<u32>,
    ) -> Option<Half> {
        let mut is_new = false;
        if !self.open.contains_key(&page) && self.halves < MOST_HALVES + self.open.len() / 8 {
            is_new = self.warm.is_empty();
            let first = self.warm.pop().or_else(cold)?;
            self.open.insert(page, Pair { first, is_taken: [false; 2], is_zeros: [is_new; 2] });
        }
        let pair = self.open.get_mut(&page).filter(|pair| !pair.is_taken[half])?;
        pair.is_taken[half] = true;
        self.halves = if pair.is_taken[1 - half] { self.halves - 1 } else { self.halves + 1 };
        let is_zeros = std::mem::take(&mut pair.is_zeros[half]);
        Some(Half { number: pair.first + half as u32, is_zeros, is_new })
    }

    /// Takes back a slot that was taken for a page.
    pub(crate) fn give_back(&mut self, page: usize, number: u32) {
        let pair = self.open.get_mut(&page).expect("a pair is open while a half is taken");
        pair.is_taken[number as usize % 2] = false;
        if pair.is_taken == [false; 2] {
            self.warm.push(pair.first);
            self.open.remove(&page);
            self.halves -= 1;
        } else {
            self.halves += 1;
        }
    }
}
