//! What a committed step wrote to a file must not be gone, in silence, after a restart.
//!
//! A restart runs the code outside the steps again. If that *clears* a file, by making it anew, cutting,
//! moving or removing it, the work of the steps that it skips goes with it. So each step commits the
//! files that it has changed, and a restart that clears one of them is refused. The calls come from the
//! [`file_log`], so it does not matter which language, library or child process makes them.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use saltpan_proto::preload::FileUse;
use serde::{Deserialize, Serialize};

use super::file_log::{self, FileEvent, Signature, signature};
use crate::lock;
use crate::per_process::PerProcess;

/// So many files of each [`Manner`] are committed, and as many again that were opened outside the steps.
const MAX_OUTPUTS: usize = 64;
/// Every step looks at so many of the files that were last opened for writing outside the steps.
const MAX_HELD: usize = 64;
const MAX_NOTED: usize = 100_000;
const LONGEST_TICK: Duration = Duration::from_millis(11);

/// How steps have written a file.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Manner {
    /// One has built on what it held.
    Added,
    /// Each has replaced it, so the next may well do so too.
    Whole,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Output {
    manner: Manner,
    /// The last loop that wrote it, from 1, and how it left the file.
    of_loop: u64,
    left: Signature,
}

/// What the checkpoint keeps for each rank.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Outputs(BTreeMap<OsString, Output>);

/// A file that was opened for writing outside the steps. A step may write it without opening it.
struct Held {
    path: PathBuf,
    at_opening: Signature,
    latest: Signature,
    /// The number of loops before its opening, until it is first cut. `None` if that was repeatable.
    uncut_since: Option<u64>,
}

#[derive(Default)]
struct Local {
    outputs: Outputs,
    /// Those of the earlier attempts.
    committed: Outputs,
    loops: u64,
    is_in_loop: bool,
    held: Vec<Held>,
    /// With the number of loops before each was first cleared.
    cleared: BTreeMap<PathBuf, u64>,
    /// The open step's files, each as it was at first, and whether the step has replaced it.
    written: BTreeMap<PathBuf, (Signature, Manner)>,
    read: BTreeSet<PathBuf>,
    /// Whole files of earlier attempts that this one has written again.
    settled: BTreeSet<PathBuf>,
    /// A file that this attempt has cut to less than the earlier ones left.
    cut_short: Option<PathBuf>,
}

fn local() -> MutexGuard<'static, Local> {
    static LOCAL: PerProcess<Mutex<Local>> = PerProcess::new();
    lock(LOCAL.get(|_| true, Mutex::default))
}

fn caught_up() -> MutexGuard<'static, Local> {
    file_log::catch_up();
    local()
}

fn advice(path: &Path) -> String {
    format!(
        "the job cannot be restarted, because its steps write {path:?}, which it empties or removes \
         outside them; do that in `team.once()`, or inside `team.repeatable()` if the file may start \
         afresh"
    )
}

pub(super) fn restore(committed: Outputs) {
    let mut local = local();
    (local.outputs, local.committed) = (committed.clone(), committed);
}

/// What to commit.
pub(super) fn recorded() -> Outputs {
    local().outputs.clone()
}

/// Whether the program may have a file of its own open for writing.
pub(super) fn may_hold_files() -> bool {
    let local = caught_up();
    !(local.held.is_empty() && local.written.is_empty() && local.outputs.0.is_empty())
}

pub(super) fn note(event: &FileEvent) {
    let local = &mut *local();
    match event.kind {
        FileUse::Cut => local.note_cut(event),
        _ if local.is_in_loop => local.note_in_step(event),
        _ => local.note_outside(event),
    }
}

/// The program has reached its loop of this number, from 1. Gives why it may not go on.
pub(super) fn enter_loop(number: u64) -> Option<String> {
    let mut local = caught_up();
    (local.loops, local.is_in_loop) = (number, true);
    local.held.iter_mut().for_each(|it| it.latest = signature(&it.path));
    await_later_dates(local.held.iter().map(|it| it.latest.1).max().unwrap_or(0));
    local.destroyed(Manner::Added)
}

/// Linux dates files by a clock that moves in ticks. A step's write must not get the same date.
fn await_later_dates(than_ns: i64) {
    let now = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
    let age = now.saturating_sub(Duration::from_nanos(than_ns.max(0) as u64));
    std::thread::sleep(LONGEST_TICK.saturating_sub(age));
}

pub(super) fn leave_loop() {
    let mut local = caught_up();
    local.is_in_loop = false;
    local.written.clear();
    local.read.clear();
}

/// For a restart that resumes this loop: a file that is not as the last committed step left it. Others
/// may have had good reason to change it, and a log may have a line twice, so this refuses nothing.
pub(super) fn doubt() -> Option<String> {
    let local = local();
    let is_current = |it: &Output| it.manner == Manner::Added && it.of_loop == local.loops;
    local.committed.0.iter().filter(|(_, it)| is_current(it)).find_map(|(path, output)| {
        let (then, now) = (output.left.0, signature(path.as_ref()).0);
        let effect = match now.cmp(&then) {
            std::cmp::Ordering::Equal => return None,
            std::cmp::Ordering::Less => "it lacks what committed steps wrote",
            std::cmp::Ordering::Greater => "it may get the next step's output twice",
        };
        Some(format!(
            "the last committed step left {then} bytes in {path:?}, which has {now} now, so {effect}"
        ))
    })
}

/// Takes in the files of a step that is about to commit. Fails with why it must not, and otherwise gives
/// why a restart would be refused.
pub(super) fn end_step(is_last: bool) -> Result<Option<String>, String> {
    let local = &mut *caught_up();
    let mut written = std::mem::take(&mut local.written);
    local.read.clear();
    let added = local.outputs.0.iter().filter(|(_, it)| it.manner == Manner::Added);
    let current = added.filter(|(_, it)| it.of_loop == local.loops);
    let held = local.held.iter().map(|it| (it.path.clone(), it.latest));
    for (path, latest) in held.chain(current.map(|(path, it)| (path.into(), it.left))) {
        written.entry(path).or_insert((latest, Manner::Added));
    }
    written.into_iter().for_each(|(path, (before, manner))| local.add(path, before, manner));
    let unwritten = || local.destroyed(Manner::Whole).filter(|_| is_last);
    if let Some(problem) = local.destroyed(Manner::Added).or_else(unwritten) {
        return Err(problem);
    }
    Ok(local.lost(&local.outputs, Manner::Added).next().map(advice))
}

/// Why the process must not end with success: it has cleared a file, and made no step that wrote it again.
pub(super) fn unwritten() -> Option<String> {
    local().destroyed(Manner::Whole)
}

impl Local {
    fn note_outside(&mut self, event: &FileEvent) {
        let (path, kind) = (&event.path, event.kind);
        if matches!(kind, FileUse::Anew | FileUse::Remove) {
            match event.is_repeatable {
                true => _ = self.committed.0.remove(path.as_os_str()),
                false => self.clear(path, self.loops),
            }
        }
        if kind != FileUse::Read {
            self.held.retain(|it| it.path != *path);
        }
        if matches!(kind, FileUse::Anew | FileUse::Write) {
            let uncut_since = Some(self.loops).filter(|_| !event.is_repeatable);
            let (at_opening, latest) = (event.before, event.before);
            self.held.push(Held { path: path.clone(), at_opening, latest, uncut_since });
            self.held.drain(..self.held.len().saturating_sub(MAX_HELD));
        }
    }

    fn note_in_step(&mut self, event: &FileEvent) {
        let path = &event.path;
        if self.read.len().max(self.written.len()) >= MAX_NOTED {
            return;
        }
        if event.kind == FileUse::Read {
            self.read.insert(path.clone());
            return;
        }
        let (first, manner) =
            self.written.entry(path.clone()).or_insert((event.before, Manner::Added));
        // HDF5 opens a file as if to add to it, just before it makes it anew.
        if event.kind != FileUse::Write && *first == event.before && !self.read.contains(path) {
            *manner = Manner::Whole;
        }
    }

    /// Fortran opens a file without emptying it, and cuts it after the first record that it writes.
    fn note_cut(&mut self, event: &FileEvent) {
        let path = &event.path;
        let held = self.held.iter_mut().find(|it| it.path == *path);
        let first = held.and_then(|it| Some((it.uncut_since.take()?, it.at_opening)));
        match first.filter(|_| !event.is_repeatable && !self.written.contains_key(path)) {
            Some((loops, at_opening)) if at_opening.0 > 0 && at_opening != event.before => {
                self.clear(path, loops);
            }
            // The program cuts it before it writes, perhaps to drop an uncommitted step's part.
            Some((loops, _)) => {
                let output = self.committed.0.get(path.as_os_str());
                if output.is_some_and(|it| it.of_loop > loops && signature(path).0 < it.left.0) {
                    self.cut_short = Some(path.clone());
                }
            }
            None if self.is_in_loop && signature(path).0 < event.before.0 => {
                self.written.insert(path.clone(), (event.before, Manner::Whole));
            }
            None => {}
        }
    }

    fn clear(&mut self, path: &Path, loops: u64) {
        if self.cleared.len() < MAX_NOTED || self.committed.0.contains_key(path.as_os_str()) {
            self.cleared.entry(path.into()).or_insert(loops);
        }
    }

    /// The step may have changed a file.
    fn add(&mut self, path: PathBuf, before: Signature, manner: Manner) {
        let (outputs, held) =
            (&mut self.outputs.0, self.held.iter_mut().find(|it| it.path == path));
        let is_at_risk = held.is_some() || self.cleared.contains_key(&path);
        let alike = outputs.values().filter(|it| it.manner == manner).count();
        if alike >= MAX_OUTPUTS << u8::from(is_at_risk) && !outputs.contains_key(path.as_os_str()) {
            return;
        }
        let left = signature(&path);
        held.into_iter().for_each(|it| it.latest = left);
        if manner == Manner::Whole && self.committed.0.contains_key(path.as_os_str()) {
            self.settled.insert(path.clone());
        }
        if left == (0, 0) {
            outputs.remove(path.as_os_str());
        } else if left != before || manner == Manner::Whole {
            outputs.insert(path.into(), Output { manner, of_loop: self.loops, left });
        }
    }

    /// Those of some outputs that the program has cleared before the loop that wrote them.
    fn lost<'a>(&'a self, of: &'a Outputs, manner: Manner) -> impl Iterator<Item = &'a Path> {
        of.0.iter().filter(move |(_, it)| it.manner == manner).filter_map(|(path, output)| {
            let mut clearings = Path::new(path).ancestors().filter_map(|it| self.cleared.get(it));
            clearings.any(|&loops| loops < output.of_loop).then_some(path.as_ref())
        })
    }

    fn destroyed(&self, manner: Manner) -> Option<String> {
        let is_missing = |path: &&Path| manner == Manner::Added || !self.settled.contains(*path);
        let lost = self.lost(&self.committed, manner).find(is_missing);
        lost.or(self.cut_short.as_deref()).map(advice)
    }
}
