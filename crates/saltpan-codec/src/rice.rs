//! A Rice code for 32-bit residues, arranged for vector instructions. See journal/rice-coding.md.
//!
//! Packing gives every residue of a group the width of its largest. Here only the low bits are packed,
//! as many as the group's mean needs. What is left of each residue, its quotient, goes to [`unary`].
//!
//! The bytes are a [`Header`], the groups, the words that make no whole group, and the quotients. A group
//! is one byte, which is zero if all its residues are and else one more than its width, and its low bits.

use bitpacking::{BitPacker, BitPacker1x};

use crate::packed::GROUP;
use crate::unary::{self, Quotients};

pub(crate) const HEADER_BYTES: usize = 4;

/// What a decoder needs to read the quotients before the groups.
pub(crate) struct Header {
    pub nonzero_groups: usize,
    /// The bytes between the header and the quotients.
    pub body_bytes: usize,
}

impl Header {
    pub fn write(&self, out: &mut [u8]) -> Option<()> {
        let fields = [self.nonzero_groups, self.body_bytes].map(|it| u16::try_from(it).ok());
        *out.first_chunk_mut::<HEADER_BYTES>()? = bytemuck::cast([fields[0]?, fields[1]?]);
        Some(())
    }

    /// Moves `encoded` past the header and the body, for a frame of so many groups. Gives the body too.
    pub fn read<'a>(encoded: &mut &'a [u8], groups: usize) -> Option<(Self, &'a [u8])> {
        let fields: [u16; 2] = bytemuck::pod_read_unaligned(encoded.split_off(..HEADER_BYTES)?);
        let [nonzero_groups, body_bytes] = fields.map(usize::from);
        let body = encoded.split_off(..body_bytes)?;
        (nonzero_groups <= groups).then_some((Self { nonzero_groups, body_bytes }, body))
    }
}

/// How many bits of a group of this width lie below its top eight.
#[inline(always)]
pub(crate) fn bits_below_top(width: usize) -> usize {
    width.saturating_sub(8)
}

/// How many of those top bits are packed too, given the sum of the group's tops.
#[inline(always)]
pub(crate) fn packed_top_bits(sum: usize) -> usize {
    ((sum / GROUP) | 1).ilog2() as usize
}

/// Says how much of `out` that took.
#[inline(always)]
pub(crate) fn write(residues: &[u32], quotients: &mut Quotients, out: &mut [u8]) -> Option<usize> {
    let (groups, rest) = residues.as_chunks::<GROUP>();
    let (room, mut nonzero_groups) = (quotients.room(groups.len()), 0);
    let (len, mut body) = (out.len(), out.get_mut(HEADER_BYTES..)?);
    for group in groups {
        let any = group.iter().fold(0, |any, word| any | word);
        if any == 0 {
            *body.split_off_first_mut()? = 0;
            continue;
        }
        let below = bits_below_top((u32::BITS - any.leading_zeros()) as usize);
        let width = below + packed_top_bits(group.iter().map(|it| (it >> below) as usize).sum());
        room[nonzero_groups] = group.map(|word| (word >> width) as u8);
        nonzero_groups += 1;
        *body.split_off_first_mut()? = width as u8 + 1;
        let low = group.map(|word| word & ((1 << width) - 1));
        BitPacker1x::new().compress(&low, body.split_off_mut(..4 * width)?, width as u8);
    }
    body.split_off_mut(..size_of_val(rest))?.copy_from_slice(bytemuck::cast_slice(rest));
    let end = len - body.len();
    let unary_bytes = quotients.write(nonzero_groups, body, unary::sift)?;
    Header { nonzero_groups, body_bytes: end - HEADER_BYTES }.write(out)?;
    Some(end + unary_bytes)
}

#[inline(always)]
pub(crate) fn read(
    encoded: &mut &[u8],
    quotients: &mut Quotients,
    residues: &mut [u32],
) -> Option<()> {
    let (groups, rest) = residues.as_chunks_mut::<GROUP>();
    let (header, mut body) = Header::read(encoded, groups.len())?;
    let mut quotients = quotients.read(header.nonzero_groups, encoded, unary::spread)?;
    for group in groups {
        let Some(width) = body.split_off_first().filter(|&&it| it <= 32)?.checked_sub(1) else {
            group.fill(0);
            continue;
        };
        BitPacker1x::new().decompress(body.split_off(..4 * usize::from(width))?, group, width);
        for (word, &quotient) in group.iter_mut().zip(quotients.split_off_first()?) {
            *word |= u32::from(quotient) << width;
        }
    }
    let rest = bytemuck::cast_slice_mut(rest);
    (body.len() == rest.len()).then(|| rest.copy_from_slice(body))
}
