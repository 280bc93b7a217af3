//! The directory's account of the pool, from totals that are kept as it changes.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use saltpan_proto::directory::Pin;
use saltpan_proto::safety::Safety;
use saltpan_proto::status::{DirectoryStatus, LockCursor, LockPage, LockStatus, OldVersion};
use saltpan_proto::{SeriesId, Version};

use super::loss_report::{LossReport, MAX_LISTED};
use crate::Directory;
use crate::arrays::Epoch;
use crate::locks::Holding;

/// How many under-protected series are looked at for the names of their arrays.
const MAX_SERIES_NAMED: usize = 32 << 10;

impl Directory {
    pub(crate) fn status(&self) -> DirectoryStatus {
        let users = self.shares().user_statuses();
        let awaited = &self.membership().awaited;
        let LossReport {
            lost_bytes,
            lost,
            lost_is_cut_short,
            lost_arrays,
            lost_array_count,
            lost_versions,
        } = self.loss_report(awaited);
        let unreadable = awaited.first().map(|_| self.loss_report(&BTreeSet::new()).lost_bytes);
        let awaited_bytes = unreadable.unwrap_or(0).saturating_sub(lost_bytes);
        let members = self.membership().members.keys();
        let usable_flash_bytes = self.membership().usable_flash_bytes();
        let unrepaired = BTreeMap::from_iter(self.unrepaired());
        let exposed_bytes =
            self.series.health().under_protected_bytes - unrepaired.values().sum::<u64>();
        DirectoryStatus {
            version: self.version,
            arrays: self.arrays.tree.count_arrays(),
            map_entries: self.arrays.map_entries(),
            extents: self.series.extent_count(),
            stored_bytes: users.values().map(|user| user.stored_bytes).sum(),
            under_protected_bytes: exposed_bytes + awaited_bytes,
            under_protected: self.under_protected(&unrepaired),
            lost_bytes,
            lost,
            lost_is_cut_short,
            lost_arrays,
            lost_array_count,
            lost_versions,
            awaited: awaited.iter().copied().collect(),
            awaited_bytes,
            holds: self.nodes.held_for_s.clone(),
            repair_waits_s: None,
            doubts: self.arrays.doubts.count(),
            held_bytes: members.map(|&node| (node, self.series.held_bytes(node))).collect(),
            locks: self.lock_page(LockCursor::default()).locks,
            old_versions: self.kept_by_snapshots().take(MAX_LISTED).collect(),
            users,
            safety: Safety {
                unusable_flash_bytes: self.membership().offered_flash_bytes() - usable_flash_bytes,
                usable_flash_bytes,
                ..Safety::default()
            },
            forced_recoveries: self.forced_recoveries.clone(),
            format: self.membership().format.in_use,
            required_format: self.membership().format.required,
            releases: self.nodes.records.iter().map(|(&id, it)| (id, it.release.clone())).collect(),
            failing_schedules: self.failing_schedules().take(MAX_LISTED).collect(),
            bad_chunks: self.bad_chunks().count() as u64,
            group_quotas: self.shares().group_quotas(),
        }
    }

    fn under_protected(&self, unrepaired: &BTreeMap<SeriesId, u64>) -> Vec<(String, u64)> {
        let mut by_array = BTreeMap::<_, u64>::new();
        let exposed = self.series.health().under_protected.iter();
        let exposed = exposed.filter(|(id, _)| !unrepaired.contains_key(id));
        for (&id, bytes) in exposed.take(MAX_SERIES_NAMED) {
            let uses = self.series.get(id).into_iter().flat_map(|record| &record.uses);
            uses.for_each(|&(array, _)| *by_array.entry(array).or_default() += bytes);
        }
        let mut arrays = Vec::from_iter(by_array);
        arrays.retain(|&(id, _)| self.arrays.get(id).is_some());
        arrays.sort_by_key(|&(_, bytes)| Reverse(bytes));
        arrays
            .into_iter()
            .take(MAX_LISTED)
            .map(|(id, bytes)| (self.arrays.name(id), bytes))
            .collect()
    }

    pub(crate) fn lock_page(&self, (ticket, place): LockCursor) -> LockPage {
        let mut claims = self.locks.holdings_from(ticket).flat_map(|(request, holding)| {
            let Holding { ticket: own, txn, owner, claims } = holding;
            let first = if own == ticket { place } else { 0 };
            let claims =
                claims.iter().flat_map(|it| it.arrays().iter().map(move |&array| (array, it)));
            let claims = (first..u32::MAX).zip(claims.skip(first as usize));
            claims.map(move |(place, claim)| ((request, txn, owner), (own, place), claim))
        });
        let locks =
            claims.by_ref().take(MAX_LISTED).map(|((request, txn, owner), _, (array, claim))| {
                LockStatus {
                    txn,
                    uid: request.asked.user.uid,
                    pid: owner.pid,
                    array: self.arrays.name(array),
                    bytes: claim.selection.span(),
                    held: request.granted.is_some(),
                }
            });
        let locks = locks.collect();
        LockPage { locks, next: claims.next().map(|(_, cursor, _)| cursor) }
    }

    /// It starts from the arrays that have changed, since a snapshot may have millions that have not.
    fn kept_by_snapshots(&self) -> impl Iterator<Item = OldVersion> {
        let has_any = !self.catalog.snapshots.is_empty();
        let kept = self.arrays.old().take_while(|_| has_any).flat_map(|array| {
            let has_changed = |at: &&Version| array.epoch(**at).is_some_and(Epoch::has_ended);
            array.snapshots.keys().filter(has_changed).map(|&at| (at, array.id))
        });
        let mut changed = BTreeMap::<_, BTreeSet<_>>::new();
        kept.take(MAX_LISTED).for_each(|(at, id)| _ = changed.entry(at).or_default().insert(id));
        self.catalog.snapshots.values().flat_map(move |snapshot| {
            let ids = changed.get(&snapshot.version).into_iter().flatten();
            let mut found = Vec::from_iter(ids.filter_map(|&id| snapshot.arrays.get(id)));
            found.sort_by_key(|info| &info.spec.name);
            found.into_iter().filter_map(move |info| {
                let pin = Pin { array: info.id, version: snapshot.version, uid: snapshot.owner };
                let old = self.old_version(pin, || format!("snapshot {:?}", snapshot.name))?;
                // An array that was replaced has since been moved to a hidden name.
                Some(OldVersion { array: info.spec.name.clone(), ..old })
            })
        })
    }

    /// Describes what a pin holds, if the array has changed since.
    pub(crate) fn old_version(
        &self,
        pin: Pin,
        held_by: impl FnOnce() -> String,
    ) -> Option<OldVersion> {
        let array = self.arrays.get(pin.array)?;
        let epoch = array.epoch(pin.version).filter(|epoch| epoch.until <= self.version)?;
        Some(OldVersion {
            array: self.arrays.name(array.id),
            version: pin.version,
            held_by: held_by(),
            flash_bytes: array.map.retired.flash_bytes(epoch.from),
        })
    }
}
