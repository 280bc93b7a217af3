//! How many of each user's jobs have ended without committing.
//!
//! Such a job costs its user nothing more, but the node must still close it, and the directory must
//! remember its outcome for days. Neither can be refused, so the user's *next* job waits instead.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;

/// A user starts no job while this many of its old ones are still being closed.
const MAX_CLOSING: u32 = 256;
/// The directory remembers an outcome for at most this long.
const REMEMBERED_FOR: Duration = Duration::from_secs(96 * 3600);
/// It keeps a refusal in two bytes, until a bitmap of this many neighbouring ids is smaller.
const REFUSAL_BYTES: u64 = 2;
const BITMAP_IDS: u64 = 1 << 16;

/// One small entry for each user who has aborted something.
#[derive(Default)]
pub(crate) struct Aborts(Mutex<BTreeMap<u32, User>>);

#[derive(Default)]
struct User {
    closing: u32,
    /// The bitmap of its last refusal, and what its refusals there take.
    bitmap: (u64, u64),
    /// When its refusals would all be forgotten, had they come at the rate that it is allowed.
    paid_at: Duration,
}

/// Why a user may not start a job now.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Backlog {
    /// For a moment.
    Closing,
    /// Until the directory has forgotten some of its refusals.
    Outcomes,
}

impl Aborts {
    /// Notes that job `sequence` is being closed. The user's refusals on this node may take
    /// `room_bytes` of the directory.
    pub fn start_closing(&self, uid: u32, sequence: u64, room_bytes: u64, now: Duration) {
        let mut users = self.0.lock();
        let user = users.entry(uid).or_default();
        user.closing += 1;
        if user.bitmap.0 != sequence / BITMAP_IDS {
            user.bitmap = (sequence / BITMAP_IDS, 0);
        }
        if user.bitmap.1 < BITMAP_IDS / 8 {
            user.bitmap.1 += REFUSAL_BYTES;
            let part = REFUSAL_BYTES as f64 / room_bytes as f64;
            user.paid_at = user.paid_at.max(now) + REMEMBERED_FOR.mul_f64(part);
        }
    }

    pub fn finish_closing(&self, uid: u32) {
        self.0.lock().entry(uid).and_modify(|user| user.closing -= 1);
    }

    pub fn backlog(&self, uid: u32, now: Duration) -> Option<Backlog> {
        match self.0.lock().get(&uid)? {
            user if user.paid_at > now + REMEMBERED_FOR => Some(Backlog::Outcomes),
            user if user.closing >= MAX_CLOSING => Some(Backlog::Closing),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_user_whose_refusals_fill_its_room_waits_until_some_are_forgotten() {
        let aborts = Aborts::default();
        let abort_until_stopped = |uid, step: usize| {
            let sequences = (0..).step_by(step);
            let allowed = sequences.take_while(|_| aborts.backlog(uid, Duration::ZERO).is_none());
            let close = |sequence| {
                aborts.start_closing(uid, sequence, 64 << 10, Duration::ZERO);
                aborts.finish_closing(uid);
            };
            allowed.map(close).count()
        };
        assert!((32_000..33_000).contains(&abort_until_stopped(1, 100)));
        assert!((450_000..530_000).contains(&abort_until_stopped(2, 1)));
        assert_eq!(aborts.backlog(1, Duration::ZERO), Some(Backlog::Outcomes));
        assert_eq!(aborts.backlog(1, Duration::from_secs(60)), None);
    }
}
