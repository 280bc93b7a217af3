//! Calls about bytes that lie in the files of an archive.

use std::ops::Range;
use std::sync::Arc;

use futures::{FutureExt, TryFutureExt};
use saltpan_engine::Archiving;
use saltpan_proto::archiving::{CHUNK_BYTES, Step};
use saltpan_proto::external::{ChunkTable, Sample};
use saltpan_proto::local::{Handle, RangeRef, Reply};
use saltpan_proto::{Error, Result};

use super::state::Session;
use super::work::Work;
use crate::admission::Term;

pub(super) fn store(
    session: &Session,
    at: RangeRef,
    start: u64,
    (table, sample): (ChunkTable, Option<Sample>),
) -> Result<Work> {
    let (txn, range) = session.transactions.range(at)?;
    let (turn, shared) = (txn.ranges[range].write_order.take_all(), txn.clone());
    let work = async move {
        turn.come().await;
        let written = async {
            shared.recharge(range, 2, Some(Term::Short))?;
            shared.engine.write_external(range, start, table, sample).await
        };
        let written = written.await;
        // A failure has changed nothing, and its program is waiting to hear of it.
        turn.fulfil();
        shared.recharge(range, 0, None).and(written).map(|()| shared.stored())
    };
    Ok(txn.unless_forgotten(work.boxed()))
}

pub(super) fn stage(
    session: Arc<Session>,
    at: RangeRef,
    packed: Range<u64>,
    fetches: bool,
    under: Vec<String>,
) -> Result<Work> {
    let (txn, range) = session.transactions.range(at)?;
    let asked = txn.clone();
    let work = async move {
        // It plans as a load does, and takes as much memory for that.
        let _turn = session.share.loads.acquire().await;
        let (staged, until) = asked.engine.stage(range, packed, fetches, &under).await?;
        Ok(Reply::Staged { staged, until })
    };
    Ok(txn.unless_forgotten(work.boxed()))
}

pub(super) fn mask(session: Arc<Session>, at: RangeRef, packed: Range<u64>) -> Result<Work> {
    let (txn, range) = session.transactions.range(at)?;
    let asked = txn.clone();
    let work = async move {
        let _turn = session.share.loads.acquire().await;
        Ok(Reply::Mask(asked.engine.external_mask(range, packed).await?.into()))
    };
    Ok(txn.unless_forgotten(work.boxed()))
}

pub(super) fn archive(session: &Session, txn: Handle, step: Step) -> Result<Work> {
    let txn = session.transactions.get(txn)?;
    let asked = txn.clone();
    let work = async move {
        let progress = match (step, asked.archiving.get()) {
            (Step::Open { archive, members }, None) => {
                let open = Archiving::open(&asked.engine, archive, members, CHUNK_BYTES);
                let opened = asked.archiving.get_or_try_init(|| open.map_ok(Box::new)).await?;
                opened.opened()
            }
            (Step::Write, Some(store)) => store.write(&asked.engine).await?,
            (Step::Describe { path, metadata }, Some(store)) => {
                store.describe(&path, metadata).await?
            }
            (Step::Swap, Some(store)) => store.swap(&asked.engine).await?,
            (_, Some(_)) => return Err(Error::bad_value("the transaction has a store already")),
            (_, None) => {
                return Err(Error::unavailable(
                    "the transaction has no store, perhaps because its node has restarted; archive it again",
                ));
            }
        };
        Ok(Reply::Archiving(progress))
    };
    Ok(txn.unless_forgotten(work.boxed()))
}
