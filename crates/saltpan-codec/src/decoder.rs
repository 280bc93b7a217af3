//! Decoding, which trusts nothing in what it is given.

use bytemuck::{cast_slice, cast_slice_mut, try_cast_slice_mut};
use multiversion::multiversion;

use crate::filter::{Filter, Rows, with_default_floats};
use crate::masked::Mask;
use crate::recipe::{RECIPE_BYTES, Recipe};
use crate::unary::Quotients;
use crate::word::{Word, as_words, with_word};
use crate::{FRAME_BYTES, packed, planes, predict, rice};

/// Decodes frames, in any order.
#[derive(Default)]
pub struct Decoder {
    aligned: Vec<u64>,
    plane: Vec<u8>,
    quotients: Quotients,
    unmasked: Vec<u8>,
    rows: Rows,
}

impl Decoder {
    /// Fills `frame`, which is as long as the one that was encoded, and moves `encoded` past it.
    /// `None` if that is not what an [`Encoder`](crate::Encoder) makes.
    pub fn decode(&mut self, encoded: &mut &[u8], frame: &mut [u8]) -> Option<()> {
        let recipe = Recipe::from_bytes(encoded.split_off(..RECIPE_BYTES)?.try_into().ok()?)?;
        if !recipe.filtered {
            return self.decode_words(recipe, encoded, frame);
        }
        let filter = Filter::read(recipe, encoded).filter(|_| frame.len() == FRAME_BYTES)?;
        self.decode_words(recipe, encoded, frame)?;
        with_default_floats(|| filter.restore(frame, &mut self.rows));
        Some(())
    }

    fn decode_words(
        &mut self,
        recipe: Recipe,
        encoded: &mut &[u8],
        frame: &mut [u8],
    ) -> Option<()> {
        if !recipe.masked {
            return self.decode_residues(recipe, encoded, frame);
        }
        let mask = Mask::read(encoded, recipe.word_bytes.into(), frame.len())?;
        let mut values = std::mem::take(&mut self.unmasked);
        values.resize(values.len().max(mask.values_len()), 0);
        self.decode_residues(recipe, encoded, &mut values[..mask.values_len()])?;
        let applied = match recipe.word_bytes {
            2 => mask.apply::<2>(&values, frame),
            4 => mask.apply::<4>(&values, frame),
            _ => mask.apply::<8>(&values, frame),
        };
        self.unmasked = values;
        applied
    }

    fn decode_residues(
        &mut self,
        recipe: Recipe,
        encoded: &mut &[u8],
        frame: &mut [u8],
    ) -> Option<()> {
        #[cfg(target_arch = "x86_64")]
        if let Some(one_pass) = crate::x86::OnePass::new(recipe, frame.len()) {
            return one_pass.decode(encoded, &mut self.quotients, frame);
        }
        with_word!(recipe.word_bytes, decode(self, recipe, encoded, frame))
    }
}

#[multiversion(targets("x86_64+avx2"))]
fn decode<W: Word>(
    work: &mut Decoder,
    recipe: Recipe,
    encoded: &mut &[u8],
    frame: &mut [u8],
) -> Option<()> {
    let count = frame.len() / W::BYTES;
    let (whole, rest) = frame.split_at_mut(count * W::BYTES);
    if let Ok(words) = try_cast_slice_mut::<_, W>(whole) {
        decode_words(recipe, encoded, &mut work.plane, &mut work.quotients, words)?;
    } else {
        let words = as_words::<W>(&mut work.aligned, count);
        decode_words(recipe, encoded, &mut work.plane, &mut work.quotients, words)?;
        whole.copy_from_slice(cast_slice(words));
    }
    rest.copy_from_slice(encoded.split_off(..rest.len())?);
    Some(())
}

#[inline(always)]
fn decode_words<W: Word>(
    recipe: Recipe,
    encoded: &mut &[u8],
    plane: &mut Vec<u8>,
    quotients: &mut Quotients,
    words: &mut [W],
) -> Option<()> {
    match recipe.packed {
        true if recipe.rice => rice::read(encoded, quotients, cast_slice_mut(words))?,
        true => packed::read(encoded, words)?,
        false => planes::read(encoded, plane, words)?,
    }
    predict::from_residues(recipe, words);
    Some(())
}
