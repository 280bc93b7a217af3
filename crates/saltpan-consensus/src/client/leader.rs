//! Calls that only the leader can answer. They never search for it: leader discovery does that for all.

use std::pin::pin;
use std::time::Duration;

use saltpan_proto::Error;
use saltpan_proto::directory::Query;
use saltpan_runtime::{Caller, Lane, Message, Unreachable};
use tokio::time::{Instant, sleep, timeout};

use super::{Timeout, discovery};
use crate::Position;
use crate::shared::Shared;
use crate::wire::{Admission, Call, Freshness, Leader, Reply};

/// A leader that takes longer may be frozen. It is still waited for, unless another turns up.
const SUSPECT_AFTER: Duration = Duration::from_millis(300);
const FIRST_PAUSE: Duration = Duration::from_millis(5);
const MAX_PAUSE: Duration = Duration::from_millis(100);

/// The directory did not answer a command in time.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{why}")]
pub struct NoAnswer {
    /// False if the command has certainly not been applied, and never will be.
    pub maybe_logged: bool,
    /// The reason, and what an operator can do about it.
    pub why: String,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Route {
    /// For a replica, which is of no use without a link of its own to the leader.
    Direct,
    /// Through a voter if need be, so that one bad link takes no node out of service.
    AnyWay,
}

/// Sends a request until a leader takes it. `hold` is how long a sound leader may sit on it.
pub(crate) async fn call_leader(
    shared: &Shared,
    request: Message,
    hold: Duration,
    within: Timeout,
) -> Result<Reply, NoAnswer> {
    call_leader_of_term(shared, |_| request.clone(), hold, within).await
}

/// Likewise, with a request that is made for the term of each leader. That term never falls.
pub(crate) async fn call_leader_of_term(
    shared: &Shared,
    request: impl Fn(u64) -> Message,
    hold: Duration,
    within: Timeout,
) -> Result<Reply, NoAnswer> {
    let (started, mut maybe_logged) = (Instant::now(), false);
    let may_repeat = |first| within.since(started).allows_repeat(first, Duration::ZERO);
    let reply =
        call_until_answered(shared, request, Route::AnyWay, hold, may_repeat, &mut maybe_logged);
    let reply = within.run(shared, reply).await.flatten();
    reply.ok_or_else(|| NoAnswer { maybe_logged, why: shared.why_unanswered() })
}

/// Returns once a leader with a quorum answers.
pub(crate) async fn await_directory(shared: &Shared, within: Duration) -> Result<(), Error> {
    let (caller, query, freshness) = (Caller::Pool, Query::Membership, Freshness::Newest);
    let question = shared.request(Call::Ask { caller, query, freshness, hold_ms: 0 });
    let answer = call_leader(shared, question, Duration::ZERO, within.into()).await;
    answer.map(drop).map_err(|silence| Error::unavailable(silence.why))
}

/// Asks the leader whether this node is in the voter set, until it answers. An answer from behind
/// what was known to be committed before the question is none.
pub(crate) async fn admission(shared: &Shared, committed: Position) -> Admission {
    loop {
        let known = shared.view.lock().committed.index;
        let request = shared.request(Call::Admit { sender: shared.sender(), committed });
        let request = |_| request.clone();
        match call_until_answered(
            shared,
            request,
            Route::Direct,
            Duration::ZERO,
            |_| true,
            &mut false,
        )
        .await
        {
            Some(Reply::Admission(admission)) if admission.entry.index > known => return admission,
            _ => sleep(MAX_PAUSE).await,
        }
    }
}

/// Sends until some leader answers. Sets `logged` while any attempt may have reached its log.
/// `may_repeat` is told since when the present leader has been dropping the call.
async fn call_until_answered(
    shared: &Shared,
    request_for: impl Fn(u64) -> Message,
    route: Route,
    hold: Duration,
    may_repeat: impl Fn(Instant) -> bool,
    logged: &mut bool,
) -> Option<Reply> {
    let (mut pause, mut made) = (FIRST_PAUSE, None::<(u64, Message, Option<Instant>)>);
    loop {
        let mut changed = pin!(shared.leader_changed.notified());
        let leader = shared.leader.lock().clone();
        if let Some(Leader { address, term, .. }) = leader {
            made.take_if(|(made_for, ..)| *made_for != term);
            let (_, request, dropped_at) =
                made.get_or_insert_with(|| (term, request_for(term), None));
            // Set first, since the caller may give up while the request is under way.
            let logged_before = std::mem::replace(logged, true);
            let outcome = tokio::select! {
                biased;
                outcome = send(shared, &address, request, route) => outcome,
                () = &mut changed => continue,
                outcome = leader_suspected(shared, hold) => outcome,
            };
            match outcome {
                Ok(Reply::Declined { maybe_logged: false }) | Err(Unreachable::NotSent) => {
                    *logged = logged_before;
                }
                Ok(Reply::Declined { .. }) | Err(Unreachable::Lost) => {
                    if !may_repeat(*dropped_at.get_or_insert_with(Instant::now)) {
                        return None;
                    }
                }
                Ok(reply) => {
                    *shared.leader_answered_at.lock() = Some(Instant::now());
                    return Some(reply);
                }
            }
        }
        shared.leader_suspected.notify_one();
        let _ = timeout(pause, changed).await;
        pause = MAX_PAUSE.min(2 * pause);
    }
}

async fn send(
    shared: &Shared,
    leader: &str,
    request: &Message,
    route: Route,
) -> Result<Reply, Unreachable> {
    let relay_route = shared.relay_route.lock().clone();
    let Some(relay_route) =
        relay_route.filter(|relay_route| route == Route::AnyWay && relay_route.leader == leader)
    else {
        let is_for_user = matches!(Caller::of_this_task(), Caller::User(_));
        let lane = if is_for_user { Lane::Program } else { Lane::Control };
        return shared.call(leader, lane, request.clone()).await;
    };
    // Leader discovery finds out when the leader answers again, or that there is another.
    shared.leader_suspected.notify_one();
    shared.call_through(&relay_route.via, leader, request).await
}

/// Keeps leader discovery busy once an answer is overdue. Never returns.
async fn leader_suspected<T>(shared: &Shared, hold: Duration) -> T {
    sleep(hold + SUSPECT_AFTER).await;
    loop {
        shared.leader_suspected.notify_one();
        sleep(discovery::ROUND).await;
    }
}
