//! Finding arrays and groups by name, and describing them.

use itertools::Itertools;
use saltpan_proto::{
    ArrayId, ArrayInfo, ArraySpec, Error, GroupInfo, Reach, Reason, Result, User, Version,
    check_name,
};

use crate::arrays::{Array, Arrays, kind};
use crate::catalog::Catalog;
use crate::snapshot::Snapshot;
use crate::tree::{ROOT, STAGING, Tree, Visit};

/// The parts of the directory that say what each array and group is called.
#[derive(Clone, Copy)]
pub(crate) struct Names<'a> {
    pub catalog: &'a Catalog,
    pub arrays: &'a Arrays,
}

/// An array or a group that has a name.
pub(crate) struct Named<'a> {
    pub visit: Visit<'a>,
    pub record: &'a Array,
}

impl<'a> Names<'a> {
    /// The array of this name.
    pub fn named(self, name: &str) -> Result<&'a Array> {
        self.of_kind(name, false).map(|it| it.record)
    }

    pub fn of_kind(self, name: &str, is_group: bool) -> Result<Named<'a>> {
        check_name(name)?;
        self.arrays.doubts.check_name(name)?;
        let tree = &self.arrays.tree;
        let found = tree.find(name).and_then(|id| self.with_record(tree.visit(id)?));
        let found = found.ok_or_else(|| missing(tree, name, kind(is_group)))?;
        check_kind(name, found.record, is_group).map(|()| found)
    }

    /// An array that the user owns.
    pub fn owned(self, user: &User, name: &str) -> Result<&'a Array> {
        let array = self.named(name)?;
        match array.access.may_manage(user) {
            true => Ok(array),
            false => Err(not_owned(array.kind(), name, array.access.owner)),
        }
    }

    /// What has the name `prefix` and all under it, in the order of their names, from after `after`.
    pub fn under(self, prefix: &str, after: &str) -> impl Iterator<Item = Named<'a>> + use<'a> {
        self.changed_under(prefix, after, None)
    }

    /// Likewise, without what is in groups in which nothing has changed `since` a version.
    pub fn changed_under(
        self,
        prefix: &str,
        after: &str,
        since: Option<Version>,
    ) -> impl Iterator<Item = Named<'a>> + use<'a> {
        self.arrays
            .tree
            .listing(prefix, after, since)
            .filter_map(move |visit| self.with_record(visit))
    }

    /// The groups that a listing of this `reach` has without all that is under them, and their children
    /// that it has. They come in the order of their names, from after `after`.
    pub fn beside(
        self,
        name: &str,
        reach: Reach,
        after: &'a str,
    ) -> impl Iterator<Item = Named<'a>> + use<'a> {
        let (tree, name) = (&self.arrays.tree, name.trim_end_matches('/'));
        let found = tree.find(name).filter(|&id| reach != Reach::Under && id != ROOT);
        let ancestors = found.map(|_| self.ancestors(name)).unwrap_or_default();
        let top_bytes = reach.top(name, &ancestors).len();
        let above = ancestors.iter().filter(|it| it.name.len() >= top_bytes);
        let own = found.filter(|_| reach == Reach::Near).map(|id| (id, true));
        let levels = Vec::from_iter(above.map(|it| (it.id, false)).chain(own));
        let levels = levels.into_iter().map(move |(id, groups)| tree.level(id, groups, after));
        let visits = levels.kmerge_by(|a, b| a.sort_key() < b.sort_key());
        visits.filter_map(move |visit| self.with_record(visit))
    }

    /// The groups above a name, outermost first and without their attributes.
    pub fn ancestors(self, name: &str) -> Vec<GroupInfo> {
        let tree = &self.arrays.tree;
        let parent = name.trim_end_matches('/').rsplit_once('/').map_or("", |(parent, _)| parent);
        let above = tree.lineage(tree.nearest(parent).0);
        let above = above.filter_map(|(id, _)| self.with_record(tree.visit(id)?));
        let above = above.filter(|it| it.record.is_group).map(|it| it.group_info(false));
        let mut ancestors = Vec::from_iter(above);
        ancestors.reverse();
        ancestors
    }

    fn with_record(self, visit: Visit<'a>) -> Option<Named<'a>> {
        Some(Named { record: self.arrays.get(visit.id)?, visit })
    }

    /// When a node last got its name, attributes or permissions.
    pub fn entry_version(self, id: ArrayId) -> Version {
        let described_at = self.arrays.get(id).map_or(Version(0), |it| it.last_catalog_change);
        described_at.max(self.arrays.tree.named_at(id))
    }

    /// No name, attributes or permissions at or under `prefix` have changed after this version.
    pub fn stamp(self, prefix: &str) -> Version {
        let (id, rest) = self.arrays.tree.nearest(prefix.trim_end_matches('/'));
        let group = self.arrays.tree.group(id).unwrap_or_default();
        self.entry_version(id).max(if rest.is_empty() { group.tree_at } else { group.children_at })
    }

    /// Likewise for all names, the hidden ones too.
    pub fn last_stamp(self) -> Version {
        self.stamp("").max(self.arrays.tree.group(STAGING).unwrap_or_default().tree_at)
    }

    pub fn snapshot(self, name: &str) -> Result<&'a Snapshot> {
        check_name(name)?;
        self.arrays.doubts.check_snapshot(Some(name))?;
        self.catalog.snapshots.get(name).map(|it| &**it).ok_or_else(|| {
            Error::not_found(format!("there is no snapshot {name:?}; see `saltpan snapshot ls`"))
        })
    }
}

impl Named<'_> {
    /// When anything that its description shows last changed, apart from its bytes.
    pub fn version(&self) -> Version {
        let children_at = self.visit.node.group.unwrap_or_default().children_at;
        self.record.last_catalog_change.max(self.visit.named_at).max(children_at)
    }

    /// How long the texts of its description are.
    pub fn text_bytes(&self) -> usize {
        self.record.text_bytes() - self.record.spec.name.len() + self.visit.name.len()
    }

    pub fn array_info(self, with_attrs: bool) -> ArrayInfo {
        let &Array { id, access, modified_s, ref metadata, ref spec, .. } = self.record;
        let [attrs, storage] = metadata.texts_if(with_attrs);
        let (name, dims) = (self.visit.name, metadata.dims.as_deref().map(Into::into));
        let spec = ArraySpec { name, attrs, dims, storage, ..spec.clone() };
        let (written_bytes, position) = (self.record.stored_bytes(), self.visit.node.position);
        let external_bytes = self.record.external_bytes();
        ArrayInfo {
            id,
            spec,
            access,
            written_bytes,
            modified_s,
            position,
            external_bytes,
            shared_bytes: self.record.shared_bytes(),
            archived_bytes: self.record.archived_bytes(),
            placement: self.visit.node.placement(),
        }
    }

    pub fn group_info(self, with_attrs: bool) -> GroupInfo {
        let [attrs, layout] = self.record.metadata.texts_if(with_attrs);
        GroupInfo {
            id: self.record.id,
            access: self.record.access,
            attrs,
            layout,
            position: self.visit.node.position,
            version: self.version(),
            modified_s: self.record.modified_s,
            unsettled: self.visit.node.group.is_some_and(|it| it.is_unsettled),
            uncertain: false,
            placement: self.visit.node.placement(),
            name: self.visit.name,
        }
    }
}

pub(crate) fn check_kind(name: &str, record: &Array, is_group: bool) -> Result<()> {
    let (reason, problem) = match (record.is_group, is_group) {
        (true, false) => (Reason::IsGroup, "a group; `saltpan ls` lists its arrays"),
        (false, true) => (Reason::IsArray, "an array"),
        _ => return Ok(()),
    };
    Err(reason.error_of(name, format!("there is no {} {name:?}: it is {problem}", kind(is_group))))
}

/// The error for a name that is free.
pub(crate) fn missing(tree: &Tree, name: &str, kind: &str) -> Error {
    match tree.nearest(name) {
        (STAGING, rest) if rest.contains('/') => Reason::StageGone.error_of(
            name,
            format!("the unfinished write that {name:?} belongs to has been deleted; run it again"),
        ),
        _ => {
            Error::not_found(format!("there is no {kind} {name:?}; `saltpan ls` lists the arrays"))
        }
    }
}

pub(crate) fn not_owned(kind: &str, name: &str, owner: u32) -> Error {
    let advice = "ask them or an operator";
    Error::permission_denied(format!("{kind} {name:?} belongs to user {owner}; {advice}"))
}
