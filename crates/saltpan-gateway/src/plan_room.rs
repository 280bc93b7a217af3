//! Memory for the plans of one user's reads, out of a total for all users.
//!
//! The plan of a block that was written in tiny pieces is many times larger than the block. Small
//! plans are covered by their read's turn. A read with a larger one waits for room, holding none.

use std::ops::Range;

use saltpan_engine::{Plan, Planning, Transaction};
use saltpan_proto::{Error, Result};
use saltpan_runtime::PooledPermit;

use crate::turns::Turns;

/// A read may list so many pieces without taking room.
const FREE_PIECES: usize = 2048;
/// A plan that does not fit is made again, with this many times the room.
const GROWTH: usize = 8;
/// About what a piece takes.
const PIECE_BYTES: u64 = 64;
/// A block has about this many at most.
const MOST_PIECES: usize = 1 << 20;

/// Room that is held until it is dropped.
pub(crate) type Held = Option<PooledPermit>;

pub(crate) struct PlanRoom {
    bytes: Turns,
    /// The most that one read takes. With that, its plans may be of any size.
    most_pieces: usize,
}

impl PlanRoom {
    pub fn new(bytes: Turns) -> Self {
        Self { most_pieces: MOST_PIECES.min((bytes.most() / PIECE_BYTES) as usize), bytes }
    }

    /// A plan, and its room. The caller holds no other room, or it could wait for itself.
    pub async fn plan(
        &self,
        txn: &Transaction,
        range: usize,
        packed: Range<u64>,
    ) -> Result<(Plan, Held)> {
        let (mut pieces, mut held) = (FREE_PIECES, None);
        loop {
            if let Some(plan) = txn.plan_within(range, packed.clone(), self.limit(pieces)).await? {
                return Ok((plan, held));
            }
            drop(held);
            pieces = self.most_pieces.min(pieces * GROWTH);
            held = self.take(pieces).await;
        }
    }

    /// For a read that keeps many plans at once.
    pub fn for_many(&self) -> ManyPlans<'_> {
        ManyPlans { room: self, pieces_left: FREE_PIECES, held: None, may_wait: true, last: None }
    }

    /// Likewise, but a plan fails if it would need room, or a part of the map that is not cached.
    pub fn for_known(&self) -> ManyPlans<'_> {
        ManyPlans { may_wait: false, ..self.for_many() }
    }

    fn limit(&self, pieces: usize) -> usize {
        if pieces < self.most_pieces { pieces } else { usize::MAX }
    }

    async fn take(&self, pieces: usize) -> Held {
        Some(self.bytes.acquire_many(pieces as u64 * PIECE_BYTES).await)
    }
}

/// All its plans are of one range. It cannot let go of its plans while it waits, so it takes room only once, and all that it may.
pub(crate) struct ManyPlans<'a> {
    room: &'a PlanRoom,
    pieces_left: usize,
    held: Held,
    may_wait: bool,
    /// The last small plan, and its offsets. A tile is often a read's run, its block and its frame at once.
    last: Option<(Range<u64>, Plan)>,
}

impl ManyPlans<'_> {
    /// A plan that may be kept for as long as `self`.
    pub async fn plan(
        &mut self,
        txn: &Transaction,
        range: usize,
        packed: Range<u64>,
    ) -> Result<Plan> {
        if self.held.is_none() {
            // The read's turn covers a piece for each of its runs.
            let most_pieces = self.pieces_left + 1;
            if let Some(plan) = self.plan_within(txn, range, packed.clone(), most_pieces).await? {
                self.pieces_left -= plan.pieces().saturating_sub(1);
                return Ok(plan);
            } else if !self.may_wait {
                return Err(Error::unavailable("the plan would need room"));
            }
            self.held = self.room.take(self.room.most_pieces).await;
        }
        Box::pin(txn.plan(range, packed)).await
    }

    /// A plan that needs no room.
    pub async fn plan_if_small(
        &mut self,
        txn: &Transaction,
        range: usize,
        packed: Range<u64>,
    ) -> Result<Option<Plan>> {
        self.plan_within(txn, range, packed, FREE_PIECES).await
    }

    async fn plan_within(
        &mut self,
        txn: &Transaction,
        range: usize,
        packed: Range<u64>,
        most_pieces: usize,
    ) -> Result<Option<Plan>> {
        if let Some((_, plan)) = self.last.as_ref().filter(|(last, _)| *last == packed) {
            return Ok(Some(plan.clone()));
        }
        let planning = Planning { most_pieces, may_ask: self.may_wait };
        let plan = txn.plan_by(range, packed.clone(), planning).await?;
        self.last = plan.as_ref().filter(|it| it.pieces() <= 1).map(|it| (packed, it.clone()));
        Ok(plan)
    }

    /// A plan that is only looked at. Nothing if it would have to wait for room.
    pub async fn try_plan(
        &mut self,
        txn: &Transaction,
        range: usize,
        packed: Range<u64>,
    ) -> Result<Option<Plan>> {
        let mut pieces = FREE_PIECES;
        let mut plan = self.plan_if_small(txn, range, packed.clone()).await?;
        while plan.is_none() && self.may_wait {
            pieces = self.room.most_pieces.min(pieces * GROWTH);
            let Some(_held) = self.room.bytes.try_acquire_many(pieces as u64 * PIECE_BYTES) else {
                break;
            };
            plan = self.plan_within(txn, range, packed.clone(), self.room.limit(pieces)).await?;
        }
        Ok(plan)
    }
}
