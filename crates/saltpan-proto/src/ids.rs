//! Names for things. None of them is ever reused.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::Error;

macro_rules! id {
    ($(#[$doc:meta])* $name:ident($inner:ty), $format:literal) => {
        $(#[$doc])*
        #[derive(
            Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
        )]
        #[serde(transparent)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, $format, self.0)
            }
        }
    };
}

id! {
    /// A pool. Drawn at random when the pool is created, which happens once.
    PoolId(u64), "{:016x}"
}
id! {
    /// A node, as its operator numbers it. It stays the same across restarts and new disks.
    NodeId(u32), "{}"
}
id! {
    /// One stay of a node in the pool, from a join until its lease ends: the version of that join.
    Incarnation(u64), "{}"
}
id! {
    /// A point in the directory's history. Every log entry makes a higher one.
    Version(u64), "{}"
}
id! {
    /// An array or a group, whatever it is called now. Drawn at random by the node that creates it.
    ArrayId(u64), "{:016x}"
}
id! {
    /// A run of immutable bytes: the id of its series, and then its number there.
    ExtentId(u128), "{:032x}"
}

/// A [`Series`](crate::Series). Drawn at random by the node that writes it.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct SeriesId(pub [u32; 3]);

impl SeriesId {
    /// Stands for [`ZEROS_BYTES`](Self::ZEROS_BYTES) of zeros, and has no record and no shards.
    /// Zeros that are written to an array with another fill value are mapped to it.
    pub const ZEROS: Self = Self([u32::MAX; 3]);
    /// Likewise for an array's fill value, where that is not zeros. It is a hole in an upper layer of
    /// a map, where a gap would let the lower layer show.
    pub const FILL: Self = Self([u32::MAX, u32::MAX, u32::MAX - 1]);
    /// The length of [`ZEROS`](Self::ZEROS), and of [`FILL`](Self::FILL).
    pub const ZEROS_BYTES: u64 = 1 << 31;

    /// The last 40 bits of the id of an external series. Its first bit says whether it is archived, and the
    /// other 55 are random.
    const EXTERNAL_MARK: (u8, u32) = (0xe7, 0xe87e_4a41);

    /// Whether its extents are [external](crate::external). The id says so because that is all that
    /// an entry of a map has, and quotas must tell such bytes from others.
    pub fn is_external(self) -> bool {
        (self.0[1] as u8, self.0[2]) == Self::EXTERNAL_MARK
    }

    /// Whether it is external, and lies in a store that the pool itself has written.
    pub fn is_archived(self) -> bool {
        self.is_external() && self.0[0] >> 31 == 1
    }

    /// The id of an external series of users' files, with the random bits of this one.
    pub fn as_external(self) -> Self {
        let (byte, word) = Self::EXTERNAL_MARK;
        Self([self.0[0] & !(1 << 31), self.0[1] & !0xff | u32::from(byte), word])
    }

    /// The id of the series for one part of a store. It is computed, so that a store's name tells which
    /// series need it. Stores on disk depend on this function never changing.
    pub fn of_store(seed: u64, part: u32) -> Self {
        let bits = mix(mix(0, seed), part.into());
        let Self([first, second, mark]) = Self([(bits >> 32) as u32, bits as u32, 0]).as_external();
        Self([first | 1 << 31, second, mark])
    }

    /// Whether it has no record and no shards.
    pub fn is_virtual(self) -> bool {
        self == Self::ZEROS || self == Self::FILL
    }

    /// The id of one of its extents.
    pub fn extent(self, number: u32) -> ExtentId {
        ExtentId(self.0.into_iter().chain([number]).fold(0, |id, word| id << 32 | u128::from(word)))
    }
}

impl ExtentId {
    /// Its series.
    pub fn series(self) -> SeriesId {
        SeriesId([96, 64, 32].map(|shift| (self.0 >> shift) as u32))
    }

    /// Its number in that series.
    pub fn number(self) -> u32 {
        self.0 as u32
    }
}

/// Adds a word to a hash, with the finalizer of SplitMix64.
pub(crate) fn mix(hash: u64, word: u64) -> u64 {
    let hash = (hash ^ word).wrapping_add(0x9E37_79B9_7F4A_7C15);
    let hash = (hash ^ hash >> 30).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    let hash = (hash ^ hash >> 27).wrapping_mul(0x94D0_49BB_1331_11EB);
    hash ^ hash >> 31
}

/// A transaction, or any other job that changes the directory once: a catalog change, a repair.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TxnId {
    /// The node that runs it.
    pub node: NodeId,
    /// That node's incarnation. The transaction cannot commit in any other.
    pub incarnation: Incarnation,
    /// Counts from 1 in each incarnation. Read-only transactions count from [`TxnId::FIRST_READ_ONLY`].
    pub sequence: u64,
}

impl TxnId {
    /// Read-only transactions never reach the log, so they are numbered apart. That keeps the
    /// directory's record of outcomes in long runs.
    pub const FIRST_READ_ONLY: u64 = 1 << 63;
    /// The jobs that place *packs* count from here. A pack is an extent that holds small writes of
    /// several transactions, and any of their records may bring it to the directory.
    pub const FIRST_PACK: u64 = 1 << 62;

    /// The steps between a job's saves, and their parts, count from here. The directory knows none of them.
    pub const FIRST_UNSAVED: u64 = 3 << 62;

    /// What the parts of this batch's `number`th unsaved step give as their batch. Its sequence alone names it.
    pub fn unsaved_step(self, number: u64) -> Self {
        let words = [self.node.0.into(), self.incarnation.0, self.sequence, number];
        Self::of_unsaved_step(words.into_iter().fold(0, mix) | Self::FIRST_UNSAVED)
    }

    /// The [step](Self::unsaved_step) that has this sequence.
    pub fn of_unsaved_step(sequence: u64) -> Self {
        Self { node: NodeId(0), incarnation: Incarnation(0), sequence }
    }

    /// The name that a program gets for this transaction, if it sees unsaved steps.
    pub fn as_unsaved(self) -> Self {
        Self {
            sequence: self.sequence | Self::FIRST_UNSAVED | u64::from(self.is_read_only()) << 61,
            ..self
        }
    }

    /// Whether this names an unsaved step, or a transaction that sees one. No version has what that sees.
    pub fn is_unsaved(self) -> bool {
        self.sequence >= Self::FIRST_UNSAVED
    }

    /// Whether this names a job that places a pack.
    pub fn is_pack(self) -> bool {
        (Self::FIRST_PACK..Self::FIRST_READ_ONLY).contains(&self.sequence)
    }

    /// Whether this names a transaction with nothing to commit.
    pub fn is_read_only(self) -> bool {
        self.sequence >= Self::FIRST_READ_ONLY
    }
}

impl ArrayId {
    /// The id of one of several things that a change makes, when its node has drawn only this one.
    pub fn derived(self, number: u64) -> Self {
        Self(mix(mix(0, self.0), number))
    }

    /// The hidden array in which a batch stages what it writes to `target`, or what it appends. It is
    /// computed, not drawn, so that a part's node can pin it without asking.
    pub fn staging(batch: TxnId, target: Self, appends: bool) -> Self {
        let words = [batch.node.0.into(), batch.incarnation.0, batch.sequence, appends.into()];
        Self(words.into_iter().fold(mix(0, target.0), mix))
    }
}

impl fmt::Display for TxnId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.sequence.checked_sub(Self::FIRST_READ_ONLY) {
            Some(sequence) => write!(f, "{}.{}.r{sequence}", self.node, self.incarnation),
            None => write!(f, "{}.{}.{}", self.node, self.incarnation, self.sequence),
        }
    }
}

impl FromStr for TxnId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let parse = || {
            let (node, rest) = text.split_once('.')?;
            let (incarnation, sequence) = rest.split_once('.')?;
            let sequence = match sequence.strip_prefix('r') {
                Some(digits) => digits.parse::<u64>().ok()?.checked_add(Self::FIRST_READ_ONLY)?,
                None => sequence.parse().ok()?,
            };
            Some(Self {
                node: NodeId(node.parse().ok()?),
                incarnation: Incarnation(incarnation.parse().ok()?),
                sequence,
            })
        };
        parse().ok_or_else(|| Error::bad_value(format!("{text:?} is not a transaction id")))
    }
}
