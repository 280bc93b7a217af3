//! Holds a history against the promises. Pure, and knows nothing of how the pool works.

mod contents;
mod order;
mod service;

pub use self::service::longest_stall;
use crate::Violation;
use crate::history::History;

pub fn check(history: &History) -> Result<(), Violation> {
    order::check_outcomes(history)?;
    order::check_real_time(history)?;
    contents::check(history)?;
    service::check_errors(history)?;
    service::check_delays(history)
}
