//! Cheap lossless compression of numeric fields, one frame at a time. Pure.
//!
//! A frame is read as integers, whatever its dtype. Each is replaced by what its neighbours, along
//! its row and in the rows before, fail to predict of it. Those residues are small in a smooth field,
//! and are stored in one of two ways: *packed* into as few bits as each group needs, which is the
//! faster, or as byte *planes* under LZ4, which copes with values that repeat. Before packing,
//! a fill value may be *masked* out, so that coastlines cost little. Packed words of 32 bits may be
//! *Rice* coded, which saves about a bit of each. Where it saves more than that, floats of 32 bits are
//! first predicted by a *filter* that is fitted to them.

mod decoder;
mod encoder;
mod filter;
mod masked;
mod packed;
mod planes;
mod predict;
mod recipe;
mod rice;
mod unary;
mod word;
#[cfg(target_arch = "x86_64")]
mod x86;

use saltpan_proto::Opened;

pub use self::decoder::Decoder;
pub use self::encoder::{Encoder, Learnt};

/// The most that is encoded at once.
pub const FRAME_BYTES: usize = saltpan_proto::FRAME_BYTES as usize;
/// A frame that takes more is not worth decoding, and is not encoded.
pub const LARGEST_ENCODED_BYTES: usize = FRAME_BYTES / 8 * 7;

/// What is known of the data. A wrong hint costs only compression; zeros say nothing.
#[derive(Clone, Copy, Debug, Default)]
pub struct Grain {
    /// The size of an element.
    pub item_bytes: u64,
    /// The length of the last axis.
    pub row_bytes: u64,
}

impl Grain {
    /// That of a range's bytes, as they are packed in its view.
    pub fn of(range: &Opened) -> Self {
        let item_bytes = range.array.spec.item_bytes;
        let row_items = range.shape.iter().rfind(|&&len| len > 1);
        Self { item_bytes, row_bytes: row_items.map_or(0, |len| len.saturating_mul(item_bytes)) }
    }
}
