//! What nodes and the directory say to each other.
//!
//! [`Command`]s go through the log, [`Query`]s read the result, and [`Heartbeat`]s carry what is
//! too frequent to log: leases, pins and tasks.

mod command;
mod flash_turns;
mod heartbeat;
mod joint;
mod membership;
mod numbering;
mod query;
mod requesters;
mod rings;
mod slowness;
mod unpublished;

pub use command::{
    Applied, Archival, ArrayWrite, Command, Commit, LockOwner, LockRequest, Maintenance, Remap,
    Revised, SeenLength, Stage,
};
pub use flash_turns::{FlashClaims, FlashGrant};
pub use heartbeat::{
    Coding, FlashNeed, Heartbeat, HeartbeatReply, Pin, PinReport, ProgramNeeds, REBOOT_GRACE,
    RESTART_GRACE, Rewrite, SLOW_FLASH_LATENCY, Task, heartbeat_interval, least_heartbeat_interval,
};
pub use joint::{
    JointCommit, JointLock, JointWrite, MAX_JOINT_TXNS, MAX_REQUESTER_AXES, Requester,
};
pub use membership::{DrainMode, Member, Membership, NodeState, ProgramsOnly};
pub use numbering::Numbering;
pub use query::{
    Answer, BeginQuery, Begun, HeldForm, LossCursor, MapChanges, MapPage, PageMosaic, PartSources,
    PinQuery, Query, SeriesVerdict, StoreVerdict, Verdict,
};
pub use rings::{Home, RINGS, Rings};
pub use slowness::{Finding, PeerReport, Slowness};
pub use unpublished::{HoldersCursor, HoldersPage, HoldersQuery, Unpublished};
