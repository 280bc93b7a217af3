//! Programs that return after their node's restart, for what no handover describes: batches, and the
//! read ranges of a process that crashed.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use saltpan_proto::directory::{Answer, Applied, Command, LockOwner, Query};
use saltpan_proto::share::Payer;
use saltpan_proto::{Error, Reason, Result, TxnId, User};
use tokio::time::{sleep, timeout};

use super::begin::{batch_of_job, retry};
use super::outgoing::Outgoing;
use super::{BeginRequest, Transaction, begin};
use crate::calls::unpack;
use crate::membership::Job;
use crate::node::Node;

/// A running program is back within a second of the node, and then pins its versions one after another.
const AWAIT_CLAIM_FOR: Duration = Duration::from_secs(10);
/// Anyone can make claims, so they keep old versions no longer than a silent node does.
const AWAIT_PROGRAMS_FOR: Duration = Duration::from_secs(300);
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A leader that does not answer will be replaced by one that keeps everything.
const ANNOUNCE_WITHIN: Duration = Duration::from_secs(1);

/// The write state of each user's read ranges that have come back. They never write or end, so one serves
/// all. It is most of a transaction's memory, and the ranges of one transaction had shared it before.
#[derive(Default)]
pub(crate) struct ReturnedReaders(Mutex<BTreeMap<Payer, Weak<Outgoing>>>);

impl ReturnedReaders {
    pub(super) fn outgoing(&self, node: &Arc<Node>, payer: Payer) -> Arc<Outgoing> {
        let mut all = self.0.lock();
        all.get(&payer).and_then(Weak::upgrade).unwrap_or_else(|| {
            let outgoing = Outgoing::new(node.clone(), node.read_only_id(), payer);
            all.retain(|_, it| it.strong_count() > 0);
            all.insert(payer, Arc::downgrade(&outgoing));
            outgoing
        })
    }
}

/// Has the leader keep the last process's versions until its programs have had time to pin them again.
///
/// Only time in which they could have done so counts. That is a sum of short sleeps in service, and not a
/// deadline, which would pass while this node is paused or cut off.
pub(crate) fn await_programs(node: &Arc<Node>) {
    node.lease.awaits_programs.store(true, Ordering::SeqCst);
    let node_for_task = node.clone();
    node.host.spawn(async move {
        let (lease, mut waited, mut quiet) = (&node_for_task.lease, Duration::ZERO, Duration::ZERO);
        while quiet < AWAIT_CLAIM_FOR && waited < AWAIT_PROGRAMS_FOR {
            lease.ready().await;
            sleep(LOOK_EVERY).await;
            waited += LOOK_EVERY;
            quiet = if lease.claims.poll_active() { Duration::ZERO } else { quiet + LOOK_EVERY };
        }
        lease.awaits_programs.store(false, Ordering::SeqCst);
    });
}

/// Tells the leader that a crash here would leave readers behind, unless it knows. The result ends once it does.
pub(crate) fn announce_reader(node: &Node) -> Option<BoxFuture<'static, ()>> {
    let heard = node.pins.expect_reader(node.host.now())?;
    node.lease.new_pins.notify_one();
    Some(timeout(ANNOUNCE_WITHIN, heard).map(drop).boxed())
}

/// Begins again what the transaction `from` read. Nothing proves that the program had it, so its
/// permissions are checked like those of any begin at an old version.
pub(crate) async fn read_again(
    node: &Arc<Node>,
    readers: &ReturnedReaders,
    from: TxnId,
    request: BeginRequest,
) -> Result<Transaction> {
    if from.is_unsaved() {
        return Err(
            Reason::NotKept.error("they were a job's unsaved steps, and their node has restarted")
        );
    }
    let _claim = node.lease.claims.start();
    check_same_history(node, from).await?;
    let mut txn = begin(node, request, None, true).await?;
    if txn.job.is_none() {
        txn.outgoing = readers.outgoing(node, txn.outgoing.payer);
    }
    Ok(txn)
}

/// Takes over a batch of an earlier process, if it is still open and is this user's.
pub(crate) async fn adopt_batch(
    node: &Arc<Node>,
    txn: TxnId,
    user: &User,
    owner: LockOwner,
) -> Result<Transaction> {
    let incarnation = node.lease.ready().await;
    let is_open =
        || async { Ok(matches!(node.ask(Query::Outcome { txn }).await?, Answer::Pending)) };
    if txn.node != node.config.node || txn.incarnation >= incarnation || !retry(is_open).await? {
        let problem = format!("batch {txn} ended while its node was away; run it again");
        return Err(Reason::NoBatch.error(problem));
    }
    let open = node.submit(Command::OpenBatch { txn, user: user.clone(), owner }).await?;
    let version = unpack!(open, Applied::Granted(version) => version)?;
    let opener = unpack!(node.ask(Query::BatchUser { txn }).await?, Answer::BatchUser(it) => it)?;
    let job = Job::adopt(node, txn, incarnation, (user.uid, owner))?;
    if let Some((_, former)) = opener.filter(|it| it.1 != owner) {
        node.lease.former_names.lock().entry(owner).or_insert(former);
    }
    node.count("batches_adopted", 1);
    Ok(batch_of_job(node, job, version, user, owner))
}

/// Waits until the node is in service, and fails if the directory has been rebuilt since `from` began.
/// It may then lack the commit that a version stood for, and would show older bytes.
pub(crate) async fn check_same_history(node: &Node, from: TxnId) -> Result<()> {
    let _claim = node.lease.claims.start();
    node.lease.ready().await;
    if node.control.last_rebuild().is_some_and(|(first, _)| from.incarnation < first) {
        return Err(Error::unavailable("the directory has been rebuilt since; begin again"));
    }
    Ok(())
}
