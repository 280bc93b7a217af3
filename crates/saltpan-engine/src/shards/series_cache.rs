//! The descriptors of the series that this node has read lately.
//!
//! A series outlasts many versions of a map, so it is cached by its id alone. Its holders may be out
//! of date, which a reader finds out; its offsets never are.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use saltpan_proto::{Series, SeriesId};

use super::location::{Location, RefreshTimer};

/// A descriptor that has not been used for this long is probably of a series that has been freed.
const IDLE_AFTER: Duration = Duration::from_secs(30);

pub(crate) struct SeriesCache {
    capacity_bytes: u64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Each with when it was last used.
    entries: BTreeMap<SeriesId, (CachedSeries, Duration)>,
    bytes: u64,
}

#[derive(Clone)]
pub(crate) struct CachedSeries {
    pub series: Arc<Series>,
    timer: RefreshTimer,
}

impl CachedSeries {
    /// Where one of its extents is, unless that has been freed.
    pub fn locate(&self, number: u32) -> Option<Arc<Location>> {
        Some(Location::sharing(self.series.descriptor(number)?, self.timer.clone()))
    }

    fn memory_bytes(&self) -> u64 {
        let holders: usize = self.series.sets().iter().map(|set| set.holders.len() + 1).sum();
        256 + 16 * u64::from(self.series.count()) + 40 * holders as u64
    }
}

impl SeriesCache {
    /// Even a stand-in has room for the million extents of 60 TB.
    pub fn new(memory_bytes: u64) -> Self {
        Self { capacity_bytes: memory_bytes / 12, state: Mutex::default() }
    }

    pub fn get(&self, id: SeriesId, now: Duration) -> Option<CachedSeries> {
        let mut state = self.state.lock();
        let (cached, last_used) = state.entries.get_mut(&id)?;
        *last_used = now;
        Some(cached.clone())
    }

    pub fn insert(&self, series: Arc<Series>, now: Duration) -> CachedSeries {
        let (id, mut state) = (series.id, self.state.lock());
        let timer = state.remove(id).map(|old| old.timer).unwrap_or_default();
        let cached = CachedSeries { series, timer };
        state.bytes += cached.memory_bytes();
        // Ids are random, so the entries that follow this one are a fair sample.
        for looked_at in 0.. {
            let is_full = state.bytes > self.capacity_bytes;
            let mut sample = state.entries.range(id..).chain(&state.entries);
            match sample.next().filter(|_| is_full || looked_at < 2) {
                Some((&id, &(_, last_used))) if is_full || now >= last_used + IDLE_AFTER => {
                    state.remove(id);
                }
                _ => break,
            }
        }
        state.entries.insert(id, (cached.clone(), now));
        cached
    }
}

impl State {
    fn remove(&mut self, id: SeriesId) -> Option<CachedSeries> {
        let (cached, _) = self.entries.remove(&id)?;
        self.bytes -= cached.memory_bytes();
        Some(cached)
    }
}
