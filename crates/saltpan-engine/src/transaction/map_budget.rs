//! The one bound on all the maps that a node knows. Pure.
//!
//! Open ranges keep their maps for as long as programs like, but everything in a map can be fetched
//! again. So a map only borrows its pages, and the least recently used maps are emptied to make room.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use saltpan_proto::Version;

use super::map_slices::Slices;

/// A map of this weight is part of what its range is charged, and is never emptied.
const FREE_WEIGHT: usize = 24;
/// Up to this weight a map is emptied last. A rank's own few tiles are dear to fetch again.
const LIGHT_WEIGHT: usize = 160;
/// So many of the largest maps fit.
const LARGEST_MAPS: usize = 2;

pub(super) struct MapBudget {
    most_weight_of_one: usize,
    weight: AtomicUsize,
    /// Counts the changes of all maps.
    clock: AtomicU64,
    /// The maps that are counted, and some that have gone. It is never locked while one of them is.
    counted: Mutex<Vec<Weak<CachedSlices>>>,
}

/// Slices that may be emptied at any time.
pub(super) struct CachedSlices {
    budget: Arc<MapBudget>,
    last_used: AtomicU64,
    slices: Mutex<Slices>,
    /// Its part of the budget's weight. Changed only while `slices` is locked.
    weight: AtomicUsize,
}

impl MapBudget {
    pub fn new(most_weight_of_one: usize) -> Arc<Self> {
        let (weight, clock, counted) = Default::default();
        Arc::new(Self { most_weight_of_one, weight, clock, counted })
    }

    /// About how many pieces' worth of memory all maps take.
    pub fn weight(&self) -> usize {
        self.weight.load(Relaxed)
    }

    pub fn empty(self: &Arc<Self>, version: Version) -> Arc<CachedSlices> {
        let slices = Slices::new(version, self.most_weight_of_one).into();
        let (last_used, weight) = Default::default();
        Arc::new(CachedSlices { budget: self.clone(), last_used, slices, weight })
    }

    fn add(&self, map: &Arc<CachedSlices>) {
        let mut counted = self.counted.lock();
        if counted.len() == counted.capacity() {
            counted.retain(|it| it.strong_count() > 0);
            let spare = counted.len();
            counted.reserve(spare);
        }
        counted.push(Arc::downgrade(map));
    }

    /// It frees a quarter more than it must, so that it seldom has to look at every map.
    fn make_room(&self, in_use: &CachedSlices) {
        let most_weight = LARGEST_MAPS * self.most_weight_of_one;
        if self.weight() <= most_weight {
            return;
        }
        let mut counted = self.counted.lock();
        let mut maps = Vec::from_iter(counted.drain(..).filter_map(|it| it.upgrade()));
        maps.sort_by_cached_key(|it| {
            (it.weight.load(Relaxed) <= LIGHT_WEIGHT, it.last_used.load(Relaxed))
        });
        for map in maps {
            if self.weight() > most_weight / 4 * 3 && !std::ptr::eq(&*map, in_use) {
                let mut slices = map.slices.lock();
                slices.forget();
                self.weight.fetch_sub(map.weight.swap(0, Relaxed), Relaxed);
            } else {
                counted.push(Arc::downgrade(&map));
            }
        }
    }
}

impl CachedSlices {
    /// For a look at them.
    pub fn lock(&self) -> impl std::ops::Deref<Target = Slices> {
        self.last_used.store(self.budget.clock.load(Relaxed), Relaxed);
        self.slices.lock()
    }

    /// Changes them, and then empties other maps if all are too many.
    pub fn change<T>(self: &Arc<Self>, change: impl FnOnce(&mut Slices) -> T) -> T {
        let mut slices = self.slices.lock();
        let changed = change(&mut slices);
        let (before, now) = (self.weight.load(Relaxed), slices.weight());
        if before == 0 && now <= FREE_WEIGHT {
            return changed;
        }
        // It has a weight for just as long as the budget lists it.
        let now = now.max(1);
        self.weight.store(now, Relaxed);
        self.budget.weight.fetch_add(now.wrapping_sub(before), Relaxed);
        drop(slices);
        self.last_used.store(self.budget.clock.fetch_add(1, Relaxed) + 1, Relaxed);
        if before == 0 {
            self.budget.add(self);
        }
        self.budget.make_room(self);
        changed
    }
}

impl Drop for CachedSlices {
    fn drop(&mut self) {
        self.budget.weight.fetch_sub(*self.weight.get_mut(), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::super::map_slices::tests::page_of;
    use super::*;

    proptest! {
        #[test]
        fn however_many_maps_are_kept_their_sum_is_bounded_and_the_last_page_stays(
            steps in prop::collection::vec((0..40usize, 0..30u64, 1..34u64, 0..8u8), 0..300),
        ) {
            let budget = MapBudget::new(200);
            let mut maps = Vec::from_iter((0..40).map(|_| budget.empty(Version(0))));
            for (place, start, len, kind) in steps {
                if kind == 0 {
                    maps[place] = budget.empty(Version(0));
                } else {
                    let page = page_of(&[1; 64], start..start + len);
                    maps[place].change(|it| it.insert(Version(0), &page));
                    prop_assert!(maps[place].lock().get(Version(0), start).is_some());
                }
                let weights = maps.iter().map(|it| it.slices.lock().weight());
                let weight: usize = weights.filter(|&it| it > FREE_WEIGHT).sum();
                prop_assert!(weight <= budget.weight() && budget.weight() <= LARGEST_MAPS * 200);
            }
            drop(maps);
            prop_assert_eq!(budget.weight(), 0);
        }
    }
}
