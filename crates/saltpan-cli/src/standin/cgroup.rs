//! The kernel's cap on a stand-in and its programs: a memory cgroup, v1 or v2.
//!
//! It lies under the caller's cgroup. A login session's cannot be divided under v2, so there it lies under
//! a scope of systemd's.

use std::fs::{self, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use saltpan_proto::{NodeId, PoolId};

use super::systemd;

const PREFIX: &str = "saltpan-";
const PROCESSES: &str = "cgroup.procs";
/// Only v2 has this file.
const CONTROLLERS: &str = "cgroup.subtree_control";
/// Under v2 only a cgroup with no processes passes a controller on. So those that belong under no cap are in
/// this one, beside the nodes'.
const UNCAPPED: &str = "saltpan-up";
const SCOPE_WITHIN: Duration = Duration::from_secs(25);
/// A process that has exited takes a moment to leave its cgroup.
const REMOVE_WITHIN: Duration = Duration::from_secs(5);

/// Caps a node's cgroup, making it unless the `last` one, where its programs may be, is still there.
pub fn cap(
    last: Option<&Path>,
    pool: PoolId,
    node: NodeId,
    memory_bytes: u64,
) -> io::Result<PathBuf> {
    let path = match last.filter(|last| last.exists() && step_beside(last).is_ok()) {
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
    match io::Write::write_all(&mut door(cgroup)?, b"0") {
        // Under v2 a move takes the right to write to the common ancestor of the two cgroups.
        Err(error) if error.kind() == ErrorKind::PermissionDenied && is_v2(cgroup) => {
            systemd::attach(cgroup)
        }
        moved => moved,
    }
}

/// Moves this process to where its children may use a cgroup's [`door`].
fn step_beside(cgroup: &Path) -> io::Result<()> {
    if !is_v2(cgroup) || rustix::process::geteuid().is_root() {
        return Ok(());
    }
    systemd::keep_login();
    enter(&uncapped(cgroup.parent().unwrap_or(cgroup))?)
}

/// Where the processes of `parent` go once it has capped children.
fn uncapped(parent: &Path) -> io::Result<PathBuf> {
    if !is_v2(parent) {
        return Ok(parent.into());
    }
    let path = parent.join(UNCAPPED);
    fs::create_dir_all(&path).map(|()| path)
}

/// Removes a cgroup that [`cap`] made. Programs that are still in it go on with no cap.
pub fn remove(cgroup: &Path) -> io::Result<()> {
    let started = Instant::now();
    while is_ours(cgroup) {
        match fs::remove_dir(cgroup) {
            Err(error)
                if error.kind() == ErrorKind::ResourceBusy && started.elapsed() < REMOVE_WITHIN =>
            {
                // systemd removes a scope with all that is in it once its last process has gone.
                let outside =
                    uncapped(cgroup.parent().unwrap_or(cgroup)).map(|it| it.join(PROCESSES));
                for pid in fs::read_to_string(cgroup.join(PROCESSES)).unwrap_or_default().lines() {
                    let _ = outside.as_ref().map(|outside| fs::write(outside, pid));
                }
                std::thread::sleep(Duration::from_millis(10));
            }
            Err(error) if cgroup.exists() => return Err(error),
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

fn is_v2(cgroup: &Path) -> bool {
    cgroup.join(CONTROLLERS).exists()
}

/// A cgroup that this process is in or under, ready to have capped children.
fn parent() -> io::Result<PathBuf> {
    let mut own = own_cgroup()?;
    // When a program on one stand-in starts another, the two must not share a cap.
    if is_ours(&own) {
        own.pop();
    }
    let pass_on_memory = |cgroup: &Path| fs::write(cgroup.join(CONTROLLERS), "+memory");
    if !is_v2(&own) || pass_on_memory(&own).is_ok() {
        return Ok(own);
    }
    if systemd::is_of_login(&own) {
        own = enter_new_scope()?;
    } else if fs::read_to_string(own.join(PROCESSES))?.trim() != std::process::id().to_string() {
        return Err(io::Error::other(
            "this one is shared; run `saltpan up` from a login session, or alone in a delegated cgroup",
        ));
    }
    enter(&uncapped(&own)?)?;
    pass_on_memory(&own).map(|()| own)
}

fn enter_new_scope() -> io::Result<PathBuf> {
    let name = format!("saltpan_stand_ins_{:08x}.scope", rand::random::<u32>());
    systemd::keep_login();
    systemd::start_scope(&name)?;
    let started = Instant::now();
    while started.elapsed() < SCOPE_WITHIN {
        match own_cgroup()? {
            own if own.ends_with(&name) => return Ok(own),
            _ => std::thread::sleep(Duration::from_millis(5)),
        }
    }
    Err(io::Error::other(format!("systemd did not start {name}")))
}

fn own_cgroup() -> io::Result<PathBuf> {
    let (groups, mounts) =
        (fs::read_to_string("/proc/self/cgroup")?, fs::read_to_string("/proc/self/mountinfo")?);
    locate(&groups, &mounts).ok_or_else(|| io::Error::other("no memory controller is mounted"))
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
