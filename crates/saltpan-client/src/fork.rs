//! What a forked child inherits: nothing that works, and nothing that misleads.
//!
//! The child has none of the threads that serve connections and views. So, before it runs, its
//! copies of their descriptors are closed (or it would keep its parent's locks alive), and the
//! addresses of views are fenced off (or its next allocation could land there and read as zeros).

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::mem::ManuallyDrop;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard, Once};

use crate::{Error, Result, lock, mapping};

struct Withheld {
    descriptors: BTreeSet<RawFd>,
    spans: BTreeMap<usize, usize>,
}

static WITHHELD: Mutex<Withheld> =
    Mutex::new(Withheld { descriptors: BTreeSet::new(), spans: BTreeMap::new() });
static GENERATION: AtomicU64 = AtomicU64::new(0);

thread_local! {
    static FORKING: RefCell<Option<MutexGuard<'static, Withheld>>> = const { RefCell::new(None) };
}

/// How many forks lie between the first process that connected and this one.
pub(crate) fn generation() -> u64 {
    GENERATION.load(Ordering::Relaxed)
}

fn withheld() -> MutexGuard<'static, Withheld> {
    static HANDLERS: Once = Once::new();
    HANDLERS.call_once(|| {
        // SAFETY: the handlers are plain functions that last as long as the process.
        unsafe { libc::pthread_atfork(Some(before), Some(in_parent), Some(in_child)) };
    });
    lock(&WITHHELD)
}

extern "C" fn before() {
    FORKING.set(Some(lock(&WITHHELD)));
}

extern "C" fn in_parent() {
    FORKING.take();
}

extern "C" fn in_child() {
    GENERATION.fetch_add(1, Ordering::Relaxed);
    let Some(mut withheld) = FORKING.take() else { return };
    for descriptor in std::mem::take(&mut withheld.descriptors) {
        // SAFETY: its owner is behind a `Parental` or on a thread that the child does not have, so
        // it is never used or closed again.
        unsafe { libc::close(descriptor) };
    }
    for (start, end) in std::mem::take(&mut withheld.spans) {
        // SAFETY: these addresses are a view's, which the child must not use. If this fails they
        // stay unmapped, which faults too.
        let _ = unsafe { mapping::forbid(start..end) };
    }
}

/// Keeps a view's addresses from children, until [`release_span`].
pub(crate) fn withhold_span(span: Range<usize>) {
    withheld().spans.insert(span.start, span.end);
}

/// To be called before the span is unmapped.
pub(crate) fn release_span(start: usize) {
    withheld().spans.remove(&start);
}

/// A descriptor that is closed in forked children.
pub(crate) struct PrivateFd(ManuallyDrop<OwnedFd>);

impl PrivateFd {
    /// No fork can come between `open` and the descriptor's being listed.
    pub(crate) fn open<E>(open: impl FnOnce() -> Result<OwnedFd, E>) -> Result<Self, E> {
        let mut withheld = withheld();
        let descriptor = open()?;
        withheld.descriptors.insert(descriptor.as_raw_fd());
        Ok(Self(ManuallyDrop::new(descriptor)))
    }

    /// Takes over a descriptor that does no harm if a child that is forked just now keeps it.
    pub(crate) fn adopt(descriptor: OwnedFd) -> Self {
        withheld().descriptors.insert(descriptor.as_raw_fd());
        Self(ManuallyDrop::new(descriptor))
    }
}

impl AsFd for PrivateFd {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl Drop for PrivateFd {
    fn drop(&mut self) {
        let mut withheld = withheld();
        withheld.descriptors.remove(&self.0.as_raw_fd());
        // SAFETY: this is the field's last use.
        unsafe { ManuallyDrop::drop(&mut self.0) };
    }
}

/// A value that only the process that made it may use or drop. In a child its locks may be held
/// by threads that do not exist, so there it gives errors, and leaks.
pub(crate) struct Parental<T> {
    value: ManuallyDrop<T>,
    generation: u64,
}

impl<T> Parental<T> {
    pub(crate) fn new(value: T) -> Self {
        Self { value: ManuallyDrop::new(value), generation: generation() }
    }

    pub(crate) fn get(&self) -> Result<&T> {
        if self.generation == generation() {
            return Ok(&self.value);
        }
        Err(Error::Unavailable(
            "this object belongs to the parent process; connect again after a fork".into(),
        ))
    }
}

impl<T> Drop for Parental<T> {
    fn drop(&mut self) {
        if self.generation == generation() {
            // SAFETY: this is the field's last use.
            unsafe { ManuallyDrop::drop(&mut self.value) };
        }
    }
}
