//! The codec with AVX2: a group is four vectors, and each packs into as many bytes as its width has bits.

use std::arch::x86_64::*;

use bitpacking::{BitPacker, BitPacker1x};
use bytemuck::{bytes_of, cast, pod_read_unaligned};

use super::{BATCH_GROUPS, GROUP_BYTES, divide, earlier, next_group, prefetch};
use crate::packed::GROUP;
use crate::rice::{Header, bits_below_top};
use crate::unary::Quotients;

/// Eight words.
pub(super) const VECTOR_BYTES: usize = 32;
/// A wider word can touch five bytes, which is too many for one shuffle.
const MAX_SHUFFLED_WIDTH: usize = 25;

#[target_feature(enable = "avx2")]
pub(super) fn encode<const ALONG: usize, const ACROSS: usize, const RICE: bool>(
    row_bytes: usize,
    frame: &[u8],
    quotients: &mut [[u8; GROUP]],
    out: &mut [u8],
) -> Option<Header> {
    let mut nonzero_groups = 0;
    let (mut last, mut end) = ([_mm256_setzero_si256(); ALONG], 0);
    let mut batch = [([_mm256_setzero_si256(); 4], 0, 0); BATCH_GROUPS];
    let batches = frame.as_chunks::<GROUP_BYTES>().0.chunks(BATCH_GROUPS);
    for (first, groups) in (0..).step_by(BATCH_GROUPS).zip(batches) {
        for (number, group) in groups.iter().enumerate() {
            prefetch(group);
            let predicted = from_rows::<ACROSS>(frame, (first + number) * GROUP_BYTES, row_bytes);
            let mut residues: [__m256i; 4] = pod_read_unaligned(group);
            let mut any = _mm256_setzero_si256();
            for (words, predicted) in residues.iter_mut().zip(predicted) {
                *words = _mm256_sub_epi32(*words, predicted);
                for last in &mut last {
                    let joint = _mm256_permute2x128_si256::<0x21>(*last, *words);
                    let before = _mm256_alignr_epi8::<12>(*words, joint);
                    (*last, *words) = (*words, _mm256_sub_epi32(*words, before));
                }
                *words = _mm256_xor_si256(
                    _mm256_slli_epi32::<1>(*words),
                    _mm256_srai_epi32::<31>(*words),
                );
                any = _mm256_or_si256(any, *words);
            }
            let any = cast::<_, [u64; 4]>(any).into_iter().fold(0, |any, two| any | two);

            let width = (u32::BITS - ((any | any >> 32) as u32).leading_zeros()) as usize;
            batch[number] = (residues, width, width as u8);
        }
        for (residues, width, first_byte) in &mut batch[..groups.len()] {
            if RICE && *width > 0 {
                (*width, *quotients.get_mut(nonzero_groups)?) = split(residues, *width);
                (*first_byte, nonzero_groups) = (*width as u8 + 1, nonzero_groups + 1);
            }
        }
        end = pack_batch(&batch[..groups.len()], out, end)?;
    }
    Some(Header { nonzero_groups, body_bytes: end })
}

/// Leaves the low bits of a group of this width. Gives their width, and the quotients.
#[target_feature(enable = "avx2")]
#[inline]
fn split(residues: &mut [__m256i; 4], width: usize) -> (usize, [u8; GROUP]) {
    let below = bits_below_top(width);
    let [a, b, c, d] = residues.map(|it| _mm256_srl_epi32(it, _mm_cvtsi32_si128(below as i32)));
    let tops = _mm256_packus_epi16(_mm256_packus_epi32(a, b), _mm256_packus_epi32(c, d));
    let tops = _mm256_permutevar8x32_epi32(tops, _mm256_setr_epi32(0, 4, 1, 5, 2, 6, 3, 7));
    let (top_bits, quotients) = divide(tops);
    let mask = _mm256_set1_epi32(((1u32 << (below + top_bits)) - 1) as i32);
    *residues = residues.map(|words| _mm256_and_si256(words, mask));
    (below + top_bits, quotients)
}

/// Parts of shuffles of sixteen bytes, for each choice among eight. The sum of one for the first eight and
/// one for the second is a whole shuffle. That gives zero for an index with its top bit set.
#[repr(align(64))]
struct Shuffles {
    /// These put the chosen bytes side by side. The second is loaded from as many bytes before its middle
    /// as the first has chosen.
    sifting: ([[u8; 16]; 256], [[u8; 16]; 257]),
    /// These undo that.
    spreading: [[[u8; 16]; 256]; 2],
}

static SHUFFLES: Shuffles = {
    let mut it = Shuffles { sifting: ([[0; _]; _], [[0; _]; _]), spreading: [[[0; _]; _]; _] };
    let mut at = 0;
    while at < 8 * 256 {
        let (bits, lane): (usize, usize) = (at / 8, at % 8);
        let (is_chosen, rank) =
            (bits >> lane & 1 == 1, (bits & ((1 << lane) - 1)).count_ones() as u8);
        if is_chosen {
            it.sifting.0[bits][rank as usize] = lane as u8;
            it.sifting.1[bits][8 + rank as usize] = 8 + lane as u8;
        }
        let source = if is_chosen { rank } else { 0x80 };
        (it.spreading[0][bits][lane], it.spreading[1][bits][8 + lane]) = (source, source);
        it.spreading[0][bits][8 + lane] = bits.count_ones() as u8;
        at += 1;
    }
    it
};

#[target_feature(enable = "avx2,popcnt")]
pub(super) fn write_unary(from: &mut Quotients, groups: usize, out: &mut [u8]) -> Option<usize> {
    from.write::<VECTOR_BYTES>(groups, out, |numbers, above| {
        let zeros = _mm256_cmpeq_epi8(cast(numbers), _mm256_setzero_si256());
        let bits = !_mm256_movemask_epi8(zeros) as u32;
        let [a, b, c, d] = bits.to_le_bytes().map(usize::from);
        let (first, second) = (&SHUFFLES.sifting.0, SHUFFLES.sifting.1.as_flattened());
        let after = |before: usize, bits: usize| {
            pod_read_unaligned(&second[16 * bits + 8 - before.count_ones() as usize..][..16])
        };
        let shuffle = _mm256_add_epi8(
            cast([first[a], first[c]]),
            _mm256_setr_m128i(after(a, b), after(c, d)),
        );
        let less = _mm256_sub_epi8(cast(numbers), _mm256_set1_epi8(1));
        let [low, high]: [[u8; 16]; 2] = cast(_mm256_shuffle_epi8(less, shuffle));
        above[..16].copy_from_slice(&low);
        above[(bits & 0xffff).count_ones() as usize..][..16].copy_from_slice(&high);
        bits.into()
    })
}

#[target_feature(enable = "avx2,popcnt")]
pub(super) fn read_unary<'a>(
    into: &'a mut Quotients,
    groups: usize,
    encoded: &mut &[u8],
) -> Option<&'a [[u8; GROUP]]> {
    into.read::<VECTOR_BYTES>(groups, encoded, |bits, above| {
        let ([a, b, c, d], [first, second]) = ((bits as u32).to_le_bytes(), &SHUFFLES.spreading);
        let both = |table: &[[u8; 16]; 256], low: u8, high: u8| {
            _mm256_setr_m128i(cast(table[usize::from(low)]), cast(table[usize::from(high)]))
        };
        let shuffle = _mm256_add_epi8(both(first, a, c), both(second, b, d));
        let high = pod_read_unaligned(&above[(bits & 0xffff).count_ones() as usize..][..16]);
        let above = _mm256_setr_m128i(pod_read_unaligned(&above[..16]), high);
        cast(_mm256_shuffle_epi8(_mm256_add_epi8(above, _mm256_set1_epi8(1)), shuffle))
    })
}

/// Writes groups, each with its width and its first byte, from `end` on. Says how far.
#[target_feature(enable = "avx2")]
fn pack_batch(
    batch: &[([__m256i; 4], usize, u8)],
    out: &mut [u8],
    mut end: usize,
) -> Option<usize> {
    for &(residues, width, first_byte) in batch {
        let (header, body) = out.get_mut(end..)?.split_first_mut()?;
        *header = first_byte;
        pack(residues, width.min(32), body.first_chunk_mut()?);
        end += 1 + 4 * width;
    }
    Some(end)
}

/// Fills the first `4 * width` bytes, and scribbles on the rest.
#[target_feature(enable = "avx2")]
#[inline]
fn pack(residues: [__m256i; 4], width: usize, out: &mut [u8; GROUP_BYTES]) {
    let (bits, odd_bits) = (width as i64, 4 * (width as i64 % 2));
    // A shift by 64 clears its lane.
    let (up, down) = (_mm256_setr_epi64x(2 * bits, 64, 2 * bits, 64), 64 - 2 * bits);
    let down = _mm256_setr_epi64x(64, down, 64, down);
    let middle_byte = if odd_bits > 0 { bits / 2 } else { 0x80 };
    let to_first_byte = _mm_set_epi64x(-1, !0xff | middle_byte);
    for (number, words) in residues.into_iter().enumerate() {
        let even = _mm256_blend_epi32::<0xaa>(words, _mm256_setzero_si256());
        let odd = _mm256_sllv_epi64(_mm256_srli_epi64::<32>(words), _mm256_set1_epi64x(bits));
        let twos = _mm256_or_si256(even, odd);
        let second = _mm256_unpackhi_epi64(twos, twos);
        let second =
            _mm256_or_si256(_mm256_sllv_epi64(second, up), _mm256_srlv_epi64(second, down));
        let fours =
            _mm256_or_si256(_mm256_blend_epi32::<0xcc>(twos, _mm256_setzero_si256()), second);
        // With an odd width, the last four words start in the middle of a byte.
        let high = _mm256_extracti128_si256::<1>(fours);
        let carried = _mm_srlv_epi64(_mm_slli_si128::<8>(high), _mm_set1_epi64x(64 - odd_bits));
        let high = _mm_or_si128(_mm_sllv_epi64(high, _mm_set1_epi64x(odd_bits)), carried);
        let (start, middle) = (number * width, number * width + width / 2);
        let low = _mm256_castsi256_si128(fours);
        out[start..start + 16].copy_from_slice(bytes_of(&low));
        let high = _mm_or_si128(high, _mm_shuffle_epi8(low, to_first_byte));
        out[middle..middle + 16].copy_from_slice(bytes_of(&high));
    }
}

#[target_feature(enable = "avx2")]
pub(super) fn decode<const ALONG: usize, const ACROSS: usize, const RICE: bool>(
    row_bytes: usize,
    encoded: &mut &[u8],
    mut quotients: &[[u8; GROUP]],
    frame: &mut [u8],
) -> Option<()> {
    let (mut totals, mut rest) = ([_mm256_setzero_si256(); ALONG], *encoded);
    for start in (0..frame.len()).step_by(GROUP_BYTES) {
        let (width, high) = next_group::<RICE>(&mut rest, &mut quotients)?;
        let mut vectors = match rest.first_chunk() {
            Some(bits) if width <= MAX_SHUFFLED_WIDTH => unpack(bits, width),
            _ => unpack_slowly(rest.get(..4 * width)?, width),
        };
        rest = &rest[4 * width..];
        for (words, high) in vectors.iter_mut().zip(cast::<_, [i64; 4]>(*high)) {
            if RICE {
                let high = _mm256_cvtepu8_epi32(_mm_cvtsi64_si128(high));
                let high = _mm256_sllv_epi32(high, _mm256_set1_epi32(width as i32));
                *words = _mm256_or_si256(*words, high);
            }
            let sign = _mm256_srai_epi32::<31>(_mm256_slli_epi32::<31>(*words));
            *words = _mm256_xor_si256(_mm256_srli_epi32::<1>(*words), sign);
            totals.iter_mut().for_each(|total| *words = running_sum(*words, total));
        }
        prefetch(&frame[start..]);
        if ACROSS == 0 || row_bytes >= GROUP_BYTES {
            let predicted = from_rows::<ACROSS>(frame, start, row_bytes);
            let words = [0, 1, 2, 3].map(|nth| _mm256_add_epi32(vectors[nth], predicted[nth]));
            frame[start..start + GROUP_BYTES].copy_from_slice(bytes_of(&words));
            continue;
        }
        // Rows are so short that a vector is predicted from others of its own group.
        for (at, words) in (start..).step_by(VECTOR_BYTES).zip(vectors) {
            let [predicted, ..] = from_rows::<ACROSS>(frame, at, row_bytes);
            let words = _mm256_add_epi32(words, predicted);
            frame[at..at + VECTOR_BYTES].copy_from_slice(bytes_of(&words));
        }
    }
    *encoded = rest;
    Some(())
}

/// For each width: the bytes that hold each of eight words, and the bit at which it starts.
static UNPACKING: [([u8; 32], [u32; 8]); MAX_SHUFFLED_WIDTH + 1] = {
    let mut table = [([0; 32], [0; 8]); MAX_SHUFFLED_WIDTH + 1];
    let mut at = 0;
    while at < 32 * table.len() {
        let (width, word, byte) = (at / 32, at % 32 / 4, at % 4);
        // The last four words are loaded from the byte in which they start.
        let bit = word * width - if word < 4 { 0 } else { width / 2 * 8 };
        table[width].0[at % 32] = (bit / 8 + byte) as u8;
        table[width].1[word] = (bit % 8) as u32;
        at += 1;
    }
    table
};

#[target_feature(enable = "avx2")]
#[inline]
fn unpack(bits: &[u8; GROUP_BYTES], width: usize) -> [__m256i; 4] {
    let (shuffle, shifts) = (cast(UNPACKING[width].0), cast(UNPACKING[width].1));
    let mask = _mm256_set1_epi32((1 << width) - 1);
    let mut vectors = [mask; 4];
    for (number, words) in vectors.iter_mut().enumerate() {
        let (start, middle) = (number * width, number * width + width / 2);
        let low = pod_read_unaligned(&bits[start..start + 16]);
        let bytes = _mm256_setr_m128i(low, pod_read_unaligned(&bits[middle..middle + 16]));
        let shifted = _mm256_srlv_epi32(_mm256_shuffle_epi8(bytes, shuffle), shifts);
        *words = _mm256_and_si256(shifted, mask);
    }
    vectors
}

fn unpack_slowly(bits: &[u8], width: usize) -> [__m256i; 4] {
    let mut words = [0u32; 32];
    BitPacker1x::new().decompress(bits, &mut words, width as u8);
    cast(words)
}

/// Each word plus all before it. Every lane of `total` has the sum of the earlier vectors.
#[target_feature(enable = "avx2")]
#[inline]
fn running_sum(words: __m256i, total: &mut __m256i) -> __m256i {
    let twos = _mm256_add_epi32(words, _mm256_slli_epi64::<32>(words));
    let fours = _mm256_add_epi32(twos, _mm256_slli_si256::<8>(_mm256_shuffle_epi32::<0x55>(twos)));
    let halves = _mm256_shuffle_epi32::<0xff>(fours);
    let other = _mm256_permute2x128_si256::<0x01>(halves, halves);
    let before =
        _mm256_add_epi32(*total, _mm256_blend_epi32::<0x0f>(other, _mm256_setzero_si256()));
    *total = _mm256_add_epi32(*total, _mm256_add_epi32(halves, other));
    _mm256_add_epi32(fours, before)
}

/// What the rows before predict of the group that starts `at` this byte.
#[target_feature(enable = "avx2")]
#[inline]
fn from_rows<const ACROSS: usize>(frame: &[u8], at: usize, row_bytes: usize) -> [__m256i; 4] {
    match ACROSS {
        0 => [_mm256_setzero_si256(); 4],
        1 => earlier(frame, at, row_bytes),
        _ => {
            let (last, second_last): ([__m256i; 4], [__m256i; 4]) =
                (earlier(frame, at, row_bytes), earlier(frame, at, 2 * row_bytes));
            let twice = last.map(|words| _mm256_add_epi32(words, words));
            [0, 1, 2, 3].map(|nth| _mm256_sub_epi32(twice[nth], second_last[nth]))
        }
    }
}
