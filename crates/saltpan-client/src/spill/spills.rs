//! The allocations that were spilled, and the views that hold them.
//!
//! A spill has a view to itself, so that freeing it drops its bytes before they are written. But each
//! view costs every fork two calls to the node. So once there are many, small ones share views.
//! Those of less than a block always do, or they would stay in memory.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Mutex;

use rangemap::RangeSet;
use saltpan_proto::{BLOCK_BYTES, PAGE_BYTES};

use crate::{Pool, View, fork, has_ordinary_spills, lock, mapping};

const MOST_UNSHARED: usize = 32;
const SHARED_VIEW_BYTES: usize = 256 << 20;
const MOST_SHARING_BYTES: usize = SHARED_VIEW_BYTES / 16;

struct Spills {
    /// Sizes and views, by address.
    allocations: BTreeMap<usize, (usize, View)>,
    shared: Vec<SharedView>,
}

struct SharedView {
    view: View,
    free: RangeSet<usize>,
    /// From this address on it has never been used.
    zeros_from: usize,
}

/// A forked child inherits them, so no fork may find them locked.
fn with_spills<T>(work: impl FnOnce(&mut Spills) -> T) -> T {
    static SPILLS: Mutex<Spills> =
        Mutex::new(Spills { allocations: BTreeMap::new(), shared: Vec::new() });
    let _no_fork = fork::fork_state();
    work(&mut lock(&SPILLS))
}

/// The address of at least `bytes` zeros, which start on a page.
pub(super) fn allocate(pool: &Pool, bytes: usize) -> Option<usize> {
    let is_shared = bytes < BLOCK_BYTES as usize
        || bytes <= MOST_SHARING_BYTES && with_spills(|it| it.allocations.len()) >= MOST_UNSHARED;
    let bytes = bytes.checked_next_multiple_of(PAGE_BYTES as usize)?;
    if !is_shared {
        let view = pool.spill(bytes as u64).ok()?;
        let address = addresses(&view).start;
        with_spills(|spills| spills.allocations.insert(address, (bytes, view)));
        return Some(address);
    }
    let used = with_spills(|spills| spills.carve(bytes)).or_else(|| {
        let view = pool.spill(SHARED_VIEW_BYTES as u64).ok()?;
        let all = addresses(&view);
        with_spills(|spills| {
            let zeros_from = all.start;
            spills.shared.push(SharedView { view, free: [all].into(), zeros_from });
            spills.carve(bytes)
        })
    })?;
    // SAFETY: these addresses lie in the new allocation.
    unsafe {
        if has_ordinary_spills() {
            // What their last owner has set would have ended with a mapping of its own.
            let _ = mapping::make_ordinary(used.clone());
        }
        mapping::pointer(used.start).write_bytes(0, used.len());
    }
    Some(used.start)
}

/// The size of the spill that starts at an address.
pub(super) fn size_of(address: usize) -> Option<usize> {
    with_spills(|spills| Some(spills.allocations.get(&address)?.0))
}

/// Says whether a spill started at this address.
pub(super) fn free(address: usize) -> bool {
    // A view that this leaves unused is closed with nothing locked.
    let freed = with_spills(|spills| {
        let (bytes, view) = spills.allocations.remove(&address)?;
        spills.shared.retain_mut(|shared| {
            if shared.view.as_ptr() == view.as_ptr() {
                shared.free.insert(address..address + bytes);
            }
            shared.free.gaps(&addresses(&shared.view)).next().is_some()
        });
        Some(view)
    });
    freed.is_some()
}

impl Spills {
    /// Takes the first room for `bytes` in a shared view. Returns the start of it that is not zeros.
    /// A forked child may lose what it inherited, so it puts nothing new there.
    fn carve(&mut self, bytes: usize) -> Option<Range<usize>> {
        self.shared
            .iter_mut()
            .filter(|shared| shared.view.is_sound() && !shared.view.is_inherited())
            .find_map(|shared| {
                let start = shared.free.iter().find(|free| free.len() >= bytes)?.start;
                let (end, zeros_from) = (start + bytes, shared.zeros_from);
                shared.free.remove(start..end);
                shared.zeros_from = zeros_from.max(end);
                self.allocations.insert(start, (bytes, shared.view.clone()));
                Some(start..zeros_from.clamp(start, end))
            })
    }
}

fn addresses(view: &View) -> Range<usize> {
    let start = view.as_ptr().expose_provenance();
    start..start + view.len()
}
