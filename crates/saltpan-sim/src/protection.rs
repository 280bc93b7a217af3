//! Whether what an end call has just saved, and all that a healthy pool holds, would survive two losses. Faults
//! seldom strike just the shards that matter, so this tries every pair, and by other code than the pool's.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use saltpan_consensus::Freshness;
use saltpan_engine::Transaction;
use saltpan_proto::directory::{Answer, Query};
use saltpan_proto::{Extent, NodeId, SeriesId, ShardKey, TOLERATED_LOSSES, TxnId, Version};

use crate::arrays::Array;
use crate::cluster::{Cluster, Node};
use crate::history::Excuse;

/// The nodes that are not running, each with how often it has been started.
pub struct Stopped(BTreeMap<usize, u64>);

impl Stopped {
    /// A clone answers for its original.
    pub fn now(cluster: &Cluster) -> Self {
        let is_stopped =
            |node: &usize| cluster.host(*node).is_none() && !cluster.cloned.lock().contains(node);
        Self(
            cluster
                .numbers()
                .filter(is_stopped)
                .map(|it| (it, cluster.starts.lock()[it]))
                .collect(),
        )
    }

    /// Those that have not run at any time since.
    pub fn still(&self, cluster: &Cluster) -> BTreeSet<NodeId> {
        let now = Self::now(cluster).0;
        self.0
            .iter()
            .filter(|it| now.get(it.0) == Some(it.1))
            .map(|it| NodeId(*it.0 as u32))
            .collect()
    }
}

/// Notes the extents that would not survive two losses besides the nodes that were `dead` during the end call.
/// A shard that has been reported missing may have been lost since.
fn check_without(cluster: &Cluster, txn: TxnId, extents: &[Extent], dead: &BTreeSet<NodeId>) {
    for extent in extents.iter().filter(|_| cluster.scenario.storing() >= 3) {
        let dead_holders = extent.shards().filter(|it| dead.contains(&it.0)).count() as u8;
        if dead_holders > 0 && extent.layout.spare < TOLERATED_LOSSES + dead_holders {
            cluster
                .history()
                .exposed
                .push(format!("{txn} was saved with {extent:?}, and {dead:?} dead"));
        }
    }
}

/// Likewise for what the parts of a batch have staged, once that has committed at `version`.
pub async fn check_batch(
    cluster: &Cluster,
    node: &Node,
    (batch, version): (TxnId, Version),
    dead: &BTreeSet<NodeId>,
) {
    let staged = cluster.history().staged_series.remove(&batch).filter(|_| !dead.is_empty());
    if let Some(staged) = staged.filter(|_| cluster.scenario.has_random_roles) {
        let mut extents = saved_extents(cluster, node, version).await.unwrap_or_default();
        extents.retain(|it| staged.contains(&it.id.series()));
        cluster.history().count("batches confirmed beside a dead node", 1);
        check_without(cluster, batch, &extents, dead);
    }
}

/// The extents of the newest version that would not survive two losses, by what the running nodes really hold.
pub async fn find_exposed(cluster: &Cluster) -> Option<Vec<Extent>> {
    let running = cluster.running();
    let Answer::Version(version) = ask(running.first()?, Query::Version).await? else {
        return None;
    };
    let mut extents = saved_extents(cluster, running.first()?, version).await?;
    let is_held = |(holder, key): &(NodeId, ShardKey)| {
        running.iter().any(|node| node.engine.node() == *holder && node.store.contains(key))
    };
    extents.retain(|it| {
        it.shards().filter(is_held).count() < usize::from(it.layout.data + TOLERATED_LOSSES)
    });
    Some(extents)
}

/// Those of the series that a version maps, the scratch array apart.
async fn saved_extents(cluster: &Cluster, node: &Node, version: Version) -> Option<Vec<Extent>> {
    let (arrays, mut ids) = (cluster.arrays.borrow().clone()?, BTreeSet::<SeriesId>::new());
    for kind in Array::ALL.into_iter().filter(|&it| it != Array::Scratch) {
        let bytes = 0..(kind.first_rows(cluster.scenario.nodes) * kind.row_bytes()) as u64;
        let query = Query::Map { array: arrays[kind as usize], version, bytes, tiles_from: None };
        let Some(Answer::Map(page)) = ask(node, query).await else { continue };
        let tiles = page.tiles.iter().chain(&page.overlay).map(|it| it.source);
        ids.extend(
            page.pieces.iter().map(|it| it.source).chain(tiles).filter_map(|it| it.series()),
        );
    }
    let Answer::Series(all) = ask(node, Query::Series(ids.into_iter().collect())).await? else {
        return None;
    };
    let all = all.iter().flatten();
    Some(
        all.flat_map(|series| (0..series.count()).filter_map(|it| series.descriptor(it))).collect(),
    )
}

async fn ask(node: &Node, query: Query) -> Option<Answer> {
    let control = node.control.clone();
    let answer =
        async move { control.ask(query, Freshness::Newest, Duration::from_secs(2)).await.ok() };
    node.host.clone().run(answer).await?
}

/// Notes in the history each extent of a committed transaction that two losses would destroy. If it is a part,
/// its series are noted for its `batch`.
pub fn check(cluster: &Cluster, txn: &Transaction, batch: Option<TxnId>, dead: &BTreeSet<NodeId>) {
    check_without(cluster, txn.id(), &txn.saved_extents(), dead);
    if let Some(batch) = batch {
        let series = txn.saved_extents().into_iter().map(|it| it.id.series());
        cluster.history().staged_series.entry(batch).or_default().extend(series);
    }
    let (racks, now) = (cluster.effective_domains(), cluster.world.now());
    let mut history = cluster.history();
    // The pool may not have heard yet that nodes have moved to other racks.
    let may_be_moving =
        history.disturbances.iter().any(|it| it.kind == Excuse::Outage && it.time.contains(&now));
    for extent in txn.saved_extents().iter().filter(|_| cluster.scenario.storing() >= 3) {
        // With too few racks in service, an extent that has all its shards counts nodes instead.
        let lacks_shard = extent.holders.contains(&None);
        let by_rack = lacks_shard && !may_be_moving;
        let nodes = BTreeSet::from_iter(extent.shards().map(|(node, _)| node.0 as usize));
        let units = Vec::from_iter(nodes.iter().map(|&it| if by_rack { racks[it] } else { it }));
        let is_fatal = |one, other| {
            units.iter().filter(|&it| it != one && it != other).count() < extent.layout.data.into()
        };
        if units.iter().any(|one| units.iter().any(|other| is_fatal(one, other))) {
            history.exposed.push(format!("{} was saved with {extent:?}", txn.id()));
        }
        history.count("extents saved without a shard", lacks_shard.into());
    }
}
