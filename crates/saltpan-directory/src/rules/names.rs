//! Finding arrays by name, and listing them. No page is over twice as large as one array's attributes may be.

use std::ops::Bound;

use saltpan_proto::{
    ArrayId, ArrayInfo, ArrayListing, Error, Page, Result, SnapshotInfo, SnapshotSummary, User,
    Version, check_name,
};

use crate::arrays::{Array, Arrays};
use crate::catalog::Catalog;

/// A page ends with the item that takes it past this.
const PAGE_BYTES: usize = 256 << 10;
/// A page of changes is larger, since the listing is whole only once they fit one.
const CHANGES_BYTES: usize = 1 << 20;
/// What an item takes besides its text.
const ITEM_BYTES: usize = 256;
/// What an id is counted as, which also bounds the names that one page visits.
const ID_BYTES: usize = 16;

/// The parts of the directory that say what each array is called.
#[derive(Clone, Copy)]
pub(crate) struct Names<'a> {
    pub catalog: &'a Catalog,
    pub arrays: &'a Arrays,
}

impl<'a> Names<'a> {
    pub fn named(self, name: &str) -> Result<&'a Array> {
        check_name(name)?;
        self.catalog.names.get(name).and_then(|&id| self.arrays.get(id)).ok_or_else(|| {
            Error::NotFound(format!("there is no array {name:?}; `saltpan ls` lists the arrays"))
        })
    }

    /// The array `prefix` and those under it, by name.
    pub fn under(self, prefix: &str) -> impl Iterator<Item = &'a Array> + use<'a> {
        self.under_after(prefix, "")
    }

    /// Those of them whose names come after `after`.
    pub fn under_after(
        self,
        prefix: &str,
        after: &str,
    ) -> impl Iterator<Item = &'a Array> + use<'a> {
        let prefix = prefix.trim_end_matches('/');
        let folder = if prefix.is_empty() { String::new() } else { format!("{prefix}/") };
        let rest = (Bound::Excluded(after.max(&folder)), Bound::Unbounded);
        let inside = self.catalog.names.range::<str, _>(rest);
        let inside = inside.take_while(move |(name, _)| name.starts_with(&folder));
        let itself = self.catalog.names.get(prefix).filter(|_| prefix > after);
        let ids = itself.into_iter().chain(inside.map(|(_, id)| id));
        ids.filter_map(move |&id| self.arrays.get(id))
    }

    pub fn owned(self, user: &User, name: &str) -> Result<&'a Array> {
        let array = self.named(name)?;
        if !array.access.may_manage(user) {
            return Err(Error::PermissionDenied(format!(
                "array {name:?} belongs to user {}; ask them or an operator",
                array.access.owner
            )));
        }
        Ok(array)
    }

    /// An array whose attributes the user may change.
    pub fn described_by(self, user: &User, name: &str) -> Result<&'a Array> {
        let array = self.named(name)?;
        if array.access.may_write(user) { Ok(array) } else { self.owned(user, name) }
    }

    pub fn snapshot(self, name: &str) -> Result<&'a SnapshotInfo> {
        check_name(name)?;
        self.catalog.snapshots.get(name).ok_or_else(|| {
            Error::NotFound(format!("there is no snapshot {name:?}; see `saltpan snapshot ls`"))
        })
    }

    pub fn list_arrays(self, listing: &ArrayListing) -> Result<Page<ArrayInfo>> {
        let ArrayListing { prefix, snapshot, with_attrs, after, changed_after } = listing;
        let after = after.as_deref().unwrap_or("");
        let text_bytes = |ArrayInfo { spec, .. }: &ArrayInfo| {
            spec.name.len() + spec.dtype.len() + spec.attrs.len()
        };
        let Some(name) = snapshot else {
            let arrays = self.under_after(prefix, after).map(|array| match changed_after {
                Some(stamp) if array.last_catalog_change <= *stamp => Listed::Unchanged(array.id),
                _ => Listed::Item(array.info(*with_attrs)),
            });
            let most_bytes = if changed_after.is_some() { CHANGES_BYTES } else { PAGE_BYTES };
            return Ok(page(arrays, text_bytes, most_bytes, self.catalog.stamp(prefix)));
        };
        let snapshot = self.snapshot(name)?;
        if !prefix.is_empty() || !with_attrs {
            return Err(Error::BadValue("a snapshot's arrays are listed whole".into()));
        }
        let first = snapshot.arrays.partition_point(|array| *array.spec.name <= *after);
        let arrays = snapshot.arrays[first..].iter().cloned().map(Listed::Item);
        Ok(page(arrays, text_bytes, PAGE_BYTES, snapshot.version))
    }

    pub fn list_snapshots(self, after: Option<&str>) -> Page<SnapshotSummary> {
        let rest = (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        let summaries = self.catalog.snapshots.range::<str, _>(rest).map(|(name, snapshot)| {
            let (owner, version) = (snapshot.owner, snapshot.version);
            SnapshotSummary {
                name: name.clone(),
                owner,
                version,
                created_s: snapshot.created_s,
                arrays: snapshot.arrays.len() as u64,
            }
        });
        page(summaries.map(Listed::Item), |summary| summary.name.len(), PAGE_BYTES, Version(0))
    }
}

enum Listed<T> {
    Item(T),
    Unchanged(ArrayId),
}

fn page<T>(
    rest: impl Iterator<Item = Listed<T>>,
    text_bytes: impl Fn(&T) -> usize,
    most_bytes: usize,
    stamp: Version,
) -> Page<T> {
    let mut page = Page { items: Vec::new(), unchanged: Vec::new(), is_last: true, stamp };
    let mut bytes = 0;
    for listed in rest {
        if bytes >= most_bytes {
            return Page { is_last: false, ..page };
        }
        match listed {
            Listed::Item(item) => {
                bytes += ITEM_BYTES + text_bytes(&item);
                page.items.push(item);
            }
            Listed::Unchanged(id) => {
                bytes += ID_BYTES;
                page.unchanged.push(id);
            }
        }
    }
    page
}
