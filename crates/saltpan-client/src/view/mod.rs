//! Flat views: a range of any size behind one pointer.

mod inherit;
pub(crate) mod interleaved;
pub(crate) mod pins;
mod tiny;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::Receiver;
use std::time::Instant;

use saltpan_paging::{Forecast, RESIDENT_BLOCKS};
use saltpan_proto::local::{ALWAYS_TINY_BYTES, BlockGrid, ReadRange};

pub(crate) use self::inherit::paged_bytes;
use self::tiny::Tiny;
use crate::interrupt::WaitLimit;
use crate::pager::{Paged, PinUser};
use crate::per_process::{self, ProcessOwned};
use crate::remote::RemoteRange;
use crate::session::Session;
use crate::view_spec::{InitialBytes, ViewSpec};
use crate::{Error, ErrorKind, Hints, Opened, Result, copy, fork, interposer, mapping};

/// Views up to this size are private copies.
const TINY_BYTES: u64 = 256 << 10;

/// The bytes of a range, packed end to end behind one pointer. Clones share them.
///
/// Loads and stores work anywhere in it, from any thread and in any order. A system call on it
/// either works or fails with `EFAULT`; [`View::pin`] makes it work. If bytes cannot be fetched,
/// the program prints which and dies of SIGBUS. After its transaction's end a view stays readable
/// with what it held, and a store to it raises SIGSEGV. A forked child sees it as it was at the fork,
/// and may store only to a temporary.
#[derive(Clone)]
pub struct View(Arc<Shared>);

struct Shared {
    address: usize,
    grid: BlockGrid,
    /// The array and its bytes; nothing for a temporary.
    opened: Option<Opened>,
    reads: Option<ReadRange>,
    writable: AtomicBool,
    /// The process that opened it, as [`per_process::generation`] counts them.
    opened_in: u64,
    /// In this order, so that the view is closed before its connection.
    backing: ProcessOwned<(Backing, Arc<Session>)>,
}

enum Backing {
    Tiny(Tiny),
    Paged(Paged),
}

impl Shared {
    fn backing(&self) -> Result<&(Backing, Arc<Session>)> {
        self.backing.get()
    }

    fn paged(&self) -> Option<&Paged> {
        if let Ok((Backing::Paged(paged), _)) = self.backing() { Some(paged) } else { None }
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        if let Ok((Backing::Paged(_), _)) = self.backing() {
            inherit::remove(self.address);
        }
    }
}

impl View {
    /// Whether the view of a range is in memory from the start, unless it is opened on demand.
    pub(crate) fn is_small(grid: BlockGrid) -> bool {
        grid.blocks() <= RESIDENT_BLOCKS
    }

    /// Whether it is a private copy, unless it is opened on demand.
    pub(crate) fn is_tiny(grid: BlockGrid) -> bool {
        grid.len <= TINY_BYTES
    }

    /// One that is `on_demand` is served by faults like a large one, unless it is very short.
    pub(crate) fn open(session: &Arc<Session>, spec: ViewSpec, on_demand: bool) -> Result<Self> {
        let (grid, writable) = (spec.range.grid, AtomicBool::new(spec.writable));
        let (opened, opened_in) = (spec.opened.clone(), per_process::generation());
        let reads = spec.reads.clone();
        let tiny_bytes = if on_demand { ALWAYS_TINY_BYTES } else { TINY_BYTES };
        let (address, backing) = if grid.len <= tiny_bytes {
            Tiny::load(spec).map(|tiny| (tiny.address(), Backing::Tiny(tiny)))?
        } else {
            session.page(spec, None).map(|paged| (paged.address, Backing::Paged(paged)))?
        };
        let backing = ProcessOwned::new((backing, Arc::clone(session)));
        let view =
            Self(Arc::new(Shared { address, grid, opened, reads, writable, opened_in, backing }));
        if let Backing::Paged(_) = view.backing()? {
            inherit::add(&view.0);
        }
        if Self::is_small(grid) && !on_demand {
            match view.pin_for(PinUser::Thread, 0..grid.len) {
                // With no room to pin it, it is served by faults like a large one.
                Ok(_) | Err(Error { kind: ErrorKind::BadValue, reason: None, .. }) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(view)
    }

    pub(crate) fn temporary(session: &Arc<Session>, range: RemoteRange) -> Result<Self> {
        let (initial, hints) = (InitialBytes::Blank, Hints::default());
        Self::open(
            session,
            ViewSpec {
                range,
                reads: None,
                opened: None,
                writable: true,
                initial,
                hints,
                bytes: None,
            },
            false,
        )
    }

    /// The view that has a byte at this address, unless that is a tiny one in ordinary memory.
    pub fn at(address: usize) -> Option<Self> {
        inherit::view_before(address).filter(|view| address < view.0.address + view.len())
    }

    /// Whether an address at which a store has faulted lies in a view that takes no stores.
    pub fn forbids_store_at(address: usize) -> bool {
        fork::has_view(address, address.saturating_add(1))
            && Self::at(address).is_none_or(|view| !view.is_writable())
    }

    /// The first byte. It is aligned for the array's elements.
    pub fn as_ptr(&self) -> *mut u8 {
        mapping::pointer(self.0.address).cast()
    }

    /// How many bytes there are.
    pub fn len(&self) -> usize {
        self.0.grid.len as usize
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Whether the program may store to it now.
    pub fn is_writable(&self) -> bool {
        let is_own = self.0.opened.is_none() || !self.is_inherited();
        is_own && self.0.writable.load(Ordering::Relaxed)
    }

    /// Keeps some bytes in memory until the result is dropped, so that the kernel can reach them:
    /// for system calls and MPI. Fails if they cannot be fetched or do not fit in memory.
    pub fn pin(&self, bytes: Range<u64>) -> Result<PinnedSpan> {
        self.pin_for(PinUser::Kernel, bytes)
    }

    fn pin_for(&self, user: PinUser, bytes: Range<u64>) -> Result<PinnedSpan> {
        if bytes.start > bytes.end || bytes.end > self.len() as u64 {
            let len = self.len();
            return Err(Error::bad_index(format!(
                "bytes {bytes:?} are not within a view of {len}"
            )));
        }
        let mut span = PinnedSpan { view: self.clone(), bytes: bytes.clone(), pin: None };
        if let (Backing::Paged(paged), false) = (self.backing()?, bytes.is_empty()) {
            let block = |packed| self.0.grid.locate(packed).0;
            let (pin, answer) = paged.pin(block(bytes.start)..block(bytes.end - 1) + 1, user);
            span.pin = Some((pin, per_process::generation()));
            WaitLimit::interruptible(None).receive(&answer)??;
        }
        Ok(span)
    }

    /// Announces runs that are about to be touched in this order, so that many are fetched at once.
    pub fn forecast(&self, starts: impl Iterator<Item = u64>, run_bytes: u64) {
        if let Ok(Backing::Paged(paged)) = self.backing() {
            let BlockGrid { lead, len } = self.0.grid;
            let starts = starts.filter(|&start| start < len).map(|start| lead + start);
            paged.forecast(Forecast::new(starts, run_bytes.min(len)));
        }
    }

    /// Whether it is paged by a node that is there, and has taken all its stores.
    pub(crate) fn is_sound(&self) -> bool {
        self.0.paged().is_some_and(Paged::is_sound)
    }

    pub(crate) fn is_inherited(&self) -> bool {
        self.0.opened_in != per_process::generation()
    }

    pub(crate) fn is_paged(&self) -> bool {
        self.0.paged().is_some()
    }

    /// Whether anyone but the transaction has it.
    pub(crate) fn is_shared(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }

    /// Copies bytes out.
    pub(crate) fn read(&self, start: u64, out: &mut [u8]) -> Result<()> {
        let from = self.start_of(start, out.len());
        // SAFETY: one pointer is a slice's, and `start_of` has checked the other.
        unsafe { self.copy(start, from, out.as_mut_ptr(), out.len()) }
    }

    /// Copies bytes in.
    pub(crate) fn write(&self, start: u64, bytes: &[u8]) -> Result<()> {
        let to = self.start_of(start, bytes.len());
        // SAFETY: as in `read`. Were the view read-only, its protection would stop the store.
        unsafe { self.copy(start, bytes.as_ptr(), to, bytes.len()) }
    }

    /// The address of some bytes, which must lie within the view.
    fn start_of(&self, start: u64, bytes: usize) -> *mut u8 {
        assert!(start.saturating_add(bytes as u64) <= self.0.grid.len, "a copy leaves its view");
        self.as_ptr().wrapping_add(start as usize)
    }

    /// A `memmove` to or from `start` in this view. Pinning each block in turn makes a failure an
    /// error instead of a signal.
    ///
    /// # Safety
    /// Both pointers must be good for `bytes`.
    unsafe fn copy(&self, start: u64, from: *const u8, to: *mut u8, bytes: usize) -> Result<()> {
        let mut parts: Vec<_> = copy::parts(self.0.grid, start, bytes).collect();
        if (from.addr()..from.addr() + bytes).contains(&to.addr()) {
            parts.reverse();
        }
        parts.into_iter().try_for_each(|part| {
            let (_pinned, at) = (self.pin_for(PinUser::Thread, part.packed)?, part.in_buffer.start);
            // SAFETY: the part lies within `bytes`.
            unsafe { std::ptr::copy(from.add(at), to.add(at), part.in_buffer.len()) };
            Ok(())
        })
    }

    /// Says whether MPI is still receiving into it as its transaction ends, which must then not commit.
    pub(crate) fn end_receives(&self) -> bool {
        let was_any = interposer::end_receives(self.0.address..self.0.address + self.len());
        if was_any && let Ok(Backing::Tiny(tiny)) = self.backing() {
            tiny.leave_to_mpi();
        }
        was_any
    }

    /// The view's part of an end call: no more stores, and what was stored goes to the node.
    pub(crate) fn freeze(&self) -> Result<Flush> {
        self.0.writable.store(false, Ordering::Relaxed);
        match self.backing()? {
            Backing::Tiny(tiny) => tiny.freeze().map(|()| Flush(None)),
            Backing::Paged(paged) => Ok(Flush(Some(paged.freeze()))),
        }
    }

    fn backing(&self) -> Result<&Backing> {
        Ok(&self.0.backing()?.0)
    }
}

impl std::fmt::Debug for View {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "View({} bytes at {:p})", self.len(), self.as_ptr())
    }
}

/// A frozen view's writes, on their way to the node.
pub(crate) struct Flush(Option<Receiver<Result<()>>>);

impl Flush {
    pub(crate) fn wait(self, deadline: Instant) -> Result<()> {
        self.0.map_or(Ok(()), |answer| WaitLimit::until(deadline).receive(&answer)?)
    }
}

/// Bytes of a view that stay in memory until this is dropped.
#[derive(Debug)]
pub struct PinnedSpan {
    view: View,
    bytes: Range<u64>,
    /// Its number, and the process whose pager knows it.
    pin: Option<(u64, u64)>,
}

impl PinnedSpan {
    /// The first pinned byte.
    pub fn as_ptr(&self) -> *mut u8 {
        self.view.as_ptr().wrapping_add(self.bytes.start as usize)
    }

    /// How many bytes are pinned.
    pub fn len(&self) -> usize {
        (self.bytes.end - self.bytes.start) as usize
    }

    /// Whether none is.
    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }
}

impl Drop for PinnedSpan {
    fn drop(&mut self) {
        if let (Some((pin, pinned_in)), Ok(Backing::Paged(paged))) = (self.pin, self.view.backing())
            && pinned_in == per_process::generation()
        {
            paged.unpin(pin);
        }
    }
}
