//! The state machine of commit `668aae01`, without its queries and its scheduler.

mod arrays;
mod batches;
mod budget;
mod catalog;
mod commands;
mod doubts;
mod footprint;
mod format;
mod index;
mod locks;
mod nodes;
mod outcomes;
mod queries;
mod rules;
mod series;
mod snapshot;
mod state;
mod tree;
mod usage;

pub use format::Format8;
pub use state::Directory;
