//! Looks for another process with this node's id at its address on record, and gives way to it.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use saltpan_proto::directory::NodeState;
use saltpan_proto::{Incarnation, TOLERATED_LOSSES};
use saltpan_runtime::Lane;
use tokio::time::{sleep, timeout};

use crate::shared::Shared;
use crate::wire::Reply;

/// How long the last ways to an address are waited for, once most have failed. They may lead
/// through frozen voters.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(250);
const WATCH_INTERVAL: Duration = Duration::from_secs(1);

/// Runs for as long as the node does. A clone that has kept the leader's address sends its own calls
/// to itself, and so never gets as far as [`prepare_join`].
pub(crate) async fn watch(shared: Arc<Shared>) {
    loop {
        sleep(WATCH_INTERVAL).await;
        if let Some(on_record) = shared.recorded_elsewhere() {
            look_at(&shared, &on_record).await;
        } else if shared.own_member().is_some() && !shared.with_claim(|claim| claim.has_joined()) {
            look_at_own_address(&shared).await;
        }
    }
}

/// The incarnation that this process's next `Join` ends. Never returns if the process is to stop instead.
pub(crate) async fn prepare_join(shared: &Shared) -> Incarnation {
    let member = shared.own_member();
    if member
        .as_ref()
        .is_some_and(|it| it.instance != shared.instance() && it.state != NodeState::Down)
    {
        look_at_own_address(shared).await;
    }
    if shared.with_claim(|claim| claim.lost_to().is_some()) {
        std::future::pending::<()>().await;
    }
    member.map_or(Incarnation(0), |member| member.incarnation)
}

/// Any answer will do, since the node there refuses this one. One that is itself misplaced gives none.
async fn look_at(shared: &Shared, address: &str) {
    let answer = shared.exchange(address, Lane::Control, shared.poll_request(None)).await;
    if answer.is_ok_and(|answer| answer.standing.node == shared.config.node)
        && shared.recorded_elsewhere().is_some_and(|on_record| on_record == address)
    {
        shared.with_claim(|claim| claim.give_way(address));
    }
}

/// Only the voters can tell who has this process's own address. All are asked, so that one bad link
/// does not hide a running node.
async fn look_at_own_address(shared: &Shared) {
    let address = &shared.config.address;
    let (request, relays) = (shared.poll_request(None), shared.relays_to(address));
    let mut ways: FuturesUnordered<_> =
        relays.iter().map(|via| shared.call_through(via, address, &request)).collect();
    let most = ways.len().saturating_sub(TOLERATED_LOSSES.into()).max(1);
    let report = |answer| match answer {
        Ok(Reply::Report(report)) => std::future::ready(Some(report)),
        _ => std::future::ready(None),
    };
    let found = match ways.by_ref().take(most).filter_map(report).next().await {
        Some(report) => Some(report),
        None => timeout(STRAGGLER_TIMEOUT, ways.filter_map(report).next()).await.ok().flatten(),
    };
    if found
        .is_some_and(|it| it.sender.node == shared.config.node && it.instance != shared.instance())
    {
        shared.with_claim(|claim| claim.give_way(address));
    }
}
