//! The types of classic netCDF.

use crate::dtype::Dtype;

/// Each has the number by which a header names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd)]
pub(super) enum Type {
    Byte = 1,
    Char,
    Short,
    Int,
    Float,
    Double,
    UnsignedByte,
    UnsignedShort,
    UnsignedInt,
    Int64,
    UnsignedInt64,
}

impl Type {
    /// The type that has the same bits.
    pub(super) fn of(dtype: Dtype<'_>) -> Option<Self> {
        Some(match (dtype.kind, dtype.bytes) {
            ('S', _) => Self::Char,
            ('i' | 'b', 1) => Self::Byte,
            ('i', 2) => Self::Short,
            ('i', 4) => Self::Int,
            ('i' | 'm' | 'M', 8) => Self::Int64,
            ('u', 1) => Self::UnsignedByte,
            ('u', 2) => Self::UnsignedShort,
            ('u', 4) => Self::UnsignedInt,
            ('u', 8) => Self::UnsignedInt64,
            ('f', 4) => Self::Float,
            ('f', 8) => Self::Double,
            _ => return None,
        })
    }

    pub(super) fn bytes(self) -> usize {
        match self {
            Self::Byte | Self::Char | Self::UnsignedByte => 1,
            Self::Short | Self::UnsignedShort => 2,
            Self::Int | Self::UnsignedInt | Self::Float => 4,
            Self::Int64 | Self::UnsignedInt64 | Self::Double => 8,
        }
    }

    pub(super) fn needs_cdf5(self) -> bool {
        self > Self::Double
    }

    pub(super) fn is_float(self) -> bool {
        matches!(self, Self::Float | Self::Double)
    }

    pub(super) fn is_signed_integer(self) -> bool {
        matches!(self, Self::Byte | Self::Short | Self::Int | Self::Int64)
    }

    /// Whether a type of integers has this one.
    pub(super) fn holds(self, integer: i128) -> bool {
        let count = 1 << (8 * self.bytes());
        let least = if self.is_signed_integer() { -count / 2 } else { 0 };
        (least..least + count).contains(&integer)
    }
}
