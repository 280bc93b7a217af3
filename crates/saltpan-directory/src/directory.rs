//! The state machine: its parts, and which module carries out each command.

use saltpan_proto::directory::{Applied, Command, Member, Membership, NodeState, Upkeep};
use saltpan_proto::{Error, Life, NodeId, Result, ShardKey, Version};
use serde::{Deserialize, Serialize};

use crate::arrays::Arrays;
use crate::catalog::Catalog;
use crate::extents::Extents;
use crate::locks::Locks;
use crate::nodes::Nodes;
use crate::outcomes::Outcomes;

/// Everything that the pool agrees on. Its serde form is the snapshot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Directory {
    pub(crate) version: Version,
    pub(crate) nodes: Nodes,
    pub(crate) catalog: Catalog,
    pub(crate) arrays: Arrays,
    pub(crate) extents: Extents,
    pub(crate) locks: Locks,
    pub(crate) outcomes: Outcomes,
}

/// A directory as it once was. It encodes as that directory did, and is good for nothing else.
#[derive(Debug, Serialize)]
#[serde(transparent)]
pub struct Frozen(Directory);

/// What a command means for the world outside the directory.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Effects {
    /// Shards that no extent lists any more, each with its holder.
    pub garbage: Vec<(NodeId, ShardKey)>,
}

impl Directory {
    /// The version of the last log entry.
    pub fn version(&self) -> Version {
        self.version
    }

    /// Who is in the pool.
    pub fn membership(&self) -> &Membership {
        &self.nodes.membership
    }

    /// A copy to encode while this one goes on changing. The maps and extents are shared, not copied.
    pub fn freeze(&self) -> Frozen {
        Frozen(Self {
            version: self.version,
            nodes: self.nodes.clone(),
            catalog: self.catalog.clone(),
            arrays: self.arrays.clone(),
            extents: self.extents.frozen(),
            locks: self.locks.clone(),
            outcomes: self.outcomes.clone(),
        })
    }

    /// Passes over log entries that hold no command.
    pub fn advance(&mut self, version: Version) {
        self.version = self.version.max(version);
    }

    /// Applies the log entry `version`, which must be later than all before it. No command can
    /// panic. One that fails changes nothing, except that its transaction is refused.
    pub fn apply(&mut self, version: Version, command: Command) -> (Result<Applied>, Effects) {
        if version <= self.version {
            let problem = format!("log entry {version} does not follow entry {}", self.version);
            return (Err(Error::BadValue(problem)), Effects::default());
        }
        self.version = version;
        let applied = self.dispatch(command);
        (applied, Effects { garbage: self.extents.take_freed() })
    }

    fn dispatch(&mut self, command: Command) -> Result<Applied> {
        let done = |()| Applied::Done;
        match command {
            Command::Join {
                node,
                after,
                instance,
                address,
                domain,
                capacity_bytes,
                directory_bytes,
            } => {
                let (life, state) = (Life(self.version.0), NodeState::Joining);
                let member = Member { address, domain, life, instance, state, capacity_bytes };
                self.join(node, after, member, directory_bytes)
            }
            Command::Missing { node, shards } => {
                shards.into_iter().for_each(|key| self.extents.forget_shard(node, key));
                Ok(Applied::Done)
            }
            Command::Found { node, shards } => {
                self.take_back(node, &shards);
                Ok(Applied::Done)
            }
            Command::Ready { node, life } => self.ready(node, life).map(done),
            Command::Drain { node, user } => self.drain(node, &user).map(done),
            Command::Undrain { node, user } => self.undrain(node, &user).map(done),
            Command::Catalog { txn, user, change, fresh_id } => {
                self.decide_catalog_change(txn, &user, change, fresh_id)
            }
            Command::Lock(request) => self.lock(request),
            Command::Commit(commit) => self.decide_commit(commit),
            Command::Refuse { txn } => self.settle(txn),
            Command::Close { txn } => self.close(txn),
            Command::Relocate { txn, extent, lives } => {
                self.decide(txn, |directory| directory.relocate(txn, extent, &lives))
            }
            Command::Remap { txn, array, read_at, pieces, extents, lives } => self
                .decide(txn, |directory| {
                    directory.remap(txn, array, read_at, &pieces, extents, &lives)
                }),
            Command::Upkeep(upkeep) => {
                self.upkeep(upkeep);
                Ok(Applied::Done)
            }
        }
    }

    fn upkeep(&mut self, upkeep: Upkeep) {
        match upkeep {
            Upkeep::Expire { node, life } => self.expire(node, life),
            Upkeep::Collect { horizon, pins } => {
                let horizon = horizon.min(Version(self.version.0 - 1));
                self.arrays.collect(horizon, &pins.into_iter().collect(), &mut self.extents);
            }
            Upkeep::Overtake { txn } => self.locks.overtake(txn, self.version),
            Upkeep::Drained { node, life } => self.drained(node, life),
            Upkeep::Tick { elapsed_s } => self.outcomes.tick(elapsed_s),
        }
    }
}
