//! Reed–Solomon erasure coding with any number of parities: cutting an extent into shards, and
//! rebuilding part of a lost one. Pure.

mod matrix;
mod portable;
#[cfg(target_arch = "x86_64")]
mod x86;

use bytes::Bytes;
use saltpan_proto::Layout;
use saltpan_runtime::Buffer;

use self::matrix::Row;
use self::portable::Symbols;

/// The code works on each group of this many bytes alone, so any aligned part can be rebuilt.
pub(crate) const SYMBOL_BYTES: u64 = size_of::<Symbols>() as u64;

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
    let rows = (0..spare).map(|index| matrix::from_data(data.len(), data.len() + index));
    combine(&Vec::from_iter(rows), data)
}

/// Part of each shard in `wanted`, data or parity, from the same part of `layout.data` other shards,
/// each given with its position. The part is aligned to [`SYMBOL_BYTES`].
pub(crate) fn rebuild(layout: Layout, wanted: &[usize], others: &[(usize, Bytes)]) -> Vec<Bytes> {
    let (given, parts): (Vec<_>, Vec<_>) = others[..layout.data.into()].iter().cloned().unzip();
    combine(&matrix::from_any(&given, wanted), &parts)
}

/// For each row, the sum of the `parts` weighted by it.
fn combine(rows: &[Row], parts: &[Bytes]) -> Vec<Bytes> {
    let len = parts[0].len();
    assert!(len.is_multiple_of(size_of::<Symbols>()) && parts.iter().all(|it| it.len() == len));
    let inputs = Vec::from_iter(parts.iter().map(|part| part.as_chunks().0));
    let mut sums = Vec::from_iter(rows.iter().map(|_| Buffer::new(len)));
    let mut outputs = Vec::from_iter(sums.iter_mut().map(|sum| sum.as_chunks_mut().0));
    #[cfg(target_arch = "x86_64")]
    x86::combine(rows, &inputs, &mut outputs);
    #[cfg(not(target_arch = "x86_64"))]
    portable::combine(rows, &inputs, &mut outputs);
    sums.into_iter().map(Buffer::freeze).collect()
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;
    use proptest::prelude::*;

    use super::*;

    fn noise(len: usize) -> Bytes {
        (0..len as u64).map(|at| xxhash_rust::xxh3::xxh3_64(&at.to_le_bytes()) as u8).collect()
    }

    #[test]
    fn two_parities_are_the_bytes_that_earlier_releases_stored() {
        for data in 2..=16 {
            let shards = cut(&noise(100_000), Layout { data, spare: 2 });
            let (plain, parity) = shards.split_at(data.into());
            assert!(parity == reed_solomon_simd::encode(data.into(), 2, plain).unwrap(), "{data}");
        }
    }

    #[test]
    fn shards_of_one_name_have_the_same_bytes_however_many_parities_there_are() {
        let [few, many] = [2, 4].map(|spare| cut(&noise(100_000), Layout { data: 12, spare }));
        assert!(few == many[..14]);
    }

    #[test]
    fn the_third_parity_keeps_its_stored_form() {
        assert_eq!(
            matrix::from_data(12, 14),
            [66, 116, 102, 245, 25, 98, 121, 180, 51, 78, 55, 220]
        );
    }

    #[test]
    fn every_set_of_as_many_losses_as_parities_is_rebuilt() {
        for (data, spare) in [(2, 1), (2, 5), (6, 2), (12, 3), (10, 4), (16, 3)] {
            let layout = Layout { data, spare };
            let shards = cut(&noise(usize::from(data) << 12), layout);
            let part = |at: usize| shards[at].slice(64..192);
            for lost in (0..layout.width()).combinations(spare.into()) {
                let others = (0..layout.width()).rev().filter(|at| !lost.contains(at));
                let rebuilt =
                    rebuild(layout, &lost, &others.map(|at| (at, part(at))).collect_vec());
                assert!(rebuilt == lost.iter().map(|&at| part(at)).collect_vec(), "{lost:?}");
            }
        }
    }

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
