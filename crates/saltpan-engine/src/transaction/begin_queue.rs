//! One question to the directory for all the begins that are waiting on this node.
//!
//! A begin never joins a question that is already under way: its version must be confirmed by a
//! quorum after the begin was called.

use std::sync::Arc;

use parking_lot::Mutex;
use saltpan_consensus::Freshness;
use saltpan_proto::directory::{Answer, BeginQuery, Begun, Query};
use saltpan_proto::planted::Bug;
use saltpan_proto::{Error, Result, Version};
use tokio::sync::{Notify, oneshot};

use crate::node::{Node, PATIENCE, unexpected};

const MAX_BATCH: usize = 256;

/// Bounded by the calls that the node's programs may have in flight.
#[derive(Default)]
pub(crate) struct BeginQueue {
    waiting: Mutex<Vec<(BeginQuery, oneshot::Sender<Result<Begun>>)>>,
    arrived: Notify,
}

impl BeginQueue {
    /// Resolves ranges with the newest permissions, and at the newest version unless they name one.
    pub(super) async fn ask(&self, query: BeginQuery) -> Result<Begun> {
        let (reply, answer) = oneshot::channel();
        self.waiting.lock().push((query, reply));
        self.arrived.notify_one();
        answer.await.unwrap_or_else(|_| Err(unexpected("too few answers")))
    }
}

/// Resolves ranges at a version that is known, which any voter that has reached it can do.
pub(super) async fn ask_at(node: &Node, query: BeginQuery, version: Version) -> Result<Begun> {
    match node.control.ask(Query::Begin(vec![query]), Freshness::AtLeast(version), PATIENCE).await?
    {
        Answer::Begin(mut answers) => {
            answers.pop().unwrap_or_else(|| Err(unexpected("too few answers")))
        }
        other => Err(unexpected(other)),
    }
}

pub(crate) async fn ask_in_batches(node: Arc<Node>) {
    loop {
        let (queries, replies): (Vec<_>, Vec<_>) = {
            let mut waiting = node.begins.waiting.lock();
            let count = waiting.len().min(MAX_BATCH);
            waiting.drain(..count).filter(|(_, reply)| !reply.is_closed()).unzip()
        };
        if queries.is_empty() {
            if node.begins.waiting.lock().is_empty() {
                node.begins.arrived.notified().await;
            }
            continue;
        }
        node.count("begin_batches", 1);
        let freshness = if Bug::StaleBegin.is_planted() {
            Freshness::AtLeast(node.pins.newest_known())
        } else {
            Freshness::Newest
        };
        match node.control.ask(Query::Begin(queries), freshness, PATIENCE).await {
            Ok(Answer::Begin(answers)) => {
                for (reply, answer) in replies.into_iter().zip(answers) {
                    let _ = reply.send(answer);
                }
            }
            Ok(other) => fail_all(replies, &unexpected(other)),
            Err(error) => {
                // Those that came meanwhile have watched the same silence, and decide for
                // themselves whether to try again.
                let later = std::mem::take(&mut *node.begins.waiting.lock());
                fail_all(
                    replies.into_iter().chain(later.into_iter().map(|(_, reply)| reply)),
                    &error,
                );
            }
        }
    }
}

fn fail_all(replies: impl IntoIterator<Item = oneshot::Sender<Result<Begun>>>, error: &Error) {
    replies.into_iter().for_each(|reply| drop(reply.send(Err(error.clone()))));
}
