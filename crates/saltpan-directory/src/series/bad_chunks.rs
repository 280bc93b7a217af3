//! The chunks of the pool's own stores that reads have found damaged or gone. A store is the only copy of its bytes.

use std::ops::Range;

use imbl::OrdMap;
use itertools::Itertools;
use saltpan_proto::{ExtentId, Series, SeriesId};
use serde::{Deserialize, Serialize};

/// More are not recorded. By then status says that data is lost, and names the first arrays.
const MAX_CHUNKS: usize = 4096;

/// For each, by its series, the number of its extent and where it starts in that, where it ends.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BadChunks(OrdMap<(SeriesId, u32, u64), u64>);

impl BadChunks {
    /// Also forgets the chunks whose extents are no longer listed.
    pub fn judge(
        &mut self,
        (extent, bytes): (ExtentId, Range<u64>),
        is_bad: bool,
        is_listed: impl Fn(ExtentId) -> bool,
    ) {
        let key = (extent.series(), extent.number(), bytes.start);
        if self.0.len() >= MAX_CHUNKS {
            let all = std::mem::take(&mut self.0).into_iter();
            self.0 =
                all.filter(|&((series, number, _), _)| is_listed(series.extent(number))).collect();
        }
        if !is_bad {
            self.0.remove(&key);
        } else if self.0.len() < MAX_CHUNKS && is_listed(extent) {
            self.0.insert(key, bytes.end);
        }
    }

    pub fn all(&self) -> impl Iterator<Item = (ExtentId, Range<u64>)> {
        self.0.iter().map(|(&(series, number, start), &end)| (series.extent(number), start..end))
    }

    pub fn series(&self) -> impl Iterator<Item = SeriesId> {
        self.0.keys().map(|key| key.0).dedup()
    }

    /// Where they lie in a series, ascending.
    pub fn offsets_in(&self, series: &Series) -> impl Iterator<Item = Range<u64>> {
        let own = self.0.range((series.id, 0, 0)..=(series.id, u32::MAX, u64::MAX));
        own.map(|(&(_, number, start), &end)| {
            let first = series.bytes_of(number).start;
            first.saturating_add(start)..first.saturating_add(end)
        })
    }
}
