//! What [`portable::combine`] gives, in one pass over the inputs, with GFNI or else AVX2. Pure.
//!
//! Multiplying by a constant is linear in a symbol's bits. A coefficient lies in the subfield of the
//! low byte, so that is three maps from a byte to a byte: low to low, high to low, and high to high.

use std::arch::x86_64::*;
use std::array::from_fn;

use bytemuck::cast;

use super::matrix::{self, Row};
use super::portable::{self, Symbols};

/// The sums of more outputs would not stay in registers.
const OUTPUTS_AT_ONCE: usize = 3;
/// The processor's own prefetching is too timid for a dozen streams.
const PREFETCH_SYMBOLS: usize = 12;
/// Longer outputs would not be in the cache when they are next read, so they are written past it.
const MOST_CACHED_SYMBOLS: usize = (2 << 20) / size_of::<Symbols>();

pub(super) fn combine(rows: &[Row], inputs: &[&[Symbols]], outputs: &mut [&mut [Symbols]]) {
    if !is_x86_feature_detected!("avx2") {
        portable::combine(rows, inputs, outputs);
    } else if is_x86_feature_detected!("gfni") {
        // SAFETY: the processor has both features.
        unsafe { with_gfni(rows, inputs, outputs) }
    } else {
        // SAFETY: the processor has AVX2.
        unsafe { with_avx2(rows, inputs, outputs) }
    }
}

/// A map is a matrix of 8 × 8 bits. Its last byte makes the result's lowest bit.
#[target_feature(enable = "avx2,gfni")]
fn with_gfni(rows: &[Row], inputs: &[&[Symbols]], outputs: &mut [&mut [Symbols]]) {
    let prepare = |map: &dyn Fn(u8) -> u8| {
        let row = |nth: usize| (0..8).map(|bit| (map(1 << bit) >> (7 - nth) & 1) << bit).sum();
        _mm256_set1_epi64x(i64::from_le_bytes(from_fn(row)))
    };
    let apply = |matrix: &__m256i, bytes| _mm256_gf2p8affine_epi64_epi8::<0>(bytes, *matrix);
    // SAFETY: this function requires AVX2.
    unsafe { in_groups(rows, inputs, outputs, prepare, apply) }
}

/// A map is a table for each half of a byte.
#[target_feature(enable = "avx2")]
fn with_avx2(rows: &[Row], inputs: &[&[Symbols]], outputs: &mut [&mut [Symbols]]) {
    let prepare = |map: &dyn Fn(u8) -> u8| {
        [0, 4].map(|shift| cast::<[u8; 32], _>(from_fn(|at| map((at as u8 % 16) << shift))))
    };
    let apply = |[low, high]: &[__m256i; 2], bytes| {
        let mask = _mm256_set1_epi8(15);
        let low = _mm256_shuffle_epi8(*low, _mm256_and_si256(bytes, mask));
        let shifted = _mm256_and_si256(_mm256_srli_epi64::<4>(bytes), mask);
        _mm256_xor_si256(low, _mm256_shuffle_epi8(*high, shifted))
    };
    // SAFETY: this function requires AVX2.
    unsafe { in_groups(rows, inputs, outputs, prepare, apply) }
}

/// # Safety
/// The processor must have AVX2.
#[inline(always)]
unsafe fn in_groups<Map>(
    rows: &[Row],
    inputs: &[&[Symbols]],
    outputs: &mut [&mut [Symbols]],
    prepare: impl Fn(&dyn Fn(u8) -> u8) -> Map,
    apply: impl Fn(&Map, __m256i) -> __m256i + Copy,
) {
    let maps_of = |coefficient| {
        [(0, 0), (8, 0), (8, 8)].map(|(from, to): (u8, u8)| {
            prepare(&|byte| (matrix::multiple(coefficient, u16::from(byte) << from) >> to) as u8)
        })
    };
    for (rows, outputs) in rows.chunks(OUTPUTS_AT_ONCE).zip(outputs.chunks_mut(OUTPUTS_AT_ONCE)) {
        let by_input = (0..inputs.len()).flat_map(|at| rows.iter().map(move |row| row[at]));
        let maps = Vec::from_iter(by_input.map(maps_of));
        // SAFETY: the caller's promise.
        unsafe {
            match outputs {
                [a] => sum(&maps, inputs, [a], apply),
                [a, b] => sum(&maps, inputs, [a, b], apply),
                [a, b, c] => sum(&maps, inputs, [a, b, c], apply),
                _ => unreachable!("a group has one to three outputs"),
            }
        }
    }
}

/// # Safety
/// The processor must have AVX2.
#[inline(always)]
unsafe fn sum<Map, const N: usize>(
    maps: &[[Map; 3]],
    inputs: &[&[Symbols]],
    outputs: [&mut [Symbols]; N],
    apply: impl Fn(&Map, __m256i) -> __m256i,
) {
    let (len, maps) = (inputs[0].len(), maps.as_chunks::<N>().0);
    let bypasses_cache = len > MOST_CACHED_SYMBOLS
        && outputs.iter().all(|output| output.as_ptr().cast::<__m256i>().is_aligned());
    // SAFETY: the processor has AVX2. Each pointer is to the two vectors of one `Symbols`. Streaming
    // stores go only to aligned ones, and are fenced before anything else can touch them.
    unsafe {
        for at in 0..len {
            let mut sums = [[_mm256_setzero_si256(); 2]; N];
            for nth in 0..inputs.len() {
                let from = inputs[nth][at].as_ptr().cast::<__m256i>();
                _mm_prefetch::<_MM_HINT_T0>(from.wrapping_add(2 * PREFETCH_SYMBOLS).cast());
                let (low, high) = (_mm256_loadu_si256(from), _mm256_loadu_si256(from.add(1)));
                for ([sum_low, sum_high], maps) in sums.iter_mut().zip(&maps[nth]) {
                    let to_low = _mm256_xor_si256(apply(&maps[0], low), apply(&maps[1], high));
                    *sum_low = _mm256_xor_si256(*sum_low, to_low);
                    *sum_high = _mm256_xor_si256(*sum_high, apply(&maps[2], high));
                }
            }
            for nth in 0..N {
                let to = outputs[nth][at].as_mut_ptr().cast::<__m256i>();
                if bypasses_cache {
                    _mm256_stream_si256(to, sums[nth][0]);
                    _mm256_stream_si256(to.add(1), sums[nth][1]);
                } else {
                    _mm256_storeu_si256(to, sums[nth][0]);
                    _mm256_storeu_si256(to.add(1), sums[nth][1]);
                }
            }
        }
        _mm_sfence();
    }
}

#[cfg(test)]
mod tests {
    use saltpan_runtime::Buffer;

    use super::*;
    use crate::shards::samples::field;

    type Kernel = unsafe fn(&[Row], &[&[Symbols]], &mut [&mut [Symbols]]);

    fn run(kernel: Kernel, rows: &[Row], bytes: &[u8]) -> Vec<Vec<u8>> {
        let len = bytes.len() / rows[0].len();
        let inputs = Vec::from_iter(bytes.chunks(len).map(|it| it.as_chunks().0));
        let mut sums = Vec::from_iter(rows.iter().map(|_| Buffer::new(len)));
        sums.iter_mut().for_each(|sum| sum.fill(0xa5));
        let mut outputs = Vec::from_iter(sums.iter_mut().map(|it| it.as_chunks_mut().0));
        // SAFETY: the test passes only kernels that this processor can run.
        unsafe { kernel(rows, &inputs, &mut outputs) };
        sums.iter().map(|sum| sum.to_vec()).collect()
    }

    #[test]
    fn each_kernel_agrees_with_the_portable_code_for_every_coefficient() {
        let every = Vec::from_iter(0..=255u8);
        let shapes = [(2, 128, 5), (64, 4, 3), (3, 2, MOST_CACHED_SYMBOLS + 1)];
        for (inputs, outputs, symbols) in shapes {
            let rows = Vec::from_iter(every.chunks(inputs).take(outputs).map(<[u8]>::to_vec));
            let bytes = field(inputs * symbols * size_of::<Symbols>(), 32);
            let expected = run(portable::combine, &rows, &bytes);
            assert!(run(combine, &rows, &bytes) == expected);
            assert!(!is_x86_feature_detected!("avx2") || run(with_avx2, &rows, &bytes) == expected);
        }
    }
}
