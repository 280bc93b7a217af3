//! The files that processes have open or mapped for writing, as `/proc` shows them.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// A descriptor through which a named, regular file can be written.
pub(crate) struct Descriptor {
    pub number: i32,
    /// It has no symbolic link in it.
    pub path: PathBuf,
}

fn entries(folder: String) -> impl Iterator<Item = PathBuf> {
    std::fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path())
}

fn is_named_file(path: &Path) -> bool {
    crate::unlogged::unlogged(|| path.metadata()).is_ok_and(|it| it.is_file() && it.nlink() > 0)
}

pub(crate) fn descriptors(pid: u32) -> impl Iterator<Item = Descriptor> {
    entries(format!("/proc/{pid}/fd")).filter_map(|link| {
        // The link's own mode says how the file was opened.
        let writes = link.symlink_metadata().ok()?.mode() & libc::S_IWUSR != 0;
        (writes && is_named_file(&link)).then_some(())?;
        let number = link.file_name()?.to_str()?.parse().ok()?;
        Some(Descriptor { number, path: link.read_link().ok()? })
    })
}

/// Those of this process that outlive `exec`. Call it as early in the process as can be.
pub(crate) fn inherited() -> Vec<Descriptor> {
    // SAFETY: the call only reads a descriptor's flags.
    let outlives_exec = |number| unsafe { libc::fcntl(number, libc::F_GETFD) } == 0;
    descriptors(std::process::id()).filter(|it| outlives_exec(it.number)).collect()
}

/// The files of shared, writable mappings, which need no descriptor.
pub(crate) fn mappings(pid: u32) -> Vec<PathBuf> {
    let maps = std::fs::read(format!("/proc/{pid}/maps")).unwrap_or_default();
    let file = |line: &[u8]| {
        line.split(|&byte| byte == b' ').nth(1).filter(|it| matches!(it, [_, b'w', _, b's']))?;
        let path = &line[line.iter().position(|&byte| byte == b'/')?..];
        (!path.ends_with(b" (deleted)")).then(|| PathBuf::from(OsStr::from_bytes(path)))
    };
    maps.split(|&byte| byte == b'\n').filter_map(file).filter(|it| is_named_file(it)).collect()
}

/// A process and its descendants.
pub(crate) fn family(pid: u32) -> Vec<u32> {
    let mut all = vec![pid];
    for task in entries(format!("/proc/{pid}/task")) {
        let children = std::fs::read_to_string(task.join("children")).unwrap_or_default();
        all.extend(children.split_whitespace().filter_map(|it| it.parse().ok()).flat_map(family));
    }
    all
}
