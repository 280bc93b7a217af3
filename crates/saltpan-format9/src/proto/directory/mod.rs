//! What nodes and the directory say to each other.
//!
//! [`Command`]s go through the log, [`Query`]s read the result, and [`Heartbeat`]s carry what is
//! too frequent to log: leases, pins and tasks.

mod command;
mod heartbeat;
mod joint;
mod membership;
mod query;
mod rings;

pub use command::{
    Applied, ArrayWrite, Command, Commit, LockOwner, LockRequest, Maintenance, Remap, Revised,
    Rules, SeenLength, Stage,
};
pub use heartbeat::Pin;
pub use joint::{JointCommit, JointLock, JointWrite, MAX_JOINT_TXNS, Requester};
pub use membership::{DrainMode, Member, Membership, NodeState};
pub use query::{BeginQuery, Begun, MapChanges, MapPage, PartSources};
