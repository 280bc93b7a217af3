//! Pages of the catalog. None is much larger than one array's attributes may be.

use std::ops::Bound;

use saltpan_proto::{
    ArrayInfo, ArrayListing, Error, Page, Result, SnapshotSummary, Version, check_name,
};

use crate::Directory;

/// A page ends with the item that takes it past this.
const PAGE_BYTES: usize = 256 << 10;
/// What an item takes besides its text.
const ITEM_BYTES: usize = 256;

impl Directory {
    pub(crate) fn list_arrays(&self, listing: &ArrayListing) -> Result<Page<ArrayInfo>> {
        let ArrayListing { prefix, snapshot, with_attrs, after } = listing;
        let after = after.as_deref().unwrap_or("");
        let text_bytes = |ArrayInfo { spec, .. }: &ArrayInfo| {
            spec.name.len() + spec.dtype.len() + spec.attrs.len()
        };
        let Some(name) = snapshot else {
            let arrays = self.under_after(prefix, after).map(|array| array.info(*with_attrs));
            return Ok(page(arrays, text_bytes, self.catalog.last_rename));
        };
        check_name(name)?;
        let snapshot = self.catalog.snapshots.get(name).ok_or_else(|| {
            Error::NotFound(format!("there is no snapshot {name:?}; see `saltpan snapshot ls`"))
        })?;
        if !prefix.is_empty() || !with_attrs {
            return Err(Error::BadValue("a snapshot's arrays are listed whole".into()));
        }
        let first = snapshot.arrays.partition_point(|array| *array.spec.name <= *after);
        Ok(page(snapshot.arrays[first..].iter().cloned(), text_bytes, snapshot.version))
    }

    pub(crate) fn list_snapshots(&self, after: Option<&str>) -> Page<SnapshotSummary> {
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
        page(summaries, |summary| summary.name.len(), Version(0))
    }
}

fn page<T>(
    rest: impl Iterator<Item = T>,
    text_bytes: impl Fn(&T) -> usize,
    stamp: Version,
) -> Page<T> {
    let (mut items, mut bytes) = (Vec::new(), 0);
    for item in rest {
        bytes += ITEM_BYTES + text_bytes(&item);
        items.push(item);
        if bytes >= PAGE_BYTES {
            return Page { items, is_last: false, stamp };
        }
    }
    Page { items, is_last: true, stamp }
}
