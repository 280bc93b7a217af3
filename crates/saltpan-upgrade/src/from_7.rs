//! The directory of format 7.1, as one of format 9.
//!
//! The checkpoint names every field. So the maps, series, outcomes and all else that is stored as it
//! was pass through, a field that is gone is ignored, and a field that is new must be set here.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Context, Result};
use saltpan_format9::{ArrayId, STAGING_PREFIX, Version, empty_format_8, from_format_8};
use saltpan_legacy::NewArray;
use saltpan_proto::PoolId;
use serde::Serialize;

use crate::UNREADABLE;
use crate::catalog::{Catalog, Old};
use crate::document::Record;

#[derive(Serialize)]
struct Metadata<'a> {
    attrs: &'a str,
    dims: &'a Option<Vec<String>>,
    storage: &'a str,
}

#[derive(Default, Serialize)]
struct Unjoined {
    pass: Range<u64>,
    starts: Range<u64>,
    count: usize,
}

pub(crate) fn convert(old: &[u8], pool: PoolId) -> Result<(Vec<u8>, Catalog)> {
    let catalog = rmp_serde::from_slice::<Old>(old).context(UNREADABLE)?.convert(pool)?;
    let format_8 = with_new_fields(old, &catalog).context(UNREADABLE)?;
    let kept = catalog.arrays.iter().map(|(&id, array)| (id, array.position));
    let placed = Vec::from_iter(kept.chain(catalog.dropped.iter().copied().zip(0..)));
    Ok((from_format_8(&format_8, &catalog.groups, &placed).context(UNREADABLE)?, catalog))
}

fn with_new_fields(old: &[u8], catalog: &Catalog) -> Result<Vec<u8>> {
    // A table that the old format did not have starts as it does in a new pool.
    let empty = empty_format_8()?;
    let (empty, mut directory) = (Record::parse(&empty)?, Record::parse(old)?);
    directory.fill_from(&empty);
    directory.edit("nodes", |it| {
        it.fill_from(&empty.record("nodes")?);
        Ok(())
    })?;
    directory.edit("catalog", |it| {
        it.fill_from(&empty.record("catalog")?);
        it.set("snapshots", &catalog.snapshots)
    })?;
    directory.edit("arrays", |it| {
        it.fill_from(&empty.record("arrays")?);
        it.edit_each("by_id", |array| convert_array(array, catalog))
    })?;
    directory.edit("outcomes", |it| {
        it.fill_from(&empty.record("outcomes")?);
        Ok(())
    })?;
    directory.edit("batches", |it| {
        it.edit_each("by_id", |batch| batch.edit_each("staging", |it| it.set("is_lent", &false)))
    })?;
    directory.to_bytes()
}

/// It may be a deleted one whose old versions are kept, or a batch's staging array.
fn convert_array(array: &mut Record, catalog: &Catalog) -> Result<()> {
    let (id, old_attrs): (ArrayId, String) = (array.get("id")?, array.get("attrs")?);
    let metadata = match catalog.arrays.get(&id) {
        Some(NewArray { attrs, dims, storage, .. }) => Metadata { attrs, dims, storage },
        None => Metadata { attrs: &old_attrs, dims: &None, storage: "" },
    };
    array.set("metadata", &metadata)?;
    array.set("is_group", &false)?;
    for layer in ["map", "overlay"] {
        array.edit(layer, |map| {
            map.edit("retired", |it| it.set("entries_in_tables", &0))?;
            map.edit("live", |it| it.set("unjoined", &Unjoined::default()))
        })?;
    }
    array.set("last_overwrite", &array.get::<Version>("last_write")?)?;
    let mut snapshots: BTreeMap<Version, u32> = array.get("snapshots")?;
    snapshots.retain(|&version, _| !catalog.released.contains(&(id, version)));
    array.set("snapshots", &snapshots)?;
    array.edit("spec", |spec| {
        // The running directory deletes a stage that nobody holds, once no batch is writing to it.
        if catalog.dropped.contains(&id) {
            spec.set("name", &format!("{STAGING_PREFIX}upgrade-{id}"))?;
        }
        spec.set("storage", "")
    })
}
