//! Holds a history against the promises. Pure, and knows nothing of how the pool works.

mod contents;
mod order;
mod service;

pub use self::service::longest_stall;
use crate::history::History;
use crate::{Promise, Violation};

pub fn check(history: &History) -> Result<(), Violation> {
    if let Some(exposed) = history.exposed.first() {
        return Promise::Saved.broken(format!("{exposed}, which would not survive two losses"));
    }
    if let Some(wrong) = history.wrong_clones.first() {
        return Promise::Visible.broken(wrong.clone());
    }
    history.breach.clone().map_or(Ok(()), Err)?;
    order::check_outcomes(history)?;
    order::check_real_time(history)?;
    contents::check(history)?;
    service::check_errors(history)?;
    service::check_delays(history)
}
