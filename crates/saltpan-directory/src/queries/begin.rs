//! Opening ranges at a version: their bytes and their maps.

use std::collections::BTreeSet;
use std::ops::Range;

use saltpan_proto::directory::{BeginQuery, Begun, LossCursor, MapChanges, MapPage, PartSources};
use saltpan_proto::planted::Bug;
use saltpan_proto::{
    ArrayId, ArrayInfo, ArraySpec, Error, Index, Intent, Opened, Reason, Result, Selection, Source,
    User, Version,
};

use super::boxed_pages::BoxedPages;
use super::shown::last_change_of_bytes;
use crate::Directory;
use crate::arrays::{Array, Arrays, Epoch, MapAt, PAGE_PIECES};
use crate::budget::{ANSWERING, LEVEL_STEPS, RANGE_STEPS, StepBudget};

/// The search for lost bytes leaves this much of the budget.
const STEPS_FOR_OTHER_RANGES: u64 = 256 << 10;

/// The most first pages in one answer. Nodes fetch the others when they need them.
const MAX_FIRST_PAGES: usize = 256;

/// The most arrays for which one answer says where their maps have changed.
const MAX_CHANGED_MAPS: usize = 16;
/// A range that is this short is told of only so many changes. Its own page costs less than more.
const SHORT_RANGE_BYTES: u64 = 16 << 20;
const MAX_CHANGES_FOR_SHORT_RANGE: usize = 1024;

/// A page comes with the descriptors of series that have at most this many extents,
const MAX_SHORT_SERIES: u32 = 128;
/// up to this many in all.
const MAX_EXTENTS_IN_PAGE: u32 = 8192;

/// The pages that an answer already has. They are a convenience, so there are few of them.
#[derive(Default)]
struct FirstPages {
    given: Vec<(ArrayId, Version, Range<u64>)>,
    pieces: usize,
    /// The maps, each at a version, whose changes it has.
    changed: Vec<(ArrayId, Version)>,
    boxed: BoxedPages,
}

impl FirstPages {
    /// Whether there is room for a page that starts at `offset`, and none has that byte yet.
    fn wants(&self, array: ArrayId, epoch: Version, offset: u64) -> bool {
        let has_it = |(id, from, covers): &(_, _, Range<u64>)| {
            (*id, *from) == (array, epoch) && covers.contains(&offset)
        };
        self.pieces < PAGE_PIECES
            && self.given.len() < MAX_FIRST_PAGES
            && !self.given.iter().any(has_it)
    }
}

impl Directory {
    /// The begins share one budget. Those that the others have left too little are told to try again.
    pub(crate) fn begin_all(&self, queries: &[BeginQuery]) -> Vec<Result<Begun>> {
        let (budget, mut pages) = (StepBudget::full(ANSWERING), FirstPages::default());
        let answer = |(place, query)| match self.begin(query, &mut pages, &budget) {
            Err(_) if place > 0 && budget.is_spent() => {
                Err(Error::unavailable("too many ranges are being opened at once; try again"))
            }
            answer => answer,
        };
        queries.iter().enumerate().map(answer).collect()
    }

    fn begin(
        &self,
        query: &BeginQuery,
        pages: &mut FirstPages,
        budget: &StepBudget,
    ) -> Result<Begun> {
        let reader = query.reader.filter(|_| !Bug::NoLeaseCheck.is_planted());
        reader.map_or(Ok(()), |reader| self.check_leased(reader))?;
        let version = query.at.unwrap_or(self.version);
        let batch = query.batch.map(|id| self.batches.open_for(id, &query.user)).transpose()?;
        let mut begun = Begun {
            version,
            ranges: Vec::new(),
            map_versions: Vec::new(),
            first_pages: Vec::new(),
            map_changes: Vec::new(),
            unchecked: Vec::new(),
            for_holders: Vec::new(),
            lacks_boxed_page: false,
            part: batch.map(|(_, batch_version)| PartSources { batch_version, arrays: Vec::new() }),
        };
        // A writer's version is that of its locks, and it may be filling a hidden array.
        let only_reads = query.ranges.iter().all(|(range, _)| !range.intent.writes());
        for (declared, cached) in &query.ranges {
            self.arrays.check_not_in_doubt(declared.array, query.at.filter(|_| batch.is_none()))?;
            if query.at.is_none() && (batch.is_none() || declared.intent.writes()) {
                self.arrays.existing(declared.array)?;
            }
            let (version, (array, epoch)) = match (batch, &declared.intent) {
                (Some((_, began)), Intent::Read(_)) => {
                    (began, self.at_batch(declared.array, began)?)
                }
                _ if only_reads => (version, self.published_at(declared.array, version)?),
                _ => (version, self.at(declared.array, version)?),
            };
            budget.spend(RANGE_STEPS + array.steps_to_open(&query.user))?;
            self.arrays.check_access(array, &query.user, &declared.intent, budget)?;
            if declared.intent.reads() {
                self.check_may_keep(array, &query.user, version, epoch)?;
                if self.arrays.is_for_holders(array, &query.user, version, epoch) {
                    begun.for_holders.push(array.id);
                }
            }
            let opened = open(&self.arrays, array, epoch, &declared.intent)?;
            budget.spend(opened.array.spec.name.matches('/').count() as u64 * LEVEL_STEPS / 2)?;
            let updating = query.batch.filter(|_| matches!(declared.intent, Intent::Update(_)));
            // A staging array that was made later had nothing then. Any other must have the version.
            let staged = updating
                .and_then(|id| self.arrays.get(ArrayId::staging(id, array.id, false)))
                .filter(|staging| staging.last_catalog_change <= version)
                .map(|staging| self.at(staging.id, version))
                .transpose()?;
            let map = MapAt {
                array: (array, epoch.from),
                staged: staged.map(|(it, epoch)| (it, epoch.from)),
            };
            let (id, map_version) = map.name();
            let reads = declared.intent.reads() && !opened.selection.is_empty();
            if reads && !self.is_checked(&map, &opened.selection, budget)? {
                begun.unchecked.push(begun.ranges.len());
            }
            let span = opened.selection.span();
            let add_series = |page| self.with_series(page);
            let boxed = reads.then(|| {
                pages.boxed.page((&map, self.version), &opened.selection, budget, add_series)
            });
            begun.lacks_boxed_page |= std::mem::take(&mut pages.boxed.has_left_out);
            let (uses_cache, boxed) = (matches!(boxed, Some(None)), boxed.flatten());
            let cached = cached.filter(|_| id == array.id && uses_cache);
            let older = cached.filter(|&cached| cached < map_version);
            let is_short = span.end - span.start <= SHORT_RANGE_BYTES;
            let most = if is_short { MAX_CHANGES_FOR_SHORT_RANGE } else { usize::MAX };
            if let Some(from) = older
                && pages.changed.len() < MAX_CHANGED_MAPS
                && !pages.changed.contains(&(id, map_version))
                && let Some(spans) = array.map.changed_since(from, most)
            {
                budget.spend(spans.len() as u64 / 2)?;
                pages.changed.push((id, map_version));
                begun.map_changes.push(MapChanges { array: id, from, to: map_version, spans });
            }
            // A short range's page is cheap. Others wait while an update fetches its own.
            let has_changes = older.is_some() && pages.changed.contains(&(id, map_version));
            let is_cached = cached == Some(map_version)
                || (has_changes && !is_short && !declared.intent.writes());
            let needs_map = uses_cache && !is_cached && pages.wants(id, map_version, span.start);
            let page = needs_map.then(|| self.page(&map, span.clone(), None));
            if let Some(page @ MapPage { covers, more_tiles, .. }) = &page {
                pages.given.push((id, map_version, covers.clone()));
                pages.pieces += if covers.end < span.end || more_tiles.is_some() {
                    PAGE_PIECES
                } else {
                    page.entries()
                };
            }
            begun.first_pages.push(boxed.or(page));
            begun.map_versions.push(map_version);
            begun.ranges.push(opened);
            begun.part.iter_mut().for_each(|part| part.arrays.push(id));
        }
        Ok(begun)
    }

    /// Fails unless a user who may read an array may also read this version of it, and so pin it.
    pub(super) fn check_may_keep(
        &self,
        array: &Array,
        user: &User,
        version: Version,
        epoch: Epoch,
    ) -> Result<()> {
        self.arrays.check_may_read_past(array, user, version, epoch)?;
        self.shares().check_may_pin(user, array, epoch)
    }

    /// An open batch holds its version, so waiting would not bring an array that it lacks. One that was
    /// still hidden then did not exist for its users, and may have been half filled.
    fn at_batch(&self, id: ArrayId, began: Version) -> Result<(&Array, Epoch)> {
        let found = self.at(id, began).ok().filter(|_| self.arrays.published_at(id) <= began);
        found.ok_or_else(|| {
            Error::not_found(format!(
                "array {:?} did not exist, or could not be read, when the batch began; declare it with update",
                self.arrays.name(id)
            ))
        })
    }

    /// Likewise for a reader that names its version. A snapshot has only arrays that were not hidden.
    pub(super) fn published_at(&self, id: ArrayId, version: Version) -> Result<(&Array, Epoch)> {
        match self.arrays.get(id) {
            Some(array)
                if version < self.arrays.published_at(id)
                    && !array.snapshots.contains_key(&version) =>
            {
                Err(Error::not_found(format!(
                    "array {:?} did not exist at version {version}; open arrays before you take a version",
                    self.arrays.name(id)
                )))
            }
            Some(array) if self.is_uncertain(array, version) => Err(Reason::NotKept.error(format!(
                "the directory has been rebuilt or forced to resume, and may lack commits of version {version}; begin again"
            ))),
            // No later state has it either, so its reader need not wait.
            Some(array) if version <= self.version && array.epoch(version).is_none() => {
                self.at(id, version).map_err(|gone| Reason::NotKept.error(gone.message))
            }
            _ => self.at(id, version),
        }
    }

    /// An array and its epoch at `version`, if every byte of that version is still mapped.
    pub(crate) fn at(&self, id: ArrayId, version: Version) -> Result<(&Array, Epoch)> {
        if version > self.version {
            return Err(Error::unavailable(format!("version {version} does not exist yet")));
        }
        let array = self.arrays.get(id).ok_or_else(|| self.arrays.not_found(id))?;
        match array.epoch(version).filter(|_| !self.is_uncertain(array, version)) {
            Some(epoch) => Ok((array, epoch)),
            None => Err(Error::unavailable(format!(
                "array {:?} has no version {version} any more; begin again, or keep versions with a snapshot",
                self.arrays.name(id)
            ))),
        }
    }

    pub(crate) fn map(
        &self,
        id: ArrayId,
        version: Version,
        bytes: &Range<u64>,
        tiles_from: Option<u64>,
    ) -> Result<MapPage> {
        if bytes.is_empty() {
            return Err(Error::bad_value("the map of no bytes was asked for"));
        }
        Ok(self.page(&self.map_at(id, version)?, bytes.clone(), tiles_from))
    }

    /// Fails if a range has lost bytes. False if the losses are too many to look through now.
    fn is_checked(&self, map: &MapAt, selection: &Selection, budget: &StepBudget) -> Result<bool> {
        let trial = StepBudget::of_steps(budget.left().saturating_sub(STEPS_FOR_OTHER_RANGES));
        let checked = self.losses().check_readable(map, selection, &trial);
        budget.try_spend(trial.used());
        checked.map(|()| !trial.is_spent())
    }

    pub(crate) fn check_losses(
        &self,
        (id, version): (ArrayId, Version),
        index: &Index,
        cursor: LossCursor,
    ) -> Result<Option<LossCursor>> {
        let map = self.map_at(id, version)?;
        let (array, epoch) = self.at(map.array.0.id, version)?;
        let selection = open(&self.arrays, array, epoch, &Intent::Read(index.clone()))?.selection;
        if selection.is_empty() {
            return Ok(None);
        }
        self.losses().check_page(&map, &selection, cursor, &StepBudget::full(ANSWERING))
    }

    fn map_at(&self, id: ArrayId, version: Version) -> Result<MapAt<'_>> {
        let at = |id| match self.at(id, version) {
            Ok((array, epoch)) => Ok((array, epoch.from)),
            Err(why) => Err(Error::unavailable(why.to_string())),
        };
        let named = at(id)?;
        Ok(match named.0.target {
            Some(target) => MapAt { array: at(target)?, staged: Some(named) },
            None => MapAt { array: named, staged: None },
        })
    }

    fn page(&self, map: &MapAt, bytes: Range<u64>, tiles_from: Option<u64>) -> MapPage {
        self.with_series(map.page(bytes, tiles_from, self.version))
    }

    fn with_series(&self, page: MapPage) -> MapPage {
        let tiles = page.tiles.iter().chain(&page.overlay).chain(&page.staged).map(|it| it.source);
        let sources = page.pieces.iter().map(|it| it.source).chain(tiles);
        let of_mosaics = page.mosaics.iter().flat_map(|it| it.table.series.iter().copied());
        let ids: BTreeSet<_> = sources.filter_map(Source::series).chain(of_mosaics).collect();
        let all = ids.into_iter().filter_map(|id| Some(&self.series.get(id)?.series));
        let mut extents = 0;
        let short = all.filter(|series| series.count() <= MAX_SHORT_SERIES).take_while(|series| {
            extents += series.count();
            extents <= MAX_EXTENTS_IN_PAGE
        });
        MapPage { series: short.cloned().collect(), ..page }
    }
}

fn open(arrays: &Arrays, array: &Array, epoch: Epoch, intent: &Intent) -> Result<Opened> {
    let mut spec = ArraySpec { name: arrays.name(array.id), ..array.spec.clone() };
    if let Some(rows) = spec.shape.first_mut() {
        *rows = epoch.rows;
    }
    let (selection, shape) = match intent {
        Intent::Read(index) | Intent::Write(index) | Intent::Update(index) => {
            index.resolve(&spec.shape, spec.item_bytes)?
        }
        &Intent::Append(rows) => {
            arrays.check_append(array, rows)?;
            let shape = [&[rows], &spec.shape[1..]].concat();
            (Selection::contiguous(0..rows * spec.row_bytes()), shape)
        }
    };
    let (id, access) = (array.id, array.access);
    let last_change = last_change_of_bytes(array);
    let array = ArrayInfo {
        id,
        spec,
        access,
        written_bytes: 0,
        modified_s: 0,
        position: 0,
        external_bytes: 0,
        shared_bytes: 0,
        archived_bytes: 0,
        placement: Default::default(),
    };
    Ok(Opened { array, selection, shape, last_change })
}
