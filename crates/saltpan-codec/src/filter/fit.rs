//! Finding a filter's weights: least squares for those along and those across in turn, on a sample.

use super::{ACROSS, ALONG, MOST_WEIGHT, Weights, is_tame};

const SAMPLES: usize = 768;
/// With fewer, the weights would fit only the sample.
const LEAST_SAMPLES: usize = 64;
const ROUNDS: usize = 4;
/// A prime, so that the samples fall in all rows and columns.
const STRIDE: usize = 7919;

/// The steps around a value, its own first: by rows upwards, and in each to the left.
type Patch = [[f64; ALONG + 1]; ACROSS + 1];

/// `None` if too few values lie clear of the edges and the `fill`, or they are not tame.
pub(crate) fn fit(words: &[u32], row_words: usize, fill: u32) -> Option<Weights> {
    let first = (ACROSS + 1) * row_words;
    let rest = words.len().checked_sub(first).filter(|&rest| rest > 0)?;
    let value = |at: usize| {
        let word = Some(words[at]).filter(|&word| is_tame(word) && word != fill)?;
        Some(f64::from(f32::from_bits(word)))
    };
    let patch = |at: usize| {
        let mut patch = Patch::default();
        for (up, steps) in patch.iter_mut().enumerate() {
            for (left, step) in steps.iter_mut().enumerate() {
                let at = at - up * row_words - left;
                *step = value(at)? - value(at - row_words)?;
            }
        }
        Some(patch).filter(|patch| patch.as_flattened().iter().any(|&step| step != 0.0))
    };
    let places = (0..2 * SAMPLES).map(|nth| first + nth * STRIDE % rest);
    let places = places.filter(|at| at % row_words >= ALONG);
    let patches: Vec<_> = places.filter_map(patch).take(SAMPLES).collect();
    if patches.len() < LEAST_SAMPLES {
        return None;
    }

    let mut errors: Vec<f64> =
        patches.iter().map(|it| it.as_flattened().iter().map(|step| step.abs()).sum()).collect();
    let (mut along, mut across) = ([0.0; ALONG + 1], [0.0; ACROSS + 1]);
    (along[0], along[1]) = (1.0, -1.0);
    for _ in 0..ROUNDS {
        let columns = patches.iter().map(|patch| patch.map(|row| dot(&row, &along)));
        across = whiten(&Vec::from_iter(columns), &mut errors);
        let row = |it: &Patch| std::array::from_fn(|left| dot(&it.map(|row| row[left]), &across));
        along = whiten(&Vec::from_iter(patches.iter().map(row)), &mut errors);
    }
    let weights = Weights {
        along: std::array::from_fn(|nth| -along[nth + 1] as f32),
        across: std::array::from_fn(|nth| -across[nth + 1] as f32),
    };
    weights.along.iter().chain(&weights.across).all(|it| it.abs() <= MOST_WEIGHT).then_some(weights)
}

fn dot<const N: usize>(first: &[f64; N], second: &[f64; N]) -> f64 {
    first.iter().zip(second).map(|(first, second)| first * second).sum()
}

/// The factors, of which the first is one, that leave the least of each sample. Bits go with the logarithm
/// of what is left, so samples count for less as their `errors` were larger. It renews those.
fn whiten<const N: usize>(samples: &[[f64; N]], errors: &mut [f64]) -> [f64; N] {
    let mut sorted = errors.to_vec();
    let usual = *sorted.select_nth_unstable_by(errors.len() * 3 / 4, f64::total_cmp).1;
    let mut products = [[0.0; N]; N];
    for (sample, error) in samples.iter().zip(&*errors) {
        let trust = 1.0 / (error * error + 4.0 * usual * usual + 1e-80);
        for (row, first) in products.iter_mut().zip(sample) {
            row.iter_mut().zip(sample).for_each(|(sum, second)| *sum += trust * first * second);
        }
    }
    // Gauss-Jordan elimination. The ridge settles the factors that the samples leave open.
    let ridge = 1e-10 * products[0][0] + 1e-200;
    (1..N).for_each(|nth| products[nth][nth] += ridge);
    for nth in 1..N {
        let pivot = products[nth].map(|it| it / products[nth][nth]);
        for row in &mut products {
            *row = std::array::from_fn(|at| row[at] - row[nth] * pivot[at]);
        }
        products[nth] = pivot;
    }
    let factors = std::array::from_fn(|nth| if nth == 0 { 1.0 } else { -products[nth][0] });
    errors.iter_mut().zip(samples).for_each(|(error, it)| *error = dot(it, &factors).abs());
    factors
}
