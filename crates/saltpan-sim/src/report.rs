//! What a run found.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

/// Something that the pool owes its users.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// Committed bytes stay readable through any two losses.
    Saved,
    /// A transaction sees exactly the commits before it, each whole. Lost bytes are an error, so
    /// zeros or old bytes in their place break this too.
    Visible,
    /// Overlapping writers take turns, and appends leave no holes.
    Serialized,
    /// A loss is reported as a loss, and overwriting heals it.
    Loud,
    /// An end call takes at most 10 s, and a dead node's locks are freed as quickly.
    Bounded,
    /// Every word on a transaction's outcome agrees with every other.
    Final,
    /// While two nodes are down the others go on committing, and no call waits for ever.
    Progress,
    /// The pool returns to full protection by itself.
    Protected,
    /// What nothing needs is deleted.
    Collected,
    /// No node panics, or refuses to start.
    Sound,
    /// No begin that is called after a `chmod` has returned goes by the old permissions.
    Private,
    /// A read begins only at a version at which its node has a lease.
    Leased,
    /// A node lets no version go that one of its begins may yet pin.
    Pinned,
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// Which.
    pub promise: Promise,
    /// How.
    pub detail: String,
}

impl Promise {
    pub(crate) fn broken<T>(self, detail: String) -> Result<T, Violation> {
        Err(Violation { promise: self, detail })
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.promise, self.detail)
    }
}

/// One seed's run.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// The seed.
    pub seed: u64,
    /// The first promise found broken.
    pub violation: Option<Violation>,
    /// A hash of every call, answer and fault, with its time. A replay has the same.
    pub trace: u64,
    /// How often things happened: the evidence that the run tested something.
    pub counts: BTreeMap<String, u64>,
    /// The longest that a node which no fault had touched went without a commit.
    pub longest_stall: Duration,
    /// The longest from the end of a fault to full protection.
    pub longest_recovery: Duration,
}

/// Many seeds' runs.
#[derive(Clone, Debug, Default)]
pub struct Summary(pub Vec<Report>);

impl Summary {
    /// The seeds that broke a promise.
    pub fn failures(&self) -> impl Iterator<Item = (u64, &Violation)> {
        self.0.iter().filter_map(|report| Some((report.seed, report.violation.as_ref()?)))
    }

    /// The sum of each of the runs' counts.
    pub fn counts(&self) -> BTreeMap<&str, u64> {
        let mut totals = BTreeMap::new();
        for (name, count) in self.0.iter().flat_map(|report| &report.counts) {
            *totals.entry(name.as_str()).or_default() += count;
        }
        totals
    }

    fn spread(&self, figure: impl Fn(&Report) -> Duration) -> String {
        let mut all: Vec<_> = self.0.iter().map(|report| (figure(report), report.seed)).collect();
        all.sort();
        let at = |percent: usize| all.get(all.len() * percent / 100).map(|&(time, _)| time);
        let (Some(median), Some(high)) = (at(50), at(99)) else { return "none".into() };
        let worst = all.iter().rev().take(8).map(|(time, seed)| format!("{time:.2?} ({seed})"));
        format!("median {median:.2?}, 99% {high:.2?}, worst {}", Vec::from_iter(worst).join(", "))
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, count) in self.counts() {
            writeln!(f, "{count:>14}  {name}")?;
        }
        writeln!(f, "each seed's longest commit stall: {}", self.spread(|run| run.longest_stall))?;
        writeln!(
            f,
            "each seed's longest return to full protection: {}",
            self.spread(|run| run.longest_recovery)
        )?;
        write!(f, "{} seeds, {} broke a promise", self.0.len(), self.failures().count())
    }
}
