//! Who has been given whose arrays.
//!
//! Nothing links an array to those that it replaced, and they stay their last owner's when it changes
//! hands. So a purge must also look at the deleted arrays of all who have given its user one.

use imbl::OrdMap;
use saltpan_proto::Version;
use serde::{Deserialize, Serialize};

use crate::Directory;

/// A giver who stands for every user. No user has this id.
const ANYBODY: u32 = u32::MAX;

impl Directory {
    /// For a state of a format that did not record gifts: any user's arrays may have been anybody's until now.
    pub fn note_unknown_gifts(&mut self) {
        for uid in Vec::from_iter(self.arrays.usage.users()) {
            self.arrays.gifts.note(ANYBODY, uid, self.version);
        }
    }
}

/// By taker and giver, the last version at which an array of the giver's left for the taker, perhaps
/// by way of others. It has at most one entry for each pair of users.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Gifts(OrdMap<(u32, u32), Version>);

impl Gifts {
    pub fn note(&mut self, giver: u32, taker: u32, now: Version) {
        for (from, at) in self.givers_to(giver).into_iter().chain([(giver, now)]) {
            let last = self.0.entry((taker, from)).or_default();
            *last = at.max(*last);
        }
    }

    pub fn givers_to(&self, taker: u32) -> Vec<(u32, Version)> {
        self.0.range((taker, 0)..=(taker, u32::MAX)).map(|(&(_, giver), &at)| (giver, at)).collect()
    }
}
