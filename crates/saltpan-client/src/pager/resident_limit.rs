//! Keeps views small where a program is killed by its resident size.
//!
//! The node's cache is charged to the node, but the kernel counts every block of it that a view maps in the
//! program's resident size too. Dask's nanny and Slurm's `OverMemoryKill` go by that size.

use std::sync::atomic::{AtomicU64, Ordering};

use rustix::process::{Resource, getrlimit};

use crate::BLOCK_BYTES;

/// Views get this fraction of a limit. Dask leaves three fifths to its own data, and pauses at four.
const SHARE: u64 = 5;
/// A few sweeps need this much, and a stricter limit would hardly hold the program.
const LEAST_BYTES: u64 = 48 * BLOCK_BYTES;

static STATED_BYTES: AtomicU64 = AtomicU64::new(u64::MAX);

/// Says that this process is killed if its resident size passes so many bytes. Its views then keep to a
/// part of that.
pub fn set_resident_limit(bytes: u64) {
    STATED_BYTES.store(bytes, Ordering::Relaxed);
}

pub(super) struct ResidentLimit {
    /// Slurm puts a step's memory in `RLIMIT_RSS`, which Linux ignores. It is for all the step's tasks.
    of_job_bytes: Option<u64>,
}

impl ResidentLimit {
    pub(super) fn new(node_bytes: u64) -> Self {
        Self { of_job_bytes: getrlimit(Resource::Rss).current.filter(|&it| it < node_bytes) }
    }

    /// The most that the views of one of some `programs` may hold. A job that `has_cgroup` is held to
    /// what it is charged for instead, and may map all of the cache.
    pub(super) fn for_views(&self, programs: u32, has_cgroup: bool) -> u64 {
        let of_job = self.of_job_bytes.filter(|_| !has_cgroup).map(|it| it / u64::from(programs));
        (STATED_BYTES.load(Ordering::Relaxed).min(of_job.unwrap_or(u64::MAX)) / SHARE)
            .max(LEAST_BYTES)
    }
}
