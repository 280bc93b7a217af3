//! Short ways to use arrays of bytes, and contents that can be checked anywhere.

use std::ops::Range;

use saltpan_client::{
    ArrayId, Axis, BeginOptions, Declared, Hints, Index, Intent, Pool, Result, Transaction, TxnId,
};

pub const CHUNK_BYTES: u64 = 1 << 20;
pub const WORD_BYTES: usize = size_of::<u64>();

pub fn index(bytes: &Range<u64>) -> Index {
    Index(vec![Axis::range(bytes.start as i64, bytes.end as i64)])
}

pub fn begin(pool: &Pool, array: ArrayId, intent: Intent) -> Result<Transaction> {
    begin_in(pool, None, array, intent)
}

pub fn begin_in(
    pool: &Pool,
    batch: Option<TxnId>,
    array: ArrayId,
    intent: Intent,
) -> Result<Transaction> {
    let options = BeginOptions { batch, ..BeginOptions::default() };
    pool.begin(&[(Declared { array, intent }, Hints::default())], options)
}

/// The word that belongs at an offset. It is never zero, never repeats, and does not compress.
pub fn word_at(offset: u64) -> u64 {
    let mixed = (offset + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (mixed ^ mixed >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9)
}

fn chunks(bytes: &Range<u64>) -> impl Iterator<Item = (u64, usize)> {
    let starts = bytes.clone().step_by(CHUNK_BYTES as usize);
    starts.map(|start| (start, CHUNK_BYTES.min(bytes.end - start) as usize))
}

/// Writes the pattern to a transaction's one range, which is `bytes`: whole words.
pub fn write_pattern(txn: &Transaction, bytes: &Range<u64>) -> Result<()> {
    let mut chunk = Vec::new();
    for (start, len) in chunks(bytes) {
        chunk.resize(len, 0);
        for (word, offset) in chunk.as_chunks_mut().0.iter_mut().zip((start..).step_by(WORD_BYTES))
        {
            *word = word_at(offset).to_le_bytes();
        }
        txn.write_from(0, start - bytes.start, &chunk)?;
    }
    Ok(())
}

/// Writes the pattern in a transaction of its own.
pub fn commit_pattern(pool: &Pool, array: ArrayId, bytes: &Range<u64>) -> Result<()> {
    let txn = begin(pool, array, Intent::Write(index(bytes)))?;
    write_pattern(&txn, bytes)?;
    txn.commit().map(drop)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Found {
    Pattern,
    Zeros,
    Torn,
}

/// Reads `bytes` in a transaction of its own.
pub fn inspect(pool: &Pool, array: ArrayId, bytes: &Range<u64>) -> Result<Found> {
    let txn = begin(pool, array, Intent::Read(index(bytes)))?;
    let (mut chunk, mut is_pattern, mut is_zeros) = (Vec::new(), true, true);
    for (start, len) in chunks(bytes) {
        chunk.resize(len, 0);
        txn.read_into(0, start - bytes.start, &mut chunk)?;
        for (&word, offset) in chunk.as_chunks().0.iter().zip((start..).step_by(WORD_BYTES)) {
            let word = u64::from_le_bytes(word);
            is_pattern &= word == word_at(offset);
            is_zeros &= word == 0;
        }
    }
    Ok(match (is_pattern, is_zeros) {
        (true, _) => Found::Pattern,
        (_, true) => Found::Zeros,
        _ => Found::Torn,
    })
}
