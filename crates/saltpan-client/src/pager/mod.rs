//! The pager: one thread for each connection, which serves the page faults of its views.
//! What to fetch, prefetch and evict is decided in `saltpan-paging`.
//!
//! It is reached only by messages. So it never needs a lock that a faulting thread may hold, and
//! a view can be dropped from anywhere without waiting.

mod allowance;
mod backing;
mod event;
mod fault_around;
mod held_pages;
mod hold;
mod joins;
mod load_control;
mod map_share;
mod origin;
mod overflow;
mod paged_view;
mod parallel;
mod reattach;
mod resident_limit;
mod server;
mod stalls;
mod threads;
mod waiter;

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use saltpan_paging::Forecast;
use saltpan_proto::PAGE_BYTES;

pub(crate) use self::allowance::private_bytes;
use self::event::Event;
use self::origin::Origin;
pub use self::resident_limit::set_resident_limit;
pub(crate) use self::stalls::Stalls;
use crate::descriptor::PrivateFd;
use crate::link::Link;
use crate::mapping::Rights;
use crate::trap::{Heritage, Inherited, Protections, Span, SpillPages, Trap};
use crate::view_spec::ViewSpec;
use crate::{Result, deferring_signals, lock};

/// A connection's pager. Dropping this hangs up, once the last view is unmapped.
pub(crate) struct Pager {
    link: Arc<Link>,
    trap: &'static Trap,
    empty: Option<Arc<PrivateFd>>,
    events: Sender<Event>,
}

impl Pager {
    pub(crate) fn start(link: &Arc<Link>, stalls: &Arc<Stalls>) -> Result<Self> {
        let (events, inbox) = mpsc::channel();
        let server = server::Server::new(Arc::clone(link), Arc::clone(stalls), events.clone());
        let trap = Trap::get()?;
        let empty = trap.open_empty_file()?;
        let descriptors = link.descriptors().into_iter().chain(trap.descriptors());
        let descriptors: Vec<_> = descriptors.chain(empty.as_deref()).collect();
        crate::descriptor::spawn_with("saltpan-pager", &descriptors, move || {
            parallel::prepare();
            server.run(&inbox);
        })?;
        catch_up(&events);
        reattach::watch(link, &events);
        Ok(Self { link: Arc::clone(link), trap, empty, events })
    }

    /// Whether this thread has the descriptors that a new view needs.
    pub(crate) fn is_open(&self) -> bool {
        self.trap.is_open() && self.empty.as_ref().is_none_or(|it| it.get().is_ok())
    }

    /// Reserves the addresses of a view that is not empty, and starts to serve it.
    pub(crate) fn open(&self, spec: ViewSpec, inherited: Option<Inherited>) -> Result<Paged> {
        let view = self.link.fresh_id();
        let pages = backing::pages_of(spec.range.grid);
        let rights = if spec.writable { Rights::ReadWrite } else { Rights::Read };
        let lead = (spec.range.grid.lead - pages.start) as usize;
        let fenced = inherited.map(|it| Inherited { address: it.address - lead, ..it });
        let (is_temporary, bytes) = (spec.opened.is_none(), (pages.end - pages.start) as usize);
        let selection =
            spec.opened.as_ref().map(|it| &it.selection).filter(|it| it.is_contiguous());
        let place = (selection.map_or(0, |it| it.span().start / PAGE_BYTES * PAGE_BYTES), bytes);
        let reserve = || {
            let faults = self.events.clone();
            let route = move |fault| drop(faults.send(Event::Fault { view, fault }));
            Span::reserve(self.trap, self.empty.clone(), is_temporary, place, fenced, rights, route)
        };
        // A vast view that was dropped a moment ago may not have given up its addresses yet.
        let span = reserve().or_else(|error| {
            if fenced.is_some() {
                return Err(error);
            }
            catch_up(&self.events);
            reserve()
        })?;
        let address = span.addresses().start + lead;
        let origin = Arc::new(Mutex::new(Origin::of(&spec.range)));
        let spill = span.spill().map(|pages| (span.addresses(), Arc::clone(pages)));
        let _ = self.events.send(Event::Open {
            view,
            span,
            spec: spec.into(),
            origin: Arc::clone(&origin),
            is_inherited: fenced.is_some(),
        });
        Ok(Paged {
            address,
            origin,
            spill,
            view,
            events: self.events.clone(),
            pins: AtomicU64::new(0),
        })
    }
}

/// Waits until a pager has started, and has handled all that was sent to it.
fn catch_up(events: &Sender<Event>) {
    let (caught_up, answer) = mpsc::sync_channel(1);
    let _ = events.send(Event::CatchUp(caught_up));
    let _ = answer.recv();
}

impl Drop for Pager {
    fn drop(&mut self) {
        let _ = self.events.send(Event::Stop);
    }
}

/// Who will touch bytes that are pinned.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum PinUser {
    /// It cannot wait for a page, so the bytes stay mapped even during a fork.
    Kernel,
    Thread,
}

/// A view that the pager serves until this is dropped.
pub(crate) struct Paged {
    /// Of its first byte.
    pub(crate) address: usize,
    origin: Arc<Mutex<Origin>>,
    spill: Option<(Range<usize>, Arc<SpillPages>)>,
    view: u64,
    events: Sender<Event>,
    pins: AtomicU64,
}

impl Paged {
    /// Whether its node is there, and has taken all its stores.
    pub(crate) fn is_sound(&self) -> bool {
        self.origin().is_sound()
    }

    /// Its range at the node, just now. The pager needs the lock, so no signal handler may run meanwhile.
    pub(crate) fn origin(&self) -> Origin {
        deferring_signals(|| lock(&self.origin).clone())
    }

    /// Whether it is one private mapping, which behaves as ordinary memory.
    pub(crate) fn is_ordinary(&self) -> bool {
        self.spill.is_some()
    }

    /// What a forked child needs of it beside its bytes, if it is ordinary.
    pub(crate) fn heritage(&self, protections: &Protections) -> Option<Heritage> {
        self.spill.as_ref().map(|(span, pages)| Heritage::of(span.clone(), pages, protections))
    }

    /// Whether that is still the same.
    pub(crate) fn still_has(&self, heritage: &Heritage, protections: &Protections) -> bool {
        self.spill.iter().all(|(_, pages)| heritage.is_current(pages, protections))
    }

    /// Asks for blocks to stay mapped until [`Self::unpin`], which must follow whatever the answer.
    pub(crate) fn pin(&self, blocks: Range<u64>, user: PinUser) -> (u64, Receiver<Result<()>>) {
        let (pin, (done, answer)) =
            (self.pins.fetch_add(1, Ordering::Relaxed), mpsc::sync_channel(1));
        let _ = self.events.send(Event::Pin { view: self.view, pin, blocks, user, done });
        (pin, answer)
    }

    pub(crate) fn unpin(&self, pin: u64) {
        let _ = self.events.send(Event::Unpin { view: self.view, pin });
    }

    pub(crate) fn forecast(&self, forecast: Forecast) {
        let _ = self.events.send(Event::Forecast { view: self.view, forecast });
    }

    /// Makes stores wait until [`Self::release`], or for `limit`. The answer comes when the node has
    /// all that was written so far.
    pub(crate) fn hold(&self, limit: Duration) -> Receiver<Result<()>> {
        let (saved, answer) = mpsc::sync_channel(1);
        let _ = self.events.send(Event::Hold { view: self.view, limit, saved });
        answer
    }

    /// Gives the hold a new limit, counted from now.
    pub(crate) fn limit_hold(&self, limit: Duration) {
        let _ = self.events.send(Event::LimitHold { view: self.view, limit });
    }

    /// Ends the hold. The answer says whether the view has stayed as the hold saved it.
    pub(crate) fn release(&self) -> Receiver<bool> {
        let (is_unchanged, answer) = mpsc::sync_channel(1);
        let _ = self.events.send(Event::Release { view: self.view, is_unchanged });
        answer
    }

    /// Makes the view read-only. The answer comes when the node has all that was written.
    pub(crate) fn freeze(&self) -> Receiver<Result<()>> {
        let (flushed, answer) = mpsc::sync_channel(1);
        let _ = self.events.send(Event::Freeze { view: self.view, flushed });
        answer
    }
}

impl Drop for Paged {
    fn drop(&mut self) {
        let _ = self.events.send(Event::Close { view: self.view });
    }
}
