//! Residues in groups, each as one byte that gives a width, and then that many bits of each.
//! A group of 64-bit words is two such: the low halves, and the high ones.

use bitpacking::{BitPacker, BitPacker1x};

use crate::word::Word;

pub(crate) const GROUP: usize = BitPacker1x::BLOCK_LEN;
const HALF_BITS: usize = u32::BITS as usize;

#[inline(always)]
fn halves<W: Word>() -> impl Iterator<Item = usize> {
    (0..8 * W::BYTES).step_by(HALF_BITS)
}

#[inline(always)]
fn width<W: Word>(group: &[W], bit: usize) -> u8 {
    let any = group.iter().fold(0, |any, word| any | word.bits_from(bit));
    (u32::BITS - any.leading_zeros()) as u8
}

/// What [`write()`] would take.
#[inline(always)]
pub(crate) fn len<W: Word>(residues: &[W]) -> usize {
    let mut len = 0;
    for group in residues.as_chunks::<GROUP>().0 {
        for bit in halves::<W>() {
            len += 1 + BitPacker1x::compressed_block_size(width(group, bit));
        }
    }
    len + residues.len() % GROUP * W::BYTES
}

/// Says how much of `out` that took. Words that make no whole group are kept as they are.
#[inline(always)]
pub(crate) fn write<W: Word>(residues: &[W], mut out: &mut [u8]) -> Option<usize> {
    let (room, (groups, rest)) = (out.len(), residues.as_chunks::<GROUP>());
    for group in groups {
        for bit in halves::<W>() {
            let width = width(group, bit);
            *out.split_off_first_mut()? = width;
            let bits = out.split_off_mut(..BitPacker1x::compressed_block_size(width))?;
            match bytemuck::try_cast_slice::<W, u32>(group) {
                Ok(group) if W::BYTES == size_of::<u32>() => {
                    BitPacker1x::new().compress(group, bits, width)
                }
                _ => {
                    BitPacker1x::new().compress(&group.map(|word| word.bits_from(bit)), bits, width)
                }
            };
        }
    }
    out.split_off_mut(..size_of_val(rest))?.copy_from_slice(bytemuck::cast_slice(rest));
    Some(room - out.len())
}

#[inline(always)]
pub(crate) fn read<W: Word>(encoded: &mut &[u8], residues: &mut [W]) -> Option<()> {
    let (groups, rest) = residues.as_chunks_mut::<GROUP>();
    let mut half = [0; GROUP];
    for group in groups {
        for bit in halves::<W>() {
            let width =
                encoded.split_off_first().filter(|&&width| u32::from(width) <= u32::BITS)?;
            let bits = encoded.split_off(..BitPacker1x::compressed_block_size(*width))?;
            // Words of the packer's own size need no second copy.
            if let Ok(group) = bytemuck::try_cast_slice_mut::<W, u32>(group)
                && W::BYTES == size_of::<u32>()
            {
                BitPacker1x::new().decompress(bits, group, *width);
                continue;
            }
            BitPacker1x::new().decompress(bits, &mut half, *width);
            for (word, bits) in group.iter_mut().zip(half) {
                *word = if bit == 0 { W::default() } else { *word }.with_bits(bit, bits);
            }
        }
    }
    let rest = bytemuck::cast_slice_mut(rest);
    rest.copy_from_slice(encoded.split_off(..rest.len())?);
    Some(())
}
