//! Which of a store's drives work, how full each is, and which takes the next shard. No I/O.

use std::time::Duration;

use saltpan_runtime::Counter;

/// A shard or a drive that gives I/O errors still counts for this long, so that a hiccup on three nodes
/// at once does not make the directory call its bytes lost, which would kill their readers.
pub const IO_ERROR_GRACE: Duration = Duration::from_secs(3);

/// A drive's position in the store's list. It is never written down, so the list may change.
pub type DriveId = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    Working,
    /// It gave an error at this time, and has passed no probe since. It is the last choice for a put.
    Suspect(Duration),
    /// Nothing is put there.
    Failed,
}

struct State {
    size_bytes: u64,
    used_bytes: u64,
    health: Health,
}

pub struct Drives {
    states: Vec<State>,
    failed: Counter,
}

impl Drives {
    pub fn new(sizes_bytes: impl Iterator<Item = u64>, failed: Counter) -> Self {
        let state =
            |bytes: u64| State { size_bytes: bytes.max(1), used_bytes: 0, health: Health::Working };
        Self { states: sizes_bytes.map(state).collect(), failed }
    }

    pub fn health(&self, drive: DriveId) -> Health {
        self.states[usize::from(drive)].health
    }

    pub fn used_bytes(&self, drive: DriveId) -> u64 {
        self.states[usize::from(drive)].used_bytes
    }

    pub fn used_bytes_mut(&mut self, drive: DriveId) -> &mut u64 {
        &mut self.states[usize::from(drive)].used_bytes
    }

    pub fn have_all_failed(&self) -> bool {
        self.usable().next().is_none()
    }

    /// Whether a drive has failed, and there is another for its shards to move to.
    pub fn is_abandoned(&self, drive: DriveId) -> bool {
        self.health(drive) == Health::Failed && !self.have_all_failed()
    }

    /// What the shards on abandoned drives take.
    pub fn abandoned_bytes(&self) -> u64 {
        self.abandoned().map(|it| it.used_bytes).sum()
    }

    /// `bytes`, less the share that falls to abandoned drives.
    pub fn usable_share(&self, bytes: u64) -> u64 {
        let size = |it: &State| u128::from(it.size_bytes);
        let all: u128 = self.states.iter().map(size).sum();
        (u128::from(bytes) * (all - self.abandoned().map(size).sum::<u128>()) / all) as u64
    }

    /// Where to try a put, in order. Idle drives come before empty ones, or a drive that was added
    /// would take every put, and the node would write at one drive's rate.
    pub fn by_preference(&self, puts_under_way: impl Fn(DriveId) -> usize) -> Vec<DriveId> {
        let rank = |(drive, it): (DriveId, &State)| {
            let fill = (u128::from(it.used_bytes) << 64) / u128::from(it.size_bytes);
            (it.health, puts_under_way(drive), fill, drive)
        };
        let mut ranks = Vec::from_iter(self.usable().map(rank));
        ranks.sort_unstable();
        ranks.into_iter().map(|(.., drive)| drive).collect()
    }

    pub fn handle_error(&mut self, drive: DriveId, now: Duration) {
        if self.health(drive) == Health::Working {
            self.states[usize::from(drive)].health = Health::Suspect(now);
        }
    }

    /// Returns the drive's new health, if it has just failed or come back from a failure.
    pub fn handle_probe(&mut self, drive: DriveId, passed: bool, now: Duration) -> Option<Health> {
        let old = self.health(drive);
        let new = match old {
            _ if passed => Health::Working,
            Health::Suspect(since) if now >= since + IO_ERROR_GRACE => Health::Failed,
            _ => old,
        };
        self.states[usize::from(drive)].health = new;
        match (old == Health::Failed, new == Health::Failed) {
            (false, true) => self.failed.add(1),
            (true, false) => self.failed.sub(1),
            _ => return None,
        }
        Some(new)
    }

    fn abandoned(&self) -> impl Iterator<Item = &State> {
        (0..=DriveId::MAX).zip(&self.states).filter(|it| self.is_abandoned(it.0)).map(|it| it.1)
    }

    fn usable(&self) -> impl Iterator<Item = (DriveId, &State)> {
        (0..=DriveId::MAX).zip(&self.states).filter(|(_, it)| it.health != Health::Failed)
    }
}
