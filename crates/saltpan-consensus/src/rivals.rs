//! What a node does when it hears from another history of the directory. Pure.
//!
//! It takes no news from it, and answers none of its calls. Beyond that, at most one of the two gives
//! way, and never merely because the other's numbers are higher.

use saltpan_proto::directory::{Member, NodeState};
use saltpan_proto::{NodeId, VOTERS};
use serde::{Deserialize, Serialize};

use crate::Position;
use crate::identity::Process;
use crate::lineage::{Branch, Cause, History, Lineage};
use crate::pool_view::PoolView;

/// The largest voter set of which two old disks are a majority.
const MOST_VOTERS_OF_OLD_DISKS: usize = 3;

/// What every request and response says of its sender.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Standing {
    pub node: NodeId,
    pub address: String,
    pub process: Process,
    /// The newest commit that it knows of, and the history that this belongs to.
    pub committed: Position,
    pub lineage: Lineage,
    /// The size of its pool, as last heard.
    pub voters: usize,
    pub members_up: usize,
    /// A leader has just renewed its lease.
    pub is_live: bool,
    pub leads: bool,
    /// The [`Branch::after_term`] of its history's last branch that is known to have left out a commit.
    pub missed_after_term: Option<u64>,
    /// The format that its pool requires.
    #[serde(default)]
    pub format: saltpan_proto::release::Format,
}

impl Standing {
    pub fn is_forked_from(&self, other: &Self) -> bool {
        self.history().is_forked_from(other.history())
    }

    /// The [`Branch::after_term`] of the branch at which its history left out commits that a `witness`
    /// knows of. A rebuild beside the pool, or old disks from before it grew, are no witnesses.
    pub fn misses_commits_of(&self, witness: &Self) -> Option<u64> {
        let is_witness = self.is_forked_from(witness)
            && self.committed.epoch() == witness.committed.epoch()
            && !is_from_before_growth(witness, self);
        let branch = self.history().branch_from(witness.history()).filter(|_| is_witness)?;
        Some(branch.after_term)
    }

    fn history(&self) -> History<'_> {
        History { lineage: &self.lineage, committed: self.committed }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Ruling {
    /// It is this node's history, so its news is news.
    Accept,
    Ignore,
    /// The pool went on without this node, and without commits that it knows of. It will follow
    /// once it hears the leader, and must not revive its own history meanwhile.
    AwaitLeader,
    /// Likewise, and this is the leader. The other history left this node's after this index.
    Follow(u64),
    /// This node's history is the newcomer, and must serve nobody any more.
    Halt,
}

/// `view` is this node's, from which `own` was made.
pub(crate) fn judge(view: &PoolView, own: &Standing, other: &Standing) -> Ruling {
    let (ours, theirs) = (own.history(), other.history());
    if !ours.is_forked_from(theirs) {
        let is_takeover = other.committed.epoch() > own.committed.epoch();
        // A new history's first commit comes just before its branch.
        let is_other = own.committed.contradicts(other.committed) || (own.is_live && is_takeover);
        return if is_other { Ruling::Ignore } else { Ruling::Accept };
    }
    if is_elsewhere(view, other) {
        return Ruling::Ignore;
    }
    let successor =
        theirs.branch_from(ours).filter(|branch| may_succeed(view, branch, [own.node, other.node]));
    match (ours.branch_from(theirs), successor) {
        (None, Some(branch)) if !own.is_live && other.leads => Ruling::Follow(branch.after),
        (None, Some(_)) if !own.is_live => Ruling::AwaitLeader,
        (None, None) => Ruling::Ignore,
        (Some(_), _) if is_from_before_growth(own, other) => Ruling::Halt,
        _ if is_outnumbered(own, other) => Ruling::Halt,
        _ => Ruling::Ignore,
    }
}

/// A copy's new nodes have no address on record. But old disks and those that a rebuild gave up must
/// hear nodes that they do not know.
fn is_elsewhere(view: &PoolView, other: &Standing) -> bool {
    match view.address_on_record(other.node) {
        Some(address) => address != other.address,
        None => {
            view.voter_set.voters.len() > MOST_VOTERS_OF_OLD_DISKS
                && view.committed.epoch() == other.committed.epoch()
                && !view.voter_set.contains(other.node)
        }
    }
}

/// Whether a branch had the right to leave out commits that this node knows of.
fn may_succeed(view: &PoolView, branch: &Branch, both: [NodeId; 2]) -> bool {
    let PoolView { voter_set, membership, .. } = view;
    match branch.cause {
        // Its poll heard this voter set, or a full one and the watermarks: no user was told of them.
        Cause::Restart { voters } | Cause::Resume { voters, .. } => {
            voters >= VOTERS
                || (voters >= voter_set.voters.len() && both.iter().all(|&it| voter_set.votes(it)))
        }
        // The operator gave them up, unless this directory outlived the node that was rebuilt.
        Cause::Rebuild { node, .. } => {
            voter_set.votes(node) && membership.members.get(&node).is_some_and(is_up)
        }
    }
}

fn is_from_before_growth(own: &Standing, other: &Standing) -> bool {
    own.committed.epoch() == other.committed.epoch()
        && own.voters <= MOST_VOTERS_OF_OLD_DISKS
        && own.voters < other.voters
}

/// Of two pools that both run, the smaller stops; of two equal ones, the rebuilt.
fn is_outnumbered(own: &Standing, other: &Standing) -> bool {
    other.is_live
        && other.leads
        && (other.members_up, own.committed.epoch()) > (own.members_up, other.committed.epoch())
}

pub(crate) fn is_up(member: &Member) -> bool {
    member.state != NodeState::Down && !member.keeps_nothing()
}

/// Why a node that has made this ruling about `other` may be of no use, for the operator.
pub(crate) fn explain(ruling: Ruling, other: &Standing) -> String {
    let Standing { node, address, .. } = other;
    let found = format!("node {node} at {address} has another history of this pool's directory");
    match ruling {
        Ruling::Halt => format!("{found}; {HALTED}"),
        Ruling::AwaitLeader | Ruling::Follow(_) => {
            format!(
                "{found}, which went on without this node and WITHOUT COMMITS that it knows of; this \
                 node follows its leader; see \"Two histories\" in docs/recovery.md"
            )
        }
        Ruling::Accept | Ruling::Ignore => format!(
            "{found}, from an old disk, a rebuild or a copy of the pool, and is not obeyed; see \
             \"Two histories\" in docs/recovery.md"
        ),
    }
}

pub(crate) const HALTED: &str = "this node has halted, since it ran a directory from an old disk or \
    a rebuild beside the pool's own; see \"Two histories\" in docs/recovery.md";
