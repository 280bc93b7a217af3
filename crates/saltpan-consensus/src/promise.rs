//! What makes the answers to a recovery poll binding while a voter is silent.
//!
//! That voter may lead, and count an acknowledgement that the asker has forgotten. If a voter took
//! the entry from it after answering, the entry would be committed, and yet lie beyond the floor.
//! So all who answer first move to a term beyond that leader's, and the floor is taken from what
//! they report after that. One that restarts forgets its promise, but must get a term anew.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use saltpan_proto::NodeId;
use saltpan_runtime::Lane;
use tokio::time::timeout;

use crate::Position;
use crate::inbox::{Responder, decline};
use crate::recovery_poll::Conditions;
use crate::shared::Shared;
use crate::wire::{Call, Reply, Report};

const PROMISE_TIMEOUT: Duration = Duration::from_secs(1);

/// The promise that one recovery poll asks for.
#[derive(Default)]
pub(crate) struct Promise {
    term: u64,
    /// The voter set, and its silent voters, when the term was chosen. It stays while they do, or
    /// voters that poll at the same time would outbid each other for ever.
    chosen_for: Option<(u64, Vec<NodeId>)>,
}

impl Promise {
    /// Whether these reports, which gave these conditions, bind their senders. If not, it asks for
    /// the promises that will make the next round's do so.
    pub async fn binds(
        &mut self,
        shared: &Shared,
        reports: &BTreeMap<NodeId, Report>,
        conditions: Conditions,
    ) -> bool {
        let voter_set = shared.view.lock().voter_set.clone();
        let silent = Vec::from_iter(voter_set.all_voters().filter(|n| !reports.contains_key(n)));
        if silent.is_empty() {
            return true;
        }
        let situation = Some((voter_set.since, silent));
        if self.chosen_for != situation {
            (self.term, self.chosen_for) = (conditions.term, situation);
        }
        let unbound = || reports.values().filter(|report| report.log_state.term < self.term);
        if !unbound().any(|report| voter_set.votes(report.sender.node)) {
            return true;
        }
        // Non-voters too, so that a later poll hears of this term though its voters are out of reach.
        let request = shared.request(Call::Promise { term: self.term });
        let calls =
            unbound().map(|it| shared.call(&it.sender.address, Lane::Control, request.clone()));
        let _ = timeout(PROMISE_TIMEOUT, join_all(calls)).await;
        false
    }
}

/// Answers [`Call::Promise`]. A replica that runs does so itself, between two of Raft's messages.
pub(crate) fn give(shared: &Shared, term: u64, responder: Responder) {
    if epoch_of(term) != shared.view.lock().committed.epoch() {
        return decline(responder);
    }
    let replica = shared.replica.lock();
    if let Some(inbox) = &replica.inbox {
        return inbox.deliver(Call::Promise { term }, responder);
    }
    // Under the lock with which a replica that starts sets its inbox, and then reads this.
    let mut promised_term = shared.promised_term.lock();
    *promised_term = term.max(*promised_term);
    let _ = responder.send(Reply::Received);
}

pub(crate) fn epoch_of(term: u64) -> u64 {
    Position { term, index: 0 }.epoch()
}
