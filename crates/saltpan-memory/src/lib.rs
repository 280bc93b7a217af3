//! How a node spends its memory. Pure policy: no I/O, and the time is always an argument.
//!
//! - [`Budget`] turns measurements of the node and its programs into a size for the cache.
//! - [`allowances`] shares the slots that programs may hold among them.
//! - [`Cache`] indexes blocks, and evicts the one whose next use is furthest away. It predicts
//!   that from each range's [`Course`]: what was declared, and what the program was seen to do.

mod allowance;
mod block;
mod budget;
mod cache;
mod course;
mod shelves;
mod track;

pub use allowance::{Want, allowances, allowances_by_user};
pub use block::{Claim, EntryId, Key, Owner, Place, Purpose};
pub use budget::{Budget, Usage};
pub use cache::Cache;
pub use course::{Course, Direction, TrackId};
