//! The pool's health: the directory's account, and each node's own.

use std::cmp::Reverse;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use saltpan_consensus::Freshness;
use saltpan_proto::directory::{Answer, Membership, NodeState, Query};
use saltpan_proto::job::{JobQuery, JobRecord};
use saltpan_proto::local::MAX_FRAME_BYTES;
use saltpan_proto::release::Release;
use saltpan_proto::status::{NO_DRIVE, NodeReport, NodeStatus, PoolStatus, refusal_counter};
use saltpan_proto::{NodeId, codec};
use tokio::time::{Instant, timeout, timeout_at};

use crate::calls::unexpected;
use crate::node::Node;
use crate::shards::peer;

/// Status is asked for when things are broken, so it never waits long.
const DIRECTORY_WITHIN: Duration = Duration::from_millis(1500);
pub(crate) const REPORT_WITHIN: Duration = Duration::from_secs(1);
/// Nodes that the leader still hears are only busy, and have until this long after the question.
const ALL_WITHIN: Duration = Duration::from_secs(3);
const REFUSAL_WITHIN: Duration = Duration::from_millis(100);
/// All reports together must fit one answer to a program, beside the directory's status.
const REPORTS_BYTES: usize = MAX_FRAME_BYTES / 4 * 3;
const MAX_AGES: usize = 256;
const MAX_DEPENDANTS: usize = 1000;
const MAX_LISTED_JOBS: usize = 200;

pub(crate) async fn gather(node: &Node) -> PoolStatus {
    let started = Instant::now();
    let deadline = started + DIRECTORY_WITHIN;
    let left = || deadline.saturating_duration_since(Instant::now());
    let ask = |query| node.control.ask(query, Freshness::Newest, left());
    let members = ask(Query::Membership).await;
    if let Ok(Answer::Membership(membership)) = &members {
        node.roster.update(membership.clone());
    }
    // The totals are asked for second. Older ones would show a node down, and nothing at risk.
    let membership = node.roster.membership();
    let status = if members.is_ok() { ask(Query::Status).await } else { members };
    let directory = status.and_then(|answer| match answer {
        Answer::Status(status) => Ok(status),
        other => Err(unexpected(other)),
    });
    let report_bytes = REPORTS_BYTES / membership.members.len().max(1);
    let last_call = directory.is_ok().then_some(started + ALL_WITHIN);
    let (mut reports, heard) = collect_reports(node, &membership, last_call).await;
    let nodes = membership.members.iter().map(|(&id, member)| {
        let report = reports.remove(&id).flatten().map(|report| shorten(report, report_bytes));
        let is_late = report.is_none() && heard.contains(&id);
        let (address, domain) = (member.address.clone(), member.domain.clone());
        let (state, is_directory_only) = (member.state, member.is_directory_only());
        let programs_only = member.programs_only;
        NodeStatus { id, state, address, domain, is_directory_only, report, is_late, programs_only }
    });
    let mut nodes = Vec::from_iter(nodes);
    note_refusals(node, &mut nodes).await;
    PoolStatus { directory: directory.map_err(|error| error.to_string()), nodes }
}

/// Asks every member for its report. If some in service take long, also gives those that the leader has
/// heard meanwhile, and waits for them until `last_call`.
async fn collect_reports(
    node: &Node,
    membership: &Membership,
    last_call: Option<Instant>,
) -> (BTreeMap<NodeId, Option<NodeReport>>, BTreeSet<NodeId>) {
    let ask = |&id| async move { (id, peer::report(node, id).await) };
    let mut calls = FuturesUnordered::from_iter(membership.members.keys().map(ask));
    let (mut reports, deadline) = (BTreeMap::new(), Instant::now() + REPORT_WITHIN);
    while let Ok(Some((id, report))) = timeout_at(deadline, calls.next()).await {
        reports.insert(id, report);
    }
    let serving = membership.members.iter().filter(|(_, it)| it.state.serves());
    let mut heard = BTreeSet::from_iter(serving.map(|(&id, _)| id));
    let is_awaited = |heard: &BTreeSet<_>, reports: &BTreeMap<_, _>| {
        heard.iter().any(|id| !reports.contains_key(id))
    };
    let Some(last_call) = last_call.filter(|_| is_awaited(&heard, &reports)) else {
        return (reports, BTreeSet::new());
    };
    // A node that has lost its lease since is not among the overdue, so the members are asked for second.
    let ask = |query| {
        let left = last_call.saturating_duration_since(Instant::now());
        node.control.ask(query, Freshness::Newest, left)
    };
    match (ask(Query::Status).await, ask(Query::Membership).await) {
        (Ok(Answer::Status(status)), Ok(Answer::Membership(now))) => {
            node.roster.update(now);
            heard.retain(|&id| !status.safety.overdue.contains(&id) && node.roster.serves(id));
        }
        _ => heard.clear(),
    }
    while let Some(Some((id, report))) = calls.next().now_or_never() {
        reports.insert(id, report);
    }
    let mut awaited = BTreeSet::from_iter(heard.iter().filter(|id| !reports.contains_key(id)));
    while !awaited.is_empty()
        && let Ok(Some((id, report))) = timeout_at(last_call, calls.next()).await
    {
        awaited.remove(&id);
        reports.insert(id, report);
    }
    (reports, heard)
}

/// Adds to this node's report which of those without one are running with another key or protocol.
async fn note_refusals(node: &Node, nodes: &mut [NodeStatus]) {
    let silent = nodes.iter().filter(|it| it.report.is_none() && it.state != NodeState::Drained);
    let probes = silent.map(|it| async move {
        let is_refused = timeout(REFUSAL_WITHIN, node.network.is_refused_by(&it.address)).await;
        (is_refused == Ok(true)).then(|| (refusal_counter(it.id), 1))
    });
    let refusals = join_all(probes).await;
    let own = nodes.iter_mut().find(|it| it.id == node.config.node);
    if let Some(report) = own.and_then(|it| it.report.as_mut()) {
        report.counters.extend(refusals.into_iter().flatten());
    }
}

/// Leaves out the counters that are zero, and then the ends of the lists, until a report fits.
fn shorten(mut report: NodeReport, most_bytes: usize) -> NodeReport {
    for most_items in [MAX_DEPENDANTS, 64, 16, 4, 1] {
        if codec::encode(&report).len() <= most_bytes {
            break;
        }
        report.counters.retain(|_, value| *value > 0);
        report.ages_ms.truncate(most_items);
        report.dependants.truncate(most_items);
        report.processes.truncate(most_items);
        report.programs.truncate(most_items);
        report.written_by.sort_by_key(|&(_, bytes)| Reverse(bytes));
        report.written_by.truncate(most_items);
    }
    report
}

/// The latest come last. A node that does not answer is left out.
pub(crate) async fn gather_jobs(node: &Node, query: JobQuery) -> Vec<JobRecord> {
    let membership = node.roster.membership();
    let ask = |&id| timeout(REPORT_WITHIN, peer::jobs(node, id, query.clone()));
    let mut jobs = BTreeMap::new();
    for part in join_all(membership.members.keys().map(ask)).await.into_iter().flatten().flatten() {
        match jobs.entry((part.uid, part.name.clone())) {
            Entry::Vacant(first) => drop(first.insert(part)),
            Entry::Occupied(mut job) => job.get_mut().merge(part),
        }
    }
    let mut jobs = Vec::from_iter(jobs.into_values());
    jobs.sort_by_key(|job| job.seen_s.1);
    jobs.split_off(jobs.len().saturating_sub(MAX_LISTED_JOBS))
}

pub(crate) fn own_report(node: &Node) -> NodeReport {
    let role = node.control.role();
    let mut counters = node.host.metrics().read();
    counters.insert("flash_used_bytes".into(), node.store.used_bytes());
    let takes_none = node.store.has_no_drive() || node.roster.is_programs_only(node.config.node);
    let capacity_bytes = if takes_none { 0 } else { node.offered_flash_bytes() };
    counters.insert("flash_capacity_bytes".into(), capacity_bytes);
    counters.insert(NO_DRIVE.into(), node.store.has_no_drive().into());
    counters.insert("directory_only".into(), node.config.is_directory_only.into());
    let rivals = node.control.members_of_other_histories();
    counters
        .extend(rivals.into_iter().map(|id| (saltpan_proto::status::other_history_counter(id), 1)));
    let membership = node.roster.membership();
    let exposed = node.open_writes.under_protected(&membership);
    counters.insert("open_writes_under_protected".into(), exposed as u64);
    let up = membership.members.values().filter(|member| member.state == NodeState::Up);
    counters.insert("nodes_known_up".into(), up.count() as u64);
    NodeReport {
        pid: node.config.pid,
        dir: node.config.dir.clone(),
        voter: role.voter,
        leader: role.leader,
        counters,
        programs: node.programs.get().map_or(Vec::new(), |programs| programs.busiest()),
        processes: node.programs.get().map_or(Vec::new(), |programs| programs.processes()),
        dependants: node.dependants(&membership).into_iter().take(MAX_DEPENDANTS).collect(),
        ages_ms: node.ids.ages_ms(MAX_AGES),
        written_by: Vec::from_iter(node.written_by.lock().clone()),
        misplaced: node.control.misplaced_callers(),
        undiallable: node.roster.undiallable(node.host.now()),
        unreachable: node.roster.links.lock().cut(),
        at_limit: node.refusals.at_limit(node.host.now()),
        release: Release::own().clone(),
        noted_format: node.control.noted_format(),
    }
}

#[cfg(test)]
mod tests {
    use saltpan_proto::share::Payer;
    use saltpan_proto::status::Dependant;

    use super::*;

    #[test]
    fn the_reports_of_2500_busy_nodes_fit_one_answer() {
        let report = NodeReport {
            counters: (0..200).map(|n| (format!("{n:024}"), (n % 2) << 40)).collect(),
            dependants: vec![Dependant::default(); MAX_DEPENDANTS],
            written_by: (0..200).map(|uid| (Payer::User(uid), u64::from(uid) << 40)).collect(),
            ..NodeReport::default()
        };
        assert_eq!(shorten(report.clone(), REPORTS_BYTES / 512), report);
        let short = shorten(report, REPORTS_BYTES / 2500);
        assert!(2500 * codec::encode(&short).len() <= REPORTS_BYTES);
        assert_eq!((short.counters.len(), short.written_by[0].0), (100, Payer::User(199)));
    }
}
