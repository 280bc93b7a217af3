//! What the production placement does on 512 and 1,024 nodes. To see the figures:
//!
//!     cargo test --release -p saltpan-engine --lib study -- --nocapture

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::ops::Range;
use std::time::Duration;

use itertools::Itertools;
use saltpan_proto::directory::{Member, Membership, NodeState};
use saltpan_proto::{Layout, NodeId};

use super::tests::pool;
use super::{Candidates, Load, Rings};

const WIDTH: usize = 8;
/// 60 TB in extents of 60 MiB puts about 15,000 shards on each of 512 nodes.
const SHARDS_REPAIRED: u64 = 15_000;

struct Study {
    nodes: u32,
    width: usize,
    membership: Membership,
    rings: Rings,
}

impl Study {
    fn new(nodes: u32, domains: u32, down: &[u32]) -> Self {
        let membership = pool(nodes, domains, down);
        Self { nodes, width: WIDTH, rings: Rings::of(&membership), membership }
    }

    /// Nobody's load is known.
    fn place(&self, kept: &[Option<NodeId>], near: NodeId, random: u64) -> Vec<NodeId> {
        let (membership, rings) = (&self.membership, &self.rings);
        let candidates = Candidates {
            membership,
            rings,
            avoid: &BTreeSet::new(),
            load: &|_| Load::default(),
            turn: random,
        };
        candidates.fill(kept, near).unwrap()
    }

    /// 1,000 writers, dealt round the nodes, each with four extents.
    fn busiest_over_mean(&self) -> f64 {
        let writes = (0..4000).map(|extent| (NodeId(extent / 4 % self.nodes), extent.into()));
        let shards = writes
            .flat_map(|(node, random)| self.place(&vec![None; self.width], node, random))
            .counts();
        *shards.values().max().unwrap() as f64 * f64::from(self.nodes) / (4000 * self.width) as f64
    }

    /// A storm in which each node keeps three stripes in flight, and each domain is a machine whose link
    /// takes one shard at a time, in `shard_us`. Gives the busiest node over the mean, and the seconds.
    fn timed_storm(&self, domains: u32, shard_us: impl Fn(u32) -> u64) -> (f64, f64) {
        const STRIPES: u64 = 66;
        let (membership, rings, nodes) = (&self.membership, &self.rings, self.nodes as usize);
        let (mut turns, mut shards) = (vec![0; nodes], vec![0; nodes]);
        let mut free_at = vec![0; domains as usize];
        let mut arrivals = vec![Vec::<(NodeId, Range<u64>)>::new(); nodes];
        let mut loads = vec![vec![Load::default(); nodes]; nodes];
        let mut starts: BinaryHeap<_> = (0..3 * nodes).map(|at| Reverse((0, at % nodes))).collect();
        while let Some(Reverse((now, writer))) = starts.pop() {
            if turns[writer] == STRIPES {
                continue;
            }
            for (holder, sent) in arrivals[writer].extract_if(.., |(_, sent)| sent.end <= now) {
                let load = &mut loads[writer][holder.0 as usize];
                load.backlog -= 1;
                load.latency = Duration::from_micros(sent.end - sent.start);
            }
            let load = &|id: NodeId| loads[writer][id.0 as usize];
            let (avoid, turn) = (&BTreeSet::new(), turns[writer]);
            let candidates = Candidates { membership, rings, avoid, load, turn };
            let mut landed = now;
            for holder in candidates.fill(&[None; WIDTH], NodeId(writer as u32)).unwrap() {
                shards[holder.0 as usize] += 1;
                if holder.0 as usize != writer {
                    let link = &mut free_at[(holder.0 % domains) as usize];
                    *link = now.max(*link) + shard_us(holder.0 % domains);
                    arrivals[writer].push((holder, now..*link));
                    loads[writer][holder.0 as usize].backlog += 1;
                    landed = landed.max(*link);
                }
            }
            turns[writer] += 1;
            starts.push(Reverse((landed, writer)));
        }
        let busiest = f64::from(*shards.iter().max().unwrap()) / (STRIPES as f64 * WIDTH as f64);
        (busiest, *free_at.iter().max().unwrap() as f64 / 1e6)
    }

    fn copysets(&self, widths: &[usize]) -> BTreeSet<Vec<NodeId>> {
        let writes = (0..u64::from(self.nodes) * 32).cartesian_product(widths);
        let place =
            |(random, &width)| self.place(&vec![None; width], NodeId(random as u32 / 32), random);
        writes.map(place).map(|set| set.into_iter().sorted().collect()).collect()
    }

    /// The chance that three nodes drawn at random hold shards of one extent.
    fn fatal_percent(&self, copysets: &BTreeSet<Vec<NodeId>>) -> f64 {
        let triples = copysets.iter().flat_map(|set| set.iter().tuple_combinations::<(_, _, _)>());
        let nodes = f64::from(self.nodes);
        100.0 * triples.unique().count() as f64 / (nodes * (nodes - 1.0) * (nodes - 2.0) / 6.0)
    }
}

/// Repairs the loss of node 0. Returns how many shards each node reads out, and takes in.
fn repair(nodes: u32, copysets: &mut BTreeSet<Vec<NodeId>>) -> [BTreeMap<NodeId, u64>; 2] {
    let (after, dead) = (Study::new(nodes, nodes, &[0]), NodeId(0));
    let harmed: Vec<_> = copysets.extract_if(.., |set| set.contains(&dead)).collect();
    let [mut sources, mut targets] = [BTreeMap::new(), BTreeMap::new()];
    for (random, set) in (0..SHARDS_REPAIRED).zip(harmed.iter().cycle()) {
        let kept: Vec<_> = set.iter().map(|&id| (id != dead).then_some(id)).collect();
        let near = *kept.iter().flatten().nth(random as usize % (WIDTH - 1)).unwrap();
        let holders = after.place(&kept, near, random / harmed.len() as u64);
        for &id in &holders {
            *if set.contains(&id) { &mut sources } else { &mut targets }.entry(id).or_default() +=
                1;
        }
        copysets.insert(holders.into_iter().sorted().collect());
    }
    [sources, targets]
}

#[test]
fn a_storm_is_spread_and_few_triple_losses_matter() {
    for nodes in [512, 1024] {
        let study = Study::new(nodes, nodes, &[]);
        let (busiest, mut copysets) = (study.busiest_over_mean(), study.copysets(&[WIDTH]));
        let full = study.fatal_percent(&copysets);
        let mixed = study.fatal_percent(&study.copysets(&[3, 4, 5, 6, 7, WIDTH]));
        let [sources, targets] = repair(nodes, &mut copysets);
        println!(
            "{nodes} nodes: busiest/mean {busiest:.2}; three losses destroy data {full:.3}% of the time \
             with 6+2 alone, {mixed:.3}% with every width, {:.3}% with 6+2 after one repair, \
             which reads from {} nodes and writes to {}",
            study.fatal_percent(&copysets),
            sources.len(),
            targets.len()
        );
        assert!(busiest <= 1.25 && mixed < 0.25);
    }
}

#[test]
fn a_storm_is_spread_over_racks_too() {
    let figures = [234, 32, 16, 13, 8].map(|domains| {
        let study = Study::new(512, domains, &[]);
        let busiest = study.busiest_over_mean();
        let fatal = study.fatal_percent(&study.copysets(&[WIDTH]));
        println!(
            "512 nodes in {domains} domains: busiest/mean {busiest:.2}; three losses destroy data \
             {fatal:.3}% of the time with 6+2 alone"
        );
        busiest
    });
    assert!(figures.iter().all(|&busiest| busiest <= 1.25), "{figures:?}");
}

#[test]
fn a_storm_goes_round_a_slow_machine_but_not_round_small_differences() {
    let study = Study::new(512, 85, &[]);
    let within =
        |percent: u64| move |domain: u32| 3500 + 35 * (u64::from(domain) * 37 % 85) * percent / 85;
    let figures = [0, 20, 50, 100].map(|percent| study.timed_storm(85, within(percent)));
    let slow = [3, 10]
        .map(|times| study.timed_storm(85, |domain| if domain == 7 { 3500 * times } else { 3500 }));
    println!(
        "busiest/mean and seconds, if machines differ by up to 0, 20, 50, 100%: {figures:.2?}"
    );
    println!("if one is 3 or 10 times slower: {slow:.2?}");
    assert!(figures.iter().all(|&(busiest, _)| busiest <= 1.15));
    // Taking the copysets strictly in turn, these would be 29 and 97.
    assert!(slow.iter().all(|&(_, seconds)| seconds < 20.0));
}

impl Study {
    /// Takes in a change of the membership: old data is repaired and homed, and new data is written.
    fn settle(&mut self, sets: BTreeSet<Vec<NodeId>>) -> BTreeSet<Vec<NodeId>> {
        self.rings = Rings::of(&self.membership);
        let is_up = |id: &NodeId| self.membership.members[id].state == NodeState::Up;
        let mut settled = Vec::new();
        for mut set in sets {
            let kept = Vec::from_iter(set.iter().map(|id| Some(*id).filter(is_up)));
            if kept.contains(&None) {
                let tasks = kept.iter().flatten().cartesian_product(0..super::RINGS);
                settled.extend(tasks.map(|(&near, turn)| self.place(&kept, near, turn)));
                continue;
            }
            while let Some(&(from, to)) = self.rings.moves_home(&self.membership, &set).first() {
                set = set.into_iter().map(|id| if id == from { to } else { id }).collect();
            }
            settled.push(set);
        }
        let writes = (0..self.nodes).map(NodeId).filter(is_up).cartesian_product(0..super::RINGS);
        settled
            .extend(writes.map(|(writer, turn)| self.place(&vec![None; self.width], writer, turn)));
        settled.into_iter().map(|set| set.into_iter().sorted().collect()).collect()
    }
}

#[test]
fn maintenance_does_not_add_to_the_triples_that_lose_data() {
    for (domains, joins) in [(16, false), (16, true)] {
        let mut study = Study::new(512, domains, &[]);
        let mut sets = study.settle(BTreeSet::new());
        let (first, mut away) = (study.fatal_percent(&sets), Vec::new());
        for change in 0..200 {
            let members = &mut study.membership;
            if joins && change % 5 == 0 {
                let member =
                    Member { domain: "new".into(), ..pool(1, 1, &[]).members[&NodeId(0)].clone() };
                members.note_latecomer(NodeId(study.nodes));
                members.members.insert(NodeId(study.nodes), member);
                study.nodes += 1;
            } else {
                let (id, state) = match away.len() {
                    5 => (away.remove(0), NodeState::Up),
                    _ => (
                        NodeId(change * 197 % 512),
                        [NodeState::Drained, NodeState::Down][change as usize / 2 % 2],
                    ),
                };
                away.extend((state != NodeState::Up).then_some(id));
                members.members.get_mut(&id).unwrap().state = state;
            }
            sets = study.settle(sets);
        }
        let last = study.fatal_percent(&sets);
        let most = sets.iter().flatten().counts().into_values().max().unwrap();
        println!(
            "{domains} domains, 200 changes, ending with {} nodes: fatal triples go from {first:.3}% to \
             {last:.3}%, in {} sets, of which no node is in more than {most}",
            study.nodes,
            sets.len()
        );
        assert!(last < 1.1 * first && most <= 7);
    }
}

#[test]
fn wide_stripes_are_spread_evenly_and_lose_data_far_less_often_after_maintenance_too() {
    for domains in [15, 16, 20, 512] {
        // At most this percentage of the ways in which five nodes can die destroys data.
        let [narrow, wide] = [Layout { data: 6, spare: 2 }, Layout::WIDE].map(|layout| {
            let mut study = Study { width: layout.width(), ..Study::new(512, domains, &[]) };
            assert!(study.rings.suits_wide_stripes() && study.busiest_over_mean() <= 1.25);
            let mut sets = study.settle(BTreeSet::new());
            for (node, state) in [(3, NodeState::Down), (200, NodeState::Drained)] {
                for state in [state, NodeState::Up] {
                    study.membership.members.get_mut(&NodeId(node)).unwrap().state = state;
                    sets = study.settle(sets);
                }
            }
            let losses = usize::from(layout.spare) + 1;
            let fatal = sets.iter().flat_map(|set| set.iter().combinations(losses)).unique();
            let chance: f64 = (0..losses).map(|at| (5 - at) as f64 / (512 - at) as f64).product();
            100.0 * chance * fatal.count() as f64
        });
        println!("512 nodes in {domains} domains: {narrow:.3}% with 6+2, {wide:.3}% with 12+3");
        assert!(wide < narrow / 15.0);
    }
}
