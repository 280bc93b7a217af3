//! Who holds a version by a pin or a batch. The answer is unknown while some node has yet to say.

use std::collections::BTreeMap;

use saltpan_proto::directory::{HeldForm, Pin};
use saltpan_proto::{Access, ArrayId, Error, Reason, Result, STAGING_PREFIX, Version};

use super::leases::Leases;
use crate::Directory;
use crate::arrays::{Array, Epoch};

const PAGE_FORMS: usize = 512;

/// An array and its holder.
type Key = (ArrayId, Option<u32>);

pub(super) struct Holders<'a> {
    pub directory: &'a Directory,
    pub leases: &'a Leases,
}

impl<'a> Holders<'a> {
    /// See [`Query::Holds`](saltpan_proto::directory::Query::Holds).
    pub fn check(&self, pin: Pin) -> Result<()> {
        let directory = self.directory;
        let (arrays, Pin { array: id, version, uid }) = (&directory.arrays, pin);
        let array = arrays.get(id).ok_or_else(|| arrays.not_found(id))?;
        let (since, why) = if version < array.purged_at && arrays.existing(id).is_ok() {
            (array.purged_at, "its old versions have been purged")
        } else {
            let deleted_at =
                if array.is_deleted() { array.last_overwrite } else { directory.version };
            (deleted_at.max(array.purged_at), "it has been deleted or replaced")
        };
        let name = arrays.name(id);
        let is_unknown = || {
            let mut kept = self.kept_for_unheard(array, self.leases.lacks_absent_pins(directory));
            !self.leases.have_reported(since)
                || kept.any(|it| (it.from..it.until).contains(&version))
        };
        let is_granted = self.leases.has_granted(pin);
        match (is_granted || !is_unknown()).then_some(is_granted) {
            Some(true) => Ok(()),
            Some(false) => Err(Reason::NotHeld.error_of(
                &name,
                format!(
                    "user {uid} may not read array {name:?} at version {version}: {why}, and no \
                     snapshot or view of this user's holds it; ask its owner for a copy"
                ),
            )),
            None => Err(Error::unavailable(format!(
                "some node has yet to say who holds array {name:?} at version {version}; try again"
            ))),
        }
    }

    /// See [`Query::HeldForms`](saltpan_proto::directory::Query::HeldForms).
    pub fn forms(&self, since: Version, after: Option<Key>) -> Result<Vec<HeldForm>> {
        let arrays = &self.directory.arrays;
        let first = after.map_or(ArrayId(0), |it| it.0);
        let is_form =
            |it: &&Array| !it.is_group && it.target.is_none() && arrays.existing(it.id).is_err();
        // The arrays of a deleted group get their old versions only as they are freed.
        let candidates: Box<dyn Iterator<Item = &Array>> =
            if arrays.tree.deleted_tops().next().is_some() {
                Box::new(arrays.all_from(first))
            } else {
                Box::new(arrays.old().filter(|it| it.id >= first))
            };
        let mut deleted = candidates.filter(is_form).peekable();
        if deleted.peek().is_some() && !self.leases.have_reported(since) {
            return Err(Error::unavailable("some node has yet to say what its programs hold"));
        }
        let mut pins = BTreeMap::<ArrayId, Vec<Pin>>::new();
        for pin in self.leases.granted().filter(|it| it.array >= first) {
            pins.entry(pin.array).or_default().push(pin);
        }
        let (batches, mut forms) = (Vec::from_iter(arrays.holds.open()), Vec::new());
        let lacks_pins = self.leases.lacks_absent_pins(self.directory);
        while let Some(array) = deleted.next().filter(|_| forms.len() < PAGE_FORMS) {
            let pinned =
                pins.get(&array.id).into_iter().flatten().map(|it| (Some(it.uid), it.version));
            let readers = batches.iter().filter(|(_, user)| array.may_read(user));
            let batched = readers.map(|(version, user)| (Some(user.uid), *version));
            let unheard = self.kept_for_unheard(array, lacks_pins);
            let unheard = unheard.map(|it| (None, it.from.max(array.purged_at)));
            let mut held = Vec::from_iter(pinned.chain(batched).chain(unheard).filter(
                |&(holder, version)| {
                    Some((array.id, holder)) > after && is_open_to(array, holder, version)
                },
            ));
            held.sort_unstable();
            held.dedup_by_key(|it| it.0);
            let name = (!held.is_empty()).then(|| arrays.name(array.id));
            // What was never published is no earlier form.
            let Some(name) = name.filter(|it| !it.starts_with(STAGING_PREFIX)) else { continue };
            forms.extend(held.into_iter().map(|(holder, version)| HeldForm {
                array: array.id,
                name: name.clone(),
                group: array.last_group,
                owner: array.access.owner,
                holder,
                version,
            }));
        }
        Ok(forms)
    }

    /// The epochs that may have holders of whom the leader cannot know, if it `lacks_pins` of an absent node.
    fn kept_for_unheard(
        &self,
        array: &'a Array,
        lacks_pins: bool,
    ) -> impl Iterator<Item = Epoch> + 'a {
        self.directory.arrays.kept_for_absent(array).take_while(move |_| lacks_pins)
    }
}

/// Whether a holder who is not its owner may be allowed to read a version. A pin has no Unix groups.
fn is_open_to(array: &Array, holder: Option<u32>, version: Version) -> bool {
    let admits = |it: Access| Some(it.owner) == holder || it.mode & 0o044 != 0;
    holder != Some(array.access.owner)
        && version >= array.purged_at
        && admits(array.access)
        && array.epoch(version).is_some_and(|it| it.last_access.is_none_or(admits))
}
