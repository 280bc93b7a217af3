//! One life of a connection: its link to the node, and its pager.

use std::path::Path;
use std::sync::{Arc, Mutex};

use saltpan_proto::local::Reply;

use crate::descriptor::PrivateFd;
use crate::interrupt::WaitLimit;
use crate::link::Link;
use crate::memory::Memory;
use crate::pager::{Paged, Pager, Stalls};
use crate::trap::Inherited;
use crate::view_spec::ViewSpec;
use crate::wire::unexpected;
use crate::{Error, PoolId, Result, lock, system_error, wire};

/// A connection. Pools, transactions and views keep it, and the last of them hangs up.
pub(crate) struct Session {
    pub(crate) socket: Arc<Path>,
    pub(crate) pool: PoolId,
    pub(crate) memory_bytes: u64,
    pub(crate) link: Arc<Link>,
    pub(crate) stalls: Arc<Stalls>,
    /// Started for the first view that needs it.
    pager: Mutex<Option<Pager>>,
}

impl Session {
    pub(crate) fn connect(socket: &Path) -> Result<Arc<Self>> {
        let greeted = wire::greet(socket, WaitLimit::interruptible(Some(wire::GREETING_LIMIT)))?;
        Self::start(socket.into(), greeted)
    }

    pub(crate) fn start(socket: Arc<Path>, greeted: wire::Greeted) -> Result<Arc<Self>> {
        let Reply::Welcome { pool, node, memory_bytes, allowance } = greeted.welcome else {
            return Err(unexpected(&greeted.welcome));
        };
        let [cache, workspace] = <[_; 2]>::try_from(greeted.descriptors).map_err(|_| {
            Error::Unavailable("the node's shared memory did not arrive; check `ulimit -n`".into())
        })?;
        let adopt = |descriptor| {
            PrivateFd::open(|| Ok(descriptor))
                .map_err(|error| system_error("keep the node's shared memory", error))
        };
        let memory = Memory::new([adopt(cache)?, adopt(workspace)?], memory_bytes, allowance)?;
        let link = Link::start(greeted.socket, greeted.inbox, node, memory)?;
        link.tell(&crate::identity::message());
        Ok(Arc::new(Self {
            socket,
            pool,
            memory_bytes,
            link,
            stalls: Arc::default(),
            pager: Mutex::default(),
        }))
    }

    /// Whether it is fit for new calls: the node is there, and the program has not closed it.
    pub(crate) fn is_usable(&self) -> bool {
        self.link.check().is_ok()
            && self.link.descriptors().iter().all(|descriptor| descriptor.get().is_ok())
            && lock(&self.pager).as_ref().is_none_or(|pager| pager.is_open())
    }

    /// Has the pager serve a view: at new addresses, or at those of an inherited one.
    pub(crate) fn page(&self, spec: ViewSpec, inherited: Option<Inherited>) -> Result<Paged> {
        match &mut *lock(&self.pager) {
            Some(pager) => pager.open(spec, inherited),
            none => none.insert(Pager::start(&self.link, &self.stalls)?).open(spec, inherited),
        }
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        // A pager hangs up by itself, when it no longer maps any slot of the cache.
        if lock(&self.pager).is_none() {
            self.link.close();
        }
    }
}
