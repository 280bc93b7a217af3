//! A team's unsaved steps on this node, as its rounds drive them.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use saltpan_engine::{Engine, UnsavedSteps};
use saltpan_proto::team::{Pass, RoundResult, StepNews, Verdict};
use saltpan_proto::{Error, Result, TxnId, User};

use super::caller::{Caller, Kin};

#[derive(Default)]
pub(super) struct Unsaved {
    /// None while the open step is an ordinary batch, and if the node has lost the steps in a restart.
    steps: Mutex<Option<Arc<UnsavedSteps>>>,
    /// The processes of this node's ranks.
    ranks: Mutex<BTreeSet<Kin>>,
    /// Their user, whose groups decide which arrays a step's version keeps.
    user: OnceLock<User>,
}

impl Unsaved {
    pub fn note_rank(&self, rank: &Caller, user: &User) {
        self.user.get_or_init(|| user.clone());
        self.ranks.lock().extend(rank.own_names());
    }

    pub fn open(&self) -> Option<Arc<UnsavedSteps>> {
        self.steps.lock().clone()
    }

    pub fn has_rank_among(&self, processes: &[Kin]) -> bool {
        let ranks = self.ranks.lock();
        processes.iter().any(|it| ranks.contains(it))
    }

    /// Discards the last steps, which are saved by now, and opens those that a verdict begins.
    pub fn follow(&self, engine: &Engine, uid: u32, verdict: Verdict) {
        let open = |(batch, version)| Arc::new(engine.open_unsaved_steps(uid, batch, version));
        self.replace(verdict.batch.zip(verdict.unsaved_from).map(open));
    }

    /// Takes over the steps that a verdict began at the node's last process.
    pub fn resume(&self, engine: &Engine, uid: u32, batch: Option<TxnId>) {
        self.replace(batch.and_then(|it| engine.resume_unsaved_steps(uid, it)).map(Arc::new));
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
        self.open().ok_or_else(lost)
    }

    /// This node's part of the round that ends a step.
    pub fn end_step(&self, pass: Pass, is_stopping: bool) -> StepNews {
        match self.get().and_then(|steps| steps.end_step(pass.step)) {
            Ok(news) => StepNews { wants_save: news.wants_save || is_stopping, ..news },
            Err(error) => StepNews { failure: Some(error.into()), ..StepNews::default() },
        }
    }

    /// The last part of that round, on the node of rank 0.
    pub async fn fix_next_version(&self, result: &mut RoundResult) {
        let user =
            self.user.get().filter(|_| result.news.failure.is_none() && !Pass::finishes(result));
        let Some((steps, user)) = self.open().zip(user) else { return };
        match steps.fix_next_version(user).await {
            Ok(version) => result.news.version = version,
            Err(error) => result.news.failure = Some(error.into()),
        }
    }

    /// Takes in the result of that round. If this fails, the node takes no part, and fails the next round.
    pub fn begin_step(&self, pass: Pass, result: &RoundResult) {
        let begin =
            |steps: Arc<UnsavedSteps>| steps.begin_step(&result.news, pass.next_saves(result));
        if result.news.failure.is_some() || self.get().and_then(begin).is_err() {
            self.close();
        }
    }

    pub async fn save(&self, user: &User, pid: u32) -> Result<()> {
        self.get()?.save(user, pid).await
    }
}
