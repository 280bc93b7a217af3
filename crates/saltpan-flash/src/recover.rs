//! Start-up: reading the slabs' tables, and nothing else unless two slots contradict each other.
//!
//! A slot that is not read leaves its pages looking free, and they would be overwritten. So a slab
//! whose table cannot be read is left alone, and tried again while the store runs.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use saltpan_proto::{PAGE_BYTES, PoolId};
use saltpan_runtime::File;

use crate::catalog::Catalog;
use crate::drives::Health;
use crate::error::{Result, StoreError};
use crate::quarantine::{Backoff, Round};
use crate::reader::{Held, RETRY_PAUSES, Stored};
use crate::record::{self, EMPTY, Record, SLOT_BYTES, Slot};
use crate::rewriter;
use crate::shared::Shared;
use crate::slab::{Slab, SlabId, SlotId, bytes_of};
use crate::table::TABLE_BYTES;

const SLABS_AT_ONCE: usize = 4;
/// After this long, a few bad pages of a table count as lost, so that the others' shards return.
const BAD_PAGES_LOST_AFTER: Duration = Duration::from_secs(600);
const MAX_LOST_PAGES: usize = 8;
/// If a table cannot be read at once, this many pages are read singly before the rest is tried again.
const PAGES_READ_SINGLY: usize = 8;
const UNREADABLE_FILES: &str = "flash_files_unreadable";

/// What one slab's file holds.
struct Found {
    header: Slot,
    slab: Slab,
    records: Vec<(u16, Record)>,
    damaged: Vec<Record>,
}

/// Fills the catalog. Another pool's files, or a newer format's, are an error.
pub async fn recover(shared: &Arc<Shared>) -> Result<()> {
    let mut ids = Vec::new();
    for drive in shared.drive_ids() {
        let names = shared.drive(drive).disk.list().await?;
        ids.extend(names.iter().filter_map(|name| SlabId::parse(drive, name)));
    }
    let mut slabs = stream::iter(ids)
        .map(|id| async move { (id, load(shared, id, 0).await) })
        .buffered(SLABS_AT_ONCE);
    while let Some((id, found)) = slabs.next().await {
        let (mut catalog, now) = (shared.catalog.lock(), shared.host.now());
        match found {
            Ok(found) => adopt(&mut catalog, shared.config.pool, id, found, now)?,
            Err(error) => {
                tracing::warn!(slab = %id, %error, "cannot read a file of shards; will keep trying");
                catalog.unread.insert(id, Backoff::new(now));
            }
        }
    }
    let twins = shared.catalog.lock().twins.keys().copied().collect();
    drop_twins(shared, twins).await;
    let unread = shared.catalog.lock().unread.len();
    shared.host.metrics().counter(UNREADABLE_FILES).set(unread as u64);
    Ok(())
}

/// Tries again what start-up, or an earlier call, had to leave. Returns whether a slab could be read.
pub async fn retry(shared: &Arc<Shared>, round: Round) -> bool {
    let (due, mut has_read) = (round.choose(&mut shared.catalog.lock().unread, |id| id), false);
    for id in due {
        // It may be readable, but its shards must not count before the drive has passed a probe.
        if shared.catalog.lock().drives.health(id.set.drive) == Health::Failed {
            continue;
        }
        let age = round.now.saturating_sub(shared.catalog.lock().unread[&id].since);
        let lost_pages = if age >= BAD_PAGES_LOST_AFTER { MAX_LOST_PAGES } else { 0 };
        match recover_late(shared, id, lost_pages).await {
            Ok(()) => has_read = true,
            Err(error) => tracing::debug!(slab = %id, %error, "still cannot read a file of shards"),
        }
    }
    let unread = shared.catalog.lock().unread.len();
    shared.host.metrics().counter(UNREADABLE_FILES).set(unread as u64);
    let twins = round.choose(&mut shared.catalog.lock().twins, |id| id.slab);
    drop_twins(shared, twins).await;
    has_read
}

async fn recover_late(shared: &Shared, id: SlabId, max_lost_pages: usize) -> Result<()> {
    if shared.drive(id.set.drive).disk.list().await?.contains(&id.to_string()) {
        let found = load(shared, id, max_lost_pages).await?;
        let keys: Vec<_> = found.records.iter().map(|(_, record)| record.key).collect();
        let mut catalog = shared.catalog.lock();
        adopt(&mut catalog, shared.config.pool, id, found, shared.host.now())?;
        keys.into_iter().for_each(|key| catalog.report_recovery(key));
    }
    shared.catalog.lock().unread.remove(&id);
    Ok(())
}

async fn load(shared: &Shared, id: SlabId, max_lost_pages: usize) -> Result<Found> {
    let file = shared.drive(id.set.drive).open(&id.to_string()).await?;
    let (size, pool) = (file.size().await?, shared.config.pool);
    let table = read_table(&*file, size, pool, max_lost_pages).await?;
    let (slots, _) = table.as_chunks::<SLOT_BYTES>();
    let mut slab = Slab::new(file.clone(), pool);
    let (mut records, mut damaged) = (Vec::new(), Vec::new());
    for (slot, contents) in (0u16..).zip(slots).skip(1).filter(|(_, contents)| **contents != EMPTY)
    {
        match Record::decode(contents, pool) {
            Some(record) if lies_within(&record, id, size) => records.push((slot, record)),
            unusable => {
                slab.table.mark_dirty(slot);
                damaged.extend(unusable);
            }
        }
    }
    for (slot, record) in remove_overlaps(&mut records, &file, pool).await? {
        slab.table.mark_dirty(slot);
        damaged.push(record);
    }
    note_free_pages(&mut slab, id, size, &records);
    records.sort_by_key(|(slot, _)| *slot);
    records.iter().for_each(|(slot, record)| slab.table.restore(*slot, record.encode(pool)));
    // What was just read may date from a failed sync, and so not be what the flash holds.
    slab.table.mark_all_dirty();
    Ok(Found { header: *slots.first().unwrap_or(&EMPTY), slab, records, damaged })
}

/// Reads the table at once, and then each page in doubt by itself.
async fn read_table(
    file: &dyn File,
    size: u64,
    pool: PoolId,
    mut max_lost_pages: usize,
) -> Result<Vec<u8>> {
    let table_bytes = TABLE_BYTES.min(size) as usize;
    let mut table = vec![0; table_bytes];
    let mut rest = Bytes::new();
    for (number, page) in table.chunks_mut(PAGE_BYTES as usize).enumerate() {
        let offset = number * PAGE_BYTES as usize;
        if rest.is_empty() && number.is_multiple_of(PAGES_READ_SINGLY) {
            rest = file.read_at(offset as u64, table_bytes - offset).await.unwrap_or_default();
        }
        let first = (!rest.is_empty()).then(|| rest.split_to(page.len().min(rest.len())));
        match read_page(file, offset as u64, page.len(), pool, first).await {
            Ok(read) => page[..read.len()].copy_from_slice(&read),
            Err(error) => max_lost_pages = max_lost_pages.checked_sub(1).ok_or(error)?,
        }
    }
    Ok(table)
}

/// A page with a bad slot is believed only once it has read the same several times in a row.
async fn read_page(
    file: &dyn File,
    offset: u64,
    len: usize,
    pool: PoolId,
    first: Option<Bytes>,
) -> Result<Bytes> {
    let is_sound = |page: &Bytes| {
        let mut slots = page.as_chunks::<SLOT_BYTES>().0.iter().skip(usize::from(offset == 0));
        slots.all(|slot| *slot == EMPTY || Record::decode(slot, pool).is_some())
    };
    let mut reads = Vec::from_iter(first);
    for pause in RETRY_PAUSES.into_iter().chain(RETRY_PAUSES) {
        if let Some(page) = reads.pop_if(|page| is_sound(page)) {
            return Ok(page);
        }
        match file.read_at(offset, len).await {
            Ok(page) => reads.push(page),
            Err(_) => tokio::time::sleep(pause).await,
        }
    }
    match &reads[..] {
        [.., page] if is_sound(page) => Ok(page.clone()),
        [.., a, b, page] if a == page && b == page => Ok(page.clone()),
        _ => Err(StoreError::Io(format!("the page at {offset} cannot be read"))),
    }
}

fn adopt(
    catalog: &mut Catalog,
    pool: PoolId,
    id: SlabId,
    found: Found,
    now: Duration,
) -> Result<()> {
    record::check_header(&found.header, pool, &id.to_string())?;
    catalog.slabs.insert(id, found.slab);
    found.damaged.iter().for_each(|record| catalog.report_damage(record.key));
    for (slot, record) in found.records {
        let id = SlotId { slab: id, slot };
        catalog.inherited.insert(record.key.name.extent.series());
        catalog.charge(record.pages().len() as u32);
        catalog.place(id.slab.set.drive, record.pages().len() as u32);
        if catalog.find(record.key).is_some() {
            catalog.twins.insert(id, Backoff::new(now));
        } else {
            let _none = catalog.list(record.key, id);
        }
    }
    Ok(())
}

fn lies_within(record: &Record, id: SlabId, file_size: u64) -> bool {
    let (pages, allowed) = (record.pages(), id.data_pages());
    !pages.is_empty()
        && allowed.start <= pages.start
        && pages.end <= allowed.end
        && bytes_of(&pages).end <= file_size
}

/// Sorts `records` by page, and takes out the loser wherever two claim the same one. That takes a
/// disk that lost a deletion without saying so, and only the bytes can tell which is right.
async fn remove_overlaps(
    records: &mut Vec<(u16, Record)>,
    file: &Arc<dyn File>,
    pool: PoolId,
) -> Result<Vec<(u16, Record)>> {
    records.sort_by_key(|(_, record)| record.first_page);
    let mut losers = Vec::new();
    for (slot, record) in std::mem::take(records) {
        let overlaps = records.last().is_some_and(|(_, last)| last.pages().end > record.first_page);
        if overlaps && !is_whole(file, pool, record).await? {
            losers.push((slot, record));
            continue;
        }
        losers.extend(records.pop_if(|_| overlaps));
        records.push((slot, record));
    }
    Ok(losers)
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

async fn drop_twins(shared: &Arc<Shared>, twins: Vec<SlotId>) {
    for mut twin in twins {
        let Some(backoff) = shared.catalog.lock().twins.remove(&twin) else { continue };
        let result = supersede(shared, &mut twin).await;
        let mut catalog = shared.catalog.lock();
        match result {
            Ok(()) => catalog.retire_shard(twin),
            Err(error) => {
                tracing::debug!(%error, "keeping two copies of a shard for now");
                catalog.twins.insert(twin, backoff);
            }
        }
    }
}

/// A crash while a key was being put again leaves two copies, of which either may be bad. This lists
/// a whole one if there is one, and leaves the other in `twin`. It then puts the shard anew: the
/// listed copy may be the one whose sync failed, which reads well until the power goes.
async fn supersede(shared: &Arc<Shared>, twin: &mut SlotId) -> Result<()> {
    let second = Held::find(shared, |_| Some(*twin)).expect("the slot is given");
    let key = second.key();
    let Some(first) = Held::find(shared, |catalog| catalog.find(key)) else { return Ok(()) };
    let whole = match first.check().await {
        Ok(()) => &first,
        Err(error) => match (error, second.check().await) {
            (_, Ok(())) => {
                let mut catalog = shared.catalog.lock();
                if catalog.find(key) == Some(first.id) && !catalog.slab(twin.slab).is_lost {
                    *twin = catalog.list(key, *twin).unwrap_or(*twin);
                }
                &second
            }
            (StoreError::Damaged, Err(StoreError::Damaged)) => return Ok(()),
            (_, Err(error)) => return Err(error),
        },
    };
    rewriter::rewrite(shared, whole).await
}

async fn is_whole(file: &Arc<dyn File>, pool: PoolId, record: Record) -> Result<bool> {
    match (Stored { file: file.clone(), record, pool }).verify().await {
        Err(StoreError::Damaged) => Ok(false),
        result => result.map(|()| true),
    }
}
