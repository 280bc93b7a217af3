//! Anything that may commit once: a write transaction, a catalog change, a repair.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::FutureExt;
use saltpan_consensus::{Freshness, on_behalf_of};
use saltpan_proto::directory::{Applied, Command, LockOwner, Query};
use saltpan_proto::share::Limit;
use saltpan_proto::{Error, Incarnation, Result, TxnId, User};
use saltpan_runtime::Counter;
use tokio::time::timeout;

use super::aborts::Backlog;
use crate::calls::{Backoff, unpack};
use crate::node::{DIRECTORY_TIMEOUT, IN_ITS_TURN, Node};

/// An id that can commit. Unless it did, dropping it closes it in the directory, which frees its
/// locks and turns its shards into garbage.
pub(crate) struct Job {
    node: Arc<Node>,
    id: TxnId,
    /// The one in which it can commit. That is its id's, unless it is an adopted batch.
    incarnation: Incarnation,
    /// Absent for a task.
    uid: Option<u32>,
    /// Set if it may hold locks.
    owner: Option<LockOwner>,
    /// Whether a drain of this node waits for it.
    holds_up_drain: bool,
    ended: AtomicBool,
    committed: AtomicBool,
    surrendered: AtomicBool,
}

impl Job {
    /// A write transaction, which a drain of this node waits for.
    pub async fn start_writer(node: &Arc<Node>, user: &User) -> Result<Self> {
        let mut job = Self::start(node, Some(user.uid)).await?;
        node.lease.open_writers.fetch_add(1, Ordering::Relaxed);
        node.lease.writers.lock().insert(job.id);
        job.holds_up_drain = true;
        Ok(job)
    }

    /// A writer that will ask for locks. It waits until its thread's earlier jobs have let go of
    /// theirs, or the directory would see a thread that waits for itself.
    pub async fn start_locking(node: &Arc<Node>, user: &User, owner: LockOwner) -> Result<Self> {
        let mut releasing = node.lease.releasing.subscribe();
        let released = releasing.wait_for(|owners| !owners.contains(&owner)).map(drop);
        if node.control.wait_for(released, IN_ITS_TURN).await.is_none() {
            return Err(why_not_in_service(node).await);
        }
        let mut job = Self::start_writer(node, user).await?;
        job.owner = Some(owner);
        Ok(job)
    }

    pub async fn start_catalog_change(node: &Arc<Node>, user: &User) -> Result<Self> {
        Self::start(node, Some(user.uid)).await
    }

    pub async fn start_task(node: &Arc<Node>) -> Result<Self> {
        Self::start(node, None).await
    }

    async fn start(node: &Arc<Node>, uid: Option<u32>) -> Result<Self> {
        if let Some(uid) = uid {
            wait_for_aborts(node, uid).await?;
        }
        let incarnation = Self::wait_for_service(node).await?;
        let id = node.ids.next(node.config.node, incarnation, uid);
        Ok(Self::new(node, id, id.incarnation, uid))
    }

    /// A job that places a pack for `user`'s transactions. `None` if the node has no lease.
    pub fn start_pack(node: &Arc<Node>, user: &User) -> Option<Self> {
        let id = node.ids.next_pack(node.config.node, node.lease.incarnation()?, user.uid);
        node.lease.writers.lock().insert(id);
        Some(Self::new(node, id, id.incarnation, Some(user.uid)))
    }

    /// Takes over an earlier process's batch, which the directory has said in `incarnation` is open.
    pub fn adopt(
        node: &Arc<Node>,
        id: TxnId,
        incarnation: Incarnation,
        (uid, owner): (u32, LockOwner),
    ) -> Result<Self> {
        if !node.lease.adopted_batches.lock().insert(id) {
            return Err(Error::already_exists(format!(
                "another program has taken over batch {id}"
            )));
        }
        node.ids.adopt(id, uid);
        node.lease.open_writers.fetch_add(1, Ordering::Relaxed);
        node.lease.news.notify_one();
        let mut job = Self::new(node, id, incarnation, Some(uid));
        (job.owner, job.holds_up_drain) = (Some(owner), true);
        Ok(job)
    }

    fn new(node: &Arc<Node>, id: TxnId, incarnation: Incarnation, uid: Option<u32>) -> Self {
        Self {
            node: node.clone(),
            id,
            incarnation,
            uid,
            owner: None,
            holds_up_drain: false,
            ended: false.into(),
            committed: false.into(),
            surrendered: false.into(),
        }
    }

    /// Sends a task's one record. If that fails, the task is handed out again.
    pub async fn publish(&self, record: Command) -> Result<()> {
        unpack!(self.node.submit(record).await?, Applied::Committed(_) => self.mark_committed())
    }

    /// The node's incarnation, once it is in service.
    pub async fn wait_for_service(node: &Node) -> Result<Incarnation> {
        match timeout(DIRECTORY_TIMEOUT, node.lease.ready()).await {
            Ok(incarnation) => Ok(incarnation),
            Err(_) => Err(why_not_in_service(node).await),
        }
    }

    pub fn id(&self) -> TxnId {
        self.id
    }

    /// Whether it is known that this job can no longer commit, because its node's incarnation is over.
    pub fn has_lapsed(&self) -> bool {
        self.node.lease.incarnation() != Some(self.incarnation)
    }

    pub fn mark_committed(&self) {
        self.committed.store(true, Ordering::Relaxed);
        self.mark_ended();
    }

    /// Frees the job's locks without waiting, and refuses it unless it has committed.
    pub fn refuse_in_background(&self) {
        self.insist(Command::Refuse { txn: self.id });
        self.mark_ended();
    }

    /// Waits until its thread has no job whose locks are still being freed.
    pub async fn released(&self) {
        let mut releasing = self.node.lease.releasing.subscribe();
        let _ = releasing.wait_for(|owners| owners.iter().all(|&it| Some(it) != self.owner)).await;
    }

    /// Its end call has come.
    pub fn note_ending(&self) {
        let mut ending = self.node.lease.ending.lock();
        ending.extend(self.owner.filter(|_| !self.has_ended()).map(|it| (it, self.id.sequence)));
    }

    /// Whether a thread has a job that will let go of its locks without another call.
    pub fn is_any_ending(node: &Node, owner: LockOwner) -> bool {
        node.lease.ending.lock().range((owner, 0)..=(owner, u64::MAX)).next().is_some()
    }

    pub fn has_ended(&self) -> bool {
        self.ended.load(Ordering::Relaxed)
    }

    pub fn may_hold_locks(&self) -> bool {
        self.owner.is_some() && !self.has_ended()
    }

    /// Frees the locks of a job that is open, but cannot get on.
    pub fn surrender(&self) {
        if self.may_hold_locks() {
            self.surrendered.store(true, Ordering::Relaxed);
            self.node.count("locks_surrendered", 1);
            self.refuse_in_background();
        }
    }

    pub fn has_surrendered(&self) -> bool {
        self.surrendered.load(Ordering::Relaxed)
    }

    /// The job will write no more, so a drain need not wait for it.
    pub fn mark_ended(&self) {
        if !self.ended.swap(true, Ordering::Relaxed) {
            self.node.ids.retire(self.id);
            self.node.flash_turns.end(self.id, self.committed.load(Ordering::Relaxed));
            if let Some(owner) = self.owner {
                self.node.lease.ending.lock().remove(&(owner, self.id.sequence));
            }
            self.node.lease.open_writers.fetch_sub(self.holds_up_drain.into(), Ordering::Relaxed);
        }
    }

    /// Sends a command until it is answered, or the end of the job's incarnation has the same effect.
    fn insist(&self, command: Command) {
        let (node, incarnation) = (self.node.clone(), self.incarnation);
        let owner = self.owner.filter(|_| !self.ended.load(Ordering::Relaxed));
        let closer = self.uid.filter(|_| matches!(command, Command::Close { .. }));
        if let Some(uid) = closer {
            let members = node.roster.membership().members.len().max(1) as u64;
            let room_bytes = (node.config.directory_bytes / 8 / members).max(128 << 10);
            node.aborts.start_closing(uid, self.id.sequence, room_bytes, node.host.now());
        }
        node.lease.releasing.send_modify(|owners| owners.extend(owner));
        let send = async move {
            let mut backoff = Backoff::new();
            while node.lease.incarnation() == Some(incarnation)
                && node.control.submit(command.clone(), IN_ITS_TURN).await.is_err()
            {
                backoff.wait().await;
            }
            closer.into_iter().for_each(|uid| node.aborts.finish_closing(uid));
            node.lease.releasing.send_modify(|owners| {
                let at = owners.iter().position(|&releasing| Some(releasing) == owner);
                at.map(|at| owners.swap_remove(at));
            });
        };
        match self.uid {
            Some(uid) => self.node.host.spawn(on_behalf_of(uid, send)),
            None => self.node.host.spawn(send),
        }
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        if !*self.committed.get_mut() {
            self.insist(Command::Close { txn: self.id });
        }
        self.node.lease.writers.lock().remove(&self.id);
        if self.incarnation != self.id.incarnation {
            self.node.lease.adopted_batches.lock().remove(&self.id);
        }
        self.mark_ended();
    }
}

async fn wait_for_aborts(node: &Node, uid: u32) -> Result<()> {
    let closed = async {
        let mut backoff = Backoff::new();
        loop {
            match node.aborts.backlog(uid, node.host.now()) {
                None => return Ok(()),
                Some(Backlog::Closing) => backoff.wait().await,
                Some(Backlog::Outcomes) => {
                    node.refusals.note(uid, Limit::Aborts, &Counter::default(), node.host.now());
                    return Err(Error::no_space(Limit::Aborts.reached_by(uid)));
                }
            }
        }
    };
    node.control.wait_for(closed, IN_ITS_TURN).await.unwrap_or_else(|| {
        let why = format!("user {uid}'s last aborts have not reached the directory yet");
        Err(Error::unavailable(format!("{why}; see `saltpan status`")))
    })
}

async fn why_not_in_service(node: &Node) -> Error {
    if let Some(problem) = super::dial_back::problem(node) {
        return Error::unavailable(problem);
    }
    let asked = node.control.ask(Query::Membership, Freshness::Newest, Duration::from_millis(500));
    asked.await.err().unwrap_or_else(|| {
        Error::unavailable(format!(
            "node {} is still joining the pool; try again",
            node.config.node
        ))
    })
}
