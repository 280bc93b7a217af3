//! Taking a fill value out of a frame, so that land does not spoil the prediction of the sea.
//!
//! The mask is the fill value, a count of edges, and the edges: each position at which words turn
//! from values to fill, or back, as 16 bits. The values that are left are encoded side by side.

use crate::packed::GROUP;
use crate::word::Word;

/// The fill value is the commonest of this many samples that equal their neighbour. A few islands need
/// the second number. To miss those would end the mask for all later frames.
const SAMPLES: [usize; 2] = [64, 2048];
const CONVINCING_SAMPLES: usize = 3;
const EDGE_BYTES: usize = size_of::<u16>();

/// Writes the mask to `out`, and the other words to `values`, padded to whole groups. Says how much
/// of `out` that took. There are at most 32,768 words.
#[inline(always)]
pub(crate) fn write<W: Word>(words: &[W], values: &mut Vec<u8>, out: &mut [u8]) -> Option<usize> {
    let fill = guess_fill(words);
    let (header, edges) = out.split_at_mut_checked(W::BYTES + EDGE_BYTES)?;
    let (mut count, mut last_edge, mut carry) = (0, 0, 0);
    values.clear();
    for (start, chunk) in (0..).step_by(64).zip(words.chunks(64)) {
        let is_fill = |(bit, &word): (usize, &W)| u64::from(word == fill) << bit;
        let mask = chunk.iter().enumerate().map(is_fill).fold(0, |mask, bit| mask | bit);
        let mut turns = (mask ^ (mask << 1 | carry)) & u64::MAX >> (64 - chunk.len());
        carry = mask >> 63;
        while turns != 0 {
            let edge = start + turns.trailing_zeros() as usize;
            if count % 2 == 0 {
                values.extend_from_slice(bytemuck::cast_slice(&words[last_edge..edge]));
            }
            *edges.as_chunks_mut().0.get_mut(count)? = (edge as u16).to_le_bytes();
            (count, last_edge, turns) = (count + 1, edge, turns & (turns - 1));
        }
    }
    if count % 2 == 0 {
        values.extend_from_slice(bytemuck::cast_slice(&words[last_edge..]));
    }
    while !values.len().is_multiple_of(GROUP * W::BYTES) {
        values.extend_from_within(values.len() - W::BYTES..);
    }
    header[..W::BYTES].copy_from_slice(bytemuck::bytes_of(&fill));
    header[W::BYTES..].copy_from_slice(&(count as u16).to_le_bytes());
    Some(header.len() + count * EDGE_BYTES)
}

pub(crate) fn guess_fill<W: Word>(words: &[W]) -> W {
    let mut commonest = (0, W::default());
    for samples in SAMPLES {
        // An odd step, so that the samples do not all fall in one column.
        let pairs = words.windows(2).step_by((words.len() / samples) | 1);
        let mut repeated: Vec<W> =
            pairs.filter(|pair| pair[0] == pair[1]).map(|pair| pair[0]).collect();
        repeated.sort_unstable();
        let runs = repeated.chunk_by(W::eq).map(|run| (run.len(), run[0]));
        commonest = runs.max().unwrap_or(commonest);
        if commonest.0 >= CONVINCING_SAMPLES {
            break;
        }
    }
    commonest.1
}

/// The mask of a frame that is being decoded.
pub(crate) struct Mask<'a> {
    fill: &'a [u8],
    edges: &'a [[u8; EDGE_BYTES]],
    frame_len: usize,
}

impl<'a> Mask<'a> {
    /// Moves `encoded` past it. `None` if it is not a mask for a frame of whole words of that size.
    pub fn read(encoded: &mut &'a [u8], word_bytes: usize, frame_len: usize) -> Option<Self> {
        let fill = encoded.split_off(..word_bytes)?;
        let count = u16::from_le_bytes(encoded.split_off(..EDGE_BYTES)?.try_into().ok()?);
        let edges = encoded.split_off(..usize::from(count) * EDGE_BYTES)?.as_chunks().0;
        let mask = Self { fill, edges, frame_len };
        (frame_len.is_multiple_of(word_bytes) && mask.ends().is_sorted()).then_some(mask)
    }

    /// The size of the values that were left, with their padding.
    pub fn values_len(&self) -> usize {
        let starts = std::iter::once(0).chain(self.ends());
        let len: usize = starts.zip(self.ends()).step_by(2).map(|(start, end)| end - start).sum();
        len.next_multiple_of(GROUP * self.fill.len())
    }

    /// Makes the frame from those values.
    #[inline(always)]
    pub fn apply<const WORD_BYTES: usize>(
        &self,
        mut values: &[u8],
        frame: &mut [u8],
    ) -> Option<()> {
        let (fill, mut start) = (<[u8; WORD_BYTES]>::try_from(self.fill).ok()?, 0);
        for (number, end) in self.ends().enumerate() {
            match number % 2 {
                0 => frame[start..end].copy_from_slice(values.split_off(..end - start)?),
                _ => frame[start..end].as_chunks_mut().0.fill(fill),
            }
            start = end;
        }
        Some(())
    }

    /// The byte at which each run ends: first one of values, then one of fill, and so on.
    fn ends(&self) -> impl Iterator<Item = usize> {
        let offset = |&edge: &[u8; _]| usize::from(u16::from_le_bytes(edge)) * self.fill.len();
        self.edges.iter().map(offset).chain([self.frame_len])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_fill_value_of_small_islands_is_found_although_the_first_samples_show_another() {
        let mut words = Vec::from_iter(0..16384u32);
        words[258] = 257;
        words.chunks_exact_mut(257).step_by(4).for_each(|row| row[100..112].fill(1 << 30));
        assert_eq!(guess_fill(&words), 1 << 30);
    }
}
