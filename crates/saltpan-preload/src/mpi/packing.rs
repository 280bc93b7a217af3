//! Describes a packed copy to MPI, in place of the program's datatypes, counts and displacements.
//!
//! MPICH is given only built-in types, so that it has no datatype that the program did not make.

use std::collections::BTreeMap;
use std::ffi::c_int;

use super::abi::abi;
use super::arguments::{Arguments, Part, has_long_displs};
use super::elements::common_element;
use super::library::{Communicator, Datatype, OwnType};
use super::signature::{Buffer, Shape, Signature};

/// What MPI was given. It must live as long as the operation.
pub struct Packing {
    /// For the handle of each of the program's datatypes.
    units: BTreeMap<usize, Unit>,
    lists: Vec<Vec<u8>>,
}

/// A type with no gaps, of which a whole number make one of the program's items.
struct Unit {
    handle: usize,
    size: usize,
    _own: Option<OwnType>,
}

impl Unit {
    fn of(datatype: &Datatype, call: &Signature, buffer: &Buffer) -> Option<Self> {
        if datatype.is_huge() {
            return None;
        }
        if !abi().may_be_mpich {
            // Open MPI cuts a collective's message into so many items, so their size must not change.
            let own = OwnType::contiguous(datatype.size, abi().packed).committed();
            return Some(Self { handle: own.0, size: datatype.size, _own: Some(own) });
        }
        if buffer.is_received && call.cuts_by_extent {
            return None;
        }
        // MPICH cuts a long message between the sender's elements, and the receiver cannot take a
        // piece that ends within one of its own. Bytes can take any piece. What a call sends and then
        // replaces, MPICH turns into bytes itself.
        let may_be_sent = !buffer.is_received || call.passes_on;
        let unit = match common_element(datatype) {
            None if !may_be_sent => Datatype::of(abi().packed),
            element => element,
        };
        unit.map(|Datatype { handle, size, .. }| Self { handle, size, _own: None })
    }
}

impl Packing {
    /// `None` if MPI must be given the program's own datatypes.
    pub fn new(call: &Signature, buffer: &Buffer, parts: &[Part]) -> Option<Self> {
        call.may_pack.then_some(())?;
        let types: BTreeMap<_, _> =
            parts.iter().map(|part| (part.datatype.handle, &part.datatype)).collect();
        let with_unit = |(handle, datatype)| Some((handle, Unit::of(datatype, call, buffer)?));
        let units: BTreeMap<_, _> = types.into_iter().map(with_unit).collect::<Option<_>>()?;
        // No count or displacement is larger than this.
        let total = parts.iter().map(|part| match buffer.shape {
            Shape::Typed { .. } => part.bytes(),
            _ => part.bytes() / units[&part.datatype.handle].size,
        });
        let fits = call.has_long_counts || total.sum::<usize>() <= c_int::MAX as usize;
        fits.then_some(Self { units, lists: Vec::new() })
    }

    /// Changes the arguments that describe `buffer`. Each part comes with its offset in the copy.
    pub fn describe(
        &mut self,
        arguments: &mut Arguments,
        call: &Signature,
        buffer: &Buffer,
        placed: &[(Part, usize)],
    ) {
        let (first, is_long) = (placed[0].0.datatype, call.has_long_counts);
        let Unit { handle, size, .. } = self.units[&first.handle];
        let (counts, displs, peers) = match buffer.shape {
            Shape::Listed { counts, displs, peers } | Shape::Typed { counts, displs, peers } => {
                (counts, displs, peers)
            }
            Shape::Counted { count }
            | Shape::Partitioned { count, .. }
            | Shape::Even { count, .. } => {
                arguments.0[count] = arguments.number(count, is_long) as usize * first.size / size;
                arguments.0[buffer.datatype] = handle;
                return;
            }
            Shape::One | Shape::Shares { .. } => unreachable!("reductions are never packed"),
        };
        let is_typed = matches!(buffer.shape, Shape::Typed { .. });
        let all =
            0..call.comm.and_then(|at| Communicator(arguments.0[at]).count(peers)).unwrap_or(0);
        // A peer with no part keeps what the program gave, for MPI to check.
        let mut lengths: Vec<_> =
            all.clone().map(|nth| arguments.entry(counts, nth, is_long) as usize).collect();
        let given = |nth| if is_typed { arguments.listed_handle(buffer.datatype, nth) } else { 0 };
        let mut types: Vec<_> = all.clone().map(given).collect();
        let mut starts = vec![0; all.len()];
        for (part, offset) in placed {
            let unit = &self.units[&part.datatype.handle];
            lengths[part.index] = part.bytes() / unit.size;
            starts[part.index] = if is_typed { *offset } else { offset / unit.size };
            types[part.index] = unit.handle;
        }
        arguments.0[counts] = self.keep_list(&lengths, is_long);
        if is_typed {
            arguments.0[displs] = self.keep_list(&starts, has_long_displs(call, peers));
            arguments.0[buffer.datatype] = self.keep_list(&types, !abi().has_int_handles);
        } else {
            arguments.0[displs] = self.keep_list(&starts, is_long);
            arguments.0[buffer.datatype] = handle;
        }
    }

    fn keep_list(&mut self, values: &[usize], is_long: bool) -> usize {
        let width = if is_long { size_of::<usize>() } else { size_of::<c_int>() };
        let bytes = values.iter().flat_map(|value| value.to_le_bytes().into_iter().take(width));
        self.lists.push(bytes.collect());
        self.lists[self.lists.len() - 1].as_ptr().expose_provenance()
    }
}
