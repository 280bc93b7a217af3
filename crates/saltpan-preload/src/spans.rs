//! The addresses of this process's views and spills.
//!
//! Signal handlers and forked children look here, so it has no lock. An entry that is changing counts
//! as empty, since nobody uses a span while it is added or removed.

use std::ffi::c_void;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};

/// Each is a mapping, and the kernel allows about this many. Only those in use take memory.
const MAX_SPANS: usize = 1 << 16;

/// Free while `start` is zero, and empty while `end` is.
pub struct Span {
    start: AtomicUsize,
    end: AtomicUsize,
    /// How often it has been removed.
    removals: AtomicUsize,
    /// The program's `mprotect` lasts there.
    keeps_rights: AtomicBool,
}

static SPANS: [Span; MAX_SPANS] = [const { Span::free() }; MAX_SPANS];
/// No later entry has ever been used.
static USED: AtomicUsize = AtomicUsize::new(0);

/// No span has ever lain outside these. Every lock is looked for, and most are outside too.
static LOWEST: AtomicUsize = AtomicUsize::new(usize::MAX);
static HIGHEST: AtomicUsize = AtomicUsize::new(0);

impl Span {
    const fn free() -> Self {
        Self {
            start: AtomicUsize::new(0),
            end: AtomicUsize::new(0),
            removals: AtomicUsize::new(0),
            keeps_rights: AtomicBool::new(false),
        }
    }

    pub fn end(&self) -> usize {
        self.end.load(SeqCst)
    }

    /// Its end, if that is at least `least_end` and it starts before `limit`. One span's end with the
    /// start of the next to use the entry would take in all the plain memory between them.
    #[inline]
    fn end_if(&self, limit: usize, least_end: usize) -> Option<usize> {
        let removals = self.removals.load(SeqCst);
        let end = self.end();
        let holds = end >= least_end && (1..limit).contains(&self.start.load(SeqCst));
        (holds && self.removals.load(SeqCst) == removals).then_some(end)
    }
}

fn used() -> &'static [Span] {
    &SPANS[..USED.load(SeqCst)]
}

pub fn add(start: usize, end: usize, keeps_rights: bool) {
    // A forked child takes its parent's views over where they are.
    if starting_at(start).is_some_and(|inherited| inherited.end() == end) {
        return;
    }
    remove(start);
    LOWEST.fetch_min(start, SeqCst);
    HIGHEST.fetch_max(end, SeqCst);
    let claim = |span: &Span| span.start.compare_exchange(0, start, SeqCst, SeqCst).is_ok();
    if let Some(at) = SPANS.iter().position(claim) {
        SPANS[at].keeps_rights.store(keeps_rights, SeqCst);
        SPANS[at].end.store(end, SeqCst);
        USED.fetch_max(at + 1, SeqCst);
    }
}

pub extern "C" fn remove(start: usize) {
    if let Some(span) = starting_at(start) {
        span.end.store(0, SeqCst);
        span.removals.fetch_add(1, SeqCst);
        span.start.store(0, SeqCst);
    }
}

pub fn starting_at(address: usize) -> Option<&'static Span> {
    used().iter().find(|span| span.start.load(SeqCst) == address)
}

/// Whether all of these bytes, of which there are some, lie in one span.
#[inline]
pub fn contain(bytes: *const c_void, len: usize) -> bool {
    let (first, end) = (bytes.addr(), bytes.addr().saturating_add(len));
    let holds = |span: &Span| span.end_if(first + 1, end).is_some();
    len > 0
        && first >= LOWEST.load(SeqCst)
        && end <= HIGHEST.load(SeqCst)
        && used().iter().any(holds)
}

/// Whether a buffer, which has some bytes, starts in a span. The last read of a file is often given a
/// count that runs past the end of its array.
#[inline]
pub fn hold_buffer(start: *const c_void, len: usize) -> bool {
    contain(start, len.min(1))
}

/// Whether some of these addresses lie in a span.
pub fn overlap(addresses: &std::ops::Range<usize>) -> bool {
    overlapping(addresses).next().is_some()
}

/// Whether the program's `mprotect` would last at all of these addresses.
pub fn keep_rights(addresses: &std::ops::Range<usize>) -> bool {
    overlapping(addresses).all(|span| span.keeps_rights.load(SeqCst))
}

fn overlapping(addresses: &std::ops::Range<usize>) -> impl Iterator<Item = &'static Span> {
    let overlaps = |span: &&Span| span.end_if(addresses.end, addresses.start + 1).is_some();
    (if addresses.is_empty() { &[] } else { used() }).iter().filter(overlaps)
}

/// The end of the span that this address lies in.
pub fn end_of(address: usize) -> Option<usize> {
    let next = address.checked_add(1)?;
    used().iter().find_map(|span| span.end_if(next, next))
}

/// Those of these addresses that lie in each span.
pub fn pieces(addresses: &std::ops::Range<usize>) -> Vec<std::ops::Range<usize>> {
    let piece = |span: &Span| {
        let start = span.start.load(SeqCst);
        let end = span.end_if(addresses.end, addresses.start + 1)?;
        Some(start.max(addresses.start)..end.min(addresses.end))
    };
    used().iter().filter_map(piece).filter(|piece| !piece.is_empty()).collect()
}

pub fn were_ever_added() -> bool {
    !used().is_empty()
}
