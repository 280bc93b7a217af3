//! What a job's own processes may not do outside its steps, between two saves.
//!
//! Outsiders see the last save. For the job itself that would make the result depend on where the saves
//! fall. So it is refused every call that would miss what unsaved steps have done, wait for their locks, or
//! change what their save rests on. The matches here have no default, so that each new call must be classed.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::sync::Arc;

use saltpan_engine::{BeginRequest, Engine, UnsavedSteps, depends_on_length};
use saltpan_proto::local::Call;
use saltpan_proto::team::{Leave, Missed, Standing, unsaved_length};
use saltpan_proto::{
    ArrayId, ArrayListing, Axis, CatalogChange, Declared, Edit, Error, ErrorKind, Expected, Index,
    Intent, Opened, PASSING_PREFIX, Reason, Result, Revision, TxnId, Version,
};

use super::{Caller, Teams};

/// The owner's permissions to write an array, and to pass through a group.
const MAY_WRITE: u16 = 0o200;
const MAY_ENTER: u16 = 0o100;

/// The unsaved steps that one call must not miss. Nearly always there are none.
#[derive(Default)]
pub(crate) struct OwnSteps {
    steps: Vec<Arc<UnsavedSteps>>,
    leave: Leave,
}

impl OwnSteps {
    /// Those that a call could meet.
    pub fn of_call(teams: &Teams, caller: (u32, &Caller), call: &Call) -> Self {
        use Call::*;
        match *call {
            Begin { standing, batch, .. } => Self::find(teams, caller, standing, batch),
            Catalog { standing, .. } => Self::find(teams, caller, standing, None),
            CommitRevised { .. } | WaitForChange { .. } | Written { .. } => {
                Self::find(teams, caller, Standing::default(), None)
            }
            // These work within a transaction whose begin was checked, or that has no array.
            BeginBatch { .. } | BeginSpill { .. } | Inherit { .. } | Reclaim { .. } | AdoptBatch { .. }
            | Pin { .. } | PinCached { .. } | PinPassing { .. } | Load { .. } | LoadRanges { .. }
            | Read { .. } | Gather { .. } | Locate { .. } | ExternalMask { .. } | Stage { .. }
            | Store { .. } | Scatter { .. } | StoreExternal { .. } | Clear { .. } | Salvage { .. }
            | Foresee { .. } | Archive { .. } | Commit { .. } | Abort { .. } | GiveUp { .. }
            // A nameless snapshot asks what it has `Missed`, and refuses to read or compare that.
            | HoldVersions { .. } | PinArrays { .. } | Shared { .. }
            // These describe the last save. A length that the program is given is checked by `Lengthened`.
            | Array { .. } | Arrays(_) | Group { .. } | Histories { .. } | Receipts(_) | DayOld
            // These do not depend on any array's bytes or length.
            | Hello { .. } | Ticket | Outcome { .. } | Snapshots { .. } | Schedules { .. }
            | Accesses { .. } | Purged { .. } | Givers | HeldForms { .. } | Doubts { .. } | FindDependent { .. }
            | Team(_) | TeamTable(_) | Jobs { .. } | Account | ClaimHeap(_) | ReserveCopies { .. }
            | CheckDiallable | CheckService | AwaitService | Status | Locks { .. } | Drain { .. }
            | Undrain { .. } | Hold { .. } | AcceptRebuild { .. } | Resume(_) | MoveNode { .. }
            | Finalize { .. } | OtherKeepers { .. } => Self::default(),
        }
    }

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

    /// Whether this batch is their save.
    pub fn are_saved_by(&self, batch: TxnId) -> bool {
        self.steps.iter().any(|it| it.batch() == batch)
    }

    /// Fails if a begin would meet the steps' footprint. Their own parts may.
    pub async fn check_begin(&self, request: &BeginRequest) -> Result<()> {
        for steps in self.steps.iter().filter(|_| !request.batch.is_some_and(TxnId::is_unsaved)) {
            let checked = steps.check_outside(request.clone()).await;
            checked.map_err(|error| self.explain(request, error))?;
        }
        Ok(())
    }

    /// Fails if a range that has been `opened` would be another one with the rows that the steps have appended.
    pub fn check_lengths(&self, request: &BeginRequest, opened: &[Opened]) -> Result<()> {
        let (lengthened, appended) = (self.lengthened(request.at), self.appended(request.at));
        for (Declared { array, intent }, opened) in request.ranges.iter().zip(opened) {
            // Leave to see the old length is no leave to write by it.
            let refused = if intent.writes() { &appended } else { &lengthened };
            if refused.contains(array) && depends_on_length(intent, opened) {
                return Err(unsaved_length(&opened.array.spec.name));
            }
        }
        Ok(())
    }

    /// A row that a begin has found to be out of bounds may be one that the steps have appended.
    pub fn explain(&self, request: &BeginRequest, error: Error) -> Error {
        let appended = self.appended(request.at);
        let names_a_row = |Declared { array, intent }: &Declared| match intent {
            Intent::Read(Index(axes))
            | Intent::Write(Index(axes))
            | Intent::Update(Index(axes)) => {
                appended.contains(array) && matches!(axes.first(), Some(Axis::At(_)))
            }
            Intent::Append(_) => false,
        };
        if error.kind != ErrorKind::BadIndex || !request.ranges.iter().any(names_a_row) {
            return error;
        }
        Reason::NotRepeatable.error(format!(
            "steps that are not saved yet have appended rows, which cannot be used before the save: {}",
            error.message
        ))
    }

    /// Fails if a wait for a change to a range would miss what the steps have done.
    pub async fn check_wait(&self, read: &BeginRequest) -> Result<()> {
        let appended = self.appended(None);
        if read.ranges.iter().any(|it| appended.contains(&it.array)) {
            return Err(unsaved("this array"));
        }
        self.check_begin(read).await
    }

    /// The arrays whose lengths, the newest or those `at` a version, the caller must not be given.
    pub fn lengthened(&self, at: Option<Version>) -> BTreeSet<ArrayId> {
        if self.leave == Leave::Nothing { self.appended(at) } else { BTreeSet::new() }
    }

    /// What the pool's newest version lacks, for each job.
    pub fn missed(&self) -> Vec<Missed> {
        let of = |it: &Arc<UnsavedSteps>| Missed {
            save: it.batch(),
            written: it.written(None),
            appended: it.lengthened(None),
        };
        self.steps.iter().map(of).collect()
    }

    fn appended(&self, at: Option<Version>) -> BTreeSet<ArrayId> {
        self.steps.iter().flat_map(|it| it.lengthened(at)).collect()
    }

    /// Those that the steps have written or appended to.
    pub fn changed(&self, at: Option<Version>) -> BTreeSet<ArrayId> {
        &self.appended(at) | &self.steps.iter().flat_map(|it| it.written(at)).collect()
    }

    fn held(&self) -> BTreeSet<ArrayId> {
        self.steps.iter().flat_map(|it| it.held()).collect()
    }

    /// Fails if a change to the catalog would keep, publish or cut an array as it was at the last save, or
    /// keep the save from committing. Leave to see old lengths is no leave for any of that.
    pub async fn check_change(&self, engine: &Engine, change: &CatalogChange) -> Result<()> {
        use CatalogChange::*;
        match change {
            _ if self.is_empty() => Ok(()),
            Reflink { source, version, .. } if self.changed(Some(*version)).contains(source) => {
                Err(unsaved("the array that is copied"))
            }
            Reflink { name, .. } => check_none_under(engine, name, &self.held()).await,
            // One that only pins a version is read through begins, which are checked.
            CreateSnapshot { name, .. } if name.starts_with(PASSING_PREFIX) => Ok(()),
            CreateSnapshot { prefix, .. } => {
                check_none_under(engine, prefix, &self.changed(None)).await
            }
            Truncate { lengths } => self.check_truncations(engine, lengths).await,
            Revise { revision, lengths } => {
                self.check_truncations(engine, lengths).await?;
                self.check_revision(engine, revision).await
            }
            Create { .. } | Delete { .. } | Rename { .. } | SetAttrs { .. } | SetAccess { .. } => {
                Box::pin(self.check_change(engine, &change.clone().spelled_out())).await
            }
            // These concern earlier versions, or no array.
            DeleteSnapshot { .. }
            | Purge { .. }
            | Settle { .. }
            | AcceptRecovery { .. }
            | Schedule { .. }
            | SetQuota { .. }
            | SetGroupQuota { .. } => Ok(()),
        }
    }

    async fn check_truncations(&self, engine: &Engine, lengths: &[(String, u64)]) -> Result<()> {
        for (name, _) in lengths {
            check_none_under(engine, name, &self.held()).await?;
        }
        Ok(())
    }

    /// Likewise for a revision, which may also come with a commit.
    pub async fn check_revision(&self, engine: &Engine, revision: &Revision) -> Result<()> {
        let Revision {
            expected,
            unchanged,
            edits,
            moved_bytes,
            absent: _,
            umask: _,
            has_no_open_part: _,
        } = revision;
        let (changed, held) = (self.changed(None), self.held());
        let appended = self.appended(None);
        let misses_steps = |it: &Expected| {
            (it.bytes.or(it.overwrite).is_some() && changed.contains(&it.id))
                || (it.length.is_some() && appended.contains(&it.id))
        };
        if expected.iter().any(misses_steps)
            || moved_bytes.iter().any(|it| held.contains(&it.source) || held.contains(&it.target))
        {
            return Err(unsaved("an array that this change relies on"));
        }
        for (name, _) in unchanged {
            check_none_under(engine, name, &changed).await?;
        }
        // A later edit may go by a new name, but only after an earlier one has moved what had the old.
        for name in edits.iter().flat_map(disturbed_names) {
            check_none_under(engine, name, &held).await?;
        }
        for edit in edits {
            if let Edit::SetAccess { name, mode: Some(mode), .. } = edit {
                let is_closed =
                    |it: &str| mode & if it == name { MAY_WRITE } else { MAY_ENTER } == 0;
                check_none_among(engine, name, &held, is_closed).await?;
            }
        }
        Ok(())
    }
}

/// The names whose arrays an edit deletes, gives away, or shows under another name.
fn disturbed_names(edit: &Edit) -> Vec<&String> {
    use Edit::*;
    match edit {
        Delete { name, .. } | SetAccess { name, owner: Some(_), .. } => vec![name],
        Rename { names, .. } => names.iter().flat_map(|(from, to)| [from, to]).collect(),
        CreateArray { .. }
        | CreateGroup { .. }
        | MoveLast { .. }
        | SetAttrs { .. }
        | SetLayout { .. }
        | SetDims { .. }
        | SetStorage { .. }
        | SetAccess { .. }
        | ExpectLocked { .. } => Vec::new(),
    }
}

/// Fails if one of the `arrays` has this name, or lies under it.
async fn check_none_under(engine: &Engine, name: &str, arrays: &BTreeSet<ArrayId>) -> Result<()> {
    check_none_among(engine, name, arrays, |_| true).await
}

/// Likewise, but only if its own name `matters`.
async fn check_none_among(
    engine: &Engine,
    name: &str,
    arrays: &BTreeSet<ArrayId>,
    matters: impl Fn(&str) -> bool,
) -> Result<()> {
    let mut listing = ArrayListing { prefix: name.into(), ..ArrayListing::default() };
    while !arrays.is_empty() {
        let page = engine.arrays(listing.clone()).await?;
        if let Some(array) =
            page.items.iter().find(|it| arrays.contains(&it.id) && matters(&it.spec.name))
        {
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
        "steps that are not saved yet have changed {array}, and this call would miss that, or keep \
         them from being saved; make it in the step after a save, or once the loop has ended"
    ))
}
