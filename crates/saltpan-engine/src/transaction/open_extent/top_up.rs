//! Keeping a placed extent protected while its transaction is open, as holders fail or leave.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use saltpan_proto::{Error, Incarnation, NodeId, Result};

use super::{OpenExtent, Stage};
use crate::calls::KEEP_TRYING_FOR;
use crate::shards::{Location, Placed, fetch_whole};

impl OpenExtent {
    pub fn is_lost(&self) -> bool {
        self.is_lost.load(Ordering::Relaxed)
    }

    /// Replaces or reconfirms the holders that are in `doubt`, and replaces those that share a domain.
    pub async fn repair(&self, doubt: impl Fn(NodeId, Incarnation) -> bool) -> Result<()> {
        self.repair_for(KEEP_TRYING_FOR, doubt).await
    }

    /// As [`Self::repair`], but it makes no new attempt to read the extent after `patience`.
    pub async fn repair_for(
        &self,
        patience: Duration,
        doubt: impl Fn(NodeId, Incarnation) -> bool,
    ) -> Result<()> {
        let _turn = self.repairing.lock().await;
        let Some((mut placed, location)) = self.located() else { return Ok(()) };
        placed.reconfirm(&self.txn.node, doubt).await;
        let sharing = placed.sharing_holders(&self.txn.node);
        placed.vacate(|holder| sharing.contains(&holder));
        self.top_up(placed, location, &[], patience).await
    }

    /// Takes its shards off these nodes.
    pub async fn leave(&self, nodes: &[NodeId]) -> Result<()> {
        let _turn = self.repairing.lock().await;
        let Some((mut placed, location)) = self.located() else { return Ok(()) };
        placed.vacate(|holder| nodes.contains(&holder));
        self.top_up(placed, location, nodes, KEEP_TRYING_FOR).await
    }

    /// Whether it was placed with fewer spares than the pool now asks for.
    pub fn lacks_spares(&self) -> bool {
        let roster = &self.txn.node.roster;
        self.placed().is_some_and(|placed| {
            let due =
                roster.with_candidates(&BTreeSet::new(), 0, |it| it.spares_due(self.protection));
            placed.extent.layout.spare < due
        })
    }

    /// Whether the pool, as it is now, would give it more holders or keep them further apart.
    pub fn is_unspread(&self) -> bool {
        self.lacks_spares()
            || self.placed().is_some_and(|it| !it.sharing_holders(&self.txn.node).is_empty())
    }

    async fn top_up(
        &self,
        mut placed: Placed,
        location: Arc<Location>,
        shun: &[NodeId],
        patience: Duration,
    ) -> Result<()> {
        let (node, _placement) = (&self.txn.node, self.txn.note_placement());
        if !placed.is_full() || self.lacks_spares() {
            let whole =
                fetch_whole(patience, node, &location, false, (self.txn.payer, self.protection))
                    .await;
            self.is_lost.store(whole.is_err(), Ordering::Relaxed);
            let (bytes, _room) = whole.map_err(|_| {
                Error::refused(
                    "too many of the nodes that held its writes were lost while it was open",
                )
            })?;
            placed = self.place(placed, bytes, shun).await?;
            // Repair may have moved what it has staged, and readers have heard of that.
            placed.extent.generation = location.extent().generation;
            node.count("topped_up_bytes", placed.extent.len);
        }
        location.update(placed.extent.clone());
        let before = self.placed().map(|it| Vec::from_iter(it.extent.shards()));
        *self.stage.lock() = Stage::Placed(placed, location);
        let mut replaced = before.unwrap_or_default();
        replaced.retain(|&(holder, key)| node.roster.is_up(holder) && !self.needs(holder, key));
        self.discards.discard(node, replaced).await;
        Ok(())
    }
}
