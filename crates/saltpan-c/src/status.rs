//! Errors, as a code and a message for each thread.

use std::cell::RefCell;
use std::ffi::{CString, c_char, c_int};

use saltpan_proto::{Error, Result};

thread_local! {
    static LAST_ERROR: RefCell<CString> = RefCell::default();
}

/// Runs the body of a call, and turns its result into a `saltpan_status`.
pub fn status(body: impl FnOnce() -> Result<()>) -> c_int {
    let Err(error) = body() else { return 0 };
    LAST_ERROR.set(c_string(&error.to_string()));
    match error {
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

/// Converts text to a C string.
pub fn c_string(text: &str) -> CString {
    CString::new(text.replace('\0', " ")).unwrap_or_default()
}

#[unsafe(no_mangle)]
extern "C" fn saltpan_last_error() -> *const c_char {
    LAST_ERROR.with_borrow(|message| message.as_ptr())
}
