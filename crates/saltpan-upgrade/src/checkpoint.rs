//! The file that a node of release 0.2 leaves at a clean stop: MessagePack, and then its XXH3-64.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use saltpan_consensus::Position;
use saltpan_consensus::implant::{Point, Watermark, read_if_present};
use saltpan_proto::{NodeId, PoolId};
use saltpan_runtime::Disk;
use serde::Deserialize;
use serde::de::IgnoredAny;
use xxhash_rust::xxh3::xxh3_64;

use crate::LAST_RELEASE;
use crate::document::take_value;

pub(crate) const FILE: &str = "checkpoint";
const FORMAT: &str = "saltpan format 7.1";
/// Every start of a node changes some of these.
const LIVE_FILES: [&str; 4] =
    ["directory-log-0", "directory-log-1", "directory-witness-0", "directory-witness-1"];
/// Each with what it says of the node. Only the release that began these can end them.
const UNFINISHED: [(&str, &str); 2] = [
    ("directory-rebuild", "its directory is about to be rebuilt"),
    ("directory-halted", "it has halted, after meeting another history"),
];
/// The commands of which nothing outlasts the restart of every node, unless they free shards. They
/// end leases, grant locks, or note the time.
const PASSING: [&str; 2] = ["Barrier", "Lock"];
const PASSING_MAINTENANCE: [&str; 7] =
    ["Expire", "Lapse", "Tick", "SetDate", "Collect", "ReviewWaiters", "Overtake"];

#[derive(Deserialize)]
struct Document {
    format: String,
    /// The XXH3-64 of each file that it was made from.
    files: BTreeMap<String, u64>,
    checkpoint: Checkpoint,
}

/// One node's part of the directory.
#[derive(Clone, Debug, Deserialize)]
pub struct Checkpoint {
    /// The pool that it is of.
    pub pool: PoolId,
    /// The node that wrote it.
    pub node: NodeId,
    pub(crate) watermark: Watermark,
    log: Option<Log>,
}

#[derive(Clone, Debug, Deserialize)]
pub(crate) struct Log {
    pub term: u64,
    pub intact: bool,
    /// It is of another history than the node's watermark, so the node would have replaced it.
    is_forked: bool,
    /// At the last entry that the node knew to be committed.
    pub committed: State,
    /// The entries after that. Another voter may have committed them, or replaced them.
    tail: Vec<TailEntry>,
    /// At the end of the tail, if there is one.
    last: Option<State>,
}

#[derive(Clone, Debug, Deserialize)]
pub(crate) struct State {
    #[serde(flatten)]
    pub point: Point,
    /// A MessagePack document of its own.
    pub directory: Bytes,
}

#[derive(Clone, Debug, Deserialize)]
struct TailEntry {
    position: Position,
    changes_voter_set: bool,
    command: Option<Variant>,
    frees_shards: bool,
}

/// As much of an enum as tells its variant, and that of an enum inside it.
#[derive(Clone, Debug, Deserialize)]
#[serde(untagged)]
enum Variant {
    Bare(String),
    Filled(BTreeMap<String, Variant>),
    Other(IgnoredAny),
}

impl Variant {
    fn is_one_of(&self, names: &[&str]) -> bool {
        match self {
            Self::Bare(name) => names.contains(&&**name),
            Self::Filled(one) => one.keys().any(|name| names.contains(&&**name)),
            Self::Other(_) => false,
        }
    }

    fn is_passing(&self) -> bool {
        let chore = if let Self::Filled(one) = self { one.get("Maintenance") } else { None };
        self.is_one_of(&PASSING) || chore.is_some_and(|it| it.is_one_of(&PASSING_MAINTENANCE))
    }
}

impl Checkpoint {
    /// Reads a copy of another node's.
    pub fn parse(bytes: &[u8]) -> Result<Self> {
        Ok(Document::parse(bytes)?.checkpoint)
    }

    /// Reads the one in a node's folder, and checks that the node has not run since. None if the
    /// folder has nothing of the directory.
    pub(crate) async fn read(disk: &dyn Disk) -> Result<Option<Self>> {
        let names = disk.list().await?;
        let has = |name: &str| names.iter().any(|it| it == name);
        if let Some((_, why)) = UNFINISHED.into_iter().find(|(name, _)| has(name)) {
            anyhow::bail!(
                "{why}; bring it back into the pool with {LAST_RELEASE}, and stop it again"
            );
        }
        if !LIVE_FILES.into_iter().any(has) {
            return Ok(None);
        }
        let remedy = format!(
            "start and stop the pool with {LAST_RELEASE}, or run that release's `saltpan checkpoint`"
        );
        ensure!(has(FILE), "it has no checkpoint; {remedy}");
        let document = Document::parse(&read_if_present(disk, FILE).await?);
        let Document { files, checkpoint, .. } =
            document.map_err(|why| anyhow::anyhow!("{why:#}; {remedy}"))?;
        for name in LIVE_FILES {
            let hash = xxh3_64(&read_if_present(disk, name).await?);
            ensure!(
                files.get(name) == has(name).then_some(&hash),
                "{name} has changed since its checkpoint; {remedy}"
            );
        }
        Ok(Some(checkpoint))
    }

    /// A node that does not vote has none.
    pub(crate) fn log(&self) -> Option<&Log> {
        self.log.as_ref().filter(|log| !log.is_forked)
    }
}

impl Document {
    /// Zeros may follow the checksum, since a copy is padded to whole pages.
    fn parse(mut bytes: &[u8]) -> Result<Self> {
        let document = take_value(&mut bytes).ok();
        let document = document.filter(|it| bytes.starts_with(&xxh3_64(it).to_le_bytes()));
        let document: Self = rmp_serde::from_slice(document.context("the checkpoint is damaged")?)
            .context("the checkpoint is not one of 0.2")?;
        ensure!(document.format == FORMAT, "the checkpoint is of {}", document.format);
        Ok(document)
    }
}

impl Log {
    /// At its last entry.
    pub fn end(&self) -> &State {
        self.last.as_ref().unwrap_or(&self.committed)
    }

    /// Whether anyone could have relied on one of its entries beyond `position`, had it been committed.
    pub fn matters_beyond(&self, position: Position) -> bool {
        self.tail.iter().filter(|entry| entry.position > position).any(|entry| {
            entry.changes_voter_set
                || entry.frees_shards
                || entry.command.as_ref().is_some_and(|command| !command.is_passing())
        })
    }
}
