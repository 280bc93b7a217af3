//! A team's unsaved steps on this node, as its rounds drive them.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use saltpan_engine::{Engine, UnsavedSteps};
use saltpan_proto::team::{Pass, RoundResult, StepNews, Verdict};
use saltpan_proto::{Error, Result, User};

const MOST_ANCESTORS: usize = 64;

#[derive(Default)]
pub(super) struct Unsaved {
    /// None while the open step is an ordinary batch, and if the node has restarted since the last save.
    steps: Mutex<Option<Arc<UnsavedSteps>>>,
    /// The processes of this node's ranks.
    ranks: Mutex<BTreeSet<u32>>,
}

/// A process's parent, that one's, and so on, as far as this node may see them.
pub(super) fn ancestors(pid: u32) -> Vec<u32> {
    let parent = |pid: &u32| {
        let stat = std::fs::read(format!("/proc/{pid}/stat")).ok()?;
        let stat = String::from_utf8_lossy(&stat);
        stat.rsplit_once(')')?.1.split_whitespace().nth(1)?.parse().ok().filter(|&it| it > 1)
    };
    std::iter::successors(parent(&pid), parent).take(MOST_ANCESTORS).collect()
}

impl Unsaved {
    pub fn note_rank(&self, pid: u32) {
        self.ranks.lock().insert(pid);
    }

    /// The open steps, if one of a process's ancestors is a rank. Those are listed only if need be.
    pub fn of_descendant(
        &self,
        ancestors: &LazyCell<Vec<u32>, impl FnOnce() -> Vec<u32>>,
    ) -> Option<Arc<UnsavedSteps>> {
        let steps = self.steps.lock().clone()?;
        ancestors.iter().any(|pid| self.ranks.lock().contains(pid)).then_some(steps)
    }

    /// Discards the last steps, which are saved by now, and opens those that a verdict begins.
    pub fn follow(&self, engine: &Engine, uid: u32, verdict: Verdict) {
        let open = |(batch, version)| Arc::new(engine.open_unsaved_steps(uid, batch, version));
        self.replace(verdict.batch.zip(verdict.unsaved_from).map(open));
    }

    pub fn close(&self) {
        self.replace(None);
    }

    fn replace(&self, next: Option<Arc<UnsavedSteps>>) {
        let last = std::mem::replace(&mut *self.steps.lock(), next);
        last.inspect(|it| it.close());
    }

    fn get(&self) -> Result<Arc<UnsavedSteps>> {
        let lost =
            || Error::refused("a node has restarted, and lost the steps since the job's last save");
        self.steps.lock().clone().ok_or_else(lost)
    }

    /// This node's part of the round that ends a step.
    pub fn end_step(&self, pass: Pass, is_stopping: bool) -> StepNews {
        match self.get().and_then(|steps| Ok((steps.end_step(pass.step)?, steps.is_crowded()))) {
            Ok((writes, is_crowded)) => StepNews {
                writes: Vec::from_iter(Some(writes).filter(|it| !it.is_empty())),
                wants_save: is_crowded || is_stopping,
                failure: None,
            },
            Err(error) => StepNews { failure: Some(error.into()), ..StepNews::default() },
        }
    }

    /// Takes in the result of that round. If this fails, the node takes no part, and fails the next round.
    pub fn begin_step(&self, pass: Pass, result: &RoundResult) {
        let begin = |steps: Arc<UnsavedSteps>| {
            steps.begin_step(result.news.writes.iter(), pass.next_saves(result))
        };
        if result.news.failure.is_some() || self.get().and_then(begin).is_err() {
            self.close();
        }
    }

    pub async fn save(&self, user: &User, pid: u32) -> Result<()> {
        self.get()?.save(user, pid).await
    }
}
