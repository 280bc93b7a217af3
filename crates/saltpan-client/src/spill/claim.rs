//! The process's claim on its node's memory: raised before the heap grows, and lowered at leisure.
//!
//! A program whose use is steady sends no messages, and measures itself only now and then.

use std::path::PathBuf;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use saltpan_proto::Size;
use saltpan_proto::local::{Call, HeapClaim, Reply, ToNode};

use super::heap::{self, Reservation};
use crate::fork;
use crate::interrupt::{WaitLimit, running_time};
use crate::link::Link;
use crate::per_process::PerProcess;
use crate::trap::advice_filter::{Obstacle, protect_spills};
use crate::{BLOCK_BYTES, Error, Pool, Result, has_ordinary_spills, lock, view};

/// A fixed limit on the process's private memory, in place of the node's word: a size, or `all`.
// Unset by default: a fixed share is too small for one program and too large for four, and made
// programs that fit take up to 7.7 times as long. A low limit keeps room for what cannot spill,
// such as forked workers' copies, and `all` spills nothing; neither gain was measured. Set it if a
// program is killed for memory, or must have ordinary memory. See journal/heap-claims.md.
const LIMIT_VARIABLE: &str = "SALTPAN_HEAP";
/// `always` has allocations spill even where [`has_ordinary_spills`] is false.
// Unset by default: such a spill is refused a bare `madvise` that drops pages, and cannot keep a
// protection. See journal/one-mapping.md.
const SPILL_VARIABLE: &str = "SALTPAN_SPILL";
/// `1` lets a process use `io_uring` and spill, on its word that it gives no memory advice through a ring.
// Unset by default: such advice can drop a spill's page unnoticed, which then keeps its old bytes. Set it
// for a program that does its I/O so and does not fit in memory. See journal/bug-CL85-guards.md.
const RING_VARIABLE: &str = "SALTPAN_IO_URING";
/// After this long the node is taken to be frozen, and its last word stands.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

/// What the newest connection found. Forked children inherit it.
struct Settings {
    socket: PathBuf,
    fixed_limit_bytes: Option<usize>,
    always_spills: bool,
    keeps_rings: bool,
    /// It was started inside a stand-in's cap.
    is_on_stand_in: bool,
}

/// Locked only while no fork can happen.
static SETTINGS: Mutex<Option<Arc<Settings>>> = Mutex::new(None);
/// How much more the process could have had, when it last looked.
static ROOM_BYTES: AtomicUsize = AtomicUsize::new(usize::MAX);

/// All sizes but the credit are of the process's whole private memory.
#[derive(Default)]
struct Claim {
    settings: Option<Arc<Settings>>,
    /// It outlasts the program's own handle on the pool, as allocations do.
    pool: Option<Pool>,
    /// The connection that has the claim.
    link: Weak<Link>,
    claimed_bytes: usize,
    /// By how much it may pass its claim without asking.
    spare_bytes: usize,
    /// The most that the node would have granted, when it last answered.
    limit_bytes: usize,
    /// The node said that its last claim does not fit, and was not merely away or slow to make room.
    was_refused: bool,
    /// The most that it has needed since [`release_unused`] last ran.
    peak_bytes: usize,
    /// What may be allocated before it measures again. Freeing adds nothing, since the allocator
    /// may keep that memory.
    credit_bytes: usize,
}

fn claim() -> &'static Mutex<Claim> {
    static OF_PROCESS: PerProcess<Mutex<Claim>> = PerProcess::new();
    let inherit = || {
        let _no_fork = fork::fork_state();
        Mutex::new(Claim { settings: lock(&SETTINGS).clone(), ..Claim::default() })
    };
    OF_PROCESS.get(|_| true, inherit)
}

pub(super) fn start(pool: &Pool) -> Result<()> {
    let fixed_limit_bytes = match std::env::var(LIMIT_VARIABLE).unwrap_or_default().as_str() {
        "" => None,
        "all" => Some(usize::MAX),
        size => {
            let bad = |why| Error::bad_value(format!("{LIMIT_VARIABLE}: {why}"));
            Some(size.parse::<Size>().map_err(bad)?.0 as usize)
        }
    };
    let (always_spills, keeps_rings) =
        (is_set(SPILL_VARIABLE, "always")?, is_set(RING_VARIABLE, "1")?);
    let own_socket = std::env::var_os("SALTPAN_SOCKET").map(PathBuf::from);
    let is_on_stand_in = own_socket.is_some() && std::env::var_os("SALTPAN_NODE").is_some();
    // `saltpan exec` turned huge pages off, since they fill a small cap faster than its cache can
    // shrink. From here on the cache shrinks first, or the heap is too small to matter.
    if is_on_stand_in && fixed_limit_bytes.is_none_or(|it| it as u64 <= pool.memory_bytes() / 32) {
        let _ = rustix::thread::disable_transparent_huge_pages(false);
    }
    let mut claim = lock(claim());
    let is_own = |pool: &Pool| Some(pool.socket()) == own_socket.as_deref();
    if is_own(pool) || !claim.pool.as_ref().is_some_and(is_own) {
        claim.lower(0);
        let socket = pool.socket().into();
        let settings = Some(Arc::new(Settings {
            socket,
            fixed_limit_bytes,
            always_spills,
            keeps_rings,
            is_on_stand_in,
        }));
        let limit_bytes = heap::committed_bytes() + pool.memory_bytes() as usize / 4;
        *claim = Claim { settings, pool: Some(pool.clone()), limit_bytes, ..Claim::default() };
        let _no_fork = fork::fork_state();
        lock(&SETTINGS).clone_from(&claim.settings);
    }
    Ok(())
}

/// Whether a variable has the one value that it may have.
fn is_set(variable: &str, value: &str) -> Result<bool> {
    let found = std::env::var(variable).unwrap_or_default();
    if found.is_empty() || found == value {
        return Ok(found == value);
    }
    Err(Error::bad_value(format!("{variable} is {found:?}; set it to {value}, or unset it")))
}

/// Where an allocation goes.
pub(super) enum Place {
    /// Without a reservation, the program does what it would without saltpan.
    Heap(Option<Reservation>),
    Spill(Pool),
    /// It does not fit, and this process cannot spill.
    Nowhere(Obstacle),
}

/// Makes room on the heap for `bytes`, if it can.
pub(super) fn reserve(bytes: usize, may_spill: impl Fn() -> bool) -> Place {
    // A thread that holds the loader's lock must not wait for one that is connecting.
    let mut claim = match claim().try_lock() {
        Ok(claim) => claim,
        Err(_) if may_spill() => lock(claim()),
        Err(_) => return Place::Heap(None),
    };
    let Some(settings) = &claim.settings.clone() else { return Place::Heap(None) };
    if claim.spend(settings, bytes) {
        return Place::Heap(Some(Reservation::new(bytes)));
    } else if !may_spill() {
        return Place::Heap(None);
    } else if claim.raise(settings, bytes)
        || (heap::trim() && (claim.spend(settings, bytes) || claim.raise(settings, bytes)))
    {
        return Place::Heap(Some(Reservation::new(bytes)));
    }
    let Some(pool) = claim.connect(settings).cloned() else { return Place::Heap(None) };
    drop(claim);
    let protected = match has_ordinary_spills() {
        false if !settings.always_spills => Err(Obstacle::Kernel),
        ordinary => protect_spills(ordinary, settings.keeps_rings),
    };
    match protected {
        Ok(()) => Place::Spill(pool),
        Err(obstacle) => lock(self::claim()).insist(settings, bytes, obstacle),
    }
}

/// Whether the process has less room than this.
pub(super) fn is_short_of(bytes: usize) -> bool {
    ROOM_BYTES.load(Relaxed) < bytes
}

/// Gives up what has not been needed since the last call, if `link` has the claim.
fn release_unused(link: &Link) {
    if let Ok(mut claim) = claim().try_lock()
        && std::ptr::eq(claim.link.as_ptr(), link)
    {
        let needed = std::mem::take(&mut claim.peak_bytes).max(heap::committed_bytes());
        if needed + BLOCK_BYTES as usize <= claim.claimed_bytes {
            claim.lower(needed);
        }
    }
}

impl Claim {
    /// Takes `bytes` from what has been granted already, if that is enough.
    fn spend(&mut self, settings: &Settings, bytes: usize) -> bool {
        if self.link.upgrade().is_none_or(|link| link.check().is_err()) {
            (self.claimed_bytes, self.spare_bytes) = (0, 0);
        }
        if bytes <= self.credit_bytes {
            self.credit_bytes -= bytes;
            return true;
        }
        let needed = heap::committed_bytes().saturating_add(bytes);
        let most = settings.fixed_limit_bytes.unwrap_or(self.claimed_bytes + self.spare_bytes);
        self.set_credit(needed, most, settings.fixed_limit_bytes.unwrap_or(self.limit_bytes))
    }

    /// Asks the node for `bytes` more than the process holds, if that leaves its views and spills room.
    fn raise(&mut self, settings: &Settings, bytes: usize) -> bool {
        self.ask(settings, bytes, (view::paged_bytes(), heap::count() as u64))
    }

    /// For an allocation that cannot spill: it may take the room that would only have made those faster.
    fn insist(&mut self, settings: &Settings, bytes: usize, obstacle: Obstacle) -> Place {
        if self.ask(settings, bytes, (0, 0)) {
            Place::Heap(Some(Reservation::new(bytes)))
        } else if self.was_refused || settings.fixed_limit_bytes.is_some() {
            Place::Nowhere(obstacle)
        } else {
            Place::Heap(None)
        }
    }

    fn ask(
        &mut self,
        settings: &Settings,
        bytes: usize,
        (view_bytes, allocations): (u64, u64),
    ) -> bool {
        self.was_refused = false;
        let pool = self.connect(settings).filter(|_| settings.fixed_limit_bytes.is_none());
        let Some(session) = pool.map(Pool::session) else { return false };
        let (resident_bytes, unwritten_bytes) = heap::measure();
        let needed = (resident_bytes + unwritten_bytes).saturating_add(bytes);
        // While the node is away its last word stands, so that only what would spill waits for it.
        let Ok(session) = session else {
            return self.set_credit(needed, self.limit_bytes.min(needed), self.limit_bytes);
        };
        let call = Call::ClaimHeap(HeapClaim {
            private_bytes: needed as u64,
            resident_bytes: resident_bytes as u64,
            view_bytes,
            allocations,
            is_on_stand_in: settings.is_on_stand_in,
        });
        let answer = session.link.call(call, WaitLimit::until(running_time() + ANSWER_TIMEOUT));
        self.spare_bytes = 0;
        if let Ok(Reply::HeapLimit { limit_bytes, spare_bytes }) = answer {
            (self.limit_bytes, self.spare_bytes) = (limit_bytes as usize, spare_bytes as usize);
            self.was_refused = (1..needed).contains(&self.limit_bytes);
        }
        self.link = Arc::downgrade(&session.link);
        session.link.on_tick.get_or_init(|| release_unused);
        // A claim that was not answered may yet be granted, and must then be lowered.
        if needed <= self.limit_bytes || answer.is_err() {
            self.claimed_bytes = needed;
        }
        self.set_credit(
            needed,
            self.limit_bytes.min(needed.saturating_add(self.spare_bytes)),
            self.limit_bytes,
        )
    }

    /// Says whether `needed` is within `most`, and makes the rest of that the credit.
    fn set_credit(&mut self, needed: usize, most: usize, limit_bytes: usize) -> bool {
        ROOM_BYTES.store(limit_bytes.saturating_sub(needed), Relaxed);
        self.credit_bytes = most.saturating_sub(needed);
        if needed <= most {
            self.peak_bytes = self.peak_bytes.max(needed);
        }
        needed <= most
    }

    fn lower(&mut self, bytes: usize) {
        (self.claimed_bytes, self.credit_bytes) = (bytes, 0);
        if let Some(link) = self.link.upgrade() {
            link.tell(&ToNode::LowerHeapClaim { private_bytes: bytes as u64 });
        }
    }

    fn connect(&mut self, settings: &Settings) -> Option<&Pool> {
        if self.pool.is_none() {
            self.pool = Pool::connect_socket(&settings.socket).ok();
        }
        self.pool.as_ref()
    }
}
