//! Which releases may run together: the pool's format, and the gates that keep to it.
//!
//! A *format* is all that nodes may store and send each other. A release knows its own and the one before.
//! It always accepts both, and uses something of its own only behind a [`Gate`], which opens when an
//! operator finalizes the upgrade. Until then the release before can read all that there is.

use std::fmt;
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};

use crate::{Error, NodeId, Reason, Result, User, planted};

/// The format of a pool that this release founds or finalizes.
const NEWEST: Format = Format(11);
/// The oldest format that this release can keep to.
const OLDEST: Format = Format(10);

/// The number of a format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Format(pub u32);

impl Default for Format {
    /// The first that is upgraded while the pool runs.
    fn default() -> Self {
        Self(10)
    }
}

impl fmt::Display for Format {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(out)
    }
}

/// Something that a release of the [`OLDEST`] format could not read, or would do otherwise. Each belongs
/// to the [`NEWEST`] format, and is deleted when that becomes the oldest. CONTRIBUTING.md has the steps.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Gate {
    /// For [`Query::Holders`](crate::directory::Query::Holders), and for calling a holder through another node.
    HoldersQuery,
    /// Each of a job's unsaved steps reads a version of its own, their parts report their waits, and their
    /// save relies on every node's word of which layers are staged.
    UnsavedSteps,
    /// The directory notes what truncations take from keys, and ages receipts by its ticks, not its date.
    Receipts,
    /// The outcome of a staged part becomes a refusal when its batch is refused.
    RefusedParts,
    /// For [`Query::NeededFrom`](crate::directory::Query::NeededFrom), by which a hold is checked.
    HoldCheck,
    /// Users' shares are of the flash that the failure domains let stripes use.
    UsableFlash,
    /// A schedule keeps the last sound snapshot of an array, and follows no name that a stranger has moved.
    SoundSchedules,
    /// For [`Command::JudgeChunk`](crate::directory::Command::JudgeChunk), and the query for those chunks.
    BadChunks,
    /// For [`Query::HeldForms`](crate::directory::Query::HeldForms).
    HeldFormsQuery,
    /// Where Unix groups have quotas, an array is not archived while a batch has staged bytes for it.
    ArchivingBesideBatches,
    /// For [`Upgrade::Planted`].
    #[cfg(feature = "planted")]
    Planted,
}

impl Gate {
    /// The first format in which it is open.
    fn format(self) -> Format {
        #[cfg(feature = "planted")]
        if self == Self::Planted {
            return Format(NEWEST.0 + 1);
        }
        NEWEST
    }
}

/// A release, and the formats of the pools in which it can run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    /// Such as `0.4.0`.
    pub name: String,
    /// It cannot keep to an earlier format.
    pub oldest: Format,
    /// It cannot read a later one.
    pub newest: Format,
}

static OWN: LazyLock<Release> = LazyLock::new(|| match planted::next_release() {
    Some(name) => Release { name, oldest: NEWEST, newest: Format(NEWEST.0 + 1) },
    None => Release { name: env!("CARGO_PKG_VERSION").into(), oldest: OLDEST, newest: NEWEST },
});

impl Release {
    /// That of this process.
    pub fn own() -> &'static Self {
        &OWN
    }

    /// Fails if it is too old for a pool that requires this format.
    pub fn check_knows(&self, required: Format) -> Result<()> {
        let Self { name, newest, .. } = self;
        if required <= *newest {
            return Ok(());
        }
        Err(Error::bad_value(format!(
            "the pool has been finalized at format {required}, and saltpan {name} knows none after {newest}; \
             install the release that the other nodes run, and do not empty this node"
        )))
    }

    /// Fails if it is too old or too new for a pool.
    pub fn check_fits(&self, PoolFormat { in_use, required, .. }: PoolFormat) -> Result<()> {
        let Self { name, oldest, .. } = self;
        if in_use >= *oldest {
            return self.check_knows(required);
        }
        Err(Error::bad_value(format!(
            "the pool has format {in_use}, and saltpan {name} needs {oldest} or later; run the release \
             before it here first, until `saltpan upgrade finalize` is done"
        )))
    }

    /// Its name up to any `+`. As in semantic versioning, what follows that makes no other release.
    pub fn without_build(&self) -> &str {
        self.name.split('+').next().unwrap_or_default()
    }

    /// Fails unless a program of this release may use a node of the named one. What they say to each
    /// other has no tags.
    pub fn check_is_nodes(&self, nodes: &str) -> Result<()> {
        if nodes.split('+').next() == Some(self.without_build()) {
            return Ok(());
        }
        Err(Reason::OtherRelease.error(format!(
            "this program has saltpan {}, and its node runs {nodes}; install the node's release, and \
             start the program again",
            self.name
        )))
    }
}

/// How far a pool has been upgraded. Only [`Upgrade`] raises it, and nothing lowers it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PoolFormat {
    /// What nodes may store and send.
    pub in_use: Format,
    /// No release that lacks this may run. It is ahead of `in_use` only during a finalization.
    pub required: Format,
    /// How many [`Upgrade::Planted`] there have been. No answer to a program may have this field.
    #[cfg(feature = "planted")]
    #[serde(default)]
    pub planted: u64,
}

impl PoolFormat {
    /// Whether what is behind a gate may be stored and sent. A node's copy may lag, and then says no
    /// for longer. In the state machine, ask the directory's own.
    pub fn allows(self, gate: Gate) -> bool {
        self.in_use >= gate.format()
    }

    /// Takes a step that the directory has checked.
    pub fn advance(&mut self, step: &Upgrade) {
        match *step {
            Upgrade::Require { format, .. } => self.required = self.required.max(format),
            Upgrade::Use(format) => self.in_use = self.in_use.max(format.min(self.required)),
            #[cfg(feature = "planted")]
            Upgrade::Planted => self.planted += 1,
        }
    }
}

/// The steps of `saltpan upgrade finalize`. Between them each running node notes the format on its flash,
/// so nothing of the new one ever lies where an earlier release would start.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the variants explain their fields")]
pub enum Upgrade {
    /// Shuts earlier releases out. It is refused unless every member last joined with one that knows the
    /// format, but for those of `without` that are drained and stopped. For operators.
    Require { format: Format, without: Vec<NodeId>, user: User },
    /// Opens the gates of a format that is required.
    Use(Format),
    /// The planted release's new command.
    #[cfg(feature = "planted")]
    Planted,
}
