//! Answers questions, each once the replica has applied as much as its asker needs, and in turns
//! that are fair among callers. The service has already bounded how many each caller has here.

use std::collections::BTreeMap;
use std::time::Duration;

use saltpan_directory::Topic;
use saltpan_proto::Result;
use saltpan_proto::directory::{Answer, Query};

use super::election::TICK;
use super::fair_queue::FairQueue;
use super::{Replica, Responder, decline};
use crate::wire::{Activity, Freshness, Reply};
use saltpan_runtime::Caller;

/// How long a question waits for this replica to reach the version that it needs.
const CATCH_UP_TICKS: u64 = 20;
/// A commit takes several turns, so each turn answers only for this long,
const ANSWERING_PER_TURN: Duration = Duration::from_millis(1);
/// and counts each answer as taking at least this long.
const SHORTEST_ANSWER: Duration = Duration::from_micros(2);

pub(super) struct Question {
    caller: Caller,
    query: Query,
    responder: Responder,
    asked_at_tick: u64,
    /// While its answer is *Pending*, it is held this long.
    hold_ticks: u64,
}

impl Question {
    /// Pages of maps and looks for changes come in floods, which must not hold up the same caller's begins.
    fn flow(&self) -> (Caller, bool) {
        (self.caller, matches!(self.query, Query::Map { .. } | Query::Changed { .. }))
    }

    fn topic(&self) -> Option<Topic> {
        match self.query {
            Query::Granted { txn } => Some(Topic::Locks(txn)),
            Query::Changed { array, .. } => Some(Topic::Array(array)),
            _ => None,
        }
    }
}

#[derive(Default)]
pub(super) struct Queries {
    /// By the index that they wait for, then in order of arrival.
    early: BTreeMap<(u64, u64), Question>,
    arrivals: u64,
    ready: FairQueue<(Caller, bool), Question>,
    /// Those that were *Pending*. They cost nothing until their topic changes or their time is up.
    watchers: BTreeMap<Topic, Vec<Question>>,
}

impl Queries {
    pub fn is_ready(&self, now: Duration) -> bool {
        self.ready.is_ready(now)
    }

    pub fn handle_changed(&mut self, topic: Topic) {
        for watcher in self.watchers.remove(&topic).unwrap_or_default() {
            self.ready.push(watcher.flow(), watcher);
        }
    }

    /// Has the watchers that are `due` answered again.
    pub fn wake(&mut self, is_due: impl Fn(&Question) -> bool) {
        self.watchers.retain(|_, watchers| {
            for watcher in watchers.extract_if(.., |watcher| is_due(watcher)) {
                self.ready.push(watcher.flow(), watcher);
            }
            !watchers.is_empty()
        });
    }
}

impl Replica {
    pub(super) fn handle_ask(
        &mut self,
        caller: Caller,
        (query, freshness): (Query, Freshness),
        hold_ms: u32,
        responder: Responder,
    ) {
        let hold_ticks = u64::from(hold_ms) / TICK.as_millis() as u64;
        let question = Question { caller, query, responder, asked_at_tick: self.ticks, hold_ticks };
        match (freshness, &mut self.leadership) {
            (Freshness::AtLeast(version), _) => self.answer_at(version.0, question),
            (Freshness::Newest, Some(leadership)) => leadership.unconfirmed.push(question),
            (Freshness::Newest, None) => decline(question.responder),
        }
    }

    pub(super) fn answer_at(&mut self, index: u64, question: Question) {
        if index <= self.applied.index && self.applied.index > 0 {
            self.queries.ready.push(question.flow(), question);
        } else {
            self.queries.arrivals += 1;
            self.queries.early.insert((index.max(1), self.queries.arrivals), question);
        }
    }

    /// Queues the questions whose version this replica has now reached.
    pub(super) fn review_questions(&mut self) {
        while let Some(first) = self.queries.early.first_entry()
            && first.key().0 <= self.applied.index
        {
            let question = first.remove();
            self.queries.ready.push(question.flow(), question);
        }
    }

    pub(super) fn tick_questions(&mut self) {
        let (ticks, is_cut_off) = (self.ticks, self.activity() == Activity::Leaderless);
        self.queries.early.retain(|_, question| ticks - question.asked_at_tick < CATCH_UP_TICKS);
        self.queries.wake(|it| is_cut_off || ticks - it.asked_at_tick >= it.hold_ticks);
        self.queries.ready.prune(self.shared.host.now());
    }

    pub(super) fn answer_some(&mut self) {
        let (mut now, mut spent) = (self.shared.host.now(), Duration::ZERO);
        while spent < ANSWERING_PER_TURN
            && let Some((flow, question)) = self.queries.ready.pop(now, |_, _| true)
        {
            self.answer(question);
            let started = std::mem::replace(&mut now, self.shared.host.now());
            let took = (now - started).max(SHORTEST_ANSWER);
            self.queries.ready.charge(flow, took.as_micros() as u64);
            self.queries.ready.handle_ran(now, flow, took);
            spent += took;
        }
    }

    fn answer(&mut self, question: Question) {
        let answer = self.evaluate(&question.query);
        if matches!(answer, Ok(Answer::Pending)) {
            // A replica that is cut off would say *Pending* for ever.
            if self.activity() == Activity::Leaderless {
                return decline(question.responder);
            }
            let is_held = self.ticks - question.asked_at_tick < question.hold_ticks;
            if let Some(topic) = question.topic().filter(|_| is_held) {
                return self.queries.watchers.entry(topic).or_default().push(question);
            }
        }
        let _ = question.responder.send(Reply::Answered(answer));
    }

    fn evaluate(&self, query: &Query) -> Result<Answer> {
        let mut answer = self.directory.query(query);
        let steward = self.leadership.as_ref().and_then(|leadership| leadership.steward.as_ref());
        if let (Ok(Answer::Status(status)), Some(steward)) = (&mut answer, steward) {
            steward.annotate(&self.directory, status);
        }
        answer
    }
}

#[cfg(test)]
mod tests {
    use saltpan_proto::{ArrayId, Version};
    use tokio::sync::oneshot;

    use super::*;

    #[test]
    fn hazard_14_pages_of_maps_take_no_place_from_the_same_users_begin() {
        let (array, version) = (ArrayId(1), Version(1));
        let page = || Query::Map { array, version, bytes: 0..1, tiles_from: None };
        let mut ready = Queries::default().ready;
        for query in std::iter::repeat_with(page).take(8192).chain([Query::Begin(vec![])]) {
            let (caller, responder) = (Caller::User(1), oneshot::channel().0);
            let question = Question { caller, query, responder, asked_at_tick: 0, hold_ticks: 0 };
            ready.push(question.flow(), question);
        }
        let next = |_| {
            let (flow, question) = ready.pop(Duration::ZERO, |_, _| true).unwrap();
            ready.charge(flow, 1);
            question.query
        };
        assert!((0..2).map(next).any(|query| matches!(query, Query::Begin(_))));
    }
}
