//! Where the nodes of a team find each other. Each says which ranks it has, and once all ranks are
//! there, each gets its place in the tree.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use saltpan_proto::NodeId;
use saltpan_proto::team::{ABSENCE_LIMIT, Break, Limits, MAX_PART_BYTES};
use tokio::sync::watch;

use super::messages::{Branch, Entry, Place, Response, TeamId};

/// A node registers again after this long.
const POLL: Duration = Duration::from_millis(500);
/// A meeting outlives its last registration by this long, for nodes that are between two.
const LINGER: Duration = Duration::from_secs(3);
const RADIX: usize = 8;
const MAX_ROUND_BYTES: u64 = 8 << 20;

#[derive(Default)]
struct Meeting {
    nonces: BTreeMap<NodeId, u64>,
    ranks: BTreeMap<u32, Branch>,
    /// What one round may hold on the smallest node.
    round_bytes: Option<u64>,
    outcome: Option<Result<BTreeMap<Branch, Place>, Break>>,
}

/// The meetings that are held on this node.
#[derive(Default)]
pub(super) struct Meetings {
    open: Mutex<HashMap<TeamId, Weak<watch::Sender<Meeting>>>>,
}

impl Meetings {
    pub async fn register(&self, id: TeamId, entry: Entry) -> Response {
        let (branch, size) = (entry.branch, id.spec.size);
        let meeting = self.find(id, branch);
        meeting.send_if_modified(|it| it.outcome.is_none() && it.add(entry, size));
        let mut seen = meeting.subscribe();
        let _ = tokio::time::timeout(POLL, seen.wait_for(|it| it.outcome.is_some())).await;
        let response = match &*seen.borrow() {
            Meeting { outcome: Some(Ok(places)), .. } => {
                places.get(&branch).cloned().map_or(Response::Unknown, Response::Placed)
            }
            Meeting { outcome: Some(Err(cause)), .. } => Response::Broken(cause.clone()),
            Meeting { ranks, .. } => Response::Waiting { joined: ranks.len() as u32 },
        };
        // A node that is restarting must still find its place here.
        let is_placed = matches!(response, Response::Placed(_));
        tokio::spawn(async move {
            tokio::time::sleep(if is_placed { LINGER + ABSENCE_LIMIT } else { LINGER }).await;
            drop(meeting);
        });
        response
    }

    fn find(&self, id: TeamId, branch: Branch) -> Arc<watch::Sender<Meeting>> {
        let mut open = self.open.lock();
        let is_its_own = |meeting: &Arc<watch::Sender<Meeting>>| {
            let meeting = meeting.borrow();
            meeting.outcome.is_none() || meeting.nonces.get(&branch.node) == Some(&branch.nonce)
        };
        open.get(&id).and_then(Weak::upgrade).filter(is_its_own).unwrap_or_else(|| {
            let meeting = Arc::default();
            open.retain(|_, it| it.strong_count() > 0);
            open.insert(id, Arc::downgrade(&meeting));
            meeting
        })
    }
}

impl Meeting {
    /// Whether that has decided the outcome.
    fn add(&mut self, Entry { branch, ranks, mut broken, memory_bytes }: Entry, size: u32) -> bool {
        let bytes = self.round_bytes.unwrap_or(MAX_ROUND_BYTES).min(memory_bytes / 32);
        self.round_bytes = Some(bytes);
        if self.nonces.insert(branch.node, branch.nonce).is_some_and(|old| old != branch.nonce) {
            broken = Some(Break::NodeLost(branch.node));
        }
        for rank in ranks {
            if *self.ranks.entry(rank).or_insert(branch) != branch {
                broken.get_or_insert(Break::DuplicateRank(rank));
            }
        }
        let is_whole = self.ranks.len() == size as usize;
        let places = || Ok(places(&Vec::from_iter(self.ranks.values().copied()), bytes));
        self.outcome = broken.map(Err).or_else(|| is_whole.then(places));
        self.outcome.is_some()
    }
}

/// The tree, given each rank's branch. The nodes are in the order of their first ranks, and each
/// subtree is a run of them, so that ranks in blocks are combined low in the tree.
fn places(of_rank: &[Branch], round_bytes: u64) -> BTreeMap<Branch, Place> {
    let (mut order, mut counts) = (Vec::new(), BTreeMap::new());
    for &branch in of_rank {
        *counts.entry(branch).or_insert_with(|| {
            order.push(branch);
            0
        }) += 1;
    }
    let (size, most_on_node) = (of_rank.len(), counts.into_values().max().unwrap_or(1));
    let share =
        |parts: usize| (round_bytes / parts as u64).clamp(64, MAX_PART_BYTES) as u32 / 64 * 64;
    // Only neighbouring ranks can be combined, so each further run of a node stays a part of its own.
    let scattered = of_rank.chunk_by(PartialEq::eq).count() - order.len();
    let limits = Limits {
        reduce_bytes: share(size.min(most_on_node.max(32) + 4 * scattered)),
        gather_bytes: share(size),
        allgather_bytes: share(size * most_on_node),
    };
    let leaf = Place { parent: None, children: Vec::new(), limits };
    let mut places = vec![leaf; order.len()];
    for child in 1..order.len() {
        // The parent's number is the child's, less its lowest digit that is not zero.
        let unit = RADIX.pow(child.trailing_zeros() / RADIX.ilog2() + 1);
        let parent = child - child % unit;
        places[child].parent = Some(order[parent]);
        places[parent].children.push(order[child]);
    }
    order.into_iter().zip(places).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_tree_of_512_nodes_is_three_deep_and_no_node_has_many_children() {
        let branch = |rank: u32| Branch { node: NodeId(511 - rank / 2), nonce: 7 };
        let places = places(&Vec::from_iter((0..1024).map(branch)), 8 << 20);
        for (&leaf, place) in &places {
            let path = Vec::from_iter(std::iter::successors(Some(leaf), |it| places[it].parent));
            assert!(path.len() <= 4 && path.last() == Some(&branch(0)));
            assert!(place.children.len() <= 21);
            assert!(place.children.iter().all(|child| places[child].parent == Some(leaf)));
        }
        assert_eq!(places.values().map(|place| place.children.len()).sum::<usize>(), 511);
    }
}
