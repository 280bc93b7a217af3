//! A real directory, read and written past the kernel's page cache.

use std::fs;
use std::io::{self, IoSlice};
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use rustix::fs::{Advice, AtFlags, Dir, FallocateFlags, Mode, OFlags};
use rustix::io::{Errno, retry_on_intr};
use saltpan_runtime::{Buffer, Counter, Disk, File, Metrics};
use tokio::sync::Semaphore;

const PAGE_BYTES: usize = saltpan_proto::PAGE_BYTES as usize;
/// Larger transfers queue here and not in the device, where small ones would be stuck behind them.
const MAX_SMALL_BYTES: usize = 256 << 10;
const BULK_READS_AT_ONCE: usize = 4;
const BULK_WRITES_AT_ONCE: usize = 2;
const OTHER_CALLS_AT_ONCE: usize = 32;
/// A bulk transfer reaches the device in pieces of about this size.
const PIECE_BYTES: usize = 2 << 20;
/// The kernel takes no more than 1,024.
const MAX_SLICES: usize = 512;

/// A directory on a real file system. Calls must come from a tokio runtime, whose blocking threads
/// carry them out.
pub struct DirectDisk(Arc<Device>);

struct Device {
    directory: OwnedFd,
    bulk_reads: Arc<Semaphore>,
    bulk_writes: Arc<Semaphore>,
    other_calls: Arc<Semaphore>,
    read_bytes: Counter,
    written_bytes: Counter,
}

impl DirectDisk {
    /// Opens the directory at `path`, making it if need be. Only its owner may read what it creates.
    /// Where the file system has no direct I/O, the page cache is dropped behind every call.
    pub fn open(path: &Path, metrics: Metrics) -> io::Result<Arc<dyn Disk>> {
        Ok(Arc::new(Self(Device::open(path, &metrics)?)))
    }

    async fn call<T: Send + 'static>(
        &self,
        call: impl FnOnce(&OwnedFd) -> rustix::io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let device = self.0.clone();
        in_turn(&self.0.other_calls, move || call(&device.directory)).await
    }
}

impl Device {
    fn open(path: &Path, metrics: &Metrics) -> io::Result<Arc<Self>> {
        create_durably(path)?;
        Ok(Arc::new(Self {
            directory: rustix::fs::open(path, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?,
            bulk_reads: Arc::new(Semaphore::new(BULK_READS_AT_ONCE)),
            bulk_writes: Arc::new(Semaphore::new(BULK_WRITES_AT_ONCE)),
            other_calls: Arc::new(Semaphore::new(OTHER_CALLS_AT_ONCE)),
            read_bytes: metrics.counter("flash_read_bytes"),
            written_bytes: metrics.counter("flash_written_bytes"),
        }))
    }
}

/// A synced file is only as durable as the names of the directories above it.
fn create_durably(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    fs::DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
    for parent in path.ancestors().skip(1).take(missing) {
        fs::File::open(parent)?.sync_all()?;
    }
    Ok(())
}

async fn in_turn<T: Send + 'static>(
    queue: &Arc<Semaphore>,
    call: impl FnOnce() -> rustix::io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let turn = queue.clone().acquire_owned().await.map_err(io::Error::other)?;
    let result = tokio::task::spawn_blocking(move || {
        let _turn = turn;
        call()
    });
    Ok(result.await??)
}

#[async_trait]
impl Disk for DirectDisk {
    async fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let (name, device) = (name.to_owned(), self.0.clone());
        let flags = OFlags::RDWR | OFlags::CREATE | OFlags::CLOEXEC | OFlags::NOFOLLOW;
        let open = move |directory: &OwnedFd| {
            let fd = rustix::fs::openat(directory, name, flags, Mode::RUSR | Mode::WUSR)?;
            let is_direct = rustix::fs::fcntl_setfl(&fd, OFlags::DIRECT).is_ok();
            Ok(Descriptor::new(fd, is_direct, device))
        };
        Ok(Arc::new(DirectFile(Arc::new(self.call(open).await?))))
    }

    async fn list(&self) -> io::Result<Vec<String>> {
        self.call(|directory| {
            let mut names = Vec::new();
            for entry in Dir::read_from(directory)? {
                let entry = entry?;
                let is_file = !entry.file_type().is_dir();
                names
                    .extend(entry.file_name().to_str().ok().filter(|_| is_file).map(str::to_owned));
            }
            names.sort();
            Ok(names)
        })
        .await
    }

    async fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let (from, to) = (from.to_owned(), to.to_owned());
        self.call(|directory| rustix::fs::renameat(directory, from, directory, to)).await
    }

    async fn remove(&self, name: &str) -> io::Result<()> {
        let name = name.to_owned();
        self.call(|directory| rustix::fs::unlinkat(directory, name, AtFlags::empty())).await
    }

    async fn sync(&self) -> io::Result<()> {
        self.call(|directory| rustix::fs::fsync(directory)).await
    }

    async fn free_bytes(&self) -> io::Result<u64> {
        let space = self.call(|directory| rustix::fs::fstatvfs(directory)).await?;
        // A file system that gives no size at all is full only when it says ENOSPC.
        Ok(if space.f_blocks == 0 {
            u64::MAX
        } else {
            space.f_bavail.saturating_mul(space.f_frsize)
        })
    }
}

struct DirectFile(Arc<Descriptor>);

impl DirectFile {
    async fn call<T: Send + 'static>(
        &self,
        queue: &Arc<Semaphore>,
        call: impl FnOnce(&Descriptor) -> rustix::io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let descriptor = self.0.clone();
        in_turn(queue, move || call(&descriptor)).await
    }
}

#[async_trait]
impl File for DirectFile {
    async fn read_at(&self, offset: u64, len: usize) -> io::Result<Bytes> {
        let device = &self.0.device;
        let queue = if len > MAX_SMALL_BYTES { &device.bulk_reads } else { &device.other_calls };
        self.call(queue, move |file| file.read(offset, len)).await
    }

    async fn write_at(&self, offset: u64, parts: Vec<Bytes>) -> io::Result<()> {
        let (device, len) = (&self.0.device, parts.iter().map(Bytes::len).sum::<usize>());
        let queue = if len > MAX_SMALL_BYTES { &device.bulk_writes } else { &device.other_calls };
        self.call(queue, move |file| file.write(offset, parts)).await
    }

    async fn sync(&self) -> io::Result<()> {
        self.call(&self.0.device.other_calls, |file| rustix::fs::fdatasync(&file.fd)).await
    }

    async fn size(&self) -> io::Result<u64> {
        self.call(&self.0.device.other_calls, Descriptor::size).await
    }

    async fn allocate(&self, bytes: Range<u64>) -> io::Result<()> {
        self.call(&self.0.device.other_calls, |file| file.allocate(bytes)).await
    }

    async fn punch(&self, bytes: Range<u64>) -> io::Result<()> {
        let hole = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        self.call(&self.0.device.other_calls, move |file| file.fallocate(hole, &bytes)).await
    }
}

/// One open file's blocking calls.
struct Descriptor {
    fd: OwnedFd,
    is_direct: bool,
    device: Arc<Device>,
}

impl Descriptor {
    fn new(fd: OwnedFd, is_direct: bool, device: Arc<Device>) -> Self {
        if !is_direct {
            // Pages that the kernel read ahead would not be dropped.
            let _ = rustix::fs::fadvise(&fd, 0, None, Advice::Random);
        }
        Self { fd, is_direct, device }
    }

    fn read(&self, offset: u64, len: usize) -> rustix::io::Result<Bytes> {
        let mut buffer = Buffer::new(len.next_multiple_of(PAGE_BYTES));
        let mut filled = 0;
        while filled < len {
            let piece = filled..buffer.len().min(filled + PIECE_BYTES);
            let at = offset + filled as u64;
            let count =
                retry_on_intr(|| rustix::io::pread(&self.fd, &mut buffer[piece.clone()], at))?;
            self.drop_cached(at, count);
            filled += count;
            if count == 0 || !count.is_multiple_of(PAGE_BYTES) {
                break;
            }
        }
        self.device.read_bytes.add(filled as u64);
        buffer.truncate(filled.min(len));
        Ok(buffer.freeze())
    }

    fn write(&self, mut offset: u64, parts: Vec<Bytes>) -> rustix::io::Result<()> {
        let (mut piece, mut piece_bytes) = (Vec::new(), 0);
        let mut slices = parts.into_iter().flat_map(aligned_slices).peekable();
        while let Some(slice) = slices.next() {
            piece_bytes += slice.len();
            piece.push(slice);
            let is_full = piece_bytes > PIECE_BYTES || piece.len() == MAX_SLICES;
            if is_full || slices.peek().is_none() {
                self.write_piece(offset, &std::mem::take(&mut piece))?;
                offset += std::mem::take(&mut piece_bytes) as u64;
            }
        }
        Ok(())
    }

    fn write_piece(&self, offset: u64, piece: &[Bytes]) -> rustix::io::Result<()> {
        let mut slices: Vec<_> = piece.iter().map(|slice| IoSlice::new(slice)).collect();
        let (mut rest, mut written) = (&mut slices[..], 0);
        while !rest.is_empty() {
            let count =
                retry_on_intr(|| rustix::io::pwritev(&self.fd, rest, offset + written as u64))?;
            if count == 0 {
                return Err(Errno::NOSPC);
            }
            IoSlice::advance_slices(&mut rest, count);
            written += count;
        }
        self.device.written_bytes.add(written as u64);
        if !self.is_direct {
            // Only clean pages can be dropped.
            rustix::fs::fdatasync(&self.fd)?;
        }
        self.drop_cached(offset, written);
        Ok(())
    }

    fn drop_cached(&self, offset: u64, len: usize) {
        if !self.is_direct && len > 0 {
            let len = NonZeroU64::new(len.next_multiple_of(PAGE_BYTES) as u64);
            let _ = rustix::fs::fadvise(&self.fd, offset, len, Advice::DontNeed);
        }
    }

    fn size(&self) -> rustix::io::Result<u64> {
        Ok(rustix::fs::fstat(&self.fd)?.st_size as u64)
    }

    fn allocate(&self, bytes: Range<u64>) -> rustix::io::Result<()> {
        match self.fallocate(FallocateFlags::empty(), &bytes) {
            Err(Errno::OPNOTSUPP) if self.size()? < bytes.end => {
                rustix::fs::ftruncate(&self.fd, bytes.end)
            }
            Err(Errno::OPNOTSUPP) => Ok(()),
            result => result,
        }
    }

    fn fallocate(&self, mode: FallocateFlags, bytes: &Range<u64>) -> rustix::io::Result<()> {
        if bytes.is_empty() {
            return Ok(());
        }
        retry_on_intr(|| {
            rustix::fs::fallocate(&self.fd, mode, bytes.start, bytes.end - bytes.start)
        })
    }
}

/// Cuts a part into whole, aligned pages, copying only what is not so already.
fn aligned_slices(mut part: Bytes) -> impl Iterator<Item = Bytes> {
    std::iter::from_fn(move || {
        let len = part.len().min(PIECE_BYTES / 2);
        if len >= PAGE_BYTES && part.as_ptr().addr().is_multiple_of(PAGE_BYTES) {
            return Some(part.split_to(len - len % PAGE_BYTES));
        }
        (len > 0).then(|| {
            let mut copy = Buffer::new(len.next_multiple_of(PAGE_BYTES));
            copy[..len].copy_from_slice(&part.split_to(len));
            copy[len..].fill(0);
            copy.freeze()
        })
    })
}

#[cfg(test)]
mod tests {
    use rustix::mm;

    use super::*;

    #[test]
    fn without_direct_io_the_bytes_are_the_same_and_none_stay_cached() {
        // Beside the test's binary, since /tmp may be memory, which is all cache.
        let binary = std::env::current_exe().unwrap();
        let directory = tempfile::tempdir_in(binary.parent().unwrap()).unwrap();
        let device = Device::open(directory.path(), &Metrics::default()).unwrap();
        let file =
            Descriptor::new(tempfile::tempfile_in(&directory).unwrap().into(), false, device);
        let bytes: Bytes = (0..5_000_000u32).map(|at| (at % 251) as u8).collect();
        file.write(0, vec![bytes.clone()]).unwrap();
        assert!(file.read(0, bytes.len()).unwrap() == bytes);
        assert_eq!(cached_pages(&file.fd, bytes.len()), 0);
    }

    fn cached_pages(fd: &OwnedFd, len: usize) -> usize {
        let mut residence = vec![0; len.div_ceil(PAGE_BYTES)];
        // SAFETY: the mapping is new, is never touched, and has as many pages as `residence` has bytes.
        unsafe {
            let start = mm::mmap(
                std::ptr::null_mut(),
                len,
                mm::ProtFlags::READ,
                mm::MapFlags::SHARED,
                fd,
                0,
            )
            .unwrap();
            assert_eq!(libc::mincore(start, len, residence.as_mut_ptr()), 0);
            mm::munmap(start, len).unwrap();
        }
        residence.iter().filter(|page| *page & 1 == 1).count()
    }
}
