//! Converts the directory (the metadata) of a stopped pool of release 0.2. No shard moves.
//!
//! That release leaves a [`Checkpoint`] on each node: its directory with the whole log applied. So no
//! entry is ever decided again by other rules. `choice` finds the state that the voters go on from,
//! `state` and `catalog` convert it, and `replica` puts it in the old one's place.

mod catalog;
mod checkpoint;
mod choice;
mod document;
mod plan;
mod replica;
mod room;
mod state;
#[cfg(test)]
mod tests;

pub use checkpoint::Checkpoint;
pub use choice::Evidence;
pub use plan::Plan;
pub use replica::{Mark, Replica, Stage};

/// The release whose stopped pools can be converted.
pub const LAST_RELEASE: &str = "saltpan 0.2 (commit 1a7b8c16)";
