//! The blocks in this node's memory, as one user's reads of boxes and strided ranges find them.

use std::sync::Arc;

use saltpan_engine::{CachedBlocks, Encoded, Plan};
use saltpan_memory::{Access, Key, Owner};

use super::tier::open_copy;
use crate::block_cache::{BlockCache, PinnedBlock};

pub(crate) struct WholeBlocks {
    pub blocks: Arc<BlockCache>,
    pub uid: u32,
}

impl CachedBlocks for WholeBlocks {
    fn find(&self, block: &Plan) -> Option<Encoded> {
        let content = block.key();
        let find = |owner| {
            let found = self.blocks.find(Key { owner, content, lead: 0 }, Access::Peek);
            found.filter(PinnedBlock::is_shareable)
        };
        let pinned = find(Owner::User(self.uid)).or_else(|| find(Owner::Node))?;
        open_copy(pinned.into_bytes(), block.len())
    }
}
