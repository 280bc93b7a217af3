//! Writes of an unsaved part that stay in memory. Those that do not fit go to flash as a temporary's do.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use saltpan_proto::{BLOCK_BYTES, Result};
use saltpan_runtime::Buffer;

use crate::residents::Charge;
use crate::transaction::open_extent::OpenExtent;
use crate::transaction::write_set::Written;
use crate::transaction::{Plan, Role, Transaction};

/// Fewer bytes take no buffer, whose size is rounded up.
const LEAST_BUFFER_BYTES: usize = 256 << 10;

/// Leave to keep some runs of a range in memory.
pub struct MemoryWrite {
    range: usize,
    runs: Vec<Range<u64>>,
    extent: Arc<OpenExtent>,
    charge: Charge,
}

impl MemoryWrite {
    /// Each run, with where the extent has it.
    fn written(&self) -> impl Iterator<Item = (Range<u64>, Written)> {
        self.runs.iter().scan(0, |start, run| {
            let shift =
                std::mem::replace(start, *start + (run.end - run.start)) as i64 - run.start as i64;
            Some((run.clone(), Written::In { extent: self.extent.clone(), shift }))
        })
    }
}

impl Transaction {
    /// Asks to keep a block in memory, which only an unsaved part may, while there is room. The plan is
    /// what the block will have, so a cache can name it before the write.
    pub fn reserve_block(&self, range: usize, packed: Range<u64>) -> Option<(MemoryWrite, Plan)> {
        self.turn.lock().as_ref().filter(|turn| turn.offer_block(packed.end - packed.start))?;
        let write = self.reserve_memory(range, vec![packed.clone()])?;
        let mut plan = Plan::new(self.ranges[range].opened.clone(), packed.clone());
        plan.push_written(packed, write.written().next()?.1);
        Some((write, plan))
    }

    fn reserve_memory(&self, range: usize, runs: Vec<Range<u64>>) -> Option<MemoryWrite> {
        if self.role != Role::Unsaved || runs.iter().any(|run| self.writable(range, run).is_err()) {
            return None;
        }
        let len = runs.iter().map(|run| run.end - run.start).sum();
        let charge = self.node.residents.admit(len).filter(|_| len > 0)?;
        Some(MemoryWrite { range, runs, extent: OpenExtent::unsettled(&self.outgoing), charge })
    }

    /// Likewise for runs that the engine will copy. A whole block belongs in the cache, or else on flash.
    pub(in crate::transaction) fn reserve_heap(
        &self,
        range: usize,
        runs: &[(u64, &[u8])],
    ) -> Option<MemoryWrite> {
        if self.role != Role::Unsaved || runs.iter().any(|run| run.1.len() as u64 >= BLOCK_BYTES) {
            return None;
        }
        let runs = Vec::from_iter(runs.iter().map(|&(at, bytes)| at..at + bytes.len() as u64));
        self.reserve_memory(range, runs)
    }

    /// Writes those runs. Their `bytes` lie end to end, and are kept as they are, with no copy.
    pub async fn write_in_memory(&self, write: MemoryWrite, bytes: Bytes) -> Result<()> {
        let written = Vec::from_iter(write.written().filter(|(run, _)| !run.is_empty()));
        write.extent.settle(bytes, write.charge);
        self.ranges[write.range].write_set.adopt(&self.outgoing, written).await
    }
}

/// A copy of some runs' bytes, end to end.
pub(in crate::transaction) fn joined(runs: &[(u64, &[u8])]) -> Bytes {
    let parts = Vec::from_iter(runs.iter().map(|run| run.1));
    let len = parts.iter().map(|it| it.len()).sum();
    if len < LEAST_BUFFER_BYTES {
        return parts.concat().into();
    }
    let (mut buffer, mut at) = (Buffer::new(len), 0);
    for part in parts {
        buffer[at..][..part.len()].copy_from_slice(part);
        at += part.len();
    }
    buffer.freeze()
}
