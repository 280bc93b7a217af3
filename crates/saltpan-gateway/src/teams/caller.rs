//! Which jobs a process is of, and what it may therefore not read between their saves.
//!
//! Outsiders see the last save. For a job's own processes that would make the result depend on where the
//! saves fall, so they are refused whatever unsaved steps have changed. Every such refusal is made here.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use saltpan_engine::{BeginRequest, UnsavedSteps};
use saltpan_proto::directory::SeenLength;
use saltpan_proto::lineage::{MOST_GENERATIONS, lineage};
use saltpan_proto::team::{Leave, Standing, unsaved_length};
use saltpan_proto::{ArrayId, Declared, Intent, Opened, Result, TxnId, Version};

use super::Teams;

/// Names a process. `hidepid` keeps its ancestors from the node, and a pid namespace from the process
/// itself, so both are asked.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Kin {
    Pid(u32),
    Told(u64),
}

/// The process at the other end of a connection.
pub(crate) struct Caller {
    pub pid: u32,
    /// A false one only changes what its own user is refused.
    told_lineage: OnceLock<Box<[u64]>>,
}

impl Caller {
    pub fn new(pid: u32) -> Self {
        Self { pid, told_lineage: OnceLock::new() }
    }

    pub fn hear_lineage(&self, told: &[u64]) {
        self.told_lineage.get_or_init(|| told[..told.len().min(MOST_GENERATIONS)].into());
    }

    fn told(&self) -> impl Iterator<Item = Kin> {
        self.told_lineage.get().into_iter().flatten().map(|&it| Kin::Told(it))
    }

    pub(super) fn own_names(&self) -> impl Iterator<Item = Kin> {
        self.told().take(1).chain([Kin::Pid(self.pid)])
    }

    fn lineage(&self) -> Vec<Kin> {
        let seen = lineage(&self.pid.to_string(), |path| std::fs::read(path).ok());
        seen.iter().map(|it| Kin::Pid(it.pid)).chain(self.told()).collect()
    }
}

/// The unsaved steps that one call must not miss. Nearly always there are none.
pub(crate) struct OwnSteps {
    steps: Vec<Arc<UnsavedSteps>>,
    leave: Leave,
}

impl OwnSteps {
    /// Those of the jobs whose step the call names, and of those whose rank is the caller or an ancestor.
    pub fn find(
        teams: &Teams,
        (uid, caller): (u32, &Caller),
        Standing { step, is_rank, leave }: Standing,
        batch: Option<TxnId>,
    ) -> Self {
        let lineage = LazyCell::new(|| caller.lineage());
        let held = if leave == Leave::All { Vec::new() } else { teams.of_user(uid) };
        let own = held.iter().filter_map(|held| {
            let steps = held.0.unsaved.open()?;
            let is_named = step.into_iter().chain(batch).any(|id| steps.has_open(id));
            (is_named || !is_rank && held.0.unsaved.has_rank_among(&lineage)).then_some(steps)
        });
        Self { steps: own.collect(), leave }
    }

    pub fn is_empty(&self) -> bool {
        self.steps.is_empty()
    }

    /// Fails if a begin would miss bytes that the steps have written. Their own parts see those.
    pub async fn check_bytes(&self, request: &BeginRequest) -> Result<()> {
        for steps in self.steps.iter().filter(|_| !request.batch.is_some_and(TxnId::is_unsaved)) {
            steps.check_saved(request.clone()).await?;
        }
        Ok(())
    }

    /// The arrays whose lengths, the newest or those `at` a version, the caller must not be given.
    pub fn lengthened(&self, at: Option<Version>) -> BTreeSet<ArrayId> {
        let steps = self.steps.iter().filter(|_| self.leave == Leave::Nothing);
        steps.flat_map(|it| it.lengthened(at)).collect()
    }

    /// Fails if a range that has been `opened` would be another one with the rows that the steps have appended.
    pub fn check_lengths(&self, request: &BeginRequest, opened: &[Opened]) -> Result<()> {
        let lengthened = self.lengthened(request.at);
        for (Declared { array, intent }, opened) in request.ranges.iter().zip(opened) {
            let spec = &opened.array.spec;
            if let Intent::Read(index) | Intent::Write(index) | Intent::Update(index) = intent
                && SeenLength::of(*array, &spec.shape, index).is_some()
                && lengthened.contains(array)
            {
                return Err(unsaved_length(&spec.name));
            }
        }
        Ok(())
    }
}
