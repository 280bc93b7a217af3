//! The catalog as it was at one version, while a large snapshot of it is listed over many log entries.

use std::sync::Arc;

use imbl::OrdMap;
use saltpan_proto::{ArrayId, User, Version};
use serde::{Deserialize, Serialize};

use super::array::Array;
use crate::tree::Tree;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Capture {
    pub version: Version,
    pub user: User,
    pub prefix: String,
    /// It shares with the present tree all that has not changed.
    pub tree: Tree,
    /// The sort key of the last name that has been listed.
    pub listed_to: String,
    /// The records that have yet to be listed and may have changed, as they were.
    pub saved: OrdMap<ArrayId, Arc<SavedRecord>>,
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SavedRecord {
    /// See [`Array::without_bytes`].
    pub record: Array,
    pub stored_bytes: u64,
    #[serde(default)]
    pub external_bytes: u64,
    #[serde(default)]
    pub archived_bytes: u64,
}

impl Capture {
    /// Whether the snapshot has this array, or is going to.
    pub fn has(&self, record: &Array) -> bool {
        record.snapshots.contains_key(&self.version)
            || (self.is_unsaved(record.id) && record.may_read(&self.user))
    }

    /// Whether a record has yet to be listed, and has not changed.
    fn is_unsaved(&self, id: ArrayId) -> bool {
        let is_ahead = |key: String| key > self.listed_to;
        !self.saved.contains_key(&id)
            && self.tree.sort_key_under(&self.prefix, id).is_some_and(is_ahead)
    }

    /// Call it before any change to a record. One that has yet to be listed is saved, and from then
    /// on keeps the snapshot's version.
    pub fn save(&mut self, record: &mut Array) {
        if !self.is_unsaved(record.id) {
            return;
        }
        let saved = SavedRecord {
            record: record.without_bytes(),
            stored_bytes: record.stored_bytes(),
            external_bytes: record.external_bytes(),
            archived_bytes: record.archived_bytes(),
        };
        self.saved.insert(record.id, saved.into());
        if record.may_read(&self.user) {
            record.snapshots.insert(self.version, self.user.uid);
        }
    }
}
