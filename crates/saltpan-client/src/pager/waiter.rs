//! A thread or a pin that waits for some of a view.

use std::ops::Range;
use std::sync::mpsc::SyncSender;
use std::time::{Duration, Instant};

use saltpan_paging::ViewId;

use crate::interrupt::running_time;
use crate::trap::Fault;
use crate::{Error, Result};

/// How long it waits for a pool that is unavailable: several elections' worth.
const RETRY_FOR: Duration = Duration::from_secs(30);
/// The last part of that. It starts with a failure, so that a load of just its own bytes is tried.
const LAST_CHANCE: Duration = Duration::from_secs(10);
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
    /// The cache has been asked for the blocks around it.
    pub(super) has_probed: bool,
    /// That may yet bring its bytes.
    pub(super) awaits_probe: bool,
    /// Since when it has waited for a node that is there.
    since: Instant,
    /// When fetching its bytes last failed.
    failed_at: Option<Instant>,
    /// When it fails even without an answer, and how.
    last_chance: Option<(Instant, Error)>,
}

impl Waiter {
    pub(super) fn new(view: ViewId, bytes: Range<u64>, who: Who) -> Self {
        Self {
            view,
            bytes,
            who,
            has_asked: false,
            has_probed: false,
            awaits_probe: false,
            since: Instant::now(),
            failed_at: None,
            last_chance: None,
        }
    }

    pub(super) fn thread(&self) -> Option<u32> {
        if let Who::Thread(fault) = &self.who { Some(fault.thread) } else { None }
    }

    /// Takes in a failure that may pass, of a load of just its bytes.
    pub(super) fn retry_later(&mut self, now: Instant, error: &Error) {
        self.failed_at = Some(now);
        self.note_failure(now, error);
    }

    /// Takes in a failure that may pass, of a load that had some of its bytes. The node tries each load
    /// for a minute, so one that has waited long cannot wait for the end of another.
    pub(super) fn note_failure(&mut self, now: Instant, error: &Error) {
        if now - self.since >= RETRY_FOR - LAST_CHANCE {
            self.last_chance.get_or_insert_with(|| (running_time() + LAST_CHANCE, error.clone()));
        }
    }

    /// Whether it has waited as long as it would for a pool that is unavailable.
    pub(super) fn has_waited_long(&self) -> bool {
        self.since.elapsed() >= RETRY_FOR
    }

    pub(super) fn has_last_chance(&self) -> bool {
        self.last_chance.is_some()
    }

    /// Why it must fail now, if so.
    pub(super) fn overdue(&self) -> Option<Error> {
        let last_chance = self.last_chance.as_ref().filter(|(until, _)| running_time() >= *until);
        last_chance.map(|(_, error)| error.clone())
    }

    /// Takes in a failure of a node that may be restarting, which does not count against the pool.
    pub(super) fn await_node(&mut self, now: Instant) {
        (self.since, self.failed_at, self.last_chance) = (now, Some(now), None);
    }

    pub(super) fn is_backing_off(&self, now: Instant) -> bool {
        self.failed_at.is_some_and(|last| now < last + RETRY_EVERY)
    }
}
