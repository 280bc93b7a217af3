//! Making one shard of an extent from its present holders, for a node that cannot hold all of it.

use std::ops::Range;
use std::sync::Arc;

use bytes::{BufMut, Bytes};
use saltpan_proto::share::Payer;
use saltpan_proto::{BLOCK_BYTES, Error, Incarnation, Layout, NodeId, Result, ShardKey};
use saltpan_runtime::Buffer;

use super::peer::{self, Failure, PART_BYTES};
use super::reader::Reader;
use super::{Location, Route, Urgency, coding};
use crate::budget::Reservation;
use crate::node::Node;

/// How much of the shard is made at a time.
const STRIP_BYTES: u64 = BLOCK_BYTES / 2;

/// What [`coding::cut`] gives at a stripe's `position`, and the room in the outbox to place it. One attempt.
pub(super) async fn make_shard(
    node: &Arc<Node>,
    location: &Arc<Location>,
    layout: Layout,
    position: usize,
) -> Result<(Bytes, Reservation)> {
    let (extent, route) = (&*location.extent(), &Route::direct(Urgency::Ahead));
    let (reader, data) = (Reader { node, location, extent, route }, usize::from(layout.data));
    let shard_bytes = layout.shard_bytes(extent.stored_len());
    if shard_bytes > node.config.most_shard_bytes() {
        return Err(Error::unavailable("this node has too little memory for the shard"));
    }
    let room = node.outbox.reserve(Payer::Repair, shard_bytes).await;
    let mut shard = Buffer::new(shard_bytes as usize);
    for (number, out) in (0..).zip(shard.chunks_mut(STRIP_BYTES as usize)) {
        let len = out.len() as u64;
        let strip_of = |index: usize| {
            let start = index as u64 * shard_bytes + number * STRIP_BYTES;
            read_padded(&reader, start..start + len)
        };
        if position < data {
            out.copy_from_slice(&strip_of(position).await?);
            continue;
        }
        let mut strips = Vec::new();
        for index in 0..data {
            strips.push(strip_of(index).await?);
        }
        out.copy_from_slice(&coding::parity(&strips, layout.spare.into())[position - data]);
    }
    Ok((shard.freeze(), room))
}

/// Gives `holder` a copy of the extent, part by part, and says how it answered. Fails if a read does.
pub(super) async fn send_copy(
    node: &Arc<Node>,
    location: &Arc<Location>,
    holder: NodeId,
    key: ShardKey,
) -> Result<Result<Incarnation, Failure>> {
    let (extent, route) = (&*location.extent(), &Route::direct(Urgency::Ahead));
    let (reader, len) = (Reader { node, location, extent, route }, extent.stored_len());
    let mut offset = 0;
    loop {
        let _room = node.outbox.reserve(Payer::Repair, PART_BYTES).await;
        let part = read_padded(&reader, offset..len.min(offset + PART_BYTES)).await?;
        match peer::put_part(node, holder, (key, len), offset, part).await.transpose() {
            Some(answer) => return Ok(answer),
            None => offset += PART_BYTES,
        }
    }
}

/// Some stored bytes, with zeros past the end.
async fn read_padded(reader: &Reader<'_>, bytes: Range<u64>) -> Result<Bytes> {
    let end = reader.extent.stored_len();
    let parts = reader.read(bytes.start.min(end)..bytes.end.min(end)).await;
    let parts = parts.map_err(|why| Error::unavailable(format!("a read failed: {why:?}")))?;
    let mut padded = Buffer::new((bytes.end - bytes.start) as usize);
    let mut rest = &mut padded[..];
    parts.iter().for_each(|part| rest.put_slice(part));
    rest.fill(0);
    Ok(padded.freeze())
}
