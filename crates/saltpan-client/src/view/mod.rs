//! Flat views: a range of any size behind one pointer.

mod changes;
mod tiny;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use self::tiny::Tiny;
use crate::fork::Parental;
use crate::session::{RemoteRange, Session};
use crate::{Error, Hints, Opened, Result, mapping};

/// What a view holds where the program has not stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Backdrop {
    Zeros,
    /// Whatever the node says.
    Node,
}

/// What a view is to show.
pub(crate) struct ViewSpec {
    pub(crate) range: RemoteRange,
    /// The array and its bytes; nothing for a temporary.
    pub(crate) opened: Option<Opened>,
    pub(crate) writable: bool,
    pub(crate) backdrop: Backdrop,
    pub(crate) hints: Hints,
}

/// The bytes of a range, packed end to end behind one pointer. Clones share them.
///
/// Loads and stores work anywhere in it, from any thread and in any order. A system call on it
/// either works or fails with `EFAULT`; [`View::pin`] makes it work. If bytes cannot be fetched,
/// the program prints which and dies of SIGBUS. After its transaction's end a view stays readable
/// with what it held, and a store to it raises SIGSEGV.
#[derive(Clone)]
pub struct View(Arc<Shared>);

struct Shared {
    address: usize,
    len: usize,
    writable: AtomicBool,
    backing: Parental<(Tiny, Arc<Session>)>,
}

impl View {
    pub(crate) fn open(session: &Arc<Session>, spec: ViewSpec) -> Result<Self> {
        let (len, writable) = (spec.range.grid.len as usize, AtomicBool::new(spec.writable));
        let tiny = Tiny::load(spec)?;
        let address = tiny.address();
        let backing = Parental::new((tiny, Arc::clone(session)));
        Ok(Self(Arc::new(Shared { address, len, writable, backing })))
    }

    pub(crate) fn temporary(session: &Arc<Session>, range: RemoteRange) -> Result<Self> {
        let (backdrop, hints) = (Backdrop::Zeros, Hints::default());
        Self::open(session, ViewSpec { range, opened: None, writable: true, backdrop, hints })
    }

    /// The first byte. It is aligned for the array's elements.
    pub fn as_ptr(&self) -> *mut u8 {
        mapping::pointer(self.0.address).cast()
    }

    /// How many bytes there are.
    pub fn len(&self) -> usize {
        self.0.len
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.len == 0
    }

    /// Whether the program may store to it now.
    pub fn is_writable(&self) -> bool {
        self.0.writable.load(Ordering::Relaxed)
    }

    /// Keeps some bytes in memory until the result is dropped, so that the kernel can reach them:
    /// for system calls and MPI. Fails if they cannot be fetched or do not fit in memory.
    pub fn pin(&self, bytes: Range<u64>) -> Result<PinnedSpan> {
        if bytes.start > bytes.end || bytes.end > self.len() as u64 {
            let len = self.len();
            return Err(Error::BadIndex(format!("bytes {bytes:?} are not within a view of {len}")));
        }
        self.0.backing.get()?;
        Ok(PinnedSpan { view: self.clone(), bytes })
    }

    /// Whether anyone but the transaction has it.
    pub(crate) fn is_shared(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }

    pub(crate) fn read(&self, start: u64, out: &mut [u8]) -> Result<()> {
        let span = self.pin(start..start + out.len() as u64)?;
        // SAFETY: the span is as long as the buffer.
        unsafe { std::ptr::copy(span.as_ptr(), out.as_mut_ptr(), out.len()) };
        Ok(())
    }

    pub(crate) fn write(&self, start: u64, bytes: &[u8]) -> Result<()> {
        let span = self.pin(start..start + bytes.len() as u64)?;
        // SAFETY: the span is as long as the buffer.
        unsafe { std::ptr::copy(bytes.as_ptr(), span.as_ptr(), bytes.len()) };
        Ok(())
    }

    /// The view's part of an end call: no more stores, and what was stored goes to the node.
    pub(crate) fn freeze(&self) -> Result<Flush> {
        self.0.writable.store(false, Ordering::Relaxed);
        self.0.backing.get()?.0.freeze().map(|()| Flush)
    }
}

impl std::fmt::Debug for View {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "View({} bytes at {:p})", self.len(), self.as_ptr())
    }
}

/// A frozen view's writes, on their way to the node.
pub(crate) struct Flush;

impl Flush {
    pub(crate) fn wait(self, _deadline: Instant) -> Result<()> {
        Ok(())
    }
}

/// Bytes of a view that stay in memory until this is dropped.
#[derive(Debug)]
pub struct PinnedSpan {
    view: View,
    bytes: Range<u64>,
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
