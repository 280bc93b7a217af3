//! The quotas of the Unix groups that a revision gives arrays to.
//!
//! A hidden array counts for its group, but may join one that is full, since it may be about to replace
//! as much. So that is checked when it gets its name.

use std::collections::{BTreeMap, BTreeSet};

use saltpan_proto::Result;

use super::Draft;
use crate::budget::{KEY_STEPS, VISIT_STEPS};

/// What a revision does to the arrays of one group.
#[derive(Default)]
struct Flow {
    /// What the group is charged for more, and for less.
    added_bytes: u64,
    freed_bytes: u64,
    /// What the arrays cost that it has in sight from now on.
    shown_bytes: u64,
    /// What those cost that it no longer has in sight.
    replaced_bytes: u64,
}

impl Draft<'_> {
    pub(super) fn check_group_quotas(&self) -> Result<()> {
        let (arrays, quotas) = (&self.directory.arrays, &self.directory.catalog.group_quotas);
        let (before, after) = (&arrays.tree, &self.plan.tree);
        let (mut flows, mut shown) = (BTreeMap::<u32, Flow>::new(), BTreeSet::new());
        let edited = || {
            let kept = self.plan.entries.keys().filter(|&&id| !after.is_deleted(id));
            kept.filter_map(|&id| arrays.get(id))
        };
        self.budget.spend(quotas.len() as u64 * KEY_STEPS)?;
        for array in edited().take_while(|_| !quotas.is_empty()) {
            let (old, new, bytes) =
                (array.access.group, self.access(array.id).group, array.resident_bytes());
            if old != new {
                flows.entry(new).or_default().added_bytes += bytes;
                let left = flows.entry(old).or_default();
                left.freed_bytes += bytes;
                left.replaced_bytes += if before.is_visible(array.id) { bytes } else { 0 };
                shown.extend(after.is_visible(array.id).then_some(array.id));
            }
        }
        let added_to = |gid| flows.get(&gid).map_or(0, |it| it.added_bytes);
        if quotas.iter().all(|(&gid, &most)| arrays.by_group.bytes_of(gid) + added_to(gid) <= most)
        {
            return Ok(());
        }

        let mut walked = BTreeSet::new();
        for top in edited().filter(|it| !before.is_visible(it.id) && after.is_visible(it.id)) {
            let is_new = !walked.contains(&top.id);
            for visit in after.under(top.id).take_while(|_| is_new) {
                self.budget.spend(VISIT_STEPS / 2)?;
                walked.insert(visit.id);
                shown.extend((!before.is_visible(visit.id)).then_some(visit.id));
            }
        }
        for array in shown.iter().filter_map(|&id| arrays.get(id)) {
            let flow = flows.entry(self.access(array.id).group).or_default();
            flow.shown_bytes += array.resident_bytes();
        }
        // A revision that only deletes must never be refused, however much that is.
        let deleted = self.plan.deleted.iter().take_while(|_| !shown.is_empty());
        for visit in deleted.flat_map(|&id| after.under(id)) {
            self.budget.spend(VISIT_STEPS / 2)?;
            let Some(array) = arrays.get(visit.id) else { continue };
            let (flow, bytes) =
                (flows.entry(array.access.group).or_default(), array.resident_bytes());
            flow.freed_bytes += bytes;
            flow.replaced_bytes += if before.is_visible(array.id) { bytes } else { 0 };
        }
        flows.retain(|_, it| it.shown_bytes > it.replaced_bytes);
        flows.into_iter().try_for_each(|(gid, it)| {
            self.directory.shares().check_group_quota(gid, it.freed_bytes, it.added_bytes)
        })
    }
}
