//! What every change to an array's map is given.

use std::ops::Range;

use saltpan_proto::{ArrayId, SeriesId, Version};

use crate::series::{Reference, SeriesTable};

/// Who changes a map, and when.
pub(crate) struct Edit<'a> {
    pub array: ArrayId,
    pub version: Version,
    pub series: &'a mut SeriesTable,
}

impl<'a> Edit<'a> {
    pub fn new(array: ArrayId, version: Version, series: &'a mut SeriesTable) -> Self {
        Self { array, version, series }
    }

    pub(super) fn refer(&mut self, reference: &Reference, span: &Range<u64>) -> u64 {
        self.series.refer(reference, self.array, span, self.version)
    }

    pub(super) fn retire(&mut self, id: SeriesId, len: u64) -> u64 {
        self.series.retire(id, self.array, len, self.version)
    }

    pub(super) fn release(&mut self, reference: &Reference) -> u64 {
        self.series.release(reference, self.array, self.version)
    }
}
