//! Whether a node that has stayed at its address hears nodes that call from new ones.
//!
//! If most voters have moved, they may be a copy of the pool that lacks this node. Nothing that they
//! say tells the two apart, so the node's `seeds` decide. A node that has moved itself hears everyone.

use std::collections::BTreeMap;
use std::time::Duration;

use saltpan_proto::NodeId;
use tokio::time::Instant;

use crate::histories::{Histories, is_recent};
use crate::pool_view::PoolView;
use crate::rivals::{Standing, is_elsewhere};
use crate::shared::Shared;
use crate::wire::Call;

/// A leader that has lost its quorum stops renewing leases within this long.
const LONE_LEADER_LASTS: Duration = Duration::from_secs(2);

/// Whom a node has heard in its own history.
#[derive(Default)]
pub(crate) struct Contacts {
    heard_at: BTreeMap<NodeId, Instant>,
    /// A seed that has answered from another address than the one on record.
    moved_seed: Option<Standing>,
    /// The unknown addresses from which it has lately been called, each with its first and last call.
    strangers: BTreeMap<String, (Instant, Instant)>,
}

impl Contacts {
    pub fn handle_heard(&mut self, node: NodeId) {
        self.heard_at.insert(node, Instant::now());
    }

    /// How long it is since any of these was heard.
    pub fn silence_of(&self, nodes: impl Iterator<Item = NodeId>) -> Duration {
        let silences = nodes.filter_map(|node| Some(self.heard_at.get(&node)?.elapsed()));
        silences.min().unwrap_or(Duration::MAX)
    }

    /// Returns since when calls have been coming from this address.
    fn handle_stranger(&mut self, address: &str) -> Instant {
        let now = Instant::now();
        self.strangers.retain(|_, (_, last)| is_recent(Some(*last)));
        let (first, last) = self.strangers.entry(address.into()).or_insert((now, now));
        *last = now;
        *first
    }
}

/// Whether the node has had a lease renewed, or heard voters that leave too few elsewhere to run a
/// directory. Only what is recent counts, and came after `since`.
fn has_own_pool(
    histories: &Histories,
    view: &PoolView,
    own: NodeId,
    since: Option<Instant>,
) -> bool {
    let counts = |at: Option<Instant>, since| is_recent(at) && at >= since;
    let heard_at = |node| histories.contacts.heard_at.get(&node).copied();
    counts(histories.renewed_at, since.map(|since| since + LONE_LEADER_LASTS))
        || view.voter_set.meets_every_quorum(|node| node == own || counts(heard_at(node), since))
}

impl Shared {
    /// Takes in the answer to a call that this node made to the address `to`.
    pub fn note_answer(&self, to: &str, other: &Standing) {
        if other.node != self.config.node
            && self.config.seeds.iter().any(|seed| seed == to)
            && is_elsewhere(&self.view.lock(), other)
        {
            self.histories.lock().contacts.moved_seed = Some(other.clone());
        }
    }

    /// Whether a call must be refused, since it may come from a copy that has yet to log its branch.
    pub fn refuses_caller(&self, other: &Standing, call: &Call) -> bool {
        let (view, own) = (self.view.lock(), &self.config);
        let is_on_record = |node, address: &String| {
            view.membership.members.get(&node).is_some_and(|it| it.address == *address)
        };
        let is_known = is_on_record(other.node, &other.address)
            || view.addresses.get(&other.node) == Some(&other.address)
            || own.seeds.contains(&other.address);
        if is_known || !is_on_record(own.node, &own.address) {
            return false;
        }
        let mut histories = self.histories.lock();
        if histories.contacts.moved_seed.as_ref().is_some_and(|seed| is_elsewhere(&view, seed)) {
            return false;
        }
        // A copy may start the moment that this node's pool stops, so that must show itself afresh.
        // A relay teaches no address, and is how a clone looks for its original.
        let since = (!matches!(call, Call::Relay { .. }))
            .then(|| histories.contacts.handle_stranger(&other.address));
        if !has_own_pool(&histories, &view, own.node, None) {
            histories.note_unknown_caller(other);
        }
        !has_own_pool(&histories, &view, own.node, since)
    }
}
