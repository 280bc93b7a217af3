//! Checked conversions of what C passes in and gets back.
//!
//! Plain pointers cross as `Option<&T>` and `Option<Box<T>>`, which have the same layout.

use std::ffi::{CStr, c_char, c_int};
use std::mem::MaybeUninit;
use std::time::Duration;

use saltpan_proto::{Error, Result};

/// An output pointer, which may be null.
pub type Out<'a, T> = Option<&'a mut MaybeUninit<T>>;

/// Stores a result, if the caller wants it.
pub fn give<T>(out: Out<T>, value: T) {
    if let Some(out) = out {
        out.write(value);
    }
}

/// Rejects a null pointer.
pub fn required<T>(pointer: Option<T>, what: &str) -> Result<T> {
    pointer.ok_or_else(|| Error::bad_value(format!("{what} is NULL")))
}

fn check_not_null<T>(pointer: *const T, what: &str) -> Result<()> {
    required((!pointer.is_null()).then_some(()), what)
}

/// Rejects a negative number.
pub fn unsigned<T: TryFrom<i64>>(number: impl Into<i64>, what: &str) -> Result<T> {
    let number = number.into();
    T::try_from(number).map_err(|_| Error::bad_value(format!("{what} cannot be {number}")))
}

/// A time limit in seconds. A negative or infinite one means no limit.
pub fn timeout(seconds: f64) -> Option<Duration> {
    Duration::try_from_secs_f64(seconds).ok()
}

/// A C string.
pub unsafe fn text<'a>(pointer: *const c_char, what: &str) -> Result<&'a str> {
    check_not_null(pointer, what)?;
    // SAFETY: it is not null, and the caller promises that it ends in a zero.
    let text = unsafe { CStr::from_ptr(pointer) };
    text.to_str().map_err(|_| Error::bad_value(format!("{what} is not UTF-8")))
}

/// A C array, which may be null if it is empty.
pub unsafe fn items<'a, T>(pointer: *const T, count: usize, what: &str) -> Result<&'a [T]> {
    if count == 0 {
        return Ok(&[]);
    }
    check_not_null(pointer, what)?;
    // SAFETY: it is not null, and the caller promises `count` items.
    Ok(unsafe { std::slice::from_raw_parts(pointer, count) })
}

/// A C buffer to fill, which may be null if it is empty.
pub unsafe fn buffer<'a>(pointer: *mut u8, bytes: usize, what: &str) -> Result<&'a mut [u8]> {
    if bytes == 0 {
        return Ok(&mut []);
    }
    check_not_null(pointer, what)?;
    // SAFETY: it is not null, and the caller promises room for `bytes`.
    Ok(unsafe { std::slice::from_raw_parts_mut(pointer, bytes) })
}

/// Stores a list of lengths or positions, if the caller wants it.
pub unsafe fn give_list(out: *mut i64, values: &[u64]) {
    if !out.is_null() {
        // SAFETY: the caller promises room for them all. They are under 2^60, so they fit an i64.
        unsafe { out.copy_from_nonoverlapping(values.as_ptr().cast(), values.len()) };
    }
}

/// Stores a shape and its number of axes.
pub unsafe fn give_shape(axes: Out<c_int>, out: *mut i64, shape: &[u64]) {
    give(axes, shape.len() as c_int);
    // SAFETY: the caller promises room for every axis.
    unsafe { give_list(out, shape) };
}
