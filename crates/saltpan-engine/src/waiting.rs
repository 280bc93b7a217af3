//! Bounds the questions that are kept open at a voter, by calls that wait for locks or for a change.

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
    /// A place for one question, until it is dropped. A voter holds none for over a second, so a user's
    /// calls take turns if they are too many, and none waits for another to end.
    pub async fn enter(&self, uid: u32) -> Option<Permit> {
        self.0.take(uid, 1).await
    }
}
