//! Background tasks that find slabs which were deleted or changed behind the store's back, try again
//! whatever could not be read, copy shards out of lost slabs, and see a drive fail or recover.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::{StreamExt, stream};
use saltpan_proto::directory::SLOW_FLASH_LATENCY;
use saltpan_runtime::{Buffer, File, Tampering};

use crate::config::Durability;
use crate::drives::{DriveId, Health, IO_ERROR_GRACE};
use crate::error::{Result, StoreError};
use crate::quarantine::{Backoff, Round};
use crate::reader::Held;
use crate::shared::{Drive, Shared};
use crate::slab::{SlabId, SlotId};
use crate::{flusher, recover, rewriter};

const TICK: Duration = Duration::from_millis(500);
const READ_EVERY_TICKS: u64 = 10;
const SLABS_AT_ONCE: usize = 4;
const SAMPLED_SHARDS: usize = 4;
/// A drive that takes this long for a probe has failed. Until then, its whole node counts as slow.
const HUNG_AFTER: Duration = Duration::from_secs(60);
const PROBE_FILE: &str = "probe";
/// Large enough to show a disk whose bandwidth is what has gone.
const PROBE_BYTES: usize = 1 << 20;

pub async fn watch_files(shared: Weak<Shared>, drive: DriveId) {
    loop {
        tokio::time::sleep(TICK).await;
        let Some(shared) = shared.upgrade() else { return };
        let files: Vec<_> = (shared.catalog.lock().slabs.iter())
            .filter(|(id, slab)| id.set.drive == drive && !slab.is_lost)
            .map(|(&id, slab)| (id, slab.file.clone()))
            .collect();
        let watch = |(id, file)| watch_file(&shared, id, file);
        stream::iter(files).for_each_concurrent(SLABS_AT_ONCE, watch).await;
    }
}

async fn watch_file(shared: &Shared, id: SlabId, file: Arc<dyn File>) {
    let tampering = match file.tampering().await {
        Ok(Some(tampering)) => tampering,
        Ok(None) => return,
        Err(error) => return shared.note_error(id.set.drive, &error.into()),
    };
    let mut catalog = shared.catalog.lock();
    // The store itself may have removed it meanwhile.
    if !catalog.slabs.get(&id).is_some_and(|slab| Arc::ptr_eq(&slab.file, &file)) {
        return;
    }
    if tampering == Tampering::Modified {
        tracing::warn!(slab = %id, "a file of shards was {tampering}; checking all of them");
        catalog.suspect_slab(id, shared.host.now());
    } else {
        tracing::error!(slab = %id, "a file of shards was {tampering}; they will be replaced");
        shared.host.metrics().counter("flash_files_lost").add(1);
        catalog.lose_slab(id, shared.host.now());
        catalog.drives.handle_error(id.set.drive, shared.host.now());
    }
}

pub async fn retry_failures(shared: Weak<Shared>, drive: DriveId) {
    let mut tries_all = false;
    for number in 0.. {
        if !tries_all {
            tokio::time::sleep(TICK).await;
        }
        let Some(shared) = shared.upgrade() else { return };
        let round = Round { now: shared.host.now(), drive, number, tries_all };
        tries_all = take_slabs_back(&shared, drive).await
            | recover::retry(&shared, round).await
            | recheck_suspects(&shared, round).await;
        close_lost_slabs(&shared, drive).await;
    }
}

/// Uses the slabs of a drive that works again as before, so that their shards count once they have been read
/// whole. To copy them would need as much flash again. Returns whether any has been taken back.
async fn take_slabs_back(shared: &Arc<Shared>, drive: DriveId) -> bool {
    let returning = {
        let catalog = shared.catalog.lock();
        let slabs = catalog.slabs.iter().filter(|(id, _)| id.set.drive == drive);
        Vec::from_iter(
            slabs.filter(|it| catalog.is_returning(*it.0)).map(|(&id, it)| (id, it.file.clone())),
        )
    };
    let mut has_any = false;
    // Only this task closes lost slabs, so each is still there.
    for (id, file) in returning {
        let is_same_file =
            file.tampering().await.is_ok_and(|it| !it.is_some_and(Tampering::is_loss));
        if !is_same_file {
            shared.catalog.lock().slab(id).may_return = false;
            continue;
        }
        // Slots have been freed with no flush, and their pages must not be used while flash lists them.
        let flush = {
            let mut catalog = shared.catalog.lock();
            let slab = catalog.slab(id);
            (slab.is_linked, slab.failed_flushes) = (false, slab.failed_flushes + 1);
            slab.table.mark_all_dirty();
            flusher::request(shared, id, slab, Durability::Synced)
        };
        let is_flushed = flush.await.is_ok();
        let mut catalog = shared.catalog.lock();
        if !is_flushed {
            catalog.slab(id).may_return = false;
        } else if catalog.is_returning(id) && !catalog.slab(id).table.is_dirty() {
            let slab = catalog.slab(id);
            (slab.is_lost, slab.may_return, has_any) = (false, false, true);
        }
    }
    has_any
}

/// Returns whether any of them has been cleared.
async fn recheck_suspects(shared: &Arc<Shared>, round: Round) -> bool {
    let (suspects, mut has_cleared) = (shared.catalog.lock().quarantine.take_due(round), false);
    for of_one_slab in suspects.chunk_by(|a, b| a.slab == b.slab) {
        for &id in of_one_slab {
            match recheck(shared, id).await {
                Ok(()) => has_cleared |= !shared.catalog.lock().quarantine.is_suspect(id),
                Err(error) => tracing::debug!(slab = %id.slab, %error, "a shard still fails"),
            }
        }
        // A deleted file takes up flash for as long as it is open.
        close_lost_slabs(shared, round.drive).await;
    }
    has_cleared
}

async fn recheck(shared: &Arc<Shared>, id: SlotId) -> Result<()> {
    let Some(held) = Held::find(shared, |it| it.quarantine.is_suspect(id).then_some(id)) else {
        return Ok(());
    };
    let must_move = {
        let mut catalog = shared.catalog.lock();
        catalog.slab(id.slab).is_lost && !catalog.is_returning(id.slab)
    };
    if must_move { rewriter::rewrite(shared, &held).await } else { held.verify().await }
}

async fn close_lost_slabs(shared: &Shared, drive: DriveId) {
    let emptied: Vec<_> = (shared.catalog.lock().slabs.iter())
        .filter(|(id, _)| id.set.drive == drive)
        .filter(|(_, slab)| slab.is_lost && slab.table.is_unused() && !slab.is_flushing)
        .map(|(&id, _)| id)
        .collect();
    for id in emptied {
        let _resizing = shared.set(id.set).resizing.lock().await;
        // Whatever has that name now is read as at start-up, so that its flash is not leaked.
        shared.catalog.lock().unread.insert(id, Backoff::new(shared.host.now()));
        let slab = shared.catalog.lock().slabs.remove(&id);
        // Closing a deleted file frees its blocks, which can take long.
        shared.host.compute(move || drop(slab)).await;
    }
}

/// A drive that is slow or failing is sent no work, so the store must give it some to see it recover.
/// Nor is one in an idle pool, so it is read now and then to see it die.
pub async fn watch_drive(shared: Weak<Shared>, id: DriveId) {
    for tick in 1u64.. {
        tokio::time::sleep(TICK).await;
        let Some(shared) = shared.upgrade() else { return };
        let drive = shared.drive(id);
        let is_working = shared.catalog.lock().drives.health(id) == Health::Working;
        let is_avoided = shared.is_avoided.load(Ordering::Relaxed);
        let seems_sound = is_working && !is_avoided && drive.queue.latency() < SLOW_FLASH_LATENCY;
        if seems_sound
            && (!tick.is_multiple_of(READ_EVERY_TICKS) || gives_a_page(&shared, id).await)
        {
            continue;
        }
        let started = shared.host.now();
        let probed = tokio::time::timeout(HUNG_AFTER, probe(drive)).await;
        let passed = matches!(probed, Ok(Ok(()) | Err(StoreError::Full)));
        let (mut catalog, now) = (shared.catalog.lock(), shared.host.now());
        if !passed {
            catalog.drives.handle_error(id, started);
        }
        match catalog.drives.handle_probe(id, passed, now) {
            Some(Health::Failed) => tracing::error!(drive.name, "a drive has failed; replace it"),
            Some(_) => tracing::warn!(drive.name, "a drive that had failed works again"),
            None => {}
        }
        if catalog.drives.is_abandoned(id) {
            catalog.lose_drive(id, now);
        } else if probed.is_err() {
            catalog.quarantine_drive(id, now);
        }
    }
}

/// Whether the first page of one of a drive's slabs can be read, if it has any. Unlike a probe, this causes no wear.
async fn gives_a_page(shared: &Shared, drive: DriveId) -> bool {
    let file = (shared.catalog.lock().slabs.iter())
        .find(|(id, slab)| id.set.drive == drive && !slab.is_lost && !slab.table.is_unused())
        .map(|(_, slab)| slab.file.clone());
    let Some(file) = file else { return true };
    matches!(tokio::time::timeout(IO_ERROR_GRACE, file.ping()).await, Ok(Ok(())))
}

/// The shards of a failed drive stay on it if the store has no other. They count as copies for as long
/// as it gives them back, as one that has become read-only does.
pub async fn watch_stranded_shards(shared: Weak<Shared>, drive: DriveId) {
    let mut unreadable_since = None;
    loop {
        tokio::time::sleep(TICK).await;
        let Some(shared) = shared.upgrade() else { return };
        let (health, started) = (shared.catalog.lock().drives.health(drive), shared.host.now());
        if health != Health::Failed || gives_shards_back(&shared, drive).await {
            unreadable_since = None;
        } else if shared.host.now() >= *unreadable_since.get_or_insert(started) + IO_ERROR_GRACE {
            shared.catalog.lock().quarantine_drive(drive, shared.host.now());
            unreadable_since = None;
        }
    }
}

/// Whether any of a sample can be read. One that cannot becomes a suspect, and is judged by itself.
async fn gives_shards_back(shared: &Shared, drive: DriveId) -> bool {
    let sample =
        (0..SAMPLED_SHARDS).map(|nth| Held::find(shared, |it| it.counted_on(drive).nth(nth)));
    let sample = Vec::from_iter(sample.flatten());
    let read_any = async {
        for held in &sample {
            if held.read(0..1).await.is_ok() {
                return true;
            }
        }
        sample.is_empty()
    };
    tokio::time::timeout(HUNG_AFTER, read_any).await.unwrap_or(false)
}

/// Makes every call even after one has failed, since each is timed.
async fn probe(drive: &Drive) -> Result<()> {
    let file = drive.open(PROBE_FILE).await?;
    let mut zeros = Buffer::new(PROBE_BYTES);
    zeros.fill(0);
    let results = [
        file.write_at(0, vec![zeros.freeze()]).await,
        file.sync().await,
        file.read_at(0, PROBE_BYTES).await.map(drop),
        drive.disk.remove(PROBE_FILE).await,
    ];
    Ok(results.into_iter().collect::<std::io::Result<()>>()?)
}
