//! The users whom this node has turned down for holding too much, for `status` to name.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use saltpan_proto::share::Limit;
use saltpan_runtime::Counter;

/// A refusal often ends the program that was over the limit. It is still shown for this long.
const SHOWN_FOR: Duration = Duration::from_secs(10);

/// At most one entry for each user and limit.
#[derive(Default)]
pub(crate) struct Refusals(Mutex<BTreeMap<(u32, Limit), Refusal>>);

struct Refusal {
    /// When the user was last seen to be at the limit.
    at: Duration,
    held_then: u64,
    held: Counter,
}

impl Refusals {
    /// `held` follows how much the user holds.
    pub fn note(&self, uid: u32, limit: Limit, held: &Counter, now: Duration) {
        let refusal = Refusal { at: now, held_then: held.get(), held: held.clone() };
        self.0.lock().insert((uid, limit), refusal);
    }

    /// Those who were refused just now, or who still hold most of what they held then.
    pub fn at_limit(&self, now: Duration) -> Vec<(u32, Limit)> {
        let mut refusals = self.0.lock();
        refusals.retain(|_, refusal| {
            if refusal.held.get() > refusal.held_then / 4 * 3 {
                refusal.at = now;
            }
            now < refusal.at + SHOWN_FOR
        });
        refusals.keys().copied().collect()
    }
}
