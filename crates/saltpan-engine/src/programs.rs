//! What the engine asks of the gateway, for status.

use saltpan_proto::job::{JobProcesses, JobQuery, JobRecord};
use saltpan_proto::status::{Dependant, ProgramStatus};

/// What the part of a node that serves programs knows of them.
pub trait Programs: Send + Sync {
    /// Those that use it most.
    fn busiest(&self) -> Vec<ProgramStatus>;
    /// Those that would be harmed if it were switched off.
    fn dependants(&self) -> Vec<Dependant>;
    /// Whether there are any. Every heartbeat asks.
    fn has_dependants(&self) -> bool;
    /// Which job each belongs to.
    fn processes(&self) -> Vec<JobProcesses>;
    /// This node's part of some jobs.
    fn jobs(&self, query: &JobQuery) -> Vec<JobRecord>;
}
