//! The library's own threads, which have no caller to return an error to.
//!
//! They do not share the program's descriptor table. If the program closed the userfaultfd, its
//! views would read as zeros; if it closed the socket, the node would reuse slots that are mapped.

use std::cell::RefCell;
use std::ffi::{CString, c_void};
use std::io;
use std::os::fd::RawFd;
use std::panic::{self, AssertUnwindSafe};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Sender};
use std::time::Duration;

use crate::per_process::PerProcess;
use crate::{Result, last_thread, mapping, system_error};

const STACK_BYTES: usize = 2 << 20;

/// Zero until it has been looked up.
static LEAST_STACK_BYTES: AtomicUsize = AtomicUsize::new(0);

type Task = Box<dyn FnOnce() + Send>;

thread_local! {
    /// On a library thread: the way to the one thread that does share the program's table.
    static PROXY: RefCell<Option<Sender<Task>>> = const { RefCell::new(None) };
}

/// Starts a library thread that has only these descriptors, under the same numbers.
pub(crate) fn spawn(
    name: &str,
    kept: Vec<RawFd>,
    body: impl FnOnce() + Send + 'static,
) -> Result<()> {
    last_thread::watch_main(spawn_exit_watcher);
    let (proxy, (isolated, wait)) = (proxy()?, mpsc::sync_channel(1));
    start_thread(name, move || {
        keep_only(kept);
        PROXY.set(Some(proxy));
        // A thread's first wait on a channel calls `malloc`, which may be locked by a thread in a fault.
        let (_sender, nothing) = mpsc::sync_channel::<()>(0);
        let _ = nothing.recv_timeout(Duration::ZERO);
        let _ = isolated.send(());
        body();
    })?;
    let _ = wait.recv();
    Ok(())
}

fn spawn_exit_watcher() {
    let _ = spawn("saltpan-last", Vec::new(), || {
        last_thread::await_last_thread();
        // The program's exit handlers need its descriptors, and may touch views.
        with_program_descriptors(|| _ = start_thread("saltpan-exit", last_thread::exit));
    });
}

/// Runs a task on a thread that has the program's descriptor table, and waits for it.
pub(crate) fn with_program_descriptors(task: impl FnOnce() + Send + 'static) {
    let Ok(Some(proxy)) = PROXY.try_with(|proxy| proxy.borrow().clone()) else { return task() };
    let (done, wait) = mpsc::sync_channel(1);
    let _ = proxy.send(Box::new(move || {
        task();
        let _ = done.send(());
    }));
    let _ = wait.recv();
}

fn proxy() -> Result<Sender<Task>> {
    static OF_PROCESS: PerProcess<Result<Sender<Task>>> = PerProcess::new();
    let start = || {
        let (proxy, tasks) = mpsc::channel::<Task>();
        start_thread("saltpan-proxy", || tasks.into_iter().for_each(|task| task())).map(|()| proxy)
    };
    OF_PROCESS.get(|_| true, start).clone()
}

/// Whether library threads get tables of their own. A sandbox may forbid both ways to that.
pub(crate) fn can_keep_descriptors() -> bool {
    let (answer, wait) = mpsc::sync_channel(1);
    let _ = start_thread("saltpan-probe", move || _ = answer.send(keep_only(Vec::new())));
    wait.recv().unwrap_or(false)
}

/// Gives this thread a table of its own, and says whether it could.
fn keep_only(kept: Vec<RawFd>) -> bool {
    keep_by_ranges(kept.clone()) || keep_one_by_one(&kept)
}

/// This needs Linux 5.9.
fn keep_by_ranges(mut kept: Vec<RawFd>) -> bool {
    let close = |first: RawFd, last: RawFd| {
        // SAFETY: the flag makes the kernel copy the table first, so the program loses nothing.
        unsafe { libc::syscall(libc::SYS_close_range, first, last, libc::CLOSE_RANGE_UNSHARE) }
    };
    kept.sort_unstable();
    let mut last = RawFd::MAX;
    for number in kept.into_iter().rev().chain([-1]) {
        if number < last && close(number + 1, last) != 0 {
            return false;
        }
        last = number - 1;
    }
    true
}

fn keep_one_by_one(kept: &[RawFd]) -> bool {
    // SAFETY: this thread gets a copy of the table, so the program loses nothing.
    if unsafe { libc::unshare(libc::CLONE_FILES) } != 0 {
        return false;
    }
    let open: Vec<RawFd> = match std::fs::read_dir("/proc/thread-self/fd") {
        Ok(names) => names.filter_map(|it| it.ok()?.file_name().to_str()?.parse().ok()).collect(),
        // SAFETY: this only asks.
        Err(_) => (0..unsafe { libc::sysconf(libc::_SC_OPEN_MAX) } as RawFd).collect(),
    };
    for number in open.into_iter().filter(|number| !kept.contains(number)) {
        // SAFETY: the table is this thread's own, and it uses no other descriptor.
        unsafe { libc::syscall(libc::SYS_close, number) };
    }
    true
}

/// The thread takes none of the program's signals, whose handlers might touch a view.
pub(crate) fn start_thread(name: &str, body: impl FnOnce() + Send + 'static) -> Result<()> {
    // SAFETY: a zeroed signal set is valid, and the calls only change this thread's mask.
    let before = unsafe {
        let (mut all, mut before) = (std::mem::zeroed(), std::mem::zeroed());
        libc::sigfillset(&mut all);
        libc::pthread_sigmask(libc::SIG_SETMASK, &all, &mut before);
        before
    };
    let name = CString::new(name).unwrap_or_default();
    let spawned = start_detached(Box::new(move || {
        // SAFETY: the call only reads the name.
        unsafe { libc::prctl(libc::PR_SET_NAME, name.as_ptr()) };
        drop_blank_thread_locals();
        // The program's threads would wait for this one for ever.
        if let Err(panic) = panic::catch_unwind(AssertUnwindSafe(|| last_thread::counted(body))) {
            let text = panic.downcast_ref::<String>().map(String::as_str);
            let why = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("no reason given");
            die(&format!("a background thread failed ({why}); please report this bug"));
        }
    }));
    // SAFETY: this puts back the mask that the thread had.
    unsafe { libc::pthread_sigmask(libc::SIG_SETMASK, &before, std::ptr::null_mut()) };
    spawned.map_err(|error| system_error("start a thread", error))
}

/// In a Rust program, a thread of the standard library takes a lock as it starts and ends. A forked
/// child may find that held by a thread that it does not have.
fn start_detached(task: Task) -> io::Result<()> {
    extern "C" fn run(task: *mut c_void) -> *mut c_void {
        // SAFETY: this is the box from below, which is this thread's now.
        unsafe { Box::from_raw(task.cast::<Task>())() };
        std::ptr::null_mut()
    }
    let task = Box::into_raw(Box::new(task));
    // SAFETY: the attributes are made before they are used, and the task is freed only if no thread has it.
    unsafe {
        let (mut attributes, mut thread) = (std::mem::zeroed(), std::mem::zeroed());
        libc::pthread_attr_init(&mut attributes);
        libc::pthread_attr_setdetachstate(&mut attributes, libc::PTHREAD_CREATE_DETACHED);
        libc::pthread_attr_setstacksize(&mut attributes, STACK_BYTES + least_stack(&attributes));
        let code = libc::pthread_create(&mut thread, &attributes, run, task.cast());
        libc::pthread_attr_destroy(&mut attributes);
        if code == 0 {
            return Ok(());
        }
        drop(Box::from_raw(task));
        Err(io::Error::from_raw_os_error(code))
    }
}

/// The GNU C library takes the program's thread-local variables out of each stack.
fn least_stack(attributes: &libc::pthread_attr_t) -> usize {
    type Ask = unsafe extern "C" fn(*const libc::pthread_attr_t) -> usize;
    // Looking it up takes the loader's lock, which a thread in a fault may hold.
    if LEAST_STACK_BYTES.load(Relaxed) == 0 {
        // SAFETY: the name ends in a zero, and a function of that name has this type.
        let bytes = unsafe {
            let found = libc::dlsym(libc::RTLD_DEFAULT, c"__pthread_get_minstack".as_ptr());
            let ask = std::mem::transmute::<*mut c_void, Option<Ask>>(found);
            ask.map_or(libc::PTHREAD_STACK_MIN, |ask| ask(attributes))
        };
        LEAST_STACK_BYTES.store(bytes, Relaxed);
    }
    LEAST_STACK_BYTES.load(Relaxed)
}

/// Frees a new thread's copy of the program's large thread-local variables, which the C library has cleared
/// just above its stack. Only pages of zeros are dropped, so no byte changes. The margins leave out the room
/// that is kept for libraries which other threads may be loading.
fn drop_blank_thread_locals() {
    const MARGIN_BYTES: usize = 256 << 10;
    const PAGE: usize = saltpan_proto::PAGE_BYTES as usize;
    let bytes = LEAST_STACK_BYTES.load(Relaxed).saturating_sub(2 * MARGIN_BYTES) / PAGE * PAGE;
    let start = ((&raw const bytes).addr() + MARGIN_BYTES).next_multiple_of(PAGE);
    // SAFETY: the pages lie in this thread's own mapping, and nothing else uses them.
    unsafe {
        let pages =
            std::slice::from_raw_parts(mapping::pointer(start).cast::<[u8; PAGE]>(), bytes / PAGE);
        for blank in pages.split(|page| *page != [0; PAGE]).filter(|it| !it.is_empty()) {
            let blank = blank.as_ptr_range();
            let _ = mapping::drop_pages(blank.start.addr()..blank.end.addr());
        }
    }
}

/// Prints an error. It avoids the lock on `stderr`, which a thread that is stopped in a fault may
/// hold.
pub fn warn(problem: &str) {
    let line = format!("saltpan: {problem}\n");
    with_program_descriptors(move || {
        // SAFETY: the line is this long.
        unsafe { libc::write(libc::STDERR_FILENO, line.as_ptr().cast(), line.len()) };
    });
}

/// Ends the program with SIGBUS: the last resort when a view could no longer be trusted.
pub(crate) fn die(problem: &str) -> ! {
    warn(problem);
    // SAFETY: a zeroed signal set is valid, and the process ends here.
    unsafe {
        let none = std::mem::zeroed();
        libc::signal(libc::SIGBUS, libc::SIG_DFL);
        libc::pthread_sigmask(libc::SIG_SETMASK, &none, std::ptr::null_mut());
        libc::raise(libc::SIGBUS);
    }
    std::process::abort()
}
