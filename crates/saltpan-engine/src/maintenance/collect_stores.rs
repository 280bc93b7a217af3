//! Deleting the stores in an archive that the directory has released. One that nothing maps, but that it has
//! not released, may be the only copy: it stays, and the operator is told. While the pool has lost bytes, the
//! same round heals the tables of the stores that are needed.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use saltpan_proto::Result;
use saltpan_proto::directory::{Answer, Command, Query, StoreVerdict};
use saltpan_proto::external::private_folder;
use tokio::time::sleep;
use tracing::{info, warn};

use super::collect::recent_rebuild;
use crate::calls::unpack;
use crate::external::is_home;
use crate::external::store::{RECORDED, SHARED, StoreName};
use crate::node::Node;
use crate::transaction::heal_store;

const LEAST_INTERVAL: Duration = Duration::from_secs(5);
/// Each store costs the directory a question, so rounds are as rare as stores are many.
const INTERVAL_PER_STORE: Duration = Duration::from_millis(100);
const INTERVAL_AFTER_FAILURE: Duration = Duration::from_secs(30);
const BATCH: u32 = 4096;

/// One node at a time looks after an archive. If two do, they come to the same verdicts.
pub(crate) async fn collect_for_ever(node: Arc<Node>, archive: String) {
    let mut interval = LEAST_INTERVAL;
    loop {
        sleep(interval).await;
        if node.lease.incarnation().is_some() && is_home(&node, 0) {
            interval = match collect(&node, &archive).await {
                Ok(kept) => LEAST_INTERVAL + INTERVAL_PER_STORE * kept,
                Err(error) => {
                    warn!(%error, archive, "stores that nothing maps are not being deleted");
                    INTERVAL_AFTER_FAILURE
                }
            };
        } else {
            report_unmapped(&node, &archive, BTreeSet::new());
        }
    }
}

/// Says how many stores are left. One that cannot be deleted does not hold up the others.
async fn collect(node: &Arc<Node>, archive: &str) -> Result<u32> {
    let (archives, top) = (node.external.archives()?, private_folder(node.control.pool()));
    let (mut needed, mut unmapped, mut failure) = (Vec::new(), BTreeSet::new(), None);
    for name in archives.list(archive, &top).await?.iter().filter_map(|it| StoreName::parse(it)) {
        let (verdict, store) = (verdict_on(node, name).await?, format!("{top}/{name}"));
        if verdict == StoreVerdict::Needed {
            needed.push(name);
            failure = mark_if_inherited(node, archive, (name, &store)).await.err().or(failure);
            continue;
        } else if may_lack_commits(node, name).await? {
            // Nothing is deleted yet, but the operator needs to hear of an only copy now.
            if verdict != StoreVerdict::Released
                && has_mark(node, archive, &store, RECORDED).await?
            {
                unmapped.insert(store);
            } else {
                needed.push(name);
            }
            continue;
        }
        match delete_unless_last_copy(node, archive, (name, &store), verdict).await {
            Ok(true) => {
                info!(archive, store, "deleted a store that nothing maps");
                node.count("stores_deleted", 1);
            }
            Ok(false) => drop(unmapped.insert(store)),
            Err(error) => failure = Some(error),
        }
    }
    let left = needed.len() + unmapped.len();
    report_unmapped(node, archive, unmapped);
    if !needed.is_empty() && has_lost_bytes(node).await? {
        for &name in &needed {
            heal_store(node, archive, name).await?;
        }
    }
    failure.map_or(Ok(left as u32), Err)
}

/// Says whether it has deleted the store. If it stops after any step, the next round does the rest.
async fn delete_unless_last_copy(
    node: &Node,
    archive: &str,
    (name, store): (StoreName, &str),
    verdict: StoreVerdict,
) -> Result<bool> {
    let archives = node.external.archives()?;
    match verdict {
        _ if has_mark(node, archive, store, SHARED).await? => return Ok(false),
        StoreVerdict::Released => {
            archives.delete(archive, &format!("{store}/{RECORDED}")).await?;
            node.submit(Command::ForgetStore { writer: name.writer, seed: name.seed }).await?;
        }
        StoreVerdict::Unrecorded if !has_mark(node, archive, store, RECORDED).await? => {}
        _ => return Ok(false),
    }
    archives.delete(archive, store).await.map(|()| true)
}

/// A store that is mapped, and that the directory has no record of, is from before a renumbering. So this
/// pool may be a copy, whose original must learn that it is not the store's only user.
async fn mark_if_inherited(
    node: &Node,
    archive: &str,
    (name, store): (StoreName, &str),
) -> Result<()> {
    let query = Query::Store { writer: name.writer, series: Vec::new(), seed: name.seed };
    let verdict = unpack!(node.ask(query).await?, Answer::Store(it) => it)?;
    if verdict == StoreVerdict::Unrecorded && !has_mark(node, archive, store, SHARED).await? {
        let path = format!("{store}/{SHARED}/name");
        node.external.archives()?.put(archive, &path, name.to_string().into()).await?;
    }
    Ok(())
}

/// Whether the store has its [`RECORDED`] or its [`SHARED`] folder.
async fn has_mark(node: &Node, archive: &str, store: &str, mark: &str) -> Result<bool> {
    Ok(node.external.archives()?.list(archive, store).await?.iter().any(|it| it == mark))
}

/// Logs each once, and counts them for `saltpan status`.
fn report_unmapped(node: &Node, archive: &str, stores: BTreeSet<String>) {
    let mut all = node.external.unmapped_stores.lock();
    let known = all.entry(archive.into()).or_default();
    for store in stores.difference(known) {
        warn!(archive, store, "kept a store that nothing maps, since it may be the only copy");
    }
    *known = stores;
    let count = all.values().map(|it| it.len() as u64).sum();
    node.host.metrics().counter("unmapped_stores").set(count);
}

async fn has_lost_bytes(node: &Node) -> Result<bool> {
    unpack!(node.ask(Query::Status).await?, Answer::Status(it) => it.lost_bytes > 0)
}

/// Once its writer has ended no series of a store is listed anew, so the answers need not be of one moment.
async fn verdict_on(node: &Node, name: StoreName) -> Result<StoreVerdict> {
    let (mut part, mut verdict) = (0, StoreVerdict::Released);
    while part < name.parts && verdict != StoreVerdict::Needed {
        // A store that is in use is nearly always known by one of its first few.
        let end = name.parts.min(part + part.clamp(16, BATCH));
        let series = (part..end).map(|it| name.series(it)).collect();
        let answer =
            node.ask(Query::Store { writer: name.writer, series, seed: name.seed }).await?;
        (part, verdict) = (end, verdict.max(unpack!(answer, Answer::Store(it) => it)?));
    }
    Ok(verdict)
}

/// After a recovery the directory may not know of a snapshot or a clone, and its user may want the values.
async fn may_lack_commits(node: &Node, name: StoreName) -> Result<bool> {
    let doubts = unpack!(node.ask(Query::Doubts { after: 0 }).await?, Answer::Doubts(it) => it)?;
    Ok(!doubts.is_empty()
        || recent_rebuild(node).is_some_and(|first| name.writer.incarnation < first)
        || node.ask(Query::Accepted { uid: name.owner }).await.is_err())
}
