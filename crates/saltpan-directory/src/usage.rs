//! What each user makes the directory and the pool's flash hold.
//!
//! An array's owner pays for its newest version, but for what a clone [shares](crate::series::Sharing). An older version is paid for by whoever keeps it,
//! with a snapshot or an open view, so nobody can use up the share of the user whose data they read.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Some of the voters' memory, and some array bytes on flash.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Cost {
    pub memory_bytes: u64,
    /// Before coding and compression.
    pub data_bytes: u64,
    /// What those take on flash. It is known only for old versions, and is zero for the newest.
    pub flash_bytes: u64,
    /// Further array bytes that are in an archive's files. They are counted only for the newest versions.
    #[serde(default)]
    pub external_bytes: u64,
    /// Further bytes of clones, which other arrays pay for. Likewise.
    #[serde(default)]
    pub shared_bytes: u64,
}

impl std::ops::Add for Cost {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            memory_bytes: self.memory_bytes + other.memory_bytes,
            data_bytes: self.data_bytes + other.data_bytes,
            flash_bytes: self.flash_bytes + other.flash_bytes,
            external_bytes: self.external_bytes + other.external_bytes,
            shared_bytes: self.shared_bytes + other.shared_bytes,
        }
    }
}

/// Why a user pays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Account {
    /// For the newest versions of its arrays.
    Arrays,
    /// For its named snapshots, and the old versions that they keep.
    Snapshots,
    /// For the old versions that its programs are reading.
    Pins,
    /// For the old versions of other users' arrays that its batches keep, in case a part reads them.
    /// Those users decide how much that is, so it is no part of its share, and only limits its batches.
    Batches,
    /// Only in [`ABSENT`].
    Absent,
}

/// A user, and why it pays.
pub(crate) type Payer = (u32, Account);

/// The pool pays for what is kept for silent nodes, since their programs may be dead and their job restarted.
pub(crate) const LAPSES: Payer = (0, Account::Pins);
/// Stands for silent nodes among those who keep a version, so that they are told from root's programs.
pub(crate) const ABSENT: Payer = (0, Account::Absent);

/// The account that is charged for what a keeper keeps.
pub(crate) fn billed(keeper: Payer) -> Payer {
    if keeper == ABSENT { LAPSES } else { keeper }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Usage {
    /// Only those that are not zero.
    costs: BTreeMap<Payer, Cost>,
    data_bytes: u64,
}

impl Usage {
    /// Charges `new` in place of `old`, which was charged before.
    pub fn recharge(&mut self, payer: Payer, old: Cost, new: Cost) {
        let cost = self.costs.entry(payer).or_default();
        cost.memory_bytes = cost.memory_bytes + new.memory_bytes - old.memory_bytes;
        cost.data_bytes = cost.data_bytes + new.data_bytes - old.data_bytes;
        cost.flash_bytes = cost.flash_bytes + new.flash_bytes - old.flash_bytes;
        cost.external_bytes = cost.external_bytes + new.external_bytes - old.external_bytes;
        cost.shared_bytes = cost.shared_bytes + new.shared_bytes - old.shared_bytes;
        if *cost == Cost::default() {
            self.costs.remove(&payer);
        }
        self.data_bytes = self.data_bytes + new.data_bytes - old.data_bytes;
    }

    pub fn of(&self, uid: u32, account: Account) -> Cost {
        self.costs.get(&(uid, account)).copied().unwrap_or_default()
    }

    /// All that counts against a user's share.
    pub fn total_of(&self, uid: u32) -> Cost {
        let accounts = self.costs.range((uid, Account::Arrays)..=(uid, Account::Pins));
        accounts.fold(Cost::default(), |sum, (_, &cost)| sum + cost)
    }

    /// Each user that pays for something, once for each of its accounts.
    pub fn users(&self) -> impl Iterator<Item = u32> {
        self.costs.keys().map(|&(uid, _)| uid)
    }

    /// Of all users. An old version counts once for each user who keeps it.
    pub fn data_bytes(&self) -> u64 {
        self.data_bytes
    }
}
