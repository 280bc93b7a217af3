//! An array's map from bytes to extents, at every version that is kept.

use std::collections::BTreeSet;
use std::ops::Range;

use rangemap::RangeMap;
use saltpan_proto::{ArrayId, Piece, Result, Selection, Source, Version};
use serde::{Deserialize, Serialize};

use super::live::{LiveMap, Segment};
use super::retired::Retired;
use crate::budget::{Budget, PIECE_STEPS, RETIRE_STEPS};
use crate::extents::Extents;
use crate::footprint::{CHARGED_EXTENT_BYTES, ENTRY_BYTES, HOLE_BYTES};
use crate::spans::length;

/// The most pieces in a page.
pub(crate) const PAGE_PIECES: usize = 1024;
/// A piece that covers this many segments retires them in bulk.
const BULK_SEGMENTS: usize = 256;
/// Beyond this many, the records of zeroed runs are merged in pairs.
const MAX_ZEROED_RUNS: usize = 4096;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct VersionedMap {
    pub live: LiveMap,
    pub retired: Retired,
    /// Zeros have no segment, so when they were written is kept here. May claim too much.
    zeroed: RangeMap<u64, Version>,
    /// The last version that retired a segment. From it on, `live` alone has the answer.
    last_death: Version,
    /// How many extents `live` names. An extent that several arrays share counts for one of them.
    live_extents: u64,
}

/// Who changes a map, and when.
pub(crate) struct Edit<'a> {
    pub array: ArrayId,
    pub version: Version,
    pub extents: &'a mut Extents,
}

/// Joins the pieces that continue each other both in the array and in their source.
pub(crate) fn joined(mut pieces: Vec<Piece>) -> Vec<Piece> {
    pieces.dedup_by(|next, last| {
        let both = Piece { bytes: last.bytes.start..next.bytes.end, source: last.source };
        let continues =
            last.bytes.end == next.bytes.start && both.clip(&next.bytes).as_ref() == Some(next);
        if continues {
            *last = both;
        }
        continues
    });
    pieces
}

impl VersionedMap {
    /// The memory of the newest version, and of the older ones that the horizon has yet to pass.
    pub fn unparked_memory_bytes(&self) -> u64 {
        let entries = (self.live.entries() + self.retired.recent_entries()) as u64;
        entries * ENTRY_BYTES + self.live_extents * CHARGED_EXTENT_BYTES
    }

    /// The memory of the record of where holes were written.
    pub fn holes_memory_bytes(&self) -> u64 {
        self.zeroed.len() as u64 * HOLE_BYTES
    }

    /// Takes from the budget what it would cost to [put](Self::put) these pieces.
    pub fn charge_for(&self, pieces: &[Piece], in_place: bool, budget: &Budget) -> Result<()> {
        budget.spend(pieces.len() as u64 * PIECE_STEPS)?;
        for piece in pieces.iter().filter(|_| in_place) {
            let replaced = self.count_within(&piece.bytes, budget);
            budget.spend(replaced.min(BULK_SEGMENTS) as u64 * RETIRE_STEPS)?;
        }
        Ok(())
    }

    /// Likewise for [`Self::remap`], which may put a piece for each segment that it finds.
    pub fn charge_for_remap(&self, pieces: &[Piece], budget: &Budget) -> Result<()> {
        pieces.iter().try_for_each(|piece| {
            let replaced = self.count_within(&piece.bytes, budget) as u64;
            budget.spend(PIECE_STEPS + replaced * (PIECE_STEPS + RETIRE_STEPS))
        })
    }

    fn count_within(&self, bytes: &Range<u64>, budget: &Budget) -> usize {
        self.live.within(bytes.clone()).take_while(|_| budget.try_spend(1)).count()
    }

    /// See [`Retired::collect`].
    pub fn collect(
        &mut self,
        horizon: Version,
        pins: &BTreeSet<Version>,
        extents: &mut Extents,
        budget: &Budget,
    ) {
        let no_longer_live = self.retired.collect(horizon, pins, extents, budget);
        self.live_extents = self.live_extents.saturating_sub(no_longer_live);
    }

    /// Retires everything, at no cost for now.
    pub fn clear(&mut self, version: Version) {
        self.retired.insert_in_bulk(std::mem::take(&mut self.live).into_segments(), version);
        (self.zeroed, self.last_death) = (RangeMap::new(), version);
    }

    /// Maps a piece whose bytes a program wrote at `written`. It must not overlap another piece of
    /// the same version, and its extent must exist.
    pub fn put(&mut self, edit: &mut Edit, piece: &Piece, written: Version) {
        if self.live.within(piece.bytes.clone()).nth(BULK_SEGMENTS).is_some() {
            self.retired.insert_in_bulk(self.live.cut_in_bulk(&piece.bytes), edit.version);
            self.last_death = edit.version;
        }
        self.retire(edit, &piece.bytes);
        match piece.source {
            Source::Hole => self.note_zeroed(piece.bytes.clone(), edit.version),
            Source::Extent { id, offset } => {
                if edit.extents.get(id).is_some_and(|record| record.live_bytes == 0) {
                    self.live_extents += 1;
                }
                edit.extents.refer(id, edit.array, &piece.bytes);
                self.live.insert(Segment {
                    start: piece.bytes.start,
                    extent: id,
                    offset: offset as u32,
                    len: length(&piece.bytes) as u32,
                    born: edit.version,
                    written,
                });
            }
        }
    }

    /// Unmaps `bytes`, a segment at a time.
    pub fn retire(&mut self, edit: &mut Edit, bytes: &Range<u64>) {
        for segment in self.live.cut(bytes) {
            if edit.extents.retire(segment.extent, segment.len.into(), edit.version) {
                self.live_extents = self.live_extents.saturating_sub(1);
            }
            self.retired.insert(segment, edit.version);
            self.last_death = edit.version;
        }
    }

    /// How many of `bytes` the newest version has in extents.
    pub fn stored_bytes_in(&self, bytes: Range<u64>) -> u64 {
        self.live.within(bytes).map(|segment| length(&segment.bytes())).sum()
    }

    /// Moves the bytes of `piece` that are mapped as they were at `read_at`. Returns how many
    /// others it covers that are not zeros.
    pub fn remap(&mut self, edit: &mut Edit, piece: &Piece, read_at: Version) -> u64 {
        let mut runs: Vec<(Range<u64>, Version)> = Vec::new();
        let mut outdated_bytes = 0;
        for segment in self.live.within(piece.bytes.clone()) {
            match runs.last_mut() {
                _ if segment.born > read_at => outdated_bytes += u64::from(segment.len),
                Some((run, written)) if run.end == segment.start => {
                    run.end = segment.bytes().end;
                    *written = segment.written.max(*written);
                }
                _ => runs.push((segment.bytes(), segment.written)),
            }
        }
        for (run, written) in runs {
            piece.clip(&run).into_iter().for_each(|part| self.put(edit, &part, written));
        }
        self.live.compacted(piece.bytes.start);
        outdated_bytes
    }

    fn note_zeroed(&mut self, bytes: Range<u64>, version: Version) {
        self.zeroed.insert(bytes, version);
        if self.zeroed.len() > MAX_ZEROED_RUNS {
            let runs: Vec<_> = std::mem::take(&mut self.zeroed).into_iter().collect();
            for pair in runs.chunks(2) {
                let ((first, one), (last, other)) = (&pair[0], &pair[pair.len() - 1]);
                self.zeroed.insert(first.start..last.end, *one.max(other));
            }
        }
    }

    /// Whether a selected byte was written after `since`. Once neighbours have been merged, a write
    /// to one of them counts for all, and so does any write if the budget runs out. So this may say
    /// yes wrongly, but never no.
    pub fn written_since(&self, selection: &Selection, since: Version, budget: &Budget) -> bool {
        let span = selection.span();
        let mut zeroed = self.zeroed.overlapping(span.clone());
        let mut live = self.live.within(span).take_while(|_| budget.try_spend(1));
        zeroed.any(|(bytes, &written)| written > since && selection.touches(bytes.clone()))
            || live.any(|segment| segment.written > since && selection.touches(segment.bytes()))
            || budget.is_spent()
    }

    /// The start of `bytes`, which is not empty, at a version that is kept: how far the answer
    /// reaches, and its pieces. Neighbours are joined, so later splits do not show.
    pub fn page(&self, version: Version, mut bytes: Range<u64>) -> (Range<u64>, Vec<Piece>) {
        let mut found: Vec<_> = self.live.within(bytes.clone()).take(PAGE_PIECES + 1).collect();
        if let Some(beyond) = found.get(PAGE_PIECES) {
            bytes.end = beyond.start;
        }
        found.retain(|segment| segment.born <= version);
        if version < self.last_death {
            self.retired.find(version, &mut bytes, PAGE_PIECES, &mut found);
            found.sort_unstable_by_key(|segment| segment.start);
            if let Some(beyond) = found.get(PAGE_PIECES) {
                bytes.end = bytes.end.min(beyond.start);
            }
        }
        let pieces = found.iter().filter_map(|segment| segment.piece().clip(&bytes)).collect();
        (bytes, joined(pieces))
    }

    /// Every piece of `bytes` at a version that is kept. Ends early if the budget runs out.
    pub fn pieces(
        &self,
        version: Version,
        mut bytes: Range<u64>,
        budget: &Budget,
    ) -> impl Iterator<Item = Piece> {
        let pages = std::iter::from_fn(move || {
            (!bytes.is_empty() && !budget.is_spent()).then(|| {
                let (covers, pieces) = self.page(version, bytes.clone());
                let was_full = covers.end < bytes.end;
                budget.try_spend(8 * if was_full { PAGE_PIECES } else { pieces.len() + 1 } as u64);
                bytes.start = covers.end;
                pieces
            })
        });
        pages.flatten()
    }
}
