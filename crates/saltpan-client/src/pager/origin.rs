//! Which range of the node's a view shows. It changes when the node restarts.

use std::sync::{Arc, Weak};

use saltpan_proto::local::Call;

use crate::interrupt::WaitLimit;
use crate::link::Link;
use crate::remote::{Remote, RemoteRange};
use crate::{Error, Result, TxnId};

#[derive(Clone)]
pub(crate) struct Origin {
    pub(crate) id: TxnId,
    pub(crate) position: u32,
    txn: Weak<Remote>,
    link: Arc<Link>,
    /// Why the node's next process would not give the range back, when it was last asked.
    pub(super) refusal: Option<Error>,
}

impl Origin {
    pub(super) fn of(range: &RemoteRange) -> Self {
        let (txn, link) = (Arc::downgrade(&range.txn), Arc::clone(&range.txn.link));
        Self { id: range.id, position: range.position, txn, link, refusal: None }
    }

    /// Fails unless a node that is there has the range.
    pub(crate) fn check(&self) -> Result<()> {
        self.refusal.clone().map(Error::without_reason).map_or_else(|| self.link.check(), Err)
    }

    /// Whether its node is there, and has taken all its stores.
    pub(crate) fn is_sound(&self) -> bool {
        self.txn.upgrade().is_some_and(|txn| txn.check().is_ok())
    }

    /// Whether its node has gone, and may yet return with it.
    pub(crate) fn is_awaited(&self) -> bool {
        self.refusal.is_none() && (self.link.is_awaited() || self.link.has_successor())
    }

    /// Whether its node goes before it answers a call that a stopping node leaves unanswered.
    pub(crate) fn is_going(&self, wait_limit: WaitLimit) -> bool {
        let probe = Remote::new(&self.link);
        let _ = self.link.call(Call::BeginSpill { txn: probe.handle, bytes: 0 }, wait_limit);
        self.link.is_awaited()
    }
}
