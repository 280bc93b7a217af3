//! Admission control: the node's memory for connections, calls and transactions, shared among users.
//!
//! Whatever a program makes the node keep holds a [`Charge`] until it is dropped. Users share by the
//! rule of [`saltpan_proto::share`], so one who takes all it can leaves enough for the others.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use saltpan_engine::Engine;
use saltpan_proto::share::{Limit, is_within_share};
use saltpan_proto::{Error, Result, User};
use saltpan_runtime::{Counter, PooledShares};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use crate::plan_room::PlanRoom;
use crate::rate_limit::RateLimiter;
use crate::session::ending::Endings;
use crate::threads::{ThreadShare, Threads};
use crate::turns::Turns;

const MIB: u64 = 1 << 20;
/// How long a call waits for its user's earlier calls to make room.
const WAIT_FOR_ROOM: Duration = Duration::from_secs(2);
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(2);

/// For how long some memory is held. The number is the factor of the share rule: a user may hold that
/// many times the memory that is still free.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Term {
    /// For as long as the program likes.
    Long = 3,
    /// Until the node has done some work. A user whose share is full can still finish what it began.
    Short = 7,
}

pub(crate) struct Admission {
    engine: Engine,
    memory_bytes: u64,
    threads: Arc<Threads>,
    /// Locked for every change of it or of a user's part.
    held_bytes: Arc<Mutex<u64>>,
    /// One small entry for each user who has ever connected.
    shares: Mutex<HashMap<u32, Arc<UserShare>>>,
    /// See the same fields of [`UserShare`].
    lookups: Arc<PooledShares<u32>>,
    statuses: Arc<PooledShares<u32>>,
    loads: Arc<PooledShares<u32>>,
    plans: Arc<PooledShares<u32>>,
}

impl Admission {
    pub fn new(engine: Engine, memory_bytes: u64) -> Self {
        let workers = tokio::runtime::Handle::current().metrics().num_workers();
        let threads = Threads::new(engine.host().clone(), workers);
        let (lookups, loads) = (memory_bytes / (128 * MIB), memory_bytes / (8 * MIB));
        let (lookups, plan_bytes) = (lookups.clamp(2, 32), (memory_bytes / 16).max(4 * MIB));
        Self {
            engine,
            memory_bytes,
            threads,
            held_bytes: Arc::default(),
            shares: Mutex::default(),
            lookups: PooledShares::new(lookups, 8 * lookups).for_work_that_may_hang().into(),
            statuses: PooledShares::new(2, 16).into(),
            loads: PooledShares::new(loads.clamp(32, 1024), 3 * loads.clamp(20, 1024))
                .for_work_that_may_hang()
                .into(),
            plans: PooledShares::new(plan_bytes, 2 * plan_bytes).into(),
        }
    }

    pub fn share_of(&self, user: &User) -> Arc<UserShare> {
        let room_bytes = (self.memory_bytes / 8).clamp(16 * MIB, 1024 * MIB);
        let heap_claims = (self.memory_bytes / (128 * MIB)).clamp(4, 32);
        let new = || {
            Arc::new(UserShare {
                uid: user.uid,
                engine: self.engine.clone(),
                room_bytes: room_bytes + if user.operator { room_bytes / 8 } else { 0 },
                all_held_bytes: self.held_bytes.clone(),
                held_bytes: Counter::default(),
                waiting: tokio::sync::Mutex::default(),
                reading: tokio::sync::Mutex::default(),
                threads: self.threads.share_of(user.uid),
                rate_limit: RateLimiter::new(room_bytes / 4),
                endings: Endings::new(),
                lookups: Turns::new(&self.lookups, user.uid),
                statuses: Turns::new(&self.statuses, user.uid),
                heap_claims: Semaphore::new(heap_claims as usize),
                loads: Turns::new(&self.loads, user.uid),
                plans: PlanRoom::new(Turns::new(&self.plans, user.uid)),
            })
        };
        self.shares.lock().entry(user.uid).or_insert_with(new).clone()
    }
}

/// What all the connections of one user share.
pub(crate) struct UserShare {
    uid: u32,
    engine: Engine,
    /// For all users together. An operator has a little more, which is its reserve.
    room_bytes: u64,
    all_held_bytes: Arc<Mutex<u64>>,
    held_bytes: Counter,
    /// Its calls wait for room one at a time.
    waiting: tokio::sync::Mutex<()>,
    reading: tokio::sync::Mutex<()>,
    pub threads: ThreadShare,
    pub rate_limit: RateLimiter,
    pub endings: Endings,
    /// For calls whose answers may be large, and cannot be charged until they have come.
    pub lookups: Turns,
    /// Likewise. `status` must answer while those wait for a directory that has stopped.
    pub statuses: Turns,
    /// Claims are decided one at a time, so one user may queue only a few.
    pub heap_claims: Semaphore,
    /// For reads, which would otherwise fill the node's memory, and the queues of disks and peers.
    pub loads: Turns,
    /// Taken after a turn of `loads`, never before.
    pub plans: PlanRoom,
}

impl UserShare {
    /// A charge of nothing, to be grown.
    pub fn open(self: &Arc<Self>) -> Charge {
        Charge { share: self.clone(), bytes: 0 }
    }

    pub fn charge(self: &Arc<Self>, bytes: u64, term: Term) -> Result<Charge> {
        let mut charge = self.open();
        charge.resize(bytes, term).map(|()| charge)
    }

    /// Buffers on both sides of the socket, and one small call. A large node charges more, which
    /// bounds its descriptors and mappings.
    pub fn connection_bytes(&self) -> u64 {
        (self.room_bytes / 2048).max(96 << 10)
    }

    /// The task of a call. A large node charges more, which bounds its queues.
    pub fn call_bytes(&self) -> u64 {
        (self.room_bytes / 32_768).max(4 << 10)
    }

    /// A version of one array. A large node charges more, which bounds its heartbeats.
    pub fn pin_bytes(&self) -> u64 {
        (self.room_bytes >> 19).max(256)
    }

    /// No message may take more once it is decoded.
    pub fn most_message_bytes(&self) -> u64 {
        (self.room_bytes / 2).min(64 * MIB)
    }

    /// Lets other tasks run, and then does some work. The user's busy connections pass here one at
    /// a time, so together they get no more of the node's threads than one would.
    pub async fn in_turn<T>(&self, work: impl FnOnce() -> T) -> T {
        let _turn = self.reading.lock().await;
        tokio::task::yield_now().await;
        work()
    }

    fn refuse(&self) -> Error {
        self.engine.note_refusal(self.uid, Limit::NodeMemory, &self.held_bytes);
        Error::unavailable(Limit::NodeMemory.reached_by(self.uid))
    }
}

/// Some of a user's share, until it is dropped.
pub(crate) struct Charge {
    share: Arc<UserShare>,
    bytes: u64,
}

impl Charge {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Moves all of it into a charge of its own.
    pub fn take(&mut self) -> Self {
        Self { share: self.share.clone(), bytes: std::mem::take(&mut self.bytes) }
    }

    /// Shrinking never fails.
    pub fn resize(&mut self, bytes: u64, term: Term) -> Result<()> {
        if self.try_resize(bytes, Some(term)) { Ok(()) } else { Err(self.share.refuse()) }
    }

    /// [`Self::resize`], for a caller that can wait a little.
    pub async fn wait_to_resize(&mut self, bytes: u64, term: Term) -> Result<()> {
        if self.try_resize(bytes, Some(term)) {
            return Ok(());
        }
        let (share, deadline) = (self.share.clone(), Instant::now() + WAIT_FOR_ROOM);
        let _turn = share.waiting.lock().await;
        while Instant::now() < deadline && !self.try_resize(bytes, Some(term)) {
            sleep(LOOK_AGAIN_AFTER).await;
        }
        self.resize(bytes, term)
    }

    /// For memory that is in use already, and that another charge has bounded.
    pub fn set(&mut self, bytes: u64) {
        self.try_resize(bytes, None);
    }

    /// Resizes if the share allows, without counting a failure as a refusal.
    pub fn try_resize(&mut self, bytes: u64, term: Option<Term>) -> bool {
        let UserShare { all_held_bytes, held_bytes, room_bytes, .. } = &*self.share;
        let mut all_held_bytes = all_held_bytes.lock();
        let resized = |sum: u64| (sum - self.bytes).saturating_add(bytes);
        let (held, total) = (resized(held_bytes.get()), resized(*all_held_bytes));
        let fits = bytes <= self.bytes
            || term.is_none_or(|term| is_within_share(held, total, *room_bytes, term as u64));
        if fits {
            held_bytes.set(held);
            (*all_held_bytes, self.bytes) = (total, bytes);
        }
        fits
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set(0);
    }
}
