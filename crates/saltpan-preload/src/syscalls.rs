//! `read`, `write` and their relatives.

use std::ffi::{CStr, c_int, c_uint, c_void};

use libc::{iovec, mmsghdr, msghdr, off_t, sockaddr, socklen_t, timespec};

use crate::first_write::{may_add, may_write};
use crate::next::interpose;
use crate::staging::PIECE_BYTES;
use crate::support::{pthread_testcancel, socket_option, uncancelled};
use crate::transfer::{after, any_in_view, in_view, is_seekable, readable};
use crate::{bounce, client, layers, next, writeback};

type Buffer = *mut c_void;

pub const WRITES: [&CStr; 8] = [
    c"write",
    c"pwrite",
    c"pwrite64",
    c"writev",
    c"pwritev",
    c"pwritev64",
    c"pwritev2",
    c"pwritev64v2",
];
const SOCKET_CALLS: [&CStr; 7] =
    [c"recv", c"recvfrom", c"recvmsg", c"recvmmsg", c"send", c"sendto", c"sendmsg"];

/// Leads the program's reads, writes and socket calls to the wrappers, if this library was loaded late.
///
/// A read that meets a missing page is cut short as at the end of a file, and Fortran takes such a
/// record for a whole one. The others fail, which Dask takes for a lost peer or a full disk.
pub fn wrap_transfers() {
    if !client::is_preloaded() {
        layers::wrap_reads();
        let reads = layers::READS.each_ref().map(|call| call.name);
        next::wrap_direct_calls(&[&reads[..], &WRITES, &SOCKET_CALLS].concat());
    }
}

/// Writes at the file's position, or at its end, with no other writer's bytes in between, as one
/// `write(2)` to a regular file does. `write_at` is given a place in the file, or -1 for its position.
///
/// # Safety
/// The parts must be readable.
unsafe fn write_at_once(
    file: c_int,
    parts: &[iovec],
    mut write_at: impl FnMut(Buffer, usize, off_t) -> isize,
) -> isize {
    let total = bounce::total_bytes(parts);
    let write = |from, len, _| write_at(from, len, -1);
    // SAFETY: the caller's promise. The other calls only ask about the file, or move its position.
    unsafe {
        let mut status: libc::stat = std::mem::zeroed();
        if total <= PIECE_BYTES
            || libc::fstat(file, &mut status) != 0
            || status.st_mode & libc::S_IFMT != libc::S_IFREG
        {
            return bounce::send(file, 0, parts, writeback::as_it_goes(file, write));
        }
        let is_whole = total <= writeback::MOST_DIRTY_BYTES || appends(file);
        // Too much to write at once, so its place in the file is taken first, in one step. A thread
        // that was cancelled after that would leave a hole.
        pthread_testcancel();
        let end = if is_whole { -1 } else { libc::lseek(file, total as off_t, libc::SEEK_CUR) };
        if end < 0 {
            return write_whole_if(file, || is_whole, parts, write);
        }
        let start = end - total as off_t;
        let write = |from, len, done| write_at(from, len, after(start, done));
        let done = uncancelled(|| write_whole_if(file, || false, parts, write));
        if done != total as isize {
            libc::lseek(file, start + done.max(0) as off_t, libc::SEEK_SET);
        }
        done
    }
}

/// Reads at the file's position, with no other reader taking bytes in between, as one `read(2)` of
/// a regular file does. `read_at` is given a place in the file, or -1 for its position.
///
/// # Safety
/// The parts must be writable.
unsafe fn read_at_once(
    file: c_int,
    parts: &[iovec],
    mut read_at: impl FnMut(Buffer, usize, off_t) -> isize,
) -> isize {
    let total = off_t::try_from(bounce::total_bytes(parts)).unwrap_or(off_t::MAX);
    // SAFETY: the caller's promise. The other calls only ask about the file, or move its position.
    unsafe {
        let mut status: libc::stat = std::mem::zeroed();
        let needs_pieces = total > PIECE_BYTES as off_t
            && libc::fstat(file, &mut status) == 0
            && status.st_mode & libc::S_IFMT == libc::S_IFREG
            && status.st_size > PIECE_BYTES as off_t;
        // Its place in the file is taken first, in one step, and what is left over is given back. A
        // thread that was cancelled in between would skip bytes.
        pthread_testcancel();
        let end = if needs_pieces { libc::lseek(file, total, libc::SEEK_CUR) } else { -1 };
        if end < 0 {
            return bounce::receive(file, parts, is_seekable(file), |to, len, _| {
                read_at(to, len, -1)
            });
        }
        let read = |to, len, done| read_at(to, len, after(end - total, done));
        let done = uncancelled(|| bounce::read(parts, true, read));
        if done as off_t != total {
            libc::lseek(file, done.max(0) as off_t - total, libc::SEEK_CUR);
        }
        done
    }
}

/// Linux then appends whatever place a call names.
pub fn appends(file: c_int) -> bool {
    // SAFETY: this only asks.
    let flags = unsafe { libc::fcntl(file, libc::F_GETFL) };
    flags >= 0 && flags & libc::O_APPEND != 0
}

/// Writes to a file in one call if that `is_needed`, and otherwise in pieces.
///
/// # Safety
/// The parts must be readable.
pub unsafe fn write_whole_if(
    file: c_int,
    is_needed: impl FnOnce() -> bool,
    parts: &[iovec],
    write: impl FnMut(Buffer, usize, usize) -> isize,
) -> isize {
    let total = bounce::total_bytes(parts);
    let write = writeback::as_it_goes(file, write);
    // SAFETY: the caller's promise.
    unsafe {
        match total > PIECE_BYTES && is_needed() {
            true => bounce::write_whole(parts, write),
            false => bounce::write(parts, write),
        }
    }
}

fn waits_for_all(flags: c_int) -> bool {
    flags & (libc::MSG_WAITALL | libc::MSG_PEEK) == libc::MSG_WAITALL
}

/// TCP drops the bytes of a call with `MSG_TRUNC`, and leaves the buffer alone. A copy back would put
/// whatever the staging buffer last held into the view.
fn discards(socket: c_int, flags: c_int) -> bool {
    flags & (libc::MSG_TRUNC | libc::MSG_ERRQUEUE) == libc::MSG_TRUNC
        && socket_option(socket, libc::SO_PROTOCOL)
            .is_some_and(|it| matches!(it, libc::IPPROTO_TCP | libc::IPPROTO_MPTCP))
}

fn one(iov_base: Buffer, iov_len: usize) -> iovec {
    iovec { iov_base, iov_len }
}

interpose! {
    ["read"] next(file: c_int, to: Buffer, len: usize) -> isize {
        let Some(parts) = in_view(to, len) else { return next(file, to, len) };
        read_at_once(file, &parts, |to, len, at| {
            if at < 0 { next(file, to, len) } else { libc::pread(file, to, len, at) }
        })
    }
    ["write"] next(file: c_int, from: Buffer, len: usize) -> isize {
        if !may_add(file, || Some(len)) {
            return -1;
        }
        let Some(parts) = in_view(from, len) else { return next(file, from, len) };
        write_at_once(file, &parts, |from, len, at| {
            if at < 0 { next(file, from, len) } else { libc::pwrite(file, from, len, at) }
        })
    }
    ["pread", "pread64"] next(file: c_int, to: Buffer, len: usize, at: off_t) -> isize {
        let Some(parts) = in_view(to, len) else { return next(file, to, len, at) };
        bounce::read(&parts, true, |to, len, done| next(file, to, len, after(at, done)))
    }
    ["pwrite", "pwrite64"] next(file: c_int, from: Buffer, len: usize, at: off_t) -> isize {
        if !may_add(file, || Some(len)) {
            return -1;
        }
        let Some(parts) = in_view(from, len) else { return next(file, from, len, at) };
        let write = |from, len, done| next(file, from, len, after(at, done));
        write_whole_if(file, || appends(file), &parts, write)
    }
    ["readv"] next(file: c_int, list: *const iovec, count: c_int) -> isize {
        let Some(parts) = any_in_view(list, count) else { return next(file, list, count) };
        read_at_once(file, parts, |to, len, at| {
            if at < 0 { next(file, &one(to, len), 1) } else { libc::pread(file, to, len, at) }
        })
    }
    ["writev"] next(file: c_int, list: *const iovec, count: c_int) -> isize {
        let each = (0..count.max(0) as usize).map(|at| (*list.add(at)).iov_len);
        if !may_add(file, || Some(each.fold(0, usize::saturating_add))) {
            return -1;
        }
        let Some(parts) = any_in_view(list, count) else { return next(file, list, count) };
        write_at_once(file, parts, |from, len, at| {
            if at < 0 { next(file, &one(from, len), 1) } else { libc::pwrite(file, from, len, at) }
        })
    }
    ["preadv", "preadv64"] next(file: c_int, list: *const iovec, count: c_int, at: off_t) -> isize {
        let Some(parts) = any_in_view(list, count) else { return next(file, list, count, at) };
        bounce::read(parts, true, |to, len, done| next(file, &one(to, len), 1, after(at, done)))
    }
    ["pwritev", "pwritev64"] next(file: c_int, list: *const iovec, count: c_int, at: off_t) -> isize {
        if !may_write(file) {
            return -1;
        }
        let Some(parts) = any_in_view(list, count) else { return next(file, list, count, at) };
        let write = |from, len, done| next(file, &one(from, len), 1, after(at, done));
        write_whole_if(file, || appends(file), parts, write)
    }
    ["preadv2", "preadv64v2"]
    next(file: c_int, list: *const iovec, count: c_int, at: off_t, flags: c_int) -> isize {
        let Some(parts) = any_in_view(list, count) else { return next(file, list, count, at, flags) };
        let read = |to, len, at| next(file, &one(to, len), 1, at, flags);
        match at {
            -1 => read_at_once(file, parts, read),
            _ => bounce::read(parts, true, |to, len, done| read(to, len, after(at, done))),
        }
    }
    ["pwritev2", "pwritev64v2"]
    next(file: c_int, list: *const iovec, count: c_int, at: off_t, flags: c_int) -> isize {
        if !may_write(file) {
            return -1;
        }
        let Some(parts) = any_in_view(list, count) else { return next(file, list, count, at, flags) };
        let write = |from, len, at| next(file, &one(from, len), 1, at, flags);
        let is_append = flags & libc::RWF_APPEND != 0;
        if at == -1 && !is_append {
            return write_at_once(file, parts, write);
        }
        let write = |from, len, done| write(from, len, after(at, done));
        write_whole_if(file, || is_append || appends(file), parts, write)
    }
    ["getrandom"] next(to: Buffer, len: usize, flags: c_int) -> isize {
        let Some(parts) = in_view(to, len) else { return next(to, len, flags) };
        bounce::read(&parts, true, |to, len, _| next(to, len, flags))
    }
    ["getentropy"] next(to: Buffer, len: usize) -> c_int {
        let Some(parts) = in_view(to, len) else { return next(to, len) };
        let fill = |to, len, _| if next(to, len) == 0 { len as isize } else { -1 };
        bounce::read(&parts, false, fill).min(0) as c_int
    }
}

interpose! {
    ["recv"] next(socket: c_int, to: Buffer, len: usize, flags: c_int) -> isize {
        let parts = in_view(to, len).filter(|_| !discards(socket, flags));
        let Some(parts) = parts else { return next(socket, to, len, flags) };
        bounce::receive(socket, &parts, waits_for_all(flags), |to, len, _| next(socket, to, len, flags))
    }
    ["send"] next(socket: c_int, from: Buffer, len: usize, flags: c_int) -> isize {
        let Some(parts) = in_view(from, len) else { return next(socket, from, len, flags) };
        bounce::send(socket, flags, &parts, |from, len, _| next(socket, from, len, flags))
    }
    ["recvfrom"] next(
        socket: c_int, to: Buffer, len: usize, flags: c_int, peer: *mut sockaddr, size: *mut socklen_t
    ) -> isize {
        let receive = |to, len, _| next(socket, to, len, flags, peer, size);
        let parts = in_view(to, len).filter(|_| !discards(socket, flags));
        let Some(parts) = parts else { return receive(to, len, 0) };
        bounce::receive(socket, &parts, waits_for_all(flags), receive)
    }
    ["sendto"] next(
        socket: c_int, from: Buffer, len: usize, flags: c_int, peer: *const sockaddr, size: socklen_t
    ) -> isize {
        let send = |from, len, _| next(socket, from, len, flags, peer, size);
        let Some(parts) = in_view(from, len) else { return send(from, len, 0) };
        bounce::send(socket, flags, &parts, send)
    }
    ["recvmsg"] next(socket: c_int, message: *mut msghdr, flags: c_int) -> isize {
        receive_message(socket, message, flags, |message| next(socket, message, flags))
    }
    ["recvmmsg"]
    next(socket: c_int, list: *mut mmsghdr, count: c_uint, flags: c_int, limit: *mut timespec) -> c_int {
        let Some(list) = messages_in_view(list, count) else {
            return next(socket, list, count, flags, limit);
        };
        let mut flags = flags;
        one_by_one(list, |message| {
            let len = receive_message(socket, message, flags, |piece| {
                let mut one = mmsghdr { msg_hdr: *piece, msg_len: 0 };
                let result = next(socket, &mut one, 1, flags, limit);
                *piece = one.msg_hdr;
                if result == 1 { one.msg_len as isize } else { -1 }
            });
            if flags & libc::MSG_WAITFORONE != 0 {
                flags |= libc::MSG_DONTWAIT;
            }
            // The kernel leaves the time that remains there.
            let is_late = len >= 0 && limit.as_ref().is_some_and(|it| (it.tv_sec, it.tv_nsec) == (0, 0));
            (len, is_late || message.msg_flags & libc::MSG_OOB != 0)
        })
    }
    ["sendmmsg"] next(socket: c_int, list: *mut mmsghdr, count: c_uint, flags: c_int) -> c_int {
        let Some(list) = messages_in_view(list, count.min(libc::UIO_MAXIOV as c_uint)) else {
            return next(socket, list, count, flags);
        };
        one_by_one(list, |message| {
            let len = libc::sendmsg(socket, message, flags | message.msg_flags & libc::MSG_EOR);
            let lens = (0..message.msg_iovlen).map(|nth| (*message.msg_iov.add(nth)).iov_len);
            (len, len >= 0 && (len as usize) < lens.sum())
        })
    }
    ["sendmsg"] next(socket: c_int, message: *const msghdr, flags: c_int) -> isize {
        let parts = readable(message, 1).first().and_then(|it| any_in_view(it.msg_iov, it.msg_iovlen));
        let Some(parts) = parts else { return next(socket, message, flags) };
        bounce::send(socket, flags, parts, |from, len, done| {
            next(socket, &piece_of(*message, &mut one(from, len), done), flags)
        })
    }
}

/// Does what `recvmsg` would, by calls of `receive`.
///
/// # Safety
/// The message must be null, or right for that call.
unsafe fn receive_message(
    socket: c_int,
    message: *mut msghdr,
    flags: c_int,
    mut receive: impl FnMut(*mut msghdr) -> isize,
) -> isize {
    // SAFETY: the caller's promise.
    unsafe {
        let parts =
            readable(message, 1).first().and_then(|it| any_in_view(it.msg_iov, it.msg_iovlen));
        let parts = parts.filter(|_| !discards(socket, flags));
        let Some(parts) = parts else { return receive(message) };
        bounce::receive(socket, parts, waits_for_all(flags), |to, len, done| {
            let mut part = one(to, len);
            let mut piece = piece_of(*message, &mut part, done);
            let result = receive(&mut piece);
            if done == 0 {
                (piece.msg_iov, piece.msg_iovlen) = ((*message).msg_iov, (*message).msg_iovlen);
                *message = piece;
            }
            result
        })
    }
}

/// A list of messages as far as it can be read, if some of their parts need bouncing.
///
/// # Safety
/// No other thread may use it.
unsafe fn messages_in_view<'a>(list: *mut mmsghdr, count: c_uint) -> Option<&'a mut [mmsghdr]> {
    // SAFETY: the caller's promise.
    unsafe {
        let has_part =
            |it: &mmsghdr| any_in_view(it.msg_hdr.msg_iov, it.msg_hdr.msg_iovlen).is_some();
        let messages = readable(list, count as usize);
        messages.iter().any(has_part).then(|| std::slice::from_raw_parts_mut(list, messages.len()))
    }
}

/// Moves messages until one fails or is the last. `transfer` returns its length and whether it is.
fn one_by_one(
    list: &mut [mmsghdr],
    mut transfer: impl FnMut(&mut msghdr) -> (isize, bool),
) -> c_int {
    let mut moved = 0;
    for entry in list {
        let mut message = entry.msg_hdr;
        let (len, is_last) = transfer(&mut message);
        if len < 0 {
            return if moved == 0 { -1 } else { moved };
        }
        *entry = mmsghdr { msg_hdr: message, msg_len: len as c_uint };
        moved += 1;
        if is_last {
            break;
        }
    }
    moved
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
    ["__recvfrom_chk"] next(
        socket: c_int, to: Buffer, len: usize, room: usize, flags: c_int, peer: *mut sockaddr,
        size: *mut socklen_t
    ) -> isize {
        match len > room {
            true => next(socket, to, len, room, flags, peer, size),
            false => libc::recvfrom(socket, to, len, flags, peer, size),
        }
    }
}
