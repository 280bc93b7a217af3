//! Reads the log in which the preloaded library notes the files that this process and its children use.

use std::ffi::OsStr;
use std::os::fd::{BorrowedFd, RawFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};
use std::sync::{Mutex, MutexGuard};

use rustix::fs::{FallocateFlags, fallocate, fstat};
use saltpan_proto::preload::{FileUse, is_of_the_system};

use super::{environment, outputs};
use crate::per_process::PerProcess;
use crate::{interposer, lock};

/// The records by which the process marks its repeatable blocks.
const ENTERS: &[u8] = b"(";
const LEAVES: &[u8] = b")";
const MAX_UNTAKEN: usize = 100_000;

/// A file's size, and when it was last written, in nanoseconds since 1970. Zeros if it is missing.
pub type Signature = (u64, i64);

pub(super) fn signature(path: &Path) -> Signature {
    let found = std::fs::metadata(path).ok().filter(std::fs::Metadata::is_file);
    let time_ns = |it: &std::fs::Metadata| it.mtime().saturating_mul(1_000_000_000);
    found.map_or((0, 0), |it| (it.len(), time_ns(&it).saturating_add(it.mtime_nsec())))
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
    /// Whether the process was in a repeatable block.
    pub is_repeatable: bool,
}

#[derive(Default)]
struct Local {
    /// With its inode, since the program may close it.
    log: Option<(RawFd, u64)>,
    read_bytes: u64,
    repeatable_depth: u32,
    /// Those that the binding has yet to take, if it takes any.
    untaken: Option<Vec<FileEvent>>,
}

fn local() -> MutexGuard<'static, Local> {
    static LOCAL: PerProcess<Mutex<Local>> = PerProcess::new();
    lock(LOCAL.get(|_| true, Mutex::default))
}

impl Local {
    /// With its length.
    fn log(&self) -> Option<(BorrowedFd<'static>, u64)> {
        let (number, inode) = self.log?;
        // SAFETY: it is not -1, and is used only if it is still the log.
        let log = unsafe { BorrowedFd::borrow_raw(number) };
        fstat(log).ok().filter(|it| it.st_ino == inode).map(|it| (log, it.st_size as u64))
    }
}

/// Starts the log, if the process may be a rank that is restarted and has the preloaded library by now.
pub fn follow_files() {
    // The children that it starts from now on must find that too.
    super::descendants::shown();
    let Some(interface) = interposer::interface().filter(|_| environment::may_restart()) else {
        return;
    };
    if local().log.is_none()
        && let number @ 0.. = (interface.start_file_log)()
    {
        // SAFETY: the preloaded library keeps it open.
        let log = unsafe { BorrowedFd::borrow_raw(number) };
        local().log = fstat(log).ok().map(|it| (number, it.st_ino));
    }
}

/// The uses of files since the last call.
pub fn take_file_events() -> Vec<FileEvent> {
    local().untaken.get_or_insert_default();
    catch_up();
    local().untaken.replace(Vec::new()).unwrap_or_default()
}

pub(super) fn mark_repeatable(is_entering: bool) {
    if let Some((log, _)) = local().log() {
        let _ = rustix::io::write(log, &[if is_entering { ENTERS[0] } else { LEAVES[0] }, 0]);
    }
}

/// Hands the new records to [`outputs`], and keeps them for the binding.
pub(super) fn catch_up() {
    let mut local = local();
    let Some((log, end)) = local.log().filter(|it| it.1 > local.read_bytes) else { return };
    let mut bytes = vec![0; (end - local.read_bytes) as usize];
    let len = rustix::io::pread(log, &mut bytes[..], local.read_bytes).unwrap_or(0);
    // The last record may be only half written.
    let Some(len) = bytes[..len].iter().rposition(|&byte| byte == 0) else { return };
    local.read_bytes += len as u64 + 1;
    let free = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    let _ = fallocate(log, free, 0, local.read_bytes);
    for record in bytes[..len].split(|&byte| byte == 0) {
        match record {
            ENTERS => local.repeatable_depth += 1,
            LEAVES => local.repeatable_depth = local.repeatable_depth.saturating_sub(1),
            _ => {
                let Some(event) = parse(record, local.repeatable_depth > 0) else { continue };
                outputs::note(&event);
                if let Some(untaken) = local.untaken.as_mut().filter(|it| it.len() < MAX_UNTAKEN) {
                    untaken.push(event);
                }
            }
        }
    }
}

fn parse(record: &[u8], is_repeatable: bool) -> Option<FileEvent> {
    let mut fields = record.splitn(4, |&byte| byte == b' ');
    let mut number = || str::from_utf8(fields.next()?).ok()?.parse::<i64>().ok();
    let kind = *FileUse::ALL.get(number()? as usize)?;
    let before = (number()? as u64, number()?);
    let mut path = PathBuf::new();
    for part in Path::new(OsStr::from_bytes(fields.next()?)).components() {
        match part {
            Component::ParentDir => _ = path.pop(),
            part => path.push(part),
        }
    }
    let is_followed = !is_of_the_system(path.as_os_str().as_bytes());
    is_followed.then_some(FileEvent { kind, path, before, is_repeatable })
}
