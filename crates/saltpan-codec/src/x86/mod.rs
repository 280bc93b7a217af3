//! Packed frames of 32-bit words in one pass, with vector instructions. The bytes are exactly those that
//! `predict` and `packed` give in several passes, on any processor.

mod avx2;
mod avx512;

use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};

use bytemuck::{Pod, cast, pod_read_unaligned};

use crate::recipe::Recipe;

/// The words that share a width.
const GROUP_BYTES: usize = 4 * crate::packed::GROUP;
/// The processor's own prefetching stops at each page.
const PREFETCH_BYTES: usize = 2048;

/// Proof that the processor has AVX2, and that a frame suits the code here.
pub(crate) struct OnePass {
    recipe: Recipe,
    row_bytes: usize,
    /// Likewise for the code with AVX-512.
    has_avx512: bool,
}

/// Calls a function with the recipe's orders as constants.
macro_rules! with_orders {
    ($recipe:expr, $module:ident::$function:ident $arguments:tt) => {
        match ($recipe.along, $recipe.across) {
            (0, 0) => $module::$function::<0, 0> $arguments,
            (0, 1) => $module::$function::<0, 1> $arguments,
            (0, _) => $module::$function::<0, 2> $arguments,
            (1, 0) => $module::$function::<1, 0> $arguments,
            (1, 1) => $module::$function::<1, 1> $arguments,
            (1, _) => $module::$function::<1, 2> $arguments,
            (_, 0) => $module::$function::<2, 0> $arguments,
            (_, 1) => $module::$function::<2, 1> $arguments,
            (_, _) => $module::$function::<2, 2> $arguments,
        }
    };
}

impl OnePass {
    pub fn new(recipe: Recipe, frame_len: usize) -> Option<Self> {
        let row_bytes = 4 * usize::from(recipe.row_words);
        let has_rows_of = |bytes| recipe.across == 0 || row_bytes >= bytes;
        let suits = recipe.packed
            && recipe.word_bytes == 4
            && frame_len.is_multiple_of(GROUP_BYTES)
            && has_rows_of(avx2::VECTOR_BYTES);
        let has_avx512 = has_rows_of(GROUP_BYTES) && avx512::is_detected();
        (suits && is_x86_feature_detected!("avx2")).then_some(Self {
            recipe,
            row_bytes,
            has_avx512,
        })
    }

    /// Says how much of `out` that took.
    pub fn encode(&self, frame: &[u8], out: &mut [u8]) -> Option<usize> {
        // SAFETY: `new` found which instructions the processor has.
        unsafe {
            match self.has_avx512 {
                true => with_orders!(self.recipe, avx512::encode(self.row_bytes, frame, out)),
                false => with_orders!(self.recipe, avx2::encode(self.row_bytes, frame, out)),
            }
        }
    }

    pub fn decode(&self, encoded: &mut &[u8], frame: &mut [u8]) -> Option<()> {
        // SAFETY: `new` found which instructions the processor has.
        unsafe {
            match self.has_avx512 {
                true => with_orders!(self.recipe, avx512::decode(self.row_bytes, encoded, frame)),
                false => with_orders!(self.recipe, avx2::decode(self.row_bytes, encoded, frame)),
            }
        }
    }
}

/// The group that starts `lag` bytes before `at`, with zeros for what lies outside the frame.
#[inline(always)]
fn earlier<Group: Pod>(frame: &[u8], at: usize, lag: usize) -> Group {
    match at.checked_sub(lag).and_then(|start| frame[start..].first_chunk::<GROUP_BYTES>()) {
        Some(group) => pod_read_unaligned(group),
        None if at + GROUP_BYTES <= lag => Group::zeroed(),
        None => at_an_edge(frame, at, lag),
    }
}

#[cold]
fn at_an_edge<Group: Pod>(frame: &[u8], at: usize, lag: usize) -> Group {
    let inside = &frame[at.saturating_sub(lag)..frame.len().min(at + GROUP_BYTES - lag)];
    let mut group = [0; GROUP_BYTES];
    group[lag.saturating_sub(at)..][..inside.len()].copy_from_slice(inside);
    cast(group)
}

#[target_feature(enable = "avx2")]
#[inline]
fn prefetch(here: &[u8]) {
    for line in [0, 64] {
        _mm_prefetch::<_MM_HINT_T0>(here.as_ptr().wrapping_add(PREFETCH_BYTES + line).cast());
    }
}

#[cfg(test)]
mod tests {
    use bytemuck::cast_slice;
    use proptest::prelude::*;

    use super::*;
    use crate::{packed, predict};

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(3000))]

        #[test]
        fn it_agrees_with_the_portable_code_to_the_byte(
            (along, across, row_words) in (0u8..=2, 0u8..=2, 8u16..150),
            groups in prop::collection::vec((0u32..=32, any::<[u32; 32]>()), 0..14),
        ) {
            let recipe = Recipe { word_bytes: 4, along, across, row_words, packed: true, masked: false };
            // Made from residues, so that every width occurs with every prediction.
            let narrow = |(width, words): (u32, [u32; 32])| words.map(|word| word.unbounded_shr(32 - width));
            let residues: Vec<u32> = groups.into_iter().flat_map(narrow).collect();
            let (mut words, mut expected) = (residues.clone(), vec![0; 4096]);
            predict::from_residues(recipe, &mut words);
            let len = packed::write(&residues, &mut expected).unwrap();
            let frame: &[u8] = cast_slice(&words);
            let Some(best) = OnePass::new(recipe, frame.len()) else { return Ok(()) };

            for codec in [OnePass { has_avx512: false, ..best }, best] {
                let (mut encoded, mut expected) = (vec![0xff; 4096], &expected[..len]);
                let len = codec.encode(frame, &mut encoded).unwrap();
                prop_assert_eq!(&encoded[..len], expected);
                let mut decoded = vec![0xff; frame.len()];
                prop_assert!(codec.decode(&mut expected, &mut decoded).is_some());
                prop_assert!(decoded == frame && expected.is_empty());
                prop_assert!(len == 0 || codec.decode(&mut &encoded[..len - 1], &mut decoded).is_none());
            }
        }
    }
}
