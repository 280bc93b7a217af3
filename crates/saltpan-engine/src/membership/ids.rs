//! The transaction ids that this node gives out, and whose each one is while its job runs.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use saltpan_proto::{Incarnation, NodeId, TxnId};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// What a node knows of an id of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Issued {
    NotYet,
    /// To a job that is running, for this user or for the pool itself.
    To(Option<u32>),
    /// To a job that has ended.
    Ended,
    /// This process is not in that incarnation, or not yet, so it cannot tell.
    InAnotherLife,
}

#[derive(Default)]
pub(crate) struct Ids(Mutex<State>);

#[derive(Default)]
struct State {
    /// The incarnation and the sequence of the last id that can commit.
    last: (Incarnation, u64),
    /// The jobs that have not ended, each with its user and its start.
    running: BTreeMap<TxnId, (Option<u32>, Instant)>,
    read_only_count: u64,
    pack_count: u64,
}

impl Ids {
    /// The next id for a job that can commit, in `incarnation` or a later one. It is `uid`'s until retired.
    pub fn next(&self, node: NodeId, incarnation: Incarnation, uid: Option<u32>) -> TxnId {
        let mut state = self.0.lock();
        let (last_incarnation, last_sequence) = state.last;
        state.last = if incarnation > last_incarnation {
            (incarnation, 1)
        } else {
            (last_incarnation, last_sequence + 1)
        };
        let id = TxnId { node, incarnation: state.last.0, sequence: state.last.1 };
        state.running.insert(id, (uid, Instant::now()));
        id
    }

    /// The next id for a job that places a pack. It is `uid`'s until retired.
    pub fn next_pack(&self, node: NodeId, incarnation: Incarnation, uid: u32) -> TxnId {
        let mut state = self.0.lock();
        state.pack_count += 1;
        let id = TxnId { node, incarnation, sequence: TxnId::FIRST_PACK + state.pack_count };
        state.running.insert(id, (Some(uid), Instant::now()));
        id
    }

    /// The next id for a transaction that the directory never hears of.
    /// Without an incarnation, it is the random `instance` that tells it from another process's.
    pub fn next_read_only(
        &self,
        node: NodeId,
        incarnation: Option<Incarnation>,
        instance: u64,
    ) -> TxnId {
        let mut state = self.0.lock();
        let first = if incarnation.is_some() { 0 } else { instance >> 2 };
        let sequence = TxnId::FIRST_READ_ONLY + first + state.read_only_count;
        state.read_only_count += 1;
        TxnId { node, incarnation: incarnation.unwrap_or_default(), sequence }
    }

    /// Makes an id of an earlier process `uid`'s, until retired.
    pub fn adopt(&self, id: TxnId, uid: u32) {
        let mut state = self.0.lock();
        state.last = state.last.max((id.incarnation, id.sequence));
        state.running.insert(id, (Some(uid), Instant::now()));
    }

    pub fn retire(&self, id: TxnId) {
        self.0.lock().running.remove(&id);
    }

    /// For how many milliseconds the `most` oldest jobs have run.
    pub fn ages_ms(&self, most: usize) -> Vec<(TxnId, u64)> {
        let age = |(&id, (_, since)): (_, &(_, Instant))| (id, since.elapsed().as_millis() as u64);
        self.0.lock().running.iter().take(most).map(age).collect()
    }

    /// What is known of `id`, now that this is `node` in `incarnation`.
    pub fn issued(&self, id: TxnId, node: NodeId, incarnation: Option<Incarnation>) -> Issued {
        let state = self.0.lock();
        match state.running.get(&id) {
            _ if (node, incarnation) != (id.node, Some(id.incarnation)) => Issued::InAnotherLife,
            Some(&(uid, _)) => Issued::To(uid),
            None if (id.incarnation, id.sequence) > state.last => Issued::NotYet,
            None => Issued::Ended,
        }
    }
}
