//! Bounds the calls that may wait without end, for locks or for a change. Each keeps a question open
//! at a voter.

use saltpan_proto::{Error, Result};
use saltpan_runtime::{Permit, Shares};

/// Several for each core of the largest node.
const MAX_WAITING_PER_USER: u64 = 2048;

pub(crate) struct Waiting(Shares<u32>);

impl Default for Waiting {
    fn default() -> Self {
        Self(Shares::new(MAX_WAITING_PER_USER))
    }
}

impl Waiting {
    /// A place for one of a user's calls, until it is dropped.
    pub fn enter(&self, uid: u32) -> Result<Permit> {
        self.0.try_take(uid, 1).ok_or_else(|| {
            Error::Unavailable(format!(
                "user {uid} has {MAX_WAITING_PER_USER} calls on this node that wait for locks or changes; let some of them end first"
            ))
        })
    }
}
