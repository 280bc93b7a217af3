//! Which array takes a deleted one's place. See [`crate::directory::arrays::Successions`].

use std::collections::{BTreeMap, BTreeSet};

use crate::proto::{Access, ArrayId, ArrayInfo, STAGING_PREFIX};
use itertools::Itertools;

use crate::directory::Directory;
use crate::directory::snapshot::Snapshot;

impl Directory {
    /// Notes that an array of this name is being freed. Whatever has the name by now has replaced it.
    pub(crate) fn note_successor(&mut self, id: ArrayId, name: &str) {
        if let Some(array) = self.arrays.get(id).filter(|_| !name.starts_with(STAGING_PREFIX)) {
            let access = array.access;
            self.arrays.successions.note_deletion(id, name, access);
            let namesake = self.arrays.tree.find(name);
            let restored = self.restored_forms(id, namesake);
            let mut left = self.arrays.successions.forms_with(id);
            for &(ids, access) in &restored {
                self.arrays.successions.give_to_copy(ids, access);
            }
            let key = |id| self.arrays.successions.key_of(id);
            let taken = BTreeSet::from_iter(restored.iter().map(|&([_, copy], _)| key(copy)));
            left.retain(|&form| !taken.contains(&key(form)));
            let heir = restored.last().map(|&([_, copy], _)| copy).or(namesake);
            let last = left.iter().max_by_key(|&&form| form == id);
            last.zip(heir).into_iter().for_each(|(&form, heir)| self.succeed(form, heir));
        }
    }

    /// Notes that an array, which may still be hidden, is a restored copy of another.
    pub(crate) fn note_restored(&mut self, ids @ [source, _]: [ArrayId; 2]) {
        let arrays = &self.arrays;
        let Some(access) = arrays.get(source).map(|it| arrays.access_now(it)) else { return };
        let forms = arrays.successions.forms_with(source);
        let is_anothers_copy = |&form: &ArrayId| {
            arrays.tree.is_hidden(form) && arrays.successions.heir(source) != Some(form)
        };
        if forms.iter().any(|&form| arrays.tree.is_visible(form)) {
            self.arrays.successions.note_copy(ids);
        } else if forms.iter().any(is_anothers_copy) {
            self.arrays.successions.give_to_copy(ids, access);
        } else {
            self.arrays.successions.join(ids, access);
        }
    }

    /// The forms of an array that is being freed whose copies now stand for them, with the copies'
    /// permissions. None does if the array lives on in a `namesake` that the same restore did not make.
    fn restored_forms(
        &self,
        id: ArrayId,
        namesake: Option<ArrayId>,
    ) -> Vec<([ArrayId; 2], Access)> {
        let arrays = &self.arrays;
        let pair = |form, copy| {
            let (old, copy) = (arrays.get(form)?, arrays.get(copy)?);
            let stands_for_it = arrays.tree.is_visible(copy.id)
                && arrays.access_now(old).owner == copy.access.owner
                && namesake
                    .is_none_or(|it| arrays.published_at(it) == arrays.published_at(copy.id));
            stands_for_it.then_some(([form, copy.id], copy.access))
        };
        let with_copy = |form| {
            let pairs = arrays.successions.copies(form).filter_map(|copy| pair(form, copy));
            pairs.max_by_key(|&([_, copy], _)| arrays.published_at(copy))
        };
        arrays.successions.forms_with(id).into_iter().filter_map(with_copy).collect()
    }

    /// Format 8 did not record what replaced an array. It is taken to be what has the array's place in
    /// its group, as the newest snapshot of it shows that, or else what has its last name.
    pub(crate) fn find_successors_of_format_8(&mut self) {
        let (arrays, mut pairs) = (&self.arrays, BTreeMap::new());
        for snapshot in self.catalog.snapshots.values().sorted_by_key(|it| it.version) {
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
