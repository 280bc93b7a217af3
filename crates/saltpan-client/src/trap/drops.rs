//! Stops a program that drops pages of a temporary with the library unaware. It expects zeros there,
//! and would find the old bytes. See journal/dropped-pages.md.
//!
//! The kernel reports `MADV_DONTNEED` on addresses that are registered with a userfaultfd, and lets
//! the caller go on once the report has been read. That is soon enough where the next access traps.
//! Mapped blocks do not trap, so theirs go to a `watcher`, which is never read.

use std::ops::Range;
use std::sync::Mutex;

use rustix::fs::{FallocateFlags, fallocate};

use super::Shown;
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

    /// Whether the kernel can watch shared memory whatever pages it has.
    pub(super) fn sees_blocks(&self) -> bool {
        let page = Mapping::shared_with_children(saltpan_proto::PAGE_BYTES as usize);
        page.is_ok_and(|page| self.watcher.watch(page.addresses()).is_ok())
    }

    /// Has drops reported in `all` the addresses of some blocks that were just mapped.
    pub(super) fn watch_blocks(&self, all: Range<usize>, blocks: &[Shown<'_>]) {
        if self.watcher.watch(all).is_ok() {
            return;
        }
        for (part, source) in blocks {
            let Some((file, at)) = source else { continue };
            let fill = |file| fallocate(file, FallocateFlags::KEEP_SIZE, *at, part.len() as u64);
            let _ =
                file.get().and_then(fill).and_then(|()| self.watcher.watch_filled(part.clone()));
        }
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
