//! Borrowing and loading: the calls that bring bytes to a program.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use saltpan_engine::{Compressed, Plan, Urgency, WrittenBlock};
use saltpan_memory::{Claim, Direction, Key, Owner, Place, Purpose};
use saltpan_proto::local::{RangeRef, Reply};
use saltpan_proto::{Error, Result};
use saltpan_runtime::Buffer;
use tokio::time::Instant;

use super::Session;
use super::calls::Work;
use super::loans::Fetching;
use super::transaction::OpenTxn;
use crate::account::Figure;
use crate::blocks::{Lease, Wanted};
use crate::shared_memory::Shape;

/// A program may be this far over its allowance, which it may not have heard of yet.
const GRACE_SLOTS: u32 = 4;
/// One that is further over waits this long for its own slots to come back.
const OVERDRAFT_PATIENCE: Duration = Duration::from_secs(10);
const OVERDRAFT_POLL: Duration = Duration::from_millis(1);

pub(super) fn borrow(session: Arc<Session>, at: RangeRef, block: u64, ahead: bool) -> Result<Work> {
    let (txn, range) = session.transactions.range(at)?;
    let packed = txn.ranges[range].grid.packed(block);
    let request = Request::prepare(txn.clone(), range, packed)?;
    let work = async move {
        let mut request = request.await?;
        if request.is_zeros() {
            session.account.add(Figure::ZeroBytes, request.plan.len());
            return Ok(Reply::Zeros);
        }
        let lent = match ahead {
            true => borrow_ahead(&session, &mut request).await?,
            false => Some(borrow_now(&session, &mut request).await?),
        };
        Ok(lent.map_or_else(
            || {
                session.account.add(Figure::PrefetchDeclinedBlocks, 1);
                Reply::Declined
            },
            |slot| Reply::Lent { slot },
        ))
    };
    Ok(txn.unless_forgotten(work.boxed()))
}

async fn borrow_ahead(session: &Session, request: &mut Request) -> Result<Option<u32>> {
    let Some(promise) = session.loans.promise(session.allowance()) else { return Ok(None) };
    request.visit(session, Direction::Reading);
    let claim = Claim::Ahead(session.loans.fetching().into());
    let Some(lease) = request.reserve(session, claim) else { return Ok(None) };
    if request.fill(session, &lease, Urgency::Ahead).await? {
        lease.mark_prefetched(&session.account);
    }
    Ok(Some(promise.lend(lease)))
}

async fn borrow_now(session: &Session, request: &mut Request) -> Result<u32> {
    let promise = wait_for_allowance(session).await?;
    request.visit(session, Direction::Reading);
    let lease = request.reserve(session, Claim::Owed).ok_or_else(|| {
        Error::Unavailable("the user's programs hold every slot of the node's cache".into())
    })?;
    request.fill(session, &lease, Urgency::Demand).await?;
    lease.mark_used();
    Ok(promise.lend(lease))
}

/// A program waits for no slots but its own, so that programs cannot deadlock over memory.
async fn wait_for_allowance(session: &Session) -> Result<Fetching<'_>> {
    let deadline = Instant::now() + OVERDRAFT_PATIENCE;
    loop {
        let limit = session.allowance() + GRACE_SLOTS;
        if let Some(promise) = session.loans.promise(limit) {
            return Ok(promise);
        } else if Instant::now() > deadline {
            let advice = "the program holds more memory than its node allows; pin fewer bytes";
            return Err(Error::Unavailable(advice.into()));
        }
        tokio::time::sleep(OVERDRAFT_POLL).await;
    }
}

pub(super) fn load(
    session: Arc<Session>,
    at: RangeRef,
    packed: Range<u64>,
    slot: u32,
) -> Result<Work> {
    let (txn, range) = session.transactions.range(at)?;
    let request = Request::prepare(txn.clone(), range, packed)?;
    let mut slot = session.workspace_slot(slot)?;
    let work = async move {
        let mut request = request.await?;
        let out = slot.bytes_mut(request.in_slot.clone());
        if request.is_zeros() {
            session.account.add(Figure::ZeroBytes, request.plan.len());
            out.fill(0);
        } else {
            load_into(&session, &mut request, out).await?;
        }
        Ok(Reply::Done)
    };
    Ok(txn.unless_forgotten(work.boxed()))
}

async fn load_into(session: &Session, request: &mut Request, out: &mut [u8]) -> Result<()> {
    let range = &request.txn.ranges[request.range];
    let about_to_change = range.writable;
    if Shape::for_len(request.plan.len()) == Shape::Whole {
        request.visit(session, Direction::Reading);
    }
    let lease = match about_to_change {
        true => request.find(session),
        false => request.reserve(session, Claim::Demand),
    };
    let Some(lease) = lease else {
        let (tiers, txn, plan) = (&session.gateway.tiers, &request.txn.engine, &request.plan);
        let tier = match tiers.read_compressed(plan, request.purpose, out) {
            Some(copy) => {
                if about_to_change {
                    session.gateway.blocks.policy(|cache, _| cache.mark_dead(copy.id));
                }
                Figure::MemoryHitBytes
            }
            None => tiers.read(txn, plan, out, Urgency::Demand).await?,
        };
        session.account.add(tier, plan.len());
        return Ok(());
    };
    request.fill(session, &lease, Urgency::Demand).await?;
    lease.mark_used();
    let frame = lease.frame().expect("it was just filled");
    frame.read(request.in_slot.start, out).map_err(crate::tiers::memory_failure)
}

/// Some bytes of one block of a range, and which immutable bytes they turned out to be.
pub(super) struct Request {
    txn: Arc<OpenTxn>,
    range: usize,
    block: u64,
    in_slot: Range<u64>,
    plan: Plan,
    purpose: Purpose,
}

impl Request {
    /// Checks the bytes now. The future plans them, after the stores that were sent before.
    fn prepare(
        txn: Arc<OpenTxn>,
        range: usize,
        packed: Range<u64>,
    ) -> Result<impl Future<Output = Result<Self>>> {
        let (block, _) = txn.ranges[range].locate(&packed)?;
        let stored = txn.ranges[range].turns.after_writes_to(block);
        Ok(stored.then(move |()| Self::plan(txn, range, packed)))
    }

    pub async fn plan(txn: Arc<OpenTxn>, range: usize, packed: Range<u64>) -> Result<Self> {
        let (block, in_slot) = txn.ranges[range].locate(&packed)?;
        let plan = txn.engine.plan(range, packed).await?;
        Ok(Self { txn, range, block, in_slot, plan, purpose: Purpose::Loose })
    }

    pub fn visit(&mut self, session: &Session, direction: Direction) {
        let (range, blocks) = (&self.txn.ranges[self.range], &session.gateway.blocks);
        self.purpose = range.visit(blocks, direction, self.block, self.plan.key());
    }

    pub fn is_zeros(&self) -> bool {
        self.plan.is_zeros()
    }

    fn key(&self, session: &Session) -> Key {
        let lead = self.in_slot.start as u32;
        Key { owner: Owner::User(session.user.uid), content: self.plan.key(), lead }
    }

    /// The block's place in the array, and whether the request is for all of it.
    fn place(&self) -> Option<(Place, bool)> {
        let range = &self.txn.ranges[self.range];
        range.place(self.block).map(|place| (place, range.fills(&place, &self.in_slot)))
    }

    /// A cached block that has these bytes, or is about to.
    fn find(&self, session: &Session) -> Option<Lease> {
        let blocks = &session.gateway.blocks;
        blocks.find(self.key(session), self.purpose).or_else(|| {
            let (place, _) = self.place().filter(|&(_, whole)| !whole)?;
            blocks.find_within(&place, (self.in_slot.start, &self.plan), self.purpose)
        })
    }

    fn reserve(&self, session: &Session, claim: Claim) -> Option<Lease> {
        self.find(session).or_else(|| {
            let place = self.place().filter(|&(_, whole)| whole);
            let wanted = Wanted {
                arena: &session.arena,
                key: self.key(session),
                len: self.plan.len(),
                shape: Shape::for_len(self.plan.len()),
                place: place.map(|(place, _)| (place, &self.plan)),
                purpose: self.purpose,
            };
            session.gateway.blocks.reserve(&wanted, claim)
        })
    }

    /// Fills a reserved block unless another does, and returns the tier that was read if so.
    async fn fetch(
        &self,
        session: &Session,
        lease: &Lease,
        urgency: Urgency,
    ) -> Result<Option<Figure>> {
        let (tiers, txn) = (&session.gateway.tiers, &self.txn.engine);
        tiers.fill(txn, &self.plan, lease, urgency, self.purpose).await
    }

    /// Caches a block that was just written: compressed if memory is short, and only in room that
    /// has no better use.
    pub async fn keep(&self, session: &Session, written: Option<WrittenBlock>) {
        let (tiers, compressor) = (&session.gateway.tiers, &self.txn.ranges[self.range].compressor);
        let is_whole = Shape::for_len(self.plan.len()) == Shape::Whole;
        if let Some(copies) = &tiers.compressed
            && is_whole
            && (written.is_some() || compressor.shrinks() != Some(false))
            && tiers.is_crowded()
        {
            if (copies.has_room() || compressor.shrinks().is_none())
                && let Some(block) = self.compressed(written).await
            {
                copies.keep(self.plan.key(), &block, self.purpose).await;
            }
            if compressor.shrinks() == Some(true) {
                return;
            }
        }
        if let Some(lease) = self.reserve(session, Claim::Spare) {
            let _ = self.fetch(session, &lease, Urgency::Demand).await;
        }
    }

    async fn compressed(&self, written: Option<WrittenBlock>) -> Option<Compressed> {
        let (compressor, len) = (&self.txn.ranges[self.range].compressor, self.plan.len() as usize);
        // A later store may have replaced it.
        if let Some(written) = written.filter(|written| written.key == self.plan.key()) {
            return compressor.judge(Some(written.compressed), len);
        }
        let mut plain = Buffer::new(len);
        self.txn.engine.read(&self.plan, &mut plain, Urgency::Demand).await.ok()?;
        compressor.compress(&self.txn.engine, &plain)
    }

    /// Makes sure that a block holds its bytes, for a program's use. Returns whether it was fetched.
    async fn fill(&self, session: &Session, lease: &Lease, urgency: Urgency) -> Result<bool> {
        let tier = self.fetch(session, lease, urgency).await?;
        session.account.add(tier.unwrap_or(Figure::MemoryHitBytes), self.plan.len());
        let range = &self.txn.ranges[self.range];
        if !range.writable {
            let tiers = &session.gateway.tiers;
            tiers
                .keep_nearer(lease, &self.plan, (&self.txn.engine, &range.compressor), self.purpose)
                .await;
        }
        Ok(tier.is_some())
    }
}
