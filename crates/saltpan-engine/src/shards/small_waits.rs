//! The few bytes of each user that may wait for flash although others are waiting for the outbox.
//!
//! On full flash, any uncommitted byte is over its user's share. That alone must not turn down a small
//! write, whose failure would free next to nothing.

use saltpan_proto::share::Payer;
use saltpan_runtime::{Permit, Shares};

const BYTES_PER_PAYER: u64 = 512 << 10;

pub(crate) struct SmallWaits(Shares<Payer>);

impl Default for SmallWaits {
    fn default() -> Self {
        Self(Shares::new(BYTES_PER_PAYER))
    }
}

impl SmallWaits {
    /// Leave for an extent of `bytes` to wait, for as long as the result lives.
    pub fn try_take(&self, payer: Payer, bytes: u64) -> Option<Permit> {
        (bytes <= BYTES_PER_PAYER).then(|| self.0.try_take(payer, bytes))?
    }
}
