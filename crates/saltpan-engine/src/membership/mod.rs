//! This node's state in the pool, and its picture of the others.

pub(crate) mod aborts;
mod absentees;
pub(crate) mod dial_back;
mod heartbeat;
pub(crate) mod ids;
mod job;
pub(crate) mod lease;
pub(crate) mod links;
pub(crate) mod open_writes;
mod pin_reports;
pub(crate) mod pins;
pub(crate) mod roll_call;
pub(crate) mod roster;
mod slow_nodes;

pub(crate) use absentees::may_be_returning;
pub(crate) use heartbeat::{keep_lease, refresh_membership};
pub(crate) use ids::Issued;
pub(crate) use job::Job;
pub(crate) use pins::{LowWatermark, Pinned};
