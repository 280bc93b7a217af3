//! Errors, as a code and a message for each thread.

use std::cell::{Cell, RefCell};
use std::ffi::{CString, c_char, c_int};
use std::mem::ManuallyDrop;

use saltpan_client::{deferring_signals, uncancelled};
use saltpan_proto::{Error, Reason, Result};

thread_local! {
    static LAST_ERROR: RefCell<CString> = RefCell::default();
    /// Takes its place once it is destroyed, which is before the handlers of `atexit` run.
    static LATE_ERROR: Cell<Option<ManuallyDrop<CString>>> = const { Cell::new(None) };
}

/// Runs the body of a call, and turns its result into a `saltpan_status`.
pub fn status(body: impl FnOnce() -> Result<()>) -> c_int {
    let Err(error) = uncancelled(|| deferring_signals(body)) else { return 0 };
    let message = || c_string(&error.to_string());
    if LAST_ERROR.try_with(|last| last.replace(message())).is_err() {
        drop(LATE_ERROR.replace(Some(ManuallyDrop::new(message()))).map(ManuallyDrop::into_inner));
    }
    code(error)
}

fn code(error: Error) -> c_int {
    match error {
        Error::Because { reason: Reason::TeamBroken, .. } => 12,
        Error::Because { reason: Reason::NotRepeatable, .. } => 13,
        Error::Because { .. } => code(error.without_reason()),
        Error::RangeLost { .. } => 1,
        Error::Unavailable(_) => 2,
        Error::Refused(_) => 3,
        Error::NoSpace(_) => 4,
        Error::OutcomeUnknown(_) => 5,
        Error::NotFound(_) => 6,
        Error::AlreadyExists(_) => 7,
        Error::PermissionDenied(_) => 8,
        Error::Deadlock(_) => 9,
        Error::BadIndex(_) => 10,
        Error::BadValue(_) => 11,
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
