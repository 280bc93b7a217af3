//! Values that belong to one process, which a forked child must not use.

use std::marker::PhantomData;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicPtr, AtomicU64, Ordering};

use crate::{Error, Result};

static GENERATION: AtomicU64 = AtomicU64::new(0);

/// How many forks lie between the first process that connected and this one.
pub(crate) fn generation() -> u64 {
    GENERATION.load(Ordering::Relaxed)
}

/// Runs in a forked child, after which its parent's values are not its own.
pub(crate) fn begin_generation() {
    GENERATION.fetch_add(1, Ordering::Relaxed);
}

/// A static that each process makes for itself, without touching its parent's locks.
pub struct PerProcess<T>(AtomicPtr<(u64, OnceLock<T>)>);

impl<T: Send + Sync> PerProcess<T> {
    /// It has no value yet.
    #[expect(clippy::new_without_default)]
    pub const fn new() -> Self {
        Self(AtomicPtr::new(std::ptr::null_mut()))
    }

    /// The value, made anew if it is the parent's or is no longer usable. Old ones are leaked.
    pub fn get(&self, is_usable: impl Fn(&T) -> bool, make: impl FnOnce() -> T) -> &T {
        loop {
            let current = self.0.load(Ordering::Acquire);
            // SAFETY: cells are leaked, so one that was published stays valid.
            if let Some((made_in, value)) = unsafe { current.as_ref() }
                && *made_in == generation()
                && value.get().is_none_or(&is_usable)
            {
                return value.get_or_init(make);
            }
            let fresh = Box::into_raw(Box::new((generation(), OnceLock::new())));
            let _ = self.0.compare_exchange(current, fresh, Ordering::AcqRel, Ordering::Acquire);
        }
    }
}

/// A value that only the process that made it may use or drop. In a child its locks may be held
/// by threads that do not exist, so there it gives errors, and leaks.
pub(crate) struct ProcessOwned<T>(AtomicPtr<(u64, T)>, PhantomData<T>);

impl<T> ProcessOwned<T> {
    pub(crate) fn new(value: T) -> Self {
        Self(Box::into_raw(Box::new((generation(), value))).into(), PhantomData)
    }

    pub(crate) fn get(&self) -> Result<&T> {
        // SAFETY: a value is freed only when `self` is dropped.
        let (made_in, value) = unsafe { &*self.0.load(Ordering::Acquire) };
        if *made_in == generation() {
            return Ok(value);
        }
        Err(Error::unavailable(
            "this object belongs to the parent process; connect again after a fork",
        ))
    }

    /// Gives a child a value of its own. The parent's is leaked.
    pub(crate) fn replace_in_child(&self, value: T) {
        self.0.store(Box::into_raw(Box::new((generation(), value))), Ordering::Release);
    }
}

impl<T> Drop for ProcessOwned<T> {
    fn drop(&mut self) {
        if self.get().is_ok() {
            // SAFETY: it came from a box, and this is its last use.
            drop(unsafe { Box::from_raw(*self.0.get_mut()) });
        }
    }
}
