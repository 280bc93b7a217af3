//! The lines that a job's steps have logged. They lie in its record, after the checkpoint, and are
//! committed with their step: a little-endian `u64` that has their length, and then the text.

use crate::checkpoint::{self, Checkpoint, LOG_BYTES};
use saltpan_client::{ArrayId, Error, Pool, Result, TxnId};

/// The most that one rank may log in one step.
pub(crate) const MAX_STEP_BYTES: usize = 1 << 20;
/// About the memory that a rank's lines of one step take beside their text.
pub(crate) const ENTRY_BYTES: usize = 64;
const LENGTH_BYTES: u64 = 8;
const PIECE_BYTES: u64 = 1 << 20;

/// How many bytes are committed. A record of release 0.3 has no room for any.
pub(crate) fn length(checkpoint: &Checkpoint, ranks: u32) -> Result<u64> {
    let start = checkpoint::log_start(ranks);
    if checkpoint.capacity_bytes() <= start {
        return Ok(0);
    }
    checkpoint.words(start).map(|[len]| len.min(LOG_BYTES - LENGTH_BYTES))
}

/// Adds text to a step's batch, after the `before` bytes that are committed.
pub(crate) fn stage(
    pool: &Pool,
    target: (ArrayId, TxnId),
    (ranks, before): (u32, u64),
    text: &str,
) -> Result<()> {
    let (start, len) = (checkpoint::log_start(ranks), before + text.len() as u64);
    if LENGTH_BYTES + len > LOG_BYTES {
        return Err(Error::bad_value("a job's log may take 1 GiB; append to an array instead"));
    }
    if !text.is_empty() {
        checkpoint::write(pool, target, (start + LENGTH_BYTES + before) as i64, text.as_bytes())?;
        checkpoint::write(pool, target, start as i64, &len.to_le_bytes())?;
    }
    Ok(())
}

/// The committed text, in pieces that may end inside a character.
pub(crate) fn read(
    checkpoint: Checkpoint,
    ranks: u32,
) -> Result<impl Iterator<Item = Result<Vec<u8>>>> {
    let (start, len) = (checkpoint::log_start(ranks) + LENGTH_BYTES, length(&checkpoint, ranks)?);
    let offsets = (0..len).step_by(PIECE_BYTES as usize);
    Ok(offsets.map(move |at| checkpoint.bytes(start + at, PIECE_BYTES.min(len - at))))
}
