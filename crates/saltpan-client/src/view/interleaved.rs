//! Reads many small ranges that lie between each other, such as the columns of one array.
//!
//! Alone, each would take a read for every one of its runs. Together they take one pass over the rows.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use saltpan_proto::PAGE_BYTES;
use saltpan_proto::local::{BlockGrid, Call};

use super::TINY_BYTES;
use crate::interrupt::WaitLimit;
use crate::link::Link;
use crate::remote::{Remote, RemoteRange};
use crate::{
    ArrayInfo, Axis, BLOCK_BYTES, Declared, Hints, Index, Intent, Opened, Result, Selection,
    Version, copy, wire,
};

/// The most that is read before it is asked for.
const MOST_BYTES: u64 = 16 * BLOCK_BYTES;
const LEAST_RANGES: usize = 8;

/// The bytes of the first of some read ranges and of those that follow it, by their positions. Nothing
/// if they are better read one by one, or that fails. Also the position after the last that it looked at.
pub(crate) fn read<'a>(
    link: &Arc<Link>,
    version: Version,
    ranges: impl Iterator<Item = (usize, &'a Opened)>,
) -> (BTreeMap<usize, Vec<u8>>, usize) {
    let (mut array, mut bytes) = (None, 0);
    let is_alike = |(_, it): &(usize, &'a Opened)| {
        bytes += it.selection.len();
        let is_small = it.selection.len() <= TINY_BYTES && !it.selection.is_contiguous();
        is_small && bytes <= MOST_BYTES && array.get_or_insert(&it.array).id == it.array.id
    };
    let ranges: Vec<_> = ranges.take_while(is_alike).map(|(at, it)| (at, &it.selection)).collect();
    let hull = |a: Range<u64>, b: Range<u64>| a.start.min(b.start)..a.end.max(b.end);
    let span = ranges.iter().map(|(_, it)| it.span()).reduce(hull).unwrap_or_default();
    let runs: u64 = ranges.iter().map(|(_, it)| it.run_count()).sum();
    let is_dense = ranges.len() >= LEAST_RANGES && span.end - span.start <= runs * PAGE_BYTES;
    let read = array
        .filter(|_| is_dense)
        .and_then(|array| read_rows(link, version, (array, span), &ranges).ok());
    let positions = ranges.iter().map(|&(at, _)| at);
    (positions.zip(read.unwrap_or_default()).collect(), ranges.last().map_or(0, |(at, _)| at + 1))
}

fn read_rows(
    link: &Arc<Link>,
    version: Version,
    (array, span): (&ArrayInfo, Range<u64>),
    ranges: &[(usize, &Selection)],
) -> Result<Vec<Vec<u8>>> {
    let (txn, row_bytes) = (Remote::new(link), array.spec.row_bytes());
    let rows = span.start / row_bytes..span.end.div_ceil(row_bytes);
    let index = Index(vec![Axis::range(rows.start as i64, rows.end as i64)]);
    let begin = Call::Begin {
        standing: saltpan_proto::team::Standing::EXEMPT,
        txn: txn.handle,
        ranges: vec![(Declared { array: array.id, intent: Intent::Read(index) }, Hints::default())],
        at: Some(version),
        timeout_ms: None,
        thread: 0,
        batch: None,
        may_defer_lock: false,
    };
    let id = wire::begun(link.call(begin, WaitLimit::interruptible(None))?)?;
    let first = rows.start * row_bytes;
    let grid = BlockGrid { lead: first % BLOCK_BYTES, len: rows.end * row_bytes - first };
    let all = RemoteRange { txn, id, position: 0, grid };

    let mut outs: Vec<_> =
        ranges.iter().map(|(_, it)| Vec::with_capacity(it.len() as usize)).collect();
    for start in span.clone().step_by(4 * BLOCK_BYTES as usize) {
        let mut part = vec![0; (span.end - start).min(4 * BLOCK_BYTES) as usize];
        copy::read(&all, start - first, &mut part)?;
        for ((_, selection), out) in ranges.iter().zip(&mut outs) {
            for run in selection.runs_of(selection.packed_within(start..start + part.len() as u64))
            {
                out.extend_from_slice(
                    &part[(run.start - start) as usize..(run.end - start) as usize],
                );
            }
        }
    }
    Ok(outs)
}
