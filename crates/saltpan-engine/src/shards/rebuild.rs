//! Making the lost shards of a stripe straight from the others, without the extent ever being in memory.

use std::ops::Range;

use bytes::Bytes;
use futures::future::try_join_all;
use saltpan_proto::share::Payer;
use saltpan_proto::{Extent, PAGE_BYTES};
use saltpan_runtime::Buffer;

use super::{Urgency, coding, peer};
use crate::budget::Reservation;
use crate::node::Node;

/// A strip is this part of a full shard.
const STRIPS_PER_SHARD: u64 = 8;

/// The shards at the `wanted` positions, and their room in the outbox. One attempt.
pub(super) async fn rebuild(
    node: &Node,
    extent: &Extent,
    wanted: &[usize],
) -> Option<(Vec<Bytes>, Reservation)> {
    let (shard_bytes, bytes) = (extent.shard_bytes(), extent.shard_bytes() * wanted.len() as u64);
    if extent.layout.data == 1 || bytes > node.config.most_extent_bytes() {
        return None;
    }
    let _turn = node.rebuilding.acquire().await;
    let room = node.outbox.reserve(Payer::Repair, bytes).await;
    let mut shards = Vec::from_iter(wanted.iter().map(|_| Buffer::new(shard_bytes as usize)));
    let strip_bytes = (node.config.shard_bytes / STRIPS_PER_SHARD).next_multiple_of(PAGE_BYTES);
    for start in (0..shard_bytes).step_by(strip_bytes as usize) {
        let strip = start..shard_bytes.min(start + strip_bytes);
        let strips = u64::from(extent.layout.data) + wanted.len() as u64;
        let _room = node.fetching.reserve((strip.end - start) * strips).await;
        let others = read_enough(node, extent, &strip).await?;
        for (shard, part) in shards.iter_mut().zip(coding::rebuild(extent.layout, wanted, &others))
        {
            shard[start as usize..strip.end as usize].copy_from_slice(&part);
        }
    }
    Some((shards.into_iter().map(Buffer::freeze).collect(), room))
}

/// One strip of as many shards as decoding takes, from the holders for which this node is waiting least.
async fn read_enough(
    node: &Node,
    extent: &Extent,
    strip: &Range<u64>,
) -> Option<Vec<(usize, Bytes)>> {
    let (roster, now) = (&node.roster, node.host.now());
    let holders = extent.holders.iter().enumerate().filter_map(|(at, it)| Some((at, (*it)?.node)));
    let mut sources = Vec::from_iter(holders.filter(|&(_, id)| roster.serves(id)));
    sources.sort_by_cached_key(|&(_, id)| {
        (roster.is_suspect(id, now), id != node.config.node, roster.waits.lock().load(id))
    });
    let reads = sources.get(..extent.layout.data.into())?.iter().map(async |&(at, id)| {
        let read = peer::read(node, id, extent.shard_name(at), strip.clone(), Urgency::Ahead);
        read.await.map(|bytes| (at, bytes))
    });
    try_join_all(Vec::from_iter(reads)).await.ok()
}
