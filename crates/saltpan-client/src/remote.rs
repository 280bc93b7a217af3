//! What the node keeps for a connection: its transactions, and their ranges.

use std::collections::VecDeque;
use std::sync::mpsc::{self, Receiver};
use std::sync::{Arc, Mutex};

use saltpan_proto::Reason;
use saltpan_proto::local::{BlockGrid, Call, Claim, Handle, RangeRef, ReadRange, Reply, ToNode};

use crate::interrupt::WaitLimit;
use crate::link::Link;
use crate::wire::unpack;
use crate::{Error, Hints, Opened, Result, TxnId, lock};

/// Each write that nobody waits for holds a slot, and counts as a call in flight.
const MAX_WRITES_BEHIND: usize = 32;
/// How many ranges are claimed at once after a restart.
pub(crate) const MOST_CLAIMS: usize = 64;

/// A transaction as the node knows it. Dropping this makes the node forget it, and its pins.
pub(crate) struct Remote {
    pub(crate) link: Arc<Link>,
    pub(crate) handle: Handle,
    /// The first write that went wrong. After one, the transaction must not commit.
    failure: Mutex<Option<Error>>,
    /// The writes that nobody has waited for, oldest first.
    behind: Mutex<VecDeque<Receiver<()>>>,
}

impl Remote {
    pub(crate) fn new(link: &Arc<Link>) -> Arc<Self> {
        Self::with_handle(link, link.fresh_id())
    }

    pub(crate) fn with_handle(link: &Arc<Link>, handle: Handle) -> Arc<Self> {
        Arc::new(Self {
            link: Arc::clone(link),
            handle,
            failure: Mutex::default(),
            behind: Mutex::default(),
        })
    }

    pub(crate) fn fail(&self, error: &Error) {
        lock(&self.failure).get_or_insert_with(|| error.clone());
    }

    /// Whether the transaction can still commit, as far as this side knows.
    pub(crate) fn check(&self) -> Result<()> {
        lock(&self.failure).clone().map_or_else(|| self.link.check(), Err)
    }

    /// Queues a write whose answer nobody waits for, and keeps `held` until then. The node
    /// finishes it before it commits, and refuses the commit if it failed.
    pub(crate) fn write_behind(self: &Arc<Self>, call: Call, held: impl Send + 'static) {
        let (remote, (answered, answer)) = (Arc::downgrade(self), mpsc::sync_channel(1));
        lock(&self.behind).push_back(answer);
        self.link.queue(call, move |reply| {
            drop(held);
            if let (Err(error) | Ok(Reply::Doomed(error)), Some(remote)) = (reply, remote.upgrade())
            {
                remote.fail(&error);
            }
            let _ = answered.send(());
        });
    }

    /// Waits until few of those writes are unanswered, so that more can be queued.
    pub(crate) fn catch_up(&self, wait_limit: WaitLimit) -> Result<()> {
        let oldest: Vec<_> = {
            let mut behind = lock(&self.behind);
            let excess = behind.len().saturating_sub(MAX_WRITES_BEHIND);
            behind.drain(..excess).collect()
        };
        oldest.iter().try_for_each(|answer| self.link.wait(answer, wait_limit))
    }
}

impl Drop for Remote {
    fn drop(&mut self) {
        self.link.tell(&ToNode::Forget { txn: self.handle });
    }
}

/// One range of a transaction that the node still knows.
#[derive(Clone)]
pub(crate) struct RemoteRange {
    pub(crate) txn: Arc<Remote>,
    /// The transaction's id, by which another connection can name it.
    pub(crate) id: TxnId,
    pub(crate) position: u32,
    pub(crate) grid: BlockGrid,
}

impl RemoteRange {
    /// The call by which `txn` claims it from the node's next process. See [`Claim`].
    pub(crate) fn claim(
        &self,
        txn: &Remote,
        hints: Hints,
        reads: Option<ReadRange>,
        resends_from: Option<u64>,
    ) -> Call {
        let claim = Claim { from: self.id, range: self.position, hints, resends_from, reads };
        Call::Reclaim { txn: txn.handle, claim: claim.into() }
    }

    /// What it has become, by the answer to that call. An answer of another kind would only come again.
    pub(crate) fn claimed(&self, txn: Arc<Remote>, reply: Reply) -> Result<Self> {
        let is_same =
            |ranges: &[Opened]| matches!(ranges, [it] if BlockGrid::of(&it.selection) == self.grid);
        let id = unpack!(reply, Reply::Begun { id, ranges, .. } if is_same(&ranges) => id);
        let node = txn.link.node;
        let id = id.map_err(|error| {
            Reason::NotKept
                .error(format!("this program's node, {node}, is gone, and in its place {error}"))
        })?;
        Ok(Self { txn, id, position: 0, grid: self.grid })
    }

    pub(crate) fn name(&self) -> RangeRef {
        RangeRef { txn: self.txn.handle, range: self.position }
    }
}
