//! Reads outside the steps that a later step overtakes, by changing what they read.
//!
//! After a restart such a read would give the newer value. A program may want that, to carry on from
//! it, or may want the first, as a constant. Its calls do not say which. So ranks tell rank 0 what they
//! read outside the steps and what their steps change, the checkpoint keeps where the two meet, and a
//! restart refuses those reads.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard};

use rangemap::{RangeMap, RangeSet};
use saltpan_proto::team::Progress;
use serde::{Deserialize, Serialize};

use crate::pins::{self, Changes, WHOLE};
use crate::targets::{self, Targets};
use saltpan_client::process::PerProcess;
use saltpan_client::{ArrayId, Axis, Intent, Opened, Reason, Result, Version, lock};

/// Beyond this many spans of one array, a rank reports one that covers them all.
const MAX_SPANS: usize = 256;

/// What a job may read and change.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Subject {
    /// An array.
    Array(ArrayId),
    /// A key of the ranks' state.
    Key(String),
    /// An attribute of an array or a group.
    Attribute(ArrayId, String),
}

/// What the checkpoint keeps. Each subject has the number of loops before its latest such read.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct PastReads {
    overtaken: BTreeMap<Subject, u64>,
    /// Keys that were read after a step had set them. A restart finds other keys set too.
    keys: BTreeMap<Subject, u64>,
}

type Spans = BTreeMap<Subject, RangeSet<u64>>;
type SentSpans = Vec<(Subject, Vec<Range<u64>>)>;

/// What this process has done since its last vote.
#[derive(Default)]
struct Local {
    reads: Spans,
    names: BTreeMap<Subject, String>,
    changes: Spans,
    /// How many loops it has entered.
    loops: u64,
    /// As the checkpoint had it when the process joined.
    overtaken: BTreeMap<Subject, u64>,
    /// How many loops had committed a step by then.
    begun_loops: u64,
}

fn local() -> MutexGuard<'static, Local> {
    static LOCAL: PerProcess<Mutex<Local>> = PerProcess::new();
    lock(LOCAL.get(|_| true, Mutex::default))
}

impl Local {
    fn check(&self, subject: &Subject, name: &str) -> Result<()> {
        match self.overtaken.get(subject).is_some_and(|&loops| self.loops <= loops) {
            true => Err(Reason::NotRepeatable.error(advice(subject, name))),
            false => Ok(()),
        }
    }
}

fn advice(subject: &Subject, name: &str) -> String {
    let what = match subject {
        Subject::Array(_) => format!("the array {name:?}"),
        Subject::Key(key) => format!("the state's key {key}"),
        Subject::Attribute(_, key) => format!("the attribute {key}"),
    };
    format!(
        "the job cannot be restarted, because it reads {what} outside its steps and a later step \
         changes that; read it inside `team.repeatable()` if the newest value will do, or else in a \
         step, such as `team.once()`, that keeps what you need in `team.state`"
    )
}

fn add(all: &mut Spans, subject: Subject, span: Range<u64>) {
    if span.is_empty() {
        return;
    }
    let spans = all.entry(subject).or_default();
    spans.insert(span);
    if spans.len() > MAX_SPANS
        && let Some((first, last)) = spans.first().zip(spans.last())
    {
        spans.insert(first.start..last.end);
    }
}

fn note_spans_read(subject: Subject, name: &str, spans: &[Range<u64>]) -> Result<()> {
    let mut local = local();
    local.check(&subject, name)?;
    spans.iter().for_each(|span| add(&mut local.reads, subject.clone(), span.clone()));
    local.names.entry(subject).or_insert_with(|| name.into());
    Ok(())
}

/// A range is read outside the steps.
pub(crate) fn note_range_read(intent: &Intent, opened: &Opened) -> Result<()> {
    let spans = spans_read(intent, opened);
    note_spans_read(Subject::Array(opened.array.id), &opened.array.spec.name, &spans)
}

/// The bytes that a range reads, and the array's length if it depends on that.
pub(crate) fn spans_read(intent: &Intent, opened: &Opened) -> [Range<u64>; 2] {
    let (Intent::Read(index) | Intent::Update(index)) = intent else { return [0..0, 0..0] };
    let rows = opened.array.spec.shape.first().map_or(0, |&rows| rows as i64);
    let follows_length = match index.0.first().copied().unwrap_or(Axis::ALL) {
        Axis::At(row) => row < 0,
        Axis::Slice { start, stop, .. } => {
            start.is_some_and(|row| row < 0) || !stop.is_some_and(|row| (0..=rows).contains(&row))
        }
    };
    [opened.selection.span(), if follows_length { WHOLE } else { 0..0 }]
}

/// An array's length is read outside the steps.
pub(crate) fn note_length_read(array: ArrayId, name: &str) -> Result<()> {
    note_spans_read(Subject::Array(array), name, &[WHOLE])
}

/// A key is looked up outside the steps. If no step has set it, the program is asking whether it has
/// been restarted, and wants the newest value then.
pub(crate) fn note_key_read(key: &str, is_set: bool) -> Result<()> {
    let is_repeated = {
        let local = local();
        local.loops < local.begun_loops
    };
    note_spans_read(
        Subject::Key(key.into()),
        "",
        &[if is_set && !is_repeated { WHOLE } else { 0..0 }],
    )
}

/// The bytes that a range changes, or the length.
pub(crate) fn span_changed(intent: &Intent, opened: &Opened) -> Option<Range<u64>> {
    match intent {
        Intent::Read(_) => None,
        Intent::Append(_) => Some(WHOLE),
        Intent::Write(_) | Intent::Update(_) => Some(opened.selection.span()),
    }
}

/// An array is changed while a step is open.
pub(crate) fn note_change_in_step(array: ArrayId, span: Option<Range<u64>>) {
    add(&mut local().changes, Subject::Array(array), span.unwrap_or_default());
}

/// The open step will commit another value for this key of the state, or none.
pub fn note_key_change(key: &str) {
    add(&mut local().changes, Subject::Key(key.into()), WHOLE);
}

/// An attribute is looked up outside the steps.
pub(crate) fn note_attribute_read(owner: ArrayId, key: &str) -> Result<()> {
    note_spans_read(Subject::Attribute(owner, key.into()), "", &[WHOLE])
}

/// An attribute is changed while a step is open.
pub(crate) fn note_attribute_change(owner: ArrayId, key: &str) {
    add(&mut local().changes, Subject::Attribute(owner, key.into()), WHOLE);
}

pub(crate) fn loops() -> u64 {
    local().loops
}

pub(crate) fn set_loops(loops: u64) {
    local().loops = loops;
}

/// Takes in what the checkpoint says. Fails if the process has made such a read already.
pub(crate) fn restore(
    past: PastReads,
    (changes, targets): (Changes, Targets),
    (progress, checkpoint_at): (Progress, Version),
) -> Result<Watch> {
    targets::restore(&targets, progress, checkpoint_at);
    pins::restore(changes.clone());
    let mut local = local();
    local.overtaken = past.overtaken.clone();
    local.begun_loops = progress.loops + u64::from(progress.steps > 0);
    local.names.iter().try_for_each(|(subject, name)| local.check(subject, name))?;
    let read =
        |(key, &loops): (&Subject, _)| (key.clone(), (String::new(), [(WHOLE, loops)].into()));
    Ok(Watch {
        reads: past.keys.iter().map(read).collect(),
        past,
        changes,
        targets,
        ..Watch::default()
    })
}

/// What a rank adds to its vote.
#[derive(Serialize, Deserialize)]
pub(crate) struct Report {
    reads: SentSpans,
    names: BTreeMap<Subject, String>,
    changes: SentSpans,
    written: targets::Written,
    pinned: pins::Reads,
}

impl Report {
    /// Of all that has happened since the last.
    pub fn take() -> Self {
        let sent = |spans: &mut Spans| -> SentSpans {
            let each = std::mem::take(spans).into_iter();
            each.map(|(subject, spans)| (subject, Vec::from_iter(spans))).collect()
        };
        let local = &mut *local();
        let (reads, changes) = (sent(&mut local.reads), sent(&mut local.changes));
        Self {
            reads,
            names: std::mem::take(&mut local.names),
            changes,
            written: targets::take_written(),
            pinned: pins::Reads::take(),
        }
    }
}

/// Rank 0's knowledge of all ranks' reads.
#[derive(Default)]
pub(crate) struct Watch {
    /// With the subject's name, and after how many loops each span was last read.
    reads: BTreeMap<Subject, (String, RangeMap<u64, u64>)>,
    pub past: PastReads,
    pub changes: Changes,
    pub targets: Targets,
    pinned: pins::Reads,
    is_pin_overtaken: bool,
}

impl Watch {
    /// Whether a restart would refuse one of the reads that have been made.
    pub fn forbids_restart(&self) -> bool {
        self.is_pin_overtaken || !self.past.overtaken.is_empty()
    }

    /// Takes in the reports of a round in the loop that follows `loops` others.
    pub fn hear(&mut self, loops: u64, reports: &[&Report]) -> Result<()> {
        for report in reports {
            self.targets.add(&report.written, loops);
            for (subject, spans) in &report.reads {
                let (name, read) = self.reads.entry(subject.clone()).or_default();
                report.names.get(subject).inspect(|given| name.clone_from(given));
                spans.iter().for_each(|span| read.insert(span.clone(), loops));
                if matches!(subject, Subject::Key(_)) {
                    self.past.keys.insert(subject.clone(), loops);
                }
            }
        }
        for (subject, spans) in reports.iter().flat_map(|report| &report.changes) {
            if let Subject::Array(array) = subject {
                self.changes.add(*array, spans, loops);
            }
            self.note_change(subject.clone(), spans);
        }
        if !self.is_pin_overtaken {
            reports.iter().for_each(|report| self.pinned.merge(&report.pinned));
            let problem = self.pinned.problem(&self.changes);
            self.is_pin_overtaken =
                problem.inspect(|it| saltpan_client::process::warn(it)).is_some();
        }
        Ok(())
    }

    fn note_change(&mut self, subject: Subject, spans: &[Range<u64>]) {
        let Some((name, read)) = self.reads.get(&subject) else { return };
        let met = spans.iter().flat_map(|span| read.overlapping(span));
        let Some(loops) = met.map(|(_, &loops)| loops).max() else { return };
        if !self.past.overtaken.contains_key(&subject) {
            saltpan_client::process::warn(&advice(&subject, name));
        }
        let latest = self.past.overtaken.entry(subject).or_default();
        *latest = loops.max(*latest);
    }
}
