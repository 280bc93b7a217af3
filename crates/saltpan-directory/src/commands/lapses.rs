//! A node that loses its lease in silence may only be paused. Its programs lose their locks, but
//! what they may still read is kept until the leader releases it, or the node restarts.

use std::collections::BTreeSet;

use saltpan_proto::directory::Commit;
use saltpan_proto::share::Limit;
use saltpan_proto::{ArrayId, Error, Incarnation, NodeId, Result, User, Version};

use crate::Directory;
use crate::footprint::weight_of;
use crate::nodes::Lapse;
use crate::outcomes::Attempt;
use crate::rules::shares::Shortage;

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

    /// Every incarnation that had ended by the lapse began before it.
    pub(crate) fn release_shards(&mut self, node: NodeId, lapsed_at: Version) {
        let Some(lapse) = self.nodes.lapse(node).filter(|it| it.at == lapsed_at) else { return };
        self.set_lapse(node, Some(Lapse { keeps_shards_from: Incarnation(lapse.at.0), ..lapse }));
    }

    /// What a record may lack, that a release may give it.
    pub(crate) fn record_shortages(&self, commit: &Commit) -> Vec<Shortage> {
        if self.arrays.kept_through.is_none() {
            return Vec::new();
        }
        let pieces = commit.writes.iter().flat_map(|write| &write.pieces);
        let tiles = commit.writes.iter().map(|write| write.tiles.len()).sum();
        let arrays = commit.writes.iter().map(|write| write.array);
        self.shortages(&commit.user, arrays, weight_of(pieces, tiles, &commit.series))
    }

    /// Likewise for any change to these arrays that takes so much more memory.
    pub(crate) fn shortages(
        &self,
        user: &User,
        arrays: impl Iterator<Item = ArrayId>,
        added_bytes: u64,
    ) -> Vec<Shortage> {
        if self.arrays.kept_through.is_none() {
            return Vec::new();
        }
        let owners = arrays.filter_map(|id| Some(self.arrays.get(id)?.access.owner));
        let payers = BTreeSet::from_iter(owners.chain([user.uid])).into_iter();
        let (is_operator, added_bytes) = (user.operator, Some(added_bytes));
        let all = payers.map(|uid| Shortage { uid, is_operator, added_bytes });
        all.filter(|&it| self.shares().may_need_release(it)).collect()
    }

    /// Notes that there was no room to split an owner's entries.
    pub(crate) fn note_no_room_to_split(&mut self, uid: u32, is_operator: bool) {
        let shortage = Shortage { uid, is_operator, added_bytes: None };
        if self.shares().may_need_release(shortage) {
            self.shortages.push(shortage);
        }
    }

    /// Has an attempt that found no room wait, if it has `shortages`. The leader hears of them.
    pub(crate) fn awaiting_release(
        &mut self,
        shortages: Vec<Shortage>,
        attempt: Result<Attempt>,
    ) -> Result<Attempt> {
        // No release makes a quota larger, whatever other limits it would lift.
        let is_final = |why: &str| !self.replays_format_5 && why.contains(Limit::Quota.describe());
        match &attempt {
            Err(Error::NoSpace(why)) if is_final(why) => self.shortages.clear(),
            Ok(Attempt::Crowded) | Err(Error::NoSpace(_)) => self.shortages.extend(shortages),
            _ => self.shortages.clear(),
        }
        match attempt {
            Err(Error::NoSpace(_)) if !self.shortages.is_empty() && !self.replays_format_4 => {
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
