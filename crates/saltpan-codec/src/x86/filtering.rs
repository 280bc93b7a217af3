//! Applying a filter with AVX2. Nothing depends on a residue, so a vector is eight values of one row.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::PREFETCH_BYTES;
use super::wavefront::LANES;
use crate::filter::{ACROSS, ALONG, FILLED, Filter, Rows, is_tame};

/// `residues` has room for a vector more than there are words. False if the filter cannot take some value.
#[target_feature(enable = "avx2,fma")]
pub(super) fn apply<const HAS_FILL: bool>(
    filter: &Filter,
    words: &[[u8; 4]],
    rows: &mut Rows,
    residues: &mut [u32],
) -> bool {
    assert!(residues.len() >= words.len() + LANES);
    let (row_words, pitch) = (filter.row_words, filter.row_words.next_multiple_of(LANES));
    let room = rows.zeros((1 + ACROSS) * pitch);
    let suits = filter.apply_to_first_row(&words[..row_words.min(words.len())], room, residues);
    let above = room.as_mut_ptr();
    let mut steps: [_; ACROSS] = std::array::from_fn(|nth| above.wrapping_add((1 + nth) * pitch));

    let (along, across) = (filter.weights.along, filter.weights.across);
    let fill = _mm256_set1_epi32(filter.fill.unwrap_or(0) as i32);
    let filled = _mm256_set1_epi32(FILLED as i32);
    // The sum of all predictions stays finite only if none is a NaN.
    let mut total = _mm256_setzero_ps();
    for (nth_row, start) in (row_words..words.len()).step_by(row_words).enumerate() {
        // SAFETY: that lies within the row. One value of each is enough to keep clear of subnormal fields.
        if !is_tame(unsafe { above.add(nth_row * 61 % row_words).read() }.to_bits()) {
            return false;
        }
        let (words, residues) = (&words[start..], residues[start..].as_mut_ptr());
        let mut last = _mm256_setzero_ps();
        // A row's last vector may reach into the next row, whose residues then replace those.
        let mut take = |at: usize, words: __m256| {
            // SAFETY: `at` is a multiple of the lanes, within both a row and the frame.
            let load = |row: *mut f32| unsafe { _mm256_loadu_ps(row.add(at)) };
            // SAFETY: likewise.
            let store = |row: *mut f32, vector| unsafe { _mm256_storeu_ps(row.add(at), vector) };
            let is_fill = match HAS_FILL {
                true => cast(_mm256_cmpeq_epi32(cast(words), fill)),
                false => _mm256_setzero_ps(),
            };
            let before = load(above);
            let values = _mm256_blendv_ps(words, before, is_fill);
            let farthest = _mm256_set1_ps(across[ACROSS - 1]);
            let mut sum = _mm256_mul_ps(farthest, load(steps[ACROSS - 1]));
            for nth in (0..ACROSS - 1).rev() {
                sum = _mm256_fmadd_ps(_mm256_set1_ps(across[nth]), load(steps[nth]), sum);
            }
            let step = _mm256_sub_ps(values, before);
            let surprises = _mm256_andnot_ps(is_fill, _mm256_sub_ps(step, sum));
            let left = to_the_left(std::mem::replace(&mut last, surprises), surprises);
            for nth in (0..ALONG).rev() {
                sum = _mm256_fmadd_ps(_mm256_set1_ps(along[nth]), left[nth], sum);
            }
            let predicted = _mm256_add_ps(before, sum);
            let residue = _mm256_sub_epi32(cast(values), cast(predicted));
            store(above, values);
            store(steps[ACROSS - 1], step);
            store(residues.cast(), _mm256_blendv_ps(cast(residue), cast(filled), is_fill));
            total = _mm256_add_ps(total, predicted);
            if HAS_FILL {
                // All ones is a NaN.
                let clashes = _mm256_andnot_ps(is_fill, cast(_mm256_cmpeq_epi32(residue, filled)));
                total = _mm256_or_ps(total, clashes);
            }
        };
        let mut last_row;
        let row = match words.get(..pitch) {
            Some(row) => row,
            None => {
                last_row = words.to_vec();
                last_row.resize(words.len().next_multiple_of(LANES), words[words.len() - 1]);
                &last_row
            }
        };
        for (nth, cells) in row.as_chunks::<LANES>().0.iter().enumerate() {
            _mm_prefetch::<_MM_HINT_T0>(cells.as_ptr().cast::<i8>().wrapping_add(PREFETCH_BYTES));
            take(nth * LANES, cast(*cells));
        }
        steps = std::array::from_fn(|nth| steps[(nth + ACROSS - 1) % ACROSS]);
    }
    suits && cast::<_, [f32; LANES]>(total).into_iter().all(f32::is_finite)
}

/// The numbers that lie one place to the left of some, two places, and so on.
#[target_feature(enable = "avx2")]
#[inline]
fn to_the_left(before: __m256, these: __m256) -> [__m256; ALONG] {
    let joint = _mm256_permute2x128_si256::<0x21>(cast(before), cast(these));
    cast([
        _mm256_alignr_epi8::<12>(cast(these), joint),
        _mm256_alignr_epi8::<8>(cast(these), joint),
        _mm256_alignr_epi8::<4>(cast(these), joint),
        joint,
    ])
}
