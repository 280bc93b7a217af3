//! Where a datatype has its bytes, as plain data that needs no handle.
//!
//! It is read from the type's constructors.

use std::collections::BTreeMap;
use std::ffi::c_int;
use std::sync::Arc;

use super::abi::abi;
use super::constructors::{
    CONTIGUOUS, DARRAY, DUP, HINDEXED, HINDEXED_BLOCK, HINDEXED_INTEGER, HVECTOR, HVECTOR_INTEGER,
    INDEXED, INDEXED_BLOCK, RESIZED, STRUCT, STRUCT_INTEGER, SUBARRAY, VECTOR,
};
use super::library::Datatype;
use super::places::{constructor, read_contents};

pub struct Typemap {
    /// The bytes of data in one item.
    size: usize,
    /// From one item to the next.
    extent: isize,
    shape: Shape,
}

enum Shape {
    /// All the bytes, in order, from this offset on.
    Run(isize),
    /// There is one inner type for all blocks, or one for each.
    Blocks(Vec<Block>, Vec<Arc<Typemap>>),
}

/// Where some items start, and how many they are.
type Block = (isize, isize);
/// The length of an array's axis, and the blocks of indices that are chosen.
type Axis = (isize, Vec<Block>);
/// The types that have been read, by handle.
type Known = BTreeMap<usize, Arc<Typemap>>;

impl Typemap {
    /// `None` if it has a constructor that the standard lacks.
    pub fn of(datatype: &Datatype) -> Option<Arc<Self>> {
        Self::shared(datatype.handle, &mut Known::new())
    }

    /// Copies items at `address` into `packed`, which may end anywhere.
    pub fn pack(&self, address: usize, packed: &mut [u8]) {
        self.each_run(address, packed, |at, bytes| {
            // SAFETY: the program has handed these items to MPI.
            unsafe { bytes.as_mut_ptr().copy_from(at as *const u8, bytes.len()) }
        });
    }

    /// The reverse of [`Self::pack`].
    pub fn unpack(&self, packed: &mut [u8], address: usize) {
        self.each_run(address, packed, |at, bytes| {
            // SAFETY: the program has handed these items to MPI, to receive in.
            unsafe { bytes.as_ptr().copy_to(at as *mut u8, bytes.len()) }
        });
    }

    /// Gives each run of the items at `address` the next bytes of `packed`, until there are none.
    pub fn each_run(
        &self,
        address: usize,
        mut packed: &mut [u8],
        mut copy: impl FnMut(usize, &mut [u8]),
    ) {
        self.runs(address, packed.len(), |at, len| {
            copy(at, packed.split_off_mut(..len).unwrap_or_default())
        });
    }

    /// Visits the address and the length of each run of the items at `address`, for so many bytes.
    pub fn runs(&self, address: usize, mut bytes: usize, mut visit: impl FnMut(usize, usize)) {
        self.walk(address, bytes.div_ceil(self.size.max(1)), &mut bytes, &mut visit);
    }

    fn walk(
        &self,
        address: usize,
        count: usize,
        left: &mut usize,
        visit: &mut impl FnMut(usize, usize),
    ) {
        let (count, size) =
            if self.is_dense() { (1, count * self.size) } else { (count, self.size) };
        for nth in 0..count as isize {
            if *left == 0 || size == 0 {
                return;
            }
            let item = address.wrapping_add_signed(nth.wrapping_mul(self.extent));
            match &self.shape {
                Shape::Run(offset) => {
                    let len = size.min(*left);
                    *left -= len;
                    visit(item.wrapping_add_signed(*offset), len);
                }
                Shape::Blocks(blocks, types) => {
                    for (&(offset, count), inner) in blocks.iter().zip(types.iter().cycle()) {
                        inner.walk(item.wrapping_add_signed(offset), count as usize, left, visit);
                    }
                }
            }
        }
    }

    fn is_dense(&self) -> bool {
        matches!(self.shape, Shape::Run(_)) && self.extent == self.size as isize
    }

    fn new(blocks: Vec<Block>, types: Vec<Arc<Self>>, extent: isize) -> Self {
        let typed = blocks.iter().zip(types.iter().cycle());
        let size = typed.map(|(&(_, count), inner)| count as usize * inner.size).sum();
        let shape = match (&blocks[..], &types[0].shape) {
            (&[(offset, count)], &Shape::Run(start)) if count == 1 || types[0].is_dense() => {
                Shape::Run(offset.wrapping_add(start))
            }
            _ => Shape::Blocks(blocks, types),
        };
        Self { size, extent, shape }
    }

    fn shared(handle: usize, known: &mut Known) -> Option<Arc<Self>> {
        // Open MPI gives copies of a type's parts, and uses their handles again once they are freed.
        if let Some(map) = known.get(&handle).filter(|_| abi().has_int_handles) {
            return Some(map.clone());
        }
        let datatype = Datatype::of(handle)?;
        let map = Self::read(&datatype, known).filter(|map| map.size == datatype.size)?;
        let map = Arc::new(map);
        known.insert(handle, map.clone());
        Some(map)
    }

    fn read(datatype: &Datatype, known: &mut Known) -> Option<Self> {
        let (kind, counts @ [_, _, large, types]) = constructor(datatype.handle)?;
        if types == 0 || datatype.size == 0 {
            return Some(Self::predefined(datatype));
        }
        let kind = (abi().constructor_in_mpich)(kind);
        let mut contents = read_contents(datatype.handle, counts)?;
        let types = contents.handles.iter().map(|&handle| Self::shared(handle, known));
        let mut types: Vec<_> = types.collect::<Option<_>>()?;
        let counts_items = matches!(kind, VECTOR | INDEXED | INDEXED_BLOCK);
        let unit = if counts_items { types[0].extent } else { 1 };
        // Large counts come after the integers. These two constructors take them in another order.
        match kind {
            SUBARRAY => contents.numbers[1..].rotate_right(large),
            DARRAY => contents.numbers[3..].rotate_right(large),
            _ => {}
        }
        let blocks = match (kind, &contents.numbers[..]) {
            (DUP | RESIZED, _) => vec![(0, 1)],
            (CONTIGUOUS, &[count]) => vec![(0, count)],
            (VECTOR | HVECTOR | HVECTOR_INTEGER, &[count, length, stride]) => {
                types = vec![Arc::new(Self::new(vec![(0, length)], types, stride * unit))];
                vec![(0, count)]
            }
            (
                INDEXED | HINDEXED | HINDEXED_INTEGER | STRUCT | STRUCT_INTEGER,
                [count, rest @ ..],
            ) => {
                let (lengths, offsets) = rest.split_at_checked(*count as usize)?;
                offsets
                    .iter()
                    .zip(lengths)
                    .map(|(offset, &length)| (offset * unit, length))
                    .collect()
            }
            (INDEXED_BLOCK | HINDEXED_BLOCK, [_, length, offsets @ ..]) => {
                offsets.iter().map(|offset| (offset * unit, *length)).collect()
            }
            (SUBARRAY | DARRAY, [numbers @ .., order]) => {
                let mut axes =
                    if kind == SUBARRAY { subarray_axes(numbers) } else { darray_axes(numbers) };
                if *order == abi().order_c {
                    axes.reverse();
                }
                types = vec![axes.into_iter().fold(types.pop()?, Self::along)];
                vec![(0, 1)]
            }
            _ => return None,
        };
        Some(Self::new(blocks, types, datatype.extent))
    }

    /// Only a pair such as `MPI_SHORT_INT` has a gap, which lies before its `int`.
    fn predefined(datatype: &Datatype) -> Self {
        let run = |size| Self { size, extent: datatype.extent, shape: Shape::Run(0) };
        if datatype.size == 0 || !datatype.has_gaps(1) {
            return run(datatype.size);
        }
        let int = size_of::<c_int>();
        let blocks = vec![(0, 1), ((datatype.bounds(0, 1).end - int) as isize, 1)];
        let types = [datatype.size - int, int].map(|size| Arc::new(run(size)));
        Self::new(blocks, types.into(), datatype.extent)
    }

    /// The chosen items of an axis of this type.
    fn along(self: Arc<Self>, (length, mut blocks): Axis) -> Arc<Self> {
        let stride = self.extent;
        blocks.iter_mut().for_each(|(start, _)| *start *= stride);
        Arc::new(Self::new(blocks, vec![self], length * stride))
    }
}

fn subarray_axes(numbers: &[isize]) -> Vec<Axis> {
    let axes = numbers[0] as usize;
    let axis = |nth: usize| {
        let [length, count, start] = [0, 1, 2].map(|list| numbers[1 + list * axes + nth]);
        (length, vec![(start, count)])
    };
    (0..axes).map(axis).collect()
}

fn darray_axes(numbers: &[isize]) -> Vec<Axis> {
    let (mut later_ranks, rank, axes) = (numbers[0], numbers[1], numbers[2] as usize);
    let axis = |nth: usize| {
        let [length, rule, given, ranks] = [0, 1, 2, 3].map(|list| numbers[3 + list * axes + nth]);
        // The grid of ranks is in C's order, whatever the array's.
        later_ranks /= ranks;
        let block = match given == abi().default_block {
            _ if rule == abi().undistributed => return (length, vec![(0, length)]),
            true if rule == abi().cyclic => 1,
            true => (length + ranks - 1) / ranks,
            false => given,
        };
        let first = rank / later_ranks % ranks * block;
        let starts = (first..length).step_by((ranks * block).max(1) as usize);
        (length, starts.map(|start| (start, block.min(length - start))).collect())
    };
    (0..axes).map(axis).collect()
}
