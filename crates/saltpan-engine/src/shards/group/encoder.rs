//! Making one parity group: coding its members strip by strip, syncing every shard, and sealing it.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, stream, try_join};
use saltpan_proto::directory::{Applied, Command};
use saltpan_proto::share::Payer;
use saltpan_proto::{Arrangement, Extent, Group, Holder, Layout, Life, NodeId, ShardKey};
use saltpan_runtime::{Buffer, Lane};
use tokio::time::timeout;

use super::state::{STRIPS, STRIPS_AT_ONCE, room_bytes};
use super::{Alone, Offer, PARITIES, Reply, Request, Sealed, call, longest_member_bytes};
use crate::membership::Job;
use crate::node::Node;
use crate::shards::{Placed, coding, peer};

/// Its members are told that they are alone before their own calls time out.
const ENCODE_WITHIN: Duration = Duration::from_secs(5);
pub(super) async fn encode(
    node: &Arc<Node>,
    payer: Payer,
    offers: Vec<Offer>,
    second_parity: NodeId,
) -> Result<Sealed, Alone> {
    let longest_bytes = longest_member_bytes(node.config.member_bytes());
    if offers.iter().any(|offer| offer.extent.stored_len() > longest_bytes) {
        return Err(Alone::NoRoom);
    }
    let encoding = async {
        // The shards are placed in this job's name. Unless it seals them, they are garbage.
        let job = Job::start_chore(node).await.map_err(|_| Alone::NoGroup)?;
        let members = describe(node, &job, &offers, second_parity);
        let shards: Vec<_> = members.first().ok_or(Alone::NoGroup)?.shards().collect();
        let lives = place(node, payer, &members, &shards).await?;

        let holders = || shards.iter().map(|&(holder, _)| holder);
        let writers = offers.iter().map(|offer| offer.txn);
        let seal = Command::Seal {
            txn: job.id(),
            members: writers.zip(members.iter().cloned()).collect(),
            lives: holders().zip(lives.iter().copied()).collect(),
        };
        match node.submit(seal).await {
            Ok(Applied::Committed(_)) => job.mark_committed(),
            Ok(Applied::Crowded) => return Err(Alone::NoRoom),
            _ => return Err(Alone::NoGroup),
        }
        let lives: Vec<_> = lives.into_iter().map(Some).collect();
        let placed = members.into_iter().map(|extent| Placed { extent, lives: lives.clone() });
        let loads = holders().map(|id| (id, node.roster.load(id))).collect();
        Ok(Sealed { members: placed.collect(), loads })
    };
    let encoded = timeout(ENCODE_WITHIN, encoding).await.unwrap_or(Err(Alone::NoGroup));
    node.count(if encoded.is_ok() { "groups_sealed" } else { "groups_failed" }, 1);
    encoded
}

/// Each member's descriptor, as it will be.
fn describe(node: &Node, job: &Job, offers: &[Offer], second_parity: NodeId) -> Vec<Extent> {
    let nodes = offers.iter().map(|offer| offer.txn.node).chain([node.config.node, second_parity]);
    let holders: Vec<_> = nodes.map(|node| Some(Holder { node, placed_by: job.id() })).collect();
    let member_bytes: Vec<_> =
        offers.iter().map(|offer| offer.extent.stored_len() as u32).collect();
    let (id, layout) =
        (node.new_extent_id(), Layout { data: offers.len() as u8, spare: PARITIES as u8 });
    let member = |(position, offer): (u8, &Offer)| {
        let group = Group { id, member_bytes: member_bytes.clone(), position };
        let arrangement = Arrangement::Grouped(Box::new(group));
        Extent { layout, arrangement, holders: holders.clone(), ..offer.extent.clone() }
    };
    (0..).zip(offers).map(member).collect()
}

/// Has every shard synced, and gives the lives in which they were acknowledged.
async fn place(
    node: &Node,
    payer: Payer,
    members: &[Extent],
    shards: &[(NodeId, ShardKey)],
) -> Result<Vec<Life>, Alone> {
    let keeps = members.iter().zip(shards).map(|(member, &(holder, key))| async move {
        let keep = Request::Keep { extent: member.id, key, payer };
        let (reply, _) = call(node, holder, Lane::Urgent, keep).await?;
        peer::acknowledgement(node, holder, reply).map_err(|why| Alone::after(holder, why))
    });
    let puts = async {
        let _room = node.grouping.encoding.reserve(room_bytes(members[0].shard_bytes())).await;
        let parities = parities(node, members, shards).await?.into_iter();
        let puts =
            parities.zip(&shards[members.len()..]).map(|(parity, &(holder, key))| async move {
                let put = peer::put(node, holder, key, parity.freeze(), true, payer);
                put.await.map_err(|why| Alone::after(holder, why))
            });
        try_join_all(puts).await
    };
    let (kept, put) = try_join!(try_join_all(keeps), puts)?;
    Ok([kept, put].concat())
}

async fn parities(
    node: &Node,
    members: &[Extent],
    shards: &[(NodeId, ShardKey)],
) -> Result<Vec<Buffer>, Alone> {
    let shard_bytes = members[0].shard_bytes();
    let strip_bytes = shard_bytes.div_ceil(STRIPS).next_multiple_of(saltpan_proto::PAGE_BYTES);
    let strips =
        stream::iter((0..shard_bytes).step_by(strip_bytes as usize)).map(|start| async move {
            let strip = start..shard_bytes.min(start + strip_bytes);
            let sources = members.iter().zip(shards);
            let fetches =
                sources.map(|(member, &(from, _))| fetch(node, from, member, strip.clone()));
            Ok((start, try_join_all(fetches).await?))
        });
    let mut strips = strips.buffer_unordered(STRIPS_AT_ONCE);
    let mut parities: Vec<_> = (0..PARITIES).map(|_| Buffer::new(shard_bytes as usize)).collect();
    while let Some(strip) = strips.next().await {
        let (start, data) = strip?;
        coding::encode_into(&mut parities, start as usize, &data);
    }
    Ok(parities)
}

/// A strip of a member, with zeros past its end.
async fn fetch(
    node: &Node,
    from: NodeId,
    member: &Extent,
    strip: Range<u64>,
) -> Result<Bytes, Alone> {
    let bytes = strip.start..strip.end.min(member.stored_len());
    let fetched = if bytes.is_empty() {
        Bytes::new()
    } else {
        let len = bytes.end - bytes.start;
        match call(node, from, Lane::Read, Request::Fetch { extent: member.id, bytes }).await? {
            (peer::Reply::Group(Reply::Fetched), body) if body.len() as u64 == len => body,
            _ => return Err(Alone::NoGroup),
        }
    };
    Ok(coding::padded_slice(&fetched, 0, (strip.end - strip.start) as usize))
}
