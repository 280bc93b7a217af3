//! A node that loses its lease in silence may only be paused. Its programs lose their locks, but
//! what they may still read is kept until the leader releases it, or the node restarts.

use std::collections::BTreeSet;

use saltpan_proto::directory::Commit;
use saltpan_proto::{ArrayId, Error, Incarnation, NodeId, Result, User, Version};

use crate::Directory;
use crate::footprint::weight_of;
use crate::nodes::Lapse;
use crate::outcomes::Attempt;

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

    /// Whether a record may lack room that a release would give it.
    pub(crate) fn record_needs_release(&self, commit: &Commit) -> bool {
        self.arrays.kept_through.is_some() && {
            let pieces = commit.writes.iter().flat_map(|write| &write.pieces);
            let tiles = commit.writes.iter().map(|write| write.tiles.len()).sum();
            let arrays = commit.writes.iter().map(|write| write.array);
            self.needs_release(&commit.user, arrays, weight_of(pieces, tiles, &commit.series))
        }
    }

    /// Likewise for any change to these arrays that takes so much more memory.
    pub(crate) fn needs_release(
        &self,
        user: &User,
        arrays: impl Iterator<Item = ArrayId>,
        added_bytes: u64,
    ) -> bool {
        if self.arrays.kept_through.is_none() {
            return false;
        }
        let owners = arrays.filter_map(|id| Some(self.arrays.get(id)?.access.owner));
        let payers = BTreeSet::from_iter(owners.chain([user.uid]));
        payers.into_iter().any(|uid| self.shares().needs_release(user, uid, added_bytes))
    }

    /// Has an attempt that found no room wait, if it `needs_release`. The leader hears of that.
    pub(crate) fn awaiting_release(
        &mut self,
        needs_release: bool,
        attempt: Result<Attempt>,
    ) -> Result<Attempt> {
        let is_crowded = matches!(attempt, Ok(Attempt::Crowded) | Err(Error::NoSpace(_)));
        self.lacks_kept_room = is_crowded && (needs_release || self.lacks_kept_room);
        match attempt {
            Err(Error::NoSpace(_)) if self.lacks_kept_room && !self.replays_format_4 => {
                Ok(Attempt::Crowded)
            }
            attempt => attempt,
        }
    }

    /// A reader's version is kept only if its node has the lease, or loses it later.
    pub(crate) fn check_leased(&self, (node, incarnation): (NodeId, Incarnation)) -> Result<()> {
        if self.nodes.is_alive(node, incarnation) {
            return Ok(());
        }
        Err(Error::Unavailable(format!("node {node} has lost its lease, and is joining again")))
    }

    pub(crate) fn set_lapse(&mut self, node: NodeId, lapse: Option<Lapse>) {
        self.nodes.records.entry(node).and_modify(|record| record.lapse = lapse);
        let keeping = self.nodes.lapses().filter(|(_, it)| it.keeps_versions);
        self.arrays.kept_through = keeping.map(|(_, it)| it.at).max();
    }
}
