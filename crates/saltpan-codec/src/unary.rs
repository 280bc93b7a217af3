//! Small numbers in unary, a layer at a time.
//!
//! The first layer has one bit for each number, which says whether it is above zero. The second has one
//! for each that is, which says whether it is above one, and so on. Those are the bits of a unary code,
//! but no bit's place depends on the number before, so a vector does many at once. A layer is whole bytes.

use crate::packed::GROUP;

/// The widest vector, in bytes. One may be loaded from any number.
const SLACK: usize = 64;
const MAX_LAYERS: usize = u8::MAX as usize + 1;

/// Work space for the quotients of a frame's groups.
#[derive(Default)]
pub(crate) struct Quotients {
    numbers: Vec<u8>,
    spare: Vec<u8>,
}

impl Quotients {
    /// Where to put those of up to so many groups.
    #[inline(always)]
    pub fn room(&mut self, groups: usize) -> &mut [[u8; GROUP]] {
        grow(&mut self.numbers, groups).as_chunks_mut().0
    }

    /// Writes those of the first groups, and says how much of `out` that took. See [`sift`].
    #[inline(always)]
    pub fn write<const LANES: usize>(
        &mut self,
        groups: usize,
        out: &mut [u8],
        sift: impl Fn([u8; LANES], &mut [u8; LANES]) -> u64,
    ) -> Option<usize> {
        let (numbers, mut count, mut end) = (&mut self.numbers[..], groups * GROUP, 0);
        while count > 0 {
            numbers[count..count + LANES].fill(0);
            let (layer, mut left) = (out.get_mut(end..)?, 0);
            let places = layer.get_mut(..count.div_ceil(LANES) * (LANES / 8))?;
            for (start, place) in (0..).step_by(LANES).zip(places.chunks_exact_mut(LANES / 8)) {
                let all = numbers.as_mut_ptr();
                // SAFETY: `left` is at most `start`, which is below `count`, and a vector from there was just
                // cleared. The numbers are read before their room is lent.
                let bits = unsafe {
                    sift(all.add(start).cast::<[u8; LANES]>().read(), &mut *all.add(left).cast())
                };
                place.copy_from_slice(&bits.to_le_bytes()[..LANES / 8]);
                left += LANES.min(bits.count_ones() as usize);
            }
            (end, count) = (end + count.div_ceil(8), left);
        }
        Some(end)
    }

    /// Reads those of so many groups, and moves `encoded` past them. See [`spread`].
    #[inline(always)]
    pub fn read<const LANES: usize>(
        &mut self,
        groups: usize,
        encoded: &mut &[u8],
        spread: impl Fn(u64, &[u8; LANES]) -> [u8; LANES],
    ) -> Option<&[[u8; GROUP]]> {
        let (all, mut ends) = (*encoded, [0u32; MAX_LAYERS + 1]);
        let (mut count, mut layers) = (groups * GROUP, 0);
        while count > 0 {
            let (whole, rest) = encoded.split_off(..count.div_ceil(8))?.as_chunks::<8>();
            let ones = whole.iter().map(|&bits| u64::from_le_bytes(bits).count_ones());
            let ones = (ones.sum::<u32>() + padded(rest).count_ones()) as usize;
            count = Some(ones).filter(|&ones| ones <= count)?;
            layers += 1;
            *ends.get_mut(layers)? = (all.len() - encoded.len()) as u32;
        }
        let mut above = grow(&mut self.numbers, groups);
        let mut numbers = grow(&mut self.spare, groups);
        for layer in ends[..=layers].windows(2).rev() {
            let (layer, mut taken) = (&all[layer[0] as usize..layer[1] as usize], 0);
            let (whole, mut outs) = (layer.chunks_exact(LANES / 8), numbers.as_chunks_mut().0);
            let (rest, whole_outs) = (whole.remainder(), outs.split_off_mut(..whole.len())?);
            // So that `taken` is never within a vector of the end.
            let source = above.get(..whole.len() * LANES + LANES)?;
            for (bits, out) in whole.zip(whole_outs) {
                let mut whole = [0; 8];
                whole[..LANES / 8].copy_from_slice(bits);
                let bits = u64::from_le_bytes(whole);
                // SAFETY: each turn adds at most a vector to `taken`.
                *out = spread(bits, unsafe { &*source.as_ptr().add(taken).cast() });
                taken += bits.count_ones() as usize;
            }
            *outs.first_mut()? = spread(padded(rest), source[taken..].first_chunk()?);
            std::mem::swap(&mut above, &mut numbers);
        }
        Some(&above.as_chunks().0[..groups])
    }
}

#[inline(always)]
fn grow(numbers: &mut Vec<u8>, groups: usize) -> &mut [u8] {
    numbers.resize(numbers.len().max(groups * GROUP + SLACK), 0);
    numbers
}

/// Up to eight bytes as a number.
#[inline(always)]
fn padded(bytes: &[u8]) -> u64 {
    bytes.iter().rev().fold(0, |bits, &byte| bits << 8 | u64::from(byte))
}

/// Gives a bit for each number that is above zero, and puts those side by side, each less one.
#[inline(always)]
pub(crate) fn sift(numbers: [u8; 8], out: &mut [u8; 8]) -> u64 {
    let (mut bits, mut above) = (0, 0u64);
    for number in numbers.into_iter().rev() {
        bits = bits << 1 | u64::from(number > 0);
        above = if number > 0 { above << 8 | u64::from(number - 1) } else { above };
    }
    *out = above.to_le_bytes();
    bits
}

/// Undoes [`sift`].
#[inline(always)]
pub(crate) fn spread(bits: u64, above: &[u8; 8]) -> [u8; 8] {
    let mut above = u64::from_le_bytes(*above);
    std::array::from_fn(|lane| {
        let bit = bits >> lane & 1;
        let number = (above as u8).wrapping_add(1) * bit as u8;
        above >>= 8 * bit;
        number
    })
}
