//! What one node's cache asks of another's.

use std::time::Duration;

use saltpan_proto::NodeId;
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
    /// `reader` is about to fetch this block of a user's. Answered by the node that it should ask
    /// instead, if any.
    Who { uid: u32, content: u128, lead: u32, reader: NodeId },
    /// Send this block of a user's back as the body, once it is here.
    Relay { uid: u32, content: u128, lead: u32 },
}

#[derive(Serialize, Deserialize)]
pub(super) struct Answer {
    /// Whether the block is here.
    pub held: bool,
    /// How many more would be kept.
    pub spare_blocks: u64,
}
