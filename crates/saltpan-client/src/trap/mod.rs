//! Catches the program's accesses to the parts of views that are not mapped.
//!
//! One listener thread serves the whole process. It only passes each fault on to the view's pager,
//! and takes no lock that is held across a system call, so it is always there to listen.

mod signal;
mod span;
mod userfault;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicPtr, Ordering};
use std::sync::{Mutex, OnceLock};
use std::time::Instant;

use self::signal::Signals;
pub(crate) use self::span::Span;
use self::userfault::Userfault;
use crate::mapping::{Mapping, Rights};
use crate::{Error, Result, background, fork, lock, system_error};

/// Picks the mechanism: `userfaultfd` or `signal`. The default is the first that works.
const MECHANISM_VARIABLE: &str = "SALTPAN_FAULTS";

/// A thread that is stopped at an address.
pub(crate) struct Fault {
    pub(crate) address: usize,
    pub(crate) thread: u32,
    pub(crate) since: Instant,
    waker: Waker,
}

enum Waker {
    Userfault(&'static Userfault),
    Signal(signal::Sleeper),
}

impl Fault {
    /// Whether this may be a store to something read-only, which only a signal handler is shown.
    pub(crate) fn may_be_forbidden(&self) -> bool {
        matches!(self.waker, Waker::Signal(_))
    }

    /// Has the thread try its access again.
    pub(crate) fn resume(self) {
        match self.waker {
            Waker::Userfault(userfault) => userfault.wake(self.address),
            Waker::Signal(sleeper) => sleeper.resume(),
        }
    }

    /// Lets the access fail as it would without saltpan.
    pub(crate) fn disown(self) {
        match self.waker {
            Waker::Userfault(userfault) => userfault.wake(self.address),
            Waker::Signal(sleeper) => sleeper.disown(),
        }
    }
}

type Route = Box<dyn Fn(Fault) + Send>;

enum Mechanism {
    Userfault(Userfault),
    Signal(Signals),
}

/// The process's one way of catching faults. It is never closed: views would then read as zeros.
struct Trap {
    mechanism: Mechanism,
    /// By the start of each span: its end, and where its faults go.
    routes: Mutex<BTreeMap<usize, (usize, Route)>>,
}

impl Trap {
    /// This process's trap. A forked child makes its own, without touching its parent's locks.
    fn get() -> Result<&'static Self> {
        type Cell = (u64, OnceLock<Result<&'static Trap>>);
        static CURRENT: AtomicPtr<Cell> = AtomicPtr::new(std::ptr::null_mut());
        loop {
            let current = CURRENT.load(Ordering::Acquire);
            // SAFETY: cells are leaked, so one that was published stays valid.
            if let Some((generation, trap)) = unsafe { current.as_ref() }
                && *generation == fork::generation()
            {
                return trap.get_or_init(Self::start).clone();
            }
            let fresh = Box::into_raw(Box::new((fork::generation(), OnceLock::new())));
            let _ = CURRENT.compare_exchange(current, fresh, Ordering::AcqRel, Ordering::Acquire);
        }
    }

    fn start() -> Result<&'static Self> {
        let userfault = || Userfault::open().map(Mechanism::Userfault);
        let signal = || Signals::install().map(Mechanism::Signal);
        let mechanism = match std::env::var(MECHANISM_VARIABLE).unwrap_or_default().as_str() {
            "" => userfault().or_else(|_| signal()),
            "userfaultfd" => userfault(),
            "signal" => signal(),
            other => {
                return Err(Error::BadValue(format!(
                    "{MECHANISM_VARIABLE} is {other:?}; set it to userfaultfd or signal, or unset it"
                )));
            }
        };
        let mechanism = mechanism.map_err(|error| system_error("catch page faults", error))?;
        let trap: &Self = Box::leak(Box::new(Self { mechanism, routes: Mutex::default() }));
        background::spawn("saltpan-faults", || trap.listen())?;
        Ok(trap)
    }

    fn listen(&'static self) {
        loop {
            let heard = match &self.mechanism {
                Mechanism::Userfault(userfault) => userfault.listen(|fault| self.route(fault)),
                Mechanism::Signal(signals) => signals.listen(|fault| self.route(fault)),
            };
            match heard {
                Ok(()) | Err(rustix::io::Errno::INTR | rustix::io::Errno::AGAIN) => {}
                Err(error) => background::die(&format!("cannot listen for page faults: {error}")),
            }
        }
    }

    fn route(&self, fault: Fault) {
        match lock(&self.routes).range(..=fault.address).next_back() {
            Some((_, (end, route))) if fault.address < *end => route(fault),
            _ => fault.disown(),
        }
    }

    /// Has every access to a new, inaccessible mapping caught.
    fn arm(&self, mapping: Mapping, rights: Rights) -> rustix::io::Result<Mapping> {
        crate::mapping::hide_from_children(mapping.addresses())?;
        if let Mechanism::Userfault(userfault) = &self.mechanism {
            userfault.register(&mapping, rights)?;
        }
        Ok(mapping)
    }

    fn add_route(&self, addresses: Range<usize>, route: Route) {
        lock(&self.routes).insert(addresses.start, (addresses.end, route));
    }
}

/// The mechanism that flat views use in this process: `"userfaultfd"`, or else `"signal"`, which
/// needs the program to leave the SIGSEGV handler alone while it uses a view.
pub fn fault_mechanism() -> Result<&'static str> {
    Ok(match Trap::get()?.mechanism {
        Mechanism::Userfault(_) => "userfaultfd",
        Mechanism::Signal(_) => "signal",
    })
}
