//! Whether what an end call has just saved would survive two losses. Faults seldom strike just the shards
//! that matter, so this tries every pair, and by other code than the pool's.

use std::collections::BTreeSet;

use saltpan_engine::Transaction;

use crate::cluster::Cluster;
use crate::history::Excuse;

/// Notes in the history each extent of a committed transaction that two losses would destroy.
pub fn check(cluster: &Cluster, txn: &Transaction) {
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
