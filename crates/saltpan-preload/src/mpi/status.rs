//! Finds out how long a message was, so that all of it is stored, and nothing beyond it.

use std::ffi::c_int;

use super::abi::abi;
use super::arguments::Arguments;
use super::library::mpi;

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
        if is_cancelled != 0 { Some(0) } else { bytes_in(status) }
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

fn bytes_in(status: usize) -> Option<usize> {
    let mut count = -1isize;
    mpi!(Get_elements_x(status, abi().packed, &raw mut count));
    usize::try_from(count).ok()
}
