//! Lets the threads of `SIGEV_THREAD` timers take faults. The C library starts them with all signals
//! blocked.
//!
//! Such a thread may start after its timer is deleted, so nothing is kept for a timer. Each of the
//! program's functions gets a starter of its own instead, and the timer's value is passed on.

use std::ffi::{c_int, c_void};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use crate::next::interpose;
use crate::signals;

/// It may end its thread, and so unwind.
type Notify = unsafe extern "C-unwind" fn(value: usize);

/// A `sigevent`, with the fields that are for threads.
#[repr(C)]
#[derive(Clone, Copy)]
struct Event {
    value: usize,
    signal: c_int,
    kind: c_int,
    function: usize,
    rest: [usize; 5],
}

macro_rules! starters {
    ($($row:literal)+) => {
        [$([start::<$row, 0>, start::<$row, 1>, start::<$row, 2>, start::<$row, 3>]),+]
    };
}

static STARTERS: [[Notify; 4]; 16] = starters!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
/// The function that each starter calls, or zero if it has none yet.
static FUNCTIONS: [[AtomicUsize; 4]; 16] = [const { [const { AtomicUsize::new(0) }; _] }; _];

unsafe extern "C-unwind" fn start<const ROW: usize, const COLUMN: usize>(value: usize) {
    signals::unblock_faults();
    // SAFETY: the program gave this function for a timer, and the value is that timer's.
    unsafe { std::mem::transmute::<usize, Notify>(FUNCTIONS[ROW][COLUMN].load(SeqCst))(value) }
}

/// `None` if all are taken.
fn starter_of(function: usize) -> Option<Notify> {
    let takes = |place: &AtomicUsize| {
        place.compare_exchange(0, function, SeqCst, SeqCst).err().is_none_or(|it| it == function)
    };
    Some(STARTERS.as_flattened()[FUNCTIONS.as_flattened().iter().position(takes)?])
}

interpose! {
    ["timer_create"] next(clock: libc::clockid_t, event: *const Event, timer: *mut c_void) -> c_int {
        let for_thread = event.as_ref().filter(|it| it.kind == libc::SIGEV_THREAD && it.function != 0);
        match for_thread.and_then(|it| Some(Event { function: starter_of(it.function)? as usize, ..*it })) {
            Some(event) => next(clock, &event, timer),
            None => next(clock, event, timer),
        }
    }
}
