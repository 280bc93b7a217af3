//! The locks of a node's ranks in one log entry, and their commits in another.
//!
//! Each transaction keeps its own locks and its own outcome. What they have in common is checked once,
//! and their tiles go into the map as [mosaics](crate::directory::arrays::Mosaic).
//!
//! Nothing here refuses or queues a transaction. One that is not served sends its own command, so
//! every error, wait and repeat is dealt with where it is for a transaction that comes alone.

use std::collections::BTreeMap;
use std::mem::discriminant;
use std::sync::Arc;

use crate::proto::directory::{
    Applied, ArrayWrite, BeginQuery, Commit, JointCommit, JointLock, JointWrite, LockRequest,
    MAX_JOINT_TXNS, Requester, Stage,
};
use crate::proto::{ArraySpec, Declared, Intent, Piece, Result, Tile, TxnId};
use itertools::Itertools;

use crate::directory::Directory;
use crate::directory::arrays::{Adjoining, Array, MAX_MEMBERS, Member, Mosaic, Mosaics, adjoining};
use crate::directory::budget::{MEMBER_STEPS, RANGE_STEPS, StepBudget, steps_to_list};
use crate::directory::commands::commit::{Writers, check_disjoint, lies_within};
use crate::directory::locks::{Bundle, Claim, Request};
use crate::directory::outcomes::{Attempt, TxnState};
use crate::directory::rules::protection::NewSeries;
use crate::directory::series::malformed;

/// Arrays of one shape for which each requester has the same intent.
struct Alike {
    place: usize,
    spec: ArraySpec,
    arrays: Bundle,
}

impl Directory {
    /// Grants those requests that can be granted at once.
    pub(crate) fn lock_jointly(&mut self, joint: JointLock, budget: &StepBudget) -> Applied {
        let Some((first, alike)) = self.check_first(&joint, budget) else {
            return Applied::SendAlone;
        };
        let kinds = Vec::from_iter(joint.requesters[0].intents.iter().map(discriminant));
        let asked = LockRequest { ranges: Vec::new(), ..first.clone() };
        let grant = |Requester { txn, owner, intents }| {
            let asked = LockRequest { txn, owner, ..asked.clone() };
            intents.iter().map(discriminant).eq(kinds.iter().copied())
                && txn.node == first.txn.node
                && self.grant_at_once(asked, &intents, &alike, budget).unwrap_or(false)
        };
        let granted = joint.requesters.into_iter().map(grant).collect();
        let LockRequest { user, ranges, batch, .. } = first;
        let only_writes = !ranges.iter().any(|it| it.intent.reads());
        let ranges = ranges.into_iter().map(|range| (range, None)).collect();
        let query = BeginQuery { user, ranges, at: Some(self.version), batch, reader: None };
        let first_begun = only_writes.then(|| self.begin_all(&[query]).pop()?.ok()).flatten();
        Applied::GrantedJointly { version: self.version, granted, first_begun }
    }

    /// The first request in full, if it passes the checks that are the same for all.
    fn check_first(
        &self,
        joint: &JointLock,
        budget: &StepBudget,
    ) -> Option<(LockRequest, Vec<Alike>)> {
        let JointLock { user, batch, ranges, requesters } = joint;
        let &Requester { txn, owner, ref intents } =
            requesters.first().filter(|_| requesters.len() <= MAX_JOINT_TXNS)?;
        let declare = |&(array, place): &(_, u8)| {
            Some(Declared { array, intent: intents.get(usize::from(place))?.clone() })
        };
        let first = LockRequest {
            txn,
            user: user.clone(),
            owner,
            ranges: ranges.iter().map(declare).collect::<Option<_>>()?,
            batch: *batch,
            may_wait: true,
            despite_drain: false,
        };
        self.check_may_lock(&first).and_then(|()| self.claims(&first, budget)).ok()?;
        let locked = first.ranges.iter().filter(|it| it.intent.locks()).map(|it| it.array);
        if locked.sorted().tuple_windows().any(|(a, b)| a == b)
            || self.needs_compaction_first(&first)
        {
            return None;
        }
        let mut by_shape = BTreeMap::<_, Vec<&Array>>::new();
        // A part's `read` ranges are left to its begin.
        for (range, &(_, place)) in first.ranges.iter().zip(ranges) {
            if batch.is_none() || range.intent.writes() {
                let array = self.arrays.get(range.array)?;
                let key = (usize::from(place), &array.spec.shape, array.spec.item_bytes);
                by_shape.entry(key).or_default().push(array);
            }
        }
        let alike = by_shape.into_iter().flat_map(|((place, ..), arrays)| {
            let bundles = self.locks.bundle(arrays.iter().map(|it| it.id).sorted().collect());
            let spec = &arrays[0].spec;
            bundles.into_iter().map(move |arrays| Alike { place, spec: spec.clone(), arrays })
        });
        let alike = alike.collect();
        Some((first, alike))
    }

    fn grant_at_once(
        &mut self,
        asked: LockRequest,
        intents: &[Intent],
        alike: &[Alike],
        budget: &StepBudget,
    ) -> Result<bool> {
        if !self.is_plainly_open(asked.txn) || self.locks.get(asked.txn).is_some() {
            return Ok(false);
        }
        let mut claims = Vec::with_capacity(1);
        for Alike { place, spec, arrays } in alike {
            budget.spend(RANGE_STEPS)?;
            match &intents[*place] {
                Intent::Append(_) => return Ok(false),
                Intent::Read(index) => drop(index.resolve(&spec.shape, spec.item_bytes)?),
                Intent::Write(index) | Intent::Update(index) => {
                    claims.extend(Claim::resolve(arrays[0], spec, index)?.map(|it| it.on(arrays)));
                }
            }
        }
        let request = Request::new(self.next_ticket(), asked, claims);
        let is_free = self.find_place(&request, budget)?.is_none();
        if is_free {
            self.add_request(request, None);
        }
        Ok(is_free)
    }

    /// Whether a transaction is undecided, and neither is a batch nor has staged records of its own.
    fn is_plainly_open(&self, txn: TxnId) -> bool {
        self.outcomes.state(txn) == TxnState::Undecided && self.batches.get(txn).is_none()
    }

    /// Commits or stages all the transactions, or none.
    pub(crate) fn commit_jointly(&mut self, joint: JointCommit, budget: &StepBudget) -> Applied {
        let txns = joint.txns.clone();
        match self.attempt_jointly(joint, budget) {
            Ok(Attempt::Published(_)) => {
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
        let request_of = |&txn| {
            let is_own = |it: &&Request| it.asked.batch == batch && it.asked.user.uid == user.uid;
            let held = self.locks.get(txn).filter(|it| it.granted.is_some()).filter(is_own);
            held.filter(|_| self.is_plainly_open(txn))
        };
        let requests = txns.iter().map(request_of).collect::<Option<Vec<_>>>();
        let requests = requests.ok_or_else(|| malformed("a transaction holds no locks"))?;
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
                    None => Shapes::new(array, write, &requests, budget)?,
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
    /// For each tile, the claim that it lies within, and the length of its source.
    checked: Vec<(Option<&'a Claim>, u64)>,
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
        requests: &[&'a Request],
        budget: &StepBudget,
    ) -> Result<Self> {
        let (grid, bytes) = (array.map.live.grid(), array.spec.bytes());
        let (mut checked, mut runs, mut others) = (Vec::new(), Vec::new(), Vec::new());
        for (at, (place, tile)) in write.tiles.iter().enumerate() {
            let claims = requests.get(usize::from(*place)).map_or(&[][..], |it| &it.claims);
            budget.spend(4 * MEMBER_STEPS + claims.len() as u64)?;
            if !grid.is_valid(tile, bytes) {
                return Err(malformed("a tile is out of shape or out of bounds"));
            }
            let claim = claims.iter().find(|it| it.is_on(array.id));
            let claim = claim.filter(|it| lies_within(grid, tile, &it.selection));
            checked.push((claim, grid.source_len(tile)));
            if grid.as_run(tile).is_some() { &mut runs } else { &mut others }.push(at);
        }
        // A hole counts as a full mosaic, which nothing joins.
        let tiles = others.iter().map(|&at| &write.tiles[at].1);
        let tiles = tiles.map(|it| (it, if is_stored(it) { 1 } else { MAX_MEMBERS }));
        Ok(Self { array, write, checked, joined: adjoining(grid, tiles, |_| true), runs, others })
    }

    fn holds_for(&self, array: &Array, write: &JointWrite) -> bool {
        let shape = |(place, tile): &(u8, Tile)| (*place, tile.shape(), is_stored(tile));
        (&array.spec.shape, array.spec.item_bytes)
            == (&self.array.spec.shape, self.array.spec.item_bytes)
            && write.tiles.iter().map(shape).eq(self.write.tiles.iter().map(shape))
    }

    /// Checks each tile against the `new` series, and its own transaction's lock.
    fn check(&self, array: &Array, write: &JointWrite, new: &mut NewSeries) -> Result<()> {
        if !self.has_locks_on(array) {
            return Err(malformed("a tile lies outside its transaction's lock"));
        }
        let mut tiles = write.tiles.iter().zip(&self.checked);
        tiles.try_for_each(|((_, tile), &(_, len))| new.check_source(tile.source, len, array))
    }

    fn has_locks_on(&self, array: &Array) -> bool {
        self.checked.iter().all(|(claim, _)| claim.is_some_and(|it| it.is_on(array.id)))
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
        let member = |&at: &usize| Member { tile: joint.tiles[at].1.clone(), written: None };
        let members = Vec::from_iter(shapes.others[places.clone()].iter().map(member));
        if members.len() > 1 {
            mosaics.insert((array.id, shape.span.start), Arc::new(Mosaic::new(grid, &members)));
        }
        // Of a mosaic's source, the checks that follow ask only whether it is a hole.
        tiles.push(Tile::of_shape(shape.shape(), members[0].tile.source));
    }
    let pieces = Piece::joined(pieces);
    array.map.charge_for(&pieces, true, budget)?;
    check_disjoint(grid, pieces.iter().map(|it| it.bytes.clone()), tiles.iter(), budget)?;
    Ok(ArrayWrite { array: array.id, appended_rows: None, pieces, tiles })
}
