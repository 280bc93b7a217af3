//! Finding deadlocks among the parts of a step.
//!
//! A part that begins by a claim holds its ranges without the directory's knowledge. So a thread that has
//! waited for a while tells the batch's node what it holds and wants, and that node looks for a cycle.

use std::collections::{BTreeMap, BTreeSet};
use std::future::pending;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use saltpan_proto::Error;
use saltpan_proto::release::Gate;
use saltpan_runtime::Lane;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::footprint::look_up;
use super::interval::Interval;
use super::peers::{Reply, Request};
use super::region::Region;
use crate::transaction::BeginRequest;

const REPORT_EVERY: Duration = Duration::from_millis(500);
const FORGET_AFTER: Duration = Duration::from_secs(10);

/// One begin call that is waiting.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Wait {
    id: u64,
    /// What its thread keeps from others until the call returns.
    held: Vec<Region>,
    wanted: Vec<Region>,
}

impl Wait {
    fn waits_for(&self, other: &Self) -> bool {
        self.id != other.id && self.wanted.iter().any(|a| other.held.iter().any(|b| a.meets(b)))
    }
}

/// On the batch's node: each wait, with when it was first and last reported.
#[derive(Default)]
pub(super) struct Waits(BTreeMap<u64, (Wait, Instant, Instant)>);

impl Waits {
    /// Whether this wait is part of a cycle. It must then end, and is forgotten, so the others go on.
    ///
    /// A wait ends with no report. So only those count that began before this one, and that have been
    /// reported since this one began: all of them were waiting at that moment.
    pub fn report(&mut self, wait: Wait, now: Instant) -> bool {
        self.0.retain(|_, (.., last)| now - *last < FORGET_AFTER);
        let known = self.0.remove(&wait.id).filter(|(known, ..)| known.held == wait.held);
        let since = known.map_or(now, |(_, first, _)| first);
        let others = self.0.values().filter(|(_, first, last)| (*first..=*last).contains(&since));
        let others = Vec::from_iter(others.map(|(other, ..)| other));
        let (mut reached, mut frontier) = (BTreeSet::new(), vec![&wait]);
        while let Some(waiter) = frontier.pop() {
            if waiter.waits_for(&wait) {
                return true;
            }
            frontier
                .extend(others.iter().filter(|it| waiter.waits_for(it) && reached.insert(it.id)));
        }
        self.0.insert(wait.id, (wait, since, now));
        false
    }
}

/// Reports a begin for as long as it is polled, and ends if that is in a deadlock. `has_locks` says whether
/// the directory has granted its locks, so that it only waits for claims.
pub(super) async fn until_deadlock(
    interval: &Interval,
    request: &BeginRequest,
    has_locks: &AtomicBool,
) -> Error {
    sleep(REPORT_EVERY).await;
    let (peers, batch) = (&interval.peers, interval.batch);
    if !peers.node.roster.membership().format.allows(Gate::UnsavedSteps) {
        return pending().await;
    }
    let (id, mut wanted) = (peers.node.host.random(), None);
    loop {
        let mut held = interval.state.lock().open_regions_of(request.owner);
        let has_locks = has_locks.load(Ordering::Relaxed);
        if wanted.is_none() && (has_locks || !held.is_empty()) {
            wanted = Box::pin(wanted_regions(interval, request.clone())).await;
        }
        if let Some(wanted) = wanted.clone() {
            held.extend(wanted.iter().filter(|_| has_locks).cloned());
            let report = Request::Wait { batch, wait: Wait { id, held, wanted } };
            let reply = Box::pin(peers.call(batch.node, Lane::Urgent, &report)).await;
            if let Ok((Reply::Deadlock, _)) = reply {
                return Error::deadlock(
                    "this thread has a range open that another part of the step waits for, and would \
                     wait for ever for that part's; declare all the ranges in one transaction",
                );
            }
        }
        sleep(REPORT_EVERY).await;
    }
}

async fn wanted_regions(interval: &Interval, mut request: BeginRequest) -> Option<Vec<Region>> {
    request.ranges.retain(|it| it.intent.locks());
    let opened = look_up(interval, request.clone()).await.ok()?;
    let ranges = request.ranges.iter().zip(&opened);
    ranges
        .filter_map(|(it, opened)| Region::of_range(&it.intent, opened).transpose())
        .map(Result::ok)
        .collect()
}

#[cfg(test)]
mod tests {
    use saltpan_proto::{ArrayId, ArraySpec, Axis, Index};

    use super::*;

    /// It holds the cell `id`.
    fn wait(id: u64, wanted: i64) -> Wait {
        let spec = ArraySpec::of_bytes("a", &[8]);
        let cell =
            |at| Vec::from_iter(Region::of(ArrayId(1), &spec, &Index(vec![Axis::At(at)])).unwrap());
        Wait { id, held: cell(id as i64), wanted: cell(wanted) }
    }

    #[test]
    fn the_last_wait_to_join_a_cycle_is_its_only_victim() {
        let (mut waits, start) = (Waits::default(), Instant::now());
        let mut report =
            |ms, id, wanted| waits.report(wait(id, wanted), start + Duration::from_millis(ms));
        assert!(!report(0, 0, 1) && !report(1, 1, 2) && !report(2, 2, 0) && !report(3, 3, 0));
        assert!(!report(500, 0, 1) && !report(501, 1, 2));
        assert!(report(502, 2, 0));
        assert!(!report(503, 3, 0) && !report(1000, 0, 1) && !report(1001, 1, 2));
    }

    #[test]
    fn a_wait_that_has_ended_closes_no_cycle() {
        let (mut waits, start) = (Waits::default(), Instant::now());
        assert!(!waits.report(wait(0, 1), start));
        assert!((1..9).all(|s| !waits.report(wait(1, 0), start + Duration::from_secs(s))));
    }
}
