//! The pin of one version of a file or a store, which all its readers share.

use std::sync::Arc;

use parking_lot::Mutex;
use saltpan_client::Pin;

pub(crate) struct SharedPin(Mutex<Arc<Pin>>);

impl From<Pin> for SharedPin {
    fn from(pin: Pin) -> Self {
        Self(Mutex::new(pin.into()))
    }
}

impl SharedPin {
    pub(crate) fn get(&self) -> Arc<Pin> {
        Arc::clone(&self.0.lock())
    }

    /// Takes over a pin of the same bytes, unless that is older. Its own version may have been purged, or
    /// lost while the node was away.
    pub(crate) fn renew(&self, same: Self) {
        let (mut own, other) = (self.0.lock(), same.0.into_inner());
        if other.version() >= own.version() {
            *own = other;
        }
    }
}
