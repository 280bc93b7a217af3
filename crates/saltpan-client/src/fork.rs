//! What a forked child inherits: its parent's views as they were, and nothing that misleads.
//!
//! The child has none of the threads that serve connections and views. So, before it runs, its
//! copies of their descriptors are closed (or it would keep its parent's locks alive), and the
//! addresses of views are fenced off (or its next allocation could land there and read as zeros).
//! Then it takes the views over on a connection of its own: see [`Inheritance`].

use std::cell::Cell;
use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::mem::ManuallyDrop;
use std::ops::Range;
use std::sync::atomic::{AtomicPtr, AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard, Once, OnceLock};

use crate::fd_table::{Entry, FdTable};
use crate::mapping::{self, Rights};
use crate::{Error, Result, lock};

/// What a child must not have.
pub(crate) struct ForkState {
    pub(crate) descriptors: FdTable,
    /// By the start of a view's addresses: their end, and whether the child may go on reading them.
    spans: BTreeMap<usize, (usize, InChild)>,
}

/// What becomes of a view's addresses in a child.
#[derive(Clone, Copy)]
pub(crate) enum InChild {
    Forbidden,
    /// They are ordinary memory, so the child has a right copy. Its stores would reach nobody.
    ReadOnly,
}

static WITHHELD: Mutex<ForkState> =
    Mutex::new(ForkState { descriptors: FdTable::new(), spans: BTreeMap::new() });
static GENERATION: AtomicU64 = AtomicU64::new(0);

/// Something that a parent prepares just before a fork, and that its child takes over.
pub(crate) trait Inheritance {
    /// The one descriptor that the child keeps for it.
    fn descriptor(&self) -> Entry;

    /// Runs in the parent, when all have been prepared.
    fn before_fork(&self);

    /// Runs in the parent, after the fork or its failure.
    fn after_fork(self: Box<Self>);

    /// Runs in the child, before the program does, once the views' addresses are fenced off.
    fn take_over(self: Box<Self>);
}

/// Runs in the parent, before each fork. It is set with the first view that a child could inherit.
pub(crate) static PREPARE: OnceLock<fn() -> Inheritances> = OnceLock::new();

pub(crate) type Inheritances = Vec<Box<dyn Inheritance>>;

/// What the forking thread has from its first handler to its last.
struct Forking {
    state: MutexGuard<'static, ForkState>,
    inheritances: Inheritances,
    turn: MutexGuard<'static, ()>,
    signals: Option<DeferredSignals>,
}

/// The C library runs the oldest handlers nearest to the fork. So these are added when this library
/// is loaded, and the program's own can use views, and wait for threads that do.
#[used]
#[unsafe(link_section = ".init_array")]
static ADD_HANDLERS_EARLY: extern "C" fn() = add_handlers;

thread_local! {
    /// It has no destructor, which would run before the handlers of `atexit`, and those may fork.
    static FORKING: Cell<Option<ManuallyDrop<Forking>>> = const { Cell::new(None) };
}

/// How many forks lie between the first process that connected and this one.
pub(crate) fn generation() -> u64 {
    GENERATION.load(Ordering::Relaxed)
}

/// No fork happens while this is held.
pub(crate) fn fork_state() -> MutexGuard<'static, ForkState> {
    add_handlers();
    lock(&WITHHELD)
}

/// No fork is even being prepared while this is held.
pub(crate) fn between_forks() -> MutexGuard<'static, ()> {
    static TURN: Mutex<()> = Mutex::new(());
    lock(&TURN)
}

extern "C" fn add_handlers() {
    static HANDLERS: Once = Once::new();
    HANDLERS.call_once(|| {
        // These handlers allocate, so an allocator's must be older. It adds them at its first use.
        drop(std::hint::black_box(Box::new(0)));
        // SAFETY: the handlers are plain functions that last as long as the process.
        unsafe { libc::pthread_atfork(Some(before), Some(in_parent), Some(in_child)) };
    });
}

extern "C" fn before() {
    let turn = between_forks();
    let signals = PREPARE.get().map(|_| DeferredSignals::new());
    let inheritances = PREPARE.get().map_or(Vec::new(), |prepare| prepare());
    inheritances.iter().for_each(|it| it.before_fork());
    let state = lock(&WITHHELD);
    FORKING.set(Some(ManuallyDrop::new(Forking { state, inheritances, turn, signals })));
}

extern "C" fn in_parent() {
    let Some(forking) = FORKING.take() else { return };
    let Forking { state, inheritances, turn, signals } = ManuallyDrop::into_inner(forking);
    drop(state);
    inheritances.into_iter().for_each(Inheritance::after_fork);
    drop((turn, signals));
}

extern "C" fn in_child() {
    GENERATION.fetch_add(1, Ordering::Relaxed);
    let Some(forking) = FORKING.take() else { return };
    let Forking { state: mut fork_state, inheritances, turn, signals } =
        ManuallyDrop::into_inner(forking);
    let kept: Vec<_> = inheritances.iter().map(|it| it.descriptor()).collect();
    fork_state.descriptors.close_all(&kept);
    for (start, (end, in_child)) in std::mem::take(&mut fork_state.spans) {
        // SAFETY: these addresses are a view's. If forbidding fails they stay unmapped, which faults
        // too.
        let _ = unsafe {
            match in_child {
                InChild::Forbidden => mapping::poison(start..end, Rights::ReadWrite)
                    .or_else(|_| mapping::forbid(start..end)),
                InChild::ReadOnly => mapping::protect(start..end, Rights::Read),
            }
        };
    }
    drop((fork_state, turn));
    inheritances.into_iter().for_each(Inheritance::take_over);
    drop(signals);
}

/// Keeps this thread's signal handlers, which may touch views, from running until it is dropped.
struct DeferredSignals(libc::sigset_t);

impl DeferredSignals {
    fn new() -> Self {
        // SAFETY: zeroed sets and actions are valid, and the calls only change this thread's mask.
        unsafe {
            let (mut handled, mut before) = (std::mem::zeroed(), std::mem::zeroed());
            for signal in (1..=libc::SIGRTMAX()).filter(|&signal| signal != libc::SIGSEGV) {
                let mut action: libc::sigaction = std::mem::zeroed();
                libc::sigaction(signal, std::ptr::null(), &mut action);
                if ![libc::SIG_DFL, libc::SIG_IGN].contains(&action.sa_sigaction) {
                    libc::sigaddset(&mut handled, signal);
                }
            }
            libc::pthread_sigmask(libc::SIG_BLOCK, &handled, &mut before);
            Self(before)
        }
    }
}

impl Drop for DeferredSignals {
    fn drop(&mut self) {
        // SAFETY: this puts back the mask that the thread had.
        unsafe { libc::pthread_sigmask(libc::SIG_SETMASK, &self.0, std::ptr::null_mut()) };
    }
}

/// Keeps a view's addresses from children, until [`release_span`].
pub(crate) fn register_span(span: Range<usize>, in_child: InChild) {
    fork_state().spans.insert(span.start, (span.end, in_child));
}

/// To be called before the span is unmapped.
pub(crate) fn release_span(start: usize) {
    fork_state().spans.remove(&start);
}

/// A static that each process makes for itself, without touching its parent's locks.
pub(crate) struct PerProcess<T>(AtomicPtr<(u64, OnceLock<T>)>);

impl<T: Send + Sync> PerProcess<T> {
    pub(crate) const fn new() -> Self {
        Self(AtomicPtr::new(std::ptr::null_mut()))
    }

    /// The value, made anew if it is the parent's or is no longer usable. Old ones are leaked.
    pub(crate) fn get(&self, is_usable: impl Fn(&T) -> bool, make: impl FnOnce() -> T) -> &T {
        loop {
            let current = self.0.load(Ordering::Acquire);
            // SAFETY: cells are leaked, so one that was published stays valid.
            if let Some((made_in, value)) = unsafe { current.as_ref() }
                && *made_in == generation()
                && value.get().is_none_or(&is_usable)
            {
                return value.get_or_init(make);
            }
            let fresh = Box::into_raw(Box::new((generation(), OnceLock::new())));
            let _ = self.0.compare_exchange(current, fresh, Ordering::AcqRel, Ordering::Acquire);
        }
    }
}

/// A value that only the process that made it may use or drop. In a child its locks may be held
/// by threads that do not exist, so there it gives errors, and leaks.
pub(crate) struct ProcessOwned<T>(AtomicPtr<(u64, T)>, PhantomData<T>);

impl<T> ProcessOwned<T> {
    pub(crate) fn new(value: T) -> Self {
        Self(Box::into_raw(Box::new((generation(), value))).into(), PhantomData)
    }

    pub(crate) fn get(&self) -> Result<&T> {
        // SAFETY: a value is freed only when `self` is dropped.
        let (made_in, value) = unsafe { &*self.0.load(Ordering::Acquire) };
        if *made_in == generation() {
            return Ok(value);
        }
        Err(Error::Unavailable(
            "this object belongs to the parent process; connect again after a fork".into(),
        ))
    }

    /// Gives a child a value of its own. The parent's is leaked.
    pub(crate) fn replace_in_child(&self, value: T) {
        self.0.store(Box::into_raw(Box::new((generation(), value))), Ordering::Release);
    }
}

impl<T> Drop for ProcessOwned<T> {
    fn drop(&mut self) {
        if self.get().is_ok() {
            // SAFETY: it came from a box, and this is its last use.
            drop(unsafe { Box::from_raw(*self.0.get_mut()) });
        }
    }
}
