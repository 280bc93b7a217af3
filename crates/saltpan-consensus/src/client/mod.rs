//! How a node's calls find a voter that can answer them.

mod leader;
mod readers;
pub(crate) mod scout;

pub use leader::NoAnswer;
pub(crate) use leader::{admission, call_leader};
pub(crate) use readers::Readers;
