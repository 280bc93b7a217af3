//! The series on this flash whose fate the directory has yet to be asked for.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use saltpan_proto::{SeriesKey, ShardKey};

/// Most series are committed by then, so one question settles them.
const FIRST_ASKED_AFTER: Duration = Duration::from_secs(1);

/// What to ask the directory about, each with when. It is, or lately was, on this flash.
#[derive(Default)]
pub(crate) struct GarbageCandidates(Mutex<BTreeMap<SeriesKey, Duration>>);

impl GarbageCandidates {
    /// For shards that have just arrived. A series is not asked about while it keeps growing.
    pub fn add(&self, keys: impl IntoIterator<Item = ShardKey>, now: Duration) {
        self.ask_at(keys.into_iter().map(SeriesKey::of), now + FIRST_ASKED_AFTER);
    }

    pub(super) fn ask_at(&self, keys: impl IntoIterator<Item = SeriesKey>, when: Duration) {
        let known_to_the_directory = keys.into_iter().filter(|key| !key.placed_by.is_read_only());
        self.0.lock().extend(known_to_the_directory.map(|key| (key, when)));
    }

    pub(super) fn take_due(&self, now: Duration) -> Vec<SeriesKey> {
        self.0.lock().extract_if(.., |_, when| *when <= now).map(|(key, _)| key).collect()
    }
}
