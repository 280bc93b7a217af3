//! Taking over a directory of format 3, and the rules of that time that no longer have a place elsewhere.

use saltpan_proto::directory::{Applied, ArrayWrite, Command};
use saltpan_proto::{Result, Version, codec, format_3};

use crate::arrays::Arrays;
use crate::budget::StepBudget;
use crate::{Directory, Effects};

impl Directory {
    /// Reads a snapshot that format 3 wrote.
    pub fn decode_format_3(snapshot: &[u8]) -> Result<Self> {
        let mut directory: Self = format_3::within(|| codec::decode(snapshot))?;
        directory.upgrade();
        Ok(directory)
    }

    /// [`Self::apply_within`], by the rules under which format 3 logged the entry. [`Self::upgrade`]
    /// must come between the last such entry and any other.
    pub fn replay_format_3(
        &mut self,
        version: Version,
        command: Command,
        allowance: u64,
    ) -> (Result<Applied>, Effects) {
        format_3::within(|| self.replay_format_4(version, command, allowance))
    }

    /// Works out all that format 3 did not keep from what it did keep, and from nothing else. So voters
    /// agree, although each has its snapshot at another entry.
    pub fn upgrade(&mut self) {
        self.arrays.upgrade();
        self.series.upgrade(|id| self.arrays.get(id).map(|array| array.access.owner));
        self.batches.upgrade();
        self.outcomes.upgrade();
    }
}

/// How many entries lie wholly under a single piece or tile of some writes.
pub(crate) fn entries_replaced(arrays: &Arrays, writes: &[ArrayWrite]) -> usize {
    let replaced = |write: &ArrayWrite| {
        let live = &arrays.get(write.array).filter(|_| write.appended_rows.is_none())?.map.live;
        let in_runs = write.pieces.iter().map(|piece| live.covered(&piece.bytes));
        let in_tiles =
            write.tiles.iter().map(|it| live.under(it, &StepBudget::unlimited()).covered);
        Some(in_runs.chain(in_tiles).sum::<usize>())
    };
    writes.iter().filter_map(replaced).sum()
}
