//! Dividing a disk among the stand-ins on it.
//!
//! Users' shares and the reserves are parts of what the nodes offer together. If each offered the whole
//! disk, it would fill before any of them applied.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use saltpan_node::Config;
use saltpan_proto::Size;

/// The rest is for the logs, and for what each store sets aside ahead of need.
const SHARDS_PERCENT: u64 = 80;

/// Gives each node an equal `flash_share` of what its file system has free, or the nodes have taken.
/// One that has several drives, or whose folder cannot be examined, gets none.
pub fn divide(nodes: &mut [Config]) {
    let mut by_device = BTreeMap::<u64, (u64, Vec<&mut Config>)>::new();
    for node in nodes {
        node.flash_share = None;
        let [dir] = node.dir.all() else { continue };
        let Some((device, free_bytes)) = file_system_of(dir) else { continue };
        let (bytes, sharers) = by_device.entry(device).or_insert((free_bytes, Vec::new()));
        *bytes += allocated_bytes(dir, device);
        sharers.push(node);
    }
    for (bytes, sharers) in by_device.into_values() {
        let count = sharers.iter().filter(|node| node.runs_programs()).count().max(1);
        let share = Size((bytes / 100 * SHARDS_PERCENT / count as u64).next_multiple_of(1 << 20));
        sharers.into_iter().for_each(|node| node.flash_share = Some(share));
    }
}

/// The device and the free bytes of the file system on which a folder is, or will be made.
fn file_system_of(dir: &Path) -> Option<(u64, u64)> {
    let dir = dir.ancestors().find(|it| it.exists())?;
    let stat = rustix::fs::statvfs(dir).ok().filter(|it| it.f_blocks > 0)?;
    Some((fs::metadata(dir).ok()?.dev(), stat.f_bavail * stat.f_frsize))
}

fn allocated_bytes(dir: &Path, device: u64) -> u64 {
    let of_entry = |entry: fs::DirEntry| {
        let about = entry.metadata().ok().filter(|it| it.dev() == device)?;
        Some(if about.is_dir() {
            allocated_bytes(&entry.path(), device)
        } else {
            about.blocks() * 512
        })
    };
    fs::read_dir(dir).into_iter().flatten().flatten().filter_map(of_entry).sum()
}
