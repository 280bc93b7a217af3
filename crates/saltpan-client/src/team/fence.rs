//! What keeps the ranks of a job's earlier attempt from committing.

use saltpan_proto::team::{Break, is_job_record};
use serde::{Deserialize, Serialize};

use crate::{ArrayId, Error, Expected, PoolId, Reason, Version};

/// The condition under which one attempt of a job may commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fence {
    pub(super) pool: PoolId,
    pub(super) record: ArrayId,
    /// A version at which the plan was this attempt's.
    pub(super) version: Version,
    pub(super) is_restart: bool,
}

impl Fence {
    pub(super) fn condition(self) -> Expected {
        Expected { id: self.record, entry: Some(self.version), ..Expected::default() }
    }

    /// Puts the cause in place of a conflict over a job's record, which trying again cannot help.
    pub(super) fn explain(error: Error) -> Error {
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
