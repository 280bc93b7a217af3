//! What a stopped node knows of the directory, with its whole log applied, for a later release to convert.
//!
//! The log holds requests, and only the release that logged them decides them as they were decided.
//! So a checkpoint holds states. It is MessagePack with named fields, and nothing here reads it back.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use raft::prelude::Entry;
use saltpan_directory::Directory;
use saltpan_proto::directory::{Command, Membership};
use saltpan_proto::{Error, NodeId, PoolId, Result, Version, codec};
use saltpan_runtime::Disk;
use serde::Serialize;

use crate::lineage::Lineage;
use crate::pool_view::PoolView;
use crate::store::{Contents, position_of, recover, voter_set_in};
use crate::voter_set::VoterSet;
use crate::wire::Record;
use crate::{Config, Position, watermark};

/// One node's part of the directory.
#[derive(Debug, Serialize)]
pub struct Checkpoint {
    pool: PoolId,
    node: NodeId,
    watermark: Watermark,
    /// A node that does not vote has none.
    log: Option<Log>,
}

/// The node's commit watermark.
#[derive(Debug, Serialize)]
struct Watermark {
    committed: Position,
    voter_set: Voters,
    membership: Membership,
    addresses: BTreeMap<NodeId, String>,
}

#[derive(Debug, Serialize)]
struct Log {
    term: u64,
    intact: bool,
    /// It is of another history than the watermark, so the node would not have used it.
    is_forked: bool,
    /// At the last entry that the node knows to be committed.
    committed: State,
    /// The entries after that. Another voter may have committed them, or replaced them.
    tail: Vec<TailEntry>,
    /// At the end of the tail, if there is one.
    last: Option<State>,
}

#[derive(Debug, Serialize)]
struct State {
    position: Position,
    voter_set: Voters,
    /// A MessagePack document of its own, so that a reader decodes only the state that it chooses.
    directory: Bytes,
}

#[derive(Debug, Serialize)]
struct TailEntry {
    position: Position,
    changes_voter_set: bool,
    /// Only to tell what kind of entry it is.
    command: Option<Command>,
    /// Applying it tells holders to delete shards.
    frees_shards: bool,
}

/// A [`VoterSet`], with names for its fields.
#[derive(Debug, Serialize)]
struct Voters {
    since: u64,
    voters: BTreeSet<NodeId>,
    outgoing: BTreeSet<NodeId>,
    addresses: BTreeMap<NodeId, String>,
    lineage: Lineage,
}

impl From<VoterSet> for Voters {
    fn from(VoterSet { since, voters, outgoing, addresses, lineage }: VoterSet) -> Self {
        Self { since, voters, outgoing, addresses, lineage }
    }
}

/// Reads a stopped node's flash, and changes nothing.
pub async fn checkpoint(disk: Arc<dyn Disk>, config: &Config) -> Result<Checkpoint> {
    let contents = recover(&*disk, config.pool).await?.contents;
    let (view, _) = watermark::load(&*disk, config.pool).await?;
    let contents = contents.filter(|contents| contents.last().index > 0);
    let log = contents.map(|contents| apply_log(&contents, &view)).transpose()?;
    let PoolView { committed, voter_set, membership, addresses } = view;
    let watermark = Watermark { committed, voter_set: voter_set.into(), membership, addresses };
    Ok(Checkpoint { pool: config.pool, node: config.node, watermark, log })
}

fn apply_log(contents: &Contents, view: &PoolView) -> Result<Log> {
    let is_forked = contents.is_forked_from(view.history());
    let seen = if is_forked { Position::default() } else { view.committed };
    let (certain, tail) = contents.entries.split_at(count_committed(contents, seen));
    let mut replay = Replay {
        position: contents.snapshot.position,
        voter_set: contents.snapshot.voter_set.clone(),
        directory: codec::decode(&contents.snapshot.directory)?,
    };
    replay.apply(certain, drop)?;
    let (committed, mut entries) = (replay.state()?, Vec::new());
    replay.apply(tail, |entry| entries.push(entry))?;
    let last = (!tail.is_empty()).then(|| replay.state()).transpose()?;
    let (term, intact) = (contents.hard_state.term, contents.hard_state.intact);
    Ok(Log { term, intact, is_forked, committed, tail: entries, last })
}

/// How many of the log's entries are committed, given that `seen` is. The log's own commit index is
/// saved only with its next write.
fn count_committed(contents: &Contents, seen: Position) -> usize {
    // One leader wrote all the entries of a term, in order, so these come before `seen` in its log.
    let is_before_seen = |entry: &Entry| entry.term == seen.term && entry.index <= seen.index;
    let by_watermark = contents.entries.iter().rposition(is_before_seen).map_or(0, |at| at + 1);
    by_watermark.max(contents.committed_entries().len())
}

struct Replay {
    position: Position,
    voter_set: VoterSet,
    directory: Directory,
}

impl Replay {
    fn apply(&mut self, entries: &[Entry], mut note: impl FnMut(TailEntry)) -> Result<()> {
        for (at, entry) in entries.iter().enumerate() {
            let (position, version) = (position_of(entry), Version(entry.index));
            let mut noted = TailEntry {
                position,
                changes_voter_set: false,
                command: None,
                frees_shards: false,
            };
            if let Some(voter_set) = voter_set_in(entry) {
                (self.voter_set, noted.changes_voter_set) = (voter_set, true);
            } else if !entry.data.is_empty() {
                let record: Record = codec::decode(&entry.data)?;
                noted.command = record.command().cloned();
                let applied = record.apply(&mut self.directory, version, entries.get(at + 1));
                noted.frees_shards = applied.is_some_and(|(_, it)| !it.garbage.is_empty());
            }
            self.directory.advance(version);
            self.position = position;
            note(noted);
        }
        Ok(())
    }

    fn state(&self) -> Result<State> {
        let failed = |why: &dyn std::fmt::Display| {
            Error::BadValue(format!("the directory cannot be written as a checkpoint: {why}"))
        };
        let directory = rmp_serde::to_vec_named(&self.directory).map_err(|why| failed(&why))?;
        // No later release could mend a checkpoint that lacks something.
        let read: Directory = rmp_serde::from_slice(&directory).map_err(|why| failed(&why))?;
        if codec::encode(&read) != codec::encode(&self.directory) {
            return Err(failed(&"it does not read back as it is"));
        }
        let voter_set = self.voter_set.clone().into();
        Ok(State { position: self.position, voter_set, directory: directory.into() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_watermark_commits_only_what_its_own_leader_wrote_before_it() {
        let mut contents = Contents::empty();
        let entry =
            |index| Entry { term: if index <= 6 { 2 } else { 3 }, index, ..Entry::default() };
        contents.entries.extend((1..=9).map(entry));
        contents.hard_state.commit = 4;
        let count = |term, index| count_committed(&contents, Position { term, index });
        assert_eq!([count(2, 3), count(2, 5), count(2, 8)], [4, 5, 6]);
        assert_eq!([count(3, 8), count(3, 20), count(4, 20)], [8, 9, 4]);
    }
}
