//! Datatypes with the elements of the program's, and none of its gaps.
//!
//! MPICH cuts a long message between the elements of the sender's type, and the receiver cannot take
//! a piece that ends within one of its own. So items with elements of several sizes cannot go as bytes.

use std::collections::BTreeSet;
use std::ffi::c_int;

use super::abi::abi;
use super::library::{Datatype, OwnType};
use super::places::{envelope, read_contents};

type Blocks = Vec<(usize, Datatype)>;

/// Whether it must be sent with its gaps. `MPI_SHORT_INT` has one inside, and MPICH 4.0 takes that pair
/// only whole.
pub fn needs_gaps(datatype: &Datatype) -> bool {
    abi().may_be_mpich
        && blocks(datatype).is_some_and(|(blocks, _copies)| match blocks[..] {
            [] => datatype.has_gaps(1),
            _ => blocks.iter().any(|(_, inner)| needs_gaps(inner)),
        })
}

/// `None` if packed bytes will do.
pub fn mixed_without_gaps(datatype: &Datatype) -> Option<OwnType> {
    abi().may_be_mpich.then_some(())?;
    let mut sizes = BTreeSet::new();
    add_sizes(datatype, &mut sizes)?;
    (sizes.len() > 1).then(|| without_gaps(datatype))?
}

fn add_sizes(datatype: &Datatype, sizes: &mut BTreeSet<usize>) -> Option<()> {
    let (blocks, _copies) = blocks(datatype)?;
    if blocks.is_empty() && datatype.has_gaps(2) {
        // A pair, such as `MPI_DOUBLE_INT`.
        sizes.extend([datatype.size.checked_sub(size_of::<c_int>())?, size_of::<c_int>()]);
    } else if blocks.is_empty() {
        sizes.insert(datatype.size);
    }
    blocks.iter().try_for_each(|(_, inner)| add_sizes(inner, sizes))
}

fn without_gaps(datatype: &Datatype) -> Option<OwnType> {
    let (mut blocks, _copies) = blocks(datatype)?;
    if blocks.is_empty() {
        return Some(OwnType::resized(datatype.handle, datatype.size));
    }
    let mut made = Vec::new();
    for (_, inner) in &mut blocks {
        if inner.has_gaps(2) || envelope(inner.handle)?[3] > 0 {
            let own = without_gaps(inner)?;
            *inner = Datatype::of(own.0)?;
            made.push(own);
        }
    }
    Some(match blocks[..] {
        [(count, inner)] => OwnType::contiguous(count, inner.handle),
        _ => OwnType::joined(&blocks),
    })
}

/// How many items of which types it has, in their order, and the handles that are then to be freed.
/// A built-in type has none.
fn blocks(datatype: &Datatype) -> Option<(Blocks, Vec<OwnType>)> {
    let counts @ [.., types] = envelope(datatype.handle)?;
    if types == 0 {
        return Some((Vec::new(), Vec::new()));
    }
    let (numbers, handles) = read_contents(datatype.handle, counts)?;
    let is_derived = |&handle: &usize| envelope(handle).is_some_and(|[.., types]| types > 0);
    let copies = handles.iter().copied().filter(is_derived).map(OwnType).collect();
    let inner: Vec<_> = handles.into_iter().map(Datatype::of).collect::<Option<_>>()?;
    let mut blocks = match inner[..] {
        [only] => vec![(datatype.size.checked_div(only.size)?, only)],
        // A struct's numbers begin with its count and its blocks' lengths.
        _ => numbers.iter().skip(1).map(|&length| length as usize).zip(inner).collect(),
    };
    blocks.retain(|(count, inner)| *count > 0 && inner.size > 0);
    (!blocks.is_empty()).then_some((blocks, copies))
}
