//! The unsigned integers that a frame may be read as. All arithmetic wraps, so it can be undone.

use bytemuck::Pod;

// Frames are copied to and from words as they lie.
const _: () = assert!(cfg!(target_endian = "little"));

pub(crate) trait Word: Pod + Default + Ord {
    const BYTES: usize = size_of::<Self>();

    fn plus(self, other: Self) -> Self;
    fn minus(self, other: Self) -> Self;
    /// Moves the sign to the lowest bit, so that small numbers of either sign have zeros at the top.
    fn zigzag(self) -> Self;
    fn unzigzag(self) -> Self;
    /// The 32 bits from this one up.
    fn bits_from(self, bit: usize) -> u32;
    /// Sets those of `bits` that fit, from this bit up.
    fn with_bits(self, bit: usize, bits: u32) -> Self;
}

macro_rules! word {
    ($($word:ty),*) => {$(
        #[allow(clippy::cast_lossless, reason = "for other sizes, the same casts narrow")]
        impl Word for $word {
            #[inline(always)]
            fn plus(self, other: Self) -> Self {
                self.wrapping_add(other)
            }

            #[inline(always)]
            fn minus(self, other: Self) -> Self {
                self.wrapping_sub(other)
            }

            #[inline(always)]
            fn zigzag(self) -> Self {
                (self << 1) ^ (self >> (Self::BITS - 1)).wrapping_neg()
            }

            #[inline(always)]
            fn unzigzag(self) -> Self {
                (self >> 1) ^ (self & 1).wrapping_neg()
            }

            #[inline(always)]
            fn bits_from(self, bit: usize) -> u32 {
                (self >> bit) as u32
            }

            #[inline(always)]
            fn with_bits(self, bit: usize, bits: u32) -> Self {
                self | (bits as Self) << bit
            }
        }
    )*};
}

word!(u8, u16, u32, u64);

/// Room for `count` words, in a buffer that grows as needed.
pub(crate) fn as_words<W: Word>(room: &mut Vec<u64>, count: usize) -> &mut [W] {
    room.resize(room.len().max((count * W::BYTES).div_ceil(size_of::<u64>())), 0);
    &mut bytemuck::cast_slice_mut(room)[..count]
}

/// Calls a generic function with the word of this many bytes.
macro_rules! with_word {
    ($bytes:expr, $function:ident($($argument:expr),*)) => {
        match $bytes {
            2 => $function::<u16>($($argument),*),
            4 => $function::<u32>($($argument),*),
            8 => $function::<u64>($($argument),*),
            _ => $function::<u8>($($argument),*),
        }
    };
}

pub(crate) use with_word;
