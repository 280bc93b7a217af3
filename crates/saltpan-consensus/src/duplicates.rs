//! Looks for other processes with this node's id, before this one joins or votes.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use saltpan_proto::directory::{Member, NodeState};
use saltpan_proto::{Incarnation, TOLERATED_LOSSES};
use saltpan_runtime::Lane;
use tokio::time::{sleep, timeout};

use crate::shared::Shared;
use crate::wire::{Reply, Report};

/// How long the last ways to an address are waited for, once most have failed. They may lead
/// through frozen voters.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(250);
const WATCH_INTERVAL: Duration = Duration::from_secs(1);
const RECHECK_PAUSE: Duration = Duration::from_millis(50);

/// Keeps asking the address on record until this process has joined. A clone that has kept the
/// leader's address sends its own calls to itself, and so never gets as far as [`prepare_join`].
pub(crate) async fn watch_until_joined(shared: Arc<Shared>) {
    loop {
        sleep(WATCH_INTERVAL).await;
        match shared.own_member() {
            Some(member) if member.instance == shared.instance() => return,
            Some(_) if shared.is_fenced() => check_old_address(&shared).await,
            Some(member) => drop(has_duplicate(&shared, &member.address).await),
            None => {}
        }
    }
}

/// The incarnation that this process's next `Join` ends. Never returns if the process is to stop instead.
pub(crate) async fn prepare_join(shared: &Shared) -> Incarnation {
    let member = shared.own_member();
    if let Some(member) = &member
        && member.instance != shared.instance()
    {
        // A duplicate of lower rank is not waited for: the directory accepts only one of two joins.
        if member.state != NodeState::Down {
            has_duplicate(shared, &member.address).await;
        }
        succeed(shared, member);
    }
    let after = member.map_or(Incarnation(0), |member| member.incarnation);
    if !shared.with_claim(|claim| claim.begin_join(after)) {
        std::future::pending::<()>().await;
    }
    after
}

/// Ends the fence around a node that has moved, if its old address is deserted. It cannot join to
/// do that while the directory has no leader.
pub(crate) async fn check_old_address(shared: &Shared) {
    if let Some(member) = shared.own_member().filter(|_| shared.is_fenced())
        && !has_duplicate(shared, &member.address).await
    {
        succeed(shared, &member);
    }
}

/// Returns once no other process has this node's id at any of `addresses`, nor at the one in the
/// directory. Says whether that was so at once.
pub(crate) async fn await_none(shared: &Shared, mut addresses: BTreeSet<String>) -> bool {
    addresses.extend(shared.own_member().map(|member| member.address));
    addresses.remove(&shared.config.address);
    let mut is_first_look = true;
    while join_all(addresses.iter().map(|at| has_duplicate(shared, at))).await.contains(&true)
        || shared.with_claim(|claim| claim.lost_to().is_some())
    {
        is_first_look = false;
        sleep(RECHECK_PAUSE).await;
    }
    is_first_look
}

fn succeed(shared: &Shared, member: &Member) {
    if member.address != shared.config.address {
        shared.with_claim(|claim| {
            if claim.lost_to().is_none() {
                claim.succeeds = claim.succeeds.max(member.incarnation);
            }
        });
    }
}

/// Whether another process with this node's id answers at `address`. This one gives way to it if
/// it has the higher rank.
async fn has_duplicate(shared: &Shared, address: &str) -> bool {
    let duplicate = find(shared, address).await.filter(|report| {
        report.sender.node == shared.config.node && report.rank.instance != shared.instance()
    });
    if let Some(duplicate) = &duplicate {
        shared.with_claim(|claim| claim.handle_duplicate(duplicate.rank, address));
    }
    duplicate.is_some()
}

/// Asks directly and through the voters, so that one bad link does not hide a running node. Only
/// the voters can tell who has this process's own address.
async fn find(shared: &Shared, address: &str) -> Option<Report> {
    let (request, relays) = (shared.poll_request(None), shared.relays_to(address));
    let mut ways: FuturesUnordered<_> =
        relays.iter().map(|via| shared.call_through(via, address, &request).boxed()).collect();
    if address != shared.config.address {
        ways.push(shared.call(address, Lane::Control, request.clone()).boxed());
    }
    let most = ways.len().saturating_sub(TOLERATED_LOSSES.into()).max(1);
    let report = |answer| match answer {
        Ok(Reply::Report(report)) => std::future::ready(Some(report)),
        _ => std::future::ready(None),
    };
    match ways.by_ref().take(most).filter_map(report).next().await {
        Some(report) => Some(report),
        None => timeout(STRAGGLER_TIMEOUT, ways.filter_map(report).next()).await.ok().flatten(),
    }
}
