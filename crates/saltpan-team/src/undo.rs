//! Puts a restartable job's files back as its last commit left them, by the undo log that the preloaded
//! library has written. [`UNDO_PREFIX`] describes the log.
//!
//! Someone else may have written to a file since, which only `own_appends` can show. So whatever is taken
//! out of a file is set aside, and never deleted.
//!
//! A rollback that is cut short can be made again. Files are
//! changed by bare system calls, which the preloaded library does not take for the program's.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs::{File, Metadata};
use std::hash::{BuildHasher, RandomState};
use std::io::{BufRead, BufReader, Result};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use rustix::fs::{
    self, Access, AtFlags, FileType, Gid, Mode, OFlags, Timespec, Timestamps, XattrFlags,
};
use saltpan_client::{ArrayId, PoolId};
use saltpan_proto::preload::{ASIDE_PREFIX, HINTS_SUFFIX, Hint, UNDO_PREFIX, WRITE_LEASE, Was};

use crate::aside::{Aside, copy_sparsely, lacks_room};
use crate::attempts::Attempt;
use crate::own_appends::OwnAppends;
use crate::record::own_uid;
use crate::rights::Rights;
use crate::undo_notes::{Note, entries, open};
use crate::unlogged::unlogged;

const LEDGER_SUFFIX: &str = "-outputs";
const ACL: &str = "system.posix_acl_access";
/// Of an extended attribute, and of the list of their names.
const MAX_ATTRIBUTE_BYTES: usize = 64 << 10;

/// Where a job that starts here keeps its undo logs: the working folder, or home if that is read-only.
pub(crate) fn base() -> PathBuf {
    let here = std::env::current_dir().ok().filter(|it| fs::access(it, Access::WRITE_OK).is_ok());
    here.or_else(std::env::home_dir).unwrap_or_default()
}

/// What to say once files have been put back.
pub(crate) fn put_back(aside: &Path) -> String {
    format!("the job's files are as its last commit left them; {aside:?} has what was undone")
}

/// The undo logs of one job.
#[derive(Clone)]
pub(crate) struct UndoLogs {
    base: PathBuf,
    job: String,
    attempt: Attempt,
}

impl UndoLogs {
    pub fn new(base: PathBuf, pool: PoolId, record: ArrayId, attempt: u32) -> Self {
        let job = format!("{:x}-{:x}", pool.0, record.0);
        Self { attempt: Attempt::new(&base, &job, attempt), base, job }
    }

    /// Keeps the earlier attempts from changing files, and waits until their leases have run out. If the
    /// folder does not take the mark, it takes no new undo log either, without which a step changes no file.
    pub fn shut_earlier_out(&self) {
        if self.attempt.begin().is_ok() {
            std::thread::sleep(WRITE_LEASE);
        }
    }

    /// That of what was done after so many steps had committed, if a file was changed then.
    fn folder(&self, steps: u64) -> Option<PathBuf> {
        self.own_folder(steps, "")
    }

    fn own_folder(&self, steps: u64, suffix: &str) -> Option<PathBuf> {
        let folder = self.base.join(format!("{UNDO_PREFIX}{}-{steps}{suffix}", self.job));
        let found = unlogged(|| folder.symlink_metadata()).ok()?;
        (found.is_dir() && found.uid() == rustix::process::geteuid().as_raw()).then_some(folder)
    }

    /// Why files may have changed since so many steps, beyond what the log says.
    pub fn hints(&self, steps: u64) -> Vec<(Hint, PathBuf)> {
        let all = self.own_folder(steps, HINTS_SUFFIX).and_then(|it| entries(&it).ok());
        let hint = |entry: PathBuf| {
            let (kind, _) =
                Hint::ALL.into_iter().find(|it| entry.extension() == Some(it.1.as_ref()))?;
            Some((kind, entry.read_link().ok()?))
        };
        all.into_iter().flatten().filter_map(hint).collect()
    }

    /// The path of the [`Ledger`](crate::ledger::Ledger) that was begun after so many steps.
    pub fn ledger(&self, steps: u64) -> PathBuf {
        self.base.join(format!("{UNDO_PREFIX}{}-{steps}{LEDGER_SUFFIX}", self.job))
    }

    /// Fails once a later attempt has begun.
    pub fn check_attempt(&self) -> Result<()> {
        self.attempt.check()
    }

    pub fn has(&self, steps: u64) -> bool {
        self.folder(steps).is_some()
    }

    /// The names that have come or gone by those changes.
    pub fn come_or_gone(&self, steps: u64) -> Vec<PathBuf> {
        let notes = self.folder(steps).and_then(|it| read_notes(&it).ok()).unwrap_or_default();
        let has_changed =
            |it: &Note| it.existed() != unlogged(|| it.path.symlink_metadata()).is_ok();
        notes.into_iter().filter(has_changed).map(|it| it.path).collect()
    }

    /// Those changes will stand.
    pub fn discard(&self, steps: u64) {
        for folder in ["", HINTS_SUFFIX].into_iter().filter_map(|it| self.own_folder(steps, it)) {
            remove(&folder, || true);
        }
    }

    /// The job has ended, after so many steps.
    pub fn discard_last(&self, steps: u64) {
        self.discard(steps);
        self.all(LEDGER_SUFFIX).into_iter().for_each(|it| _ = fs::unlink(self.ledger(it)));
    }

    /// The counts of steps that have a log, or what is named like one with this suffix.
    fn all(&self, suffix: &str) -> Vec<u64> {
        let prefix = format!("{UNDO_PREFIX}{}-", self.job);
        let steps = |it: PathBuf| {
            it.file_name()?.to_str()?.strip_prefix(&prefix)?.strip_suffix(suffix)?.parse().ok()
        };
        entries(&self.base).unwrap_or_default().into_iter().filter_map(steps).collect()
    }

    /// A crash may have come between a commit and the end of its log.
    pub fn discard_before(&self, steps: u64) {
        ["", HINTS_SUFFIX]
            .into_iter()
            .flat_map(|it| self.all(it))
            .filter(|&it| it < steps)
            .for_each(|it| self.discard(it));
    }

    /// The job's logs that do not have this attempt's mark.
    pub fn unseen_by(&self, attempt: u64) -> Vec<PathBuf> {
        let is_unseen = |log: &PathBuf| !log.join(format!("{attempt}.seen")).is_symlink();
        self.all("").into_iter().filter_map(|it| self.folder(it)).filter(is_unseen).collect()
    }

    /// A log keeps its date, which the files that it puts back are given.
    pub fn mark_seen(&self, attempt: u64) {
        for log in self.unseen_by(attempt) {
            let then = log.metadata();
            let _ = fs::symlink(".", log.join(format!("{attempt}.seen")));
            then.iter().for_each(|then| backdate(&log, then));
        }
    }

    /// Undoes them, and ends the log. Gives the folder of what it has set aside, if there is any.
    pub fn roll_back(&self, steps: u64) -> std::result::Result<Option<PathBuf>, String> {
        let aside = self.put_back(steps)?;
        // A later attempt's log of the same step has the same name.
        self.folder(steps).inspect(|it| remove(it, || self.attempt.check().is_ok()));
        Ok(aside)
    }

    /// Likewise, but the log stays.
    pub fn put_back(&self, steps: u64) -> std::result::Result<Option<PathBuf>, String> {
        let Some(log) = self.folder(steps) else { return Ok(None) };
        let failed = |path: &Path, error| {
            format!(
                "the job cannot be restarted, because what its uncommitted step did to {path:?} could \
                 not be undone: {error}; mend that, and carry the job on"
            )
        };
        self.attempt.begin().map_err(|error| failed(&self.base, error))?;
        let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis();
        // Another user must not guess it, and make it first.
        let secret = RandomState::new().hash_one(now_ms);
        let aside = self.base.join(format!("{ASIDE_PREFIX}{}-{now_ms}-{secret:x}", self.job));
        let mut notes = read_notes(&log).map_err(|error| failed(&log, error))?;
        let then = log.metadata().map_err(|error| failed(&log, error))?;
        // A program that no library can enter may have been handed a descriptor.
        let is_all_seen = self.hints(steps).iter().all(|it| it.0 != Hint::Unseen);
        let counts = if is_all_seen {
            entries(&log).map_err(|error| failed(&log, error))?
        } else {
            Vec::new()
        };
        let appends = OwnAppends::read(&counts);
        let wanted = notes
            .iter()
            .map(|it| appends.must_undo(it))
            .collect::<std::result::Result<Vec<_>, _>>()?;
        let mut wanted = wanted.into_iter();
        notes.retain(|_| wanted.next() == Some(true));
        // What is new goes first, each folder after its files. Then a folder comes back before its files.
        notes.sort_by(|a, b| b.path.cmp(&a.path));
        let rights = Rights::read(&log, &notes).map_err(|error| failed(&log, error))?;
        let attempt = &self.attempt;
        attempt.check().map_err(|error| failed(&log, error))?;
        rights.open_up();
        let (old, new): (Vec<_>, Vec<_>) = notes.iter().partition(|it| it.existed());
        let made = BTreeSet::from_iter(new.iter().map(|it| &*it.path));
        let undone =
            new.iter().chain(old.iter().rev()).enumerate().try_for_each(|(number, note)| {
                let outermost = note.path.ancestors().filter(|it| made.contains(it)).last();
                let outermost = outermost.unwrap_or(&note.path);
                let aside = Aside { folder: &aside, number, path: &note.path, outermost, attempt };
                note.undo(&log, &aside)
                    .and_then(|()| appends.clear(note))
                    .map_err(|error| failed(&note.path, error))
            });
        attempt.check().map_err(|error| failed(&log, error))?;
        rights.put_back();
        undone?;
        let changed = notes.iter().flat_map(|it| it.path.ancestors().take(2));
        changed.chain([&*log]).for_each(|path| backdate(path, &then));
        Ok(aside.exists().then_some(aside))
    }
}

fn extended_attributes(path: &Path) -> Vec<(Vec<u8>, Vec<u8>)> {
    let (mut names, mut value) = (vec![0; MAX_ATTRIBUTE_BYTES], vec![0; MAX_ATTRIBUTE_BYTES]);
    let len = fs::listxattr(path, &mut names[..]).unwrap_or(0);
    let read = |name: &[u8]| {
        let len = fs::getxattr(path, name, &mut value[..]).ok()?;
        Some((name.to_vec(), value[..len].to_vec()))
    };
    names[..len].split(|&byte| byte == 0).filter_map(read).collect()
}

fn remove(log: &Path, may_go_on: impl Fn() -> bool) {
    let all = entries(log).unwrap_or_default();
    all.iter().take_while(|_| may_go_on()).for_each(|it| _ = fs::unlink(it));
    if may_go_on() {
        let _ = fs::rmdir(log);
    }
}

/// Those that count: not the ones whose calls have all failed.
fn read_notes(log: &Path) -> Result<Vec<Note>> {
    let all = entries(log)?;
    let of_kind = |kind| all.iter().filter(move |it| it.extension() == Some(OsStr::new(kind)));
    let claimed = BTreeSet::from_iter(of_kind("by").map(|it| it.file_prefix()));
    let notes = of_kind("was").filter(|it| claimed.contains(&it.file_prefix()));
    notes.map(|it| Note::read(it)).collect()
}

impl Note {
    fn undo(&self, log: &Path, aside: &Aside<'_>) -> Result<()> {
        aside.attempt.check()?;
        let now = self.path.symlink_metadata().ok();
        // The step's own may have got the inode of one that it removed.
        let is_same = |it: &Metadata| {
            it.ino() == self.inode
                && FileType::from_raw_mode(it.mode()) == FileType::from_raw_mode(self.mode)
                && !(it.is_dir() && log.join(format!("{}.own", self.inode)).is_symlink())
        };
        let is_same = now.as_ref().map(is_same);
        // A rank may be working in the folder that an earlier rollback has made.
        let remade = |folder: &Metadata| log.join(format!("{}.remade", folder.ino()));
        match (self.was, &now) {
            (Was::Folder, Some(now)) if now.is_dir() && remade(now).is_symlink() => return Ok(()),
            (Was::Nothing, Some(_)) => aside.take()?,
            // It stays if it has others' files.
            (Was::NoFolder, Some(_)) => _ = fs::rmdir(&self.path),
            (Was::Folder, _) if is_same != Some(true) => {
                now.map(|_| aside.take()).transpose()?;
                fs::mkdir(&self.path, Mode::from_raw_mode(self.mode) | Mode::RWXU)?;
                fs::symlink(".", remade(&self.path.symlink_metadata()?))?;
            }
            (Was::File, _) => self.restore(log, is_same, aside)?,
            _ => return Ok(()),
        }
        self.path.parent().map_or(Ok(()), sync_folder)
    }

    /// `is_same` says whether the name has the file that it had, if it has any.
    fn restore(&self, log: &Path, is_same: Option<bool>, aside: &Aside<'_>) -> Result<()> {
        let [link, copy, mapped] = ["link", "copy", "mapped"].map(|kind| {
            let path = log.join(format!("{}-{}.{kind}", self.device, self.inode));
            path.symlink_metadata().is_ok().then_some(path)
        });
        if let Some(target) = copy.as_ref().and_then(|it| it.read_link().ok()) {
            // It was a symbolic link on another file system.
            if self.path.read_link().ok().as_ref() != Some(&target) {
                is_same.map(|_| aside.take()).transpose()?;
                fs::symlink(target, &self.path)?;
            }
            return Ok(());
        }
        // An earlier rollback may have made the file again from the copy.
        let is_remade = || match &copy {
            Some(copy) if link.is_none() || copy.metadata().is_ok_and(|it| it.nlink() > 1) => {
                self.path
                    .symlink_metadata()
                    .is_ok_and(|it| (it.mode(), it.gid()) == (self.mode, self.group))
                    && are_equal(copy, &self.path).unwrap_or(false)
            }
            _ => false,
        };
        if is_same != Some(true) && !is_remade() {
            // If the log has neither, it was not this job that took the file away.
            if link.is_none() && copy.is_none() {
                return Ok(());
            }
            is_same.map(|_| aside.take()).transpose()?;
            match (&link, &copy) {
                (Some(link), _) => fs::link(link, &self.path)?,
                (None, Some(copy)) => self.make_from(copy, aside.attempt)?,
                (None, None) => {}
            }
        }
        let has_one_name = || {
            let links = 1 + u64::from(link.is_some());
            self.path.metadata().is_ok_and(|it| it.nlink() == links)
        };
        match &copy {
            Some(copy) if mapped.is_some() && has_one_name() && self.may_be_replaced() => {
                self.replace(copy, aside)?
            }
            Some(copy) if !are_equal(copy, &self.path)? => match aside.copy_from(0) {
                Err(error) if lacks_room(&error) && has_one_name() => self.replace(copy, aside)?,
                copied => {
                    let file = copied.and_then(|()| self.open_to_write())?;
                    aside.attempt.check()?;
                    fs::ftruncate(&file, 0)?;
                    copy_sparsely(copy, 0, &file, aside.attempt)?;
                    file.sync_data()?;
                }
            },
            _ => {}
        }
        if self.path.symlink_metadata()?.len() > self.bytes {
            let file = self.open_to_write()?;
            match aside.copy_from(self.bytes) {
                Err(error) if lacks_room(&error) => aside.move_from(&file, self.bytes)?,
                copied => copied?,
            }
            aside.attempt.check()?;
            fs::ftruncate(&file, self.bytes)?;
            file.sync_data()?;
        }
        Ok(())
    }

    /// Whether the name still has the step's file, and another can take its place with the same owner.
    fn may_be_replaced(&self) -> bool {
        self.path.metadata().is_ok_and(|it| it.ino() == self.inode && it.uid() == own_uid())
            && self.path.parent().is_some_and(|it| fs::access(it, Access::WRITE_OK).is_ok())
    }

    /// Gives the name another file, which no mapping of an earlier attempt reaches.
    fn replace(&self, copy: &Path, aside: &Aside<'_>) -> Result<()> {
        let attributes = extended_attributes(&self.path);
        aside.take()?;
        match self.make_from(copy, aside.attempt) {
            // The log's copy takes the name, which needs no room.
            Err(error) if lacks_room(&error) => {
                let _ = fs::unlink(&self.path);
                self.give_rights(&open(copy, OFlags::RDONLY, 0)?);
                fs::link(copy, &self.path)?;
            }
            made => made?,
        }
        // The folder may have given the new file one.
        let _ = fs::removexattr(&self.path, ACL);
        for (name, value) in attributes {
            match fs::setxattr(&self.path, &name[..], &value, XattrFlags::empty()) {
                // The system's own, such as a layout or a label, may not be the owner's to set.
                Err(_) if name != ACL.as_bytes() && !name.starts_with(b"user.") => {}
                set => set?,
            }
        }
        Ok(())
    }

    fn make_from(&self, copy: &Path, attempt: &Attempt) -> Result<()> {
        let file = open(&self.path, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL, 0o600)?;
        copy_sparsely(copy, 0, &file, attempt)?;
        self.give_rights(&file);
        file.sync_all()
    }

    /// If a file cannot have the old group, no other group gets that one's rights.
    fn give_rights(&self, file: &File) {
        let has_group = fs::fchown(file, None, Some(Gid::from_raw(self.group))).is_ok();
        let mode = self.mode & if has_group { 0o777 } else { 0o707 };
        // Some file systems have no modes.
        let _ = fs::fchmod(file, Mode::from_raw_mode(mode));
    }

    /// The file may have been read-only before the step wrote to it, or after.
    fn open_to_write(&self) -> Result<File> {
        if fs::access(&self.path, Access::WRITE_OK).is_err() {
            let _ = fs::chmod(&self.path, Mode::from_raw_mode(self.mode) | Mode::WUSR);
        }
        open(&self.path, OFlags::WRONLY, 0)
    }
}

/// The preloaded library keeps a restart from clearing only what is dated before it.
fn backdate(path: &Path, to: &Metadata) {
    let time = |it: &Metadata| (it.mtime(), it.mtime_nsec());
    if path.symlink_metadata().is_ok_and(|it| time(&it) > time(to)) {
        let then = Timespec { tv_sec: to.mtime(), tv_nsec: to.mtime_nsec() };
        let times = Timestamps { last_access: then, last_modification: then };
        let _ = fs::utimensat(fs::CWD, path, &times, AtFlags::SYMLINK_NOFOLLOW);
    }
}

fn sync_folder(folder: &Path) -> Result<()> {
    match open(folder, OFlags::DIRECTORY, 0).map(|it| it.sync_all()) {
        Ok(Err(error)) if error.kind() != std::io::ErrorKind::InvalidInput => Err(error),
        _ => Ok(()),
    }
}

fn are_equal(a: &Path, b: &Path) -> Result<bool> {
    let reader =
        |path| open(path, OFlags::RDONLY, 0).map(|it| BufReader::with_capacity(1 << 20, it));
    let (mut a, mut b) = (reader(a)?, reader(b)?);
    loop {
        let (left, right) = (a.fill_buf()?, b.fill_buf()?);
        let len = left.len().min(right.len());
        if len == 0 || left[..len] != right[..len] {
            return Ok(left.is_empty() && right.is_empty());
        }
        a.consume(len);
        b.consume(len);
    }
}
