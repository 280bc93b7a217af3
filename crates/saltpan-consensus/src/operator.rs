//! What is done to a stopped node's flash: founding a pool, and rebuilding its directory.

use std::fmt;
use std::sync::Arc;

use saltpan_directory::Directory;
use saltpan_proto::{Error, NodeId, Result, Version};
use saltpan_runtime::Disk;

use crate::rebuild::{Order, kept_index, new_epoch};
use crate::store::{Contents, RaftSnapshot, Store, StoreError, recover};
use crate::voter_set::VoterSet;
use crate::{Config, Position, watermark};

/// What one node's flash has of the directory.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Inspection {
    /// The end of its log, if it has one. The survivor with the greatest is the one to rebuild.
    pub last: Option<Position>,
    /// False if its log was found damaged, or had not caught up.
    pub intact: bool,
    /// The newest commit that it knew of, whether or not it has that.
    pub newest_commit_seen: Position,
    /// The voters, as far as it knew.
    pub voters: Vec<NodeId>,
    /// Where it last heard of each of the other nodes.
    pub addresses: Vec<String>,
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
        write!(f, "the directory will be rebuilt with every change up to version {}. ", self.kept)?;
        if self.newest_commit_seen > self.kept {
            let seen = self.newest_commit_seen;
            write!(f, "Changes from there to version {seen} were committed and ARE LOST. ")?;
        }
        write!(
            f,
            "Any later commit that only the lost voters had is missing, and bytes that such a \
             commit replaced may now be reported as lost. Changes that are not known to have been \
             committed will be in doubt until their owners keep or undo them"
        )
    }
}

/// Starts a pool's directory, with this node as its one voter. Do this once for each pool.
pub async fn found(disk: Arc<dyn Disk>, config: &Config) -> Result<()> {
    let recovered = recover(&*disk, config.pool).await?;
    let (view, _) = watermark::load(&*disk, config.pool).await?;
    if recovered.contents.is_some() || view.committed > Position::default() {
        return Err(Error::already_exists(format!(
            "pool {} has been founded already; just start the node",
            config.pool
        )));
    }
    let start = Position { term: 1, index: 1 };
    let voter_set = VoterSet::alone(config.node, &config.address, start.index);
    let snapshot = RaftSnapshot::new(start, voter_set, &Directory::default().freeze());
    let contents = Contents::starting_at(snapshot);
    Store::create(&*disk, config.pool, &recovered, &contents).await.map_err(StoreError::Io)?;
    Ok(())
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
        addresses: view.addresses.into_values().filter(|at| *at != config.address).collect(),
    })
}

/// The last resort, when most voters are lost for good: has a stopped survivor become the one voter
/// of a new epoch at its next start, unless it then finds the old directory alive.
pub async fn rebuild(disk: Arc<dyn Disk>, config: &Config) -> Result<Rebuilt> {
    let seen = inspect(disk.clone(), config).await?.newest_commit_seen;
    let contents = recover(&*disk, config.pool).await?.contents;
    let contents = contents.filter(|contents| contents.last().index > 0).ok_or_else(|| {
        let node = config.node;
        Error::not_found(format!("node {node} has no copy of the directory; choose a former voter"))
    })?;
    let (start, directory) = new_epoch(&contents, seen, config.node)?;
    Order { last: contents.last(), seen }
        .save(&*disk, config.pool)
        .await
        .map_err(StoreError::Io)?;
    Ok(Rebuilt {
        kept: directory.version_of(kept_index(&contents, seen)),
        newest_commit_seen: directory.version_of(seen.index),
        resumes_at: Version(start.index),
    })
}
