//! Keeps blocks for peers, in memory that this node has no use for; and passes hot blocks on.

use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use saltpan_memory::{Claim, Key, Owner, Purpose, Referrals};
use saltpan_proto::BLOCK_BYTES;
use saltpan_runtime::{Handler, Host, Message};

use super::messages::{Answer, Ask, Request};
use crate::blocks::{Blocks, Lease, Wanted};
use crate::shared_memory::{Arena, Shape};

pub(super) struct Lender {
    /// The network outlives the gateway, and should not keep its cache alive.
    blocks: Weak<Blocks>,
    arena: Arc<Arena>,
    host: Host,
    referrals: Mutex<Referrals>,
}

impl Lender {
    pub fn new(host: Host, blocks: &Arc<Blocks>) -> io::Result<Self> {
        let arena = blocks.arena(None)?;
        Ok(Self { blocks: Arc::downgrade(blocks), arena, host, referrals: Mutex::default() })
    }

    async fn answer(&self, request: Message) -> Option<Message> {
        let blocks = self.blocks.upgrade()?;
        let Request::V1(ask) = request.decode().ok()?;
        let key = |content| Key { owner: Owner::Peer, content, lead: 0 };
        let (held, body) = match ask {
            Ask::Spare => (false, None),
            Ask::Put { content, stay } => {
                (self.put(&blocks, key(content), stay, &request.body).await.is_some(), None)
            }
            Ask::Get { content, stay } => {
                let lease = blocks.find(key(content), Purpose::Guest(stay));
                let body = lease.filter(Lease::is_shareable).map(Lease::into_bytes);
                (body.is_some(), body)
            }
            Ask::Who { uid, content, lead, reader } => {
                let key = Key { owner: Owner::User(uid), content, lead };
                let source = self.referrals.lock().handle_reader(self.host.now(), key, reader);
                return Some(Message::new(&source));
            }
            Ask::Relay { uid, content, lead } => {
                let body =
                    once_filled(&blocks, Key { owner: Owner::User(uid), content, lead }).await;
                (body.is_some(), body)
            }
        };
        let spare_blocks = blocks.policy(|cache, now| cache.spare_blocks(now));
        Some(Message::with_body(&Answer { held, spare_blocks }, body.unwrap_or_default()))
    }

    async fn put(
        &self,
        blocks: &Arc<Blocks>,
        key: Key,
        stay: Duration,
        body: &Bytes,
    ) -> Option<()> {
        let len = body.len() as u64;
        if len > BLOCK_BYTES || Shape::for_len(len) != Shape::Whole {
            return None;
        }
        // Memory that is still free may be spoken for by a sweep that has only just begun.
        if blocks.policy(|cache, now| cache.is_oversubscribed(now)) {
            return None;
        }
        let purpose = Purpose::Guest(stay);
        let wanted =
            Wanted { arena: &self.arena, key, len, shape: Shape::Whole, place: None, purpose };
        blocks.reserve(&wanted, Claim::Spare)?.fill_with(body).await.ok()
    }
}

/// A cached block's bytes, after any fetch of it that is under way.
async fn once_filled(blocks: &Arc<Blocks>, key: Key) -> Option<Bytes> {
    let lease = blocks.find(key, Purpose::Loose)?;
    drop(lease.claim_fill().await);
    lease.is_shareable().then(|| lease.into_bytes())
}

impl Handler for Lender {
    fn handle(self: Arc<Self>, request: Message) -> BoxFuture<'static, Message> {
        async move { self.answer(request).await.unwrap_or_default() }.boxed()
    }
}
