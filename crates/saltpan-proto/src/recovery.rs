//! What an operator says to a directory that has stopped, and is told in return.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{NodeId, Version};

/// The operator's word that the directory may go on from the voters that answer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resume {
    /// The nodes that are not to be waited for.
    pub lost: BTreeSet<NodeId>,
    /// From `saltpan up`, which knows every node that the pool has ever had. Its word holds only if
    /// the directory has no other member, and all of these answer that are not drained.
    pub whole_pool: Option<BTreeSet<NodeId>>,
}

impl Resume {
    /// An operator's, who has declared these nodes lost.
    pub fn without(lost: impl IntoIterator<Item = NodeId>) -> Self {
        Self { lost: lost.into_iter().collect(), whole_pool: None }
    }

    /// See [`Self::whole_pool`].
    pub fn with_all_of(nodes: impl IntoIterator<Item = NodeId>) -> Self {
        Self { lost: BTreeSet::new(), whole_pool: Some(nodes.into_iter().collect()) }
    }
}

/// The directory that runs after a [`Resume`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Resumed {
    /// It needed no word, and nothing was changed.
    ByItself,
    /// It went on from this state.
    From {
        /// The nodes that had joined the pool.
        members: Vec<NodeId>,
        /// The voters that it went on without.
        lost: Vec<NodeId>,
        /// The end of the newest log.
        version: Version,
        /// The date of that log's last change, if it has one.
        unix_s: Option<u64>,
    },
}

/// The directory that runs after the operator has accepted a rebuild.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Accepted {
    /// It was rebuilt on that word.
    Rebuilt,
    /// It needed none, and nothing was changed.
    NotNeeded,
}
