//! Reads a memory cgroup of either version.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Component, Path};
use std::sync::Arc;
use std::time::Duration;

/// `memory.stat` is costly, so it is read only this often while the kernel has no need to reclaim.
const STAT_LIFETIME: Duration = Duration::from_millis(50);

pub(super) struct Cgroup {
    usage: File,
    stat: File,
    /// The lines of `memory.stat` that count what the kernel caches of files, children included: their
    /// pages, and under v2 their names and inodes.
    file_fields: &'static [&'static str],
    reclaim_from_bytes: u64,
    file_bytes: Option<(Duration, u64)>,
}

impl Cgroup {
    pub fn open(dir: &Path, memory_bytes: u64) -> io::Result<Self> {
        let (usage, file_fields): (_, &[_]) = if dir.join("memory.current").exists() {
            ("memory.current", &["active_file", "inactive_file", "slab_reclaimable"])
        } else {
            ("memory.usage_in_bytes", &["total_active_file", "total_inactive_file"])
        };
        let open = |name| {
            File::open(dir.join(name)).map_err(|error| {
                let advice = format!("{} is not a memory cgroup ({name}: {error})", dir.display());
                io::Error::new(error.kind(), advice)
            })
        };
        Ok(Self {
            usage: open(usage)?,
            stat: open("memory.stat")?,
            file_fields,
            reclaim_from_bytes: memory_bytes - memory_bytes / 16,
            file_bytes: None,
        })
    }

    /// What the kernel cannot drop, and its caches of files, which it can.
    pub fn measure(&mut self, now: Duration) -> io::Result<(u64, u64)> {
        let mut text = [0; 8192];
        let total: u64 = read(&self.usage, &mut text)?.trim().parse().map_err(io::Error::other)?;
        // Near the limit the total stands still while programs push files out.
        let known = self.file_bytes.filter(|&(read_at, _)| {
            total < self.reclaim_from_bytes && now < read_at + STAT_LIFETIME
        });
        let file_bytes = match known {
            Some((_, file_bytes)) => file_bytes,
            None => {
                let file_bytes = sum_fields(read(&self.stat, &mut text)?, self.file_fields);
                self.file_bytes = Some((now, file_bytes));
                file_bytes
            }
        };
        Ok((total.saturating_sub(file_bytes), file_bytes))
    }

    /// Likewise, but pages of files that have just come are not taken for others.
    pub fn measure_afresh(&mut self, now: Duration) -> io::Result<(u64, u64)> {
        self.file_bytes = None;
        self.measure(now)
    }
}

/// Whether a process is in the cgroup at `dir`, or below it.
pub(crate) fn contains_process(dir: &Path, pid: u32) -> bool {
    let listed = fs::read_to_string(format!("/proc/{pid}/cgroup")).unwrap_or_default();
    let paths = listed.lines().filter_map(|line| line.splitn(3, ':').nth(2)?.strip_prefix('/'));
    paths
        .flat_map(|path| Path::new(path).ancestors())
        .any(|path| !path.as_os_str().is_empty() && dir.ends_with(path))
}

/// Finds the memory limits that processes are under, and reads each limit once.
#[derive(Default)]
pub(super) struct Limits(BTreeMap<Arc<Path>, Option<u64>>);

impl Limits {
    /// The cgroups with a limit below `most_bytes` that a process is in. Any of them may be the first to
    /// fill: a job's steps each have the job's limit. Where `/proc` hides the process, what it has `said`
    /// counts, if the cgroup's own list confirms it.
    pub fn of(&mut self, pid: u32, said: Option<&String>, most_bytes: u64) -> Vec<Arc<Path>> {
        let shown = fs::read_to_string(format!("/proc/{pid}/cgroup")).ok();
        let mut found = Vec::new();
        for controller in ["", "memory"] {
            let root = Path::new("/sys/fs/cgroup").join(controller);
            let path = shown.as_ref().or(said).and_then(|listed| path_in(listed, controller));
            let path = path.filter(|path| shown.is_some() || lists_process(&root.join(path), pid));
            for level in path.into_iter().flat_map(Path::ancestors) {
                let dir: Arc<Path> = root.join(level).into();
                let limit = *self.0.entry(dir.clone()).or_insert_with(|| limit_bytes(&dir));
                // Version 1 writes no limit as nearly 2^63.
                found.extend(limit.is_some_and(|it| it < most_bytes.min(1 << 62)).then_some(dir));
            }
        }
        found
    }

    /// The limit of a cgroup that was found.
    pub fn bytes(&self, dir: &Path) -> Option<u64> {
        *self.0.get(dir)?
    }
}

/// Beyond `memory.high`, the kernel all but stops a program whose memory it cannot reclaim.
fn limit_bytes(dir: &Path) -> Option<u64> {
    let read = |file| fs::read_to_string(dir.join(file)).ok()?.trim().parse().ok();
    ["memory.max", "memory.high", "memory.limit_in_bytes"].into_iter().filter_map(read).min()
}

/// A controller's cgroup in the text of `/proc/PID/cgroup`, unless it lies outside the tree.
fn path_in<'a>(listed: &'a str, controller: &str) -> Option<&'a Path> {
    let mut lines = listed.lines().filter_map(|line| line.split_once(':')?.1.split_once(":/"));
    let path = Path::new(lines.find(|&(name, _)| name == controller)?.1);
    path.components().all(|it| matches!(it, Component::Normal(_))).then_some(path)
}

fn lists_process(dir: &Path, pid: u32) -> bool {
    let listed = fs::read_to_string(dir.join("cgroup.procs")).unwrap_or_default();
    listed.lines().any(|line| line.parse() == Ok(pid))
}

fn read<'a>(file: &File, text: &'a mut [u8]) -> io::Result<&'a str> {
    let len = file.read_at(text, 0)?;
    std::str::from_utf8(&text[..len]).map_err(io::Error::other)
}

fn sum_fields(stat: &str, names: &[&str]) -> u64 {
    let fields = stat.lines().filter_map(|line| line.split_once(' '));
    fields.filter(|(name, _)| names.contains(name)).filter_map(|(_, n)| n.parse::<u64>().ok()).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cached_names_count_as_files_do() {
        let dir = tempfile::tempdir().unwrap();
        let stat = "anon 500\nactive_file 10\ninactive_file 20\nslab_reclaimable 400\nslab 470\n";
        fs::write(dir.path().join("memory.current"), "1000\n").unwrap();
        fs::write(dir.path().join("memory.stat"), stat).unwrap();
        let mut cgroup = Cgroup::open(dir.path(), 2000).unwrap();
        assert_eq!(cgroup.measure(Duration::ZERO).unwrap(), (570, 430));
    }

    #[test]
    fn a_jobs_limit_is_the_lower_of_its_two() {
        let dir = tempfile::tempdir().unwrap();
        let cases = [
            ("max", "max", None),
            ("max", "5", Some(5)),
            ("9", "5", Some(5)),
            ("3", "max", Some(3)),
        ];
        for (max, high, limit) in cases {
            fs::write(dir.path().join("memory.max"), format!("{max}\n")).unwrap();
            fs::write(dir.path().join("memory.high"), format!("{high}\n")).unwrap();
            assert_eq!(limit_bytes(dir.path()), limit);
        }
    }
}
