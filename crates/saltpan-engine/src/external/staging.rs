//! Staged chunks: each is read and decoded by one node, its *home*, which keeps it on flash.
//!
//! A chunk's name is a hash of its file, fingerprint, place and codecs. So a staged copy is right or
//! absent, and the directory need know nothing of it. The home follows from that name and from which
//! nodes are up. If two readers disagree about it, or it is lost, the chunk is only fetched again.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use ring::digest::{SHA256, digest};
use saltpan_proto::directory::NodeState;
use saltpan_proto::external::{
    Codec, Fingerprint, SourceFault, SourceFile, StoredChunk, most_chunk_bytes,
};
use saltpan_proto::{BLOCK_BYTES, ExtentId, NodeId, ShardName, schema};
use saltpan_runtime::{Handler, Lane, Message, Service};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::store::checksum;
use crate::budget::{ByteSemaphore, Reservation, counted};
use crate::calls::{Backoff, KEEP_TRYING_FOR, SMALL_BYTES};
use crate::node::Node;
use crate::shards::cache::Keep;
use saltpan_proto::planted::Bug;

/// A decoded chunk lies on flash in shards of this size.
pub(super) const PIECE_BYTES: u64 = 4 * BLOCK_BYTES;
/// A disk that takes longer is passed over, since the file has the same bytes.
const FLASH_WITHIN: Duration = Duration::from_secs(6);
/// How long a chunk stays in memory at most, if the flash has not taken it.
const IN_MEMORY_FOR: Duration = Duration::from_secs(30);
/// A node remembers one missed chunk for so much of its memory.
const MEMORY_FOR_A_MISS: u64 = 32 << 10;
/// What a decoder takes beside its input and its output,
const DECODER_BYTES: u64 = 256 << 10;
/// and the most of that output of which zstd usually keeps a copy.
const ZSTD_WINDOW_BYTES: u64 = 8 << 20;
/// How many other nodes a reader asks, before it reads the file itself.
const MOST_HOMES: usize = 2;

/// Asks for some bytes of a decoded chunk, all in one piece, or for none.
#[derive(Serialize, Deserialize)]
struct Request {
    chunk: StoredChunk,
    bytes: Range<u64>,
    #[serde(default)]
    purpose: Purpose,
}

/// Why a chunk is asked for.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Purpose {
    /// Somebody waits for it. If no bytes are wanted, its file must be sound even though a cache has it.
    #[default]
    Demand,
    /// It is staged only if the flash has room, and no read would have to wait for that.
    Prefetch,
    /// Only to see that its file can be read now. Nothing is staged.
    Check,
}

/// Whether the chunk is on flash now. The bytes are in the body.
type Reply = Result<bool, SourceFault>;

pub(crate) struct StagingHandler(pub Arc<Node>);

impl Handler for StagingHandler {
    fn handle(self: Arc<Self>, message: Message) -> BoxFuture<'static, Message> {
        Box::pin(async move {
            let Ok(request) = message.decode() else { return Message::default() };
            let served = serve(&self.0, &request, Some(&self.0.external.serving)).map(Ok);
            // A refusal has the asker read the file itself.
            let served = self.0.host.heap().gated(served).await;
            match served.unwrap_or_else(|error| Err(SourceFault::Unavailable(error.message))) {
                Ok((is_staged, bytes)) => Message::with_body(&Reply::Ok(is_staged), bytes),
                Err(fault) => Message::new(&Reply::Err(fault)),
            }
        })
    }
}

/// Some bytes of a decoded chunk. They lie in one piece.
pub(super) async fn read(
    node: &Arc<Node>,
    chunk: StoredChunk,
    bytes: Range<u64>,
) -> Result<Bytes, SourceFault> {
    Ok(ask(node, &Request { chunk, bytes, purpose: Purpose::Demand }).await?.1)
}

/// Stages a chunk, and says whether the flash had room.
pub(super) async fn keep(
    node: &Arc<Node>,
    chunk: StoredChunk,
    purpose: Purpose,
) -> Result<bool, SourceFault> {
    let request = Request { chunk, bytes: 0..0, purpose };
    if purpose != Purpose::Demand {
        return Ok(ask(node, &request).await?.0);
    }
    // Another chunk's fault drops this future. The load must go on, so that the next call waits for it,
    // and does not take pieces that are still being written for ones that had no room.
    let ((done, answer), own) = (tokio::sync::oneshot::channel(), node.clone());
    node.host.spawn(async move { drop(done.send(ask(&own, &request).await)) });
    Ok(answer.await.map_err(|_| SourceFault::Unavailable("the node is stopping".into()))??.0)
}

/// A chunk's bytes from its file.
pub(crate) async fn read_uncached(node: &Node, chunk: &StoredChunk) -> Result<Bytes, SourceFault> {
    Ok(decode(node, chunk).await?.0)
}

/// Has another node read a chunk that this one has just written. This one could get it from a cache, or
/// have written it to its own disk, under a mount point.
pub(crate) async fn read_back(node: &Arc<Node>, chunk: StoredChunk) -> Result<(), SourceFault> {
    let (own, name) = (node.config.node, name_of(&chunk));
    let (request, mut backoff) =
        (Request { chunk, bytes: 0..0, purpose: Purpose::Check }, Backoff::new());
    let is_alone = || {
        let members = &node.roster.membership().members;
        !members
            .iter()
            .any(|(&id, it)| id != own && it.is_storage_node() && it.state != NodeState::Drained)
    };
    let until = node.host.now() + KEEP_TRYING_FOR;
    while node.host.now() < until {
        if is_alone() {
            return serve(node, &request, None).await.map(drop);
        } else if let Some((other, address)) = home_of(node, name, &[own]) {
            let call =
                node.network.call(&address, Lane::Read, Service::Staging, Message::new(&request));
            match call.await.map(|answer| answer.decode::<Reply>()) {
                Ok(Ok(reply)) => return reply.map(drop).map_err(|it| it.on_node(other)),
                _ => node.roster.note_unreachable(other, node.host.now()),
            }
        }
        backoff.wait().await;
    }
    Err(SourceFault::Unavailable("no other node answers".into()))
}

/// Whether this node is the one that a `name` falls to, among those that are up.
pub(crate) fn is_home(node: &Node, name: u64) -> bool {
    home_of(node, ExtentId(name.into()), &[]).is_some_and(|(home, _)| home == node.config.node)
}

async fn ask(node: &Arc<Node>, request: &Request) -> Result<(bool, Bytes), SourceFault> {
    let (name, len) = (name_of(&request.chunk), request.bytes.end - request.bytes.start);
    let lane = if (1..=SMALL_BYTES).contains(&len) { Lane::Urgent } else { Lane::Read };
    let mut failed = Vec::new();
    while failed.len() < MOST_HOMES
        && let Some((home, address)) = home_of(node, name, &failed)
        && home != node.config.node
    {
        failed.push(home);
        let call = node.network.call(&address, lane, Service::Staging, Message::new(request));
        let Ok(answer) = call.await else {
            node.roster.note_unreachable(home, node.host.now());
            continue;
        };
        match answer.decode::<Reply>() {
            Ok(Ok(is_staged)) if answer.body.len() as u64 == len => {
                return Ok((is_staged, answer.body));
            }
            // Only that node may have lost its way to the archive.
            Ok(Err(SourceFault::Unavailable(_))) => break,
            Ok(Err(fault)) => return Err(fault),
            _ => {}
        }
    }
    serve(node, request, None).await
}

/// By rendezvous hashing, so a node that leaves or comes moves only its own chunks.
fn home_of(node: &Node, name: ExtentId, except: &[NodeId]) -> Option<(NodeId, String)> {
    let (membership, now, mut passed) =
        (node.roster.membership(), node.host.now(), except.to_vec());
    loop {
        let up = membership.members.iter().filter(|(id, member)| {
            member.state == NodeState::Up && member.is_storage_node() && !passed.contains(id)
        });
        let rank = |id: &NodeId| xxh3_64_with_seed(&name.0.to_le_bytes(), id.0.into());
        let home = up.map(|(&id, _)| id).max_by_key(rank)?;
        if !node.roster.is_unreachable(home, now) && !node.roster.slow_nodes.contains(home) {
            return Some((home, node.roster.address(home)?));
        }
        passed.push(home);
    }
}

/// Users choose what is hashed, and share what is staged, so the hash is a cryptographic one.
fn name_of(chunk: &StoredChunk) -> ExtentId {
    let hash = digest(&SHA256, &schema::encode(chunk));
    ExtentId(hash.as_ref()[..15].iter().fold(0, |name, &byte| name << 8 | u128::from(byte)) << 8)
}

/// A chunk has at most 256 pieces. No extent is cut into no data shards, so no shard has such a name.
fn piece_at(name: ExtentId, offset: u64) -> ShardName {
    ShardName { extent: ExtentId(name.0 | u128::from(offset / PIECE_BYTES)), data: 0, index: 0 }
}

/// The answer keeps room in the `budget`, for an asker whose own memory does not bound it.
async fn serve(
    node: &Arc<Node>,
    request: &Request,
    budget: Option<&ByteSemaphore>,
) -> Result<(bool, Bytes), SourceFault> {
    let (Request { chunk, bytes, purpose }, name) = (request, name_of(&request.chunk));
    if *purpose == Purpose::Check {
        return decode(node, chunk).await.map(|_| (false, Bytes::new()));
    }
    let starts = || (0..chunk.decoded_bytes).step_by(PIECE_BYTES as usize);
    let is_staged = || starts().all(|start| node.cache.contains(piece_at(name, start)));
    let (piece, first) = (piece_at(name, bytes.start), bytes.start / PIECE_BYTES * PIECE_BYTES);
    let (must_check, is_loaded) =
        (*purpose == Purpose::Demand && bytes.is_empty(), AtomicBool::new(false));
    let (len, mut room) = (bytes.end.saturating_sub(bytes.start), None);
    let budget = budget.filter(|_| len > 0);
    let decoded = loop {
        let is_on_flash = if bytes.is_empty() { is_staged() } else { node.cache.contains(piece) };
        if is_on_flash && bytes.is_empty() {
            starts().for_each(|start| node.cache.note_read(piece_at(name, start), node.host.now()));
            if must_check {
                check_file(node, chunk).await?;
            }
            return Ok((true, Bytes::new()));
        } else if is_on_flash {
            if let (Some(budget), None) = (budget, &room) {
                room = Some(budget.reserve(len).await);
            }
            let read = node.store.read(piece, bytes.start - first..bytes.end - first);
            if let Ok(Ok(read)) = timeout(FLASH_WITHIN, read).await {
                node.cache.note_read(piece, node.host.now());
                node.count("staged_read_bytes", read.len() as u64);
                return Ok((true, counted(read, room)));
            }
        } else if *purpose == Purpose::Prefetch && !has_leisure_for(node, chunk) {
            return Ok((false, Bytes::new()));
        }
        // Another thread's load may have ended since the look at the flash.
        let load = async {
            match !is_on_flash && is_staged() {
                true => Err(None),
                false => {
                    is_loaded.store(true, Ordering::Relaxed);
                    load(node, name, chunk, !bytes.is_empty()).await.map_err(Some)
                }
            }
        };
        match timeout(KEEP_TRYING_FOR, node.external.chunks.get(name, load)).await {
            Ok(Ok(decoded)) => {
                let Some(budget) = budget.filter(|_| room.is_none()) else { break decoded };
                room = budget.try_reserve(len);
                if room.is_some() {
                    break decoded;
                }
                // It must not keep the whole chunk while it waits, since that may leave the cache.
                drop(decoded);
                if is_staged() {
                    node.external.chunks.remove(name);
                }
                room = Some(budget.reserve(len).await);
            }
            Ok(Err(None)) => {}
            Ok(Err(Some(fault))) => return Err(fault),
            Err(_) => {
                let SourceFile { path, archive, .. } = &chunk.file;
                let why = format!("{path:?}, in archive {archive:?}: it is too slow");
                return Err(SourceFault::Unavailable(why));
            }
        }
    };
    if must_check && !is_loaded.load(Ordering::Relaxed) {
        check_file(node, chunk).await?;
    }
    let is_staged = is_staged();
    if is_staged {
        node.external.chunks.remove(name);
    }
    // A slice would keep the whole chunk in memory, outside every budget.
    let part = decoded.get(bytes.start as usize..bytes.end as usize).unwrap_or_default();
    Ok((is_staged, counted(Bytes::copy_from_slice(part), room)))
}

/// Fails unless a chunk's file still has its fingerprint. That of an archived chunk is of all its bytes,
/// and for any other one byte will do.
async fn check_file(node: &Node, chunk: &StoredChunk) -> Result<(), SourceFault> {
    let (file, start) = (chunk.file.clone(), chunk.bytes.start);
    match (&file.fingerprint, node.external.archives.get()) {
        (Fingerprint::Checksum { .. }, _) | (_, None) => decode(node, chunk).await.map(drop),
        (_, Some(archives)) => {
            let first =
                StoredChunk { file, bytes: start..start + 1, codecs: Vec::new(), decoded_bytes: 1 };
            archives.read(&first).await.map(drop)
        }
    }
}

fn has_leisure_for(node: &Node, chunk: &StoredChunk) -> bool {
    node.cache.has_room(Keep::Staged, chunk.decoded_bytes)
        && node.external.decoding.try_reserve(2 * chunk.decoded_bytes).is_some()
}

/// Decodes a chunk, and writes it to flash if there is room. A chunk that reads keep missing makes room.
async fn load(
    node: &Arc<Node>,
    name: ExtentId,
    chunk: &StoredChunk,
    is_read: bool,
) -> Result<Bytes, SourceFault> {
    let (decoded, room) = decode(node, chunk).await?;
    node.external.seen.check(name, &chunk.file, &decoded)?;
    let piece = |start: usize| {
        let end = decoded.len().min(start + PIECE_BYTES as usize);
        (piece_at(name, start as u64), decoded.slice(start..end))
    };
    let pieces = (0..decoded.len()).step_by(PIECE_BYTES as usize).map(piece).collect();
    let missed_at = node.external.misses.lock().remove(&name).filter(|_| is_read);
    let _ = timeout(FLASH_WITHIN, node.cache.stage(&node.host, pieces, missed_at)).await;
    drop(room);
    if !node.cache.contains(piece_at(name, 0)) {
        if is_read {
            let misses = &mut *node.external.misses.lock();
            if misses.len() as u64 >= node.config.memory_bytes / MEMORY_FOR_A_MISS {
                // Names are random, so this forgets any one.
                let next = misses.range(name..).chain(misses.iter()).next().map(|it| *it.0);
                next.map(|it| misses.remove(&it));
            }
            misses.insert(name, node.host.now());
        }
        // One timer for all, since chunks may be tiny and come by the million.
        if !node.external.is_expiring_chunks.swap(true, Ordering::SeqCst) {
            let later = node.clone();
            node.host.spawn(async move {
                sleep(IN_MEMORY_FOR).await;
                later.external.is_expiring_chunks.store(false, Ordering::SeqCst);
                later.external.chunks.clear();
            });
        }
    }
    Ok(decoded)
}

/// Reads a chunk from its file. Also gives the memory that is reserved for it.
pub(super) async fn decode(
    node: &Node,
    chunk: &StoredChunk,
) -> Result<(Bytes, Reservation), SourceFault> {
    let unable =
        |why| SourceFault::Unavailable(format!("{:?} is not read: {why}", chunk.file.path));
    let archives =
        node.external.archives.get().ok_or_else(|| unable("the node has no archives"))?;
    if chunk.decoded_bytes > most_chunk_bytes(node.config.memory_bytes) {
        return Err(unable("a chunk of it is over an eighth of this node's memory"));
    }
    // Each step of decoding has its input and its output.
    let stored_bytes = chunk.bytes.end - chunk.bytes.start;
    let in_use_bytes = chunk.decoded_bytes + stored_bytes.max(chunk.decoded_bytes);
    let has_window = chunk.codecs.contains(&Codec::Zstd);
    let window_bytes = if has_window { chunk.decoded_bytes.min(ZSTD_WINDOW_BYTES) } else { 0 };
    let decoder_bytes = if chunk.codecs.is_empty() { 0 } else { DECODER_BYTES };
    let room = node.external.decoding.reserve(in_use_bytes + window_bytes + decoder_bytes).await;
    let decoded = archives.read(chunk).await?;
    if let Fingerprint::Checksum { xxh3, .. } = chunk.file.fingerprint
        && checksum(&decoded) != xxh3
        && !Bug::TrustedArchive.is_planted()
    {
        return Err(SourceFault::altered(&format!("{}:{}", chunk.file.archive, chunk.file.path)));
    }
    node.count("archive_read_bytes", stored_bytes);
    node.count("archive_chunks_read", 1);
    Ok((decoded, room))
}
