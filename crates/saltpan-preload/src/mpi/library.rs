//! Calls into the program's MPI library.
//!
//! Every argument is an integer or a pointer, and is passed as a machine word. A handle is as valid
//! as the program has made it: the library checks it, as it would in the program's own call.

use std::ffi::c_int;
use std::ops::Range;
use std::sync::Mutex;

use super::abi::abi;
use super::signature::Peers;
use crate::next::Next;
use crate::support::{die, lock};

/// As many as the longest call has. A shorter call ignores the rest.
pub type Words = [usize; 13];

/// # Safety
/// `words` must be right for the function.
pub unsafe fn call(function: &Next, words: Words) -> c_int {
    type W = usize;
    type Function = unsafe extern "C-unwind" fn(W, W, W, W, W, W, W, W, W, W, W, W, W) -> c_int;
    let Some(address) = function.address_anywhere().map(super::entries::past_jump) else {
        let name = function.name();
        die(&format!("the program called {name}, but has no MPI library with that call"));
    };
    let [a, b, c, d, e, f, g, h, i, j, k, l, m] = words;
    // SAFETY: the caller's promise. On Linux, a C function ignores arguments after its last.
    unsafe { std::mem::transmute::<W, Function>(address)(a, b, c, d, e, f, g, h, i, j, k, l, m) }
}

/// # Safety
/// As for [`call`].
pub unsafe fn succeeds(function: &Next, words: Words) -> bool {
    // SAFETY: the caller's promise.
    unsafe { call(function, words) == 0 }
}

/// Makes a call of this library's own, and says whether it succeeded.
macro_rules! mpi {
    ($name:ident($($argument:expr),*)) => {{
        static FUNCTION: $crate::next::Next =
            $crate::next::Next::new(concat!("PMPI_", stringify!($name), "\0"));
        let (given, mut words) = ([$($argument as usize),*], [0; 13]);
        words[..given.len()].copy_from_slice(&given);
        // SAFETY: each use gives the arguments that the standard lays down.
        unsafe { $crate::mpi::library::succeeds(&FUNCTION, words) }
    }};
}
pub(super) use mpi;

/// Whether the operation is over. That is so too for a persistent one that has not been started.
pub fn is_complete(request: usize) -> bool {
    let mut flag: c_int = 0;
    mpi!(Request_get_status(request, &raw mut flag, abi().status_ignore));
    flag != 0
}

#[derive(Clone, Copy)]
pub struct Communicator(pub usize);

/// Asks for one `int` about a handle.
macro_rules! ask {
    ($name:ident($($argument:expr),+)) => {{
        let mut answer: c_int = 0;
        mpi!($name($($argument),+, &raw mut answer)).then_some(answer)
    }};
}

impl Communicator {
    pub fn rank(self) -> Option<c_int> {
        ask!(Comm_rank(self.0))
    }

    pub fn size(self) -> Option<usize> {
        ask!(Comm_size(self.0)).map(|size| size as usize)
    }

    pub fn is_inter(self) -> Option<bool> {
        ask!(Comm_test_inter(self.0)).map(|flag| flag != 0)
    }

    pub fn count(self, peers: Peers) -> Option<usize> {
        let count = match peers {
            Peers::All if self.is_inter()? => ask!(Comm_remote_size(self.0))?,
            Peers::All => return self.size(),
            _ => match ask!(Topo_test(self.0))? {
                kind if kind == abi().cartesian => 2 * ask!(Cartdim_get(self.0))?,
                kind if kind == abi().graph => ask!(Graph_neighbors_count(self.0, self.rank()?))?,
                _ => {
                    let mut degrees: [c_int; 2] = [0; 2];
                    let (sources, destinations) = (&raw mut degrees[0], &raw mut degrees[1]);
                    ask!(Dist_graph_neighbors_count(self.0, sources, destinations))?;
                    degrees[usize::from(peers == Peers::Destinations)]
                }
            },
        };
        Some(count as usize)
    }

    /// Whether the `nth` neighbour would lie beyond the edge of a Cartesian grid.
    pub fn lacks_neighbour(self, nth: usize) -> bool {
        let mut pair: [c_int; 2] = [0; 2];
        ask!(Topo_test(self.0)) == Some(abi().cartesian)
            && mpi!(Cart_shift(self.0, nth / 2, 1, &raw mut pair[0], &raw mut pair[1]))
            && pair[nth % 2] == abi().proc_null
    }
}

#[derive(Clone, Copy)]
pub struct Datatype {
    pub handle: usize,
    /// The bytes of data in one item.
    pub size: usize,
    /// From one item to the next.
    pub extent: isize,
    /// Where an item's data starts, and how far it reaches from there.
    true_start: isize,
    true_extent: isize,
}

impl Datatype {
    pub fn of(word: usize) -> Option<Self> {
        let handle = Some(abi().handle(word)).filter(|&it| it != 0 && it != abi().datatype_null)?;
        let [mut size, mut start, mut extent, mut true_start, mut true_extent] = [0isize; 5];
        let is_valid = mpi!(Type_size_x(handle, &raw mut size))
            && mpi!(Type_get_extent(handle, &raw mut start, &raw mut extent))
            && mpi!(Type_get_true_extent(handle, &raw mut true_start, &raw mut true_extent));
        let size = usize::try_from(size).ok()?;
        is_valid.then_some(Self { handle, size, extent, true_start, true_extent })
    }

    /// From the first byte to the last of `count` items at `address`.
    pub fn bounds(&self, address: usize, count: usize) -> Range<usize> {
        let last = (count as isize - 1).wrapping_mul(self.extent);
        let at = |offset: isize| address.wrapping_add_signed(self.true_start.wrapping_add(offset));
        at(last.min(0))..at(last.max(0).wrapping_add(self.true_extent))
    }

    pub fn has_gaps(&self, count: usize) -> bool {
        let size = self.size as isize;
        size != self.true_extent || (count > 1 && size != self.extent)
    }

    /// Copies items at `address` into `packed`, which they fill, with the library's own loads.
    pub fn pack(&self, address: usize, packed: &mut [u8]) {
        let comm = abi().comm_self;
        let step = |[at, count, of]: [usize; 3], bytes, len, done| match self.is_huge() {
            true => mpi!(Pack_c(at, count, of, bytes, len, done, comm)),
            false => mpi!(Pack(at, count, of, bytes, len, done, comm)),
        };
        self.in_steps(address, packed, step, |address, bytes, done| {
            self.pack_rest(address, bytes, done)
        });
    }

    /// Copies what MPICH 4.0 leaves out, if it is that. To pack a contiguous derived type whose
    /// elements are all alike, it rounds the length down to a multiple of the handle's second byte,
    /// and reports success. The rest of that run of bytes is what is missing.
    pub fn pack_rest(&self, address: usize, packed: &mut [u8], done: usize) -> bool {
        let count = packed.len() / self.size;
        let is_rounded = abi().has_int_handles
            && !self.has_gaps(count)
            && (1..256).contains(&packed.len().wrapping_sub(done));
        if is_rounded {
            let (from, rest) = (self.bounds(address, count).start + done, &mut packed[done..]);
            // SAFETY: the items have no gaps, so these are among the bytes that were to be packed.
            unsafe { rest.as_mut_ptr().copy_from(from as *const u8, rest.len()) };
        }
        is_rounded
    }

    /// The reverse of [`Self::pack`].
    fn unpack(&self, packed: &mut [u8], address: usize) {
        let comm = abi().comm_self;
        let step = |[at, count, of]: [usize; 3], bytes, len, done| match self.is_huge() {
            true => mpi!(Unpack_c(bytes, len, done, at, count, of, comm)),
            false => mpi!(Unpack(bytes, len, done, at, count, of, comm)),
        };
        self.in_steps(address, packed, step, |_, _, _| false);
    }

    /// The reverse of [`Self::pack`], but the bytes may end within an item, at the end of a basic element.
    /// Only a receive can fill part of an item, so that part is sent to this process itself.
    pub fn unpack_prefix(&self, packed: &mut [u8], address: usize) {
        static OWN_COMM: Mutex<usize> = Mutex::new(0);
        let items = packed.len() / self.size;
        let (whole, rest) = packed.split_at_mut(items * self.size);
        self.unpack(whole, address);
        if rest.is_empty() {
            return;
        }
        let (from, len, of) = (rest.as_ptr(), rest.len(), abi().packed);
        let to = address.wrapping_add_signed(items as isize * self.extent);
        let (mut comm, status) = (lock(&OWN_COMM), abi().status_ignore);
        let has_comm = *comm != 0 || mpi!(Comm_split(abi().comm_self, 0, 0, &raw mut *comm));
        let is_stored = has_comm
            && match c_int::try_from(len) {
                Ok(_) => {
                    mpi!(Sendrecv(from, len, of, 0, 0, to, 1, self.handle, 0, 0, *comm, status))
                }
                _ => mpi!(Sendrecv_c(from, len, of, 0, 0, to, 1, self.handle, 0, 0, *comm, status)),
            };
        if !is_stored {
            die("MPI could not store part of an item in a view; send whole items");
        }
    }

    /// Whether an `int` cannot count the bytes of one item.
    pub fn is_huge(&self) -> bool {
        self.size > c_int::MAX as usize
    }

    /// Whether [`Self::pack`] and [`Self::unpack_prefix`] would work.
    pub fn can_pack(&self) -> bool {
        !self.is_too_large_to_pack() && has_comm_self()
    }

    fn is_too_large_to_pack(&self) -> bool {
        self.is_huge() && crate::loaded::find(c"PMPI_Pack_c").is_none()
    }

    /// If a step does only so many bytes, `finish` does the rest, or says that it cannot.
    fn in_steps(
        &self,
        address: usize,
        packed: &mut [u8],
        step: impl Fn([usize; 3], *mut u8, usize, *mut usize) -> bool,
        finish: impl Fn(usize, &mut [u8], usize) -> bool,
    ) {
        const STEP_BYTES: usize = 1 << 30;
        if self.is_too_large_to_pack() {
            die("MPI was given a view with a datatype that has gaps and 2 GiB or more of data, \
                 which this library cannot pack; use several items of a smaller type");
        }
        if !has_comm_self() {
            die("a datatype with gaps on a view needs MPI_COMM_SELF, which a session lacks; call \
                 MPI_Init too");
        }
        let items = (STEP_BYTES / self.size).max(1);
        for (nth, bytes) in packed.chunks_mut(items * self.size).enumerate() {
            let address = address.wrapping_add_signed((nth * items) as isize * self.extent);
            let (len, mut done) = (bytes.len(), 0);
            // MPICH 4 will not pack from `MPI_BOTTOM`, which is zero.
            let shifted = (address == 0)
                .then(|| OwnType::shifted(len / self.size, self.handle, -8).committed());
            let items =
                shifted.as_ref().map_or([address, len / self.size, self.handle], |it| [8, 1, it.0]);
            if !step(items, bytes.as_mut_ptr(), len, &raw mut done) {
                die("MPI could not pack a buffer in a view; commit its datatype first");
            }
            if done != len && !finish(address, bytes, done) {
                die(&format!(
                    "MPI copied {done} of {len} bytes of a buffer in a view, and reported no \
                     error; use another version of the MPI library"
                ));
            }
        }
    }
}

/// False in a program that uses only sessions.
fn has_comm_self() -> bool {
    let mut is_initialized: c_int = 0;
    !mpi!(Initialized(&raw mut is_initialized)) || is_initialized != 0
}

/// A reference to a datatype, which this library frees.
pub struct OwnType(pub usize);

impl OwnType {
    pub fn contiguous(count: usize, of: usize) -> Self {
        Self::make(|handle| mpi!(Type_contiguous(count, of, handle)))
    }

    fn shifted(count: usize, of: usize, bytes: isize) -> Self {
        Self::make(|handle| {
            mpi!(Type_create_hindexed_block(1, count, &raw const bytes, of, handle))
        })
    }

    fn make(construct: impl FnOnce(*mut usize) -> bool) -> Self {
        let mut handle = 0;
        let is_made = construct(&raw mut handle);
        is_made.then_some(handle).map_or_else(|| no_datatype(), Self)
    }

    pub fn committed(mut self) -> Self {
        if mpi!(Type_commit(&raw mut self.0)) { self } else { no_datatype() }
    }
}

pub fn no_datatype() -> ! {
    die("MPI could not make a datatype for a buffer in a view; free some datatypes")
}

impl Drop for OwnType {
    fn drop(&mut self) {
        mpi!(Type_free(&raw mut self.0));
    }
}
