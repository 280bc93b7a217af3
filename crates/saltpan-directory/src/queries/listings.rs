//! Listing the catalog a page at a time. A page is never much larger than its largest item may be.

use std::ops::Bound;

use itertools::Itertools;
use saltpan_proto::{
    ArrayId, ArrayInfo, ArrayListing, Error, GroupInfo, Page, Reach, Result, SnapshotSummary,
    TreePage,
};

use crate::Directory;
use crate::snapshot::Snapshot;

/// A page ends with the item that takes it past this.
const PAGE_BYTES: usize = 256 << 10;
/// A page of changes is larger, since the listing is whole only once they fit one.
const CHANGES_BYTES: usize = 1 << 20;
/// What an item takes besides its text.
const ITEM_BYTES: usize = 256;
/// What an id is counted as, which also bounds the names that one page visits.
const ID_BYTES: usize = 16;

enum Listed {
    Array(ArrayInfo),
    Group(GroupInfo),
    Unchanged(ArrayId),
}

impl Directory {
    pub(super) fn list_tree(&self, listing: &ArrayListing) -> Result<TreePage> {
        let &ArrayListing { ref prefix, reach, ref snapshot, with_attrs, ref after, changed_after } =
            listing;
        let (names, is_first, after) = (self.names(), after.is_none(), after.as_deref());
        if let Some(name) = snapshot {
            if !prefix.is_empty() || !with_attrs {
                return Err(Error::bad_value("a snapshot's arrays are listed whole"));
            }
            return Ok(list_snapshot(names.snapshot(name)?, after));
        }
        if is_first {
            self.arrays.doubts.check_listing(prefix)?;
        }
        let after = after.unwrap_or("");
        let deep =
            (reach != Reach::Near).then(|| names.changed_under(prefix, after, changed_after));
        let deep = deep.into_iter().flatten().map(|it| (it, true));
        let shallow = names.beside(prefix, reach, after).map(|it| (it, false));
        let named = deep.merge_by(shallow, |a, b| a.0.visit.sort_key() <= b.0.visit.sort_key());
        let rest = named.map(|(it, is_deep)| {
            let is_skipped = is_deep && it.visit.is_unchanged_under(changed_after);
            let skipped = is_skipped.then_some(it.record.id);
            let key = it.visit.sort_key();
            let listed = match changed_after {
                Some(stamp) if it.version() <= stamp => Listed::Unchanged(it.record.id),
                _ if it.record.is_group => Listed::Group(it.group_info(with_attrs)),
                _ => Listed::Array(it.array_info(with_attrs)),
            };
            (key, listed, skipped)
        });
        // Which of the groups above are listed depends on all of them.
        let outermost = prefix.split('/').next().filter(|_| reach != Reach::Under);
        Ok(TreePage {
            ancestors: if is_first { names.ancestors(prefix) } else { Vec::new() },
            stamp: names.stamp(outermost.unwrap_or(prefix)),
            version: self.version,
            ..page(rest, if changed_after.is_some() { CHANGES_BYTES } else { PAGE_BYTES })
        })
    }

    pub(super) fn list_snapshots(&self, after: Option<&str>) -> Page<SnapshotSummary> {
        let rest = (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        let (mut items, mut bytes) = (Vec::new(), 0);
        for (name, snapshot) in self.catalog.snapshots.range::<str, _>(rest) {
            if bytes >= PAGE_BYTES {
                return Page { items, is_last: false };
            }
            bytes += ITEM_BYTES + name.len();
            let Snapshot { owner, version, created_s, .. } = **snapshot;
            let (name, arrays) = (name.clone(), snapshot.arrays.len() as u64);
            items.push(SnapshotSummary { name, owner, version, created_s, arrays });
        }
        Page { items, is_last: true }
    }
}

fn list_snapshot(snapshot: &Snapshot, after: Option<&str>) -> TreePage {
    let Snapshot { arrays, groups, ancestors, version, .. } = snapshot;
    let last = after.unwrap_or("");
    let first_group = groups.binary_search_by(|it| it.sort_key().as_str().cmp(last));
    let groups =
        (first_group.map_or_else(|at| at, |at| at + 1)..groups.len()).map(|at| &*groups[at]);
    let arrays =
        arrays.after(last).map(|it| (it.spec.name.clone(), Listed::Array(it.clone()), None));
    let groups = groups.map(|it| (it.sort_key(), Listed::Group(it.clone()), None));
    TreePage {
        ancestors: if after.is_none() { ancestors.clone() } else { Vec::new() },
        stamp: *version,
        version: *version,
        ..page(arrays.merge_by(groups, |a, b| a.0 <= b.0), PAGE_BYTES)
    }
}

/// The first of some items, each of which comes with its sort key, and its id if what is under it is left out.
fn page(
    rest: impl Iterator<Item = (String, Listed, Option<ArrayId>)>,
    most_bytes: usize,
) -> TreePage {
    let (mut page, mut bytes) = (TreePage::default(), 0);
    for (key, listed, skipped) in rest {
        if bytes >= most_bytes {
            return page;
        }
        page.last = key;
        page.unchanged_under.extend(skipped);
        match listed {
            Listed::Array(array) => {
                bytes += ITEM_BYTES + array.spec.text_bytes();
                page.items.push(array);
            }
            Listed::Group(group) => {
                bytes += ITEM_BYTES + group.text_bytes();
                page.groups.push(group);
            }
            Listed::Unchanged(id) => {
                bytes += ID_BYTES;
                page.unchanged.push(id);
            }
        }
    }
    TreePage { is_last: true, ..page }
}
