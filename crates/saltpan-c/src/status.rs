//! Errors, as a code and a message for each thread.

use std::cell::{Cell, RefCell};
use std::ffi::{CString, c_char, c_int};
use std::mem::ManuallyDrop;

use saltpan_client::{deferring_signals, uncancelled};
use saltpan_proto::{Error, ErrorKind, Reason, Result};

thread_local! {
    static LAST_ERROR: RefCell<CString> = RefCell::default();
    /// Takes its place once it is destroyed, which is before the handlers of `atexit` run.
    static LATE_ERROR: Cell<Option<ManuallyDrop<CString>>> = const { Cell::new(None) };
}

/// Runs the body of a call, and turns its result into a `saltpan_status`.
pub fn status(body: impl FnOnce() -> Result<()>) -> c_int {
    saltpan_team::guard_process();
    let Err(error) = uncancelled(|| deferring_signals(body)) else { return 0 };
    let message = || c_string(&error.to_string());
    if LAST_ERROR.try_with(|last| last.replace(message())).is_err() {
        drop(LATE_ERROR.replace(Some(ManuallyDrop::new(message()))).map(ManuallyDrop::into_inner));
    }
    code(error)
}

fn code(error: Error) -> c_int {
    match (error.reason, error.kind) {
        (Some(Reason::TeamBroken), _) => 12,
        (Some(Reason::NotRepeatable), _) => 13,
        (Some(Reason::InDoubt), _) => 14,
        (_, ErrorKind::RangeLost(_)) => 1,
        (_, ErrorKind::Unavailable) => 2,
        (_, ErrorKind::Refused) => 3,
        (_, ErrorKind::NoSpace) => 4,
        (_, ErrorKind::OutcomeUnknown(_)) => 5,
        (_, ErrorKind::NotFound) => 6,
        (_, ErrorKind::AlreadyExists) => 7,
        (_, ErrorKind::PermissionDenied) => 8,
        (_, ErrorKind::Deadlock) => 9,
        (_, ErrorKind::BadIndex) => 10,
        (_, ErrorKind::BadValue) => 11,
    }
}

/// The body of a call that only gives up a handle.
pub fn end<T>(handle: T) {
    uncancelled(|| deferring_signals(|| drop(handle)));
}

/// Converts text to a C string.
pub fn c_string(text: &str) -> CString {
    CString::new(text.replace('\0', " ")).unwrap_or_default()
}

#[unsafe(no_mangle)]
extern "C" fn saltpan_last_error() -> *const c_char {
    LAST_ERROR.try_with(|message| message.borrow().as_ptr()).unwrap_or_else(|_| {
        let message = LATE_ERROR.take();
        let text = message.as_ref().map_or(c"".as_ptr(), |message| message.as_ptr());
        LATE_ERROR.set(message);
        text
    })
}
