//! The range directory, with no I/O and no clock.
//!
//! [`Directory`] is the replicated state machine: the same commands in the same order give the same
//! state on every voter. [`Steward`] is what the leader knows besides, from its clock and the
//! heartbeats. It changes nothing itself: it proposes commands, and hands out chores.

mod arrays;
mod begin;
mod catalog;
mod commit;
mod directory;
mod extents;
mod footprint;
mod found;
mod health;
mod holdings;
mod leaves;
mod locking;
mod locks;
mod nodes;
mod outcomes;
mod query;
mod relocate;
mod spans;
mod status;
mod steward;

pub use directory::{Directory, Effects, Frozen};
pub use steward::Steward;
