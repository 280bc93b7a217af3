//! The constructors of datatypes, by the numbers that MPICH's ABI gives them.

use std::ffi::c_int;

pub const DUP: c_int = 2;
pub const CONTIGUOUS: c_int = 3;
pub const VECTOR: c_int = 4;
pub const HVECTOR_INTEGER: c_int = 5;
pub const HVECTOR: c_int = 6;
pub const INDEXED: c_int = 7;
pub const HINDEXED_INTEGER: c_int = 8;
pub const HINDEXED: c_int = 9;
pub const INDEXED_BLOCK: c_int = 10;
pub const STRUCT_INTEGER: c_int = 11;
pub const STRUCT: c_int = 12;
pub const SUBARRAY: c_int = 13;
pub const DARRAY: c_int = 14;
pub const RESIZED: c_int = 18;
pub const HINDEXED_BLOCK: c_int = 19;

/// Open MPI has the same list, and counts from 0.
pub fn constructor_of_open_mpi(kind: c_int) -> c_int {
    kind + 1
}

/// The standard's list starts at 101, and lacks those that take Fortran's integers for addresses.
pub fn constructor_of_standard(kind: c_int) -> c_int {
    match kind {
        102 => DUP,
        103 => CONTIGUOUS,
        104 => VECTOR,
        105 => HVECTOR,
        106 => INDEXED,
        107 => HINDEXED,
        108 => INDEXED_BLOCK,
        109 => HINDEXED_BLOCK,
        110 => STRUCT,
        111 => SUBARRAY,
        112 => DARRAY,
        116 => RESIZED,
        _ => 0,
    }
}
