//! Many tiles as one entry of a map.
//!
//! The tiles of a job's ranks lie side by side, so together they have the shape of one tile. A *mosaic*
//! is the table of its *members*. The map finds, cuts and retires the entry by its shape alone, and
//! looks into the table only for where bytes lie. A reader among many tiles is sent the table as it is.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use saltpan_proto::{ArrayId, Grid, SeriesId, Tile, TileTable, Version};
use serde::{Deserialize, Serialize};

use crate::footprint::entries_of_table;
use crate::index::spans::length;
use crate::series::Reference;

/// A look into a mosaic decodes all of it.
pub(crate) const MAX_MEMBERS: usize = 512;

/// Those of a record, by the array that each is for and where its shape starts.
pub(crate) type Mosaics = BTreeMap<(ArrayId, u64), Arc<Mosaic>>;

/// One tile of a mosaic. It may be a single run, and is no hole.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Member {
    pub tile: Tile,
    /// When a program wrote it, unless that is as for the whole entry.
    pub written: Option<Version>,
}

/// Its members are disjoint, and have exactly the bytes of its entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Mosaic {
    pub count: usize,
    /// Where the last of them starts in the array.
    pub last_start: u64,
    pub series: Box<[SeriesId]>,
    #[serde(with = "serde_bytes")]
    columns: Box<[u8]>,
    /// The offsets of its bytes, if they are all of a stretch of one series.
    pub stretch: Option<Range<u64>>,
}

impl Mosaic {
    pub fn new(grid: &Grid, members: &[Member]) -> Self {
        let all = members.iter().map(|it| Reference::tile(grid, &it.tile));
        let offsets = all.map(|it| Some(it.offsets).filter(|offsets| length(offsets) == it.len));
        Self::with_offsets(members.iter().map(|it| (&it.tile, it.written)), offsets)
    }

    /// For a caller who knows each member's `offsets` in its series, if its bytes follow each other there.
    pub fn with_offsets<'a>(
        members: impl Iterator<Item = (&'a Tile, Option<Version>)> + Clone,
        mut offsets: impl Iterator<Item = Option<Range<u64>>>,
    ) -> Self {
        let last_start = members.clone().map(|(tile, _)| tile.span.start).max().unwrap_or(0);
        let rows = members.map(|(tile, written)| (tile, written.map_or(0, |it| it.0)));
        let TileTable { count, series, columns } = TileTable::new(rows);
        let first = offsets.next().flatten().filter(|_| series.len() == 1);
        let extend = |last: Range<u64>, next: Option<Range<u64>>| {
            next.filter(|next| next.start == last.end).map(|next| last.start..next.end)
        };
        let stretch = first.and_then(|first| offsets.try_fold(first, extend));
        Self { count, last_start, series: series.into(), columns: columns[..].into(), stretch }
    }

    fn table_of(members: &[Member]) -> Self {
        Self::with_offsets(members.iter().map(|it| (&it.tile, it.written)), std::iter::empty())
    }

    pub fn members(&self) -> impl Iterator<Item = Member> + use<> {
        let rows = TileTable::tiles_of(self.count, &self.series, &self.columns);
        let member = |(tile, tag)| Member { tile, written: (tag > 0).then_some(Version(tag)) };
        rows.expect("it was encoded").into_iter().map(member)
    }

    /// Its members, still encoded.
    pub fn table(&self) -> TileTable {
        let (series, columns) = (self.series.to_vec(), Bytes::copy_from_slice(&self.columns));
        TileTable { count: self.count, series, columns }
    }

    /// The members that share a byte with `tile`, each with the part that it shares.
    pub fn meeting(&self, grid: &Grid, tile: &Tile) -> impl Iterator<Item = (Member, Tile)> {
        let (bounds, span) = (grid.tight_bounds(tile), tile.span.clone());
        let corners = grid.corners(&bounds);
        self.members().filter_map(move |member| {
            let part = part_within(grid, &member.tile, (&bounds, corners), &span)?;
            Some((member, part))
        })
    }

    /// The same members, all written when their entry is.
    pub fn written_anew(self: Arc<Self>) -> Arc<Self> {
        if self.members().all(|it| it.written.is_none()) {
            return self;
        }
        let members = Vec::from_iter(self.members().map(|it| Member { written: None, ..it }));
        Self { stretch: self.stretch.clone(), ..Self::table_of(&members) }.into()
    }

    /// Its memory, in entries of a map.
    pub fn entries(&self) -> usize {
        entries_of_table(self.columns.len() + size_of_val(&*self.series))
    }
}

/// [`Grid::restrict`], but quick for a tile that lies wholly inside or outside, as most do.
fn part_within(
    grid: &Grid,
    tile: &Tile,
    (bounds, [first, last]): (&[Range<u64>], [u64; 2]),
    span: &Range<u64>,
) -> Option<Tile> {
    let own @ [own_first, own_last] = tile.corners();
    if own_last < first || last < own_first || !grid.may_meet(own, bounds) {
        return None;
    }
    let has = |corner| grid.may_meet([corner; 2], bounds);
    let is_inside = span.start <= tile.span.start && tile.span.end <= span.end;
    if is_inside && has(own_first) && has(own_last) {
        return Some(tile.clone());
    }
    grid.restrict(tile, bounds, span)
}

/// Some items of a list that follow each other, and the one tile that has just their bytes.
pub(crate) struct Adjoining {
    pub places: Range<usize>,
    pub shape: Tile,
    members: usize,
}

/// Divides a list of tiles, each with how many members it has, into stretches that could be mosaics.
/// In the order of their starts, a row of tiles becomes a strip, and strips of one width a block.
/// `may_join` is asked about each longer stretch.
pub(crate) fn adjoining<'a>(
    grid: &Grid,
    tiles: impl Iterator<Item = (&'a Tile, usize)>,
    mut may_join: impl FnMut(Range<usize>) -> bool,
) -> Vec<Adjoining> {
    let mut all = Vec::<Adjoining>::new();
    for (place, (tile, members)) in tiles.enumerate() {
        let mut next = Adjoining { places: place..place + 1, shape: tile.clone(), members };
        while let Some(last) = all.last().filter(|it| it.members + next.members <= MAX_MEMBERS)
            && let Some(shape) = grid.union(&last.shape, &next.shape)
            && may_join(last.places.start..place + 1)
        {
            let (places, members) = (last.places.start..place + 1, last.members + next.members);
            next = Adjoining { places, shape, members };
            all.pop();
        }
        all.push(next);
    }
    all
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use saltpan_proto::{ArraySpec, Axis, Index, Source};

    use super::*;

    proptest! {
        #[test]
        fn a_table_gives_back_any_members(
            rows in prop::collection::vec((any::<[u64; 7]>(), 0..3u32, 1..4usize, any::<bool>()), 1..20),
        ) {
            let members = Vec::from_iter(rows.into_iter().flat_map(|(words, series, count, is_small)| {
                let [a, b, c, d, e, offset, written] = words.map(|it| if is_small { it % 3 } else { it });
                let source = Source::Series { id: SeriesId([series; 3]), offset };
                let written = Some(Version(written)).filter(|it| it.0 > 0);
                vec![Member { tile: Tile::of_shape([a, b, c, d, e], source), written }; count]
            }));
            prop_assert!(Mosaic::table_of(&members).members().eq(members));
        }
    }

    #[test]
    fn two_rows_of_a_lattice_are_one_mosaic_of_a_few_bytes() {
        let spec = ArraySpec::of_bytes("a", &[16, 4096, 4096]);
        let grid = Grid::of(&spec);
        let members = Vec::from_iter((0..512).map(|rank| {
            let [y, x] = [rank / 256, rank % 256].map(|at| Axis::range(16 * at, 16 * at + 16));
            let range = Index(vec![Axis::ALL, y, x]).resolve(&spec.shape, 1).unwrap().0;
            let source = Source::Series { id: SeriesId([7; 3]), offset: 4096 * rank as u64 };
            Member { tile: grid.tile_of(&range, source).unwrap(), written: None }
        }));
        let joined = adjoining(&grid, members.iter().map(|it| (&it.tile, 1)), |_| true);
        assert_eq!((joined.len(), grid.len(&joined[0].shape)), (1, 512 * 4096));
        let mosaic = Mosaic::new(&grid, &members);
        assert!(mosaic.columns.len() < 80 && mosaic.stretch == Some(0..512 * 4096));
    }
}
