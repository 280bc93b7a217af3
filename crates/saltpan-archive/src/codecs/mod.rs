//! Decoding and encoding a chunk. Any bytes are safe to decode, and no step makes more than the chunk's known size.

mod blosc;
mod shuffle;

use std::io::Read;

use flate2::bufread::{MultiGzDecoder, ZlibDecoder};
use ruzstd::decoding::{BlockDecodingStrategy, FrameDecoder};
use saltpan_proto::external::Codec;

/// What is wrong with a chunk.
pub type Problem = &'static str;

const DAMAGED: Problem = "it is damaged";
const BAD_CHECKSUM: Problem = "its checksum does not match";
const CHECKSUM_BYTES: usize = 4;
/// A stream that does not know its size may declare this window, up to level 19.
const USUAL_ZSTD_WINDOW_BYTES: u64 = 8 << 20;
const ZSTD_STEP_BYTES: usize = 1 << 20;

/// The chunk's values, which must be just `decoded_bytes`.
pub fn decode(
    mut bytes: Vec<u8>,
    codecs: &[Codec],
    decoded_bytes: usize,
) -> Result<Vec<u8>, Problem> {
    for (step, &codec) in codecs.iter().enumerate() {
        let is_checksum = |it: &&Codec| matches!(it, Codec::Fletcher32 | Codec::Crc32c);
        let len =
            decoded_bytes + CHECKSUM_BYTES * codecs[step..].iter().filter(is_checksum).count();
        let expand = |into: fn(&[u8], &mut [u8]) -> Result<(), Problem>| {
            let mut out = vec![0; len];
            into(&bytes, &mut out).map(|()| out)
        };
        match codec {
            Codec::Zlib => bytes = expand(zlib)?,
            Codec::Gzip => bytes = expand(|from, out| fill(MultiGzDecoder::new(from), out))?,
            Codec::Zstd => bytes = expand(zstd)?,
            Codec::Blosc => bytes = expand(blosc::decode)?,
            Codec::Shuffle(size) => {
                let mut out = vec![0; bytes.len()];
                shuffle::join_bytes(&bytes, size.max(1) as usize, &mut out);
                bytes = out;
            }
            Codec::Swap(size) => shuffle::swap(&mut bytes, size.max(1) as usize),
            Codec::Fletcher32 => strip_checksum(&mut bytes, is_fletcher32)?,
            Codec::Crc32c => strip_checksum(&mut bytes, |it, sum| crc32c::crc32c(it) == sum)?,
        }
    }
    if bytes.len() == decoded_bytes { Ok(bytes) } else { Err("it has another size than its shape") }
}

/// A chunk as the pool archives it, and the codecs that decode that.
pub fn encode(values: &[u8], item_bytes: usize) -> (Vec<u8>, Vec<Codec>) {
    let mut stored = blosc::encode(values, item_bytes);
    stored.extend(crc32c::crc32c(&stored).to_le_bytes());
    (stored, vec![Codec::Crc32c, Codec::Blosc])
}

/// Reads a stream that must be just as long as `out`. Its checksum is checked at its end.
fn fill(mut stream: impl Read, out: &mut [u8]) -> Result<(), Problem> {
    stream.read_exact(out).map_err(|_| DAMAGED)?;
    stream.read(&mut [0]).ok().filter(|&more| more == 0).map(drop).ok_or(DAMAGED)
}

fn zlib(from: &[u8], out: &mut [u8]) -> Result<(), Problem> {
    fill(ZlibDecoder::new(from), out)
}

/// The decoder gives out nothing until its window is full, and that may be far larger than the chunk.
/// So it is stopped by what it has decoded, and not by what it has given.
fn zstd(mut from: &[u8], mut out: &mut [u8]) -> Result<(), Problem> {
    let most_window = USUAL_ZSTD_WINDOW_BYTES.max(out.len().next_power_of_two() as u64);
    while !from.is_empty() {
        let mut frame = FrameDecoder::new();
        frame.set_max_window_size(most_window);
        frame.init(&mut from).map_err(|_| "it is damaged, or has too large a window")?;
        // One byte more than fits shows that the frame is too long.
        let mut undecoded = out.len() + 1;
        while !frame.is_finished() {
            let step = Some(undecoded.min(ZSTD_STEP_BYTES)).filter(|&it| it > 0).ok_or(DAMAGED)?;
            let strategy = BlockDecodingStrategy::UptoBytes(step);
            frame.decode_blocks(&mut from, strategy).map_err(|_| DAMAGED)?;
            undecoded -= step;
            let count = frame.read(out).map_err(|_| DAMAGED)?;
            out = &mut out[count..];
        }
        if frame.can_collect() > 0 {
            return Err(DAMAGED);
        } else if frame
            .get_checksum_from_data()
            .is_some_and(|it| frame.get_calculated_checksum() != Some(it))
        {
            return Err(BAD_CHECKSUM);
        }
    }
    if out.is_empty() { Ok(()) } else { Err(DAMAGED) }
}

fn strip_checksum(bytes: &mut Vec<u8>, matches: fn(&[u8], u32) -> bool) -> Result<(), Problem> {
    let (data, &sum) = bytes.split_last_chunk().ok_or(DAMAGED)?;
    if !matches(data, u32::from_le_bytes(sum)) {
        return Err(BAD_CHECKSUM);
    }
    bytes.truncate(bytes.len() - CHECKSUM_BYTES);
    Ok(())
}

/// HDF5 sums big-endian words. Before 1.6.3 it summed the machine's, which swaps the bytes of each half.
fn is_fletcher32(data: &[u8], stored: u32) -> bool {
    let fold = |sum: u64| if sum == 0 { 0 } else { (sum - 1) % 0xffff + 1 };
    let (mut low, mut high) = (0, 0);
    for block in data.chunks(1 << 16) {
        for word in block.chunks(2) {
            low += u64::from(word[0]) << 8 | u64::from(*word.get(1).unwrap_or(&0));
            high += low;
        }
        (low, high) = (fold(low), fold(high));
    }
    let sum = (high << 16 | low) as u32;
    stored == sum || stored == sum.swap_bytes().rotate_left(16)
}
