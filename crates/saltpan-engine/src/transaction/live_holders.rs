//! The rule that a commit counts only holders that have answered since its end call began.
//!
//! A lease says only that a node was alive some seconds ago. A holder that had died by the time of the end
//! call would use up one of the two losses that the commit is promised to survive. The puts of a small
//! commit are sent during its end call, so it asks nothing more.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use saltpan_proto::directory::{
    Answer, HoldersCursor, HoldersPage, HoldersQuery, Query, Unpublished,
};
use saltpan_proto::planted::Bug;
use saltpan_proto::release::Gate;
use saltpan_proto::{Error, Incarnation, NodeId, Result, ShardKey, Size, TOLERATED_LOSSES};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use super::open_extent::OpenExtent;
use super::outgoing::Outgoing;
use crate::calls::{Backoff, KEEP_TRYING_FOR, unpack};
use crate::membership::roll_call::Moment;
use crate::node::Node;
use crate::shards::peer;

/// How far the last holders may lag behind the others, beyond the time that those took, before the work of
/// doing without them starts. It stops if they answer after all.
const MAX_LAG: Duration = Duration::from_millis(400);
/// Through how many other nodes a holder is called that this node cannot reach.
const RELAYS: usize = 3;

/// Some holders, each with one of its shards.
pub(super) type Holders = BTreeMap<NodeId, ShardKey>;

fn has_answered(node: &Node, holder: NodeId, since: Moment) -> bool {
    holder == node.config.node
        || node.roster.roll_call.answer_since(holder, since).is_some()
        || Bug::TrustedLeases.is_planted()
}

/// The holders of these extents that have not answered. An answer from a later incarnation than the one
/// that took the shard is left to the directory, which turns the record down.
pub(super) fn unheard<'a>(
    node: &Node,
    extents: impl IntoIterator<Item = &'a OpenExtent>,
    since: Moment,
) -> Holders {
    let mut holders = Holders::new();
    for placed in extents.into_iter().filter(|it| it.is_saved()).filter_map(OpenExtent::placed) {
        holders.extend(placed.extent.shards());
    }
    holders.retain(|&holder, _| !has_answered(node, holder, since));
    holders
}

/// Calls the holders, and waits until all have answered or failed, or the last few lag. Those calls go on.
pub(super) async fn call(node: &Arc<Node>, holders: Holders, since: Moment) {
    let start = |(holder, key)| {
        let ((done, is_done), caller) = (oneshot::channel::<()>(), node.clone());
        node.host.spawn(async move {
            let confirm = async {
                caller.count("holders_called", 1);
                let _ = peer::confirm(&caller, holder, key).await;
            };
            caller.roster.roll_call.call_in_turn(holder, since, confirm).await;
            drop(done);
        });
        is_done
    };
    let started = Instant::now();
    let mut calls: FuturesUnordered<_> = holders.into_iter().map(start).collect();
    while calls.len() > TOLERATED_LOSSES.into() {
        calls.next().await;
    }
    while let Ok(Some(_)) = timeout(started.elapsed() + MAX_LAG, calls.next()).await {}
}

/// Takes a transaction's placed extents off the holders that do not answer.
pub(super) async fn replace_silent(outgoing: &Outgoing, since: Moment) -> Result<()> {
    let node = &outgoing.node;
    loop {
        let holders = unheard(node, outgoing.extents().iter().map(|it| &**it), since);
        if holders.is_empty() {
            return Ok(());
        }
        let called = BTreeSet::from_iter(holders.keys().copied());
        let is_silent = |holder| called.contains(&holder) && !has_answered(node, holder, since);
        Box::pin(call(node, holders.clone(), since)).await;
        // A call may fail while its holder is away, and only an answer stops the work of replacing it.
        let call_again = async {
            loop {
                sleep(MAX_LAG).await;
                let silent = holders.iter().filter(|it| is_silent(*it.0));
                call(node, silent.map(|(&holder, &key)| (holder, key)).collect(), since).await;
            }
        };
        tokio::select! {
            biased;
            gone_round = Box::pin(outgoing.go_round(&is_silent)) => gone_round?,
            () = Box::pin(call_again) => {}
        }
    }
}

/// Waits until the bytes that a change will publish are protected by holders that have answered. The
/// leader has them repaired as soon as a holder loses its lease. Gives up once that makes no headway.
pub(crate) async fn await_protected(
    node: &Arc<Node>,
    of: &Unpublished,
    since: Moment,
) -> Result<()> {
    if !node.roster.membership().format.allows(Gate::HoldersQuery) {
        return Ok(());
    }
    let (mut silent, mut backoff) = (BTreeSet::new(), Backoff::new());
    let mut least_exposed = (u64::MAX, Instant::now());
    loop {
        let HoldersPage { holders, exposed_bytes, .. } = holders_of(node, of, &silent).await?;
        if exposed_bytes == 0 || Bug::TrustedStaging.is_planted() {
            let unheard = call_listed(node, holders, since).await;
            if unheard.is_empty() {
                return Ok(());
            }
            silent.extend(unheard);
            continue;
        }
        node.count("publications_held_back", 1);
        if exposed_bytes < least_exposed.0 {
            least_exposed = (exposed_bytes, Instant::now());
        } else if least_exposed.1.elapsed() >= KEEP_TRYING_FOR {
            return Err(Error::unavailable(format!(
                "{} of the new values have lost a holder, and could not be protected again; see \
                 `saltpan status`, and try again",
                Size(exposed_bytes)
            )));
        }
        silent.clear();
        backoff.wait().await;
    }
}

/// All the pages, as one.
async fn holders_of(
    node: &Node,
    of: &Unpublished,
    silent: &BTreeSet<NodeId>,
) -> Result<HoldersPage> {
    let mut all = HoldersPage { more: Some(HoldersCursor::default()), ..HoldersPage::default() };
    while let Some(from) = all.more {
        let query = HoldersQuery { of: of.clone(), silent: silent.clone(), from };
        let page = unpack!(node.ask(Query::Holders(query)).await?, Answer::Holders(it) => it)?;
        for (holder, listed) in page.holders {
            all.holders.entry(holder).or_insert(listed);
        }
        (all.exposed_bytes, all.more) = (all.exposed_bytes + page.exposed_bytes, page.more);
    }
    Ok(all)
}

/// Gives those of the holders that do not answer in the incarnation in which the directory lists them.
///
/// Other nodes have written these shards, and nothing would repair them if only this node's link to their
/// holder were cut. So a holder that it cannot reach is also called through some of the others.
async fn call_listed(
    node: &Arc<Node>,
    holders: BTreeMap<NodeId, (Incarnation, ShardKey)>,
    since: Moment,
) -> Vec<NodeId> {
    let is_heard = |holder: &NodeId| {
        *holder == node.config.node
            || node.roster.roll_call.answer_since(*holder, since) == Some(holders[holder].0)
    };
    let unheard = || holders.iter().filter(|it| !is_heard(it.0)).map(|(&id, it)| (id, it.1));
    // An earlier answer may be from another incarnation than the listed one.
    call(node, unheard().collect(), node.roster.roll_call.now()).await;
    if unheard().next().is_some() {
        let membership = node.roster.membership();
        let (failing, members) = (node.roster.failing(node.host.now()), membership.members.keys());
        let may_relay = |id: &NodeId| {
            *id != node.config.node
                && node.roster.serves(*id)
                && !failing.contains(id)
                && (!holders.contains_key(id) || is_heard(id))
        };
        let relays = Vec::from_iter(members.copied().filter(may_relay).take(RELAYS));
        let ways = unheard().flat_map(|it| relays.iter().map(move |&via| (via, it)));
        let mut calls: FuturesUnordered<_> =
            ways.map(|(via, (holder, key))| peer::confirm_via(node, via, holder, key)).collect();
        let answers = async { while unheard().next().is_some() && calls.next().await.is_some() {} };
        let _ = timeout(MAX_LAG, answers).await;
    }
    unheard().map(|(holder, _)| holder).collect()
}
