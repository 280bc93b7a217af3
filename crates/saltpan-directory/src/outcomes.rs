//! What became of each transaction, kept as runs of each incarnation's sequence numbers.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rangemap::RangeInclusiveSet;
use roaring::RoaringTreemap;
use saltpan_proto::{Committed, Incarnation, NodeId, Result, ShardKey, TxnId};
use serde::{Deserialize, Serialize};

use crate::answers::{Answers, MAX_WEIGHT};

/// An outcome is remembered for at least this long, and at most twice as long.
const REMEMBER_S: u64 = 48 * 3600;
/// Full answers are kept for this long after their incarnation's end.
const ANSWERS_AFTER_END_S: u64 = 600;
/// Those of all incarnations take one part in this many of the directory's room, beside it,
const ANSWERS_ROOM_DIVISOR: u64 = 16;
/// or this much if that is more.
const LEAST_ANSWERS_ROOM_BYTES: u64 = 1 << 20;
const MAX_RECENT_BATCHES: usize = 4096;

/// How an attempt to publish ended, short of a refusal.
pub(crate) enum Attempt {
    /// It happened. Holds the first row of each append.
    Published(Vec<u64>),
    /// Nothing changed, and it may be tried again with other holders.
    Stale(Vec<NodeId>),
    /// Nothing changed, and it may be tried again with these shards on other nodes.
    Missing(Vec<(NodeId, ShardKey)>),
    /// Nothing changed, and it may be tried again when the directory has shrunk.
    Crowded,
    /// Nothing changed, and a collection may yet remove the cause of this refusal.
    AwaitsCollection(saltpan_proto::Error),
    /// Nothing changed, and it may be tried again with a larger allowance.
    OverBudget,
    /// Nothing changed, and no allowance would be enough.
    TooCostly,
    /// It may be tried again when a batch has been published.
    Busy,
    /// It is a large snapshot, and may be tried again when those before it have been made.
    Queued,
    /// One of its records, or a part of its snapshot, is staged, and it is still undecided.
    Staged,
}

/// Where a transaction stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum TxnState {
    Undecided,
    Committed,
    Refused,
    /// Forgotten, given up or left in doubt by a rebuild, or of an incarnation that the directory has not seen.
    Unknown,
}

/// The transactions of one incarnation, by sequence number.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct OutcomeLog {
    decided: RangeInclusiveSet<u64>,
    /// The decided ones that did not commit. They lie scattered among the others, so this is the one
    /// set that is trimmed, and its nodes bound how fast each user adds to it.
    refused: RoaringTreemap,
    /// See [`Outcomes::close`].
    closed: RangeInclusiveSet<u64>,
    forgotten: RangeInclusiveSet<u64>,
    /// What had been decided by `marked_s`: the next to be forgotten.
    marked: RangeInclusiveSet<u64>,
    marked_s: u64,
    ended_s: Option<u64>,
    answers: Answers,
    /// [`Answers::weight`], which release 0.4 reads from here.
    answer_bytes: usize,
}

impl PartialEq for OutcomeLog {
    fn eq(&self, other: &Self) -> bool {
        let Self {
            decided,
            refused,
            closed,
            forgotten,
            marked,
            marked_s,
            ended_s,
            answers: _,
            answer_bytes: _,
        } = self;
        [decided, closed, forgotten, marked]
            == [&other.decided, &other.closed, &other.forgotten, &other.marked]
            && (refused, marked_s, ended_s) == (&other.refused, &other.marked_s, &other.ended_s)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Outcomes {
    logs: BTreeMap<(NodeId, Incarnation), OutcomeLog>,
    /// The sum of all ticks. It runs no faster than real time.
    clock_s: u64,
    /// The batches that are undecided although their incarnation has ended.
    outliving: BTreeSet<TxnId>,
    #[serde(skip)]
    pub batches: RecentBatches,
    /// The memory of all logs' answers, and how many they have been given since this voter started.
    #[serde(skip)]
    answers_memory_bytes: usize,
    #[serde(skip)]
    answers_given: u64,
}

/// Answers are left out: no change depends on them, and a voter that has restarted may drop others.
impl PartialEq for Outcomes {
    fn eq(&self, other: &Self) -> bool {
        (&self.logs, self.clock_s, &self.outliving)
            == (&other.logs, other.clock_s, &other.outliving)
    }
}

impl Eq for Outcomes {}

/// The answers of the latest batches. A batch always hears of its end from a repeat, and its node's
/// other transactions may have pushed its answer out by then.
#[derive(Clone, Debug, Default)]
pub(crate) struct RecentBatches {
    answers: VecDeque<(TxnId, Committed)>,
    /// Of the places of their appends.
    bytes: usize,
}

impl RecentBatches {
    pub fn push(&mut self, txn: TxnId, answer: Committed) {
        self.bytes += size_of_val(&*answer.appended_at);
        self.answers.push_back((txn, answer));
        if self.answers.len() > MAX_RECENT_BATCHES {
            self.forget(0);
        }
        while self.bytes > MAX_WEIGHT
            && let Some(oldest) = self.answers.iter().position(|it| !it.1.appended_at.is_empty())
        {
            self.forget(oldest);
        }
    }

    fn forget(&mut self, at: usize) {
        self.bytes -= self.answers.remove(at).map_or(0, |it| size_of_val(&*it.1.appended_at));
    }

    pub fn answer(&self, txn: TxnId) -> Option<Committed> {
        self.answers.iter().rfind(|it| it.0 == txn).map(|it| it.1.clone())
    }
}

impl Outcomes {
    pub fn start_incarnation(&mut self, node: NodeId, incarnation: Incarnation) {
        let log = OutcomeLog { marked_s: self.clock_s, ..OutcomeLog::default() };
        let replaced = self.logs.insert((node, incarnation), log);
        self.answers_memory_bytes -= replaced.map_or(0, |it| it.answers.memory_bytes());
    }

    /// Refuses all of a node's undecided transactions but those that are `spared`.
    pub fn end_incarnation(&mut self, node: NodeId, incarnation: Incarnation, spared: &[TxnId]) {
        self.outliving.retain(|txn| txn.node != node);
        self.outliving.extend(spared);
        if let Some(log) = self.logs.get_mut(&(node, incarnation)) {
            log.ended_s.get_or_insert(self.clock_s);
        }
    }

    /// The batches that are undecided although their incarnation has ended.
    pub fn outliving(&self) -> &BTreeSet<TxnId> {
        &self.outliving
    }

    fn log(&self, txn: TxnId) -> Option<&OutcomeLog> {
        self.logs.get(&(txn.node, txn.incarnation))
    }

    pub fn state(&self, txn: TxnId) -> TxnState {
        match self.log(txn) {
            None => TxnState::Unknown,
            Some(log) if log.forgotten.contains(&txn.sequence) => TxnState::Unknown,
            Some(log) if log.refused.contains(txn.sequence) => TxnState::Refused,
            Some(log) if log.decided.contains(&txn.sequence) => TxnState::Committed,
            Some(log) if log.ended_s.is_some() && !self.outliving.contains(&txn) => {
                TxnState::Refused
            }
            Some(_) => TxnState::Undecided,
        }
    }

    /// What a transaction was told when it was decided, if that was recent.
    pub fn answer(&self, txn: TxnId) -> Option<Result<Committed>> {
        self.log(txn)?.answers.get(txn.sequence)
    }

    /// Records the outcome of a transaction that is undecided.
    pub fn decide(&mut self, txn: TxnId, answer: Result<Committed>) {
        let Some(log) = self.logs.get_mut(&(txn.node, txn.incarnation)) else { return };
        self.outliving.remove(&txn);
        let run = txn.sequence..=txn.sequence;
        log.decided.insert(run.clone());
        if answer.is_ok() {
            log.closed.insert(run);
        } else {
            log.refused.insert(txn.sequence);
        }
        self.answers_memory_bytes -= log.answers.memory_bytes();
        log.answers.push(txn.sequence, answer);
        self.answers_memory_bytes += log.answers.memory_bytes();
        self.answers_given += 1;
        (log.answers.last_used, log.answer_bytes) = (self.answers_given, log.answers.weight());
    }

    /// For a directory that has just been decoded.
    pub fn count_answers(&mut self) {
        self.answers_memory_bytes = self.logs.values().map(|it| it.answers.memory_bytes()).sum();
    }

    /// Keeps the answers of the whole pool within their part of the directory's room. Half of that part
    /// is shared equally, for nodes that were cut off as they committed. The rest goes to the latest
    /// committers, since only they can still be sending repeats.
    pub fn trim_answers(&mut self, room_bytes: u64) {
        let most_bytes = (room_bytes / ANSWERS_ROOM_DIVISOR).max(LEAST_ANSWERS_ROOM_BYTES) as usize;
        if self.answers_memory_bytes <= most_bytes {
            return;
        }
        let has_answers = |log: &&mut OutcomeLog| log.answers.memory_bytes() > 0;
        let mut logs = Vec::from_iter(self.logs.values_mut().filter(has_answers));
        logs.sort_by_key(|it| (it.answers.last_used, Reverse(it.answers.memory_bytes())));
        let assured_bytes = most_bytes / 2 / logs.len();
        // It frees more than it must, so that it seldom has to look at every log.
        let wanted_bytes = most_bytes / 16 * 15;
        for log in logs {
            while self.answers_memory_bytes > wanted_bytes
                && log.answers.memory_bytes() > assured_bytes
            {
                self.answers_memory_bytes -= log.answers.drop_oldest();
            }
            log.answer_bytes = log.answers.weight();
        }
    }

    /// The parts that a batch had staged share its refusal.
    pub fn refuse_parts(&mut self, parts: &BTreeMap<(NodeId, Incarnation), RoaringTreemap>) {
        for (key, sequences) in parts {
            self.logs.get_mut(key).into_iter().for_each(|log| log.refused |= sequences);
        }
    }

    /// Notes that a decided transaction needs none of the shards that it did not publish.
    pub fn close(&mut self, txn: TxnId) {
        if let Some(log) = self.logs.get_mut(&(txn.node, txn.incarnation)) {
            log.closed.insert(txn.sequence..=txn.sequence);
        }
    }

    pub fn is_closed(&self, txn: TxnId) -> bool {
        self.log(txn).is_some_and(|log| log.closed.contains(&txn.sequence))
    }

    /// For a rebuild, which has applied entries beyond `certain` that may never have been committed.
    /// Of the incarnations that still ran there, it keeps only what was decided there. The lost voters
    /// may have decided any other transaction either way.
    pub fn forget_uncertain(&mut self, certain: &Self) {
        for (key, log) in &mut self.logs {
            match certain.logs.get(key) {
                Some(before) if before.ended_s.is_some() => {
                    let open =
                        certain.outliving.iter().filter(|it| (it.node, it.incarnation) == *key);
                    log.forgotten.extend(open.map(|it| it.sequence..=it.sequence));
                }
                Some(before) => log.forgotten.extend(before.decided.gaps(&(0..=u64::MAX))),
                None => log.forgotten.insert(0..=u64::MAX),
            }
        }
    }

    /// Takes one transaction back from [`Self::forget_uncertain`].
    pub fn remember(&mut self, txn: TxnId) {
        if let Some(log) = self.logs.get_mut(&(txn.node, txn.incarnation)) {
            log.forgotten.remove(txn.sequence..=txn.sequence);
        }
    }

    pub fn tick(&mut self, elapsed_s: u32) {
        self.clock_s = self.clock_s.saturating_add(elapsed_s.into());
        let now_s = self.clock_s;
        self.logs.retain(|_, log| match log.ended_s {
            Some(ended_s) => {
                if now_s - ended_s > ANSWERS_AFTER_END_S {
                    self.answers_memory_bytes -= log.answers.memory_bytes();
                    (log.answers, log.answer_bytes) = (Answers::default(), 0);
                }
                now_s - ended_s <= REMEMBER_S
            }
            None => {
                if now_s - log.marked_s > REMEMBER_S {
                    log.forgotten = std::mem::replace(&mut log.marked, log.decided.clone());
                    log.forgotten.iter().for_each(|run| _ = log.refused.remove_range(run.clone()));
                    log.marked_s = now_s;
                }
                true
            }
        });
    }
}
