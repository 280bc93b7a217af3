//! A restartable job's files follow the rule for its arrays: only a step may change one, and it must
//! have finished doing so when it commits. A file that is opened in a repeatable block is exempt.
//!
//! Both are checked in the first run. What no commit covers is put back by [`undo`](super::undo), and a
//! restart then checks that no file is shorter than the committed steps left it.
//! What a file holds is judged by the [`ledger`](crate::ledger). The names come from the [`file_log`], so it
//! does not matter which language, library or child process writes them.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs::File;
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};

use saltpan_proto::preload::{FileUse, is_in_hidden_folder, is_of_the_system};
use serde::{Deserialize, Serialize};

use crate::file_log::{self, FileEvent, MISSING, Signature, signature};
use crate::looks::{Looks, MAX_LOOKS, real};
use crate::open_files::{descriptors, family, mappings};
use crate::shared_outputs::{Corrections, FileReport};
use saltpan_client::lock;
use saltpan_client::process::PerProcess;

/// A rank commits the sizes of this many files: those that its steps have written last.
const MAX_OUTPUTS: usize = 128;
/// It tells rank 0 of this many of one step's, for the [`ledger`](crate::ledger).
const MAX_REPORTED: usize = 4096;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Output {
    bytes: u64,
    /// The larger, the more lately it was written.
    order: u64,
}

/// What the checkpoint keeps for each rank.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Outputs(BTreeMap<OsString, Output>);

impl Outputs {
    pub fn correct(&mut self, corrections: &Corrections) {
        for (path, bytes) in corrections {
            if let (Some(output), &Some(bytes)) = (self.0.remove(path), bytes) {
                self.0.insert(path.clone(), Output { bytes, ..output });
            }
        }
    }
}

/// All its paths are free of symbolic links.
#[derive(Default)]
struct Local {
    outputs: Outputs,
    is_in_step: bool,
    has_begun_steps: bool,
    /// The open step's files.
    written: BTreeSet<PathBuf>,
    /// Those, and the ones of its repeatable blocks.
    changed: BTreeSet<PathBuf>,
    /// That of the step that has ended, until rank 0 is told.
    report: FileReport,
    /// Those of the code since the last step, each as it was before, and whether that code has done so.
    outside: BTreeMap<PathBuf, (Signature, bool)>,
    /// Names that the code outside the steps has cleared while they had no file, and the logs that the
    /// rank's script appends to. No step may write these.
    cleared: BTreeSet<PathBuf>,
    /// Files and folders that were written or removed in a repeatable block.
    excused: BTreeSet<PathBuf>,
    /// The files that the process was started with, and whether each is a standard stream.
    inherited: BTreeMap<PathBuf, bool>,
    /// The file to which the rank's script has led the standard output.
    printed: Option<PathBuf>,
    /// The names that were looked for outside the steps, as they were given, until rank 0 is told.
    looked: BTreeSet<PathBuf>,
}

fn local() -> MutexGuard<'static, Local> {
    static LOCAL: PerProcess<Mutex<Local>> = PerProcess::new();
    lock(LOCAL.get(|_| true, Mutex::default))
}

fn caught_up() -> MutexGuard<'static, Local> {
    for it in file_log::take_inherited() {
        *local().inherited.entry(it.path).or_default() |= it.number <= libc::STDERR_FILENO;
    }
    file_log::catch_up(note);
    local()
}

/// The uses of files since the last call, for the process that has joined the team.
pub fn take_file_events() -> Vec<FileEvent> {
    file_log::take_events(|| drop(caught_up()))
}

fn changed_outside(path: &Path) -> String {
    format!(
        "this job writes or removes {path:?} outside its steps, and a restart would do that again; do \
         it in a step, such as `team.once()`, or inside `team.repeatable()` if the file may start \
         afresh; in a shell script, append with >> to a file that no step writes, or run \
         `SALTPAN_REPEATABLE=1 sh -c 'COMMAND > FILE'`"
    )
}

fn left_open(path: &Path) -> String {
    format!(
        "this job keeps {path:?} open for writing between its steps, so a restart could lose or \
         overwrite what they wrote; open and close it in each step, use `step.log`, or open it inside \
         `with team.repeatable():` if it may lose or repeat lines"
    )
}

fn lost(path: &Path) -> String {
    format!(
        "the job cannot be restarted, because {path:?} is gone, or shorter than its committed steps \
         left it; put it back, or open it inside `team.repeatable()` if it may start afresh"
    )
}

fn covers(all: &BTreeSet<PathBuf>, path: &Path) -> bool {
    !all.is_empty() && path.ancestors().any(|it| all.contains(it))
}

/// Whether a file has the standard output, and not the errors, which must outlast their step.
fn is_only_output(path: &Path) -> bool {
    let has =
        |number| std::fs::read_link(format!("/proc/self/fd/{number}")).is_ok_and(|it| it == path);
    has(libc::STDOUT_FILENO) && !has(libc::STDERR_FILENO)
}

pub(crate) fn restore(committed: Outputs) {
    local().outputs = committed;
}

/// What to commit.
pub(crate) fn recorded() -> Outputs {
    local().outputs.clone()
}

pub(crate) fn take_report() -> FileReport {
    std::mem::take(&mut local().report)
}

/// The looks since the last [`take_looks`].
pub(crate) fn looks() -> Looks {
    file_log::keep_events();
    Looks::of(&caught_up().looked)
}

/// Those that have been read from the log.
pub(crate) fn take_looks() -> Looks {
    Looks::of(&std::mem::take(&mut local().looked))
}

fn note(event: &FileEvent) {
    if event.kind == FileUse::Look && local().looked.len() < MAX_LOOKS {
        local().looked.insert(event.path.clone());
    }
    if matches!(event.kind, FileUse::Read | FileUse::Look) {
        return;
    }
    let (path, clears) = (real(&event.path), event.kind != FileUse::Write);
    let local = &mut *local();
    match local.inherited.get(&path) {
        Some(true) if !clears => {
            if event.is_script_append && !event.is_repeatable && is_only_output(&path) {
                local.printed = Some(path);
            }
            return;
        }
        // Compiled code has opened it before this library was loaded.
        Some(false) => _ = local.inherited.remove(&path),
        _ => {}
    }
    local.changed.extend(local.is_in_step.then(|| path.clone()));
    if event.is_repeatable {
        local.excused.insert(path);
    } else if local.is_in_step {
        local.written.insert(path);
    } else if event.is_script_append && !local.has_begun_steps {
        local.cleared.insert(path);
    } else {
        local.outside.entry(path).or_insert((event.before, false)).1 |= clears;
    }
}

/// The code outside the steps has reached a loop, or its first step. Fails with why it may not go on.
pub(crate) fn check_outside() -> Result<(), String> {
    let local = &mut *caught_up();
    for (path, &(before, clears)) in &local.outside {
        if signature(path) != before || clears && before != MISSING {
            return Err(changed_outside(path));
        }
        // It was a temporary file, or a first run has found nothing to remove.
        local.cleared.extend(clears.then(|| path.clone()));
    }
    local.check_closed(true).inspect(|()| local.outside.clear())
}

/// A restart has skipped all that is committed. Fails if a file lacks that, and otherwise gives a warning
/// if one has more.
pub(crate) fn resume() -> Result<Option<String>, String> {
    let Local { outputs, excused, .. } = &mut *caught_up();
    outputs.0.retain(|path, _| !covers(excused, path.as_ref()));
    let mut warning = None;
    for (path, &Output { bytes, .. }) in &outputs.0 {
        let (path, now) = (Path::new(path), signature(path.as_ref()));
        if now == MISSING || now.0 < bytes {
            return Err(lost(path));
        } else if now.0 > bytes {
            warning = Some(format!(
                "the last committed step left {bytes} bytes in {path:?}, which has {} now, and no undo \
                 log here shows who added the rest; it stays",
                now.0
            ));
        }
    }
    Ok(warning)
}

/// What was written or removed in repeatable blocks.
pub(crate) fn excuses() -> impl Fn(&Path) -> bool + Sync {
    let excused = local().excused.clone();
    move |path| covers(&excused, path)
}

pub(crate) fn set_in_step(is_in_step: bool) {
    let local = &mut *local();
    local.is_in_step = is_in_step;
    local.has_begun_steps = true;
    local.written.clear();
    local.changed.clear();
    // That puts its length in the undo log.
    if let Some(path) =
        local.printed.as_ref().filter(|it| is_in_step && !covers(&local.excused, it))
    {
        let _ = File::options().append(true).open(path);
    }
}

/// An unsaved step ends. Its files are synced at the save, which may come after any step.
pub(crate) fn check_closed() -> Result<(), String> {
    let local = &mut *caught_up();
    local.check_closed(!local.written.is_empty())
}

/// Takes in the files of a step that is about to commit. Fails with why it must not.
pub(crate) fn end_step() -> Result<(), String> {
    let local = &mut *caught_up();
    local.check_closed(!local.written.is_empty())?;
    let order = local.outputs.0.values().map(|it| it.order + 1).max().unwrap_or(0);
    for path in &local.written {
        if path.is_file() && !covers(&local.excused, path) {
            if covers(&local.cleared, path) {
                return Err(changed_outside(path));
            }
            sync(path)?;
            local.outputs.0.insert(path.into(), Output { bytes: 0, order });
        }
    }
    let mut all = Vec::from_iter(std::mem::take(&mut local.outputs.0));
    all.retain(|it| !covers(&local.excused, it.0.as_ref()));
    all.sort_by_key(|it| std::cmp::Reverse(it.1.order));
    // Another rank's step may have moved or removed one.
    let found = all.into_iter().filter_map(|it| Some((std::fs::metadata(&it.0).ok()?, it)));
    let mut measured = Vec::new();
    for (file, (path, output)) in found.take(MAX_REPORTED) {
        if measured.len() < MAX_OUTPUTS {
            local.outputs.0.insert(path.clone(), Output { bytes: file.len(), ..output });
        } else if output.order < order {
            break;
        }
        measured.push((path, file.len(), file.ino()));
    }
    local.report = FileReport::new(&local.changed, measured);
    Ok(())
}

/// A machine's crash must not take back what a committed step wrote.
fn sync(path: &Path) -> Result<(), String> {
    match File::open(path).map(|file| file.sync_data()) {
        Ok(Err(error)) if error.kind() != ErrorKind::InvalidInput => {
            Err(format!("the step's output {path:?} could not be saved: {error}"))
        }
        _ => Ok(()),
    }
}

impl Local {
    /// Mappings and child processes take longer to look at, and cannot have a new file unless one
    /// `may_be_opened`.
    fn check_closed(&self, may_be_opened: bool) -> Result<(), String> {
        let own = std::process::id();
        let pids = if may_be_opened { family(own) } else { vec![own] };
        let open = pids.iter().flat_map(|&pid| descriptors(pid)).map(|it| it.path);
        let mapped = pids.iter().filter(|_| may_be_opened).flat_map(|&pid| mappings(pid));
        let is_exempt = |path: &PathBuf| {
            let name = path.as_os_str().as_bytes();
            // A link may have led there from a folder that is not logged.
            let is_logged = self.written.contains(path)
                || self.cleared.contains(path)
                || self.outside.contains_key(path);
            self.inherited.contains_key(path)
                || covers(&self.excused, path)
                || !is_logged && (is_of_the_system(name) || is_in_hidden_folder(name))
        };
        open.chain(mapped).find(|it| !is_exempt(it)).map_or(Ok(()), |it| Err(left_open(&it)))
    }
}
