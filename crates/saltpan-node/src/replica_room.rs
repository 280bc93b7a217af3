//! The part of the first drive that is for the node's replica of the directory, and not for shards.
//!
//! A replica whose log cannot grow stops voting, and all logs grow alike. So shards leave this room free,
//! and the node offers the pool no larger a directory than fits in it.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use saltpan_runtime::Counter;

/// In the first directory of a node that has had several drives: that one's size, and the most of all together.
pub(crate) const FILE: &str = "drive-sizes";
/// Each of the log's two files sets aside three times a snapshot, which is at most a third of what the
/// directory is reckoned to take in memory.
const FLASH_PER_DIRECTORY_BYTE: u64 = 2;
/// The store leaves more than this free on every drive, and the log may have it too.
const ALWAYS_FREE_BYTES: u64 = 16 << 20;
const MEASURE_EVERY: Duration = Duration::from_secs(1);

/// What decides the size of the room.
#[derive(Clone, Copy)]
pub(crate) struct ReplicaRoom {
    /// The largest directory that the node has the memory for.
    pub directory_bytes: u64,
    /// The most that shards may take, on all drives together.
    pub shard_bytes: u64,
    /// The size of the first drive's file system, or 0 if it gives none.
    pub first_drive_bytes: u64,
}

impl ReplicaRoom {
    /// The room, on drives that have `total_bytes` for the node. It gets what shards may not take, and at
    /// least a twentieth. Another twentieth is for the file systems themselves.
    fn bytes(self, total_bytes: u64) -> u64 {
        let unclaimed_bytes = (total_bytes / 20 * 19).saturating_sub(self.shard_bytes);
        (self.directory_bytes.saturating_mul(FLASH_PER_DIRECTORY_BYTE))
            .min(self.first_drive_bytes / 10 * 8)
            .min(unclaimed_bytes.max(total_bytes / 20))
    }

    /// The largest directory that the node can keep on drives of this size. It does not depend on how
    /// full they are, or one node that restarts on a full disk would stop the whole pool's writes.
    pub fn largest_directory_bytes(self, size_bytes: u64) -> u64 {
        if self.first_drive_bytes == 0 {
            return self.directory_bytes;
        }
        let flash_bytes = self.bytes(size_bytes) + ALWAYS_FREE_BYTES;
        self.directory_bytes.min(flash_bytes / FLASH_PER_DIRECTORY_BYTE)
    }

    /// Sets `reserved` to what the files in `replica` have yet to take of the room. The result keeps it so.
    /// `available_bytes` is what is free or has shards. It is less than the size of drives that are shared.
    pub fn reserve(
        self,
        available_bytes: u64,
        replica: PathBuf,
        reserved: Counter,
    ) -> impl Future<Output = ()> {
        let room_bytes = self.bytes(available_bytes + allocated_bytes(&replica));
        let update = move || reserved.set(room_bytes.saturating_sub(allocated_bytes(&replica)));
        update();
        async move {
            loop {
                tokio::time::sleep(MEASURE_EVERY).await;
                let _ = tokio::task::spawn_blocking(update.clone()).await;
            }
        }
    }
}

/// How much smaller the node's drives are than they have ever been beside this first one. The room is
/// reckoned as if they were all there, or one node's failed drive would stop the whole pool's writes.
pub(crate) fn missing_bytes(first: &Path, first_drive_bytes: u64, size_bytes: u64) -> u64 {
    let read = || {
        let text = fs::read_to_string(first.join(FILE)).ok()?;
        let (first, all) = text.trim().split_once(' ')?;
        // Some file systems change their size a little as they fill.
        let is_same =
            first.parse::<u64>().ok()?.abs_diff(first_drive_bytes) <= first_drive_bytes / 8;
        all.parse::<u64>().ok().filter(|_| is_same)
    };
    let most_bytes = read().unwrap_or(first_drive_bytes);
    if size_bytes > most_bytes {
        let saved = File::create(first.join(FILE)).and_then(|mut file| {
            file.write_all(format!("{first_drive_bytes} {size_bytes}\n").as_bytes())?;
            file.sync_all()
        });
        saved.unwrap_or_else(|error| tracing::warn!(%error, "cannot record the drives' sizes"));
    }
    most_bytes.saturating_sub(size_bytes)
}

pub(crate) fn allocated_bytes(folder: &Path) -> u64 {
    let files = fs::read_dir(folder).into_iter().flatten().flatten();
    files.filter_map(|file| file.metadata().ok()).map(|about| about.blocks() * 512).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    const GIB: u64 = 1 << 30;

    /// The room and the largest directory, in GiB, of a node with 128 GiB for the directory.
    fn with_drives(first_gib: u64, all_gib: u64, shard_gib: u64) -> [u64; 2] {
        let room = ReplicaRoom {
            directory_bytes: 128 * GIB,
            shard_bytes: shard_gib * GIB,
            first_drive_bytes: first_gib * GIB,
        };
        [room.bytes(all_gib * GIB), room.largest_directory_bytes(all_gib * GIB)].map(|it| it / GIB)
    }

    #[test]
    fn the_directory_is_bounded_by_memory_by_the_first_drive_and_by_what_shards_leave() {
        assert_eq!(with_drives(8000, 8000, 7200), [256, 128]);
        assert_eq!(with_drives(50, 8000, 7200), [40, 20]);
        assert_eq!(with_drives(1000, 1000, 900), [50, 25]);
        assert_eq!(with_drives(1000, 1000, 5000), [50, 25]);
        assert_eq!(with_drives(1000, 1000, 0), [256, 128]);
        assert_eq!(with_drives(0, 0, 100), [0, 128]);
    }
}
