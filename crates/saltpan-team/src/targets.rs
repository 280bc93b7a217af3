//! Which arrays hold the work of a job's committed steps.
//!
//! A restart opens arrays by name. If one has been restored or made anew since, it lacks the steps
//! that the restart skips.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard};

use saltpan_proto::team::Progress;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_128;

use saltpan_client::process::PerProcess;
use saltpan_client::{ArrayId, ArrayInfo, Opened, Version, lock};

/// Beyond this many, the one that steps have left alone for longest is forgotten.
const MAX_ARRAYS: usize = 1024;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Target {
    id: ArrayId,
    /// The number of loops before the last that wrote it.
    loops: u64,
    /// How often the job itself makes it anew.
    lifetime: Lifetime,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Lifetime {
    Job,
    Loop,
    Step,
}

/// The arrays that one rank has written in a step, by the digests of their names.
pub(crate) type Written = BTreeMap<u64, ArrayId>;

/// What the checkpoint keeps.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Targets(BTreeMap<u64, Target>);

impl Targets {
    pub fn add(&mut self, written: &Written, loops: u64) {
        for (&name, &id) in written {
            let lifetime = match self.0.get(&name) {
                None => Lifetime::Job,
                Some(old) if old.id == id => old.lifetime,
                Some(old) if old.loops == loops => Lifetime::Step,
                Some(_) => Lifetime::Loop,
            };
            if self.0.len() >= MAX_ARRAYS && !self.0.contains_key(&name) {
                let oldest = self.0.iter().min_by_key(|(_, it)| it.loops).map(|(&name, _)| name);
                self.0.retain(|&name, _| Some(name) != oldest);
            }
            self.0.insert(name, Target { id, loops, lifetime });
        }
    }
}

#[derive(Default)]
struct Local {
    written: Written,
    /// The arrays that must still be those of the earlier attempts.
    expected: Written,
    /// When their checkpoint was last written.
    checkpoint_at: Version,
}

fn local() -> MutexGuard<'static, Local> {
    static LOCAL: PerProcess<Mutex<Local>> = PerProcess::new();
    lock(LOCAL.get(|_| true, Mutex::default))
}

pub(crate) fn restore(targets: &Targets, progress: Progress, checkpoint_at: Version) {
    let lasts = |it: &Target| match it.lifetime {
        Lifetime::Job => true,
        Lifetime::Loop => it.loops == progress.loops,
        Lifetime::Step => false,
    };
    let lasting = targets.0.iter().filter(|(_, it)| lasts(it));
    local().checkpoint_at = checkpoint_at;
    local().expected = lasting.map(|(&name, it)| (name, it.id)).collect();
}

/// A range that a rank or one of its workers has opened.
#[derive(Serialize, Deserialize)]
pub(crate) struct Use {
    name: String,
    pub id: ArrayId,
    last_change: Version,
    is_scratch: bool,
    /// What it changes, if it is a part of a step that writes.
    pub changes: Option<Range<u64>>,
}

impl Use {
    pub fn of(opened: &Opened, changes: Option<Range<u64>>) -> Self {
        let Opened { array: ArrayInfo { id, spec, .. }, last_change, .. } = opened;
        Self {
            name: spec.name.clone(),
            id: *id,
            last_change: *last_change,
            is_scratch: spec.scratch,
            changes,
        }
    }
}

/// Fails if, at its first use since a restart, the array is another.
pub(crate) fn note_use(range: &Use) -> Result<(), String> {
    let (name, mut local) = (XxHash3_128::oneshot(range.name.as_bytes()) as u64, local());
    // The undoing of a step makes its arrays anew, in the same change as the checkpoint.
    let matches_checkpoint = range.last_change == local.checkpoint_at;
    if local.expected.get(&name).is_some_and(|&id| id != range.id) && !matches_checkpoint {
        return Err(format!(
            "the job cannot be restarted, because the array {:?} has been restored or made anew, and \
             so lacks the committed steps; start a new job from its first step",
            range.name
        ));
    }
    local.expected.remove(&name);
    // No step may rely on a scratch array that an earlier one wrote.
    local
        .written
        .extend((range.changes.is_some() && !range.is_scratch).then_some((name, range.id)));
    Ok(())
}

/// Since the last call.
pub(crate) fn take_written() -> Written {
    std::mem::take(&mut local().written)
}
