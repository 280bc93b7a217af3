//! Which array takes a deleted one's place. See [`crate::arrays::Successions`].

use saltpan_proto::{ArrayId, ArrayInfo, STAGING_PREFIX};

use crate::Directory;
use crate::snapshot::Snapshot;

impl Directory {
    /// Notes that an array of this name is being freed. Whatever has the name by now has replaced it.
    pub(crate) fn note_successor(&mut self, id: ArrayId, name: &str) {
        if let Some(array) = self.arrays.get(id).filter(|_| !name.starts_with(STAGING_PREFIX)) {
            let access = array.access;
            self.arrays.successions.note_deletion(id, name, access);
            self.arrays.tree.find(name).into_iter().for_each(|heir| self.succeed(id, heir));
        }
    }

    /// Format 8 did not record what replaced an array. It is taken to be what has the array's place in
    /// its group, wherever a snapshot shows that to have moved, or else what has its last name.
    pub(crate) fn find_successors_of_format_8(&mut self) {
        let (arrays, mut pairs) = (&self.arrays, Vec::new());
        for snapshot in self.catalog.snapshots.values() {
            for saved in snapshot.arrays.iter().filter(|it| arrays.existing(it.id).is_err()) {
                let namesake = || arrays.tree.find(&arrays.name(saved.id));
                let heir = self.in_place_of(saved, snapshot).or_else(namesake);
                pairs.extend(heir.map(|heir| (saved.id, heir)));
            }
        }
        pairs.into_iter().for_each(|(id, heir)| self.succeed(id, heir));
    }

    fn in_place_of(&self, saved: &ArrayInfo, snapshot: &Snapshot) -> Option<ArrayId> {
        let (home, leaf) = saved.spec.name.rsplit_once('/')?;
        let key = format!("{home}/");
        let group = match snapshot.groups.binary_search_by(|it| it.sort_key().cmp(&key)) {
            Ok(at) => &*snapshot.groups[at],
            Err(_) => snapshot.ancestors.iter().find(|it| it.name == home)?,
        };
        self.arrays.tree.child(group.id, leaf)
    }

    /// Another user's array is no successor: its owner could close or purge what is not theirs.
    fn succeed(&mut self, id: ArrayId, heir: ArrayId) {
        let Some((old, new)) = self.arrays.get(id).zip(self.arrays.get(heir)) else { return };
        let access = new.access;
        if !old.is_group
            && !new.is_group
            && self.arrays.access_now(old).owner == access.owner
            && self.arrays.tree.is_visible(heir)
        {
            self.arrays.successions.join([id, heir], access);
        }
    }
}
