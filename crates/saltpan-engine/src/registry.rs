//! Values that are found by a key for as long as anybody holds them.

use std::any::Any;
use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

/// It does not name its values' type, so that the node can list things that refer to the node.
pub(crate) struct Registry<K>(Mutex<State<K>>);

struct State<K> {
    values: BTreeMap<K, Weak<dyn Any + Send + Sync>>,
    /// At this size the keys of dropped values are removed.
    prune_at: usize,
}

impl<K: Ord> Registry<K> {
    pub fn new() -> Self {
        Self(State { values: BTreeMap::new(), prune_at: 0 }.into())
    }

    pub fn get_or_insert<V: Any + Send + Sync>(&self, key: K, make: impl FnOnce() -> V) -> Arc<V> {
        let State { values, prune_at } = &mut *self.0.lock();
        if let Some(found) = values.get(&key).and_then(|it| it.upgrade()?.downcast().ok()) {
            return found;
        }
        if values.len() >= *prune_at {
            values.retain(|_, value| value.strong_count() > 0);
            *prune_at = 2 * values.len() + 16;
        }
        let value = Arc::new(make());
        values.insert(key, Arc::<V>::downgrade(&value));
        value
    }
}
