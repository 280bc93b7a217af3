//! Decides when this node runs a replica: never before it has been admitted or has held a recovery poll,
//! and not after it has been removed from the voter set.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use raft::prelude::{Entry, EntryType};
use saltpan_directory::Directory;
use saltpan_proto::directory::{Command, Maintenance};
use saltpan_proto::{NodeId, schema};
use saltpan_runtime::Disk;
use tokio::time::{Instant, sleep};

use crate::calls::{GRACE_PERIOD, ask_all, poll_all};
use crate::client::admission;
use crate::promise::Promise;
use crate::rebuild::{self, Order};
use crate::recovery_poll::{Conditions, RecoveryPoll, Verdict, drop_failed_logs};
use crate::replica::{self, Exit};
use crate::rivals::HALTED;
use crate::shared::{ReplicaStatus, Shared};
use crate::store::{Aside, Contents, Store, StoreError, recover, set_aside};
use crate::voter_set::list;
use crate::wire::{Call, LogState, Record, Report};
use crate::{Position, renumbering};

const RETRY_FLASH_AFTER: Duration = Duration::from_secs(1);
const POLL_PAUSE: Duration = Duration::from_millis(100);
/// While this file is there, the node takes no part in any directory.
const HALTED_FILE: &str = "directory-halted";

/// A log that is durable, and the store that goes on from it.
pub(crate) struct Opened {
    store: Store,
    contents: Contents,
}

/// Reads this node's log, if it has one, and makes it known.
pub(crate) async fn open(shared: &Shared, disk: &dyn Disk) -> Result<Option<Opened>, StoreError> {
    let recovered = recover(disk, shared.config.pool).await;
    let mut recovered = recovered.inspect_err(|_| note_failed_log(shared, Position::MAX))?;
    let Some(contents) = recovered.contents.take() else {
        note_failed_log(shared, Position::default());
        return Ok(None);
    };
    let is_own = !contents.is_forked_from(shared.view.lock().history());
    if is_own {
        shared.learn_voter_set(&contents.committed_voter_set());
        let mut view = shared.view.lock();
        view.learn_commit(contents.committed());
        if view.membership.members.is_empty() {
            view.joined_in_log = joining_nodes(&contents.entries);
        }
    }
    // Others wait for the newest log to stand for election, so report none that cannot be written.
    let log_state = if is_own { contents.log_state() } else { LogState::default() };
    let store = Store::create(disk, shared.config.pool, &recovered, &contents).await;
    let store = store.inspect_err(|_| note_failed_log(shared, log_state.last))?;
    let last_change_unix_s = last_change_unix_s(&contents);
    let mut status = shared.replica.lock();
    (status.log_state, status.failed_log) = (log_state, Position::default());
    status.last_change_unix_s = last_change_unix_s;
    Ok(Some(Opened { store, contents }))
}

fn joining_nodes<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> BTreeSet<NodeId> {
    let node_in = |entry: &Entry| match schema::decode(&entry.data) {
        Ok(Record::Command(Command::Join { node, .. }, _)) => Some(node),
        _ => None,
    };
    let commands = entries.into_iter().filter(|entry| entry.entry_type == EntryType::EntryNormal);
    commands.filter_map(node_in).collect()
}

/// The date that the log was last told.
fn last_change_unix_s(Contents { snapshot, entries, .. }: &Contents) -> Option<u64> {
    let date_in = |entry: &Entry| match schema::decode(&entry.data) {
        Ok(Record::Command(Command::Maintenance(Maintenance::SetDate { unix_s }), _)) => {
            Some(unix_s)
        }
        _ => None,
    };
    let commands = entries.iter().filter(|entry| entry.entry_type == EntryType::EntryNormal);
    let of_snapshot =
        || schema::decode::<Directory>(&snapshot.directory).ok()?.last_change_unix_s();
    commands.rev().find_map(date_in).or_else(of_snapshot)
}

fn note_failed_log(shared: &Shared, last: Position) {
    shared.replica.lock().failed_log = last;
}

/// Reads what an earlier run, or the operator, has left beside the log. Returns any order to rebuild.
pub(crate) async fn read_notes(shared: &Shared, disk: &dyn Disk) -> Option<Order> {
    let files = disk.list().await.unwrap_or_default();
    shared.formats.start_from(&files);
    if files.iter().any(|file| file == HALTED_FILE) {
        shared.histories.lock().halted = Some(HALTED.into());
    }
    let order = Order::load(disk, shared.config.pool).await.unwrap_or_else(|error| {
        tracing::error!(%error, "cannot read whether the directory is to be rebuilt");
        None
    });
    shared.replica.lock().is_rebuilding = order.is_some();
    order
}

/// Ends a renumbering once the directory's own record has taken over. The first leader logs the list
/// before it lets any node join.
pub(crate) async fn end_renumbering(shared: Arc<Shared>, disk: Arc<dyn Disk>) {
    shared.joined().await;
    shared.view.lock().set_renumbering(None);
    let logged = shared.view.lock().membership.changed;
    while *shared.saved_membership.lock() < logged || renumbering::remove(&*disk).await.is_err() {
        sleep(RETRY_FLASH_AFTER).await;
    }
}

/// Runs for as long as the node does, starting from what [`open`] and [`read_notes`] gave.
pub(crate) async fn supervise(
    shared: Arc<Shared>,
    disk: Arc<dyn Disk>,
    mut opened: Result<Option<Opened>, StoreError>,
    mut order: Option<Order>,
) {
    loop {
        let served = match opened {
            _ if shared.is_halted() => halt(&shared, &*disk).await,
            Ok(opened) => serve_once(&shared, &*disk, opened, &mut order).await,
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
    pending_order: &mut Option<Order>,
) -> Result<(), StoreError> {
    if let Some(order) = *pending_order {
        drop(opened);
        shared.replica.lock().is_rebuilding = true;
        rebuild::settle(shared, disk, order).await?;
        *pending_order = None;
        shared.replica.lock().is_rebuilding = false;
        return Ok(());
    }
    if opened.is_none() && !shared.view.lock().voter_set.contains(shared.config.node) {
        tokio::select! {
            biased;
            () = shared.history_changed.notified() => return Ok(()),
            () = shared.wake_supervisor.notified() => {}
        }
    }
    let committed = opened.as_ref().map_or(Position::default(), |log| log.contents.committed());
    let is_of_another_history = |log: &Opened| {
        let view = shared.view.lock();
        committed.epoch() != view.committed.epoch() || log.contents.is_forked_from(view.history())
    };
    // The voters that commit the admission then refuse the process that this one replaces.
    let admitted = async {
        shared.joined().await;
        admission(shared, committed).await
    };
    let (conditions, diverged, is_resumed) = tokio::select! {
        biased;
        () = shared.history_changed.notified() => return Ok(()),
        admission = admitted => {
            if !admission.is_in_voter_set {
                let is_replaced =
                    admission.diverged || opened.as_ref().is_some_and(is_of_another_history);
                let why = if is_replaced { Aside::Replaced } else { Aside::Retired };
                return retire(shared, disk, opened.map(|opened| opened.store), why).await;
            }
            let conditions = Conditions { term: admission.entry.term, min_last: admission.entry };
            (conditions, admission.diverged, false)
        }
        conditions = hold_recovery_poll(shared) => (conditions, false, true),
    };
    let usable = !diverged && committed.epoch() == conditions.min_last.epoch();
    let Opened { store, contents } = match opened {
        Some(opened) if usable && !is_of_another_history(&opened) => opened,
        _ => start_empty(shared, disk).await?,
    };
    tracing::info!(node = %shared.config.node, ?conditions, "taking part in the directory");
    shared.has_taken_part.store(true, Relaxed);
    let (exit, store) = replica::run(shared, store, contents, conditions, is_resumed).await?;
    match exit {
        Exit::Removed => retire(shared, disk, Some(store), Aside::Retired).await,
        Exit::StartOver => Ok(()),
        Exit::Failed(error) => {
            give_up(shared, error.into()).await;
            Ok(store.salvage(disk).await?)
        }
    }
}

/// Makes the halt last through a restart, which may be out of the pool's reach. Then never returns.
async fn halt(shared: &Shared, disk: &dyn Disk) -> Result<(), StoreError> {
    *shared.replica.lock() = ReplicaStatus::default();
    disk.open(HALTED_FILE).await?;
    disk.sync().await?;
    std::future::pending().await
}

/// Reports no more of the log than how far it goes, and gives the problem time to pass.
async fn give_up(shared: &Shared, error: StoreError) {
    tracing::error!(node = %shared.config.node, "{error}");
    {
        let mut status = shared.replica.lock();
        let failed_log = status.failed_log.max(status.log_state.last);
        *status = ReplicaStatus { failed_log, ..ReplicaStatus::default() };
    }
    sleep(RETRY_FLASH_AFTER).await;
}

async fn start_empty(shared: &Shared, disk: &dyn Disk) -> Result<Opened, StoreError> {
    shared.replica.lock().log_state = LogState::default();
    set_aside(disk, shared.config.pool, Aside::Replaced).await?;
    let recovered = recover(disk, shared.config.pool).await?;
    let contents = Contents::empty();
    let store = Store::create(disk, shared.config.pool, &recovered, &contents).await?;
    Ok(Opened { store, contents })
}

/// Puts the log out of use, so that former voters can never get together on an old one.
async fn retire(
    shared: &Shared,
    disk: &dyn Disk,
    store: Option<Store>,
    why: Aside,
) -> Result<(), StoreError> {
    *shared.replica.lock() = ReplicaStatus::default();
    if let Some(store) = store {
        tracing::info!(node = %shared.config.node, "no longer keeping the directory");
        match set_aside(disk, shared.config.pool, why).await {
            Err(error) if why == Aside::Retired => tracing::warn!(%error, "no copy of it is kept"),
            done => done?,
        }
        store.remove(disk).await?;
    }
    Ok(())
}

/// Returns once this node may vote without having been admitted, which may be never.
async fn hold_recovery_poll(shared: &Shared) -> Conditions {
    let mut promise = Promise::default();
    let mut live_quorum_since = None;
    let mut silent_since: BTreeMap<NodeId, Instant> = BTreeMap::new();
    loop {
        let mut reports = BTreeMap::new();
        let verdict = take_round(shared, &mut live_quorum_since, &mut reports).await;
        let earlier = std::mem::take(&mut silent_since);
        match verdict {
            Some((Verdict::Resume { conditions, silent }, is_forced)) => {
                let since = |node| (node, earlier.get(&node).copied().unwrap_or_else(Instant::now));
                silent_since = silent.iter().copied().map(since).collect();
                let is_binding = promise.binds(shared, &reports, conditions).await;
                if is_binding && silent_since.values().all(|since| since.elapsed() >= GRACE_PERIOD)
                {
                    shared.learn_of_recovery(is_forced.then_some(conditions.min_last.term));
                    return conditions;
                }
                shared.set_problem(format!(
                    "the directory is restarting, and gives nodes {} a moment to answer",
                    list(silent)
                ));
            }
            Some((Verdict::Wait(why), _)) => shared.set_problem(why),
            None => shared.replica.lock().problem = None,
        }
        sleep(POLL_PAUSE).await;
    }
}

/// Asks the voters, and every other node too if a recovery poll is called for. Also says whether a
/// restart would rest on the operator's word alone, or on one disk.
async fn take_round(
    shared: &Shared,
    live_quorum_since: &mut Option<Instant>,
    reports: &mut BTreeMap<NodeId, Report>,
) -> Option<(Verdict, bool)> {
    let votes = || shared.view.lock().voter_set.votes(shared.config.node);
    let voters = shared.view.lock().voter_addresses();
    let (sender, membership) = (shared.sender(), shared.view.lock().membership.changed);
    let request = shared.request(Call::RecoveryPoll { sender, membership });
    *reports = ask_all(shared, &voters, &request).await;
    let is_live = RecoveryPoll { view: &shared.view.lock(), reports }.has_live_quorum();
    *live_quorum_since = is_live.then(|| live_quorum_since.unwrap_or_else(Instant::now));
    if !votes() || live_quorum_since.is_some_and(|since| since.elapsed() < GRACE_PERIOD) {
        return None;
    }
    reports.extend(poll_all(shared, &(&shared.all_addresses() - &voters)).await);
    let has_joined = shared.with_claim(|claim| claim.has_joined());
    let (sender, view) = (shared.sender(), &*shared.view.lock());
    let may_vote = view.voter_set.votes(sender.node) && view.admits(sender.node, &sender.address);
    drop_failed_logs(view, reports);
    let poll = RecoveryPoll { view, reports };
    let consent = shared.consent.lock().get(&view.voter_set.lineage).cloned();
    let verdict = may_vote.then(|| match poll.verdict() {
        wait @ Verdict::Wait(_) => wait,
        // No fence stands where a leader is heard, so only a `Join` shuts out an earlier process.
        _ if poll.hears_leader() && !has_joined => {
            Verdict::Wait("a restarted voter is waiting to join the pool".into())
        }
        resume => other_history(shared, &poll)
            .or_else(|| poll.lacks_consent(consent.as_ref().map(|it| &it.lost)))
            .map_or(resume, Verdict::Wait),
    })?;
    let rests_on_word = consent.is_some_and(|it| !it.is_harmless) && poll.may_lack_commits();
    Some((verdict, rests_on_word || poll.rests_on_one_disk()))
}

/// Why logs that are enough to resume from must not be, since that could start a second history.
fn other_history(shared: &Shared, poll: &RecoveryPoll) -> Option<String> {
    shared.histories.lock().objection_to_restart().or_else(|| {
        let (node, _) = poll.reports.iter().find(|(_, report)| report.is_rebuilding)?;
        Some(format!("node {node} is finding out whether the directory must be rebuilt"))
    })
}
