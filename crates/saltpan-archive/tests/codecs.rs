//! No bytes make a decoder panic, or give more than a chunk's size. The tests of the Python package
//! compare what they decode with the formats' own libraries.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::io::Write;

use flate2::Compression;
use flate2::write::{GzEncoder, ZlibEncoder};
use proptest::prelude::*;
use proptest::sample::{Index, select};
use ruzstd::encoding::{CompressionLevel, compress_to_vec};
use saltpan_archive::codecs::decode;
use saltpan_proto::external::Codec;

fn compressed(codec: Codec, plain: &[u8]) -> Vec<u8> {
    let mut out = Vec::new();
    let written = match codec {
        Codec::Zlib => ZlibEncoder::new(&mut out, Compression::fast()).write_all(plain),
        Codec::Gzip => GzEncoder::new(&mut out, Compression::fast()).write_all(plain),
        _ => return compress_to_vec(plain, CompressionLevel::Fastest),
    };
    written.expect("a vector takes any bytes");
    out
}

fn adler32(bytes: &[u8]) -> (u32, u32) {
    bytes.iter().fold((1, 0), |(low, high), &byte| {
        let low = (low + u32::from(byte)) % 65_521;
        (low, (high + low) % 65_521)
    })
}

const COMPRESSORS: [Codec; 3] = [Codec::Zlib, Codec::Gzip, Codec::Zstd];

#[test]
fn a_stream_of_another_size_than_its_chunk_is_refused() {
    for codec in COMPRESSORS {
        let stream = compressed(codec, &vec![7; 1 << 20]);
        assert_eq!(decode(stream.clone(), &[codec], 1 << 20), Ok(vec![7; 1 << 20]));
        for len in [100, (1 << 20) - 1, (1 << 20) + 1] {
            assert!(decode(stream.clone(), &[codec], len).is_err(), "{codec:?}");
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn a_damaged_stream_with_a_checksum_never_gives_other_values(
        plain in prop::collection::vec(0..4u8, 1..2000),
        codec in select(&COMPRESSORS[..]),
        (place, flip, is_cut) in any::<(Index, u8, bool)>(),
    ) {
        let mut stream = compressed(codec, &plain);
        let place = place.index(stream.len());
        let is_in_body = (2..stream.len() - 4).contains(&place);
        stream[place] ^= flip;
        stream.truncate(if is_cut { place } else { usize::MAX });
        // Adler-32 is weak on small values: now and then one flip leaves a valid zlib stream.
        let may_collide = codec == Codec::Zlib && !is_cut && flip != 0 && is_in_body;
        let collides = |it: &[u8]| may_collide && adler32(it) == adler32(&plain);
        let decoded = decode(stream, &[codec], plain.len()).ok();
        prop_assert!(decoded.is_none_or(|it| it == plain || collides(&it)));
    }

    #[test]
    fn any_blosc_frame_is_safe(
        (flags, item_bytes) in (any::<u8>(), 0..20u8),
        (len, block_bytes) in (1..700u32, 0..800u32),
        stream in prop::collection::vec(prop_oneof![0..40u8, any::<u8>()], 0..300),
    ) {
        let blocks = len.div_ceil(block_bytes.max(1));
        let starts = (0..blocks).map(|_| 16 + 4 * blocks);
        let numbers = [len, block_bytes, 0].into_iter().chain(starts).chain([stream.len() as u32]);
        let mut frame = vec![2, 1, flags & !0x08, item_bytes];
        frame.extend(numbers.flat_map(u32::to_le_bytes).chain(stream));
        let decoded = decode(frame, &[Codec::Blosc], len as usize);
        prop_assert!(decoded.ok().is_none_or(|it| it.len() == len as usize));
    }

    #[test]
    fn any_filters_are_safe(
        bytes in prop::collection::vec(any::<u8>(), 0..100),
        (a, b) in (any::<u32>(), 0..12u32),
        picks in prop::collection::vec(0..6usize, 0..4),
    ) {
        let all = [Codec::Shuffle(a), Codec::Shuffle(b), Codec::Swap(a), Codec::Swap(b), Codec::Fletcher32, Codec::Crc32c];
        let (codecs, len) = (Vec::from_iter(picks.iter().map(|&it| all[it])), bytes.len());
        prop_assert!(decode(bytes, &codecs, len).ok().is_none_or(|it| it.len() == len));
    }
}

proptest! {
    #[test]
    fn what_is_encoded_decodes(
        pattern in proptest::collection::vec(any::<u8>(), 1..3000),
        item_bytes in prop_oneof![1..20usize, 250..260usize],
        count in prop_oneof![1..100usize, 30_000..40_000usize],
    ) {
        let len = (item_bytes * count).min(600_000 / item_bytes * item_bytes);
        let values = Vec::from_iter(pattern.into_iter().cycle().take(len));
        let (stored, codecs) = saltpan_archive::codecs::encode(&values, item_bytes);
        prop_assert!(stored.len() <= len + 20);
        prop_assert!(decode(stored, &codecs, len) == Ok(values));
    }
}

/// A sound frame whose 128 blocks each repeat one byte 128 KiB times, with a window of 8 MiB.
fn frame_of_a_larger_chunk() -> Vec<u8> {
    let block = |is_last: bool| {
        let [a, b, c, _] = ((128u32 << 10) << 3 | 2 | u32::from(is_last)).to_le_bytes();
        [a, b, c, 7]
    };
    let header = [0x28, 0xb5, 0x2f, 0xfd, 0, 13 << 3];
    header.into_iter().chain((0..128).flat_map(|it| block(it == 127))).collect()
}

#[test]
fn a_zstd_frame_that_is_too_long_is_given_up_before_its_window_is_filled() {
    assert_eq!(decode(frame_of_a_larger_chunk(), &[Codec::Zstd], 16 << 20), Ok(vec![7; 16 << 20]));
    LARGEST_BLOCK_BYTES.set(0);
    assert!(decode(frame_of_a_larger_chunk(), &[Codec::Zstd], 1024).is_err());
    assert!(LARGEST_BLOCK_BYTES.get() < 1 << 20, "{}", LARGEST_BLOCK_BYTES.get());
}

/// Notes the largest block that each thread allocates.
struct Watching;

#[global_allocator]
static ALLOCATOR: Watching = Watching;

thread_local! {
    static LARGEST_BLOCK_BYTES: Cell<usize> = const { Cell::new(0) };
}

// SAFETY: the system's allocator does the work.
unsafe impl GlobalAlloc for Watching {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        LARGEST_BLOCK_BYTES.set(LARGEST_BLOCK_BYTES.get().max(layout.size()));
        // SAFETY: the caller's promise.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, address: *mut u8, layout: Layout) {
        // SAFETY: the caller's promise.
        unsafe { System.dealloc(address, layout) }
    }
}
