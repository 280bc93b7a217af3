//! The bytes of an extent that is still growing. Pure.
//!
//! A sweep writes whole blocks, which come already compressed and are kept so: their plain bytes
//! are never copied. The first write of any other kind turns the extent into a plain buffer.

use std::ops::Range;

use saltpan_proto::BLOCK_BYTES;
use saltpan_runtime::Buffer;

use crate::shards::{Compressed, Fetched, Stored};

const BLOCK: usize = BLOCK_BYTES as usize;

pub(super) struct Filling {
    capacity: usize,
    len: usize,
    contents: Contents,
}

enum Contents {
    Blocks(Vec<Compressed>),
    Plain(Buffer),
}

impl Filling {
    pub fn new(capacity: u64) -> Self {
        Self { capacity: capacity as usize, len: 0, contents: Contents::Blocks(Vec::new()) }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_full(&self) -> bool {
        self.len == self.capacity
    }

    /// Takes as much of `bytes` as it will, and says where that went.
    pub fn append(&mut self, bytes: &[u8]) -> Range<u64> {
        let start = self.len;
        // A block that starts the next extent is later read from one shard, not from two.
        let better_whole = start + bytes.len() > self.capacity && bytes.len() <= self.capacity / 2;
        let end = if better_whole { start } else { self.capacity.min(start + bytes.len()) };
        if start < end {
            self.plain()[start..end].copy_from_slice(&bytes[..end - start]);
        }
        self.len = end;
        start as u64..end as u64
    }

    /// Whether it has only compressed blocks, and room for one more.
    pub fn takes_block(&self) -> bool {
        matches!(self.contents, Contents::Blocks(_)) && self.len + BLOCK <= self.capacity
    }

    /// Takes a whole block, if it [takes one](Self::takes_block), and says where that went.
    pub fn append_block(&mut self, block: &Compressed) -> Option<Range<u64>> {
        let fits = self.takes_block() && block.len() == BLOCK;
        let (Contents::Blocks(blocks), true) = (&mut self.contents, fits) else { return None };
        blocks.push(block.clone());
        self.len += BLOCK;
        Some((self.len - BLOCK) as u64..self.len as u64)
    }

    pub fn read(&self, bytes: Range<u64>) -> Fetched {
        let (start, end) = (bytes.start as usize, bytes.end as usize);
        match &self.contents {
            Contents::Plain(buffer) => {
                let mut copy = Buffer::new(end - start);
                copy.copy_from_slice(&buffer[start..end]);
                Fetched::verbatim(copy.freeze())
            }
            Contents::Blocks(blocks) => {
                let skipped = bytes.start - bytes.start % BLOCK_BYTES;
                let stored = Stored::of_blocks(&blocks[start / BLOCK..end.div_ceil(BLOCK)]);
                stored.read(bytes.start - skipped..bytes.end - skipped)
            }
        }
    }

    pub fn finish(self) -> Stored {
        match self.contents {
            Contents::Blocks(blocks) => Stored::of_blocks(&blocks),
            Contents::Plain(mut buffer) => {
                buffer.truncate(self.len);
                Stored::verbatim(buffer.freeze())
            }
        }
    }

    fn plain(&mut self) -> &mut Buffer {
        if let Contents::Blocks(blocks) = &self.contents {
            let mut buffer = Buffer::new(self.capacity);
            for (block, out) in blocks.iter().zip(buffer.chunks_mut(BLOCK)) {
                Compressed::expand(block.frames(), out).expect("this process encoded it");
            }
            self.contents = Contents::Plain(buffer);
        }
        let Contents::Plain(buffer) = &mut self.contents else { unreachable!("it was just made") };
        buffer
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use saltpan_codec::Grain;

    use super::*;
    use crate::shards::Compressor;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(48))]

        #[test]
        fn any_mix_of_blocks_and_runs_reads_back(
            capacity in BLOCK..5 * BLOCK,
            lens in prop::collection::vec(prop_oneof![4 => Just(BLOCK), 1 => 1..BLOCK], 1..6),
            (from, to) in any::<(usize, usize)>(),
        ) {
            let (mut filling, mut taken) = (Filling::new(capacity as u64), Vec::new());
            let compressor = Compressor::new(Grain { item_bytes: 4, row_bytes: 0 });
            for (number, len) in (1u32..).zip(lens) {
                let words = (0u32..).map(|at| (at.wrapping_mul(at) % (99 << number)).to_le_bytes());
                let bytes: Vec<u8> = words.flatten().take(len).collect();
                let as_block = filling.append_block(&compressor.compress(&bytes).unwrap());
                let place = as_block.unwrap_or_else(|| filling.append(&bytes));
                prop_assert_eq!(place.start, taken.len() as u64);
                taken.extend_from_slice(&bytes[..place.count()]);
            }
            let from = from % taken.len();
            let part = from..from + 1 + to % (taken.len() - from);
            let wanted = part.start as u64..part.end as u64;
            prop_assert!(filling.read(wanted.clone()).into_bytes().unwrap() == taken[part.clone()]);
            prop_assert!(filling.finish().read(wanted).into_bytes().unwrap() == taken[part]);
        }
    }
}
