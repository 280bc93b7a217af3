//! Turns offsets in series, as a map has them, into offsets in extents, as a reader needs them. Pure.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use saltpan_proto::{Error, ExtentId, Grid, Result, SeriesId, Source, Tile};

use super::Layer;
use super::tile_parts::TilePart;
use crate::calls::{COLLECTED, unexpected};
use crate::shards::location::Location;
use crate::shards::series_cache::CachedSeries;

/// Knows the series that one lookup needs.
#[derive(Default)]
pub(crate) struct Locator {
    pub(super) series: BTreeMap<SeriesId, CachedSeries>,
    locations: BTreeMap<ExtentId, Arc<Location>>,
}

impl Locator {
    /// The extent that has this offset of a series, and all its offsets there.
    pub fn extent_at(&mut self, id: SeriesId, offset: u64) -> Result<(Arc<Location>, Range<u64>)> {
        let found = self.series.get(&id).and_then(|cached| {
            let number = cached.series.numbers_of(&(offset..offset + 1)).next()?;
            let known = self.locations.get(&id.extent(number)).cloned();
            let location = known.or_else(|| cached.locate(number))?;
            self.locations.insert(location.id(), location.clone());
            Some((location, cached.series.bytes_of(number)))
        });
        found.ok_or_else(|| Error::unavailable(COLLECTED))
    }

    /// Adds a tile to `parts`, cut where its extents end.
    pub fn split_tile(
        &mut self,
        grid: &Grid,
        (mut tile, layer): (Tile, Layer),
        parts: &mut Vec<TilePart>,
    ) -> Result<()> {
        while let Source::Series { id, offset } = tile.source {
            if id.is_virtual() {
                parts.push(TilePart { tile, location: None, offset: 0, layer });
                break;
            }
            let (location, extent) = self.extent_at(id, offset)?;
            let (location, len, offset) =
                (Some(location), extent.end - offset, offset - extent.start);
            if grid.source_len(&tile) <= len {
                parts.push(TilePart { tile, location, offset, layer });
                break;
            }
            let halves =
                grid.clip_in_source(&tile, 0..len).zip(grid.clip_in_source(&tile, len..u64::MAX));
            let (first, rest) = halves.ok_or_else(|| unexpected("a tile that is out of shape"))?;
            parts.push(TilePart { tile: first, location, offset, layer });
            tile = rest;
        }
        Ok(())
    }
}
