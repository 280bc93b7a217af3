//! What a node must be told.

use saltpan_proto::{NodeId, PoolId};

/// One node's place in the pool.
#[derive(Clone, Debug)]
pub struct Config {
    /// The pool. Files of any other are turned down.
    pub pool: PoolId,
    /// This node.
    pub node: NodeId,
    /// `host:port`, as other nodes reach it.
    pub address: String,
    /// A few other nodes. Any one that is running leads to the rest.
    pub seeds: Vec<String>,
    /// The node's memory, by which a voter sizes its queues.
    pub memory_bytes: u64,
}
