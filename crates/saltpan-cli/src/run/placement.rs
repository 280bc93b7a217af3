//! Which node each rank runs on. Pure.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use saltpan_proto::NodeId;

/// Shares the ranks evenly among the nodes. As many as that allows stay where they were `before`, since
/// their data is cached there. The others go in blocks.
pub fn place(ranks: usize, nodes: &[NodeId], before: &[NodeId]) -> Vec<NodeId> {
    let mut had = BTreeMap::<NodeId, usize>::new();
    before.iter().for_each(|&node| *had.entry(node).or_default() += 1);
    let mut fullest_first = nodes.to_vec();
    fullest_first.sort_by_key(|node| Reverse(had.get(node)));
    let share = |(nth, node)| (node, ranks / nodes.len() + usize::from(nth < ranks % nodes.len()));
    let mut room = BTreeMap::from_iter(fullest_first.into_iter().enumerate().map(share));
    let mut stay = |rank: usize| {
        let node = *before.get(rank)?;
        let left = room.get_mut(&node)?;
        *left = left.checked_sub(1)?;
        Some(node)
    };
    let staying = Vec::from_iter((0..ranks).map(&mut stay));
    let mut free = room.into_iter().flat_map(|(node, left)| std::iter::repeat_n(node, left));
    staying.into_iter().filter_map(|node| node.or_else(|| free.next())).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn placed(ranks: usize, nodes: &[u32], before: &[u32]) -> Vec<u32> {
        let ids = |numbers: &[u32]| Vec::from_iter(numbers.iter().copied().map(NodeId));
        place(ranks, &ids(nodes), &ids(before)).into_iter().map(|node| node.0).collect()
    }

    #[test]
    fn ranks_start_in_blocks_and_move_only_to_keep_the_nodes_even() {
        let first = placed(8, &[0, 1, 2, 3], &[]);
        assert_eq!(first, [0, 0, 1, 1, 2, 2, 3, 3]);
        let second = placed(8, &[0, 2, 3], &first);
        assert_eq!(second, [0, 0, 0, 2, 2, 2, 3, 3]);
        assert_eq!(placed(8, &[0, 2, 3], &second), second);
        assert_eq!(placed(8, &[0, 1, 2, 3], &second), [0, 0, 1, 2, 2, 1, 3, 3]);
        assert_eq!(placed(2, &[1, 2, 3], &[0, 1]), [2, 1]);
    }
}
