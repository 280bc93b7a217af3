//! Leader discovery: looks for the leader while any call suspects it, and works out why there is none.
//!
//! Every node does this at once, just when the voters have an election to hold. So a voter *holds*
//! each poll until it knows of a new leader, and other nodes are asked only when the voters fail.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use saltpan_proto::NodeId;
use tokio::time::{Instant, sleep, timeout};

use crate::recovery_poll::remedy;
use crate::shared::{RelayRoute, Shared};
use crate::voter_set::{VoterSet, list};
use crate::wire::{Activity, Call, LEADER_POLL_HOLD, Report};

pub(super) const ROUND: Duration = Duration::from_millis(50);
const POLL_TIMEOUT: Duration = Duration::from_secs(1);
/// The pause before a node that did not answer is asked again, for each member of the pool.
const RETRY_PAUSE_PER_MEMBER: Duration = Duration::from_micros(500);
const RELAY_PAUSE: Duration = Duration::from_millis(250);
/// The voters that we know may all have been replaced, so other nodes are asked too: this many in
/// each round while no voter answers, and otherwise one whenever the search has gone on so long.
const OTHERS_PER_ROUND: usize = 3;
const ASK_ANOTHER_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Search {
    /// A frozen node is not asked again, and holds nobody else up.
    under_way: BTreeSet<String>,
    /// The voters through which the leader is being asked.
    relays_under_way: BTreeSet<String>,
    /// What each address last said, or `None` if it did not answer, and when.
    reports: BTreeMap<String, (Option<Report>, Instant)>,
    rounds_without_leader: u32,
    others_asked_at: Option<Instant>,
}

impl Search {
    /// What an address has said or failed to say lately, if it has been asked.
    fn recent(&self, address: &str) -> Option<Option<Activity>> {
        let (report, at) = self.reports.get(address)?;
        (at.elapsed() < 2 * POLL_TIMEOUT).then(|| report.as_ref().map(|report| report.activity))
    }

    fn activity(&self, address: &str) -> Activity {
        self.recent(address).flatten().unwrap_or_default()
    }
}

pub(crate) async fn run(shared: Arc<Shared>) {
    let search = Arc::new(Mutex::new(Search::default()));
    loop {
        shared.leader_suspected.notified().await;
        try_relays(&shared, &search);
        let addresses = addresses_to_ask(&shared, &mut search.lock());
        for address in addresses {
            if search.lock().under_way.insert(address.clone()) {
                shared.host.spawn(ask(shared.clone(), search.clone(), address));
            }
        }
        sleep(ROUND).await;
    }
}

/// While the leader does not answer, calls go through a voter that still hears it. All are tried at
/// once: taking them in turn could outlast this node's lease.
fn try_relays(shared: &Arc<Shared>, search: &Arc<Mutex<Search>>) {
    let Some(leader) = shared.leader.lock().as_ref().map(|leader| leader.address.clone()) else {
        return;
    };
    let mut known = search.lock();
    let answered = known.reports.get(&leader).filter(|(report, _)| report.is_some());
    if answered.is_some_and(|(_, at)| at.elapsed() < 2 * LEADER_POLL_HOLD) {
        return;
    }
    for via in shared.relays_to(&leader) {
        if known.activity(&via) == Activity::Following && known.relays_under_way.insert(via.clone())
        {
            let route = RelayRoute { leader: leader.clone(), via };
            shared.host.spawn(try_relay(shared.clone(), search.clone(), route));
        }
    }
}

async fn try_relay(shared: Arc<Shared>, search: Arc<Mutex<Search>>, route: RelayRoute) {
    if timeout(POLL_TIMEOUT, shared.answers_through(&route.via, &route.leader)).await == Ok(true) {
        *shared.relay_route.lock() = Some(route.clone());
    }
    sleep(RELAY_PAUSE.max(retry_pause(&shared))).await;
    search.lock().relays_under_way.remove(&route.via);
}

fn retry_pause(shared: &Shared) -> Duration {
    RETRY_PAUSE_PER_MEMBER * shared.view.lock().membership.members.len() as u32
}

fn addresses_to_ask(shared: &Shared, search: &mut Search) -> BTreeSet<String> {
    let mut addresses = shared.view.lock().voter_addresses();
    let has_leader = addresses.iter().any(|voter| search.activity(voter) == Activity::Leading);
    search.rounds_without_leader = if has_leader { 0 } else { search.rounds_without_leader + 1 };
    let is_absent =
        |voter: &String| matches!(search.recent(voter), Some(None | Some(Activity::Absent)));
    // Each costs a connection, and in a large pool thousands of nodes are searching.
    if search.others_asked_at.is_some_and(|at| at.elapsed() < retry_pause(shared)) {
        return addresses;
    }
    let count = if addresses.iter().all(is_absent) {
        OTHERS_PER_ROUND
    } else if ROUND * search.rounds_without_leader >= ASK_ANOTHER_AFTER {
        search.rounds_without_leader = 0;
        1
    } else {
        return addresses;
    };
    search.others_asked_at = Some(Instant::now());
    let mut others = Vec::from_iter(&shared.all_addresses() - &addresses);
    others.retain(|other| *other != shared.config.address);
    for _ in 0..count.min(others.len()) {
        addresses.insert(others.swap_remove(shared.host.random() as usize % others.len()));
    }
    addresses
}

/// The first poll of a search is not held, so that a relay or a diagnosis does not wait for it.
async fn ask(shared: Arc<Shared>, search: Arc<Mutex<Search>>, address: String) {
    let sender = shared.sender();
    // Of two nodes that disagree on an address, one has missed a move.
    let may_be_behind =
        shared.recorded_elsewhere().is_some() || !shared.misplaced_callers().is_empty();
    let membership = may_be_behind.then(|| shared.view.lock().membership.changed);
    let call = if !may_be_behind && search.lock().activity(&address) > Activity::Absent {
        let term = shared.leader.lock().as_ref().map_or(0, |leader| leader.term);
        Call::AwaitLeader { sender, after_term: term }
    } else {
        Call::Poll { sender, membership }
    };
    let report = timeout(POLL_TIMEOUT, shared.ask_for_report(&address, shared.request(call))).await;
    let report = report.ok().and_then(Result::ok);
    let pause = report.is_none().then(|| retry_pause(&shared));
    {
        let mut search = search.lock();
        search.reports.insert(address.clone(), (report, Instant::now()));
        let reports = search.reports.values().filter_map(|(report, _)| report.as_ref());
        let reports = reports.map(|report| (report.sender.node, report)).collect();
        let diagnosis = diagnose(shared.config.node, &shared.view.lock().voter_set, &reports);
        *shared.diagnosis.lock() = diagnosis;
    }
    if let Some(pause) = pause {
        sleep(pause).await;
    }
    search.lock().under_way.remove(&address);
}

fn diagnose(own: NodeId, voter_set: &VoterSet, reports: &BTreeMap<NodeId, &Report>) -> String {
    let of_voters = || voter_set.all_voters().filter_map(|node| reports.get(&node));
    let silent: Vec<NodeId> = voter_set.all_voters().filter(|n| !reports.contains_key(n)).collect();
    let rebuilding = of_voters().filter(|report| report.is_rebuilding);
    let mut best_informed =
        rebuilding.chain(reports.get(&own).filter(|_| voter_set.votes(own))).chain(of_voters());
    if voter_set.voters.is_empty() {
        "no node that answers knows of the directory; start the pool's other nodes, and check this \
         node's seeds"
            .into()
    } else if let Some(leader) = of_voters().find(|report| report.activity == Activity::Leading) {
        let node = leader.sender.node;
        format!("the directory's leader, node {node}, did not answer in time; try again")
    } else if let Some(problem) = best_informed.find_map(|it| it.problem.clone()) {
        problem
    } else if voter_set.is_quorum(|node| reports.contains_key(&node)) {
        "the directory's voters have no leader that this node can reach yet; try again".into()
    } else {
        format!(
            "the directory is stopped or cut off: only {} of its {} voters (nodes {}) answer; {}",
            of_voters().count(),
            voter_set.all_voters().count(),
            list(voter_set.all_voters()),
            remedy(&silent)
        )
    }
}
