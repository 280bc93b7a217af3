//! The range directory, with no I/O and no clock.
//!
//! [`Directory`] is the replicated state machine: the same commands in the same order give the same
//! state on every voter. [`Steward`] is what the leader knows besides, from its clock and the
//! heartbeats. It changes nothing itself: it proposes commands, and hands out chores.
//!
//! The state is in `nodes`, `catalog`, `arrays`, `series`, `locks`, `batches` and `outcomes`. Most other
//! modules carry out one kind of command or question across those parts: `directory` and `query`
//! say which.
#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod abandoned;
mod arrays;
mod batches;
mod begin;
mod budget;
mod catalog;
mod commit;
mod cuts;
mod decide;
mod directory;
mod drain;
mod footprint;
mod holdings;
mod incarnations;
mod leaves;
mod listing;
mod locking;
mod locks;
mod lost;
mod map_changes;
mod new_series;
mod nodes;
mod outcomes;
mod publishing;
mod purge;
mod query;
mod regions;
mod relocate;
mod series;
mod sets;
mod shares;
mod spans;
mod staging;
mod status;
mod steward;
mod usage;

pub use budget::{first_allowance, next_allowance};
pub use directory::{Directory, Effects, Frozen, Topic};
pub use steward::Steward;
