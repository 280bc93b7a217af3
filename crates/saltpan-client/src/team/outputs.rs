//! What a committed step wrote to a file must not be gone, in silence, after a restart.
//!
//! Each step commits how it has left the files that it changed. A restart is refused if a file lacks that
//! by the time at which a resumed step adds to it, whoever has removed, shortened or overwritten it.
//! Where a file's size and position cannot show the loss, the job's own [`Clearings`] do, and they also
//! let the first run warn. The names of the files come from the [`file_log`], so it does not matter which
//! language, library or child process writes them.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use saltpan_proto::preload::FileUse;
use serde::{Deserialize, Serialize};

use super::clearings::{Clearings, Notice};
use super::descriptors::{Descriptors, OpenFile, clean_mappings};
use super::file_log::{self, FileEvent, Signature, signature};
use crate::lock;
use crate::per_process::PerProcess;

/// So many files of each [`Manner`] are committed, and as many again that were opened outside the steps.
const MAX_OUTPUTS: usize = 64;
/// Every step looks at so many of the files that were last opened for writing outside the steps.
const MAX_HELD: usize = 64;
const MAX_NOTED: usize = 100_000;
const LONGEST_TICK: Duration = Duration::from_millis(11);
const BLOCK_BYTES: u64 = 512;
const MISSING: Signature = (0, 0);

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
    /// The last loop that wrote it, from 1, and how it left the file. For a file with a
    /// [streak](Mark::streak) these are the rank's position in it, and minus that streak.
    of_loop: u64,
    left: Signature,
}

impl Output {
    fn streak(&self) -> Option<u64> {
        (self.left.1 < 0).then_some(self.left.1.unsigned_abs())
    }
}

/// What the checkpoint keeps for each rank.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Outputs(BTreeMap<OsString, Output>);

/// Where the last step that changed a file has stopped, if it kept the file open.
#[derive(Clone, Copy)]
struct Mark {
    position: u64,
    digest: Option<u64>,
    /// How many steps in a row have each written on from there, as in a log. `None` once one has not.
    streak: Option<u64>,
}

/// What the open step has done to a file.
#[derive(Clone, Copy)]
struct Change {
    before: Signature,
    /// It has put new contents in the place of the old, without reading those.
    is_replaced: bool,
    /// Likewise, even if it has read them, as libnetcdf always does.
    is_anew: bool,
}

impl Change {
    fn since(before: Signature) -> Self {
        Self { before, is_replaced: false, is_anew: false }
    }
}

/// What a resumed job has yet to learn about a file that committed steps have written.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Question {
    /// Whether the next step to change it leaves their part alone.
    Intact,
    /// Their part is gone. Whether the next step replaces the file anyway.
    Lacking,
    /// A step has overwritten their part. Whether each step does so, as with a file of status.
    Overwritten,
}

#[derive(Default)]
struct Local {
    outputs: Outputs,
    /// Those of the earlier attempts.
    committed: Outputs,
    loops: u64,
    is_in_loop: bool,
    /// Opened for writing outside the steps, after so many loops. A step may write one without opening it.
    held: Vec<(PathBuf, u64)>,
    /// The files that each step looks at, as they last were.
    latest: BTreeMap<PathBuf, Signature>,
    marks: BTreeMap<PathBuf, Mark>,
    clearings: Clearings,
    /// Those that it has written outside the steps, as the process found them.
    found: BTreeMap<PathBuf, Signature>,
    /// Those that SQLite changes through a write-ahead log.
    databases: BTreeSet<PathBuf>,
    /// Those that steps have found missing, and made.
    made: BTreeSet<PathBuf>,
    /// The open step's files. Those that it has cut are known by their real paths.
    written: BTreeMap<PathBuf, Change>,
    read: BTreeSet<PathBuf>,
    cut: BTreeSet<PathBuf>,
    /// With each file as it was when the job resumed. `None` until then.
    questions: Option<BTreeMap<PathBuf, (Question, Signature)>>,
    /// Whole files of earlier attempts that this one has written again.
    settled: BTreeSet<PathBuf>,
    /// A file that a resumed step has added to, although it lacks the committed steps' part.
    lost: Option<PathBuf>,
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

fn loss(path: &Path) -> String {
    format!(
        "the job cannot be restarted, because its steps write {path:?}, and what the committed ones \
         wrote there has been removed or overwritten; keep the file and open it to append, or open it \
         inside `team.repeatable()` if it may start afresh"
    )
}

/// SQLite makes and removes these as it likes. Only the database is an output.
fn is_of_sqlite(path: &OsStr) -> bool {
    [&b"-wal"[..], b"-shm", b"-journal"].iter().any(|it| path.as_bytes().ends_with(it))
}

pub(super) fn restore(mut committed: Outputs) {
    // An earlier release recorded them.
    committed.0.retain(|path, _| !is_of_sqlite(path));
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
    let name = event.path.as_os_str().as_bytes();
    if let Some(database) = name.strip_suffix(b"-wal").filter(|_| local.databases.len() < MAX_HELD)
    {
        local.databases.insert(OsStr::from_bytes(database).into());
    }
    if is_of_sqlite(event.path.as_os_str()) {
        return;
    }
    if event.is_repeatable && event.kind != FileUse::Read {
        local.clearings.excuse(&event.path);
    }
    match local.is_in_loop {
        true => local.note_in_step(event),
        false => local.note_outside(event),
    }
}

/// What this rank has cleared, for the others.
pub(super) fn notices(ranks: u32) -> Vec<Notice> {
    caught_up().clearings.notices(ranks).to_vec()
}

pub(super) fn hear(notices: Vec<Notice>) {
    let mut local = local();
    notices.into_iter().for_each(|it| local.clearings.hear(it));
}

/// The program has reached its loop of this number, from 1, which it may skip. Gives why it may not go on.
pub(super) fn enter_loop(number: u64, is_skipped: bool) -> Option<String> {
    let local = &mut *caught_up();
    let new = local.held.iter().filter(|it| it.1 == local.loops);
    clean_mappings(&Vec::from_iter(new.map(|it| it.0.as_path())));
    (local.loops, local.is_in_loop) = (number, true);
    if !is_skipped && local.questions.is_none() {
        local.questions = Some(local.resume());
    }
    let added = local.outputs.0.iter().filter(|it| it.1.of_loop == number).map(|it| it.0.as_ref());
    let held = local.held.iter().map(|it| it.0.as_path());
    let watched = held.chain(added).chain(local.marks.keys().map(PathBuf::as_path));
    local.latest = watched.map(|it| (it.into(), local.look(it))).collect();
    await_later_dates(local.latest.values().map(|it| it.1).max().unwrap_or(0));
    local.cleared(&local.committed, Manner::Added, Clearings::by_any_rank).map(advice)
}

/// Linux dates files by a clock that moves in ticks. A step's write must not get the same date.
fn await_later_dates(than_ns: i64) {
    let now = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
    let age = now.saturating_sub(Duration::from_nanos(than_ns.max(0) as u64));
    std::thread::sleep(LONGEST_TICK.saturating_sub(age));
}

pub(super) fn leave_loop() {
    let local = &mut *caught_up();
    if std::mem::take(&mut local.is_in_loop) {
        // Another rank's step may have been the one to write it again.
        for (path, (_, then)) in local.questions.iter().flatten() {
            if ![*then, MISSING].contains(&local.look(path)) {
                local.settled.insert(path.clone());
            }
        }
    }
    local.written.clear();
    local.read.clear();
    local.cut.clear();
}

/// For a restart that resumes this loop: a file that is not as the last committed step left it. It may
/// have been archived, and a log may have a line twice, so this refuses nothing.
pub(super) fn doubt() -> Option<String> {
    let local = local();
    let current = local.committed.0.iter().filter(|(_, it)| it.of_loop == local.loops);
    current.map(|(path, it)| (Path::new(path), it)).find_map(|(path, output)| {
        let (then, now) = (output.left.0, signature(path).0);
        let is_gone = || !path.exists() && path.parent().is_some_and(Path::exists);
        let effect = match now.cmp(&then) {
            std::cmp::Ordering::Equal => return None,
            _ if output.manner == Manner::Whole && !is_gone() => return None,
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
    for (path, &before) in &local.latest {
        written.entry(path.clone()).or_insert(Change::since(before));
    }
    let descriptors = LazyCell::new(Descriptors::list);
    for (path, change) in written {
        if !local.has_room_for(&path, change) {
            continue;
        }
        match local.look(&path) {
            MISSING if change.before == MISSING && !change.is_replaced => {}
            MISSING => local.forget(&path, change),
            now if now == change.before && !change.is_replaced => {}
            now => local.add(&path, change, now, &descriptors.of(&path)),
        }
    }
    local.read.clear();
    local.cut.clear();
    let unwritten = || local.unwritten(Clearings::by_this_rank).filter(|_| is_last);
    if let Some(problem) = local.lost.as_deref().map(loss).or_else(unwritten) {
        return Err(problem);
    }
    Ok(local.cleared(&local.outputs, Manner::Added, Clearings::by_this_rank).map(advice))
}

/// Why the process must not end with success: a file lacks the committed steps' part, and no step has
/// shown that each replaces it.
pub(super) fn unwritten() -> Option<String> {
    local().unwritten(Clearings::by_any_rank)
}

/// Whether every machine of the job has the file. Another may have its own `/tmp`.
fn is_shared(path: &Path) -> bool {
    let device = |it: &Path| it.metadata().ok().map(|it| it.dev());
    path.ancestors().find_map(device) == device(".".as_ref())
}

/// Whether a log has been rotated, so that what a step left is there under another name.
fn is_rotated(path: &Path, left: Signature) -> bool {
    let extends = |name: Option<&OsStr>, start: Option<&OsStr>| {
        let rest = name.zip(start).and_then(|it| it.0.as_bytes().strip_prefix(it.1.as_bytes()));
        matches!(rest, Some([b'.' | b'-', ..]))
    };
    let others = path.parent().and_then(|it| it.read_dir().ok()).into_iter().flatten().flatten();
    others.map(|it| it.path()).any(|other| {
        let is_named_so = extends(other.file_name(), path.file_name())
            || (extends(other.file_stem(), path.file_stem())
                && other.extension() == path.extension());
        // A move keeps a file's size and date.
        let found = signature(&other);
        found == left || (is_named_so && found.0 >= left.0 && found.1 >= left.1)
    })
}

impl Local {
    fn look(&self, path: &Path) -> Signature {
        let (size, mut date_ns) = signature(path);
        if self.databases.contains(path) && (size, date_ns) != MISSING {
            let mut log = path.as_os_str().to_owned();
            log.push("-wal");
            date_ns = date_ns.max(signature(log.as_ref()).1);
        }
        (size, date_ns)
    }

    fn note_outside(&mut self, event: &FileEvent) {
        let (path, kind) = (&event.path, event.kind);
        match kind {
            FileUse::Read => return,
            FileUse::Cut => return self.note_cut(event),
            FileUse::Anew | FileUse::Remove if event.is_repeatable => {
                self.committed.0.remove(path.as_os_str());
            }
            FileUse::Anew | FileUse::Remove => self.clear(path, event.before),
            FileUse::Write | FileUse::Make => {}
        }
        if self.found.len() < MAX_NOTED {
            self.found.entry(path.clone()).or_insert(event.before);
        }
        self.marks.remove(path);
        self.held.retain(|it| it.0 != *path);
        if kind != FileUse::Remove {
            self.held.push((path.clone(), self.loops));
            self.held.drain(..self.held.len().saturating_sub(MAX_HELD));
        }
    }

    /// A program may cut off an uncommitted step's part, and no more.
    fn note_cut(&mut self, event: &FileEvent) {
        let size = signature(&event.path).0;
        let cleared = self.committed.0.iter().find_map(|(path, output)| {
            let (path, is_shorter) = (Path::new(path), size < output.left.0.min(event.before.0));
            let loops =
                self.overwriting_since(path, event.before).or(is_shorter.then_some(self.loops))?;
            let is_it = path.canonicalize().is_ok_and(|it| it == event.path);
            (is_it && !self.clearings.is_excused(path)).then_some((path, loops))
        });
        if let Some((path, loops)) = cleared.filter(|_| !event.is_repeatable) {
            self.clearings.add(path, loops, (true, true));
        }
    }

    /// After how many loops a file was opened, if the code outside the steps has then written it, where
    /// skipped steps would have moved on from its start.
    fn overwriting_since(&self, path: &Path, now: Signature) -> Option<u64> {
        self.committed.0.get(path.as_os_str())?.streak()?;
        let is_unjudged = self.questions.as_ref().is_none_or(|it| it.contains_key(path));
        let is_written = self.found.get(path).is_some_and(|&it| it != now);
        self.held.iter().find(|it| it.0 == path && is_unjudged && is_written).map(|it| it.1)
    }

    fn clear(&mut self, path: &Path, before: Signature) {
        let is_wanted = self.committed.0.contains_key(path.as_os_str());
        self.clearings.add(path, self.loops, (before != MISSING, is_wanted));
    }

    fn note_in_step(&mut self, event: &FileEvent) {
        let (path, before) = (&event.path, event.before);
        if self.read.len().max(self.written.len()).max(self.cut.len()) >= MAX_NOTED {
            return;
        }
        match event.kind {
            FileUse::Read => _ = self.read.insert(path.clone()),
            FileUse::Cut => _ = self.cut.insert(path.clone()),
            kind => {
                let first = Change::since(before);
                let change = self.written.entry(path.clone()).or_insert(first);
                change.is_anew |= kind != FileUse::Write && before != MISSING;
                // HDF5 opens a file as if to add to it, just before it makes it anew.
                change.is_replaced |=
                    kind != FileUse::Write && change.before == before && !self.read.contains(path);
            }
        }
    }

    /// Compares the files with what the committed steps left, just before this attempt's first step.
    fn resume(&mut self) -> BTreeMap<PathBuf, (Question, Signature)> {
        let (mut questions, descriptors) = (BTreeMap::new(), LazyCell::new(Descriptors::list));
        for (path, output) in &self.committed.0 {
            let (path, left) = (Path::new(path), output.left);
            // The code between two loops may have put the file away, and begun another.
            let is_held = self.held.iter().any(|it| it.0 == path && it.1 < output.of_loop);
            let (now, mut question) = (self.look(path), Question::Intact);
            if (output.of_loop == self.loops || is_held) && !self.clearings.is_excused(path) {
                let found = self.found.get(path).copied().unwrap_or(now);
                // A machine that crashes loses the end of what it has written, and moves no date.
                let is_touched = found == MISSING || (left.1 > 0 && found.1 > left.1);
                let is_short = found.0 < left.0 && is_touched;
                if (is_short || now.0 < found.0.min(left.0))
                    && is_shared(path)
                    && !is_rotated(path, left)
                {
                    question = Question::Lacking;
                }
                let position = left.0.min(now.0).min(found.0);
                let digest =
                    output.streak().and_then(|_| descriptors.of(path).digest_before(position));
                self.marks.insert(path.into(), Mark { position, digest, streak: output.streak() });
            }
            questions.insert(path.into(), (question, now));
        }
        questions
    }

    fn has_room_for(&self, path: &Path, change: Change) -> bool {
        let manner = if change.is_replaced { Manner::Whole } else { Manner::Added };
        let is_at_risk = || {
            self.held.iter().any(|it| it.0 == path) || self.clearings.by_this_rank(path, u64::MAX)
        };
        let alike = || self.outputs.0.values().filter(|it| it.manner == manner).count();
        self.outputs.0.contains_key(path.as_os_str())
            || alike() < MAX_OUTPUTS << u8::from(is_at_risk())
    }

    /// The step has left no such file.
    fn forget(&mut self, path: &Path, change: Change) {
        self.outputs.0.remove(path.as_os_str());
        self.marks.remove(path);
        self.questions.get_or_insert_default().remove(path);
        self.watch(path, MISSING, false);
        if change.is_replaced && self.committed.0.contains_key(path.as_os_str()) {
            self.settled.insert(path.into());
        }
    }

    fn watch(&mut self, path: &Path, now: Signature, is_wanted: bool) {
        match is_wanted || self.held.iter().any(|it| it.0 == path) {
            true => self.latest.insert(path.into(), now),
            false => self.latest.remove(path),
        };
    }

    /// The step has changed a file.
    fn add(&mut self, path: &Path, change: Change, now: Signature, open: &OpenFile<'_>) {
        let (mark, position) = (self.marks.remove(path), open.position());
        let is_kept = |it: Mark| {
            it.digest.zip(open.digest_before(it.position)).is_none_or(|(then, now)| then == now)
        };
        let has_grown = now.0 > change.before.0;
        let reach = position.filter(|_| !has_grown).unwrap_or(now.0);
        let goes_on =
            !change.is_replaced && mark.is_some_and(|it| reach > it.position && is_kept(it));
        // Fortran empties no file that it opens or rewinds, but cuts it after the first new record.
        let is_cut = self.cut.contains(&open.real_path);
        let is_rewritten =
            is_cut && (!has_grown || position == Some(now.0)) && !(goes_on && position.is_some());
        let is_whole = change.is_replaced || is_rewritten;
        let is_overwritten = match mark {
            Some(Mark { position: 0, .. }) | None => false,
            Some(Mark { streak: Some(_), .. }) => !goes_on && position != Some(0),
            Some(_) => is_rewritten && position.is_some() && self.was(path, Manner::Added),
        };
        // A step that never committed may have left a shorter file, which this one makes once more.
        let is_extended = has_grown && !(is_whole || is_cut || change.is_anew);
        let question = self.answer(path, (is_extended, is_overwritten, goes_on));
        let previous = self.outputs.0.get(path.as_os_str()).map(|it| it.manner);
        // A library that buffers blocks stops wherever its buffer does, which a restart may change.
        let is_at_end = position == Some(now.0) && (has_grown || is_whole);
        let is_exact = is_at_end || position.is_some_and(|it| it % BLOCK_BYTES != 0 && !has_grown);
        let streak = match mark {
            None => Some(u64::from(is_at_end && now.0 > 0)),
            _ if !goes_on || !is_exact => None,
            Some(Mark { streak: None, .. }) => (previous == Some(Manner::Whole)).then_some(1),
            Some(mark) => mark.streak.map(|it| it + 1),
        };
        if let Some(position) = position {
            let digest = open.digest_before(position);
            self.marks.insert(path.into(), Mark { position, digest, streak });
        }
        // A file that steps find missing time and again passes nothing from one to the next.
        let is_new = change.before == MISSING && !is_whole && self.made.len() < MAX_NOTED;
        let is_remade = is_new && (!self.made.insert(path.into()) || self.was(path, Manner::Whole));
        let manner = if is_whole || is_remade { Manner::Whole } else { Manner::Added };
        self.watch(path, now, manner == Manner::Added || position.is_some());
        if is_whole && self.committed.0.contains_key(path.as_os_str()) {
            self.settled.insert(path.into());
        }
        // While that is open, a further restart must ask the same.
        if question != Some(Question::Overwritten) {
            let stream = position.zip(streak.filter(|&it| it > 0));
            let left = stream.map_or((now.0, now.1.max(0)), |(at, streak)| (at, -(streak as i64)));
            self.outputs.0.insert(path.into(), Output { manner, of_loop: self.loops, left });
        }
    }

    fn was(&self, path: &Path, manner: Manner) -> bool {
        self.committed.0.get(path.as_os_str()).is_some_and(|it| it.manner == manner)
    }

    /// A resumed step has changed a file. Gives the question about it that stays open.
    fn answer(
        &mut self,
        path: &Path,
        (is_extended, is_overwritten, goes_on): (bool, bool, bool),
    ) -> Option<Question> {
        let (question, then) = self.questions.as_mut()?.remove(path)?;
        let output =
            self.committed.0.get(path.as_os_str()).filter(|_| !self.clearings.is_excused(path))?;
        let is_gone = is_overwritten || question == Question::Lacking;
        let is_lost = match (question, output.streak()) {
            (Question::Overwritten, _) => goes_on,
            (_, Some(2..)) => is_gone,
            // After one step, a log looks like a file that each step writes from its start.
            (_, streak) if is_overwritten || (is_gone && streak.is_some()) => {
                self.questions.as_mut()?.insert(path.into(), (Question::Overwritten, then));
                return Some(Question::Overwritten);
            }
            _ => is_gone && is_extended && output.manner == Manner::Added,
        };
        if is_lost {
            self.lost = Some(path.into());
        }
        None
    }

    /// One of some outputs that was cleared before the loop that wrote it, and not replaced since.
    fn cleared<'a>(
        &self,
        of: &'a Outputs,
        manner: Manner,
        by: fn(&Clearings, &Path, u64) -> bool,
    ) -> Option<&'a Path> {
        let alike = of.0.iter().filter(|it| it.1.manner == manner);
        let cleared = alike.filter(|it| by(&self.clearings, it.0.as_ref(), it.1.of_loop));
        let mut paths = cleared.map(|it| Path::new(it.0));
        paths.find(|&it| manner == Manner::Added || !self.settled.contains(it))
    }

    fn unwritten(&self, by: fn(&Clearings, &Path, u64) -> bool) -> Option<String> {
        let open = self.questions.iter().flatten().find(|it| it.1.0 == Question::Overwritten);
        let cleared = || self.cleared(&self.committed, Manner::Whole, by).map(advice);
        open.map(|it| loss(it.0)).or_else(cleared)
    }
}
