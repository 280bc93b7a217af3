//! Data for this module's tests.

use bytes::Bytes;
use saltpan_codec::Grain;

use super::compressor::Compressor;

/// A slow ramp of 32-bit numbers, with noise in their lowest `noise_bits`.
pub fn field(len: usize, noise_bits: u32) -> Bytes {
    let noise = |at: u32| xxhash_rust::xxh3::xxh3_64(&at.to_le_bytes()) as u32;
    let word = |at: u32| (at / 7).wrapping_add(noise(at).unbounded_shr(32 - noise_bits));
    let mut bytes =
        (0..len.div_ceil(4) as u32).map(|at| word(at).to_le_bytes()).collect::<Vec<_>>().concat();
    bytes.truncate(len);
    bytes.into()
}

pub fn compressor() -> Compressor {
    Compressor::new(Grain { item_bytes: 4, row_bytes: 0 })
}
