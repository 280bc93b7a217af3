//! Residues with their bytes of equal significance gathered into planes. The high planes are nearly
//! constant, and LZ4 takes them; the low ones are noise, and are kept as they are. Each plane
//! follows its length, as two bytes.

use lz4_flex::block::{compress_into, decompress_into};

use crate::word::Word;

/// Stands in for the length of a plane that is kept as it is.
const VERBATIM: u16 = 0;

/// Says how much of `out` that took.
#[inline(always)]
pub(crate) fn write<W: Word>(residues: &[W], plane: &mut Vec<u8>, out: &mut [u8]) -> Option<usize> {
    plane.resize(residues.len(), 0);
    let mut at = 0;
    for number in 0..W::BYTES {
        for (byte, residue) in plane.iter_mut().zip(residues) {
            *byte = residue.bits_from(8 * number) as u8;
        }
        let (header, body) = out.get_mut(at..)?.split_at_mut_checked(2)?;
        let shrunk = compress_into(plane, body).ok().filter(|&len| len < plane.len());
        header.copy_from_slice(&shrunk.map_or(VERBATIM, |len| len as u16).to_le_bytes());
        if shrunk.is_none() {
            body.get_mut(..plane.len())?.copy_from_slice(plane);
        }
        at += 2 + shrunk.unwrap_or(plane.len());
    }
    Some(at)
}

#[inline(always)]
pub(crate) fn read<W: Word>(
    encoded: &mut &[u8],
    spare_plane: &mut Vec<u8>,
    residues: &mut [W],
) -> Option<()> {
    spare_plane.resize(residues.len(), 0);
    residues.fill(W::default());
    for number in 0..W::BYTES {
        let plane = match u16::from_le_bytes(encoded.split_off(..2)?.try_into().ok()?) {
            VERBATIM => encoded.split_off(..residues.len())?,
            len => {
                let made = decompress_into(encoded.split_off(..usize::from(len))?, spare_plane);
                (made.ok()? == residues.len()).then_some(&spare_plane[..])?
            }
        };
        for (residue, &byte) in residues.iter_mut().zip(plane) {
            *residue = residue.with_bits(8 * number, byte.into());
        }
    }
    Some(())
}
