//! What all processes of one rank of a restartable job share: a file in memory, which the first of them
//! makes, and which the others find by a variable that they inherit.
//!
//! Its first page is [`Shown`]. After that the preloaded library appends a record for each use of a
//! file, and the process that has joined the team reads them.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::os::fd::{AsRawFd, BorrowedFd, IntoRawFd, OwnedFd, RawFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Mutex, MutexGuard};

use rustix::fs::{
    FallocateFlags, MemfdFlags, Mode, OFlags, SealFlags, fallocate, fcntl_add_seals, fcntl_setfl,
    fstat, ftruncate, memfd_create,
};
use rustix::io::{FdFlags, fcntl_dupfd_cloexec, fcntl_setfd};
use rustix::mm::{MapFlags, ProtFlags, mmap};
use saltpan_proto::PAGE_BYTES;
use saltpan_proto::preload::{
    FILE_LOG_VARIABLE, FileUse, Shown, UNDO_BASE_OFFSET, allocation, inherited_file_log,
    is_of_the_system,
};

use crate::environment;
use crate::open_files::{Descriptor, inherited};
use crate::targets::Use;
use crate::undo::{self, UndoLogs};
use crate::unlogged::unlogged;
use saltpan_client::process::PerProcess;
use saltpan_client::process::start_file_log;
use saltpan_client::{ArrayId, PoolId, lock};

/// With a process's id after them, the records that mark its repeatable blocks.
const ENTERS: u8 = b'(';
const LEAVES: u8 = b')';
/// This one says that the rank's program has joined its team.
const JOINS: &[u8] = b"+";
/// With a [`Use`] after it, in JSON, this one tells of a worker's part of the step.
const WORKS: u8 = b'=';
const MAX_UNTAKEN: usize = 100_000;
/// Shell scripts take low numbers for their own redirections.
const LOWEST_NUMBER: RawFd = 100;

/// Why a job is refused that has no preloaded library.
pub const NEEDS_PRELOAD: &str = "a restartable job needs the preloaded library, without which a \
    restart could lose its files; unset SALTPAN_PRELOAD, or see `saltpan doctor`";

/// A file's size, and when it was last written, in nanoseconds since 1970.
pub type Signature = (u64, i64);
pub(crate) const MISSING: Signature = (0, 0);

pub(crate) fn signature(path: &Path) -> Signature {
    let found = unlogged(|| std::fs::metadata(path)).ok().filter(std::fs::Metadata::is_file);
    found.as_ref().map_or(MISSING, signature_of)
}

pub(crate) fn signature_of(file: &std::fs::Metadata) -> Signature {
    (file.len(), file.mtime().saturating_mul(1_000_000_000).saturating_add(file.mtime_nsec()))
}

/// One use of a file.
#[derive(Clone)]
pub struct FileEvent {
    /// What was done.
    pub kind: FileUse,
    /// It is absolute.
    pub path: PathBuf,
    /// The file just before that.
    pub before: Signature,
    /// Whether the process, or its rank, was in a repeatable block.
    pub is_repeatable: bool,
    /// Whether the file was opened only to append, and by the rank's script or a child.
    pub is_script_append: bool,
    /// The process that did it.
    pub pid: u32,
}

#[derive(Clone, Copy)]
struct Log {
    number: RawFd,
    inode: u64,
    shown: &'static Shown,
}

#[derive(Default)]
struct Local {
    log: Option<Log>,
    read_bytes: u64,
    is_followed: bool,
    has_read_join: bool,
    /// The files that the process was started with, until they are taken.
    inherited: Vec<Descriptor>,
    /// How deep each process is in repeatable blocks.
    depths: BTreeMap<u32, u32>,
    /// Those that the binding has yet to take, if it takes any.
    untaken: Option<Vec<FileEvent>>,
    work: Vec<Use>,
}

fn local() -> MutexGuard<'static, Local> {
    static LOCAL: PerProcess<Mutex<Local>> = PerProcess::new();
    lock(LOCAL.get(|_| true, Mutex::default))
}

impl Log {
    fn inherited() -> Option<Self> {
        let [pid, number, inode] = inherited_file_log()?;
        let link = format!("/proc/{pid}/fd/{number}");
        std::fs::metadata(&link).ok().filter(|it| it.ino() == inode && it.nlink() == 0)?;
        let flags = OFlags::RDWR | OFlags::APPEND | OFlags::CLOEXEC;
        Self::keep(rustix::fs::open(link, flags, Mode::empty()).ok()?)
    }

    /// It outlives `exec`, so that `saltpan exec` can make it for the program that it becomes.
    fn make() -> Option<Self> {
        let file = memfd_create("saltpan-files", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING);
        let file = file.map(|it| fcntl_dupfd_cloexec(&it, LOWEST_NUMBER).unwrap_or(it)).ok()?;
        ftruncate(&file, PAGE_BYTES).ok()?;
        let base = undo::base();
        let base = base.as_os_str().as_bytes();
        if UNDO_BASE_OFFSET + base.len() < PAGE_BYTES as usize {
            rustix::io::pwrite(&file, base, UNDO_BASE_OFFSET as u64).ok()?;
        }
        fcntl_add_seals(&file, SealFlags::SHRINK).ok()?;
        fcntl_setfl(&file, OFlags::APPEND)
            .and_then(|()| fcntl_setfd(&file, FdFlags::empty()))
            .ok()?;
        let (pid, number) = (std::process::id(), file.as_raw_fd());
        // Files are dated by a coarser clock than the process has.
        let now_ns = signature(format!("/proc/self/fd/{number}").as_ref()).1;
        let log = Self::keep(file)?;
        log.shown
            .replays_since_ns
            .store(if environment::may_be_rerun() { now_ns } else { 0 }, SeqCst);
        let value = format!("{pid}:{number}:{}:{}", log.inode, allocation());
        environment::pass_on(FILE_LOG_VARIABLE, &value);
        Some(log)
    }

    fn keep(file: OwnedFd) -> Option<Self> {
        let (access, inode) = (ProtFlags::READ | ProtFlags::WRITE, fstat(&file).ok()?.st_ino);
        // SAFETY: the kernel chooses an address that is free. The file cannot shrink, and stays mapped.
        let shown = unsafe {
            let page =
                mmap(std::ptr::null_mut(), size_of::<Shown>(), access, MapFlags::SHARED, &file, 0);
            page.ok()?.cast::<Shown>().as_ref()?
        };
        Some(Self { number: file.into_raw_fd(), inode, shown })
    }

    /// With its length. `None` if the program has closed it.
    fn file(self) -> Option<(BorrowedFd<'static>, u64)> {
        // SAFETY: it is not -1, and is used only if it is still the log.
        let file = unsafe { BorrowedFd::borrow_raw(self.number) };
        fstat(file).ok().filter(|it| it.st_ino == self.inode).map(|it| (file, it.st_size as u64))
    }
}

/// In a restartable job: finds or makes the log, and has the preloaded library write to it.
/// Call it before the program has threads or children.
pub fn follow_files() {
    if log().is_some() && start_file_log() {
        local().is_followed = true;
    }
}

/// Whether the preloaded library hears of this process's files.
pub(crate) fn is_followed() -> bool {
    local().is_followed
}

/// Those of this rank's job. The preloaded library writes none before [`keep_undo_log`], but from now on
/// it refuses changes once a later attempt has begun.
pub(crate) fn undo_logs(pool: PoolId, record: ArrayId, attempt: u32) -> Option<UndoLogs> {
    let (log, mut base) = (log()?, vec![0; PAGE_BYTES as usize - UNDO_BASE_OFFSET]);
    rustix::io::pread(log.file()?.0, &mut base[..], UNDO_BASE_OFFSET as u64).ok()?;
    log.shown.undo_log.iter().zip([pool.0, record.0, 0]).for_each(|(to, it)| to.store(it, SeqCst));
    log.shown.attempt.store(attempt.into(), SeqCst);
    let base = base.split(|&byte| byte == 0).next()?;
    Some(UndoLogs::new(OsStr::from_bytes(base).into(), pool, record, attempt))
}

/// Changes to files go to the undo log of so many committed steps from now on, or to none.
pub(crate) fn keep_undo_log(steps: Option<u64>) {
    shown().inspect(|it| it.undo_log[2].store(steps.map_or(0, |it| it + 1), SeqCst));
}

fn log() -> Option<Log> {
    let mut local = local();
    if local.log.is_none() && environment::may_restart() {
        environment::bind_to_allocation();
        local.inherited = inherited();
        local.log = Log::inherited().or_else(Log::make);
    }
    local.log
}

pub(crate) fn shown() -> Option<&'static Shown> {
    log().map(|it| it.shown)
}

/// This process has joined a team. If another has done so before it, it gets a log of its own.
pub(crate) fn claim() {
    let take = |it: &Shown| it.pid.compare_exchange(0, std::process::id(), SeqCst, SeqCst).is_ok();
    if shown().is_some_and(|it| !take(it)) {
        local().log = Log::make().filter(|it| take(it.shown));
    }
    if let Some((file, _)) = log().and_then(Log::file) {
        let _ = rustix::io::write(file, &[JOINS, b"\0"].concat());
    }
    follow_files();
}

/// The job has skipped all its committed steps, if it has any.
pub(crate) fn end_replay() {
    shown().inspect(|it| it.replays_since_ns.store(0, SeqCst));
}

/// The files that this process was started with. Only the first call has them.
pub(crate) fn take_inherited() -> Vec<Descriptor> {
    std::mem::take(&mut local().inherited)
}

/// Keeps the events that [`catch_up`] reads from now on, for [`take_events`].
pub(crate) fn keep_events() {
    local().untaken.get_or_insert_default();
}

/// The events that [`catch_up`] has read since the last call.
pub(crate) fn take_events(catch_up: impl FnOnce()) -> Vec<FileEvent> {
    keep_events();
    catch_up();
    local().untaken.replace(Vec::new()).unwrap_or_default()
}

pub(crate) fn mark_repeatable(is_entering: bool) {
    if let Some((shown, (file, _))) = log().and_then(|it| Some((it.shown, it.file()?))) {
        let change = |open: u32| open.checked_add_signed(if is_entering { 1 } else { -1 });
        let _ = shown.open_blocks.fetch_update(SeqCst, SeqCst, change);
        let mark = char::from(if is_entering { ENTERS } else { LEAVES });
        let _ = rustix::io::write(file, format!("{mark}{}\0", std::process::id()).as_bytes());
    }
}

/// In a worker: tells the rank.
pub(crate) fn note_work(range: &Use) {
    if let Some(((file, _), text)) = log().and_then(Log::file).zip(serde_json::to_vec(range).ok()) {
        let _ = rustix::io::write(file, &[&[WORKS], &text[..], b"\0"].concat());
    }
}

/// Those that [`catch_up`] has read since the last call.
pub(crate) fn take_work() -> Vec<Use> {
    std::mem::take(&mut local().work)
}

/// Hands the new records to `note`, and keeps them for the binding.
pub(crate) fn catch_up(mut note: impl FnMut(&FileEvent)) {
    let mut local = local();
    let start = local.read_bytes.max(PAGE_BYTES);
    let own = local.log.filter(|it| it.shown.pid.load(SeqCst) == std::process::id());
    let Some((file, end)) = own.and_then(Log::file).filter(|it| it.1 > start) else { return };
    let mut bytes = vec![0; (end - start) as usize];
    let len = rustix::io::pread(file, &mut bytes[..], start).unwrap_or(0);
    // The last record may be only half written.
    let Some(len) = bytes[..len].iter().rposition(|&byte| byte == 0) else { return };
    local.read_bytes = start + len as u64 + 1;
    let free = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    let _ = fallocate(file, free, PAGE_BYTES, local.read_bytes - PAGE_BYTES);
    for record in bytes[..len].split(|&byte| byte == 0) {
        if let [mark @ (ENTERS | LEAVES), pid @ ..] = record {
            let depth = local.depths.entry(number(pid).unwrap_or(0)).or_default();
            *depth = if *mark == ENTERS { *depth + 1 } else { depth.saturating_sub(1) };
            local.depths.retain(|_, depth| *depth > 0);
        } else if let [WORKS, text @ ..] = record {
            local.work.extend(serde_json::from_slice(text).ok());
        } else if record == JOINS {
            local.has_read_join = true;
        } else if let Some(event) = parse(record, &local.depths, local.has_read_join) {
            note(&event);
            let has_room = |it: &&mut Vec<_>| it.len() < MAX_UNTAKEN && event.kind != FileUse::Look;
            if let Some(untaken) = local.untaken.as_mut().filter(has_room) {
                untaken.push(event);
            }
        }
    }
}

fn number<T: std::str::FromStr>(text: &[u8]) -> Option<T> {
    str::from_utf8(text).ok()?.parse().ok()
}

fn parse(record: &[u8], depths: &BTreeMap<u32, u32>, has_joined: bool) -> Option<FileEvent> {
    let mut fields = record.splitn(5, |&byte| byte == b' ');
    let kind = *FileUse::ALL.get(number::<usize>(fields.next()?)?)?;
    let pid = number(fields.next()?)?;
    let is_repeatable =
        pid == 0 || [pid, std::process::id()].iter().any(|it| depths.contains_key(it));
    let before = (number(fields.next()?)?, number(fields.next()?)?);
    let mut path = PathBuf::new();
    for part in Path::new(OsStr::from_bytes(fields.next()?)).components() {
        match part {
            Component::ParentDir => _ = path.pop(),
            part => path.push(part),
        }
    }
    let is_followed = !is_of_the_system(path.as_os_str().as_bytes());
    let is_script_append = kind == FileUse::Append && !(has_joined && pid == std::process::id());
    let kind = kind.general();
    is_followed.then_some(FileEvent { kind, path, before, is_repeatable, is_script_append, pid })
}
