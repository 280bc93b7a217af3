//! Listing a parity group before any of its members is committed.
//!
//! Members are inputs to each other's recovery, so a group's shards cannot belong to any one writer,
//! who might abort. One record lists them all, and they stay until the last member has gone.

use std::collections::BTreeSet;

use saltpan_proto::{Extent, ExtentId, Life, NodeId, Result, TxnId};

use crate::Directory;
use crate::decide::Attempt;
use crate::extents::{check_shape, malformed};

impl Directory {
    pub(crate) fn seal(
        &mut self,
        txn: TxnId,
        members: Vec<(TxnId, Extent)>,
        lives: &[(NodeId, Life)],
    ) -> Result<Attempt> {
        let extents: Vec<_> = members.iter().map(|(_, extent)| extent.clone()).collect();
        self.check_group(txn, &extents)?;
        if let Some(missing) = self.find_missing(&extents[..1]) {
            return Ok(missing);
        }
        let stale = self.stale(extents[0].shards().map(|(node, _)| node), lives);
        if !stale.is_empty() {
            return Ok(Attempt::Stale(stale));
        }
        if !self.has_room_to_seal(&extents) {
            return Ok(Attempt::Crowded);
        }
        for (writer, extent) in members {
            // A writer that gave up waiting may have committed the extent by itself.
            if !self.is_closed(writer) && !self.is_in_use(extent.id) {
                self.extents.hold(extent, writer, self.version);
            }
        }
        Ok(Attempt::Published(Vec::new()))
    }

    fn check_group(&self, txn: TxnId, members: &[Extent]) -> Result<()> {
        let first = members.first().and_then(|extent| Some((extent, extent.group()?)));
        let (first, group) = first.ok_or_else(|| malformed("it seals no group"))?;
        let mut ids = BTreeSet::from([group.id]);
        for (position, member) in members.iter().enumerate() {
            check_shape(member)?;
            let is_alike = member.group().is_some_and(|its| {
                (its.id, &its.member_bytes) == (group.id, &group.member_bytes)
                    && usize::from(its.position) == position
            });
            if !is_alike || member.holders != first.holders || !ids.insert(member.id) {
                return Err(malformed("the members of its group disagree"));
            }
        }
        if !first.holders.iter().all(|holder| holder.is_some_and(|it| it.placed_by == txn)) {
            Err(malformed("a shard is missing, or was placed by another transaction"))
        } else if self.is_in_use(group.id) {
            Err(malformed("a group's id is in use"))
        } else {
            Ok(())
        }
    }

    pub(crate) fn release(&mut self, txn: TxnId, extents: &[ExtentId]) {
        for &id in extents {
            if self.extents.held_for(txn, id).is_some() {
                self.extents.remove(id);
            }
        }
    }

    /// Whether a transaction needs no shard that it has not published, and never will.
    pub(crate) fn is_closed(&self, txn: TxnId) -> bool {
        let life_ended =
            txn.life <= self.nodes.last_life(txn.node) && !self.nodes.is_alive(txn.node, txn.life);
        life_ended || self.outcomes.is_closed(txn)
    }
}
