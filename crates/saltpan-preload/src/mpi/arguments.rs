//! Reads a call's arguments, and finds from them the items that a buffer holds.

use std::ffi::c_int;
use std::ops::Range;

use super::abi::abi;
use super::library::{Communicator, Datatype, Words};
use super::signature::{Buffer, Peers, Report, Requests, Shape, Signature, User};

/// The arguments of a call that the program is making. Pointers among them are good for what the
/// standard says.
pub struct Arguments(pub Words);

/// Some items in a row. A buffer has one such part, or one for each peer or partition.
#[derive(Clone, Copy)]
pub struct Part {
    /// Which peer's or partition's it is.
    pub index: usize,
    /// How many items come before it in the buffer.
    pub first_item: isize,
    pub address: usize,
    pub count: usize,
    pub datatype: Datatype,
}

impl Part {
    pub fn bounds(&self) -> Range<usize> {
        self.datatype.bounds(self.address, self.count)
    }

    pub fn bytes(&self) -> usize {
        self.count * self.datatype.size
    }
}

impl Arguments {
    pub fn int(&self, at: usize) -> c_int {
        self.0[at] as c_int
    }

    pub fn handle(&self, at: usize) -> usize {
        abi().handle(self.0[at])
    }

    pub fn number(&self, at: usize, is_long: bool) -> isize {
        if is_long { self.0[at] as isize } else { self.int(at) as isize }
    }

    /// An entry of the list that an argument points at. Zero if there is no list.
    pub fn entry(&self, at: usize, nth: usize, is_long: bool) -> isize {
        // SAFETY: see the type.
        unsafe {
            match self.0[at] {
                0 => 0,
                list if is_long => (list as *const isize).add(nth).read(),
                list => (list as *const c_int).add(nth).read() as isize,
            }
        }
    }

    pub fn listed_handle(&self, at: usize, nth: usize) -> usize {
        abi().handle(self.entry(at, nth, !abi().has_int_handles) as usize)
    }

    /// Stores a handle, or a pointer, where an argument points.
    pub fn store(&self, at: usize, value: usize, is_long: bool) {
        self.store_entry(at, 0, value, is_long);
    }

    pub fn store_entry(&self, at: usize, nth: usize, value: usize, is_long: bool) {
        // SAFETY: see the type.
        unsafe {
            match is_long {
                true => (self.0[at] as *mut usize).add(nth).write(value),
                false => (self.0[at] as *mut u32).add(nth).write(value as u32),
            }
        }
    }

    pub fn requests(&self, given: Requests) -> Vec<usize> {
        match given {
            Requests::One => vec![self.listed_handle(0, 0)],
            Requests::ByValue => vec![self.handle(0)],
            Requests::List => {
                (0..self.int(0)).map(|it| self.listed_handle(1, it as usize)).collect()
            }
        }
    }

    /// Whether a call that has returned says that its `nth` request is complete.
    pub fn reports(&self, given: Requests, report: Report, nth: usize) -> bool {
        let at = if given == Requests::List { 2 } else { 1 };
        let answer = || self.entry(at, 0, false);
        match report {
            Report::All => true,
            Report::Flag => answer() != 0,
            Report::Index => answer() == nth as isize,
            Report::Indices => self.lists(at + 1, answer(), nth),
        }
    }

    /// Which of its statuses such a call has given to its `nth` request.
    pub fn status_of(&self, report: Report, nth: usize) -> Option<usize> {
        match report {
            Report::All | Report::Flag => Some(nth),
            Report::Index => Some(0),
            Report::Indices => (0..self.entry(2, 0, false))
                .position(|at| self.entry(3, at as usize, false) == nth as isize),
        }
    }

    /// Whether the root of a gather has its own part in place, which MPI then leaves alone.
    pub fn gathers_in_place(&self, signature: &Signature) -> bool {
        signature.root.is_some() && signature.may_pack && self.0[0] == abi().in_place
    }

    /// Whether `index` is among the first `count` entries of a list.
    pub fn lists(&self, at: usize, count: isize, index: usize) -> bool {
        (0..count).any(|nth| self.entry(at, nth as usize, false) == index as isize)
    }

    /// Whether its only peer is `MPI_PROC_NULL`. MPI then moves none of it, so it may lie anywhere.
    pub fn is_for_nobody(&self, buffer: &Buffer) -> bool {
        !buffer.ranks.is_empty() && buffer.ranks.iter().all(|&at| self.int(at) == abi().proc_null)
    }

    /// The parts that have bytes and a peer. `None` if the buffer means nothing at this rank, or if
    /// the call is wrong, which MPI will report.
    pub fn parts(&self, signature: &Signature, buffer: &Buffer) -> Option<Vec<Part>> {
        let mut parts = self.given_parts(signature, buffer)?;
        if let Shape::Even { peers, .. } | Shape::Listed { peers, .. } | Shape::Typed { peers, .. } =
            buffer.shape
            && peers != Peers::All
        {
            let comm = Communicator(self.0[signature.comm?]);
            parts.retain(|part| !comm.lacks_neighbour(part.index));
        }
        Some(parts)
    }

    fn given_parts(&self, signature: &Signature, buffer: &Buffer) -> Option<Vec<Part>> {
        let base = self.0[buffer.address];
        let comm = signature.comm.map(|at| Communicator(self.0[at]));
        if base == abi().in_place || !self.is_used_here(signature, comm, buffer.user)? {
            return None;
        }
        let is_long = signature.has_long_counts;
        let listed = |at, nth| self.entry(at, nth, is_long);
        // The first item, and the count, of each.
        let runs: Vec<(isize, isize)> = match buffer.shape {
            Shape::One => vec![(0, 1)],
            Shape::Counted { count } => vec![(0, self.number(count, is_long))],
            Shape::Partitioned { partitions, count } => {
                let count = self.number(count, is_long);
                (0..self.int(partitions) as isize).map(|nth| (nth * count, count)).collect()
            }
            // MPI may leave one of these parts alone, and then so must the mirror.
            Shape::Even { count, peers }
                if peers != Peers::All || self.gathers_in_place(signature) =>
            {
                let count = self.number(count, is_long);
                (0..comm?.count(peers)? as isize).map(|nth| (nth * count, count)).collect()
            }
            Shape::Even { count, peers } => {
                vec![(0, self.number(count, is_long).checked_mul(comm?.count(peers)? as isize)?)]
            }
            Shape::Listed { counts, displs, peers } => {
                let run = |nth| (listed(displs, nth), listed(counts, nth));
                (0..comm?.count(peers)?).map(run).collect()
            }
            Shape::Shares { counts, is_list } => {
                let share =
                    |nth| if is_list { listed(counts, nth) } else { self.number(counts, is_long) };
                let holds_all = !buffer.is_received || self.0[0] == abi().in_place;
                match holds_all {
                    true => vec![(0, (0..comm?.size()?).map(share).sum())],
                    false => vec![(0, share(comm?.rank()? as usize))],
                }
            }
            Shape::Typed { counts, displs, peers } => {
                let part = |index| {
                    let count = usize::try_from(listed(counts, index)).ok().filter(|&it| it > 0)?;
                    let datatype = Datatype::of(self.listed_handle(buffer.datatype, index))?;
                    let offset = self.entry(displs, index, has_long_displs(signature, peers));
                    let address = base.wrapping_add_signed(offset);
                    Some(Part { index, first_item: 0, address, count, datatype })
                };
                let parts = (0..comm?.count(peers)?).filter_map(part);
                return Some(parts.filter(|part| part.bytes() > 0).collect());
            }
        };
        let mut runs = runs.into_iter().enumerate().filter(|(_, (_, count))| *count > 0).peekable();
        runs.peek()?;
        let datatype = Datatype::of(self.0[buffer.datatype]).filter(|it| it.size > 0)?;
        let part = |(index, (first_item, count)): (usize, (isize, isize))| {
            let address = base.wrapping_add_signed(first_item.wrapping_mul(datatype.extent));
            Part { index, first_item, address, count: count as usize, datatype }
        };
        Some(runs.map(part).collect())
    }

    fn is_used_here(
        &self,
        signature: &Signature,
        comm: Option<Communicator>,
        user: User,
    ) -> Option<bool> {
        let Some(root) = signature.root.map(|at| self.int(at)) else { return Some(true) };
        let is_root = match comm?.is_inter()? {
            true => root == abi().root,
            false => root == comm?.rank()?,
        };
        Some(match user {
            User::Root => is_root,
            User::Members => root >= 0,
            User::Both => root != abi().proc_null,
        })
    }
}

pub fn hull(ranges: impl Iterator<Item = Range<usize>>) -> Range<usize> {
    ranges.reduce(|all, one| all.start.min(one.start)..all.end.max(one.end)).unwrap_or(0..0)
}

/// Those of `MPI_Neighbor_alltoallw` are always addresses.
pub fn has_long_displs(signature: &Signature, peers: Peers) -> bool {
    signature.has_long_counts || peers != Peers::All
}
