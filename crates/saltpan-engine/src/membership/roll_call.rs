//! When each peer last vouched for a shard. An end call counts only the holders that have done so since it began.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use saltpan_proto::{Incarnation, NodeId};

/// A point in this node's own order of events.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Moment(u64);

/// Held while a peer is being called. It has the moment at which the last call was sent.
type Turn = Arc<tokio::sync::Mutex<Option<Moment>>>;

#[derive(Default)]
pub(crate) struct RollCall {
    last: AtomicU64,
    /// For each peer, when its latest answered call was sent, and the incarnation that answered.
    answers: Mutex<BTreeMap<NodeId, (Moment, Incarnation)>>,
    turns: Mutex<BTreeMap<NodeId, Turn>>,
}

impl RollCall {
    /// Later than every moment that has been given out.
    pub fn now(&self) -> Moment {
        Moment(self.last.fetch_add(1, Ordering::SeqCst))
    }

    /// It is the call's start that counts, since its answer may have been long on its way.
    pub fn note_answer(&self, peer: NodeId, sent_at: Moment, incarnation: Incarnation) {
        let mut answers = self.answers.lock();
        let latest = answers.entry(peer).or_insert((sent_at, incarnation));
        *latest = (*latest).max((sent_at, incarnation));
    }

    /// The incarnation in which a peer has answered a call that was sent after `since`, if it has.
    pub fn answer_since(&self, peer: NodeId, since: Moment) -> Option<Incarnation> {
        self.answers.lock().get(&peer).filter(|it| it.0 > since).map(|it| it.1)
    }

    /// Makes a `call` to a peer, one at a time. Its outcome also stands for all that were waiting when it was sent.
    /// None is made if, by its turn, the peer has answered one that was sent after `since`.
    pub async fn call_in_turn(&self, peer: NodeId, since: Moment, call: impl Future<Output = ()>) {
        let (wanted_at, turn) = (self.now(), self.turns.lock().entry(peer).or_default().clone());
        let mut last_sent_at = turn.lock().await;
        if *last_sent_at < Some(wanted_at) && self.answer_since(peer, since).is_none() {
            *last_sent_at = Some(self.now());
            call.await;
        }
    }
}
