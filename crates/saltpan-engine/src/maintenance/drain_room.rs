//! Whether the other nodes have room for a drain. It is worked out extent by extent, since a stripe
//! that has too few failure domains left is cut narrower, which takes more flash on each of them.
//!
//! The node that is asked does this, because the directory has no time for a pass over all the data.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use saltpan_proto::directory::{Answer, Member, Membership, Query};
use saltpan_proto::status::NO_DRIVE;
use saltpan_proto::{
    Error, ExtentRef, Layout, MAX_DRAIN_FILL_PERCENT, NodeId, Result, SeriesId, TOLERATED_LOSSES,
};
use tokio::task::yield_now;
use tokio::time::timeout;

use super::absences::check_vote_can_move;
use crate::calls::unpack;
use crate::node::Node;
use crate::shards::peer;
use crate::status::REPORT_WITHIN;

const SERIES_PER_QUERY: usize = 4096;

/// Fails if too few nodes or domains would be left, or if the data would fit only by filling some node
/// beyond the limit.
pub(crate) async fn check(node: &Node, drained: NodeId) -> Result<()> {
    let membership = unpack!(node.ask(Query::Membership).await?, Answer::Membership(it) => it)?;
    let status = unpack!(node.ask(Query::Status).await?, Answer::Status(it) => it)?;
    let (held, safety) = (status.held_bytes, status.safety);
    check_vote_can_move(&membership, &safety, drained)?;
    let is_storing = membership.members.get(&drained).is_some_and(Member::is_storage_node);
    if !is_storing || safety.drains.contains_key(&drained) {
        return Ok(());
    }
    let mut left_out = without_drive(node, &membership).await;
    // The directory checks this again, against other drains. It does not know of failed drives.
    membership.check_enough_without(drained, &left_out)?;
    if held.get(&drained).is_none_or(|&it| it == 0) {
        return Ok(());
    }
    left_out.insert(drained);
    let mut plan = Plan::new(&membership, &held, &left_out, node.config.most_data_shards());
    let mut ids = BTreeSet::new();
    for &leaving in held.keys().filter(|id| !plan.takers.contains_key(id)) {
        ids.extend(series_on(node, leaving).await?);
    }
    let mut ids = &Vec::from_iter(ids)[..];
    while !ids.is_empty() {
        let query = Query::Series(ids[..ids.len().min(SERIES_PER_QUERY)].to_vec());
        let found = unpack!(node.ask(query).await?, Answer::Series(it) if !it.is_empty() => it)?;
        ids = ids.get(found.len()..).unwrap_or_default();
        for series in found.into_iter().flatten() {
            if !series.extents().all(|extent| plan.place(&extent)) {
                return Err(Error::no_space(format!(
                    "draining node {drained} would leave other nodes over {MAX_DRAIN_FILL_PERCENT}% \
                     full, since fewer nodes need more flash for the same data; add a node or delete \
                     arrays first"
                )));
            }
            yield_now().await;
        }
    }
    Ok(())
}

/// The nodes are asked themselves, since a drive may have failed after the last heartbeat.
async fn without_drive(node: &Node, membership: &Membership) -> BTreeSet<NodeId> {
    let takers = membership.members.iter().filter(|(_, it)| it.takes_shards());
    let asked = takers.map(|(&id, _)| async move {
        let report = timeout(REPORT_WITHIN, peer::report(node, id)).await.ok()??;
        (*report.counters.get(NO_DRIVE)? > 0).then_some(id)
    });
    join_all(asked).await.into_iter().flatten().collect()
}

async fn series_on(node: &Node, holder: NodeId) -> Result<Vec<SeriesId>> {
    let (mut ids, mut after) = (Vec::new(), None);
    loop {
        let answer = node.ask(Query::Holdings { node: holder, after }).await?;
        let keys = unpack!(answer, Answer::Holdings(keys) => keys)?;
        let Some(&last) = keys.last() else { return Ok(ids) };
        after = Some(last);
        ids.extend(keys.iter().map(|key| key.series));
    }
}

/// The nodes that stay, as they would be after the moves so far.
struct Plan {
    takers: BTreeMap<NodeId, Taker>,
    /// Of a stripe with two parities.
    most_data_shards: u8,
}

struct Taker {
    /// The first node of its failure domain, or itself in a pool of under three.
    domain: NodeId,
    /// Negative if it is over the limit.
    room_bytes: i128,
}

impl Plan {
    fn new(
        membership: &Membership,
        held: &BTreeMap<NodeId, u64>,
        left_out: &BTreeSet<NodeId>,
        most_data_shards: u8,
    ) -> Self {
        let members = membership.members.iter();
        let up = members.filter(|&(id, it)| !left_out.contains(id) && it.takes_shards());
        let domains: BTreeMap<_, _> = up.clone().rev().map(|(&id, it)| (&it.domain, id)).collect();
        let by_domain = domains.len() > TOLERATED_LOSSES.into();
        let takers = up.map(|(&id, member)| {
            let limit_bytes = u128::from(member.capacity_bytes) * MAX_DRAIN_FILL_PERCENT / 100;
            let room_bytes = limit_bytes as i128 - i128::from(held.get(&id).copied().unwrap_or(0));
            (id, Taker { domain: if by_domain { domains[&member.domain] } else { id }, room_bytes })
        });
        Self { takers: takers.collect(), most_data_shards }
    }

    /// Does what repair would: keeps the layout if it can, and else takes the widest that fits.
    fn place(&mut self, extent: &ExtentRef) -> bool {
        let (layout, shard_bytes) = (extent.set.layout, extent.shard_bytes());
        let kept: Vec<_> = extent.set.nodes().filter(|id| self.takers.contains_key(id)).collect();
        // What already shares a domain may go on doing so.
        let domains: BTreeSet<_> = kept.iter().map(|id| self.takers[id].domain).collect();
        let may_share = domains.len() < kept.len();
        // A stripe with more parities than are promised may go without the surplus.
        let (vacancies, spare) = (layout.width() - kept.len(), layout.spare.min(TOLERATED_LOSSES));
        let mut counts =
            (vacancies.saturating_sub((layout.spare - spare).into())..=vacancies).rev();
        if counts.any(|count| self.add(count, shard_bytes, &kept, may_share)) {
            return true;
        }
        self.change_room(&kept, shard_bytes.into());
        let most = if spare < layout.spare { self.most_data_shards } else { layout.data };
        let mut narrower = (1..=most.min(layout.data - 1)).rev().map(|data| Layout { data, spare });
        narrower.any(|it| self.add(it.width(), it.shard_bytes(extent.stored_len()), &[], may_share))
    }

    /// Puts shards on the roomiest nodes of `count` domains other than those of `kept`, if they fit.
    /// If they `may_share` domains, any other nodes will do.
    fn add(&mut self, count: usize, shard_bytes: u64, kept: &[NodeId], may_share: bool) -> bool {
        let domain = |id: NodeId| if may_share { id } else { self.takers[&id].domain };
        let mut taken: Vec<_> = kept.iter().map(|&id| domain(id)).collect();
        let mut chosen = Vec::new();
        while chosen.len() < count {
            let roomiest = (self.takers.iter())
                .filter(|&(&id, it)| {
                    it.room_bytes >= shard_bytes.into() && !taken.contains(&domain(id))
                })
                .max_by_key(|(_, it)| it.room_bytes);
            let Some((&id, _)) = roomiest else { return false };
            taken.push(domain(id));
            chosen.push(id);
        }
        self.change_room(&chosen, -i128::from(shard_bytes));
        true
    }

    fn change_room(&mut self, nodes: &[NodeId], bytes: i128) {
        for &id in nodes {
            self.takers.entry(id).and_modify(|it| it.room_bytes += bytes);
        }
    }
}
