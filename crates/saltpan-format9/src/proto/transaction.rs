//! What a transaction declares, and what it is told in return.

use serde::{Deserialize, Serialize};

use crate::proto::array::MAX_AXES;
use crate::proto::{ArrayId, ArrayInfo, Error, Index, Result, Selection, Version};

/// The most ranges that one transaction may declare.
pub const MAX_RANGES: usize = 16_384;
/// The most axes that the indexes of its ranges may name in all.
const MAX_DECLARED_AXES: usize = 8 * MAX_RANGES;

/// What a transaction will do with a range.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Intent {
    /// Read a snapshot. Takes no lock.
    Read(Index),
    /// Write without reading: the old bytes are never fetched, and unwritten ones read as the fill
    /// value inside the transaction.
    Write(Index),
    /// Read and write.
    Update(Index),
    /// Add this many rows along axis 0, unwritten at first. The commit picks their place.
    Append(u64),
}

impl Intent {
    /// Whether the range is held exclusively from begin to end.
    pub fn locks(&self) -> bool {
        matches!(self, Self::Write(_) | Self::Update(_))
    }

    /// Whether the array's committed bytes show through.
    pub fn reads(&self) -> bool {
        matches!(self, Self::Read(_) | Self::Update(_))
    }

    /// Whether there will be something to commit.
    pub fn writes(&self) -> bool {
        !matches!(self, Self::Read(_))
    }

    /// How many axes its index names.
    pub fn axes(&self) -> usize {
        match self {
            Self::Read(index) | Self::Write(index) | Self::Update(index) => index.0.len(),
            Self::Append(_) => 0,
        }
    }
}

/// One range of a transaction, as the program declares it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Declared {
    /// The array.
    pub array: ArrayId,
    /// Which part, and what for.
    pub intent: Intent,
}

/// Turns down a declaration that is too large for any transaction, before it goes any further.
pub fn check_ranges<'a>(ranges: impl ExactSizeIterator<Item = &'a Declared>) -> Result<()> {
    let (count, mut axes) = (ranges.len(), 0);
    for range in ranges {
        if range.intent.axes() > MAX_AXES {
            return Err(Error::BadIndex(format!("too many indices: the most is {MAX_AXES}")));
        }
        axes += range.intent.axes();
    }
    if count > MAX_RANGES || axes > MAX_DECLARED_AXES {
        return Err(Error::BadValue(format!(
            "a transaction may declare at most {MAX_RANGES} ranges, with {MAX_DECLARED_AXES} indices in all; join some of them, or use several transactions"
        )));
    }
    Ok(())
}

/// One range of a transaction, resolved at the transaction's version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opened {
    /// The array at that version, without its attributes.
    pub array: ArrayInfo,
    /// The bytes. An append's count from 0, since its place is not chosen yet.
    pub selection: Selection,
    /// The shape of its view.
    pub shape: Vec<u64>,
    /// No version after this one, up to the transaction's, has changed the array's bytes or length.
    pub last_change: Version,
}

/// A commit that happened.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Committed {
    /// The first version that has its writes.
    pub version: Version,
    /// The first row of each of its appends, in the order declared.
    pub appended_at: Vec<u64>,
}

/// The final word on a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// All of it happened.
    Committed,
    /// None of it happened, and none ever will.
    Refused,
}
