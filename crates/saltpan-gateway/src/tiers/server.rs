//! The remote cache's server: keeps peers' blocks in this node's spare memory, and relays hot blocks.

use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use saltpan_memory::{Access, Key, Owner, Priority};
use saltpan_proto::BLOCK_BYTES;
use saltpan_runtime::{Handler, Message};

use super::memory;
use super::messages::{Operation, Request, Response};
use super::tier::{is_compact, to_flat};
use crate::block_cache::{BlockCache, NewBlock, PinnedBlock};
use crate::shared_memory::{Arena, Shape};

pub(super) struct RemoteCacheServer {
    /// The network outlives the gateway, and should not keep its cache alive.
    blocks: Weak<BlockCache>,
    arena: Arc<Arena>,
}

impl RemoteCacheServer {
    pub fn new(blocks: &Arc<BlockCache>) -> io::Result<Self> {
        let arena = blocks.arena(None)?;
        Ok(Self { blocks: Arc::downgrade(blocks), arena })
    }

    async fn answer(&self, request: Message) -> Option<Message> {
        let blocks = self.blocks.upgrade()?;
        let Request::V1(operation) = request.decode().ok()?;
        let key = |content| Key { owner: Owner::Peer, content, lead: 0 };
        let (held, body) = match operation {
            Operation::Spare => (false, None),
            Operation::Put { content, ttl } => {
                (self.put(&blocks, key(content), ttl, &request.body).is_some(), None)
            }
            Operation::Get { content, ttl } => {
                let pinned = blocks.find(key(content), Access::Remote(ttl));
                let body = pinned.filter(PinnedBlock::is_shareable).map(PinnedBlock::into_bytes);
                (body.is_some(), body)
            }
            Operation::Relay { uid, content, lead } => {
                let body =
                    once_filled(&blocks, Key { owner: Owner::User(uid), content, lead }).await;
                (body.is_some(), body)
            }
        };
        let spare_bytes = blocks.policy(|cache, now| cache.spare_bytes(now));
        Some(Message::with_body(&Response { held, spare_bytes }, body.unwrap_or_default()))
    }

    fn put(&self, blocks: &Arc<BlockCache>, key: Key, ttl: Duration, body: &Bytes) -> Option<()> {
        let len = body.len() as u64;
        if !(1..=BLOCK_BYTES).contains(&len) {
            return None;
        }
        // Memory that is still free may be spoken for by a sweep that has only just begun.
        if blocks.policy(|cache, now| cache.is_oversubscribed(now)) {
            return None;
        }
        let access = Access::Remote(ttl);
        let wanted = NewBlock {
            arena: &self.arena,
            key,
            len,
            shape: Shape::for_copy(len),
            place: None,
            position: None,
            access,
            most_bytes: u64::MAX,
        };
        // Another node may have sent the same block in its other form.
        let copy = blocks
            .reserve(&wanted, Priority::Opportunistic)
            .filter(|copy| copy.bytes.end == len)?;
        if let Some(mut filling) = copy.try_claim_fill() {
            filling.slot().bytes_mut(0..len).copy_from_slice(body);
            filling.finish();
        }
        Some(())
    }
}

/// A copy of a cached block, after any fetch of it that is under way.
async fn once_filled(blocks: &Arc<BlockCache>, key: Key) -> Option<Bytes> {
    let whole = blocks.find(key, Access::Random);
    if let Some(whole) = &whole
        && let Some(mut filling) = whole.claim_fill().await
        && let Some(found) = filling.frames()
    {
        let frames = &found.encoded;
        return if is_compact(frames) {
            Some(to_flat(frames))
        } else {
            frames.clone().into_bytes()
        };
    }
    let compressed = blocks.find(memory::key(key.content), Access::Random);
    [compressed, whole]
        .into_iter()
        .flatten()
        .find(PinnedBlock::is_shareable)
        .map(PinnedBlock::into_bytes)
}

impl Handler for RemoteCacheServer {
    fn handle(self: Arc<Self>, request: Message) -> BoxFuture<'static, Message> {
        async move { self.answer(request).await.unwrap_or_default() }.boxed()
    }
}
