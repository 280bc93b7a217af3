//! The bound on the work of one log entry or one query.
//!
//! Work is counted in *steps*, never in time, so that every voter stops at the same point. A step is
//! about one visit to an entry of an index. Each log entry carries its allowance. One that runs out
//! changes nothing that can be seen, and the leader logs it again with more, up to the limit for its kind.

use std::cell::Cell;

use saltpan_proto::directory::{Command, Maintenance, Stage};
use saltpan_proto::{CatalogChange, Edit, Error, Result, Revision, Series, TOO_MANY_PIECES};

/// The most steps that one kind of work may take, and what to tell a caller who needs more.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Limit {
    steps: u64,
    refusal: &'static str,
}

pub(crate) const LOCKING: Limit = Limit {
    steps: 3 << 20,
    refusal: "these ranges cross too many others to be checked in good time; declare fewer and larger ranges, or use several transactions",
};
pub(crate) const PUBLISHING: Limit = Limit { steps: 16 << 20, refusal: TOO_MANY_PIECES };
pub(crate) const ANSWERING: Limit = Limit {
    steps: 2 << 20,
    refusal: "these ranges are too many to be opened in good time; declare fewer and larger ranges, or use several transactions",
};

/// Enough for a small transaction, and for passing its locks on.
const BASE_STEPS: u64 = 2048;
/// To check a declared range and index its claim.
pub(crate) const RANGE_STEPS: u64 = 48;
/// To check a piece and map it.
pub(crate) const PIECE_STEPS: u64 = 20;
/// To retire an entry of a map, or to free a retired one.
pub(crate) const RETIRE_STEPS: u64 = 20;
/// To check a tile and index it, or to cut one out of another, for each axis of the array.
pub(crate) const TILE_STEPS: u64 = 40;
/// To decode one tile of a mosaic, and to count its bytes or compare it with another.
pub(crate) const MEMBER_STEPS: u64 = 4;
/// To check a series and index it, besides its extents and holders.
pub(crate) const SERIES_STEPS: u64 = 64;
/// To look a name up, and to check or change what it stands for.
pub(crate) const NAME_STEPS: u64 = 64;
/// To go through one more group on the way to a name, and to note a change there.
pub(crate) const LEVEL_STEPS: u64 = 12;
/// To look at one array or group in a walk of the tree.
pub(crate) const VISIT_STEPS: u64 = 96;
/// To pass a name in a group, without looking at what it stands for.
pub(crate) const KEY_STEPS: u64 = 2;
/// To make an array or a group.
pub(crate) const CREATE_STEPS: u64 = 384;
/// To free one.
pub(crate) const FREE_STEPS: u64 = 128;
/// A log entry merges an overlay for about this long.
pub(crate) const MERGE_STEPS: u64 = 2 << 20;
/// A log entry lists or frees a part of a named snapshot for this long.
pub(crate) const SNAPSHOT_STEPS: u64 = 64 << 10;
/// Any log entry charges clones anew for this long, if their series have changed.
pub(crate) const SETTLING_STEPS: u64 = 32 << 10;
/// A rewrite takes clones along for this long.
pub(crate) const FOLLOWING_STEPS: u64 = 4 << 20;
/// A collection stops here, and the next one goes on.
pub(crate) const COLLECTION_STEPS: u64 = 256 << 10;

/// To go through this many extents of a series.
pub(crate) fn steps_to_scan(extents: u64) -> u64 {
    extents / 2
}

/// To check these series, index them, and refer to all their bytes.
pub(crate) fn steps_to_list(series: &[Series]) -> u64 {
    let steps =
        |it: &Series| SERIES_STEPS * it.sets().len() as u64 + steps_to_scan(it.count().into());
    series.iter().map(steps).sum()
}

/// To look a revision's names up, apart from what it makes and what it finds under them.
pub(crate) fn steps_to_revise(revision: &Revision) -> u64 {
    let steps = |name: &String| {
        let levels = name.bytes().filter(|&byte| byte == b'/').count() as u64;
        NAME_STEPS / 2 + levels * LEVEL_STEPS + name.len() as u64 / 4
    };
    revision.all_names().map(steps).sum::<u64>()
        + (revision.expected.len() + 16 * revision.moved_bytes.len()) as u64 * NAME_STEPS / 4
}

/// To copy and compare so much text.
pub(crate) fn steps_to_copy(text_bytes: usize) -> u64 {
    text_bytes as u64 / 64
}

fn steps_to_change(change: &CatalogChange) -> u64 {
    match change {
        CatalogChange::CreateSnapshot { .. }
        | CatalogChange::DeleteSnapshot { .. }
        | CatalogChange::Schedule { .. } => SNAPSHOT_STEPS,
        // These take no budget. They touch as many arrays as their user's quota allows.
        _ if change.touches_many_arrays() => LOCKING.steps,
        CatalogChange::Revise { revision, .. } => steps_foreseen(revision),
        // Enough for some hundreds of entries.
        CatalogChange::Reflink { .. } => SNAPSHOT_STEPS,
        CatalogChange::Create { spec, .. } => steps_to_copy(spec.text_bytes()),
        CatalogChange::SetAttrs { attrs, .. } => steps_to_copy(attrs.len()),
        _ => 0,
    }
}

/// What most revisions of its size take. Each attempt is an entry of its own, so one with large texts
/// would otherwise be in the voters' memory several times.
fn steps_foreseen(revision: &Revision) -> u64 {
    let steps = |edit: &Edit| match edit {
        Edit::CreateArray { spec, .. } => CREATE_STEPS + steps_to_copy(spec.text_bytes()),
        Edit::CreateGroup { attrs, layout, .. } => {
            CREATE_STEPS + steps_to_copy(attrs.len() + layout.len())
        }
        Edit::SetAttrs { attrs: text, .. }
        | Edit::SetLayout { layout: text, .. }
        | Edit::SetStorage { storage: text, .. } => steps_to_copy(text.len()),
        Edit::Delete { .. } => FREE_STEPS,
        Edit::Rename { names, replace: true, .. } => names.len() as u64 * FREE_STEPS,
        _ => 0,
    };
    2 * steps_to_revise(revision) + revision.edits.iter().map(steps).sum::<u64>()
}

/// The allowance with which a command is first logged: enough for most commands of its size.
pub fn first_allowance(command: &Command) -> u64 {
    let record = |pieces: usize, series: &[Series]| {
        pieces as u64 * (PIECE_STEPS + 2 * RETIRE_STEPS) + 2 * steps_to_list(series)
    };
    let steps = match command {
        Command::Lock(request) => request.ranges.len() as u64 * 3 * RANGE_STEPS,
        Command::Commit(commit)
        | Command::LockAndCommit { commit, .. }
        | Command::CommitRevised { commit, .. }
        | Command::Stage(Stage { commit, .. }) => {
            let pieces = commit.writes.iter().map(|write| write.pieces.len() + 1).sum();
            let tiles = commit.writes.iter().map(|write| write.tiles.len() as u64).sum::<u64>();
            // A run may lie over tiles, and each write looks for those.
            let searches = 64 * tiles + 16 * commit.writes.len() as u64;
            record(pieces, &commit.series) + searches * TILE_STEPS
        }
        Command::JointLock(joint) => {
            (joint.requesters.len() + 1) as u64 * (joint.ranges.len() as u64 + 8) * RANGE_STEPS
        }
        Command::JointCommit(joint) => {
            // Enough if its tiles make a few mosaics in each array, and otherwise the next one is.
            let tiles = joint.writes.iter().map(|write| write.tiles.len() + 128).sum::<usize>();
            record(0, &joint.series) + (tiles + 2 * joint.txns.len()) as u64 * 2 * TILE_STEPS
        }
        Command::Remap(remap) => record(remap.pieces.len() + 1024, &remap.series),
        Command::Catalog { change, .. } => steps_to_change(change),
        Command::CatalogIf { change, expected, .. } => {
            steps_to_change(change) + expected.len() as u64 * NAME_STEPS
        }
        Command::Maintenance(Maintenance::ReviewWaiters { .. }) => 32 * BASE_STEPS,
        // A small batch takes one entry, and a large one a few hundredths of a second at a time.
        Command::Publish { .. } | Command::PublishRevised { .. } => BASE_STEPS,
        Command::Maintenance(Maintenance::FinishBatches { .. } | Maintenance::FreeDeleted) => {
            256 * BASE_STEPS
        }
        _ => 0,
    };
    let revising = match command {
        Command::CommitRevised { revised, .. } | Command::PublishRevised { revised, .. } => {
            steps_foreseen(&revised.revision)
        }
        _ => 0,
    };
    (BASE_STEPS + steps + revising).min(PUBLISHING.steps)
}

/// The allowance for a command that has run out of `last`.
pub fn next_allowance(last: u64) -> u64 {
    last.saturating_mul(8).min(PUBLISHING.steps)
}

/// The steps that are left for a piece of work.
#[derive(Debug)]
pub(crate) struct StepBudget {
    left: Cell<u64>,
    is_spent: Cell<bool>,
    is_at_limit: bool,
    limit: Limit,
}

impl StepBudget {
    pub fn new(allowance: u64, limit: Limit) -> Self {
        Self {
            left: allowance.min(limit.steps).into(),
            is_spent: false.into(),
            is_at_limit: allowance >= limit.steps,
            limit,
        }
    }

    /// For work that has been paid for already.
    pub fn unlimited() -> Self {
        Self::of_steps(u64::MAX)
    }

    /// For a trial that is given up if it takes longer.
    pub fn of_steps(steps: u64) -> Self {
        Self::full(Limit { steps, ..PUBLISHING })
    }

    pub fn full(limit: Limit) -> Self {
        Self::new(u64::MAX, limit)
    }

    /// Fails from the first time that there are too few steps left.
    pub fn spend(&self, steps: u64) -> Result<()> {
        if self.try_spend(steps) { Ok(()) } else { Err(Error::bad_value(self.limit.refusal)) }
    }

    /// [`Self::spend`], for an iterator that ends early. Its caller must then [check](Self::check).
    pub fn try_spend(&self, steps: u64) -> bool {
        self.is_spent.set(self.is_spent.get() || steps > self.left.get());
        self.left.set(self.left.get().saturating_sub(steps));
        !self.is_spent.get()
    }

    pub fn check(&self) -> Result<()> {
        self.spend(0)
    }

    pub fn left(&self) -> u64 {
        self.left.get()
    }

    /// What an [unlimited](Self::unlimited) budget has spent.
    pub fn used(&self) -> u64 {
        self.limit.steps - self.left.get()
    }

    pub fn is_spent(&self) -> bool {
        self.is_spent.get()
    }

    /// Whether the work ran out of steps, and could be given more.
    pub fn wants_more(&self) -> bool {
        self.is_spent() && !self.is_at_limit
    }
}
