//! Keeps blocks for peers, in memory that this node has no use for.

use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use saltpan_memory::{Claim, Key, Purpose};
use saltpan_proto::BLOCK_BYTES;
use saltpan_runtime::{Handler, Message};
use serde::{Deserialize, Serialize};

use crate::blocks::{Blocks, Lease, Wanted};
use crate::shared_memory::{Arena, Shape};

/// The first variant is the format's version. A lender that cannot decode one answers nothing.
#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    V1(Ask),
}

#[derive(Serialize, Deserialize)]
pub(super) enum Ask {
    /// Only for the answer.
    Spare,
    /// Keep the body, and hold on to it for `stay` unless the memory is needed.
    Put { content: u128, stay: Duration },
    /// Send it back as the body, and hold on to it for `stay` more.
    Get { content: u128, stay: Duration },
}

#[derive(Serialize, Deserialize)]
pub(super) struct Answer {
    /// Whether the block is here.
    pub held: bool,
    /// How many more would be kept.
    pub spare_blocks: u64,
}

pub(super) struct Lender {
    /// The network outlives the gateway, and should not keep its cache alive.
    blocks: Weak<Blocks>,
    arena: Arc<Arena>,
}

impl Lender {
    pub fn new(blocks: &Arc<Blocks>) -> io::Result<Self> {
        Ok(Self { blocks: Arc::downgrade(blocks), arena: blocks.arena(None)? })
    }

    async fn answer(&self, request: Message) -> Option<Message> {
        let blocks = self.blocks.upgrade()?;
        let Request::V1(ask) = request.decode().ok()?;
        let key = |content| Key { uid: None, content, lead: 0 };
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
        let purpose = Purpose::Guest(stay);
        let wanted = Wanted { arena: &self.arena, key, len, place: None, purpose };
        let lease = blocks.reserve(&wanted, Claim::Spare)?;
        if let Some(mut filling) = lease.claim_fill().await {
            filling.frame().write(0, body).ok()?;
            filling.finish();
        }
        Some(())
    }
}

impl Handler for Lender {
    fn handle(self: Arc<Self>, request: Message) -> BoxFuture<'static, Message> {
        async move { self.answer(request).await.unwrap_or_default() }.boxed()
    }
}
