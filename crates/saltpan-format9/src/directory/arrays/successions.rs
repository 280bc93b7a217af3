//! Arrays that have replaced each other, as rewrites and restores do. To their users they are one array.
//!
//! Each of its *forms* has an id and a record of its own, and a snapshot names the form that it saw.
//! What `chmod`, `chown` and `purge` do to the newest form holds for them all.
//!
//! A restored copy is the array that it was copied from. Any other is the one whose name it takes.

use crate::proto::{Access, ArrayId};
use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};

use super::links::Links;

/// Names a succession.
type Key = u64;

/// An array that has no other form is in none of these.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Successions {
    keys: OrdMap<ArrayId, Key>,
    forms: OrdSet<(Key, ArrayId)>,
    shared: OrdMap<Key, Shared>,
    /// What has replaced each form.
    heirs: Links,
    /// The form that each restored copy is to stand for, once that form's array has gone.
    originals: Links,
}

/// What the forms of one array share.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Shared {
    /// The form that joined last. A restore's copy joins while it is hidden, and may never get its name.
    newest: ArrayId,
    /// Those of the last form that had a name, for when `newest` has none.
    access: Access,
    /// The name under which a form was last deleted.
    last_name: String,
    count: u64,
}

impl Successions {
    /// The newest form of an array that has several, and the permissions if that has no name.
    pub fn newest(&self, id: ArrayId) -> Option<(ArrayId, Access)> {
        self.shared.get(self.keys.get(&id)?).map(|it| (it.newest, it.access))
    }

    /// The name under which one of an array's forms was last deleted.
    pub fn last_name(&self, id: ArrayId) -> Option<&str> {
        Some(&*self.shared.get(self.keys.get(&id)?)?.last_name).filter(|it| !it.is_empty())
    }

    /// The same for all forms of one array.
    pub fn key_of(&self, id: ArrayId) -> Option<Key> {
        self.keys.get(&id).copied()
    }

    pub fn forms(&self, key: Key) -> impl Iterator<Item = ArrayId> {
        self.forms.range((key, ArrayId(0))..=(key, ArrayId(u64::MAX))).map(|&(_, id)| id)
    }

    /// Those that last lost a form under this name. That form itself may have been collected.
    pub fn last_named(&self, name: &str) -> impl Iterator<Item = Key> {
        self.shared.iter().filter(move |(_, it)| it.last_name == name).map(|(&key, _)| key)
    }

    /// Makes an old array and a new one, with all their forms, into one.
    pub fn join(&mut self, ids: [ArrayId; 2], access: Access) {
        let mut keys = ids.map(|id| self.key_of(id).unwrap_or_else(|| self.start(id, access)));
        keys.sort_by_key(|key| self.shared.get(key).map(|it| it.count));
        let [smaller, larger] = keys;
        if smaller != larger {
            self.dissolve(smaller).into_iter().for_each(|id| self.add(larger, id));
        }
        self.set_newest(ids[1], access);
        self.heirs.set(ids[0], ids[1]);
        let inherited = self.originals.unset(ids[0]);
        if let Some(original) = self.originals.target(ids[1]).or(inherited) {
            self.originals.set(ids[1], original);
        }
    }

    /// All the forms of an array, which may have only this one.
    pub fn forms_with(&self, id: ArrayId) -> Vec<ArrayId> {
        self.key_of(id).map_or_else(|| vec![id], |key| self.forms(key).collect())
    }

    pub fn heir(&self, id: ArrayId) -> Option<ArrayId> {
        self.heirs.target(id)
    }

    pub fn copies(&self, id: ArrayId) -> impl Iterator<Item = ArrayId> {
        self.originals.sources(id)
    }

    pub fn note_copy(&mut self, [source, copy]: [ArrayId; 2]) {
        self.originals.set(copy, source);
    }

    /// Takes a form, and those that it has replaced, from their array, and gives them to its copy.
    pub fn give_to_copy(&mut self, [source, copy]: [ArrayId; 2], access: Access) {
        self.originals.unset(copy);
        self.originals.redirect(source, Some(copy));
        self.heirs.unset(source);
        let key = self.key_of(copy).unwrap_or_else(|| self.start(copy, access));
        let mut waiting = vec![source];
        while let Some(form) = waiting.pop() {
            waiting.extend(self.heirs.sources(form));
            self.leave(form, |_| false);
            self.add(key, form);
        }
        self.heirs.set(source, copy);
    }

    pub fn set_newest(&mut self, id: ArrayId, access: Access) {
        self.shared_mut(id).into_iter().for_each(|it| (it.newest, it.access) = (id, access));
    }

    pub fn note_deletion(&mut self, id: ArrayId, name: &str, access: Access) {
        if let Some(shared) = self.shared_mut(id) {
            (shared.last_name, shared.access) = (name.into(), access);
        }
    }

    /// Forgets a form of which no version is left. A last form that `exists` speaks for itself, but a
    /// deleted one must stay as closed as its successors were.
    pub fn remove(&mut self, id: ArrayId, exists: impl Fn(ArrayId) -> bool) {
        let heir = self.heirs.unset(id);
        self.heirs.redirect(id, heir);
        self.originals.unset(id);
        self.originals.redirect(id, None);
        self.leave(id, exists);
    }

    fn leave(&mut self, id: ArrayId, exists: impl Fn(ArrayId) -> bool) {
        let Some(key) = self.keys.remove(&id) else { return };
        self.forms.remove(&(key, id));
        let Some(shared) = self.shared.get_mut(&key) else { return };
        shared.count -= 1;
        if shared.count <= 1 && self.forms(key).all(exists) {
            self.dissolve(key);
        }
    }

    fn shared_mut(&mut self, id: ArrayId) -> Option<&mut Shared> {
        self.shared.get_mut(self.keys.get(&id)?)
    }

    fn start(&mut self, id: ArrayId, access: Access) -> Key {
        let key = self.shared.get_max().map_or(0, |(last, _)| last + 1);
        self.shared.insert(key, Shared { newest: id, access, last_name: String::new(), count: 0 });
        self.add(key, id);
        key
    }

    fn add(&mut self, key: Key, id: ArrayId) {
        self.keys.insert(id, key);
        self.forms.insert((key, id));
        self.shared_mut(id).into_iter().for_each(|it| it.count += 1);
    }

    /// Returns the forms that it had.
    fn dissolve(&mut self, key: Key) -> Vec<ArrayId> {
        let ids = Vec::from_iter(self.forms(key));
        self.shared.remove(&key);
        for &id in &ids {
            self.keys.remove(&id);
            self.forms.remove(&(key, id));
        }
        ids
    }
}
