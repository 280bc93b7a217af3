//! Keeps programs' views within the memory limits of their jobs.
//!
//! The kernel charges a program's workspace and private copies to its cgroup, and kills it for them,
//! however much room the node has.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use super::cgroup::{Cgroup, Limits};
use super::gauge::{copies_bytes, unwritten_bytes};
use crate::programs::{Program, Programs};

/// A cgroup with a memory limit.
pub(super) struct Job {
    dir: Arc<Path>,
    pub limit_bytes: u64,
    /// What it uses, but for its programs' slots.
    pub held_bytes: u64,
    pub programs: Vec<Program>,
}

/// Measures the cgroups with limits that some programs are in, other than the node's own cap.
pub(super) fn measure(
    now: Duration,
    all: &Programs,
    programs: &[Program],
    node_bytes: u64,
) -> Vec<Job> {
    let (mut limits, mut by_pid) = (Limits::default(), BTreeMap::new());
    for Program { pid, cgroups, in_cgroup, .. } in programs {
        let most_bytes = if *in_cgroup { node_bytes } else { u64::MAX };
        by_pid.entry(*pid).or_insert_with(|| limits.of(*pid, cgroups.get(), most_bytes));
    }
    let job = |(dir, programs): (Arc<Path>, Vec<Program>)| {
        let limit_bytes = limits.bytes(&dir)?;
        let (used_bytes, _) = Cgroup::open(&dir, limit_bytes).ok()?.measure(now).ok()?;
        let slots = programs.iter().map(|it| it.workspace.resident_bytes() + copies_bytes(it));
        let held_bytes = used_bytes.saturating_sub(slots.sum());
        Some(Job { dir, limit_bytes, held_bytes, programs })
    };
    all.set_limits(&by_pid).into_iter().filter_map(job).collect()
}

/// Gives the views of each job what its heaps leave, and will leave once they are written.
pub(super) fn set_rooms(jobs: &[Job], all: &Programs) {
    let room = |Job { dir, limit_bytes, held_bytes, programs }: &Job| {
        let unwritten = programs.iter().map(|it| unwritten_bytes(it, programs));
        let held_bytes = unwritten.fold(*held_bytes, u64::saturating_add);
        let most_bytes = (limit_bytes / 8 * 7).saturating_sub(held_bytes);
        // Programs report copies before they have made them, so as much of the heaps may pass for copies.
        let least_bytes = most_bytes.saturating_sub(programs.iter().map(copies_bytes).sum());
        (dir.clone(), [least_bytes, most_bytes])
    };
    all.set_job_rooms(jobs.iter().map(room).collect());
}
