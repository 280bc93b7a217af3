//! Takes and deletes scheduled snapshots, on the node that leads the directory.
//!
//! All that lasts is in the directory, so a new leader simply looks at what is due. Two nodes that
//! both think that they lead do no harm: only the first change of a schedule's turn is made.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use saltpan_consensus::{Freshness, on_behalf_of};
use saltpan_proto::directory::{Answer, Command, Maintenance, Query};
use saltpan_proto::schedule::{MAX_FAILURE_CHARS, ScheduleChange, ScheduleInfo, snapshot_name};
use saltpan_proto::{CatalogChange, Error, ErrorKind, Result, User, Version};
use tokio::time::{Instant, sleep};

use crate::Engine;
use crate::calls::unpack;
use crate::node::{DIRECTORY_TIMEOUT, Node};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A turn that has failed is tried again after a pause, which doubles up to this or the schedule's period.
const MAX_PAUSE: Duration = Duration::from_secs(60);

/// For each turn that has failed here, when it may be tried again and the last pause.
type Pauses = BTreeMap<Version, (Instant, Duration)>;

pub(crate) async fn keep_for_ever(engine: Engine, node: Arc<Node>) {
    // Each user has one round at a time, so that nobody waits for another's large snapshots.
    let (mut rounds, mut busy, mut pauses) =
        (FuturesUnordered::new(), BTreeSet::new(), Pauses::new());
    let mut look = Box::pin(next_due(&node));
    loop {
        tokio::select! {
            biased;
            Some((uid, failed)) = rounds.next() => {
                busy.remove(&uid);
                note_failures(&mut pauses, failed);
            }
            due = &mut look => {
                look = Box::pin(next_due(&node));
                let Ok(due) = due else { continue };
                let turns = BTreeSet::from_iter(due.iter().map(|(_, it)| it.turn));
                pauses.retain(|turn, _| turns.contains(turn));
                let mut by_user = BTreeMap::<_, Vec<_>>::new();
                for (user, it) in due {
                    if pauses.get(&it.turn).is_none_or(|&(until, _)| until <= Instant::now()) {
                        by_user.entry(user.uid).or_default().push((user, it));
                    }
                }
                for (uid, own) in by_user.into_iter().filter(|&(uid, _)| busy.insert(uid)) {
                    rounds.push(round(&engine, &node, uid, own));
                }
            }
        }
    }
}

fn note_failures(pauses: &mut Pauses, failed: Vec<ScheduleInfo>) {
    for ScheduleInfo { turn, retention, .. } in failed {
        let longest = MAX_PAUSE.min(Duration::from_secs(retention.every_s.into()));
        let pause = pauses.get(&turn).map_or(LOOK_EVERY, |&(_, last)| longest.min(2 * last));
        pauses.insert(turn, (Instant::now() + pause, pause));
    }
}

/// Waits for the next look, and gives the schedules that this node is to get on with.
async fn next_due(node: &Node) -> Result<Vec<(User, ScheduleInfo)>> {
    sleep(LOOK_EVERY).await;
    let (mut due, mut after) = (Vec::new(), None);
    while node.control.role().leader {
        // An answer that lags has an old turn, which is turned down.
        let freshness = Freshness::AtLeast(node.pins.newest_known());
        let answer = node.control.ask(Query::Schedules { after }, freshness, DIRECTORY_TIMEOUT);
        let page = unpack!(answer.await?, Answer::Schedules(page) => page)?;
        after = page.items.last().map(|(_, it)| it.key());
        due.extend(page.items.into_iter().filter(|(_, it)| it.is_due(node.host.unix_time_s())));
        if page.is_last {
            break;
        }
    }
    Ok(due)
}

/// Takes a turn of each of a user's schedules, and gives those that have failed.
async fn round(
    engine: &Engine,
    node: &Node,
    uid: u32,
    due: Vec<(User, ScheduleInfo)>,
) -> (u32, Vec<ScheduleInfo>) {
    let mut failed = Vec::new();
    for (user, schedule) in due {
        if let Err((turn, error)) = on_behalf_of(uid, advance(engine, node, &user, schedule)).await
        {
            report(node, &turn, &error).await;
            failed.push(turn);
        }
    }
    (uid, failed)
}

/// Takes the snapshot that is due, and then deletes those that are too many. So a schedule that
/// fails still has all that it had. An error comes with the turn that it was for.
async fn advance(
    engine: &Engine,
    node: &Node,
    user: &User,
    mut schedule: ScheduleInfo,
) -> Result<(), (ScheduleInfo, Error)> {
    loop {
        if let Err(error) = take_turn(engine, node, user, &schedule).await {
            return Err((schedule, error));
        }
        match look_up(node, &schedule).await {
            Some(next) if next.surplus.is_some() => schedule = next,
            _ => return Ok(()),
        }
    }
}

async fn take_turn(engine: &Engine, node: &Node, user: &User, it: &ScheduleInfo) -> Result<()> {
    let (turn, now_s) = (it.turn, node.host.unix_time_s());
    let make = |change| {
        engine.catalog(user, CatalogChange::Schedule { prefix: it.prefix.clone(), change })
    };
    if let Some(name) = it.surplus.clone() {
        return make(ScheduleChange::Trim { turn, name }).await;
    }
    let name = snapshot_name(&it.prefix, now_s);
    match make(ScheduleChange::Take { turn, name: name.clone(), now_s }).await {
        // Snapshots of all users share their names, and anyone can foresee this one.
        Err(Error { kind: ErrorKind::AlreadyExists, .. }) => {
            let name = format!("{name}-{:08x}", node.host.random() as u32);
            make(ScheduleChange::Take { turn, name, now_s }).await
        }
        taken => taken,
    }
}

/// The same schedule, now.
async fn look_up(node: &Node, schedule: &ScheduleInfo) -> Option<ScheduleInfo> {
    // The user's first prefix may be empty, so the page starts at the end of the user before.
    let after = schedule.owner.checked_sub(1).map(|uid| (uid, char::MAX.to_string()));
    let answer = node.ask(Query::Schedules { after }).await;
    let Ok(Answer::Schedules(page)) = answer else { return None };
    page.items.into_iter().map(|(_, it)| it).find(|it| it.key() == schedule.key())
}

async fn report(node: &Node, schedule: &ScheduleInfo, error: &Error) {
    let why = String::from_iter(error.to_string().chars().take(MAX_FAILURE_CHARS));
    if schedule.failure.as_ref().is_none_or(|known| known.why != why) {
        let (key, turn) = (schedule.key(), schedule.turn);
        tracing::warn!(uid = key.0, prefix = key.1, why, "a scheduled snapshot has failed");
        let failed = Maintenance::ScheduleFailed { key, turn, why };
        // If this is lost, the next attempt reports it.
        let _ = node.submit(Command::Maintenance(failed)).await;
    }
}
