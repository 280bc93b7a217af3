//! Tells the directory when all who hold versions here are the ranks of one attempt of a job. If the node is
//! then lost and the job restarts or ends, nothing need be kept for them.
//!
//! That is logged, since the leader may be lost too. Any other program takes it back before it begins.

use std::collections::BTreeMap;
use std::sync::{Arc, Once};
use std::time::Duration;

use parking_lot::Mutex;
use saltpan_proto::directory::Command;
use saltpan_proto::job::JobAttempt;
use saltpan_proto::{Incarnation, Result};
use tokio::time::sleep;

use super::begin::retry;
use crate::membership::Pinned;
use crate::node::Node;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// So a program beside a job waits for a log entry at most this often.
const QUIET_FOR: Duration = Duration::from_secs(3);

pub(crate) struct Attempts {
    state: Mutex<State>,
    /// Held while the word is taken back, so that the ranks of a new attempt do that once.
    withdrawal: tokio::sync::Mutex<()>,
    watch: Once,
}

impl Default for Attempts {
    fn default() -> Self {
        Self { state: Mutex::default(), withdrawal: Default::default(), watch: Once::new() }
    }
}

#[derive(Default)]
struct State {
    /// By process: its attempt, and how many connections have said so.
    members: BTreeMap<u32, (JobAttempt, usize)>,
    /// What the directory may have been told, and in which incarnation.
    told: Option<(JobAttempt, Incarnation)>,
    is_withdrawing: bool,
    sequence: u64,
    quiet_until: Duration,
}

impl State {
    fn attempt_of(&self, pid: u32) -> Option<JobAttempt> {
        self.members.get(&pid).map(|it| it.0)
    }

    /// Notes a begin. If that makes untrue what the directory was told, gives the incarnation which told it.
    fn handle_begin(&mut self, now: Duration, pid: u32) -> Option<Incarnation> {
        let own = self.attempt_of(pid);
        let untrue = self.told.filter(|it| Some(it.0) != own).map(|it| it.1);
        if own.is_none() || untrue.is_some() {
            self.quiet_until = now + QUIET_FOR;
        }
        self.is_withdrawing |= untrue.is_some();
        untrue
    }
}

/// Counts a process as part of an attempt, until it is dropped.
pub struct AttemptMember {
    node: Arc<Node>,
    pid: u32,
}

impl Drop for AttemptMember {
    fn drop(&mut self) {
        let members = &mut self.node.attempts.state.lock().members;
        members.entry(self.pid).and_modify(|it| it.1 -= 1);
        members.extract_if(self.pid..=self.pid, |_, it| it.1 == 0).for_each(drop);
    }
}

/// A process can harm only itself by naming another's attempt. Those outside the node's pid namespace all
/// have the pid 0, so they cannot be told apart.
pub(crate) fn join(node: &Arc<Node>, pid: u32, attempt: JobAttempt) -> Option<AttemptMember> {
    (pid != 0).then(|| {
        node.attempts.watch.call_once(|| node.host.spawn(tell_for_ever(node.clone())));
        node.attempts.state.lock().members.entry(pid).or_insert((attempt, 0)).1 += 1;
        AttemptMember { node: node.clone(), pid }
    })
}

/// Must come before a process begins anything. The result is kept until that has its own pins.
pub(crate) async fn admit(node: &Node, pid: u32) -> Result<Pinned> {
    let (holder, attempts) = (node.pins.pin([], pid), &node.attempts);
    let untrue = || attempts.state.lock().handle_begin(node.host.now(), pid);
    if untrue().is_some() {
        let withdraw = async {
            let _turn = attempts.withdrawal.lock().await;
            let Some(incarnation) = untrue() else { return Ok(()) };
            let (id, sequence) = (node.config.node, attempts.state.lock().sequence + 1);
            let command = Command::Readers { node: id, incarnation, sequence, attempt: None };
            retry(|| node.submit(command.clone())).await?;
            let mut state = attempts.state.lock();
            (state.told, state.is_withdrawing, state.sequence) = (None, false, sequence);
            Ok::<_, saltpan_proto::Error>(())
        };
        Box::pin(withdraw).await?;
    }
    Ok(holder)
}

async fn tell_for_ever(node: Arc<Node>) {
    loop {
        sleep(LOOK_EVERY).await;
        if let Some(command) = news(&node) {
            // If it is lost, a lapse only keeps more.
            let _ = node.submit(command).await;
        }
    }
}

/// A begin becomes a holder before it looks at the state, so either it is seen here, or it sees this.
fn news(node: &Node) -> Option<Command> {
    let (incarnation, mut state) = (node.lease.incarnation()?, node.attempts.state.lock());
    if state.is_withdrawing
        || state.told.is_some_and(|it| it.1 == incarnation)
        || node.host.now() < state.quiet_until
    {
        return None;
    }
    let holders = node.pins.holders();
    let attempt = state.attempt_of(*holders.first()?)?;
    holders.iter().all(|&pid| state.attempt_of(pid) == Some(attempt)).then(|| {
        (state.told, state.sequence) = (Some((attempt, incarnation)), state.sequence + 1);
        let (sequence, attempt) = (state.sequence, Some(attempt));
        Command::Readers { node: node.config.node, incarnation, sequence, attempt }
    })
}
