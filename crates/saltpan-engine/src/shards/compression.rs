//! Cheap lossless compression of numeric fields. Pure.
//!
//! An extent is compressed frame by frame, and every frame is given a slot as large as the worst
//! one needs. That wastes a little on a uniform field, but a frame's place follows from its number,
//! so there is no index to store, fetch or lose.
//!
//! Within a frame, each number is replaced by its difference from the one before, and the bytes of
//! equal significance are gathered into planes. The high planes are then nearly constant, and LZ4
//! takes them; the low ones are noise, and are kept as they are.

use std::ops::Range;

use bytes::Bytes;
use saltpan_proto::{FRAME_BYTES, PAGE_BYTES};
use saltpan_runtime::Buffer;

const FRAME: usize = FRAME_BYTES as usize;
/// A smaller saving is not worth decoding for.
const LARGEST_SLOT_BYTES: usize = FRAME / 8 * 7;
/// A block's worth of slots is then whole pages, so that blocks still start where shards do.
const SLOT_STEP_BYTES: usize = 256;
/// The sizes of number that are tried, on this much of the extent.
const WORD_BYTES: [usize; 4] = [4, 8, 2, 1];
const SAMPLE_BYTES: usize = 2 * PAGE_BYTES as usize;
/// Stands in for a plane's compressed length when it is kept as it is.
const VERBATIM: u16 = 0;
/// Other tasks get a turn this often.
const FRAMES_AT_A_TIME: usize = 8;

/// An extent's bytes as its holders keep them.
#[derive(Clone)]
pub(crate) struct Stored {
    pub bytes: Bytes,
    /// How many bytes they stand for.
    pub len: u64,
    /// See [`saltpan_proto::Extent::slot_bytes`].
    pub slot_bytes: Option<u32>,
}

impl Stored {
    pub fn verbatim(bytes: Bytes) -> Self {
        Self { len: bytes.len() as u64, bytes, slot_bytes: None }
    }

    /// Gives up at the first frame that does not shrink, so noise costs almost nothing.
    pub async fn compress(plain: Bytes) -> Self {
        let mut coder = Coder::new();
        let word_bytes = coder.best_word_bytes(&plain[..plain.len().min(SAMPLE_BYTES)]);
        let frame_count = plain.len().div_ceil(FRAME);
        let (mut packed, mut ends) = (None, vec![0]);
        for (number, frame) in plain.chunks(FRAME).enumerate() {
            let encoded = coder.encode(frame, word_bytes);
            if encoded.len() > LARGEST_SLOT_BYTES {
                return Self::verbatim(plain);
            }
            let packed =
                packed.get_or_insert_with(|| Buffer::new(frame_count * LARGEST_SLOT_BYTES));
            let start = ends[number];
            packed[start..start + encoded.len()].copy_from_slice(encoded);
            ends.push(start + encoded.len());
            if (number + 1).is_multiple_of(FRAMES_AT_A_TIME) {
                tokio::task::yield_now().await;
            }
        }
        let longest = ends.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or(0);
        let slot_bytes = longest.next_multiple_of(SLOT_STEP_BYTES);
        match packed.filter(|_| frame_count * slot_bytes < plain.len()) {
            Some(packed) => {
                let bytes = spread(packed, &ends, slot_bytes);
                Self { bytes, len: plain.len() as u64, slot_bytes: Some(slot_bytes as u32) }
            }
            None => Self::verbatim(plain),
        }
    }

    /// Some of the bytes that they stand for.
    pub fn read(&self, bytes: Range<u64>) -> Option<Bytes> {
        let Some(slot_bytes) = self.slot_bytes else {
            return Some(self.bytes.slice(bytes.start as usize..bytes.end as usize));
        };
        let first = bytes.start / FRAME_BYTES * u64::from(slot_bytes);
        expand(&self.bytes[first as usize..], slot_bytes, self.len, bytes)
    }
}

/// Moves frames that lie end to end into their slots, the last first.
fn spread(mut packed: Buffer, ends: &[usize], slot_bytes: usize) -> Bytes {
    for (number, frame) in ends.windows(2).enumerate().rev() {
        let (slot, len) = (number * slot_bytes, frame[1] - frame[0]);
        packed.copy_within(frame[0]..frame[1], slot);
        packed[slot + len..slot + slot_bytes].fill(0);
    }
    packed.truncate((ends.len() - 1) * slot_bytes);
    packed.freeze()
}

/// The `bytes` of an extent of `extent_len`, from its slots, starting with the one that holds the
/// first of them. `None` if they are not what [`Stored::compress`] makes.
pub(super) fn expand(
    slots: &[u8],
    slot_bytes: u32,
    extent_len: u64,
    bytes: Range<u64>,
) -> Option<Bytes> {
    let start = bytes.start - bytes.start % FRAME_BYTES;
    let end = bytes.end.next_multiple_of(FRAME_BYTES).min(extent_len);
    let (mut plain, mut coder) = (Buffer::new((end - start) as usize), Coder::new());
    let mut slots = slots.chunks(slot_bytes as usize);
    for frame in plain.chunks_mut(FRAME) {
        coder.decode(slots.next()?, frame)?;
    }
    Some(plain.freeze().slice((bytes.start - start) as usize..(bytes.end - start) as usize))
}

/// A frame is the size of its numbers as one byte; then each plane after its length as two; then
/// the bytes that make no whole number.
struct Coder {
    planes: Vec<u8>,
    encoded: Vec<u8>,
}

impl Coder {
    fn new() -> Self {
        Self { planes: vec![0; FRAME], encoded: Vec::new() }
    }

    fn best_word_bytes(&mut self, sample: &[u8]) -> usize {
        let best =
            WORD_BYTES.into_iter().min_by_key(|&word_bytes| self.encode(sample, word_bytes).len());
        best.expect("there are sizes to try")
    }

    fn encode(&mut self, frame: &[u8], word_bytes: usize) -> &[u8] {
        let (words, rest) = frame.split_at(frame.len() - frame.len() % word_bytes);
        let planes = &mut self.planes[..words.len()];
        match word_bytes {
            2 => words16::split(words, planes),
            4 => words32::split(words, planes),
            8 => words64::split(words, planes),
            _ => planes.copy_from_slice(words),
        }
        self.encoded.resize(2 * FRAME, 0);
        self.encoded[0] = word_bytes as u8;
        let mut at = 1;
        for plane in planes.chunks((words.len() / word_bytes).max(1)) {
            let (header, body) = self.encoded[at..].split_at_mut(2);
            let shrunk =
                lz4_flex::block::compress_into(plane, body).ok().filter(|&len| len < plane.len());
            header.copy_from_slice(&shrunk.map_or(VERBATIM, |len| len as u16).to_le_bytes());
            if shrunk.is_none() {
                body[..plane.len()].copy_from_slice(plane);
            }
            at += 2 + shrunk.unwrap_or(plane.len());
        }
        self.encoded[at..at + rest.len()].copy_from_slice(rest);
        &self.encoded[..at + rest.len()]
    }

    fn decode(&mut self, mut slot: &[u8], frame: &mut [u8]) -> Option<()> {
        let word_bytes = usize::from(*slot.split_off_first()?);
        WORD_BYTES.contains(&word_bytes).then_some(())?;
        let (words, rest) = frame.split_at_mut(frame.len() - frame.len() % word_bytes);
        let planes = &mut self.planes[..words.len()];
        for plane in planes.chunks_mut((words.len() / word_bytes).max(1)) {
            match u16::from_le_bytes(slot.split_off(..2)?.try_into().ok()?) {
                VERBATIM => plane.copy_from_slice(slot.split_off(..plane.len())?),
                len => {
                    let made = lz4_flex::block::decompress_into(
                        slot.split_off(..usize::from(len))?,
                        plane,
                    );
                    (made.ok()? == plane.len()).then_some(())?;
                }
            }
        }
        match word_bytes {
            2 => words16::join(planes, words),
            4 => words32::join(planes, words),
            8 => words64::join(planes, words),
            _ => words.copy_from_slice(planes),
        }
        rest.copy_from_slice(slot.get(..rest.len())?);
        Some(())
    }
}

/// Between numbers of one size and the planes of their differences. The sign goes to the lowest
/// bit, so that small differences of either sign have zeros at the top. Each step is a loop of its
/// own over a short run, which the compiler turns into vector instructions.
macro_rules! words {
    ($module:ident, $word:ty) => {
        mod $module {
            const SIZE: usize = size_of::<$word>();
            const RUN: usize = 512;

            pub fn split(bytes: &[u8], planes: &mut [u8]) {
                let words = bytes.as_chunks::<SIZE>().0;
                let (mut values, mut coded) = ([0 as $word; RUN + 1], [0 as $word; RUN]);
                for (start, run) in (0..).step_by(RUN).zip(words.chunks(RUN)) {
                    values[0] = values[RUN];
                    for (value, word) in values[1..].iter_mut().zip(run) {
                        *value = <$word>::from_le_bytes(*word);
                    }
                    for at in 0..RUN {
                        let step = values[at + 1].wrapping_sub(values[at]);
                        coded[at] = (step << 1) ^ (step >> (<$word>::BITS - 1)).wrapping_neg();
                    }
                    for plane in 0..SIZE {
                        let out = &mut planes[plane * words.len() + start..][..run.len()];
                        for (byte, code) in out.iter_mut().zip(&coded) {
                            *byte = (code >> (8 * plane)) as u8;
                        }
                    }
                }
            }

            pub fn join(planes: &[u8], bytes: &mut [u8]) {
                let words = bytes.as_chunks_mut::<SIZE>().0;
                let (count, mut value) = (words.len(), 0 as $word);
                for (start, run) in (0..).step_by(RUN).zip(words.chunks_mut(RUN)) {
                    let mut steps = [0 as $word; RUN];
                    for plane in 0..SIZE {
                        for (step, &byte) in
                            steps.iter_mut().zip(&planes[plane * count + start..][..run.len()])
                        {
                            *step |= <$word>::from(byte) << (8 * plane);
                        }
                    }
                    for step in &mut steps {
                        *step = (*step >> 1) ^ (*step & 1).wrapping_neg();
                    }
                    for (word, step) in run.iter_mut().zip(steps) {
                        value = value.wrapping_add(step);
                        *word = value.to_le_bytes();
                    }
                }
            }
        }
    };
}

words!(words16, u16);
words!(words32, u32);
words!(words64, u64);

#[cfg(test)]
mod tests {
    use futures::executor::block_on;
    use proptest::prelude::*;

    use super::*;

    /// A slow wave in numbers of `word_bytes`, with noise in their lowest `noise_bits`.
    fn field(len: usize, word_bytes: usize, noise_bits: u32) -> Bytes {
        let word = |at: u64| {
            let noise =
                xxhash_rust::xxh3::xxh3_64(&at.to_le_bytes()).unbounded_shr(64 - noise_bits);
            (at / 7).wrapping_add(noise).to_le_bytes().into_iter().take(word_bytes)
        };
        (0..).flat_map(word).take(len).collect()
    }

    #[test]
    fn a_field_shrinks_and_noise_is_left_alone() {
        for word_bytes in [2, 4, 8] {
            let smooth =
                block_on(Stored::compress(field(1 << 20, word_bytes, 3 * word_bytes as u32)));
            assert!(smooth.bytes.len() < 600 << 10, "{word_bytes}: {}", smooth.bytes.len());
        }
        assert_eq!(block_on(Stored::compress(field(1 << 20, 8, 64))).slot_bytes, None);
    }

    proptest! {
        #[test]
        fn any_part_reads_back(
            len in 1usize..300_000,
            word_bytes in 1usize..=8,
            noise_bits in 0u32..40,
            (from, to) in any::<(usize, usize)>(),
        ) {
            let plain = field(len, word_bytes, noise_bits);
            let from = from % len;
            let part = from..from + 1 + to % (len - from);
            let stored = block_on(Stored::compress(plain.clone()));
            prop_assert_eq!(stored.read(part.start as u64..part.end as u64), Some(plain.slice(part)));
        }

        #[test]
        fn a_damaged_frame_never_panics(len in 1usize..9000, flips in any::<[(usize, u8); 3]>()) {
            let mut slot = Coder::new().encode(&field(len, 4, 9), 4).to_vec();
            let slot_bytes = slot.len();
            flips.iter().for_each(|&(at, bits)| slot[at % slot_bytes.min(1 + at % 64)] ^= bits);
            expand(&slot, slot_bytes as u32, len as u64, 0..len as u64);
        }
    }
}
