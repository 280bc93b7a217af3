//! One life of a connection, and the things that the node keeps for it.

use std::collections::VecDeque;
use std::path::Path;
use std::sync::mpsc::{self, Receiver};
use std::sync::{Arc, Mutex};

use saltpan_proto::local::{BlockGrid, Call, Handle, RangeRef, Reply, ToNode};

use crate::fork::PrivateFd;
use crate::interrupt::Patience;
use crate::link::{Link, unexpected};
use crate::memory::Memory;
use crate::pager::{Paged, Pager, Stalls};
use crate::view::ViewSpec;
use crate::{Error, PoolId, Result, lock, wire};

/// Each write that nobody waits for holds a slot, and counts as a call in flight.
const MAX_WRITES_BEHIND: usize = 32;

/// A connection. Pools, transactions and views keep it, and the last of them hangs up.
pub(crate) struct Session {
    pub(crate) pool: PoolId,
    pub(crate) memory_bytes: u64,
    pub(crate) link: Arc<Link>,
    pub(crate) stalls: Arc<Stalls>,
    /// Started for the first view that needs it.
    pager: Mutex<Option<Pager>>,
}

impl Session {
    pub(crate) fn connect(socket: &Path) -> Result<Arc<Self>> {
        let greeted = wire::greet(socket)?;
        let Reply::Welcome { pool, node, memory_bytes, allowance } = greeted.welcome else {
            return Err(unexpected(&greeted.welcome));
        };
        let descriptors = <[_; 2]>::try_from(greeted.descriptors).map_err(|_| {
            Error::Unavailable("the node's shared memory did not arrive; check `ulimit -n`".into())
        })?;
        let memory = Memory::new(descriptors.map(PrivateFd::adopt), memory_bytes, allowance)?;
        let link = Link::start(greeted.socket, greeted.inbox, node, memory)?;
        Ok(Arc::new(Self {
            pool,
            memory_bytes,
            link,
            stalls: Arc::default(),
            pager: Mutex::default(),
        }))
    }

    pub(crate) fn page(&self, spec: ViewSpec) -> Result<Paged> {
        match &mut *lock(&self.pager) {
            Some(pager) => pager.open(spec),
            none => none.insert(Pager::start(&self.link, &self.stalls)?).open(spec),
        }
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        // A pager hangs up by itself, when it no longer maps anything that the node lent.
        if lock(&self.pager).is_none() {
            self.link.close();
        }
    }
}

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
        Arc::new(Self {
            link: Arc::clone(link),
            handle: link.fresh_id(),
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
            if let (Err(error), Some(remote)) = (reply, remote.upgrade()) {
                remote.fail(&error);
            }
            let _ = answered.send(());
        });
    }

    /// Waits until few of those writes are unanswered, so that more can be queued.
    pub(crate) fn catch_up(&self, patience: Patience) -> Result<()> {
        let oldest: Vec<_> = {
            let mut behind = lock(&self.behind);
            let excess = behind.len().saturating_sub(MAX_WRITES_BEHIND);
            behind.drain(..excess).collect()
        };
        oldest.iter().try_for_each(|answer| self.link.wait(answer, patience))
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
    pub(crate) position: u32,
    pub(crate) grid: BlockGrid,
}

impl RemoteRange {
    pub(crate) fn name(&self) -> RangeRef {
        RangeRef { txn: self.txn.handle, range: self.position }
    }
}
