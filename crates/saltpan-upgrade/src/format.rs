//! The earlier formats that can be converted.

use bytes::Bytes;

/// An earlier format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Format {
    /// 7.1, and 3, which release 0.2 also runs.
    #[default]
    V7,
    /// 8.
    V8,
    /// 9.
    V9,
}

impl Format {
    /// That of a log or a watermark whose file begins with these bytes, if it is an earlier one.
    pub fn of_file(start: Bytes) -> Option<Self> {
        match saltpan_format9::format_of(&start) {
            Some(8) => Some(Self::V8),
            Some(_) => Some(Self::V9),
            None => saltpan_consensus::is_of_earlier_format(start).then_some(Self::V7),
        }
    }

    /// The release that runs a pool of this format.
    pub fn release(self) -> &'static str {
        match self {
            Self::V7 => "saltpan 0.2 (commit 1a7b8c16)",
            Self::V8 => "the saltpan that last ran it (commit bfc7fe74, format 8)",
            Self::V9 => "saltpan 0.3 (commit 668aae01)",
        }
    }

    /// The folder in which an upgrade keeps a node's files of this format.
    pub const fn kept_folder(self) -> &'static str {
        match self {
            Self::V7 => "directory-0.2",
            Self::V8 | Self::V9 => "directory-0.3",
        }
    }
}
