//! How a frame was encoded. It is written at the frame's start, so that each can be decoded alone.

use crate::filter::ROW_WORDS;

pub(crate) const WORD_BYTES: [u8; 4] = [4, 8, 2, 1];
pub(crate) const RECIPE_BYTES: usize = 4;
const MAX_ORDER: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Recipe {
    pub word_bytes: u8,
    /// How many times the word before is subtracted.
    pub along: u8,
    /// How many times the word one row before is.
    pub across: u8,
    pub row_words: u16,
    /// Otherwise the residues are stored as planes.
    pub packed: bool,
    /// A mask comes first, and the rest applies to the words that it leaves.
    pub masked: bool,
    /// Packed words of 32 bits are Rice coded.
    pub rice: bool,
    /// A filter's weights and fill value come first, and the rest applies to its residues.
    pub filtered: bool,
}

impl Recipe {
    pub fn filtered(row_words: u16, masked: bool) -> Self {
        let (packed, rice, filtered) = (true, true, true);
        Self { word_bytes: 4, along: 0, across: 0, row_words, packed, masked, rice, filtered }
    }

    pub fn to_bytes(self) -> [u8; RECIPE_BYTES] {
        let steps = self.along
            | self.across << 2
            | u8::from(self.packed) << 4
            | u8::from(self.masked) << 5
            | u8::from(self.rice) << 6
            | u8::from(self.filtered) << 7;
        let [low, high] = self.row_words.to_le_bytes();
        [self.word_bytes, steps, low, high]
    }

    pub fn from_bytes([word_bytes, steps, low, high]: [u8; RECIPE_BYTES]) -> Option<Self> {
        let (along, across) = (steps & 3, steps >> 2 & 3);
        let [packed, masked, rice, filtered] = [4, 5, 6, 7].map(|bit| steps >> bit & 1 == 1);
        let row_words = u16::from_le_bytes([low, high]);
        let is_known = WORD_BYTES.contains(&word_bytes)
            && along.max(across) <= MAX_ORDER
            && (!filtered || (word_bytes == 4 && ROW_WORDS.contains(&row_words.into())))
            && (!rice || (packed && word_bytes == 4))
            && (across == 0 || row_words > 0);
        is_known.then_some(Self {
            word_bytes,
            along,
            across,
            row_words,
            packed,
            masked,
            rice,
            filtered,
        })
    }
}
