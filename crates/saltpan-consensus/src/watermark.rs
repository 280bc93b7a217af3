//! The commit watermark: every node's record on flash of the newest commit that it knows. After a power cut it says where the voters are,
//! and shows up voters whose disks have gone back in time.
//!
//! A file has a whole [`PoolView`], which grows with the pool, and then one page for a [`LaterCommit`].
//! While only the commit changes, only that page is written.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use saltpan_proto::{NodeId, PoolId, Version, schema};
use saltpan_runtime::{Disk, File};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use xxhash_rust::xxh3::xxh3_64;

use crate::Position;
use crate::calls::POLL_TIMEOUT;
use crate::fence::{Fence, Fences};
use crate::pool_view::PoolView;
use crate::shared::Shared;
use crate::store::frame::{Kind, LogRecord};
use crate::store::{StoreError, read_if_present};
use crate::voter_set::VoterSet;
use crate::wire::Reply;

/// Written in turn, so that a torn write leaves the record before it.
const FILES: [&str; 2] = ["directory-witness-0", "directory-witness-1"];
/// A sync for each commit on every node would cost more than the commits do.
const SAVE_COMMITS_EVERY: Duration = Duration::from_millis(500);
/// A view is written anew after this many later commits, in case its flash has decayed.
const COMMITS_PER_VIEW: u32 = 256;
/// Enough for four thousand members.
const RESERVED_BYTES: u64 = 512 << 10;
const MIN_PAUSE: Duration = Duration::from_millis(20);
/// How long the leader waits for a non-voter to save a commit, before it asks again.
pub(crate) const LONGEST_WAIT: Duration = Duration::from_secs(1);

/// Takes the place of the commit in the view that it follows.
#[derive(Serialize, Deserialize)]
struct LaterCommit {
    /// Of that view's encoding. The page may be left from another view, of another history.
    view_digest: u64,
    committed: Position,
}

/// What tells whether a view has changed in more than its commit.
#[derive(Clone, Default, PartialEq, Eq)]
struct Outline {
    voter_set: VoterSet,
    membership: Version,
    voter_addresses: BTreeSet<String>,
    known_addresses: usize,
    is_blank: bool,
    fences: Fences,
}

impl Outline {
    fn of(view: &PoolView) -> Self {
        Self {
            voter_set: view.voter_set.clone(),
            membership: view.membership.changed,
            voter_addresses: view.voter_addresses(),
            known_addresses: view.addresses.len(),
            is_blank: view.is_blank,
            fences: view.fences.clone(),
        }
    }
}

/// A view that this process has synced.
pub(crate) struct SavedView {
    file: Arc<dyn File>,
    outline: Outline,
    digest: u64,
    end_offset: u64,
    later_commits: u32,
}

/// A view that is ready to be written.
pub(crate) struct EncodedView(Outline, Bytes);

impl EncodedView {
    pub fn of(view: &PoolView) -> Self {
        Self(Outline::of(view), schema::encode(view))
    }

    /// Writes it as the record of this number.
    pub async fn save(
        self,
        disk: &dyn Disk,
        pool: PoolId,
        generation: u64,
    ) -> io::Result<SavedView> {
        let file = disk.open(FILES[file_of(generation)]).await?;
        if file.size().await? == 0 {
            // It has just been made, so its name is not durable yet.
            disk.sync().await?;
        }
        let Self(outline, payload) = self;
        let frame = LogRecord { kind: Kind::Watermark, generation, payload };
        file.write_and_sync(vec![(0, vec![frame.encode(0, pool)])]).await?;
        let (digest, end_offset) = (xxh3_64(&frame.payload), frame.size_bytes() as u64);
        Ok(SavedView { file, outline, digest, end_offset, later_commits: 0 })
    }
}

impl SavedView {
    /// Makes its file the record of this number, with a later commit.
    async fn amend(self, committed: Position, pool: PoolId, generation: u64) -> io::Result<Self> {
        let payload = schema::encode(&LaterCommit { view_digest: self.digest, committed });
        let page = LogRecord { kind: Kind::LaterCommit, generation, payload };
        let offset = self.end_offset;
        self.file.write_and_sync(vec![(offset, vec![page.encode(offset, pool)])]).await?;
        Ok(Self { later_commits: self.later_commits + 1, ..self })
    }
}

fn file_of(generation: u64) -> usize {
    usize::from(generation % 2 == 1)
}

/// The newest intact record and its number; nothing and 0 if there is none.
pub(crate) async fn load(disk: &dyn Disk, pool: PoolId) -> Result<(PoolView, u64), StoreError> {
    let mut newest = (PoolView { is_blank: true, ..PoolView::default() }, 0);
    for name in FILES {
        // The record is only ever a reason to wait, so one that cannot be read stops nothing.
        let bytes = read_if_present(disk, name).await.unwrap_or_default();
        newest = parse(&bytes, pool)?.filter(|record| record.1 > newest.1).unwrap_or(newest);
    }
    Ok(newest)
}

fn parse(file: &Bytes, pool: PoolId) -> Result<Option<(PoolView, u64)>, StoreError> {
    let Some(frame) = LogRecord::parse(file, 0, pool)? else { return Ok(None) };
    let Ok(view) = schema::decode::<PoolView>(&frame.payload) else { return Ok(None) };
    if let Some(page) = LogRecord::parse(file, frame.size_bytes(), pool)?
        && page.kind == Kind::LaterCommit
        && page.generation > frame.generation
        && let Ok(LaterCommit { view_digest, committed }) = schema::decode(&page.payload)
        && view_digest == xxh3_64(&frame.payload)
    {
        return Ok(Some((PoolView { committed, ..view }, page.generation)));
    }
    Ok(Some((view, frame.generation)))
}

/// Saves what the node learns, for as long as it runs.
pub(crate) async fn keep(shared: Arc<Shared>, disk: Arc<dyn Disk>, mut generation: u64) {
    let summary = |known: &PoolView| {
        let PoolView { committed, voter_set, membership, is_blank, fences, .. } = known;
        (*committed, voter_set.since, membership.changed, *is_blank, fences.clone())
    };
    let nothing =
        summary(&PoolView { is_blank: shared.view.lock().is_blank, ..PoolView::default() });
    let (pool, mut saved) = (shared.config.pool, nothing.clone());
    // Made now, while there is room for them. Without it, saving is only less sure.
    let _ = make_files(&*disk).await;
    let mut files: [Option<SavedView>; 2] = [None, None];
    loop {
        let _ = timeout(SAVE_COMMITS_EVERY, shared.news.notified()).await;
        for file in &mut files {
            if let Some(view) = file
                && let Ok(Some(tampering)) = view.file.tampering().await
            {
                tracing::warn!("the record of the newest commit was {tampering}; writing it anew");
                (saved, *file) = (nothing.clone(), None);
                *shared.saved.lock() = saved.0;
                *shared.saved_membership.lock() = saved.2;
            }
        }
        let next = generation + 1;
        let has_joined = shared.with_claim(|claim| claim.has_joined());
        let (latest, write) = {
            let mut view = shared.view.lock();
            view.is_blank &= !has_joined;
            if summary(&view) == saved {
                continue;
            }
            let is_current = |it: &SavedView| {
                it.later_commits < COMMITS_PER_VIEW && it.outline == Outline::of(&view)
            };
            let write = match files[file_of(next)].take().filter(is_current) {
                Some(file) => file.amend(view.committed, pool, next).left_future(),
                None => EncodedView::of(&view).save(&*disk, pool, next).right_future(),
            };
            (summary(&view), write)
        };
        match write.await {
            Ok(file) => {
                (saved, generation, files[file_of(next)]) = (latest, next, Some(file));
                *shared.saved.lock() = saved.0;
                *shared.saved_membership.lock() = saved.2;
                shared.saved_fences.lock().clone_from(&saved.4);
                shared.saved_changed.notify_waiters();
            }
            Err(error) => tracing::debug!(%error, "cannot save the newest commit seen"),
        }
        sleep(MIN_PAUSE).await;
    }
}

/// Has [`keep`] save at once a commit that the node knows of, and says when it is synced.
pub(crate) async fn flush(shared: &Shared, committed: Position) -> Reply {
    flush_until(shared, || *shared.saved.lock() >= committed).await
}

/// Likewise for a membership, which the node may have yet to learn.
pub(crate) async fn flush_membership(shared: &Shared, changed: Version) -> Reply {
    flush_until(shared, || *shared.saved_membership.lock() >= changed).await
}

/// Likewise for a fence. A node whose flash has failed must still answer polls, so this gives up in time for that.
pub(crate) async fn flush_fence(shared: &Shared, node: NodeId, fence: Fence) {
    let is_saved = || shared.saved_fences.lock().get(&node) == Some(&fence);
    let _ = timeout(POLL_TIMEOUT * 3 / 4, flush_until(shared, is_saved)).await;
}

async fn flush_until(shared: &Shared, is_saved: impl Fn() -> bool) -> Reply {
    shared.news.notify_one();
    loop {
        let changed = shared.saved_changed.notified();
        if is_saved() {
            return Reply::Saved { by: shared.config.node };
        }
        if timeout(LONGEST_WAIT, changed).await.is_err() {
            return Reply::Declined { maybe_logged: false };
        }
    }
}

async fn make_files(disk: &dyn Disk) -> io::Result<()> {
    for name in FILES {
        disk.open(name).await?.allocate(0..RESERVED_BYTES).await?;
    }
    disk.sync().await
}

#[cfg(test)]
mod tests {
    use saltpan_proto::NodeId;
    use saltpan_runtime::fake::{FakeDisk, World};

    use super::*;

    const POOL: PoolId = PoolId(1);

    fn view_at(index: u64, host: &str) -> PoolView {
        let addresses = (0..2500).map(|id| (NodeId(id), format!("{host}-{id}:1"))).collect();
        PoolView { committed: Position { term: 1, index }, addresses, ..PoolView::default() }
    }

    #[test]
    fn a_later_commit_counts_only_with_the_view_that_it_was_saved_for() {
        World::run(0, async |world| {
            let disk = &*FakeDisk::new(&world).mount(&world.boot());
            let saved = EncodedView::of(&view_at(5, "a")).save(disk, POOL, 1).await.unwrap();
            saved.amend(Position { term: 1, index: 9 }, POOL, 5).await.unwrap();
            assert!(load(disk, POOL).await.unwrap() == (view_at(9, "a"), 5));

            EncodedView::of(&view_at(6, "b")).save(disk, POOL, 3).await.unwrap();
            assert!(load(disk, POOL).await.unwrap() == (view_at(6, "b"), 3));
        });
    }
}
