//! Reads of less than a block: a strip of each row, scattered points, or one small copy.
//!
//! Each is served from its block if that is cached, whole or compressed. The rest are fetched
//! together, and no block is fetched for them. Compressed bytes come as whole frames in any case, so
//! those frames are cached for the neighbouring reads. Other bytes are cached by frames too if the
//! neighbours are likely to be read, so that the next sweep finds them whatever pieces it asks for.

use std::collections::BTreeMap;
use std::ops::Range;

use futures::FutureExt;
use saltpan_engine::{Encoded, Plan};
use saltpan_memory::{Access, Key, Owner};
use saltpan_proto::local::RangeRef;
use saltpan_proto::{Error, FRAME_BYTES, PAGE_BYTES, Result};

use super::state::Session;
use super::transaction::OpenTxn;
use crate::account::Metric;
use crate::block_cache::PinnedBlock;
use crate::found::Found;
use crate::plan_room::ManyPlans;
use crate::tiers::memory_failure;

/// The bytes that are fetched and cached as one: a frame, or else exactly a run.
struct Unit<'a> {
    plan: Plan,
    /// Where each wanted run starts in the unit, and where it goes.
    runs: Vec<(usize, &'a mut [u8])>,
}

/// A cached block.
enum Cached {
    Whole(PinnedBlock),
    Compressed(Encoded),
}

/// Fills `out` with one run of a read-only range, if that needs no wait, no flash and no other node.
/// Says whether it has. The run has not been checked.
pub(super) fn read_in_memory(
    session: &Session,
    at: RangeRef,
    run: Range<u64>,
    out: &mut [u8],
) -> bool {
    let read = async {
        let (txn, range) = session.transactions.range(at).ok()?;
        let open = Some(&txn.ranges[range]).filter(|it| !it.writable)?;
        open.locate(&run).ok()?;
        let mut room = session.share.plans.for_known();
        let missing = fill_run_from_memory(session, (&txn, range), run, out, &mut room).await;
        missing.ok()?.is_empty().then_some(())
    };
    read.now_or_never().flatten().is_some()
}

/// Fills `out` with one run of a read-only range, and says whether it was all in memory.
pub(super) async fn read_run(
    session: &Session,
    (txn, range): (&OpenTxn, usize),
    run: Range<u64>,
    out: &mut [u8],
) -> Result<bool> {
    let mut room = session.share.plans.for_many();
    let missing = fill_run_from_memory(session, (txn, range), run, out, &mut room).await?;
    if missing.is_empty() {
        return Ok(true);
    }
    Box::pin(fetch(session, (txn, range), missing)).await.map(|()| false)
}

/// Fills `out` with these runs of a range, end to end. Each lies in one block. The caller has waited
/// for the stores that they must see.
pub(super) async fn read(
    session: &Session,
    (txn, range): (&OpenTxn, usize),
    runs: &[Range<u64>],
    out: &mut [u8],
) -> Result<()> {
    let mut room = session.share.plans.for_many();
    let missing = fill_from_memory(session, (txn, range), runs, out, &mut room).await?;
    fetch(session, (txn, range), missing).await
}

async fn fetch(
    session: &Session,
    (txn, range): (&OpenTxn, usize),
    mut missing: Vec<Unit<'_>>,
) -> Result<()> {
    let (open, tiers) = (&txn.ranges[range], &session.gateway.tiers);
    let plans: Vec<_> =
        missing.iter().map(|unit| unit.plan.clone().looking_in(&session.whole_blocks)).collect();
    let take = |at: usize, fetched| {
        let Found { encoded, metric, .. } = Found::at_holders(fetched);
        session.account.add(metric, missing[at].fill_from(&encoded)?);
        // In a writable range, a run that is fetched is about to change. Its neighbours may not be.
        let is_wider = missing[at].runs.iter().all(|(_, out)| out.len() < encoded.len());
        // A tile that came with its neighbours' is as cheap to get that way again.
        let was_shared = metric == Metric::MemoryHitBytes && plans[at].len() == open.grid.len;
        if (!open.writable || is_wider) && !was_shared {
            tiers.keep_small(&plans[at], &encoded);
        }
        Ok(())
    };
    txn.engine.fetch_many(&plans, take).await
}

/// Like [`fill_from_memory`], but a hole needs no look at the cache.
async fn fill_run_from_memory<'a>(
    session: &Session,
    (txn, range): (&OpenTxn, usize),
    run: Range<u64>,
    out: &'a mut [u8],
    room: &mut ManyPlans<'_>,
) -> Result<Vec<Unit<'a>>> {
    if room.plan(&txn.engine, range, run.clone()).await?.is_zeros() {
        session.account.add(Metric::ZeroBytes, out.len() as u64);
        out.fill(0);
        return Ok(Vec::new());
    }
    fill_from_memory(session, (txn, range), &[run], out, room).await
}

/// Gives the units that must be fetched for the rest.
async fn fill_from_memory<'a>(
    session: &Session,
    (txn, range): (&OpenTxn, usize),
    runs: &[Range<u64>],
    mut out: &'a mut [u8],
    room: &mut ManyPlans<'_>,
) -> Result<Vec<Unit<'a>>> {
    let open = &txn.ranges[range];
    let (mut units, mut last_block) = (BTreeMap::new(), None);
    // Only sweeps ask for a lone run of several pages.
    let is_swept = !open.writable && matches!(runs, [run] if run.end - run.start > PAGE_BYTES);
    for run in runs {
        let (block, in_slot) = open.locate(run)?;
        let out = out.split_off_mut(..(run.end - run.start) as usize);
        let out = out.ok_or_else(|| Error::bad_value("the runs do not fit their buffer"))?;
        if last_block.as_ref().is_none_or(|&(last, _)| last != block) {
            last_block = Some((block, find_block(session, (txn, range), block, room).await?));
        }
        let len = out.len() as u64;
        match last_block.as_ref().and_then(|(_, cached)| cached.as_ref()) {
            Some(Cached::Whole(pinned)) => copy_from(pinned, in_slot.start, out)?,
            Some(Cached::Compressed(frames)) => {
                frames.decode_part((run.start - open.grid.packed(block).start) as usize, out)?;
            }
            None => {
                let run = (run.clone(), is_swept);
                plan_run(session, (txn, range), run, out, &mut units, room).await?;
                continue;
            }
        }
        session.account.add(Metric::MemoryHitBytes, len);
    }
    drop(last_block);

    let (tiers, mut missing) = (&session.gateway.tiers, Vec::new());
    for mut unit in units.into_values() {
        match tiers.find_in_memory(&unit.plan) {
            Some(bytes) => session.account.add(Metric::MemoryHitBytes, unit.fill_from(&bytes)?),
            None => missing.push(unit),
        }
    }
    Ok(missing)
}

async fn find_block(
    session: &Session,
    (txn, range): (&OpenTxn, usize),
    block: u64,
    room: &mut ManyPlans<'_>,
) -> Result<Option<Cached>> {
    let packed = txn.ranges[range].grid.packed(block);
    // Such a block is not cached, and the bytes that are wanted have probably not moved.
    if txn.engine.is_patched(range, packed.clone()) {
        return Ok(None);
    }
    let lead = txn.ranges[range].grid.locate(packed.start).1 as u32;
    let Some(plan) = room.try_plan(&txn.engine, range, packed).await? else { return Ok(None) };
    let key = Key { owner: Owner::User(session.user.uid), content: plan.key(), lead };
    let whole =
        session.gateway.blocks.find(key, Access::Random).filter(|pinned| pinned.slot().is_some());
    let compressed = || session.gateway.tiers.find_in_memory(&plan).map(Cached::Compressed);
    Ok(whole.map(Cached::Whole).or_else(compressed))
}

/// Adds a run to the units that hold it, unless it can be filled at once.
async fn plan_run<'a>(
    session: &Session,
    (txn, range): (&OpenTxn, usize),
    (mut run, is_swept): (Range<u64>, bool),
    mut out: &'a mut [u8],
    units: &mut BTreeMap<(u64, u64), Unit<'a>>,
    room: &mut ManyPlans<'_>,
) -> Result<()> {
    let open = &txn.ranges[range];
    while !run.is_empty() {
        let mut plan = room.plan(&txn.engine, range, run.clone()).await?;
        if plan.is_zeros() {
            out.fill(0);
            session.account.add(Metric::ZeroBytes, plan.len());
            break;
        }
        // The range may be only part of a block that another transaction has cached.
        let (block, lead) = open.grid.locate(run.start);
        let within =
            |place| session.gateway.blocks.find_within(&place, (lead, &plan), Access::Random);
        if let Some(pinned) = open.place(block).and_then(within) {
            session.account.add(Metric::MemoryHitBytes, plan.len());
            return copy_from(&pinned, lead, out);
        }
        let (mut unit, compressed) = (run.clone(), plan.first_frame());
        let end = run.start + FRAME_BYTES - lead % FRAME_BYTES;
        let aligned = end.saturating_sub(FRAME_BYTES)..end.min(open.grid.len);
        let is_cheap = is_swept || compressed.is_some();
        let frame = compressed.unwrap_or(aligned);
        let whole = room.plan_if_small(&txn.engine, range, frame.clone()).await?;
        // If some of the frame has been overwritten, its other bytes would take more reads.
        if let Some(whole) = whole.filter(Plan::is_one_run)
            && (is_cheap || session.gateway.tiers.find_in_memory(&whole).is_some())
        {
            (plan, unit) = (whole, frame);
        }
        let len = run.end.min(unit.end) - run.start;
        let out = out.split_off_mut(..len as usize).expect("it is as long as the run");
        let entry = units.entry((unit.start, unit.end)).or_insert(Unit { plan, runs: Vec::new() });
        entry.runs.push(((run.start - unit.start) as usize, out));
        run.start += len;
    }
    Ok(())
}

fn copy_from(block: &PinnedBlock, offset: u64, out: &mut [u8]) -> Result<()> {
    block.slot().expect("only filled blocks are found").read(offset, out).map_err(memory_failure)
}

impl Unit<'_> {
    /// Decodes it once, and says how many bytes were wanted.
    fn fill_from(&mut self, bytes: &Encoded) -> Result<u64> {
        let decoded = (self.runs.len() > 1).then(|| bytes.clone().into_bytes()).flatten();
        let decoded = decoded.map(Encoded::verbatim);
        for (start, out) in &mut self.runs {
            decoded.as_ref().unwrap_or(bytes).decode_part(*start, out)?;
        }
        Ok(self.runs.iter().map(|(_, out)| out.len() as u64).sum())
    }
}
