//! Notices when other files take the room that the node offers for shards.

use std::collections::BTreeMap;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::Duration;

use saltpan_flash::ShardStore;
use saltpan_runtime::{Counter, Metrics};

use crate::flash_dir::SHARDS;
use crate::replica_room::allocated_bytes;

const MEASURE_EVERY: Duration = Duration::from_secs(1);
/// A node is crowded out once its real room is under a twentieth of its capacity, within these bounds.
const LOW_ROOM_BYTES: (u64, u64) = (64 << 20, 1 << 30);

/// Keeps `flash_missing_bytes` and `flash_crowded_out` up to date. `reserved` is what shards must leave free.
pub fn watch(
    dirs: Vec<PathBuf>,
    store: ShardStore,
    reserved: Counter,
    metrics: &Metrics,
) -> io::Result<()> {
    let [missing, crowded] =
        ["flash_missing_bytes", "flash_crowded_out"].map(|it| metrics.counter(it));
    let watch = move || {
        loop {
            let (promised_bytes, used_bytes) = (store.free_bytes(), store.used_bytes());
            let mut room_bytes = free_bytes(&dirs).saturating_sub(reserved.get());
            if room_bytes < promised_bytes {
                // The store's files have room of their own, from deleted shards and for those to come.
                let slabs_bytes: u64 =
                    dirs.iter().map(|it| allocated_bytes(&it.join(SHARDS))).sum();
                room_bytes += slabs_bytes.saturating_sub(used_bytes);
            }
            missing.set(promised_bytes.saturating_sub(room_bytes));
            crowded.set(is_crowded_out(store.capacity_bytes(), missing.get(), room_bytes).into());
            std::thread::sleep(MEASURE_EVERY);
        }
    };
    std::thread::Builder::new().name("crowding".into()).spawn(watch).map(drop)
}

/// A file system that gives no size, or no answer, is not known to be full.
fn free_bytes(dirs: &[PathBuf]) -> u64 {
    let of = |dir: &PathBuf| {
        let stat = rustix::fs::statvfs(dir).ok().filter(|it| it.f_blocks > 0)?;
        Some((dir.metadata().ok()?.dev(), stat.f_bavail.saturating_mul(stat.f_frsize)))
    };
    let by_device = BTreeMap::from_iter(dirs.iter().filter_map(of));
    by_device.into_values().reduce(u64::saturating_add).unwrap_or(u64::MAX)
}

fn is_crowded_out(capacity_bytes: u64, missing_bytes: u64, room_bytes: u64) -> bool {
    missing_bytes > capacity_bytes / 10
        && room_bytes < (capacity_bytes / 20).clamp(LOW_ROOM_BYTES.0, LOW_ROOM_BYTES.1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_drive_that_other_files_have_nearly_filled_is_crowded_out() {
        let is = |missing_mib: u64, room_mib: u64| {
            is_crowded_out(1 << 40, missing_mib << 20, room_mib << 20)
        };
        assert!(is(500_000, 20));
        assert!(!is(500_000, 5000), "writes still fit");
        assert!(!is(1000, 20), "the pool has filled it");
    }
}
