//! Answers questions, each once the replica has applied as much as its asker needs.

use std::collections::BTreeMap;

use saltpan_proto::Result;
use saltpan_proto::directory::{Answer, Query};

use super::election::TICK;
use super::{Replica, Responder, decline};
use crate::wire::{Activity, Freshness, Reply};

const MAX_HELD: usize = 16_384;
/// How long a question waits for this replica to reach the version that it needs.
const CATCH_UP_TICKS: u64 = 20;
/// Up to this many watchers are looked at after every batch of entries; more, once a tick.
const MAX_EAGER_WATCHERS: usize = 64;

pub(super) struct Question {
    query: Query,
    responder: Responder,
    asked_at_tick: u64,
    /// While its answer is *Pending*, it is held this long.
    hold_ticks: u64,
}

#[derive(Default)]
pub(super) struct Queries {
    /// By the index that they wait for, then in order of arrival.
    early: BTreeMap<(u64, u64), Question>,
    arrivals: u64,
    watchers: Vec<Question>,
    /// The index at which every watcher was last looked at.
    reviewed_at: u64,
}

impl Replica {
    pub(super) fn handle_ask(
        &mut self,
        query: Query,
        freshness: Freshness,
        hold_ms: u32,
        responder: Responder,
    ) {
        let hold_ticks = u64::from(hold_ms) / TICK.as_millis() as u64;
        let question = Question { query, responder, asked_at_tick: self.ticks, hold_ticks };
        match (freshness, &mut self.leadership) {
            (Freshness::AtLeast(version), _) => self.answer_at(version.0, question),
            (Freshness::Newest, Some(leadership)) if leadership.unconfirmed.len() < MAX_HELD => {
                leadership.unconfirmed.push(question);
            }
            (Freshness::Newest, _) => decline(question.responder),
        }
    }

    pub(super) fn answer_at(&mut self, index: u64, question: Question) {
        if index <= self.applied.index && self.applied.index > 0 {
            self.answer(question);
        } else if self.queries.early.len() < MAX_HELD {
            self.queries.arrivals += 1;
            self.queries.early.insert((index.max(1), self.queries.arrivals), question);
        } else {
            decline(question.responder);
        }
    }

    /// Looks at the questions that newly applied entries may have settled.
    pub(super) fn review_questions(&mut self) {
        while let Some(first) = self.queries.early.first_entry()
            && first.key().0 <= self.applied.index
        {
            let question = first.remove();
            self.answer(question);
        }
        let are_few = self.queries.watchers.len() <= MAX_EAGER_WATCHERS;
        if are_few {
            self.queries.reviewed_at = self.applied.index;
        }
        // A grant is on a commit's path, and is cheap to look up.
        self.review_watchers(|watcher| are_few || matches!(watcher.query, Query::Granted { .. }));
    }

    pub(super) fn tick_questions(&mut self) {
        let ticks = self.ticks;
        self.queries.early.retain(|_, question| ticks - question.asked_at_tick < CATCH_UP_TICKS);
        let reviewed_at = std::mem::replace(&mut self.queries.reviewed_at, self.applied.index);
        let all = reviewed_at < self.applied.index || self.activity() == Activity::Leaderless;
        self.review_watchers(|watcher| all || ticks - watcher.asked_at_tick >= watcher.hold_ticks);
    }

    fn review_watchers(&mut self, is_due: impl Fn(&Question) -> bool) {
        let due: Vec<_> = self.queries.watchers.extract_if(.., |watcher| is_due(watcher)).collect();
        for watcher in due {
            self.answer(watcher);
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
            if is_held && self.queries.watchers.len() < MAX_HELD {
                return self.queries.watchers.push(question);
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
