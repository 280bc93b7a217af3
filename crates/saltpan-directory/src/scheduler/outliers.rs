//! The nodes whose own report of some delay is far beyond that of the others.

use std::collections::BTreeMap;
use std::time::Duration;

use saltpan_proto::NodeId;

/// How many times the median an outlier reports.
const SLOWDOWN: u32 = 8;
/// A report, or a naming, counts for this long. So a node that is slow by fits stays avoided.
const REMEMBERED_FOR: Duration = Duration::from_secs(2);
/// A mild delay must last this long.
const MILD_FOR: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(super) struct Outliers {
    /// A node that is merely the busiest may have this much, so its peers must find it lagging too.
    mild: Duration,
    severe: Duration,
    reports: BTreeMap<NodeId, Report>,
    named_until: BTreeMap<NodeId, Duration>,
}

#[derive(Clone, Copy, Debug)]
struct Report {
    delay: Duration,
    at: Duration,
    outlying_since: Option<Duration>,
}

impl Outliers {
    pub fn new(mild: Duration, severe: Duration) -> Self {
        Self { mild, severe, reports: BTreeMap::new(), named_until: BTreeMap::new() }
    }

    pub fn handle_report(&mut self, now: Duration, node: NodeId, delay: Duration, lags: bool) {
        let report = Report { delay, at: now, outlying_since: None };
        let last = self.reports.insert(node, report);
        self.named_until.retain(|_, until| now < *until);
        if delay < self.mild || delay / SLOWDOWN < self.median(now) {
            return;
        }
        let since = last.and_then(|it| it.outlying_since).unwrap_or(now);
        self.reports.insert(node, Report { outlying_since: Some(since), ..report });
        if delay >= self.severe || self.contains(node) || (lags && now >= since + MILD_FOR) {
            self.named_until.insert(node, now + REMEMBERED_FOR);
        }
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.named_until.contains_key(&node)
    }

    /// Each with its delay, if it has reported lately.
    pub fn all(&self, now: Duration) -> impl Iterator<Item = (NodeId, Option<Duration>)> {
        self.named_until.keys().map(move |node| {
            let report = self.reports.get(node).filter(|it| now < it.at + REMEMBERED_FOR);
            (*node, report.map(|it| it.delay))
        })
    }

    fn median(&mut self, now: Duration) -> Duration {
        self.reports.retain(|_, it| now < it.at + REMEMBERED_FOR);
        let mut delays = Vec::from_iter(self.reports.values().map(|it| it.delay));
        let middle = (delays.len() - 1) / 2;
        *delays.select_nth_unstable(middle).1
    }
}
