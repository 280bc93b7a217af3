//! A bounded cache of values that never change. Those who miss a value at the same time share one load.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::OnceCell;

/// What an entry takes beside its value.
const ENTRY_BYTES: u64 = 256;

pub(super) struct Memo<K, V> {
    capacity_bytes: u64,
    weigh: fn(&V) -> u64,
    state: Mutex<State<K, V>>,
}

struct State<K, V> {
    entries: BTreeMap<K, Entry<V>>,
    /// The keys of the loaded entries, by their last use.
    by_use: BTreeMap<u64, K>,
    clock: u64,
    bytes: u64,
}

struct Entry<V> {
    value: Arc<OnceCell<V>>,
    /// Both are zero until it is loaded.
    used: u64,
    bytes: u64,
}

/// Forgets an entry that was not loaded, once nobody waits for it.
struct Waiting<'a, K: Ord + Copy, V>(&'a Memo<K, V>, K, Arc<OnceCell<V>>);

impl<K: Ord + Copy, V: Clone> Memo<K, V> {
    pub fn new(capacity_bytes: u64, weigh: fn(&V) -> u64) -> Self {
        let state = State { entries: BTreeMap::new(), by_use: BTreeMap::new(), clock: 0, bytes: 0 };
        Self { capacity_bytes, weigh, state: state.into() }
    }

    /// A value, by `load` unless it is here or on its way. The latest is kept even if it is too large.
    pub async fn get<E>(&self, key: K, load: impl Future<Output = Result<V, E>>) -> Result<V, E> {
        let blank = || Entry { value: Arc::default(), used: 0, bytes: 0 };
        let cell = self.state.lock().entries.entry(key).or_insert_with(blank).value.clone();
        let waiting = Waiting(self, key, cell);
        let value = waiting.2.get_or_try_init(|| load).await?.clone();
        let State { entries, by_use, clock, bytes } = &mut *self.state.lock();
        if let Some(entry) = entries.get_mut(&key).filter(|it| it.value.initialized()) {
            *clock += 1;
            by_use.remove(&std::mem::replace(&mut entry.used, *clock));
            by_use.insert(*clock, key);
            let weight = ENTRY_BYTES + (self.weigh)(&value);
            *bytes = *bytes + weight - std::mem::replace(&mut entry.bytes, weight);
        }
        while *bytes > self.capacity_bytes
            && by_use.len() > 1
            && let Some((_, oldest)) = by_use.pop_first()
        {
            *bytes -= entries.remove(&oldest).map_or(0, |entry| entry.bytes);
        }
        Ok(value)
    }

    /// Forgets all that has been loaded.
    pub fn clear(&self) {
        let State { entries, by_use, bytes, .. } = &mut *self.state.lock();
        std::mem::take(by_use).values().for_each(|key| drop(entries.remove(key)));
        *bytes = 0;
    }

    pub fn remove(&self, key: K) {
        let State { entries, by_use, bytes, .. } = &mut *self.state.lock();
        if let Some(entry) = entries.remove(&key) {
            by_use.remove(&entry.used);
            *bytes -= entry.bytes;
        }
    }
}

impl<K: Ord + Copy, V> Drop for Waiting<'_, K, V> {
    fn drop(&mut self) {
        let (entries, cell) = (&mut self.0.state.lock().entries, std::mem::take(&mut self.2));
        let is_own = |it: &Entry<V>| it.used == 0 && Arc::ptr_eq(&it.value, &cell);
        if entries.get(&self.1).is_some_and(is_own) && Arc::strong_count(&cell) == 2 {
            entries.remove(&self.1);
        }
        // Before the lock is released, or two last waiters could each count the other.
        drop(cell);
    }
}
