//! A node that loses its lease in silence may only be paused. Its programs lose their locks, but
//! what they may still read is kept until the leader releases it, or the node restarts.

use saltpan_proto::{Incarnation, NodeId, Version};

use crate::Directory;
use crate::nodes::Lapse;

impl Directory {
    pub(crate) fn lapse(&mut self, node: NodeId, incarnation: Incarnation) {
        if self.nodes.is_alive(node, incarnation) {
            let keeps_shards_from =
                self.nodes.lapse(node).map_or(incarnation, |it| it.keeps_shards_from);
            self.expire(node, incarnation);
            let lapse = Lapse { at: self.version, keeps_versions: true, keeps_shards_from };
            self.set_lapse(node, Some(lapse));
        }
    }

    pub(crate) fn release(&mut self, node: NodeId, lapsed_at: Version, keeps_shards: bool) {
        let Some(lapse) = self.nodes.lapse(node).filter(|it| it.at == lapsed_at) else { return };
        // A collection that was proposed before the node joined again lacks its pins.
        self.arrays.raise_horizon(Version(self.nodes.last_incarnation(node).0));
        self.set_lapse(node, keeps_shards.then_some(Lapse { keeps_versions: false, ..lapse }));
    }

    pub(crate) fn set_lapse(&mut self, node: NodeId, lapse: Option<Lapse>) {
        self.nodes.records.entry(node).and_modify(|record| record.lapse = lapse);
        let keeping = self.nodes.lapses().filter(|(_, it)| it.keeps_versions);
        self.arrays.kept_through = keeping.map(|(_, it)| it.at).max();
    }
}
