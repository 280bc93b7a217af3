//! A begin's version must be one that the directory keeps for its node. A program notices a breach only if a
//! collection falls into a gap of milliseconds, so this looks at the nodes themselves.

use saltpan_engine::Transaction;
use saltpan_proto::Incarnation;
use saltpan_proto::directory::NodeState;

use crate::Promise;
use crate::cluster::{Cluster, Node};

/// Called as a begin returns.
pub fn check(cluster: &Cluster, node: &Node, txn: &Transaction) {
    let (id, version) = (txn.id(), txn.version());
    if node.engine.host().metrics().counter("pins_too_late").get() > 0 {
        let detail = format!("{id} pinned version {version} after its node had let that go");
        cluster.history().note_breach(Promise::Pinned, detail);
    }
    let knows_lease_ended = |witness: &Node| {
        let membership = witness.control.last_membership();
        let member = membership.members.get(&id.node).filter(|_| membership.changed <= version);
        member.is_some_and(|it| {
            (it.incarnation, it.state == NodeState::Down) > (id.incarnation, false)
        })
    };
    // A node that has heard of its lease's end since the answer gives no incarnation.
    if id.is_read_only()
        && id.incarnation != Incarnation::default()
        && cluster.running().iter().any(knows_lease_ended)
    {
        let detail = format!("{id} began at version {version}, at which its node had no lease");
        cluster.history().note_breach(Promise::Leased, detail);
    }
}
