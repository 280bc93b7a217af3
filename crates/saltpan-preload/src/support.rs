//! Locking, `errno`, cancellation, sockets' options, descriptors' files, and stopping the program.

use std::ffi::{c_char, c_int};
use std::io::Write;
use std::sync::{Mutex, MutexGuard, PoisonError};

use libc::{AT_FDCWD, syscall};

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

pub fn keeping_errno<T>(work: impl FnOnce() -> T) -> T {
    // SAFETY: it is this thread's own.
    unsafe {
        let (errno, result) = (*libc::__errno_location(), work());
        *libc::__errno_location() = errno;
        result
    }
}

// From pthread.h.
const CANCEL_DISABLE: c_int = 1;

unsafe extern "C-unwind" {
    fn pthread_setcancelstate(state: c_int, old: *mut c_int) -> c_int;
    /// Ends the thread, if it has been cancelled.
    pub safe fn pthread_testcancel();
}

/// Puts off the thread's cancellation. One that met a function of the `libc` crate, which is declared
/// never to unwind, could abort the program.
pub fn uncancelled<T>(work: impl FnOnce() -> T) -> T {
    let mut state = 0;
    // SAFETY: it is this thread's own, and is put back.
    unsafe {
        pthread_setcancelstate(CANCEL_DISABLE, &mut state);
        let result = work();
        pthread_setcancelstate(state, &mut state);
        result
    }
}

/// An option that is one `int`. `None` if it is no socket.
pub fn socket_option(file: c_int, name: c_int) -> Option<c_int> {
    let (mut value, mut len): (c_int, _) = (0, size_of::<c_int>() as libc::socklen_t);
    let out = (&raw mut value).cast();
    // SAFETY: there is room for that much.
    let ask = || unsafe { libc::getsockopt(file, libc::SOL_SOCKET, name, out, &mut len) };
    (keeping_errno(ask) == 0).then_some(value)
}

/// An empty path stands for `dir` itself.
pub fn describe(dir: c_int, path: *const c_char) -> Option<libc::stat> {
    // SAFETY: zeros are a valid description, and the kernel checks the path's address.
    unsafe {
        let mut found: libc::stat = std::mem::zeroed();
        let result = syscall(libc::SYS_newfstatat, dir, path, &raw mut found, libc::AT_EMPTY_PATH);
        (result == 0).then_some(found)
    }
}

/// Writes the path of a descriptor's file, and gives its length.
pub fn path_of(dir: c_int, to: &mut [u8]) -> Option<usize> {
    let mut link = [0u8; 40];
    write!(&mut link[..], "/proc/thread-self/fd/{dir}").ok()?;
    // SAFETY: there is room for that much, and the link's name ends in a zero.
    let len = unsafe {
        match dir {
            AT_FDCWD => syscall(libc::SYS_getcwd, to.as_mut_ptr(), to.len()) - 1,
            _ => syscall(libc::SYS_readlinkat, AT_FDCWD, link.as_ptr(), to.as_mut_ptr(), to.len()),
        }
    };
    usize::try_from(len).ok()
}

/// Prints a line. Signal handlers may call this.
pub fn warn(problem: &str) {
    warn_in_parts(&[problem.as_bytes()]);
}

pub fn warn_in_parts(problem: &[&[u8]]) {
    for part in [&b"saltpan: "[..]].iter().chain(problem).chain([&&b"\n"[..]]) {
        // SAFETY: the text is this long.
        unsafe { syscall(libc::SYS_write, libc::STDERR_FILENO, part.as_ptr(), part.len()) };
    }
}

/// Ends the program, when going on would give it wrong bytes.
pub fn die(problem: &str) -> ! {
    warn(problem);
    std::process::abort()
}
