//! Finds which views a buffer reaches. A datatype that is made of addresses may have bytes on either
//! side of a view, and none in it.

use std::ffi::c_int;
use std::ops::Range;

use super::abi::abi;
use super::arguments::Part;
use super::library::{Datatype, OwnType, mpi};
use crate::{loaded, spans};

/// A type with more blocks than this is taken to have all that lies between them.
const MAX_BLOCKS: usize = 4096;

/// Ranges that cover all of a part's bytes that lie in views, and as a rule touch no other view.
pub fn places(part: &Part) -> Vec<Range<usize>> {
    within(&part.datatype, part.address, part.count)
}

fn within(datatype: &Datatype, address: usize, count: usize) -> Vec<Range<usize>> {
    let bounds = datatype.bounds(address, count);
    if count == 0 || datatype.size == 0 {
        return Vec::new();
    } else if !datatype.has_gaps(count) || spans::contain(bounds.start as *const _, bounds.len()) {
        return vec![bounds];
    }
    let first = datatype.bounds(address, 1);
    if count > 1 && datatype.extent.unsigned_abs() >= first.len() {
        if !spans::overlap(&bounds) {
            return vec![bounds];
        }
        let middle = address.wrapping_add_signed((count / 2) as isize * datatype.extent);
        let halves = [(address, count / 2), (middle, count - count / 2)];
        return halves.into_iter().flat_map(|(at, count)| within(datatype, at, count)).collect();
    }
    // Each later item has the first one's blocks, a little further on.
    let (before, after) = (first.start - bounds.start, bounds.end - first.end);
    let blocks = of_blocks(datatype, address).unwrap_or_else(|| vec![first]);
    blocks.into_iter().map(|block| block.start - before..block.end + after).collect()
}

/// For one item of a type that counts in bytes. The libraries number their constructors differently,
/// so each is known by how many arguments it has.
fn of_blocks(datatype: &Datatype, address: usize) -> Option<Vec<Range<usize>>> {
    let [ints, addresses, 0, types] = envelope(datatype.handle)? else { return None };
    if types == 0 || ints.max(addresses).max(types) > MAX_BLOCKS {
        return None;
    }
    let (mut numbers, mut offsets): (Vec<c_int>, Vec<isize>) = (vec![0; ints], vec![0; addresses]);
    let mut handles = vec![0usize; types];
    let (n, o, h) = (numbers.as_mut_ptr(), offsets.as_mut_ptr(), handles.as_mut_ptr());
    mpi!(Type_get_contents(datatype.handle, ints, addresses, types, n, o, h)).then_some(())?;
    if abi().has_int_handles {
        // SAFETY: the call has stored this many there.
        let narrow = unsafe { std::slice::from_raw_parts(h.cast::<u32>(), types) };
        handles = narrow.iter().map(|&handle| handle as usize).collect();
    }
    let is_derived = |&handle: &usize| envelope(handle).is_some_and(|[.., types]| types > 0);
    let _copies: Vec<_> = handles.iter().copied().filter(is_derived).map(OwnType).collect();
    let count = numbers.first().map_or(1, |&count| count as usize);
    // The offset and the length of each.
    let blocks: Vec<(isize, c_int)> = match (&numbers[..], &offsets[..]) {
        // A copy, a resized type, or a contiguous one.
        ([], [] | [_, _]) | ([_], []) => vec![(0, count as c_int)],
        // A struct, or an indexed type.
        ([_, lengths @ ..], _) if [lengths.len(), addresses] == [count; 2] => {
            offsets.iter().copied().zip(lengths.iter().copied()).collect()
        }
        ([_, length], _) if addresses == count => offsets.iter().map(|&at| (at, *length)).collect(),
        ([_, length], [stride]) if count <= MAX_BLOCKS => {
            (0..count as isize).map(|nth| (nth.wrapping_mul(*stride), *length)).collect()
        }
        _ => return None,
    };
    // One block of a vector starts at zero, where that of an indexed type has an offset.
    let only = |inner: Datatype, length| {
        datatype.bounds(0, 1).start.wrapping_sub(inner.bounds(0, length).start) as isize
    };
    let mut found = Vec::new();
    for (nth, &(offset, length)) in blocks.iter().enumerate() {
        let (inner, length) = (Datatype::of(handles[nth % types])?, length as usize);
        let offset = if blocks.len() == 1 { only(inner, length) } else { offset };
        found.extend(within(&inner, address.wrapping_add_signed(offset), length));
    }
    Some(found)
}

/// How many integers, addresses, large counts and types its constructor was given.
fn envelope(handle: usize) -> Option<[usize; 4]> {
    let mut constructor: c_int = 0;
    // The older call is an error for a type with large counts, and errors are fatal.
    if loaded::find(c"PMPI_Type_get_envelope_c").is_some() {
        let mut counts = [0usize; 4];
        let [a, b, c, d] = counts.each_mut().map(std::ptr::from_mut);
        return mpi!(Type_get_envelope_c(handle, a, b, c, d, &raw mut constructor))
            .then_some(counts);
    }
    let mut counts: [c_int; 3] = [0; 3];
    let [a, b, d] = counts.each_mut().map(std::ptr::from_mut);
    let is_known = mpi!(Type_get_envelope(handle, a, b, d, &raw mut constructor));
    is_known.then(|| [counts[0], counts[1], 0, counts[2]].map(|count| count as usize))
}
