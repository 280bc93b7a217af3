//! One life of a connection: its link to the node, and its pager.

use std::path::Path;
use std::sync::{Arc, Mutex};

use rustix::process::{Gid, Uid, getegid, geteuid};

use crate::interrupt::WaitLimit;
use crate::link::Link;
use crate::pager::{Paged, Pager, Stalls};
use crate::trap::Inherited;
use crate::view_spec::ViewSpec;
use crate::{Result, lock, wire};

/// The effective user and group, which the kernel tells the node at `connect`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Credentials(Uid, Gid);

impl Credentials {
    pub(crate) fn effective() -> Self {
        Self(geteuid(), getegid())
    }
}

/// A connection. Pools, transactions and views keep it, and the last of them hangs up.
pub(crate) struct Session {
    pub(crate) link: Arc<Link>,
    pub(crate) stalls: Arc<Stalls>,
    /// Those that the node has taken it for. None if they are not known.
    pub(crate) credentials: Option<Credentials>,
    /// Started for the first view that needs it.
    pager: Mutex<Option<Pager>>,
}

impl Session {
    pub(crate) fn connect(socket: &Path, wait_limit: WaitLimit) -> Result<Arc<Self>> {
        let before = Credentials::effective();
        let greeted = wire::greet(socket, wait_limit.at_most(wire::GREETING_LIMIT))?;
        // Another thread may have changed them meanwhile.
        let credentials = Some(before).filter(|&it| it == Credentials::effective());
        let link = Link::open(socket.into(), greeted)?;
        Ok(Arc::new(Self { link, stalls: Arc::default(), credentials, pager: Mutex::default() }))
    }

    /// For a forked child, whose node may have stopped since the fork. The pager starts before the link
    /// can learn that, and so claims the child's views when the node is back.
    pub(crate) fn inherit(socket: Arc<Path>, greeted: wire::Greeted) -> Result<Arc<Self>> {
        let (link, stalls) = (Link::unserved(socket, greeted)?, Arc::default());
        let pager = Pager::start(&link, &stalls)?;
        link.start_serving()?;
        Ok(Arc::new(Self { link, stalls, credentials: None, pager: Mutex::new(Some(pager)) }))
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
            none => {
                // It cannot start once the node has gone, whose cache is then closed.
                let started = Pager::start(&self.link, &self.stalls);
                none.insert(started.or_else(|error| self.link.check().and(Err(error)))?)
                    .open(spec, inherited)
            }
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
