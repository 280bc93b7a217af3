//! Mapping a part's bytes to its chunks. It is a compaction whose output is an external extent.

use std::num::NonZeroU32;
use std::sync::Arc;

use saltpan_proto::directory::{Applied, Archival, Command, Remap};
use saltpan_proto::share::{Limit, Payer};
use saltpan_proto::{ArrayId, Error, Extent, Result, Series, Version, schema};

use super::{Archiving, Checked, Swap};
use crate::calls::{Backoff, KEEP_TRYING_FOR, unexpected};
use crate::external::read_uncached;
use crate::membership::Job;
use crate::node::{IN_ITS_TURN, Node};
use crate::shards::{Discards, Placed, Protection, Protector, Stored, incarnations_of};

/// How often a table is placed, if its holders keep being lost before it is published.
const MOST_PLACEMENTS: usize = 8;

pub(super) async fn swap_part(
    store: &Archiving,
    Checked { part, file }: &Checked,
    array: ArrayId,
    read_at: Version,
) -> Result<()> {
    let (node, name) = (store.node(), store.name);
    let encoded = read_uncached(node, file).await.map_err(|it| store.folder.not_kept(it))?;
    let Swap { table, pieces } = schema::decode(&encoded)?;
    table.check(u32::MAX.into())?;
    let stored = Stored::verbatim(schema::encode(&table));
    let extent = Extent {
        len: table.span_bytes(),
        compressed_len: NonZeroU32::new(stored.len as u32),
        ..Placed::nowhere(name.series(*part).extent(0), &stored).extent
    };
    for _ in 0..MOST_PLACEMENTS {
        store.check_writer()?;
        let job = Job::start_task(node).await?;
        let placed = [place(node, &job, Placed::listed(extent.clone()), &stored).await?];
        let remap = Remap {
            txn: job.id(),
            array,
            read_at,
            pieces: pieces.clone(),
            tiles: Vec::new(),
            incarnations: incarnations_of(&placed),
            series: vec![Series::of(&placed.map(|it| it.extent))],
            archival: Some(Archival { owner: name.owner, writer: name.writer }),
        };
        if publish(node, Command::Remap(remap), name.owner).await? {
            job.mark_committed();
            node.count("archived_bytes", extent.len);
            return Ok(());
        }
    }
    Err(Error::unavailable("nodes keep failing; see `saltpan status`, and archive it again"))
}

/// It may use the operator's reserve, since to archive is the way out of a full pool.
pub(super) async fn place(
    node: &Arc<Node>,
    job: &Job,
    placed: Placed,
    stored: &Stored,
) -> Result<Placed> {
    let (payer, protection) = (Payer::Operator, Protection::of(false));
    let _room = node.outbox.reserve(payer, protection.bytes_in_flight(stored.len)).await;
    let protector = Protector {
        node,
        job: job.id(),
        payer,
        protection,
        foreseen_bytes: 0,
        near: node.config.node,
        shun: &[],
        waits_for_holders: true,
        may_commit: true,
        is_awaited: &|| false,
        discards: &Discards::default(),
        is_needed: &|_, _| false,
        on_no_room: &drop,
        is_called_off: &|| false,
    };
    protector.protect(placed, &stored.bytes).await
}

/// Sends a record until it is decided. False if its holders must be replaced.
async fn publish(node: &Node, record: Command, owner: u32) -> Result<bool> {
    let (until, mut backoff) = (node.host.now() + KEEP_TRYING_FOR, Backoff::new());
    loop {
        let obstacle = match node.control.submit(record.clone(), IN_ITS_TURN).await {
            Ok(answer) => match answer? {
                Applied::Committed(_) => return Ok(true),
                Applied::StaleHolders(_) | Applied::MissingShards(_) => return Ok(false),
                Applied::Crowded => Error::no_space(Limit::DirectoryMemory.reached_by(owner)),
                Applied::Busy => {
                    Error::unavailable("it is being written all the time; archive it later")
                }
                other => return Err(unexpected(other)),
            },
            Err(silence) => Error::unavailable(silence.why),
        };
        if node.host.now() > until {
            return Err(obstacle);
        }
        backoff.wait().await;
    }
}
