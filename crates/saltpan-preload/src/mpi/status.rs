//! Finds out how long a message was, so that all of it is stored, and nothing beyond it.

use std::ffi::c_int;

use super::abi::abi;
use super::arguments::Arguments;
use super::library::{Datatype, mpi};

/// The largest of MPI's basic types is a complex `long double`.
const MAX_ELEMENT_BYTES: usize = 32;

/// Where a call leaves its statuses.
pub struct Statuses {
    address: usize,
    /// For a program that ignores them.
    _own: Vec<u64>,
}

impl Statuses {
    /// Makes sure that the call has room for `count` of them `at` this place.
    pub fn ask_for(arguments: &mut Arguments, at: usize, count: usize) -> Self {
        let mut own = Vec::new();
        if arguments.0[at] == abi().status_ignore {
            own = room_for(count);
            arguments.0[at] = own.as_mut_ptr().expose_provenance();
        }
        Self { address: arguments.0[at], _own: own }
    }

    /// For a receive that has succeeded.
    pub fn message_bytes(&self, nth: usize) -> Option<usize> {
        let status = self.address + nth * abi().status_bytes;
        let mut is_cancelled: c_int = 0;
        mpi!(Test_cancelled(status, &raw mut is_cancelled));
        if is_cancelled != 0 { Some(0) } else { elements(status, abi().packed) }
    }
}

/// The length of what a request has received, if it is complete.
pub fn message_bytes_of(request: usize) -> Option<usize> {
    let (mut room, mut flag): (_, c_int) = (room_for(1), 0);
    let status = Statuses { address: room.as_mut_ptr().expose_provenance(), _own: room };
    let is_known = mpi!(Request_get_status(request, &raw mut flag, status.address)) && flag != 0;
    is_known.then(|| status.message_bytes(0))?
}

fn room_for(statuses: usize) -> Vec<u64> {
    vec![0; (statuses * abi().status_bytes).div_ceil(size_of::<u64>())]
}

fn elements(status: usize, datatype: usize) -> Option<usize> {
    let mut count = -1isize;
    mpi!(Get_elements_x(status, datatype, &raw mut count));
    usize::try_from(count).ok()
}

/// The end of the basic element that has the last of so many packed bytes, of which there are some.
pub fn end_of_element(datatype: &Datatype, bytes: usize) -> usize {
    let mut room = room_for(1);
    let status = room.as_mut_ptr().expose_provenance();
    let elements_in = |bytes: usize| {
        mpi!(Status_set_elements_x(status, abi().packed, bytes));
        elements(status, datatype.handle)
    };
    // For part of an element, some libraries round down, and others give no count.
    let is_end = |&end: &usize| elements_in(end).is_some_and(|it| Some(it) != elements_in(end - 1));
    let end_of_item = bytes.next_multiple_of(datatype.size);
    (bytes..end_of_item).take(MAX_ELEMENT_BYTES).find(is_end).unwrap_or(end_of_item)
}
