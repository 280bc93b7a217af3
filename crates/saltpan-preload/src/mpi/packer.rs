//! Packs and unpacks a buffer's items, also after the program has freed their datatype.
//!
//! MPICH 4.0 packs some types short, in silence, once about 780 handles have been in use together.
//! So on a library that may have its code, no handle is made or kept for a pending call.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use super::abi::abi;
use super::arguments::Part;
use super::elements::{common_element, end_of_element};
use super::library::{Datatype, OwnType, mpi, no_datatype};
use super::places::{envelope, is_derived, read_contents};
use super::typemap::Typemap;
use crate::spans;
use crate::support::die;
use crate::transfer::readable;

#[derive(Clone)]
pub enum Packer {
    /// MPI does it. Without a reference, the type is predefined or the call has not returned.
    Library {
        datatype: Datatype,
        _reference: Option<Arc<OwnType>>,
    },
    Typemap(Arc<Typemap>),
    /// Some of the items' bytes lie where there is no memory. They are packed as zeros.
    PastTheEnd(Arc<Typemap>),
}

impl Packer {
    /// For use until the program's call returns.
    pub fn borrowed(datatype: Datatype) -> Self {
        Self::Library { datatype, _reference: None }
    }

    /// For use at any time, if a receive has bytes where there is no memory. Its message may be shorter.
    pub fn past_the_end(part: &Part) -> Option<Self> {
        let bounds = part.bounds();
        (!spans::contain(bounds.start as *const _, bounds.len())).then_some(())?;
        let (map, mut probe, mut is_whole) = (Typemap::of(&part.datatype)?, Probe::default(), true);
        map.runs(part.address, part.bytes(), |at, len| {
            is_whole = is_whole && probe.readable_bytes(at, len) == len
        });
        (!is_whole).then_some(Self::PastTheEnd(map))
    }

    /// For use at any time.
    pub fn lasting(datatype: Datatype) -> Self {
        if !is_derived(datatype.handle) {
            return Self::borrowed(datatype);
        }
        if abi().has_int_handles && mpich_version().is_none_or(|(major, _)| major < 5) {
            return Self::Typemap(Typemap::of(&datatype).unwrap_or_else(|| {
                die("MPI cannot say how the datatype of a buffer in a view was made; use a \
                     blocking call")
            }));
        }
        // Asked for the contents of a type, MPICH gives the same handle with one more reference.
        // Open MPI gives a copy, which may not be committed.
        let wrapper = OwnType::contiguous(1, datatype.handle);
        let contents = envelope(wrapper.0).and_then(|counts| read_contents(wrapper.0, counts));
        let held = contents.and_then(|mut it| it.references.pop());
        let held = held.unwrap_or_else(|| no_datatype()).committed();
        let mut datatype = datatype;
        datatype.handle = held.0;
        Self::Library { datatype, _reference: Some(Arc::new(held)) }
    }

    /// Whether [`Self::pack`] and [`Self::unpack`] would work.
    pub fn can_pack(&self) -> bool {
        match self {
            Self::Library { datatype, .. } => datatype.can_pack(),
            Self::Typemap(_) | Self::PastTheEnd(_) => true,
        }
    }

    /// Copies items at `address` into `packed`, which they fill.
    pub fn pack(&self, address: usize, packed: &mut [u8]) {
        match self {
            Self::Library { datatype, .. } => datatype.pack(address, packed),
            Self::Typemap(map) => map.pack(address, packed),
            Self::PastTheEnd(map) => {
                let mut probe = Probe::default();
                map.each_run(address, packed, |at, run| {
                    let (there, nowhere) = run.split_at_mut(probe.readable_bytes(at, run.len()));
                    // SAFETY: so many bytes can be read there.
                    unsafe { there.as_mut_ptr().copy_from(at as *const u8, there.len()) };
                    nowhere.fill(0);
                });
            }
        }
    }

    /// The reverse of [`Self::pack`]. The bytes may end within an item, at the end of an element.
    pub fn unpack(&self, packed: &mut [u8], address: usize) {
        match self {
            Self::Library { datatype, .. } => datatype.unpack_prefix(packed, address),
            Self::Typemap(map) | Self::PastTheEnd(map) => map.unpack(packed, address),
        }
    }

    /// The fewest bytes that [`Self::unpack`] can be given, of at least so many.
    pub fn round_up(&self, bytes: usize) -> usize {
        match self {
            Self::Library { datatype, .. } => end_of_element(datatype, bytes),
            Self::Typemap(_) | Self::PastTheEnd(_) => bytes,
        }
    }
}

/// Finds what can be read. It remembers the last pages that could, since each costs a system call.
#[derive(Default)]
struct Probe(Range<usize>);

impl Probe {
    fn readable_bytes(&mut self, at: usize, len: usize) -> usize {
        const PAGE: usize = saltpan_proto::PAGE_BYTES as usize;
        if self.0.contains(&at) && len <= self.0.end - at {
            return len;
        }
        // SAFETY: only its length is used.
        let found = unsafe { readable(at as *const u8, len) }.len();
        if found > 0 {
            self.0 = at / PAGE * PAGE..(at + found).next_multiple_of(PAGE);
        }
        found
    }
}

/// Whether a handle that is kept beyond the program's own use of it is known to do harm.
pub fn has_few_good_handles() -> bool {
    mpich_version() == Some((4, 0))
}

/// Whether MPI may pack items of this type short. MPICH 4.0 rounds the length of a contiguous derived type
/// down to a multiple of its handle's second byte, which only in a built-in handle is a size.
pub fn is_packed_short(datatype: &Datatype) -> bool {
    let supposed_size = (datatype.handle >> 8) & 0xFF;
    abi().has_int_handles
        && !datatype.size.is_multiple_of(supposed_size.max(1))
        && has_few_good_handles()
        && !datatype.has_gaps(1)
        && common_element(datatype).is_some()
}

/// `None` for a library of another name.
fn mpich_version() -> Option<(u32, u32)> {
    /// The largest `MPI_MAX_LIBRARY_VERSION_STRING` of any library.
    const MAX_VERSION_BYTES: usize = 8192;
    static ANSWER: OnceLock<Option<(u32, u32)>> = OnceLock::new();
    *ANSWER.get_or_init(|| {
        let (mut text, mut len) = (vec![0u8; MAX_VERSION_BYTES], 0);
        mpi!(Get_library_version(text.as_mut_ptr(), &raw mut len)).then_some(())?;
        let version = String::from_utf8_lossy(text.strip_prefix(b"MPICH Version:")?);
        let mut numbers = version.trim_start().split(|it: char| !it.is_ascii_digit());
        Some((numbers.next()?.parse().ok()?, numbers.next()?.parse().ok()?))
    })
}
