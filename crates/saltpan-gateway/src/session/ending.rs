//! Ends connections. Nothing that a program can make slow is done on a data thread, and nothing that
//! it can keep alive outlives its charge.
//!
//! A program can make freeing its workspace wait behind its own writes, and closing its socket wait
//! for a descriptor that it has put in there. What it has not read stays the node's in the kernel.

use std::io::ErrorKind;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;

use rustix::io::Errno;
use rustix::net::Shutdown;
use tokio::net::UnixStream;
use tokio::sync::Semaphore;

use super::wire::Reader;
use crate::shared_memory::Workspace;

/// For each kind of work that a user can make slow.
const THREADS_PER_USER: usize = 4;
/// How many refusals a user may leave unread. Further connections are closed without one.
const UNREAD_REFUSALS: usize = 256;
const LONGEST_PAUSE: Duration = Duration::from_millis(250);
const INTERRUPT_EVERY_NS: libc::c_long = 200_000;

/// What the ends of one user's connections may hold.
pub(crate) struct Endings {
    freeing: Semaphore,
    /// Closes descriptors that a program has sent, which can take for ever, as `freeing` can.
    discarding: Semaphore,
    /// Never held up: sockets that have no charge wait here.
    closing: Semaphore,
    pub refusals: Semaphore,
}

impl Endings {
    pub fn new() -> Self {
        Self {
            freeing: Semaphore::new(THREADS_PER_USER),
            discarding: Semaphore::new(THREADS_PER_USER),
            closing: Semaphore::new(THREADS_PER_USER),
            refusals: Semaphore::new(UNREAD_REFUSALS),
        }
    }

    /// Frees the workspace of a program that has hung up, and then the `session` that has it.
    pub(super) async fn free(&self, workspace: Arc<Workspace>, session: impl Send) {
        let last = workspace.clone();
        on_thread(&self.freeing, move || workspace.free()).await;
        drop(session);
        // The program may have filled it again, and the last to close it frees that.
        on_thread(&self.freeing, move || drop(last)).await;
    }

    /// Does other work that the user can make as slow.
    pub(super) async fn on_users_thread<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        on_thread(&self.freeing, work).await
    }

    /// Hangs up, and keeps the `charge` until the kernel holds nothing of the node's. A program that has
    /// read everything sees the end only after that, so it has room to connect again.
    ///
    /// If the socket has descriptors in it, the result of `note_stuck` is kept until those are closed.
    pub(super) async fn close<T>(
        &self,
        socket: UnixStream,
        charge: impl Send,
        note_stuck: impl FnOnce() -> T,
    ) {
        let _ = rustix::net::shutdown(&socket, Shutdown::Read);
        // What it has sent may hold its own end open, so that goes first.
        let socket = Arc::new(socket);
        let sent = socket.clone();
        if on_thread(&self.closing, move || discard_plain_input(&sent)).await != Some(true) {
            let (_stuck, sent) = (note_stuck(), socket.clone());
            on_thread(&self.discarding, move || without_lingering(|| discard_input(&sent))).await;
        }
        let mut pause = Duration::from_millis(1);
        while has_unread_output(&socket) {
            let _ = rustix::net::shutdown(&socket, Shutdown::Both);
            tokio::time::sleep(pause).await;
            pause = LONGEST_PAUSE.min(pause * 2);
        }
        drop(charge);
        on_thread(&self.closing, move || drop(socket)).await;
    }
}

async fn on_thread<T: Send + 'static>(
    threads: &Semaphore,
    work: impl FnOnce() -> T + Send + 'static,
) -> Option<T> {
    let _thread = threads.acquire().await;
    tokio::task::spawn_blocking(work).await.ok()
}

/// Stops before any descriptor. Returns whether the socket is now empty.
fn discard_plain_input(socket: &UnixStream) -> bool {
    // As in `greet`, which a refused connection has not passed.
    let _ = rustix::net::sockopt::set_socket_oobinline(socket, true);
    loop {
        match Reader(socket).read_now(&mut [0; 16 << 10]).map_err(|error| error.kind()) {
            Ok(0) => return true,
            // A program that has gone with answers unread is reported once.
            Ok(_) | Err(ErrorKind::Interrupted | ErrorKind::ConnectionReset) => {}
            Err(_) => return false,
        }
    }
}

fn discard_input(socket: &UnixStream) {
    while matches!(
        rustix::io::read(socket, &mut [0; 4096]),
        Ok(1..) | Err(Errno::INTR | Errno::CONNRESET)
    ) {}
}

/// False once the program has read everything, or closed its end.
fn has_unread_output(socket: &UnixStream) -> bool {
    let mut bytes: libc::c_int = 0;
    // SAFETY: this request, which sockets call SIOCOUTQ, writes one int.
    unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) == 0 && bytes > 0 }
}

/// Reading or closing a socket closes the descriptors that are in it. One with `SO_LINGER` then waits for as
/// long as its sender chose, or until a signal comes. So a timer keeps sending this thread one.
fn without_lingering(work: impl FnOnce()) {
    extern "C" fn do_nothing(_: libc::c_int) {}
    let every = libc::timespec { tv_sec: 0, tv_nsec: INTERRUPT_EVERY_NS };
    let times = libc::itimerspec { it_interval: every, it_value: every };
    // SAFETY: the handler does nothing, zeros are a valid `sigevent`, and the timer is used only
    // between its creation and its deletion.
    unsafe {
        libc::signal(libc::SIGURG, do_nothing as *const () as libc::sighandler_t);
        let (mut event, mut timer) = (std::mem::zeroed::<libc::sigevent>(), std::ptr::null_mut());
        event.sigev_notify = libc::SIGEV_THREAD_ID;
        event.sigev_signo = libc::SIGURG;
        event.sigev_notify_thread_id = rustix::thread::gettid().as_raw_pid();
        if libc::timer_create(libc::CLOCK_MONOTONIC, &raw mut event, &raw mut timer) == 0 {
            libc::timer_settime(timer, 0, &raw const times, std::ptr::null_mut());
            work();
            libc::timer_delete(timer);
        } else {
            work();
        }
    }
}

#[cfg(test)]
mod tests {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

    #[test]
    fn the_work_is_done_although_there_is_no_timer() {
        let (limit, mut is_done) = (getrlimit(Resource::Sigpending), false);
        setrlimit(Resource::Sigpending, Rlimit { current: Some(0), ..limit }).unwrap();
        super::without_lingering(|| is_done = true);
        setrlimit(Resource::Sigpending, limit).unwrap();
        assert!(is_done);
    }
}
