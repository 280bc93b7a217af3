//! A node's data logic. It reaches the world only through `saltpan-runtime`, so the simulation
//! runs exactly this code.
//!
//! - `membership`: this node's lease, and its picture of the others.
//! - `shards`: putting an extent's bytes on other nodes, getting them back, and holding theirs.
//! - `transaction`: begin, read, write and commit.
//! - `external`: bytes that lie in the files of an archive.
//! - `maintenance`: collection, scrubbing, repair and compaction.
#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod budget;
mod calls;
mod config;
mod engine;
mod external;
mod flash_turns;
mod maintenance;
mod membership;
mod node;
mod outbox;
mod programs;
mod refusals;
mod registry;
mod residents;
mod shards;
mod slowness;
mod status;
mod stranded;
mod throughput;
mod transaction;
mod upgrade;
mod waiting;

pub use config::{Config, LayoutPolicy};
pub use engine::{Engine, Ticket};
pub use programs::Programs;
pub use saltpan_consensus::on_behalf_of;
pub use shards::{Encoded, Sources, Urgency};
pub use transaction::attempts::AttemptMember;
pub use transaction::{
    Archiving, BeginRequest, CachedBlocks, Fetched, Handover, MemoryWrite, Outline, PinRequest,
    Plan, Planning, Transaction, Unclaimed, UnsavedSteps, WrittenBlock, depends_on_length,
};
