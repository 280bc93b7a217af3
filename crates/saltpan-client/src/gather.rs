//! Copies many small, scattered runs of a range out, in the order in which they lie.

use std::iter::Peekable;
use std::ops::Range;

use itertools::Itertools;
use saltpan_proto::local::{BlockGrid, Call, MAX_RUNS_OF_CALL};
use saltpan_proto::{BLOCK_BYTES, FRAME_BYTES};

use crate::copy::{self, Part, READ_DEPTH};
use crate::memory::Slot;
use crate::remote::RemoteRange;
use crate::{Error, Result};

/// Copying a gap of this size takes about as long as the node takes to find another run.
const BRIDGED_BYTES: u64 = 2048;

/// Runs of one length, of which one starts at each sum of a row's offset and a column's. Both lists
/// ascend, and no two runs overlap.
#[derive(Clone, Copy, Debug)]
pub struct Lattice<'a> {
    /// A copy has all the runs of one row before those of the next.
    pub rows: &'a [u64],
    /// Within a row, it has them in this order.
    pub columns: &'a [u64],
    /// The length of each run.
    pub run_bytes: usize,
}

impl Lattice<'_> {
    fn check(self, range_bytes: u64, buffer_bytes: usize) -> Result<()> {
        let Self { rows, columns, run_bytes } = self;
        let last = |offsets: &[u64]| u128::from(offsets.last().copied().unwrap_or(0));
        let bytes = rows.len().saturating_mul(columns.len()).saturating_mul(run_bytes);
        let fits =
            bytes == 0 || last(rows) + last(columns) + run_bytes as u128 <= range_bytes.into();
        if rows.is_sorted() && columns.is_sorted() && bytes == buffer_bytes && fits {
            return Ok(());
        }
        Err(Error::bad_value("the runs must ascend, lie in the range, and fill the buffer"))
    }

    /// Where each run starts in the range and in the copy, in the order of the former.
    fn runs(self) -> impl Iterator<Item = (u64, usize)> {
        let mut sides =
            [(self.rows, self.columns.len() * self.run_bytes), (self.columns, self.run_bytes)];
        sides.sort_by_key(|(offsets, _)| offsets.len());
        let [shorter, longer] =
            sides.map(|(offsets, step)| offsets.iter().zip((0..).step_by(step.max(1))));
        shorter.map(|(start, to)| longer.clone().map(move |it| (start + it.0, to + it.1))).kmerge()
    }
}

/// What one call fetches.
#[derive(Default)]
struct Request {
    /// They lie end to end in the slot.
    fetched: Vec<Range<u64>>,
    /// Where each wanted part starts in the slot, and where it goes.
    wanted: Vec<(usize, Range<usize>)>,
}

impl Request {
    fn next(parts: &mut Peekable<impl Iterator<Item = Part>>, grid: BlockGrid) -> Option<Self> {
        let (mut request, mut bytes) = (Self::default(), 0);
        let frame = |packed: u64| (grid.lead + packed) / FRAME_BYTES;
        while let Some(Part { packed, in_buffer, .. }) = parts.peek() {
            let is_near = |end: &u64| {
                (*end..=end + BRIDGED_BYTES).contains(&packed.start)
                    && frame(end - 1) == frame(packed.start)
            };
            let joined = request.fetched.last().map(|last| last.end).filter(is_near);
            bytes += packed.end - joined.unwrap_or(packed.start);
            let is_full = joined.is_none() && request.fetched.len() == MAX_RUNS_OF_CALL;
            if is_full || bytes > BLOCK_BYTES || request.wanted.len() == 32 * MAX_RUNS_OF_CALL {
                break;
            }
            match request.fetched.last_mut().filter(|_| joined.is_some()) {
                Some(last) => last.end = packed.end,
                None => request.fetched.push(packed.clone()),
            }
            request.wanted.push((bytes as usize - in_buffer.len(), in_buffer.clone()));
            parts.next();
        }
        (!request.wanted.is_empty()).then_some(request)
    }
}

/// Fills `out` with the runs.
pub(crate) fn read(range: &RemoteRange, lattice: Lattice<'_>, out: &mut [u8]) -> Result<()> {
    lattice.check(range.grid.len, out.len())?;
    let parts = lattice.runs().flat_map(|(start, to)| {
        let shift = move |part: Part| Part {
            in_buffer: to + part.in_buffer.start..to + part.in_buffer.end,
            ..part
        };
        copy::parts(range.grid, start, lattice.run_bytes).map(shift)
    });
    let mut parts = parts.peekable();
    let requests = std::iter::from_fn(|| Request::next(&mut parts, range.grid));
    let call = |request: &Request, slot: &mut Slot| Call::Gather {
        range: range.name(),
        packed: request.fetched.clone(),
        slot: slot.number,
    };
    copy::pipeline(range, requests, READ_DEPTH, call, |request, slot| {
        // SAFETY: the node has answered, so it has done with the slot.
        let fetched = unsafe { slot.bytes() };
        for (from, to) in request.wanted {
            out[to.clone()].copy_from_slice(&fetched[from..from + to.len()]);
        }
    })
}
