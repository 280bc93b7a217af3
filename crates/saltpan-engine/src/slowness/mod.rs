//! Finding peers whose link or processor is slow.
//!
//! Waiting long for a peer proves little: under load, queues gather at whichever holder is a little
//! slower than the rest. So the `waits` only say whom to suspect, and a `trial` decides. The `watch`
//! runs both, and its `findings` go to the leader, which names a node once two have found it slow.
//! The leader also names a node that lags if its own `timers` or its disk show why.

pub(crate) mod findings;
mod losses;
mod timers;
mod trial;
pub(crate) mod waits;
pub(crate) mod watch;
