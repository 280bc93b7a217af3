//! Start-up: reading the slabs' tables, and nothing else unless two slots contradict each other.

use std::sync::Arc;

use futures::{StreamExt, stream};
use saltpan_proto::{PAGE_BYTES, PoolId};
use saltpan_runtime::{Counter, Disk, File};

use crate::catalog::Catalog;
use crate::error::{Result, StoreError};
use crate::reader::{self, Stored};
use crate::record::{self, EMPTY, Record, SLOT_BYTES};
use crate::shared::{Durability, Shared};
use crate::slab::{Slab, SlabId, SlotId, bytes_of};
use crate::table::TABLE_BYTES;
use crate::writer;

const SLABS_AT_ONCE: usize = 4;

/// What one slab's file holds.
struct Found {
    file: Arc<dyn File>,
    size: u64,
    table: Vec<u8>,
}

/// Returns the catalog, and the slots to give to [`drop_twin`].
pub async fn recover(
    disk: &dyn Disk,
    pool: PoolId,
    used_counter: Counter,
) -> Result<(Catalog, Vec<SlotId>)> {
    let (mut catalog, mut twins) = (Catalog::new(pool, used_counter), Vec::new());
    let ids: Vec<_> = disk.list().await?.iter().filter_map(|name| SlabId::parse(name)).collect();
    let mut slabs = stream::iter(ids)
        .map(|id| async move { (id, load(disk, id).await) })
        .buffered(SLABS_AT_ONCE);
    while let Some((id, found)) = slabs.next().await {
        match found {
            Ok(found) => twins.extend(adopt(&mut catalog, pool, id, found).await?),
            Err(error) => {
                tracing::warn!(slab = %id, %error, "cannot open a slab; carrying on without its shards");
                catalog.unusable.insert(id);
            }
        }
    }
    Ok((catalog, twins))
}

async fn load(disk: &dyn Disk, id: SlabId) -> Result<Found> {
    let file = disk.open(&id.to_string()).await?;
    let size = file.size().await?;
    let mut table = vec![0; TABLE_BYTES.min(size) as usize];
    if !fill(&*file, 0, &mut table).await {
        for (page, part) in (0..).zip(table.chunks_mut(PAGE_BYTES as usize)) {
            fill(&*file, page * PAGE_BYTES, part).await;
        }
    }
    Ok(Found { file, size, table })
}

/// Says whether the bytes could be read.
async fn fill(file: &dyn File, offset: u64, out: &mut [u8]) -> bool {
    let read = file.read_at(offset, out.len()).await;
    read.map(|read| out[..read.len()].copy_from_slice(&read)).is_ok()
}

async fn adopt(
    catalog: &mut Catalog,
    pool: PoolId,
    id: SlabId,
    found: Found,
) -> Result<Vec<SlotId>> {
    let (slots, _) = found.table.as_chunks::<SLOT_BYTES>();
    record::check_header(slots.first().unwrap_or(&EMPTY), pool, &id.to_string())?;
    let mut slab = Slab::new(found.file.clone(), pool);
    let mut records = Vec::new();
    for (slot, contents) in (0u16..).zip(slots).skip(1).filter(|(_, contents)| **contents != EMPTY)
    {
        match Record::decode(contents, pool) {
            Some(record) if lies_within(&record, id, found.size) => records.push((slot, record)),
            unusable => {
                slab.table.mark_dirty(slot);
                unusable.inspect(|record| catalog.report_damage(record.key));
            }
        }
    }
    for (slot, record) in remove_overlaps(&mut records, &found.file, pool).await {
        slab.table.mark_dirty(slot);
        catalog.report_damage(record.key);
    }
    note_free_pages(&mut slab, id, found.size, &records);
    records.sort_by_key(|(slot, _)| *slot);
    records.iter().for_each(|(slot, record)| slab.table.restore(*slot, record.encode(pool)));
    // What was just read may date from a failed sync, and so not be what the flash holds.
    slab.table.mark_all_dirty();
    catalog.slabs.insert(id, slab);
    let mut twins = Vec::new();
    for (slot, record) in records {
        twins.extend(list(catalog, pool, SlotId { slab: id, slot }, record).await);
    }
    Ok(twins)
}

fn lies_within(record: &Record, id: SlabId, file_size: u64) -> bool {
    let (pages, allowed) = (record.pages(), id.data_pages());
    !pages.is_empty()
        && allowed.start <= pages.start
        && pages.end <= allowed.end
        && bytes_of(&pages).end <= file_size
}

/// Sorts `records` by page, and takes out the loser wherever two claim the same one. That takes a
/// disk that lost an erasure without saying so, and only the bytes can tell which is right.
async fn remove_overlaps(
    records: &mut Vec<(u16, Record)>,
    file: &Arc<dyn File>,
    pool: PoolId,
) -> Vec<(u16, Record)> {
    records.sort_by_key(|(_, record)| record.first_page);
    let mut losers = Vec::new();
    for (slot, record) in std::mem::take(records) {
        let overlaps = records.last().is_some_and(|(_, last)| last.pages().end > record.first_page);
        if overlaps && !is_whole(file, pool, record).await {
            losers.push((slot, record));
            continue;
        }
        losers.extend(records.pop_if(|_| overlaps));
        records.push((slot, record));
    }
    losers
}

/// `records` are sorted by page.
fn note_free_pages(slab: &mut Slab, id: SlabId, file_size: u64, records: &[(u16, Record)]) {
    let pages = id.data_pages();
    let mut next = pages.start;
    for (_, record) in records {
        slab.inherited.give(next..record.first_page);
        next = record.pages().end;
    }
    let file_end = file_size.div_ceil(PAGE_BYTES).clamp(next.into(), pages.end.into()) as u32;
    slab.inherited.give(next..file_end);
    slab.cold.give(file_end..pages.end);
}

/// A crash while a key was being put again leaves two copies, of which either may be bad. This
/// lists a whole one if there is one, and returns the other.
async fn list(catalog: &mut Catalog, pool: PoolId, id: SlotId, record: Record) -> Option<SlotId> {
    catalog.charge(record.pages().len() as u32);
    let file = catalog.slab(id.slab).file.clone();
    if catalog.find(record.key).is_some() && !is_whole(&file, pool, record).await {
        return Some(id);
    }
    catalog.list(record.key, id)
}

/// Erases a second copy, but only after putting the shard anew: the listed copy may be the one
/// whose sync failed, which reads well until the power goes.
pub async fn drop_twin(shared: &Arc<Shared>, twin: SlotId) -> Result<()> {
    let Record { key, len, .. } = shared.catalog.lock().record(twin);
    match reader::read(shared, key.name, 0..len.into()).await {
        Ok(shard) => writer::put(shared, key, shard, Durability::Synced).await?,
        Err(StoreError::Absent | StoreError::Damaged) => {}
        Err(error) => return Err(error),
    }
    shared.catalog.lock().retire_shard(twin);
    Ok(())
}

async fn is_whole(file: &Arc<dyn File>, pool: PoolId, record: Record) -> bool {
    Stored { file: file.clone(), record, pool, sums: None }.verify().await.is_ok()
}
