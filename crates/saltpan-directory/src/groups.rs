//! Which groups each user was in when they changed the catalog, as the kernel told their node.
//!
//! An array has only one group, so it does not show that its owner is in the one that shares a dataset.
//! This does. It grants no access, and says no more than the owner could have shown then with `chown`.

use std::collections::BTreeMap;

use saltpan_proto::{User, Version};
use serde::{Deserialize, Serialize};

/// Nobody pays for these records, so there are no more than this for one user,
const MAX_PER_USER: usize = 256;
/// and this many in all.
const MAX_RECORDS: usize = 128 << 10;
const STILL_IN: Version = Version(u64::MAX);

/// For each user and a group that they have had, the first of their changes since that lacked it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Groups(BTreeMap<(u32, u32), Version>);

impl Groups {
    /// Notes a change that `user` makes at `version`.
    pub fn note(&mut self, user: &User, version: Version) {
        let (gids, mut count) = (&user.gids[..user.gids.len().min(MAX_PER_USER)], 0);
        for (&(_, gid), left_at) in self.0.range_mut((user.uid, 0)..=(user.uid, u32::MAX)) {
            *left_at = if gids.contains(&gid) { STILL_IN } else { version.min(*left_at) };
            count += 1;
        }
        for &gid in gids {
            if count < MAX_PER_USER && self.0.len() < MAX_RECORDS {
                count += usize::from(self.0.insert((user.uid, gid), STILL_IN).is_none());
            }
        }
    }

    /// Whether a user was in a group at `version`, as their last change by then shows, or at a later change.
    pub fn was_in(&self, uid: u32, gid: u32, version: Version) -> bool {
        self.0.get(&(uid, gid)).is_some_and(|&left_at| version < left_at)
    }
}
