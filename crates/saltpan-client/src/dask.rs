//! Whether a Dask task may have started this program, and so may start it again.
//!
//! A task's child gets the same environment as any other, and its worker may never have loaded
//! saltpan. But every worker holds the lock file of its scratch folder open, and `/proc` shows that.
//! One that has imported saltpan also sets a variable, which marks the programs that detach from it.

use std::fs;
use std::path::Path;

use crate::per_process::PerProcess;

/// Whether this process was started under a Dask worker, and its user has not said that a repeat of its
/// appends and updates does no harm.
pub fn may_be_repeated_by_dask() -> bool {
    static IS_DESCENDANT: PerProcess<bool> = PerProcess::new();
    let ancestors = || std::iter::successors(Some(std::os::unix::process::parent_id()), parent_of);
    let is_marked = std::env::var_os("DASK_CLIENT_NAME").is_some_and(|it| it == "worker-saltpan");
    (*IS_DESCENDANT.get(|_| true, || ancestors().any(has_a_worker))
        || (is_marked && !has_a_worker(std::process::id())))
        && std::env::var_os("SALTPAN_ALLOW_REPEATS").is_none_or(|it| it != "1")
}

fn parent_of(pid: &u32) -> Option<u32> {
    let status = fs::read(format!("/proc/{pid}/status")).ok()?;
    let status = String::from_utf8_lossy(&status);
    status.lines().find_map(|line| line.strip_prefix("PPid:"))?.trim().parse().ok()
}

fn has_a_worker(pid: u32) -> bool {
    let descriptors = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    descriptors.filter_map(|it| fs::read_link(it.path()).ok()).any(|file| is_workers_lock(&file))
}

/// Dask names it for the worker's class, as in `worker-x1y2z3.dirlock`.
fn is_workers_lock(file: &Path) -> bool {
    let name = file.file_name().unwrap_or_default().to_string_lossy();
    name.contains("worker-") && name.trim_end_matches(" (deleted)").ends_with(".dirlock")
}
