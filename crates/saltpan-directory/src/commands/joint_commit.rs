//! The commits of a node's ranks in one log entry.
//!
//! Each transaction keeps its own outcome. What they have in common is checked once, and their tiles go
//! into the map as [mosaics](crate::arrays::Mosaic).
//!
//! Nothing here refuses a transaction. If anything is wrong with one, they all send their own commands.

use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use saltpan_proto::directory::{
    Applied, ArrayWrite, Commit, JointCommit, JointWrite, MAX_JOINT_TXNS, Stage,
};
use saltpan_proto::planted::Bug;
use saltpan_proto::{ArrayId, Piece, Result, Source, Tile, TxnId};

use crate::Directory;
use crate::arrays::{Adjoining, Array, MAX_MEMBERS, Mosaic, Mosaics, adjoining};
use crate::budget::{MEMBER_STEPS, RANGE_STEPS, StepBudget, steps_to_list};
use crate::commands::commit::{Writers, check_disjoint, lies_within};
use crate::locks::{Claim, Request};
use crate::outcomes::{Attempt, TxnState};
use crate::rules::protection::NewSeries;
use crate::series::malformed;

impl Directory {
    /// Whether a transaction is undecided, and neither is a batch nor has staged records of its own.
    pub(super) fn is_plainly_open(&self, txn: TxnId) -> bool {
        self.outcomes.state(txn) == TxnState::Undecided && self.batches.get(txn).is_none()
    }

    /// Commits or stages all the transactions, or none.
    pub(crate) fn commit_jointly(&mut self, joint: JointCommit, budget: &StepBudget) -> Applied {
        let mut txns = joint.txns.clone();
        if Bug::SharedOutcome.is_planted() {
            let requests = self.locks.get_all(&joint.txns).flatten();
            txns.extend(requests.flat_map(|it| &it.members).map(|it| it.txn));
        }
        match self.attempt_jointly(joint, budget) {
            Ok(Attempt::Published(_)) => {
                self.locks.release_lattices(&txns);
                let decide = |&txn| self.decide(txn, |_| Ok(Attempt::Published(Vec::new())));
                txns.iter().map(decide).fold(Applied::SendAlone, |last, it| it.unwrap_or(last))
            }
            Ok(Attempt::Busy) => Applied::Busy,
            Err(_) if budget.wants_more() => Applied::OverBudget,
            _ => Applied::SendAlone,
        }
    }

    fn attempt_jointly(&mut self, joint: JointCommit, budget: &StepBudget) -> Result<Attempt> {
        let JointCommit { txns, user, batch, writes, series, incarnations, lengths } = joint;
        let in_order = |a: &TxnId, b: &TxnId| a < b && *b == TxnId { sequence: b.sequence, ..*a };
        if !(1..=MAX_JOINT_TXNS).contains(&txns.len())
            || !txns.is_sorted_by(in_order)
            || !writes.is_sorted_by(|a, b| a.array < b.array)
        {
            return Err(malformed("its transactions or arrays are out of order"));
        }
        for (member, count) in self.locks.in_shared_lattices(&txns) {
            budget.spend(RANGE_STEPS * count as u64)?;
            self.locks.split(member);
        }
        let is_own = |it: &&Request| {
            it.granted.is_some() && it.asked.batch == batch && it.asked.user.uid == user.uid
        };
        let claims = txns.iter().zip(self.locks.get_all(&txns)).map(|(&txn, request)| {
            Some(request.filter(is_own).filter(|_| self.is_plainly_open(txn))?.claims_of(txn))
        });
        let claims = claims.collect::<Option<Vec<_>>>();
        let claims = claims.ok_or_else(|| malformed("a transaction holds no locks"))?;
        batch.map(|id| self.batches.open_for(id, &user)).transpose()?;
        let mut arrays = writes.iter().filter_map(|write| self.arrays.get(write.array));
        if batch.is_none() && arrays.any(Array::is_being_published) {
            return Ok(Attempt::Busy);
        }

        budget.spend(steps_to_list(&series) + RANGE_STEPS * txns.len() as u64)?;
        let mut new = self.protection().check_new_series(&txns, &series)?;
        let mut commit =
            Commit { txn: txns[0], user, writes: Vec::new(), series, incarnations, lengths };
        let (mut mosaics, mut last) = (Mosaics::new(), None::<Shapes>);
        for write in &writes {
            let array = self.writable(write.array, &commit.user)?;
            budget.spend(
                array.steps_to_open(&commit.user) + MEMBER_STEPS * write.tiles.len() as u64,
            )?;
            let shapes =
                match last.filter(|it| it.holds_for(array, write) && it.has_locks_on(array)) {
                    Some(same) => same,
                    None => Shapes::new(array, write, &claims, budget)?,
                };
            shapes.check(array, write, &mut new)?;
            commit.writes.push(as_one_write(array, (write, &shapes), &mut mosaics, budget)?);
            last = Some(shapes);
        }
        let writers = Writers { txns: &txns, mosaics };
        let Some(batch) = batch else { return self.publish_record(commit, new, &writers, budget) };
        if let Some(attempt) = self.merge_before_staging(&commit) {
            return Ok(attempt);
        }
        let stage = Stage { commit, batch, number: 0, continues_append: false };
        self.stage_checked(stage, new, &writers, budget)
    }
}

/// What follows from the shapes of an array's tiles alone. A step's variables mostly have the same.
struct Shapes<'a> {
    array: &'a Array,
    write: &'a JointWrite,
    /// The arrays of the claims that the tiles lie within, without most repeats. There are none for one that lies in none.
    locked: Vec<&'a [ArrayId]>,
    /// For each tile, the length of its source, and whether it has all those bytes.
    sources: Vec<(u64, bool)>,
    /// The places of the tiles that are runs, and of the others.
    runs: Vec<usize>,
    others: Vec<usize>,
    /// Those others, joined.
    joined: Vec<Adjoining>,
}

fn is_stored(tile: &Tile) -> bool {
    tile.source.series().is_some_and(|id| !id.is_virtual())
}

impl<'a> Shapes<'a> {
    fn new(
        array: &'a Array,
        write: &'a JointWrite,
        claims: &[&'a [Claim]],
        budget: &StepBudget,
    ) -> Result<Self> {
        let (grid, bytes) = (array.map.live.grid(), array.spec.bytes());
        let (mut locked, mut sources, mut runs, mut others): (Vec<_>, Vec<_>, Vec<_>, Vec<_>) =
            Default::default();
        for (at, (place, tile)) in write.tiles.iter().enumerate() {
            let claims = claims.get(usize::from(*place)).copied().unwrap_or_default();
            budget.spend(4 * MEMBER_STEPS + claims.len() as u64)?;
            if !grid.is_valid(tile, bytes) {
                return Err(malformed("a tile is out of shape or out of bounds"));
            }
            let claim = claims.iter().find(|it| it.is_on(array.id));
            let claim = claim.filter(|it| lies_within(grid, tile, &it.selection));
            locked.push(claim.map_or(&[][..], Claim::arrays));
            let (len, source_len) = (grid.len(tile), grid.source_len(tile));
            sources.push((source_len, len == source_len));
            if len == tile.span.end - tile.span.start { &mut runs } else { &mut others }.push(at);
        }
        locked.dedup();
        // A hole counts as a full mosaic, which nothing joins.
        let tiles = others.iter().map(|&at| &write.tiles[at].1);
        let tiles = tiles.map(|it| (it, if is_stored(it) { 1 } else { MAX_MEMBERS }));
        Ok(Self {
            array,
            write,
            locked,
            sources,
            joined: adjoining(grid, tiles, |_| true),
            runs,
            others,
        })
    }

    fn holds_for(&self, array: &Array, write: &JointWrite) -> bool {
        let is_alike = |((place, tile), (own_place, own)): (&(u8, Tile), &(u8, Tile))| {
            place == own_place && tile.shape() == own.shape() && is_stored(tile) == is_stored(own)
        };
        (&array.spec.shape, array.spec.item_bytes)
            == (&self.array.spec.shape, self.array.spec.item_bytes)
            && write.tiles.len() == self.write.tiles.len()
            && write.tiles.iter().zip(&self.write.tiles).all(is_alike)
    }

    /// Checks each tile against the `new` series, and its own transaction's lock.
    fn check(&self, array: &Array, write: &JointWrite, new: &mut NewSeries) -> Result<()> {
        if !self.has_locks_on(array) && !Bug::NoFencing.is_planted() {
            return Err(malformed("a tile lies outside its transaction's lock"));
        }
        let sources =
            write.tiles.iter().zip(&self.sources).map(|((_, it), &(len, _))| (it.source, len));
        // Those that follow each other in a series are checked as one.
        let mut sources = sources.coalesce(|(source, len), (next, more)| match (source, next) {
            (Source::Series { id, offset }, Source::Series { id: same, offset: then })
                if id == same && !id.is_virtual() && offset.checked_add(len) == Some(then) =>
            {
                Ok((source, len.saturating_add(more)))
            }
            _ => Err(((source, len), (next, more))),
        });
        sources.try_for_each(|(source, len)| new.check_source(source, len, array))
    }

    fn has_locks_on(&self, array: &Array) -> bool {
        self.locked.iter().all(|arrays| arrays.binary_search(&array.id).is_ok())
    }
}

/// The write that one transaction would make of all these tiles, with the shape of each mosaic as a tile.
fn as_one_write(
    array: &Array,
    (joint, shapes): (&JointWrite, &Shapes),
    mosaics: &mut Mosaics,
    budget: &StepBudget,
) -> Result<ArrayWrite> {
    let grid = array.map.live.grid();
    let piece = |&at: &usize| Piece {
        bytes: joint.tiles[at].1.span.clone(),
        source: joint.tiles[at].1.source,
    };
    let (pieces, mut tiles) = (Vec::from_iter(shapes.runs.iter().map(piece)), Vec::new());
    if !pieces.is_sorted_by(|a, b| a.bytes.end <= b.bytes.start) {
        return Err(malformed("its pieces are out of order"));
    }
    for Adjoining { places, shape, .. } in &shapes.joined {
        let places = &shapes.others[places.clone()];
        if places.len() > 1 {
            let members = places.iter().map(|&at| (&joint.tiles[at].1, None));
            let offsets = |&at: &usize| offsets_of(&joint.tiles[at].1, shapes.sources[at]);
            let mosaic = Mosaic::with_offsets(members, places.iter().map(offsets));
            mosaics.insert((array.id, shape.span.start), Arc::new(mosaic));
        }
        // Of a mosaic's source, the checks that follow ask only whether it is a hole.
        tiles.push(Tile::of_shape(shape.shape(), joint.tiles[places[0]].1.source));
    }
    let pieces = Piece::joined(pieces);
    array.map.charge_for(&pieces, true, budget)?;
    check_disjoint(grid, pieces.iter().map(|it| it.bytes.clone()), tiles.iter(), budget)?;
    Ok(ArrayWrite { array: array.id, appended_rows: None, pieces, tiles })
}

/// The offsets of a tile's bytes in its series, if they follow each other there.
fn offsets_of(tile: &Tile, (len, is_dense): (u64, bool)) -> Option<Range<u64>> {
    let Source::Series { offset, .. } = tile.source else { return None };
    is_dense.then(|| offset..offset + len)
}
