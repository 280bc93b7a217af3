//! How far repair or the drains are, from the leader's metrics. Pure.

use std::fmt;

use saltpan_proto::Size;
use saltpan_proto::status::Counters;
use serde::Serialize;

use crate::words::{duration, percent};

/// A task that is lost is handed out again after 15 s, and may then take as long again.
const STALLED_AFTER_S: u64 = 30;

#[derive(Clone, Copy, Serialize)]
pub struct Progress {
    done_bytes: u64,
    left_bytes: u64,
    bytes_per_s: u64,
    /// How long ago it last advanced.
    idle_s: u64,
    /// When it should end, in seconds from now.
    ends_in_s: Option<u64>,
    pub is_stalled: bool,
    /// For how long it will not begin, because the nodes that are away may be back.
    pub waits_s: Option<u64>,
}

impl Progress {
    /// `work` is `repair` or `drain`. The leader's metrics may be a second older than `left_bytes`.
    pub(super) fn of(leader: Option<&Counters>, work: &str, left_bytes: u64) -> Self {
        let [done_bytes, bytes_per_s, idle_s] = ["done_bytes", "bytes_per_second", "idle_seconds"]
            .map(|name| {
                leader.and_then(|it| it.get(&format!("progress_{work}_{name}"))).map_or(0, |&it| it)
            });
        let is_stalled = idle_s >= STALLED_AFTER_S;
        let ends_in_s = (bytes_per_s > 0 && !is_stalled).then(|| left_bytes.div_ceil(bytes_per_s));
        Self { done_bytes, left_bytes, bytes_per_s, idle_s, ends_in_s, is_stalled, waits_s: None }
    }
}

impl fmt::Display for Progress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(seconds) = self.waits_s {
            return write!(f, "waits up to {} for the nodes that are away", duration(seconds));
        }
        let done =
            percent(self.done_bytes as f64 / (self.done_bytes + self.left_bytes).max(1) as f64);
        match self.ends_in_s {
            _ if self.is_stalled => {
                write!(f, "is {done} done, and has made no progress for {}", duration(self.idle_s))
            }
            _ if self.left_bytes == 0 => {
                write!(f, "has no data left to move, and waits for programs or open transactions")
            }
            Some(s) => write!(
                f,
                "is {done} done, at {}/s, and should end in {}",
                Size(self.bytes_per_s),
                duration(s)
            ),
            None => write!(f, "has {} left to move", Size(self.left_bytes)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_drain_that_has_no_rate_says_what_is_left() {
        let counters = [("progress_drain_done_bytes".into(), 116 << 20)].into();
        let words = |left_bytes| Progress::of(Some(&counters), "drain", left_bytes).to_string();
        assert!(words(0).starts_with("has no data left to move, and waits for programs"));
        assert_eq!(words(4 << 20), format!("has {} left to move", Size(4 << 20)));
    }
}
