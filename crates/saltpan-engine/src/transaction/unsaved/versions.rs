//! The version that each step reads, which the batch's node fixes in the round that ends the step before.
//!
//! An empty batch holds that version, and the step's `read` ranges are opened as parts of it. So they
//! follow the same rules as those of a step that is saved. A new one is opened only if the pool's version has moved.

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use saltpan_consensus::on_behalf_of;
use saltpan_proto::directory::{Answer, Command, LockOwner, Query};
use saltpan_proto::team::StepVersion;
use saltpan_proto::{Result, User};
use tokio::time::sleep;

use super::interval::Interval;
use crate::calls::unpack;
use crate::membership::Job;
use crate::node::Node;
use crate::transaction::begin::{open_batch, retry};
use crate::transaction::returning::adopt_batch;

/// Ending a batch moves the version too, and so has the next step open another. They are ended in groups,
/// or a job in an idle pool would do both in every step.
const END_EVERY: Duration = Duration::from_millis(250);

/// The empty batches of one interval. Dropping it ends them.
pub(super) struct Holders {
    node: Arc<Node>,
    uid: u32,
    current: Mutex<Option<Job>>,
    /// Those of steps that have ended. While there are any, a task is about to end them.
    retired: Arc<Mutex<Vec<Job>>>,
}

impl Holders {
    pub fn new(node: Arc<Node>, uid: u32) -> Self {
        Self { node, uid, current: Mutex::default(), retired: Arc::default() }
    }

    /// A version that has every commit that has returned. `last` is that of the step that has just ended.
    pub async fn next(&self, user: &User, last: StepVersion) -> Result<StepVersion> {
        let node = &self.node;
        let newest = retry(|| node.ask(Query::Version)).await?;
        if unpack!(newest, Answer::Version(it) => it)? == last.version {
            return Ok(last);
        }
        let owner = LockOwner { pid: node.config.pid, thread: node.host.random() };
        let (job, version) = open_batch(node, user, owner).await?;
        let next = StepVersion { holder: job.id(), version };
        self.replace(Some(job));
        node.count("unsaved_versions", 1);
        Ok(next)
    }

    /// No step is open any more.
    pub fn close(&self) {
        self.replace(None);
    }

    fn replace(&self, next: Option<Job>) {
        let Some(last) = std::mem::replace(&mut *self.current.lock(), next) else { return };
        let mut retired = self.retired.lock();
        retired.push(last);
        if retired.len() == 1 {
            self.node.host.spawn(on_behalf_of(self.uid, end_soon(self.retired.clone())));
        }
    }
}

impl Drop for Holders {
    fn drop(&mut self) {
        self.close();
    }
}

/// Takes over the batch that holds an open step's version from the node's last process, until that step has
/// ended. If it is gone, the step's next read fails.
pub(super) async fn keep_inherited(
    node: Arc<Node>,
    user: User,
    held: StepVersion,
    interval: Weak<Interval>,
) {
    let owner = LockOwner { pid: node.config.pid, thread: node.host.random() };
    let Ok(batch) = adopt_batch(&node, held.holder, &user, owner).await else { return };
    while interval.upgrade().is_some_and(|it| it.state.lock().version == Some(held)) {
        sleep(END_EVERY).await;
    }
    join_all(batch.job.iter().map(|job| end(job))).await;
}

async fn end_soon(retired: Arc<Mutex<Vec<Job>>>) {
    sleep(END_EVERY).await;
    let jobs = std::mem::take(&mut *retired.lock());
    join_all(jobs.iter().map(end)).await;
}

/// It is committed, since the directory would remember a refusal for days. If that fails, dropping it refuses it.
async fn end(job: &Job) {
    let _ = job.publish(Command::Publish { txn: job.id() }).await;
}
