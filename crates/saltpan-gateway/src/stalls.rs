//! Bounds how much of the time one user's workspaces may stall the whole node.
//!
//! To map or unmap part of a workspace the kernel waits for that file's lock, which a program can keep
//! busy. Meanwhile it holds the lock on all the node's mappings, which every user's calls need.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// While others have work, a user's stalls may take one part of the time in this many.
const TIME_PER_STALL: u32 = 10;
/// So much may come at once, as when a job's ranks connect to a busy node.
const BURST: Duration = Duration::from_millis(200);
/// A longer one may be a pause of the whole process.
const LONGEST_COUNTED: Duration = Duration::from_millis(500);
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(10);

pub(crate) struct Stalls {
    /// When those so far will have had their time.
    paid_at: Mutex<Instant>,
}

impl Stalls {
    pub fn new() -> Self {
        Self { paid_at: Instant::now().into() }
    }

    /// Does work that may stall the node, and counts its time.
    pub fn count<T>(&self, work: impl FnOnce() -> T) -> T {
        let (started, done) = (Instant::now(), work());
        self.add(started.elapsed());
        done
    }

    fn add(&self, stall: Duration) {
        let mut paid_at = self.paid_at.lock();
        *paid_at = Instant::now().max(*paid_at) + stall.min(LONGEST_COUNTED) * TIME_PER_STALL;
    }

    /// Waits until the user may cause another, or is alone.
    pub async fn admit(&self, is_shared: impl Fn() -> bool) {
        while *self.paid_at.lock() > Instant::now() + BURST * TIME_PER_STALL && is_shared() {
            sleep(LOOK_AGAIN_AFTER).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_user_waits_only_for_stalls_beyond_a_burst_while_others_have_work() {
        let (stalls, start) = (Stalls::new(), Instant::now());
        let seconds_after = async |stall_ms, is_shared| {
            stalls.add(Duration::from_millis(stall_ms));
            stalls.admit(|| is_shared).await;
            start.elapsed().as_secs()
        };
        assert_eq!(seconds_after(200, true).await, 0);
        assert_eq!(seconds_after(100, true).await, 1);
        assert_eq!(seconds_after(60_000, true).await, 6);
        assert_eq!(seconds_after(100, false).await, 6);
    }
}
