//! What each path under a mount stands for.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use saltpan_client::{
    ArrayInfo, Error, ErrorKind, GroupInfo, Listing, PinnedTree, Pool, Reach, Result,
    SnapshotSummary,
};

use super::snapshot_names::SnapshotNames;
use crate::axes::last_part;
use crate::paths::{join, parent};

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

/// One of the things that an entry such as `ocean.nc` could be: a group's folder, or the file of `ocean`.
#[derive(Clone, Copy)]
struct Claim {
    form: Form,
    owner: u32,
    position: u64,
}

impl Claim {
    fn of_array(array: &ArrayInfo) -> Self {
        Self { form: Form::Array, owner: array.access.owner, position: array.position }
    }

    fn of_group(group: &GroupInfo, form: Form) -> Self {
        Self { form, owner: group.access.owner, position: group.position }
    }

    /// Of one owner's, the folder has the name. Otherwise the reader's own has it, or else the one that
    /// was there first, so that nobody can hide another user's.
    fn beats(&self, other: &Self) -> bool {
        if self.owner == other.owner {
            return self.form == Form::Folder;
        }
        let reader = rustix::process::geteuid().as_raw();
        (self.owner != reader, self.position) < (other.owner != reader, other.position)
    }
}

/// None for a name that nothing has, or that nothing may have.
fn if_found<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(Error { kind: ErrorKind::NotFound, .. } | Error { kind: ErrorKind::BadValue, .. }) => {
            Ok(None)
        }
        result => result.map(Some),
    }
}

/// The newest names, or a snapshot's.
enum Tree<'a> {
    Newest(&'a Pool),
    Kept(Arc<Listing>),
}

impl Tree<'_> {
    fn group(&self, name: &str) -> Result<Option<GroupInfo>> {
        match self {
            Self::Newest(pool) => if_found(pool.open_group(name)),
            Self::Kept(all) => Ok(all.group(name).cloned()),
        }
    }

    fn array(&self, name: &str) -> Result<Option<ArrayInfo>> {
        match self {
            Self::Newest(pool) => if_found(pool.open(name)),
            Self::Kept(all) => Ok(all.array(name).cloned()),
        }
    }

    fn children(&self, group: &str) -> Result<Listing> {
        let all = match self {
            Self::Newest(pool) => return pool.children(group),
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
    pool: Pool,
    /// A snapshot can only be listed whole, so the last one is remembered.
    last_snapshot: Mutex<Option<(SnapshotSummary, Arc<Listing>)>>,
}

impl Names {
    pub(super) fn new(pool: Pool) -> Self {
        Self { pool, last_snapshot: Mutex::default() }
    }

    /// It is empty if there is no such snapshot.
    fn tree(&self, place: &Place) -> Result<Tree<'_>> {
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

    /// Pins the arrays that `choose` takes from those in and around a place.
    pub(super) fn pin(
        &self,
        place: &Place,
        choose: impl Fn(&Listing) -> Result<Vec<ArrayInfo>>,
    ) -> Result<PinnedTree> {
        let Place { name, form, .. } = place;
        let Tree::Kept(all) = self.tree(place)? else {
            let reach = if *form == Form::Dataset { Reach::Near } else { Reach::Under };
            return self.pool.pin_tree(name, reach, choose);
        };
        let path = join(name, "");
        let groups = all.groups.iter().filter(|it| path.starts_with(&it.sort_key()));
        let lineage = Listing {
            groups: groups.cloned().collect(),
            ancestors: all.ancestors.clone(),
            version: all.version,
            ..Listing::default()
        };
        let pinned = self.pool.pin_listed(lineage, choose(&all)?)?;
        pinned.ok_or_else(|| Error::not_found(format!("the snapshot no longer has {name:?}")))
    }

    /// Where two things would have one name, a snapshot's folder comes first. See also [`Claim::beats`].
    pub(super) fn find(&self, folder: &Place, entry: &str) -> Result<Option<Place>> {
        let snapshots = self.snapshots_in(folder)?;
        if let Some(place) = snapshot_folders(folder, &snapshots).remove(entry) {
            return Ok(Some(place));
        }
        let tree = self.tree(folder)?;
        let mut found: Option<(Claim, Place)> = None;
        for (form, suffix) in SUFFIXES {
            let Some(part) = entry.strip_suffix(suffix).filter(|it| !it.is_empty()) else {
                continue;
            };
            let place = folder.child(part, form);
            let claim = match form {
                Form::Array => tree.array(&place.name)?.map(|it| Claim::of_array(&it)),
                _ => tree.group(&place.name)?.map(|it| Claim::of_group(&it, form)),
            };
            if let Some(claim) =
                claim.filter(|it| found.as_ref().is_none_or(|(old, _)| it.beats(old)))
            {
                found = Some((claim, place));
            }
        }
        if found.is_some() {
            snapshots.check_uncontested(folder.snapshot.as_deref().unwrap_or(""), entry)?;
        }
        Ok(found.map(|(_, place)| place))
    }

    pub(super) fn entries(&self, folder: &Place) -> Result<BTreeMap<String, Form>> {
        let Listing { arrays, groups, .. } = self.tree(folder)?.children(&folder.name)?;
        let mut claims = BTreeMap::new();
        for (form, suffix) in SUFFIXES {
            let mut add = |name: &str, claim: Claim| {
                let kept = claims.entry(format!("{}{suffix}", last_part(name))).or_insert(claim);
                if claim.beats(kept) {
                    *kept = claim;
                }
            };
            match form {
                Form::Array => arrays.iter().for_each(|it| add(&it.spec.name, Claim::of_array(it))),
                _ => groups.iter().for_each(|it| add(&it.name, Claim::of_group(it, form))),
            }
        }
        let mut entries = BTreeMap::from_iter(claims.into_iter().map(|(name, it)| (name, it.form)));
        let folders = snapshot_folders(folder, &self.snapshots_in(folder)?);
        entries.extend(folders.into_keys().map(|it| (it, Form::Folder)));
        Ok(entries)
    }

    /// It is empty for a folder in which no snapshot can lie.
    fn snapshots_in(&self, folder: &Place) -> Result<SnapshotNames> {
        let may_have_any = folder.snapshot.is_some() && folder.name.is_empty();
        let all = if may_have_any { self.pool.snapshots()? } else { Vec::new() };
        Ok(SnapshotNames { all, uid: rustix::process::geteuid().as_raw() })
    }
}

/// The entries of a folder that lead to snapshots.
fn snapshot_folders(folder: &Place, snapshots: &SnapshotNames) -> BTreeMap<String, Place> {
    let above = match &folder.snapshot {
        _ if !folder.name.is_empty() => return BTreeMap::new(),
        None => return [(SNAPSHOTS.into(), Place::top(Some(String::new())))].into(),
        Some(above) => above,
    };
    let entry = |part: &str| (part.into(), Place::top(Some(join(above, part))));
    snapshots.entries(above).into_iter().map(entry).collect()
}
