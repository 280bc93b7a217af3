//! Which nodes keep the shards of the same extents. Pure.
//!
//! The members are laid round a few rings, and each ring is cut into *copysets* as wide as the layout.
//! Every set that has ever held data adds to the losses that can destroy some. So in a large pool a node
//! keeps its seats while it is away, and a new node shifts nobody. See journal/stable-copysets.md.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::membership::{Membership, NodeState};
use crate::{Layout, NodeId};

/// More rings spread a dead node's repair wider; fewer make a triple loss less likely to matter.
pub const RINGS: u64 = 4;
/// In a smaller pool most triples share a copyset anyway, and an even load matters more.
const STABLE_FROM_NODES: usize = 24;
/// Seats that are nearer than this may be in one copyset.
const SPACING: usize = 8;
const SEATS_TRIED: u64 = 128;

/// The order of the members on each ring. It changes only with the membership.
#[derive(Debug, Default)]
pub struct Rings {
    rings: [Ring; RINGS as usize],
    members: Vec<NodeId>,
    is_stable: bool,
    suits_wide_stripes: bool,
}

#[derive(Debug, Default)]
struct Ring {
    order: Vec<NodeId>,
    seats: BTreeMap<NodeId, usize>,
}

/// Names a copyset, given its width.
#[derive(Clone, Copy, Debug)]
pub struct Home {
    /// Its ring.
    pub ring: u64,
    /// One of its nodes.
    pub anchor: NodeId,
}

impl Membership {
    /// Notes that a new member is about to join a pool that holds data. Once the pool has doubled, most
    /// copysets are new anyway, and the rings are laid afresh.
    pub fn note_latecomer(&mut self, node: NodeId) {
        let members = || self.members.values().filter(|it| !it.is_programs_only());
        let domains = BTreeSet::from_iter(members().map(|it| &it.domain));
        self.latecomers.retain(|&it| it != node);
        if members().count() < STABLE_FROM_NODES
            || domains.len() < SPACING
            || members().count() <= 2 * self.latecomers.len()
        {
            self.latecomers.clear();
        } else {
            self.latecomers.push(node);
        }
    }

    fn domain_of(&self, node: NodeId) -> &str {
        self.members.get(&node).map_or("", |it| &it.domain)
    }
}

impl Rings {
    /// Nodes that are down keep their seats. So do drained ones, in a large pool that has few of them.
    pub fn of(membership: &Membership) -> Self {
        let Membership { members, latecomers, .. } = membership;
        let members = BTreeMap::from_iter(
            members.iter().filter(|(_, it)| it.offers_flash()).map(|(&id, it)| (id, it)),
        );
        let stays = |id: &NodeId| members.get(id).is_some_and(|it| it.state != NodeState::Drained);
        let staying = members.keys().filter(|id| stays(id)).count();
        let is_stable = staying >= STABLE_FROM_NODES && staying * 4 >= members.len() * 3;
        let latecomers = Vec::from_iter(
            latecomers.iter().copied().filter(|id| is_stable && members.contains_key(id)),
        );
        let first =
            members.keys().filter(|id| (is_stable || stays(id)) && !latecomers.contains(id));
        let first = Vec::from_iter(first.copied());
        let rings: [Ring; RINGS as usize] = std::array::from_fn(|ring| {
            let mut order = lay_ring(membership, &first, ring as u64);
            latecomers.iter().for_each(|&id| seat(membership, &mut order, id, ring as u64));
            Ring { seats: order.iter().copied().zip(0..).collect(), order }
        });
        let members = rings[0].order.iter().copied().filter(stays).collect();
        let suits_wide_stripes = spreads_evenly(membership, &rings[0].order, Layout::WIDE.width());
        Self { rings, members, is_stable, suits_wide_stripes }
    }

    /// Once round a ring: `anchor`'s copyset of `width`, starting at `anchor`, and then the rest.
    /// Parity goes last and is rarely read, so it falls to other nodes for each writer and ring.
    pub fn around(&self, ring: u64, anchor: NodeId, width: usize) -> impl Iterator<Item = NodeId> {
        let Ring { order, seats } = &self.rings[ring as usize];
        let at = seats.get(&anchor).copied().unwrap_or(0);
        let (start, width) = (at - at % width, width.min(order.len()));
        let steps = (at - start..width).chain(0..at - start).chain(width..order.len());
        steps.map(move |step| order[(start + step) % order.len()])
    }

    /// The member whose copysets a node without a seat writes to, so that such nodes do not all share one.
    pub fn proxy_of(&self, node: NodeId) -> Option<NodeId> {
        self.members.iter().copied().max_by_key(|&id| hash(id, node.0.into()))
    }

    /// The members that are not drained.
    pub fn members(&self) -> &[NodeId] {
        &self.members
    }

    /// Whether the pool is one in which copysets are kept stable.
    pub fn is_stable(&self) -> bool {
        self.is_stable
    }

    /// Whether the pool has enough failure domains of like size for [`Layout::WIDE`].
    pub fn suits_wide_stripes(&self) -> bool {
        self.suits_wide_stripes
    }

    /// In a stable pool, the copyset that has the most of these holders, if they fill over half of it.
    pub fn home_of(&self, holders: &[NodeId], width: usize) -> Option<Home> {
        let homes = (0..RINGS).zip(&self.rings).flat_map(|(ring, Ring { order, seats })| {
            let taken = Vec::from_iter(holders.iter().filter_map(|id| seats.get(id).copied()));
            BTreeSet::from_iter(taken.iter().map(|at| at - at % width)).into_iter().map(
                move |start| {
                    let is_in = |&&at: &&usize| (at + order.len() - start) % order.len() < width;
                    (taken.iter().filter(is_in).count(), Home { ring, anchor: order[start] })
                },
            )
        });
        let best = homes.take_while(|_| self.is_stable).max_by_key(|&(count, _)| count);
        best.filter(|&(count, _)| 2 * count > width).map(|(_, home)| home)
    }

    /// The moves that bring a full set nearer to its copyset: each from a holder that stands in, to a
    /// member that is up and has no shard. None puts two shards in one failure domain.
    pub fn moves_home(&self, membership: &Membership, holders: &[NodeId]) -> Vec<(NodeId, NodeId)> {
        let width = holders.len();
        let Some(Home { ring, anchor }) = self.home_of(holders, width) else { return Vec::new() };
        let home = Vec::from_iter(self.around(ring, anchor, width).take(width));
        let is_up = |id| membership.members.get(id).is_some_and(|it| it.state == NodeState::Up);
        let mut moves = Vec::new();
        for &to in home.iter().filter(|&id| is_up(id) && !holders.contains(id)) {
            let is_apart = |id| membership.domain_of(id) != membership.domain_of(to);
            let givers = holders.iter().filter(|&from| {
                !home.contains(from) && holders.iter().all(|id| id == from || is_apart(*id))
            });
            moves.extend(givers.map(|&from| (from, to)));
        }
        moves
    }
}

fn hash(id: NodeId, seed: u64) -> u64 {
    xxh3_64_with_seed(&id.0.to_le_bytes(), seed)
}

/// Whether stripes of `width` would load the nodes alike. Those that a domain has beyond the size of the
/// `width`th largest sit at the end of a ring, where their copysets all borrow the same few nodes.
fn spreads_evenly(membership: &Membership, nodes: &[NodeId], width: usize) -> bool {
    let mut sizes = BTreeMap::new();
    nodes.iter().for_each(|&id| *sizes.entry(membership.domain_of(id)).or_insert(0) += 1);
    let mut sizes = Vec::from_iter(sizes.into_values());
    sizes.sort_by_key(|&size| Reverse(size));
    sizes.get(width - 1).is_some_and(|least| {
        let surplus: usize = sizes[..width].iter().map(|size| size - least).sum();
        surplus <= width.min(nodes.len() / (width + 1))
    })
}

/// Takes one node of each domain in turn, the largest domains first. A copyset with two nodes of one
/// domain would have to borrow from the next, whose node would then carry both loads.
fn lay_ring(membership: &Membership, nodes: &[NodeId], ring: u64) -> Vec<NodeId> {
    let mut domains: BTreeMap<&str, Vec<NodeId>> = BTreeMap::new();
    nodes.iter().for_each(|&id| domains.entry(membership.domain_of(id)).or_default().push(id));
    let mut domains = Vec::from_iter(domains.into_values());
    domains.iter_mut().for_each(|nodes| nodes.sort_by_cached_key(|&id| hash(id, ring)));
    domains.sort_by_cached_key(|nodes| (Reverse(nodes.len()), hash(nodes[0], ring)));
    let rounds = 0..domains.first().map_or(0, Vec::len);
    rounds.flat_map(|at| domains.iter().map_while(move |nodes| nodes.get(at))).copied().collect()
}

/// Gives a latecomer the seat of an earlier node, which moves to the end. If the latecomers went to the
/// end themselves, a new rack would sit side by side.
fn seat(membership: &Membership, order: &mut Vec<NodeId>, new: NodeId, ring: u64) {
    let len = order.len();
    let fits = |id, at: usize| {
        let mut near = (at + 1).saturating_sub(SPACING)..len.min(at + SPACING);
        near.all(|it| it == at || membership.domain_of(order[it]) != membership.domain_of(id))
    };
    let draws = (1..=SEATS_TRIED).map(|attempt| hash(new, attempt * RINGS + ring));
    let mut seats = draws.filter_map(|draw| Some(draw.checked_rem(len as u64)? as usize));
    let at = seats.find(|&at| fits(new, at) && fits(order[at], len)).unwrap_or(len);
    order.push(new);
    order.swap(at, len);
}
