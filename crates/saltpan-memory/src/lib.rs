//! How a node spends its memory. Pure policy: no I/O, and the time is always an argument.
//!
//! - [`CacheSizer`] turns measurements of the node and its programs into a size for the cache.
//! - [`allowances`] shares the slots that programs may hold among them.
//! - [`Cache`] indexes blocks, and evicts the one whose next use is furthest away. It predicts
//!   that with a [`ReusePredictor`] for each range, from its hints and the accesses so far. Blocks
//!   that are read in no repeating order are ranked by how often they are read instead.
//! - [`SlotMap`] gives neighbouring blocks neighbouring slots, so that they share huge pages and mappings.
//!   [`PassingSlots`] does so for the blocks that are decoded only while they are mapped.

mod allowance;
mod block;
mod budget;
mod cache;
mod frequency;
mod passing;
mod predictor;
mod queues;
mod scan;
mod slot_map;

pub use allowance::{Want, allowances, allowances_by_user};
pub use block::{Access, BlockAddress, EntryId, Key, Owner, Priority};
pub use budget::{CacheSizer, Grantable, Usage, heap_room_bytes};
pub use cache::Cache;
pub use passing::PassingSlots;
pub use predictor::{Direction, ReusePredictor, ScanId};
pub use slot_map::{Position, SlotMap, Surplus, Taken};
