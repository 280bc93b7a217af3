//! Whether a node that has stayed at its address hears nodes that call from new ones.
//!
//! If most voters have moved, they may be a copy of the pool that lacks this node. Nothing that they
//! say tells the two apart, so the node's `seeds` decide. A node that has moved itself hears everyone.
//!
//! Fewer may be a copy's too. Their own `seeds` show that, if those name only the copy's machines.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use saltpan_proto::NodeId;
use tokio::time::Instant;

use crate::Config;
use crate::histories::{Histories, RECENT, is_recent};
use crate::pool_view::PoolView;
use crate::rivals::{Standing, is_elsewhere, may_be_copy};
use crate::shared::Shared;
use crate::wire::{Call, Reply};

/// A leader that has lost its quorum stops renewing leases within this long.
const LONE_LEADER_LASTS: Duration = Duration::from_secs(2);

/// What a caller gets.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Trust {
    /// It is refused.
    None,
    /// It is answered, but its address is not kept. This node would call there once its pool stops.
    Guest,
    Full,
}

/// Whom a node has heard in its own history.
#[derive(Default)]
pub(crate) struct Contacts {
    heard_at: BTreeMap<NodeId, Instant>,
    /// A seed that has answered from another address than the one on record.
    moved_seed: Option<Standing>,
    /// The unknown addresses from which it has lately been called, each with its first and last call.
    strangers: BTreeMap<String, (Instant, Instant)>,
    /// Addresses that it had kept, and has [forgotten](forget_moves). Calls may be under way there.
    forgotten: BTreeSet<String>,
    /// A seed has answered that knows the pool, and is no stray.
    has_seed_in_pool: bool,
    /// The seeds that have answered, and have not found their originals running. This node counts
    /// as one.
    sole_seeds: BTreeSet<String>,
}

impl Contacts {
    pub fn handle_heard(&mut self, node: NodeId) {
        self.heard_at.insert(node, Instant::now());
    }

    /// Whether the node has moved or is new, and its `seeds` may be those of a copy: none is on
    /// record or has turned out to be the pool's, and they have not all moved here with it.
    pub fn is_stray(&self, view: &PoolView, own: &Config) -> bool {
        let members = view.membership.members.values().map(|member| &member.address);
        !view.voter_set.voters.is_empty()
            && !is_on_record(view, own.node, &own.address)
            && !self.has_seed_in_pool
            && !members.chain(view.voter_set.addresses.values()).any(|it| own.seeds.contains(it))
            && own.seeds.iter().chain([&own.address]).any(|it| !self.sole_seeds.contains(it))
    }

    fn has_moved_seed(&self, view: &PoolView) -> bool {
        self.moved_seed.as_ref().is_some_and(|seed| is_elsewhere(view, seed))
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

fn is_on_record(view: &PoolView, node: NodeId, address: &str) -> bool {
    view.membership.members.get(&node).is_some_and(|member| member.address == address)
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

/// Whether the node's pool has stopped, and may need `caller` to start again. While it runs, a node
/// that has moved joins, and the membership then has its address.
fn may_need(histories: &Histories, view: &PoolView, own: NodeId, caller: NodeId) -> bool {
    let lease_end = histories.renewed_at.map(|at| at + RECENT);
    !is_recent(histories.renewed_at)
        && !is_recent(histories.contacts.heard_at.get(&caller).copied())
        && has_own_pool(histories, view, own, lease_end)
}

/// Whether it has lately heard, at their addresses on record, voters that meet every quorum.
fn have_most_stayed(contacts: &Contacts, view: &PoolView, own: NodeId) -> bool {
    let moved = view.moved_voters();
    let is_heard = |node| is_recent(contacts.heard_at.get(&node).copied());
    view.voter_set
        .meets_every_quorum(|node| node == own || (is_heard(node) && !moved.contains_key(&node)))
}

/// Goes back to the addresses on record, if `caller` makes a quorum with the voters that were taken
/// for moved. They may all be a copy that has started in steps, unless the directory has
/// [restarted with them](PoolView::has_restarted_at).
fn forget_moves(contacts: &mut Contacts, view: &mut PoolView, caller: NodeId) {
    let (mut kept, moved): (BTreeMap<_, _>, BTreeMap<_, _>) =
        view.moved_voters().into_iter().partition(|(node, at)| view.has_restarted_at(*node, at));
    if moved.keys().all(|&node| node == caller)
        || !view.voter_set.is_quorum(|node| node == caller || moved.contains_key(&node))
    {
        return;
    }
    let PoolView { addresses, membership, voter_set, .. } = view;
    for (node, address) in std::mem::take(addresses) {
        if kept.contains_key(&node) {
            continue;
        }
        let member = membership.members.get(&node).map(|member| &member.address);
        let on_record = member.or(voter_set.addresses.get(&node));
        addresses.extend(on_record.map(|it| (node, it.clone())));
        if on_record != Some(&address) {
            contacts.heard_at.remove(&node);
            contacts.strangers.remove(&address);
            contacts.forgotten.insert(address);
        }
    }
    addresses.append(&mut kept);
}

impl Shared {
    /// Takes in the answer to a call that this node made to the address `to`.
    pub fn note_answer(&self, to: &str, other: &Standing, reply: &Reply) {
        let own = &self.config;
        let is_seed = other.node != own.node && own.seeds.iter().any(|seed| seed == to);
        let is_refused = matches!(reply, Reply::Declined { .. });
        if !is_seed && !is_refused {
            return;
        }
        let view = self.view.lock();
        let mut histories = self.histories.lock();
        if is_seed && is_elsewhere(&view, other) {
            histories.contacts.moved_seed = Some(other.clone());
        }
        histories.contacts.has_seed_in_pool |= is_seed && !other.is_stray && other.members_up > 0;
        if is_refused
            && is_on_record(&view, other.node, &other.address)
            && histories.contacts.is_stray(&view, own)
        {
            histories.note_refused_by(other);
        }
    }

    /// The process at `address` has answered a poll, and may speak for its node. A node that
    /// knows no members cannot judge that.
    pub fn note_speaker(&self, address: &str) {
        let own = &self.config;
        let counts = address == own.address || own.seeds.iter().any(|seed| seed == address);
        if counts && !self.view.lock().membership.members.is_empty() {
            self.histories.lock().contacts.sole_seeds.insert(address.into());
        }
    }

    /// Whether the answer from `to` must be dropped. A node learns of a restart only at an address
    /// on record, or from a seed. A voter is safe while it hears most voters where they were: it
    /// leads clones to their originals.
    pub fn doubts_answer(&self, to: &str, other: &Standing) -> bool {
        let (view, own) = (self.view.lock(), &self.config);
        let contacts = &self.histories.lock().contacts;
        let is_forgotten = contacts.forgotten.contains(&other.address)
            && view.addresses.get(&other.node) != Some(&other.address);
        let is_safe =
            || view.voter_set.votes(own.node) && have_most_stayed(contacts, &view, own.node);
        (is_forgotten || (may_be_copy(&view, other) && !is_safe()))
            && is_on_record(&view, own.node, &own.address)
            && !own.seeds.iter().any(|seed| seed == to)
            && !contacts.has_moved_seed(&view)
    }

    /// A call may come from a copy that has yet to log its branch.
    pub fn trust_in(&self, other: &Standing, call: &Call) -> Trust {
        let (mut view, own) = (self.view.lock(), &self.config);
        let is_known = is_on_record(&view, other.node, &other.address)
            || view.addresses.get(&other.node) == Some(&other.address)
            || own.seeds.contains(&other.address);
        if is_known || !is_on_record(&view, own.node, &own.address) {
            return Trust::Full;
        }
        let mut histories = self.histories.lock();
        if histories.contacts.has_moved_seed(&view) {
            return Trust::Full;
        }
        forget_moves(&mut histories.contacts, &mut view, other.node);
        // A copy may start the moment that this node's pool stops, so that must show itself afresh.
        // A relay teaches no address, and is how a clone looks for its original.
        let is_relay = matches!(call, Call::Relay { .. });
        let since = (!is_relay).then(|| histories.contacts.handle_stranger(&other.address));
        if !has_own_pool(&histories, &view, own.node, None) {
            histories.note_unknown_caller(other);
        }
        if !has_own_pool(&histories, &view, own.node, since) || (other.is_stray && !is_relay) {
            Trust::None
        } else if !other.is_stray && may_need(&histories, &view, own.node, other.node) {
            Trust::Full
        } else {
            Trust::Guest
        }
    }
}
