//! Copies of this node's blocks in the memory of idle peers.
//!
//! The node that makes a copy remembers where it put it. Nobody else needs to know, so pooling
//! memory costs the directory nothing, and a node that is not short of memory sends nothing.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use saltpan_engine::Engine;
use saltpan_memory::Access;
use saltpan_proto::BLOCK_BYTES;
use saltpan_runtime::{Lane, Message, Service};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::messages::{Operation, Request, Response};
use super::tier::{Fingerprint, Offer, Tier};
use crate::account::Metric;

/// How long a sweep waits for its copies to keep up, before it leaves a block out.
const PUT_TIMEOUT: Duration = Duration::from_millis(250);
/// With no room known, this many peers are asked, at most once in this interval.
const POLLED_PEERS: usize = 12;
const POLL_INTERVAL: Duration = Duration::from_millis(500);
const POLL_TIMEOUT: Duration = Duration::from_millis(100);
/// The index may name this many times the node's own memory.
const MAX_REMOTE_MEMORIES: u64 = 64;

pub(super) struct PeerCopies {
    engine: Engine,
    max_copies: usize,
    state: Mutex<State>,
    puts: Arc<Semaphore>,
    polled_at: tokio::sync::Mutex<Option<Duration>>,
}

#[derive(Default)]
struct State {
    copies: HashMap<u128, PeerCopy>,
    /// By address: how much more each peer said it would take, less what is on its way.
    spare_bytes: HashMap<Arc<str>, u64>,
}

#[derive(Clone)]
struct PeerCopy {
    peer: Arc<str>,
    fingerprint: Fingerprint,
    wanted_until: Duration,
}

impl PeerCopies {
    pub fn new(engine: Engine, memory_bytes: u64, puts: Arc<Semaphore>) -> Self {
        Self {
            engine,
            max_copies: (memory_bytes / BLOCK_BYTES * MAX_REMOTE_MEMORIES) as usize,
            state: Mutex::default(),
            puts,
            polled_at: tokio::sync::Mutex::default(),
        }
    }

    async fn find_room(&self) -> Option<Arc<str>> {
        if let Some(peer) = self.take_room() {
            return Some(peer);
        }
        let mut polled_at = self.polled_at.lock().await;
        let now = self.engine.host().now();
        if polled_at.is_none_or(|at| now > at + POLL_INTERVAL) {
            *polled_at = Some(now);
            self.poll_peers(now).await;
        }
        self.take_room()
    }

    /// One block's room at the peer that has most.
    fn take_room(&self) -> Option<Arc<str>> {
        let mut state = self.state.lock();
        let indexable = state.copies.len() < self.max_copies;
        let (peer, spare) = state.spare_bytes.iter_mut().max_by_key(|(_, spare)| **spare)?;
        *spare = spare.checked_sub(BLOCK_BYTES).filter(|_| indexable)?;
        Some(peer.clone())
    }

    async fn poll_peers(&self, now: Duration) {
        let mut peers = self.engine.peers();
        let first = self.engine.host().random() as usize % peers.len().max(1);
        peers.rotate_left(first);
        {
            let mut state = self.state.lock();
            state.spare_bytes.clear();
            if state.copies.len() > self.max_copies / 2 {
                state.copies.retain(|_, copy| copy.wanted_until > now);
            }
        }
        let operation = async |(_, address): (_, String)| {
            let peer: Arc<str> = address.into();
            if let Some((answer, _)) =
                self.call(&peer, Lane::Urgent, Operation::Spare, Bytes::new()).await
            {
                self.state.lock().spare_bytes.insert(peer, answer.spare_bytes);
            }
        };
        let asked: FuturesUnordered<_> =
            peers.into_iter().take(POLLED_PEERS).map(operation).collect();
        let _ = timeout(POLL_TIMEOUT, asked.count()).await;
    }

    /// A peer that does not answer is forgotten with all that it holds, so that it stalls one window
    /// of a sweep and not each of its blocks in turn.
    async fn call(
        &self,
        peer: &str,
        lane: Lane,
        operation: Operation,
        body: Bytes,
    ) -> Option<(Response, Bytes)> {
        let request = Message::with_body(&Request::V1(operation), body);
        let reply = self.engine.network().call(peer, lane, Service::Cache, request).await;
        let answer = reply.ok().and_then(|reply| Some((reply.decode().ok()?, reply.body)));
        if answer.is_none() {
            let mut state = self.state.lock();
            state.spare_bytes.remove(peer);
            state.copies.retain(|_, copy| *copy.peer != *peer);
        }
        answer
    }
}

#[async_trait]
impl Tier for PeerCopies {
    fn metric(&self) -> Metric {
        Metric::PeerMemoryHitBytes
    }

    async fn get(&self, content: u128, _: Access, ttl: Duration) -> Option<Bytes> {
        let copy = {
            let mut state = self.state.lock();
            let copy = state.copies.get_mut(&content)?;
            copy.wanted_until = self.engine.host().now() + ttl;
            copy.clone()
        };
        let answer =
            self.call(&copy.peer, Lane::Read, Operation::Get { content, ttl }, Bytes::new());
        let body = answer.await.map(|(_, body)| body);
        let body = body.filter(|body| Fingerprint::of(body) == copy.fingerprint);
        if body.is_none() {
            self.state.lock().copies.remove(&content);
        }
        body
    }

    /// Peers get a copy even if this node's memory has one, since that may have to make way.
    async fn offer(self: Arc<Self>, offer: &Offer<'_>, _: bool) -> bool {
        let (content, ttl) = (offer.content(), offer.reuse.ttl);
        if self.state.lock().copies.contains_key(&content) {
            return true;
        }
        let Some(peer) = self.find_room().await else { return false };
        let Ok(Ok(permit)) = timeout(PUT_TIMEOUT, self.puts.clone().acquire_owned()).await else {
            // Peers are slow to take blocks: leave them be until the next poll.
            self.state.lock().spare_bytes.clear();
            return false;
        };
        let (this, body) = (self.clone(), offer.to_copy());
        if let Some(spare) = self.state.lock().spare_bytes.get_mut(&peer) {
            *spare += BLOCK_BYTES - body.len() as u64;
        }
        self.engine.host().spawn(async move {
            let fingerprint = Fingerprint::of(&body);
            let answer = this.call(&peer, Lane::Write, Operation::Put { content, ttl }, body).await;
            if answer.is_some_and(|(answer, _)| answer.held) {
                let wanted_until = this.engine.host().now() + ttl;
                this.state
                    .lock()
                    .copies
                    .insert(content, PeerCopy { peer, fingerprint, wanted_until });
            } else {
                this.state.lock().spare_bytes.remove(&peer);
            }
            drop(permit);
        });
        true
    }
}
