//! Everything that programs sent and got back, and what was being done to the pool meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use saltpan_proto::{
    ArrayId, Committed, Error, ErrorKind, Outcome, Result, SeriesId, TxnId, Version,
};

use crate::arrays::{Array, Tile};
use crate::{Promise, Violation};

/// Many things happen in one millisecond, so each also gets its place in the one true order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Moment {
    pub order: u64,
    pub at: Duration,
}

#[derive(Default)]
pub struct History {
    pub nodes: usize,
    pub last_order: u64,
    pub transactions: Vec<Txn>,
    pub disturbances: Vec<Disturbance>,
    /// From when until when each node had a program showing that it can commit.
    pub load: Range<Duration>,
    pub counts: BTreeMap<String, u64>,
    pub longest_recovery: Duration,
    /// The extents that were saved although two losses would have destroyed them.
    pub exposed: Vec<String>,
    /// The first that was noticed during the run.
    pub breach: Option<Violation>,
    /// The clones of arrays that their programs have left, and the reads of clones that were wrong.
    pub clones: Vec<KnownClone>,
    pub wrong_clones: Vec<String>,
    /// Each program that makes clones holds it while it runs.
    pub cloners: Arc<()>,
    /// The series that the parts of each open batch have staged.
    pub staged_series: BTreeMap<TxnId, BTreeSet<SeriesId>>,
    /// The folders of the stores that the archives had whenever a forced recovery was accepted.
    pub stores_at_recovery: BTreeSet<String>,
    /// The folders of the stores that have been opened.
    pub stores_opened: BTreeSet<String>,
    /// Those that had been opened by the end of a fault that may have lost their tables.
    pub stores_exposed: BTreeSet<String>,
}

/// A clone of an array, and the bytes that it must have.
#[derive(Clone)]
pub struct KnownClone {
    pub name: String,
    pub id: ArrayId,
    pub like: Array,
    pub bytes: Vec<u8>,
}

pub struct Txn {
    pub node: usize,
    /// A batch has none.
    pub tiles: Vec<Tile>,
    /// It asked for this old version instead of the newest, or is part of a batch that began at it.
    pub at: Option<Version>,
    /// The place in the history of the batch of which it is a part. Its commit only stages it.
    pub batch: Option<usize>,
    pub called: Moment,
    pub begun: Option<(Moment, Result<Begun>)>,
    pub steps: Vec<Step>,
    pub commit_called: Option<Moment>,
    pub commit_returned: Option<(Moment, Result<Committed>)>,
    /// Its program has let go of it, or died.
    pub is_over: bool,
    /// Every answer that `outcome` gave about it.
    pub outcomes: Vec<(Moment, Outcome)>,
    /// Where the directory says it landed, if its program never heard.
    pub landed: Option<Committed>,
}

#[derive(Debug)]
pub struct Begun {
    pub id: TxnId,
    pub version: Version,
    /// The version at which it sees the ranges that it writes. Only a part's can be later.
    pub write_version: Version,
    /// It holds its lock only within its commit, and sees no version.
    pub is_lock_deferred: bool,
    /// Each range's size in bytes.
    pub lens: Vec<usize>,
}

/// Offsets are packed: they count a range's own bytes.
pub enum Step {
    Write { range: usize, offset: usize, bytes: Bytes },
    Clear { range: usize },
    Read { range: usize, bytes: Range<usize>, returned: Moment, result: Result<Seen> },
}

pub struct Seen {
    pub bytes: Vec<u8>,
    /// The name under which a node's cache would keep them.
    pub cache_key: u128,
}

impl Txn {
    pub fn begun(&self) -> Option<&Begun> {
        self.begun.as_ref()?.1.as_ref().ok()
    }

    /// Its id, if it has anything to commit.
    pub fn writer_id(&self) -> Option<TxnId> {
        self.begun().map(|begun| begun.id).filter(|id| !id.is_read_only())
    }

    pub fn is_pulse(&self) -> bool {
        self.tiles.first().is_some_and(|tile| tile.array == Array::Pulse)
    }

    pub fn has_written(&self, to: usize) -> bool {
        self.steps.iter().any(|step| matches!(step, Step::Write { range, .. } if *range == to))
    }

    pub fn committed(&self) -> Option<&Committed> {
        self.writer_id()?;
        self.commit_returned
            .as_ref()
            .and_then(|(_, result)| result.as_ref().ok())
            .or(self.landed.as_ref())
    }

    /// What its end call said, if that was definite. One that was never called has refused it.
    pub fn told(&self) -> Option<Outcome> {
        match &self.commit_returned {
            Some((_, Ok(_))) => Some(Outcome::Committed),
            Some((_, Err(Error { kind: ErrorKind::OutcomeUnknown(_), .. }))) => None,
            Some((_, Err(_))) => Some(Outcome::Refused),
            None => (self.is_over && self.commit_called.is_none()).then_some(Outcome::Refused),
        }
    }

    /// Whether the checker cannot yet tell if and where it took effect.
    pub fn is_in_doubt(&self) -> bool {
        let is_refused = self.outcomes.iter().any(|(_, outcome)| *outcome == Outcome::Refused);
        self.is_over
            && self.writer_id().is_some()
            && self.told().is_none()
            && self.landed.is_none()
            && !is_refused
    }

    pub fn describe(&self) -> String {
        let id = self
            .begun()
            .map_or("a begin".into(), |begun| format!("{} at version {}", begun.id, begun.version));
        format!("{id} (node {}, called at {:.3?})", self.node, self.called.at)
    }
}

/// A time in which some promises do not apply.
#[derive(Clone, Debug, Hash)]
pub struct Disturbance {
    pub kind: Excuse,
    pub time: Range<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Excuse {
    /// This node is struck, or not yet well again. Its own programs may fail, but never be lied to.
    Victim(usize),
    /// This node is not running at all, so its calls take longer.
    Frozen(usize),
    /// More nodes are out of reach than the pool can work without. Any call may fail.
    Outage,
    /// More shards were destroyed than the pool can survive.
    Ruin,
}

impl History {
    /// Whether an excuse that `applies` was in force at any point of `time`.
    pub fn is_excused(&self, time: Range<Duration>, applies: impl Fn(Excuse) -> bool) -> bool {
        let overlaps = |other: &Range<Duration>| other.start <= time.end && time.start <= other.end;
        self.disturbances
            .iter()
            .any(|disturbance| applies(disturbance.kind) && overlaps(&disturbance.time))
    }

    /// Called once a fault that may lose tables is over. It excuses no store that is opened later.
    pub fn expose_stores(&mut self) {
        self.stores_exposed.clone_from(&self.stores_opened);
    }

    pub fn note_breach(&mut self, promise: Promise, detail: String) {
        self.breach.get_or_insert(Violation { promise, detail });
    }

    pub fn count(&mut self, name: impl Into<String>, amount: u64) {
        *self.counts.entry(name.into()).or_default() += amount;
    }
}
