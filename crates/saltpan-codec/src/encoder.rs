//! Encoding, and the search for a recipe that suits the data.

use bytemuck::{cast_slice, cast_slice_mut, try_cast_slice};
use multiversion::multiversion;

use crate::filter::{self, Filter, Rows, Weights, with_default_floats};
use crate::recipe::{RECIPE_BYTES, Recipe, WORD_BYTES};
use crate::unary::Quotients;
use crate::word::{Word, as_words, with_word};
use crate::{FRAME_BYTES, Grain, LARGEST_ENCODED_BYTES, masked, packed, planes, predict, rice};

/// The sizes of word are tried on this much of a frame.
const SAMPLE_BYTES: usize = 4 << 10;
/// The orders along and across rows that are tried.
const ORDERS: [(u8, u8); 5] = [(1, 0), (2, 0), (0, 1), (1, 1), (2, 2)];
/// A frame's first row has none before it, so longer rows predict too little.
const MAX_ROW_BYTES: u64 = FRAME_BYTES as u64 / 2;
/// A search costs as much as encoding several frames.
const MAX_SEARCHES: u32 = 8;
/// After frames that do not shrink, up to this many are turned down untried.
const MAX_SKIPPED_FRAMES: u32 = 127;
/// Fitting a filter costs as much as encoding twenty frames. So small writes do without, and the wait for
/// the next fit grows fourfold from the first of these numbers of frames to the second.
const FIRST_FIT_FRAMES: u32 = 16;
const MAX_FRAMES_BETWEEN_FITS: u32 = 1024;
/// Each costs as much as encoding four frames. After so many, a filter is given up until the next fit.
const MAX_LOSSES: u32 = 16;

/// Encodes frames that are expected to be alike: those of one extent, or one block.
pub struct Encoder {
    grain: Grain,
    learnt: Learnt,
    searches: u32,
    work: Work,
}

/// What has suited some data so far. An encoder that starts from it is spared a search.
#[derive(Clone, Copy, Debug, Default)]
pub struct Learnt {
    recipe: Option<Recipe>,
    /// The longest that a frame came to just after a search.
    expected_bytes: usize,
    /// How many of the frames that were tried last did not shrink.
    failures: u32,
    /// How many more frames to turn down untried.
    skips_left: u32,
    /// What does better than `recipe`, if anything.
    fitted: Option<Fitted>,
    /// How many whole frames there have been, and how many there were at the last fit.
    frames: u32,
    fitted_at: u32,
}

#[derive(Clone, Copy, Debug)]
struct Fitted {
    recipe: Recipe,
    weights: Weights,
    /// The longest that a frame came to of those on which it was seen to do better than no filter.
    expected_bytes: usize,
    /// On how many it did worse.
    losses: u32,
}

impl Learnt {
    /// For an encoder that is shown samples of a long write. It fits a filter at once.
    pub fn for_samples() -> Self {
        Self { frames: FIRST_FIT_FRAMES, ..Self::default() }
    }

    fn is_fit_due(&self) -> bool {
        let wait =
            self.fitted_at.saturating_mul(3).clamp(FIRST_FIT_FRAMES, MAX_FRAMES_BETWEEN_FITS);
        self.frames.wrapping_sub(self.fitted_at) > wait
    }
}

#[derive(Default)]
struct Work {
    words: Words,
    plane: Vec<u8>,
    quotients: Quotients,
    /// The words that a mask leaves.
    unmasked: Vec<u8>,
    /// The residues that a filter leaves.
    filtered: Vec<u64>,
    rows: Rows,
    encoded: Vec<u8>,
}

#[derive(Default)]
struct Words {
    aligned: Vec<u64>,
    spare: Vec<u64>,
    residues: Vec<u64>,
}

impl Encoder {
    /// An encoder for data like that from which this was `learnt`, if any.
    pub fn new(grain: Grain, learnt: Learnt) -> Self {
        // LZ4 asks for room for its worst case.
        let encoded = vec![0; 2 * FRAME_BYTES];
        let work = Work { encoded, ..Work::default() };
        Self { grain, learnt, searches: 0, work }
    }

    /// Makes it like a new encoder, but keeps its work space.
    pub fn restart(&mut self, grain: Grain, learnt: Learnt) {
        (self.grain, self.learnt, self.searches) = (grain, learnt, 0);
    }

    /// What suits the data so far.
    pub fn learnt(&self) -> Learnt {
        self.learnt
    }

    /// A frame of at most [`FRAME_BYTES`], unless it would take over [`LARGEST_ENCODED_BYTES`].
    /// In a run of such frames, fewer and fewer are tried.
    pub fn encode(&mut self, frame: &[u8]) -> Option<&[u8]> {
        if self.learnt.skips_left > 0 {
            self.learnt.skips_left -= 1;
            return None;
        }
        let failures = self.learnt.failures;
        let len = match frame.len() {
            FRAME_BYTES => with_default_floats(|| self.encode_whole(frame)),
            _ => self.encode_unfiltered(frame),
        };
        if len > LARGEST_ENCODED_BYTES {
            self.learnt.failures = failures.saturating_add(1);
            self.learnt.skips_left = MAX_SKIPPED_FRAMES.min((1 << (failures / 2).min(16)) - 1);
            return None;
        }
        if failures > 0 {
            // The recipe was chosen on noise, so the next frame searches again.
            (self.learnt.failures, self.learnt.expected_bytes) = (0, 0);
        }
        Some(&self.work.encoded[..len])
    }

    fn encode_unfiltered(&mut self, frame: &[u8]) -> usize {
        let Learnt { recipe, expected_bytes, .. } = self.learnt;
        let mut len = recipe.map_or(usize::MAX, |recipe| self.work.encode(recipe, frame));
        if is_unexpected(len, expected_bytes) && self.searches < MAX_SEARCHES {
            self.searches += 1;
            let recipe = self.work.search(frame, self.grain);
            len = self.work.encode(recipe, frame);
            let expected_bytes = expected_bytes.max(len.min(FRAME_BYTES));
            (self.learnt.recipe, self.learnt.expected_bytes) = (Some(recipe), expected_bytes);
        }
        len
    }

    /// Only whole frames are filtered.
    fn encode_whole(&mut self, frame: &[u8]) -> usize {
        self.learnt.frames = self.learnt.frames.wrapping_add(1);
        let (last, is_due) = (self.learnt.fitted, self.learnt.is_fit_due());
        if let Some(fitted) = last.filter(|_| !is_due) {
            let len = self.work.encode_filtered(&fitted, frame);
            if !is_unexpected(len, fitted.expected_bytes) {
                return len;
            }
        }
        let new = is_due.then(|| self.work.fit(frame, self.grain)).flatten();
        if is_due {
            self.learnt.fitted_at = self.learnt.frames;
        }
        let len = self.encode_unfiltered(frame);
        let Some(recipe) = self.learnt.recipe else { return len };
        if last.is_none() && new.is_none() {
            return len;
        }
        // A filter is a little slower than a Rice code, and several times slower than packing alone. It must
        // save more to be taken up than to be kept.
        let to_begin = if recipe.packed && !recipe.rice { 8 } else { 2 };
        let sixty_fourths = if last.is_some() { to_begin / 4 } else { to_begin };
        let most_bytes = len.min(FRAME_BYTES) / 64 * (64 - sixty_fourths);
        let best = self.work.best_filter(frame, last.into_iter().chain(new), most_bytes);
        let is_on_trial = |it: &Fitted| it.losses < MAX_LOSSES && !is_due;
        let loser = last.filter(is_on_trial).map(|it| Fitted { losses: it.losses + 1, ..it });
        self.learnt.fitted = best.or(loser);
        match best {
            Some(best) => self.work.encode_filtered(&best, frame),
            None => self.work.encode(recipe, frame),
        }
    }
}

/// Whether the data has changed its nature: from land to sea, say.
fn is_unexpected(len: usize, expected_bytes: usize) -> bool {
    len > expected_bytes + expected_bytes / 8
}

impl Work {
    /// Settles the word, then the prediction, then the way to store.
    fn search(&mut self, frame: &[u8], Grain { item_bytes, row_bytes }: Grain) -> Recipe {
        let plain = |word_bytes| Recipe {
            word_bytes,
            along: 1,
            across: 0,
            row_words: 0,
            packed: false,
            masked: false,
            rice: false,
            filtered: false,
        };
        let middle = frame.len() / 2 / SAMPLE_BYTES * SAMPLE_BYTES;
        let sample = &frame[middle..frame.len().min(middle + SAMPLE_BYTES)];
        let plain = match WORD_BYTES.into_iter().find(|&bytes| u64::from(bytes) == item_bytes) {
            // An array of bytes may hold anything.
            Some(word_bytes) if word_bytes > 1 => plain(word_bytes),
            _ => least(WORD_BYTES.map(plain), |recipe| self.encode(recipe, sample)),
        };

        let word_bytes = u64::from(plain.word_bytes);
        let has_rows = (word_bytes + 1..=MAX_ROW_BYTES).contains(&row_bytes)
            && row_bytes.is_multiple_of(word_bytes);
        let row_words = if has_rows { (row_bytes / word_bytes) as u16 } else { 0 };
        let predictions = (ORDERS.into_iter().filter(|&(_, across)| has_rows || across == 0))
            .map(|(along, across)| Recipe { along, across, row_words, packed: true, ..plain });
        let packed = least(predictions, |recipe| {
            with_word!(recipe.word_bytes, packed_len(self, recipe, frame))
        });

        // A mask and a Rice code are a little slower, and planes several times, so they must be
        // smaller by more.
        let mut cost = |recipe: Recipe| {
            let len = self.encode(recipe, frame);
            let slower = u8::from(recipe.masked) + 2 * u8::from(recipe.rice);
            let sixty_fourths = if recipe.packed { usize::from(slower) } else { 4 };
            len.saturating_add(len / 64 * sixty_fourths)
        };
        let masked = [1, 2].map(|along| Recipe { along, packed: true, masked: true, ..plain });
        let packed = least([packed].into_iter().chain(masked), &mut cost);
        let rice = (packed.word_bytes == 4).then_some(Recipe { rice: true, ..packed });
        least([packed, plain].into_iter().chain(rice), cost)
    }

    fn fit(&mut self, frame: &[u8], Grain { item_bytes, row_bytes }: Grain) -> Option<Fitted> {
        let row_words = u16::try_from(row_bytes / 4).ok()?;
        if item_bytes != 4 || !filter::ROW_WORDS.contains(&row_words.into()) || !Filter::is_quick()
        {
            return None;
        }
        let words = aligned::<u32>(frame, &mut self.words.aligned);
        let weights = filter::fit(words, row_words.into(), masked::guess_fill(words))?;
        Some(Fitted {
            recipe: Recipe::filtered(row_words, false),
            weights,
            expected_bytes: 0,
            losses: 0,
        })
    }

    /// The best of some filters, each with and without a mask, if it takes less than `most_bytes`.
    fn best_filter(
        &mut self,
        frame: &[u8],
        filters: impl Iterator<Item = Fitted>,
        most_bytes: usize,
    ) -> Option<Fitted> {
        let (mut best, mut least_cost, mut expected_bytes) = (None, most_bytes, 0);
        for filter in filters {
            expected_bytes = expected_bytes.max(filter.expected_bytes);
            for masked in [filter.recipe.masked, !filter.recipe.masked] {
                let tried = Fitted { recipe: Recipe { masked, ..filter.recipe }, ..filter };
                let len = self.encode_filtered(&tried, frame);
                // One frame of open sea does not end the need for a mask.
                let cost =
                    len.saturating_add(len / 64 * usize::from(masked != filter.recipe.masked));
                if cost < least_cost {
                    let expected_bytes = expected_bytes.max(len);
                    (best, least_cost) = (Some(Fitted { expected_bytes, ..tried }), cost);
                }
            }
        }
        best
    }

    /// Fills `encoded`, and says how far. That is `usize::MAX` if it does not fit.
    fn encode(&mut self, recipe: Recipe, frame: &[u8]) -> usize {
        self.encoded[..RECIPE_BYTES].copy_from_slice(&recipe.to_bytes());
        self.encode_words(recipe, frame, RECIPE_BYTES)
    }

    /// Likewise, and also if the filter cannot take the frame.
    fn encode_filtered(&mut self, &Fitted { recipe, weights, .. }: &Fitted, frame: &[u8]) -> usize {
        let guess = || masked::guess_fill(aligned::<u32>(frame, &mut self.words.aligned));
        let fill = recipe.masked.then(guess);
        let filter = Filter { weights, row_words: recipe.row_words.into(), fill };
        self.encoded[..RECIPE_BYTES].copy_from_slice(&recipe.to_bytes());
        let start = RECIPE_BYTES + filter.write(&mut self.encoded[RECIPE_BYTES..]);
        let mut room = std::mem::take(&mut self.filtered);
        let residues = filter.apply(frame, &mut self.rows, &mut room);
        let len =
            residues.map_or(usize::MAX, |residues| self.encode_words(recipe, residues, start));
        self.filtered = room;
        len
    }

    /// Likewise, from `start` on.
    fn encode_words(&mut self, recipe: Recipe, frame: &[u8], start: usize) -> usize {
        if !recipe.masked {
            return self.encode_residues(recipe, frame, start).unwrap_or(usize::MAX);
        }
        let mask_len = with_word!(recipe.word_bytes, mask(self, frame, start));
        let values = std::mem::take(&mut self.unmasked);
        let end = mask_len.and_then(|len| self.encode_residues(recipe, &values, start + len));
        self.unmasked = values;
        end.unwrap_or(usize::MAX)
    }

    /// Fills `encoded` from `start` on, and says how far.
    fn encode_residues(&mut self, recipe: Recipe, frame: &[u8], start: usize) -> Option<usize> {
        #[cfg(target_arch = "x86_64")]
        if let Some(one_pass) = crate::x86::OnePass::new(recipe, frame.len()) {
            let out = &mut self.encoded[start..];
            return Some(start + one_pass.encode(frame, &mut self.quotients, out)?);
        }
        Some(start + with_word!(recipe.word_bytes, encode(self, recipe, frame, start))?)
    }
}

fn least(
    recipes: impl IntoIterator<Item = Recipe>,
    mut cost: impl FnMut(Recipe) -> usize,
) -> Recipe {
    let costed = recipes.into_iter().map(|recipe| (cost(recipe), recipe));
    costed.min_by_key(|&(cost, _)| cost).expect("there is always a recipe to try").1
}

/// `None` for single bytes, whose positions a mask cannot hold, and for a frame that ends in part of
/// a word.
#[multiversion(targets("x86_64+avx2"))]
fn mask<W: Word>(work: &mut Work, frame: &[u8], start: usize) -> Option<usize> {
    if W::BYTES == 1 || !frame.len().is_multiple_of(W::BYTES) {
        return None;
    }
    let words = aligned::<W>(frame, &mut work.words.aligned);
    masked::write(words, &mut work.unmasked, &mut work.encoded[start..])
}

/// A frame is its recipe, perhaps a mask, its residues, and the bytes that make no whole word.
#[multiversion(targets("x86_64+avx2"))]
fn encode<W: Word>(work: &mut Work, recipe: Recipe, frame: &[u8], start: usize) -> Option<usize> {
    let residues = work.words.residues::<W>(recipe, frame);
    let body = &mut work.encoded[start..];
    let len = match recipe.packed {
        true if recipe.rice => rice::write(cast_slice(residues), &mut work.quotients, body)?,
        true => packed::write(residues, body)?,
        false => planes::write(residues, &mut work.plane, body)?,
    };
    let rest = &frame[size_of_val(residues)..];
    body.get_mut(len..len + rest.len())?.copy_from_slice(rest);
    Some(len + rest.len())
}

#[multiversion(targets("x86_64+avx2"))]
fn packed_len<W: Word>(work: &mut Work, recipe: Recipe, frame: &[u8]) -> usize {
    packed::len(work.words.residues::<W>(recipe, frame))
}

impl Words {
    #[inline(always)]
    fn residues<W: Word>(&mut self, recipe: Recipe, frame: &[u8]) -> &[W] {
        let count = frame.len() / W::BYTES;
        let words = aligned(&frame[..count * W::BYTES], &mut self.aligned);
        let residues = as_words(&mut self.residues, count);
        predict::to_residues(recipe, words, as_words(&mut self.spare, count), residues);
        residues
    }
}

/// Whole words, copied to `room` if they are not aligned where they lie.
#[inline(always)]
fn aligned<'a, W: Word>(bytes: &'a [u8], room: &'a mut Vec<u64>) -> &'a [W] {
    try_cast_slice(bytes).unwrap_or_else(|_| {
        let words = as_words::<W>(room, bytes.len() / W::BYTES);
        cast_slice_mut(words).copy_from_slice(bytes);
        words
    })
}
