//! The memory in which the ranks of one node meet.
//!
//! Each rank leaves its part in its own cell. The last to arrive merges all, makes the one call to the
//! node, and leaves the result in a common cell. No cell needs a second copy: a rank writes its next part
//! only once it has the result, and the next result comes only once every rank has arrived again.

use std::os::fd::AsFd;
use std::path::Path;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use rustix::thread::futex;
use saltpan_proto::local::Call;
use saltpan_proto::team::{Break, Formed, MAX_PART_BYTES, Op, Partial, RoundResult, TeamSpec};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::interrupt::WaitLimit;
use crate::mapping::{self, Mapping};
use crate::{Error, Result, system_error, wire};

/// Room for the [`Head`], or for all of a cell's message but the ranks' bytes.
const HEAD_BYTES: usize = 4096;
/// The most that a result takes for each rank, besides that rank's bytes.
const ENTRY_BYTES: usize = 16;

#[repr(C)]
struct Head {
    /// In all rounds together.
    arrivals: AtomicU64,
    /// The low bits of the number of rounds whose results have been left. Ranks sleep on it.
    results: AtomicU32,
}

/// Is encoded as `Bytes` is, without a copy of its own.
struct Borrowed<'a>(&'a [u8]);

impl Serialize for Borrowed<'_> {
    fn serialize<S: serde::Serializer>(&self, to: S) -> std::result::Result<S::Ok, S::Error> {
        to.serialize_bytes(self.0)
    }
}

/// The memory that a node's ranks share for their rounds.
pub struct Table {
    memory: Mapping,
    /// This rank's cell. The one after the last rank's is the result's.
    own: usize,
    ranks: usize,
}

impl Table {
    /// Maps the file that the node keeps for a team.
    pub fn open(socket: &Path, team: &TeamSpec, formed: Formed) -> Result<Self> {
        let limit = WaitLimit::interruptible(Some(wire::GREETING_LIMIT));
        let greeted = wire::greet_with(socket, Call::TeamTable(team.clone()), limit)?;
        let file = greeted.descriptors.first().ok_or_else(|| {
            Error::unavailable("the team's shared memory did not arrive; check `ulimit -n`")
        })?;
        let (own, ranks) = (formed.local_rank as usize, formed.local_ranks as usize);
        let gathered = team.size as usize * (formed.limits.allgather_bytes as usize + ENTRY_BYTES);
        let bytes = start_of(ranks + 1) + gathered.next_multiple_of(HEAD_BYTES);
        let memory = Mapping::shared(file.as_fd(), bytes)
            .map_err(|error| system_error("map the team's shared memory", error))?;
        Ok(Self { memory, own, ranks })
    }

    /// Leaves this rank's part in a round. True if it is the last, and so must call the node.
    pub fn arrive(
        &mut self,
        round: u64,
        (rank, op): (u32, Op),
        bytes: &[u8],
        has_more: bool,
    ) -> bool {
        self.write(self.own, &(rank, op, Borrowed(bytes), has_more));
        self.head().arrivals.fetch_add(1, AcqRel) + 1 == (round + 1) * self.ranks as u64
    }

    /// For the last to arrive: all the parts as one, in a team of `size` ranks.
    pub fn merge(&self, size: u32) -> Result<std::result::Result<Partial, Break>> {
        let part = |cell| {
            self.read(cell)
                .map(|(rank, op, bytes, has_more)| Partial::of_rank(rank, op, bytes, has_more))
        };
        let mut sum = part(0)?;
        for cell in 1..self.ranks {
            if let Err(mismatch) = sum.merge(part(cell)?, size) {
                return Ok(Err(mismatch));
            }
        }
        Ok(Ok(sum))
    }

    /// For the last to arrive: leaves the result, and wakes the others.
    pub fn publish(&mut self, round: u64, result: &RoundResult) {
        self.write(self.ranks, result);
        let results = &self.head().results;
        results.store((round + 1) as u32, Release);
        let _ = futex::wake(results, futex::Flags::empty(), i32::MAX.cast_unsigned());
    }

    /// For the others: the result, unless it takes longer than `limit`, or a signal comes first.
    pub fn await_result(&self, round: u64, limit: Duration) -> Result<Option<RoundResult>> {
        let (results, limit) = (&self.head().results, limit.try_into().unwrap_or_default());
        loop {
            let seen = results.load(Acquire);
            if seen == (round + 1) as u32 {
                return self.read(self.ranks).map(Some);
            }
            match futex::wait(results, futex::Flags::empty(), seen, Some(&limit)) {
                Ok(()) | Err(rustix::io::Errno::AGAIN) => {}
                Err(_) => return Ok(None),
            }
        }
    }

    fn head(&self) -> &Head {
        // SAFETY: the mapping starts on a page and lives as long as `self`, and any bits are a `Head`.
        unsafe { &*mapping::pointer(self.memory.addresses().start).cast() }
    }

    fn cell(&self, cell: usize) -> *mut [u8] {
        let all = self.memory.addresses();
        let end = if cell < self.ranks { start_of(cell + 1) } else { all.len() };
        let start = mapping::pointer(all.start + start_of(cell));
        std::ptr::slice_from_raw_parts_mut(start.cast(), end - start_of(cell))
    }

    fn write(&mut self, cell: usize, message: &impl Serialize) {
        // SAFETY: the cell lies within the mapping, and no other rank uses it now (see the module).
        let cell = unsafe { &mut *self.cell(cell) };
        postcard::to_slice(message, cell)
            .expect("the node's limits keep a message within its cell");
    }

    fn read<T: DeserializeOwned>(&self, cell: usize) -> Result<T> {
        // SAFETY: the cell lies within the mapping, and no rank writes it now (see the module).
        postcard::from_bytes(unsafe { &*self.cell(cell) })
            .map_err(|_| Error::bad_value("a rank has overwritten the team's shared memory"))
    }
}

fn start_of(cell: usize) -> usize {
    HEAD_BYTES + cell * (HEAD_BYTES + MAX_PART_BYTES as usize)
}
