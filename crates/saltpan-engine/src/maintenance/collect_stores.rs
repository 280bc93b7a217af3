//! Deleting the stores in an archive that nothing maps. As with shards, only the directory's word is a
//! reason: the store's writer has ended, and none of its series is listed. While the pool has lost bytes,
//! the same round heals the tables of the stores that stay.

use std::sync::Arc;
use std::time::Duration;

use saltpan_proto::directory::{Answer, Query, SeriesVerdict};
use saltpan_proto::external::private_folder;
use saltpan_proto::planted::Bug;
use saltpan_proto::{Result, SeriesKey};
use tokio::time::sleep;
use tracing::{info, warn};

use super::collect::recent_rebuild;
use crate::calls::unpack;
use crate::external::is_home;
use crate::external::store::StoreName;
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
        }
    }
}

/// Says how many stores are left. One that cannot be deleted does not hold up the others.
async fn collect(node: &Arc<Node>, archive: &str) -> Result<u32> {
    let (archives, top) = (node.external.archives()?, private_folder(node.control.pool()));
    let (mut kept, mut failure) = (Vec::new(), None);
    for name in archives.list(archive, &top).await?.iter().filter_map(|it| StoreName::parse(it)) {
        if !is_garbage(node, name).await? || may_lack_commits(node, name).await? {
            kept.push(name);
        } else if let Err(error) = archives.delete(archive, &format!("{top}/{name}")).await {
            failure = Some(error);
        } else {
            info!(archive, store = %name, "deleted a store that nothing maps");
            node.count("stores_deleted", 1);
        }
    }
    if !kept.is_empty() && has_lost_bytes(node).await? {
        for &name in &kept {
            heal_store(node, archive, name).await?;
        }
    }
    failure.map_or(Ok(kept.len() as u32), Err)
}

async fn has_lost_bytes(node: &Node) -> Result<bool> {
    unpack!(node.ask(Query::Status).await?, Answer::Status(it) => it.lost_bytes > 0)
}

/// A series that was once garbage is so for ever, so the answers need not be of one moment.
async fn is_garbage(node: &Node, name: StoreName) -> Result<bool> {
    let mut part = 0;
    while part < name.parts {
        // A store that is in use is nearly always known by one of its first few.
        let parts = part..name.parts.min(part + part.clamp(16, BATCH));
        let key = |part| SeriesKey { series: name.series(part), placed_by: name.writer };
        let (asked, keys) = (1..=parts.len(), parts.map(key).collect());
        let answer = node.ask(Query::SeriesVerdicts { node: node.config.node, keys }).await?;
        let verdicts =
            unpack!(answer, Answer::SeriesVerdicts(it) if asked.contains(&it.len()) => it)?;
        let is_needed = |verdict: &SeriesVerdict| match verdict {
            SeriesVerdict::Listed(_) => !Bug::EarlyStoreDeletion.is_planted(),
            SeriesVerdict::Undecided => true,
            SeriesVerdict::Garbage => false,
        };
        if verdicts.iter().any(is_needed) {
            return Ok(false);
        }
        part += verdicts.len() as u32;
    }
    Ok(true)
}

/// After a recovery the directory may not know of a swap, and the store may have the only copy.
async fn may_lack_commits(node: &Node, name: StoreName) -> Result<bool> {
    let doubts = unpack!(node.ask(Query::Doubts { after: 0 }).await?, Answer::Doubts(it) => it)?;
    Ok(!doubts.is_empty()
        || recent_rebuild(node).is_some_and(|first| name.writer.incarnation < first)
        || node.ask(Query::Accepted { uid: name.owner }).await.is_err())
}
