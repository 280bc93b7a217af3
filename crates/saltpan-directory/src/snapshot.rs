//! A named snapshot. It may list millions of arrays, so its clones share them.

use std::collections::BTreeMap;
use std::sync::Arc;

use imbl::{OrdMap, Vector};
use saltpan_proto::{Access, ArrayId, ArrayInfo, GroupInfo, SnapshotInfo, Version};
use serde::{Deserialize, Serialize};

/// It has the fields of [`SnapshotInfo`], and is stored as that would be.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Snapshot {
    pub name: String,
    pub owner: u32,
    pub version: Version,
    pub created_s: u64,
    pub arrays: ArrayList,
    pub groups: Vector<Arc<GroupInfo>>,
    pub ancestors: Vec<GroupInfo>,
}

impl Snapshot {
    /// The id and the permissions of the array or group that it was taken of. The root has none.
    pub fn top(&self, prefix: &str) -> Option<(ArrayId, Access)> {
        let group = self.groups.front().filter(|it| it.name == prefix);
        let array = || self.arrays.named(prefix).map(|it| (it.id, it.access));
        group.map(|it| (it.id, it.access)).or_else(array)
    }
}

impl From<SnapshotInfo> for Snapshot {
    fn from(info: SnapshotInfo) -> Self {
        let SnapshotInfo { name, owner, version, created_s, arrays, groups, ancestors } = info;
        let arrays = Vector::from_iter(arrays.into_iter().map(Arc::new)).into();
        let groups = groups.into_iter().map(Arc::new).collect();
        Self { name, owner, version, created_s, arrays, groups, ancestors }
    }
}

/// Which arrays are taken out of other users' snapshots, and up to when.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Purge {
    pub version: Version,
    /// The arrays, each with its owner at that version.
    pub owners: BTreeMap<ArrayId, u32>,
}

/// Arrays in the order of their names.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vector<Arc<ArrayInfo>>", into = "Vector<Arc<ArrayInfo>>")]
pub(crate) struct ArrayList {
    all: Vector<Arc<ArrayInfo>>,
    by_id: OrdMap<ArrayId, Arc<ArrayInfo>>,
}

impl ArrayList {
    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = &ArrayInfo> {
        self.all.iter().map(Arc::as_ref)
    }

    pub fn get(&self, id: ArrayId) -> Option<&ArrayInfo> {
        self.by_id.get(&id).map(Arc::as_ref)
    }

    pub fn named(&self, name: &str) -> Option<&ArrayInfo> {
        Some(&self.all[self.search(name).ok()?])
    }

    /// Those whose names come after this one.
    pub fn after(&self, name: &str) -> impl Iterator<Item = &ArrayInfo> {
        let first = self.search(name).map_or_else(|place| place, |place| place + 1);
        (first..self.all.len()).map(|place| &*self.all[place])
    }

    /// Its name must come after all others.
    pub fn push(&mut self, array: ArrayInfo) {
        let array = Arc::new(array);
        self.by_id.insert(array.id, array.clone());
        self.all.push_back(array);
    }

    pub fn pop(&mut self) -> Option<Arc<ArrayInfo>> {
        self.by_id.remove(&self.all.pop_back()?.id)
    }

    pub fn remove(&mut self, id: ArrayId) -> Option<Arc<ArrayInfo>> {
        let array = self.by_id.remove(&id)?;
        Some(self.all.remove(self.search(&array.spec.name).ok()?))
    }

    fn search(&self, name: &str) -> Result<usize, usize> {
        self.all.binary_search_by(|it| it.spec.name.as_str().cmp(name))
    }
}

impl From<Vector<Arc<ArrayInfo>>> for ArrayList {
    fn from(all: Vector<Arc<ArrayInfo>>) -> Self {
        Self { by_id: all.iter().map(|it| (it.id, it.clone())).collect(), all }
    }
}

impl From<ArrayList> for Vector<Arc<ArrayInfo>> {
    fn from(list: ArrayList) -> Self {
        list.all
    }
}
