//! `read`, `write` and their relatives.

use std::ffi::{c_int, c_void};

use libc::{iovec, msghdr, off_t, sockaddr, socklen_t};

use crate::bounce;
use crate::next::interpose;

type Buffer = *mut c_void;

/// The one part of a plain buffer, if it needs bouncing.
pub fn in_view(iov_base: Buffer, iov_len: usize) -> Option<[iovec; 1]> {
    Some([iovec { iov_base, iov_len }]).filter(|parts| bounce::is_needed(parts))
}

/// A list of parts, if some need bouncing.
///
/// # Safety
/// There must be `count` parts, if that is a count that the kernel takes.
unsafe fn any_in_view<'a>(parts: *const iovec, count: impl TryInto<c_int>) -> Option<&'a [iovec]> {
    let count = count.try_into().ok().filter(|count| (1..=libc::UIO_MAXIOV).contains(count))?;
    // SAFETY: the caller's promise.
    let parts =
        (!parts.is_null()).then(|| unsafe { std::slice::from_raw_parts(parts, count as usize) });
    parts.filter(|parts| bounce::is_needed(parts))
}

/// Whether reading again cannot wait for ever: it is a file or a device, not a pipe or a socket.
fn is_seekable(file: c_int) -> bool {
    // SAFETY: this moves nothing, and the caller's `errno` is put back.
    unsafe {
        let errno = *libc::__errno_location();
        let is_seekable = libc::lseek(file, 0, libc::SEEK_CUR) >= 0;
        *libc::__errno_location() = errno;
        is_seekable
    }
}

fn waits_for_all(flags: c_int) -> bool {
    flags & (libc::MSG_WAITALL | libc::MSG_PEEK) == libc::MSG_WAITALL
}

/// A place in a file, `done` bytes on. For `preadv2`, -1 is the file's own position.
fn after(at: off_t, done: usize) -> off_t {
    if at < 0 { at } else { at + done as off_t }
}

fn one(iov_base: Buffer, iov_len: usize) -> iovec {
    iovec { iov_base, iov_len }
}

interpose! {
    ["read"] next(file: c_int, to: Buffer, len: usize) -> isize {
        let Some(parts) = in_view(to, len) else { return next(file, to, len) };
        bounce::read(&parts, is_seekable(file), |to, len, _| next(file, to, len))
    }
    ["write"] next(file: c_int, from: Buffer, len: usize) -> isize {
        let Some(parts) = in_view(from, len) else { return next(file, from, len) };
        bounce::write(&parts, |from, len, _| next(file, from, len))
    }
    ["pread", "pread64"] next(file: c_int, to: Buffer, len: usize, at: off_t) -> isize {
        let Some(parts) = in_view(to, len) else { return next(file, to, len, at) };
        bounce::read(&parts, true, |to, len, done| next(file, to, len, after(at, done)))
    }
    ["pwrite", "pwrite64"] next(file: c_int, from: Buffer, len: usize, at: off_t) -> isize {
        let Some(parts) = in_view(from, len) else { return next(file, from, len, at) };
        bounce::write(&parts, |from, len, done| next(file, from, len, after(at, done)))
    }
    ["readv"] next(file: c_int, list: *const iovec, count: c_int) -> isize {
        let Some(parts) = any_in_view(list, count) else { return next(file, list, count) };
        bounce::read(parts, is_seekable(file), |to, len, _| next(file, &one(to, len), 1))
    }
    ["writev"] next(file: c_int, list: *const iovec, count: c_int) -> isize {
        let Some(parts) = any_in_view(list, count) else { return next(file, list, count) };
        bounce::write(parts, |from, len, _| next(file, &one(from, len), 1))
    }
    ["preadv", "preadv64"] next(file: c_int, list: *const iovec, count: c_int, at: off_t) -> isize {
        let Some(parts) = any_in_view(list, count) else { return next(file, list, count, at) };
        bounce::read(parts, true, |to, len, done| next(file, &one(to, len), 1, after(at, done)))
    }
    ["pwritev", "pwritev64"] next(file: c_int, list: *const iovec, count: c_int, at: off_t) -> isize {
        let Some(parts) = any_in_view(list, count) else { return next(file, list, count, at) };
        bounce::write(parts, |from, len, done| next(file, &one(from, len), 1, after(at, done)))
    }
    ["preadv2", "preadv64v2"]
    next(file: c_int, list: *const iovec, count: c_int, at: off_t, flags: c_int) -> isize {
        let Some(parts) = any_in_view(list, count) else { return next(file, list, count, at, flags) };
        let read = |to, len, done| next(file, &one(to, len), 1, after(at, done), flags);
        bounce::read(parts, is_seekable(file), read)
    }
    ["pwritev2", "pwritev64v2"]
    next(file: c_int, list: *const iovec, count: c_int, at: off_t, flags: c_int) -> isize {
        let Some(parts) = any_in_view(list, count) else { return next(file, list, count, at, flags) };
        bounce::write(parts, |from, len, done| next(file, &one(from, len), 1, after(at, done), flags))
    }
}

interpose! {
    ["recv"] next(socket: c_int, to: Buffer, len: usize, flags: c_int) -> isize {
        let Some(parts) = in_view(to, len) else { return next(socket, to, len, flags) };
        bounce::read(&parts, waits_for_all(flags), |to, len, _| next(socket, to, len, flags))
    }
    ["send"] next(socket: c_int, from: Buffer, len: usize, flags: c_int) -> isize {
        let Some(parts) = in_view(from, len) else { return next(socket, from, len, flags) };
        bounce::write(&parts, |from, len, _| next(socket, from, len, flags))
    }
    ["recvfrom"] next(
        socket: c_int, to: Buffer, len: usize, flags: c_int, peer: *mut sockaddr, size: *mut socklen_t
    ) -> isize {
        let receive = |to, len, _| next(socket, to, len, flags, peer, size);
        let Some(parts) = in_view(to, len) else { return receive(to, len, 0) };
        bounce::read(&parts, waits_for_all(flags), receive)
    }
    ["sendto"] next(
        socket: c_int, from: Buffer, len: usize, flags: c_int, peer: *const sockaddr, size: socklen_t
    ) -> isize {
        let send = |from, len, _| next(socket, from, len, flags, peer, size);
        let Some(parts) = in_view(from, len) else { return send(from, len, 0) };
        bounce::write(&parts, send)
    }
    ["recvmsg"] next(socket: c_int, message: *mut msghdr, flags: c_int) -> isize {
        let parts = message.as_ref().and_then(|it| any_in_view(it.msg_iov, it.msg_iovlen));
        let Some(parts) = parts else { return next(socket, message, flags) };
        bounce::read(parts, waits_for_all(flags), |to, len, done| {
            let mut part = one(to, len);
            let mut piece = piece_of(*message, &mut part, done);
            let result = next(socket, &mut piece, flags);
            if done == 0 {
                (piece.msg_iov, piece.msg_iovlen) = ((*message).msg_iov, (*message).msg_iovlen);
                *message = piece;
            }
            result
        })
    }
    ["sendmsg"] next(socket: c_int, message: *const msghdr, flags: c_int) -> isize {
        let parts = message.as_ref().and_then(|it| any_in_view(it.msg_iov, it.msg_iovlen));
        let Some(parts) = parts else { return next(socket, message, flags) };
        bounce::write(parts, |from, len, done| {
            next(socket, &piece_of(*message, &mut one(from, len), done), flags)
        })
    }
}

/// A message with one part. Its ancillary data goes with the first piece only.
fn piece_of(mut message: msghdr, part: &mut iovec, done: usize) -> msghdr {
    (message.msg_iov, message.msg_iovlen) = (part, 1);
    if done > 0 {
        (message.msg_control, message.msg_controllen) = (std::ptr::null_mut(), 0);
    }
    message
}

// What `_FORTIFY_SOURCE` calls in place of the above. These do not pass through them.
interpose! {
    ["__read_chk"] next(file: c_int, to: Buffer, len: usize, room: usize) -> isize {
        if len > room { next(file, to, len, room) } else { libc::read(file, to, len) }
    }
    ["__pread_chk", "__pread64_chk"]
    next(file: c_int, to: Buffer, len: usize, at: off_t, room: usize) -> isize {
        if len > room { next(file, to, len, at, room) } else { libc::pread(file, to, len, at) }
    }
    ["__recv_chk"] next(socket: c_int, to: Buffer, len: usize, room: usize, flags: c_int) -> isize {
        if len > room { next(socket, to, len, room, flags) } else { libc::recv(socket, to, len, flags) }
    }
}
