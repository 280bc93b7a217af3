//! Shards that have failed a read, or whose file is lost. None is deleted for that: the failure may
//! pass, and the other holders may be failing too. No I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use saltpan_runtime::Counter;

use crate::drives::DriveId;
use crate::slab::{SlabId, SlotId};

const MIN_RETRY_PAUSE: Duration = Duration::from_millis(400);
const MAX_RETRY_PAUSE: Duration = Duration::from_secs(30);

/// When to try again something that keeps failing: less often as the failure ages.
#[derive(Clone, Copy)]
pub struct Backoff {
    pub since: Duration,
    due: Duration,
}

impl Backoff {
    pub fn new(now: Duration) -> Self {
        Self { since: now, due: now + MIN_RETRY_PAUSE }
    }

    fn take_turn(&mut self, now: Duration, is_hurried: bool) -> bool {
        let is_due = now >= if is_hurried { self.since + MIN_RETRY_PAUSE } else { self.due };
        if is_due {
            self.due = now + ((now - self.since) / 4).clamp(MIN_RETRY_PAUSE, MAX_RETRY_PAUSE);
        }
        is_due
    }
}

/// One round of trying again, on one drive.
#[derive(Clone, Copy)]
pub struct Round {
    pub now: Duration,
    pub drive: DriveId,
    pub number: usize,
    /// The last round had a success, so the trouble may be over.
    pub tries_all: bool,
}

impl Round {
    /// What to try: all that is due, and one more in turn, so that a recovery is seen at once.
    pub fn choose<K: Copy>(
        self,
        failing: &mut BTreeMap<K, Backoff>,
        slab: fn(K) -> SlabId,
    ) -> Vec<K> {
        let failing =
            Vec::from_iter(failing.iter_mut().filter(|it| slab(*it.0).set.drive == self.drive));
        let extra = self.number % failing.len().max(1);
        let chosen = failing.into_iter().enumerate().filter_map(|(at, (&key, backoff))| {
            backoff.take_turn(self.now, self.tries_all || at == extra).then_some(key)
        });
        chosen.collect()
    }
}

/// A *suspect* shard waits to be read again. A *quarantined* one has also stopped counting as a copy.
pub struct Quarantine {
    suspects: BTreeMap<SlotId, Backoff>,
    /// Each with its bytes. All are suspects too.
    quarantined: BTreeMap<SlotId, u64>,
    /// Those of them that are garbage, which `count` leaves out.
    unneeded: BTreeSet<SlotId>,
    bytes: u64,
    count: Counter,
}

impl Quarantine {
    pub fn new(count: Counter) -> Self {
        count.set(0);
        let (suspects, quarantined, unneeded) = Default::default();
        Self { suspects, quarantined, unneeded, bytes: 0, count }
    }

    /// Returns how long the shard has been a suspect.
    pub fn suspect(&mut self, id: SlotId, now: Duration) -> Duration {
        now.saturating_sub(self.suspects.entry(id).or_insert(Backoff::new(now)).since)
    }

    /// Returns whether that is news.
    pub fn insert(&mut self, id: SlotId, bytes: u64, now: Duration) -> bool {
        self.suspect(id, now);
        let is_new = self.quarantined.insert(id, bytes).is_none();
        self.bytes += if is_new { bytes } else { 0 };
        self.publish();
        is_new
    }

    /// Clears a shard of suspicion, and returns whether it was quarantined.
    pub fn remove(&mut self, id: SlotId) -> bool {
        self.suspects.remove(&id);
        self.unneeded.remove(&id);
        let bytes = self.quarantined.remove(&id);
        self.bytes -= bytes.unwrap_or(0);
        self.publish();
        bytes.is_some()
    }

    /// If the shard is quarantined, it stays so, but no longer awaits repair.
    pub fn note_unneeded(&mut self, id: SlotId) {
        self.unneeded.extend(self.contains(id).then_some(id));
        self.publish();
    }

    fn publish(&self) {
        self.count.set((self.quarantined.len() - self.unneeded.len()) as u64);
    }

    pub fn is_suspect(&self, id: SlotId) -> bool {
        self.suspects.contains_key(&id)
    }

    pub fn contains(&self, id: SlotId) -> bool {
        self.quarantined.contains_key(&id)
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The suspects that should be read again now.
    pub fn take_due(&mut self, round: Round) -> Vec<SlotId> {
        round.choose(&mut self.suspects, |id| id.slab)
    }
}
