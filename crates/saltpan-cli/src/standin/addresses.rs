//! Keeps the directory's record of addresses in line with the layout, whose ports may be taken.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use saltpan_node::{Addresses, presence};
use saltpan_proto::NodeId;

use super::launch;
use super::layout::StandIns;
use crate::{status, target};

/// `saltpan move-node`. The layout follows, or the next `up` would move the node back.
pub fn move_node(mut pool: StandIns, node: NodeId, address: &str) -> Result<()> {
    record_move(&pool, &[node], node, address)?;
    let _lock = pool.lock()?;
    if (node.0 as usize) < pool.nodes.len() {
        pool.set_address(node, address)?;
    }
    Ok(())
}

/// Records the layout's addresses of the nodes that are `starting`. With no directory to log them,
/// it renumbers the whole pool, and returns the nodes that it had to stop for that.
pub fn record(pool: &StandIns, starting: &[NodeId]) -> Result<Vec<NodeId>> {
    let layout =
        Addresses::from_iter(pool.nodes.iter().map(|node| (node.id, node.address.clone())));
    // What cannot be read is the node's to complain of, when it starts.
    let records =
        pool.nodes.iter().map(|node| saltpan_node::address_record(node).unwrap_or_default());
    let records = Vec::from_iter(records);
    let newest = records.iter().max_by_key(|record| record.as_of);
    let mut moved = layout.clone();
    moved.retain(|node, address| {
        newest.and_then(|it| it.members.get(node)).is_some_and(|on_record| on_record != address)
    });
    let is_in_line = |node: &NodeId| match &records[node.0 as usize].renumbering {
        Some(addresses) => *addresses == layout,
        None => moved.is_empty(),
    };
    let is_running = pool.running().next().is_some();
    let has_moved = starting.iter().any(|node| moved.contains_key(node));
    let are_in_line = starting.iter().all(is_in_line);
    if is_running && (has_moved || !are_in_line) && has_directory(pool)? {
        for (&node, address) in moved.iter().filter(|(node, _)| starting.contains(node)) {
            record_move(pool, starting, node, address)
                .with_context(|| format!("cannot move node {node} to {address}"))?;
        }
        return Ok(Vec::new());
    }
    if are_in_line {
        return Ok(Vec::new());
    }
    let running = pool.nodes.iter().filter(|node| presence(&node.socket).running);
    let stopped = running.map(|node| node.id).collect();
    launch::stop(&pool.nodes)?;
    pool.nodes.iter().try_for_each(|node| saltpan_node::renumber(node, &layout))?;
    Ok(stopped)
}

/// The node that has moved may have been the leader, so this waits out an election.
fn has_directory(pool: &StandIns) -> Result<bool> {
    const FAILOVER_LIMIT: Duration = Duration::from_secs(10);
    let start = Instant::now();
    while status::gather(Some(pool))?.directory.is_none() {
        if start.elapsed() > FAILOVER_LIMIT {
            return Ok(false);
        }
        std::thread::sleep(Duration::from_millis(100));
    }
    Ok(true)
}

/// The nodes that are `moving` may be running at their new addresses, where nobody answers them.
fn record_move(pool: &StandIns, moving: &[NodeId], node: NodeId, address: &str) -> Result<()> {
    let (moving, staying): (Vec<_>, Vec<_>) =
        pool.running().partition(|it| moving.contains(&it.id));
    let sockets = staying.into_iter().chain(moving).map(|it| Some(it.socket.clone()));
    Ok(target::connect_any(sockets.collect())?.move_node(node, address)?)
}
