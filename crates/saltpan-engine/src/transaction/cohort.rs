//! Logs the locks of a node's ranks as one entry, and their commits as another.
//!
//! A *cohort* is those of a user's transactions on this node that declare the same arrays in the same
//! way, in one batch or in none. While it has many, one joint command of each kind is under way for it,
//! and those that come meanwhile make the next. A commit also waits a moment for the other ranks,
//! since tiles that come together are cheaper for the directory. So does the first lock of a step, if the
//! step before had many ranks.
//!
//! A transaction that a joint command has not served sends its own. That is safe even if the joint one
//! lands later, or has landed unheard, since the directory grants and decides each transaction once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use futures::future::join_all;
use saltpan_consensus::on_behalf_of;
use saltpan_proto::directory::{
    Applied, Begun, Command, Commit, JointCommit, JointLock, JointWrite, LockOwner, MAX_JOINT_TXNS,
    MAX_REQUESTER_AXES, Requester,
};
use saltpan_proto::{
    ArrayId, Committed, Declared, Grid, Intent, Opened, Result, Tile, TxnId, User,
};
use saltpan_runtime::Gathering;
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::begin_query::with_intents;
use super::begin_queue::Grant;
use super::linger::{LOOK_SOON, Linger};
use crate::node::{CohortKey, Node, UNTIL_STOPPED};

/// A transaction with more ranges is no rank's part of a step.
const MAX_RANGES: usize = 64;
/// The most runs and tiles in a joint commit. If none lie side by side, it takes about 30 ms to apply.
const MAX_JOINT_ENTRIES: usize = 2048;
/// Locks and commits linger only in a cohort of this many times the least size.
const MORE_PEERS_TO_LINGER: usize = 4;

struct Cohort {
    node: Arc<Node>,
    user: User,
    batch: Option<TxnId>,
    ranges: Vec<(ArrayId, u8)>,
    /// Each of its transactions has a reference.
    size: Arc<()>,
    /// Likewise each that has its locks, and has yet to make its record.
    open: Arc<()>,
    /// How many transactions it is expected to have, and under what key the node remembers that.
    usual_size: (AtomicUsize, CohortKey),
    /// Its last joint lock could take no more, so the step is still beginning.
    was_lock_full: AtomicBool,
    locks: Gathering<(), Requester, Result<JointGrant>>,
    commits: Gathering<(), Record, Committed>,
}

/// With the ranges of any one of its requesters, if they read none.
type JointGrant = (Grant, Option<Arc<Begun>>);

/// A record without its writes, and those as tiles.
type Record = (Commit, Vec<(ArrayId, Tile)>);

/// A transaction's place in its cohort.
pub(super) struct Peer {
    cohort: Arc<Cohort>,
    intents: Vec<Intent>,
    _counted: Arc<()>,
    open: Option<Arc<()>>,
}

impl Peer {
    /// `None` for a transaction that no joint command could serve.
    pub fn join(
        node: &Arc<Node>,
        (user, batch): (&User, Option<TxnId>),
        declared: &[Declared],
    ) -> Option<Self> {
        let appends = |it: &Declared| matches!(it.intent, Intent::Append(_));
        if declared.len() > MAX_RANGES || declared.iter().any(appends) {
            return None;
        }
        let mut intents = Vec::new();
        let ranges = Vec::from_iter(declared.iter().map(|Declared { array, intent }| {
            let place = intents.iter().position(|it| it == intent).unwrap_or_else(|| {
                intents.push(intent.clone());
                intents.len() - 1
            });
            (*array, place as u8)
        }));
        if intents.iter().map(Intent::axes).sum::<usize>() > MAX_REQUESTER_AXES {
            return None;
        }
        let kinds = || intents.iter().map(|it| [it.reads(), it.writes()]).collect();
        let key = |batch| (user.clone(), batch, ranges.clone(), kinds());
        let usual_size = |key| (node.cohort_sizes.get(&key).into(), key);
        let cohort = node.cohorts.get_or_insert(key(batch), || Cohort {
            node: node.clone(),
            user: user.clone(),
            batch,
            ranges: ranges.clone(),
            size: Arc::default(),
            open: Arc::default(),
            usual_size: usual_size(key(None)),
            was_lock_full: false.into(),
            locks: Gathering::default(),
            commits: Gathering::default(),
        });
        let counted = cohort.size.clone();
        if cohort.size() > cohort.least_to_linger().max(cohort.usual_size.0.load(Relaxed)) {
            cohort.expect(cohort.size());
        }
        Some(Self { _counted: counted, cohort, intents, open: None })
    }

    /// It has its locks.
    pub fn opened(self) -> Self {
        Self { open: Some(self.cohort.open.clone()), ..self }
    }

    fn is_among_many(&self) -> bool {
        Arc::strong_count(&self.cohort.size) > self.cohort.node.config.least_packed_ranges
    }

    /// Its grant, and its ranges if it reads none. `None` if it must ask alone.
    pub async fn lock(
        &self,
        txn: TxnId,
        owner: LockOwner,
    ) -> Result<Option<(Grant, Option<Begun>)>> {
        if !self.is_among_many() && !self.cohort.expects_more() {
            return Ok(None);
        }
        let (cohort, (responder, grant)) = (&self.cohort, oneshot::channel());
        let requester = Requester { txn, owner, intents: self.intents.clone() };
        if cohort.locks.push((), (requester, responder)) {
            cohort.node.host.spawn(on_behalf_of(cohort.user.uid, cohort.clone().send_locks()));
        }
        let grant = grant.await.ok().transpose()?;
        let intents = || cohort.ranges.iter().map(|&(_, place)| &self.intents[usize::from(place)]);
        let own = |other: Arc<Begun>| with_intents(&other, intents()).ok();
        Ok(grant.map(|(grant, other)| (grant, other.and_then(own))))
    }

    /// Commits or stages the record of a transaction with these `ranges`. `None` if it must be sent alone.
    pub async fn commit(mut self, commit: &Commit, ranges: &[Opened]) -> Option<Committed> {
        // A mosaic cannot tell external bytes from others.
        let is_external = commit.series.iter().any(|series| series.id.is_external());
        if !self.is_among_many() || weight_of(commit) > MAX_JOINT_ENTRIES / 4 || is_external {
            return None;
        }
        let mut tiles = Vec::new();
        for write in &commit.writes {
            let grid = Grid::of(&ranges.iter().find(|it| it.array.id == write.array)?.array.spec);
            let runs = write.pieces.iter().map(|it| grid.tile_of_run(it));
            tiles.extend(runs.chain(write.tiles.iter().cloned()).map(|it| (write.array, it)));
        }
        let (cohort, (responder, committed)) = (&self.cohort, oneshot::channel());
        let is_first = cohort.commits.push((), ((commit.clone(), tiles), responder));
        self.open.take();
        if is_first {
            cohort.node.host.spawn(on_behalf_of(cohort.user.uid, cohort.clone().send_commits()));
        }
        committed.await.ok()
    }
}

impl Cohort {
    fn size(&self) -> usize {
        Arc::strong_count(&self.size) - 1
    }

    fn least_to_linger(&self) -> usize {
        MORE_PEERS_TO_LINGER * self.node.config.least_packed_ranges
    }

    fn expect(&self, size: usize) {
        self.usual_size.0.store(size, Relaxed);
        self.node.cohort_sizes.set(&self.usual_size.1, size);
    }

    /// Whether a step of many ranks is beginning, and some have yet to come.
    fn expects_more(&self) -> bool {
        self.usual_size.0.load(Relaxed) > self.size().max(self.least_to_linger())
            && (Arc::strong_count(&self.open) == 1 || self.was_lock_full.load(Relaxed))
    }

    async fn send_locks(self: Arc<Self>) {
        loop {
            // A wait in vain is not repeated: threads that take turns would each have one.
            if !linger(|| self.locks.len(()), || self.expects_more()).await {
                self.expect(self.size());
            }
            let Some(group) = self.locks.next_group((), MAX_JOINT_TXNS, |_| 1) else { return };
            self.was_lock_full.store(group.len() == MAX_JOINT_TXNS, Relaxed);
            let (requesters, responders): (_, Vec<_>) = group.into_iter().unzip();
            let (user, batch, ranges) = (self.user.clone(), self.batch, self.ranges.clone());
            let joint = JointLock { user, batch, ranges, requesters };
            match self.node.submit(Command::JointLock(joint)).await {
                Ok(Applied::GrantedJointly { version, granted, first_begun }) => {
                    let peers = granted.iter().filter(|&&it| it).count();
                    let grant = (Grant { version, peers }, first_begun.map(Arc::new));
                    for (responder, _) in responders.into_iter().zip(granted).filter(|it| it.1) {
                        self.node.count("locks_joint", 1);
                        drop(responder.send(Ok(grant.clone())));
                    }
                }
                Ok(_) => {}
                // Those that came meanwhile have watched the same silence.
                Err(silence) => {
                    let later = self.locks.take_all(()).into_iter().map(|(_, it)| it);
                    let all = responders.into_iter().chain(later);
                    all.for_each(|it| drop(it.send(Err(silence.clone()))));
                }
            }
        }
    }

    async fn send_commits(self: Arc<Self>) {
        let weigh = |(it, _): &Record| weight_of(it).max(MAX_JOINT_ENTRIES / MAX_JOINT_TXNS);
        loop {
            let has_open =
                || self.size() >= self.least_to_linger() && Arc::strong_count(&self.open) > 1;
            linger(|| self.commits.len(()), has_open).await;
            let Some(group) = self.commits.next_group((), MAX_JOINT_ENTRIES, weigh) else { return };
            let (records, mut responders): (_, Vec<_>) = group.into_iter().unzip();
            let command = Command::JointCommit(self.join_records(records));
            let answer = tokio::select! {
                biased;
                answer = self.node.control.submit(command, UNTIL_STOPPED) => answer,
                _ = join_all(responders.iter_mut().map(oneshot::Sender::closed)) => continue,
            };
            if let Ok(Ok(Applied::Committed(committed))) = answer {
                self.node.count("commits_joint", responders.len() as u64);
                responders.into_iter().for_each(|it| drop(it.send(committed.clone())));
            }
        }
    }

    fn join_records(&self, mut records: Vec<Record>) -> JointCommit {
        records.sort_unstable_by_key(|(commit, _)| commit.txn);
        let (mut txns, mut lengths) = (Vec::new(), Vec::new());
        let (mut series, mut incarnations) = (BTreeMap::new(), BTreeSet::new());
        let mut writes = BTreeMap::<_, Vec<_>>::new();
        for ((commit, tiles), place) in records.into_iter().zip(0..) {
            txns.push(commit.txn);
            series.extend(commit.series.into_iter().map(|it| (it.id, it)));
            incarnations.extend(commit.incarnations);
            for seen in commit.lengths {
                lengths.extend((!lengths.contains(&seen)).then_some(seen));
            }
            // An array that was only locked is named too, since its deletion refuses the commit.
            commit.writes.iter().for_each(|write| _ = writes.entry(write.array).or_default());
            for (array, tile) in tiles {
                writes.entry(array).or_default().push((place, tile));
            }
        }
        let writes = writes.into_iter().map(|(array, mut tiles)| {
            tiles.sort_unstable_by_key(|(_, tile): &(_, Tile)| tile.span.start);
            JointWrite { array, tiles }
        });
        JointCommit {
            txns,
            user: self.user.clone(),
            batch: self.batch,
            writes: writes.collect(),
            series: series.into_values().collect(),
            incarnations: incarnations.into_iter().collect(),
            lengths,
        }
    }
}

/// Waits while other ranks are expected, and keep coming. False if it gives them up.
async fn linger(count: impl Fn() -> usize, expects_more: impl Fn() -> bool) -> bool {
    let (mut linger, mut last) = (Linger::start(), 0);
    while let arrived @ 1..MAX_JOINT_TXNS = count()
        && expects_more()
    {
        if std::mem::replace(&mut last, arrived) < arrived {
            linger.note_arrival();
        }
        if linger.is_over(arrived) {
            return false;
        }
        sleep(LOOK_SOON).await;
    }
    true
}

/// About what a record takes to log and apply, in runs and tiles.
fn weight_of(commit: &Commit) -> usize {
    let entries = commit.writes.iter().map(|write| write.pieces.len() + write.tiles.len());
    entries.chain(commit.series.iter().map(|it| it.count() as usize / 8)).sum()
}
