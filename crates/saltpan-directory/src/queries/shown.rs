//! The newest change by a user that an answer shows. The answer is as durable as that change.

use saltpan_proto::directory::{
    Answer, BeginQuery, Begun, Query, SeriesVerdict, StoreVerdict, Verdict,
};
use saltpan_proto::{ArrayId, ArrayInfo, Result, Version};

use crate::Directory;
use crate::arrays::Array;

impl Directory {
    /// For an answer that has just been given. It may be too late, but never too early. The making
    /// and deleting of snapshots is left to the caller.
    pub fn last_change_in(&self, query: &Query, answer: &Result<Answer>) -> Version {
        let of_array = |array: &ArrayInfo| self.last_change_of(array.id);
        match (query, answer) {
            (Query::Array { .. }, Ok(Answer::Array(array))) => of_array(array),
            (Query::Array { name } | Query::Group { name }, _) => self.names().stamp(name),
            (Query::Arrays(listing), Ok(Answer::Arrays(page))) if listing.snapshot.is_none() => {
                // The stamp speaks for the names under the prefix, and any item for those above it.
                let of_names = page.stamp.max(page.items.first().map(of_array).unwrap_or_default());
                let arrays = page.items.iter().filter_map(|it| self.arrays.get(it.id));
                let last = arrays.map(last_change_of_bytes).fold(of_names, Version::max);
                debug_assert!(page.items.iter().all(|it| of_array(it) <= last));
                last
            }
            (Query::Begin(begins), _) => {
                begins.iter().map(|it| self.last_change_for(it)).max().unwrap_or_default()
            }
            (Query::Pin(pin), _) => {
                let changes = pin.arrays.iter().map(|&id| self.last_change_of(id));
                changes.max().unwrap_or_default().min(pin.version)
            }
            (Query::Histories { arrays, .. }, _) => {
                arrays.iter().map(|&id| self.last_change_of(id)).max().unwrap_or_default()
            }
            (Query::Receipts { query, .. }, _) => {
                self.last_change_of(query.table).max(self.last_change_of(query.array))
            }
            (Query::Changed { .. }, Ok(Answer::Pending | Answer::Publishing)) => Version(0),
            (Query::Changed { array, .. } | Query::Written { array, .. }, _) => {
                self.last_change_of(*array)
            }
            (
                Query::Accesses { .. }
                | Query::Holds(_)
                | Query::HeldForms { .. }
                | Query::Givers { .. },
                _,
            ) => self.names().last_stamp(),
            // Any change may be why a shard is garbage, or why locks were not given.
            (_, Ok(answer)) if names_garbage(answer) => self.version,
            // A file that nothing is said to rest on may be replaced.
            (Query::External { .. }, _) => self.version,
            (Query::Granted { .. }, Err(_)) => self.version,
            // These are asked at a version that a begin has given.
            (
                Query::Map { .. } | Query::Losses { .. } | Query::Series(_) | Query::Shared { .. },
                _,
            ) => Version(0),
            // A begin follows a grant, and `Refuse` gives the word on an outcome.
            (Query::Granted { .. } | Query::Outcome { .. } | Query::BatchUser { .. }, _) => {
                Version(0)
            }
            (Query::Arrays(_) | Query::Snapshots { .. } | Query::Purged { .. }, _) => Version(0),
            // Nothing is deleted on the strength of these.
            (
                Query::Holdings { .. }
                | Query::SeriesVerdicts { .. }
                | Query::Shards { .. }
                | Query::Verdicts { .. }
                | Query::Store { .. }
                | Query::Membership
                | Query::MembershipChanges { .. }
                | Query::Status
                | Query::Version
                | Query::DayOld
                | Query::Accepted { .. }
                | Query::Doubts { .. }
                | Query::Schedules { .. }
                | Query::Bloated { .. }
                | Query::Landed { .. }
                | Query::Holders(_)
                | Query::NeededFrom(_)
                | Query::BadChunks
                | Query::Locks { .. },
                _,
            ) => Version(0),
        }
    }

    /// Likewise, for one begin.
    pub fn last_change_for(&self, begin: &BeginQuery) -> Version {
        let changes = begin.ranges.iter().map(|(range, _)| self.last_change_of(range.array));
        changes.max().unwrap_or_default().min(begin.at.unwrap_or(self.version))
    }

    /// Likewise, for a begin that came with its locks.
    pub fn last_change_seen_by(&self, begun: &Begun) -> Version {
        let changes = begun.ranges.iter().map(|range| self.last_change_of(range.array.id));
        changes.max().unwrap_or_default()
    }

    fn last_change_of(&self, id: ArrayId) -> Version {
        let Some(array) = self.arrays.get(id) else { return self.names().last_stamp() };
        if self.arrays.existing(id).is_err() {
            return self.names().last_stamp();
        }
        last_change_of_bytes(array).max(self.names().entry_version(id))
    }
}

pub(super) fn last_change_of_bytes(array: &Array) -> Version {
    array.last_write.max(array.last_append).max(array.last_truncation)
}

fn names_garbage(answer: &Answer) -> bool {
    match answer {
        Answer::SeriesVerdicts(verdicts) => verdicts.contains(&SeriesVerdict::Garbage),
        Answer::Verdicts(verdicts) => verdicts.contains(&Verdict::Garbage),
        Answer::Store(verdict) => *verdict != StoreVerdict::Needed,
        _ => false,
    }
}
