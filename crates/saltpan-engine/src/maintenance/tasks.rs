//! Running the tasks that the leader hands out, a few at a time so that jobs keep their share.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use saltpan_proto::directory::Task;
use saltpan_proto::{Error, ErrorKind, Result};
use tokio::sync::Semaphore;
use tokio::time::sleep;
use tracing::debug;

use super::compact;
use super::repair::{self, Goal};
use crate::node::Node;
use crate::shards::Protection;

const AT_ONCE: u32 = 2;
/// With more, the wire stays busy while some tasks publish their results. See journal/repair-rates.md.
const AT_FULL_SPEED: u32 = 2 * AT_ONCE;
/// Moving a small extent is all waiting, so while those come, many are asked for.
const SMALL_AT_ONCE: u32 = 32;
const SMALL_BYTES: u64 = 64 << 10;
/// A repair whose holder may yet get room is tried again this often, and this far apart.
const RETRIES: u32 = 6;
const RETRY_AFTER: Duration = Duration::from_millis(1500);

/// The tasks of one incarnation.
pub(crate) struct TaskRunner {
    node: Arc<Node>,
    state: Arc<Mutex<State>>,
    large_turns: Arc<Semaphore>,
}

#[derive(Default)]
struct State {
    running: u32,
    last_were_small: bool,
    /// Until the leader has heard of them. No more are handed out meanwhile.
    done: Vec<u64>,
}

fn is_small(task: &Task) -> bool {
    let (Task::Reprotect { extents, .. } | Task::Recut { extents, .. }) = task else {
        return false;
    };
    extents.iter().all(|it| it.len <= SMALL_BYTES)
}

fn large_at_once(node: &Node) -> u32 {
    if node.lease.is_full_speed.load(Ordering::Relaxed) { AT_FULL_SPEED } else { AT_ONCE }
}

impl TaskRunner {
    pub fn new(node: Arc<Node>) -> Self {
        Self {
            node,
            state: Arc::default(),
            large_turns: Arc::new(Semaphore::new(AT_FULL_SPEED as usize)),
        }
    }

    /// How many more the leader may hand out.
    pub fn wanted(&self) -> u32 {
        if self.node.lease.incarnation().is_none() {
            return 0;
        }
        let state = self.state.lock();
        let at_once = if state.last_were_small { SMALL_AT_ONCE } else { large_at_once(&self.node) };
        at_once.saturating_sub(state.running)
    }

    pub fn done(&self) -> Vec<u64> {
        self.state.lock().done.clone()
    }

    /// Forgets what [`TaskRunner::done`] gave, now that the leader has heard it.
    pub fn forget(&self, reported: &[u64]) {
        self.state.lock().done.drain(..reported.len());
    }

    pub fn start(&self, tasks: Vec<(u64, Task)>) {
        if !tasks.is_empty() {
            self.state.lock().last_were_small = tasks.iter().all(|(_, task)| is_small(task));
        }
        for (number, task) in tasks {
            let turns = (!is_small(&task)).then(|| self.large_turns.clone());
            self.state.lock().running += 1;
            let (node, state) = (self.node.clone(), self.state.clone());
            self.node.host.spawn(async move {
                let _turn = match &turns {
                    Some(turns) => {
                        turns.acquire_many(AT_FULL_SPEED / large_at_once(&node)).await.ok()
                    }
                    None => None,
                };
                if let Err(error) = run_patiently(&node, task, &state).await {
                    debug!(%error, "a task failed; the leader will hand it out again");
                    node.count("tasks_failed", 1);
                }
                let mut state = state.lock();
                state.running -= 1;
                state.done.push(number);
                node.lease.news.notify_one();
            });
        }
    }
}

/// Only this node knows how long it has waited for a full holder. So a repair that keeps no other task
/// waiting stays here meanwhile, or the wait could start again on each node in turn. Each narrower cut may
/// meet another full holder, so the last attempt waits for none.
async fn run_patiently(node: &Arc<Node>, task: Task, state: &Mutex<State>) -> Result<()> {
    if matches!(task, Task::Reprotect { prefer: None, .. }) {
        let may_wait = || state.lock().running == 1 && node.roster.expects_room(node.host.now());
        for _ in 0..RETRIES {
            match run(node, task.clone(), true).await {
                Err(Error { kind: ErrorKind::NoSpace, reason: None, .. }) if may_wait() => {
                    sleep(RETRY_AFTER).await
                }
                result => return result,
            }
        }
        return run(node, task, false).await;
    }
    run(node, task, true).await
}

async fn run(node: &Arc<Node>, task: Task, waits_for_holders: bool) -> Result<()> {
    match task {
        Task::Reprotect { extents, scratch, vacate, excused, prefer: Some(taker) } => {
            // A shard that went elsewhere, or was cut narrower, would only have to move again.
            let members = node.roster.membership();
            let shun = members.members.keys().copied().filter(|&id| id != taker).collect();
            let (protection, vacate) = (Protection::of(scratch), Vec::from_iter(vacate));
            let layout = extents.first().map(|extent| extent.layout);
            let goal = Goal {
                protection,
                layout,
                vacate,
                excused,
                shun,
                prefer: Some(taker),
                waits_for_holders,
            };
            repair::reprotect(node, extents, goal).await
        }
        Task::Reprotect { extents, scratch, vacate, excused, prefer } => {
            let (protection, vacate) = (Protection::of(scratch), Vec::from_iter(vacate));
            let (layout, shun) = (None, vacate.clone());
            let goal =
                Goal { protection, layout, vacate, excused, shun, prefer, waits_for_holders };
            repair::reprotect(node, extents, goal).await
        }
        Task::Recut { extents, layout, vacate, shun } => {
            let (protection, layout, excused) = (Protection::Saved, Some(layout), Vec::new());
            let goal =
                Goal { protection, layout, vacate, excused, shun, prefer: None, waits_for_holders };
            repair::reprotect(node, extents, goal).await
        }
        Task::Compact { array, scratch, bytes, rewrite } => {
            compact::compact(node, array, scratch, bytes, rewrite).await
        }
    }
}
