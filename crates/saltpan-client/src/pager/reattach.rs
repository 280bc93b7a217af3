//! Moves a pager's views to its node's next process.
//!
//! The pager makes a connection of its own, since its thread cannot be given descriptors. Each view
//! claims its range there, and sends again the stores that were not answered. Until then its loads
//! are tried again, and its stores wait. A claim is repeated until it is granted, or refused for good.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::mpsc::Sender;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use saltpan_paging::ViewId;
use saltpan_proto::local::{Handle, Reply};

use super::event::Event;
use super::paged_view::PagedView;
use super::waiter::Waiter;
use crate::interrupt::{WaitLimit, running_time};
use crate::link::{Link, OwnedLink};
use crate::remote::{MOST_CLAIMS, Remote};
use crate::{NodeId, PoolId, Result, background, descriptor, restart_wait, wire};

/// A view's handle is this and its number, so that views on different connections never share one.
const FIRST_HANDLE: Handle = 1 << 62;

type Views = BTreeMap<ViewId, PagedView>;

pub(super) struct Reattachment {
    events: Sender<Event>,
    /// Set while a thread connects, which stops when this is dropped.
    connecting: Option<Arc<()>>,
    /// Waits until the last process's cache has been let go.
    next: Option<OwnedLink>,
    /// The claims under way.
    claims: BTreeMap<ViewId, Arc<Remote>>,
    /// When the first of those that were refused is to be made again.
    next_claim_at: Option<Instant>,
    /// Earlier connections, whose workspaces may still have slots in use.
    retired: Vec<Arc<Link>>,
}

impl Reattachment {
    pub(super) fn new(events: Sender<Event>) -> Self {
        let (connecting, next, claims, next_claim_at, retired) = Default::default();
        Self { events, connecting, next, claims, next_claim_at, retired }
    }

    pub(super) fn handle_connected(&mut self, link: OwnedLink) {
        self.next = Some(link);
    }

    /// Gives the connection that replaces a `broken` one, once there is one and views have a use for it.
    pub(super) fn poll_link(&mut self, broken: &Arc<Link>, views: &Views) -> Option<Arc<Link>> {
        if self.connecting.is_none() && views.values().any(|view| !view.backing.is_lost()) {
            let (wanted, events) = (Arc::new(()), self.events.clone());
            let (socket, node) = (Arc::clone(&broken.peer.socket), (broken.peer.pool, broken.node));
            let is_wanted = Arc::downgrade(&wanted);
            let work = move || connect_again(&socket, node, &is_wanted, &events);
            self.connecting =
                background::start_thread("saltpan-connect", work).ok().map(|()| wanted);
        }
        let link = self.next.take_if(|_| broken.memory.cache.get().is_err())?.keep();
        self.connecting = None;
        self.retired.push(Arc::clone(broken));
        watch(&link, &self.events);
        Some(link)
    }

    /// Claims the ranges of the views whose node has gone, through the present `link`. Gives up the stores
    /// of those whose node is overdue, if they are in the way of `waiters`.
    pub(super) fn poll_views(&mut self, link: &Arc<Link>, views: &mut Views, waiters: &[Waiter]) {
        self.next_claim_at = None;
        if self.retired.is_empty() && !link.is_broken() {
            return;
        }
        let is_overdue = LazyCell::new(|| {
            waiters.iter().any(Waiter::has_waited_long)
                || !waiters.is_empty() && link.is_broken() && !link.has_successor()
        });
        let mut unclaimed = Vec::new();
        for (&id, view) in views.iter_mut().filter(|(_, view)| view.backing.link().is_broken()) {
            if !view.backing.is_awaited() && (view.backing.is_lost() || *is_overdue) {
                view.backing.give_up_stores();
            }
            if !self.claims.contains_key(&id) && !link.is_broken() && view.backing.may_claim() {
                unclaimed.push((view.backing.next_claim_at, id));
            }
        }
        // Those that were refused go last, so that they keep no other from its turn.
        unclaimed.sort_unstable();
        for (due, id) in unclaimed.into_iter().take(MOST_CLAIMS - self.claims.len()) {
            if due > Some(Instant::now()) {
                self.next_claim_at = due;
                break;
            }
            let (txn, events) = (Remote::with_handle(link, FIRST_HANDLE + id), self.events.clone());
            let answered = move |reply| drop(events.send(Event::Claimed { view: id, reply }));
            link.queue(views[&id].backing.claim(&txn), answered);
            self.claims.insert(id, txn);
        }
        let is_unused =
            |it: &mut Arc<Link>| Arc::strong_count(it) == 1 && Arc::strong_count(&it.memory) == 1;
        for unused in self.retired.extract_if(.., is_unused) {
            unused.close_descriptors();
        }
    }

    /// How soon a claim is due that no event will announce.
    pub(super) fn poll_timeout(&self) -> Option<Duration> {
        self.next_claim_at.map(|at| at.saturating_duration_since(Instant::now()))
    }

    pub(super) fn handle_claimed(&mut self, id: ViewId, reply: Result<Reply>, views: &mut Views) {
        let Some((txn, view)) = self.claims.remove(&id).zip(views.get_mut(&id)) else { return };
        let (backing, link) = (&mut view.backing, Arc::clone(&txn.link));
        match reply.and_then(|reply| backing.range.claimed(txn, reply)) {
            Ok(range) => backing.reattach(range),
            Err(error) if link.is_silence(&error) => {}
            Err(error) => backing.handle_refusal(error),
        }
    }
}

/// Has a connection tell a pager what concerns it.
pub(super) fn watch(link: &Link, events: &Sender<Event>) {
    let wake = events.clone();
    link.memory.watch_room(move || drop(wake.send(Event::RoomChanged)));
    let tell = events.clone();
    let salvage = move |txn, error| drop(tell.send(Event::Stranded { txn, error }));
    link.on_stranded.get_or_init(|| Box::new(salvage));
}

/// Runs on a thread that shares the pager's descriptors. An idle program has no reason ever to give up.
fn connect_again(
    socket: &Arc<Path>,
    own: (PoolId, NodeId),
    is_wanted: &Weak<()>,
    events: &Sender<Event>,
) {
    descriptor::open_in_own_table();
    let started = Instant::now();
    while is_wanted.strong_count() > 0 {
        std::thread::sleep(restart_wait::pause_after(started.elapsed()));
        let attempt = || {
            let wait_limit = WaitLimit::until(running_time() + wire::GREETING_LIMIT);
            let greeted = wire::greet(socket, wait_limit).ok()?;
            let is_same =
                matches!(greeted.welcome, Reply::Welcome { pool, node, .. } if (pool, node) == own);
            is_same.then(|| Link::open(Arc::clone(socket), greeted).ok())?
        };
        if let Some(link) = attempt() {
            return drop(events.send(Event::Connected(OwnedLink::new(link))));
        }
    }
}
