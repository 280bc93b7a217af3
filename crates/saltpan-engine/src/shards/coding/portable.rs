//! Sums of multiples of shards on any processor, by the library's multiplication. Pure.

use reed_solomon_simd::engine::{DefaultEngine, Engine, utils};

use super::matrix::{self, Row};

/// 32 symbols: their low bytes, and then their high bytes.
pub(super) type Symbols = [u8; 64];

/// The work goes strip by strip, so that it stays in the processor's cache.
const STRIP: usize = 64;

/// Makes each output the sum of the inputs, weighted by its row. All are equally long.
pub(super) fn combine(rows: &[Row], inputs: &[&[Symbols]], outputs: &mut [&mut [Symbols]]) {
    let (engine, mut term, len) = (DefaultEngine::new(), [[0; 64]; STRIP], inputs[0].len());
    for strip in (0..len).step_by(STRIP).map(|start| start..len.min(start + STRIP)) {
        for (row, output) in rows.iter().zip(&mut *outputs) {
            let (sum, term) = (&mut output[strip.clone()], &mut term[..strip.len()]);
            sum.fill([0; 64]);
            for (&coefficient, input) in row.iter().zip(inputs) {
                let Some(power) = matrix::logarithm(coefficient) else { continue };
                term.copy_from_slice(&input[strip.clone()]);
                engine.mul(term, power);
                utils::xor(sum, term);
            }
        }
    }
}
