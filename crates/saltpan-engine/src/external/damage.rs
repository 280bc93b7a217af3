//! Telling the directory which chunks of the pool's own stores are damaged or gone, and when they read again.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use saltpan_consensus::Freshness;
use saltpan_proto::directory::{Answer, Command, Query};
use saltpan_proto::external::SourceFault;
use saltpan_proto::release::Gate;
use tokio::time::sleep;

use super::staging::{self, Purpose};
use super::tables::table_of;
use crate::calls::KEEP_TRYING_FOR;
use crate::node::{DIRECTORY_TIMEOUT, Node};
use crate::shards::Location;

/// How often the leader's node reads bad chunks again, and how often a node may report the same bytes.
const LOOK_EVERY: Duration = Duration::from_secs(3);
/// The leader's node stops a look after this many that are still bad, and goes on from there in the next.
const STILL_BAD_IN_A_LOOK: usize = 4;
/// How many failed reads a node looks into at once.
const MOST_SUSPECTS: usize = 8;

/// Called when a read of these `bytes` of an external extent has failed.
pub(super) fn suspect(
    node: &Arc<Node>,
    location: &Arc<Location>,
    bytes: Range<u64>,
    fault: &SourceFault,
) {
    let key = (location.id(), bytes.start);
    if matches!(fault, SourceFault::Unavailable(_))
        || !key.0.series().is_archived()
        || !may_judge(node)
    {
        return;
    }
    let mut suspects = node.external.suspects.lock();
    if suspects.len() < MOST_SUSPECTS && suspects.insert(key) {
        let (own, location) = (node.clone(), location.clone());
        node.host.spawn(async move {
            judge(&own, &location, bytes, true).await;
            sleep(LOOK_EVERY).await;
            own.external.suspects.lock().remove(&key);
        });
    }
}

/// Has the leader's node clear the chunks whose files have been put back.
pub(crate) async fn recheck_for_ever(node: Arc<Node>) {
    let mut next = 0;
    loop {
        sleep(LOOK_EVERY).await;
        if !node.control.role().leader || !may_judge(&node) {
            continue;
        }
        let freshness = Freshness::AtLeast(node.pins.newest_known());
        let answer = node.control.ask(Query::BadChunks, freshness, DIRECTORY_TIMEOUT).await;
        let Ok(Answer::BadChunks(mut chunks)) = answer else { continue };
        let (first, mut still_bad) = (next % chunks.len().max(1), 0);
        chunks.rotate_left(first);
        for (extent, bytes) in chunks {
            still_bad += usize::from(!judge(&node, &Location::new(extent), bytes, false).await);
            if still_bad == STILL_BAD_IN_A_LOOK {
                break;
            }
        }
        next = first + still_bad;
    }
}

fn may_judge(node: &Node) -> bool {
    node.roster.membership().format.allows(Gate::BadChunks)
}

/// Reads the chunks of some `bytes` from their files, and logs those that are as `is_bad` says. Says whether any is.
async fn judge(
    node: &Arc<Node>,
    location: &Arc<Location>,
    bytes: Range<u64>,
    is_bad: bool,
) -> bool {
    let Ok(table) = table_of(KEEP_TRYING_FOR, node, location, &bytes).await else { return false };
    let mut has_found = false;
    for chunk in &table.chunks {
        let (mut is_wanted, mut hull) = (false, None::<Range<u64>>);
        table.runs(chunk, &bytes, &mut |_| is_wanted = true);
        let Some(stored) = table.stored(chunk).filter(|_| is_wanted) else { continue };
        table.runs(chunk, &(0..table.span_bytes()), &mut |run| {
            hull.get_or_insert(run.in_table..0).end = run.in_table + run.len;
        });
        let read = staging::keep(node, stored, Purpose::Check).await;
        let is_news = !matches!(read, Err(SourceFault::Unavailable(_))) && read.is_err() == is_bad;
        if let Some(bytes) = hull.filter(|_| is_news) {
            // If this is lost, the next read or look finds the same.
            let _ = node.submit(Command::JudgeChunk { extent: location.id(), bytes, is_bad }).await;
            has_found = true;
        }
    }
    has_found
}
