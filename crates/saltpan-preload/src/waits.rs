//! Locks, conditions and semaphores that lie in a view or a spill.
//!
//! The kernel reads the word that a thread sleeps on, and again when a stopped program goes on. If
//! the page is not there, the C library aborts. So it is pinned for as long as a thread may sleep.

use std::ffi::{c_int, c_void};

use crate::client::{self, Pin};
use crate::next::interpose;
use crate::spans;
use crate::support::keeping_errno;

type Object = *mut c_void;
type Time = *const libc::timespec;

/// None of these objects is larger.
const MAX_OBJECT_BYTES: usize = 64;

/// Undoing a pin must not hide why a wait has failed.
struct Pinned(Option<Pin>);

impl Pinned {
    /// If the node has no room, the wait goes ahead as it is.
    fn new(object: Object) -> Self {
        let start = object.addr();
        let pin =
            |end: usize| keeping_errno(|| client::pin(start..end.min(start + MAX_OBJECT_BYTES)));
        Self(spans::end_of(start).and_then(pin))
    }
}

impl Drop for Pinned {
    fn drop(&mut self) {
        if let Some(pin) = self.0.take() {
            keeping_errno(|| drop(pin));
        }
    }
}

/// Takes an object. Pinning is slow, so it first tries without waiting, which fails with `busy`.
#[inline]
fn take(
    object: Object,
    (attempt, busy): (impl FnOnce() -> c_int, c_int),
    wait: impl FnOnce() -> c_int,
) -> c_int {
    if !spans::contain(object, 1) {
        return wait();
    }
    let result = attempt();
    if result != busy {
        return result;
    }
    let _pinned = Pinned::new(object);
    wait()
}

/// # Safety
/// It must be a mutex, and likewise below.
unsafe fn lock(mutex: Object, wait: impl FnOnce() -> c_int) -> c_int {
    // SAFETY: the caller's promise.
    take(mutex, (|| unsafe { libc::pthread_mutex_trylock(mutex.cast()) }, libc::EBUSY), wait)
}

unsafe fn lock_to_read(lock: Object, wait: impl FnOnce() -> c_int) -> c_int {
    // SAFETY: the caller's promise.
    take(lock, (|| unsafe { libc::pthread_rwlock_tryrdlock(lock.cast()) }, libc::EBUSY), wait)
}

unsafe fn lock_to_write(lock: Object, wait: impl FnOnce() -> c_int) -> c_int {
    // SAFETY: the caller's promise.
    take(lock, (|| unsafe { libc::pthread_rwlock_trywrlock(lock.cast()) }, libc::EBUSY), wait)
}

unsafe fn decrement(semaphore: Object, wait: impl FnOnce() -> c_int) -> c_int {
    // SAFETY: the caller's promise.
    take(semaphore, (|| unsafe { libc::sem_trywait(semaphore.cast()) }, -1), wait)
}

#[inline]
fn pinning<const N: usize>(objects: [Object; N], wait: impl FnOnce() -> c_int) -> c_int {
    if !objects.iter().any(|&object| spans::contain(object, 1)) {
        return wait();
    }
    let _pinned = objects.map(Pinned::new);
    wait()
}

interpose! {
    ["pthread_mutex_lock", "mtx_lock"] next(it: Object) -> c_int {
        lock(it, || next(it))
    }
    ["pthread_mutex_timedlock", "mtx_timedlock"] next(it: Object, until: Time) -> c_int {
        lock(it, || next(it, until))
    }
    ["pthread_mutex_clocklock"] next(it: Object, clock: c_int, until: Time) -> c_int {
        lock(it, || next(it, clock, until))
    }
    ["pthread_rwlock_rdlock"] next(it: Object) -> c_int {
        lock_to_read(it, || next(it))
    }
    ["pthread_rwlock_timedrdlock"] next(it: Object, until: Time) -> c_int {
        lock_to_read(it, || next(it, until))
    }
    ["pthread_rwlock_clockrdlock"] next(it: Object, clock: c_int, until: Time) -> c_int {
        lock_to_read(it, || next(it, clock, until))
    }
    ["pthread_rwlock_wrlock"] next(it: Object) -> c_int {
        lock_to_write(it, || next(it))
    }
    ["pthread_rwlock_timedwrlock"] next(it: Object, until: Time) -> c_int {
        lock_to_write(it, || next(it, until))
    }
    ["pthread_rwlock_clockwrlock"] next(it: Object, clock: c_int, until: Time) -> c_int {
        lock_to_write(it, || next(it, clock, until))
    }
    ["sem_wait"] next(it: Object) -> c_int {
        decrement(it, || next(it))
    }
    ["sem_timedwait"] next(it: Object, until: Time) -> c_int {
        decrement(it, || next(it, until))
    }
    ["sem_clockwait"] next(it: Object, clock: c_int, until: Time) -> c_int {
        decrement(it, || next(it, clock, until))
    }
    ["pthread_barrier_wait"] next(it: Object) -> c_int {
        pinning([it], || next(it))
    }
    ["pthread_cond_wait", "cnd_wait"] next(it: Object, mutex: Object) -> c_int {
        pinning([it, mutex], || next(it, mutex))
    }
    ["pthread_cond_timedwait", "cnd_timedwait"] next(it: Object, mutex: Object, until: Time) -> c_int {
        pinning([it, mutex], || next(it, mutex, until))
    }
    ["pthread_cond_clockwait"] next(it: Object, mutex: Object, clock: c_int, until: Time) -> c_int {
        pinning([it, mutex], || next(it, mutex, clock, until))
    }
}
