//! Spreads the pager's work on many blocks over several processors.
//!
//! The pager waits for the result, so nothing is ever half done while it makes a decision. Helpers
//! are started when there is work for them, and end once they have had none for a while.
//!
//! Starting and ending a thread takes `malloc`, whose lock a thread that waits for a page may have.
//! So another thread starts them, and the pager waits only for those that have begun to work.

use std::cell::OnceCell;
use std::panic::{self, AssertUnwindSafe};
use std::sync::mpsc::{self, SyncSender};
use std::sync::{Arc, Condvar, LazyLock, Mutex, PoisonError, RwLock};
use std::time::Duration;

use crate::{background, lock};

const MOST_THREADS: usize = 16;
const IDLE_FOR: Duration = Duration::from_millis(200);
pub(super) static PROCESSORS: LazyLock<usize> =
    LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));

type Work<'a> = &'a (dyn Fn() + Sync);

/// One pager's helpers.
#[derive(Default)]
struct Helpers {
    /// They read it for as long as they work. It is emptied before its borrow ends.
    job: RwLock<Option<Work<'static>>>,
    counts: Mutex<Counts>,
    wanted: Condvar,
}

#[derive(Default)]
struct Counts {
    alive: usize,
    /// How many more the job could use.
    wanted: usize,
    /// How many are counted as alive, and have yet to be started.
    unstarted: usize,
}

thread_local! {
    /// On a pager's thread: its helpers, and what wakes the thread that starts them.
    static HELPERS: OnceCell<(Arc<Helpers>, SyncSender<()>)> = const { OnceCell::new() };
}

/// Lets this thread have helpers, which share its descriptors. If one cannot be started, the others
/// do its part.
pub(super) fn prepare() {
    let (helpers, (wake, woken)) = (Arc::<Helpers>::default(), mpsc::sync_channel(1));
    let _ = HELPERS.with(|own| own.set((Arc::clone(&helpers), wake)));
    let serve = move || woken.into_iter().for_each(|()| helpers.start());
    let _ = background::start_thread("saltpan-starter", serve);
}

impl Helpers {
    fn start(self: &Arc<Self>) {
        let count = std::mem::take(&mut lock(&self.counts).unstarted);
        for helpers in std::iter::repeat_n(Arc::clone(self), count) {
            if background::start_thread("saltpan-helper", move || helpers.serve()).is_err() {
                lock(&self.counts).alive -= 1;
            }
        }
    }

    fn serve(&self) {
        while self.wait_until_wanted() {
            let work = self.job.read().unwrap_or_else(PoisonError::into_inner);
            // It keeps the job, so that the pager never goes on with an item that is half done.
            if work.is_some_and(|work| panic::catch_unwind(AssertUnwindSafe(work)).is_err()) {
                background::die("a background thread failed; please report this bug");
            }
        }
    }

    /// If it says no, the caller no longer counts as alive.
    fn wait_until_wanted(&self) -> bool {
        let waited =
            self.wanted.wait_timeout_while(lock(&self.counts), IDLE_FOR, |it| it.wanted == 0);
        let (mut counts, _) = waited.unwrap_or_else(PoisonError::into_inner);
        let is_wanted = counts.wanted > 0;
        *if is_wanted { &mut counts.wanted } else { &mut counts.alive } -= 1;
        is_wanted
    }

    /// Runs `work` here, and on as many of `count` helpers as come before that is over.
    fn run(&self, count: usize, work: Work<'_>, starter: &SyncSender<()>) {
        struct Borrow<'a>(&'a Helpers);
        impl Drop for Borrow<'_> {
            fn drop(&mut self) {
                lock(&self.0.counts).wanted = 0;
                *self.0.job.write().unwrap_or_else(PoisonError::into_inner) = None;
            }
        }
        // SAFETY: the drop waits for the helpers that have the work, and keeps it from any others.
        let lent = unsafe { std::mem::transmute::<Work<'_>, Work<'static>>(work) };
        let _borrow = Borrow(self);
        *self.job.write().unwrap_or_else(PoisonError::into_inner) = Some(lent);
        let mut counts = lock(&self.counts);
        let missing = count.saturating_sub(counts.alive);
        *counts = Counts {
            alive: counts.alive + missing,
            wanted: count,
            unstarted: counts.unstarted + missing,
        };
        drop(counts);
        if missing > 0 {
            let _ = starter.try_send(());
        }
        (missing..count).for_each(|_| self.wanted.notify_one());
        work();
    }
}

/// Does `work` on each item, with a thread for every `items_of_thread` of them.
pub(super) fn for_each<T: Send>(
    items: &mut [T],
    items_of_thread: usize,
    work: impl Fn(&mut T) + Sync,
) {
    let threads = (items.len() / items_of_thread).min(MOST_THREADS);
    if threads < 2 {
        return items.iter_mut().for_each(work);
    }
    let rest = Mutex::new(items.iter_mut());
    let work = || std::iter::from_fn(|| lock(&rest).next()).for_each(&work);
    HELPERS.with(|own| match own.get() {
        Some((helpers, starter)) => helpers.run(threads.min(*PROCESSORS) - 1, &work, starter),
        None => work(),
    });
}
