//! A simulated disk that is as unkind as the [`Disk`] contract allows.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use rustix::io::Errno;
use saltpan_proto::PAGE_BYTES;
use tokio::sync::oneshot;

use super::medium::{Change, Contents, Inode, InodeId, Medium, Relink};
use super::{DiskImage, FakeHost, SeededRng, World};
use crate::{Buffer, Disk, File, Tampering};

/// How often a call that hangs looks again.
const RECHECK_HUNG: Duration = Duration::from_millis(100);

/// One node's flash, which outlives its hosts. Clones share it.
#[derive(Clone)]
pub struct FakeDisk {
    world: World,
    rng: SeededRng,
    state: Arc<Mutex<State>>,
}

struct State {
    medium: Medium,
    latency_ms: Range<u64>,
    capacity_bytes: u64,
    full: bool,
    hung: bool,
    failing_syncs: bool,
    failing_reads_percent: u64,
    garbled_reads_percent: u64,
    largest_read_bytes: usize,
}

impl FakeDisk {
    /// An empty disk of 1 TiB whose calls take 0 to 2 ms.
    pub fn new(world: &World) -> Self {
        let state = State {
            medium: Medium::default(),
            latency_ms: 0..3,
            capacity_bytes: 1 << 40,
            full: false,
            hung: false,
            failing_syncs: false,
            failing_reads_percent: 0,
            garbled_reads_percent: 0,
            largest_read_bytes: 0,
        };
        Self { world: world.clone(), rng: world.rng(), state: Arc::new(Mutex::new(state)) }
    }

    /// The disk as `host` sees it. Once that is killed, its calls fail and change nothing.
    pub fn mount(&self, host: &FakeHost) -> Arc<dyn Disk> {
        Arc::new(Mount { disk: self.clone(), host: host.clone() })
    }

    /// Loses some, all or none of what is not synced, page by page and name by name. Kill the host first.
    pub fn cut_power(&self) {
        self.state.lock().medium.cut_power(&self.rng);
    }

    /// Copies every file.
    pub fn copy(&self) -> DiskImage {
        self.state.lock().medium.image()
    }

    /// Puts a copy back in place of every file. Kill the host first.
    pub fn roll_back(&self, image: &DiskImage) {
        self.state.lock().medium.restore(image.clone());
    }

    /// Removes every file. Kill the host first.
    pub fn wipe(&self) {
        self.roll_back(&DiskImage::default());
    }

    /// Each file's name and length.
    pub fn files(&self) -> Vec<(String, u64)> {
        let medium = &self.state.lock().medium;
        medium
            .names
            .iter()
            .map(|(name, inode)| (name.clone(), medium.inodes[inode].visible.size))
            .collect()
    }

    /// Flips one bit in a written page of a file that is `chosen`. Returns the file and the offset.
    pub fn flip_bit(&self, chosen: impl Fn(&str) -> bool) -> Option<(String, u64)> {
        let (name, page) = {
            let medium = &self.state.lock().medium;
            let files = medium.names.iter().filter(|(name, _)| chosen(name));
            let pages: Vec<_> = files
                .flat_map(|(name, inode)| {
                    medium.inodes[inode].visible.pages.keys().map(move |&page| (name, page))
                })
                .collect();
            self.rng.pick(&pages).map(|&(name, page)| (name.clone(), page))?
        };
        // Headers sit at the start of a page, and would otherwise seldom be hit.
        let offset = page + self.rng.within(0..if self.rng.percent(50) { 128 } else { PAGE_BYTES });
        self.flip_bit_at(&name, offset);
        Some((name, offset))
    }

    /// Flips one bit of the byte at `offset`.
    pub fn flip_bit_at(&self, name: &str, offset: u64) {
        let bit = self.rng.index(8) as u8;
        self.damage(name, |contents| contents.flip_bit(offset, bit));
    }

    /// Shortens a file behind its user's back.
    pub fn truncate(&self, name: &str, size: u64) {
        self.damage(name, |contents| contents.truncate(size));
    }

    /// Deletes a file behind its user's back.
    pub fn delete(&self, name: &str) {
        self.state.lock().medium.replace(name, None);
    }

    /// Moves a file's older self, or an empty file, over it behind its user's back.
    pub fn replace(&self, name: &str, older: &DiskImage) {
        let contents = older.0.get(name).cloned().unwrap_or_default();
        self.state.lock().medium.replace(name, Some(contents));
    }

    /// Copies a file's older self into it behind its user's back, as `cp` would.
    pub fn overwrite(&self, name: &str, older: &DiskImage) {
        self.damage(name, |contents| *contents = older.0.get(name).cloned().unwrap_or_default());
        let medium = &mut self.state.lock().medium;
        if let Some(&inode) = medium.names.get(name) {
            medium.inode(inode).overwrites += 1;
        }
    }

    /// Sets how many reads give EIO, and how many of the others give a wrong bit. The flash itself
    /// is unharmed.
    pub fn set_bad_reads(&self, failing_percent: u64, garbled_percent: u64) {
        let mut state = self.state.lock();
        state.failing_reads_percent = failing_percent;
        state.garbled_reads_percent = garbled_percent;
    }

    /// Sets how long each call takes.
    pub fn set_latency_ms(&self, latency_ms: Range<u64>) {
        self.state.lock().latency_ms = latency_ms;
    }

    /// While it hangs, no call ends.
    pub fn set_hung(&self, hung: bool) {
        self.state.lock().hung = hung;
    }

    /// Sets the size of the file system.
    pub fn set_capacity_bytes(&self, capacity_bytes: u64) {
        self.state.lock().capacity_bytes = capacity_bytes;
    }

    /// While full, whatever needs more flash fails with ENOSPC. Overwriting still works.
    pub fn set_full(&self, full: bool) {
        self.state.lock().full = full;
    }

    /// While they fail, a sync gives EIO, and some of what it covered stays readable but never
    /// becomes durable, whatever later syncs say.
    pub fn set_failing_syncs(&self, failing: bool) {
        self.state.lock().failing_syncs = failing;
    }

    /// What `du` would say.
    pub fn used_bytes(&self) -> u64 {
        self.state.lock().medium.used_bytes()
    }

    /// The most that one read has asked for.
    pub fn largest_read_bytes(&self) -> usize {
        self.state.lock().largest_read_bytes
    }

    fn damage(&self, name: &str, damage: impl Fn(&mut Contents)) {
        let medium = &mut self.state.lock().medium;
        if let Some(&inode) = medium.names.get(name) {
            let inode = medium.inode(inode);
            let size = inode.visible.size;
            damage(&mut inode.visible);
            damage(&mut inode.durable);
            inode.truncations += u64::from(inode.visible.size < size);
        }
    }
}

impl State {
    fn free_bytes(&self) -> u64 {
        if self.full { 0 } else { self.capacity_bytes.saturating_sub(self.medium.used_bytes()) }
    }

    fn read(&mut self, inode: InodeId, at: u64, len: usize, rng: &SeededRng) -> io::Result<Bytes> {
        self.largest_read_bytes = self.largest_read_bytes.max(len);
        let happens = |percent| percent > 0 && rng.percent(percent);
        if happens(self.failing_reads_percent) {
            return Err(Errno::IO.into());
        }
        let read = self.medium.inode(inode).visible.read(at, len);
        if read.is_empty() || !happens(self.garbled_reads_percent) {
            return Ok(read);
        }
        let mut garbled = Buffer::new(read.len());
        garbled.copy_from_slice(&read);
        // Headers sit at the start, and would otherwise seldom be hit.
        let reach = if rng.percent(50) { read.len().min(512) } else { read.len() };
        garbled[rng.index(reach)] ^= 1 << rng.index(8);
        Ok(garbled.freeze())
    }

    fn check_room(&mut self, inode: InodeId, bytes: &Range<u64>) -> io::Result<()> {
        let allocated = &self.medium.inode(inode).visible.allocated;
        let needed: u64 = allocated.gaps(bytes).map(|gap| gap.end - gap.start).sum();
        if needed > 0 && needed > self.free_bytes() { Err(Errno::NOSPC.into()) } else { Ok(()) }
    }
}

#[derive(Clone)]
struct Mount {
    disk: FakeDisk,
    host: FakeHost,
}

impl Mount {
    /// Carries out `call` after the disk's latency, even if the caller has stopped waiting.
    async fn perform<T: Send + 'static>(
        &self,
        call: impl FnOnce(&mut State) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let Self { disk, host } = self.clone();
        let latency = disk.rng.millis(disk.state.lock().latency_ms.clone());
        let (done, result) = oneshot::channel();
        self.disk.world.spawn(async move {
            if !latency.is_zero() {
                tokio::time::sleep(latency).await;
            }
            while disk.state.lock().hung && !host.is_dead() {
                tokio::time::sleep(RECHECK_HUNG).await;
            }
            if !host.is_dead() {
                let _ = done.send(call(&mut disk.state.lock()));
            }
        });
        result.await.unwrap_or_else(|_| Err(io::Error::other("the host was killed")))
    }

    /// Syncs one file, or else the list of files.
    async fn settle(&self, inode: Option<InodeId>) -> io::Result<()> {
        let (tick, rng) = (self.disk.state.lock().medium.tick, self.disk.rng.clone());
        self.perform(move |state| {
            match (inode, state.failing_syncs) {
                (Some(inode), false) => state.medium.inode(inode).settle(tick, 100, &rng),
                (Some(inode), true) => state.medium.inode(inode).settle(tick, 50, &rng),
                (None, false) => state.medium.settle_names(tick, 100, &rng),
                (None, true) => {}
            }
            if state.failing_syncs { Err(Errno::IO.into()) } else { Ok(()) }
        })
        .await
    }
}

#[async_trait]
impl Disk for Mount {
    async fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let name = name.to_owned();
        let mount = self.clone();
        let open = move |state: &mut State| {
            let inode = state.medium.open(name.clone());
            let &mut Inode { truncations, overwrites, .. } = state.medium.inode(inode);
            Ok(FakeFile { mount, name, inode, truncations, overwrites: overwrites.into() })
        };
        Ok(Arc::new(self.perform(open).await?))
    }

    async fn list(&self) -> io::Result<Vec<String>> {
        self.perform(|state| Ok(state.medium.names.keys().cloned().collect())).await
    }

    async fn remove(&self, name: &str) -> io::Result<()> {
        let name = name.to_owned();
        self.perform(move |state| {
            state.medium.names.get(&name).ok_or(Errno::NOENT)?;
            state.medium.relink(Relink(name, None));
            Ok(())
        })
        .await
    }

    async fn sync(&self) -> io::Result<()> {
        self.settle(None).await
    }

    async fn free_bytes(&self) -> io::Result<u64> {
        self.perform(|state| Ok(state.free_bytes())).await
    }
}

struct FakeFile {
    mount: Mount,
    name: String,
    inode: InodeId,
    /// The inode's counts, as this handle knows them.
    truncations: u64,
    overwrites: AtomicU64,
}

impl FakeFile {
    fn loss(&self) -> Option<Tampering> {
        let medium = &mut self.mount.disk.state.lock().medium;
        if medium.names.get(&self.name) != Some(&self.inode) {
            return Some(Tampering::Unlinked);
        }
        (medium.inode(self.inode).truncations != self.truncations).then_some(Tampering::Truncated)
    }

    /// Runs a write or a sync, which fails if the file is lost before or after it.
    async fn change(&self, change: impl Future<Output = io::Result<()>>) -> io::Result<()> {
        let check = || self.loss().map_or(Ok(()), |_| Err(io::Error::from(Errno::STALE)));
        check()?;
        change.await?;
        check()
    }
}

fn assert_aligned(offset: u64) {
    assert!(offset.is_multiple_of(PAGE_BYTES), "offset {offset} is not on a page boundary");
}

#[async_trait]
impl File for FakeFile {
    async fn read_at(&self, offset: u64, len: usize) -> io::Result<Bytes> {
        assert_aligned(offset);
        let (inode, rng) = (self.inode, self.mount.disk.rng.clone());
        self.mount.perform(move |state| state.read(inode, offset, len, &rng)).await
    }

    async fn write_at(&self, offset: u64, parts: Vec<Bytes>) -> io::Result<()> {
        assert_aligned(offset);
        let (inode, page_bytes) = (self.inode, PAGE_BYTES as usize);
        let mut padded = Vec::new();
        for part in parts {
            padded.extend_from_slice(&part);
            padded.resize(padded.len().next_multiple_of(page_bytes), 0);
        }
        let padded = Bytes::from(padded);
        let write = move |state: &mut State| {
            state.check_room(inode, &(offset..offset + padded.len() as u64))?;
            for at in (0..padded.len()).step_by(page_bytes) {
                let page = padded.slice(at..at + page_bytes);
                state.medium.change(inode, Change::Page(offset + at as u64, page));
            }
            Ok(())
        };
        self.change(self.mount.perform(write)).await
    }

    async fn sync(&self) -> io::Result<()> {
        self.change(self.mount.settle(Some(self.inode))).await
    }

    /// It takes no time, as the kernel has an open file's inode in memory.
    async fn tampering(&self) -> io::Result<Option<Tampering>> {
        let overwrites = self.mount.disk.state.lock().medium.inode(self.inode).overwrites;
        let is_modified = self.overwrites.swap(overwrites, Ordering::Relaxed) != overwrites;
        Ok(self.loss().or(is_modified.then_some(Tampering::Modified)))
    }

    async fn size(&self) -> io::Result<u64> {
        let inode = self.inode;
        self.mount.perform(move |state| Ok(state.medium.inode(inode).visible.size)).await
    }

    async fn allocate(&self, bytes: Range<u64>) -> io::Result<()> {
        assert_aligned(bytes.start);
        let inode = self.inode;
        let allocate = move |state: &mut State| {
            state.check_room(inode, &bytes)?;
            state.medium.change(inode, Change::Allocate(bytes));
            Ok(())
        };
        self.change(self.mount.perform(allocate)).await
    }

    async fn punch(&self, bytes: Range<u64>) -> io::Result<()> {
        assert_aligned(bytes.start);
        let inode = self.inode;
        let punch = move |state: &mut State| {
            state.medium.change(inode, Change::Punch(bytes));
            Ok(())
        };
        self.change(self.mount.perform(punch)).await
    }
}
