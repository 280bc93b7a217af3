//! Tiles: parts of an array that take a stretch of each axis, such as `a[:, 100:200, 50:80]`.
//!
//! A tile may have millions of runs, and is still one entry of the map. What is left when one tile
//! is cut out of another is a few tiles again, so the map stays exact to the byte.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{ArraySpec, Piece, Selection, SeriesId, Source};

/// A stretch of each of a [`Grid`]'s axes.
pub type Bounds = SmallVec<[Range<u64>; 4]>;

/// The bytes within a span whose places in their rows lie in a box, and where they come from. A
/// *row* is one step along axis 0. Only the array's [`Grid`] can interpret it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tile {
    /// From its first byte to just past its last.
    pub span: Range<u64>,
    /// The box's first and last corner, as offsets in a row.
    corners: [u64; 2],
    /// The source is laid out like an array with shorter axes. This is the offset in a row of the
    /// last corner that such an array would have here.
    source_corner: u64,
    /// Where its first byte comes from.
    pub source: Source,
}

impl Tile {
    /// Names its box: tiles of one array have the same box if they have the same corners.
    #[inline]
    pub fn corners(&self) -> [u64; 2] {
        self.corners
    }

    /// All of it but where its source starts.
    #[inline]
    pub fn shape(&self) -> [u64; 5] {
        [self.span.start, self.span.end, self.corners[0], self.corners[1], self.source_corner]
    }

    /// The reverse of [`Self::shape`].
    pub fn of_shape([start, end, first, last, source_corner]: [u64; 5], source: Source) -> Self {
        Self { span: start..end, corners: [first, last], source_corner, source }
    }
}

/// The lengths of an array's axes after the first, innermost first. The innermost counts bytes, and
/// those of length 1 are left out.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Grid(Vec<u64>);

impl Grid {
    /// That of an array, at any version.
    pub fn of(spec: &ArraySpec) -> Self {
        let inner = spec.shape.iter().skip(1).rev().copied();
        let mut lengths: Vec<_> = inner.filter(|&length| length > 1).collect();
        match lengths.first_mut() {
            Some(innermost) => *innermost *= spec.item_bytes,
            None => lengths.push(spec.item_bytes),
        }
        Self(lengths)
    }

    /// The lengths of its axes.
    pub fn lengths(&self) -> &[u64] {
        &self.0
    }

    fn row_bytes(&self) -> u64 {
        self.0.iter().product()
    }

    fn position(&self, offset: u64) -> impl Iterator<Item = u64> {
        self.0
            .iter()
            .scan(offset, |rest, length| Some(std::mem::replace(rest, *rest / length) % length))
    }

    fn offset_in_row(
        &self,
        position: impl DoubleEndedIterator<Item = u64> + ExactSizeIterator,
    ) -> u64 {
        position.zip(&self.0).rev().fold(0, |offset, (at, length)| offset * length + at)
    }

    /// The [corners](Tile::corners) of a box.
    pub fn corners(&self, bounds: &[Range<u64>]) -> [u64; 2] {
        let first = self.offset_in_row(bounds.iter().map(|stretch| stretch.start));
        [first, self.offset_in_row(bounds.iter().map(|stretch| stretch.end - 1))]
    }

    /// The box with these [corners](Tile::corners).
    pub fn between(&self, [first, last]: [u64; 2]) -> Bounds {
        self.position(first).zip(self.position(last)).map(|(first, last)| first..last + 1).collect()
    }

    /// A tile's box.
    pub fn bounds(&self, tile: &Tile) -> Bounds {
        self.between(tile.corners)
    }

    /// Whether the box with these [corners](Tile::corners) meets another. It is much quicker than
    /// [`Self::restrict`].
    pub fn may_meet(&self, [first, last]: [u64; 2], other: &[Range<u64>]) -> bool {
        let own = self.position(first).zip(self.position(last));
        own.zip(other).all(|((first, last), other)| first < other.end && other.start <= last)
    }

    /// A box that holds all of a tile. It is smaller than the tile's own if the span is short.
    pub fn tight_bounds(&self, tile: &Tile) -> Bounds {
        let (first, last) = (tile.span.start, tile.span.end - 1);
        let mut bounds = self.bounds(tile);
        let mut stride = self.row_bytes();
        for (stretch, length) in bounds.iter_mut().zip(&self.0).rev() {
            if first / stride != last / stride {
                break;
            }
            stride /= length;
            *stretch = first / stride % length..last / stride % length + 1;
        }
        bounds
    }

    /// The least box that holds a range that is not empty.
    pub fn bounds_around(&self, selection: &Selection) -> Bounds {
        let span = selection.span();
        self.between([span.start, span.end - 1])
    }

    /// A range as one tile whose source is its bytes end to end. `None` if it is empty, or has steps.
    pub fn tile_of(&self, selection: &Selection, source: Source) -> Option<Tile> {
        let bounds = self.bounds_around(Some(selection).filter(|it| !it.is_empty())?);
        if bounds.iter().any(Range::is_empty) {
            return None;
        }
        let source_corner = self.offset_in_row(bounds.iter().map(|it| it.end - it.start - 1));
        let tile =
            Tile { span: selection.span(), corners: self.corners(&bounds), source_corner, source };
        (self.len(&tile) == selection.len()).then_some(tile)
    }

    /// A run that is not empty, as a tile.
    pub fn tile_of_run(&self, piece: &Piece) -> Tile {
        let last = self.row_bytes() - 1;
        let Piece { bytes, source } = piece.clone();
        Tile { span: bytes, corners: [0, last], source_corner: last, source }
    }

    /// Whether this grid could have made the tile. The other methods take that for granted.
    pub fn is_valid(&self, tile: &Tile, array_bytes: u64) -> bool {
        let room = self.position(tile.source_corner);
        let fits = |(stretch, room): (&Range<u64>, u64)| {
            !stretch.is_empty() && stretch.end - stretch.start <= room + 1
        };
        !tile.span.is_empty()
            && tile.span.end <= array_bytes
            && tile.corners.iter().chain([&tile.source_corner]).all(|&at| at < self.row_bytes())
            && self.bounds(tile).iter().zip(room).all(fits)
            && self.trim(&self.bounds(tile), tile.span.clone()).as_ref() == Some(&tile.span)
    }

    /// How many of a box's bytes, in all rows, lie before `offset`.
    fn rank(&self, bounds: &[Range<u64>], mut offset: u64) -> u64 {
        let (mut before, mut volume) = (0, 1);
        for (stretch, length) in bounds.iter().zip(&self.0) {
            let at = offset % length;
            let steps = at.clamp(stretch.start, stretch.end) - stretch.start;
            before = steps * volume + if stretch.contains(&at) { before } else { 0 };
            (volume, offset) = (volume * (stretch.end - stretch.start), offset / length);
        }
        before + offset * volume
    }

    /// The offset of the box's byte that has this [rank](Self::rank).
    fn select(&self, bounds: &[Range<u64>], mut rank: u64) -> u64 {
        let (mut offset, mut stride) = (0, 1);
        for (stretch, length) in bounds.iter().zip(&self.0) {
            let width = stretch.end - stretch.start;
            offset += (stretch.start + rank % width) * stride;
            (stride, rank) = (stride * length, rank / width);
        }
        offset + rank * stride
    }

    /// From the first of a box's bytes within `span` to just past the last.
    fn trim(&self, bounds: &[Range<u64>], span: Range<u64>) -> Option<Range<u64>> {
        let (first, end) = (self.rank(bounds, span.start), self.rank(bounds, span.end));
        (first < end).then(|| self.select(bounds, first)..self.select(bounds, end - 1) + 1)
    }

    /// A set of bytes, and the packed offsets of those that are the tile's.
    pub fn selection(&self, tile: &Tile) -> (Selection, Range<u64>) {
        let row_bytes = self.row_bytes();
        let rows = tile.span.start / row_bytes..(tile.span.end - 1) / row_bytes + 1;
        let (mut steps, mut stride) = (Vec::new(), 1);
        for (stretch, length) in self.bounds(tile).iter().zip(&self.0) {
            steps.push((stretch.end - stretch.start, stride));
            stride *= length;
        }
        steps.push((rows.end - rows.start, row_bytes));
        let mask = Selection::strided(rows.start * row_bytes + tile.corners[0], 1, &steps);
        let packed = mask.packed_within(tile.span.clone());
        (mask, packed)
    }

    /// The bytes that are both a tile's and a range's, in the form of [`Self::selection`]: at most three
    /// sets, none empty. The work does not depend on how many runs they have.
    pub fn selected(&self, tile: &Tile, range: &Selection) -> Vec<(Selection, Range<u64>)> {
        let with_packed = |set: Selection| {
            let packed = set.packed_within(tile.span.clone());
            (!packed.is_empty()).then_some((set, packed))
        };
        range.within_box(&self.0, &self.bounds(tile)).into_iter().filter_map(with_packed).collect()
    }

    /// How many bytes a tile has.
    pub fn len(&self, tile: &Tile) -> u64 {
        let bounds = self.bounds(tile);
        self.rank(&bounds, tile.span.end) - self.rank(&bounds, tile.span.start)
    }

    /// Gives, for any of a tile's bytes, how far it lies behind the first in their source.
    pub fn distance_in_source(&self, tile: &Tile) -> impl Fn(u64) -> u64 + use<> {
        let room = self.position(tile.source_corner).map(|last| last + 1);
        let axes: SmallVec<[_; 4]> = self.0.iter().copied().zip(room).collect();
        let place = move |mut rest: u64| {
            let (mut place, mut stride) = (0, 1);
            for &(length, room) in &axes {
                place += rest % length * stride;
                (stride, rest) = (stride * room, rest / length);
            }
            place + rest * stride
        };
        let first = place(tile.span.start);
        move |offset| place(offset) - first
    }

    /// From a tile's first byte in its source to just past its last, counted from the first.
    pub fn source_len(&self, tile: &Tile) -> u64 {
        self.distance_in_source(tile)(tile.span.end - 1) + 1
    }

    /// A tile's runs, ascending.
    pub fn runs(&self, tile: &Tile) -> impl Iterator<Item = Piece> + use<> {
        let ((mask, mut packed), distance) = (self.selection(tile), self.distance_in_source(tile));
        let source = tile.source;
        std::iter::from_fn(move || {
            let bytes = mask.runs_of(packed.clone()).next()?;
            packed.start += bytes.end - bytes.start;
            Some(Piece { source: source.advanced_by(distance(bytes.start)), bytes })
        })
    }

    /// The tile as a piece, if it is one run. Records and maps have it only in that form.
    pub fn as_run(&self, tile: &Tile) -> Option<Piece> {
        let is_run = self.len(tile) == tile.span.end - tile.span.start;
        is_run.then(|| Piece { bytes: tile.span.clone(), source: tile.source })
    }

    /// Two tiles as one, if the second goes on where the first ends, in the array and in their source.
    pub fn join(&self, first: &Tile, second: &Tile) -> Option<Tile> {
        let both = Tile { span: first.span.start..second.span.end, ..*first };
        (self.clip(&both, &(first.span.end..u64::MAX))? == *second).then_some(both)
    }

    /// A hole that has just the bytes of two tiles, if the second follows the first along one axis.
    pub fn union(&self, first: &Tile, second: &Tile) -> Option<Tile> {
        let (mut bounds, other) = (self.bounds(first), self.bounds(second));
        let mut differing = bounds.iter_mut().zip(other).filter(|(own, other)| *own != other);
        match (differing.next(), differing.next()) {
            (None, _) if first.span.end <= second.span.start => {}
            (Some((own, other)), None) if own.end == other.start => own.end = other.end,
            _ => return None,
        }
        let span = first.span.start.min(second.span.start)..first.span.end.max(second.span.end);
        let both =
            self.repacked(&Tile { span, corners: self.corners(&bounds), ..*first }, Source::Hole);
        (self.len(&both) == self.len(first) + self.len(second)).then_some(both)
    }

    /// The part of a tile within `span`, if any.
    pub fn clip(&self, tile: &Tile, span: &Range<u64>) -> Option<Tile> {
        self.restrict(tile, &self.bounds(tile), span)
    }

    /// The part of a tile within a box and a span, if any.
    pub fn restrict(&self, tile: &Tile, to: &[Range<u64>], span: &Range<u64>) -> Option<Tile> {
        let span = overlap(&tile.span, span)?;
        let own = self.bounds(tile);
        let bounds: Bounds =
            own.iter().zip(to).map(|(a, b)| overlap(a, b)).collect::<Option<_>>()?;
        let span = self.trim(&bounds, span)?;
        let source = tile.source.advanced_by(self.distance_in_source(tile)(span.start));
        Some(Tile { span, corners: self.corners(&bounds), source, ..*tile })
    }

    /// The part of a tile that `cutter` has too, and the rest. `None` if they share no byte.
    pub fn split(&self, tile: &Tile, cutter: &Tile) -> Option<(Tile, Vec<Tile>)> {
        let (cut, own) = (self.bounds(cutter), self.bounds(tile));
        let inside = self.restrict(tile, &cut, &cutter.span)?;
        // Where the cutter's box has none of the tile's bytes, there is no need to cut by its span.
        let has = |span| self.restrict(tile, &cut, &span).is_some();
        let start = if has(0..inside.span.start) { inside.span.start } else { 0 };
        let end = if has(inside.span.end..u64::MAX) { inside.span.end } else { u64::MAX };
        let mut rest = Vec::new();
        rest.extend([0..start, end..u64::MAX].iter().filter_map(|span| self.clip(tile, span)));
        let mut bounds = own.clone();
        for axis in (0..own.len()).rev() {
            for side in [own[axis].start..cut[axis].start, cut[axis].end..own[axis].end] {
                if !side.is_empty() {
                    bounds[axis] = side;
                    rest.extend(self.restrict(tile, &bounds, &(start..end)));
                }
            }
            bounds[axis] = cut[axis].clone();
        }
        Some((inside, rest))
    }

    /// What is left of some tiles without the bytes of `cutter`.
    pub fn without(&self, tiles: Vec<Tile>, cutter: &Tile) -> Vec<Tile> {
        let rest = |tile| self.split(&tile, cutter).map_or_else(|| vec![tile], |(_, rest)| rest);
        tiles.into_iter().flat_map(rest).collect()
    }

    /// Gives, for a distance from a tile's first byte in its source, how many of its bytes lie before.
    pub fn rank_in_source(&self, tile: &Tile) -> impl Fn(u64) -> u64 + use<> {
        // In its source the tile is a box in the corner of a grid with shorter axes.
        let source = Self(self.position(tile.source_corner).map(|last| last + 1).collect());
        let own = self.bounds(tile);
        let bounds: Bounds = own.iter().map(|it| 0..it.end - it.start).collect();
        let in_box = self.position(tile.span.start).zip(&own).map(|(at, own)| at - own.start);
        let first = source.offset_in_row(in_box.collect::<SmallVec<[_; 4]>>().into_iter());
        let (before, source_len) = (source.rank(&bounds, first), self.source_len(tile));
        move |distance| source.rank(&bounds, first + distance.min(source_len)) - before
    }

    /// The part of a tile that lies at these `offsets` of its source, counted from its first byte.
    pub fn clip_in_source(&self, tile: &Tile, offsets: Range<u64>) -> Option<Tile> {
        let (bounds, rank) = (self.bounds(tile), self.rank_in_source(tile));
        let (before, ranks) = (self.rank(&bounds, tile.span.start), [offsets.start, offsets.end]);
        let [first, end] = ranks.map(|distance| before + rank(distance));
        let span =
            (first < end).then(|| self.select(&bounds, first)..self.select(&bounds, end - 1) + 1);
        self.restrict(tile, &bounds, &span?)
    }

    /// The tiles that map a tile's bytes to a [virtual](SeriesId::is_virtual) series.
    pub fn in_virtual(&self, id: SeriesId, tile: &Tile) -> impl Iterator<Item = Tile> {
        let (whole, step) = (self.repacked(tile, Source::Hole), SeriesId::ZEROS_BYTES);
        (0..self.len(tile).div_ceil(step)).filter_map(move |number| {
            let part = self.clip_in_source(&whole, number * step..(number + 1) * step)?;
            Some(Tile { source: Source::Series { id, offset: 0 }, ..part })
        })
    }

    /// The same bytes, from a source that has only them, end to end.
    pub fn repacked(&self, tile: &Tile, source: Source) -> Tile {
        let source_corner =
            self.offset_in_row(self.bounds(tile).iter().map(|it| it.end - it.start - 1));
        Tile { source_corner, source, ..tile.clone() }
    }
}

fn overlap(a: &Range<u64>, b: &Range<u64>) -> Option<Range<u64>> {
    Some(a.start.max(b.start)..a.end.min(b.end)).filter(|both| !both.is_empty())
}
