//! Copies of this node's blocks in the memory of idle peers.
//!
//! The node that makes a copy remembers where it put it. Nobody else needs to know, so pooling
//! memory costs the directory nothing, and a node that is not short of memory sends nothing.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use saltpan_engine::Engine;
use saltpan_proto::BLOCK_BYTES;
use saltpan_runtime::{Lane, Message, Service};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::copy::Fingerprint;
use super::messages::{Answer, Ask, Request};
use crate::blocks::Lease;

/// Each holds a slot of the cache until the peer has the block.
const MAX_PUTS_IN_FLIGHT: usize = 8;
/// How long a sweep waits for its copies to keep up, before it leaves a block out.
const PUT_PATIENCE: Duration = Duration::from_millis(250);
/// With no room known, this many peers are asked, at most once in this interval.
const SURVEY_PEERS: usize = 12;
const SURVEY_INTERVAL: Duration = Duration::from_millis(500);
const SURVEY_PATIENCE: Duration = Duration::from_millis(100);
/// The index may name this many times the node's own memory.
const MAX_BORROWED_MEMORIES: u64 = 64;

pub(super) struct PeerCopies {
    engine: Engine,
    max_copies: usize,
    state: Mutex<State>,
    puts: Arc<Semaphore>,
    surveyed_at: tokio::sync::Mutex<Option<Duration>>,
}

#[derive(Default)]
struct State {
    copies: HashMap<u128, PeerCopy>,
    /// By address: how many more blocks each peer said it would take, less those on their way.
    spare_blocks: HashMap<Arc<str>, u64>,
}

#[derive(Clone)]
struct PeerCopy {
    peer: Arc<str>,
    fingerprint: Fingerprint,
    wanted_until: Duration,
}

impl PeerCopies {
    pub fn new(engine: Engine, memory_bytes: u64) -> Self {
        Self {
            engine,
            max_copies: (memory_bytes / BLOCK_BYTES * MAX_BORROWED_MEMORIES) as usize,
            state: Mutex::default(),
            puts: Arc::new(Semaphore::new(MAX_PUTS_IN_FLIGHT)),
            surveyed_at: tokio::sync::Mutex::default(),
        }
    }

    /// The bytes, if a peer still has them right. It is asked to keep them for `stay` more.
    pub async fn get(&self, content: u128, stay: Duration) -> Option<Bytes> {
        let copy = {
            let mut state = self.state.lock();
            let copy = state.copies.get_mut(&content)?;
            copy.wanted_until = self.engine.host().now() + stay;
            copy.clone()
        };
        let answer = self.ask(&copy.peer, Lane::Read, Ask::Get { content, stay }, Bytes::new());
        let body = answer.await.map(|(_, body)| body);
        let body = body.filter(|body| Fingerprint::of(body) == copy.fingerprint);
        if body.is_none() {
            self.state.lock().copies.remove(&content);
        }
        body
    }

    /// Sends a block to a peer with room. Returns whether one has it, or is about to.
    pub async fn offer(self: &Arc<Self>, lease: &Lease, stay: Duration) -> bool {
        let content = lease.key.content;
        if self.state.lock().copies.contains_key(&content) {
            return true;
        }
        let Some(peer) = self.find_room().await else { return false };
        let Ok(Ok(permit)) = timeout(PUT_PATIENCE, self.puts.clone().acquire_owned()).await else {
            // Peers are slow to take blocks: leave them be until the next survey.
            self.state.lock().spare_blocks.clear();
            return false;
        };
        let (this, body) = (self.clone(), lease.clone().into_bytes());
        self.engine.host().spawn(async move {
            let fingerprint = Fingerprint::of(&body);
            let answer = this.ask(&peer, Lane::Write, Ask::Put { content, stay }, body).await;
            if answer.is_some_and(|(answer, _)| answer.held) {
                let wanted_until = this.engine.host().now() + stay;
                this.state
                    .lock()
                    .copies
                    .insert(content, PeerCopy { peer, fingerprint, wanted_until });
            } else {
                this.state.lock().spare_blocks.remove(&peer);
            }
            drop(permit);
        });
        true
    }

    async fn find_room(&self) -> Option<Arc<str>> {
        if let Some(peer) = self.take_room() {
            return Some(peer);
        }
        let mut surveyed_at = self.surveyed_at.lock().await;
        let now = self.engine.host().now();
        if surveyed_at.is_none_or(|at| now > at + SURVEY_INTERVAL) {
            *surveyed_at = Some(now);
            self.survey(now).await;
        }
        self.take_room()
    }

    /// One block's room at the peer that has most.
    fn take_room(&self) -> Option<Arc<str>> {
        let mut state = self.state.lock();
        let indexable = state.copies.len() < self.max_copies;
        let (peer, spare) = state.spare_blocks.iter_mut().max_by_key(|(_, spare)| **spare)?;
        *spare = spare.checked_sub(1).filter(|_| indexable)?;
        Some(peer.clone())
    }

    async fn survey(&self, now: Duration) {
        let mut peers = self.engine.peers();
        let first = self.engine.host().random() as usize % peers.len().max(1);
        peers.rotate_left(first);
        {
            let mut state = self.state.lock();
            state.spare_blocks.clear();
            if state.copies.len() > self.max_copies / 2 {
                state.copies.retain(|_, copy| copy.wanted_until > now);
            }
        }
        let ask = async |(_, address): (_, String)| {
            let peer: Arc<str> = address.into();
            if let Some((answer, _)) = self.ask(&peer, Lane::Urgent, Ask::Spare, Bytes::new()).await
            {
                self.state.lock().spare_blocks.insert(peer, answer.spare_blocks);
            }
        };
        let asked: FuturesUnordered<_> = peers.into_iter().take(SURVEY_PEERS).map(ask).collect();
        let _ = timeout(SURVEY_PATIENCE, asked.count()).await;
    }

    /// A peer that does not answer is forgotten with all that it holds, so that it stalls one window
    /// of a sweep and not each of its blocks in turn.
    async fn ask(&self, peer: &str, lane: Lane, ask: Ask, body: Bytes) -> Option<(Answer, Bytes)> {
        let request = Message::with_body(&Request::V1(ask), body);
        let reply = self.engine.network().call(peer, lane, Service::Cache, request).await;
        let answer = reply.ok().and_then(|reply| Some((reply.decode().ok()?, reply.body)));
        if answer.is_none() {
            let mut state = self.state.lock();
            state.spare_blocks.remove(peer);
            state.copies.retain(|_, copy| *copy.peer != *peer);
        }
        answer
    }
}
