//! The packets that are lost on the way to a peer, beside those to all others. A crowded network loses
//! them to every peer.

use saltpan_proto::NodeId;
use saltpan_runtime::Packets;

use crate::node::Node;

/// A link is lossy if it loses this share of its packets, and this many times the share of the others.
const LOSSY_FROM: f64 = 0.005;
const EXCESS: f64 = 8.0;

/// Counts from the moment at which it was made.
pub(super) struct Losses<'a> {
    node: &'a Node,
    peer: NodeId,
    before: [Packets; 2],
}

impl<'a> Losses<'a> {
    pub fn from_now(node: &'a Node, peer: NodeId) -> Self {
        Self { node, peer, before: [packets_to(node, peer), packets_to_others(node, peer)] }
    }

    pub fn to_peer(&self) -> Packets {
        packets_to(self.node, self.peer).since(self.before[0])
    }

    pub fn is_lossy(&self) -> bool {
        is_lossy([self.to_peer(), packets_to_others(self.node, self.peer).since(self.before[1])])
    }
}

fn packets_to(node: &Node, peer: NodeId) -> Packets {
    node.roster.address(peer).map(|it| node.network.packets_to(&it)).unwrap_or_default()
}

fn packets_to_others(node: &Node, peer: NodeId) -> Packets {
    let membership = node.roster.membership();
    membership.members.keys().filter(|&&id| id != peer).map(|&id| packets_to(node, id)).sum()
}

fn is_lossy(packets: [Packets; 2]) -> bool {
    let [peer, others] = packets.map(|it| it.lost as f64 / it.sent.max(1) as f64);
    peer >= LOSSY_FROM.max(others * EXCESS)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_is_lossy_only_if_the_others_lose_far_fewer() {
        let judged = |lost: [u64; 2]| is_lossy(lost.map(|lost| Packets { sent: 1000, lost }));
        assert_eq!([[30, 0], [30, 3], [30, 10], [2, 0]].map(judged), [true, true, false, false]);
    }
}
