//! The commit watermark: every node's record on flash of the newest commit that it knows. After a power cut it says where the voters are,
//! and shows up voters whose disks have gone back in time.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use saltpan_proto::{PoolId, codec};
use saltpan_runtime::{Disk, File};
use tokio::time::{sleep, timeout};

use crate::Position;
use crate::pool_view::PoolView;
use crate::shared::Shared;
use crate::store::frame::{Kind, LogRecord};
use crate::store::{StoreError, read_if_present};
use crate::wire::Reply;

/// Written in turn, so that a torn write leaves the record before it.
const FILES: [&str; 2] = ["directory-witness-0", "directory-witness-1"];
/// A sync for each commit on every node would cost more than the commits do.
const SAVE_COMMITS_EVERY: Duration = Duration::from_millis(500);
/// Enough for a thousand members.
const RESERVED_BYTES: u64 = 128 << 10;
const MIN_PAUSE: Duration = Duration::from_millis(20);
/// How long the leader waits for a non-voter to save a commit, before it asks again.
pub(crate) const LONGEST_WAIT: Duration = Duration::from_secs(1);

/// The newest intact record and its number; nothing and 0 if there is none.
pub(crate) async fn load(disk: &dyn Disk, pool: PoolId) -> Result<(PoolView, u64), StoreError> {
    let mut newest = (PoolView::default(), 0);
    for name in FILES {
        // The record is only ever a reason to wait, so one that cannot be read stops nothing.
        let bytes = read_if_present(disk, name).await.unwrap_or_default();
        if let Some(frame) = LogRecord::parse(&bytes, 0, pool)?
            && frame.generation > newest.1
            && let Ok(view) = codec::decode(&frame.payload)
        {
            newest = (view, frame.generation);
        }
    }
    Ok(newest)
}

/// Saves what the node learns, for as long as it runs.
pub(crate) async fn keep(shared: Arc<Shared>, disk: Arc<dyn Disk>, mut generation: u64) {
    let summary =
        |known: &PoolView| (known.committed, known.voter_set.since, known.membership.changed);
    let mut saved = summary(&PoolView::default());
    // Made now, while there is room for them. Without it, saving is only less sure.
    let _ = make_files(&*disk).await;
    let mut newest_file: Option<Arc<dyn File>> = None;
    loop {
        let _ = timeout(SAVE_COMMITS_EVERY, shared.news.notified()).await;
        if let Some(file) = &newest_file
            && let Ok(Some(tampering)) = file.tampering().await
        {
            tracing::warn!("the record of the newest commit was {tampering}; writing it anew");
            (saved, newest_file) = (summary(&PoolView::default()), None);
            *shared.saved.lock() = saved.0;
            *shared.saved_membership.lock() = saved.2;
            continue;
        }
        let (latest, payload) = {
            let view = shared.view.lock();
            if summary(&view) == saved {
                continue;
            }
            (summary(&view), codec::encode(&*view))
        };
        match save(&*disk, shared.config.pool, generation + 1, payload).await {
            Ok(file) => {
                (saved, generation, newest_file) = (latest, generation + 1, Some(file));
                *shared.saved.lock() = latest.0;
                *shared.saved_membership.lock() = latest.2;
                shared.saved_changed.notify_waiters();
            }
            Err(error) => tracing::debug!(%error, "cannot save the newest commit seen"),
        }
        sleep(MIN_PAUSE).await;
    }
}

/// Has [`keep`] save at once a commit that the node knows of, and says when it is synced.
pub(crate) async fn flush(shared: &Shared, committed: Position) -> Reply {
    shared.news.notify_one();
    loop {
        let changed = shared.saved_changed.notified();
        if *shared.saved.lock() >= committed {
            return Reply::Saved { by: shared.config.node };
        }
        if timeout(LONGEST_WAIT, changed).await.is_err() {
            return Reply::Declined { maybe_logged: false };
        }
    }
}

/// Writes an encoded [`PoolView`] as the record of this number, and returns its file.
pub(crate) async fn save(
    disk: &dyn Disk,
    pool: PoolId,
    generation: u64,
    payload: Bytes,
) -> io::Result<Arc<dyn File>> {
    let file = disk.open(FILES[usize::from(generation % 2 == 1)]).await?;
    if file.size().await? == 0 {
        // It has just been made, so its name is not durable yet.
        disk.sync().await?;
    }
    let frame = LogRecord { kind: Kind::Watermark, generation, payload }.encode(0, pool);
    file.write_and_sync(vec![(0, vec![frame])]).await?;
    Ok(file)
}

async fn make_files(disk: &dyn Disk) -> io::Result<()> {
    for name in FILES {
        disk.open(name).await?.allocate(0..RESERVED_BYTES).await?;
    }
    disk.sync().await
}
