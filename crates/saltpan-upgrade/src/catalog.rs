//! The names, groups and snapshots of format 8, from the arrays of format 7.1.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use itertools::Itertools;
use saltpan_format9::{
    Access, ArrayId, ArrayInfo, ArraySpec, Fill, GroupInfo, STAGING_PREFIX, SnapshotInfo, Version,
};
use saltpan_legacy::{Converted, NewArray, NewGroup, OldArray, Scope, names_in_both_roles};
use saltpan_proto::PoolId;
use serde::Deserialize;
use xxhash_rust::xxh3::xxh3_64;

use crate::Format;

/// The parts of the old directory that say what its arrays are called, and whose they are.
#[derive(Deserialize)]
pub(crate) struct Old {
    version: Version,
    catalog: OldCatalog,
    arrays: OldArrays,
    /// For each user and a Unix group that they have had, the first of their changes that lacked it.
    groups: BTreeMap<(u32, u32), Version>,
    /// By array and a later change, its owner and its last change from before they left a group.
    member_changes: BTreeMap<(ArrayId, Version), (u32, Version)>,
    purged: BTreeMap<String, Vec<String>>,
    snapshot_depths: BTreeMap<Version, usize>,
}

#[derive(Deserialize)]
struct OldCatalog {
    names: BTreeMap<String, ArrayId>,
    snapshots: BTreeMap<String, OldSnapshot>,
    operators: Vec<u32>,
}

#[derive(Deserialize)]
struct OldArrays {
    by_id: BTreeMap<ArrayId, OldRecord>,
    unix_s: u64,
}

#[derive(Deserialize)]
struct OldRecord {
    spec: OldSpec,
    attrs: String,
    access: Access,
    last_catalog_change: Version,
}

#[derive(Deserialize)]
struct OldSnapshot {
    name: String,
    owner: u32,
    version: Version,
    created_s: u64,
    arrays: Vec<OldInfo>,
}

#[derive(Deserialize)]
struct OldInfo {
    id: ArrayId,
    spec: OldSpec,
    access: Access,
    written_bytes: u64,
    modified_s: u64,
}

#[derive(Clone, Deserialize)]
struct OldSpec {
    name: String,
    shape: Vec<u64>,
    dtype: String,
    item_bytes: u64,
    scratch: bool,
    attrs: String,
    fill: Fill,
}

/// The catalog in the new format.
#[derive(Default)]
pub(crate) struct Catalog {
    /// The arrays that keep their names.
    pub arrays: BTreeMap<ArrayId, NewArray>,
    /// Markers, and what unfinished work had staged.
    pub dropped: BTreeSet<ArrayId>,
    pub groups: Vec<GroupInfo>,
    pub snapshots: BTreeMap<String, SnapshotInfo>,
    /// The markers that snapshots no longer hold, each with the snapshot's version.
    pub released: BTreeSet<(ArrayId, Version)>,
    pub notes: Vec<String>,
    /// See [`Converted::disputed`]. Of a group that is so in several places, the first is described.
    pub disputed: BTreeMap<String, String>,
}

impl Old {
    /// Nothing but the old state decides the result, so every machine gets the same.
    pub fn convert(&self, pool: PoolId) -> Result<Catalog> {
        let named = self.catalog.names.iter().map(|(name, &id)| (name, id));
        let (staged, named): (Vec<_>, Vec<_>) =
            named.partition(|(name, _)| name.starts_with(STAGING_PREFIX));
        let records = named.iter().filter_map(|&(_, id)| Some((id, self.arrays.by_id.get(&id)?)));
        let (ids, arrays): (Vec<_>, Vec<_>) = records
            .map(|(id, it)| (id, self.describe(id, &it.spec, &it.attrs, it.access, self.version)))
            .unzip();
        let mut clashes = names_in_both_roles(&arrays);
        clashes.extend(
            arrays
                .iter()
                .map(|it| &*it.name)
                .find(|&it| Some(it) == STAGING_PREFIX.strip_suffix('/')),
        );
        ensure!(
            clashes.is_empty(),
            "a name is now an array's or a group's, but these are both: {:?}; start the pool with \
             {}, give each of these arrays another name with Python's \
             `pool.rename({{NAME: NEW}})`, and stop it again",
            clashes.iter().format(", "),
            Format::V7.release()
        );
        let Converted { arrays, groups, notes, disputed, .. } =
            saltpan_legacy::convert(&arrays, &Scope::WHOLE, &self.catalog.operators)?;
        let groups = group_infos(pool, groups, self.version, self.arrays.unix_s);
        let dropped = staged.iter().map(|&(_, id)| id).collect();
        let mut catalog = Catalog { groups, notes, disputed, dropped, ..Catalog::default() };
        for (id, array) in ids.into_iter().zip(arrays) {
            match array {
                Some(array) => _ = catalog.arrays.insert(id, array),
                None => _ = catalog.dropped.insert(id),
            }
        }
        if !staged.is_empty() {
            catalog.notes.push(format!(
                "Unfinished imports, writes and restores have {} hidden arrays under {STAGING_PREFIX}. \
                 They are deleted, so an import that was cut off starts from its first file.",
                staged.len()
            ));
        }
        // What a snapshot has in common with the live catalog is said once.
        let said = BTreeSet::from_iter(catalog.notes.clone());
        for (name, snapshot) in &self.catalog.snapshots {
            let notes = self.convert_snapshot(pool, snapshot, &mut catalog)?;
            let notes = notes.iter().filter(|&note| !said.contains(note));
            catalog.notes.extend(notes.map(|note| format!("Snapshot {name:?}: {note}")));
        }
        Ok(catalog)
    }

    /// Adds it to `catalog`, and returns its notes.
    fn convert_snapshot(
        &self,
        pool: PoolId,
        old: &OldSnapshot,
        catalog: &mut Catalog,
    ) -> Result<Vec<String>> {
        let OldSnapshot { ref name, owner, version, created_s, .. } = *old;
        let describe =
            |it: &OldInfo| self.describe(it.id, &it.spec, &it.spec.attrs, it.access, version);
        let mut described = Vec::from_iter(old.arrays.iter().map(describe));
        let mut notes = rename_clashes(&mut described);
        let scope = Scope {
            depth: self.snapshot_depths.get(&version).copied(),
            lacking: self.purged.get(name).cloned().unwrap_or_default(),
        };
        let converted = saltpan_legacy::convert(&described, &scope, &self.catalog.operators)?;
        let mut arrays = Vec::new();
        for ((info, OldArray { name, .. }), new) in
            old.arrays.iter().zip(described).zip(converted.arrays)
        {
            match new {
                Some(new) => arrays.push(info.converted(name, new)),
                None => _ = catalog.released.insert((info.id, version)),
            }
        }
        arrays.sort_by(|one, other| one.spec.name.cmp(&other.spec.name));
        let uncertain = converted.groups.iter().filter(|it| it.uncertain && it.attrs != "{}");
        notes.extend(uncertain.map(|it| {
            format!("It may be of all of {:?} or of a part, so a restore asks which attributes to keep if they have changed.", it.name)
        }));
        notes.extend(converted.notes);
        for (group, how) in converted.disputed {
            catalog.disputed.entry(group).or_insert_with(|| format!("Snapshot {name:?}: {how}"));
        }
        let [groups, ancestors] = [converted.groups, converted.ancestors]
            .map(|it| group_infos(pool, it, version, created_s));
        let snapshot = SnapshotInfo {
            name: name.clone(),
            owner,
            version,
            created_s,
            arrays,
            groups,
            ancestors,
        };
        catalog.snapshots.insert(name.clone(), snapshot);
        Ok(notes)
    }

    fn describe(
        &self,
        id: ArrayId,
        spec: &OldSpec,
        attrs: &str,
        access: Access,
        at: Version,
    ) -> OldArray {
        let (name, shape, attrs) = (spec.name.clone(), spec.shape.clone(), attrs.into());
        let Access { owner, group, mode } = access;
        let access = saltpan_proto::Access { owner, group, mode };
        OldArray { name, shape, attrs, access, member_of: self.groups_of(id, owner, at) }
    }

    /// The Unix groups that an array's owner was in when it last changed by version `at`, or later.
    fn groups_of(&self, id: ArrayId, owner: u32, at: Version) -> Vec<u32> {
        let record = self.arrays.by_id.get(&id).filter(|it| it.access.owner == owner);
        let last = record.map_or(self.version, |it| it.last_catalog_change);
        let mut later = self.member_changes.range((id, at)..=(id, Version(u64::MAX)));
        let kept = later.find(|&(&(_, until), &(uid, _))| at < until && uid == owner);
        let changed = kept.map_or(last, |(_, &(_, changed))| changed).min(at);
        let groups = self.groups.range((owner, 0)..=(owner, u32::MAX));
        groups.filter(|&(_, &left_at)| changed < left_at).map(|(&(_, gid), _)| gid).collect()
    }
}

impl OldInfo {
    fn converted(
        &self,
        name: String,
        NewArray { attrs, dims, storage, position }: NewArray,
    ) -> ArrayInfo {
        let Self { id, access, written_bytes, modified_s, .. } = *self;
        let OldSpec { shape, dtype, item_bytes, scratch, fill, .. } = self.spec.clone();
        let spec =
            ArraySpec { name, shape, dtype, item_bytes, scratch, attrs, fill, dims, storage };
        ArrayInfo { id, spec, access, written_bytes, modified_s, position }
    }
}

/// A snapshot cannot be edited, so an array in it that has others under its name gets another here.
fn rename_clashes(arrays: &mut [OldArray]) -> Vec<String> {
    let clashes = BTreeSet::from_iter(names_in_both_roles(arrays).into_iter().map(String::from));
    let mut notes = Vec::new();
    for at in Vec::from_iter(arrays.iter().positions(|it| clashes.contains(&it.name))) {
        let mut free = arrays[at].name.clone();
        while arrays.iter().any(|it| format!("{}/", it.name).starts_with(&format!("{free}/"))) {
            free += ".array";
        }
        notes
            .push(format!("{:?} is also a group, so its array becomes {free:?}.", arrays[at].name));
        arrays[at].name = free;
    }
    notes
}

/// A group has one id in the live catalog and in every snapshot.
fn group_infos(
    pool: PoolId,
    groups: Vec<NewGroup>,
    version: Version,
    modified_s: u64,
) -> Vec<GroupInfo> {
    let info = |NewGroup { name, access, attrs, layout, position, unsettled, uncertain }| {
        let id = ArrayId(pool.0).derived(xxh3_64(name.as_bytes()));
        let saltpan_proto::Access { owner, group, mode } = access;
        GroupInfo {
            id,
            name,
            access: Access { owner, group, mode },
            attrs,
            layout,
            position,
            version,
            modified_s,
            unsettled,
            uncertain,
        }
    };
    groups.into_iter().map(info).collect()
}
