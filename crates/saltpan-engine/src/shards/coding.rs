//! Reed–Solomon erasure coding: cutting an extent into shards, and rebuilding part of a lost one.
//! Pure.

use bytes::Bytes;
use reed_solomon_simd::{ReedSolomonDecoder, ReedSolomonEncoder};
use saltpan_proto::Layout;
use saltpan_runtime::Buffer;

/// The code works on each group of this many bytes alone, so any aligned part can be rebuilt.
pub(crate) const SYMBOL_BYTES: u64 = 64;
/// Encoding goes strip by strip, so that its work stays in the processor's cache.
const ENCODE_STRIP_BYTES: usize = 16 << 10;
/// Each decoding has a high fixed cost, so its strips are wider.
const DECODE_STRIP_BYTES: usize = 256 << 10;

const SHAPE_IS_VALID: &str = "the layout and the shard sizes suit the code";

/// All the shards of an extent, in order. Whole data shards share the extent's memory.
pub(crate) fn cut(bytes: &Bytes, layout: Layout) -> Vec<Bytes> {
    if layout.data == 1 {
        return vec![bytes.clone(); layout.width()];
    }
    let shard_bytes = layout.shard_bytes(bytes.len() as u64) as usize;
    let mut shards: Vec<_> = (0..usize::from(layout.data))
        .map(|index| padded_slice(bytes, index * shard_bytes, shard_bytes))
        .collect();
    shards.extend(parity(&shards, layout.spare.into()));
    shards
}

/// `len` bytes from `start` on, with zeros past the end.
fn padded_slice(bytes: &Bytes, start: usize, len: usize) -> Bytes {
    if start + len <= bytes.len() {
        return bytes.slice(start..start + len);
    }
    let rest = bytes.get(start..).unwrap_or_default();
    let mut shard = Buffer::new(len);
    shard[..rest.len()].copy_from_slice(rest);
    shard[rest.len()..].fill(0);
    shard.freeze()
}

/// The parity of some data shards, or of the same aligned part of each.
pub(super) fn parity(data: &[Bytes], spare: usize) -> Vec<Bytes> {
    let shard_bytes = data[0].len();
    let mut parity: Vec<_> = (0..spare).map(|_| Buffer::new(shard_bytes)).collect();
    let mut encoder =
        ReedSolomonEncoder::new(data.len(), spare, ENCODE_STRIP_BYTES).expect(SHAPE_IS_VALID);
    for start in (0..shard_bytes).step_by(ENCODE_STRIP_BYTES) {
        let strip = start..shard_bytes.min(start + ENCODE_STRIP_BYTES);
        encoder.reset(data.len(), spare, strip.len()).expect(SHAPE_IS_VALID);
        for shard in data {
            encoder.add_original_shard(&shard[strip.clone()]).expect(SHAPE_IS_VALID);
        }
        let encoded = encoder.encode().expect(SHAPE_IS_VALID);
        for (shard, bytes) in parity.iter_mut().zip(encoded.recovery_iter()) {
            shard[strip.clone()].copy_from_slice(bytes);
        }
    }
    parity.into_iter().map(Buffer::freeze).collect()
}

/// Part of each data shard in `wanted`, from the same part of `layout.data` other shards, each given
/// with its position. The part is aligned to [`SYMBOL_BYTES`].
pub(crate) fn rebuild(layout: Layout, wanted: &[usize], others: &[(usize, Bytes)]) -> Vec<Bytes> {
    let (data, spare) = (usize::from(layout.data), usize::from(layout.spare));
    let len = others[0].1.len();
    let mut rebuilt: Vec<_> = wanted.iter().map(|_| Buffer::new(len)).collect();
    let mut decoder =
        ReedSolomonDecoder::new(data, spare, len.min(DECODE_STRIP_BYTES)).expect(SHAPE_IS_VALID);
    for start in (0..len).step_by(DECODE_STRIP_BYTES) {
        let strip = start..len.min(start + DECODE_STRIP_BYTES);
        decoder.reset(data, spare, strip.len()).expect(SHAPE_IS_VALID);
        for (position, bytes) in others {
            match position.checked_sub(data) {
                None => decoder.add_original_shard(*position, &bytes[strip.clone()]),
                Some(index) => decoder.add_recovery_shard(index, &bytes[strip.clone()]),
            }
            .expect(SHAPE_IS_VALID);
        }
        let decoded = decoder.decode().expect(SHAPE_IS_VALID);
        for (&position, shard) in wanted.iter().zip(&mut rebuilt) {
            let restored = decoded.restored_original(position).expect("it was not given");
            shard[strip.clone()].copy_from_slice(restored);
        }
    }
    rebuilt.into_iter().map(Buffer::freeze).collect()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn any_part_survives_any_two_losses(
            data in 2u8..=10,
            len in 1usize..700_000,
            (wanted, also_lost, from, to) in any::<(usize, usize, usize, usize)>(),
        ) {
            let layout = Layout { data, spare: 2 };
            let bytes: Bytes = (0..len).map(|at| (at.wrapping_mul(2_654_435_761) >> 13) as u8).collect();
            let shards = cut(&bytes, layout);
            prop_assert_eq!(&shards[..data.into()].concat()[..len], &bytes[..]);

            let (wanted, also_lost) = (wanted % usize::from(data), also_lost % layout.width());
            let symbols = shards[0].len() / 64;
            let from = from % symbols;
            let part = from * 64..(from + 1 + to % (symbols - from)) * 64;
            let others: Vec<_> = (0..layout.width())
                .filter(|&position| position != wanted && position != also_lost)
                .map(|position| (position, shards[position].slice(part.clone())))
                .take(data.into())
                .collect();
            prop_assert_eq!(rebuild(layout, &[wanted], &others), [shards[wanted].slice(part)]);
        }
    }
}
