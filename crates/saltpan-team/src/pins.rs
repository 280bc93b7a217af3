//! Nameless snapshots that a job takes outside its steps.
//!
//! A restart takes such a snapshot again, of a later version. The read that shows the difference may
//! come in any later step, or after the last, and so may never have been made before the restart. So
//! the checkpoint keeps what the steps have changed, and each read is judged by where its snapshot
//! was taken.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard};

use serde::{Deserialize, Serialize};

use saltpan_client::process::PerProcess;
use saltpan_client::{ArrayId, Reason, Result, lock};

/// Stands for an array's length, and for all of a key's value.
pub(crate) const WHOLE: Range<u64> = u64::MAX - 1..u64::MAX;

/// Once steps have changed more arrays, all others count as changed too.
const MAX_ARRAYS: usize = 1024;

/// One span that covers some bytes of an array, and whether its length is meant too.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Cover {
    bytes: Option<Range<u64>>,
    has_length: bool,
}

impl Cover {
    fn add(&mut self, spans: &[Range<u64>]) {
        for span in spans.iter().filter(|span| !span.is_empty()) {
            if *span == WHOLE {
                self.has_length = true;
            } else {
                let old = self.bytes.get_or_insert(span.clone());
                *old = old.start.min(span.start)..old.end.max(span.end);
            }
        }
    }

    fn spans(&self) -> [Range<u64>; 2] {
        [self.bytes.clone(), self.has_length.then_some(WHOLE)].map(Option::unwrap_or_default)
    }

    fn meets(&self, spans: &[Range<u64>]) -> bool {
        let meets =
            |own: &Range<u64>| spans.iter().any(|it| it.start.max(own.start) < it.end.min(own.end));
        self.spans().iter().any(meets)
    }
}

/// What a job's steps have changed, with the number of loops before the last that did.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Changes {
    arrays: BTreeMap<ArrayId, (Cover, u64)>,
    others: Option<u64>,
}

impl Changes {
    pub fn add(&mut self, array: ArrayId, spans: &[Range<u64>], loops: u64) {
        if self.arrays.len() < MAX_ARRAYS || self.arrays.contains_key(&array) {
            let (cover, latest) = self.arrays.entry(array).or_default();
            cover.add(spans);
            *latest = loops;
        } else {
            self.others = Some(loops);
        }
    }

    /// Whether these spans may have changed since this many loops had ended.
    fn overtake(&self, array: ArrayId, spans: &[Range<u64>], loops: u64) -> bool {
        match self.arrays.get(&array) {
            Some((cover, latest)) => *latest >= loops && cover.meets(spans),
            None => self.others >= Some(loops) && spans.iter().any(|span| !span.is_empty()),
        }
    }
}

/// Reads through such snapshots, by array and by the number of loops before the snapshot.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Reads(BTreeMap<(ArrayId, u64), (String, Cover)>);

impl Reads {
    /// This process's, since the last call.
    pub fn take() -> Self {
        std::mem::take(&mut local().reads)
    }

    fn add(&mut self, key: (ArrayId, u64), name: &str, spans: &[Range<u64>]) {
        self.0.entry(key).or_insert_with(|| (name.into(), Cover::default())).1.add(spans);
    }

    pub fn merge(&mut self, more: &Self) {
        more.0.iter().for_each(|(&key, (name, cover))| self.add(key, name, &cover.spans()));
    }

    /// Why a restart would refuse one of them, if it would.
    pub fn problem(&self, changes: &Changes) -> Option<String> {
        self.0.iter().find_map(|(&(array, loops), (name, cover))| {
            changes.overtake(array, &cover.spans(), loops).then(|| advice(name))
        })
    }
}

#[derive(Default)]
struct Local {
    reads: Reads,
    /// Those of the earlier attempts.
    committed: Changes,
}

fn local() -> MutexGuard<'static, Local> {
    static LOCAL: PerProcess<Mutex<Local>> = PerProcess::new();
    lock(LOCAL.get(|_| true, Mutex::default))
}

fn advice(name: &str) -> String {
    format!(
        "the job cannot be restarted, because it reads the array {name:?} in a snapshot or dataset that \
         was opened outside its steps, and a later step changes that; open it inside \
         `team.repeatable()` if the newest values will do, or else copy the array in a step, such as \
         `team.once()`"
    )
}

pub(crate) fn restore(committed: Changes) {
    local().committed = committed;
}

/// Whether a step of an earlier attempt has changed this array.
pub(crate) fn steps_have_changed(array: ArrayId) -> bool {
    local().committed.arrays.contains_key(&array)
}

/// Fails if a restart has given later bytes here to a snapshot that was taken after so many loops.
pub(crate) fn note_read(
    loops: u64,
    array: ArrayId,
    name: &str,
    spans: &[Range<u64>],
) -> Result<()> {
    let mut local = local();
    if local.committed.overtake(array, spans, loops) {
        return Err(Reason::NotRepeatable.error(advice(name)));
    }
    local.reads.add((array, loops), name, spans);
    Ok(())
}
