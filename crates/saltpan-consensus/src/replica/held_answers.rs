//! Answers that show a commit which three nodes alone have recorded. Such a commit can still be
//! undone, so they wait for its fourth record, as its own answer does.

use std::collections::BTreeMap;

use saltpan_proto::Error;
use saltpan_proto::directory::{Answer, Query, SeriesVerdict, Verdict};
use saltpan_proto::planted::Bug;

use super::state_machine::StateMachine;
use crate::inbox::Responder;
use crate::wire::Reply;

/// Then the caller asks again, for as long as it has time.
const MAX_HOLD_TICKS: u64 = 20;

#[derive(Default)]
pub(super) struct HeldAnswers {
    /// By the index that they wait for, then in order of arrival.
    held: BTreeMap<(u64, u64), Held>,
    arrivals: u64,
    recorded: u64,
}

struct Held {
    since_tick: u64,
    responder: Responder,
    reply: Reply,
    /// If it answers several begins, the index that each waits for.
    of_begins: Vec<u64>,
}

impl HeldAnswers {
    /// Sends a reply that has just been made, to a question or else to a command, or holds it.
    pub fn send(
        &mut self,
        since_tick: u64,
        state: &StateMachine,
        query: Option<&Query>,
        reply: Reply,
        responder: Responder,
    ) {
        let index = state.last_change_in(query, &reply);
        if index <= self.recorded || Bug::NoFourthRecord.is_planted() {
            return drop(responder.send(reply));
        }
        let begins = if let Some(Query::Begin(begins)) = query { &begins[..] } else { &[] };
        let changes = begins.iter().map(|it| state.directory.last_change_for(it));
        let of_begins = changes.map(|it| state.directory.index_of(it)).collect();
        self.arrivals += 1;
        self.held.insert((index, self.arrivals), Held { since_tick, responder, reply, of_begins });
    }

    /// See [`RaftNode::recorded`](super::raft_node::RaftNode::recorded).
    pub fn handle_recorded(&mut self, recorded: u64) {
        self.recorded = recorded;
        while let Some(first) = self.held.first_entry()
            && first.key().0 <= recorded
        {
            let Held { responder, reply, .. } = first.remove();
            let _ = responder.send(reply);
        }
    }

    pub fn tick(&mut self, ticks: u64) {
        let overdue = self.held.extract_if(.., |_, it| ticks - it.since_tick >= MAX_HOLD_TICKS);
        overdue.for_each(|(_, held)| held.give_up(self.recorded));
    }
}

impl Held {
    /// Begins on other arrays are answered, although they came in the same question. So are questions
    /// about shards, since a node must ask them before it counts, and may be the one that is needed.
    fn give_up(self, recorded: u64) {
        let Self { responder, mut reply, of_begins, .. } = self;
        match &mut reply {
            Reply::Answered(Ok(Answer::Begin(answers))) => {
                let waiting = answers.iter_mut().zip(of_begins).filter(|(_, it)| *it > recorded);
                waiting.for_each(|(answer, _)| *answer = Err(unrecorded()));
            }
            Reply::Answered(Ok(Answer::SeriesVerdicts(verdicts))) => {
                replace(verdicts, SeriesVerdict::Garbage, SeriesVerdict::Undecided);
            }
            Reply::Answered(Ok(Answer::Verdicts(verdicts))) => {
                replace(verdicts, Verdict::Garbage, Verdict::Undecided);
            }
            _ => reply = Reply::Declined { maybe_logged: true },
        }
        let _ = responder.send(reply);
    }
}

fn replace<T: Copy + PartialEq>(items: &mut [T], from: T, to: T) {
    items.iter_mut().filter(|item| **item == from).for_each(|item| *item = to);
}

fn unrecorded() -> Error {
    Error::unavailable(
        "the last change to this array is on three nodes alone, and may yet be undone; start the \
         nodes that `saltpan status` shows as down",
    )
}
