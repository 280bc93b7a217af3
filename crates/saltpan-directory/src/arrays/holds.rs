//! The versions at which batches began. Nobody knows beforehand which arrays a batch's parts will
//! read, so each of these pins every array that its user may read.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use saltpan_proto::{User, Version};
use serde::{Deserialize, Serialize};

use super::Array;
use crate::usage::{Account, Payer};

/// Each is compared with every array that has old versions.
const MAX_GROUPS: usize = 1024;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Holds {
    users: BTreeMap<Version, User>,
    counts: BTreeMap<u32, usize>,
    /// The end and the start of each batch that has ended, in order of their ends. A part's own pin
    /// may not have been reported yet, so the hold stays until every node has reported since.
    ended: VecDeque<(Version, Version)>,
}

impl Holds {
    pub fn insert(&mut self, version: Version, user: &User) {
        let gids = user.gids.iter().take(MAX_GROUPS).copied().collect();
        self.users.insert(version, User { gids, job: None, ..*user });
        *self.counts.entry(user.uid).or_default() += 1;
    }

    pub fn end(&mut self, version: Version, now: Version) {
        self.ended.push_back((now, version));
    }

    pub fn len(&self) -> usize {
        self.users.len()
    }

    /// The version at which the oldest began.
    pub fn oldest(&self) -> Option<Version> {
        self.users.keys().next().copied()
    }

    pub fn count_of(&self, uid: u32) -> usize {
        self.counts.get(&uid).copied().unwrap_or(0)
    }

    /// Whether a batch of this user's began at one of these versions.
    pub fn has_any(&self, uid: u32, versions: Range<Version>) -> bool {
        self.users.range(versions).any(|(_, user)| user.uid == uid)
    }

    /// The horizon from which a collection would drop a hold.
    pub fn next_end(&self) -> Option<Version> {
        self.ended.front().map(|&(end, _)| end)
    }

    pub fn collect(&mut self, horizon: Version) {
        let passed = self.ended.partition_point(|&(end, _)| end <= horizon);
        for (_, version) in self.ended.drain(..passed) {
            let count = self.users.remove(&version).and_then(|user| self.counts.get_mut(&user.uid));
            count.into_iter().for_each(|count| *count -= 1);
        }
    }

    /// Not counting those that have ended.
    pub fn open_count_of(&self, uid: u32) -> usize {
        let is_own = |version| self.users.get(version).is_some_and(|user| user.uid == uid);
        let ended = self.ended.iter().filter(|(_, version)| is_own(version)).count();
        self.count_of(uid).saturating_sub(ended)
    }

    /// The version at which each batch that has not ended began, and its user.
    pub fn open(&self) -> impl Iterator<Item = (Version, &User)> {
        let all = self.users.iter().map(|(&version, user)| (version, user));
        all.filter(|(version, _)| self.ended.iter().all(|(_, began)| began != version))
    }

    /// Those of [`Self::on`] whose batches have not ended.
    pub fn open_on<'a>(&'a self, array: &'a Array) -> impl Iterator<Item = Version> + 'a {
        let versions = self.on(array).map(|(version, _)| version);
        versions.filter(|version| self.ended.iter().all(|(_, began)| began != version))
    }

    /// The versions of `array` that are held, and who pays for each.
    pub fn on<'a>(&'a self, array: &'a Array) -> impl Iterator<Item = (Version, Payer)> + 'a {
        let readers = self.users.iter().filter(|(_, user)| array.may_read(user));
        readers.map(|(&version, user)| {
            let is_own = user.uid == array.access.owner;
            (version, (user.uid, if is_own { Account::Pins } else { Account::Batches }))
        })
    }
}
