//! Finds which views a buffer reaches. A datatype that is made of addresses may have bytes on either
//! side of a view, and none in it.

use std::ffi::c_int;
use std::ops::Range;
use std::sync::OnceLock;

use super::abi::abi;
use super::arguments::{Part, hull};
use super::library::{Datatype, OwnType, mpi};
use crate::{loaded, spans};

/// Once this many of its constructors' numbers have been read, the rest of a type is taken to have all
/// that lies between its blocks.
const MAX_NUMBERS: usize = 1 << 15;

/// Ranges that cover all of a part's bytes that lie in views, and as a rule touch no other view.
pub fn places(part: &Part) -> Vec<Range<usize>> {
    within(&part.datatype, part.address, part.count, &mut { MAX_NUMBERS })
}

fn within(
    datatype: &Datatype,
    address: usize,
    count: usize,
    left: &mut usize,
) -> Vec<Range<usize>> {
    let bounds = datatype.bounds(address, count);
    if count == 0 || datatype.size == 0 {
        return Vec::new();
    } else if !datatype.has_gaps(count) || spans::contain(bounds.start as *const _, bounds.len()) {
        return vec![bounds];
    }
    let first = datatype.bounds(address, 1);
    if count > 1 && datatype.extent.unsigned_abs() >= first.len() {
        if *left == 0 || !spans::overlap(&bounds) {
            return vec![bounds];
        }
        *left -= 1;
        let middle = address.wrapping_add_signed((count / 2) as isize * datatype.extent);
        let halves = [(address, count / 2), (middle, count - count / 2)];
        return halves
            .into_iter()
            .flat_map(|(at, count)| within(datatype, at, count, left))
            .collect();
    }
    // Each later item has the first one's blocks, a little further on.
    let (before, after) = (first.start - bounds.start, bounds.end - first.end);
    let blocks = of_blocks(datatype, address, left).unwrap_or_else(|| vec![first]);
    blocks.into_iter().map(|block| block.start - before..block.end + after).collect()
}

/// For one item of a type that counts in bytes. The libraries number their constructors differently,
/// so each is known by how many arguments it has, and by whether its blocks then have its bounds.
fn of_blocks(datatype: &Datatype, address: usize, left: &mut usize) -> Option<Vec<Range<usize>>> {
    let Contents { numbers, handles, references: _references } = contents(datatype.handle, left)?;
    // The offset and the length of each.
    let blocks: Vec<(isize, isize)> = match numbers[..] {
        // A copy or a resized type, a contiguous one, and one block of any kind.
        [] | [_, _] => vec![(0, 1)],
        [length] | [1, length, _] => vec![(0, length)],
        // A struct, or an indexed type.
        [count, ref rest @ ..] if rest.len() as isize == count.checked_mul(2)? => {
            let (lengths, offsets) = rest.split_at(count as usize);
            offsets.iter().copied().zip(lengths.iter().copied()).collect()
        }
        [count, length, ref offsets @ ..] if offsets.len() as isize == count => {
            offsets.iter().map(|&offset| (offset, length)).collect()
        }
        [count, length, stride] => {
            *left = left.checked_sub(count as usize)?;
            (0..count).map(|nth| (nth.wrapping_mul(stride), length)).collect()
        }
        _ => return None,
    };
    let types: Vec<_> = handles.iter().map(|&it| Datatype::of(it)).collect::<Option<_>>()?;
    let whole = datatype.bounds(address, 1);
    let placed = blocks.iter().zip(types.iter().cycle()).map(|(&(offset, length), inner)| {
        let start = match blocks.len() {
            1 => whole.start.wrapping_sub(inner.bounds(0, length as usize).start),
            _ => address.wrapping_add_signed(offset),
        };
        (inner, start, length as usize)
    });
    let placed = placed.filter(|&(inner, _, length)| length > 0 && inner.size > 0);
    let is_right =
        hull(placed.clone().map(|(inner, at, length)| inner.bounds(at, length))) == whole;
    is_right
        .then(|| placed.flat_map(|(inner, at, length)| within(inner, at, length, left)).collect())
}

/// What a derived type's constructor was given.
pub struct Contents {
    /// Integers come first.
    pub numbers: Vec<isize>,
    pub handles: Vec<usize>,
    /// Those of the handles that are derived, and so must be freed.
    pub references: Vec<OwnType>,
}

/// The contents, if their numbers are in the constructor's order and no more than are `left`.
fn contents(handle: usize, left: &mut usize) -> Option<Contents> {
    let counts @ [ints, addresses, large, types] = envelope(handle)?;
    // Only subarrays mix the widths. They lie in one array.
    (types > 0 && (large == 0 || ints + addresses == 0)).then_some(())?;
    *left = left.checked_sub(1 + ints + addresses + large)?;
    read_contents(handle, counts)
}

/// For any derived type, given its envelope.
pub fn read_contents(handle: usize, counts: [usize; 4]) -> Option<Contents> {
    let [ints, addresses, large, types] = counts;
    let (mut narrow, mut wide): (Vec<c_int>, Vec<isize>) =
        (vec![0; ints], vec![0; addresses + large]);
    let mut handles = vec![0usize; types];
    let (n, w, h) = (narrow.as_mut_ptr(), wide.as_mut_ptr(), handles.as_mut_ptr());
    match large {
        0 => mpi!(Type_get_contents(handle, ints, addresses, types, n, w, h)),
        _ => {
            let l = w.wrapping_add(addresses);
            mpi!(Type_get_contents_c(handle, ints, addresses, large, types, n, w, l, h))
        }
    }
    .then_some(())?;
    if abi().has_int_handles {
        // SAFETY: the call has stored this many there.
        let stored = unsafe { std::slice::from_raw_parts(h.cast::<u32>(), types) };
        handles = stored.iter().map(|&handle| handle as usize).collect();
    }
    let numbers = narrow.into_iter().map(|it| it as isize).chain(wide).collect();
    let references = handles.iter().copied().filter(|&it| is_derived(it)).map(OwnType).collect();
    Some(Contents { numbers, handles, references })
}

/// How many integers, addresses, large counts and types its constructor was given.
pub fn envelope(handle: usize) -> Option<[usize; 4]> {
    constructor(handle).map(|(_, counts)| counts)
}

/// The library's number for a type's constructor, and the type's [`envelope`].
pub fn constructor(handle: usize) -> Option<(c_int, [usize; 4])> {
    static HAS_LARGE_COUNTS: OnceLock<bool> = OnceLock::new();
    let mut constructor: c_int = 0;
    // The older call is an error for a type with large counts, and errors are fatal.
    if *HAS_LARGE_COUNTS.get_or_init(|| loaded::find(c"PMPI_Type_get_envelope_c").is_some()) {
        let mut counts = [0usize; 4];
        let [a, b, c, d] = counts.each_mut().map(std::ptr::from_mut);
        return mpi!(Type_get_envelope_c(handle, a, b, c, d, &raw mut constructor))
            .then_some((constructor, counts));
    }
    let mut counts: [c_int; 3] = [0; 3];
    let [a, b, d] = counts.each_mut().map(std::ptr::from_mut);
    let is_known = mpi!(Type_get_envelope(handle, a, b, d, &raw mut constructor));
    is_known.then(|| (constructor, [counts[0], counts[1], 0, counts[2]].map(|it| it as usize)))
}

/// Fortran's parameterized types are neither this nor built in.
pub fn is_derived(handle: usize) -> bool {
    envelope(handle).is_some_and(|[.., types]| types > 0)
}

pub fn is_built_in(handle: usize) -> bool {
    envelope(handle) == Some([0; 4])
}
