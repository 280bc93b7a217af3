//! The frames of Blosc 1, as Zarr and HDF5 write them. Blosc's own library is C, and trusts its input.
//!
//! A frame is a header, the offset of each block, and the blocks. A block is shuffled, perhaps split into
//! one stream for each byte of an element, and each stream is compressed by itself.

use super::{DAMAGED, Problem, shuffle, zlib, zstd};

const HEADER_BYTES: usize = 16;
const VERSION: u8 = 2;
const BYTE_SHUFFLE: u8 = 0x01;
const VERBATIM: u8 = 0x02;
const BIT_SHUFFLE: u8 = 0x04;
const DELTA: u8 = 0x08;
const NOT_SPLIT: u8 = 0x10;
const LZ4: u8 = 1;
/// Of the frames that are made here.
const BLOCK_BYTES: usize = 256 << 10;
const MOST_STREAMS: usize = 16;
const LEAST_STREAM_BYTES: usize = 128;
/// In BloscLZ a match from further back has two more bytes of distance.
const FAR_DISTANCE: usize = 8191;

type Decompress = fn(&[u8], &mut [u8]) -> Result<(), Problem>;

pub(super) fn decode(frame: &[u8], out: &mut [u8]) -> Result<(), Problem> {
    let &[version, _, flags, item_bytes] = frame.first_chunk().ok_or(DAMAGED)?;
    let (item_bytes, block_bytes) = (usize::from(item_bytes), number_at(frame, 8)?);
    if version != VERSION || flags & DELTA != 0 {
        return Err("it is no frame of Blosc 1");
    } else if number_at(frame, 4)? != out.len() || item_bytes == 0 || block_bytes == 0 {
        return Err(DAMAGED);
    } else if flags & VERBATIM != 0 {
        out.copy_from_slice(frame.get(HEADER_BYTES..HEADER_BYTES + out.len()).ok_or(DAMAGED)?);
        return Ok(());
    }
    let decompress: Decompress = match flags >> 5 {
        0 => |from, out| blosclz(from, out).ok_or(DAMAGED),
        LZ4 => lz4,
        3 => zlib,
        4 => zstd,
        _ => return Err("its compressor is none of blosclz, lz4, zlib and zstd"),
    };
    let may_split = flags & NOT_SPLIT == 0
        && item_bytes <= MOST_STREAMS
        && block_bytes / item_bytes >= LEAST_STREAM_BYTES;
    let mut shuffled = vec![0; block_bytes.min(out.len())];
    for (number, block) in out.chunks_mut(block_bytes).enumerate() {
        let (mut at, shuffled) =
            (number_at(frame, HEADER_BYTES + 4 * number)?, &mut shuffled[..block.len()]);
        let streams = if may_split && block.len() == block_bytes { item_bytes } else { 1 };
        for stream in shuffled.chunks_mut(block.len() / streams) {
            let stored = frame.get(at + 4..at + 4 + number_at(frame, at)?).ok_or(DAMAGED)?;
            at += 4 + stored.len();
            if stored.len() == stream.len() {
                stream.copy_from_slice(stored);
            } else {
                decompress(stored, stream)?;
            }
        }
        if flags & BYTE_SHUFFLE != 0 && item_bytes > 1 {
            shuffle::join_bytes(shuffled, item_bytes, block);
        } else if flags & BIT_SHUFFLE != 0 {
            shuffle::join_bits(shuffled, item_bytes, block);
        } else {
            block.copy_from_slice(shuffled);
        }
    }
    Ok(())
}

/// A frame of shuffled blocks in LZ4. The `values` are not empty, and under 2 GiB.
pub(super) fn encode(values: &[u8], item_bytes: usize) -> Vec<u8> {
    let item_bytes = if item_bytes <= u8::MAX.into() { item_bytes } else { 1 };
    let block_bytes = (BLOCK_BYTES / item_bytes * item_bytes).min(values.len());
    let word = |number: usize| (number as u32).to_le_bytes();
    let mut frame = Vec::with_capacity(HEADER_BYTES + values.len() + values.len() / 1024 + 16);
    frame.extend([VERSION, 1, LZ4 << 5 | NOT_SPLIT | BYTE_SHUFFLE, item_bytes as u8]);
    frame.extend([word(values.len()), word(block_bytes), word(0)].concat());
    frame.resize(HEADER_BYTES + 4 * values.len().div_ceil(block_bytes), 0);
    let mut planes = vec![0; block_bytes];
    for (number, block) in values.chunks(block_bytes).enumerate() {
        let (planes, start) = (&mut planes[..block.len()], word(frame.len()));
        frame[HEADER_BYTES + 4 * number..][..4].copy_from_slice(&start);
        shuffle::split_bytes(block, item_bytes, planes);
        let compressed = lz4_flex::block::compress(planes);
        let stream = if compressed.len() < planes.len() { &compressed } else { &*planes };
        frame.extend(word(stream.len()));
        frame.extend_from_slice(stream);
    }
    // Blosc's own library refuses a frame that is longer than this.
    if frame.len() > HEADER_BYTES + values.len() {
        frame.truncate(HEADER_BYTES);
        frame[2] |= VERBATIM;
        frame.extend_from_slice(values);
    }
    let len = word(frame.len());
    frame[12..HEADER_BYTES].copy_from_slice(&len);
    frame
}

fn number_at(frame: &[u8], at: usize) -> Result<usize, Problem> {
    let bytes = frame.get(at..).and_then(<[u8]>::first_chunk).ok_or(DAMAGED)?;
    Ok(u32::from_le_bytes(*bytes) as usize)
}

fn lz4(from: &[u8], out: &mut [u8]) -> Result<(), Problem> {
    let len = lz4_flex::block::decompress_into(from, out).map_err(|_| DAMAGED)?;
    if len == out.len() { Ok(()) } else { Err(DAMAGED) }
}

/// Each token has a length in its top three bits, or none if literal bytes follow.
fn blosclz(mut from: &[u8], out: &mut [u8]) -> Option<()> {
    let next = |from: &mut &[u8]| from.split_off_first().map(|&byte| usize::from(byte));
    let (mut token, mut done) = (next(&mut from)? & 31, 0);
    loop {
        if token < 32 {
            out.get_mut(done..done + token + 1)?.copy_from_slice(from.split_off(..token + 1)?);
            done += token + 1;
        } else {
            let (mut len, mut more) = ((token >> 5) + 2, if token >> 5 == 7 { 255 } else { 0 });
            while more == 255 {
                more = next(&mut from)?;
                len += more;
            }
            let mut distance = (token & 31) << 8 | next(&mut from)?;
            if distance == FAR_DISTANCE {
                distance += next(&mut from)? << 8 | next(&mut from)?;
            }
            let (start, end) = (done.checked_sub(distance + 1)?, done + len);
            out.get(..end)?;
            while done < end {
                let count = (done - start).min(end - done);
                out.copy_within(start..start + count, done);
                done += count;
            }
        }
        let Some(following) = next(&mut from) else { return (done == out.len()).then_some(()) };
        token = following;
    }
}
