//! What a forked child inherits: its parent's views as they were, and nothing that misleads.
//!
//! The child has none of the threads that serve connections and views. So, before it runs, its
//! copies of their descriptors are closed (or it would keep its parent's locks alive), and the
//! addresses of views are fenced off (or its next allocation could land there and read as zeros).
//! Then it takes the views over on a connection of its own: see [`Inheritance`].

use std::cell::Cell;
use std::collections::BTreeMap;
use std::mem::ManuallyDrop;
use std::ops::{Deref, DerefMut, Range};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard, Once, OnceLock, TryLockError};

use crate::fd_table::{Entry, FdTable};
use crate::fork_gate::{self, Gate, Passage};
use crate::mapping::{self, Rights};
use crate::{background, interposer, lock, per_process, signals, uncancelled};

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
/// A fork has this in place of the lock on `WITHHELD`.
static TO_WITHHELD: Gate = Gate::new();
static TURN: Gate = Gate::new();
/// The preloaded library runs the handlers, as the process's oldest.
static ARE_HANDLERS_OLDEST: AtomicBool = AtomicBool::new(false);

pub(crate) struct LockedState {
    state: MutexGuard<'static, ForkState>,
    _passage: Option<Passage>,
}

impl Deref for LockedState {
    type Target = ForkState;

    fn deref(&self) -> &ForkState {
        &self.state
    }
}

impl DerefMut for LockedState {
    fn deref_mut(&mut self) -> &mut ForkState {
        &mut self.state
    }
}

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
    passage: Passage,
    inheritances: Inheritances,
    turn: Passage,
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

/// No fork happens while this is held. If an overdue one does, its child is stopped.
pub(crate) fn fork_state() -> LockedState {
    add_handlers();
    let _passage = TO_WITHHELD.enter_unless_overdue();
    LockedState { state: lock(&WITHHELD), _passage }
}

/// No fork is even being prepared while this is held. `None` if one is overdue.
pub(crate) fn between_forks() -> Option<Passage> {
    TURN.enter_unless_overdue()
}

extern "C" fn add_handlers() {
    static HANDLERS: Once = Once::new();
    extern "C" fn before_unless_oldest() {
        if !ARE_HANDLERS_OLDEST.load(Ordering::SeqCst) {
            before();
        }
    }
    HANDLERS.call_once(|| {
        // These handlers allocate, so an allocator's must be older. It adds them at its first use.
        drop(std::hint::black_box(Box::new(0)));
        // SAFETY: the handlers are plain functions that last as long as the process.
        unsafe {
            libc::pthread_atfork(Some(before_unless_oldest), Some(in_parent), Some(in_child))
        };
    });
}

/// Has the handlers run nearer to the fork than any other library's, if that can be arranged. Each is
/// then called twice, and does its work the first time.
pub(crate) fn make_handlers_oldest() {
    if interposer::preloaded().is_some_and(|it| (it.add_fork_handlers)(before, in_parent, in_child))
    {
        ARE_HANDLERS_OLDEST.store(true, Ordering::SeqCst);
    }
}

extern "C" fn before() {
    let prepare = || {
        let turn = TURN.enter();
        let signals = PREPARE.get().map(|_| DeferredSignals::new());
        let inheritances = PREPARE.get().map_or(Vec::new(), |prepare| prepare());
        inheritances.iter().for_each(|it| it.before_fork());
        let passage = TO_WITHHELD.enter();
        // A thread may have passed the gate during an earlier fork.
        drop(lock(&WITHHELD));
        fork_gate::set_prepared(true);
        ManuallyDrop::new(Forking { passage, inheritances, turn, signals })
    };
    FORKING.set(Some(FORKING.take().unwrap_or_else(|| uncancelled(prepare))));
}

extern "C" fn in_parent() {
    let Some(forking) = FORKING.take() else { return };
    uncancelled(|| resume_parent(ManuallyDrop::into_inner(forking)));
}

fn resume_parent(Forking { passage, inheritances, turn, signals }: Forking) {
    fork_gate::set_prepared(false);
    drop(passage);
    inheritances.into_iter().for_each(Inheritance::after_fork);
    drop((turn, signals));
}

/// The state, unless another thread was changing it at an overdue fork.
fn inherited_state() -> MutexGuard<'static, ForkState> {
    let cause =
        "another library's fork handler waited for a thread that allocated or opened a view";
    let remedy = "start the program with `saltpan exec`, or fork while other threads are idle";
    let state = match WITHHELD.try_lock() {
        Ok(state) => state,
        Err(TryLockError::Poisoned(state)) => state.into_inner(),
        Err(_) => background::die(&format!("a forked child cannot go on: {cause}; {remedy}")),
    };
    // Until now their addresses are free, and any allocation could be put there.
    for (&start, &(end, in_child)) in &state.spans {
        if matches!(in_child, InChild::Forbidden) {
            // SAFETY: these addresses are a view's.
            let _ = unsafe { mapping::forbid(start..end) };
        }
    }
    if fork_gate::is_overdue() {
        background::warn(&format!("{cause}, which the child cannot touch; {remedy}"));
    }
    state
}

extern "C" fn in_child() {
    let Some(forking) = FORKING.take() else { return };
    uncancelled(|| start_child(ManuallyDrop::into_inner(forking)));
}

fn start_child(Forking { passage, inheritances, turn, signals }: Forking) {
    per_process::begin_generation();
    let mut fork_state = inherited_state();
    fork_gate::set_prepared(false);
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
    drop((fork_state, passage, turn));
    inheritances.into_iter().for_each(Inheritance::take_over);
    drop(signals);
}

/// Keeps this thread's signal handlers, which may touch views, from running until it is dropped.
struct DeferredSignals(libc::sigset_t);

impl DeferredSignals {
    fn new() -> Self {
        // SAFETY: zeroed sets are valid, and the calls only change this thread's mask.
        unsafe {
            let (mut handled, mut before) = (std::mem::zeroed(), std::mem::zeroed());
            for signal in (1..=libc::SIGRTMAX()).filter(|&signal| signal != libc::SIGSEGV) {
                if signals::is_handled(signal) {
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

/// Whether some of these addresses are those of a view of any size.
pub(crate) extern "C" fn has_view(start: usize, end: usize) -> bool {
    fork_state().spans.range(..end).next_back().is_some_and(|(_, &(last, _))| start < last)
}

/// To be called before the span is unmapped.
pub(crate) fn release_span(start: usize) {
    fork_state().spans.remove(&start);
}
