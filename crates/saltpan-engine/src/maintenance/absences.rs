//! Whether the pool could do without some nodes. An operator's `hold` and `drain` ask here before they are
//! logged, since only the leader knows the votes.

use std::collections::BTreeSet;

use saltpan_proto::directory::{Answer, Membership, NodeState, Query};
use saltpan_proto::release::Gate;
use saltpan_proto::safety::Safety;
use saltpan_proto::{Error, NodeId, Result, VOTERS};

use crate::calls::unpack;
use crate::node::Node;

/// Fails if switching these nodes off together would stop the pool, or make saved bytes unreadable.
/// A hold on all nodes announces just that, and one on nodes that are down changes nothing.
pub(crate) async fn check_hold(node: &Node, held: &[NodeId]) -> Result<()> {
    let membership = unpack!(node.ask(Query::Membership).await?, Answer::Membership(it) => it)?;
    let is_running = |id| membership.members.get(&id).is_some_and(|it| it.state != NodeState::Down);
    let held = BTreeSet::from_iter(held.iter().copied());
    if membership.keepers().all(|(id, _)| held.contains(&id))
        || !held.iter().any(|&it| is_running(it))
    {
        return Ok(());
    }
    let refusal = |harm: String| {
        Err(Error::bad_value(format!(
            "nothing is held: without these nodes {harm}; take fewer down at a time, or run \
             `saltpan hold --all` and stop the whole pool"
        )))
    };
    let safety = unpack!(node.ask(Query::Status).await?, Answer::Status(it) => it.safety)?;
    if safety.spare_votes(|id| held.contains(&id) || !is_running(id)) < 0
        && safety.voters.iter().any(|&id| held.contains(&id) && is_running(id))
    {
        return refusal("the directory would have too few votes, and the pool would stop".into());
    } else if !membership.format.allows(Gate::HoldCheck) {
        return Ok(());
    }
    match unpack!(node.ask(Query::NeededFrom(held)).await?, Answer::NeededFrom(it) => it)? {
        Some(array) => refusal(format!("part of array {array:?} could not be read")),
        None => Ok(()),
    }
}

/// Fails if a drain would leave a vote with no node, although nodes enough are up.
pub(super) fn check_vote_can_move(
    membership: &Membership,
    safety: &Safety,
    drained: NodeId,
) -> Result<()> {
    let others =
        membership.keepers().filter(|&(id, it)| id != drained && it.state == NodeState::Up);
    let able = others.count().saturating_sub(safety.too_small_to_vote as usize);
    if safety.wanted_voters.contains(&drained) && safety.too_small_to_vote > 0 && able < VOTERS {
        return Err(Error::no_space(format!(
            "draining node {drained} would leave {able} of {VOTERS} voters, since the directory is too \
             large for the other nodes' memory; start or add a directory-only node first"
        )));
    }
    Ok(())
}
