//! Finds the peers that this node cannot reach although they have their leases. The leader hears both
//! ends of such a link, so only they can tell `status` of it.
//!
//! Each second the node dials one peer in turn, and calls a few that have failed it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use saltpan_proto::{Incarnation, NodeId};
use tokio::time::{sleep, timeout};

use crate::node::Node;
use crate::shards::peer;

const CHECK_EVERY: Duration = Duration::from_secs(1);
/// Long enough for one lost packet to be sent again.
const DIAL_WITHIN: Duration = Duration::from_millis(1500);
/// A peer that is dead or frozen has lost its lease by then.
const CUT_AFTER: Duration = Duration::from_secs(5);
/// A loaded network may fail one call or two.
const FAILURES_TO_REPORT: u32 = 3;
const MOST_SUSPECTS: usize = 16;

/// The peers that have failed every call since one failed. Pure.
#[derive(Default)]
pub(crate) struct Links(BTreeMap<NodeId, Suspect>);

struct Suspect {
    incarnation: Incarnation,
    since: Duration,
    failures: u32,
    is_being_called: bool,
    is_cut: bool,
}

impl Links {
    fn suspect(&mut self, now: Duration, peer: NodeId, incarnation: Incarnation) {
        if self.0.len() < MOST_SUSPECTS {
            let (since, failures, is_being_called, is_cut) = (now, 1, false, false);
            self.0.entry(peer).or_insert(Suspect {
                incarnation,
                since,
                failures,
                is_being_called,
                is_cut,
            });
        }
    }

    /// Forgets those that no longer serve in the same incarnation, and gives the others to call now.
    fn poll(&mut self, serving: impl Fn(NodeId) -> Option<Incarnation>) -> Vec<NodeId> {
        self.0.retain(|&peer, it| serving(peer) == Some(it.incarnation));
        let idle = self.0.iter_mut().filter_map(|(&peer, it)| {
            (!std::mem::replace(&mut it.is_being_called, true)).then_some(peer)
        });
        idle.collect()
    }

    fn handle_call(&mut self, now: Duration, peer: NodeId, is_answered: bool) {
        if is_answered {
            self.0.remove(&peer);
        } else if let Some(it) = self.0.get_mut(&peer) {
            (it.failures, it.is_being_called) = (it.failures.saturating_add(1), false);
            it.is_cut = it.failures >= FAILURES_TO_REPORT && now >= it.since + CUT_AFTER;
        }
    }

    pub fn cut(&self) -> Vec<NodeId> {
        self.0.iter().filter(|(_, it)| it.is_cut).map(|(&peer, _)| peer).collect()
    }
}

pub(crate) async fn check_for_ever(node: Arc<Node>) {
    let (own, mut turn) = (node.config.node, node.config.node);
    loop {
        sleep(CHECK_EVERY).await;
        let (membership, now) = (node.roster.membership(), node.host.now());
        // Without a lease, this node does not learn who else has lost one.
        let serving = |peer| {
            let member = membership.members.get(&peer).filter(|it| it.state.serves());
            member.filter(|_| peer != own && node.lease.incarnation().is_some())
        };
        let round = membership.members.range(turn..).skip(1).chain(&membership.members);
        if let Some((&peer, member)) = round.into_iter().find(|it| serving(*it.0).is_some()) {
            turn = peer;
            node.host.spawn(dial(node.clone(), peer, member.incarnation, member.address.clone()));
        }
        let failing = node.roster.failing(now).into_iter();
        let unreachable = Vec::from_iter(failing.filter(|&it| node.roster.is_unreachable(it, now)));
        let mut links = node.roster.links.lock();
        for (peer, member) in unreachable.into_iter().filter_map(|it| Some((it, serving(it)?))) {
            links.suspect(now, peer, member.incarnation);
        }
        let suspects = links.poll(|peer| serving(peer).map(|it| it.incarnation));
        if !suspects.is_empty() {
            let calls = join_all(suspects.into_iter().map(|peer| call(node.clone(), peer)));
            node.host.spawn(async move { drop(calls.await) });
        }
    }
}

/// A dial leaves no connection behind, which matters among thousands of peers.
async fn dial(node: Arc<Node>, peer: NodeId, incarnation: Incarnation, address: String) {
    let started = node.host.now();
    if timeout(DIAL_WITHIN, node.network.can_dial(&address)).await != Ok(true) {
        node.roster.links.lock().suspect(started, peer, incarnation);
    }
}

async fn call(node: Arc<Node>, peer: NodeId) {
    let is_answered = peer::echo(&node, peer, Bytes::new()).await;
    node.roster.links.lock().handle_call(node.host.now(), peer, is_answered);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_is_cut_once_its_calls_have_failed_for_longer_than_a_lease_and_until_one_is_answered()
    {
        let (mut links, peer, s) = (Links::default(), NodeId(1), Duration::from_secs);
        let mut call = |second, is_answered, incarnation| {
            links.suspect(s(second), peer, Incarnation(incarnation));
            for peer in links.poll(|_| Some(Incarnation(incarnation))) {
                links.handle_call(s(second), peer, is_answered);
            }
            links.cut() == [peer]
        };
        assert_eq!([0, 2, 4, 6].map(|it| call(it, false, 1)), [false, false, false, true]);
        assert!(!call(7, true, 1));
        assert_eq!([8, 10, 14].map(|it| call(it, false, 1)), [false, false, true]);
        assert!(!call(15, false, 2), "it has restarted");
    }
}
