//! Keeping this node's flash and the directory's list of it in step. A shard is deleted only when
//! the directory says so; silence is never a reason.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use saltpan_consensus::Freshness;
use saltpan_proto::directory::{Answer, Command, Query, Verdict};
use saltpan_proto::{Result, ShardKey};
use tokio::time::sleep;
use tracing::{debug, warn};

use crate::calls::unexpected;
use crate::node::{Node, PATIENCE};

const JUDGE_EVERY: Duration = Duration::from_millis(500);
const ASKED_AGAIN_AFTER: Duration = Duration::from_secs(2);
const BATCH: usize = 4096;

/// An audit costs the directory in proportion to the shards held, so it is as rare as they are many.
const LEAST_AUDIT_INTERVAL: Duration = Duration::from_secs(15);
const AUDIT_INTERVAL_PER_SHARD: Duration = Duration::from_millis(10);

/// For a caller that must not be held up by a long list.
pub(crate) fn delete_in_background(node: &Arc<Node>, garbage: Vec<ShardKey>) {
    if !garbage.is_empty() {
        let node_for_task = node.clone();
        node.host.spawn(async move { delete(&node_for_task, &garbage) });
    }
}

fn delete(node: &Node, garbage: &[ShardKey]) {
    garbage.iter().for_each(|&key| node.delete_shard(key));
}

pub(super) async fn judge_for_ever(node: Arc<Node>) {
    let mut unreported = Vec::new();
    loop {
        sleep(JUDGE_EVERY).await;
        let (damaged, now) = (node.store.take_damaged(), node.host.now());
        if !damaged.is_empty() {
            warn!(
                shards = damaged.len(),
                "quarantined damaged shards; they will be repaired from others"
            );
            node.count("damaged_shards", damaged.len() as u64);
            unreported.extend(damaged.iter().filter(|key| !key.placed_by.is_read_only()));
            node.unjudged.ask_at(damaged, now);
            // A pass that is under way is not made to start again by its own finds.
            node.damage_found.notify_waiters();
        }
        // Listed or not: a transaction that is still open must not commit on the strength of these.
        while let Some(keys) = unreported.rchunks(BATCH).next().map(<[_]>::to_vec)
            && report_missing(&node, keys.clone()).await.is_ok()
        {
            unreported.truncate(unreported.len() - keys.len());
        }
        node.unjudged.ask_at(node.store.take_recovered(), now);
        for keys in node.unjudged.take_due(now).chunks(BATCH) {
            let undecided = judge(&node, keys).await.unwrap_or_else(|_| keys.to_vec());
            node.unjudged.ask_at(undecided, node.host.now() + ASKED_AGAIN_AFTER);
        }
    }
}

/// Acts on the directory's verdicts, and returns the shards that have none yet.
async fn judge(node: &Arc<Node>, keys: &[ShardKey]) -> Result<Vec<ShardKey>> {
    let verdicts = Verdicts::ask(node, keys, Freshness::AtLeast(node.pins.newest_known())).await?;
    delete(node, &verdicts.of(Verdict::Garbage));
    verdicts.of(Verdict::Listed).into_iter().for_each(|key| node.flash_shares.release(key));
    // Those missing may be in quarantine, which only a later verdict ends.
    let missing = report_missing(node, verdicts.of(Verdict::Listed)).await?;
    // Those found are judged once more, in case an earlier order to delete them crossed the report.
    let found = report_found(node, verdicts.of(Verdict::Wanted)).await?;
    Ok([verdicts.of(Verdict::Undecided), missing, found].concat())
}

struct Verdicts(Vec<(ShardKey, Verdict)>);

impl Verdicts {
    async fn ask(node: &Node, keys: &[ShardKey], freshness: Freshness) -> Result<Self> {
        let query = Query::Verdicts { node: node.config.node, shards: keys.to_vec() };
        match node.control.ask(query, freshness, PATIENCE).await? {
            Answer::Verdicts(verdicts) if verdicts.len() == keys.len() => {
                Ok(Self(keys.iter().copied().zip(verdicts).collect()))
            }
            other => Err(unexpected(other)),
        }
    }

    fn of(&self, wanted: Verdict) -> Vec<ShardKey> {
        self.0.iter().filter(|(_, verdict)| *verdict == wanted).map(|&(key, _)| key).collect()
    }
}

/// Reports those of the `wanted` shards that are here, and returns them.
async fn report_found(node: &Arc<Node>, mut wanted: Vec<ShardKey>) -> Result<Vec<ShardKey>> {
    wanted.retain(|key| node.store.contains(key));
    if !wanted.is_empty() {
        node.submit(Command::Found { node: node.config.node, shards: wanted.clone() }).await?;
        node.count("shards_taken_back", wanted.len() as u64);
        verify_in_background(node, wanted.clone());
    }
    Ok(wanted)
}

/// A restart forgets the quarantine, so a shard that is taken back may be one that had failed.
fn verify_in_background(node: &Arc<Node>, keys: Vec<ShardKey>) {
    let node_for_task = node.clone();
    node.host.spawn(async move {
        for key in keys {
            // The store quarantines a shard that fails, and hands its key to the collector.
            let _ = node_for_task.store.verify(key).await;
        }
    });
}

/// Reports those of the `listed` shards that are not here, and returns them.
async fn report_missing(node: &Node, mut listed: Vec<ShardKey>) -> Result<Vec<ShardKey>> {
    listed.retain(|key| !node.store.contains(key));
    if !listed.is_empty() {
        node.submit(Command::Missing { node: node.config.node, shards: listed.clone() }).await?;
    }
    Ok(listed)
}

/// Compares everything on this flash with the directory's list: reports what is missing and what
/// would bring lost bytes back, and has the rest of what is unlisted judged.
pub(crate) async fn audit(node: &Arc<Node>, freshness: Freshness) -> Result<()> {
    let mut unlisted = BTreeSet::from_iter(node.store.keys());
    node.cache.reconcile(&unlisted);
    unlisted.retain(|key| !node.cache.owns(key));
    let mut after = None;
    loop {
        let query = Query::Holdings { node: node.config.node, after };
        let listed = match node.control.ask(query, freshness, PATIENCE).await? {
            Answer::Holdings(listed) => listed,
            other => return Err(unexpected(other)),
        };
        let Some(&last) = listed.last() else { break };
        after = Some(last);
        for key in &listed {
            unlisted.remove(key);
        }
        report_missing(node, listed).await?;
    }
    let unlisted: Vec<_> = unlisted.into_iter().collect();
    // Now, so that the bytes are back by the time that a joining node is in service.
    for keys in unlisted.chunks(BATCH) {
        let verdicts = Verdicts::ask(node, keys, freshness).await?;
        report_found(node, verdicts.of(Verdict::Wanted)).await?;
    }
    node.unjudged.ask_at(unlisted, node.host.now());
    Ok(())
}

/// The leader's word on garbage is best effort. This finds what it missed.
pub(super) async fn audit_for_ever(node: Arc<Node>) {
    loop {
        let interval =
            LEAST_AUDIT_INTERVAL + AUDIT_INTERVAL_PER_SHARD * node.store.shard_count() as u32;
        sleep(interval + Duration::from_millis(node.host.random() % 5000)).await;
        // Any voter will do: what a stale list gets wrong is checked again before anything changes.
        let freshness = Freshness::AtLeast(node.pins.newest_known());
        if node.lease.life().is_some()
            && let Err(error) = audit(&node, freshness).await
        {
            debug!(%error, "an audit was cut short");
        }
    }
}
