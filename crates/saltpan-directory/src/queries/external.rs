//! Listing the series that rest on files, whatever keeps them: an array, a clone, a snapshot or a reader.

use saltpan_proto::SeriesId;
use saltpan_proto::directory::Answer;
use saltpan_proto::external::Dependent;

use crate::Directory;
use crate::series::Record;

/// An answer stops once it has looked at this many series,
const MAX_SCANNED_SERIES: usize = 16 << 10;
/// or lists this many extents. The asker reads the table of each.
const MAX_LISTED_EXTENTS: u32 = 256;

impl Directory {
    pub(super) fn external_series(&self, after: Option<SeriesId>) -> Answer {
        let (mut series, mut extents) = (Vec::new(), 0);
        let rest = self.series.all_from(after.unwrap_or_default());
        for (scanned, record) in rest.filter(|it| Some(it.series.id) != after).enumerate() {
            if record.series.id.is_external() {
                extents += record.series.count();
                series.push((record.series.clone(), self.dependent_on(record)));
            }
            if scanned >= MAX_SCANNED_SERIES || extents >= MAX_LISTED_EXTENTS {
                return Answer::External { series, last: Some(record.series.id) };
            }
        }
        Answer::External { series, last: None }
    }

    fn dependent_on(&self, record: &Record) -> Dependent {
        let users = record.uses.iter().filter_map(|it| self.arrays.get(it.0));
        let likeliest = users
            .map(|it| (self.arrays.existing(it.id).is_ok(), it.external_bytes() > 0, it.id))
            .max();
        let array = likeliest.map(|(.., id)| self.arrays.name(id)).unwrap_or_default();
        // A deleted array's bytes count as live until its map has been taken apart.
        Dependent {
            array,
            is_live: record.live_bytes > 0 && matches!(likeliest, Some((true, true, _))),
        }
    }
}
