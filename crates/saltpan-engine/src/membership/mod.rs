//! This node's standing in the pool, and its picture of the others.

mod aborts;
mod heartbeat;
mod ids;
mod job;
mod lease;
mod pins;
mod roster;
mod slow_disks;

pub(crate) use aborts::Aborts;
pub(crate) use heartbeat::{keep_lease, refresh_membership};
pub(crate) use ids::{Ids, Issued};
pub(crate) use job::Job;
pub(crate) use lease::Lease;
pub(crate) use pins::{Floor, Pinned, Pins};
pub(crate) use roster::Roster;
