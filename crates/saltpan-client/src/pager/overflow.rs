//! The writes to a view that its node would not take, in a file of the program's own.
//!
//! A load cannot raise an exception, and must not show other bytes than were stored. So a program
//! whose transaction is doomed reaches its end call only if those bytes are kept somewhere, and
//! its temporaries' too. The file has no name, and is gone with the view.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};

use rangemap::RangeMap;
use rustix::fs::{Advice, Mode, OFlags};

use crate::background;

/// Unlike `/tmp`, it is on a disk nearly everywhere.
const DEFAULT_FOLDER: &str = "/var/tmp";
/// What is left of the disk for others.
const LEAST_FREE_BYTES: u64 = 1 << 30;
/// The file's pages count as the program's memory, so they are dropped after this many bytes.
const MOST_CACHED_BYTES: usize = 4 << 20;
/// Or after this many, while all the program's files have twice as much. Each temporary has its own.
const FEW_CACHED_BYTES: usize = 256 << 10;
const RAMFS_MAGIC: u32 = 0x8584_58f6;

static ALL_CACHED_BYTES: AtomicUsize = AtomicUsize::new(0);

#[derive(Default)]
pub(super) struct Overflow {
    /// Made for the first write. `Some(None)` if that failed, or the disk has lost some of it.
    file: Option<Option<File>>,
    /// The offsets that it has, each with the number of its store.
    stores: RangeMap<u64, u64>,
    /// What to add to an offset, with wrapping, for its place in the file. The file has no holes.
    shifts: RangeMap<u64, u64>,
    len: u64,
    cached_bytes: usize,
}

impl Overflow {
    pub(super) fn is_empty(&self) -> bool {
        self.stores.is_empty()
    }

    /// Keeps some bytes, except where a store with a higher `number` is kept. Says whether it could.
    pub(super) fn write(&mut self, number: u64, offset: u64, bytes: &[u8]) -> bool {
        let Some(file) = self.file.get_or_insert_with(create) else { return false };
        let offsets = offset..offset + bytes.len() as u64;
        for gap in self.shifts.gaps(&offsets).collect::<Vec<_>>() {
            if !has_room(file) {
                return false;
            }
            self.shifts.insert(gap.clone(), self.len.wrapping_sub(gap.start));
            self.len += gap.end - gap.start;
        }
        let older = self.stores.overlapping(&offsets).filter(|&(_, &kept)| kept < number);
        let older = older.map(|(run, _)| run.start.max(offset)..run.end.min(offsets.end));
        for run in older.chain(self.stores.gaps(&offsets)).collect::<Vec<_>>() {
            let write = |(part, place): (Range<usize>, u64)| file.write_all_at(&bytes[part], place);
            if places(&self.shifts, run.clone(), offset).try_for_each(write).is_err() {
                return false;
            }
            self.stores.insert(run, number);
        }
        self.limit_cache(bytes.len());
        true
    }

    /// Overwrites those of some bytes that it has.
    pub(super) fn read(&mut self, offset: u64, out: &mut [u8]) -> io::Result<()> {
        let offsets = offset..offset + out.len() as u64;
        let mut read_bytes = 0;
        for (run, _) in self.stores.overlapping(&offsets) {
            let Some(Some(file)) = &self.file else { return Err(rustix::io::Errno::IO.into()) };
            let run = run.start.max(offset)..run.end.min(offsets.end);
            for (part, place) in places(&self.shifts, run, offset) {
                read_bytes += part.len();
                file.read_exact_at(&mut out[part], place)?;
            }
        }
        self.limit_cache(read_bytes);
        Ok(())
    }

    fn limit_cache(&mut self, more_bytes: usize) {
        self.cached_bytes += more_bytes;
        let all_bytes = ALL_CACHED_BYTES.fetch_add(more_bytes, Ordering::Relaxed) + more_bytes;
        let is_crowded = all_bytes > 2 * MOST_CACHED_BYTES;
        let most_bytes = if is_crowded { FEW_CACHED_BYTES } else { MOST_CACHED_BYTES };
        if let Some(Some(file)) = &self.file
            && self.cached_bytes >= most_bytes
        {
            ALL_CACHED_BYTES.fetch_sub(std::mem::take(&mut self.cached_bytes), Ordering::Relaxed);
            if !write_back(file) {
                self.file = Some(None);
            }
        }
    }
}

impl Drop for Overflow {
    fn drop(&mut self) {
        ALL_CACHED_BYTES.fetch_sub(self.cached_bytes, Ordering::Relaxed);
    }
}

/// The parts of a run, counted from `start`, each with its place in the file.
fn places(
    shifts: &RangeMap<u64, u64>,
    run: Range<u64>,
    start: u64,
) -> impl Iterator<Item = (Range<usize>, u64)> {
    shifts.overlapping(run.clone()).map(move |(all, &shift)| {
        let part = all.start.max(run.start)..all.end.min(run.end);
        ((part.start - start) as usize..(part.end - start) as usize, part.start.wrapping_add(shift))
    })
}

fn create() -> Option<File> {
    // In a table that it shares, the program could close the file, and open another under its number.
    if !background::can_keep_descriptors() {
        return None;
    }
    let folders = std::env::var_os("TMPDIR").map(PathBuf::from).into_iter();
    folders.chain([DEFAULT_FOLDER.into()]).find_map(|folder| create_in(&folder))
}

/// A folder that is in memory would only get the program, or its node, killed for that.
fn create_in(folder: &Path) -> Option<File> {
    let flags = OFlags::TMPFILE | OFlags::RDWR | OFlags::EXCL | OFlags::CLOEXEC;
    let file = File::from(rustix::fs::open(folder, flags, Mode::RUSR | Mode::WUSR).ok()?);
    let kind = rustix::fs::fstatfs(&file).ok()?.f_type as u32;
    let is_in_memory = [libc::TMPFS_MAGIC as u32, RAMFS_MAGIC].contains(&kind);
    // Reading ahead would fill memory behind the count of cached bytes.
    let _ = rustix::fs::fadvise(&file, 0, None, Advice::Random);
    (!is_in_memory && has_room(&file)).then_some(file)
}

fn has_room(file: &File) -> bool {
    rustix::fs::fstatvfs(file).is_ok_and(|disk| disk.f_bavail * disk.f_frsize > LEAST_FREE_BYTES)
}

/// Frees the file's pages. False if the disk did not take them.
fn write_back(file: &File) -> bool {
    // On overlayfs, `sync_file_range` would write nothing, and report no error.
    let is_written = file.sync_data().is_ok();
    let _ = rustix::fs::fadvise(file, 0, None, Advice::DontNeed);
    is_written
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_latest_store_wins_in_whatever_order_they_fail() {
        let (mut overflow, start) = (Overflow::default(), 1 << 46);
        assert!(overflow.write(7, start + 2, &[7; 2]));
        assert!(overflow.write(0, start + 1, &[1; 5]));
        assert!(overflow.write(9, start + 3, &[9; 2]));
        assert!(overflow.write(9, 0, &[8; 8]));
        let mut bytes = [5; 7];
        overflow.read(start, &mut bytes).unwrap();
        assert_eq!(bytes, [5, 1, 7, 9, 9, 1, 5]);
    }

    #[test]
    fn a_file_on_an_overlay_leaves_no_pages_in_memory() {
        let folder = tempfile::tempdir_in(DEFAULT_FOLDER).unwrap();
        let run = |script| {
            let mut shell = std::process::Command::new("sh");
            shell.args(["-c", script]).current_dir(&folder).output().unwrap().status.success()
        };
        if !run("mkdir l u w m && mount -t overlay -o lowerdir=l,upperdir=u,workdir=w none m") {
            return eprintln!("skipped: this user may not mount an overlay here");
        }
        let file = create_in(&folder.path().join("m"));
        assert!(run("umount --lazy m"));
        let Some(file) = file else { return eprintln!("skipped: the folder is on no roomy disk") };
        const LEN: usize = MOST_CACHED_BYTES;
        file.write_all_at(&vec![7; LEN], 0).unwrap();
        assert!(write_back(&file));
        let (mut states, descriptor) = ([0u8; LEN / 4096], std::os::fd::AsRawFd::as_raw_fd(&file));
        // SAFETY: the mapping is the test's own, and there is a state for each of its pages.
        unsafe {
            let (anywhere, rights) = (std::ptr::null_mut(), libc::PROT_READ);
            let pages = libc::mmap(anywhere, LEN, rights, libc::MAP_SHARED, descriptor, 0);
            assert_eq!(libc::mincore(pages, LEN, states.as_mut_ptr()), 0);
            libc::munmap(pages, LEN);
        }
        // The kernel may keep a page that is in use for a moment.
        assert!(states.iter().filter(|&state| state & 1 != 0).count() < states.len() * 3 / 4);
    }
}
