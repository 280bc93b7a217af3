//! The constants that differ between the three families of MPI libraries.

use std::ffi::{CStr, c_int};
use std::sync::OnceLock;

use super::constructors::{constructor_of_open_mpi, constructor_of_standard};
use crate::loaded;
use crate::support::die;

pub struct Abi {
    /// Handles are `int`s or pointers. A file's is always a pointer.
    pub has_int_handles: bool,
    pub in_place: usize,
    pub status_ignore: usize,
    pub status_bytes: usize,
    pub proc_null: c_int,
    pub root: c_int,
    pub cartesian: c_int,
    pub graph: c_int,
    pub comm_self: usize,
    pub comm_world: usize,
    pub packed: usize,
    pub may_be_mpich: bool,
    pub datatype_null: usize,
    pub request_null: usize,
    /// MPICH's number for the constructor of a datatype.
    pub constructor_in_mpich: fn(c_int) -> c_int,
    pub order_c: isize,
    /// `MPI_DISTRIBUTE_CYCLIC`, `_NONE` and `_DFLT_DARG`.
    pub cyclic: isize,
    pub undistributed: isize,
    pub default_block: isize,
}

/// Also that of Intel MPI, Cray's and MVAPICH.
const MPICH: Abi = Abi {
    has_int_handles: true,
    in_place: usize::MAX,
    status_ignore: 1,
    status_bytes: 20,
    proc_null: -1,
    root: -3,
    cartesian: 2,
    graph: 1,
    comm_self: 0x4400_0001,
    comm_world: 0x4400_0000,
    packed: 0x4c00_010f,
    may_be_mpich: true,
    datatype_null: 0x0c00_0000,
    request_null: 0x2c00_0000,
    constructor_in_mpich: std::convert::identity,
    order_c: 56,
    cyclic: 122,
    undistributed: 123,
    default_block: -49767,
};

/// That of the MPI standard, since its version 5.
const STANDARD: Abi = Abi {
    has_int_handles: false,
    in_place: 1,
    status_ignore: 0,
    status_bytes: 32,
    proc_null: -3,
    root: -4,
    cartesian: 211,
    graph: 212,
    comm_self: 0x102,
    comm_world: 0x101,
    packed: 0x207,
    may_be_mpich: true,
    datatype_null: 0x200,
    request_null: 0x180,
    constructor_in_mpich: constructor_of_standard,
    order_c: 12,
    cyclic: 18,
    undistributed: 16,
    default_block: 19,
};

pub fn abi() -> &'static Abi {
    static ABI: OnceLock<Abi> = OnceLock::new();
    ABI.get_or_init(|| {
        standard().or_else(open_mpi).or_else(mpich).unwrap_or_else(|| {
            die(
                "this MPI library has neither MPICH's ABI, Open MPI's nor the standard's; pin each \
                 buffer that is in a view, and run with SALTPAN_PRELOAD=none",
            )
        })
    })
}

fn standard() -> Option<Abi> {
    type GetVersion = unsafe extern "C" fn(*mut c_int, *mut c_int) -> c_int;
    let get_version = loaded::find(c"PMPI_Abi_get_version")?;
    let (mut major, mut minor) = (0, 0);
    // SAFETY: the standard gives it this type.
    unsafe { std::mem::transmute::<usize, GetVersion>(get_version)(&mut major, &mut minor) };
    (major > 0).then_some(STANDARD)
}

fn open_mpi() -> Option<Abi> {
    // A program that names one of these has the only copy that counts.
    let object = |name: &CStr| loaded::global(name).or_else(|| loaded::find(name));
    Some(Abi {
        status_bytes: 24,
        proc_null: -2,
        cartesian: 1,
        graph: 2,
        comm_self: object(c"ompi_mpi_comm_self")?,
        comm_world: object(c"ompi_mpi_comm_world")?,
        packed: object(c"ompi_mpi_packed")?,
        may_be_mpich: false,
        datatype_null: object(c"ompi_mpi_datatype_null")?,
        request_null: object(c"ompi_request_null")?,
        constructor_in_mpich: constructor_of_open_mpi,
        order_c: 0,
        cyclic: 1,
        undistributed: 2,
        default_block: -1,
        ..STANDARD
    })
}

fn mpich() -> Option<Abi> {
    loaded::find(c"MPIR_Dup_fn").map(|_| MPICH)
}

impl Abi {
    /// A handle that was passed in a machine word, whose upper half may be anything.
    pub fn handle(&self, word: usize) -> usize {
        if self.has_int_handles { word as u32 as usize } else { word }
    }
}
