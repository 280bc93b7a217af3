//! Spreads the pager's work on many blocks over several processors.
//!
//! The pager waits for the result, so nothing is ever half done while it makes a decision. Threads
//! are started for each batch: batches are large only when the program has many threads of its own.
//!
//! Starting and ending a thread takes `malloc`, whose lock a thread that waits for a page may have.
//! So another thread starts them, and the pager waits only for those that have begun to work.

use std::cell::OnceCell;
use std::panic::{self, AssertUnwindSafe};
use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, LazyLock, Mutex, PoisonError, RwLock};

use crate::{background, lock};

const MOST_THREADS: usize = 16;
pub(super) static PROCESSORS: LazyLock<usize> =
    LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));

type Work<'a> = &'a (dyn Fn() + Sync);
/// Helpers read it for as long as they work. It is emptied before its borrow ends.
type Job = Arc<RwLock<Option<Work<'static>>>>;

thread_local! {
    /// On a pager's thread: takes a job, and how many helpers it could use.
    static STARTER: OnceCell<Sender<(Job, usize)>> = const { OnceCell::new() };
}

/// Lets this thread have helpers, which share its descriptors. If one cannot be started, the others
/// do its part.
pub(super) fn prepare() {
    let (starter, jobs) = mpsc::channel::<(Job, usize)>();
    let start_helpers = |(job, count): (Job, usize)| {
        for _ in (0..count).take_while(|_| job.try_read().is_ok_and(|work| work.is_some())) {
            let job = Arc::clone(&job);
            let _ = background::start_thread("saltpan-helper", move || help(&job));
        }
    };
    let serve = move || jobs.into_iter().for_each(start_helpers);
    let _ = background::start_thread("saltpan-starter", serve);
    let _ = STARTER.with(|own| own.set(starter));
}

fn help(job: &Job) {
    let work = job.read().unwrap_or_else(PoisonError::into_inner);
    // It keeps the job, so that the pager never goes on with an item that is half done.
    if work.is_some_and(|work| panic::catch_unwind(AssertUnwindSafe(work)).is_err()) {
        background::die("a background thread failed; please report this bug");
    }
}

/// Does `work` on each item, with a thread for every `items_of_thread` of them.
pub(super) fn for_each<T: Send>(
    items: &mut [T],
    items_of_thread: usize,
    work: impl Fn(&mut T) + Sync,
) {
    if items.len() < 2 * items_of_thread {
        return items.iter_mut().for_each(work);
    }
    let threads = (items.len() / items_of_thread).min(*PROCESSORS).min(MOST_THREADS);
    let rest = Mutex::new(items.iter_mut());
    with_helpers(threads - 1, &|| std::iter::from_fn(|| lock(&rest).next()).for_each(&work));
}

/// Runs `work` here, and on as many of `count` other threads as start before that is over.
fn with_helpers(count: usize, work: Work<'_>) {
    struct Borrow(Job);
    impl Drop for Borrow {
        fn drop(&mut self) {
            *self.0.write().unwrap_or_else(PoisonError::into_inner) = None;
        }
    }
    // SAFETY: the drop waits for the helpers that have the work, and keeps it from any others.
    let lent = unsafe { std::mem::transmute::<Work<'_>, Work<'static>>(work) };
    let borrow = Borrow(Arc::new(RwLock::new(Some(lent))));
    STARTER.with(|starter| starter.get().map(|it| it.send((Arc::clone(&borrow.0), count))));
    work();
}
