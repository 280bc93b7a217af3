//! The node's cache of arrays' maps, and the fetching of what it lacks. A map at a version never
//! changes. A part that is not cached is fetched, never taken for a hole.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, OnceLock, Weak};

use saltpan_consensus::{Control, Freshness, Timeout};
use saltpan_proto::directory::{Answer, MapChanges, MapPage, Query};
use saltpan_proto::{ArrayId, Error, FRAME_BYTES, Result, SeriesId, Version};
use saltpan_runtime::{Counter, Host};

use super::locator::Locator;
use super::map_budget::{CachedSlices, MapBudget};
use super::map_page::Page;
use super::shared_reads::SharedReads;
use crate::calls::{COLLECTED, KEEP_TRYING_FOR, unexpected};
use crate::shards::series_cache::SeriesCache;

const MAX_ARRAYS: usize = 128;
/// A piece takes 40 bytes, so this allows one map a 32nd of the memory, and all of them twice that.
const MEMORY_BYTES_PER_PIECE: u64 = 40 * 32;
/// A reader that lacks one series also asks for this many that follow it in the map.
const SERIES_AHEAD: usize = 256;

/// The newest map seen of each recently used array. The pages of these and of all other maps are
/// under one [`MapBudget`].
pub(crate) struct MapCache {
    arrays: BTreeMap<ArrayId, Cached>,
    /// The maps of single versions that open ranges share, and some that have gone.
    by_version: BTreeMap<(ArrayId, Version), Weak<ArrayMap>>,
    /// How many of those were left when the others were last removed.
    versions_in_use: usize,
    clock: u64,
    shared_reads: Weak<SharedReads>,
    directory: Directory,
}

/// Where pages come from.
#[derive(Clone)]
struct Directory {
    control: Control,
    host: Host,
    series: Arc<SeriesCache>,
    pages_fetched: Counter,
    budget: Arc<MapBudget>,
}

struct Cached {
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
            budget: MapBudget::new(max_pieces),
        };
        let (arrays, by_version, shared_reads) = Default::default();
        Self { arrays, by_version, versions_in_use: 0, clock: 0, shared_reads, directory }
    }

    pub(super) fn cached_version(&self, array: ArrayId) -> Option<Version> {
        self.arrays.get(&array).map(|cached| cached.map.changed)
    }

    /// The map that last changed at `version`, with `page` added to it. A boxed page is not shared.
    pub fn adopt(
        &mut self,
        array: ArrayId,
        version: Version,
        page: Option<MapPage>,
    ) -> Arc<ArrayMap> {
        if page.as_ref().is_some_and(|page| page.is_boxed) {
            let map = self.private_from(array, page);
            map.unboxed.get_or_init(|| self.of_version(array, version));
            return map;
        }
        self.clock += 1;
        let map = match self.arrays.get_mut(&array) {
            Some(cached) if cached.map.changed == version => {
                cached.last_used = self.clock;
                cached.map.clone()
            }
            Some(cached) if cached.map.changed > version => self.of_version(array, version),
            _ => {
                self.arrays.remove(&array);
                self.make_room();
                let map = self.empty(array, version);
                self.arrays.insert(array, Cached { map: map.clone(), last_used: self.clock });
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
        if let Some(Cached { map, .. }) = self.arrays.get_mut(&changes.array)
            && (changes.from..changes.to).contains(&map.changed)
        {
            map.shared.change(|it| it.advance(changes.to, &changes.spans));
            let (shared, directory) = (map.shared.clone(), self.directory.clone());
            *map = ArrayMap::new(changes.array, changes.to, shared, directory);
        }
    }

    /// A map that is not shared, and that starts with one page.
    pub(super) fn private_from(&mut self, array: ArrayId, page: Option<MapPage>) -> Arc<ArrayMap> {
        let map = self.private(array);
        if page.as_ref().is_some_and(|page| page.is_boxed) {
            map.shared_reads.get_or_init(|| self.shared_reads());
        }
        page.into_iter().filter(|it| it.more_tiles.is_none()).for_each(|it| drop(map.insert(it)));
        map
    }

    /// The node's, which last for as long as somebody keeps them.
    pub(super) fn shared_reads(&mut self) -> Arc<SharedReads> {
        let reads = self.shared_reads.upgrade().unwrap_or_default();
        self.shared_reads = Arc::downgrade(&reads);
        reads
    }

    /// An empty map that is not shared.
    pub fn private(&self, array: ArrayId) -> Arc<ArrayMap> {
        self.empty(array, Version(0))
    }

    /// A map that only the readers of this very version share.
    fn of_version(&mut self, array: ArrayId, changed: Version) -> Arc<ArrayMap> {
        if let Some(map) = self.by_version.get(&(array, changed)).and_then(Weak::upgrade) {
            return map;
        }
        if self.by_version.len() > 2 * self.versions_in_use {
            self.by_version.retain(|_, map| map.strong_count() > 0);
            self.versions_in_use = self.by_version.len();
        }
        let map = self.empty(array, changed);
        self.by_version.insert((array, changed), Arc::downgrade(&map));
        map
    }

    fn empty(&self, array: ArrayId, changed: Version) -> Arc<ArrayMap> {
        ArrayMap::new(array, changed, self.directory.budget.empty(changed), self.directory.clone())
    }

    fn make_room(&mut self) {
        if self.arrays.len() >= MAX_ARRAYS {
            let oldest =
                self.arrays.iter().min_by_key(|(_, cached)| cached.last_used).map(|(&id, _)| id);
            self.arrays.retain(|&id, _| Some(id) != oldest);
        }
    }
}

/// One array's map at one version, filled in as it is needed.
pub(crate) struct ArrayMap {
    array: ArrayId,
    /// The version at which the map last changed.
    changed: Version,
    directory: Directory,
    /// With the other versions that this node reads.
    shared: Arc<CachedSlices>,
    /// The pages with bytes that a later version has changed.
    own: Arc<CachedSlices>,
    /// Where its readers turn if it had a boxed page, and has been emptied. A page that is not boxed
    /// may list every tile of a job, so they share those.
    unboxed: OnceLock<Arc<Self>>,
    /// So that readers who miss the same page ask for it once. Holds how many bytes the last page
    /// that was cut short covered.
    fetching: tokio::sync::Mutex<u64>,
    /// Set if it is of a range among many tiles.
    pub(super) shared_reads: OnceLock<Arc<SharedReads>>,
}

impl ArrayMap {
    fn new(
        array: ArrayId,
        changed: Version,
        shared: Arc<CachedSlices>,
        directory: Directory,
    ) -> Arc<Self> {
        let own = directory.budget.empty(changed);
        Arc::new(Self {
            array,
            changed,
            directory,
            shared,
            own,
            unboxed: OnceLock::new(),
            fetching: 0.into(),
            shared_reads: OnceLock::new(),
        })
    }

    pub fn array(&self) -> ArrayId {
        self.array
    }

    /// A page that covers `wanted.start`. If one must be fetched, it reaches towards `limit`.
    /// The caller pins `version`.
    pub async fn page(&self, version: Version, wanted: Range<u64>, limit: u64) -> Result<Page> {
        if let Some(page) = self.cached(wanted.start) {
            return Ok(page);
        }
        self.unboxed.get().map_or(self, |it| it).fetch_page(version, wanted, limit).await
    }

    async fn fetch_page(&self, version: Version, wanted: Range<u64>, limit: u64) -> Result<Page> {
        let mut reach_bytes = self.fetching.lock().await;
        loop {
            if let Some(page) = self.cached(wanted.start) {
                return Ok(page);
            }
            let bytes = self.bytes_to_fetch(&wanted, *reach_bytes, limit);
            let page = self.insert(self.fetch(version, bytes.clone()).await?);
            if page.covers.contains(&wanted.start) {
                if page.covers.end < bytes.end {
                    *reach_bytes = page.covers.end - page.covers.start;
                }
                return Ok(page);
            }
            // The map is denser here than was guessed.
            *reach_bytes = 0;
        }
    }

    /// Every gap in `wanted`, on to the next known byte or `limit`, and from the last one if that is
    /// within reach. So reads in any order fetch the map in few pages.
    fn bytes_to_fetch(&self, wanted: &Range<u64>, reach_bytes: u64, limit: u64) -> Range<u64> {
        let wanted = wanted.start..wanted.end.max(wanted.start + 1);
        let (shared, own) = (self.shared.lock(), self.own.lock());
        let [gap, own_gap] = [&*shared, &*own].map(|it| it.gap_around(self.changed, &wanted));
        let (start, end) = (gap.start.max(own_gap.start), gap.end.min(own_gap.end).min(limit));
        // In a map that is too large to keep, the rest of a point's page would be dropped unread.
        let is_point = wanted.end - wanted.start <= FRAME_BYTES && start < wanted.start;
        if is_point && (shared.has_overflowed || own.has_overflowed) {
            return wanted;
        }
        if wanted.start - start < reach_bytes { start..end } else { wanted.start..end }
    }

    /// Whether a commit has changed a part of these bytes, which would have to be fetched.
    pub fn is_patched(&self, bytes: &Range<u64>) -> bool {
        self.shared.lock().is_partly_known(self.changed, bytes)
    }

    /// A locator that knows the `needed` series. If any must be fetched, so are some that `page` has
    /// within `ahead`, in entries of `least_bytes` or more. The caller pins `version`.
    pub async fn locator(
        &self,
        version: Version,
        mut needed: Vec<SeriesId>,
        (page, ahead, least_bytes): (&Page, Range<u64>, u64),
    ) -> Result<Locator> {
        let Directory { control, host, series: cache, .. } = &self.directory;
        let (mut locator, mut turn) = (Locator::default(), None);
        needed.sort_unstable();
        needed.dedup();
        loop {
            let now = host.now();
            needed.retain(|&id| {
                let cached = cache.get(id, now).map(|cached| locator.series.insert(id, cached));
                cached.is_none() && !id.is_virtual()
            });
            if needed.is_empty() {
                return Ok(locator);
            } else if turn.is_none() {
                turn = Some(self.fetching.lock().await);
                continue;
            }
            let ahead = page.entries_in(ahead.clone()).take(SERIES_AHEAD);
            let ahead =
                ahead.filter(|it| it.bytes.end - it.bytes.start >= least_bytes).map(|it| it.series);
            let ahead: BTreeSet<_> = ahead.filter(|&id| cache.get(id, now).is_none()).collect();
            let ahead = ahead.into_iter().filter(|id| needed.binary_search(id).is_err());
            let query = Query::Series(needed.iter().copied().chain(ahead).collect());
            let answers = match control
                .ask(query, Freshness::AtLeast(version), Timeout::unless_queued(KEEP_TRYING_FOR))
                .await?
            {
                Answer::Series(answers) if !answers.is_empty() => answers,
                other => return Err(unexpected(other)),
            };
            host.metrics().counter("series_fetched").add(answers.len() as u64);
            let mut asked = needed.drain(..answers.len().min(needed.len()));
            for series in answers {
                match (asked.next(), series.map(|series| cache.insert(series, host.now()))) {
                    (Some(id), Some(cached)) => drop(locator.series.insert(id, cached)),
                    (Some(_), None) => return Err(Error::unavailable(COLLECTED)),
                    (None, _) => {}
                }
            }
        }
    }

    async fn fetch(&self, version: Version, bytes: Range<u64>) -> Result<MapPage> {
        let mut page = self.ask(version, bytes, None, version).await?;
        while let Some(from) = page.more_tiles {
            page.extend(self.ask(version, page.covers.clone(), Some(from), page.as_of).await?)?;
        }
        Ok(page)
    }

    async fn ask(
        &self,
        version: Version,
        bytes: Range<u64>,
        tiles_from: Option<u64>,
        at_least: Version,
    ) -> Result<MapPage> {
        self.directory.pages_fetched.add(1);
        let start = bytes.start;
        let query = Query::Map { array: self.array, version, bytes, tiles_from };
        match self
            .directory
            .control
            .ask(query, Freshness::AtLeast(at_least), Timeout::unless_queued(KEEP_TRYING_FOR))
            .await?
        {
            Answer::Map(page) if page.covers.contains(&start) => Ok(page),
            other => Err(unexpected(other)),
        }
    }

    /// A locator that knows the `needed` series, if none must be fetched.
    pub(super) fn cached_locator(&self, needed: &mut Vec<SeriesId>) -> Option<Locator> {
        let (Directory { host, series, .. }, mut locator) = (&self.directory, Locator::default());
        needed.sort_unstable();
        needed.dedup();
        for &id in needed.iter().filter(|id| !id.is_virtual()) {
            locator.series.insert(id, series.get(id, host.now())?);
        }
        Some(locator)
    }

    /// A page that covers this offset, if none must be fetched.
    pub(super) fn cached(&self, offset: u64) -> Option<Page> {
        let find = |slices: &CachedSlices| slices.lock().get(self.changed, offset);
        let found = find(&self.shared).or_else(|| find(&self.own));
        found.or_else(|| self.unboxed.get()?.cached(offset))
    }

    fn insert(&self, mut page: MapPage) -> Page {
        let Directory { host, series, .. } = &self.directory;
        page.series.drain(..).for_each(|it| drop(series.insert(it, host.now())));
        let page = Page::of(page);
        if !self.shared.change(|it| it.insert(self.changed, &page)) {
            self.own.change(|it| it.insert(self.changed, &page));
        }
        page
    }
}
