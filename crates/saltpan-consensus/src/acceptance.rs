//! `saltpan rebuild-directory --accept`. A survivor cannot tell a member that was destroyed from one
//! that it cannot reach, so a rebuild waits until the operator has named each silent one.
//!
//! Only the running process holds the operator's word, so no image of a disk does.

use std::collections::BTreeSet;
use std::time::Duration;

use saltpan_proto::directory::Query;
use saltpan_proto::recovery::Accepted;
use saltpan_proto::{Error, NodeId, Result};
use saltpan_runtime::{Caller, Lane};
use tokio::time::{Instant, sleep, timeout};

use crate::client::call_leader;
use crate::shared::Shared;
use crate::supervisor::{GRACE_PERIOD, POLL_TIMEOUT, poll_all};
use crate::voter_set::list;
use crate::wire::{Call, Freshness, Reply};

const REBUILT_WITHIN: Duration = Duration::from_secs(60);
const PAUSE: Duration = Duration::from_millis(200);

/// What the rebuild on this node waits for.
#[derive(Default)]
pub(crate) struct Acceptance {
    /// The members that were silent in its last poll. None unless it waits.
    missing: BTreeSet<NodeId>,
    /// The operator has named exactly those.
    is_given: bool,
}

impl Acceptance {
    /// Takes in a poll, and says why the rebuild must wait, if it must. A word holds for one poll.
    pub fn review(&mut self, node: NodeId, missing: BTreeSet<NodeId>) -> Option<String> {
        let Self { missing: named, is_given } = std::mem::take(self);
        if missing.is_empty() || (is_given && missing.is_subset(&named)) {
            return None;
        }
        self.missing = missing;
        self.problem(node)
    }

    /// What the operator should know, while it waits.
    pub fn problem(&self, node: NodeId) -> Option<String> {
        (!self.missing.is_empty())
            .then(|| format!("node {node} waits to rebuild the directory; {}", self.remedy()))
    }

    /// Takes the operator's word that these members are destroyed.
    pub fn give(&mut self, destroyed: &BTreeSet<NodeId>) -> Reply {
        if self.missing.is_empty() {
            return Reply::Declined { maybe_logged: false };
        } else if *destroyed != self.missing {
            let why = format!("name exactly the members that are silent; {}", self.remedy());
            return Reply::Applied(Err(Error::BadValue(why)));
        }
        self.is_given = true;
        Reply::Received
    }

    fn remedy(&self) -> String {
        format!(
            "start nodes {}, or if they are destroyed, and not just out of reach, run `saltpan \
             rebuild-directory --accept {}`, which gives up any commit that only they had",
            list(self.missing.iter().copied()),
            Vec::from_iter(self.missing.iter().map(NodeId::to_string)).join(" ")
        )
    }
}

/// On the node that the operator asked. Returns once the directory answers, or the word is refused.
pub(crate) async fn accept(shared: &Shared, destroyed: BTreeSet<NodeId>) -> Result<Accepted> {
    let (caller, query, freshness) = (Caller::Pool, Query::Membership, Freshness::Newest);
    let question = shared.request(Call::Ask { caller, query, freshness, hold_ms: 0 });
    let epoch = || shared.view.lock().committed.epoch();
    let (old_epoch, mut is_taken) = (epoch(), false);
    let answer = tokio::select! {
        biased;
        answer = call_leader(shared, question, Duration::ZERO, REBUILT_WITHIN) => answer,
        refusal = keep_offering(shared, destroyed, &mut is_taken) => return Err(refusal),
    };
    answer.map_err(|silence| Error::Unavailable(silence.why))?;
    Ok(if is_taken && epoch() > old_epoch { Accepted::Rebuilt } else { Accepted::NotNeeded })
}

/// Repeats the word, since the node that is to be rebuilt may still be starting. Returns only to refuse.
async fn keep_offering(shared: &Shared, destroyed: BTreeSet<NodeId>, is_taken: &mut bool) -> Error {
    let (offer, started) = (Call::AcceptRebuild(destroyed), Instant::now());
    let offer = shared.request(offer);
    loop {
        let reports = poll_all(shared, &shared.all_addresses()).await;
        let rebuilding = Vec::from_iter(reports.into_values().filter(|it| it.is_rebuilding));
        if rebuilding.is_empty() && !*is_taken && started.elapsed() >= GRACE_PERIOD {
            return Error::Unavailable(
                "no node that answers waits to rebuild the directory; see `saltpan status` on the \
                 machine where the rebuild was ordered"
                    .into(),
            );
        }
        for report in rebuilding {
            let call = shared.call(&report.sender.address, Lane::Control, offer.clone());
            match timeout(POLL_TIMEOUT, call).await {
                Ok(Ok(Reply::Received)) => *is_taken = true,
                Ok(Ok(Reply::Applied(Err(refusal)))) => return refusal,
                _ => {}
            }
        }
        sleep(PAUSE).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn nodes(ids: &[u32]) -> BTreeSet<NodeId> {
        ids.iter().copied().map(NodeId).collect()
    }

    #[test]
    fn a_word_covers_only_the_members_that_it_names_and_only_the_next_poll() {
        let (mut acceptance, node) = (Acceptance::default(), NodeId(0));
        assert!(matches!(acceptance.give(&nodes(&[1])), Reply::Declined { .. }));
        assert!(acceptance.review(node, nodes(&[1])).is_some());
        assert!(matches!(acceptance.give(&nodes(&[1])), Reply::Received));
        assert!(acceptance.review(node, nodes(&[1, 2])).unwrap().contains("--accept 1 2`"));
        assert!(acceptance.review(node, nodes(&[1])).is_some());
        assert!(matches!(acceptance.give(&nodes(&[1])), Reply::Received));
        assert_eq!(acceptance.review(node, nodes(&[1])), None);
    }
}
