//! One array: what it is, and which of its versions can be read.

use std::collections::{BTreeMap, BTreeSet};

use saltpan_proto::{Access, ArrayId, ArrayInfo, ArraySpec, Error, Intent, Result, User, Version};
use serde::{Deserialize, Serialize};

use super::map::VersionedMap;
use crate::extents::Extents;

const FOR_EVER: Version = Version(u64::MAX);

/// The versions from one change of an array until the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Epoch {
    pub from: Version,
    pub until: Version,
    pub rows: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Array {
    pub id: ArrayId,
    /// At the newest version. The attributes are kept apart, since most callers do without them.
    pub spec: ArraySpec,
    pub attrs: String,
    pub access: Access,
    pub map: VersionedMap,
    pub last_write: Version,
    pub last_append: Version,
    /// The versions at which named snapshots hold it.
    pub snapshots: BTreeSet<Version>,
    /// A segment outlasts every epoch that sees it, so a version is whole if its epoch is here.
    epochs: BTreeMap<Version, Epoch>,
}

impl Array {
    pub fn new(id: ArrayId, mut spec: ArraySpec, access: Access, version: Version) -> Self {
        let epoch = Epoch { from: version, until: FOR_EVER, rows: spec.rows() };
        Self {
            id,
            attrs: std::mem::take(&mut spec.attrs),
            spec,
            access,
            map: VersionedMap::default(),
            last_write: Version(0),
            last_append: Version(0),
            snapshots: BTreeSet::new(),
            epochs: BTreeMap::from([(version, epoch)]),
        }
    }

    pub fn info(&self) -> ArrayInfo {
        let spec = ArraySpec { attrs: self.attrs.clone(), ..self.spec.clone() };
        ArrayInfo { id: self.id, spec, access: self.access }
    }

    pub fn is_deleted(&self) -> bool {
        self.epochs.last_key_value().is_none_or(|(_, epoch)| epoch.until != FOR_EVER)
    }

    pub fn check_access(&self, user: &User, intent: &Intent) -> Result<()> {
        if intent.reads() {
            self.check_may_read(user)?;
        }
        if intent.writes() {
            self.check_may_write(user)?;
        }
        Ok(())
    }

    pub fn check_may_read(&self, user: &User) -> Result<()> {
        if self.access.may_read(user) { Ok(()) } else { Err(self.denied(user, "read")) }
    }

    pub fn check_may_write(&self, user: &User) -> Result<()> {
        if self.access.may_write(user) { Ok(()) } else { Err(self.denied(user, "write")) }
    }

    fn denied(&self, user: &User, verb: &str) -> Error {
        Error::PermissionDenied(format!(
            "user {} may not {verb} array {:?}; ask its owner, user {}, to change its mode",
            user.uid, self.spec.name, self.access.owner
        ))
    }

    /// Turns down an append that the array cannot take.
    pub fn check_append(&self, rows: u64) -> Result<()> {
        let mut grown = self.spec.clone();
        let Some(length) = grown.shape.first_mut() else {
            let name = &self.spec.name;
            return Err(Error::BadValue(format!("array {name:?} has no axis to append along")));
        };
        *length = length.saturating_add(rows);
        grown.check()
    }

    /// The epoch of `version`, unless it has been collected or the array did not exist then.
    pub fn epoch(&self, version: Version) -> Option<Epoch> {
        let (_, &epoch) = self.epochs.range(..=version).next_back()?;
        (version < epoch.until).then_some(epoch)
    }

    /// Ends the newest epoch.
    pub fn close_epoch(&mut self, version: Version) {
        if let Some(mut newest) = self.epochs.last_entry() {
            newest.get_mut().until = version;
        }
    }

    /// Starts an epoch, or amends the one that this version has started.
    pub fn open_epoch(&mut self, version: Version) {
        self.close_epoch(version);
        let epoch = Epoch { from: version, until: FOR_EVER, rows: self.spec.rows() };
        self.epochs.insert(version, epoch);
    }

    pub fn has_old_versions(&self) -> bool {
        self.epochs.first_key_value().is_some_and(|(_, epoch)| epoch.until != FOR_EVER)
    }

    pub fn has_no_versions(&self) -> bool {
        self.epochs.is_empty()
    }

    /// The starts of the epochs that `pins` and named snapshots hold.
    pub fn held_epochs(&self, pins: impl Iterator<Item = Version>) -> BTreeSet<Version> {
        let held = pins.chain(self.snapshots.iter().copied());
        held.filter_map(|version| self.epoch(version)).map(|epoch| epoch.from).collect()
    }

    fn unneeded_epochs(
        &self,
        horizon: Version,
        held: &BTreeSet<Version>,
    ) -> impl Iterator<Item = Version> {
        let passed = self.epochs.values().take_while(move |epoch| epoch.until <= horizon);
        passed.map(|epoch| epoch.from).filter(|from| !held.contains(from))
    }

    pub fn would_collect(&self, horizon: Version, held: &BTreeSet<Version>) -> bool {
        self.map.retired.next_death().is_some_and(|died| died <= horizon)
            || self.unneeded_epochs(horizon, held).next().is_some()
    }

    pub fn collect(&mut self, horizon: Version, held: &BTreeSet<Version>, extents: &mut Extents) {
        for from in self.unneeded_epochs(horizon, held).collect::<Vec<_>>() {
            self.epochs.remove(&from);
        }
        self.map.retired.collect(horizon, held, extents);
    }
}
