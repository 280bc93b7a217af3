//! How a node's calls find a voter that can answer them.

mod attesters;
pub(crate) mod discovery;
mod leader;
mod readers;
mod submitter;
mod timeout;

pub(crate) use attesters::Attesters;
pub use leader::NoAnswer;
pub(crate) use leader::{admission, await_directory, call_leader, call_leader_of_term};
pub(crate) use readers::Readers;
pub(crate) use submitter::{Kind, Submitter, Way};
pub use timeout::Timeout;
