//! Waits until the system calls that were under way at some instant are over, as RCU waits for readers.
//!
//! It is for `madvise`, which never sleeps interruptibly, and takes no page fault.

use std::time::Duration;

use super::threads::{self, Clock};

/// The threads that may still be in such a call, each with its time in user mode at that instant.
pub(super) struct GracePeriod(Vec<(u32, Duration)>);

impl GracePeriod {
    pub(super) fn start() -> Self {
        let with_time = |thread| Some((thread, threads::time(thread, Clock::UserMode)?));
        match threads::others() {
            Ok(others) => Self(others.into_iter().filter_map(with_time).collect()),
            Err(error) => crate::background::die(&format!("cannot list its threads: {error}")),
        }
    }

    pub(super) fn is_over(&mut self) -> bool {
        self.0.retain(|&(thread, before)| {
            threads::time(thread, Clock::UserMode) == Some(before) && may_be_in_call(thread)
        });
        self.0.is_empty()
    }
}

fn may_be_in_call(thread: u32) -> bool {
    match threads::state(threads::read(thread, "stat").as_bytes()) {
        Some(b'R') | None => true,
        Some(b'D') => !threads::read(thread, "wchan").starts_with("handle_userfault"),
        Some(_) => false,
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    use super::*;

    #[test]
    fn it_waits_for_a_thread_in_the_kernel_and_not_for_one_that_computes() {
        extern "C" fn wait_for_byte(pipe: *mut libc::c_void) -> libc::c_int {
            // SAFETY: the call writes one byte.
            unsafe { libc::read(pipe as libc::c_int, [0u8].as_mut_ptr().cast(), 1) as _ }
        }
        let (reader, mut writer) = std::io::pipe().unwrap();
        let (may_end, (started, thread)) = (AtomicBool::new(false), std::sync::mpsc::channel());
        std::thread::scope(|scope| {
            scope.spawn(|| {
                started.send(rustix::thread::gettid().as_raw_nonzero().get() as u32).unwrap();
                let mut stack = vec![0u128; 4096];
                let pipe = std::os::fd::AsRawFd::as_raw_fd(&reader) as *mut libc::c_void;
                let (top, flags) = (stack.as_mut_ptr_range().end, libc::CLONE_VFORK);
                // SAFETY: the child has a copy of the memory. This thread waits in the kernel until it ends.
                unsafe { libc::clone(wait_for_byte, top.cast(), flags, pipe) };
                while !may_end.load(Relaxed) {
                    std::hint::spin_loop();
                }
            });
            let thread = thread.recv().unwrap();
            while !threads::read(thread, "wchan").contains("clone")
                && !threads::read(thread, "wchan").contains("vfork")
            {
                std::thread::yield_now();
            }
            let mut period = GracePeriod::start();
            let has_waited = !period.is_over() && period.0.iter().any(|it| it.0 == thread);
            std::io::Write::write_all(&mut writer, &[0]).unwrap();
            while !period.is_over() {
                std::thread::yield_now();
            }
            may_end.store(true, Relaxed);
            assert!(has_waited);
        });
    }
}
