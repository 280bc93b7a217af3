//! Limits the rate of one user's large messages and new connections while another user has work.
//!
//! Reading, decoding and logging megabytes takes processor time on this node and on every voter.
//! Sharing the node's threads does not bound that: a node that is kept busy is also the last that
//! the kernel gives a core, and then every user's commits wait.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(10);

pub(crate) struct RateLimiter {
    bytes_per_second: u64,
    /// When the next message may start.
    free_at: Mutex<Instant>,
    /// Messages start in the order in which they came.
    queue: tokio::sync::Mutex<()>,
}

impl RateLimiter {
    pub fn new(bytes_per_second: u64) -> Self {
        Self { bytes_per_second, free_at: Instant::now().into(), queue: Default::default() }
    }

    /// Waits until earlier messages have had their time, or the user is alone. This message's
    /// bytes then delay the next one.
    pub async fn admit(&self, bytes: u64, is_shared: impl Fn() -> bool) {
        let _turn = self.queue.lock().await;
        while is_shared() {
            let left = self.free_at.lock().saturating_duration_since(Instant::now());
            if left.is_zero() {
                return self.spend(bytes);
            }
            sleep(left.min(LOOK_AGAIN_AFTER)).await;
        }
        *self.free_at.lock() = Instant::now();
    }

    /// Delays the next message for work that has been done already.
    pub fn spend(&self, bytes: u64) {
        let mut free_at = self.free_at.lock();
        *free_at = Instant::now().max(*free_at) + self.time_for(bytes);
    }

    /// For bytes that were admitted and never came, so that dead programs hold up no live ones.
    pub fn refund(&self, bytes: u64) {
        let mut free_at = self.free_at.lock();
        *free_at = free_at.checked_sub(self.time_for(bytes)).unwrap_or_else(Instant::now);
    }

    fn time_for(&self, bytes: u64) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.bytes_per_second as f64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn messages_wait_only_for_bytes_that_came_while_another_user_had_work() {
        let (rate_limit, start) = (RateLimiter::new(100), Instant::now());
        let seconds_after = async |bytes, is_shared| {
            rate_limit.admit(bytes, || is_shared).await;
            start.elapsed().as_secs()
        };
        assert_eq!(seconds_after(1000, false).await, 0);
        assert_eq!(seconds_after(200, true).await, 0);
        assert_eq!(seconds_after(500, true).await, 2);
        rate_limit.refund(400);
        assert_eq!(seconds_after(900, true).await, 3);
        assert_eq!(seconds_after(900, false).await, 3);
        assert_eq!(seconds_after(1, true).await, 3);
    }
}
