//! The writes to a view that its node would not take, in a file of the program's own.
//!
//! A load cannot raise an exception, and must not show other bytes than were stored. So a program
//! whose transaction is doomed reaches its end call only if those bytes are kept somewhere, and
//! its temporaries' too. A pager's views share one file, which has no name, and is gone with the last.

use std::cell::RefCell;
use std::fs::File;
use std::io;
use std::mem::ManuallyDrop;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, Weak};

use rangemap::{RangeMap, RangeSet};
use rustix::fs::{Advice, FallocateFlags, Mode, OFlags};

use crate::{background, lock};

/// Unlike `/tmp`, it is on a disk nearly everywhere.
const DEFAULT_FOLDER: &str = "/var/tmp";
/// What is left of the disk for others.
const LEAST_FREE_BYTES: u64 = 1 << 30;
/// The file's pages count as the program's memory, so they are dropped after this many bytes.
const MOST_CACHED_BYTES: usize = 4 << 20;
const RAMFS_MAGIC: u32 = 0x8584_58f6;

/// One view's part of the file.
#[derive(Default)]
pub(super) struct Overflow {
    /// Found for the first write. `Some(None)` if there is none to be had.
    shared: Option<Option<Arc<Mutex<SharedFile>>>>,
    /// The offsets that it has written, each with the number of its store. No others are ever read.
    stores: RangeMap<u64, u64>,
    /// What to add to an offset, with wrapping, for its place in the file.
    shifts: RangeMap<u64, u64>,
}

struct SharedFile {
    file: File,
    /// The places that views have.
    taken: RangeSet<u64>,
    cached_bytes: usize,
    /// The disk has lost some of it.
    has_failed: bool,
}

impl Overflow {
    pub(super) fn is_empty(&self) -> bool {
        self.stores.is_empty()
    }

    /// Keeps some bytes, except where a store with a higher `number` is kept. Says whether it could.
    pub(super) fn write(&mut self, number: u64, offset: u64, bytes: &[u8]) -> bool {
        let Some(shared) = self.shared.get_or_insert_with(SharedFile::of_thread) else {
            return false;
        };
        let (mut shared, offsets) = (lock(shared), offset..offset + bytes.len() as u64);
        if shared.has_failed {
            return false;
        }
        while let Some(gap) = { self.shifts.gaps(&offsets).next() } {
            let Some(place) = shared.take(gap.end - gap.start) else { return false };
            let placed = gap.start..gap.start + (place.end - place.start);
            self.shifts.insert(placed, place.start.wrapping_sub(gap.start));
        }
        let older = self.stores.overlapping(&offsets).filter(|&(_, &kept)| kept < number);
        let older = older.map(|(run, _)| run.start.max(offset)..run.end.min(offsets.end));
        for run in older.chain(self.stores.gaps(&offsets)).collect::<Vec<_>>() {
            let write =
                |(part, place): (Range<usize>, u64)| shared.file.write_all_at(&bytes[part], place);
            if places(&self.shifts, run.clone(), offset).try_for_each(write).is_err() {
                return false;
            }
            self.stores.insert(run, number);
        }
        shared.limit_cache(bytes.len());
        true
    }

    /// Overwrites those of some bytes that it has.
    pub(super) fn read(&mut self, offset: u64, out: &mut [u8]) -> io::Result<()> {
        let Some(Some(shared)) = &self.shared else { return Ok(()) };
        let (mut shared, offsets) = (lock(shared), offset..offset + out.len() as u64);
        let mut read_bytes = 0;
        for (run, _) in self.stores.overlapping(&offsets) {
            if shared.has_failed {
                return Err(rustix::io::Errno::IO.into());
            }
            let run = run.start.max(offset)..run.end.min(offsets.end);
            for (part, place) in places(&self.shifts, run, offset) {
                read_bytes += part.len();
                shared.file.read_exact_at(&mut out[part], place)?;
            }
        }
        shared.limit_cache(read_bytes);
        Ok(())
    }
}

impl Drop for Overflow {
    fn drop(&mut self) {
        let Some(Some(shared)) = &self.shared else { return };
        for (run, &shift) in self.shifts.iter().filter(|_| Arc::strong_count(shared) > 1) {
            lock(shared).free(run.start.wrapping_add(shift)..run.end.wrapping_add(shift));
        }
    }
}

impl SharedFile {
    /// Each pager has a thread, and a table of descriptors, of its own.
    fn of_thread() -> Option<Arc<Mutex<Self>>> {
        thread_local! {
            // Registering a destructor would call `malloc`, which a thread in a fault may have locked.
            static CURRENT: ManuallyDrop<RefCell<Weak<Mutex<SharedFile>>>> =
                const { ManuallyDrop::new(RefCell::new(Weak::new())) };
        }
        CURRENT.with(|it| it.borrow().upgrade()).filter(|it| !lock(it).has_failed).or_else(|| {
            let new = Self {
                file: create()?,
                taken: RangeSet::new(),
                cached_bytes: 0,
                has_failed: false,
            };
            let new = Arc::new(Mutex::new(new));
            CURRENT.with(|it| it.replace(Arc::downgrade(&new)));
            Some(new)
        })
    }

    /// The first free places, of which there may be fewer in a row than are asked for.
    fn take(&mut self, bytes: u64) -> Option<Range<u64>> {
        let free = self.taken.gaps(&(0..u64::MAX)).next().filter(|_| has_room(&self.file))?;
        let place = free.start..free.end.min(free.start + bytes);
        self.taken.insert(place.clone());
        Some(place)
    }

    fn free(&mut self, place: Range<u64>) {
        // Where the file system has no holes, the places still serve the next view.
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        let _ = rustix::fs::fallocate(&self.file, flags, place.start, place.end - place.start);
        self.taken.remove(place);
    }

    fn limit_cache(&mut self, more_bytes: usize) {
        self.cached_bytes += more_bytes;
        if self.cached_bytes >= MOST_CACHED_BYTES {
            self.cached_bytes = 0;
            self.has_failed |= !write_back(&self.file);
        }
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
    fn views_that_share_a_file_see_only_their_own_bytes() {
        let mut views: [(Overflow, Vec<u8>); 5] = Default::default();
        for step in 1..2000u64 {
            let random = |bits: u32| (step.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> bits) as usize;
            let (overflow, model) = &mut views[random(50) % 5];
            if model.is_empty() || step % 13 == 0 {
                (*overflow, *model) = (Overflow::default(), vec![0; 40_000]);
            }
            let (start, len) = (random(30) % 30_000, 1 + random(15) % 9000);
            model[start..start + len].fill(step as u8 | 1);
            assert!(overflow.write(step, start as u64, &model[start..start + len]));
            for (overflow, model) in views.iter_mut().filter(|it| !it.1.is_empty()) {
                let mut bytes = vec![0; model.len()];
                overflow.read(0, &mut bytes).unwrap();
                assert!(bytes == *model, "at step {step}");
            }
        }
        assert!(lock(&SharedFile::of_thread().unwrap()).file.metadata().unwrap().len() <= 200_000);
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
