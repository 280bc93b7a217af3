//! The code's coefficients: what each shard is as a sum of multiples of others. Pure.
//!
//! A symbol is an element of GF(2^16) in the Cantor basis of `reed-solomon-simd`, where the numbers
//! below 256 are a subfield. All coefficients lie in that.
//!
//! Data shard `i` has the point `y = i + 2`, and the parity shards have the points `x` = 0, 1, 255, 254
//! and so on. The coefficient is `y (y + 1) / (x + y)`: a Cauchy matrix with scaled columns, so every square
//! part of it has an inverse. **This is a stored format.** The first two rows are the parity that
//! the library made for releases up to 0.2. No row depends on how many there are, so a shard's name
//! need not say that.

use reed_solomon_simd::engine::GF_MODULUS;
use reed_solomon_simd::engine::tables::{self, ExpLog};

/// One coefficient for each input.
pub(super) type Row = Vec<u8>;

/// The shard at `position`, from the `data` data shards.
pub(super) fn from_data(data: usize, position: usize) -> Row {
    let x = match position.checked_sub(data) {
        None => return (0..data).map(|index| u8::from(index == position)).collect(),
        Some(parity @ 0..2) => parity,
        Some(parity) => 257 - parity,
    };
    assert!(position.max(data + 1) < 256, "the code has 256 points");
    (0..data as u8).map(|index| index + 2).map(|y| over(times(y, y ^ 1), x as u8 ^ y)).collect()
}

/// Each shard in `wanted`, from those at the `given` positions, which differ and are as many as the
/// data shards.
pub(super) fn from_any(given: &[usize], wanted: &[usize]) -> Vec<Row> {
    let data = given.len();
    let mut rows = Vec::from_iter(given.iter().chain(wanted).map(|&at| from_data(data, at)));
    // The column operations that make the given rows the identity turn the others into the answer.
    for step in 0..data {
        let pivot = (step..data).find(|&column| rows[step][column] != 0);
        let pivot = pivot.expect("different shards are independent");
        rows.iter_mut().for_each(|row| row.swap(step, pivot));
        let leading = rows[step].clone();
        for row in &mut rows[step..] {
            let factor = over(row[step], leading[step]);
            row.iter_mut().zip(&leading).for_each(|(it, &lead)| *it ^= times(factor, lead));
            row[step] = factor;
        }
    }
    rows.split_off(data)
}

/// `None` for zero.
pub(super) fn logarithm(coefficient: u8) -> Option<u16> {
    (coefficient != 0).then(|| tables::get_exp_log().log[usize::from(coefficient)])
}

pub(super) fn multiple(coefficient: u8, symbol: u16) -> u16 {
    let ExpLog { exp, log } = tables::get_exp_log();
    logarithm(coefficient).map_or(0, |power| tables::mul(symbol, power, exp, log))
}

fn times(a: u8, b: u8) -> u8 {
    multiple(a, b.into()) as u8
}

fn over(a: u8, b: u8) -> u8 {
    let ExpLog { exp, log } = tables::get_exp_log();
    let power = GF_MODULUS - logarithm(b).expect("the divisor is not zero");
    tables::mul(a.into(), power, exp, log) as u8
}
