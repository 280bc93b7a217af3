//! Decides when this node runs a replica: never before it has been admitted or has held a recovery poll,
//! and not after it has been removed from the voter set.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use saltpan_proto::NodeId;
use saltpan_runtime::Disk;
use tokio::time::{Instant, sleep, timeout};

use crate::client::admission;
use crate::promise::Promise;
use crate::recovery_poll::{Conditions, RecoveryPoll, Verdict};
use crate::replica::{self, Exit};
use crate::shared::{ReplicaStatus, Shared};
use crate::store::{Contents, Store, StoreError, recover};
use crate::voter_set::list;
use crate::wire::{LogState, Report};
use crate::{Position, duplicates};

const RETRY_FLASH_AFTER: Duration = Duration::from_secs(1);
const POLL_PAUSE: Duration = Duration::from_millis(100);
const POLL_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a recovery poll waits for voters that could elect a leader, or for nodes that are still starting.
const GRACE_PERIOD: Duration = Duration::from_secs(3);

/// A log that is durable, and the store that goes on from it.
pub(crate) struct Opened {
    store: Store,
    contents: Contents,
}

/// Reads this node's log, if it has one, and makes it known.
pub(crate) async fn open(shared: &Shared, disk: &dyn Disk) -> Result<Option<Opened>, StoreError> {
    let mut recovered = recover(disk, shared.config.pool).await?;
    let Some(contents) = recovered.contents.take() else { return Ok(None) };
    shared.view.lock().learn_commit(contents.committed());
    shared.learn_voter_set(&contents.committed_voter_set());
    // Others wait for the newest log to stand for election, so report none that cannot be written.
    let store = Store::create(disk, shared.config.pool, &recovered, &contents).await?;
    shared.replica.lock().log_state = contents.log_state();
    Ok(Some(Opened { store, contents }))
}

/// Runs for as long as the node does, starting from what [`open`] gave.
pub(crate) async fn supervise(
    shared: Arc<Shared>,
    disk: Arc<dyn Disk>,
    mut opened: Result<Option<Opened>, StoreError>,
) {
    loop {
        let served = match opened {
            Ok(opened) => serve_once(&shared, &*disk, opened).await,
            Err(error) => Err(error),
        };
        if let Err(error) = served {
            give_up(&shared, error).await;
        }
        opened = shared.await_flash(open(&shared, &*disk)).await;
        shared.replica.lock().is_hung = false;
    }
}

/// Waits to be in the voter set, and runs a replica until that stops.
async fn serve_once(
    shared: &Arc<Shared>,
    disk: &dyn Disk,
    opened: Option<Opened>,
) -> Result<(), StoreError> {
    if opened.is_none() && !shared.view.lock().voter_set.contains(shared.config.node) {
        shared.wake_supervisor.notified().await;
    }
    let committed = opened.as_ref().map_or(Position::default(), |log| log.contents.committed());
    let (conditions, diverged, sightings) = tokio::select! {
        biased;
        admission = admission(shared, committed) => {
            if !admission.is_in_voter_set {
                return retire(shared, disk, opened.map(|opened| opened.store)).await;
            }
            let conditions = Conditions { term: admission.entry.term, min_last: admission.entry };
            (conditions, admission.diverged, admission.sightings)
        }
        (conditions, sightings) = hold_recovery_poll(shared) => (conditions, false, sightings),
    };
    // A duplicate that was still running may have voted since these conditions were set.
    if !duplicates::await_none(shared, sightings).await {
        return Ok(());
    }
    let usable = !diverged && committed.epoch() == conditions.min_last.epoch();
    let Opened { store, contents } = match opened {
        Some(opened) if usable => opened,
        _ => start_empty(shared, disk).await?,
    };
    tracing::info!(node = %shared.config.node, ?conditions, "taking part in the directory");
    let (exit, store) = replica::run(shared, store, contents, conditions).await?;
    match exit {
        Exit::Removed => retire(shared, disk, Some(store)).await,
        Exit::StartOver => Ok(()),
        Exit::Failed(error) => {
            give_up(shared, error.into()).await;
            Ok(store.salvage(disk).await?)
        }
    }
}

/// Stops reporting the log, and gives the problem time to pass.
async fn give_up(shared: &Shared, error: StoreError) {
    tracing::error!(node = %shared.config.node, "{error}");
    *shared.replica.lock() = ReplicaStatus::default();
    sleep(RETRY_FLASH_AFTER).await;
}

async fn start_empty(shared: &Shared, disk: &dyn Disk) -> Result<Opened, StoreError> {
    shared.replica.lock().log_state = LogState::default();
    let recovered = recover(disk, shared.config.pool).await?;
    let contents = Contents::empty();
    let store = Store::create(disk, shared.config.pool, &recovered, &contents).await?;
    Ok(Opened { store, contents })
}

/// Deletes the log, so that former voters can never get together on an old one.
async fn retire(shared: &Shared, disk: &dyn Disk, store: Option<Store>) -> Result<(), StoreError> {
    *shared.replica.lock() = ReplicaStatus::default();
    if let Some(store) = store {
        tracing::info!(node = %shared.config.node, "no longer keeping the directory");
        store.remove(disk).await?;
    }
    Ok(())
}

/// Returns once this node may vote without having been admitted, which may be never. Also says
/// where its id has been heard.
async fn hold_recovery_poll(shared: &Shared) -> (Conditions, BTreeSet<String>) {
    let mut live_quorum_since = None;
    let mut promise = Promise::default();
    let mut silent_since: BTreeMap<NodeId, Instant> = BTreeMap::new();
    loop {
        duplicates::check_old_address(shared).await;
        let mut reports = BTreeMap::new();
        let verdict = take_round(shared, &mut live_quorum_since, &mut reports).await;
        let earlier = std::mem::take(&mut silent_since);
        match verdict {
            Some(Verdict::Resume { conditions, silent }) => {
                let since = |node| (node, earlier.get(&node).copied().unwrap_or_else(Instant::now));
                silent_since = silent.iter().copied().map(since).collect();
                let is_binding = promise.binds(shared, &reports, conditions).await;
                if is_binding && silent_since.values().all(|since| since.elapsed() >= GRACE_PERIOD)
                {
                    return (
                        conditions,
                        reports.into_values().flat_map(|it| it.sightings).collect(),
                    );
                }
                shared.set_problem(format!(
                    "the directory is restarting, and gives nodes {} a moment to answer",
                    list(silent)
                ));
            }
            Some(Verdict::Wait(why)) => shared.set_problem(why),
            None => shared.replica.lock().problem = None,
        }
        sleep(POLL_PAUSE).await;
    }
}

/// Asks the voters, and every other node too if a recovery poll is called for.
async fn take_round(
    shared: &Shared,
    live_quorum_since: &mut Option<Instant>,
    reports: &mut BTreeMap<NodeId, Report>,
) -> Option<Verdict> {
    let votes = || shared.view.lock().voter_set.votes(shared.config.node);
    let voters = shared.view.lock().voter_addresses();
    *reports = poll_all(shared, &voters).await;
    let is_live = RecoveryPoll { view: &shared.view.lock(), reports }.has_live_quorum();
    *live_quorum_since = is_live.then(|| live_quorum_since.unwrap_or_else(Instant::now));
    if !votes() || live_quorum_since.is_some_and(|since| since.elapsed() < GRACE_PERIOD) {
        return None;
    }
    reports.extend(poll_all(shared, &(&shared.all_addresses() - &voters)).await);
    let (sender, view) = (shared.sender(), &*shared.view.lock());
    let may_vote = view.voter_set.votes(sender.node) && !sender.is_fenced(&view.membership);
    may_vote.then(|| RecoveryPoll { view, reports }.verdict_for(&sender))
}

async fn poll_all(shared: &Shared, addresses: &BTreeSet<String>) -> BTreeMap<NodeId, Report> {
    let polls = addresses.iter().map(|address| timeout(POLL_TIMEOUT, shared.poll(address, true)));
    let reports = join_all(polls).await.into_iter().flatten().flatten();
    reports.filter(|report| !report.is_hung).map(|report| (report.sender.node, report)).collect()
}
