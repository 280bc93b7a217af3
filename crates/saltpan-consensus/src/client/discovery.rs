//! Leader discovery: looks for the leader while any call suspects it, and works out why there is none.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use saltpan_proto::NodeId;
use tokio::time::{sleep, timeout};

use crate::recovery_poll::remedy;
use crate::shared::{RelayRoute, Shared};
use crate::voter_set::{VoterSet, list};
use crate::wire::{Activity, Report};

pub(super) const ROUND: Duration = Duration::from_millis(50);
const POLL_TIMEOUT: Duration = Duration::from_secs(1);
const RELAY_PAUSE: Duration = Duration::from_millis(250);
/// The voters that we know may all have been replaced, so a few other nodes are asked too.
const OTHERS_PER_ROUND: usize = 3;

#[derive(Default)]
struct Search {
    /// A frozen node is not asked again, and holds nobody else up.
    under_way: BTreeSet<String>,
    /// The voters through which the leader is being asked.
    relays_under_way: BTreeSet<String>,
    /// The last answer from each address that gave one when it was last asked.
    reports: BTreeMap<String, Report>,
}

pub(crate) async fn run(shared: Arc<Shared>) {
    let search = Arc::new(Mutex::new(Search::default()));
    loop {
        shared.leader_suspected.notified().await;
        try_relays(&shared, &search);
        let addresses = addresses_to_ask(&shared, &search.lock());
        for address in addresses {
            if search.lock().under_way.insert(address.clone()) {
                shared.host.spawn(ask(shared.clone(), search.clone(), address));
            }
        }
        sleep(ROUND).await;
    }
}

/// While the leader does not answer, calls go through the voter that last got an answer from it.
/// All are tried at once: taking them in turn could outlast this node's lease.
fn try_relays(shared: &Arc<Shared>, search: &Arc<Mutex<Search>>) {
    let Some(leader) = shared.leader.lock().as_ref().map(|leader| leader.address.clone()) else {
        return;
    };
    let mut known = search.lock();
    if known.reports.contains_key(&leader) && !known.under_way.contains(&leader) {
        return;
    }
    for via in shared.relays_to(&leader) {
        if known.relays_under_way.insert(via.clone()) {
            let relay_route = RelayRoute { leader: leader.clone(), via };
            shared.host.spawn(try_relay_route(shared.clone(), search.clone(), relay_route));
        }
    }
}

async fn try_relay_route(shared: Arc<Shared>, search: Arc<Mutex<Search>>, relay_route: RelayRoute) {
    let answers =
        timeout(POLL_TIMEOUT, shared.answers_through(&relay_route.via, &relay_route.leader)).await;
    if answers == Ok(true) {
        *shared.relay_route.lock() = Some(relay_route.clone());
    }
    sleep(RELAY_PAUSE).await;
    search.lock().relays_under_way.remove(&relay_route.via);
}

fn addresses_to_ask(shared: &Shared, search: &Search) -> BTreeSet<String> {
    let mut addresses = shared.view.lock().voter_addresses();
    let leads =
        |address| search.reports.get(address).is_some_and(|r| r.activity == Activity::Leading);
    if !addresses.iter().any(leads) {
        let mut others = Vec::from_iter(&shared.all_addresses() - &addresses);
        others.retain(|other| *other != shared.config.address);
        for _ in 0..OTHERS_PER_ROUND.min(others.len()) {
            addresses.insert(others.swap_remove(shared.host.random() as usize % others.len()));
        }
    }
    addresses
}

async fn ask(shared: Arc<Shared>, search: Arc<Mutex<Search>>, address: String) {
    let report = timeout(POLL_TIMEOUT, shared.poll(&address, false)).await;
    let mut search = search.lock();
    search.under_way.remove(&address);
    match report {
        Ok(Ok(report)) => search.reports.insert(address, report),
        _ => search.reports.remove(&address),
    };
    let reports = search.reports.values().map(|report| (report.sender.node, report)).collect();
    let diagnosis = diagnose(&shared.view.lock().voter_set, &reports);
    *shared.diagnosis.lock() = diagnosis;
}

fn diagnose(voter_set: &VoterSet, reports: &BTreeMap<NodeId, &Report>) -> String {
    let of_voters = || voter_set.all_voters().filter_map(|node| reports.get(&node));
    let silent: Vec<NodeId> = voter_set.all_voters().filter(|n| !reports.contains_key(n)).collect();
    if voter_set.voters.is_empty() {
        "no node that answers knows of the directory; start the pool's other nodes, and check this \
         node's seeds"
            .into()
    } else if let Some(leader) = of_voters().find(|report| report.activity == Activity::Leading) {
        let node = leader.sender.node;
        format!("the directory's leader, node {node}, did not answer in time; try again")
    } else if let Some(problem) = of_voters().find_map(|report| report.problem.clone()) {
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
