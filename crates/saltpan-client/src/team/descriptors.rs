//! Where this process stands in the files that it has open for writing.

use std::collections::BTreeMap;
use std::ffi::c_void;
use std::fs::File;
use std::os::fd::{AsFd, BorrowedFd, RawFd};
use std::path::{Path, PathBuf};

use rustix::fs::{OFlags, fcntl_getfl, tell};
use twox_hash::XxHash3_128;

/// So many bytes before a position stand for all that was written up to there.
const WINDOW_BYTES: u64 = 256;

/// The process's open files at one moment, by their real paths.
pub(super) struct Descriptors(BTreeMap<PathBuf, Vec<RawFd>>);

/// Those of one file.
pub(super) struct OpenFile<'a> {
    pub real_path: PathBuf,
    numbers: &'a [RawFd],
}

impl Descriptors {
    pub fn list() -> Self {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        for link in std::fs::read_dir("/proc/thread-self/fd").into_iter().flatten().flatten() {
            let number = link.file_name().to_str().and_then(|it| it.parse().ok());
            if let Some((target, number)) = link.path().read_link().ok().zip(number) {
                all.entry(target).or_default().push(number);
            }
        }
        Self(all)
    }

    pub fn of(&self, path: &Path) -> OpenFile<'_> {
        let real_path = path.canonicalize().unwrap_or_else(|_| path.into());
        OpenFile { numbers: self.0.get(&real_path).map_or(&[], |it| it), real_path }
    }
}

impl OpenFile<'_> {
    fn each(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        // SAFETY: it is not -1. If another thread has closed it since, it is only asked and read.
        self.numbers.iter().map(|&number| unsafe { BorrowedFd::borrow_raw(number) })
    }

    /// Where the next write would go. `None` if the file is not open for writing, or only to append.
    pub fn position(&self) -> Option<u64> {
        let writes = |it: OFlags| {
            it.intersects(OFlags::WRONLY | OFlags::RDWR) && !it.contains(OFlags::APPEND)
        };
        let writing = self.each().filter(|it| fcntl_getfl(it).is_ok_and(writes));
        writing.filter_map(|it| tell(it).ok()).max()
    }

    /// A digest of the bytes just before an offset, if they can be read.
    pub fn digest_before(&self, offset: u64) -> Option<u64> {
        let read = |file: BorrowedFd<'_>| {
            let start = offset.saturating_sub(WINDOW_BYTES);
            let mut bytes = vec![0; (offset - start) as usize];
            let len = rustix::io::pread(file, &mut bytes[..], start).ok()?;
            Some(XxHash3_128::oneshot(&bytes[..len]) as u64)
        };
        // To close another descriptor of an open file would drop the program's locks on it.
        match self.numbers {
            [] => read(File::open(&self.real_path).ok()?.as_fd()),
            _ => self.each().find_map(read),
        }
    }
}

/// Has the next store to a shared mapping of these files move their dates. One to a dirty page does not.
pub(super) fn clean_mappings(paths: &[&Path]) {
    let real = Vec::from_iter(paths.iter().filter_map(|it| it.canonicalize().ok()));
    if real.is_empty() {
        return;
    }
    let maps = std::fs::read("/proc/self/maps").unwrap_or_default();
    for line in String::from_utf8_lossy(&maps).lines() {
        let Some((span, rest)) = line.split_once(" rw-s ") else { continue };
        let path = rest.find('/').map(|at| Path::new(&rest[at..]));
        let mut ends = span.split('-').filter_map(|it| usize::from_str_radix(it, 16).ok());
        if let Some((start, end)) = ends.next().zip(ends.next())
            && real.iter().any(|it| Some(it.as_path()) == path)
        {
            // SAFETY: it changes no memory, and fails if the mapping has gone.
            unsafe { libc::msync(start as *mut c_void, end - start, libc::MS_SYNC) };
        }
    }
}
