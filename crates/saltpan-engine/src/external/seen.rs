//! Checksums of the chunks of users' files that this node has decoded. A table has none for those, since an
//! import in place does not read them. So damage that keeps a file's fingerprint shows only against an
//! earlier read.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use saltpan_proto::ExtentId;
use saltpan_proto::external::{Fingerprint, SourceFault, SourceFile};
use xxhash_rust::xxh3::xxh3_64;

/// A node remembers one chunk, in about 48 bytes, for so much of its memory.
const MEMORY_FOR_A_CHUNK: u64 = 32 << 10;

pub(super) struct Seen {
    most: usize,
    sums: Mutex<BTreeMap<ExtentId, u64>>,
}

impl Seen {
    pub fn new(memory_bytes: u64) -> Self {
        Self { most: (memory_bytes / MEMORY_FOR_A_CHUNK) as usize, sums: Mutex::default() }
    }

    /// Fails if the chunk of this `name` had other values when it was last decoded.
    pub fn check(
        &self,
        name: ExtentId,
        file: &SourceFile,
        values: &[u8],
    ) -> Result<(), SourceFault> {
        if matches!(file.fingerprint, Fingerprint::Checksum { .. }) {
            return Ok(());
        }
        let (sum, sums) = (xxh3_64(values), &mut *self.sums.lock());
        if sums.len() >= self.most && !sums.contains_key(&name) {
            // Names are random, so this forgets any one.
            let next = sums.range(name..).chain(sums.iter()).next().map(|it| *it.0);
            next.map(|it| sums.remove(&it));
        }
        if *sums.entry(name).or_insert(sum) == sum {
            return Ok(());
        }
        Err(SourceFault::Changed(format!(
            "{:?}, in archive {:?}, gives other values than at an earlier read, although it does not \
             seem to have been written; replace it by a sound copy, and import it again",
            file.path, file.archive
        )))
    }
}
