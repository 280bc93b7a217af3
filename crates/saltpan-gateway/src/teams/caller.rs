//! Which jobs a process is of, and what it may therefore not read between their saves.
//!
//! Outsiders see the last save. For a job's own processes that would make the result depend on where the
//! saves fall, so they are refused whatever unsaved steps have changed. Every such refusal is made here.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use saltpan_engine::{BeginRequest, Engine, UnsavedSteps};
use saltpan_proto::directory::SeenLength;
use saltpan_proto::lineage::{MOST_GENERATIONS, lineage};
use saltpan_proto::team::{Leave, Standing, unsaved_length};
use saltpan_proto::{
    ArrayId, ArrayListing, CatalogChange, Declared, Error, Intent, Opened, PASSING_PREFIX, Reason,
    Result, TxnId, Version,
};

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
        if self.leave == Leave::Nothing { self.appended(at) } else { BTreeSet::new() }
    }

    fn appended(&self, at: Option<Version>) -> BTreeSet<ArrayId> {
        self.steps.iter().flat_map(|it| it.lengthened(at)).collect()
    }

    /// Fails if a change to the catalog would keep or cut an array as it was at the last save.
    pub async fn check_change(&self, engine: &Engine, change: &CatalogChange) -> Result<()> {
        // Leave to see old lengths is no leave to keep them: a copy would lack rows for good.
        let missed = |at| &self.written(at) | &self.appended(at);
        match change {
            CatalogChange::Reflink { source, version, .. }
                if missed(Some(*version)).contains(source) =>
            {
                Err(unsaved("the array that is copied"))
            }
            // One that only pins a version is read through begins, which are checked.
            CatalogChange::CreateSnapshot { name, prefix } if !name.starts_with(PASSING_PREFIX) => {
                check_none_under(engine, prefix, &missed(None)).await
            }
            CatalogChange::Truncate { lengths } | CatalogChange::Revise { lengths, .. } => {
                let changed = missed(None);
                for (name, _) in lengths {
                    check_none_under(engine, name, &changed).await?;
                }
                Ok(())
            }
            _ => Ok(()),
        }
    }

    fn written(&self, at: Option<Version>) -> BTreeSet<ArrayId> {
        self.steps.iter().flat_map(|it| it.written(at)).collect()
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

/// Fails if one of the `changed` arrays has this name, or lies under it.
async fn check_none_under(engine: &Engine, name: &str, changed: &BTreeSet<ArrayId>) -> Result<()> {
    let mut listing = ArrayListing { prefix: name.into(), ..ArrayListing::default() };
    while !changed.is_empty() {
        let page = engine.arrays(listing.clone()).await?;
        if let Some(array) = page.items.iter().find(|it| changed.contains(&it.id)) {
            return Err(unsaved(&format!("{:?}", array.spec.name)));
        } else if page.is_last {
            break;
        }
        listing.after = Some(page.last);
    }
    Ok(())
}

fn unsaved(array: &str) -> Error {
    Reason::NotRepeatable.error(format!(
        "steps that are not saved yet have changed {array}, and a copy, a snapshot or a truncation \
         would miss that; make it in the step after a save, or once the loop has ended"
    ))
}
