//! The slices of arrays' maps that this node has fetched. A map at a version never changes, and
//! the next version starts with the slices that are the same there. A slice that is not cached is fetched, never taken for a hole.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use rangemap::RangeSet;
use saltpan_consensus::{Control, Freshness};
use saltpan_proto::directory::{Answer, MapChanges, MapPage, Query};
use saltpan_proto::{ArrayId, Error, Grid, Piece, Result, SeriesId, Source, Tile, Version};
use saltpan_runtime::{Counter, Host};

use super::locator::Locator;
use crate::calls::{COLLECTED, KEEP_TRYING_FOR, unexpected};
use crate::shards::series_cache::SeriesCache;

const MAX_ARRAYS: usize = 128;
/// Each version copies the list of pages, so a map that commits have cut into more is fetched anew.
const MAX_PAGES: usize = 4096;
/// A piece takes about a hundred bytes, so this allows about 1% of memory.
const MEMORY_BYTES_PER_PIECE: u64 = 8 << 10;
/// A reader that lacks one series also asks for this many that follow it in the map.
const SERIES_AHEAD: usize = 256;

/// The newest map seen of each recently used array.
pub(crate) struct MapCache {
    arrays: BTreeMap<ArrayId, Cached>,
    max_pieces: usize,
    clock: u64,
    directory: Directory,
}

/// Where pages come from.
#[derive(Clone)]
struct Directory {
    control: Control,
    host: Host,
    series: Arc<SeriesCache>,
    pages_fetched: Counter,
}

struct Cached {
    version: Version,
    map: Arc<ArrayMap>,
    last_used: u64,
}

impl MapCache {
    pub fn new(
        memory_bytes: u64,
        control: &Control,
        host: &Host,
        series: &Arc<SeriesCache>,
    ) -> Self {
        let max_pieces = (memory_bytes / MEMORY_BYTES_PER_PIECE).max(1024) as usize;
        let pages_fetched = host.metrics().counter("map_pages_fetched");
        let directory = Directory {
            control: control.clone(),
            host: host.clone(),
            series: series.clone(),
            pages_fetched,
        };
        Self { arrays: BTreeMap::new(), max_pieces, clock: 0, directory }
    }

    pub(super) fn cached_version(&self, array: ArrayId) -> Option<Version> {
        self.arrays.get(&array).map(|cached| cached.version)
    }

    /// The map that last changed at `version`, with `page` added to it.
    pub fn adopt(
        &mut self,
        array: ArrayId,
        version: Version,
        page: Option<MapPage>,
    ) -> Arc<ArrayMap> {
        self.clock += 1;
        let map = match self.arrays.get_mut(&array) {
            Some(cached) if cached.version == version => {
                cached.last_used = self.clock;
                cached.map.clone()
            }
            Some(cached) if cached.version > version => self.private(array),
            _ => {
                self.arrays.remove(&array);
                self.make_room();
                let map = self.private(array);
                self.arrays
                    .insert(array, Cached { version, map: map.clone(), last_used: self.clock });
                map
            }
        };
        if let Some(page) = page.filter(|page| page.more_tiles.is_none()) {
            map.insert(page);
        }
        map
    }

    /// Moves an array's cached map on to a later version, without the bytes that have changed.
    pub(super) fn advance(&mut self, changes: &MapChanges) {
        let map = self.private(changes.array);
        let cached = self.arrays.get_mut(&changes.array);
        let Some(cached) = cached.filter(|it| (changes.from..changes.to).contains(&it.version))
        else {
            return;
        };
        let changed: RangeSet<_> =
            changes.spans.iter().filter(|it| !it.is_empty()).cloned().collect();
        let mut pages = match Arc::get_mut(&mut cached.map) {
            Some(unused) => std::mem::take(unused.pages.get_mut()),
            None => cached.map.pages.lock().clone(),
        };
        pages.remove(&changed);
        *map.pages.lock() = pages;
        (cached.version, cached.map) = (changes.to, map);
    }

    /// A map that is not shared, and that starts with one page.
    pub(super) fn private_from(&self, array: ArrayId, page: Option<MapPage>) -> Arc<ArrayMap> {
        let map = self.private(array);
        page.into_iter().filter(|it| it.more_tiles.is_none()).for_each(|it| drop(map.insert(it)));
        map
    }

    /// An empty map that is not shared.
    pub fn private(&self, array: ArrayId) -> Arc<ArrayMap> {
        ArrayMap::new(array, self.max_pieces, self.directory.clone())
    }

    fn make_room(&mut self) {
        let pieces = |arrays: &BTreeMap<_, Cached>| {
            arrays.values().map(|cached| cached.map.pages.lock().weight).sum::<usize>()
        };
        while self.arrays.len() >= MAX_ARRAYS || pieces(&self.arrays) > self.max_pieces {
            let oldest =
                self.arrays.iter().min_by_key(|(_, cached)| cached.last_used).map(|(&id, _)| id);
            self.arrays.retain(|&id, _| Some(id) != oldest);
        }
    }
}

/// One array's map at one version, filled in as it is needed.
pub(crate) struct ArrayMap {
    array: ArrayId,
    max_pieces: usize,
    directory: Directory,
    pages: Mutex<Pages>,
    /// So that readers who miss the same page ask for it once.
    fetching: tokio::sync::Mutex<()>,
}

#[derive(Clone, Default)]
struct Pages {
    by_start: BTreeMap<u64, Arc<Page>>,
    weight: usize,
    /// How many bytes the last page that was cut short covered.
    reach_bytes: u64,
}

impl Pages {
    /// Keeps the rest of each page that has changed, so that a small commit costs a reader one small fetch.
    fn remove(&mut self, changed: &RangeSet<u64>) {
        let touched = |span: &Range<u64>| {
            let before = self.by_start.range(..span.end).rev().map(|(_, page)| &page.covers);
            let start = span.start;
            before.take_while(move |covers| covers.end > start).map(|covers| covers.start)
        };
        for start in BTreeSet::from_iter(changed.iter().flat_map(touched)) {
            let Some(page) = self.by_start.remove(&start) else { continue };
            self.weight -= page.weight();
            for part in changed.gaps(&page.covers).filter_map(|bytes| page.clip(bytes)) {
                self.weight += part.weight();
                self.by_start.insert(part.covers.start, Arc::new(part));
            }
        }
        if self.by_start.len() > MAX_PAGES {
            *self = Self::default();
        }
    }

    /// What to ask for: every gap in `wanted`, on to the next cached page or `limit`, and from the last
    /// one if that is near. So reads in any order fetch the map in few pages.
    fn gap_around(&self, wanted: &Range<u64>, limit: u64) -> Range<u64> {
        let before =
            self.by_start.range(..=wanted.start).next_back().map(|(_, page)| page.covers.end);
        let start = before
            .filter(|end| (*end..end.saturating_add(self.reach_bytes)).contains(&wanted.start));
        let mut end = wanted.end.max(wanted.start + 1);
        for (_, page) in self.by_start.range(wanted.start..end).rev() {
            if page.covers.end < end {
                break;
            }
            end = page.covers.start;
        }
        let after = self.by_start.range(end..).next().map(|(&start, _)| start);
        start.unwrap_or(wanted.start)..after.unwrap_or(u64::MAX).min(limit)
    }
}

impl ArrayMap {
    fn new(array: ArrayId, max_pieces: usize, directory: Directory) -> Arc<Self> {
        Arc::new(Self {
            array,
            max_pieces,
            directory,
            pages: Mutex::default(),
            fetching: tokio::sync::Mutex::default(),
        })
    }

    /// A page that covers `wanted.start`. If one must be fetched, it reaches towards `limit`.
    /// The caller pins `version`.
    pub async fn page(
        &self,
        version: Version,
        wanted: Range<u64>,
        limit: u64,
    ) -> Result<Arc<Page>> {
        if let Some(page) = self.cached(wanted.start) {
            return Ok(page);
        }
        let _turn = self.fetching.lock().await;
        loop {
            if let Some(page) = self.cached(wanted.start) {
                return Ok(page);
            }
            let bytes = self.pages.lock().gap_around(&wanted, limit);
            let page = self.fetch(version, bytes.clone()).await?;
            let covers = page.covers.clone();
            let page = self.insert(page);
            if covers.contains(&wanted.start) {
                if covers.end < bytes.end {
                    self.pages.lock().reach_bytes = covers.end - covers.start;
                }
                return Ok(page);
            }
            // The map is denser here than was guessed.
            self.pages.lock().reach_bytes = 0;
        }
    }

    /// A locator that knows the `needed` series. If any must be fetched, so are some that `page` has
    /// within `ahead`. The caller pins `version`.
    pub async fn locator(
        &self,
        version: Version,
        mut needed: Vec<SeriesId>,
        (page, ahead): (&Page, Range<u64>),
    ) -> Result<Locator> {
        let Directory { control, host, series: cache, .. } = &self.directory;
        let (mut locator, mut turn) = (Locator::default(), None);
        needed.sort_unstable();
        needed.dedup();
        loop {
            let now = host.now();
            needed.retain(|&id| {
                let cached = cache.get(id, now).map(|cached| locator.series.insert(id, cached));
                cached.is_none() && id != SeriesId::ZEROS
            });
            if needed.is_empty() {
                return Ok(locator);
            } else if turn.is_none() {
                turn = Some(self.fetching.lock().await);
                continue;
            }
            let ahead = page.entries_in(ahead.clone()).map(|entry| entry.series).take(SERIES_AHEAD);
            let ahead: BTreeSet<_> = ahead.filter(|&id| cache.get(id, now).is_none()).collect();
            let ahead = ahead.into_iter().filter(|id| needed.binary_search(id).is_err());
            let query = Query::Series(needed.iter().copied().chain(ahead).collect());
            let answers =
                match control.ask(query, Freshness::AtLeast(version), KEEP_TRYING_FOR).await? {
                    Answer::Series(answers) if !answers.is_empty() => answers,
                    other => return Err(unexpected(other)),
                };
            host.metrics().counter("series_fetched").add(answers.len() as u64);
            let mut asked = needed.drain(..answers.len().min(needed.len()));
            for series in answers {
                match (asked.next(), series.map(|series| cache.insert(series, host.now()))) {
                    (Some(id), Some(cached)) => drop(locator.series.insert(id, cached)),
                    (Some(_), None) => return Err(Error::Unavailable(COLLECTED.into())),
                    (None, _) => {}
                }
            }
        }
    }

    async fn fetch(&self, version: Version, bytes: Range<u64>) -> Result<MapPage> {
        let mut page = self.ask(version, bytes, None).await?;
        while let Some(from) = page.more_tiles {
            page.extend(self.ask(version, page.covers.clone(), Some(from)).await?);
        }
        Ok(page)
    }

    async fn ask(
        &self,
        version: Version,
        bytes: Range<u64>,
        tiles_from: Option<u64>,
    ) -> Result<MapPage> {
        self.directory.pages_fetched.add(1);
        let start = bytes.start;
        let query = Query::Map { array: self.array, version, bytes, tiles_from };
        match self
            .directory
            .control
            .ask(query, Freshness::AtLeast(version), KEEP_TRYING_FOR)
            .await?
        {
            Answer::Map(page) if page.covers.contains(&start) => Ok(page),
            other => Err(unexpected(other)),
        }
    }

    fn cached(&self, offset: u64) -> Option<Arc<Page>> {
        let pages = self.pages.lock();
        let (_, page) = pages.by_start.range(..=offset).next_back()?;
        page.covers.contains(&offset).then(|| page.clone())
    }

    fn insert(&self, mut page: MapPage) -> Arc<Page> {
        let Directory { host, series, .. } = &self.directory;
        page.series.drain(..).for_each(|it| drop(series.insert(it, host.now())));
        let (page, mut pages) = (Arc::new(Page::of(page)), self.pages.lock());
        pages.remove(&RangeSet::from_iter([page.covers.clone()]));
        if pages.weight > self.max_pieces {
            *pages = Pages::default();
        }
        pages.weight += page.weight();
        pages.by_start.insert(page.covers.start, page.clone());
        page
    }
}

/// A slice of a map. Bytes that it covers, and does not list, hold the array's fill value.
pub(crate) struct Page {
    pub covers: Range<u64>,
    entries: Vec<Entry>,
    /// Zeros that were written to an array with another fill value, ascending.
    zeros: Vec<Range<u64>>,
    /// By start, each with whether it is in an upper layer. Two may have some of the same bytes.
    tiles: Vec<(Tile, bool)>,
    /// For each of `tiles`, the furthest that it or an earlier one reaches.
    tiles_reach: Vec<u64>,
    pub grid: Grid,
}

/// A run of an array's bytes that lies in a series.
pub(crate) struct Entry {
    pub bytes: Range<u64>,
    pub series: SeriesId,
    /// Where the first byte lies in the series.
    pub offset: u64,
}

impl Page {
    fn of(page: MapPage) -> Self {
        let (mut entries, mut zeros) = (Vec::new(), Vec::new());
        for Piece { bytes, source } in page.pieces {
            match source {
                Source::Hole => {}
                Source::Series { id: SeriesId::ZEROS, .. } => zeros.push(bytes),
                Source::Series { id, offset } => entries.push(Entry { bytes, series: id, offset }),
            }
        }
        let tiles = page.tiles.into_iter().map(|tile| (tile, false));
        let mut tiles: Vec<_> =
            tiles.chain(page.overlay.into_iter().map(|tile| (tile, true))).collect();
        tiles.sort_by_key(|(tile, _)| tile.span.start);
        let further = |reach: &mut u64, (tile, _): &(Tile, _)| {
            *reach = tile.span.end.max(*reach);
            Some(*reach)
        };
        let tiles_reach = tiles.iter().scan(0, further).collect();
        Self { covers: page.covers, entries, zeros, tiles, tiles_reach, grid: page.grid }
    }

    /// The page of only some of its bytes. `None` if it has tiles, which are not worth cutting.
    fn clip(&self, covers: Range<u64>) -> Option<Self> {
        let clip = |entry: &Entry| {
            let bytes = entry.bytes.start.max(covers.start)..entry.bytes.end.min(covers.end);
            Entry { offset: entry.offset + (bytes.start - entry.bytes.start), bytes, ..*entry }
        };
        (!self.has_tiles()).then(|| Self {
            entries: self.entries_in(covers.clone()).map(clip).collect(),
            zeros: self.zeros_in(covers.clone()).collect(),
            covers: covers.clone(),
            tiles: Vec::new(),
            tiles_reach: Vec::new(),
            grid: self.grid.clone(),
        })
    }

    /// The parts of its tiles that lie within `bytes`, and within a box if one is given.
    pub fn tiles_in(
        &self,
        bytes: Range<u64>,
        bounds: Option<&[Range<u64>]>,
    ) -> impl Iterator<Item = (Tile, bool)> {
        let Range { start, end } = bytes;
        let (start, end) = (start.max(self.covers.start), end.min(self.covers.end));
        let near = &self.tiles[self.tiles_reach.partition_point(|&reach| reach <= start)..];
        let near = near.iter().take_while(move |(tile, _)| tile.span.start < end);
        // A short read lies in the span of every tile of a job, and in the box of very few.
        let run = Piece { bytes: start..end, source: Source::Hole };
        let around = (start < end && self.has_tiles())
            .then(|| self.grid.tight_bounds(&self.grid.tile_of_run(&run)));
        let may_meet = move |(tile, _): &&(Tile, _)| {
            tile.span.end > start
                && around.as_ref().is_some_and(|around| self.grid.may_meet(tile.corners(), around))
        };
        near.filter(may_meet).filter_map(move |(tile, is_on_top)| {
            let part = match bounds {
                Some(bounds) if !self.grid.may_meet(tile.corners(), bounds) => None,
                Some(bounds) => self.grid.restrict(tile, bounds, &(start..end)),
                None => self.grid.clip(tile, &(start..end)),
            };
            Some((part?, *is_on_top))
        })
    }

    pub fn has_tiles(&self) -> bool {
        !self.tiles.is_empty()
    }

    /// The entries that share a byte with `bytes`.
    pub fn entries_in(&self, bytes: Range<u64>) -> impl Iterator<Item = &Entry> {
        let first = self.entries.partition_point(|entry| entry.bytes.end <= bytes.start);
        self.entries[first..].iter().take_while(move |entry| entry.bytes.start < bytes.end)
    }

    /// The written zeros within `bytes`, clipped to them.
    pub fn zeros_in(&self, bytes: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let first = self.zeros.partition_point(|zeros| zeros.end <= bytes.start);
        let clip = move |zeros: &Range<u64>| zeros.start.max(bytes.start)..zeros.end.min(bytes.end);
        self.zeros[first..].iter().map(clip).take_while(|zeros| !zeros.is_empty())
    }

    fn weight(&self) -> usize {
        self.entries.len() + self.zeros.len() + self.tiles.len() + 1
    }
}
