//! What keeps the ranks of a job's earlier attempt from committing.

use saltpan_proto::team::{Break, is_job_record};
use serde::{Deserialize, Serialize};

use saltpan_client::{ArrayId, Error, Expected, PoolId, Reason, Version};

/// The condition under which one attempt of a job may commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fence {
    pub(crate) pool: PoolId,
    pub(crate) record: ArrayId,
    /// A version at which the plan was this attempt's.
    pub(crate) version: Version,
    pub(crate) is_restart: bool,
}

impl Fence {
    pub(crate) fn condition(self) -> Expected {
        Expected { id: self.record, entry: Some(self.version), ..Expected::default() }
    }

    /// Puts the cause in place of a conflict over a job's record, which trying again cannot help.
    pub(crate) fn explain(error: Error) -> Error {
        match &error {
            Error { reason: Some(Reason::Conflict(conflict)), name: Some(name), .. }
                if is_job_record(name) && *conflict != saltpan_proto::Conflict::Written =>
            {
                Break::Superseded.into()
            }
            _ => error,
        }
    }
}
