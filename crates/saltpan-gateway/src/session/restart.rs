//! Sessions across a restart: bringing them to rest when the node stops, and keeping what the last
//! process handed over until its programs return.

use std::collections::{HashMap, HashSet};
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use saltpan_engine::{Engine, Handover, Transaction, Unclaimed};
use saltpan_proto::TxnId;
use saltpan_proto::local::{Call, Claim};
use saltpan_proto::status::Dependant;
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedRwLockReadGuard, RwLock, SetOnce};
use tokio::time::{sleep, timeout};

use super::inheritance::Inheritable;
use super::transaction::Transactions;
use crate::teams::SavedTeam;

/// How long the calls under way have to end when the node stops.
const REST_WITHIN: Duration = Duration::from_secs(3);
/// How long ranges are kept for a process that exists and has not connected: it may be suspended.
const KEPT_FOR: Duration = Duration::from_secs(300);
/// A process that is running makes its first claim, and each next one, within this long.
const CLAIMED_WITHIN: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Stands for a process in another pid namespace, or for a forked child.
pub(super) const UNKNOWN_PID: u32 = 0;

/// A range, as its program knows it.
type Name = (TxnId, u32);
/// For each user and process that has ranges kept: how long ago it last connected or claimed, or was found gone.
type Claimants = Mutex<HashMap<(u32, u32), Option<Duration>>>;

/// What a node that stops cleanly leaves its next process.
#[derive(Debug, Serialize, Deserialize)]
pub struct Parting {
    /// For the engine.
    pub handover: Handover,
    /// For the gateway.
    pub sessions: SavedSessions,
}

/// What the gateway needs to take its programs back.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct SavedSessions {
    /// For each range, the id of the last store that the node had started on.
    last_stores: HashMap<Name, u64>,
    pub(crate) teams: Vec<SavedTeam>,
}

struct Kept {
    range: Unclaimed,
    last_store: Option<u64>,
}

/// The ranges whose programs have yet to come back for them.
pub(crate) struct HandedOver(Weak<Mutex<HashMap<(u32, Name), Kept>>>);

impl HandedOver {
    /// One for each range.
    pub fn needs(&self) -> Vec<Dependant> {
        let Some(kept) = self.0.upgrade() else { return Vec::new() };
        let needs = |Kept { range, .. }: &Kept| Dependant {
            uid: range.uid,
            pid: range.pid,
            transactions: 1,
            ..Dependant::default()
        };
        kept.lock().values().map(needs).collect()
    }
}

pub(crate) struct Restart {
    /// Read by each call that changes what would be handed over, until its answer is written.
    changing: Arc<RwLock<()>>,
    kept: Arc<Mutex<HashMap<(u32, Name), Kept>>>,
    claimants: Arc<Claimants>,
    has_joined: Arc<SetOnce<()>>,
}

impl Restart {
    pub fn new(engine: &Engine, unclaimed: Vec<Unclaimed>, saved: &SavedSessions) -> Self {
        let keep = |range: Unclaimed| {
            let last_store = saved.last_stores.get(&range.name).copied();
            ((range.uid, range.name), Kept { range, last_store })
        };
        let known = unclaimed.iter().filter(|range| range.pid != UNKNOWN_PID);
        let claimants = Arc::new(Mutex::new(known.map(|it| ((it.uid, it.pid), None)).collect()));
        let kept = Arc::new(Mutex::new(unclaimed.into_iter().map(keep).collect()));
        engine.host().spawn(expire(engine.clone(), Arc::downgrade(&kept), Arc::clone(&claimants)));
        let has_joined = Arc::new(SetOnce::new());
        let (joining, joined) = (engine.clone(), has_joined.clone());
        engine.host().spawn(async move {
            joining.ready().await;
            let _ = joined.set(());
        });
        Self { changing: Arc::default(), kept, claimants, has_joined }
    }

    pub fn handed_over(&self) -> HandedOver {
        HandedOver(Arc::downgrade(&self.kept))
    }

    /// Waits until this process has first come into service. A lease that it loses later does not count.
    pub(super) async fn joined(&self) {
        self.has_joined.wait().await;
    }

    /// Notes that a process has connected, or is still claiming.
    pub(super) fn note_return(&self, uid: u32, pid: u32) {
        self.claimants.lock().entry((uid, pid)).and_modify(|seen| *seen = Some(Duration::ZERO));
    }

    /// False if a claim is for a range that is kept, and that shows committed bytes.
    pub(super) fn is_self_contained(&self, uid: u32, claim: &Claim) -> bool {
        self.kept
            .lock()
            .get(&(uid, (claim.from, claim.range)))
            .is_none_or(|it| it.range.is_self_contained())
    }

    /// Gives a user a range of theirs, once. A store that the node had started on may have changed its
    /// slot, or have been overtaken, so a program that would send such a one again gets nothing.
    pub(super) fn take(&self, uid: u32, claim: &Claim) -> Option<Transaction> {
        let kept = self.kept.lock().remove(&(uid, (claim.from, claim.range)))?;
        claim
            .resends_from
            .is_none_or(|first| kept.last_store < Some(first))
            .then(|| kept.range.claim())
    }

    /// Drops what was handed over of a transaction with no ranges, whose program has pinned that again.
    pub(super) fn release_pins(&self, uid: u32, earlier: TxnId) {
        self.kept.lock().remove(&(uid, (earlier, 0)));
    }

    /// Must come before a call is started. Keep the result until its answer is written. Once the node is
    /// stopping, a call that changes anything waits here for ever, with those behind it.
    pub(super) async fn admit(
        &self,
        transactions: &Transactions,
        id: u64,
        call: &Call,
    ) -> Option<OwnedRwLockReadGuard<()>> {
        let stored = match call {
            Call::Store { range, .. } | Call::Scatter { range, .. } => Some(*range),
            Call::Clear { .. }
            | Call::StoreExternal { .. }
            | Call::Commit { .. }
            | Call::CommitRevised { .. }
            | Call::Catalog { .. }
            | Call::Salvage { .. }
            | Call::BeginSpill { .. }
            | Call::Inherit { .. }
            | Call::Reclaim { .. } => None,
            _ => return None,
        };
        let changing = self.changing.clone().read_owned().await;
        if let Some((txn, range)) = stored.and_then(|range| transactions.range(range).ok()) {
            txn.ranges[range].last_store.fetch_max(id, Ordering::SeqCst);
        }
        Some(changing)
    }

    /// Keep the result while a transaction that has begun is given to its program. A begin may wait for
    /// locks, so it is not [admitted](Self::admit) as a whole.
    pub(super) async fn admit_begun(&self) -> OwnedRwLockReadGuard<()> {
        self.changing.clone().read_owned().await
    }

    /// Brings the sessions to rest for good, and describes their transactions. The process must then exit.
    pub async fn part(
        &self,
        engine: &Engine,
        open: &Inheritable,
        teams: Vec<SavedTeam>,
    ) -> Parting {
        // The lock is fair, so from its first poll on it lets no more calls in.
        let mut rest = Box::pin(self.changing.clone().write_owned());
        let rested = match timeout(REST_WITHIN / 3, &mut rest).await {
            Err(_) => {
                open.all().iter().for_each(|(_, txn)| txn.engine.doom_for_restart());
                timeout(REST_WITHIN * 2 / 3, &mut rest).await
            }
            rested => rested,
        };
        let (open, kept) = (open.all(), std::mem::take(&mut *self.kept.lock()));
        let (mut all, mut last_stores) = (Vec::new(), HashMap::new());
        for (pid, txn) in &open {
            // A store that ends from now on would be answered, and be missing from the handover.
            if txn.ranges.iter().all(|range| range.write_order.is_idle()) {
                let id = txn.engine.id();
                all.push(((id, 0), *pid, &txn.engine));
                let ids = txn.ranges.iter().map(|range| range.last_store.load(Ordering::SeqCst));
                last_stores.extend((0..).map(|position| (id, position)).zip(ids));
            }
        }
        for Kept { range, last_store, .. } in kept.values() {
            all.push((range.name, range.pid, &*range.txn));
            last_stores.extend(last_store.map(|id| (range.name, id)));
        }
        let handover = engine.hand_over(&all).await;
        std::mem::forget((rest, rested, open, kept));
        Parting { handover, sessions: SavedSessions { last_stores, teams } }
    }
}

/// Drops the ranges that nobody will come for. Only time in which the node runs and is in service counts.
async fn expire(
    engine: Engine,
    kept: Weak<Mutex<HashMap<(u32, Name), Kept>>>,
    claimants: Arc<Claimants>,
) {
    let count = engine.host().metrics().counter("unclaimed_ranges");
    engine.ready().await;
    let mut waited = Duration::ZERO;
    while let Some(all) = kept.upgrade() {
        let is_expected = |(&(uid, pid), quiet): (&(u32, u32), &mut Option<Duration>)| {
            if !may_exist(pid) {
                quiet.get_or_insert_default();
            }
            let is_expected = quiet.is_none_or(|it| it < CLAIMED_WITHIN);
            *quiet = quiet.map(|it| it + LOOK_EVERY);
            is_expected.then_some((uid, pid))
        };
        let expected: HashSet<_> = claimants.lock().iter_mut().filter_map(is_expected).collect();
        all.lock().retain(|_, Kept { range, .. }| {
            waited < KEPT_FOR
                && (range.pid == UNKNOWN_PID || expected.contains(&(range.uid, range.pid)))
        });
        all.lock().shrink_to_fit();
        count.set(all.lock().len() as u64);
        if count.get() == 0 {
            return;
        }
        drop(all);
        sleep(LOOK_EVERY).await;
        engine.ready().await;
        waited += LOOK_EVERY;
    }
}

fn may_exist(pid: u32) -> bool {
    let pid = rustix::process::Pid::from_raw(pid.cast_signed());
    pid.is_none_or(|pid| rustix::process::test_kill_process(pid) != Err(rustix::io::Errno::SRCH))
}
