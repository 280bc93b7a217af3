//! Memory for a copy that keeps its gaps: each of a buffer's bytes lies the same distance from its copy.
//!
//! A datatype that is made of addresses may span most of the address space. So only the regions that have
//! some of its bytes are mapped, at a distance for which all their places are free.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use saltpan_proto::PAGE_BYTES;

use super::arguments::{Part, hull};
use super::typemap::Typemap;
use crate::staging::{Place, Staging};
use crate::support::die;

const PAGE: usize = PAGE_BYTES as usize;
/// A buffer that spans less has one region. So have bytes that lie closer together.
const GAP_BYTES: usize = 1 << 30;
/// The powers of two that distances are tried from, and how often each is.
const DISTANCE_BITS: Range<u32> = 18..47;
const ROUNDS: usize = 32;
/// Null pointers must go on faulting, with an offset too.
const LOWEST_ADDRESS: usize = 1 << 20;
/// What is left free for the main stack if it has no limit.
const MOST_STACK_BYTES: u64 = 1 << 40;

pub struct Shadow {
    distance: usize,
    _regions: Vec<Staging>,
}

/// Whole pages, and how many of the buffer's bytes they have.
struct Region {
    addresses: Range<usize>,
    data_bytes: usize,
}

impl Shadow {
    pub fn of(parts: &[Part]) -> Self {
        let bounds = hull(parts.iter().map(Part::bounds));
        let regions = (bounds.len() > GAP_BYTES).then(|| regions(parts)).flatten();
        let whole = || {
            let data_bytes = parts.iter().map(Part::bytes).sum();
            let all = Staging::one_of_many(bounds.len(), touched_bytes(data_bytes))?;
            Some(Self { distance: all.address().wrapping_sub(bounds.start), _regions: vec![all] })
        };
        let scattered = regions.filter(|it| it.len() > 1).and_then(|it| Self::scattered(&it));
        scattered.or_else(whole).unwrap_or_else(|| {
            die(&format!(
                "there is no room for a copy of a buffer in a view that must keep its gaps, and spans \
                 {} bytes; pass parts that lie far apart in separate calls",
                bounds.len()
            ))
        })
    }

    pub fn address_for(&self, own: usize) -> usize {
        own.wrapping_add(self.distance)
    }

    fn scattered(regions: &[Region]) -> Option<Self> {
        let stack = room_of_stack();
        let reserve = |Region { addresses, .. }: &Region, distance| {
            let start = addresses.start.checked_add_signed(distance)?;
            let end = start.checked_add(addresses.len())?;
            let is_allowed = start >= LOWEST_ADDRESS && (end <= stack.start || stack.end <= start);
            is_allowed.then(|| Place::reserve(start..end))?
        };
        let (distance, places) = distances().find_map(|distance| {
            let places: Option<Vec<_>> = regions.iter().map(|it| reserve(it, distance)).collect();
            Some((distance, places?))
        })?;
        let fill = |(place, it): (Place, &Region)| place.fill(touched_bytes(it.data_bytes));
        let regions = places.into_iter().zip(regions).map(fill).collect::<Option<_>>()?;
        Some(Self { distance: distance as usize, _regions: regions })
    }
}

/// Only the pages that have some data take memory.
fn touched_bytes(data_bytes: usize) -> usize {
    data_bytes.saturating_mul(PAGE / 4)
}

/// In order. `None` if MPI cannot say how a datatype was made.
fn regions(parts: &[Part]) -> Option<Vec<Region>> {
    let mut by_start = BTreeMap::<usize, Region>::new();
    for part in parts {
        Typemap::of(&part.datatype)?.runs(part.address, part.bytes(), |at, data_bytes| {
            let addresses =
                at / PAGE * PAGE..at.saturating_add(data_bytes + PAGE - 1) / PAGE * PAGE;
            let empty = || Region { addresses: addresses.clone(), data_bytes: 0 };
            by_start
                .entry(at / GAP_BYTES)
                .or_insert_with(empty)
                .add(&Region { addresses, data_bytes });
        });
    }
    let mut regions = Vec::from_iter(by_start.into_values());
    regions.dedup_by(|next, last| {
        let is_near = next.addresses.start.saturating_sub(last.addresses.end) < GAP_BYTES;
        if is_near {
            last.add(next);
        }
        is_near
    });
    Some(regions)
}

impl Region {
    fn add(&mut self, other: &Self) {
        self.addresses = hull([self.addresses.clone(), other.addresses.clone()].into_iter());
        self.data_bytes += other.data_bytes;
    }
}

/// Whole pages, of every order of magnitude and either sign. Each call gives others, so that pending calls
/// are seldom in each other's way.
fn distances() -> impl Iterator<Item = isize> {
    static NEXT: AtomicUsize = AtomicUsize::new(0);
    (0..ROUNDS).flat_map(|_| DISTANCE_BITS.rev()).flat_map(|bits| {
        let spread = NEXT.fetch_add(0x9E37_79B9_7F4A_7C15, Relaxed) >> (usize::BITS - bits);
        let distance = (((1 << bits) + spread) / PAGE * PAGE) as isize;
        [-distance, distance]
    })
}

/// The addresses that the main thread's stack may grow into, with the gap that the kernel wants below it.
fn room_of_stack() -> Range<usize> {
    let mut limit = libc::rlimit { rlim_cur: MOST_STACK_BYTES, rlim_max: 0 };
    // SAFETY: both calls only ask. The program's name lies at the top of the stack.
    let top = unsafe {
        libc::getrlimit(libc::RLIMIT_STACK, &mut limit);
        libc::getauxval(libc::AT_EXECFN) as usize
    };
    top.saturating_sub(limit.rlim_cur.min(MOST_STACK_BYTES) as usize + (16 << 20))..top
}
