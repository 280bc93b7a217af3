//! Keeps the edges of a tile apart as well, for the neighbours whose halos they are. Pure.
//!
//! A halo is a few bytes of every row of the next tile, and compressed bytes are read by the frame.
//! So a rank with four neighbours would fetch and decode several times its own tile. Instead the
//! writer copies each edge, a few cells wide, into a series of its own. The commit maps the edges to
//! those copies, and only the interior to the series that has the whole tile.

use std::ops::Range;

use rangemap::{RangeMap, RangeSet};
use saltpan_proto::{BLOCK_BYTES, Bounds, FRAME_BYTES, Grid, Opened, Selection, Source, Tile};

/// Models have halos of one to four cells. A wider one costs more to read, and is no less right.
const MAX_EDGE_CELLS: u64 = 4;
/// An edge is at most this fraction of its tile, or one cell.
const CELLS_PER_EDGE_CELL: u64 = 64;
/// A narrower tile is mostly edge.
const LEAST_CELLS: u64 = 32;
/// A tile that is this long between one halo and the next wastes little on the frames around them.
const LONG_BYTES: u64 = 32 * FRAME_BYTES;

/// How a tile is divided.
struct Shape {
    grid: Grid,
    selection: Selection,
    whole: Tile,
    interior: Bounds,
    edges: Vec<Bounds>,
}

impl Shape {
    fn of(Opened { array, selection, .. }: &Opened) -> Option<Self> {
        if selection.is_contiguous() || selection.len() < BLOCK_BYTES {
            return None;
        }
        let grid = Grid::of(&array.spec);
        let whole = grid.tile_of(selection, Source::Hole)?;
        let (own, mut edges) = (grid.bounds(&whole), Vec::new());
        let mut interior = own.clone();
        for (axis, Range { start, end }) in own.iter().cloned().enumerate().rev() {
            let cell = if axis == 0 { array.spec.item_bytes } else { 1 };
            let period_bytes: u64 = own[..=axis].iter().map(|it| it.end - it.start).product();
            let cells = (end - start) / cell;
            if cells < LEAST_CELLS || period_bytes >= LONG_BYTES {
                continue;
            }
            let width = (cells / CELLS_PER_EDGE_CELL).clamp(1, MAX_EDGE_CELLS) * cell;
            let inner_start = if start > 0 { start + width } else { start };
            let inner_end = if end < grid.lengths()[axis] { end - width } else { end };
            for edge in [start..inner_start, inner_end..end].into_iter().filter(|it| !it.is_empty())
            {
                interior[axis] = edge;
                edges.push(interior.clone());
            }
            interior[axis] = inner_start..inner_end;
        }
        (!edges.is_empty()).then(|| Self {
            grid,
            selection: selection.clone(),
            whole,
            interior,
            edges,
        })
    }

    fn part(&self, bounds: &Bounds, packed: Range<u64>) -> Option<Tile> {
        self.grid.restrict(&self.whole, bounds, &self.selection.span_of(packed))
    }
}

/// The edges of some packed offsets, on their way to their series.
pub(super) struct Gathered {
    packed: Range<u64>,
    /// Each edge's bytes.
    pub bytes: Vec<Vec<u8>>,
}

/// Some of an edge that lies in one extent, from that extent's start.
type Copy<E> = (E, Tile);

/// `E` keeps an extent alive.
pub(super) struct Edges<E> {
    shape: Shape,
    gathered: Option<Gathered>,
    /// Only where nothing has been written since.
    copied: RangeMap<u64, Vec<Copy<E>>>,
}

impl<E: Clone + Eq> Edges<E> {
    /// `None` for a range that has no use for them.
    pub fn new(opened: &Opened) -> Option<Self> {
        Some(Self { shape: Shape::of(opened)?, gathered: None, copied: RangeMap::new() })
    }

    /// Must be called before any bytes are written.
    pub fn forget(&mut self, packed: Range<u64>) {
        if !packed.is_empty() {
            self.gathered
                .take_if(|it| it.packed.start < packed.end && packed.start < it.packed.end);
            self.copied.remove(packed);
        }
    }

    /// Takes the edges out of bytes that have been written. Only a sweep is worth it, so bytes that
    /// do not follow the last ones start afresh.
    pub fn gather(&mut self, offset: u64, bytes: &[u8]) {
        let (shape, packed) = (&self.shape, offset..offset + bytes.len() as u64);
        self.gathered.take_if(|gathered| gathered.packed.end != offset);
        let empty =
            || Gathered { packed: offset..offset, bytes: vec![Vec::new(); shape.edges.len()] };
        let gathered = self.gathered.get_or_insert_with(empty);
        gathered.packed.end = packed.end;
        for (edge, out) in shape.edges.iter().zip(&mut gathered.bytes) {
            let Some(tile) = shape.part(edge, packed.clone()) else { continue };
            let (mask, own) = shape.grid.selection(&tile);
            let place = |at| (shape.selection.packed_within(0..at).end - offset) as usize;
            for (run, count, stride) in mask.run_groups(own) {
                let (start, len) = (place(run.start), run.clone().count());
                let step = if count > 1 { place(run.start + stride) - start } else { 0 };
                (0..count as usize)
                    .for_each(|it| out.extend_from_slice(&bytes[start + it * step..][..len]));
            }
        }
    }

    pub fn gathered_bytes(&self) -> u64 {
        self.gathered.iter().flat_map(|it| &it.bytes).map(|bytes| bytes.len() as u64).sum()
    }

    /// What has been gathered, unless it is of too little of the tile to be worth an extent.
    pub fn take(&mut self) -> Option<Gathered> {
        self.gathered.take().filter(|it| it.packed.end - it.packed.start >= BLOCK_BYTES / 2)
    }

    pub fn count(&self) -> usize {
        self.shape.edges.len()
    }

    /// Each edge's bytes lie end to end in its `extents`, which come with their sizes.
    pub fn handle_copied(&mut self, gathered: &Gathered, extents: Vec<Vec<(E, u64)>>) {
        let (shape, mut copies) = (&self.shape, Vec::new());
        for (edge, extents) in shape.edges.iter().zip(extents) {
            let Some(tile) = shape.part(edge, gathered.packed.clone()) else { continue };
            let (tile, mut start) = (shape.grid.repacked(&tile, Source::Hole), 0);
            for (extent, len) in extents {
                let part = shape.grid.clip_in_source(&tile, start..start + len);
                copies.extend(part.map(|part| (extent, part)));
                start += len;
            }
        }
        self.copied.insert(gathered.packed.clone(), copies);
    }

    pub fn extents(&self) -> Vec<E> {
        self.copied
            .iter()
            .flat_map(|(_, copies)| copies)
            .map(|(extent, _)| extent.clone())
            .collect()
    }

    /// Tiles that map the same bytes as those that were `written`, with the copies for their edges.
    pub fn divide(&self, written: Vec<Tile>, start_of: impl Fn(&E) -> Source) -> Vec<Tile> {
        let Shape { grid, selection, interior, .. } = &self.shape;
        let (mut tiles, mut divided) = (Vec::new(), RangeSet::new());
        let copied: RangeSet<_> = self.copied.iter().map(|(packed, _)| packed.clone()).collect();
        for tile in written {
            let (packed, mut next) = (selection.packed_within(tile.span.clone()), tile.span.start);
            let is_stored = tile.source.series().is_some_and(|id| !id.is_virtual());
            for copied in copied.overlapping(&packed).filter(|_| is_stored) {
                let both = copied.start.max(packed.start)..copied.end.min(packed.end);
                let span = selection.span_of(both.clone());
                // Some of every series stays mapped, since a view that outlives the commit reads it.
                let Some(inside) = grid.restrict(&tile, interior, &span) else { continue };
                tiles.extend(grid.clip(&tile, &(next..span.start)).into_iter().chain([inside]));
                divided.insert(both);
                next = span.end;
            }
            tiles.extend(grid.clip(&tile, &(next..tile.span.end)));
        }
        let mut edges = Vec::new();
        for packed in divided {
            for (copied, copies) in self.copied.overlapping(&packed) {
                let span =
                    selection.span_of(copied.start.max(packed.start)..copied.end.min(packed.end));
                let placed =
                    copies.iter().map(|(extent, tile)| grid.repacked(tile, start_of(extent)));
                edges.extend(placed.filter_map(|edge| grid.clip(&edge, &span)));
            }
        }
        edges.sort_by_key(|edge| (edge.corners(), edge.span.start));
        edges.dedup_by(|next, last| grid.join(last, next).map(|both| *last = both).is_some());
        [tiles, edges].concat()
    }
}
