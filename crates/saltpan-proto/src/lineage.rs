//! A process and its ancestors, by which a node tells the children of a job's ranks from other programs.

use std::ops::Range;

use crate::ids::mix;

/// A launcher gives all processes of an attempt one of these as their soft limit on file locks. No process has
/// such a limit by chance, and no program that looks at one finds it tight.
pub const ATTEMPT_NUMBERS: Range<u64> = 1 << 61..1 << 62;

/// No more generations are looked at.
pub const MOST_GENERATIONS: usize = 64;

/// One process, as `/proc` shows it.
#[derive(Clone, Copy)]
pub struct Process {
    /// In the pid namespace of that `/proc`.
    pub pid: u32,
    /// Of its pid and its start time, so no later process has the same.
    pub digest: u64,
    parent: u32,
}

impl Process {
    /// From the text of its `stat` file.
    fn parse(stat: &[u8]) -> Option<Self> {
        let stat = String::from_utf8_lossy(stat);
        let pid: u32 = stat.split(' ').next()?.parse().ok()?;
        // The command before these may have any characters.
        let mut fields = stat.rsplit_once(')')?.1.split_whitespace();
        let (parent, start_ticks) = (fields.nth(1)?.parse().ok()?, fields.nth(17)?.parse().ok()?);
        Some(Self { pid, digest: mix(mix(0, pid.into()), start_ticks), parent })
    }
}

/// The process that has this name in `/proc`, its parent, and so on, as far as they can be `read`.
pub fn lineage(name: &str, read: impl Fn(String) -> Option<Vec<u8>>) -> Vec<Process> {
    let find = |name: &str| Process::parse(&read(format!("/proc/{name}/stat"))?);
    let parent = |it: &Process| (it.parent > 0).then(|| find(&it.parent.to_string())).flatten();
    std::iter::successors(find(name), parent).take(MOST_GENERATIONS).collect()
}

/// The number of a process's attempt, from the text of its `limits` file.
pub fn attempt_number(limits: &str) -> Option<u64> {
    let values = limits.lines().find_map(|it| it.strip_prefix("Max file locks"))?;
    values.split_whitespace().next()?.parse().ok().filter(|it| ATTEMPT_NUMBERS.contains(it))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lineage_ends_where_proc_shows_no_more() {
        let stat = |pid, parent, start| {
            format!("{pid} (a) b) S {parent} {}{start} 0 0", "0 ".repeat(17)).into_bytes()
        };
        let read = |start| {
            move |path: String| match &*path {
                "/proc/self/stat" => Some(stat(9, 7, start)),
                "/proc/7/stat" => Some(stat(7, 3, 100)),
                _ => None,
            }
        };
        let (first, later) = (lineage("self", read(200)), lineage("self", read(201)));
        assert_eq!(Vec::from_iter(first.iter().map(|it| it.pid)), [9, 7]);
        assert!(first[0].digest != later[0].digest && first[1].digest == later[1].digest);
    }
}
