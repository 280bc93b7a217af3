//! Which versions the programs of absent nodes may be reading.
//!
//! Reads are not logged, so a lapse first keeps every version that exists. A leader that has the node's
//! last report then narrows that to the report's pins, and the versions from its horizon on.
//! If all its readers were ranks of one attempt of a job, nothing is kept once that has ended.

use std::collections::{BTreeMap, BTreeSet};

use rangemap::RangeSet;
use saltpan_proto::job::JobAttempt;
use saltpan_proto::{ArrayId, NodeId, Version};
use serde::{Deserialize, Serialize};

use super::Epoch;

/// A node that keeps lapsing before its programs have returned has its two oldest windows merged.
const MAX_WINDOWS_PER_NODE: usize = 4;

/// What one lapse keeps: the versions from `from` up to the lapse's own, and `pins`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Window {
    node: NodeId,
    from: Version,
    /// Each by the start of its epoch.
    pins: BTreeSet<(ArrayId, Version)>,
    /// Until it is narrowed, the latest that `from` may become.
    latest_from: Option<Version>,
    /// That of all its readers.
    #[serde(default)]
    attempt: Option<JobAttempt>,
}

/// Versions are kept unless they are listed as unread, so a lapse from an earlier format keeps all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AbsentReaders {
    /// By the version of the lapse.
    windows: BTreeMap<Version, Window>,
    /// The versions that lie in no window.
    unread: RangeSet<u64>,
    /// Those of all windows.
    pins: BTreeSet<(ArrayId, Version)>,
}

impl AbsentReaders {
    /// Keeps every version up to `at`. A batch's parts read the version of their batch without
    /// reporting it first, so nothing from `oldest_batch` on is ever narrowed away.
    pub fn open(
        &mut self,
        node: NodeId,
        at: Version,
        oldest_batch: Option<Version>,
        attempt: Option<JobAttempt>,
    ) {
        let latest_from = Some(oldest_batch.unwrap_or(at));
        self.windows
            .insert(at, Window { node, from: Version(0), pins: [].into(), latest_from, attempt });
        let own =
            Vec::from_iter(self.windows.iter().filter(|it| it.1.node == node).map(|it| *it.0));
        if own.len() > MAX_WINDOWS_PER_NODE
            && let Some(oldest) = self.windows.remove(&own[0])
            && let Some(next) = self.windows.get_mut(&own[1])
        {
            (next.from, next.latest_from) = (next.from.min(oldest.from), None);
            next.pins.extend(oldest.pins);
            next.attempt = next.attempt.filter(|_| next.attempt == oldest.attempt);
        }
    }

    pub fn has_window(&self, at: Version) -> bool {
        self.windows.contains_key(&at)
    }

    /// Whether the lapse at this version keeps all that it did at first.
    pub fn can_narrow(&self, at: Version) -> bool {
        self.windows.get(&at).is_some_and(|it| it.latest_from.is_some())
    }

    pub fn narrow(&mut self, at: Version, horizon: Version, pins: Vec<(ArrayId, Version)>) {
        if let Some(window) = self.windows.get_mut(&at)
            && let Some(latest_from) = window.latest_from.take()
        {
            (window.from, window.pins) = (horizon.min(latest_from), pins.into_iter().collect());
        }
    }

    /// The lapses of a node whose readers were all of one attempt.
    pub fn attempts(&self, node: NodeId) -> impl Iterator<Item = (Version, JobAttempt)> {
        let own = self.windows.iter().filter(move |(_, it)| it.node == node);
        own.filter_map(|(&at, it)| Some((at, it.attempt?)))
    }

    /// Keeps nothing more for the lapse at this version.
    pub fn close(&mut self, at: Version) {
        self.windows.entry(at).and_modify(|it| {
            let from = Version(at.0 + 1);
            *it = Window { node: it.node, from, pins: [].into(), latest_from: None, attempt: None }
        });
    }

    /// Drops the windows of the nodes that are not among those `keeping`, each of which comes with its
    /// last lapse. It must follow every other change.
    pub fn follow(&mut self, keeping: &BTreeMap<NodeId, Version>) {
        self.windows.retain(|_, it| keeping.contains_key(&it.node));
        self.pins = self.windows.values().flat_map(|it| &it.pins).copied().collect();
        self.unread.clear();
        if !keeping.is_empty() {
            self.unread.insert(0..u64::MAX);
        }
        let known =
            self.windows.iter().map(|(at, it)| it.from.0..at.0 + 1).filter(|it| !it.is_empty());
        let unknown = keeping.values().filter(|at| !self.windows.contains_key(at));
        known.chain(unknown.map(|at| 0..at.0 + 1)).for_each(|read| self.unread.remove(read));
    }

    /// Whether an epoch that began by the last lapse may have a reader.
    pub fn may_read(&self, array: ArrayId, epoch: Epoch) -> bool {
        self.unread.get(&epoch.from.0).is_none_or(|unread| unread.end < epoch.until.0)
            || self.pins.contains(&(array, epoch.from))
    }
}
