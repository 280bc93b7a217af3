//! What is done to a stopped node's flash: founding a pool, and rebuilding its directory.

use std::fmt;
use std::sync::Arc;

use raft::prelude::EntryType;
use saltpan_directory::Directory;
use saltpan_proto::directory::{Command, Maintenance};
use saltpan_proto::{Error, NodeId, Result, Version, codec};
use saltpan_runtime::Disk;

use crate::store::{Contents, RaftSnapshot, Recovered, Store, StoreError, recover};
use crate::voter_set::VoterSet;
use crate::wire::Record;
use crate::{Config, Position, watermark};

/// What one node's flash has of the directory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Inspection {
    /// The end of its log, if it has one. The survivor with the greatest is the one to rebuild.
    pub last: Option<Position>,
    /// False if its log was found damaged, or had not caught up.
    pub intact: bool,
    /// The newest commit that it knew of, whether or not it has that.
    pub newest_commit_seen: Position,
    /// The voters, as far as it knew.
    pub voters: Vec<NodeId>,
}

/// What a rebuilt directory has. Printing it tells the operator what may be missing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rebuilt {
    /// It has every change up to this version, and none after.
    pub kept: Version,
    /// The newest commit that the survivor knew of. Other nodes may have seen later ones.
    pub newest_commit_seen: Version,
    /// The version from which it goes on, above any that the lost voters could have given out.
    pub resumes_at: Version,
}

impl fmt::Display for Rebuilt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the directory was rebuilt with every change up to version {}. ", self.kept)?;
        if self.newest_commit_seen > self.kept {
            let seen = self.newest_commit_seen;
            write!(f, "Changes from there to version {seen} were committed and ARE LOST. ")?;
        }
        write!(
            f,
            "Any later commit that only the lost voters had is missing, and bytes that such a \
             commit replaced may now be reported as lost"
        )
    }
}

/// Starts a pool's directory, with this node as its one voter. Do this once for each pool.
pub async fn found(disk: Arc<dyn Disk>, config: &Config) -> Result<()> {
    let recovered = recover(&*disk, config.pool).await?;
    let (view, _) = watermark::load(&*disk, config.pool).await?;
    if recovered.contents.is_some() || view.committed > Position::default() {
        return Err(Error::AlreadyExists(format!(
            "pool {} has been founded already; just start the node",
            config.pool
        )));
    }
    let start = Position { term: 1, index: 1 };
    write_alone(&*disk, config, &recovered, start, &Directory::default()).await
}

/// Reads a stopped node's flash, and changes nothing.
pub async fn inspect(disk: Arc<dyn Disk>, config: &Config) -> Result<Inspection> {
    let contents = recover(&*disk, config.pool).await?.contents;
    let (mut view, _) = watermark::load(&*disk, config.pool).await?;
    if let Some(contents) = &contents {
        view.learn_commit(contents.committed());
        view.learn_voter_set(&contents.committed_voter_set());
    }
    Ok(Inspection {
        last: contents.as_ref().map(Contents::last).filter(|last| last.index > 0),
        intact: contents.is_some_and(|contents| contents.hard_state.intact),
        newest_commit_seen: view.committed,
        voters: view.voter_set.all_voters().collect(),
    })
}

/// The last resort, when most voters are lost for good: makes a stopped survivor the one voter of a
/// new epoch, with all that its log holds. Old voters that hear of the new epoch drop their logs.
pub async fn rebuild(disk: Arc<dyn Disk>, config: &Config) -> Result<Rebuilt> {
    let seen = inspect(disk.clone(), config).await?.newest_commit_seen;
    let mut recovered = recover(&*disk, config.pool).await?;
    let contents = recovered.contents.take().filter(|contents| contents.last().index > 0);
    let contents = contents.ok_or_else(|| {
        let node = config.node;
        Error::NotFound(format!("node {node} has no copy of the directory; choose a former voter"))
    })?;
    let mut start = seen.max(contents.last()).next_epoch(config.node).ok_or_else(|| {
        Error::BadValue("this directory has been rebuilt too often; export to a new pool".into())
    })?;
    let mut directory = replay_all(&contents)?;
    // Every node must join again: what it holds, and what it has open, may be ahead of this log.
    for (node, member) in directory.membership().members.clone() {
        let expire =
            Command::Maintenance(Maintenance::Expire { node, incarnation: member.incarnation });
        let _ = directory.apply(Version(start.index), expire);
        start.index += 1;
    }
    directory.advance(Version(start.index));
    write_alone(&*disk, config, &recovered, start, &directory).await?;
    // Or the next recovery poll would wait for the lost nodes, which the old record has as running.
    let (mut view, generation) = watermark::load(&*disk, config.pool).await?;
    view.learn_membership(directory.membership());
    watermark::save(&*disk, config.pool, generation + 1, codec::encode(&view))
        .await
        .map_err(StoreError::Io)?;
    Ok(Rebuilt {
        kept: Version(contents.last().index),
        newest_commit_seen: Version(seen.index),
        resumes_at: Version(start.index),
    })
}

/// Entries that the survivor did not know to be committed may have been, so all are applied.
fn replay_all(contents: &Contents) -> Result<Directory> {
    let mut directory: Directory = codec::decode(&contents.snapshot.directory)?;
    for entry in contents.entries.iter().filter(|e| e.entry_type == EntryType::EntryNormal) {
        if let Ok(Record::Command(command, allowance)) = codec::decode(&entry.data) {
            let _ = directory.apply_within(Version(entry.index), command, allowance);
        }
    }
    Ok(directory)
}

async fn write_alone(
    disk: &dyn Disk,
    config: &Config,
    recovered: &Recovered,
    start: Position,
    directory: &Directory,
) -> Result<()> {
    let voter_set = VoterSet::alone(config.node, &config.address, start.index);
    let contents = Contents::starting_at(RaftSnapshot::new(start, voter_set, &directory.freeze()));
    Store::create(disk, config.pool, recovered, &contents).await.map_err(StoreError::Io)?;
    Ok(())
}
