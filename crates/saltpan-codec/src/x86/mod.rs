//! Packed frames of 32-bit words in one pass, with vector instructions. The bytes are exactly those that
//! `predict` and `packed` or `rice` give in several passes, on any processor.

mod avx2;
mod avx512;
mod filtering;
mod wavefront;

use std::arch::x86_64::*;

use bytemuck::{Pod, cast, pod_read_unaligned};

use crate::filter::{Filter, Rows};
use crate::packed::GROUP;
use crate::recipe::Recipe;
use crate::rice::{self, HEADER_BYTES, Header};
use crate::unary::Quotients;
use crate::word::as_words;

/// The words that share a width.
const GROUP_BYTES: usize = 4 * GROUP;
/// A width takes long to work out, so those of this many groups are found before any is packed.
const BATCH_GROUPS: usize = 16;
/// The processor's own prefetching stops at each page.
const PREFETCH_BYTES: usize = 2048;

/// Proof that the processor has AVX2, and that a frame suits the code here.
pub(crate) struct OnePass {
    recipe: Recipe,
    row_bytes: usize,
    /// Likewise for the code with AVX-512.
    has_avx512: bool,
}

/// Gives the thread the default settings for floats while it lives. It holds the thread's own.
pub(crate) struct DefaultFloats(u32);

impl DefaultFloats {
    pub fn new() -> Self {
        Self(swap_float_settings(0x1f80))
    }
}

impl Drop for DefaultFloats {
    fn drop(&mut self) {
        swap_float_settings(self.0);
    }
}

fn swap_float_settings(new: u32) -> u32 {
    let mut old = 0;
    // SAFETY: both point to 32 bits. The settings are those that Rust assumes, or what the caller had.
    unsafe {
        std::arch::asm!("stmxcsr [{}]", "ldmxcsr [{}]", in(reg) &raw mut old, in(reg) &raw const new, options(nostack));
    }
    old
}

/// Proof that the processor has AVX2 and fused multiplication, which filters need.
pub(crate) struct Fma(());

impl Fma {
    pub fn new() -> Option<Self> {
        (is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma")).then_some(Self(()))
    }

    pub fn apply<'a>(
        &self,
        filter: &Filter,
        words: &[[u8; 4]],
        rows: &mut Rows,
        room: &'a mut Vec<u64>,
    ) -> Option<&'a [u8]> {
        let room: &mut [u32] = as_words(room, words.len() + 3 * wavefront::LANES);
        let lead = room.as_ptr().align_offset(64).min(2 * wavefront::LANES);
        let residues = &mut room[lead..];
        // SAFETY: `new` found which instructions the processor has.
        let suits = unsafe {
            match filter.fill {
                Some(_) => filtering::apply::<true>(filter, words, rows, residues),
                None => filtering::apply::<false>(filter, words, rows, residues),
            }
        };
        suits.then(|| bytemuck::cast_slice(&residues[..words.len()]))
    }

    pub fn restore(&self, filter: &Filter, frame: &mut [[u8; 4]], rows: &mut Rows) {
        // SAFETY: `new` found which instructions the processor has.
        unsafe {
            match filter.fill {
                Some(_) => wavefront::restore::<true>(filter, frame, rows),
                None => wavefront::restore::<false>(filter, frame, rows),
            }
        }
    }
}

/// Calls a function with the recipe's orders, and whether it is a Rice code, as constants.
macro_rules! with_recipe {
    ($recipe:expr, $module:ident::$function:ident $arguments:tt) => {
        match $recipe.rice {
            true => with_recipe!($recipe, true, $module::$function $arguments),
            false => with_recipe!($recipe, false, $module::$function $arguments),
        }
    };
    ($recipe:expr, $rice:literal, $module:ident::$function:ident $arguments:tt) => {
        match ($recipe.along, $recipe.across) {
            (0, 0) => $module::$function::<0, 0, $rice> $arguments,
            (0, 1) => $module::$function::<0, 1, $rice> $arguments,
            (0, _) => $module::$function::<0, 2, $rice> $arguments,
            (1, 0) => $module::$function::<1, 0, $rice> $arguments,
            (1, 1) => $module::$function::<1, 1, $rice> $arguments,
            (1, _) => $module::$function::<1, 2, $rice> $arguments,
            (_, 0) => $module::$function::<2, 0, $rice> $arguments,
            (_, 1) => $module::$function::<2, 1, $rice> $arguments,
            (_, _) => $module::$function::<2, 2, $rice> $arguments,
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
        (suits && is_x86_feature_detected!("avx2") && is_x86_feature_detected!("popcnt"))
            .then_some(Self { recipe, row_bytes, has_avx512 })
    }

    /// Says how much of `out` that took.
    pub fn encode(&self, frame: &[u8], quotients: &mut Quotients, out: &mut [u8]) -> Option<usize> {
        let Self { recipe, row_bytes, has_avx512 } = *self;
        let start = if recipe.rice { HEADER_BYTES } else { 0 };
        let room = quotients.room(if recipe.rice { frame.len() / GROUP_BYTES } else { 0 });
        let body = out.get_mut(start..)?;
        // SAFETY: `new` found which instructions the processor has.
        let header = unsafe {
            match has_avx512 {
                true => with_recipe!(recipe, avx512::encode(row_bytes, frame, room, body)),
                false => with_recipe!(recipe, avx2::encode(row_bytes, frame, room, body)),
            }
        }?;
        if !recipe.rice {
            return Some(header.body_bytes);
        }
        header.write(out)?;
        let (groups, end) = (header.nonzero_groups, start + header.body_bytes);
        // SAFETY: as above.
        let unary_bytes = unsafe {
            match has_avx512 {
                true => avx512::write_unary(quotients, groups, &mut out[end..]),
                false => avx2::write_unary(quotients, groups, &mut out[end..]),
            }
        }?;
        Some(end + unary_bytes)
    }

    pub fn decode(
        &self,
        encoded: &mut &[u8],
        quotients: &mut Quotients,
        frame: &mut [u8],
    ) -> Option<()> {
        if !self.recipe.rice {
            return self.decode_groups(encoded, &[], frame);
        }
        // With what follows it, the last groups can be loaded as whole vectors too.
        let mut from_body = encoded.get(HEADER_BYTES..)?;
        let (header, body) = Header::read(encoded, frame.len() / GROUP_BYTES)?;
        let bytes_after_body = from_body.len() - body.len();
        // SAFETY: `new` found which instructions the processor has.
        let quotients = unsafe {
            match self.has_avx512 {
                true => avx512::read_unary(quotients, header.nonzero_groups, encoded),
                false => avx2::read_unary(quotients, header.nonzero_groups, encoded),
            }
        }?;
        self.decode_groups(&mut from_body, quotients, frame)?;
        (from_body.len() == bytes_after_body).then_some(())
    }

    fn decode_groups(
        &self,
        encoded: &mut &[u8],
        quotients: &[[u8; GROUP]],
        frame: &mut [u8],
    ) -> Option<()> {
        let Self { recipe, row_bytes, has_avx512 } = *self;
        // SAFETY: `new` found which instructions the processor has.
        unsafe {
            match has_avx512 {
                true => with_recipe!(recipe, avx512::decode(row_bytes, encoded, quotients, frame)),
                false => with_recipe!(recipe, avx2::decode(row_bytes, encoded, quotients, frame)),
            }
        }
    }
}

/// Reads a group's first byte, and gives the width of what is packed, and the quotients.
#[inline(always)]
fn next_group<'a, const RICE: bool>(
    encoded: &mut &[u8],
    quotients: &mut &'a [[u8; GROUP]],
) -> Option<(usize, &'a [u8; GROUP])> {
    match usize::from(*encoded.split_off_first().filter(|&&byte| byte <= 32)?) {
        byte @ 1.. if RICE => Some((byte - 1, quotients.split_off_first()?)),
        width => Some((width, &[0; GROUP])),
    }
}

/// From a group's top bytes: how many of their bits are packed, and the quotients that they leave.
#[target_feature(enable = "avx2")]
#[inline]
fn divide(tops: __m256i) -> (usize, [u8; GROUP]) {
    let sums = _mm256_sad_epu8(tops, _mm256_setzero_si256());
    let sums = _mm_add_epi32(_mm256_castsi256_si128(sums), _mm256_extracti128_si256::<1>(sums));
    let sum = _mm_cvtsi128_si32(_mm_add_epi32(sums, _mm_unpackhi_epi64(sums, sums)));
    let bits = rice::packed_top_bits(sum as usize);
    let shifted = _mm256_srl_epi16(tops, _mm_cvtsi32_si128(bits as i32));
    (bits, cast(_mm256_and_si256(shifted, _mm256_set1_epi8((u8::MAX >> bits) as i8))))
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

    #[test]
    fn a_thread_that_traps_and_rounds_otherwise_gets_the_same_frames_and_keeps_its_settings() {
        use crate::{Decoder, Encoder, FRAME_BYTES, Grain, Learnt};
        let mut words = Vec::from_iter((0..FRAME_BYTES / 2).map(|at| any_value(at, 3, 0)));
        // A signalling NaN, in the second frame.
        words[FRAME_BYTES / 3] = 0x7f80_0001;
        let frames = |settings: u32| {
            let grain = Grain { item_bytes: 4, row_bytes: 400 };
            let (mut encoder, own) =
                (Encoder::new(grain, Learnt::for_samples()), swap_float_settings(settings));
            let frames = cast_slice::<_, u8>(&words).chunks(FRAME_BYTES).map(|frame| {
                let (encoded, mut back) =
                    (encoder.encode(frame).unwrap().to_vec(), vec![0; FRAME_BYTES]);
                assert!(
                    Decoder::default().decode(&mut &encoded[..], &mut back).is_some()
                        && back == frame
                );
                encoded
            });
            let frames = Vec::from_iter(frames);
            assert_eq!(swap_float_settings(own), settings);
            frames
        };
        // Every trap, rounding towards zero, and no subnormal numbers.
        assert!(frames(0xe040) == frames(0x1f80));
        assert_eq!(frames(0x1f80)[0][1] >> 7 == 1, Filter::is_quick());
    }

    /// Anything at all, zeros, or a wave with some noise.
    fn any_value(at: usize, kind: u8, noise: u32) -> u32 {
        match kind {
            0 => noise,
            1 => 0,
            2 => 1 << 31,
            _ => ((at as f32 / 9.0).cos() * 20.0).to_bits() ^ noise & 0xfff,
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(300))]

        #[test]
        fn a_filter_is_undone_alike_in_order_and_as_a_wavefront(
            row_words in prop_oneof![32usize..80, crate::filter::ROW_WORDS],
            [along, across] in prop::array::uniform2(prop::array::uniform4(-4f32..4.0)),
            fill in prop::option::of(prop_oneof![Just(0), Just(f32::NAN.to_bits()), any::<u32>()]),
            land in prop::collection::vec((0usize..16384, 1usize..900), 0..9),
            odd in prop::collection::vec((0usize..16384, 0u8..3, any::<u32>()), 0..3),
            seed in any::<u64>(),
        ) {
            let filter = Filter { weights: crate::filter::Weights { along, across }, row_words, fill };
            let noise = |at: usize| xxhash_rust::xxh3::xxh3_64_with_seed(&at.to_le_bytes(), seed) as u32;
            let mut words = Vec::from_iter((0..crate::FRAME_BYTES / 4).map(|at| any_value(at, 3, noise(at))));
            for (start, len) in land {
                words.iter_mut().skip(start).take(len).for_each(|word| *word = fill.unwrap_or(0));
            }
            odd.iter().for_each(|&(at, kind, noise)| words[at] = any_value(at, kind, noise));
            let (frame, rows, room): (&[u8], _, _) = (cast_slice(&words), &mut Rows::default(), &mut Vec::new());
            let Some(residues) = filter.apply(frame, rows, room) else {
                prop_assert!(!odd.is_empty() || !Filter::is_quick());
                return Ok(());
            };
            let (mut first, mut second) = (residues.to_vec(), residues.to_vec());
            // What an earlier frame left in the work space must not matter.
            rows.room(1 << 15).fill(f32::NAN);
            filter.restore(&mut first, rows);
            filter.restore_in_order(second.as_chunks_mut().0, rows);
            prop_assert!(first == frame && second == frame);
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(3000))]

        #[test]
        fn it_agrees_with_the_portable_code_to_the_byte(
            (along, across, row_words, rice) in (0u8..=2, 0u8..=2, 8u16..150, any::<bool>()),
            groups in prop::collection::vec((0u32..=32, 0u32..12, any::<[u32; 32]>()), 0..40),
        ) {
            let recipe = Recipe { word_bytes: 4, along, across, row_words, packed: true, masked: false, rice, filtered: false };
            // Made from residues, so that every width occurs with every prediction. Most words of a
            // group are narrower by its `drop`, so that quotients of every size occur.
            let narrow = |(width, drop, words): (u32, u32, [u32; 32])| {
                words.map(|word| word.unbounded_shr(32 - width + if word % 16 == 0 { 0 } else { drop }))
            };
            let residues: Vec<u32> = groups.into_iter().flat_map(narrow).collect();
            let (mut words, mut expected) = (residues.clone(), vec![0; 8192]);
            predict::from_residues(recipe, &mut words);
            let quotients = &mut Quotients::default();
            let len = match rice {
                true => rice::write(&residues, quotients, &mut expected).unwrap(),
                false => packed::write(&residues, &mut expected).unwrap(),
            };
            if rice {
                let (mut rest, mut back) = (&expected[..len], vec![!0; residues.len()]);
                prop_assert!(rice::read(&mut rest, quotients, &mut back).is_some());
                prop_assert!(back == residues && rest.is_empty());
            }
            let frame: &[u8] = cast_slice(&words);
            let Some(best) = OnePass::new(recipe, frame.len()) else { return Ok(()) };

            for codec in [OnePass { has_avx512: false, ..best }, best] {
                let (mut encoded, mut expected) = (vec![0xff; 8192], &expected[..len]);
                let len = codec.encode(frame, quotients, &mut encoded).unwrap();
                prop_assert_eq!(&encoded[..len], expected);
                let mut decoded = vec![0xff; frame.len()];
                prop_assert!(codec.decode(&mut expected, quotients, &mut decoded).is_some());
                prop_assert!(decoded == frame && expected.is_empty());
                prop_assert!(len == 0 || codec.decode(&mut &encoded[..len - 1], quotients, &mut decoded).is_none());
            }
        }
    }
}
