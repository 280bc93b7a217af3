//! Garbage collection on a node: keeping its flash and the directory's list of it in step. A shard
//! is deleted only when the directory says so; silence is never a reason.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use saltpan_consensus::Freshness;
use saltpan_proto::directory::{Answer, Command, Membership, Query, SeriesVerdict, Verdict};
use saltpan_proto::{Garbage, Incarnation, Result, Series, SeriesKey, ShardKey, TxnId};
use tokio::task::yield_now;
use tokio::time::sleep;
use tracing::{debug, warn};

use crate::calls::unpack;
use crate::node::{IN_ITS_TURN, Node};
use crate::shards::collect_shard;

const RECONCILE_EVERY: Duration = Duration::from_millis(500);
const ASKED_AGAIN_AFTER: Duration = Duration::from_secs(2);
const BATCH: usize = 4096;

/// An audit costs the directory in proportion to the shards held, so it is as rare as they are many.
const LEAST_AUDIT_INTERVAL: Duration = Duration::from_secs(15);
const AUDIT_INTERVAL_PER_SHARD: Duration = Duration::from_millis(10);

/// For a caller that must not be held up by a long list.
pub(crate) fn delete_in_background(node: &Arc<Node>, garbage: Vec<Garbage>) {
    if !garbage.is_empty() {
        let node_for_task = node.clone();
        node.host.spawn(async move {
            for Garbage { key, numbers } in garbage {
                delete(&node_for_task, &held(&node_for_task, key, numbers));
                yield_now().await;
            }
        });
    }
}

/// The shards here that a key covers, of the extents with these numbers.
pub(super) fn held(node: &Node, key: SeriesKey, numbers: Range<u32>) -> Vec<ShardKey> {
    let extents = key.series.extent(numbers.start)..=key.series.extent(numbers.end - 1);
    let mut keys = node.store.keys_of(extents);
    keys.retain(|shard| shard.placed_by == key.placed_by);
    keys
}

/// A rebuild may have been a mistake, and the directory that it replaced lists other shards. So for a
/// while, none is deleted that may be from before it. A later audit finds them again.
pub(super) fn delete(node: &Node, garbage: &[ShardKey]) {
    let first_incarnation = recent_rebuild(node);
    // Two rebuilds from one log use the same incarnations, but a node restarts between them.
    let may_be_older = |key: &ShardKey, first| {
        key.placed_by.incarnation < first || node.store.has_inherited(key.name.extent.series())
    };
    let is_held = |key: &ShardKey| {
        !key.placed_by.is_read_only() && first_incarnation.is_some_and(|it| may_be_older(key, it))
    };
    for &key in garbage {
        if is_held(&key) { node.store.note_unneeded(key) } else { collect_shard(node, key) }
    }
}

/// The first incarnation since the last rebuild, while the hold after that lasts.
pub(super) fn recent_rebuild(node: &Node) -> Option<Incarnation> {
    let (first, at_s) = node.control.last_rebuild()?;
    let age_s = node.host.unix_time_s().saturating_sub(at_s);
    (age_s < node.config.rebuild_hold.as_secs()).then_some(first)
}

/// A file that could not be read at the start may have shards that are strays of the last process.
pub(super) async fn reconcile_for_ever(node: Arc<Node>, is_stray: impl Fn(&ShardKey) -> bool) {
    let (mut unreported, started) = (Vec::new(), node.host.now());
    loop {
        sleep(RECONCILE_EVERY).await;
        let (damaged, now) = (node.store.take_damaged(), node.host.now());
        node.partial_puts.expire(now);
        if !damaged.is_empty() {
            warn!(
                shards = damaged.len(),
                "quarantined damaged shards; they will be repaired from others"
            );
            node.count("damaged_shards", damaged.len() as u64);
            damaged.iter().for_each(|&key| node.cache.remove_damaged(key));
            unreported.extend(damaged.iter().filter(|key| !key.placed_by.is_read_only()));
            node.garbage_candidates.ask_at(damaged.into_iter().map(SeriesKey::of), now);
            // A pass that is under way is not made to start again by its own finds.
            node.damage_found.notify_waiters();
        }
        // Listed or not: a transaction that is still open must not commit on the strength of these.
        while let Some(keys) = unreported.rchunks(BATCH).next().map(<[_]>::to_vec)
            && report_missing(&node, keys.clone()).await.is_ok()
        {
            unreported.truncate(unreported.len() - keys.len());
        }
        let (strays, recovered): (Vec<_>, Vec<_>) =
            node.store.take_recovered().into_iter().partition(&is_stray);
        delete(&node, &strays);
        node.garbage_candidates.ask_at(recovered.into_iter().map(SeriesKey::of), now);
        for keys in node.garbage_candidates.take_due(now).chunks(BATCH) {
            let freshness = Freshness::AtLeast(node.pins.newest_known());
            let undecided =
                reconcile(&node, keys, freshness).await.unwrap_or_else(|_| keys.to_vec());
            if let Err(error) = delete_abandoned(&node, &undecided, now - started).await {
                debug!(%error, "the shards of another history are kept for now");
            }
            node.garbage_candidates.ask_at(undecided, node.host.now() + ASKED_AGAIN_AFTER);
        }
    }
}

/// Deletes those of the `undecided` that an incarnation placed which this history never had. The
/// directory would wait for its end for ever.
///
/// Only an operator takes a node out of a later rebuild's history. Other histories are given up when
/// voters are declared lost, which may be a mistake, so their shards are held as after a rebuild.
async fn delete_abandoned(node: &Node, undecided: &[SeriesKey], uptime: Duration) -> Result<()> {
    let is_abandoned = |key: &SeriesKey, membership: &Membership| {
        let TxnId { node: writer, incarnation, .. } = key.placed_by;
        !key.placed_by.is_read_only()
            && membership.members.get(&writer).is_none_or(|it| it.incarnation < incarnation)
            && (node.control.is_of_later_rebuild(incarnation) || uptime >= node.config.rebuild_hold)
    };
    let known = node.roster.membership();
    let suspects = undecided.iter().filter(|key| is_abandoned(key, &known));
    // Listed before the question, so that an incarnation of this history is in the answer.
    let suspects =
        Vec::from_iter(suspects.map(|&key| (key, held(node, key, 0..Series::MAX_EXTENTS))));
    if suspects.iter().all(|(_, shards)| shards.is_empty()) {
        return Ok(());
    }
    let answer = node.control.ask(Query::Membership, Freshness::Newest, IN_ITS_TURN).await?;
    let newest = unpack!(answer, Answer::Membership(it) => it)?;
    for (_, shards) in suspects.iter().filter(|(key, _)| is_abandoned(key, &newest)) {
        delete(node, shards);
    }
    Ok(())
}

/// Acts on the directory's verdicts, and returns the keys that it must be asked about again.
async fn reconcile(
    node: &Arc<Node>,
    mut keys: &[SeriesKey],
    freshness: Freshness,
) -> Result<Vec<SeriesKey>> {
    let (mut undecided, mut differing) = (Vec::new(), Vec::new());
    while !keys.is_empty() {
        let query = Query::SeriesVerdicts { node: node.config.node, keys: keys.to_vec() };
        let answer = node.control.ask(query, freshness, IN_ITS_TURN).await?;
        let verdicts =
            unpack!(answer, Answer::SeriesVerdicts(it) if answers_some(&it, keys) => it)?;
        for (&key, &verdict) in keys.iter().zip(&verdicts) {
            if verdict == SeriesVerdict::Undecided {
                undecided.push(key);
                continue;
            }
            let shards = held(node, key, 0..Series::MAX_EXTENTS);
            if verdict == SeriesVerdict::Garbage {
                delete(node, &shards);
            } else if verdict == SeriesVerdict::Listed(SeriesKey::digest(shards.iter().copied()))
                && shards.iter().all(|shard| node.store.contains(shard))
            {
                shards.into_iter().for_each(|shard| node.flash_shares.release(shard));
            } else {
                differing.push(key);
            }
            yield_now().await;
        }
        keys = &keys[verdicts.len()..];
    }
    undecided.extend(
        reconcile_shards(node, &differing, freshness).await?.into_iter().map(SeriesKey::of),
    );
    Ok(undecided)
}

/// The directory may answer only the first few of many questions.
fn answers_some<T>(answers: &[T], keys: &[SeriesKey]) -> bool {
    (1..=keys.len()).contains(&answers.len())
}

/// Compares the two lists shard by shard, and returns the shards that are not settled yet.
async fn reconcile_shards(
    node: &Arc<Node>,
    mut keys: &[SeriesKey],
    freshness: Freshness,
) -> Result<Vec<ShardKey>> {
    let (id, mut unsettled) = (node.config.node, Vec::new());
    while !keys.is_empty() {
        let query = Query::Shards { node: id, keys: keys.to_vec() };
        let answer = node.control.ask(query, freshness, IN_ITS_TURN).await?;
        let lists = unpack!(answer, Answer::Shards(it) if answers_some(&it, keys) => it)?;
        let (answered, listed) = (lists.len(), lists.concat());
        let here = keys[..answered].iter().flat_map(|&key| held(node, key, 0..Series::MAX_EXTENTS));
        let mut unlisted: BTreeSet<_> = here.collect();
        for key in &listed {
            unlisted.remove(key);
            node.flash_shares.release(*key);
        }
        // Those missing may be in quarantine, which only a later verdict ends.
        unsettled.extend(report_missing(node, listed).await?);
        for shards in Vec::from_iter(unlisted).chunks(BATCH) {
            let query = Query::Verdicts { node: id, shards: shards.to_vec() };
            let answer = node.control.ask(query, freshness, IN_ITS_TURN).await?;
            let verdicts = unpack!(answer, Answer::Verdicts(it) if it.len() == shards.len() => it)?;
            let with = |wanted| {
                let checked = shards.iter().zip(&verdicts).filter(move |&(_, &it)| it == wanted);
                checked.map(|(&key, _)| key).collect::<Vec<_>>()
            };
            delete(node, &with(Verdict::Garbage));
            // Those found are checked once more, in case an earlier order to delete them crossed the report.
            let found = report_found(node, with(Verdict::Wanted)).await?;
            unsettled.extend([found, with(Verdict::Undecided), with(Verdict::Listed)].concat());
        }
        keys = &keys[answered..];
    }
    Ok(unsettled)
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
/// would bring lost bytes back, and deletes what is garbage.
pub(crate) async fn audit(node: &Arc<Node>, freshness: Freshness) -> Result<()> {
    let shards = BTreeSet::from_iter(node.store.keys());
    node.cache.reconcile(&shards);
    let shards = shards.into_iter().filter(|key| !key.placed_by.is_read_only());
    let (mut keys, mut after) = (BTreeSet::from_iter(shards.map(SeriesKey::of)), None);
    loop {
        let query = Query::Holdings { node: node.config.node, after };
        let answer = node.control.ask(query, freshness, IN_ITS_TURN).await?;
        let listed = unpack!(answer, Answer::Holdings(listed) => listed)?;
        let Some(&last) = listed.last() else { break };
        after = Some(last);
        keys.extend(listed);
    }
    for keys in Vec::from_iter(keys).chunks(BATCH) {
        node.garbage_candidates.ask_at(reconcile(node, keys, freshness).await?, node.host.now());
    }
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
        if node.lease.incarnation().is_some()
            && let Err(error) = audit(&node, freshness).await
        {
            debug!(%error, "an audit was cut short");
        }
    }
}
