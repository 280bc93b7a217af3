//! The range directory, with no I/O and no clock.
//!
//! [`Directory`] is the replicated state machine: the same commands in the same order give the same
//! state on every voter. [`Scheduler`] is what the leader knows besides, from its clock and the
//! heartbeats. It changes nothing itself: it proposes commands, and hands out tasks.
//!
//! The state is in `nodes`, `catalog`, `tree`, `arrays`, `series`, `locks`, `batches`, `outcomes` and `stores`. `commands` change
//! it, `queries` read it, and `rules` has what both need to know. `directory` says which command is where.
//! `doubts` has all that concerns the changes that a rebuild could not vouch for.
#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod ages;
mod answers;
mod arrays;
mod batches;
mod budget;
mod catalog;
mod commands;
mod directory;
mod doubts;
mod footprint;
mod index;
mod locks;
mod nodes;
mod outcomes;
mod queries;
mod rules;
mod scheduler;
mod series;
mod snapshot;
mod stores;
mod tree;
mod usage;

pub use budget::{first_allowance, next_allowance};
pub use directory::{Directory, Effects, Frozen, Topic};
pub use doubts::Replay;
pub use rules::room::Overflow;
pub use rules::shares::Shortage;
pub use scheduler::{Absences, Scheduler};
