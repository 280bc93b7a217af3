//! Converts the directory (the metadata) of a stopped pool of an earlier format. No shard moves.
//!
//! Each node has a [`Checkpoint`]: its directory with the whole log applied, by the rules that the log
//! was written under. Release 0.2 left one in a file, and `saltpan_format9` makes one for formats 8 and
//! 9. `choice` finds the state that the voters go on from, `from_7` and `from_9` convert it, and
//! `replica` puts it in the old one's place.

mod catalog;
mod checkpoint;
mod choice;
mod document;
mod format;
mod from_7;
mod from_9;
mod plan;
mod replica;
mod room;
#[cfg(test)]
mod tests;

pub use checkpoint::Checkpoint;
pub use choice::Evidence;
pub use format::Format;
pub use plan::Plan;
pub use replica::{Mark, Replica, Stage};

const UNREADABLE: &str = "its directory cannot be converted; please report this";
