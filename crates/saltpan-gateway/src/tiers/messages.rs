//! What one node's cache asks of another's.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The first variant is the format's version. A lender that cannot decode one answers nothing.
#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    V1(Ask),
}

#[derive(Serialize, Deserialize)]
pub(super) enum Ask {
    /// Asks nothing: every answer says how much room there is.
    Spare,
    /// Keep the body, and hold on to it for `stay` unless the memory is needed.
    Put { content: u128, stay: Duration },
    /// Send it back as the body, and hold on to it for `stay` more.
    Get { content: u128, stay: Duration },
    /// Send this block of a user's back as the body, once it is here; compressed, if there is a copy.
    Relay { uid: u32, content: u128, lead: u32 },
}

#[derive(Serialize, Deserialize)]
pub(super) struct Answer {
    /// Whether the block is here.
    pub held: bool,
    /// How much more would be kept.
    pub spare_bytes: u64,
}
