//! Which arrays have a read-only range open on this node. Their overwritten blocks may still be wanted.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use saltpan_proto::ArrayId;

#[derive(Default)]
pub(crate) struct Readers(Mutex<HashMap<ArrayId, usize>>);

impl Readers {
    pub fn add(self: &Arc<Self>, array: ArrayId) -> Reader {
        *self.0.lock().entry(array).or_default() += 1;
        Reader { all: self.clone(), array }
    }

    pub fn has_any(&self, array: ArrayId) -> bool {
        self.0.lock().contains_key(&array)
    }
}

/// Counts until it is dropped.
pub(crate) struct Reader {
    all: Arc<Readers>,
    array: ArrayId,
}

impl Drop for Reader {
    fn drop(&mut self) {
        let mut counts = self.all.0.lock();
        if let Some(count @ 2..) = counts.remove(&self.array) {
            counts.insert(self.array, count - 1);
        }
    }
}
