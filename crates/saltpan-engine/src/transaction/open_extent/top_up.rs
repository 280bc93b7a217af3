//! Keeping a placed extent protected while its transaction is open, as holders fail or leave.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use saltpan_proto::{Error, Incarnation, NodeId, Result};

use super::placing::HolderIsBack;
use super::{OpenExtent, Stage};
use crate::calls::KEEP_TRYING_FOR;
use crate::shards::{Location, Placed, fetch_whole};

impl OpenExtent {
    pub fn is_lost(&self) -> bool {
        self.is_lost.load(Ordering::Relaxed)
    }

    /// Reconfirms or gives up the holders that are in `doubt`, and gives up those that share a domain. They
    /// are replaced if it is not protected without them.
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
        self.top_up(placed, location, &[], patience, None).await
    }

    /// Takes its shards off these nodes.
    pub async fn leave(&self, nodes: &[NodeId]) -> Result<()> {
        let _turn = self.repairing.lock().await;
        let Some((mut placed, location)) = self.located() else { return Ok(()) };
        placed.vacate(|holder| nodes.contains(&holder));
        self.top_up(placed, location, nodes, KEEP_TRYING_FOR, None).await
    }

    /// Gives up the holders that are `silent` by the time that it has its turn. Unlike those that it
    /// [leaves](Self::leave), they are still a last resort for its shards.
    ///
    /// If one of them answers before it has been replaced, the extent keeps all the shards that it had. The
    /// caller must then look again for holders that are still silent.
    pub async fn go_round(&self, silent: &(dyn Fn(NodeId) -> bool + Sync)) -> Result<()> {
        let _turn = self.repairing.lock().await;
        let (Some((mut placed, location)), node) = (self.located(), &self.txn.node) else {
            return Ok(());
        };
        let given_up =
            Vec::from_iter(placed.extent.shards().map(|it| it.0).filter(|&it| silent(it)));
        if given_up.is_empty() {
            return Ok(());
        }
        node.count("silent_holders_replaced", given_up.len() as u64);
        given_up.iter().for_each(|&holder| node.roster.suspect(holder, node.host.now()));
        placed.vacate(|holder| given_up.contains(&holder));
        let is_back = || given_up.iter().any(|&holder| !silent(holder));
        match self.top_up(placed, location, &[], KEEP_TRYING_FOR, Some(&is_back)).await {
            // A top-up that fails has left the extent's shards as they were.
            Err(_) if is_back() => {
                self.is_lost.store(false, Ordering::Relaxed);
                Ok(())
            }
            topped_up => topped_up,
        }
    }

    /// Gives a stripe back the shard that it can spare, if a node can take that. No commit needs this.
    pub async fn restore(&self) {
        let _turn = self.repairing.lock().await;
        let Some((mut placed, location)) = self.located() else { return };
        let (before, _placement) = (placed.extent.clone(), self.txn.note_placement());
        self.with_protector(&[], None, async |it| it.delegate(&mut placed, before, false).await)
            .await;
        location.update(placed.extent.clone());
        *self.stage.lock() = Stage::Placed(placed, location);
    }

    /// Whether it has fewer spares than the pool now asks for.
    pub fn lacks_spares(&self) -> bool {
        self.placed().is_some_and(|it| !it.is_protected(&self.txn.node, self.protection))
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
        is_back: HolderIsBack<'_>,
    ) -> Result<()> {
        let (node, _placement) = (&self.txn.node, self.txn.note_placement());
        let must_change = !placed.is_protected(node, self.protection);
        if must_change && placed.extent.stored_len() >= node.config.least_coded_bytes {
            // Those that have been given up may not have their shards, so they are a last resort.
            let is_readable = placed.extent.spares(|_| true) >= 0;
            let before =
                if is_readable { placed.extent.clone() } else { (*location.extent()).clone() };
            self.with_protector(shun, is_back, async |it| {
                it.delegate(&mut placed, before, true).await
            })
            .await;
        }
        if !placed.is_protected(node, self.protection) {
            let whole =
                fetch_whole(patience, node, &location, false, (self.txn.payer, self.protection))
                    .await;
            self.is_lost.store(whole.is_err(), Ordering::Relaxed);
            let (bytes, _room) = whole.map_err(|_| {
                Error::refused(
                    "too many of the nodes that held its writes were lost while it was open",
                )
            })?;
            placed = self.place(placed, bytes, shun, is_back).await?;
        }
        if must_change {
            self.is_lost.store(false, Ordering::Relaxed);
            // Repair may have moved what it has staged, and readers have heard of that.
            placed.extent.generation = location.extent().generation;
            node.count("topped_up_bytes", placed.extent.len);
        } else if !placed.is_full() {
            node.count("stripes_thinned", 1);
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
