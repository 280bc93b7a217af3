//! Group commit: the fsync of shards. A slab has one flush at a time, which serves everyone who
//! came during the last, and the shards that are about to come.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use saltpan_runtime::{Disk, File};
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::catalog::Catalog;
use crate::config::Durability;
use crate::error::{Result, StoreError};
use crate::shared::Shared;
use crate::slab::{FlushWork, Slab, SlabId, SlabSet, SlotId};

/// So few writes are done sooner one after another than by waking a thread for each.
const MAX_WRITES_IN_TURN: usize = 2;
/// A flush costs a drive about as much as writing a few hundred KiB. So it waits for the shards that
/// are on their way to its slab, until it has this much to serve or this long has passed.
const GATHERED_BYTES: usize = 6 << 20;
const GATHER_FOR: Duration = Duration::from_millis(25);

/// Asks for a flush of all that the slab has now. Awaiting gives the result.
pub fn request(
    shared: &Arc<Shared>,
    id: SlabId,
    slab: &mut Slab,
    durability: Durability,
) -> impl Future<Output = Result<()>> + use<> {
    let (done, result) = oneshot::channel();
    slab.work.waiters.push(done);
    slab.work.wants_sync |= durability == Durability::Synced;
    if !is_worth_gathering(slab) {
        slab.gathering = None;
    }
    if !std::mem::replace(&mut slab.is_flushing, true) {
        shared.host.spawn(run(shared.clone(), id));
    }
    async { result.await.unwrap_or_else(|_| Err(StoreError::stopping())) }
}

/// Flushes the cleared and repaired slots that no put has taken along. What fails stays to be done.
pub async fn flush_cleared_slots(shared: &Arc<Shared>, set: SlabSet) {
    let flushes: Vec<_> = (shared.catalog.lock().slabs_of(set))
        .filter(|(_, slab)| slab.table.is_dirty())
        .map(|(id, slab)| request(shared, id, slab, Durability::Synced))
        .collect();
    for flush in flushes {
        let _ = flush.await;
    }
}

/// Starts to flush the lowest slab before `used` that has cleared slots, so that the next puts go there.
/// A job that rewrites its data then overwrites what it has just freed, and keeps to the least flash.
pub fn flush_cleared_below(shared: &Arc<Shared>, catalog: &mut Catalog, used: SlabId) {
    let mut lower = catalog.slabs_of(used.set).take_while(|&(id, _)| id < used);
    // A failed flush leaves its slots cleared, and is tried again only at the reclaimer's pace.
    let lowest = lower.find(|(_, slab)| !slab.work.cleared.is_empty() && slab.failed_flushes == 0);
    if let Some((id, slab)) = lowest.filter(|(_, slab)| !slab.has_flush_to_come()) {
        drop(request(shared, id, slab, Durability::Synced));
    }
}

/// One flush.
struct Flush {
    file: Arc<dyn File>,
    work: FlushWork,
    table_pages: Vec<(u64, Bytes)>,
    is_linked: bool,
}

async fn run(shared: Arc<Shared>, id: SlabId) {
    while let Some(mut flush) = next_flush(&shared, id).await {
        let result = perform(&*shared.drive(id.set.drive).disk, &mut flush).await;
        let result = result.inspect_err(|error| shared.note_error(id.set.drive, error));
        shared.host.metrics().counter("flash_syncs").add(flush.work.wants_sync.into());
        finish(&shared, id, &flush, &result);
        for waiter in flush.work.waiters {
            let _ = waiter.send(result.clone());
        }
    }
}

fn is_worth_gathering(slab: &Slab) -> bool {
    let FlushWork { wants_sync, bulk_bytes, .. } = slab.work;
    slab.writes_under_way > 0 && wants_sync && (1..GATHERED_BYTES).contains(&bulk_bytes)
}

/// Ready once no more shards are worth waiting for. `None` if none are now.
fn start_gathering(slab: &mut Slab) -> Option<oneshot::Receiver<()>> {
    let (gathering, gathered) = is_worth_gathering(slab).then(oneshot::channel)?;
    slab.gathering = Some(gathering);
    Some(gathered)
}

async fn next_flush(shared: &Shared, id: SlabId) -> Option<Flush> {
    let gathered = start_gathering(shared.catalog.lock().slab(id));
    if let Some(gathered) = gathered {
        let _ = timeout(GATHER_FOR, gathered).await;
    }
    let mut catalog = shared.catalog.lock();
    let slab = catalog.slab(id);
    slab.is_flushing = !slab.work.waiters.is_empty();
    slab.is_flushing.then(|| {
        let mut work = std::mem::take(&mut slab.work);
        work.wants_sync |= !work.cleared.is_empty();
        Flush {
            file: slab.file.clone(),
            work,
            table_pages: slab.table.take_dirty(),
            is_linked: slab.is_linked,
        }
    })
}

async fn perform(disk: &dyn Disk, flush: &mut Flush) -> Result<()> {
    let mut writes = std::mem::take(&mut flush.work.shards);
    writes.extend(flush.table_pages.drain(..).map(|(offset, page)| (offset, vec![page])));
    let writes = merge_neighbours(writes);
    if flush.work.wants_sync && writes.len() <= MAX_WRITES_IN_TURN {
        flush.file.write_and_sync(writes).await?;
    } else {
        // All of them must end, even if one fails, before their pages may be given to anyone else.
        let writes = writes.into_iter().map(|(offset, parts)| flush.file.write_at(offset, parts));
        join_all(writes).await.into_iter().collect::<std::io::Result<()>>()?;
        if flush.work.wants_sync {
            flush.file.sync().await?;
        }
    }
    if flush.work.wants_sync && !flush.is_linked {
        disk.sync().await?;
    }
    Ok(())
}

/// Makes one write of those that follow one another in the file.
fn merge_neighbours(mut writes: Vec<(u64, Vec<Bytes>)>) -> Vec<(u64, Vec<Bytes>)> {
    writes.sort_by_key(|(offset, _)| *offset);
    let (mut merged, mut end) = (Vec::<(u64, Vec<Bytes>)>::new(), 0);
    for (offset, parts) in writes {
        let padded = |part: &Bytes| (part.len() as u64).next_multiple_of(saltpan_proto::PAGE_BYTES);
        let follows = offset == end;
        end = offset + parts.iter().map(padded).sum::<u64>();
        match merged.last_mut() {
            Some((_, earlier)) if follows => earlier.extend(parts),
            _ => merged.push((offset, parts)),
        }
    }
    merged
}

fn finish(shared: &Shared, id: SlabId, flush: &Flush, result: &Result<()>) {
    let mut catalog = shared.catalog.lock();
    let slab = catalog.slab(id);
    if let Err(error) = result
        && !slab.is_lost
    {
        tracing::warn!(slab = %id, %error, "a flush failed");
        // The kernel reports a failure once and then forgets it, so write the whole table again.
        slab.failed_flushes += 1;
        slab.table.mark_all_dirty();
        slab.work.cleared.extend(&flush.work.cleared);
        return;
    }
    slab.is_linked |= flush.work.wants_sync;
    for &slot in &flush.work.cleared {
        catalog.release(SlotId { slab: id, slot });
    }
}
