//! Whatever is encoded comes back to the bit, and nothing makes the decoder panic.

use proptest::prelude::*;
use saltpan_codec::{Decoder, Encoder, FRAME_BYTES, Grain, Learnt};
use xxhash_rust::xxh3::xxh3_64;

#[derive(Clone, Debug)]
struct Field {
    item_bytes: usize,
    row_items: u64,
    noise_bits: u32,
    /// One stretch of `coast` items in this many is a fill value.
    land: Option<u64>,
    coast: u64,
}

impl Field {
    /// A jagged profile along each row, which drifts slowly from row to row.
    fn bytes(&self, len: usize) -> Vec<u8> {
        let hash = |at: u64| xxh3_64(&at.to_le_bytes());
        let profile = |at: u64| hash(at % self.row_items);
        let item = |at: u64| match self.land {
            Some(land) if hash(at / self.coast) % land == 0 => 0xf3d0_7e31_f3d0_7e31,
            _ => (profile(at) % 4096 + at / self.row_items * (profile(at) >> 58))
                .wrapping_add(hash(!at).unbounded_shr(64 - self.noise_bits)),
        };
        let bytes = (0..).flat_map(|at| item(at).to_le_bytes().into_iter().take(self.item_bytes));
        bytes.take(len).collect()
    }

    fn grain(&self) -> Grain {
        let item_bytes = self.item_bytes as u64;
        Grain { item_bytes, row_bytes: self.row_items * item_bytes }
    }
}

fn any_field() -> impl Strategy<Value = Field> {
    let land = prop::option::of(prop_oneof![1u64..5, 1u64..300]);
    (1usize..=8, prop_oneof![1u64..40, 1u64..9000], 0u32..40, land, 1u64..200).prop_map(
        |(item_bytes, row_items, noise_bits, land, coast)| Field {
            item_bytes,
            row_items,
            noise_bits,
            land,
            coast,
        },
    )
}

fn encoded_len(field: &Field, grain: Grain) -> Option<usize> {
    Encoder::new(grain, Learnt::default()).encode(&field.bytes(FRAME_BYTES)).map(<[u8]>::len)
}

#[test]
fn rows_are_predicted_from_the_last_and_noise_is_turned_down() {
    for item_bytes in [2, 4, 8] {
        let field = Field { item_bytes, row_items: 100, noise_bits: 2, land: None, coast: 1 };
        let along_only = encoded_len(&field, Grain::default()).unwrap_or(FRAME_BYTES);
        assert!(encoded_len(&field, field.grain()).unwrap() < along_only / 2, "{field:?}");
        let noise = Field { noise_bits: 64, ..field };
        assert_eq!(encoded_len(&noise, noise.grain()), None);
    }
}

#[test]
fn scattered_fill_values_do_not_spoil_their_neighbours() {
    let field = Field { item_bytes: 4, row_items: 1, noise_bits: 3, land: Some(30), coast: 1 };
    assert!(encoded_len(&field, field.grain()).unwrap() < FRAME_BYTES * 6 / 10);
}

#[test]
fn land_takes_almost_no_room_beside_a_noisy_sea() {
    for item_bytes in [2, 4, 8] {
        let sea = Field { item_bytes, row_items: 1, noise_bits: 9, land: None, coast: 90 };
        let half_land = Field { land: Some(2), ..sea };
        let [sea, half_land] =
            [sea, half_land].map(|field| encoded_len(&field, field.grain()).unwrap());
        assert!(half_land < sea * 62 / 100, "{half_land} and {sea}, for items of {item_bytes}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn frames_come_back_at_any_alignment_and_with_any_hint(
        fields in prop::collection::vec((any_field(), prop_oneof![0..=FRAME_BYTES, Just(FRAME_BYTES)]), 1..4),
        wrong_hint in prop::option::of((0u64..20, prop_oneof![0u64..70_000, any::<u64>()])),
        (from, to) in (0usize..9, 0usize..9),
    ) {
        let grain = wrong_hint
            .map_or(fields[0].0.grain(), |(item_bytes, row_bytes)| Grain { item_bytes, row_bytes });
        let (mut encoder, mut decoder) = (Encoder::new(grain, Learnt::default()), Decoder::default());
        for (field, len) in fields {
            let source = [vec![0; from], field.bytes(len)].concat();
            let Some(mut encoded) = encoder.encode(&source[from..]) else { continue };
            let mut back = vec![0xaa; to + len];
            prop_assert!(decoder.decode(&mut encoded, &mut back[to..]).is_some());
            prop_assert!(back[to..] == source[from..] && encoded.is_empty());
        }
    }

    #[test]
    fn a_damaged_frame_never_panics(
        field in any_field(),
        len in 1usize..9000,
        flips in any::<[(usize, u8); 3]>(),
    ) {
        let mut encoded = Encoder::new(field.grain(), Learnt::default()).encode(&field.bytes(len)).unwrap().to_vec();
        let encoded_len = encoded.len();
        flips.iter().for_each(|&(at, bits)| encoded[at % encoded_len.min(1 + at % 64)] ^= bits);
        Decoder::default().decode(&mut &encoded[..], &mut vec![0; len]);
    }
}

/// A walk whose steps are sums of four draws from 256 values. That has 9.25 bits of entropy a step,
/// and packing each group at the width of its largest takes 10.3.
#[test]
fn bell_shaped_steps_take_little_more_than_their_entropy() {
    let step = |at: u64| {
        let draws = (xxh3_64(&at.to_le_bytes()) as u32).to_le_bytes();
        draws.into_iter().map(i32::from).sum::<i32>() - 510
    };
    let walk = (0..FRAME_BYTES as u64 / 4).scan(0, |place, at| {
        *place += step(at);
        Some(place.to_le_bytes())
    });
    let frame = walk.collect::<Vec<_>>().concat();
    let mut encoder = Encoder::new(Grain { item_bytes: 4, row_bytes: 0 }, Learnt::default());
    let bits = encoder.encode(&frame).unwrap().len() as f64 * 32.0 / FRAME_BYTES as f64;
    assert!(bits < 9.8, "{bits}");
}
