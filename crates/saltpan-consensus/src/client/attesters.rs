//! The newest answer in one round trip, and with no clock.
//!
//! Such an answer needs a quorum that was still in the leader's term after the question began. The
//! leader finds that out with a round trip of its own. But the asker can, too, and at the same time:
//! it names some followers as its attesters, and asks them while it asks the leader. If they and the
//! leader make a quorum, the leader answers at once. That answer counts only if all of them confirm.

use std::pin::pin;
use std::time::Duration;

use futures::future::{join_all, maybe_done, pending};
use parking_lot::Mutex;
use saltpan_proto::{NodeId, Result};
use saltpan_runtime::Lane;
use tokio::time::{Instant, timeout};

use crate::shared::Shared;
use crate::wire::{Attested, Call, Reply};

/// Attesters may take this much longer than twice the leader's time.
const GRACE: Duration = Duration::from_millis(1);
/// After one has failed, the leader confirms its lead itself for this long.
const REST: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Attesters(Mutex<State>);

#[derive(Default)]
struct State {
    /// With the voter set that they are from. They stay until one is late, so the near ones stay.
    drawn: Option<(u64, Attested)>,
    failed_at: Option<Instant>,
}

impl Attesters {
    /// The attesters for the next question, if it is to have any.
    pub fn choose(&self, shared: &Shared) -> Option<Attested> {
        let mut state = self.0.lock();
        if state.failed_at.is_some_and(|failed_at| failed_at.elapsed() < REST) {
            return None;
        }
        let (term, leader) = shared.leader.lock().as_ref().map(|it| (it.term, it.node))?;
        let view = shared.view.lock();
        let voter_set = &view.voter_set;
        state.drawn.take_if(|(since, drawn)| (*since, drawn.term) != (voter_set.since, term));
        if state.drawn.is_none() {
            let mut followers = Vec::from_iter(voter_set.all_voters().filter(|&it| it != leader));
            followers.sort_by_cached_key(|&it| (it == shared.config.node, shared.host.random()));
            let mut drawn = Attested { term, by: Vec::new() };
            while !voter_set.is_quorum(|it| it == leader || drawn.address_of(it).is_some()) {
                let node = followers.pop()?;
                drawn.by.push((node, view.addresses.get(&node)?.clone()));
            }
            state.drawn = Some((voter_set.since, drawn));
        }
        state.drawn.as_ref().map(|(_, drawn)| drawn.clone())
    }

    /// Runs the leader's call beside theirs. `None` if its reply does not count.
    pub async fn confirm(
        &self,
        shared: &Shared,
        attested: &Attested,
        of_leader: impl Future<Output = Result<Reply>>,
    ) -> Result<Option<Reply>> {
        let (started, term) = (Instant::now(), attested.term);
        let calls = attested.by.iter().map(|(node, to)| is_in_term(shared, *node, to, term));
        let mut words = pin!(maybe_done(join_all(calls)));
        let reply = tokio::select! {
            biased;
            reply = of_leader => reply?,
            never = async { words.as_mut().await; pending().await } => never,
        };
        let _ = timeout(GRACE + started.elapsed().min(REST), words.as_mut()).await;
        let is_confirmed = words.take_output().is_some_and(|words| !words.contains(&false));
        if is_confirmed {
            return Ok(Some(reply));
        }
        *self.0.lock() = State { drawn: None, failed_at: Some(Instant::now()) };
        Ok(None)
    }
}

async fn is_in_term(shared: &Shared, node: NodeId, address: &str, term: u64) -> bool {
    let request = shared.request(Call::Attest { node, term });
    matches!(shared.call(address, Lane::Program, request).await, Ok(Reply::Received))
}
