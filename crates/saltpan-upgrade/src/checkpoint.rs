//! One node's part of a stopped directory. As a file it is MessagePack, and then its XXH3-64.
//!
//! A node of release 0.2 leaves that file at a clean stop. For formats 8 and 9 it is made from the log.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use saltpan_consensus::Position;
use saltpan_consensus::implant::{Point, Watermark, read_if_present};
use saltpan_format9::{LOG_FILES, WATERMARK_FILES};
use saltpan_proto::{NodeId, PoolId};
use saltpan_runtime::Disk;
use serde::Deserialize;
use serde::de::IgnoredAny;
use xxhash_rust::xxh3::xxh3_64;

use crate::Format;
use crate::document::{Record, take_value};

pub(crate) const FILE: &str = "checkpoint";
const LABELS: [(Format, &str); 3] = [
    (Format::V7, "saltpan format 7.1"),
    (Format::V8, "saltpan format 8"),
    (Format::V9, "saltpan format 9"),
];
/// Every start of a node changes some of these.
const LIVE_FILES: [&str; 4] = [LOG_FILES[0], LOG_FILES[1], WATERMARK_FILES[0], WATERMARK_FILES[1]];
/// Each with what it says of the node. Only the release that began these can end them.
const UNFINISHED: [(&str, &str); 3] = [
    ("directory-rebuild", "its directory is about to be rebuilt"),
    ("directory-halted", "it has halted, after meeting another history"),
    ("directory-renumbered", "its new addresses have yet to be logged"),
];
/// The commands of which nothing outlasts the restart of every node, unless they free shards. They
/// end leases, grant locks, note the time, or tidy a map.
const PASSING: [&str; 2] = ["Barrier", "Lock"];
const PASSING_MAINTENANCE: [&str; 12] = [
    "Expire",
    "Lapse",
    "Exit",
    "Tick",
    "SetDate",
    "AgeHolds",
    "Collect",
    "ReviewWaiters",
    "Overtake",
    "MergeOverlay",
    "JoinTiles",
    "AdoptRules",
];

#[derive(Deserialize)]
struct Document {
    format: String,
    /// The XXH3-64 of each file that release 0.2 made it from.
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
    /// That of the checkpoint.
    #[serde(skip)]
    pub format: Format,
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
    /// Reads one from its file.
    pub fn parse(bytes: &[u8]) -> Result<Self> {
        Ok(Document::parse(bytes)?.checkpoint)
    }

    /// That of a node's folder, as a file. None if the folder has nothing of the directory.
    pub(crate) async fn file_of(
        disk: &dyn Disk,
        format: Format,
        (pool, node): (PoolId, NodeId),
    ) -> Result<Option<Bytes>> {
        let (names, release) = (disk.list().await?, format.release());
        let has = |name: &str| names.iter().any(|it| it == name);
        if let Some((_, why)) = UNFINISHED.into_iter().find(|(name, _)| has(name)) {
            anyhow::bail!("{why}; bring it back into the pool with {release}, and stop it again");
        }
        if !LIVE_FILES.into_iter().any(has) {
            return Ok(None);
        }
        if format != Format::V7 {
            let (log, marks) =
                (read_pair(disk, LOG_FILES).await?, read_pair(disk, WATERMARK_FILES).await?);
            let replayed = saltpan_format9::checkpoint(pool.0, node.0, &log, &marks)?;
            return Document::file_with(format, replayed).map(Some);
        }
        let remedy = format!(
            "start and stop the pool with {release}, or run that release's `saltpan checkpoint`"
        );
        ensure!(has(FILE), "it has no checkpoint; {remedy}");
        let file = read_if_present(disk, FILE).await?;
        let document =
            Document::parse(&file).map_err(|why| anyhow::anyhow!("{why:#}; {remedy}"))?;
        for name in LIVE_FILES {
            let hash = xxh3_64(&read_if_present(disk, name).await?);
            ensure!(
                document.files.get(name) == has(name).then_some(&hash),
                "{name} has changed since its checkpoint; {remedy}"
            );
        }
        Ok(Some(file))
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
        let mut document: Self =
            rmp_serde::from_slice(document.context("the checkpoint is damaged")?)
                .context("this release does not read such a checkpoint")?;
        let known = LABELS.into_iter().find(|&(_, label)| label == document.format);
        let (format, _) =
            known.with_context(|| format!("the checkpoint is of {}", document.format))?;
        if let Some(Log { committed, last, .. }) = &mut document.checkpoint.log {
            last.iter_mut().chain([committed]).for_each(|state| state.format = format);
        }
        Ok(document)
    }

    fn file_with(format: Format, checkpoint: Vec<u8>) -> Result<Bytes> {
        let mut document = Record::default();
        document.set("format", LABELS[format as usize].1)?;
        document.set("files", &BTreeMap::<String, u64>::new())?;
        document.set_raw("checkpoint", checkpoint)?;
        let mut file = document.to_bytes()?;
        file.extend(xxh3_64(&file).to_le_bytes());
        Ok(file.into())
    }
}

async fn read_pair(disk: &dyn Disk, [one, other]: [&str; 2]) -> Result<[Bytes; 2]> {
    Ok([read_if_present(disk, one).await?, read_if_present(disk, other).await?])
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
