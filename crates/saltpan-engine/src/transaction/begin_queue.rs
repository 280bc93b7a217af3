//! One question to the directory for all of a user's begins that are waiting on this node.
//!
//! A begin never joins a question that is already under way: its version must be confirmed by a
//! quorum after the begin was called. Users do not share questions, so none waits for another's.

use saltpan_proto::Result;
use saltpan_proto::directory::{BeginQuery, Begun};
use saltpan_runtime::{Gathering, Waiter};

/// A begin with more ranges than this goes alone.
const MAX_BATCH_RANGES: usize = 1024;

/// By user. Bounded by the calls that the node's programs may have in flight.
pub(crate) type BeginQueue = Gathering<u32, BeginQuery, Result<Begun>>;

/// `None` once the user has no begins left, and then their task must end.
pub(super) fn next_batch(
    queue: &BeginQueue,
    uid: u32,
) -> Option<Vec<Waiter<BeginQuery, Result<Begun>>>> {
    queue.next_group(uid, MAX_BATCH_RANGES, |query| query.ranges.len().max(1))
}
