//! A gateway's settings.

use std::path::PathBuf;

use saltpan_proto::PoolId;

/// What a gateway needs to know.
#[derive(Clone, Debug)]
pub struct GatewayConfig {
    /// The pool that the node belongs to.
    pub pool: PoolId,
    /// Keys the names of the threads that hold locks. It is the same in the node's next process, since
    /// a batch's locks outlive a restart.
    pub owner_secret: [u8; 32],
    /// Where programs connect.
    pub socket: PathBuf,
    /// The one budget of the node and its programs.
    pub memory_bytes: u64,
    /// Whether it is the only node in its process, so that the process's buffers are part of that budget.
    pub owns_process: bool,
    /// The cgroup in which the kernel enforces that budget. Without one, the gateway adds up the
    /// resident memory of the node and of the programs that are connected.
    pub cgroup: Option<PathBuf>,
    /// Whether blocks that do not all fit in memory are kept there compressed.
    pub compress: bool,
    /// Where the records of jobs outlive this process. A draft of it ends in `.new`.
    pub jobs_file: PathBuf,
}
