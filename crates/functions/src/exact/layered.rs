//! The exact sums of very many groups that have a few terms each, in vector instructions.

use baton_columns::simd;

use super::{FloatSum, float::two_sum};

const STRIP_GROUPS: usize = 256;

/// The rounded sum of each group. `terms` has the first term of all `groups`, then the second of all, and so on.
pub fn sum_layers(terms: &[f64], groups: usize) -> Vec<f64> {
    let mut sums = vec![0.0; groups];
    for (strip, first) in sums.chunks_mut(STRIP_GROUPS).zip((0..).step_by(STRIP_GROUPS)) {
        simd::vectorised(
            #[inline(always)]
            |_| {
                let [mut highs, mut lows, mut losses] = [[0.0f64; STRIP_GROUPS]; 3];
                // The sum of the first two terms loses nothing.
                let paired = if terms.len() >= 2 * groups { 2 } else { 0 };
                if paired > 0 {
                    let pairs = terms[first..groups].iter().zip(&terms[groups + first..]);
                    for ((high, low), (&one, &other)) in highs.iter_mut().zip(&mut lows).zip(pairs) {
                        (*high, *low) = two_sum(one + 0.0, other);
                    }
                }
                for layer in terms.chunks(groups).skip(paired) {
                    for (((high, low), loss), &term) in
                        highs.iter_mut().zip(&mut lows).zip(&mut losses).zip(&layer[first..])
                    {
                        let (sum, error) = two_sum(*high, term);
                        let (errors, lost) = two_sum(*low, error);
                        (*high, *low, *loss) = (sum, errors, *loss + lost.abs());
                    }
                }
                for (((sum, &high), &low), &loss) in strip.iter_mut().zip(&highs).zip(&lows).zip(&losses) {
                    *sum = round_if_sure(high, low, loss);
                }
            },
        );
    }
    for group in simd::bits(&sums, f64::is_nan).set_indices() {
        let mut sum = FloatSum::default();
        terms[group..].iter().step_by(groups).for_each(|&term| sum.add(term));
        sums[group] = sum.round();
    }
    sums
}

/// The float that every number within about `loss` of `high + low` rounds to, or NaN if there may be several.
#[inline(always)]
fn round_if_sure(high: f64, low: f64, loss: f64) -> f64 {
    let (sum, error) = two_sum(high, low);
    // The second term makes up for the rounding of `error + margin`.
    let margin = 2.0 * loss + 4.0 * f64::EPSILON * error.abs();
    if (loss == 0.0) | (sum + (error + margin) == sum) & (sum + (error - margin) == sum) { sum } else { f64::NAN }
}

#[test]
fn every_four_of_some_awkward_terms_have_their_exact_sum() {
    let sizes =
        [0.0, 1.0, f64::EPSILON / 2.0, f64::EPSILON * 1.5, 1e-40, 1e-300, 5e-324, 1e17, f64::MAX, f64::INFINITY];
    let values = Vec::from_iter(sizes.into_iter().flat_map(|size| [size, -size]).chain([f64::NAN]));
    let groups = values.len().pow(4);
    let term = |layer: u32, group: usize| values[group / values.len().pow(layer) % values.len()];
    let terms = Vec::from_iter((0..4).flat_map(|layer| (0..groups).map(move |group| term(layer, group))));
    for (group, got) in sum_layers(&terms, groups).into_iter().enumerate() {
        let mut sum = FloatSum::default();
        (0..4).for_each(|layer| sum.add(term(layer, group)));
        assert!(got.to_bits() == sum.round().to_bits() || got.is_nan() && sum.round().is_nan(), "group {group}");
    }
}
