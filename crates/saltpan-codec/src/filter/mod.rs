//! Prediction of 32-bit floats by a filter that is fitted to them. See journal/fitted-filters.md.
//!
//! A frame is read as rows. A value's *step* is what it adds to the one above it. Some of that follows
//! from the steps above, and the rest is its *surprise*, of which some follows from the surprises to its
//! left. A residue is the bits of the value less those of the prediction. The first row has no steps, and is
//! extrapolated along itself.
//!
//! The order of the operations here is part of the format. IEEE 754 fixes each result unless it is a NaN, and
//! a frame in which any prediction is a NaN is not filtered.

mod fit;

use bytemuck::{bytes_of, pod_read_unaligned};

pub(crate) use self::fit::fit;
use crate::recipe::Recipe;

/// How many surprises to the left are weighed, and how many steps above.
pub(crate) const ALONG: usize = 4;
pub(crate) const ACROSS: usize = 4;
/// Shorter rows are mostly edge, and of longer ones a frame has too few.
pub(crate) const ROW_WORDS: std::ops::RangeInclusive<usize> = 32..=2048;
/// The residue of a fill value, if the filter has one.
pub(crate) const FILLED: u32 = 1 << 31;
/// The bits of the least and the greatest size of a *tame* value other than zero: 2^-100 and 2^100. Below
/// that, arithmetic would soon be subnormal, which is slow on some processors.
const LEAST_SIZE: u32 = 27 << 23;
const MOST_SIZE: u32 = 227 << 23;
const MOST_WEIGHT: f32 = 256.0;

/// As they are stored, nearest first.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Weights {
    pub along: [f32; ALONG],
    pub across: [f32; ACROSS],
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Filter {
    pub weights: Weights,
    pub row_words: usize,
    /// A value that is not predicted. It counts as the one above it, with no surprise.
    pub fill: Option<u32>,
}

/// Work space.
#[derive(Default)]
pub(crate) struct Rows(Vec<f32>);

impl Rows {
    /// Room with any contents, which starts on a cache line.
    pub fn room(&mut self, count: usize) -> &mut [f32] {
        const LINE_WORDS: usize = 16;
        self.0.resize(self.0.len().max(count + LINE_WORDS), 0.0);
        let lead = self.0.as_ptr().align_offset(4 * LINE_WORDS).min(LINE_WORDS);
        &mut self.0[lead..][..count]
    }

    pub fn zeros(&mut self, count: usize) -> &mut [f32] {
        let room = self.room(count);
        room.fill(0.0);
        room
    }
}

/// Does some work with IEEE 754's rounding and subnormal numbers, and with no traps. A program's own thread
/// may have other settings, as after `-ffast-math` or `-ffpe-trap`. It gets those back, and its flags.
pub(crate) fn with_default_floats<T>(work: impl FnOnce() -> T) -> T {
    /// The compiler cannot move arithmetic out of this, past the changes of settings.
    #[inline(never)]
    fn apart<T>(work: impl FnOnce() -> T) -> T {
        std::hint::black_box(std::hint::black_box(work)())
    }
    #[cfg(target_arch = "x86_64")]
    let _settings = crate::x86::DefaultFloats::new();
    apart(work)
}

impl Weights {
    /// What the steps above, nearest first, predict of a step.
    #[inline(always)]
    fn of_steps(&self, steps: [f32; ACROSS]) -> f32 {
        let farthest = self.across[ACROSS - 1] * steps[ACROSS - 1];
        (0..ACROSS - 1).rev().fold(farthest, |sum, nth| self.across[nth].mul_add(steps[nth], sum))
    }

    /// The bits of the predicted value.
    #[inline(always)]
    fn predict(&self, above: f32, of_steps: f32, surprises: [f32; ALONG]) -> u32 {
        let weigh = |sum, nth: usize| self.along[nth].mul_add(surprises[nth], sum);
        (above + (0..ALONG).rev().fold(of_steps, weigh)).to_bits()
    }
}

#[inline(always)]
pub(crate) fn is_tame(word: u32) -> bool {
    let size = word & !(1 << 31);
    (size == 0) | (size.wrapping_sub(LEAST_SIZE) <= MOST_SIZE - LEAST_SIZE)
}

/// The first row so far, without its fill values.
#[derive(Default)]
struct Line {
    last: u32,
    slope: u32,
    has_begun: bool,
}

impl Line {
    fn predict(&self) -> u32 {
        self.last.wrapping_add(self.slope)
    }

    /// Takes in the next word, unless it is a fill value. Gives what it counts as.
    fn push(&mut self, word: Option<u32>) -> f32 {
        if let Some(last) = word {
            let slope = if self.has_begun { last.wrapping_sub(self.last) } else { 0 };
            *self = Self { last, slope, has_begun: true };
        }
        f32::from_bits(self.last)
    }
}

impl Filter {
    /// Whether this processor is quick enough at it for an encoder to choose one.
    pub fn is_quick() -> bool {
        #[cfg(target_arch = "x86_64")]
        return crate::x86::Fma::new().is_some();
        #[cfg(not(target_arch = "x86_64"))]
        false
    }

    /// Writes the weights and any fill value, and says how much of `out` that took.
    pub fn write(&self, out: &mut [u8]) -> usize {
        let (weights, fill) = out.split_at_mut(size_of::<Weights>());
        weights.copy_from_slice(bytes_of(&[self.weights.along, self.weights.across]));
        self.fill.inspect(|it| fill[..4].copy_from_slice(&it.to_le_bytes()));
        weights.len() + self.fill.map_or(0, |_| 4)
    }

    /// Moves `encoded` past it. It has a fill value if the recipe has a mask.
    pub fn read(recipe: Recipe, encoded: &mut &[u8]) -> Option<Self> {
        let [along, across] = pod_read_unaligned(encoded.split_off(..size_of::<Weights>())?);
        let fill = match recipe.masked {
            true => Some(pod_read_unaligned(encoded.split_off(..4)?)),
            false => None,
        };
        Some(Self { weights: Weights { along, across }, row_words: recipe.row_words.into(), fill })
    }

    /// A frame's residues, unless it has a value that the filter cannot take, or filters are not quick here.
    #[cfg_attr(not(target_arch = "x86_64"), allow(unused_variables))]
    pub fn apply<'a>(
        &self,
        frame: &[u8],
        rows: &mut Rows,
        room: &'a mut Vec<u64>,
    ) -> Option<&'a [u8]> {
        #[cfg(target_arch = "x86_64")]
        return crate::x86::Fma::new()?.apply(self, frame.as_chunks().0, rows, room);
        #[cfg(not(target_arch = "x86_64"))]
        None
    }

    /// Also says what each value counts as, for the row below. False if it cannot take one.
    #[cfg(target_arch = "x86_64")]
    pub fn apply_to_first_row(
        &self,
        row: &[[u8; 4]],
        counts_as: &mut [f32],
        residues: &mut [u32],
    ) -> bool {
        let (mut line, mut suits) = (Line::default(), true);
        for ((cell, counts_as), residue) in row.iter().zip(counts_as).zip(residues) {
            let word = Some(u32::from_le_bytes(*cell)).filter(|&word| Some(word) != self.fill);
            *residue = word.map_or(FILLED, |word| word.wrapping_sub(line.predict()));
            *counts_as = line.push(word);
            let clashes = self.fill.is_some() & (*residue == FILLED);
            suits &= !(word.is_some() & clashes);
        }
        suits
    }

    /// Turns the residues of a frame into its values.
    pub fn restore(&self, frame: &mut [u8], rows: &mut Rows) {
        #[cfg(target_arch = "x86_64")]
        if let Some(fma) = crate::x86::Fma::new() {
            return fma.restore(self, frame.as_chunks_mut().0, rows);
        }
        self.restore_in_order(frame.as_chunks_mut().0, rows);
    }

    /// Also says what each value counts as, for the row below.
    pub fn restore_first_row(&self, row: &mut [[u8; 4]], counts_as: &mut [f32]) {
        let mut line = Line::default();
        for (cell, counts_as) in row.iter_mut().zip(counts_as) {
            let residue = u32::from_le_bytes(*cell);
            let fill = self.fill.filter(|_| residue == FILLED);
            let word = fill.unwrap_or(residue.wrapping_add(line.predict()));
            *counts_as = line.push(fill.is_none().then_some(word));
            *cell = word.to_le_bytes();
        }
    }

    pub fn restore_in_order(&self, frame: &mut [[u8; 4]], rows: &mut Rows) {
        let (above, steps) = rows.zeros((1 + ACROSS) * self.row_words).split_at_mut(self.row_words);
        let mut rows = frame.chunks_mut(self.row_words);
        self.restore_first_row(rows.next().unwrap_or_default(), above);
        for row in rows {
            let (steps, mut surprises) = (steps.as_chunks_mut::<ACROSS>().0, [0.0; ALONG]);
            for ((cell, above), steps) in row.iter_mut().zip(&mut *above).zip(steps) {
                let (residue, of_steps) =
                    (u32::from_le_bytes(*cell), self.weights.of_steps(*steps));
                let predicted = self.weights.predict(*above, of_steps, surprises);
                let fill = self.fill.filter(|_| residue == FILLED);
                let word = fill.unwrap_or(residue.wrapping_add(predicted));
                let value = if fill.is_some() { *above } else { f32::from_bits(word) };
                steps.rotate_right(1);
                surprises.rotate_right(1);
                steps[0] = value - *above;
                surprises[0] = if fill.is_some() { 0.0 } else { steps[0] - of_steps };
                (*cell, *above) = (word.to_le_bytes(), value);
            }
        }
    }
}
