//! Choosing an extent's layout and holders. Pure.
//!
//! The members are laid round a few fixed rings, and each ring is cut into *copysets* as wide as
//! the layout. A writer uses its copysets in turn, unless another is much less loaded. Three
//! simultaneous losses then destroy data only if they fall in one copyset, and each node talks to
//! few others.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use saltpan_proto::directory::{Home, Membership, RINGS, Rings};
use saltpan_proto::{Layout, NodeId, TOLERATED_LOSSES};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A writer that must leave its own copysets stays with another for this many placements, because
/// the directory keeps a list of each set that it uses.
const PLACEMENTS_PER_VISIT: u64 = 64;
/// A copyset with one late shard is passed over only if it was this many times slower than another.
const SLOWDOWN: u32 = 4;
/// A holder lags if its backlog is this many percent of the mean of its set.
const LAG_PERCENT: u64 = 150;
/// A narrower stripe takes more flash, so none is made once a holder is this full.
const NARROW_BELOW_PERCENT: u8 = 60;
/// A copyset with a member this much fuller than another node's gives way to the other.
const FULLNESS_MARGIN_PERCENT: u8 = 10;
/// In a small pool, a holder that is this full gives way to a node
const RELIEVE_FROM_PERCENT: u8 = 33;
/// that is this much emptier,
const RELIEF_MARGIN_PERCENT: u8 = 4;
/// except in one of this many placements: a writer learns how full a node is only by writing to it.
const PLACEMENTS_PER_LOOK: u64 = 13;
/// A stand-in takes a whole copyset's shards, so one that is this full gives way to the next.
const STAND_IN_BELOW_PERCENT: u8 = 80;

/// What an extent must survive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Protection {
    /// Any two losses.
    Saved,
    /// None: it can be recomputed.
    Scratch,
}

impl Protection {
    pub fn of(scratch: bool) -> Self {
        if scratch { Self::Scratch } else { Self::Saved }
    }

    /// About how much memory an extent takes while it is sent, with its parity.
    pub fn bytes_in_flight(self, extent_bytes: u64) -> u64 {
        match self {
            Self::Saved => extent_bytes + extent_bytes / 3,
            Self::Scratch => extent_bytes,
        }
    }
}

/// How busy and how full a holder is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Load {
    /// The large shards that this node is sending it. They pile up at a slow link, disk or processor alike.
    pub backlog: u64,
    /// How long its last one took.
    pub latency: Duration,
    pub full_percent: u8,
}

/// The nodes to choose from.
pub(crate) struct Candidates<'a> {
    pub membership: &'a Membership,
    pub rings: &'a Rings,
    /// Nodes that are `Up`, but not to be given shards now.
    pub avoid: &'a BTreeSet<NodeId>,
    pub load: &'a dyn Fn(NodeId) -> Load,
    /// Counts this node's placements. Taking the rings in turn loads them more evenly than chance.
    pub turn: u64,
}

impl Candidates<'_> {
    /// The best layout that can be placed now, with at most `most_data` data shards.
    pub fn layout(&self, protection: Protection, most_data: u8) -> Option<Layout> {
        self.layout_by(self.has_enough_domains(), protection, most_data)
    }

    /// Likewise, for holders that may share failure domains.
    pub fn layout_sharing(&self, protection: Protection, most_data: u8) -> Option<Layout> {
        self.layout_by(false, protection, most_data)
    }

    fn layout_by(&self, by_domain: bool, protection: Protection, most_data: u8) -> Option<Layout> {
        let (spare, mut domains) = (self.spares_due(protection), BTreeSet::new());
        let apart = self
            .members()
            .filter(|&id| self.is_eligible(id) && domains.insert(self.domain(id, by_domain)));
        let room = apart.take(usize::from(most_data + spare)).count().checked_sub(spare.into())?;
        // Parity is worth its cost only where it replaces two whole copies.
        let most_data = if spare < TOLERATED_LOSSES { 1 } else { most_data };
        (room > 0).then(|| Layout { data: room.min(most_data.into()) as u8, spare })
    }

    /// How many losses an extent must survive. A pool of one or two keeps a copy on each.
    pub fn spares_due(&self, protection: Protection) -> u8 {
        match protection {
            Protection::Scratch => 0,
            Protection::Saved => {
                self.rings.members().len().saturating_sub(1).min(TOLERATED_LOSSES.into()) as u8
            }
        }
    }

    /// Whether an extent of `layout` may be committed on just these `holders`.
    pub fn protects(
        &self,
        protection: Protection,
        layout: Layout,
        holders: impl Iterator<Item = NodeId>,
    ) -> bool {
        let by_domain = self.has_enough_domains();
        layout
            .is_protected(self.spares_due(protection), holders.map(|id| self.domain(id, by_domain)))
    }

    /// A holder for each position: the one in `kept` if there is one, else a new one. `near` is
    /// among them if it can be, so that a writer's first copy is local.
    pub fn fill(&self, kept: &[Option<NodeId>], near: NodeId) -> Option<Vec<NodeId>> {
        if let Some(set) = self.fill_at_home(kept) {
            return Some(set);
        }
        let has_no_seat =
            self.membership.members.get(&near).is_some_and(|it| it.is_programs_only());
        let near = if has_no_seat { self.rings.proxy_of(near)? } else { near };
        let anchor = kept
            .iter()
            .flatten()
            .next()
            .copied()
            .filter(|_| kept.contains(&Some(near)))
            .unwrap_or(near);
        let mut sets =
            (0..RINGS).map(|ring| self.fill_from_ring(kept, anchor, (self.turn + ring) % RINGS));
        let in_turn = sets.next()??;
        // Taking them in turn spreads the data evenly, so only a large difference counts. Latency
        // alone never does, since it is not measured again while a set is passed over.
        let backlog = |set: &[NodeId]| self.worst(set, |load| load.backlog);
        let latency = |set: &[NodeId]| self.worst(set, |load| load.latency);
        let least = sets.flatten().min_by_key(|set| backlog(set)).filter(|set| {
            let is_far_quicker = latency(&in_turn) > SLOWDOWN * latency(set);
            backlog(&in_turn) > 2 * backlog(set) + u64::from(!is_far_quicker)
        });
        let home = least.unwrap_or(in_turn);

        // A lone writer would fill its own copysets while the rest of the pool stood empty.
        let members = self.rings.members();
        let visit = xxh3_64_with_seed(&near.0.to_le_bytes(), self.turn / PLACEMENTS_PER_VISIT);
        let (before, after) = members.split_at(visit as usize % members.len().max(1));
        let other = *after.iter().chain(before).find(|&&id| self.is_eligible(id)).unwrap_or(&near);
        let away = self.fill_from_ring(kept, other, (visit >> 32) % RINGS)?;
        let fullness = |set: &[NodeId]| self.worst(set, |load| load.full_percent);
        let goes_away = fullness(&home) > fullness(&away).saturating_add(FULLNESS_MARGIN_PERCENT);
        Some(self.relieve(if goes_away { away } else { home }, kept))
    }

    /// Completes a set as its copyset's writers would, so that an absence makes one new set and not many.
    fn fill_at_home(&self, kept: &[Option<NodeId>]) -> Option<Vec<NodeId>> {
        let holders = Vec::from_iter(kept.iter().flatten().copied());
        let Home { ring, anchor } = self.rings.home_of(&holders, kept.len())?;
        let is_full = |&id: &NodeId| (self.load)(id).full_percent >= STAND_IN_BELOW_PERCENT;
        let near = self.rings.around(ring, anchor, kept.len()).take(4 * kept.len());
        let avoid = &near.filter(is_full).chain(self.avoid.iter().copied()).collect();
        Candidates { avoid, ..*self }
            .fill_from_ring(kept, anchor, ring)
            .filter(|set| set.iter().all(|id| holders.contains(id) || !is_full(id)))
    }

    /// Replaces the fullest new holders. On a short ring the copysets overlap, and the nodes that are in
    /// most of them would fill up first. In a large pool this would make too many sets.
    fn relieve(&self, mut set: Vec<NodeId>, kept: &[Option<NodeId>]) -> Vec<NodeId> {
        let percent = |id: NodeId| (self.load)(id).full_percent;
        if self.rings.members().len() >= 3 * set.len()
            || self.turn.is_multiple_of(PLACEMENTS_PER_LOOK)
        {
            return set;
        }
        let is_full = |&at: &usize| kept[at].is_none() && percent(set[at]) >= RELIEVE_FROM_PERCENT;
        let mut full: Vec<_> = (0..set.len()).filter(is_full).collect();
        full.sort_by_cached_key(|&at| Reverse(percent(set[at])));
        for at in full {
            let taken = self.domains_of(set.iter().copied().filter(|&id| id != set[at]));
            let by_domain = self.has_enough_domains();
            let free = (self.members())
                .filter(|&id| self.is_eligible(id) && !taken.contains(&self.domain(id, by_domain)));
            let emptier =
                free.filter(|&id| percent(id) + RELIEF_MARGIN_PERCENT <= percent(set[at]));
            set[at] = emptier.min_by_key(|&id| percent(id)).unwrap_or(set[at]);
        }
        set
    }

    /// As [`Self::fill`], but each new holder need only be in a domain that has the fewest so far. They
    /// are never all in one, since a holder that is replaced may only have been away.
    pub fn fill_sharing(&self, kept: &[Option<NodeId>], near: NodeId) -> Option<Vec<NodeId>> {
        let mut chosen: Vec<_> = kept.iter().flatten().copied().collect();
        let mut choose = || {
            let beside = |&id: &NodeId| {
                chosen.iter().filter(|&&it| self.domain(it, true) == self.domain(id, true)).count()
            };
            let ring = self.rings.around(self.turn % RINGS, near, kept.len());
            let id = ring
                .filter(|id| self.is_eligible(*id) && !chosen.contains(id))
                .min_by_key(beside)?;
            chosen.push(id);
            Some(id)
        };
        let all: Option<Vec<_>> = kept.iter().map(|holder| holder.or_else(&mut choose)).collect();
        all.filter(|all| self.count_domains(all.iter().copied()) > 1)
    }

    /// Those of `holders` that are in the failure domain of an earlier one, if enough domains are up to
    /// keep all apart. If only two are, likewise for holders that would not survive the loss of one.
    pub fn sharing(&self, holders: &[NodeId], spare: u8) -> Vec<NodeId> {
        let (by_domain, mut taken) = (self.has_enough_domains(), BTreeSet::new());
        let domain = |&id: &NodeId| self.domain(id, by_domain);
        let sharing =
            Vec::from_iter(holders.iter().copied().filter(|id| !taken.insert(domain(id))));
        let is_vital =
            |id| holders.iter().filter(|it| domain(it) == domain(id)).count() > spare.into();
        let is_avoidable = !sharing.is_empty()
            && (self.layout(Protection::Saved, 1).is_some()
                || (sharing.iter().any(is_vital)
                    && self.membership.lacks_third_domain_for_writes(self.avoid)));
        if is_avoidable { sharing } else { Vec::new() }
    }

    /// How many failure domains these nodes are in, or how many they are if domains do not count.
    pub fn count_domains(&self, nodes: impl Iterator<Item = NodeId>) -> usize {
        self.domains_of(nodes).len()
    }

    /// The position of a holder that a new stripe had better go without. Every stripe waits for its
    /// slowest holder, and in a small pool no other copyset avoids that one. A stripe of 5+2 sends
    /// only 3% more than one of 6+2.
    pub fn laggard(&self, set: &[NodeId]) -> Option<usize> {
        let backlogs = set.iter().map(|&id| (self.load)(id).backlog).enumerate().skip(1);
        let all: u64 = backlogs.clone().map(|(_, shards)| shards).sum();
        let (position, shards) = backlogs.max_by_key(|&(_, shards)| shards)?;
        let is_unavoidable = self.rings.members().len() < 2 * set.len();
        let lags = shards >= 4 && shards * (set.len() as u64 - 1) * 100 > all * LAG_PERCENT;
        let has_room = self.worst(set, |load| load.full_percent) < NARROW_BELOW_PERCENT;
        (is_unavoidable && lags && has_room).then_some(position)
    }

    /// Takes `anchor`, then the rest of its copyset, then the nodes that follow it on the ring.
    fn fill_from_ring(
        &self,
        kept: &[Option<NodeId>],
        anchor: NodeId,
        ring: u64,
    ) -> Option<Vec<NodeId>> {
        let mut taken = self.domains_of(kept.iter().flatten().copied());
        let by_domain = self.has_enough_domains();
        let vacancies = kept.iter().filter(|holder| holder.is_none()).count();
        let mut chosen: Vec<_> = std::iter::once(anchor)
            .chain(self.rings.around(ring, anchor, kept.len()))
            .filter(|&id| self.is_eligible(id) && taken.insert(self.domain(id, by_domain)))
            .take(vacancies)
            .collect();
        if chosen.len() < vacancies {
            return None;
        }
        chosen.reverse();
        kept.iter().map(|holder| holder.or_else(|| chosen.pop())).collect()
    }

    fn worst<T: Ord + Default>(&self, set: &[NodeId], figure: impl Fn(Load) -> T) -> T {
        set.iter().map(|&id| figure((self.load)(id))).max().unwrap_or_default()
    }

    fn members(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.rings.members().iter().copied()
    }

    fn is_eligible(&self, id: NodeId) -> bool {
        let member = self.membership.members.get(&id);
        member.is_some_and(|member| member.takes_shards()) && !self.avoid.contains(&id)
    }

    /// With fewer than three domains, holders can only be kept on different nodes.
    fn has_enough_domains(&self) -> bool {
        let mut domains = BTreeSet::new();
        self.members().any(|id| {
            domains.insert(self.domain(id, true)) && domains.len() > TOLERATED_LOSSES.into()
        })
    }

    fn domains_of(&self, nodes: impl Iterator<Item = NodeId>) -> BTreeSet<Domain<'_>> {
        let by_domain = self.has_enough_domains();
        nodes.map(|id| self.domain(id, by_domain)).collect()
    }

    fn domain(&self, id: NodeId, by_domain: bool) -> Domain<'_> {
        match self.membership.members.get(&id) {
            Some(member) if by_domain => Domain::Named(&member.domain),
            _ => Domain::Alone(id),
        }
    }
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Domain<'a> {
    Named(&'a str),
    Alone(NodeId),
}

#[cfg(test)]
mod study;

#[cfg(test)]
mod tests {
    use saltpan_proto::Incarnation;
    use saltpan_proto::directory::{Member, NodeState};

    use super::*;

    pub fn pool(nodes: u32, domains: u32, down: &[u32]) -> Membership {
        let member = |id: u32| Member {
            instance: 1,
            address: String::new(),
            domain: (id % domains).to_string(),
            incarnation: Incarnation(1),
            state: if down.contains(&id) { NodeState::Down } else { NodeState::Up },
            capacity_bytes: 1 << 30,
            programs_only: Default::default(),
        };
        Membership {
            members: (0..nodes).map(|id| (NodeId(id), member(id))).collect(),
            ..Membership::default()
        }
    }

    fn among(membership: &Membership) -> Candidates<'_> {
        static NOBODY: BTreeSet<NodeId> = BTreeSet::new();
        let rings = Box::leak(Box::new(Rings::of(membership)));
        Candidates { membership, rings, avoid: &NOBODY, load: &|_| Load::default(), turn: 0 }
    }

    #[test]
    fn the_layout_narrows_with_the_pool_but_keeps_two_spares() {
        let layout =
            |nodes, down: &[u32]| among(&pool(nodes, nodes, down)).layout(Protection::Saved, 6);
        assert_eq!(layout(8, &[]), Some(Layout { data: 6, spare: 2 }));
        assert_eq!(layout(8, &[1, 2]), Some(Layout { data: 4, spare: 2 }));
        assert_eq!(layout(5, &[1, 2]), Some(Layout::copies(3)));
        assert_eq!(layout(3, &[1]), None);
        assert_eq!(layout(2, &[]), Some(Layout::copies(2)));
    }

    #[test]
    fn holders_are_up_and_in_different_domains_with_the_writer_first() {
        let membership = pool(24, 4, &[5, 6]);
        for turn in 0..200 {
            let holders =
                Candidates { turn, ..among(&membership) }.fill(&[None; 4], NodeId(9)).unwrap();
            assert_eq!(holders[0], NodeId(9));
            assert_eq!(holders.iter().map(|id| id.0 % 4).collect::<BTreeSet<_>>().len(), 4);
            assert!(!holders.contains(&NodeId(5)) && !holders.contains(&NodeId(6)));
        }
    }

    #[test]
    fn writers_everywhere_load_every_node_alike_and_use_few_copysets() {
        let membership = pool(64, 64, &[]);
        let (mut shards, mut copysets) = ([0; 64], BTreeSet::new());
        for number in 0..6400 {
            let holders = Candidates { turn: u64::from(number / 64), ..among(&membership) }
                .fill(&[None; 8], NodeId(number % 64))
                .unwrap();
            holders.iter().for_each(|id| shards[id.0 as usize] += 1);
            copysets.insert(BTreeSet::from_iter(holders));
        }
        assert!(shards.iter().all(|count| (700..900).contains(count)), "{shards:?}");
        assert_eq!(copysets.len(), 8 * RINGS as usize);
    }

    #[test]
    fn a_holder_that_lags_is_avoided_by_another_copyset_or_else_left_out() {
        let load = |id: NodeId| Load { backlog: if id.0 == 3 { 9 } else { 2 }, ..Load::default() };
        let (small, large) = (pool(8, 8, &[]), pool(64, 64, &[]));
        for turn in 0..RINGS {
            let candidates = Candidates { load: &load, turn, ..among(&small) };
            let set = candidates.fill(&[None; 8], NodeId(0)).unwrap();
            assert_eq!(candidates.laggard(&set).map(|at| set[at]), Some(NodeId(3)));
            assert_eq!(among(&small).laggard(&set), None);
            let candidates = Candidates { load: &load, turn, ..among(&large) };
            let set = |writer| candidates.fill(&[None; 8], NodeId(writer)).unwrap();
            assert!((4..64).all(|writer| !set(writer).contains(&NodeId(3))));
        }
    }

    #[test]
    fn a_writer_whose_own_node_is_filling_up_goes_elsewhere() {
        let membership = pool(16, 16, &[]);
        let load =
            |id: NodeId| Load { full_percent: if id.0 == 3 { 60 } else { 5 }, ..Load::default() };
        let candidates = Candidates { load: &load, ..among(&membership) };
        let local = (0..100)
            .map(|visit| Candidates { turn: visit * PLACEMENTS_PER_VISIT, ..candidates })
            .filter(|candidates| candidates.fill(&[None], NodeId(3)) == Some(vec![NodeId(3)]));
        assert!(local.count() < 20);
    }
}
