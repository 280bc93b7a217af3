//! Stops a program that drops pages of a temporary with the library unaware. It expects zeros there,
//! and would find the old bytes. See journal/dropped-pages.md.
//!
//! The kernel reports `MADV_DONTNEED` on addresses that are registered with a userfaultfd, and lets
//! the caller go on once the report has been read. That is soon enough where the next access traps.
//! Mapped blocks do not trap, so theirs go to a `watcher`, which is never read.

use std::ops::Range;
use std::sync::Mutex;

use super::userfault::Userfault;
use crate::mapping::Mapping;
use crate::{background, lock};

pub(super) struct Drops {
    pub(super) watcher: Userfault,
    /// The library's own, as far as they have yet to be reported.
    expected: Mutex<Vec<Range<usize>>>,
}

impl Drops {
    pub(super) fn new(watcher: Userfault) -> Self {
        Self { watcher, expected: Mutex::default() }
    }

    /// Whether the kernel can watch shared memory.
    pub(super) fn sees_blocks(&self) -> bool {
        let page = Mapping::shared_with_children(saltpan_proto::PAGE_BYTES as usize);
        page.is_ok_and(|page| self.watcher.watch(page.addresses()).is_ok())
    }

    pub(super) fn expect(&self, addresses: Range<usize>) {
        lock(&self.expected).push(addresses);
    }

    /// A drop is reported in order, one mapping at a time.
    pub(super) fn check(&self, dropped: Range<usize>) {
        let mut expected = lock(&self.expected);
        let covers = |it: &&mut Range<usize>| it.start <= dropped.start && dropped.end <= it.end;
        let Some(own) = expected.iter_mut().find(covers) else { stop() };
        own.start = dropped.end;
        expected.retain(|it| !it.is_empty());
    }

    pub(super) fn watch(&self) {
        if self.watcher.await_event() {
            stop();
        }
    }
}

fn stop() -> ! {
    background::die(
        "the program has dropped pages of a temporary; start it with `saltpan exec`, and call \
         `madvise` through the C library",
    )
}
