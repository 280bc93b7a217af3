//! A thread or a pin that waits for some of a view.

use std::ops::Range;
use std::sync::mpsc::SyncSender;
use std::time::{Duration, Instant};

use saltpan_paging::ViewId;

use crate::Result;
use crate::trap::Fault;

/// How long it waits for a pool that is unavailable: several elections' worth.
const RETRY_FOR: Duration = Duration::from_secs(30);
const RETRY_EVERY: Duration = Duration::from_millis(100);

pub(super) enum Who {
    Thread(Fault),
    /// Its number, and where the answer goes.
    Pin(u64, SyncSender<Result<()>>),
}

pub(super) struct Waiter {
    pub(super) view: ViewId,
    pub(super) bytes: Range<u64>,
    pub(super) who: Who,
    /// The predictor has heard of it.
    pub(super) has_asked: bool,
    /// When fetching its bytes first failed, and when it last did.
    failed: Option<(Instant, Instant)>,
}

impl Waiter {
    pub(super) fn new(view: ViewId, bytes: Range<u64>, who: Who) -> Self {
        Self { view, bytes, who, has_asked: false, failed: None }
    }

    pub(super) fn thread(&self) -> Option<u32> {
        if let Who::Thread(fault) = &self.who { Some(fault.thread) } else { None }
    }

    /// Takes in a failure that may pass, and says whether it is still worth trying.
    pub(super) fn retry_later(&mut self, now: Instant) -> bool {
        let first = self.failed.map_or(now, |(first, _)| first);
        self.failed = Some((first, now));
        now - first < RETRY_FOR
    }

    /// Takes in a failure of a node that may be restarting, which does not count against the pool.
    pub(super) fn await_node(&mut self, now: Instant) {
        self.failed = Some((now, now));
    }

    pub(super) fn is_backing_off(&self, now: Instant) -> bool {
        self.failed.is_some_and(|(_, last)| now < last + RETRY_EVERY)
    }
}
