//! Finds the user who keeps pages that the node has freed, so that the others can still be served.
//!
//! A page that is spliced into a socket stays charged to the node, and the kernel does not say who
//! has it. But a user can add to such *unaccounted* memory only what the node has just written or freed
//! for them: their *exposure*. Each user is blamed for as much of each rise as their exposure allows.
//! Whoever keeps the pages is thus blamed for all of them, and nobody for more.

use std::collections::BTreeMap;
use std::time::Duration;

/// Users who are blamed alike take turns of this length, in which the guilty one pulls ahead or stops.
const TURN: Duration = Duration::from_millis(200);

/// How much shared memory a user gets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Service {
    #[default]
    Full,
    /// Enough to make progress.
    Least,
    Refused,
}

pub(crate) struct Suspects {
    memory_bytes: u64,
    /// Follows the unaccounted memory up at once, and down with a margin, so that jitter blames nobody.
    level_bytes: u64,
    is_limiting: bool,
    users: BTreeMap<u32, Suspect>,
}

#[derive(Default)]
struct Suspect {
    blamed_bytes: u64,
    /// A rise may show one measurement after its cause.
    last_exposed_bytes: u64,
}

impl Suspects {
    pub fn new(memory_bytes: u64) -> Self {
        Self { memory_bytes, level_bytes: 0, is_limiting: false, users: BTreeMap::new() }
    }

    /// Takes in a measurement, and each user's exposure since the last.
    pub fn handle_measurement(&mut self, bytes: u64, exposed: impl Iterator<Item = (u32, u64)>) {
        let level_bytes = self.level_bytes.clamp(bytes, bytes + self.memory_bytes / 16);
        let rise = level_bytes.saturating_sub(self.level_bytes);
        let fall = self.level_bytes.saturating_sub(level_bytes);
        self.level_bytes = level_bytes;
        for (uid, exposed_bytes) in exposed {
            let user = self.users.entry(uid).or_default();
            let last_bytes = std::mem::replace(&mut user.last_exposed_bytes, exposed_bytes);
            let added_bytes = rise.min(exposed_bytes + last_bytes);
            user.blamed_bytes = (user.blamed_bytes + added_bytes).saturating_sub(fall);
        }
        let is_limiting = bytes > self.memory_bytes / 4;
        if !std::mem::replace(&mut self.is_limiting, is_limiting) && is_limiting {
            self.level_leaders();
        }
    }

    /// A busy user is also blamed for what the kernel keeps for the node, so a small lead that was
    /// gained before anyone was limited says nothing.
    fn level_leaders(&mut self) {
        let most_bytes = self.users.values().map(|it| it.blamed_bytes).max().unwrap_or(0);
        for user in self.users.values_mut().filter(|it| it.blamed_bytes >= most_bytes / 2) {
            user.blamed_bytes = most_bytes;
        }
    }

    /// The users who get less than full service, while `bytes` are unaccounted.
    pub fn limited(&self, now: Duration, bytes: u64) -> BTreeMap<u32, Service> {
        let blames = || self.users.iter().map(|(&uid, user)| (uid, user.blamed_bytes));
        let most_bytes = blames().map(|(_, bytes)| bytes).max().unwrap_or(0);
        if bytes <= self.memory_bytes / 4 {
            return BTreeMap::new();
        } else if bytes > self.memory_bytes / 4 * 3 || most_bytes < bytes / 4 {
            // Several users are at it, or the cause is unknown. All wait, and the node lives.
            return blames().map(|(uid, _)| (uid, Service::Refused)).collect();
        }
        let is_near_most = |&(_, bytes): &(u32, u64)| bytes + self.memory_bytes / 64 >= most_bytes;
        let suspects = Vec::from_iter(blames().filter(is_near_most));
        let turn = (now.as_millis() / TURN.as_millis()) as usize % suspects.len().max(1);
        let service = |nth| match suspects.len() > 1 && nth == turn {
            true => Service::Least,
            false => Service::Refused,
        };
        suspects.iter().enumerate().map(|(nth, &(uid, _))| (uid, service(nth))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    #[test]
    fn a_user_who_was_busy_whenever_another_kept_pages_is_served_and_then_cleared() {
        let (mut suspects, mut kept_bytes) = (Suspects::new(256 * MIB), 0);
        let mut limited = BTreeMap::new();
        for step in 0..1000 {
            let works = |uid| u64::from(limited.get(&uid) != Some(&Service::Refused));
            kept_bytes += works(1) * MIB;
            let exposed = [(1, works(1) * MIB), (2, works(2) * 50 * MIB), (3, 0)];
            suspects.handle_measurement(kept_bytes, exposed.into_iter());
            limited = suspects.limited(TURN / 10 * step, kept_bytes);
        }
        assert_eq!(limited, [(1, Service::Refused)].into());
        assert!(kept_bytes < 80 * MIB, "{kept_bytes}");
        suspects.handle_measurement(0, [(1, 0), (2, 0)].into_iter());
        assert!(suspects.limited(TURN, 0).is_empty());
    }
}
