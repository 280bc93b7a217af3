//! Finds which of many boxes meet another.
//!
//! Along each axis a box has a *class*, the power of two that its length rounds up to, and a *cell*,
//! its start in units of that power. Boxes are sorted by the class and cell of one axis after another.
//! A box that meets a range starts in a few neighbouring cells of its class, so a search skips from one
//! such run of cells to the next. Among boxes of like size that is a few skips, however many there are.
//!
//! Unlike an R-tree's, the order does not depend on the order of insertion. So a search takes the same
//! steps on a voter that has started from a snapshot, as it must.

use std::ops::Range;

use crate::directory::budget::StepBudget;
use crate::directory::index::leaves::{Keyed, Leaves};

const SKIP_STEPS: u64 = 2;
/// So many boxes in a row may be passed one by one, which is quicker than to skip a few.
const MISSES_BEFORE_SKIP: u32 = 2;
const MAX_CLASS: u32 = 62;

/// A class and a cell as one number. Larger classes come first.
type Place = u64;

fn place(class: u32, position: u64) -> Place {
    (1 << MAX_CLASS | position.min((1 << MAX_CLASS) - 1)) >> class
}

fn class_of(place: Place) -> u32 {
    MAX_CLASS - place.ilog2()
}

/// The first place from `from` on at which a span may meet `wanted`, or else the start of the next class.
fn next_place(from: Place, wanted: &Range<u64>) -> Place {
    let class = class_of(from);
    if from > place(class, wanted.end - 1) {
        return 2 * place(class, 0);
    }
    from.max(place(class, (wanted.start + 1).saturating_sub(1 << class)))
}

/// The first `N` spans of a box. Axes that it lacks have one position.
fn padded<const N: usize>(mut spans: impl Iterator<Item = Range<u64>>) -> [Range<u64>; N] {
    std::array::from_fn(|_| spans.next().unwrap_or(0..1))
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Entry<K, const N: usize> {
    places: [Place; N],
    key: K,
    spans: [Range<u64>; N],
}

impl<K, const N: usize> Entry<K, N> {
    fn new(spans: impl Iterator<Item = Range<u64>>, key: K) -> Self {
        let spans = padded(spans);
        let class = |it: &Range<u64>| u64::BITS - (it.end - it.start - 1).leading_zeros();
        let places = spans.each_ref().map(|it| place(class(it).min(MAX_CLASS), it.start));
        Self { places, key, spans }
    }

    /// Where a search should go on, if no box with these places can meet `wanted`.
    fn skip_to(&self, wanted: &[Range<u64>; N]) -> Option<[Place; N]> {
        let mut next = [0; N];
        for axis in 0..N {
            next[axis] = next_place(self.places[axis], &wanted[axis]);
            if next[axis] != self.places[axis] {
                return Some(next);
            }
        }
        None
    }
}

impl<K: Copy + Ord, const N: usize> Keyed for Entry<K, N> {
    type Key = ([Place; N], K);

    fn key(&self) -> Self::Key {
        (self.places, self.key)
    }
}

/// Boxes that are not empty, each with a key, by their first `N` axes. `K::default()` must be the least key.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct RegionIndex<K: Copy + Ord, const N: usize>(Leaves<Entry<K, N>>);

impl<K: Copy + Default + Ord, const N: usize> RegionIndex<K, N> {
    pub fn insert(&mut self, spans: impl Iterator<Item = Range<u64>>, key: K) {
        self.0.insert(Entry::new(spans, key));
    }

    pub fn remove(&mut self, spans: impl Iterator<Item = Range<u64>>, key: K) {
        self.0.remove(Entry::<K, N>::new(spans, key).key());
    }

    pub fn is_empty(&self) -> bool {
        self.0.len() == 0
    }

    /// Every box that meets `spans` on the indexed axes, once. None of `spans` may be empty. Ends early
    /// if the budget runs out.
    pub fn candidates<'a, S: Iterator<Item = Range<u64>>>(
        &'a self,
        spans: S,
        budget: &'a StepBudget,
    ) -> impl Iterator<Item = K> + use<'a, K, S, N> {
        let wanted = padded::<N>(spans);
        let (mut entries, mut misses) = (self.0.from(([0; N], K::default())), MISSES_BEFORE_SKIP);
        std::iter::from_fn(move || {
            loop {
                let entry = entries.next().filter(|_| budget.try_spend(1))?;
                let meets = |(a, b): (&Range<u64>, &Range<u64>)| a.start < b.end && b.start < a.end;
                match entry.skip_to(&wanted) {
                    None if entry.spans.iter().zip(&wanted).all(meets) => return Some(entry.key),
                    None => {}
                    Some(_) if misses < MISSES_BEFORE_SKIP => misses += 1,
                    Some(next) => {
                        budget.try_spend(SKIP_STEPS);
                        (entries, misses) = (self.0.from((next, K::default())), 0);
                    }
                }
            }
        })
    }
}
