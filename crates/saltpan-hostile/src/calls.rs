//! Builds the protocol's messages. When one gains a field, this is the file to change.

use std::ops::Range;

use saltpan_proto::local::{Call, Handle, Hints, RangeRef, ToNode};
use saltpan_proto::{
    ArrayId, ArrayListing, ArraySpec, Axis, CatalogChange, Declared, Index, Intent, Revision,
    TxnId, Version,
};

pub type Ranges = Vec<(ArrayId, Intent)>;

/// The options of a begin.
#[derive(Clone, Copy, Default)]
pub struct Begin {
    pub at: Option<Version>,
    pub timeout_ms: Option<u64>,
    /// By default each transaction has a thread of its own, so that none is a deadlock.
    pub thread: Option<u64>,
    pub hints: Hints,
    pub batch: Option<TxnId>,
    pub may_defer_lock: bool,
}

impl Begin {
    pub fn call(self, txn: Handle, ranges: Ranges) -> Call {
        let Self { at, timeout_ms, thread, hints, batch, may_defer_lock } = self;
        let ranges = ranges.into_iter().map(|(array, intent)| (Declared { array, intent }, hints));
        Call::Begin {
            standing: Default::default(),
            may_defer_lock,
            txn,
            ranges: ranges.collect(),
            at,
            timeout_ms,
            thread: thread.unwrap_or(txn),
            batch,
        }
    }
}

pub fn begin(txn: Handle, ranges: Ranges) -> Call {
    Begin::default().call(txn, ranges)
}

pub fn batch(txn: Handle) -> Call {
    Call::BeginBatch { txn, thread: txn }
}

pub fn spill(txn: Handle, bytes: u64) -> Call {
    Call::BeginSpill { txn, bytes }
}

pub fn inherit(txn: Handle, from: TxnId) -> Call {
    Call::Inherit { txn, from, range: 0 }
}

pub fn locate(range: RangeRef, from: u64) -> Call {
    Call::Locate { range, from }
}

pub fn range(txn: Handle, range: u64) -> RangeRef {
    RangeRef { txn, range: range as u32 }
}

pub fn pin(range: RangeRef, block: u64, ahead: bool) -> Call {
    Call::Pin { range, block, ahead }
}

pub fn load(range: RangeRef, packed: Range<u64>, slot: u32) -> Call {
    Call::Load { range, packed, slot }
}

pub fn read(range: RangeRef, packed: Range<u64>) -> Call {
    Call::Read { range, packed, knocks: true }
}

pub fn load_ranges(txn: Handle, ranges: Range<u32>, slot: u32) -> Call {
    Call::LoadRanges { txn, ranges, slot }
}

pub fn store(range: RangeRef, runs: impl IntoIterator<Item = Range<u64>>, slot: u32) -> Call {
    Call::Store { range, packed: runs.into_iter().collect(), slot }
}

pub fn gather(range: RangeRef, runs: impl IntoIterator<Item = Range<u64>>, slot: u32) -> Call {
    Call::Gather { range, packed: runs.into_iter().collect(), slot }
}

pub fn scatter(range: RangeRef, runs: impl IntoIterator<Item = Range<u64>>, slot: u32) -> Call {
    Call::Scatter { range, packed: runs.into_iter().collect(), slot, leisure: true }
}

pub fn clear(range: RangeRef) -> Call {
    Call::Clear { range }
}

pub fn commit(txn: Handle) -> Call {
    Call::Commit { txn, within_ms: 10_000 }
}

pub fn commit_revised(txn: Handle, revision: Revision) -> Call {
    Call::CommitRevised { txn, within_ms: 10_000, revision: revision.into() }
}

pub fn wait(array: ArrayId, index: Index, since: u64, timeout_ms: Option<u64>) -> Call {
    Call::WaitForChange { array, index, since: Version(since), timeout_ms }
}

pub fn arrays(prefix: &str) -> Call {
    Call::Arrays(ArrayListing { prefix: prefix.into(), with_attrs: true, ..Default::default() })
}

pub fn snapshots() -> Call {
    Call::Snapshots { after: None }
}

pub fn want(least: u64, flowing: u64, most: u64) -> ToNode {
    ToNode::Want {
        least: least as u32,
        flowing: flowing as u32,
        most: most as u32,
        own: most as u32,
        windows: flowing as u32,
    }
}

/// An array of bytes.
pub fn spec(name: &str, shape: &[u64]) -> ArraySpec {
    ArraySpec::of_bytes(name, shape)
}

pub fn create(spec: ArraySpec) -> CatalogChange {
    CatalogChange::Create { spec, mode: 0o644 }
}

/// Attributes of about `len` bytes that can be recognized by `tag`.
pub fn attrs(tag: u64, len: u64) -> String {
    format!(r#"{{"tag":{tag},"text":"{}"}}"#, "x".repeat(len.saturating_sub(64) as usize))
}

pub fn at(position: u64) -> Axis {
    Axis::At(position as i64)
}

pub fn slice(start: u64, stop: u64, step: u64) -> Axis {
    Axis::Slice { start: Some(start as i64), stop: Some(stop as i64), step }
}

/// `[start::step]`
pub fn every(start: u64, step: u64) -> Axis {
    Axis::Slice { start: Some(start as i64), stop: None, step }
}

pub fn index(axes: &[Axis]) -> Index {
    Index(axes.into())
}

pub fn whole() -> Index {
    Index::default()
}
