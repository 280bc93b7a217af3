//! Copying into memory that nobody will read soon.

/// Shorter copies do not repay the fence, and are probably read while they are in the cache.
const LEAST_STREAMED_BYTES: usize = 8 << 10;

/// As `copy_from_slice`, but writes past the processor's cache. An ordinary store first reads the
/// line that it is about to overwrite, which makes half as much traffic again.
pub fn copy_past_cache(to: &mut [u8], from: &[u8]) {
    assert_eq!(to.len(), from.len());
    if to.len() < LEAST_STREAMED_BYTES {
        return to.copy_from_slice(from);
    }
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") {
        // SAFETY: the processor has AVX2.
        return unsafe { stream(to, from) };
    }
    to.copy_from_slice(from);
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2")]
fn stream(to: &mut [u8], from: &[u8]) {
    use std::arch::x86_64::*;

    const LINE_BYTES: usize = 64;
    /// The processor's own prefetching stops at each page.
    const PREFETCH_BYTES: usize = 2048;

    let head_bytes = to.len().min(to.as_ptr().addr().wrapping_neg() % LINE_BYTES);
    let ((to_head, to), (from_head, from)) =
        (to.split_at_mut(head_bytes), from.split_at(head_bytes));
    let ((to, to_tail), (from, from_tail)) =
        (to.as_chunks_mut::<LINE_BYTES>(), from.as_chunks::<LINE_BYTES>());
    to_head.copy_from_slice(from_head);
    for (to, from) in to.iter_mut().zip(from) {
        _mm_prefetch::<_MM_HINT_T0>(from.as_ptr().wrapping_add(PREFETCH_BYTES).cast());
        let (to, from) = (to.as_mut_ptr().cast::<__m256i>(), from.as_ptr().cast::<__m256i>());
        // SAFETY: both point to a line of two vectors, and `to` is aligned. The fence below comes
        // before anything else can touch it.
        unsafe {
            _mm256_stream_si256(to, _mm256_loadu_si256(from));
            _mm256_stream_si256(to.add(1), _mm256_loadu_si256(from.add(1)));
        }
    }
    _mm_sfence();
    to_tail.copy_from_slice(from_tail);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_copies_just_its_bytes_at_any_alignment() {
        let from = Vec::from_iter((0..3 * LEAST_STREAMED_BYTES).map(|at| (at % 251 + 1) as u8));
        for start in 0..65 {
            for len in [0, 1, LEAST_STREAMED_BYTES, 2 * LEAST_STREAMED_BYTES + 7] {
                let (mut to, from) = (vec![0; start + len + 64], &from[start * 3..][..len]);
                copy_past_cache(&mut to[start..start + len], from);
                assert!(to == [&vec![0; start], from, &[0; 64]].concat());
            }
        }
    }
}
