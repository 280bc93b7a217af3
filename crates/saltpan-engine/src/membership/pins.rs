//! Which versions this node may still read. Heartbeats report them, which keeps them from garbage
//! collection. So do named snapshots and open batches, which the directory itself records.
//!
//! A begin does not know its version until the directory answers. So it first takes a *low watermark*,
//! which holds every version from the newest known one on, and swaps that for a pin afterwards.
//! That does not cover a begin on an older version, which waits until its pin has been reported.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use saltpan_proto::directory::Pin;
use saltpan_proto::{ArrayId, Version};
use tokio::sync::watch;

/// A node says that it has readers for this long after a begin, so that a run of reads announces only its first.
const EXPECTS_READERS_FOR: Duration = Duration::from_secs(2);

#[derive(Clone, Default)]
pub(crate) struct Pins(Arc<Mutex<Table>>);

#[derive(Default)]
struct Table {
    newest_known: Version,
    /// The horizon of the last report.
    reported: Version,
    low_watermarks: Counted<Version>,
    /// Those of the low watermarks under which a user is listing arrays, to pin them next.
    listings: Counted<(u32, Version)>,
    pins: Counted<(Pin, u32)>,
    /// The processes that have a [`Pinned`], even an empty one: a writer's gets its pins at the commit.
    holders: Counted<u32>,
    /// Those of the pins that every collection from now on respects.
    secured: Counted<Pin>,
    /// The number of the last report, and of the last one that the leader has answered.
    last_report: u64,
    answered: watch::Sender<u64>,
    /// The first of the reports that have said, without a break, that this node has readers.
    readers_since: Option<u64>,
    expects_readers_until: Duration,
}

impl Table {
    fn horizon(&self) -> Version {
        self.low_watermarks.0.keys().next().copied().unwrap_or(self.newest_known)
    }
}

impl Pins {
    /// No report so far has let this version go, or any later one.
    pub fn horizon(&self) -> Version {
        self.0.lock().horizon()
    }

    /// Whether a report has let this version go. A low watermark at or below it prevents that.
    pub fn has_let_go(&self, version: Version) -> bool {
        version < self.0.lock().reported
    }

    /// Notes a version that is committed.
    pub fn observe(&self, version: Version) {
        let mut table = self.0.lock();
        table.newest_known = table.newest_known.max(version);
    }

    pub fn newest_known(&self) -> Version {
        self.0.lock().newest_known
    }

    pub fn low_watermark(&self) -> LowWatermark {
        let mut table = self.0.lock();
        let version = table.newest_known;
        table.low_watermarks.add(version);
        LowWatermark { pins: self.clone(), version, lister: None }
    }

    /// A low watermark for a user who is about to list arrays, and to pin the version of that listing.
    pub fn hold_for_listing(&self, uid: u32) -> LowWatermark {
        let mut hold = self.low_watermark();
        self.0.lock().listings.add((uid, hold.version));
        hold.lister = Some(uid);
        hold
    }

    /// Whether a user's hold for a listing covers this version.
    pub fn is_listing(&self, uid: u32, version: Version) -> bool {
        self.0.lock().listings.0.range((uid, Version(0))..=(uid, version)).next().is_some()
    }

    /// Whether some process has been granted this pin.
    pub fn has_granted(&self, pin: Pin) -> bool {
        self.0.lock().pins.0.range((pin, 0)..(pin, Pin::UNCHECKED)).next().is_some()
    }

    /// Pins versions for a process. The caller holds a low watermark at or below them.
    pub fn pin(&self, pins: impl IntoIterator<Item = Pin>, pid: u32) -> Pinned {
        let held = Vec::from_iter(BTreeSet::from_iter(pins).into_iter().map(|pin| (pin, pid)));
        let mut table = self.0.lock();
        held.iter().for_each(|&pin| table.pins.add(pin));
        table.holders.add(pid);
        Pinned { pins: self.clone(), held, pid, is_secured: false }
    }

    /// The processes that have transactions or views.
    pub fn holders(&self) -> Vec<u32> {
        self.0.lock().holders.0.keys().copied().filter(|&pid| pid != Pin::UNCHECKED).collect()
    }

    /// Must come before the [report](Self::report) that it numbers.
    pub fn number_report(&self) -> u64 {
        let mut table = self.0.lock();
        table.last_report += 1;
        table.last_report
    }

    pub fn note_answered(&self, report: u64) {
        self.0.lock().answered.send_replace(report);
    }

    /// Ends when the leader has answered a report that was made after this call.
    pub fn next_answer(&self) -> impl Future<Output = ()> + use<> {
        let table = self.0.lock();
        let (last, mut answered) = (table.last_report, table.answered.subscribe());
        async move { drop(answered.wait_for(|&report| report > last).await) }
    }

    /// Notes a begin that will read. Unless the leader knows of readers here, gives what ends once it does.
    pub fn expect_reader(&self, now: Duration) -> Option<impl Future<Output = ()> + use<>> {
        let mut table = self.0.lock();
        table.expects_readers_until = now + EXPECTS_READERS_FOR;
        let next = table.last_report + 1;
        let since = *table.readers_since.get_or_insert(next);
        let mut answered =
            (*table.answered.borrow() < since).then(|| table.answered.subscribe())?;
        Some(async move { drop(answered.wait_for(|&report| report >= since).await) })
    }

    /// What the report that has just been numbered says of readers.
    pub fn report_readers(&self, now: Duration) -> bool {
        let mut table = self.0.lock();
        let is_beginning = table.readers_since.is_some() && !table.low_watermarks.0.is_empty();
        let has_readers =
            is_beginning || !table.pins.0.is_empty() || now < table.expects_readers_until;
        table.readers_since = has_readers.then(|| table.readers_since.unwrap_or(table.last_report));
        has_readers
    }

    /// The horizon, and the pins that reach behind it. Later ones are safe without being named.
    pub fn report(&self) -> (Version, Vec<(Pin, u32)>) {
        let mut table = self.0.lock();
        let horizon = table.horizon();
        table.reported = horizon;
        let mut pins: Vec<_> =
            table.pins.0.keys().filter(|(pin, _)| pin.version < horizon).copied().collect();
        pins.dedup_by_key(|(pin, _)| *pin);
        (horizon, pins)
    }
}

/// Holds every version from `version` on, until it is dropped.
pub(crate) struct LowWatermark {
    pins: Pins,
    pub version: Version,
    lister: Option<u32>,
}

impl Drop for LowWatermark {
    fn drop(&mut self) {
        let mut table = self.pins.0.lock();
        table.low_watermarks.remove(&self.version);
        self.lister.into_iter().for_each(|uid| table.listings.remove(&(uid, self.version)));
    }
}

/// Holds some versions of some arrays, until it is dropped.
pub(crate) struct Pinned {
    pins: Pins,
    /// In order, and each once.
    held: Vec<(Pin, u32)>,
    pid: u32,
    is_secured: bool,
}

impl Pinned {
    pub fn held(&self) -> impl Iterator<Item = Pin> {
        self.held.iter().map(|&(pin, _)| pin)
    }

    pub fn held_of(&self, array: ArrayId) -> impl Iterator<Item = Pin> {
        let first = self.held.partition_point(|(pin, _)| pin.array < array);
        self.held[first..].iter().map(|&(pin, _)| pin).take_while(move |pin| pin.array == array)
    }

    /// Whether others hold the same versions, and have been [secured](Self::mark_secured).
    pub fn is_covered(&self) -> bool {
        let table = self.pins.0.lock();
        self.held.iter().all(|(pin, _)| table.secured.0.contains_key(pin))
    }

    /// Notes that the leader knows of these pins, and that no collection without them is under way.
    pub fn mark_secured(&mut self) {
        if !std::mem::replace(&mut self.is_secured, true) {
            let mut table = self.pins.0.lock();
            self.held.iter().for_each(|&(pin, _)| table.secured.add(pin));
        }
    }
}

impl Drop for Pinned {
    fn drop(&mut self) {
        let mut table = self.pins.0.lock();
        self.held.iter().for_each(|pin| table.pins.remove(pin));
        table.holders.remove(&self.pid);
        if self.is_secured {
            self.held.iter().for_each(|(pin, _)| table.secured.remove(pin));
        }
    }
}

struct Counted<T>(BTreeMap<T, u32>);

impl<T> Default for Counted<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T: Ord> Counted<T> {
    fn add(&mut self, item: T) {
        *self.0.entry(item).or_default() += 1;
    }

    fn remove(&mut self, item: &T) {
        match self.0.get_mut(item) {
            Some(count) if *count > 1 => *count -= 1,
            _ => drop(self.0.remove(item)),
        }
    }
}

#[cfg(test)]
mod tests {
    use saltpan_proto::ArrayId;

    use super::*;

    #[test]
    fn hazard_3_a_begin_in_flight_holds_the_horizon_until_it_has_its_pin() {
        let pins = Pins::default();
        pins.observe(Version(5));
        let low_watermark = pins.low_watermark();
        pins.observe(Version(9));
        assert_eq!(pins.report(), (Version(5), vec![]));

        let pin = Pin { array: ArrayId(1), version: Version(7), uid: 0 };
        let pinned = pins.pin([pin], 42);
        drop(low_watermark);
        assert_eq!(pins.report(), (Version(9), vec![(pin, 42)]));

        drop(pinned);
        assert_eq!(pins.report(), (Version(9), vec![]));
    }
}
