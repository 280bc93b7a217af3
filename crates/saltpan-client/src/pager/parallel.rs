//! Spreads the pager's work on many blocks over several processors.
//!
//! The pager waits for the result, so nothing is ever half done while it makes a decision. Threads
//! are started for each batch: batches are large only when the program has many threads of its own.

use std::sync::{LazyLock, Mutex};

use crate::lock;

const MOST_THREADS: usize = 16;
pub(super) static PROCESSORS: LazyLock<usize> =
    LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));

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
    let take_part = || std::iter::from_fn(|| lock(&rest).next()).for_each(&work);
    std::thread::scope(|scope| {
        for _ in 1..threads {
            // If a thread cannot be started, the others do its part.
            let _ = std::thread::Builder::new().spawn_scoped(scope, take_part);
        }
        take_part();
    });
}
