//! The kernel's cap on a stand-in and its programs: a memory cgroup, v1 or v2, under the caller's.

use std::fs::{self, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use saltpan_proto::{NodeId, PoolId};

const PREFIX: &str = "saltpan-";
const PROCESSES: &str = "cgroup.procs";
/// A process that has exited takes a moment to leave its cgroup.
const REMOVE_WITHIN: Duration = Duration::from_secs(5);

/// Caps a node's cgroup, making it unless the `last` one, where its programs may be, is still there.
pub fn cap(
    last: Option<&Path>,
    pool: PoolId,
    node: NodeId,
    memory_bytes: u64,
) -> io::Result<PathBuf> {
    let path = match last.filter(|last| last.exists()) {
        Some(last) => last.to_owned(),
        None => parent()?.join(format!("{PREFIX}{pool}-node-{node}")),
    };
    fs::create_dir_all(&path)?;
    let set = |file: &str, value: u64| fs::write(path.join(file), value.to_string());
    // Swap would be a way around the cap. Kernels without swap accounting have no file for it.
    let capped = if path.join("memory.max").exists() {
        let _ = set("memory.swap.max", 0);
        set("memory.max", memory_bytes)
    } else {
        let _ = set("memory.swappiness", 0);
        // Under v1 this lets other users move in their own processes, and only those.
        let _ = fs::set_permissions(path.join(PROCESSES), Permissions::from_mode(0o666));
        set("memory.limit_in_bytes", memory_bytes)
    };
    capped.inspect_err(|_| drop(fs::remove_dir(&path)))?;
    Ok(path)
}

/// Writing `0` to this file moves the writer into the cgroup.
///
/// The owner of a pool's directory chooses the path, which must not lead to the caller's files.
pub fn door(cgroup: &Path) -> io::Result<fs::File> {
    let mut options = fs::OpenOptions::new();
    options.write(true).custom_flags(libc::O_NOFOLLOW | libc::O_NONBLOCK);
    let file = options.open(cgroup.join(PROCESSES))?;
    match rustix::fs::fstatfs(&file)?.f_type {
        libc::CGROUP_SUPER_MAGIC | libc::CGROUP2_SUPER_MAGIC => Ok(file),
        _ => Err(io::Error::other(format!("{} is no cgroup", cgroup.display()))),
    }
}

pub fn enter(cgroup: &Path) -> io::Result<()> {
    io::Write::write_all(&mut door(cgroup)?, b"0")
}

/// Removes a cgroup that [`cap`] made. Programs that are still in it go back to its parent.
pub fn remove(cgroup: &Path) -> io::Result<()> {
    let started = Instant::now();
    while is_ours(cgroup) {
        match fs::remove_dir(cgroup) {
            Err(error)
                if error.kind() == ErrorKind::ResourceBusy && started.elapsed() < REMOVE_WITHIN =>
            {
                for pid in fs::read_to_string(cgroup.join(PROCESSES))?.lines() {
                    let _ = fs::write(cgroup.with_file_name(PROCESSES), pid);
                }
                std::thread::sleep(Duration::from_millis(10));
            }
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
            _ => break,
        }
    }
    Ok(())
}

/// How many processes the kernel has killed in a cgroup for want of memory.
pub fn oom_kills(cgroup: &Path) -> Option<u64> {
    let read = |file| fs::read_to_string(cgroup.join(file));
    let events = read("memory.events").or_else(|_| read("memory.oom_control")).ok()?;
    events.lines().find_map(|line| line.strip_prefix("oom_kill ")?.parse().ok())
}

fn is_ours(cgroup: &Path) -> bool {
    cgroup.file_name().is_some_and(|name| name.to_string_lossy().starts_with(PREFIX))
}

/// The caller's cgroup, ready to have capped children.
fn parent() -> io::Result<PathBuf> {
    let (groups, mounts) =
        (fs::read_to_string("/proc/self/cgroup")?, fs::read_to_string("/proc/self/mountinfo")?);
    let mut own = locate(&groups, &mounts)
        .ok_or_else(|| io::Error::other("no memory controller is mounted"))?;
    // When a program on one stand-in starts another, the two must not share a cap.
    if is_ours(&own) {
        own.pop();
    }
    let controllers = own.join("cgroup.subtree_control");
    if controllers.exists() && fs::write(&controllers, "+memory").is_err() {
        // Under v2 only a cgroup with no processes passes a controller on. If it was made for this
        // command alone, the command can step aside.
        if fs::read_to_string(own.join(PROCESSES))?.trim() != std::process::id().to_string() {
            return Err(io::Error::other(
                "this cgroup is shared; try `systemd-run --user --scope -p Delegate=yes saltpan up`",
            ));
        }
        let aside = own.join(format!("{PREFIX}up"));
        fs::create_dir_all(&aside)?;
        enter(&aside)?;
        fs::write(&controllers, "+memory")?;
    }
    Ok(own)
}

/// Finds a process's memory cgroup from its `cgroup` and `mountinfo` files.
fn locate(groups: &str, mounts: &str) -> Option<PathBuf> {
    let names_memory = |list: &str| list.split(',').any(|name| name == "memory");
    let groups = groups.lines().filter_map(|line| line.split_once(':')?.1.split_once(':'));
    let v1 = groups.clone().find(|(controllers, _)| names_memory(controllers));
    let (_, group) =
        v1.or_else(|| groups.clone().find(|(controllers, _)| controllers.is_empty()))?;
    mounts.lines().find_map(|line| {
        let (mount, source) = line.split_once(" - ")?;
        let wanted = match source.split(' ').collect::<Vec<_>>()[..] {
            ["cgroup", _, options] => names_memory(options),
            ["cgroup2", ..] => v1.is_none(),
            _ => false,
        };
        let [_, _, _, root, point, ..] = mount.split(' ').collect::<Vec<_>>()[..] else {
            return None;
        };
        let inside = Path::new(group).strip_prefix(root).ok().filter(|_| wanted)?;
        Some(Path::new(point).join(inside))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_the_memory_cgroup_under_v1_v2_and_in_a_container() {
        let v2 = "30 1 0:26 / /sys/fs/cgroup rw shared:4 - cgroup2 cgroup2 rw\n";
        let both = format!("{v2}31 1 0:27 /box /cg/memory rw - cgroup cgroup rw,memory\n");
        assert_eq!(locate("0::/user/a\n", v2), Some("/sys/fs/cgroup/user/a".into()));
        assert_eq!(locate("4:memory:/box/a\n0::/\n", &both), Some("/cg/memory/a".into()));
        assert_eq!(locate("4:memory:/a\n0::/\n", v2), None);
    }
}
