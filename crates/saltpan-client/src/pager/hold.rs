//! Keeps a writable view still from its snapshot until the fork, so that the two are of one instant.
//!
//! Its blocks are hidden and its pieces write-protected, or a spill's withdrawn, and the threads that
//! touch them wait. Three things can get past that: pinned bytes, which the kernel must go on reaching,
//! a drop that is under way, and threads that are let go because the fork itself waits for them. The
//! snapshot is then good only if nothing has changed since, which is checked after the fork.

use std::sync::mpsc::SyncSender;
use std::time::Instant;

pub(super) struct Hold {
    /// When threads that wait are let go, by the pager's `running_time`. `None` once they were.
    pub(super) until: Option<Instant>,
    /// Whether the program could store to some of the view.
    pub(super) is_partial: bool,
    /// How many stores had been sent when the node had all of the snapshot.
    pub(super) stores_at_snapshot: Option<u64>,
    /// After the fork: who waits to hear whether the view is still as in the snapshot.
    pub(super) is_unchanged: Option<SyncSender<bool>>,
}

impl Hold {
    pub(super) fn until(until: Instant) -> Self {
        Self { until: Some(until), is_partial: false, stores_at_snapshot: None, is_unchanged: None }
    }
}
