//! A change of an array closes all its old versions to those who may not read it at that moment.
//!
//! So an owner can close an array, overwrite what must not be seen, and open it again.

use saltpan_proto::{Access, ArrayId, Version};

use super::Arrays;

const GROUP_READS: u16 = 0o040;
const OTHERS_READ: u16 = 0o004;
/// No process has this user id.
const NOBODY: u32 = u32::MAX;

impl Arrays {
    /// Call it once an array has been written or deleted, with the version of its write `before` that.
    pub fn close_old_versions(&mut self, id: ArrayId, before: Version) {
        let Some(array) = self.get(id).filter(|it| it.target.is_none()) else { return };
        let now = array.access;
        // That write has closed them already, if it was made under the same name and permissions.
        let is_done = || array.last_catalog_change.max(self.published_at(id)) < before;
        if is_public(now) || (!array.is_deleted() && is_done()) {
            return;
        }
        if array.past_accesses().any(|then| both(then, now) != then) {
            self.update(id, |array| array.change_past_accesses(|then| both(then, now)));
        }
    }
}

fn is_public(access: Access) -> bool {
    access.mode & (GROUP_READS | OTHERS_READ) == GROUP_READS | OTHERS_READ
}

/// Permissions for those who may read by both. Nothing tells who is in a group, so the members of two
/// groups are left out, and so is an owner of only one of the two.
fn both(then: Access, now: Access) -> Access {
    if is_public(then) {
        return now;
    }
    let kept = if then.group == now.group { now.mode } else { 0 };
    let owner = if then.owner == now.owner { now.owner } else { NOBODY };
    Access { owner, mode: then.mode & (kept | !(GROUP_READS | OTHERS_READ)), ..then }
}
