//! A plan names immutable bytes: these parts of these extents, these runs of the array's fill value,
//! and zeros between them.
//!
//! That makes its key a name for the bytes themselves. A cache that goes by it is never stale, and
//! needs no invalidation.

use std::hash::{Hash, Hasher};
use std::ops::Range;
use std::sync::{Arc, Weak};

use rangemap::RangeSet;
use ring::digest::{Context, SHA256};
use saltpan_proto::{Error, ExtentId, FRAME_BYTES, Grid, Opened, Result, Source, Tile, Version};

use super::map_page::{Entry, Page};
use super::open_extent::OpenExtent;
use super::pacer::Pacer;
use super::shared_reads::SharedReads;
use super::unsaved::Underlay;
use super::write_set::Written;
use super::{ArrayMap, CachedBlocks, Layer, Locator, TilePart};
use crate::node::Node;
use crate::shards::Location;

const MAX_OUTLINED_PARTS: usize = 64;
/// A point or a row is usually followed by others, each in a transaction of its own. So the map is
/// fetched beyond it, or every one of them would ask the directory twice.
const SHORT_RANGE_BYTES: u64 = 16 << 20;
const MAP_AHEAD_BYTES: u64 = 1 << 30;

/// How far the making of a plan may go.
#[derive(Clone, Copy)]
pub struct Planning {
    /// It gives up once the plan has more.
    pub most_pieces: usize,
    /// If not, it fails where this node does not know the map, and sends nothing.
    pub may_ask: bool,
}

impl Planning {
    /// Without a limit.
    pub const WHOLE: Self = Self { most_pieces: usize::MAX, may_ask: true };
}

/// What some packed offsets of a range stood for when they were planned.
#[derive(Clone)]
pub struct Plan {
    pub(super) range: Arc<Opened>,
    pub(super) packed: Range<u64>,
    /// Ascending.
    pub(super) parts: Vec<Part>,
    /// These lie between the `parts`, and over `unwritten`.
    pub(super) tiles: Vec<TilePart>,
    /// The packed offsets that hold the fill value, and are in no extent. Empty if that is zeros.
    unwritten: RangeSet<u64>,
    /// Where a read looks before it asks the holders.
    pub(super) cached_blocks: Option<Arc<dyn CachedBlocks>>,
    pub(super) shared_reads: Weak<SharedReads>,
}

#[derive(Clone)]
pub(super) struct Part {
    pub packed: Range<u64>,
    pub origin: Origin,
    /// Added to a byte's packed offset, or to its array offset if `strided`, this gives its offset
    /// in the extent.
    pub shift: i64,
    pub strided: bool,
}

#[derive(Clone)]
pub(super) enum Origin {
    Committed(Arc<Location>),
    Own(Arc<OpenExtent>),
    /// Put together from unsaved steps.
    Unsaved(Arc<Underlay>),
}

/// Which bytes a plan stands for. Unlike the plan it keeps no extent alive, so a cache may hold it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outline {
    len: u64,
    /// Offsets in the plan, their extent, and where in it they start.
    runs: Vec<(Range<u64>, ExtentId, u64)>,
}

impl Outline {
    /// Whether the bytes from `start` on are the very bytes of `plan`.
    pub fn has(&self, start: u64, plan: &Plan) -> bool {
        let end = start + plan.len();
        let clipped = self.runs.iter().filter_map(|(bytes, extent, offset)| {
            let (from, to) = (bytes.start.max(start), bytes.end.min(end));
            (from < to).then(|| (from - start..to - start, *extent, offset + (from - bytes.start)))
        });
        end <= self.len && plan.outline().is_some_and(|part| clipped.eq(part.runs))
    }
}

impl Origin {
    pub(super) fn is_external(&self) -> bool {
        matches!(self, Self::Committed(it) if it.id().series().is_external())
    }

    fn id(&self) -> ExtentId {
        match self {
            Self::Committed(location) => location.id(),
            Self::Own(extent) => extent.id(),
            Self::Unsaved(underlay) => underlay.id,
        }
    }
}

struct KeyHasher(Context);

impl KeyHasher {
    fn key(self) -> u128 {
        self.0.finish().as_ref()[..16].iter().fold(0, |key, &byte| key << 8 | u128::from(byte))
    }
}

impl Hasher for KeyHasher {
    fn write(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
    }

    fn finish(&self) -> u64 {
        Self(self.0.clone()).key() as u64
    }
}

impl Plan {
    pub(super) fn new(range: Arc<Opened>, packed: Range<u64>) -> Self {
        let (parts, tiles, unwritten, shared_reads) = Default::default();
        Self { range, packed, parts, tiles, unwritten, cached_blocks: None, shared_reads }
    }

    /// Equal keys mean equal bytes, on any node and for ever. A block that a transaction wrote has
    /// the same key before and after the commit.
    ///
    /// Users choose some of what is hashed, and share the caches, so the hash is a cryptographic one.
    pub fn key(&self) -> u128 {
        let mut hasher = KeyHasher(Context::new(&SHA256));
        (self.len(), self.parts.len(), self.tiles.len(), self.unwritten.len()).hash(&mut hasher);
        for part in &self.parts {
            (part.packed.start - self.packed.start, part.packed.end - self.packed.start)
                .hash(&mut hasher);
            (part.origin.id(), self.extent_offset(part, part.packed.start), part.strided)
                .hash(&mut hasher);
            if part.strided {
                (&self.range.selection, part.packed.start).hash(&mut hasher);
            }
        }
        let spec = &self.range.array.spec;
        if !self.tiles.is_empty() {
            (Grid::of(spec), &self.range.selection, self.packed.start).hash(&mut hasher);
            self.tiles.iter().for_each(|part| (&part.tile, part.layer).hash(&mut hasher));
        }
        if self.has_unwritten() || !self.tiles.is_empty() {
            (&spec.fill, spec.item_bytes, self.packed.start % spec.item_bytes).hash(&mut hasher);
        }
        for run in self.unwritten.iter() {
            (run.start - self.packed.start, run.end - self.packed.start).hash(&mut hasher);
        }
        hasher.key()
    }

    /// Puts the fill value where it belongs in `out`, which is as long as the plan.
    pub(super) fn paint_unwritten(&self, out: &mut [u8]) {
        self.unwritten.iter().for_each(|run| self.paint_fill(run, out));
    }

    /// Likewise at some `packed` offsets.
    pub(super) fn paint_fill(&self, packed: &Range<u64>, out: &mut [u8]) {
        let (spec, start) = (&self.range.array.spec, self.packed.start);
        let place = (packed.start - start) as usize..(packed.end - start) as usize;
        spec.fill.paint(spec.item_bytes, packed.start, &mut out[place]);
    }

    /// How many bytes it stands for.
    pub fn len(&self) -> u64 {
        self.packed.end - self.packed.start
    }

    /// How many pieces it lists. Each takes some tens of bytes, however short it is.
    pub fn pieces(&self) -> usize {
        self.parts.len() + self.tiles.len() + self.unwritten.len()
    }

    /// Whether it stands for no bytes.
    pub fn is_empty(&self) -> bool {
        self.packed.is_empty()
    }

    /// Whether all of them are zeros that need no reading.
    pub fn is_zeros(&self) -> bool {
        self.parts.is_empty() && self.tiles.is_empty() && self.unwritten.is_empty()
    }

    /// Whether all of them hold the fill value, and are stored nowhere.
    pub(super) fn is_unwritten(&self) -> bool {
        let is_fill = self.range.array.spec.fill.is_zeros()
            || self.unwritten.gaps(&self.packed).next().is_none();
        is_fill && self.parts.is_empty() && self.tiles.is_empty()
    }

    /// Whether all of them are the transaction's own writes, and have not left this node's memory.
    pub fn is_buffered(&self) -> bool {
        let is_buffered =
            |part: &Part| matches!(&part.origin, Origin::Own(extent) if extent.placed().is_none());
        self.tiles.is_empty() && self.parts.iter().all(is_buffered)
    }

    /// Copies them to `out` if they are [buffered](Self::is_buffered), in one run and not compressed.
    /// Says whether it has.
    pub fn copy_buffered(&self, out: &mut [u8]) -> bool {
        let Some(part @ Part { origin: Origin::Own(extent), .. }) = self.parts.first() else {
            return false;
        };
        self.is_one_run() && extent.copy_verbatim(self.extent_offset(part, self.packed.start), out)
    }

    /// If its first byte lies in a compressed extent, the packed offsets of that byte's whole frame:
    /// what a read of it has to fetch and decode in any case.
    pub fn first_frame(&self) -> Option<Range<u64>> {
        let part = self.parts.first().filter(|part| part.packed.start == self.packed.start)?;
        let compressed_len = match &part.origin {
            _ if part.strided => None,
            Origin::Committed(location) => location.extent().compressed_len,
            Origin::Own(extent) => extent.placed()?.extent.compressed_len,
            Origin::Unsaved(_) => None,
        };
        let into_frame = self.extent_offset(part, self.packed.start) % FRAME_BYTES;
        let end = self.range.selection.len().min(self.packed.start + FRAME_BYTES - into_frame);
        compressed_len.map(|_| self.packed.start.saturating_sub(into_frame)..end)
    }

    /// Whether it can be read as the frames that are stored, and their extents have shrunk by a quarter.
    pub fn is_stored_compact(&self) -> bool {
        let is_compact = |part: &Part| {
            let Origin::Committed(location) = &part.origin else { return false };
            let extent = location.extent();
            extent.compressed_len.is_some() && extent.stored_len() <= extent.len / 4 * 3
        };
        !super::read::is_scattered(self)
            && !self.has_unwritten()
            && self.parts.iter().all(is_compact)
    }

    /// Whether all its bytes lie side by side in one extent.
    pub fn is_one_run(&self) -> bool {
        self.tiles.is_empty()
            && matches!(&self.parts[..], [part] if !part.strided && part.packed == self.packed)
    }

    pub(super) fn has_steps(&self) -> bool {
        Grid::of(&self.range.array.spec).tile_of(&self.range.selection, Source::Hole).is_none()
    }

    pub(super) fn has_unwritten(&self) -> bool {
        !self.unwritten.is_empty()
    }

    /// None for bytes that are strided, hold a fill value, or are in so many parts that a cache
    /// should not keep the list.
    pub fn outline(&self) -> Option<Outline> {
        if !self.unwritten.is_empty() || !self.tiles.is_empty() {
            return None;
        }
        let start = self.packed.start;
        let run = |part: &Part| {
            let bytes = part.packed.start - start..part.packed.end - start;
            let offset = self.extent_offset(part, part.packed.start);
            (!part.strided).then(|| (bytes, part.origin.id(), offset))
        };
        let parts = Some(&self.parts).filter(|parts| parts.len() <= MAX_OUTLINED_PARTS)?;
        Some(Outline { len: self.len(), runs: parts.iter().map(run).collect::<Option<_>>()? })
    }

    pub(super) fn extent_offset(&self, part: &Part, packed: u64) -> u64 {
        let offset = if part.strided { self.range.selection.array_offset(packed) } else { packed };
        offset.wrapping_add_signed(part.shift)
    }

    pub(super) fn push_written(&mut self, packed: Range<u64>, written: Written) {
        match written {
            Written::In { extent, shift } => {
                self.push(Part { packed, origin: Origin::Own(extent), shift, strided: false });
            }
            Written::Fill => self.push_unwritten(packed),
            Written::Zeros => {}
        }
    }

    pub(super) fn push_unsaved(&mut self, packed: Range<u64>, underlay: Arc<Underlay>) {
        self.push(Part { packed, origin: Origin::Unsaved(underlay), shift: 0, strided: false });
    }

    pub(super) fn push_unwritten(&mut self, packed: Range<u64>) {
        if !self.range.array.spec.fill.is_zeros() && !packed.is_empty() {
            self.unwritten.insert(packed);
        }
    }

    /// Stops short once the plan has more than `most_pieces`.
    pub(super) async fn push_committed(
        &mut self,
        node: &Node,
        map: &ArrayMap,
        version: Version,
        packed: Range<u64>,
        Planning { most_pieces, may_ask }: Planning,
    ) -> Result<()> {
        let unknown = || Error::unavailable("this node does not know that part of the map");
        let range = self.range.clone();
        let selection = &range.selection;
        self.push_unwritten(packed.clone());
        self.shared_reads = map.shared_reads.get().map(Arc::downgrade).unwrap_or_default();
        let Range { start, end } = selection.span();
        let ahead_bytes = if end - start <= SHORT_RANGE_BYTES { MAP_AHEAD_BYTES } else { 0 };
        let limit = end.saturating_add(ahead_bytes).min(range.array.spec.bytes().max(end));
        let (mut next, mut pacer) = (packed.start, Pacer::default());
        while next < packed.end {
            if self.pieces() > most_pieces {
                return Ok(());
            }
            let span = selection.span_of(next..packed.end);
            let page = match map.cached(span.start) {
                Some(page) => page,
                None if may_ask => Box::pin(map.page(version, span.clone(), limit)).await?,
                None => return Err(unknown()),
            };
            let planned = |bytes: Range<u64>| {
                let picked = selection.packed_within(bytes);
                picked.start.max(next)..picked.end.min(packed.end)
            };
            for zeros in page.zeros_in(span.clone()) {
                self.mark_written(planned(zeros));
            }
            let tiles = self.selected_tiles(&page, &span, &mut pacer).await;
            let entries = page.entries_in(span.clone()).map(|it| (planned(it.bytes.clone()), it));
            let entries: Vec<_> = entries.filter(|(packed, _)| !packed.is_empty()).collect();
            let needed = tiles.iter().filter_map(|(tile, _)| tile.source.series());
            let mut needed = needed.chain(entries.iter().map(|(_, entry)| entry.series)).collect();
            // The next point is unlikely to lie in any one short entry.
            let least_bytes = if span.end - span.start <= FRAME_BYTES { FRAME_BYTES } else { 0 };
            let ahead = (&page, span.end..selection.span().end, least_bytes);
            let mut locator = match map.cached_locator(&mut needed) {
                Some(locator) => locator,
                None if may_ask => Box::pin(map.locator(version, needed, ahead)).await?,
                None => return Err(unknown()),
            };
            for tile in tiles {
                locator.split_tile(page.grid(), tile, &mut self.tiles)?;
                pacer.count_tile().await;
            }
            for (packed, entry) in entries {
                let before = self.parts.len();
                self.push_entry(&mut locator, &entry, packed)?;
                // One entry may span thousands of extents, and the gate on the heap looks between polls.
                pacer.count_parts(self.parts.len() - before).await;
                if self.pieces() > most_pieces {
                    return Ok(());
                }
            }
            next = selection.packed_within(page.covers.clone()).end;
        }
        self.simplify_lone_tile();
        node.lookups.add(1);
        Ok(())
    }

    /// The parts of a page's tiles within `span`, without those that the range's steps miss.
    async fn selected_tiles(
        &self,
        page: &Page,
        span: &Range<u64>,
        pacer: &mut Pacer,
    ) -> Vec<(Tile, Layer)> {
        let (grid, selection, mut tiles) = (page.grid(), &self.range.selection, Vec::new());
        if page.has_tiles() {
            let (bounds, has_steps) = (grid.bounds_around(selection), self.has_steps());
            for (tile, layer) in page.tiles_in(span.clone(), Some(&bounds)) {
                if !has_steps || !grid.selected(&tile, selection).is_empty() {
                    tiles.push((tile, layer));
                }
                pacer.count_tile().await;
            }
        }
        tiles
    }

    /// Adds a part for each extent that has some of these `packed` offsets of an entry.
    fn push_entry(
        &mut self,
        locator: &mut Locator,
        entry: &Entry,
        mut packed: Range<u64>,
    ) -> Result<()> {
        self.mark_written(packed.clone());
        while !packed.is_empty() {
            let first = self.range.selection.array_offset(packed.start);
            let offset = entry.offset + (first - entry.bytes.start);
            let (location, extent) = locator.extent_at(entry.series, offset)?;
            let end = self
                .range
                .selection
                .packed_within(0..first + (extent.end - offset))
                .end
                .min(packed.end);
            let (origin, shift) =
                (Origin::Committed(location), (offset - extent.start) as i64 - first as i64);
            self.push(Part { packed: packed.start..end, origin, shift, strided: true });
            packed.start = end;
        }
        Ok(())
    }

    /// The same bytes, from a plan that names none that an upper layer hides.
    pub(super) async fn without_hidden(&self) -> Self {
        let (grid, mut pacer) = (Grid::of(&self.range.array.spec), Pacer::default());
        let above = Vec::from_iter(self.tiles.iter().filter(|it| it.layer > Layer::Map));
        let (mut hidden, mut tiles) = (RangeSet::new(), Vec::new());
        for &part in &above {
            for crossing in part.crossings(&grid, &self.range.selection) {
                for runs in crossing.runs() {
                    hidden.extend(runs.each().map(|(_, packed)| packed));
                    pacer.count_group(runs.count()).await;
                }
            }
        }
        let top = above.iter().map(|it| it.layer).max();
        for part in &self.tiles {
            if Some(part.layer) == top {
                tiles.push(part.clone());
                continue;
            }
            let (mut shown, distance) =
                (vec![part.tile.clone()], grid.distance_in_source(&part.tile));
            for cutter in &above {
                if cutter.layer > part.layer {
                    shown = grid.without(shown, &cutter.tile);
                }
                pacer.count_tile().await;
            }
            tiles.extend(shown.into_iter().map(|tile| TilePart {
                offset: part.offset + distance(tile.span.start),
                tile,
                ..part.clone()
            }));
        }
        let shown = |part: &Part| {
            Vec::from_iter(hidden.gaps(&part.packed).map(|packed| Part { packed, ..part.clone() }))
        };
        Self { parts: self.parts.iter().flat_map(shown).collect(), tiles, ..self.clone() }
    }

    /// A tile that is read just as it was written is an ordinary part, with the key that it had then.
    fn simplify_lone_tile(&mut self) {
        let ([TilePart { tile, location: Some(location), offset, .. }], []) =
            (&self.tiles[..], &self.parts[..])
        else {
            return;
        };
        let (grid, selection) = (Grid::of(&self.range.array.spec), &self.range.selection);
        if [grid.len(tile), grid.source_len(tile)] == [self.len(); 2]
            && grid.tile_of(selection, Source::Hole).is_some()
        {
            let (packed, origin) = (self.packed.clone(), Origin::Committed(location.clone()));
            let shift = *offset as i64 - packed.start as i64;
            self.tiles.clear();
            self.mark_written(packed.clone());
            self.push(Part { packed, origin, shift, strided: false });
        }
    }

    fn mark_written(&mut self, packed: Range<u64>) {
        if !packed.is_empty() {
            self.unwritten.remove(packed);
        }
    }

    /// Keeps parts in their simplest form, so that the same bytes get the same key.
    fn push(&mut self, mut part: Part) {
        if part.packed.is_empty() {
            return;
        }
        let span = self.range.selection.span_of(part.packed.clone());
        if part.strided && span.end - span.start == part.packed.end - part.packed.start {
            part.shift += span.start as i64 - part.packed.start as i64;
            part.strided = false;
        }
        match self.parts.last_mut() {
            Some(last)
                if last.packed.end == part.packed.start
                    && (last.origin.id(), last.shift, last.strided)
                        == (part.origin.id(), part.shift, part.strided) =>
            {
                last.packed.end = part.packed.end;
            }
            _ => self.parts.push(part),
        }
    }
}
