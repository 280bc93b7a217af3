//! Tells one history of the directory from another. Pure.
//!
//! A history can fork only where the directory goes on without a live leader's word: at a recovery
//! poll, or at a rebuild. Each of those logs a random [`Branch`]. Positions in two logs say which is
//! newer only if their [`Lineage`]s agree. `journal/histories.md` has the argument.

use std::collections::BTreeSet;

use saltpan_proto::NodeId;
use serde::{Deserialize, Serialize};

use crate::Position;

/// Every message carries them.
const MAX_BRANCHES: usize = 16;

/// A place at which the directory went on from its disks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Branch {
    /// Whoever knows of a commit beyond this index, and not of this branch, is in another history.
    pub after: u64,
    /// Random, so that two starts from the same disks differ.
    pub id: u32,
    pub cause: Cause,
    /// The term in which the log ended that it went on from. It names the branch's forced recovery, and
    /// is zero if it can need none.
    #[serde(default)]
    pub after_term: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Cause {
    /// A recovery poll, in a voter set of this size.
    Restart { voters: usize },
    /// A rebuild on this node, at this date.
    Rebuild { node: NodeId, unix_time_s: u64 },
    /// A restart without these voters, which an operator declared lost. Its leader had this term.
    Resume { voters: usize, term: u64, lost: BTreeSet<NodeId> },
}

/// The last branches of a history, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lineage(Vec<Branch>);

impl Lineage {
    pub fn push(&mut self, branch: Branch) {
        if self.0.len() >= MAX_BRANCHES {
            self.0.remove(0);
        }
        self.0.push(branch);
    }

    /// Takes in a lineage of the same history.
    pub fn learn(&mut self, other: &Self) {
        if other.last_after() > self.last_after() {
            self.clone_from(other);
        }
    }

    pub fn last_after(&self) -> Option<u64> {
        self.0.last().map(|branch| branch.after)
    }

    pub fn ends_with_rebuild(&self) -> bool {
        self.0.last().is_some_and(|branch| matches!(branch.cause, Cause::Rebuild { .. }))
    }

    /// The date of the last rebuild.
    pub fn rebuilt_at_s(&self) -> Option<u64> {
        self.0.iter().rev().find_map(|branch| match branch.cause {
            Cause::Rebuild { unix_time_s, .. } => Some(unix_time_s),
            Cause::Restart { .. } | Cause::Resume { .. } => None,
        })
    }

    /// Whether the node was declared lost after its log had come to end at `last`.
    pub fn has_written_off(&self, node: NodeId, last: Position) -> bool {
        self.0.iter().any(|branch| {
            matches!(&branch.cause, Cause::Resume { term, lost, .. }
                if last.term < *term && lost.contains(&node))
        })
    }

    /// The branches that `other` neither has nor may have forgotten.
    fn beyond<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a Branch> {
        let forgotten_before = if other.0.len() < MAX_BRANCHES { 0 } else { other.0[0].after };
        let own = if self == other { &[][..] } else { &self.0 };
        own.iter().filter(move |it| it.after >= forgotten_before && !other.0.contains(it))
    }
}

/// A history, as far as someone knows it.
#[derive(Clone, Copy)]
pub(crate) struct History<'a> {
    pub lineage: &'a Lineage,
    pub committed: Position,
}

impl<'a> History<'a> {
    /// Its first branch that `other` lacks.
    pub fn branch_from(self, other: Self) -> Option<&'a Branch> {
        self.lineage.beyond(other.lineage).next()
    }

    /// The branch at which it left out a commit that `other` knows of.
    pub fn branch_behind(self, other: Self) -> Option<&'a Branch> {
        self.branch_from(other).filter(|branch| branch.after < other.committed.index)
    }

    /// Whether neither is the start of the other.
    pub fn is_forked_from(self, other: Self) -> bool {
        self.branch_behind(other).or(other.branch_behind(self)).is_some()
            || self.branch_from(other).and(other.branch_from(self)).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lineage(branches: impl IntoIterator<Item = (u64, u32)>) -> Lineage {
        let mut lineage = Lineage::default();
        for (after, id) in branches {
            lineage.push(Branch { after, id, cause: Cause::Restart { voters: 5 }, after_term: 1 });
        }
        lineage
    }

    fn are_forked(one: (&Lineage, u64), other: (&Lineage, u64)) -> bool {
        let history =
            |(lineage, index)| History { lineage, committed: Position { term: 1, index } };
        let is_forked = history(one).is_forked_from(history(other));
        assert_eq!(is_forked, history(other).is_forked_from(history(one)));
        is_forked
    }

    #[test]
    fn a_node_that_missed_a_restart_is_behind_unless_it_knows_of_a_later_commit() {
        let (old, new) = (lineage([(2, 1)]), lineage([(2, 1), (50, 2)]));
        assert!(!are_forked((&old, 50), (&new, 900)));
        assert!(are_forked((&old, 51), (&new, 900)));
    }

    #[test]
    fn two_starts_from_the_same_disks_are_two_histories() {
        assert!(are_forked((&lineage([(50, 1)]), 51), (&lineage([(50, 2)]), 51)));
    }

    #[test]
    fn branches_that_are_forgotten_make_no_fork() {
        let up_to = |count: u32| lineage((1..=count).map(|id| (10 * u64::from(id), id)));
        for (old, new) in [(3, 17), (3, 40), (16, 17), (20, 30)] {
            let index = |count: u32| 10 * u64::from(count) + 5;
            assert!(!are_forked((&up_to(old), index(old)), (&up_to(new), index(new))));
        }
    }
}
