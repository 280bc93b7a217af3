//! Cuts the record of a transaction that is too large for one log entry into several. They are staged
//! one after another, as the parts of a batch are, and then published together. Pure.

use std::collections::{BTreeMap, BTreeSet};

use saltpan_proto::directory::{ArrayWrite, Commit, Stage};
use saltpan_proto::{ArrayId, Series, Source};

/// About what a tile takes to apply, in pieces.
pub(super) const PIECES_PER_TILE: usize = 32;

/// About what a series takes to log and apply, in pieces.
pub(super) fn weight_in_pieces(series: &Series) -> usize {
    4 + series.count() as usize / 8
}

/// Each record weighs about `most` pieces. Where the cuts fall does not depend on the extents' holders,
/// so the records that are left can be made again after a holder has been replaced.
pub(super) fn split(whole: Commit, most: usize) -> Vec<Stage> {
    let Commit { txn, user, writes, series, incarnations, lengths } = whole;
    let mut unsent: BTreeMap<_, _> = series.into_iter().map(|it| (it.id, it)).collect();
    let empty = |number, continues_append| {
        let (writes, series, incarnations) = (Vec::new(), Vec::new(), incarnations.clone());
        let commit =
            Commit { txn, user: user.clone(), writes, series, incarnations, lengths: Vec::new() };
        Stage { commit, batch: txn, number, continues_append }
    };
    let (mut full, mut record, mut weight) = (Vec::new(), empty(0, false), 0);
    for ArrayWrite { array, appended_rows, pieces, tiles } in writes {
        let nothing = || ArrayWrite { array, appended_rows, pieces: Vec::new(), tiles: Vec::new() };
        let mut taken = nothing();
        let mut make_room = |taken: &mut ArrayWrite, source: Source, more| {
            if weight >= most {
                record.commit.writes.push(std::mem::replace(taken, nothing()));
                let next = empty(record.number + 1, appended_rows.is_some());
                full.push(std::mem::replace(&mut record, next));
                weight = 0;
            }
            if let Some(series) = source.series().and_then(|id| unsent.remove(&id)) {
                weight += weight_in_pieces(&series);
                record.commit.series.push(series);
            }
            weight += more;
        };
        for piece in pieces {
            make_room(&mut taken, piece.source, 1);
            taken.pieces.push(piece);
        }
        for tile in tiles {
            make_room(&mut taken, tile.source, PIECES_PER_TILE);
            taken.tiles.push(tile);
        }
        record.commit.writes.push(taken);
    }
    record.commit.lengths = lengths;
    full.push(record);
    full
}

/// The first row of each append, given the first row that publishing gave to each array in turn.
pub(super) fn place_appends(appends: &[(ArrayId, u64)], first_rows: &[u64]) -> Option<Vec<u64>> {
    let mut seen = BTreeSet::new();
    let arrays = appends.iter().map(|&(array, _)| array).filter(|&array| seen.insert(array));
    let mut next: BTreeMap<_, _> = arrays.zip(first_rows.iter().copied()).collect();
    let place = |(array, rows): &(ArrayId, u64)| {
        next.get_mut(array).map(|next| std::mem::replace(next, *next + rows))
    };
    appends.iter().map(place).collect()
}
