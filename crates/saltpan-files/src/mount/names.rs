//! What each path under a mount stands for.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use saltpan_client::{ArrayInfo, Error, GroupInfo, Listing, Pool, Result, SnapshotSummary};

use crate::classic::last_part;

const SNAPSHOTS: &str = ".snapshots";
const SUFFIXES: [(Form, &str); 3] =
    [(Form::Folder, ""), (Form::Dataset, ".nc"), (Form::Array, ".npy")];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Form {
    Folder,
    Dataset,
    Array,
}

/// A file or a folder, at no version in particular.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Place {
    /// A snapshot's name. For a folder with no `name`, it may be only the first parts of one, or empty.
    pub(super) snapshot: Option<String>,
    /// An array's or a group's. Empty for the top.
    pub(super) name: String,
    pub(super) form: Form,
}

impl Place {
    pub(super) fn top(snapshot: Option<String>) -> Self {
        Self { snapshot, name: String::new(), form: Form::Folder }
    }

    fn child(&self, part: &str, form: Form) -> Self {
        Self { snapshot: self.snapshot.clone(), name: join(&self.name, part), form }
    }
}

pub(super) fn join(group: &str, part: &str) -> String {
    if group.is_empty() { part.into() } else { format!("{group}/{part}") }
}

pub(super) fn parent(name: &str) -> &str {
    name.rsplit_once('/').map_or("", |(parent, _)| parent)
}

/// None for a name that nothing has, or that nothing may have.
pub(super) fn if_found<T>(result: Result<T>) -> Result<Option<T>> {
    match result.map_err(Error::without_reason) {
        Err(Error::NotFound(_) | Error::BadValue(_)) => Ok(None),
        result => result.map(Some),
    }
}

/// The newest names, or a snapshot's.
pub(super) enum Tree<'a> {
    Newest(&'a Pool),
    Kept(Arc<Listing>),
}

impl Tree<'_> {
    pub(super) fn group(&self, name: &str) -> Result<Option<GroupInfo>> {
        match self {
            Self::Newest(pool) => if_found(pool.open_group(name)),
            Self::Kept(all) => {
                Ok(all.groups.iter().chain(&all.ancestors).find(|it| it.name == name).cloned())
            }
        }
    }

    pub(super) fn array(&self, name: &str) -> Result<Option<ArrayInfo>> {
        match self {
            Self::Newest(pool) => if_found(pool.open(name)),
            Self::Kept(all) => {
                let found = all.arrays.binary_search_by_key(&name, |it| &it.spec.name);
                Ok(found.ok().map(|at| all.arrays[at].clone()))
            }
        }
    }

    pub(super) fn children(&self, group: &str, with_attrs: bool) -> Result<Listing> {
        let all = match self {
            Self::Newest(pool) => return pool.children(group, with_attrs),
            Self::Kept(all) => all,
        };
        let arrays = all.arrays.iter().filter(|it| parent(&it.spec.name) == group);
        let groups = all.groups.iter().chain(&all.ancestors).filter(|it| parent(&it.name) == group);
        Ok(Listing {
            arrays: arrays.cloned().collect(),
            groups: groups.cloned().collect(),
            ..Listing::default()
        })
    }
}

pub(super) struct Names {
    pub(super) pool: Pool,
    /// A snapshot can only be listed whole, so the last one is remembered.
    last_snapshot: Mutex<Option<(SnapshotSummary, Arc<Listing>)>>,
}

impl Names {
    pub(super) fn new(pool: Pool) -> Self {
        Self { pool, last_snapshot: Mutex::default() }
    }

    /// It is empty if there is no such snapshot.
    pub(super) fn tree(&self, place: &Place) -> Result<Tree<'_>> {
        let Some(name) = &place.snapshot else { return Ok(Tree::Newest(&self.pool)) };
        let Some(summary) = self.pool.snapshots()?.into_iter().find(|it| it.name == *name) else {
            return Ok(Tree::Kept(Arc::default()));
        };
        if let Some((_, listing)) = self.last_snapshot.lock().as_ref().filter(|it| it.0 == summary)
        {
            return Ok(Tree::Kept(Arc::clone(listing)));
        }
        let listing = Arc::new(self.pool.open_snapshot(name)?);
        *self.last_snapshot.lock() = Some((summary, Arc::clone(&listing)));
        Ok(Tree::Kept(listing))
    }

    /// Where two things would have one name, a snapshot's folder comes first, and then a group's.
    pub(super) fn find(&self, folder: &Place, entry: &str) -> Result<Option<Place>> {
        if let Some(place) = self.snapshot_folders(folder)?.remove(entry) {
            return Ok(Some(place));
        }
        let tree = self.tree(folder)?;
        for (form, suffix) in SUFFIXES {
            let Some(part) = entry.strip_suffix(suffix).filter(|it| !it.is_empty()) else {
                continue;
            };
            let place = folder.child(part, form);
            let exists = match form {
                Form::Array => tree.array(&place.name)?.is_some(),
                _ => tree.group(&place.name)?.is_some(),
            };
            if exists {
                return Ok(Some(place));
            }
        }
        Ok(None)
    }

    pub(super) fn entries(&self, folder: &Place) -> Result<BTreeMap<String, Form>> {
        let Listing { arrays, groups, .. } = self.tree(folder)?.children(&folder.name, false)?;
        let mut entries = BTreeMap::new();
        for (form, suffix) in SUFFIXES.into_iter().rev() {
            let entry = |name| (format!("{}{suffix}", last_part(name)), form);
            match form {
                Form::Array => entries.extend(arrays.iter().map(|it| entry(&it.spec.name))),
                _ => entries.extend(groups.iter().map(|it| entry(&it.name))),
            }
        }
        entries.extend(self.snapshot_folders(folder)?.into_keys().map(|it| (it, Form::Folder)));
        Ok(entries)
    }

    /// The entries that lead to snapshots. A name such as `daily/7` takes two levels.
    fn snapshot_folders(&self, folder: &Place) -> Result<BTreeMap<String, Place>> {
        let above = match &folder.snapshot {
            _ if !folder.name.is_empty() => return Ok(BTreeMap::new()),
            None => return Ok([(SNAPSHOTS.into(), Place::top(Some(String::new())))].into()),
            Some(above) => above,
        };
        let entry = |snapshot: &SnapshotSummary| {
            let part = snapshot.name.strip_prefix(&join(above, ""))?.split('/').next()?;
            Some((part.into(), Place::top(Some(join(above, part)))))
        };
        Ok(self.pool.snapshots()?.iter().filter_map(entry).collect())
    }
}
