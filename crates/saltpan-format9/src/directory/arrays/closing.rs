//! A change of an array closes all its old versions to those who may not read it at that moment.
//!
//! So an owner can close an array, overwrite what must not be seen, and open it again.

use crate::proto::{Access, ArrayId, STAGING_PREFIX, Version};

use super::Arrays;

const GROUP_READS: u16 = 0o040;
const OTHERS_READ: u16 = 0o004;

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
        let mut forms = self.successions.forms_with(id);
        forms.retain(|&form| {
            self.get(form).is_some_and(|it| it.past_accesses().any(|then| both(then, now) != then))
        });
        // A hidden copy may never take the array's place.
        if forms.is_empty() || self.name(id).starts_with(STAGING_PREFIX) {
            return;
        }
        for form in forms {
            self.update(form, |array| array.change_past_accesses(|then| both(then, now)));
        }
    }
}

fn is_public(access: Access) -> bool {
    access.mode & (GROUP_READS | OTHERS_READ) == GROUP_READS | OTHERS_READ
}

/// Permissions for those who may read by both. The members of two groups at once cannot be told.
fn both(then: Access, now: Access) -> Access {
    if is_public(then) {
        return now;
    }
    let kept = if then.group == now.group { now.mode } else { 0 };
    // A new owner is taken to be in the array's group, and so keeps what that could read.
    let is_inherited = then.group == now.group && then.mode & GROUP_READS != 0;
    let owner = if is_inherited { now.owner } else { then.owner };
    Access { owner, mode: then.mode & (kept | !(GROUP_READS | OTHERS_READ)), ..then }
}
