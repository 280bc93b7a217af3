//! Answering other engines: keeping their shards, and serving them back. A put is answered after
//! its fsync, unless it is of a scratch array.

use std::sync::Arc;
use std::time::Duration;

use bytes::{BufMut, Bytes};
use futures::future::BoxFuture;
use saltpan_flash::{Durability, PartialPut, StoreError};
use saltpan_proto::directory::RINGS;
use saltpan_proto::planted::Bug;
use saltpan_proto::share::Payer;
use saltpan_proto::{Incarnation, NodeId, ShardKey};
use saltpan_runtime::{Buffer, Handler, Message};

use super::forward::forward;
use super::inbox::Offered;
use super::peer::{self, Failure, PART_BYTES, Reply, Request, SMALL_BYTES, ShardPart};
use super::referrals::Sharing;
use super::remake::remake;
use super::{ShardUse, admit, check_room, picking};
use crate::budget::counted;
use crate::membership::dial_back;
use crate::node::Node;
use crate::status;

const LARGEST_SHARD_BYTES: u64 = Message::MAX_PART_BYTES as u64;

pub(crate) struct PeerHandler(pub Arc<Node>);

impl Handler for PeerHandler {
    fn handle(self: Arc<Self>, message: Message) -> BoxFuture<'static, Message> {
        Box::pin(async move {
            let request = match message.decode::<(NodeId, Request)>() {
                Ok((to, request)) if to == self.0.config.node => request,
                _ => return Message::default(),
            };
            let answer = answer(&self.0, request, message.body).await;
            answer.unwrap_or_else(|failure| Message::new(&Reply::Failed(failure)))
        })
    }
}

async fn answer(node: &Arc<Node>, request: Request, body: Bytes) -> Result<Message, Failure> {
    let reply = match request {
        Request::Offer { bytes, payer } => offer(node, bytes, payer).await?,
        Request::Put { key, synced, credit, payer } => {
            // The room is free once the shard is written, so that more can come while it waits for its sync.
            let room = credit.and_then(|credit| node.inbox.redeem(credit));
            put(node, key, counted(body, room), synced, payer).await?
        }
        Request::OfferPart => grant_credit(node, PART_BYTES, Payer::Repair).await?,
        Request::PutPart { key, len, offset, credit } => {
            let _room = node.inbox.redeem(credit);
            put_part(node, (key, len), offset, body).await?
        }
        Request::Forward(order) => relayed(node, order.to, Box::pin(forward(node, order)).await?),
        Request::ConfirmAt { holder, key } => {
            relayed(node, holder, Box::pin(peer::confirm(node, holder, key)).await?)
        }
        Request::Remake(order) => Reply::Remade(Box::pin(remake(node, &order)).await?),
        Request::Confirm { key } => acknowledge(node, key, Duration::ZERO)?,
        Request::Read { parts, sharing, caller } => match refer(node, &parts, sharing) {
            Some(source) => Reply::Referred(source),
            None => return caller.run(read(node, parts)).await,
        },
        Request::Pick { picks, caller } => {
            let picked = caller.run(picking::answer(node, picks)).await?;
            return Ok(Message::with_body(&Reply::Picked, picked));
        }
        Request::Discard { key } => {
            node.delete_shard(key);
            Reply::Discarded
        }
        Request::Echo(padding) => {
            node.count("echo_sent_bytes", padding.len() as u64);
            Reply::Echo(padding)
        }
        Request::DialBack { caller, address } => {
            Reply::Dialled(Box::pin(dial_back::witness(node, caller, &address)).await)
        }
        Request::Report => Reply::Report(status::own_report(node)),
        Request::Jobs(query) => {
            Reply::Jobs(node.programs.get().map_or(Vec::new(), |programs| programs.jobs(&query)))
        }
        Request::Whose { txn } => {
            let is_adopted = node.lease.adopted_batches.lock().contains(&txn);
            let incarnation =
                if is_adopted { Some(txn.incarnation) } else { node.lease.incarnation() };
            Reply::Issued(node.ids.issued(txn, node.config.node, incarnation))
        }
    };
    Ok(Message::new(&reply))
}

async fn offer(node: &Node, bytes: u64, payer: Payer) -> Result<Reply, Failure> {
    // This node may be making as large a shard itself, and could not hold both.
    if payer == Payer::Repair && bytes > LARGEST_SHARD_BYTES.min(node.config.most_extent_bytes()) {
        return Ok(Reply::InParts);
    }
    // Writers keep to what every node can hold, once they have heard of this one.
    if bytes > LARGEST_SHARD_BYTES.min(node.config.most_shard_bytes()) {
        return Err(Failure::Full);
    }
    check_room(node, payer, bytes)?;
    grant_credit(node, bytes, payer).await
}

async fn grant_credit(node: &Node, bytes: u64, payer: Payer) -> Result<Reply, Failure> {
    match node.inbox.offer(bytes, node.bulk_writers.turn(payer), || node.host.now()).await {
        Offered::Credit(credit) => Ok(Reply::Credit(credit)),
        Offered::Busy => Ok(Reply::Busy),
        Offered::Stalled => Err(Failure::Unresponsive),
    }
}

async fn put(
    node: &Node,
    key: ShardKey,
    shard: Bytes,
    synced: bool,
    payer: Payer,
) -> Result<Reply, Failure> {
    let bytes = shard.len() as u64;
    let admitted = admit(node, (payer, ShardUse::Commit), key, bytes)?;
    let synced = synced && !Bug::AckBeforeSync.is_planted();
    let durability = if synced { Durability::Synced } else { Durability::Unsynced };
    let started = node.host.now();
    node.store_shard(key, shard, durability).await?;
    admitted.keep();
    let flash_time = node.host.now() - started;
    node.count("shard_store_us", flash_time.as_micros() as u64);
    node.garbage_candidates.add([key], node.host.now());
    if bytes > SMALL_BYTES {
        node.cache_policy.lock().handle_flash_write(flash_time);
        if u64::from(key.name.extent.number()) < RINGS {
            node.lease.expect_garbage(node.host.now());
        }
        node.bulk_writers.note_large_shard(payer, node.host.now());
    } else if synced && node.bulk_writers.should_yield_to(payer, node.host.now()) {
        node.store.yield_to_small_put(flash_time);
    }
    node.count("shards_received_bytes", bytes);
    acknowledge(node, key, flash_time)
}

async fn put_part(
    node: &Node,
    (key, len): (ShardKey, u64),
    offset: u64,
    part: Bytes,
) -> Result<Reply, Failure> {
    let so_far = node.partial_puts.take(key).filter(|it| it.written_bytes() == offset);
    let so_far = match so_far {
        None if offset == 0 => start_partial_put(node, key, len).await?,
        so_far => so_far.ok_or(Failure::Absent)?,
    };
    node.count("shard_parts_received", 1);
    if let Some(so_far) = so_far.append(part).await? {
        node.partial_puts.keep(key, so_far, node.host.now());
        return Ok(Reply::PartWritten);
    }
    node.garbage_candidates.add([key], node.host.now());
    node.count("shards_received_bytes", len);
    acknowledge(node, key, Duration::ZERO)
}

async fn start_partial_put(node: &Node, key: ShardKey, len: u64) -> Result<PartialPut, Failure> {
    if len > LARGEST_SHARD_BYTES {
        return Err(Failure::Full);
    }
    admit(node, (Payer::Repair, ShardUse::Commit), key, len)?.keep();
    let start = || node.store.put_in_parts(key, len as usize);
    match start().await {
        // The disk may be shared, and so be full before the store is.
        Err(StoreError::Full) if node.cache.clear() => Ok(start().await?),
        started => Ok(started?),
    }
}

/// The incarnation is read first: a shard that is here afterwards is here in that incarnation.
fn acknowledge(node: &Node, key: ShardKey, flash_time: Duration) -> Result<Reply, Failure> {
    let incarnation = node.lease.incarnation().ok_or(Failure::Unresponsive)?;
    if !node.store.contains(&key) {
        return Err(Failure::Absent);
    }
    Ok(Reply::Stored { incarnation, full_percent: full_percent(node), flash_time })
}

/// Passes another holder's acknowledgement on.
fn relayed(node: &Node, holder: NodeId, incarnation: Incarnation) -> Reply {
    let full_percent = node.roster.load(holder).full_percent;
    Reply::Stored { incarnation, full_percent, flash_time: Duration::ZERO }
}

fn full_percent(node: &Node) -> u8 {
    let held_bytes = node.store.used_bytes().saturating_sub(node.cache.bytes());
    (held_bytes / (node.store.capacity_bytes() / 100).max(1)).min(100) as u8
}

/// An earlier reader of the same block, if this node has sent it often enough.
fn refer(node: &Node, parts: &[ShardPart], sharing: Option<Sharing>) -> Option<NodeId> {
    let (sharing, (name, bytes)) = sharing.zip(parts.first())?;
    node.referrals.lock().handle_reader(node.host.now(), sharing, (*name, bytes.start))
}

/// Served even while the node is joining: a shard that passes its checksum is right, whatever the
/// age of the disk that it is on.
async fn read(node: &Node, parts: Vec<ShardPart>) -> Result<Message, Failure> {
    let add =
        |sum: u64, (_, bytes): &ShardPart| sum.checked_add(bytes.end.checked_sub(bytes.start)?);
    let len = parts.iter().try_fold(0, add).filter(|&len| len <= LARGEST_SHARD_BYTES);
    let len = len.ok_or(Failure::Absent)?;
    let room = if len > SMALL_BYTES { Some(node.serving.reserve(len).await) } else { None };
    let reads = peer::read_own(node, parts).await;
    let bytes = match &reads[..] {
        [Ok(only)] => only.clone(),
        _ => {
            let mut joined = Buffer::new(reads.iter().flatten().map(Bytes::len).sum());
            let mut rest = &mut joined[..];
            reads.iter().flatten().for_each(|part| rest.put_slice(part));
            joined.freeze()
        }
    };
    node.count("shards_served_bytes", bytes.len() as u64);
    let reply = Reply::Parts(reads.into_iter().map(|read| read.map(drop)).collect());
    Ok(Message::with_body(&reply, counted(bytes, room)))
}
