//! A rebuild is provisional. The operator's command only leaves an [`Order`] beside the log. At its
//! next start the node polls the others, and carries the order out unless the old directory lives.

use std::collections::BTreeMap;
use std::time::Duration;

use raft::prelude::{Entry, EntryType};
use saltpan_directory::Directory;
use saltpan_proto::directory::{Command, Maintenance};
use saltpan_proto::{Error, NodeId, PoolId, Result, Version, codec};
use saltpan_runtime::Disk;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::lineage::{Branch, Cause};
use crate::pool_view::PoolView;
use crate::recovery_poll::RecoveryPoll;
use crate::shared::Shared;
use crate::store::{
    Aside, Contents, RaftSnapshot, Store, StoreError, read_if_present, recover, set_aside,
    voter_set_in,
};
use crate::supervisor::{GRACE_PERIOD, poll_all};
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
                view.committed.index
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
    let last = recover(disk, pool).await?.contents.map(|contents| contents.last());
    // Otherwise a start was cut short after it had written the new log, or the log has been lost.
    if last == Some(order.last) {
        match poll_for_objection(shared, order).await {
            Some(why) => tracing::error!(%node, "the directory was NOT rebuilt: {why}"),
            None => write_new_epoch(shared, disk).await?,
        }
    }
    let contents = recover(disk, pool).await?.contents;
    if let Some(contents) = contents.filter(|it| it.last().epoch() > order.last.epoch()) {
        announce(shared, &contents).await?;
    }
    disk.remove(FILE).await?;
    Ok(disk.sync().await?)
}

/// Other voters hold their recovery polls back meanwhile, so the last round is not out of date.
async fn poll_for_objection(shared: &Shared, order: Order) -> Option<String> {
    shared.set_problem("the directory is about to be rebuilt, unless the old one answers".into());
    let started = Instant::now();
    loop {
        let is_last = started.elapsed() >= GRACE_PERIOD;
        let reports: BTreeMap<_, _> = poll_all(shared, &shared.all_addresses()).await.reports;
        if shared.histories.lock().hears_live_rival() || shared.is_halted() {
            return Some("another directory of this pool is running".into());
        }
        let poll = RecoveryPoll { view: &shared.view.lock().clone(), reports: &reports };
        if is_last || poll.has_live_quorum() || poll.has_enough_logs() {
            return order.objection(shared.config.node, &poll);
        }
        sleep(POLL_PAUSE).await;
    }
}

async fn write_new_epoch(shared: &Shared, disk: &dyn Disk) -> Result<(), StoreError> {
    let (node, pool) = (shared.config.node, shared.config.pool);
    set_aside(disk, pool, Aside::Replaced).await?;
    let mut recovered = recover(disk, pool).await?;
    let Some(contents) = recovered.contents.take() else { return Ok(()) };
    let PoolView { committed: seen, voter_set: VoterSet { mut lineage, .. }, .. } =
        shared.view.lock().clone();
    let kept = kept_entries(&contents, seen);
    kept.iter().filter_map(voter_set_in).for_each(|it| lineage.learn(&it.lineage));
    lineage.push(Branch {
        after: seen.index.max(kept_index(&contents, seen)),
        id: shared.host.random() as u32,
        cause: Cause::Rebuild { node, unix_time_s: shared.host.unix_time_s() },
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
    let directory: Directory = codec::decode(directory).map_err(std::io::Error::other)?;
    if shared.view.lock().committed.epoch() < position.epoch() {
        shared.view.lock().change_history(0, voter_set.lineage.clone(), *position);
    }
    shared.learn_voter_set(voter_set);
    // Or the recovery poll would wait for the lost nodes, which the old record has as running.
    shared.learn_membership(directory.membership());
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
        Error::BadValue("this directory has been rebuilt too often; export to a new pool".into())
    })?;
    let mut directory: Directory = codec::decode(&contents.snapshot.directory)?;
    let (committed, tail) =
        kept_entries(contents, seen).split_at(contents.committed_entries().len());
    apply_all(&mut directory, committed);
    let certain = directory.freeze();
    apply_all(&mut directory, tail);
    // Every node must join again: what it holds, and what it has open, may be ahead of this log.
    for (node, member) in directory.membership().members.clone() {
        let expire =
            Command::Maintenance(Maintenance::Expire { node, incarnation: member.incarnation });
        let _ = directory.apply(Version(start.index), expire);
        start.index += 1;
    }
    directory.forget_uncertain_outcomes(&certain);
    directory.advance(Version(start.index));
    Ok((start, directory))
}

fn apply_all(directory: &mut Directory, entries: &[Entry]) {
    for entry in entries {
        if entry.entry_type == EntryType::EntryNormal
            && let Ok(Record::Command(command, steps)) = codec::decode(&entry.data)
        {
            let _ = directory.apply_within(Version(entry.index), command, steps);
        }
    }
}

/// Entries that the survivor did not know to be committed may have been, so they are kept. But not
/// if a later leader has committed: that may have replaced them, and told users that they were refused.
fn kept_entries(contents: &Contents, seen: Position) -> &[Entry] {
    if seen.term > contents.last().term { contents.committed_entries() } else { &contents.entries }
}

/// The last version that a rebuild keeps.
pub(crate) fn kept_index(contents: &Contents, seen: Position) -> u64 {
    contents.snapshot.position.index + kept_entries(contents, seen).len() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tail_that_a_later_leader_may_have_refused_is_not_kept() {
        let mut contents = Contents::empty();
        contents.entries.extend((1..=9).map(|index| Entry { term: 2, index, ..Entry::default() }));
        contents.hard_state.commit = 6;
        let kept = |term| kept_index(&contents, Position { term, index: 8 });
        assert_eq!((kept(2), kept(3)), (9, 6));
    }
}
