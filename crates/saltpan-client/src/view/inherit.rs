//! Gives a forked child its parent's views, as they were at the fork.
//!
//! A temporary that has spilled looks like any other array, and `multiprocessing` hangs if a worker
//! dies of touching one. So just before a fork, the parent sends the node what it has changed, and
//! opens a connection on which the node keeps a snapshot of each view. The child pages its views in
//! from that connection. If any step fails, the addresses stay fenced off.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use saltpan_proto::local::{Call, Handle};

use super::{Backing, Shared};
use crate::fd_table::Entry;
use crate::fork::{self, Inheritance, Inheritances, PerProcess};
use crate::interrupt::{WaitLimit, running_time};
use crate::remote::{Remote, RemoteRange};
use crate::session::Session;
use crate::view_spec::{InitialBytes, ViewSpec};
use crate::wire::{self, Greeted};
use crate::{Hints, Result, TxnId, background, lock};

/// How long a fork waits for the node.
const FORK_LIMIT: Duration = Duration::from_secs(60);

/// This process's paged views, by address.
fn views() -> &'static Mutex<BTreeMap<usize, Weak<Shared>>> {
    static VIEWS: PerProcess<Mutex<BTreeMap<usize, Weak<Shared>>>> = PerProcess::new();
    VIEWS.get(|_| true, Mutex::default)
}

pub(super) fn add(view: &Arc<Shared>) {
    fork::PREPARE.get_or_init(|| Snapshots::prepare_all);
    lock(views()).insert(view.address, Arc::downgrade(view));
}

/// To be called while the view still has its addresses.
pub(super) fn remove(address: usize) {
    lock(views()).remove(&address);
}

/// The last view that starts at or before an address.
pub(crate) fn view_before(address: usize) -> Option<super::View> {
    let view = lock(views()).range(..=address).next_back()?.1.clone();
    view.upgrade().map(super::View)
}

/// The size of them all, spills included.
pub(crate) fn paged_bytes() -> u64 {
    let alive: Vec<_> = lock(views()).values().filter_map(Weak::upgrade).collect();
    alive.iter().map(|view| view.grid.len).sum()
}

/// Some views of one connection, and the new connection that has their snapshots.
struct Snapshots {
    parent: Arc<Session>,
    connection: Greeted,
    /// Each with its snapshot's id.
    views: Vec<(Arc<Shared>, TxnId)>,
}

/// The handle of the `nth` snapshot, which the child's own numbering never reaches.
fn handle_of(nth: usize) -> Handle {
    Handle::MAX - nth as Handle
}

impl Snapshots {
    /// Runs in the parent, before the fork.
    fn prepare_all() -> Inheritances {
        let alive: Vec<_> = lock(views()).values().filter_map(Weak::upgrade).collect();
        let mut by_session = BTreeMap::new();
        for view in alive {
            if let Ok((_, session)) = view.backing() {
                let (key, session) = (Arc::as_ptr(session), Arc::clone(session));
                by_session.entry(key).or_insert_with(|| (session, Vec::new())).1.push(view);
            }
        }
        let wait_limit = WaitLimit::until(running_time() + FORK_LIMIT);
        let prepare = |(session, views)| {
            let prepared = Self::prepare(session, views, wait_limit);
            prepared.inspect_err(|error| warn_of(&error.to_string())).ok()
        };
        by_session.into_values().filter_map(prepare).map(|it| Box::new(it) as _).collect()
    }

    fn prepare(
        parent: Arc<Session>,
        all: Vec<Arc<Shared>>,
        mut wait_limit: WaitLimit,
    ) -> Result<Self> {
        parent.link.check()?;
        let mut connection = wire::greet(&parent.socket, wait_limit)?;
        let mut views = Vec::new();
        for view in all {
            let Ok((Backing::Paged(paged), _)) = view.backing() else { continue };
            wait_limit.receive(&paged.checkpoint())??;
            let (from, range) = paged.origin;
            let call = Call::Inherit { txn: handle_of(views.len()), from, range };
            let id = wire::begun(connection.call(call, wait_limit)?)?;
            views.push((view, id));
        }
        Ok(Self { parent, connection, views })
    }
}

impl Inheritance for Snapshots {
    fn descriptor(&self) -> Entry {
        self.connection.socket.0
    }

    fn take_over(self: Box<Self>) {
        let socket = Arc::clone(&self.parent.socket);
        // Its locks may be held by threads that the child does not have.
        std::mem::forget(self.parent);
        let session = Session::start(socket, self.connection);
        for (nth, (view, id)) in self.views.iter().enumerate() {
            let opened = session.clone().and_then(|session| reopen(view, session, nth, *id));
            if let Err(error) = opened {
                warn_of(&error.to_string());
            }
        }
    }
}

fn reopen(view: &Arc<Shared>, session: Arc<Session>, nth: usize, id: TxnId) -> Result<()> {
    let txn = Remote::with_handle(&session.link, handle_of(nth));
    let spec = ViewSpec {
        range: RemoteRange { txn, id, position: 0, grid: view.grid },
        opened: view.opened.clone(),
        // The child's stores to a temporary are its own, as with ordinary memory.
        writable: view.opened.is_none(),
        initial: InitialBytes::Node,
        hints: Hints::default(),
        bytes: None,
    };
    let paged = session.page(spec, Some(view.address))?;
    view.backing.replace_in_child((Backing::Paged(paged), session));
    add(view);
    Ok(())
}

fn warn_of(problem: &str) {
    background::warn(&format!(
        "a forked child will die if it touches its parent's views or spilled arrays: {problem}"
    ));
}
