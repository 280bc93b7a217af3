//! Rows of numbers, stored by column as differences, with repeats counted. So the rows of a regular
//! lattice take a few bytes for each column, however many they are.

use bytes::Bytes;

use crate::codec;

/// A few bytes must not become any amount of memory.
const MAX_NUMBERS: usize = 1 << 20;

/// The `rows` follow each other, and have `width` numbers each. Each difference is doubled. If it repeats,
/// it is made odd, and followed by its count.
pub(crate) fn encode(rows: &[u64], width: usize) -> Bytes {
    let mut numbers = Vec::<i128>::new();
    for column in 0..width {
        let (mut last, mut at) = (0u64, column);
        while let Some(first) = rows.get(at) {
            let (step, mut count) = (first.wrapping_sub(last), 0);
            while rows.get(at) == Some(&last.wrapping_add(step)) {
                (last, at, count) = (rows[at], at + width, count + 1);
            }
            numbers.push(2 * i128::from(step as i64) + i128::from(count > 1));
            numbers.extend((count > 1).then_some(count));
        }
    }
    codec::encode(&numbers)
}

/// Gives `count` rows back. `None` if they are malformed.
pub(crate) fn decode(columns: &[u8], count: usize, width: usize) -> Option<Vec<u64>> {
    let mut numbers = codec::decode::<Vec<i128>>(columns).ok()?.into_iter();
    let mut rows = vec![0; count.checked_mul(width).filter(|&it| it <= MAX_NUMBERS)?];
    for column in 0..width.min(rows.len()) {
        let (mut value, mut at) = (0u64, column);
        while at < rows.len() {
            let number = numbers.next()?;
            let repeats = if number & 1 == 1 { numbers.next()? } else { 1 };
            for _ in 0..repeats as usize {
                value = value.wrapping_add((number >> 1) as u64);
                *rows.get_mut(at)? = value;
                at += width;
            }
        }
    }
    Some(rows)
}
