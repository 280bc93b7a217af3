//! Checksummed shards on one node's flash.
//!
//! Shards live in *slabs*: a few large files whose space is reused in place. A slab starts with a
//! table of fixed slots, each naming one shard and its pages, so there is no log to replay or
//! compact, and one sync of one file makes both a shard and its name durable.
//!
//! ```text
//! slab:   | header, slot, slot, ... (1 MiB) | shard | checksums | free | shard | checksums | ...
//! ```
//!
//! Five rules make that safe:
//!
//! 1. Pages are reused only once their slot is durably cleared and their last reader is done.
//! 2. A slot may reach the flash before its shard, so nothing is believed without its checksum.
//! 3. A failed sync fails every put to that slab that was under way.
//! 4. A write to a slab that was deleted, replaced or truncated fails, and its shards stop counting.
//! 5. Only its caller deletes a shard. One that cannot be read is quarantined and tried again.
//!
//! A store may have several drives. Each shard is whole on one, and a drive that fails loses all its slabs.
#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod catalog;
mod checksum;
mod checksum_cache;
mod config;
mod depth;
#[allow(
    clippy::disallowed_methods,
    clippy::disallowed_types,
    reason = "the real disk is not simulated"
)]
mod direct;
mod drives;
mod error;
mod flusher;
mod free_list;
mod latency;
mod monitor;
mod pacer;
mod partial;
mod quarantine;
mod queue;
mod reader;
mod reclaimer;
mod record;
mod recover;
mod rewriter;
mod shared;
mod slab;
mod small_reads;
mod store;
mod table;
mod writer;

pub use config::{DriveConfig, Durability, MAX_DRIVES, StoreConfig};
pub use direct::DirectDisk;
pub use error::StoreError;
pub use partial::PartialPut;
pub use store::{MAX_SHARD_BYTES, ShardStore};
