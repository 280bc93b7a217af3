//! How many ranks each large cohort had in its last step, so that the next can take its locks together.

use std::collections::BTreeMap;

use parking_lot::Mutex;

/// Beyond this many they are all forgotten, which costs each job one step with more log entries.
const MAX_COHORTS: usize = 256;

pub(crate) struct UsualSizes<K>(Mutex<BTreeMap<K, usize>>);

impl<K> Default for UsualSizes<K> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Clone + Ord> UsualSizes<K> {
    /// Zero if it is not known.
    pub fn get(&self, key: &K) -> usize {
        self.0.lock().get(key).copied().unwrap_or(0)
    }

    pub fn set(&self, key: &K, size: usize) {
        let mut sizes = self.0.lock();
        match sizes.get_mut(key) {
            Some(known) => *known = size,
            None => {
                if sizes.len() == MAX_COHORTS {
                    sizes.clear();
                }
                sizes.insert(key.clone(), size);
            }
        }
    }
}
