//! Filling the shard cache with other nodes' shards that sweeps here will read again.

use std::sync::Arc;
use std::time::Duration;

use super::cache::Keep;
use super::peer::{self, Urgency};
use super::read_queue::{RemoteRead, Sources};
use crate::node::Node;

/// Copies outstay their sweep by this long, for a job's next transaction.
const LINGER: Duration = Duration::from_secs(30);
const EXPIRE_EVERY: Duration = Duration::from_secs(5);

/// Notes that what came from these `sources` will be fetched again, each time within `ttl`. A sweep
/// never waits for a copy: a shard that finds no room now is left for the next sweep.
pub(crate) fn expect(node: &Arc<Node>, sources: &Sources, ttl: Duration) {
    let keep = Keep::WhileRead(ttl + LINGER);
    for &RemoteRead { holder, name, shard_bytes, bytes } in &sources.remote {
        if node.cache.has_room(keep, shard_bytes)
            && let Some(room) = node.staging.try_reserve(shard_bytes)
            && node.cache_policy.lock().handle_reread(name, bytes, shard_bytes)
        {
            let node = node.clone();
            node.host.clone().spawn(async move {
                let shard = peer::read(&node, holder, name, 0..shard_bytes, Urgency::Ahead).await;
                let shards = Vec::from_iter(shard.map(|shard| (name, shard)));
                let _ = node.cache.insert(&node.host, keep, shards).await;
                drop(room);
            });
        }
    }
}

pub(crate) async fn expire_for_ever(node: Arc<Node>) {
    loop {
        tokio::time::sleep(EXPIRE_EVERY).await;
        node.cache.remove_unread(node.host.now());
    }
}
