//! Format 10 links no array to the one that replaced it. So each deleted array takes over, as its own,
//! all that its successor decided for it, and every version that was closed stays closed.

use super::{Array, Arrays};
use crate::proto::Access;

const READS: u16 = 0o044;
/// No process has this user id.
const NOBODY: u32 = u32::MAX;

impl Arrays {
    /// No command may be applied afterwards.
    pub fn unlink_successors(&mut self) {
        let replaced = self.old().filter(|it| it.is_deleted());
        let replaced = replaced.filter(|it| self.successions.key_of(it.id).is_some());
        let plan = |it: &Array| (it.id, self.access_now(it), self.successors_name(it));
        for (id, now, name) in Vec::from_iter(replaced.map(plan)) {
            self.update(id, |array| {
                // A reader had to pass its own last permissions too.
                let own = std::mem::replace(&mut array.access, now);
                array.change_past_accesses(|then| readers_of_both(then, own));
                array.spec.name = name;
            });
        }
    }

    /// The name by which a purge finds a replaced array.
    fn successors_name(&self, array: &Array) -> String {
        match (self.successions.newest(array.id), self.successions.last_name(array.id)) {
            (Some((newest, _)), _) if self.tree.is_visible(newest) => self.name(newest),
            (_, Some(name)) => name.into(),
            _ => array.spec.name.clone(),
        }
    }
}

fn readers_of_both(one: Access, other: Access) -> Access {
    if other.mode & READS == READS {
        return one;
    } else if one.mode & READS == READS {
        return other;
    }
    let kept = if one.group == other.group { other.mode } else { 0 };
    let owner = if one.owner == other.owner { one.owner } else { NOBODY };
    Access { owner, mode: one.mode & (kept | !READS), ..one }
}
