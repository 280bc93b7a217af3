//! How far each voter is known to have synced the committed log. The leader tells the others, who
//! write it with every batch, so a disk that has gone back in time is given away by theirs.

use saltpan_proto::{NodeId, VOTERS};
use serde::{Deserialize, Serialize};

/// Each index is one that the node has had for good: only a lost disk ever has less. The node's
/// commit watermark has every change of membership up to it, too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MatchIndexes([(NodeId, u64); VOTERS]);

impl MatchIndexes {
    pub fn of(&self, node: NodeId) -> u64 {
        let indexes = self.0.iter().filter(|(other, _)| *other == node);
        indexes.map(|&(_, index)| index).max().unwrap_or(0)
    }

    /// Keeps the voters that `news` names, each with the further of the two indexes.
    pub fn learn(&mut self, news: impl IntoIterator<Item = (NodeId, u64)>) {
        let before = std::mem::take(self);
        for (place, (node, index)) in self.0.iter_mut().zip(news) {
            *place = (node, index.max(before.of(node)));
        }
    }

    pub fn voters(self) -> impl Iterator<Item = (NodeId, u64)> {
        self.0.into_iter()
    }
}
