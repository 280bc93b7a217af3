//! The codec with AVX-512: a group is two vectors, and one permutation puts a vector's bytes anywhere.
//! Rows are at least a group long.

use std::arch::x86_64::*;

use bitpacking::{BitPacker, BitPacker1x};
use bytemuck::{bytes_of, cast, pod_read_unaligned};

use super::{BATCH_GROUPS, GROUP_BYTES, divide, earlier, next_group, prefetch};
use crate::packed::GROUP;
use crate::rice::{Header, bits_below_top};
use crate::unary::Quotients;

/// Sixteen words.
const VECTOR_BYTES: usize = 64;
const WIDTHS: usize = u32::BITS as usize + 1;

type Group = [__m512i; 2];

pub(super) fn is_detected() -> bool {
    is_x86_feature_detected!("avx512vbmi")
        && is_x86_feature_detected!("avx512vbmi2")
        && is_x86_feature_detected!("lzcnt")
}

#[target_feature(enable = "avx512vbmi,avx512vbmi2,lzcnt")]
pub(super) fn encode<const ALONG: usize, const ACROSS: usize, const RICE: bool>(
    row_bytes: usize,
    frame: &[u8],
    quotients: &mut [[u8; GROUP]],
    out: &mut [u8],
) -> Option<Header> {
    let mut nonzero_groups = 0;
    let (mut last, mut end) = ([_mm512_setzero_si512(); ALONG], 0);
    let mut batch = [([_mm512_setzero_si512(); 2], 0, 0); BATCH_GROUPS];
    let batches = frame.as_chunks::<GROUP_BYTES>().0.chunks(BATCH_GROUPS);
    for (first, groups) in (0..).step_by(BATCH_GROUPS).zip(batches) {
        for (number, group) in groups.iter().enumerate() {
            prefetch(group);
            let predicted = from_rows::<ACROSS>(frame, (first + number) * GROUP_BYTES, row_bytes);
            let mut residues: Group = pod_read_unaligned(group);
            for (words, predicted) in residues.iter_mut().zip(predicted) {
                *words = _mm512_sub_epi32(*words, predicted);
                for last in &mut last {
                    let before = _mm512_alignr_epi32::<15>(*words, *last);
                    (*last, *words) = (*words, _mm512_sub_epi32(*words, before));
                }
                *words = _mm512_xor_si512(
                    _mm512_slli_epi32::<1>(*words),
                    _mm512_srai_epi32::<31>(*words),
                );
            }
            let any = _mm512_reduce_or_epi32(_mm512_or_si512(residues[0], residues[1]));
            let width = (u32::BITS - any.leading_zeros()) as usize;
            batch[number] = (residues, width, width as u8);
        }
        for (residues, width, first_byte) in &mut batch[..groups.len()] {
            if RICE && *width > 0 {
                (*width, *quotients.get_mut(nonzero_groups)?) = split(residues, *width);
                (*first_byte, nonzero_groups) = (*width as u8 + 1, nonzero_groups + 1);
            }
        }
        for &(residues, width, first_byte) in &batch[..groups.len()] {
            let (header, body) = out.get_mut(end..)?.split_first_mut()?;
            *header = first_byte;
            pack(residues, width, body.first_chunk_mut()?);
            end += 1 + 4 * width;
        }
    }
    Some(Header { nonzero_groups, body_bytes: end })
}

/// Leaves the low bits of a group of this width. Gives their width, and the quotients.
#[target_feature(enable = "avx512vbmi,avx512vbmi2,lzcnt")]
#[inline]
fn split(residues: &mut Group, width: usize) -> (usize, [u8; GROUP]) {
    let below = bits_below_top(width);
    let [first, second] = residues.map(|it| _mm512_srl_epi32(it, _mm_cvtsi32_si128(below as i32)));
    let low_bytes: [u8; VECTOR_BYTES] = std::array::from_fn(|at| (4 * at) as u8);
    let tops = _mm512_permutex2var_epi8(first, cast(low_bytes), second);
    let (top_bits, quotients) = divide(_mm512_castsi512_si256(tops));
    let mask = _mm512_set1_epi32(((1u32 << (below + top_bits)) - 1) as i32);
    *residues = residues.map(|words| _mm512_and_si512(words, mask));
    (below + top_bits, quotients)
}

#[target_feature(enable = "avx512vbmi,avx512vbmi2,popcnt")]
pub(super) fn write_unary(from: &mut Quotients, groups: usize, out: &mut [u8]) -> Option<usize> {
    from.write::<VECTOR_BYTES>(groups, out, |numbers, above| {
        let bits = _mm512_test_epi8_mask(cast(numbers), cast(numbers));
        let less = _mm512_sub_epi8(cast(numbers), _mm512_set1_epi8(1));
        *above = cast(_mm512_maskz_compress_epi8(bits, less));
        bits
    })
}

#[target_feature(enable = "avx512vbmi,avx512vbmi2,popcnt")]
pub(super) fn read_unary<'a>(
    into: &'a mut Quotients,
    groups: usize,
    encoded: &mut &[u8],
) -> Option<&'a [[u8; GROUP]]> {
    into.read::<VECTOR_BYTES>(groups, encoded, |bits, above| {
        cast(_mm512_maskz_expand_epi8(bits, _mm512_add_epi8(cast(*above), _mm512_set1_epi8(1))))
    })
}

/// How eight lanes, each with two words of one width, become bytes.
#[derive(Clone, Copy)]
#[repr(align(64))]
struct Packing {
    /// The bit of its first byte at which each lane starts.
    shifts: [u64; 8],
    /// For the even lanes and for the odd: which of their bytes goes to each place, and whether any does.
    sources: [[u8; VECTOR_BYTES]; 2],
    masks: [u64; 2],
}

static PACKING: [Packing; WIDTHS] = {
    let mut table = [Packing { shifts: [0; _], sources: [[0; _]; _], masks: [0; _] }; WIDTHS];
    let mut at = 0;
    while at < VECTOR_BYTES * WIDTHS {
        let (width, lane, byte) = (at / VECTOR_BYTES, at / 8 % 8, at % 8);
        let first_bit = 2 * width * lane;
        let place = first_bit / 8 + byte;
        table[width].shifts[lane] = first_bit as u64 % 8;
        if 8 * place < first_bit + 2 * width {
            table[width].sources[lane % 2][place] = (at % VECTOR_BYTES) as u8;
            table[width].masks[lane % 2] |= 1 << place;
        }
        at += 1;
    }
    table
};

/// Fills the first `4 * width` bytes, and scribbles on the rest.
#[target_feature(enable = "avx512vbmi,avx512vbmi2")]
#[inline]
fn pack(residues: Group, width: usize, out: &mut [u8; GROUP_BYTES]) {
    // Four lanes would share a byte, or one would not fit in eight.
    if width == 1 || width == 31 {
        return pack_slowly(cast(residues), width, out);
    }
    let Packing { shifts, sources, masks } = &PACKING[width];
    for (number, words) in residues.into_iter().enumerate() {
        let odd =
            _mm512_sllv_epi64(_mm512_srli_epi64::<32>(words), _mm512_set1_epi64(width as i64));
        let lanes = _mm512_or_si512(_mm512_maskz_mov_epi32(0x5555, words), odd);
        let lanes = _mm512_sllv_epi64(lanes, cast(*shifts));
        let packed = _mm512_or_si512(
            _mm512_maskz_permutexvar_epi8(masks[0], cast(sources[0]), lanes),
            _mm512_maskz_permutexvar_epi8(masks[1], cast(sources[1]), lanes),
        );
        out[2 * width * number..][..VECTOR_BYTES].copy_from_slice(bytes_of(&packed));
    }
}

#[cold]
fn pack_slowly(residues: [u32; 32], width: usize, out: &mut [u8]) {
    BitPacker1x::new().compress(&residues, out, width as u8);
}

#[target_feature(enable = "avx512vbmi,avx512vbmi2")]
pub(super) fn decode<const ALONG: usize, const ACROSS: usize, const RICE: bool>(
    row_bytes: usize,
    encoded: &mut &[u8],
    mut quotients: &[[u8; GROUP]],
    frame: &mut [u8],
) -> Option<()> {
    let (mut totals, mut rest) = ([_mm512_setzero_si512(); ALONG], *encoded);
    let mut padded = [0; GROUP_BYTES];
    for start in (0..frame.len()).step_by(GROUP_BYTES) {
        let (width, high) = next_group::<RICE>(&mut rest, &mut quotients)?;
        if rest.len() < GROUP_BYTES {
            padded[..rest.len()].copy_from_slice(rest);
        }
        let mut vectors = unpack(rest.first_chunk().unwrap_or(&padded), width);
        rest = rest.get(4 * width..)?;
        if RICE {
            for (words, high) in vectors.iter_mut().zip(cast::<_, [__m128i; 2]>(*high)) {
                let shift = _mm512_set1_epi32(width as i32);
                *words =
                    _mm512_or_si512(*words, _mm512_sllv_epi32(_mm512_cvtepu8_epi32(high), shift));
            }
        }
        prefetch(rest);
        prefetch(&frame[start..]);
        let predicted = from_rows::<ACROSS>(frame, start, row_bytes);
        for (words, predicted) in vectors.iter_mut().zip(predicted) {
            let sign = _mm512_srai_epi32::<31>(_mm512_slli_epi32::<31>(*words));
            *words = _mm512_xor_si512(_mm512_srli_epi32::<1>(*words), sign);
            totals.iter_mut().for_each(|total| *words = running_sum(*words, total));
            *words = _mm512_add_epi32(*words, predicted);
        }
        frame[start..start + GROUP_BYTES].copy_from_slice(bytes_of(&vectors));
    }
    *encoded = rest;
    Some(())
}

/// Where sixteen words of one width lie.
#[derive(Clone, Copy)]
#[repr(align(64))]
struct Unpacking {
    /// The four bytes from the one in which each starts.
    sources: [u8; VECTOR_BYTES],
    /// The bit of that byte.
    shifts: [u32; 16],
}

static UNPACKING: [Unpacking; WIDTHS] = {
    let mut table = [Unpacking { sources: [0; _], shifts: [0; _] }; WIDTHS];
    let mut at = 0;
    while at < VECTOR_BYTES * WIDTHS {
        let (width, word) = (at / VECTOR_BYTES, at / 4 % 16);
        table[width].sources[at % VECTOR_BYTES] = (word * width / 8 + at % 4) as u8;
        table[width].shifts[word] = (word * width % 8) as u32;
        at += 1;
    }
    table
};

#[target_feature(enable = "avx512vbmi,avx512vbmi2")]
#[inline]
fn unpack(bits: &[u8; GROUP_BYTES], width: usize) -> Group {
    let (sources, shifts) = (cast(UNPACKING[width].sources), cast(UNPACKING[width].shifts));
    let next_sources = _mm512_add_epi8(sources, _mm512_set1_epi8(4));
    let mask = _mm512_set1_epi32(((1u64 << width) - 1) as i32);
    let mut vectors = [mask; 2];
    for (number, words) in vectors.iter_mut().enumerate() {
        let bytes = pod_read_unaligned(&bits[2 * width * number..][..VECTOR_BYTES]);
        let low = _mm512_permutexvar_epi8(sources, bytes);
        let high = _mm512_permutexvar_epi8(next_sources, bytes);
        *words = _mm512_and_si512(_mm512_shrdv_epi32(low, high, shifts), mask);
    }
    vectors
}

/// Each word plus all before it. Every lane of `total` has the sum of the earlier vectors.
#[target_feature(enable = "avx512vbmi,avx512vbmi2")]
#[inline]
fn running_sum(words: __m512i, total: &mut __m512i) -> __m512i {
    let zeros = _mm512_setzero_si512();
    let sums = _mm512_add_epi32(words, _mm512_alignr_epi32::<15>(words, zeros));
    let sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<14>(sums, zeros));
    let sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<12>(sums, zeros));
    let sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<8>(sums, zeros));
    let all = _mm512_permutexvar_epi32(_mm512_set1_epi32(15), sums);
    let before = std::mem::replace(total, _mm512_add_epi32(*total, all));
    _mm512_add_epi32(sums, before)
}

/// What the rows before predict of the group that starts `at` this byte.
#[target_feature(enable = "avx512vbmi,avx512vbmi2")]
#[inline]
fn from_rows<const ACROSS: usize>(frame: &[u8], at: usize, row_bytes: usize) -> Group {
    let mut predicted =
        if ACROSS == 0 { [_mm512_setzero_si512(); 2] } else { earlier(frame, at, row_bytes) };
    if ACROSS == 2 {
        for (last, second_last) in
            predicted.iter_mut().zip(earlier::<Group>(frame, at, 2 * row_bytes))
        {
            *last = _mm512_sub_epi32(_mm512_add_epi32(*last, *last), second_last);
        }
    }
    predicted
}
