//! What one node's cache asks of another's.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The first variant is the format's version. A server that cannot decode one answers nothing.
#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    V1(Operation),
}

#[derive(Serialize, Deserialize)]
pub(super) enum Operation {
    /// Asks nothing: every answer says how much room there is.
    Spare,
    /// Keep the body, and hold on to it for `ttl` unless the memory is needed.
    Put { content: u128, ttl: Duration },
    /// Send it back as the body, and hold on to it for `ttl` more.
    Get { content: u128, ttl: Duration },
    /// Send this block of a user's back as the body, once it is here; compressed, if there is a copy.
    Relay { uid: u32, content: u128, lead: u32 },
}

#[derive(Serialize, Deserialize)]
pub(super) struct Response {
    /// Whether the block is here.
    pub held: bool,
    /// How much more would be kept.
    pub spare_bytes: u64,
}
