//! From words to residues, and back. Each step is a plain loop that becomes vector instructions.
//!
//! A difference of the first order is `word - last`, and one of the second is
//! `word - 2 * last + second_last`. Before the frame's start, words count as zeros.

use crate::recipe::Recipe;
use crate::word::Word;

/// A running sum's loop is unrolled this many times.
const UNROLLED: usize = 8;

/// All three slices have the same length.
#[inline(always)]
pub(crate) fn to_residues<W: Word>(
    recipe: Recipe,
    words: &[W],
    spare: &mut [W],
    residues: &mut [W],
) {
    let mut words = words;
    if recipe.across > 0 {
        subtract(recipe.across, recipe.row_words.into(), words, spare, |word| word);
        words = spare;
    }
    subtract(recipe.along, 1, words, residues, W::zigzag);
}

#[inline(always)]
fn subtract<W: Word>(order: u8, lag: usize, words: &[W], out: &mut [W], finish: impl Fn(W) -> W) {
    let until = |lags: usize| words.len().min(lags * lag);
    let (first, second) = match order {
        0 => (words.len(), words.len()),
        1 => (until(1), words.len()),
        _ => (until(1), until(2)),
    };
    for (out, word) in out[..first].iter_mut().zip(words) {
        *out = finish(*word);
    }
    let twice = |word: W| word.plus(word);
    for ((out, word), &last) in out[first..second].iter_mut().zip(&words[first..]).zip(words) {
        *out = finish(word.minus(if order == 1 { last } else { twice(last) }));
    }
    let earlier = words[first..].iter().zip(words);
    for ((out, word), (&last, &second_last)) in
        out[second..].iter_mut().zip(&words[second..]).zip(earlier)
    {
        *out = finish(word.minus(twice(last)).plus(second_last));
    }
}

#[inline(always)]
pub(crate) fn from_residues<W: Word>(recipe: Recipe, words: &mut [W]) {
    words.iter_mut().for_each(|word| *word = word.unzigzag());
    match recipe.along {
        0 => {}
        1 => sum_along::<W, 1>(words),
        _ => sum_along::<W, 2>(words),
    }
    for _ in 0..recipe.across {
        let mut rows = words.chunks_mut(recipe.row_words.into());
        let mut last = rows.next().unwrap_or_default();
        for row in rows {
            row.iter_mut().zip(last).for_each(|(word, last)| *word = word.plus(*last));
            last = row;
        }
    }
}

/// A running sum, `ORDER` times over in one pass.
#[inline(always)]
fn sum_along<W: Word, const ORDER: usize>(words: &mut [W]) {
    let mut sums = [W::default(); ORDER];
    let mut step = |word: &mut W| {
        for sum in &mut sums {
            *sum = sum.plus(*word);
            *word = *sum;
        }
    };
    let (runs, rest) = words.as_chunks_mut::<UNROLLED>();
    runs.iter_mut().for_each(|run| run.iter_mut().for_each(&mut step));
    rest.iter_mut().for_each(step);
}
