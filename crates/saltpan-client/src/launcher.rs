//! What a launcher has told this process about its job, through the environment.
//!
//! `sbatch` passes all variables on to the job that it submits, so any of them may be another job's.

use saltpan_proto::job::JobAttempt;
use saltpan_proto::preload::allocation;
use saltpan_proto::{ArrayId, PoolId, Version};

use crate::trust;

/// Has the secret by which a rank's complaints reach its launcher.
pub(crate) const LAUNCHER: &str = "SALTPAN_LAUNCHER";

/// A variable of the environment.
pub fn text(name: &str) -> Option<String> {
    trust::variable(name).map(|value| value.to_string_lossy().into())
}

/// The value of [`LAUNCHER`], in a process under `saltpan run`.
pub(crate) fn secret() -> Option<String> {
    text(LAUNCHER).filter(|_| !is_inherited())
}

/// Whether a rank's variables have come from a job that submitted this one.
pub fn is_inherited() -> bool {
    text("SALTPAN_ALLOCATION").is_some_and(|then| ![&then, "none"].contains(&&*allocation()))
}

/// In a process under `saltpan run`: its job's pool, its attempt, and whether that is a restart.
pub fn fence() -> Option<(PoolId, JobAttempt, bool)> {
    let fence = text("SALTPAN_FENCE").filter(|_| !is_inherited())?;
    let numbers: Option<Vec<u64>> = fence.split(':').map(|it| it.parse().ok()).collect();
    let [pool, record, version, is_restart] = numbers?.try_into().ok()?;
    let attempt = JobAttempt { record: ArrayId(record), version: Version(version) };
    Some((PoolId(pool), attempt, is_restart != 0))
}

/// The name that `saltpan run`, or else the user, has given this run.
pub fn label() -> Option<String> {
    // A launcher's team is named after its job.
    let is_submitters = |label: &String| {
        is_inherited()
            && text("SALTPAN_TEAM").is_some_and(|it| it.starts_with(&format!("{label}/")))
    };
    text("SALTPAN_JOB").filter(|label| !is_submitters(label))
}
