//! What a node keeps for its three roles in parity groups.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use saltpan_proto::share::Payer;
use saltpan_proto::{Extent, ExtentId, NodeId, TxnId};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use super::matcher::Matcher;
use crate::budget::Budget;
use crate::config::Config;
use crate::shards::placed::Placed;

pub(super) const PARITIES: usize = saltpan_proto::TOLERATED_LOSSES as usize;

/// Each member is read in this many strips,
pub(super) const STRIPS: u64 = 8;
/// with this many on their way at once.
pub(super) const STRIPS_AT_ONCE: usize = 3;

/// About the memory that a group takes here: its parities, and the strips of six members.
pub(super) fn room_bytes(shard_bytes: u64) -> u64 {
    shard_bytes * PARITIES as u64 + 6 * STRIPS_AT_ONCE as u64 * shard_bytes / STRIPS
}

/// A node's state in each of the three roles.
pub(crate) struct Grouping {
    pub(super) offers: Offers,
    pub(super) matchmaker: Matchmaker,
    /// Memory for the groups that are being encoded here.
    pub(super) encoding: Budget,
}

impl Grouping {
    pub fn new(config: &Config) -> Self {
        let encoding = Budget::new(2 * room_bytes(config.member_bytes()));
        Self { offers: Offers::default(), matchmaker: Matchmaker::default(), encoding }
    }

    /// Whether enough other nodes were writing for `payer`, when this one last asked.
    pub fn has_company(&self, payer: Payer) -> bool {
        self.offers.has_company(payer)
    }
}

/// An extent that has no holders yet, and the transaction that wrote it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Offer {
    pub(super) txn: TxnId,
    pub(super) extent: Extent,
}

/// An extent has no group, and must be protected by itself.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Alone {
    NoGroup,
    /// This node did not answer, which the writer then need not find out again.
    Silent(NodeId),
    /// The directory or the encoder has no memory for such groups, so the next would fail too.
    NoRoom,
}

#[derive(Default)]
pub(super) struct Offers {
    /// The stored bytes of the extents that wait for a group. They count against the outbox.
    pub(super) bytes: Mutex<BTreeMap<ExtentId, (TxnId, Bytes)>>,
    pub(super) with_company: Mutex<BTreeSet<Payer>>,
    /// Overwritten extents that the directory has not been told of yet.
    pub(super) overwritten: Mutex<BTreeMap<TxnId, Vec<ExtentId>>>,
}

impl Offers {
    pub fn bytes(&self, extent: ExtentId) -> Option<Bytes> {
        self.bytes.lock().get(&extent).map(|(_, bytes)| bytes.clone())
    }

    pub fn has_company(&self, payer: Payer) -> bool {
        self.with_company.lock().contains(&payer)
    }

    pub fn set_company(&self, payer: Payer, has_company: bool) {
        let mut with_company = self.with_company.lock();
        if has_company {
            with_company.insert(payer)
        } else {
            with_company.remove(&payer)
        };
    }
}

pub(super) type Waiter = (Offer, oneshot::Sender<Result<Placed, Alone>>);

#[derive(Default)]
pub(super) struct Matchmaker {
    pub(super) matchers: Mutex<BTreeMap<Payer, Matcher<Waiter>>>,
    /// How many groups each node is encoding. It receives all their members, so this is its load.
    pub(super) encoding: Mutex<BTreeMap<NodeId, u32>>,
    pub(super) paused_until: Mutex<Duration>,
}
