//! Gives a forked child its parent's views, as they were at the fork.
//!
//! A temporary that has spilled looks like any other array, and `multiprocessing` hangs if a worker
//! dies of touching one. So just before a fork, the parent sends the node what it has changed, and
//! opens a connection on which the node keeps a snapshot of each view. The child pages its views in
//! from that connection. If any step fails, the addresses stay fenced off.
//!
//! The child's ordinary memory is of the instant of the fork. So from each snapshot until then,
//! the parent's other threads wait if they store to that view, or open another.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU8, Ordering};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use saltpan_proto::local::{Call, Handle};

use super::{Backing, Shared};
use crate::fd_table::Entry;
use crate::fork::{self, Inheritance, Inheritances};
use crate::fork_gate::HOLD_LIMIT;
use crate::interrupt::{WaitLimit, running_time};
use crate::mapping::{self, Mapping};
use crate::pager::Paged;
use crate::per_process::PerProcess;
use crate::remote::{Remote, RemoteRange};
use crate::restart_wait::TRY_EVERY;
use crate::session::Session;
use crate::trap::{Heritage, Inherited, Protections};
use crate::view_spec::{InitialBytes, ViewSpec};
use crate::wire::{self, Greeted};
use crate::{Error, Hints, Opened, Result, TxnId, background, lock, system_error};

/// How long a fork waits for the node.
const FORK_LIMIT: Duration = Duration::from_secs(60);
const VERDICT_POLL: Duration = Duration::from_micros(100);

/// This process's paged views, by address.
fn views() -> &'static Mutex<BTreeMap<usize, Weak<Shared>>> {
    static VIEWS: PerProcess<Mutex<BTreeMap<usize, Weak<Shared>>>> = PerProcess::new();
    VIEWS.get(|_| true, Mutex::default)
}

/// Waits for a fork that is under way, whose child has no snapshot of this view.
pub(super) fn add(view: &Arc<Shared>) {
    let _no_fork = fork::between_forks();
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
    /// They are all held. Each has its snapshot's id, or why it has none.
    views: Vec<(Arc<Shared>, Result<TxnId>)>,
    /// For each view.
    heritages: Vec<Option<Heritage>>,
    verdicts: Verdicts,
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
        let prepared =
            Self::prepare_across_restarts(&Vec::from_iter(by_session.into_values()), wait_limit);
        let warn =
            |it: Result<_>| it.inspect_err(|error| warn_of("views or spilled arrays", error));
        prepared.into_iter().flat_map(warn).map(|it| Box::new(it) as _).collect()
    }

    /// Waits for nodes that are restarting. If one goes meanwhile, it starts again with every session,
    /// since no view may be held while it waits, and the earlier snapshots may have gone too.
    fn prepare_across_restarts(
        sessions: &[(Arc<Session>, Vec<Arc<Shared>>)],
        mut wait_limit: WaitLimit,
    ) -> Vec<Result<Self>> {
        let views = || sessions.iter().flat_map(|(_, views)| views);
        let origins = |views: &[Arc<Shared>]| {
            Vec::from_iter(views.iter().filter_map(|view| view.paged()).map(Paged::origin))
        };
        'again: loop {
            while views().filter_map(|view| view.paged()).any(|it| it.origin().is_awaited())
                && let Ok(sleep) = wait_limit.next_sleep()
            {
                std::thread::sleep(sleep.min(TRY_EVERY));
            }
            let mut all: Vec<Result<Self>> = Vec::new();
            for (session, views) in sessions {
                let before = origins(views).into_iter().find(|origin| origin.check().is_ok());
                let prepared = Self::prepare(Arc::clone(session), views.clone(), wait_limit);
                // A node that is stopping takes no new connection, and ends the old ones only when it exits.
                let is_restarting = prepared.is_err()
                    && (before.is_some_and(|origin| origin.is_going(wait_limit))
                        || origins(views).iter().any(|origin| origin.is_awaited()));
                if is_restarting && wait_limit.next_sleep().is_ok() {
                    all.iter().flatten().flat_map(Self::paged).for_each(|it| drop(it.release()));
                    continue 'again;
                }
                all.push(prepared);
            }
            return all;
        }
    }

    fn prepare(parent: Arc<Session>, all: Vec<Arc<Shared>>, wait_limit: WaitLimit) -> Result<Self> {
        let verdicts = Verdicts::new(all.len())?;
        let mut connection = wire::greet(&parent.link.peer.socket, wait_limit)?;
        let paged = || all.iter().filter_map(|view| view.paged());
        let take = |(nth, paged)| take_snapshot(&mut connection, nth, paged, wait_limit);
        let ids: Result<Vec<_>> = paged().enumerate().map(take).collect();
        // A child that inherits nothing gets no connection.
        let ids = ids.and_then(|ids| match ids.iter().any(Result::is_ok) {
            true => Ok(ids),
            false => ids[0].clone().map(|_| ids),
        });
        let prepared = ids.and_then(|ids| {
            let read = paged().any(Paged::is_ordinary).then(Protections::read).transpose();
            let protections = read.map_err(|error| system_error("read its protections", error))?;
            let heritages = paged().map(|it| it.heritage(protections.as_ref()?));
            Ok((ids, heritages.collect()))
        });
        let (ids, heritages) =
            prepared.inspect_err(|_| paged().for_each(|paged| drop(paged.release())))?;
        let views = all.into_iter().zip(ids).collect();
        Ok(Self { parent, connection, views, heritages, verdicts })
    }

    fn paged(&self) -> impl Iterator<Item = &Paged> {
        self.views.iter().filter_map(|(view, _)| view.paged())
    }
}

/// Holds a view, and has the node keep what it has. The inner error concerns this view alone.
fn take_snapshot(
    connection: &mut Greeted,
    nth: usize,
    paged: &Paged,
    mut wait_limit: WaitLimit,
) -> Result<Result<TxnId>> {
    if let Err(error) = wait_limit.receive(&paged.hold(FORK_LIMIT + HOLD_LIMIT))? {
        return Ok(Err(error));
    }
    let origin = paged.origin();
    if let Err(error) = origin.check() {
        return if origin.is_awaited() { Err(error) } else { Ok(Err(error)) };
    }
    let call = Call::Inherit { txn: handle_of(nth), from: origin.id, range: origin.position };
    Ok(connection.call(call, wait_limit)?.and_then(wire::begun))
}

impl Inheritance for Snapshots {
    fn descriptor(&self) -> Entry {
        self.connection.socket.0
    }

    fn before_fork(&self) {
        self.paged().for_each(|paged| paged.limit_hold(HOLD_LIMIT));
    }

    fn after_fork(self: Box<Self>) {
        let mut wait_limit = WaitLimit::until(running_time() + FORK_LIMIT);
        let now = self.heritages.iter().any(Option::is_some).then(Protections::read_rights);
        let release = |(paged, heritage): (&Paged, &Option<Heritage>)| {
            let is_current = |it| matches!(&now, Some(Ok(now)) if paged.still_has(it, now));
            (heritage.iter().all(is_current), paged.release())
        };
        let answers: Vec<_> = self.paged().zip(&self.heritages).map(release).collect();
        for (nth, (is_current, is_unchanged)) in answers.iter().enumerate() {
            self.verdicts.give(nth, wait_limit.receive(is_unchanged) == Ok(true) && *is_current);
        }
    }

    fn take_over(self: Box<Self>) {
        let socket = Arc::clone(&self.parent.link.peer.socket);
        // Its locks may be held by threads that the child does not have.
        std::mem::forget(self.parent);
        let session = Session::inherit(socket, self.connection);
        let wait_limit = WaitLimit::until(running_time() + FORK_LIMIT);
        for (nth, (view, id)) in self.views.iter().enumerate() {
            let opened = session.clone().and_then(|session| {
                // Dropping it has the node forget a snapshot that is not used.
                let txn = Remote::with_handle(&session.link, handle_of(nth));
                let id = id.clone()?;
                self.verdicts.wait(nth, wait_limit)?;
                reopen((view, self.heritages[nth].as_ref()), session, txn, id)
            });
            if let Err(error) = opened {
                let of_array = |it: &Opened| format!("view of {:?}", it.array.spec.name);
                warn_of(&view.opened.as_ref().map_or("spilled array".into(), of_array), &error);
            }
        }
    }
}

/// For each snapshot, whether its view was still the same at the fork. The parent knows that only
/// afterwards, so it tells its child through memory that they share.
struct Verdicts(Mapping);

impl Verdicts {
    const UNKNOWN: u8 = 0;
    const SAME: u8 = 1;
    const CHANGED: u8 = 2;

    fn new(count: usize) -> Result<Self> {
        let shared = Mapping::shared_with_children(count);
        shared.map(Self).map_err(|error| system_error("share memory with a child", error))
    }

    fn all(&self) -> &[AtomicU8] {
        let addresses = self.0.addresses();
        // SAFETY: the mapping is this long, and both processes use it only in this way.
        unsafe {
            std::slice::from_raw_parts(mapping::pointer(addresses.start).cast(), addresses.len())
        }
    }

    fn give(&self, nth: usize, is_same: bool) {
        self.all()[nth].store(if is_same { Self::SAME } else { Self::CHANGED }, Ordering::Release);
    }

    fn wait(&self, nth: usize, mut wait_limit: WaitLimit) -> Result<()> {
        let remedy = "another thread changed it during the fork, and could not be made to wait, \
            because that part was pinned, or it used `mprotect` or `madvise`, or a library's fork \
            handler waited for the thread; fork while no other thread changes it";
        loop {
            match self.all()[nth].load(Ordering::Acquire) {
                Self::UNKNOWN => std::thread::sleep(wait_limit.next_sleep()?.min(VERDICT_POLL)),
                Self::SAME => return Ok(()),
                _ => return Err(Error::unavailable(remedy)),
            }
        }
    }
}

fn reopen(
    (view, heritage): (&Arc<Shared>, Option<&Heritage>),
    session: Arc<Session>,
    txn: Arc<Remote>,
    id: TxnId,
) -> Result<()> {
    let spec = ViewSpec {
        range: RemoteRange { txn, id, position: 0, grid: view.grid },
        reads: view.reads.clone(),
        opened: view.opened.clone(),
        // The child's stores to a temporary are its own, as with ordinary memory.
        writable: view.opened.is_none(),
        initial: InitialBytes::Node,
        hints: Hints::default(),
        bytes: None,
    };
    let paged = session.page(spec, Some(Inherited { address: view.address, heritage }))?;
    view.backing.replace_in_child((Backing::Paged(paged), session));
    add(view);
    Ok(())
}

fn warn_of(what: &str, problem: &Error) {
    background::warn(&format!(
        "a forked child will die if it touches its parent's {what}: {problem}"
    ));
}
