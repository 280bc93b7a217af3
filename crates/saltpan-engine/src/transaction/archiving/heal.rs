//! Placing a store's tables again, from its own copies, once more disks are lost than the pool can bear.

use std::sync::Arc;

use saltpan_proto::directory::{Answer, Command, Query};
use saltpan_proto::external::{Fingerprint, SourceFile, StoredChunk, private_folder};
use saltpan_proto::{Error, Extent, Piece, Result, Source, schema};
use tracing::{info, warn};

use super::Swap;
use super::swap::place;
use crate::calls::unpack;
use crate::external::read_uncached;
use crate::external::store::{StoreName, checksum};
use crate::membership::Job;
use crate::node::Node;
use crate::shards::{Placed, Stored, incarnations_of};

const BATCH: u32 = 1024;

/// Where a store keeps a part's [`Swap`]. The name has its fingerprint, since the pool may forget that.
pub(super) fn table_path(part: u32, encoded: &[u8]) -> String {
    let [high, low] = checksum(encoded);
    format!("tables/{part}/{:x}-{high:016x}-{low:016x}", encoded.len())
}

fn fingerprint_in(name: &str) -> Option<Fingerprint> {
    let numbers = name.split('-').map(|it| u64::from_str_radix(it, 16).ok());
    let [size, high, low] = numbers.collect::<Option<Vec<_>>>()?.try_into().ok()?;
    (size <= u32::MAX.into()).then_some(Fingerprint::Checksum { size, xxh3: [high, low] })
}

/// Heals each table of a store that is lost. One that cannot be healed does not hold up the others.
pub(crate) async fn heal_store(node: &Arc<Node>, archive: &str, name: StoreName) -> Result<()> {
    let (store, mut part) = (format!("{}/{name}", private_folder(node.control.pool())), 0);
    while part < name.parts {
        let ids = Vec::from_iter((part..name.parts.min(part + BATCH)).map(|it| name.series(it)));
        let asked = 1..=ids.len();
        let answer = node.ask(Query::Series(ids)).await?;
        for series in unpack!(answer, Answer::Series(it) if asked.contains(&it.len()) => it)? {
            if let Some(extent) = series.and_then(|it| it.descriptor(0))
                && extent.spares(|holder| node.roster.serves(holder)) < 0
            {
                match heal(node, archive, &format!("{store}/tables/{part}"), extent).await {
                    Ok(()) => info!(archive, store, part, "healed a lost table from its store"),
                    Err(error) => warn!(%error, archive, store, part, "a lost table is not healed"),
                }
            }
            part += 1;
        }
    }
    Ok(())
}

async fn heal(node: &Arc<Node>, archive: &str, folder: &str, extent: Extent) -> Result<()> {
    let names = node.external.archives()?.list(archive, folder).await?;
    let (name, fingerprint) = (names.iter().find_map(|it| Some((it, fingerprint_in(it)?))))
        .ok_or_else(|| Error::unavailable("the store's copy is gone"))?;
    let (path, size) = (format!("{folder}/{name}"), fingerprint.size());
    let file = SourceFile { archive: archive.into(), path, fingerprint, archive_inode: 0 };
    let chunk = StoredChunk { file, bytes: 0..size, codecs: Vec::new(), decoded_bytes: size };
    let encoded = read_uncached(node, &chunk).await;
    let encoded = encoded.map_err(|fault| Error::unavailable(format!("{fault:?}")))?;
    let Swap { table, pieces } = schema::decode(&encoded)?;
    table.check(u32::MAX.into())?;
    let stored = Stored::verbatim(schema::encode(&table));
    let is_own =
        |it: &Piece| matches!(it.source, Source::Series { id, .. } if id == extent.id.series());
    if (table.span_bytes(), stored.len) != (extent.len, extent.stored_len())
        || !pieces.iter().all(is_own)
    {
        return Err(Error::unavailable("the store's copy is of another table"));
    }
    let (job, mut placed) = (Job::start_task(node).await?, Placed::listed(extent));
    placed.vacate(|holder| !node.roster.serves(holder));
    let placed = [place(node, &job, placed, &stored).await?];
    let (incarnations, extents) = (incarnations_of(&placed), placed.map(|it| it.extent).into());
    job.publish(Command::Relocate { txn: job.id(), extents, incarnations }).await?;
    node.count("tables_healed", 1);
    Ok(())
}
