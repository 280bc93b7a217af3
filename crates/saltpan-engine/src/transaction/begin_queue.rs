//! One question to the directory for all of a user's begins that are waiting on this node.
//!
//! A begin never joins a question that is already under way: its version must be confirmed by a
//! quorum after the begin was called. Users do not share questions, so none waits for another's.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use saltpan_consensus::{Freshness, on_behalf_of};
use saltpan_proto::directory::{Answer, BeginQuery, Begun, Query};
use saltpan_proto::planted::Bug;
use saltpan_proto::{Error, Result, Version};
use tokio::sync::oneshot;

use crate::node::{Node, PATIENCE, unexpected};

/// A begin with more ranges than this goes alone.
const MAX_BATCH_RANGES: usize = 1024;

type Waiter = (BeginQuery, oneshot::Sender<Result<Begun>>);

/// Bounded by the calls that the node's programs may have in flight. A user has an entry for exactly
/// as long as a task is asking for them.
#[derive(Default)]
pub(crate) struct BeginQueue(Mutex<BTreeMap<u32, VecDeque<Waiter>>>);

impl BeginQueue {
    /// `None` once the user has no begins left, and then the task must end.
    fn next_batch(&self, uid: u32) -> Option<Vec<Waiter>> {
        let mut users = self.0.lock();
        let (waiting, mut batch, mut ranges) = (users.get_mut(&uid)?, Vec::new(), 0);
        while let Some((next, _)) = waiting.front()
            && (batch.is_empty() || ranges + next.ranges.len() <= MAX_BATCH_RANGES)
            && let Some(waiter) = waiting.pop_front()
        {
            if !waiter.1.is_closed() {
                ranges += waiter.0.ranges.len().max(1);
                batch.push(waiter);
            }
        }
        if batch.is_empty() {
            users.remove(&uid);
        }
        Some(batch).filter(|batch| !batch.is_empty())
    }
}

/// Resolves ranges with the newest permissions, and at the newest version unless they name one.
pub(super) async fn ask_in_batch(node: &Arc<Node>, query: BeginQuery) -> Result<Begun> {
    let (uid, (reply, answer)) = (query.user.uid, oneshot::channel());
    match node.begins.0.lock().entry(uid) {
        Entry::Occupied(mut waiting) => waiting.get_mut().push_back((query, reply)),
        Entry::Vacant(idle) => {
            idle.insert([(query, reply)].into());
            node.host.spawn(on_behalf_of(uid, send_batches(node.clone(), uid)));
        }
    }
    answer.await.unwrap_or_else(|_| Err(unexpected("too few answers")))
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

async fn send_batches(node: Arc<Node>, uid: u32) {
    while let Some(batch) = node.begins.next_batch(uid) {
        let (queries, replies): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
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
                let later =
                    node.begins.0.lock().get_mut(&uid).map(std::mem::take).unwrap_or_default();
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
