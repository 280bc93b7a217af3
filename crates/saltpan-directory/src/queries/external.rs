//! Listing the series that rest on files, whatever keeps them: an array, a clone, a snapshot or a reader.

use saltpan_proto::SeriesId;
use saltpan_proto::directory::Answer;
use saltpan_proto::external::{Dependent, Keeper};

use crate::Directory;
use crate::arrays::Array;
use crate::series::Record;

/// An answer stops once it has looked at this many series,
const MAX_SCANNED_SERIES: usize = 16 << 10;
/// or lists this many extents. The asker reads the table of each.
const MAX_LISTED_EXTENTS: u32 = 256;

impl Directory {
    pub(super) fn external_series(&self, after: Option<SeriesId>, name: Option<&str>) -> Answer {
        let (mut series, mut extents) = (Vec::new(), 0);
        let rest = self.series.all_from(after.unwrap_or_default());
        for (scanned, record) in rest.filter(|it| Some(it.series.id) != after).enumerate() {
            if record.series.id.is_external() {
                extents += record.series.count();
                series.push((record.series.clone(), self.dependent_on(record, name)));
            }
            if scanned >= MAX_SCANNED_SERIES || extents >= MAX_LISTED_EXTENTS {
                return Answer::External { series, last: Some(record.series.id) };
            }
        }
        Answer::External { series, last: None }
    }

    fn dependent_on(&self, record: &Record, name: Option<&str>) -> Dependent {
        let users = || record.uses.iter().filter_map(|it| self.arrays.get(it.0));
        let likeliest = users()
            .map(|it| (self.arrays.existing(it.id).is_ok(), it.external_bytes() > 0, it.id))
            .max();
        let is_of_name = |array: &Array| {
            let is_under = |name: &str| {
                let path = self.arrays.path(array.id);
                let rest = path.strip_prefix(name);
                rest.is_some_and(|it| name.is_empty() || it.is_empty() || it.starts_with('/'))
            };
            self.arrays.existing(array.id).is_ok() && name.is_some_and(is_under)
        };
        let other = |array: &Array| {
            let snapshot = match self.maps_now(record, array) && !is_of_name(array) {
                true => None,
                false => Some(self.snapshot_mapping(record, array)?),
            };
            Some(Keeper { snapshot, array: self.arrays.name(array.id) })
        };
        Dependent {
            array: likeliest.map(|(.., id)| self.arrays.name(id)).unwrap_or_default(),
            // A deleted array's bytes count as live until its map has been taken apart.
            is_live: record.live_bytes > 0 && matches!(likeliest, Some((true, true, _))),
            is_of_name: users().any(is_of_name),
            other: name.and_then(|_| users().find_map(other)),
        }
    }

    fn maps_now(&self, record: &Record, array: &Array) -> bool {
        // An import that was given up stays hidden for a day, and looks at its files anew if it resumes.
        self.arrays.existing(array.id).is_ok()
            && !self.arrays.tree.is_hidden(array.id)
            && array.external_bytes() > 0
            && record.live_bytes_of(array.id) > 0
    }

    /// A named snapshot that was taken while an array may have mapped the series.
    fn snapshot_mapping(&self, record: &Record, array: &Array) -> Option<String> {
        let (&version, _) = array.snapshots.range(record.born..).next()?;
        let has_mapped = record.live_bytes_of(array.id) > 0 || version < record.touched;
        let mut snapshots = self.catalog.snapshots.values().filter(|_| has_mapped);
        snapshots.find(|it| it.version == version).map(|it| it.name.clone())
    }
}
