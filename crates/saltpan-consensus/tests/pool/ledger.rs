//! What clients have been told, and the promises that follow from it.

use std::collections::BTreeSet;

use saltpan_proto::Version;

/// Each command creates an array with a name of its own.
#[derive(Default)]
pub struct Ledger {
    next_number: u64,
    /// These must be in every answer that is asked for from now on.
    pub acknowledged: Vec<String>,
    /// These were said not to have been logged, and must never appear.
    pub never_logged: Vec<String>,
    /// The highest version in any answer, and a name that was acknowledged before it was asked for.
    pub newest: (Version, Option<String>),
    /// How many writes a forced recovery has stopped.
    pub stops: u64,
    /// Whether an operator has ordered a resume or a rebuild, or a witness of a missing commit has
    /// returned. Nothing else may stop a write, but for the following.
    pub is_forced: bool,
    /// Two of a pool of five have lost their logs. A restart may then stop the user, and must still
    /// lose nothing. Such a stop is counted apart.
    pub may_rest_on_one_disk: bool,
    pub stops_on_one_disk: u64,
    pub reads_checked: u64,
    /// Stops the background writers.
    pub is_closed: bool,
}

impl Ledger {
    pub fn fresh_number(&mut self) -> u64 {
        self.next_number += 1;
        self.next_number
    }

    /// For a copy of the pool, whose new arrays get other names.
    pub fn fork(&self) -> Self {
        let next_number = self.next_number + 1_000_000;
        Self { next_number, is_forced: self.is_forced, ..Self::default() }
    }

    /// The names of the commands that have been begun so far.
    pub fn begun(&self) -> Vec<String> {
        (1..=self.next_number).map(|number| format!("a{number}")).collect()
    }

    /// Checks a listing that was asked for after the first `acknowledged` commands had returned.
    pub fn check_listing(&self, acknowledged: usize, names: &BTreeSet<String>) {
        for name in &self.acknowledged[..acknowledged] {
            assert!(names.contains(name), "{name} was acknowledged, and is lost");
        }
        for name in &self.never_logged {
            assert!(!names.contains(name), "{name} was said not to be logged, and is there");
        }
    }
}
