//! What the directory keeps about one extent, and which descriptors it will not keep.

use std::collections::BTreeSet;
use std::ops::Range;

use saltpan_proto::{ArrayId, Error, Extent, Result, Version};
use serde::{Deserialize, Serialize};

/// Fewer dead bytes than this are not worth rewriting an extent for.
const MIN_WASTE_BYTES: u64 = 64 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Record {
    pub extent: Extent,
    /// Only scratch arrays use it.
    pub scratch: bool,
    /// Two of its holders share a failure domain, so it is less safe than their number says.
    pub shares_domain: bool,
    /// For each array that it was written for, a span that holds all the bytes mapped to it.
    pub uses: Vec<(ArrayId, Range<u64>)>,
    pub born: Version,
    /// When bytes of it were last mapped or overwritten.
    pub touched: Version,
    /// When it was last given new holders.
    pub moved: Version,
    /// Its bytes that the newest versions map.
    pub live_bytes: u64,
    /// Its bytes that any kept version maps: the reference count, which splitting leaves alone.
    pub kept_bytes: u64,
    /// What waste is measured against.
    pub useful_bytes: u64,
}

impl Record {
    pub(super) fn is_wasteful(&self) -> bool {
        let dead_bytes = self.useful_bytes.saturating_sub(self.kept_bytes);
        // While an old version is kept, a rewrite would free nothing.
        self.live_bytes == self.kept_bytes && dead_bytes > self.kept_bytes.max(MIN_WASTE_BYTES)
    }
}

/// The refusal of a command that no sound node would send.
pub(crate) fn malformed(problem: &str) -> Error {
    Error::Refused(format!("its record is malformed: {problem}; this is a bug, please report it"))
}

/// Turns down a descriptor that no extent may have.
pub(crate) fn check_shape(extent: &Extent) -> Result<()> {
    let Extent { len, compressed_len, layout, holders, .. } = extent;
    let mut nodes = BTreeSet::new();
    if !(1..=u64::from(u32::MAX)).contains(len)
        || compressed_len.is_some_and(|stored| u64::from(stored.get()) <= Extent::index_bytes(*len))
        || layout.data == 0
        || layout.width() != holders.len()
        || holders.len() > usize::from(u8::MAX)
    {
        Err(malformed("an extent's size or layout is impossible"))
    } else if !holders.iter().flatten().all(|holder| nodes.insert(holder.node)) {
        Err(malformed("two shards of an extent are on one node"))
    } else {
        Ok(())
    }
}
