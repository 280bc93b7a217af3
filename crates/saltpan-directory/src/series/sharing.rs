//! The clones that map a series, and how much of it their owners pay for.
//!
//! A clone's bytes are free while one of its *keepers* maps them too. Those are its *origin*, the array
//! that they were written for; the clone that it was made from, if any; and the writer's own clone, which
//! is what a restore leaves in the origin's place. For the rest each user pays once, however many of their
//! clones have them. The writer's clones have no keeper but the origin, so no two keep each other.
//!
//! Bytes are counted, and not told apart. What both sides have overwritten is therefore taken to be
//! still kept, until its extent is freed.

use std::collections::BTreeMap;

use saltpan_proto::{ArrayId, Version};
use serde::{Deserialize, Serialize};

/// Where the bytes come from that a clone is about to map.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Origin {
    pub array: ArrayId,
    /// How many bytes of the series its newest version maps.
    pub live_bytes: u64,
    /// At least as many as it mapped at the version that is cloned.
    pub cloned_bytes: u64,
    /// The clone that the bytes are taken from, with the same figure for it, if that is known.
    pub source: Option<(ArrayId, u64)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CloneUse {
    pub array: ArrayId,
    origin: ArrayId,
    /// See [`Origin::cloned_bytes`].
    cloned_bytes: u64,
    /// What its newest version maps, and what all its versions do.
    pub live_bytes: u64,
    kept_bytes: u64,
    /// Those of the live ones that its owner does not pay for.
    pub free_bytes: u64,
    /// Of a user's clones the oldest pay, so that a new one changes no other's charge.
    pub born: Version,
    /// See [`Origin::source`].
    #[serde(default)]
    source: Option<(ArrayId, u64)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Sharing {
    /// Ascending by array.
    clones: Vec<CloneUse>,
    /// Each with the bytes that its newest version maps.
    origins: Vec<(ArrayId, u64)>,
    /// Of all the clones together.
    live_bytes: u64,
    /// The record's owner before it was cloned.
    pub writer: u32,
}

impl Sharing {
    pub fn new(writer: u32) -> Self {
        Self { writer, ..Self::default() }
    }

    pub fn clones(&self) -> &[CloneUse] {
        &self.clones
    }

    pub fn live_bytes(&self) -> u64 {
        self.live_bytes
    }

    fn position(&self, array: ArrayId) -> Result<usize, usize> {
        self.clones.binary_search_by_key(&array, |it| it.array)
    }

    pub fn get(&self, array: ArrayId) -> Option<&CloneUse> {
        self.position(array).ok().map(|at| &self.clones[at])
    }

    fn live_in_origin(&self, array: ArrayId) -> Option<u64> {
        self.origins.iter().find(|it| it.0 == array).map(|it| it.1)
    }

    /// The origin of a clone of `source`, if that is a clone or has one already. A clone of a clone has
    /// the same origin, so the one in between may go.
    pub fn origin_through(&self, source: ArrayId) -> Option<Origin> {
        let clone = self.get(source);
        let (array, cloned_bytes) = clone.map_or((source, 0), |it| (it.origin, it.cloned_bytes));
        let live_bytes = self.live_in_origin(array)?;
        let source = clone.map(|it| (source, it.live_bytes));
        Some(Origin { array, live_bytes, cloned_bytes: cloned_bytes.max(live_bytes), source })
    }

    /// Says whether the clone is new.
    pub fn add(&mut self, array: ArrayId, origin: Origin, born: Version) -> bool {
        let (cloned_bytes, source) =
            (origin.cloned_bytes, origin.source.filter(|it| it.0 != array));
        // Once it has taken more bytes, its count no longer says what it has given up.
        for clone in &mut self.clones {
            clone.source.take_if(|it| it.0 == array);
        }
        match self.position(array) {
            Ok(at) => {
                let known = &mut self.clones[at];
                // With two origins, neither says what it has given up.
                let is_mixed = known.origin != origin.array;
                let cloned_bytes = if is_mixed { u64::MAX } else { cloned_bytes };
                known.cloned_bytes = known.cloned_bytes.max(cloned_bytes);
                let both = known.source.zip(source).filter(|(old, new)| old.0 == new.0);
                known.source = both.map(|(old, new)| old.max(new));
                false
            }
            Err(at) => {
                if self.live_in_origin(origin.array).is_none() {
                    self.origins.reserve_exact(1);
                    self.origins.push((origin.array, origin.live_bytes));
                }
                let origin = origin.array;
                let new = CloneUse { array, origin, cloned_bytes, born, source, ..<_>::default() };
                self.clones.reserve_exact(1);
                self.clones.insert(at, new);
                true
            }
        }
    }

    /// Notes that an array's newest version maps `len` more bytes. For a clone, gives how many it had.
    pub fn refer(&mut self, array: ArrayId, len: u64) -> Option<u64> {
        let Ok(at) = self.position(array) else {
            self.origins.iter_mut().filter(|it| it.0 == array).for_each(|it| it.1 += len);
            return None;
        };
        let clone = &mut self.clones[at];
        (clone.kept_bytes, self.live_bytes) = (clone.kept_bytes + len, self.live_bytes + len);
        clone.live_bytes += len;
        clone.cloned_bytes = clone.cloned_bytes.max(clone.live_bytes);
        clone.source.iter_mut().for_each(|it| it.1 = it.1.max(clone.live_bytes));
        Some(clone.live_bytes - len)
    }

    /// Notes that it maps `len` fewer. For a clone, gives how many are left, and how many of those that
    /// went were free. The free ones are taken to go first, so that no write is unpaid until [`Self::settle`].
    pub fn retire(&mut self, array: ArrayId, len: u64) -> Option<(u64, u64)> {
        let Ok(at) = self.position(array) else {
            let origins = self.origins.iter_mut().filter(|it| it.0 == array);
            origins.for_each(|it| it.1 = it.1.saturating_sub(len));
            return None;
        };
        let clone = &mut self.clones[at];
        let free_bytes = clone.free_bytes.min(len);
        (clone.live_bytes, self.live_bytes) = (clone.live_bytes - len, self.live_bytes - len);
        clone.free_bytes -= free_bytes;
        Some((clone.live_bytes, free_bytes))
    }

    /// Notes that no version of an array maps some retired bytes any more.
    pub fn release(&mut self, array: ArrayId, len: u64) {
        if let Ok(at) = self.position(array) {
            self.clones[at].kept_bytes -= len;
        }
    }

    /// Forgets the clones that have no byte of the series left, and returns them in order.
    pub fn take_unused(&mut self) -> Vec<ArrayId> {
        let unused = self.clones.extract_if(.., |it| it.kept_bytes == 0);
        let unused = Vec::from_iter(unused.map(|it| it.array));
        if !unused.is_empty() {
            self.origins.retain(|it| self.clones.iter().any(|clone| clone.origin == it.0));
            self.clones.shrink_to_fit();
        }
        unused
    }

    /// For each origin, the one of the writer's clones that maps the most.
    fn heirs(&self, owner_of: impl Fn(ArrayId) -> u32) -> BTreeMap<ArrayId, &CloneUse> {
        let mut heirs = BTreeMap::new();
        for clone in self.clones.iter().filter(|it| owner_of(it.array) == self.writer) {
            let heir = heirs.entry(clone.origin).or_insert(clone);
            if clone.live_bytes > heir.live_bytes {
                *heir = clone;
            }
        }
        heirs
    }

    /// The keepers of a colleague's clone besides its origin, each with the most of its bytes that it lacks.
    fn other_keepers<'a>(
        &'a self,
        clone: &CloneUse,
        heirs: &BTreeMap<ArrayId, &'a CloneUse>,
    ) -> impl Iterator<Item = (ArrayId, u64)> {
        let source = clone.source.and_then(|(id, bytes)| Some((self.get(id)?, bytes)));
        let heir =
            heirs.get(&clone.origin).map(|&it| (it, it.cloned_bytes.max(clone.cloned_bytes)));
        let both = source.into_iter().chain(heir);
        both.map(|(keeper, bytes)| (keeper.array, bytes.saturating_sub(keeper.live_bytes)))
    }

    /// The arrays through which a clone may have free bytes.
    pub fn keepers_of(&self, clone: &CloneUse, owner_of: impl Fn(ArrayId) -> u32) -> Vec<ArrayId> {
        let mut keepers = vec![clone.origin];
        if owner_of(clone.array) != self.writer {
            keepers.extend(self.other_keepers(clone, &self.heirs(owner_of)).map(|it| it.0));
        }
        keepers
    }

    /// Works out anew which bytes are free, and reports each clone's change. The series has
    /// `unclaimed_bytes` on flash that the newest version of no original maps.
    pub fn settle(
        &mut self,
        unclaimed_bytes: u64,
        owner_of: impl Fn(ArrayId) -> u32,
        mut report: impl FnMut(ArrayId, i64),
    ) {
        let given_up = |clone: &CloneUse| {
            let live_bytes = self.live_in_origin(clone.origin).unwrap_or(0);
            clone.cloned_bytes.saturating_sub(live_bytes).min(unclaimed_bytes)
        };
        let (mut to_pay, mut heirs) = (BTreeMap::<(u32, ArrayId), u64>::new(), None);
        let payers = Vec::from_iter(self.clones.iter().map(|clone| {
            let bytes = Some(given_up(clone)).filter(|&it| it > 0 && clone.live_bytes > 0)?;
            let payer = (owner_of(clone.array), clone.origin);
            to_pay.entry(payer).and_modify(|it| *it = bytes.max(*it)).or_insert(bytes);
            let heirs = heirs.get_or_insert_with(|| self.heirs(&owner_of));
            let keepers = self.other_keepers(clone, heirs).filter(|_| payer.0 != self.writer);
            Some((payer, keepers.map(|it| it.1).fold(bytes, u64::min)))
        }));
        let mut in_turn = Vec::from_iter(self.clones.iter_mut().zip(payers));
        if !to_pay.is_empty() {
            in_turn.sort_by_key(|(clone, _)| clone.born);
        }
        for (clone, payer) in in_turn {
            let mut free_bytes = clone.live_bytes;
            if let Some((payer, most_bytes)) = payer
                && let Some(left_bytes) = to_pay.get_mut(&payer)
            {
                let paid_bytes = free_bytes.min(most_bytes).min(*left_bytes);
                (free_bytes, *left_bytes) = (free_bytes - paid_bytes, *left_bytes - paid_bytes);
            }
            if free_bytes != clone.free_bytes {
                report(clone.array, free_bytes.wrapping_sub(clone.free_bytes) as i64);
                clone.free_bytes = free_bytes;
            }
        }
    }

    /// The other arrays that may map the same bytes as `array`, each with how many it maps at all.
    pub fn relatives_of(&self, array: ArrayId) -> impl Iterator<Item = (ArrayId, u64)> {
        let origin = self.get(array).map_or(array, |it| it.origin);
        let clones = self.clones.iter().filter(move |it| it.origin == origin);
        let origins = self.origins.iter().copied().filter(move |it| it.0 == origin);
        let all = origins.chain(clones.map(|it| (it.array, it.live_bytes)));
        all.filter(move |&(other, live_bytes)| other != array && live_bytes > 0)
    }
}
