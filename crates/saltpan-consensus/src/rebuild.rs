//! A rebuild is provisional. The operator's command only leaves an [`Order`] beside the log. At its
//! next start the node polls the others, and carries the order out unless the old directory lives.
//! While any member is silent it writes nothing, and waits for the operator's [`acceptance`].
//!
//! [`acceptance`]: crate::acceptance

use std::collections::BTreeSet;
use std::time::Duration;

use raft::prelude::{Entry, EntryType};
use saltpan_directory::{Directory, Replay};
use saltpan_proto::directory::{Command, Membership};
use saltpan_proto::release::Release;
use saltpan_proto::{Error, NodeId, PoolId, Result, Version, schema};
use saltpan_runtime::Disk;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::acceptance::Acceptance;
use crate::calls::{GRACE_PERIOD, poll_all};
use crate::consent::Consent;
use crate::lineage::{Branch, Cause};
use crate::misplaced::explain_own;
use crate::pool_view::PoolView;
use crate::recovery_poll::RecoveryPoll;
use crate::shared::Shared;
use crate::store::{
    Aside, Contents, RaftSnapshot, Store, StoreError, read_if_present, recover, set_aside,
    voter_set_in,
};
use crate::voter_set::VoterSet;
use crate::wire::{Activity, Record, Reply, Report};
use crate::{Position, watermark};

const FILE: &str = "directory-rebuild";
const POLL_PAUSE: Duration = Duration::from_millis(200);

/// What the operator was shown, and agreed to give up.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Order {
    /// The end of the log.
    pub last: Position,
    /// The newest commit that the node knew of.
    pub seen: Position,
}

impl Order {
    /// As text, with the pool's id. One that is damaged is no order.
    pub async fn save(self, disk: &dyn Disk, pool: PoolId) -> std::io::Result<()> {
        let Self { last, seen } = self;
        let text =
            format!("{} {} {} {} {}\n", pool.0, last.term, last.index, seen.term, seen.index);
        disk.open(FILE).await?.write_and_sync(vec![(0, vec![text.into()])]).await?;
        disk.sync().await
    }

    pub async fn load(disk: &dyn Disk, pool: PoolId) -> std::io::Result<Option<Self>> {
        let bytes = read_if_present(disk, FILE).await?;
        let text = String::from_utf8_lossy(&bytes);
        let words = text.lines().next().unwrap_or_default().split(' ');
        let numbers: Vec<u64> = words.map_while(|word| word.parse().ok()).collect();
        let [owner, last_term, last, seen_term, seen] = numbers[..] else { return Ok(None) };
        let at = |term, index| Position { term, index };
        Ok((owner == pool.0)
            .then_some(Self { last: at(last_term, last), seen: at(seen_term, seen) }))
    }

    /// Why it must not be carried out, given a round of reports and the news that came with them.
    fn objection(self, node: NodeId, poll: &RecoveryPoll) -> Option<String> {
        let RecoveryPoll { view, reports } = poll;
        let is_better = |(other, report): &(&NodeId, &Report)| match report.is_rebuilding {
            true => (report.log_state.last, **other) > (self.last, node),
            false => report.log_state.last > self.last,
        };
        if poll.has_live_quorum() || reports.values().any(|it| it.activity > Activity::Leaderless) {
            Some("the directory is running".into())
        } else if poll.has_enough_logs() {
            Some("enough voters are back for the directory to resume, which loses nothing".into())
        } else if let Some((other, _)) = reports.iter().find(is_better) {
            Some(format!("node {other} has more of the directory; rebuild it there"))
        } else if view.committed.term > self.seen.term.max(self.last.term) {
            Some(format!(
                "the directory went on to version {} without this node; if that is lost too, \
                 run `saltpan rebuild-directory` again",
                view.membership.numbering.version_of(view.committed.index)
            ))
        } else {
            None
        }
    }
}

/// Carries an order out, or drops it. No replica may run meanwhile, and no store may be in use.
pub(crate) async fn settle(
    shared: &Shared,
    disk: &dyn Disk,
    order: Order,
) -> Result<(), StoreError> {
    let (node, pool) = (shared.config.node, shared.config.pool);
    let contents = recover(disk, pool).await?.contents;
    // Otherwise a start was cut short after it had written the new log, or the log has been lost.
    if let Some(contents) = contents.filter(|contents| contents.last() == order.last) {
        let members = members_in(contents).map_err(std::io::Error::other)?;
        let objection = poll_for_objection(shared, order, &members).await;
        *shared.acceptance.lock() = Acceptance::default();
        match objection {
            Some(why) => tracing::error!(%node, "the directory was NOT rebuilt: {why}"),
            None => write_new_epoch(shared, disk).await?,
        }
        shared.replica.lock().problem = None;
    }
    let contents = recover(disk, pool).await?.contents;
    if let Some(contents) = contents.filter(|it| it.last().epoch() > order.last.epoch()) {
        announce(shared, &contents).await?;
    }
    disk.remove(FILE).await?;
    Ok(disk.sync().await?)
}

/// The members that a log knows of. The node's view may lack them, if the log was put here by hand.
fn members_in(contents: Contents) -> Result<Membership> {
    let mut directory: Directory = schema::decode(&contents.snapshot.directory)?;
    apply_all(&mut directory, &contents.entries);
    Ok(directory.membership().clone())
}

/// Polls until there is an objection, or every member answers or has been named as destroyed. Other
/// voters hold their recovery polls back meanwhile, so the last round is not out of date.
async fn poll_for_objection(shared: &Shared, order: Order, logged: &Membership) -> Option<String> {
    shared.set_problem("the directory is about to be rebuilt, unless the old one answers".into());
    let (node, started) = (shared.config.node, Instant::now());
    loop {
        let has_listened = started.elapsed() >= GRACE_PERIOD;
        let mut addresses = shared.all_addresses();
        let view = shared.view.lock().clone();
        let unheard = logged.members.iter().filter(|it| view.address_on_record(*it.0).is_none());
        addresses.extend(unheard.map(|(_, member)| member.address.clone()));
        let reports = poll_all(shared, &addresses).await;
        if shared.histories.lock().hears_live_rival() || shared.is_halted() {
            return Some("another directory of this pool is running".into());
        }
        // Nobody answers such a node, however many run.
        if let Some(on_record) = shared.recorded_elsewhere() {
            return Some(explain_own(&shared.config, &on_record));
        }
        let poll = RecoveryPoll { view: &shared.view.lock().clone(), reports: &reports };
        if has_listened || poll.has_live_quorum() || poll.has_enough_logs() {
            if let Some(why) = order.objection(node, &poll) {
                return Some(why);
            }
            let awaited = shared.acceptance.lock().review(node, missing(node, &poll, logged));
            shared.set_problem(awaited?);
        }
        sleep(POLL_PAUSE).await;
    }
}

/// The other members that do not answer. One that keeps nothing has no part in any directory.
fn missing(node: NodeId, poll: &RecoveryPoll, logged: &Membership) -> BTreeSet<NodeId> {
    let PoolView { membership, voter_set, .. } = poll.view;
    let newest = if logged.changed > membership.changed { logged } else { membership };
    let members = newest.members.iter().filter(|it| !it.1.keeps_nothing());
    let all = members.map(|(&member, _)| member).chain(voter_set.all_voters());
    all.filter(|member| *member != node && !poll.reports.contains_key(member)).collect()
}

async fn write_new_epoch(shared: &Shared, disk: &dyn Disk) -> Result<(), StoreError> {
    let (node, pool) = (shared.config.node, shared.config.pool);
    set_aside(disk, pool, Aside::Replaced).await?;
    let mut recovered = recover(disk, pool).await?;
    let Some(contents) = recovered.contents.take() else { return Ok(()) };
    let PoolView { committed: seen, voter_set: VoterSet { mut lineage, .. }, .. } =
        shared.view.lock().clone();
    let kept = if is_overtaken(&contents, seen) {
        contents.committed_entries()
    } else {
        &contents.entries
    };
    kept.iter().filter_map(voter_set_in).for_each(|it| lineage.learn(&it.lineage));
    lineage.push(Branch {
        after: seen.index.max(kept_index(&contents, seen)),
        id: shared.host.random() as u32,
        cause: Cause::Rebuild { node, unix_time_s: shared.host.unix_time_s() },
        after_term: 0,
    });
    let (start, directory) = new_epoch(&contents, seen, node).map_err(std::io::Error::other)?;
    let voter_set =
        VoterSet { lineage, ..VoterSet::alone(node, &shared.config.address, start.index) };
    let contents = Contents::starting_at(RaftSnapshot::new(start, voter_set, &directory.freeze()));
    Store::create(disk, pool, &recovered, &contents).await?;
    tracing::warn!(%node, "the directory has been rebuilt, and goes on from version {}", start.index);
    Ok(())
}

/// Puts the new epoch in the node's view, and so in its messages.
async fn announce(shared: &Shared, contents: &Contents) -> Result<(), StoreError> {
    let RaftSnapshot { position, voter_set, directory } = &contents.snapshot;
    let directory: Directory = schema::decode(directory).map_err(std::io::Error::other)?;
    if shared.view.lock().committed.epoch() < position.epoch() {
        shared.view.lock().change_history(0, voter_set.lineage.clone(), *position);
    }
    shared.learn_voter_set(voter_set);
    // Or the recovery poll would wait for the lost nodes, which the old record has as running.
    shared.learn_membership(directory.membership());
    // The order was the operator's word for this one start of a lone voter.
    let consent = Consent { lost: BTreeSet::new(), after: position.index, is_harmless: true };
    shared.consent.lock().give(consent);
    match watermark::flush(shared, *position).await {
        Reply::Saved { .. } => Ok(()),
        _ => Err(std::io::Error::other("the newest commit cannot be saved").into()),
    }
}

/// The directory that goes on from `contents` on `node`, and its first position.
pub(crate) fn new_epoch(
    contents: &Contents,
    seen: Position,
    node: NodeId,
) -> Result<(Position, Directory)> {
    let mut start = seen.max(contents.last()).next_epoch(node).ok_or_else(|| {
        Error::bad_value("this directory has been rebuilt too often; export to a new pool")
    })?;
    let mut directory: Directory = schema::decode(&contents.snapshot.directory)?;
    let (certain, tail) = split(contents, seen);
    apply_all(&mut directory, certain);
    let mut replay = Replay::new(directory);
    for (index, command, steps) in commands_in(tail) {
        // If a later leader replaced such an entry, it has also deleted the shards that it points at.
        let moves_shards = matches!(command, Command::Relocate { .. } | Command::Remap(_));
        if !(moves_shards && is_overtaken(contents, seen)) {
            replay.apply(replay.version_of(index), command, steps);
        }
    }
    let directory = replay.finish(Version(start.index));
    // Entries that could not be decoded have been left out.
    Release::own().check_knows(directory.membership().format.required)?;
    start.index = directory.version().0;
    Ok((start, directory))
}

fn apply_all(directory: &mut Directory, entries: &[Entry]) {
    for (index, command, steps) in commands_in(entries) {
        let _ = directory.apply_within(directory.version_of(index), command, steps);
    }
}

fn commands_in(entries: &[Entry]) -> impl Iterator<Item = (u64, Command, u64)> {
    let normal = entries.iter().filter(|entry| entry.entry_type == EntryType::EntryNormal);
    normal.filter_map(|entry| match schema::decode(&entry.data) {
        Ok(Record::Command(command, steps)) => Some((entry.index, command, steps)),
        _ => None,
    })
}

/// The entries that are known to be committed, and those after them that may be.
fn split(contents: &Contents, seen: Position) -> (&[Entry], &[Entry]) {
    let (entries, committed) = (&contents.entries[..], contents.committed_entries().len());
    // Up to any entry of `seen`'s term, this log is that leader's.
    let is_vouched_for = |it: &Entry| it.term == seen.term && it.index <= seen.index;
    let certain = entries.iter().rposition(is_vouched_for).map_or(0, |at| at + 1).max(committed);
    // No entry of an earlier term is committed at `seen` or after it.
    let is_possible = |it: &&Entry| it.term >= seen.term || it.index < seen.index;
    let (certain, rest) = entries.split_at(certain);
    (certain, &rest[..rest.iter().take_while(is_possible).count()])
}

/// Whether a later leader than any in this log has committed.
fn is_overtaken(contents: &Contents, seen: Position) -> bool {
    seen.term > contents.last().term
}

/// The last version that a rebuild keeps, if only in doubt.
pub(crate) fn kept_index(contents: &Contents, seen: Position) -> u64 {
    let (certain, tail) = split(contents, seen);
    contents.snapshot.position.index + (certain.len() + tail.len()) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_entries_that_may_or_may_not_be_committed_are_in_doubt() {
        let mut contents = Contents::empty();
        contents.entries.extend((1..=9).map(|index| Entry { term: 2, index, ..Entry::default() }));
        contents.hard_state.commit = 6;
        let lengths = |term, index| {
            let (certain, tail) = split(&contents, Position { term, index });
            (certain.len(), tail.len())
        };
        assert_eq!([lengths(1, 3), lengths(2, 8), lengths(2, 20)], [(6, 3), (8, 1), (9, 0)]);
        assert_eq!([lengths(3, 7), lengths(3, 8), lengths(3, 20)], [(6, 0), (6, 1), (6, 3)]);
    }
}
