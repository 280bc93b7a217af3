//! Frees the slots of an untrusted user's arena, on a thread that nobody else needs.
//!
//! Freeing pages visits every mapping of them, and a user can make any number of those.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use saltpan_proto::BLOCK_BYTES;

/// The reclaimer is behind once a slot has waited this long, or this much memory waits.
const BEHIND_AFTER: Duration = Duration::from_millis(20);
const BEHIND_BYTES: u64 = 16 * BLOCK_BYTES;
/// Nobody waits for a batch that has taken this long.
const STUCK_AFTER: Duration = Duration::from_millis(250);
/// The thread ends after this long without work.
const IDLE_FOR: Duration = Duration::from_secs(1);

/// A slot that has no owner, and still has its memory.
pub(super) struct Dropped {
    pub slot: u32,
    pub bytes: u64,
}

#[derive(Default)]
pub(super) struct Reclaimer {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    queue: Vec<Dropped>,
    /// Of the queue, and of the batch under way.
    bytes: u64,
    /// When the last batch ended, or the first slot after it came.
    busy_since: Option<Instant>,
    has_thread: bool,
}

impl Reclaimer {
    /// Queues slots. If that starts the thread, it frees these and later ones with `reclaim`.
    pub fn push(
        self: &Arc<Self>,
        dropped: Vec<Dropped>,
        reclaim: impl Fn(Vec<Dropped>) + Send + 'static,
    ) {
        let mut state = self.state.lock();
        state.bytes += dropped.iter().map(|it| it.bytes).sum::<u64>();
        state.queue.extend(dropped);
        state.busy_since.get_or_insert_with(Instant::now);
        self.changed.notify_all();
        if !state.has_thread {
            let this = self.clone();
            let thread = std::thread::Builder::new().name("reclaimer".into());
            // If it cannot start, the next slot tries again.
            state.has_thread = thread.spawn(move || this.run(reclaim)).is_ok();
        }
    }

    /// The memory that waits to be freed, and whether it is overdue.
    pub fn backlog(&self) -> (u64, bool) {
        let state = self.state.lock();
        let is_late = state.busy_since.is_some_and(|since| since.elapsed() > BEHIND_AFTER);
        (state.bytes, is_late || state.bytes > BEHIND_BYTES)
    }

    pub fn is_making_progress(&self) -> bool {
        self.state.lock().busy_since.is_some_and(|since| since.elapsed() < STUCK_AFTER)
    }

    /// Waits until everything has been freed, unless that is overdue.
    pub fn wait_until(&self, deadline: Instant) {
        let is_due = |state: &mut State| {
            state.busy_since.is_some_and(|since| since.elapsed() <= BEHIND_AFTER)
        };
        self.changed.wait_while_until(&mut self.state.lock(), is_due, deadline);
    }

    fn run(&self, reclaim: impl Fn(Vec<Dropped>)) {
        // It works for the governor, which must stay ahead of programs that allocate.
        let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), -20);
        let mut state = self.state.lock();
        loop {
            self.changed.wait_while_for(&mut state, |it| it.queue.is_empty(), IDLE_FOR);
            let batch = std::mem::take(&mut state.queue);
            if batch.is_empty() {
                state.has_thread = false;
                return;
            }
            let bytes: u64 = batch.iter().map(|it| it.bytes).sum();
            parking_lot::MutexGuard::unlocked(&mut state, || reclaim(batch));
            state.bytes -= bytes;
            state.busy_since = (!state.queue.is_empty()).then(Instant::now);
            self.changed.notify_all();
        }
    }
}
