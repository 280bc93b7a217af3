//! Putting a copyset's extents into groups, and choosing who keeps their parity.
//!
//! A group has one user's extents only. They tend to be overwritten together, and no user's data
//! then waits for another's, or takes flash for it.

use std::sync::Arc;
use std::time::Duration;

use saltpan_proto::share::Payer;
use saltpan_proto::{NodeId, TxnId};
use saltpan_runtime::Lane;
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::matcher::{Decision, MAX_WAIT};
use super::state::Waiter;
use super::{Alone, Offer, PARITIES, Reply, Request, Sealed, call, copyset};
use crate::node::Node;
use crate::shards::peer;

/// How long no groups are made after there was no room for one.
const PAUSE: Duration = Duration::from_secs(30);

pub(super) async fn find_group(
    node: &Arc<Node>,
    writer: NodeId,
    payer: Payer,
    member_bytes: u64,
    offer: Option<Offer>,
) -> Reply {
    let (copyset, is_overfull) = copyset(node, payer, writer);
    let is_paused = node.host.now() < *node.grouping.matchmaker.paused_until.lock();
    // Parity is as long as the longest member, so nodes of another size stay apart.
    let is_alike = member_bytes == node.config.member_bytes();
    if is_paused || is_overfull || !is_alike || !copyset.contains(&writer) {
        return Reply::Matched { outcome: Err(Alone::NoGroup), has_company: false };
    }
    let (answer, mut outcome) = oneshot::channel();
    let has_company = {
        let (mut matchers, now) = (node.grouping.matchmaker.matchers.lock(), node.host.now());
        matchers.retain(|_, matcher| !matcher.is_idle(now));
        let matcher = matchers.entry(payer).or_default();
        matcher.handle_writer(now, writer, offer.map(|offer| (offer, answer)));
        matcher.has_company(now, copyset.len().saturating_sub(PARITIES))
    };
    let outcome = loop {
        start_groups(node, payer, &copyset);
        if let Ok(outcome) = timeout(MAX_WAIT, &mut outcome).await {
            break outcome.unwrap_or(Err(Alone::NoGroup));
        }
    };
    Reply::Matched { outcome, has_company }
}

pub(super) fn hurry(node: &Arc<Node>, txn: TxnId, payer: Payer) {
    if let Some(matcher) = node.grouping.matchmaker.matchers.lock().get_mut(&payer) {
        matcher.handle_hurry(|(offer, _)| offer.txn == txn);
    }
    start_groups(node, payer, &copyset(node, payer, txn.node).0);
}

fn start_groups(node: &Arc<Node>, payer: Payer, copyset: &[NodeId]) {
    let (mut matchers, now) = (node.grouping.matchmaker.matchers.lock(), node.host.now());
    let Some(matcher) = matchers.get_mut(&payer) else { return };
    while let Some(decision) = matcher.poll(now, copyset.len().saturating_sub(PARITIES)) {
        // Dropping a waiter tells it that it is alone.
        if let Decision::Group(waiters) = decision
            && let Some(parity) = choose_parity(node, copyset, &waiters)
        {
            node.host.spawn(have_encoded(node.clone(), payer, waiters, parity));
        }
    }
}

/// The two least busy nodes that have no member. The first counts as busier from now on.
fn choose_parity(
    node: &Node,
    copyset: &[NodeId],
    waiters: &[Waiter],
) -> Option<[NodeId; PARITIES]> {
    let members: Vec<_> = waiters.iter().map(|(offer, _)| offer.txn.node).collect();
    // A member that has dropped out of the copyset might share a domain with a node that is in it.
    if !members.iter().all(|member| copyset.contains(member)) {
        return None;
    }
    let mut others: Vec<_> = copyset.iter().copied().filter(|id| !members.contains(id)).collect();
    let turn = node.host.random() as usize % others.len().max(1);
    others.rotate_left(turn);
    let mut encoding = node.grouping.matchmaker.encoding.lock();
    others.sort_by_key(|id| encoding.get(id).copied().unwrap_or(0));
    let parity = *others.first_chunk()?;
    *encoding.entry(others[0]).or_default() += 1;
    Some(parity)
}

async fn have_encoded(
    node: Arc<Node>,
    payer: Payer,
    waiters: Vec<Waiter>,
    [encoder, second_parity]: [NodeId; PARITIES],
) {
    let (offers, answers): (Vec<_>, Vec<_>) = waiters.into_iter().unzip();
    let request = Request::Encode { payer, offers, second_parity };
    let encoded =
        call(&node, encoder, Lane::Urgent, request).await.and_then(|answer| match answer {
            (peer::Reply::Group(Reply::Encoded(encoded)), _) => encoded,
            _ => Err(Alone::NoGroup),
        });
    node.grouping.matchmaker.encoding.lock().entry(encoder).and_modify(|count| *count -= 1);
    match encoded {
        Ok(Sealed { members, loads }) => {
            loads.into_iter().for_each(|(holder, load)| node.roster.note_load(holder, load));
            answers.into_iter().zip(members).for_each(|(to, placed)| drop(to.send(Ok(placed))));
        }
        Err(alone) => {
            match (alone, node.host.now()) {
                (Alone::Silent(silent), now) => node.roster.suspect(silent, now),
                (Alone::NoRoom, now) => *node.grouping.matchmaker.paused_until.lock() = now + PAUSE,
                (Alone::NoGroup, _) => {}
            }
            answers.into_iter().for_each(|to| drop(to.send(Err(alone))));
        }
    }
}
