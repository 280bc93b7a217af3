//! Keeps blocks for peers, in memory that this node has no use for; and passes hot blocks on.

use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use saltpan_memory::{Claim, Key, Owner, Purpose};
use saltpan_proto::BLOCK_BYTES;
use saltpan_runtime::{Handler, Message};

use super::memory;
use super::messages::{Answer, Ask, Request};
use crate::blocks::{Blocks, Lease, Wanted};
use crate::shared_memory::{Arena, Shape};

pub(super) struct Lender {
    /// The network outlives the gateway, and should not keep its cache alive.
    blocks: Weak<Blocks>,
    arena: Arc<Arena>,
}

impl Lender {
    pub fn new(blocks: &Arc<Blocks>) -> io::Result<Self> {
        let arena = blocks.arena(None)?;
        Ok(Self { blocks: Arc::downgrade(blocks), arena })
    }

    async fn answer(&self, request: Message) -> Option<Message> {
        let blocks = self.blocks.upgrade()?;
        let Request::V1(ask) = request.decode().ok()?;
        let key = |content| Key { owner: Owner::Peer, content, lead: 0 };
        let (held, body) = match ask {
            Ask::Spare => (false, None),
            Ask::Put { content, stay } => {
                (self.put(&blocks, key(content), stay, &request.body).is_some(), None)
            }
            Ask::Get { content, stay } => {
                let lease = blocks.find(key(content), Purpose::Guest(stay));
                let body = lease.filter(Lease::is_shareable).map(Lease::into_bytes);
                (body.is_some(), body)
            }
            Ask::Relay { uid, content, lead } => {
                let body =
                    once_filled(&blocks, Key { owner: Owner::User(uid), content, lead }).await;
                (body.is_some(), body)
            }
        };
        let spare_bytes = blocks.policy(|cache, now| cache.spare_bytes(now));
        Some(Message::with_body(&Answer { held, spare_bytes }, body.unwrap_or_default()))
    }

    fn put(&self, blocks: &Arc<Blocks>, key: Key, stay: Duration, body: &Bytes) -> Option<()> {
        let len = body.len() as u64;
        if !(1..=BLOCK_BYTES).contains(&len) {
            return None;
        }
        // Memory that is still free may be spoken for by a sweep that has only just begun.
        if blocks.policy(|cache, now| cache.is_oversubscribed(now)) {
            return None;
        }
        let purpose = Purpose::Guest(stay);
        let wanted = Wanted {
            arena: &self.arena,
            key,
            len,
            shape: Shape::for_copy(len),
            place: None,
            purpose,
        };
        // Another node may have sent the same block in its other form.
        let copy = blocks.reserve(&wanted, Claim::Spare).filter(|copy| copy.bytes.end == len)?;
        if let Some(mut filling) = copy.try_claim_fill() {
            filling.frame().bytes_mut(0..len).copy_from_slice(body);
            filling.finish();
        }
        Some(())
    }
}

/// A copy of a cached block, after any fetch of it that is under way.
async fn once_filled(blocks: &Arc<Blocks>, key: Key) -> Option<Bytes> {
    let whole = blocks.find(key, Purpose::Loose);
    if let Some(whole) = &whole {
        drop(whole.claim_fill().await);
    }
    let compressed = blocks.find(memory::key(key.content), Purpose::Loose);
    [compressed, whole].into_iter().flatten().find(Lease::is_shareable).map(Lease::into_bytes)
}

impl Handler for Lender {
    fn handle(self: Arc<Self>, request: Message) -> BoxFuture<'static, Message> {
        async move { self.answer(request).await.unwrap_or_default() }.boxed()
    }
}
