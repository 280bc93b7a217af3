//! Encoding, and the search for a recipe that suits the data.

use bytemuck::{cast_slice, cast_slice_mut, try_cast_slice};
use multiversion::multiversion;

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
}

#[derive(Default)]
struct Work {
    words: Words,
    plane: Vec<u8>,
    quotients: Quotients,
    /// The words that a mask leaves.
    unmasked: Vec<u8>,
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
        let Learnt { recipe, expected_bytes, failures, .. } = self.learnt;
        let mut len = recipe.map_or(usize::MAX, |recipe| self.work.encode(recipe, frame));
        // The data has changed its nature: from land to sea, say.
        if len > expected_bytes + expected_bytes / 8 && self.searches < MAX_SEARCHES {
            self.searches += 1;
            let recipe = self.work.search(frame, self.grain);
            len = self.work.encode(recipe, frame);
            let expected_bytes = expected_bytes.max(len.min(FRAME_BYTES));
            (self.learnt.recipe, self.learnt.expected_bytes) = (Some(recipe), expected_bytes);
        }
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

    /// Fills `encoded`, and says how far. That is `usize::MAX` if it does not fit.
    fn encode(&mut self, recipe: Recipe, frame: &[u8]) -> usize {
        self.encoded[..RECIPE_BYTES].copy_from_slice(&recipe.to_bytes());
        if !recipe.masked {
            return self.encode_residues(recipe, frame, RECIPE_BYTES).unwrap_or(usize::MAX);
        }
        let mask_len = with_word!(recipe.word_bytes, mask(self, frame));
        let values = std::mem::take(&mut self.unmasked);
        let end =
            mask_len.and_then(|len| self.encode_residues(recipe, &values, RECIPE_BYTES + len));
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
fn mask<W: Word>(work: &mut Work, frame: &[u8]) -> Option<usize> {
    if W::BYTES == 1 || !frame.len().is_multiple_of(W::BYTES) {
        return None;
    }
    let words = aligned::<W>(frame, &mut work.words.aligned);
    masked::write(words, &mut work.unmasked, &mut work.encoded[RECIPE_BYTES..])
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
