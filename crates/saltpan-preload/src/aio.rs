//! POSIX AIO, whose threads in the C library reach the kernel without passing through `syscalls`.
//!
//! A request whose buffer is in a view is replaced by a [`Substitute`] with a buffer of ordinary
//! memory. The program's own request is in progress until that has ended and its bytes are copied.

use std::ffi::{c_int, c_void};
use std::sync::atomic::{AtomicI32, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use libc::{EINPROGRESS, LIO_NOP, LIO_NOWAIT, LIO_READ, LIO_WAIT, LIO_WRITE, timespec};

use crate::first_write::may_write;
use crate::next::{Next, interpose};
use crate::spans;
use crate::staging::{PIECE_BYTES, Staging};
use crate::support::{die, lock};

/// In place of the scheduling policy, which the C library sets in every request that it is given.
const SUBSTITUTED: c_int = -0x5A17;
const POLL_EVERY: Duration = Duration::from_micros(200);

/// The descriptor of each substitute that has not finished.
static UNFINISHED: Mutex<Vec<c_int>> = Mutex::new(Vec::new());

/// glibc's `struct aiocb`, with its private fields.
#[repr(C)]
#[derive(Clone, Copy)]
struct Request {
    file: c_int,
    operation: c_int,
    priority: c_int,
    buffer: *mut u8,
    len: usize,
    event: Event,
    next: *mut c_void,
    absolute_priority: c_int,
    policy: c_int,
    error: c_int,
    result: isize,
    offset: libc::off_t,
    reserved: [u8; 32],
}

/// `struct sigevent`.
#[repr(C)]
#[derive(Clone, Copy)]
struct Event {
    value: *mut c_void,
    signal: c_int,
    kind: c_int,
    function: Option<unsafe extern "C" fn(*mut c_void)>,
    attributes: *mut c_void,
    reserved: [u8; 32],
}

const _: () = assert!(size_of::<Request>() == size_of::<libc::aiocb>());

/// Tells the program of an end, when it is dropped.
struct Notice(Event);

// SAFETY: the event is the program's, which expects it to be delivered from another thread.
unsafe impl Send for Notice {}
// SAFETY: it is used only when it is dropped.
unsafe impl Sync for Notice {}

impl Drop for Notice {
    fn drop(&mut self) {
        // SAFETY: the event is valid, and a list of no requests has ended at once.
        unsafe { submit_list(LIO_NOWAIT, &[], &raw mut self.0) };
    }
}

/// Lists a descriptor as [`UNFINISHED`] until it is dropped.
struct Unfinished(c_int);

impl Unfinished {
    fn new(file: c_int) -> Self {
        lock(&UNFINISHED).push(file);
        Self(file)
    }
}

impl Drop for Unfinished {
    fn drop(&mut self) {
        let mut all = lock(&UNFINISHED);
        if let Some(at) = all.iter().position(|&file| file == self.0) {
            all.swap_remove(at);
        }
    }
}

struct Substitute {
    request: Request,
    original: *mut Request,
    copy: Option<Staging>,
    _listed: Unfinished,
    /// Of the list that it is part of.
    _list_end: Option<Arc<Notice>>,
}

/// The C library's own `lio_listio`.
unsafe fn submit_list(mode: c_int, list: &[*mut Request], event: *mut Event) -> c_int {
    type Function = unsafe extern "C" fn(c_int, *const *mut Request, c_int, *mut Event) -> c_int;
    static NEXT: Next = Next::new("lio_listio\0");
    let Some(address) = NEXT.address_anywhere() else { return fail(libc::ENOSYS) };
    // SAFETY: it has this type, and the caller has made the promises that it asks for.
    unsafe {
        std::mem::transmute::<usize, Function>(address)(mode, list.as_ptr(), list.len() as _, event)
    }
}

/// Returns when the C library has done with a request.
unsafe fn await_end(request: *mut Request) {
    type Error = unsafe extern "C" fn(*mut Request) -> c_int;
    type Suspend = unsafe extern "C" fn(*const *mut Request, c_int, *const timespec) -> c_int;
    static NEXT: [Next; 2] = [Next::new("aio_error\0"), Next::new("aio_suspend\0")];
    let [Some(error), Some(suspend)] = NEXT.each_ref().map(Next::address_anywhere) else {
        die("the C library has no aio_suspend")
    };
    // SAFETY: they have these types, and the request has been submitted.
    unsafe {
        while std::mem::transmute::<usize, Error>(error)(request) == EINPROGRESS {
            std::mem::transmute::<usize, Suspend>(suspend)(&request, 1, std::ptr::null());
        }
    }
}

fn fail(error: c_int) -> c_int {
    // SAFETY: it is this thread's own.
    unsafe { *libc::__errno_location() = error };
    -1
}

// Each function below is given the program's own requests, which stay valid while they are in progress.

unsafe fn error_of<'a>(request: *mut Request) -> &'a AtomicI32 {
    // SAFETY: the request is valid.
    unsafe { AtomicI32::from_ptr(&raw mut (*request).error) }
}

unsafe fn is_in_view(request: *mut Request) -> bool {
    // SAFETY: the request is valid, or null.
    !request.is_null() && unsafe { spans::hold_buffer((*request).buffer.cast(), (*request).len) }
}

unsafe fn is_substituted(request: *mut Request) -> bool {
    // SAFETY: the request is valid, or null.
    !request.is_null()
        && unsafe {
            (*request).policy == SUBSTITUTED && error_of(request).load(SeqCst) == EINPROGRESS
        }
}

/// Starts a substitute, and returns what `aio_read` would.
unsafe fn substitute(original: *mut Request, operation: c_int, list: Option<Arc<Notice>>) -> c_int {
    // SAFETY: the request and its buffer are valid. The substitute is `finish`'s once it has started.
    unsafe {
        let end_with = move |error| {
            ((*original).result, (*original).error) = (-1, error);
            fail(error)
        };
        let (mut request, mut copy) = (Request { operation, ..*original }, None);
        if is_in_view(original) {
            // One of this size starts on a page, as direct I/O needs.
            let len = request.len.max(PIECE_BYTES);
            let Some(staging) = Staging::new(len, len) else { return end_with(libc::EAGAIN) };
            let staging = copy.insert(staging);
            if operation == LIO_WRITE {
                staging.fill(0, (*original).buffer, request.len);
            }
            request.buffer = staging.bytes().as_mut_ptr();
        }
        ((*original).policy, (*original).result, (*original).error) = (SUBSTITUTED, 0, EINPROGRESS);
        let own = Box::into_raw(Box::new(Substitute {
            request,
            original,
            copy,
            _listed: Unfinished::new(request.file),
            _list_end: list,
        }));
        (*own).request.event = Event { kind: libc::SIGEV_NONE, ..std::mem::zeroed() };
        if submit_list(LIO_NOWAIT, &[&raw mut (*own).request], std::ptr::null_mut()) != 0 {
            let error = *libc::__errno_location();
            drop(Box::from_raw(own));
            return end_with(error);
        }
        let address = own.expose_provenance();
        if !spawn_without_signals(move || finish(std::ptr::with_exposed_provenance_mut(address))) {
            finish(own);
        }
        0
    }
}

/// Says whether the thread has started. One that the C library starts for a notice takes every
/// signal, also those that the program has blocked in order to wait for them.
fn spawn_without_signals(work: impl FnOnce() + Send + 'static) -> bool {
    // SAFETY: zeroed sets are valid, and this thread gets its mask back.
    unsafe {
        let (mut blocked, mut before) = (std::mem::zeroed(), std::mem::zeroed());
        libc::sigfillset(&mut blocked);
        // A view's faults may come as this one.
        libc::sigdelset(&mut blocked, libc::SIGSEGV);
        libc::pthread_sigmask(libc::SIG_SETMASK, &blocked, &mut before);
        let has_started = std::thread::Builder::new().spawn(work).is_ok();
        libc::pthread_sigmask(libc::SIG_SETMASK, &before, std::ptr::null_mut());
        has_started
    }
}

/// Waits for a substitute to end, and then ends the program's request.
unsafe fn finish(own: *mut Substitute) {
    // SAFETY: `substitute` made it. The original is in progress until its error is stored.
    unsafe {
        await_end(&raw mut (*own).request);
        let Substitute { request, original, copy, _list_end, _listed } = *Box::from_raw(own);
        if copy.is_some() && request.operation == LIO_READ && request.result > 0 {
            (*original).buffer.copy_from(request.buffer, request.result as usize);
        }
        drop(copy);
        let _end = Notice((*original).event);
        (*original).result = request.result;
        error_of(original).store(request.error, SeqCst);
    }
}

/// Waits as `aio_suspend` does. The C library cannot, since it does not know these requests.
unsafe fn suspend(list: &[*mut Request], limit: Option<Duration>) -> c_int {
    let start = Instant::now();
    let pause = timespec { tv_sec: 0, tv_nsec: POLL_EVERY.subsec_nanos().into() };
    // SAFETY: the requests are valid, or null.
    while list.iter().all(|&it| it.is_null() || unsafe { error_of(it) }.load(SeqCst) == EINPROGRESS)
    {
        if limit.is_some_and(|limit| start.elapsed() >= limit) {
            return fail(libc::EAGAIN);
        }
        // SAFETY: the time is valid.
        if unsafe { nanosleep(&pause, std::ptr::null_mut()) } != 0 {
            return -1;
        }
    }
    0
}

unsafe extern "C-unwind" {
    /// A thread may be cancelled in it.
    fn nanosleep(time: *const timespec, rest: *mut timespec) -> c_int;
}

/// Does what `lio_listio` does, with a substitute for each request.
unsafe fn substitute_list(mode: c_int, list: &[*mut Request], event: *mut Event) -> c_int {
    // SAFETY: the requests and the event are valid, or null.
    unsafe {
        let end = event.as_ref().filter(|_| mode == LIO_NOWAIT).map(|it| Arc::new(Notice(*it)));
        let is_due = |it: &*mut Request| !it.is_null() && (**it).operation != LIO_NOP;
        let due: Vec<_> = list.iter().copied().filter(is_due).collect();
        let start = |it: &&*mut Request| substitute(**it, (***it).operation, end.clone()) == 0;
        let mut is_well = due.iter().filter(start).count() == due.len();
        for request in due.into_iter().filter(|_| mode == LIO_WAIT) {
            while suspend(&[request], None) != 0 {}
            is_well &= (*request).error == 0;
        }
        if is_well { 0 } else { fail(libc::EIO) }
    }
}

unsafe fn listed<'a>(list: *const *mut Request, count: c_int) -> &'a [*mut Request] {
    // SAFETY: the program's list has this many entries.
    if count > 0 { unsafe { std::slice::from_raw_parts(list, count as usize) } } else { &[] }
}

interpose! {
    ["aio_read", "aio_read64"] next(request: *mut Request) -> c_int {
        if is_in_view(request) { substitute(request, LIO_READ, None) } else { next(request) }
    }
    ["aio_write", "aio_write64"] next(request: *mut Request) -> c_int {
        if request.as_ref().is_some_and(|it| !may_write(it.file)) {
            return -1;
        }
        if is_in_view(request) { substitute(request, LIO_WRITE, None) } else { next(request) }
    }
    ["lio_listio", "lio_listio64"]
    next(mode: c_int, list: *const *mut Request, count: c_int, event: *mut Event) -> c_int {
        let all = listed(list, count);
        if all.iter().filter_map(|it| it.as_ref()).any(|it| it.operation == LIO_WRITE && !may_write(it.file)) {
            return -1;
        }
        match [LIO_WAIT, LIO_NOWAIT].contains(&mode) && all.iter().any(|&it| is_in_view(it)) {
            true => substitute_list(mode, all, event),
            false => next(mode, list, count, event),
        }
    }
    ["aio_suspend", "aio_suspend64"]
    next(list: *const *mut Request, count: c_int, limit: *const timespec) -> c_int {
        let duration = |it: &timespec| Duration::new(it.tv_sec.max(0) as u64, it.tv_nsec as u32);
        match listed(list, count).iter().any(|&it| is_substituted(it)) {
            true => suspend(listed(list, count), limit.as_ref().map(duration)),
            false => next(list, count, limit),
        }
    }
    ["aio_cancel", "aio_cancel64"] next(file: c_int, request: *mut Request) -> c_int {
        if is_substituted(request) {
            return libc::AIO_NOTCANCELED;
        }
        // The C library has done with a substitute before the program's buffer is free.
        let result = next(file, request);
        let is_busy = result >= 0 && request.is_null() && lock(&UNFINISHED).contains(&file);
        if is_busy { libc::AIO_NOTCANCELED } else { result }
    }
}
