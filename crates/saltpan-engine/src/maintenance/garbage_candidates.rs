//! The series on this flash whose fate the directory has yet to be asked for.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use saltpan_proto::{Incarnation, NodeId, SeriesKey, ShardKey};

/// Most series are committed by then, so one question settles them.
const FIRST_ASKED_AFTER: Duration = Duration::from_secs(1);

/// What to ask the directory about, each with when. It is, or lately was, on this flash.
#[derive(Default)]
pub(crate) struct GarbageCandidates(Mutex<State>);

#[derive(Default)]
struct State {
    waiting: BTreeMap<SeriesKey, Duration>,
    /// Those that were last taken. The undecided ones are put back before more are.
    being_asked: Vec<SeriesKey>,
    /// Those whose undecided shards the drain that is under way has copied to other nodes.
    handed_off: BTreeSet<SeriesKey>,
}

impl GarbageCandidates {
    /// For shards that have just arrived. A series is not asked about while it keeps growing.
    pub fn add(&self, keys: impl IntoIterator<Item = ShardKey>, now: Duration) {
        for key in keys.into_iter().map(SeriesKey::of) {
            self.0.lock().handed_off.remove(&key);
            self.ask_at([key], now + FIRST_ASKED_AFTER);
        }
    }

    pub(super) fn ask_at(&self, keys: impl IntoIterator<Item = SeriesKey>, when: Duration) {
        let known_to_the_directory = keys.into_iter().filter(|key| !key.placed_by.is_read_only());
        self.0.lock().waiting.extend(known_to_the_directory.map(|key| (key, when)));
    }

    pub(super) fn take_due(&self, now: Duration) -> Vec<SeriesKey> {
        let mut state = self.0.lock();
        let due = state.waiting.extract_if(.., |_, when| *when <= now);
        state.being_asked = due.map(|(key, _)| key).collect();
        state.being_asked.clone()
    }

    pub(super) fn note_handed_off(&self, key: SeriesKey) {
        self.0.lock().handed_off.insert(key);
    }

    pub(super) fn forget_handoffs(&self) {
        self.0.lock().handed_off.clear();
    }

    pub(super) fn not_handed_off(&self) -> BTreeSet<SeriesKey> {
        let state = self.0.lock();
        let all = state.waiting.keys().chain(&state.being_asked);
        all.filter(|key| !state.handed_off.contains(key)).copied().collect()
    }

    /// The nodes that have placed any that are not handed off, each with its last incarnation that did.
    pub fn writers(&self) -> BTreeMap<NodeId, Incarnation> {
        let mut writers = BTreeMap::new();
        for SeriesKey { placed_by, .. } in self.not_handed_off() {
            let last = writers.entry(placed_by.node).or_insert(placed_by.incarnation);
            *last = placed_by.incarnation.max(*last);
        }
        writers
    }
}
