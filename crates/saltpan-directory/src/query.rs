//! Answers to questions. None of them changes anything.

use std::ops::Bound;

use saltpan_proto::directory::{Answer, Query, Verdict};
use saltpan_proto::{
    ArrayId, Extent, ExtentId, Index, NodeId, Result, ShardKey, TxnId, User, Version,
};

use crate::Directory;
use crate::budget::{ANSWERING, Budget};

const HOLDINGS_PAGE: usize = 4096;

impl Directory {
    /// Answers as of [`version`](Self::version). Whether that is recent enough is for the caller.
    pub fn query(&self, query: &Query) -> Result<Answer> {
        Ok(match query {
            Query::Array { name } => Answer::Array(self.named(name)?.info()),
            Query::Arrays(listing) => Answer::Arrays(self.list_arrays(listing)?),
            Query::Snapshots { after } => Answer::Snapshots(self.list_snapshots(after.as_deref())),
            Query::Begin(begins) => Answer::Begin(self.begin_all(begins)),
            Query::Granted { txn } => self.granted(*txn)?,
            Query::Outcome { txn } => self.outcome(*txn)?,
            Query::Map { array, version, bytes, tiles_from } => {
                Answer::Map(self.map(*array, *version, bytes, *tiles_from)?)
            }
            Query::Extents(ids) => Answer::Extents(self.descriptors(ids.iter().copied())),
            Query::Changed { user, array, index, since } => {
                self.changed(user, *array, index, *since)?
            }
            Query::Holdings { node, after } => Answer::Holdings(self.holdings(*node, *after)),
            Query::Verdicts { node, shards } => {
                Answer::Verdicts(shards.iter().map(|&key| self.verdict(*node, key)).collect())
            }
            Query::Membership => Answer::Membership(self.membership().clone()),
            Query::Status => Answer::Status(self.status()),
        })
    }

    pub(crate) fn descriptors(&self, ids: impl IntoIterator<Item = ExtentId>) -> Vec<Extent> {
        let records = ids.into_iter().filter_map(|id| self.extents.get(id));
        records.map(|record| record.extent.clone()).collect()
    }

    fn changed(&self, user: &User, id: ArrayId, index: &Index, since: Version) -> Result<Answer> {
        let array = self.arrays.existing(id)?;
        array.check_may_read(user)?;
        let (selection, _) = index.resolve(&array.spec.shape, array.spec.item_bytes)?;
        if array.is_being_published() {
            return Ok(Answer::Pending);
        }
        let (budget, shown) = (Budget::full(ANSWERING), array.last_shown_by(since));
        let changed = array.last_append > since
            || (array.last_write > since && array.map.written_since(&selection, shown, &budget));
        Ok(if changed { Answer::Changed(self.version) } else { Answer::Pending })
    }

    fn holdings(&self, node: NodeId, after: Option<ShardKey>) -> Vec<ShardKey> {
        let from = after.map_or(Bound::Unbounded, |key| Bound::Included(key.name.extent));
        let shards = self.extents.held_by(node, from).flat_map(|record| record.extent.shards());
        let keys = shards.filter(|&(holder, _)| holder == node).map(|(_, key)| key);
        keys.filter(|&key| Some(key) > after).take(HOLDINGS_PAGE).collect()
    }

    /// A shard is published only by the command that commits whoever placed it. So once that can no
    /// longer happen, a shard that is not listed is garbage, unless it may be a last copy.
    fn verdict(&self, node: NodeId, key: ShardKey) -> Verdict {
        if self.extents.is_listed(node, key) {
            Verdict::Listed
        } else if self.with_found(node, key).is_some() {
            Verdict::Wanted
        } else if self.may_need(key) {
            Verdict::Undecided
        } else if self.is_closed(key.placed_by) {
            Verdict::Garbage
        } else {
            Verdict::Undecided
        }
    }

    /// Whether a transaction needs no shard that it has not published, and never will.
    fn is_closed(&self, txn: TxnId) -> bool {
        let life_ended =
            txn.life <= self.nodes.last_life(txn.node) && !self.nodes.is_alive(txn.node, txn.life);
        life_ended || self.outcomes.is_closed(txn)
    }
}
