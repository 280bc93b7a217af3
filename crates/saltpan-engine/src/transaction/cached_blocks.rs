//! Taking the bytes of a box or a strided range out of whole blocks that are in memory.
//!
//! Such a range has keys of its own, so a cache would not know that it has those bytes. But a block
//! that lies in one extent has a key that follows from any byte of it, with no look at the map. If the
//! map has since changed elsewhere in the block, the key still names the same bytes of the extent.

use std::ops::Range;
use std::sync::Arc;

use saltpan_proto::BLOCK_BYTES;

use super::plan::{Origin, Part, Plan};
use crate::shards::Encoded;

/// Whole blocks of arrays that this node has in memory.
pub trait CachedBlocks: Send + Sync {
    /// The bytes of a block's plan, if they are at hand.
    fn find(&self, block: &Plan) -> Option<Encoded>;
}

impl Plan {
    /// Lets a read of this plan use `blocks`, if its range is not contiguous.
    pub fn looking_in(mut self, blocks: &Arc<dyn CachedBlocks>) -> Self {
        self.cached_blocks = (!self.range.selection.is_contiguous()).then(|| blocks.clone());
        self
    }

    /// Some `bytes` of a part's extent, which start at a `packed` offset, if all their blocks are cached.
    pub(super) fn find_cached(
        &self,
        part: &Part,
        packed: u64,
        bytes: &Range<u64>,
    ) -> Option<Encoded> {
        // A transaction's own writes lie in their extent as they are packed.
        let (Some(blocks), Origin::Committed(_)) = (&self.cached_blocks, &part.origin) else {
            return None;
        };
        let start = self.range.selection.array_offset(packed);
        let (end, shift) = (start + (bytes.end - bytes.start), bytes.start as i64 - start as i64);
        let mut found = Encoded::default();
        for first in (start - start % BLOCK_BYTES..end).step_by(BLOCK_BYTES as usize) {
            first.checked_add_signed(shift)?;
            let block = first
                ..self
                    .range
                    .array
                    .spec
                    .bytes()
                    .clamp(end.min(first + BLOCK_BYTES), first + BLOCK_BYTES);
            let wanted = start.max(first) - first..end.min(block.end) - first;
            // A key does not depend on the range, unless a part is strided.
            let mut plan = Self::new(self.range.clone(), block.clone());
            plan.parts.push(Part {
                packed: block,
                origin: part.origin.clone(),
                shift,
                strided: false,
            });
            found.append(blocks.find(&plan)?.slice(wanted.start as usize..wanted.end as usize));
        }
        Some(found)
    }
}
