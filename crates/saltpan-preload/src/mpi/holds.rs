//! Keeps the program's datatype alive for a pending call, since the program may free it meanwhile.
//!
//! A copy of the type would take a handle for each call. MPICH 4.0 packs some types short, in
//! silence, once about 780 handles have been in use together.

use std::collections::BTreeMap;
use std::sync::{Mutex, OnceLock};

use super::library::{OwnType, mpi, no_datatype};
use super::places::{envelope, is_derived, read_contents};
use crate::support::{die, lock};

/// A held type keeps its handle although the program has freed it and MPI has finished with it. So
/// under MPICH 4.0, only this many different ones are held, and the other handles are the program's.
const MAX_HELD_TYPES: usize = 512;
/// A type may take several handles, and the program may have hundreds of its own. So once this many
/// have been in use together, only a few are held.
const CROWDED_HANDLES: usize = 750;
const MAX_HELD_TYPES_IF_CROWDED: usize = 32;

/// How many holds each type has, under MPICH 4.0.
static HELD: Mutex<BTreeMap<usize, usize>> = Mutex::new(BTreeMap::new());

pub struct Hold(OwnType);

impl Hold {
    /// `None` for a predefined type, which cannot be freed.
    pub fn of(handle: usize) -> Option<Self> {
        is_derived(handle).then_some(())?;
        // Asked for the contents of a type, MPICH gives the same handle with one more reference.
        // Open MPI gives a copy, which may not be committed.
        let wrapper = OwnType::contiguous(1, handle);
        let contents = envelope(wrapper.0).and_then(|counts| read_contents(wrapper.0, counts));
        let held = contents.and_then(|mut it| it.references.pop());
        let held = held.unwrap_or_else(|| no_datatype()).committed();
        if is_mpich_4_0() {
            let mut all = lock(&HELD);
            *all.entry(held.0).or_default() += 1;
            check_room(all.len(), handles_up_to(held.0).max(handles_up_to(wrapper.0)));
        }
        Some(Self(held))
    }

    pub fn handle(&self) -> usize {
        self.0.0
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        let mut all = lock(&HELD);
        // The program may have made other types since the last hold.
        if all.len() > MAX_HELD_TYPES_IF_CROWDED {
            check_room(all.len(), handles_up_to(OwnType::contiguous(1, self.handle()).0));
        }
        match all.get_mut(&self.handle()) {
            Some(holds @ 2..) => *holds -= 1,
            _ => _ = all.remove(&self.handle()),
        }
    }
}

/// Stops the program if it holds too many types, given how many handles have been in use together.
fn check_room(held_types: usize, handles: usize) {
    let most = if handles < CROWDED_HANDLES { MAX_HELD_TYPES } else { MAX_HELD_TYPES_IF_CROWDED };
    if held_types > most {
        die(&format!(
            "pending calls on views have over {most} different datatypes, and MPICH 4.0 sends wrong \
             bytes once about 780 are alive, with their parts and the program's others; reuse \
             datatypes, complete calls sooner, or use MPICH 5 or Open MPI"
        ));
    }
}

/// How many handles of derived types MPICH 4.0 has had in use together, at least, to give out this
/// one. It reuses free ones first. After a few static ones, they are numbered within blocks.
fn handles_up_to(handle: usize) -> usize {
    const STATIC_HANDLES: usize = 8;
    const HANDLES_IN_BLOCK: usize = 1024;
    const KIND_IN_BLOCK: usize = 3;
    let (kind, block, index) = ((handle >> 30) & 3, (handle >> 12) & 0x3FFF, handle & 0xFFF);
    match kind {
        KIND_IN_BLOCK => STATIC_HANDLES + block * HANDLES_IN_BLOCK + index + 1,
        _ => 1,
    }
}

fn is_mpich_4_0() -> bool {
    /// The largest `MPI_MAX_LIBRARY_VERSION_STRING` of any library.
    const MAX_VERSION_BYTES: usize = 8192;
    static ANSWER: OnceLock<bool> = OnceLock::new();
    *ANSWER.get_or_init(|| {
        let (mut text, mut len) = (vec![0u8; MAX_VERSION_BYTES], 0);
        mpi!(Get_library_version(text.as_mut_ptr(), &raw mut len))
            && text
                .strip_prefix(b"MPICH Version:")
                .is_some_and(|it| it.trim_ascii_start().starts_with(b"4.0"))
    })
}
