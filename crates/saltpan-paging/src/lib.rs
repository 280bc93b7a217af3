//! What a program's pager fetches, prefetches and evicts. Pure: it has no memory, no threads and no
//! clock.
//!
//! There is a floor and one predictor. The floor is demand paging: a fault gets its page, and pages are
//! kept first in, first out. The predictor finds a nest of strides in each thread's faults, and fetches
//! windows along it, as far as pages that were seen in use have paid for them.
//!
//! Start at [`Policy`].

mod budget;
mod credit;
mod forecast;
mod habits;
mod nest;
mod policy;
mod predictor;
mod residency;
mod stream;
mod view;
mod views;

pub use budget::{Budget, Room, Want};
pub use forecast::Forecast;
pub use policy::{Access, Policy};
pub use residency::{PageSetId, Runs};
pub use view::{Diagnosis, RESIDENT_BLOCKS, ViewId, ViewInfo, ViewKind};
pub use views::Action;
