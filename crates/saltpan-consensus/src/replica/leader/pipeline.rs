//! A command's way through the leader: queued for its caller's turn, proposed to Raft, and applied.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use raft::prelude::{Entry, Message, MessageType};
use saltpan_directory::{Directory, first_allowance, next_allowance};
use saltpan_proto::directory::{Command, Maintenance};
use saltpan_proto::{NodeId, schema};
use saltpan_runtime::Caller;

use super::proposals::{Charge, Proposals};
use crate::inbox::{Responder, decline};
use crate::position::Position;
use crate::replica::raft_node::RaftNode;
use crate::wire::{Record, Submission};

/// Raft takes or declines a batch whole, so one that is large is not made larger.
const MAX_BATCH_BYTES: usize = 1 << 20;
/// An entry with a larger allowance, or one of the leader's own, may take long to apply.
const MAX_QUICK_STEPS: u64 = 16 << 10;

#[derive(Default)]
pub(in crate::replica) struct Pipeline {
    /// Encoded commands that wait for their callers' turns.
    queued: Proposals<(Entry, Waiter)>,
    /// The users for whose waiters or batches an entry has been queued and not yet applied.
    reviewing: BTreeSet<u32>,
    /// The leader's own records, which go ahead of all callers at the end of this turn.
    staged: Vec<(Entry, Waiter)>,
    /// By the index of their entry.
    proposed: VecDeque<(u64, Waiter)>,
    /// The date that the log has been told, which it is at most once a second.
    logged_unix_s: u64,
    /// The last forced recovery that it has proposed.
    recovery: Option<u64>,
    /// The last entry that may take long to apply.
    pub last_slow: u64,
}

/// What the leader must do once an entry has been applied.
#[derive(Default)]
pub(super) struct Waiter {
    pub responder: Option<Responder>,
    /// For an admission, the newest commit that the node's log claims.
    pub claim: Position,
    /// Absent for what did not queue.
    charge: Option<Charge>,
    /// The user whose waiters or batches the entry works on.
    reviews: Option<u32>,
}

impl Pipeline {
    /// Queues a command for its caller's turn.
    pub(super) fn submit(&mut self, submission: Submission, responder: Responder) {
        self.queue(submission, Waiter { responder: Some(responder), ..Waiter::default() });
    }

    /// Likewise for what the leader does on a caller's behalf.
    pub(super) fn queue_maintenance(&mut self, caller: Caller, maintenance: Maintenance) {
        let reviews = match maintenance {
            Maintenance::ReviewWaiters { uid } | Maintenance::FinishBatches { uid } => Some(uid),
            _ => None,
        };
        let command = Command::Maintenance(maintenance);
        let allowance = first_allowance(&command);
        self.queue(
            Submission::new(caller, command, allowance),
            Waiter { reviews, ..Waiter::default() },
        );
    }

    /// Queues a command whose allowance has run out, with a larger one.
    pub(super) fn queue_again(&mut self, waiter: Waiter, record: &[u8]) {
        if let Some(Charge { caller, allowance }) = waiter.charge
            && let Ok(Record::Command(command, _)) = schema::decode(record)
        {
            self.queue(Submission::new(caller, command, next_allowance(allowance)), waiter);
        }
    }

    fn queue(&mut self, Submission { caller, record, allowance, .. }: Submission, waiter: Waiter) {
        self.reviewing.extend(waiter.reviews);
        let entry = Entry { data: record, ..Entry::default() };
        self.queued.push(Charge { caller, allowance }, (entry, waiter));
    }

    /// Goes on with the batches and the waiters for which the entries so far had no steps left.
    pub fn queue_reviews(&mut self, directory: &Directory) {
        // One for each user at a time. Batches come first, since others may be waiting for them.
        let reviews = directory.users_awaiting_review();
        let mut work: BTreeMap<_, _> =
            reviews.map(|uid| (uid, Maintenance::ReviewWaiters { uid })).collect();
        let batches = directory.users_with_unfinished_batches();
        work.extend(batches.map(|uid| (uid, Maintenance::FinishBatches { uid })));
        work.retain(|uid, _| !self.reviewing.contains(uid));
        for (uid, maintenance) in work {
            self.queue_maintenance(Caller::User(uid), maintenance);
        }
    }

    pub fn stage(&mut self, maintenance: Maintenance) {
        let command = Command::Maintenance(maintenance);
        let allowance = first_allowance(&command);
        self.staged.push((entry_of(&Record::Command(command, allowance)), Waiter::default()));
    }

    pub(super) fn stage_admission(&mut self, node: NodeId, claim: Position, responder: Responder) {
        let waiter = Waiter { responder: Some(responder), claim, ..Waiter::default() };
        self.staged.push((entry_of(&Record::Admit(node)), waiter));
    }

    /// Hands Raft what is staged, and the commands whose turn has come. A forced `recovery` goes first,
    /// so that it has the old log's date, and stops all that follows it.
    pub fn propose(
        &mut self,
        now: Duration,
        unix_s: u64,
        recovery: Option<u64>,
        raft: &mut RaftNode,
    ) {
        let (mut batch, mut batch_bytes) = (std::mem::take(&mut self.staged), 0);
        while batch_bytes < MAX_BATCH_BYTES
            && let Some((charge, (entry, waiter))) = self.queued.poll(now)
        {
            batch_bytes += entry.data.len();
            batch.push((entry, Waiter { charge: Some(charge), ..waiter }));
        }
        let recovery = recovery.filter(|_| recovery > self.recovery);
        if batch.is_empty() && recovery.is_none() {
            return;
        }
        if unix_s != self.logged_unix_s {
            let date = Record::Command(Command::Maintenance(Maintenance::SetDate { unix_s }), 0);
            batch.insert(0, (entry_of(&date), Waiter::default()));
        }
        if let Some(after_term) = recovery {
            let (last, log) = (raft.last(), &raft.raw.raft.raft_log);
            let is_old = |&index: &u64| log.term(index).unwrap_or(0) <= after_term;
            let after_index = (0..=last.index).rev().find(is_old).unwrap_or(0);
            let clock = last.clock(unix_s);
            let force =
                Command::Maintenance(Maintenance::ForceRecovery { after_term, after_index, clock });
            batch.insert(0, (entry_of(&Record::Command(force, 0)), Waiter::default()));
        }
        let (entries, waiters): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
        let waiters = (raft.last().index + 1..).zip(waiters);
        let proposal = Message {
            msg_type: MessageType::MsgPropose,
            from: raft.raw.raft.id,
            entries: entries.into(),
            ..Message::default()
        };
        if raft.raw.raft.step(proposal).is_ok() {
            self.logged_unix_s = unix_s;
            self.recovery = self.recovery.max(recovery);
            for (index, waiter) in waiters {
                if waiter.charge.is_none_or(|charge| charge.allowance > MAX_QUICK_STEPS) {
                    self.last_slow = index;
                }
                self.proposed.push_back((index, waiter));
            }
            return;
        }
        // Too much is uncommitted, or the lead is being handed over.
        for (_, waiter) in waiters {
            self.release(now, &waiter, Duration::ZERO);
            waiter.responder.into_iter().for_each(decline);
        }
    }

    /// The waiter of an entry that `took` this long to apply, if this leadership proposed it.
    pub(super) fn take_waiter(
        &mut self,
        now: Duration,
        index: u64,
        took: Duration,
    ) -> Option<Waiter> {
        self.proposed.front().filter(|(at, _)| *at == index)?;
        let (_, waiter) = self.proposed.pop_front()?;
        self.release(now, &waiter, took);
        Some(waiter)
    }

    pub(super) fn prune(&mut self, now: Duration) {
        self.queued.prune(now);
    }

    /// Gives back what an entry took of its caller's window.
    fn release(&mut self, now: Duration, waiter: &Waiter, took: Duration) {
        if let Some(charge) = waiter.charge {
            self.queued.handle_applied(now, charge, took);
        }
        if let Some(uid) = waiter.reviews {
            self.reviewing.remove(&uid);
        }
    }
}

fn entry_of(record: &Record) -> Entry {
    Entry { data: schema::encode(record), ..Entry::default() }
}
