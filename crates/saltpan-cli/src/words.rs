//! Numbers as people write and read them.

use saltpan_proto::NodeId;

pub fn node_id(text: &str) -> Result<NodeId, &'static str> {
    text.parse().map(NodeId).map_err(|_| "a node is a number, from 0")
}

/// `1 node`, `2 nodes`.
pub fn count(amount: usize, noun: &str) -> String {
    format!("{amount} {noun}{}", if amount == 1 { "" } else { "s" })
}
