//! Smooth floats gain from a fitted filter, and no float comes back changed.

use proptest::prelude::*;
use saltpan_codec::{Decoder, Encoder, FRAME_BYTES, Grain, Learnt};
use xxhash_rust::xxh3::xxh3_64;

const FRAME_WORDS: usize = FRAME_BYTES / 4;
/// The flag in a frame's second byte.
const FILTERED: u8 = 1 << 7;

/// Twenty plane waves, none shorter than nine cells. It takes the same bits on any machine.
fn waves(row_words: usize, frames: usize) -> Vec<f32> {
    let draw = |nth: u64| (xxh3_64(&nth.to_le_bytes()) % 2000) as f64 / 1000.0 - 1.0;
    let mut field = vec![0.0; frames * FRAME_WORDS];
    for wave in 0..20 {
        let turn = |angle: f64| {
            let half = angle / 4.0;
            [1.0 - half * half, 2.0 * half].map(|it| it / (1.0 + half * half))
        };
        let times = |[a, b]: [f64; 2], [c, d]: [f64; 2]| [a * c - b * d, a * d + b * c];
        let (along, across) = (turn(draw(3 * wave)), turn(draw(3 * wave + 1)));
        let mut first = turn(9.0 * draw(3 * wave + 2));
        for row in field.chunks_mut(row_words) {
            let mut phase = first;
            for value in row {
                (*value, phase) = (*value + phase[0], times(phase, along));
            }
            first = times(first, across);
        }
    }
    field.into_iter().map(|value| value as f32).collect()
}

fn add_land(field: &mut [f32], row_words: usize, fill: f32) {
    for (at, value) in field.iter_mut().enumerate() {
        if (at % row_words + at / row_words / 2) % 300 < 120 {
            *value = fill;
        }
    }
}

/// The frames as they are stored, each of which has been read back.
fn encode(field: &[f32], row_words: usize) -> Vec<Option<Vec<u8>>> {
    let grain = Grain { item_bytes: 4, row_bytes: 4 * row_words as u64 };
    let (mut encoder, mut decoder) = (Encoder::new(grain, Learnt::default()), Decoder::default());
    let store = |frame: &[u8]| {
        encoder.restart(grain, encoder.learnt());
        let (encoded, mut back) = (encoder.encode(frame)?.to_vec(), vec![0xaa; 1 + frame.len()]);
        let mut rest = &encoded[..];
        assert!(decoder.decode(&mut rest, &mut back[1..]).is_some() && rest.is_empty());
        assert!(back[1..] == *frame);
        Some(encoded)
    };
    bytemuck::cast_slice(field).chunks(FRAME_BYTES).map(store).collect()
}

fn is_filtered(frame: &Option<Vec<u8>>) -> bool {
    frame.as_ref().is_some_and(|frame| frame[1] & FILTERED != 0)
}

fn chooses_filters() -> bool {
    #[cfg(target_arch = "x86_64")]
    return is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma");
    #[cfg(not(target_arch = "x86_64"))]
    false
}

#[test]
fn waves_take_a_fifth_less_with_a_filter_also_beside_land_and_small_writes_fit_none() {
    for (row_words, fill) in [(100, None), (256, None), (360, Some(1e20)), (720, Some(f32::NAN))] {
        let mut field = waves(row_words, 32);
        fill.inspect(|&fill| add_land(&mut field, row_words, fill));
        let frames = encode(&field, row_words);
        let (early, late) = frames.split_at(16);
        assert!(!early.iter().any(is_filtered));
        if chooses_filters() {
            let bytes = |frames: &[Option<Vec<u8>>]| -> usize {
                frames.iter().map(|it| it.as_ref().map_or(FRAME_BYTES, Vec::len)).sum()
            };
            assert!(late.iter().all(is_filtered), "rows of {row_words}");
            assert!(bytes(late) < bytes(early) * 4 / 5, "{} and {}", bytes(late), bytes(early));
        }
    }
}

/// Arithmetic on a NaN differs between processors, and on subnormal numbers it can be very slow.
#[test]
fn a_frame_that_a_filter_cannot_take_is_compressed_without_and_the_next_is_filtered_again() {
    let odd: [fn(&mut [f32]); 4] = [
        |frame| frame[5000] = f32::NAN,
        |frame| frame[5000] = f32::NEG_INFINITY,
        |frame| frame[5000..5002].copy_from_slice(&[f32::MAX, f32::MIN]),
        |frame| frame.iter_mut().for_each(|value| *value *= 1e-41),
    ];
    for spoil in odd {
        let mut field = waves(256, 20);
        field.iter_mut().for_each(|value| *value += 100.0);
        spoil(&mut field[18 * FRAME_WORDS..19 * FRAME_WORDS]);
        let frames = encode(&field, 256);
        assert!(frames[18].is_some() && !is_filtered(&frames[18]));
        assert_eq!([17, 19].map(|nth| is_filtered(&frames[nth])), [chooses_filters(); 2]);
    }
}

/// Frames that are on flash must decode in every later release.
#[test]
fn a_stored_frame_still_decodes() {
    let mut field = waves(360, 17);
    add_land(&mut field, 360, -1e10);
    let (mut stored, mut back) = (&include_bytes!("filtered.frame")[..], vec![0; FRAME_BYTES]);
    assert!(
        stored[1] & FILTERED != 0 && Decoder::default().decode(&mut stored, &mut back).is_some()
    );
    assert!(back == bytemuck::cast_slice::<_, u8>(&field[16 * FRAME_WORDS..]));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(500))]

    #[test]
    fn a_damaged_filtered_frame_never_panics(
        flips in any::<[(usize, u8); 3]>(),
        len in prop_oneof![Just(FRAME_BYTES), Just(FRAME_BYTES), 0..FRAME_BYTES],
    ) {
        let mut encoded = include_bytes!("filtered.frame").to_vec();
        let encoded_len = encoded.len();
        flips.iter().for_each(|&(at, bits)| encoded[at / 64 % encoded_len.min(4 << (at % 16))] ^= bits);
        Decoder::default().decode(&mut &encoded[..], &mut vec![0; len]);
    }
}

/// A filter would save a twentieth here, in three times the time.
#[test]
fn a_slope_with_even_noise_stays_packed() {
    let word = |at: u32| {
        let noise = xxh3_64(&at.to_le_bytes()) as u32 % 4096;
        f32::from_bits(0x4120_0000 + at % 512 * 300 + at / 512 % 512 * 900 + noise)
    };
    let field = Vec::from_iter((0..20 * FRAME_WORDS as u32).map(word));
    assert!(!encode(&field, 512).iter().any(is_filtered));
}
