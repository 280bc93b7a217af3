//! One commit for many processes.

use crate::{Committed, Result, Transaction, TxnId, Version};

/// A batch that this process has opened. Dropping an open one aborts it, and so does the death of
/// the process.
///
/// Any process of the same user, on any node, adds a *part* by giving the batch's id to
/// [`Pool::begin`](crate::Pool::begin). A part's commit only *stages* its writes: they are safe
/// from two node losses and still locked, but nobody outside the batch sees them.
#[derive(Debug)]
pub struct Batch(pub(crate) Transaction);

impl Batch {
    /// Its name in the pool, for its parts and for [`Pool::outcome`](crate::Pool::outcome).
    pub fn id(&self) -> TxnId {
        self.0.id()
    }

    /// The version at which its parts see their `Read` ranges.
    pub fn version(&self) -> Version {
        self.0.version()
    }

    /// Publishes every staged part at one version, and refuses those that are still open. It fails
    /// as [`Transaction::commit`] does. The result has the first row that the batch appended to each
    /// array, in the order of their first appends.
    pub fn commit(&self) -> Result<Committed> {
        self.0.commit()
    }

    /// Discards every part, and frees their locks.
    pub fn abort(&self) -> Result<()> {
        self.0.abort()
    }
}

/// For bindings that handle both alike. It has no ranges.
impl From<Batch> for Transaction {
    fn from(batch: Batch) -> Self {
        batch.0
    }
}
