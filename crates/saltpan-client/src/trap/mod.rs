//! Catches the program's accesses to the parts of views that are not mapped.
//!
//! One listener thread serves the whole process's views, and another its spills. Each passes faults on
//! to their pagers, and takes no lock whose holder could wait for it, so it is always there to listen.

pub(crate) mod advice_filter;
mod commit_limit;
mod grace;
mod heritage;
mod kernel_faults;
mod signal;
mod signal_masks;
mod span;
mod spill_pages;
pub(crate) mod threads;
mod userfault;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use rustix::process::{Resource, getrlimit};

pub use self::commit_limit::commit_limit;
pub(crate) use self::heritage::{Heritage, Protections};
use self::signal::Signals;
pub(crate) use self::span::{Inherited, Shown, Span};
pub(crate) use self::spill_pages::SpillPages;
use self::userfault::{Change, Userfault};
use crate::descriptor::PrivateFd;
use crate::mapping::{Mapping, Rights};
use crate::per_process::PerProcess;
use crate::{Error, Result, background, interposer, lock, system_error};

/// Picks the mechanism: `userfaultfd`; `user`, which is that without the kernel's own faults; or
/// `signal`. The default is the first that works.
// `signal` is off where userfaultfd works, since it needs the preloaded library's help in a program
// that handles or blocks SIGSEGV. It swept 3.95 GB/s against 2.56, in one run each on a busy
// machine. Set it to try a program as it will run where userfaultfd is forbidden. `user` is off
// since the kernel cannot serve system calls on blocks that are not mapped; it lets root test as if
// without privilege, and has no measured gain. See journal/view-mechanism.md.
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
    pub(crate) fn pass_on(self) {
        match self.waker {
            Waker::Userfault(userfault) => userfault.wake(self.address),
            Waker::Signal(sleeper) => sleeper.pass_on(),
        }
    }
}

/// Where the events of a span go.
struct Route {
    end: usize,
    faults: Box<dyn Fn(Fault) + Send>,
    changes: Option<Arc<SpillPages>>,
}

enum Mechanism {
    Userfault(Userfault),
    Signal(Signals),
}

/// The process's one way of catching faults. It is never closed: views would then read as zeros.
pub(crate) struct Trap {
    mechanism: Mechanism,
    /// By the start of each span.
    routes: Mutex<BTreeMap<usize, Route>>,
    /// One that also hears of the program's drops, if the kernel has all that [`SpillPages`] needs.
    of_spills: Option<&'static Trap>,
}

impl Trap {
    /// This process's trap. If the program has closed it, it goes on serving the views that it has,
    /// and another is made.
    pub(crate) fn get() -> Result<&'static Self> {
        static CURRENT: PerProcess<Result<&'static Trap>> = PerProcess::new();
        let is_usable = |trap: &Result<&Self>| trap.as_ref().map_or(true, |trap| trap.is_open());
        CURRENT.get(is_usable, Self::start).clone()
    }

    /// What a thread needs to use it.
    pub(crate) fn descriptors(&self) -> Vec<&PrivateFd> {
        let Mechanism::Userfault(userfault) = &self.mechanism else { return Vec::new() };
        let mut all = self.of_spills.map_or(Vec::new(), Self::descriptors);
        all.push(userfault.descriptor());
        all
    }

    /// With faults by signal, the file that spans map, with no rights, where they show nothing. The
    /// program's `mprotect` would open anonymous memory as zeros; here it gets SIGBUS.
    ///
    /// With userfaultfd under a [`commit_limit`], a file of nothing but holes, which large writable spans
    /// map there. No such limit counts a shared mapping.
    pub(crate) fn open_empty_file(&self) -> Result<Option<Arc<PrivateFd>>> {
        let holes = || {
            let file = crate::mapping::empty_file()?;
            rustix::fs::ftruncate(&file, 1 << 57).map(|()| file)
        };
        let file = match self.mechanism {
            Mechanism::Signal(_) => PrivateFd::open(crate::mapping::empty_file),
            // Under a limit on the size of files, making that one would raise SIGXFSZ.
            _ if commit_limit().is_some() && getrlimit(Resource::Fsize).current.is_none() => {
                PrivateFd::open(holes)
            }
            Mechanism::Userfault(_) => return Ok(None),
        };
        Ok(Some(Arc::new(file.map_err(|error| system_error("catch page faults", error))?)))
    }

    /// Whether this thread can use it.
    pub(crate) fn is_open(&self) -> bool {
        self.descriptors().iter().all(|descriptor| descriptor.get().is_ok())
    }

    fn start() -> Result<&'static Self> {
        // Were the program able to close the userfaultfd for good, its views would read as zeros.
        let userfault = |kernel_faults| match background::can_keep_descriptors() {
            true => Userfault::open(kernel_faults, false).map(Mechanism::Userfault),
            false => Err(rustix::io::Errno::PERM),
        };
        let signal = || Signals::install().map(Mechanism::Signal);
        let mechanism = match std::env::var(MECHANISM_VARIABLE).unwrap_or_default().as_str() {
            "" => userfault(true).or_else(|_| signal()),
            "userfaultfd" => userfault(true),
            "user" => userfault(false),
            "signal" => signal(),
            other => {
                return Err(Error::bad_value(format!(
                    "{MECHANISM_VARIABLE} is {other:?}; set it to userfaultfd, user or signal, or unset it"
                )));
            }
        };
        let mechanism = mechanism.map_err(|error| system_error("catch page faults", error))?;
        let of_spills = match mechanism {
            Mechanism::Userfault(_) => Self::start_for_spills(),
            Mechanism::Signal(_) => None,
        };
        if of_spills.is_none() {
            interposer::wrap_advice();
        }
        Self { mechanism, routes: Mutex::default(), of_spills }.spawn()
    }

    /// Write-protection and `MREMAP_DONTUNMAP` both came with Linux 5.7.
    fn start_for_spills() -> Option<&'static Self> {
        let userfault = Userfault::open(kernel_faults::are_caught(), true).ok()?;
        let page = Mapping::reserve(saltpan_proto::PAGE_BYTES as usize).ok()?;
        // SAFETY: the page is this function's.
        unsafe { crate::mapping::move_pages(page.addresses(), 0) }.ok()?;
        let is_fit = userfault.write_protects && threads::are_shown();
        let mechanism = is_fit.then_some(Mechanism::Userfault(userfault))?;
        Self { mechanism, routes: Mutex::default(), of_spills: None }.spawn().ok()
    }

    fn spawn(self) -> Result<&'static Self> {
        let trap: &Self = Box::leak(Box::new(self));
        crate::descriptor::spawn_with("saltpan-faults", &trap.descriptors(), || trap.listen())?;
        Ok(trap)
    }

    fn listen(&'static self) {
        loop {
            let heard = match &self.mechanism {
                Mechanism::Userfault(userfault) => userfault
                    .listen(|fault| self.route(fault), |change, at| self.record(change, at)),
                Mechanism::Signal(signals) => {
                    signals.listen(|fault| self.route(fault));
                    Ok(())
                }
            };
            match heard {
                Ok(()) | Err(rustix::io::Errno::INTR | rustix::io::Errno::AGAIN) => {}
                Err(error) => background::die(&format!("cannot listen for page faults: {error}")),
            }
        }
    }

    fn route(&self, fault: Fault) {
        match lock(&self.routes).range(..=fault.address).next_back() {
            Some((_, route)) if fault.address < route.end => (route.faults)(fault),
            _ => fault.pass_on(),
        }
    }

    /// The kernel joins the mappings of neighbouring spills, so one change may concern several.
    fn record(&self, change: Change, addresses: Range<usize>) {
        let routes = lock(&self.routes);
        let earlier = routes.range(..addresses.end).rev();
        for (&start, route) in earlier.take_while(|(_, route)| route.end > addresses.start) {
            let part = start.max(addresses.start)..route.end.min(addresses.end);
            match (&route.changes, change) {
                (Some(pages), Change::Drop) => pages.handle_drop(part),
                (Some(pages), Change::Unmap) => pages.handle_unmap(part),
                (None, _) => {}
            }
        }
    }

    /// Has every access to a new, inaccessible mapping caught. Only one that `is_private` takes copies.
    fn arm(
        &self,
        mapping: Mapping,
        rights: Rights,
        is_private: bool,
    ) -> rustix::io::Result<Mapping> {
        crate::mapping::hide_from_children(mapping.addresses())?;
        if let Mechanism::Userfault(userfault) = &self.mechanism {
            if rights == Rights::Read && is_private {
                crate::mapping::fault_without_tables(mapping.addresses());
            }
            userfault.register(&mapping, rights, is_private)?;
        }
        Ok(mapping)
    }
}

/// The mechanism that flat views use in this process: `"userfaultfd"`, or else `"signal"`.
pub fn fault_mechanism() -> Result<&'static str> {
    Ok(match Trap::get()?.mechanism {
        Mechanism::Userfault(_) => "userfaultfd",
        Mechanism::Signal(_) => "signal",
    })
}

/// Whether this process's spills behave as ordinary memory under calls that pass no wrapper.
pub fn has_ordinary_spills() -> bool {
    Trap::get().is_ok_and(|trap| trap.of_spills.is_some())
}

/// Whether the kernel waits for a view's pages in this process's system calls.
pub fn has_kernel_faults() -> bool {
    fault_mechanism() == Ok("userfaultfd") && kernel_faults::are_caught()
}

/// Whether a view can be handed to a system call in this process, without being pinned.
pub fn system_calls_work() -> bool {
    crate::preload::is_loaded() || has_kernel_faults()
}

/// Likewise for the C library's streams, which the preloaded library serves even if it is loaded late.
pub fn stdio_works() -> bool {
    crate::interposer::interface().is_some() || has_kernel_faults()
}

/// Whether this process has a view that is too large to be a copy, or a spill.
pub fn has_paged_views() -> bool {
    Trap::get().is_ok_and(|trap| !lock(&trap.routes).is_empty())
}

/// What to tell a user whose system call may have failed because [`system_calls_work`] is false.
pub const SYSTEM_CALL_ADVICE: &str = "saltpan: a file, socket or MPI call fails with \"Bad address\" \
    if it is given a view or a spilled array. Start the program with `saltpan exec -- PROGRAM`, or \
    ask the operator to allow kernel faults; see `saltpan doctor`";
