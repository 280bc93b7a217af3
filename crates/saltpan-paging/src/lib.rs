//! What a program's pager fetches, prefetches and evicts. Pure: it has no memory, no threads and no
//! clock.
//!
//! There is a floor and one predictor. The floor is demand paging: pages that the program has asked
//! for are kept first in, first out, within the budget. The predictor finds a nest of strides in each
//! thread's faults, and reads ahead along it. Its guesses have a bounded share of the memory, are not
//! shown to the program until it asks for them, and shrink when it does not.
//!
//! Start at [`Policy`].

mod budget;
mod nest;
mod policy;
mod predictor;
mod residency;
mod stream;
mod view;
mod views;
mod waste;

pub use budget::{Budget, Room, Want};
pub use policy::{Access, Policy};
pub use residency::{BatchId, Runs};
pub use view::{Diagnosis, RESIDENT_BLOCKS, ViewId, ViewInfo, ViewKind};
pub use views::Action;
