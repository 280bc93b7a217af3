//! What an operator says of lost and moved nodes, and is told in return.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Error, NodeId, Result, Version};

const MAX_HOST_BYTES: usize = 255;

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

/// Turns down what other nodes could not dial.
pub fn check_address(address: &str) -> Result<()> {
    check_socket_address(address)?;
    if address.starts_with("0.0.0.0:") || address.starts_with("[::]:") {
        return Err(Error::bad_value(format!(
            "others cannot dial {address}; put it in `listen`, and the machine's name in `address`"
        )));
    }
    Ok(())
}

/// Turns down what is not `host:port`.
pub fn check_socket_address(address: &str) -> Result<()> {
    let is_valid = address.rsplit_once(':').is_some_and(|(host, port)| {
        (1..=MAX_HOST_BYTES).contains(&host.len())
            && !host.contains(char::is_whitespace)
            && port.parse::<u16>().is_ok_and(|port| port != 0)
    });
    is_valid.then_some(()).ok_or_else(|| {
        Error::bad_value(format!(
            "{address:?} is not an address; write one like \"host.example:461\""
        ))
    })
}
