//! Sends commands to the leader: a user's first few at once and alone, and the rest in groups.
//!
//! So however many ranks a node has, each user has a bounded amount under way from it, and the others
//! wait here. Begins queue apart from ends, and wait for as long as the directory goes on answering.
//! Each command is still a log entry of its own, with its own version and its own answer.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use saltpan_proto::directory::Command;
use saltpan_runtime::{Caller, Gathering, Permit, Shares};
use tokio::sync::oneshot;

use super::Timeout;
use super::leader::{NoAnswer, call_leader};
use crate::shared::Shared;
use crate::wire::{Call, Reply, Submission};

const ALONE_AT_ONCE: u64 = 4;
const GROUP_BYTES: usize = 128 << 10;
const MAX_GROUP_COMMANDS: usize = 128;
/// A group is answered as a whole, so a larger command would keep the rest waiting.
const MAX_GROUPED_BYTES: usize = 16 << 10;
/// A group of ends is given up only once none of its callers waits any more.
const UNTIL_ABANDONED: Duration = Duration::from_secs(3600);

/// The commands that every rank of a job sends at the same moment.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Kind {
    Begin,
    End,
}

impl Kind {
    pub fn of(command: &Command) -> Option<Self> {
        match command {
            Command::Lock(_) => Some(Self::Begin),
            Command::Commit(_) | Command::LockAndCommit { .. } | Command::Stage(_) => {
                Some(Self::End)
            }
            _ => None,
        }
    }
}

type Queue = (Caller, Kind);

/// How a command gets to the leader.
pub(crate) enum Way {
    /// Its caller sends it, and keeps this meanwhile.
    Alone {
        _place: Option<Permit>,
    },
    Grouped(Queue),
}

pub(crate) struct Submitter {
    shared: Arc<Shared>,
    alone: Shares<Queue>,
    /// Each with how long the directory may be silent.
    waiting: Gathering<Queue, (Submission, Timeout), Result<Reply, NoAnswer>>,
}

impl Submitter {
    pub fn new(shared: Arc<Shared>) -> Arc<Self> {
        Arc::new(Self { shared, alone: Shares::new(ALONE_AT_ONCE), waiting: Gathering::default() })
    }

    pub fn choose_way(&self, kind: Option<Kind>, submission: &Submission) -> Way {
        let Some(kind) = kind.filter(|_| submission.record.len() <= MAX_GROUPED_BYTES) else {
            return Way::Alone { _place: None };
        };
        let queue = (submission.caller, kind);
        self.alone
            .try_take(queue, 1)
            .map_or(Way::Grouped(queue), |it| Way::Alone { _place: Some(it) })
    }

    /// Sends a command with the next group. The leader may decline it, and take others of the group.
    pub async fn send_in_group(
        self: &Arc<Self>,
        queue: Queue,
        submission: Submission,
        within: Timeout,
    ) -> Result<Reply, NoAnswer> {
        let (responder, reply) = oneshot::channel();
        if self.waiting.push(queue, ((submission, within), responder)) {
            self.shared.host.spawn(self.clone().send_groups(queue));
        }
        let reply = match queue.1 {
            Kind::Begin => reply.await.ok(),
            Kind::End => within.run(&self.shared, reply).await.and_then(Result::ok),
        };
        reply.unwrap_or_else(|| {
            Err(NoAnswer { maybe_logged: true, why: self.shared.why_unanswered() })
        })
    }

    async fn send_groups(self: Arc<Self>, queue: Queue) {
        let weigh =
            |(it, _): &(Submission, _)| it.record.len().max(GROUP_BYTES / MAX_GROUP_COMMANDS);
        while let Some(group) = self.waiting.next_group(queue, GROUP_BYTES, weigh) {
            let ((submissions, limits), mut responders): ((Vec<_>, Vec<_>), Vec<_>) =
                group.into_iter().unzip();
            let within = if queue.1 == Kind::Begin { limits[0] } else { UNTIL_ABANDONED.into() };
            self.shared.host.metrics().counter("command_groups").add(1);
            let request = self.shared.request(Call::SubmitAll(submissions));
            let reply = tokio::select! {
                biased;
                reply = call_leader(&self.shared, request, Duration::ZERO, within) => reply,
                _ = join_all(responders.iter_mut().map(oneshot::Sender::closed)) => continue,
            };
            match reply {
                Ok(Reply::All(replies)) => {
                    responders.into_iter().zip(replies).for_each(|(to, it)| drop(to.send(Ok(it))));
                }
                Ok(_) => {}
                // Those that came meanwhile have watched the same silence.
                Err(silence) => {
                    let later = self.waiting.take_all(queue).into_iter().map(|(_, to)| to);
                    let all = responders.into_iter().chain(later);
                    all.for_each(|to| drop(to.send(Err(silence.clone()))));
                }
            }
        }
    }
}
