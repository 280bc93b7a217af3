//! Writing a stopped node's part of the directory from outside Raft, as an upgrade does.

use std::io;

use saltpan_directory::Frozen;
use saltpan_proto::{NodeId, PoolId};
use saltpan_runtime::Disk;
use serde::Deserialize;

use crate::lineage::History;
use crate::pool_view::PoolView;
use crate::store::{Contents, RaftSnapshot, Recovered, Store};
pub use crate::store::{copy_file, read_if_present};
use crate::voter_set::VoterSet;
use crate::{Position, watermark};

/// A node's commit watermark.
#[derive(Clone, Debug, Deserialize)]
#[serde(transparent)]
pub struct Watermark(PoolView);

impl Watermark {
    /// The newest entry that the node knew to be committed.
    pub fn committed(&self) -> Position {
        self.0.committed
    }
}

/// An entry of a log, with the voters and the history that the log has there.
#[derive(Clone, Debug, Deserialize)]
pub struct Point {
    /// Which entry it is.
    pub position: Position,
    voter_set: VoterSet,
}

impl Point {
    /// While they are being changed, the old ones too.
    pub fn voters(&self) -> impl Iterator<Item = NodeId> {
        self.voter_set.all_voters()
    }

    /// Whether every possible quorum has one of the nodes that `count` in it.
    pub fn meets_every_quorum(&self, counts: impl Fn(NodeId) -> bool) -> bool {
        self.voter_set.meets_every_quorum(counts)
    }

    /// Whether no history can have committed both.
    pub fn is_forked_from(&self, other: &Self) -> bool {
        self.position.contradicts(other.position) || self.history().is_forked_from(other.history())
    }

    fn history(&self) -> History<'_> {
        History { lineage: &self.voter_set.lineage, committed: self.position }
    }
}

/// A log that is only a snapshot, which counts as committed.
pub struct Log<'a> {
    /// Where the snapshot is.
    pub point: &'a Point,
    /// The directory there.
    pub directory: &'a Frozen,
    /// The latest term that the node has been in.
    pub term: u64,
    /// False if the node may have lost entries that it acknowledged.
    pub intact: bool,
}

/// Gives an empty disk a watermark, and a log if the node has one. All is durable when it returns.
pub async fn write(
    disk: &dyn Disk,
    pool: PoolId,
    watermark: &Watermark,
    log: Option<Log<'_>>,
) -> io::Result<()> {
    watermark::EncodedView::of(&watermark.0).save(disk, pool, 1).await?;
    let Some(Log { point, directory, term, intact }) = log else { return Ok(()) };
    let snapshot = RaftSnapshot::new(point.position, point.voter_set.clone(), directory);
    let mut contents = Contents::starting_at(snapshot);
    contents.hard_state.term = term.max(point.position.term);
    contents.hard_state.intact = intact;
    Store::create(disk, pool, &Recovered::default(), &contents).await.map(drop)
}
