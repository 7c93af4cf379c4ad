//! Functions and sums of floats at each level of SIMD, against one value at a time.

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::simd::{self, Cuts, Cutter, RunSum, STEP_ROWS, at_each_level};

const ODD: [f64; 11] = [0.0, -0.0, 5e-324, 1e-300, 1e-77, 1e77, -744.0, f64::MAX, f64::INFINITY, f64::NAN, -f64::NAN];

fn bits(values: &[f64]) -> Vec<u64> {
    values.iter().map(|value| one_nan(*value).to_bits()).collect()
}

fn one_nan(value: f64) -> f64 {
    if value.is_nan() { f64::NAN } else { value }
}

#[test]
fn exp_and_ln_are_nearly_always_the_nearest_float() {
    type Function = fn(f64) -> f64;
    let mut random = StdRng::seed_from_u64(1);
    let pairs: [(Function, Function); 4] =
        [(simd::exp, pxfm::f_exp), (simd::ln, pxfm::f_log), (simd::log2, pxfm::f_log2), (simd::log10, pxfm::f_log10)];
    for (at, (own, nearest)) in pairs.into_iter().enumerate() {
        let mut misses = 0;
        for _ in 0..100_000 {
            let x = random.random_range(-750.0..750.0) / 2f64.powi(random.random_range(0..12));
            let x = if at == 0 { x } else { f64::from_bits(x.exp().to_bits() ^ random.random_range(0..1 << 40)) };
            let distance = one_nan(own(x)).to_bits().abs_diff(one_nan(nearest(x)).to_bits());
            assert!(distance <= 1, "function {at} of {x:e}");
            misses += distance;
        }
        assert!(misses < 1500, "function {at}: {misses}");
    }
    assert!((0..=22).all(|power| simd::log10(10f64.powi(power)) == f64::from(power)));
    assert!((-1000..=1000).all(|power| simd::log2(2f64.powi(power)) == f64::from(power)));
    assert_eq!(
        [simd::exp(0.0), simd::exp(1.0), simd::ln(1.0), simd::ln(std::f64::consts::E)],
        [1.0, std::f64::consts::E, 0.0, 1.0]
    );
}

#[test]
fn vectors_of_usual_values_have_the_powers_and_logarithms_of_single_ones() {
    let mut random = StdRng::seed_from_u64(1);
    let edges = [699.0, 700.0, 709.0, 745.0, 1.0, 1e-17, f64::MIN_POSITIVE, 2.0 * f64::MIN_POSITIVE, f64::MAX];
    for around in edges.into_iter().chain([1e-9, 0.2, 19.0]).flat_map(|edge| [edge, -edge]) {
        let values = Vec::from_iter((0..259).map(|_| around * random.random_range(0.999..1.001)));
        let singles = [simd::exp, simd::ln, simd::log2, simd::log10, simd::tanh];
        for (name, single) in ["exp", "ln", "log2", "log10", "tanh"].into_iter().zip(singles) {
            at_each_level(|| {
                let mut all = values.clone();
                simd::slice_kernel(name).unwrap()(&mut all, &[]);
                assert_eq!(bits(&all), bits(&simd::map(&values, single)), "{name} of {around:e}");
            });
        }
    }
}

#[test]
fn tanh_is_beside_the_librarys() {
    let mut random = StdRng::seed_from_u64(1);
    let usual = super::seeds(200_000).map(|_| random.random_range(-30.0..30.0) / 2f64.powi(random.random_range(0..40)));
    for x in usual.chain(ODD) {
        let (got, want) = (one_nan(simd::tanh(x)), one_nan(libm::tanh(x)));
        assert!(got.to_bits().abs_diff(want.to_bits()) <= 2 && (got.abs() <= 1.0 || x.is_nan()), "{x:e}: {got:e}");
    }
}

#[test]
fn powers_in_vectors_have_the_bits_of_single_ones() {
    for seed in super::seeds(1500) {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut any = |kind: u64| match kind % 6 {
            _ if random.random_bool(0.01) => *ODD.choose(random).unwrap(),
            0 => random.random_range(-3.0..3.0),
            1 => f64::from(random.random_range(-20..20)),
            2 => 1.0 + random.random_range(-1.0..1.0) / 2f64.powi(random.random_range(0..40)),
            3 => random.random_range(-700.0..700.0f64).exp(),
            4 => f64::from(random.random_range(-40_000..40_000)) / 8.0,
            _ => random.random_range(0.0..1e6),
        };
        let [bases, exponents] = [seed, seed / 6].map(|kind| Vec::from_iter((0..1001).map(|_| any(kind))));
        let want = bits(&Vec::from_iter(bases.iter().zip(&exponents).map(|(&x, &y)| simd::power(x, y))));
        at_each_level(|| {
            let mut got = bases.clone();
            simd::slice_kernel("power").unwrap()(&mut got, &exponents);
            let wrong = bits(&got).iter().zip(&want).position(|(got, want)| got != want);
            assert_eq!(wrong.map(|row| (bases[row], exponents[row])), None);
        });
    }
}

/// Whether finite terms add up to exactly zero.
fn cancel_out(terms: impl Iterator<Item = f64>) -> bool {
    let mut by_exponent = [0i128; 2048];
    for term in terms {
        let (exponent, fraction) = (term.abs().to_bits() as usize >> 52, term.to_bits() & ((1 << 52) - 1));
        by_exponent[exponent.max(1)] += term.signum() as i128 * i128::from(fraction | u64::from(exponent > 0) << 52);
    }
    by_exponent.iter().try_fold(0, |carry, sum| ((carry + sum) % 2 == 0).then_some((carry + sum) / 2)) == Some(0)
}

#[test]
fn a_condensed_run_has_exactly_the_same_sum() {
    for seed in super::seeds(300) {
        let random = &mut StdRng::seed_from_u64(seed);
        let top: u64 = *[0, 1, 420, 590, 592, 1023, 1023, 1023, 1490, 1495, 2030, 2047].choose(random).unwrap();
        let (spread, signs) = (*[0, 8, 30, 40, 60, 130, 180, 2000].choose(random).unwrap(), random.random_range(0..3));
        let mut starts = vec![0];
        for _ in 0..random.random_range(1..6) {
            starts.push(starts[starts.len() - 1] + [0, 1, 63, 64, 1000, 40_000].choose(random).unwrap());
        }
        // The first terms choose anchors that the later ones only just fit, or only just do not.
        let dip = random.random_range(0..12);
        let terms = Vec::from_iter((0..starts[starts.len() - 1]).map(|row| {
            let exponent = top.saturating_sub(random.random_range(0..=spread) + if row < 64 { dip } else { 0 });
            let fraction = !(random.random::<u64>() >> random.random_range(0..64)) & ((1 << 52) - 1);
            f64::from_bits([0, 1, random.random::<u64>()][signs] << 63 | exponent << 52 | fraction)
        }));
        let tile_rows = *[7, 256, 1 << 20].choose(random).unwrap();
        at_each_level(|| {
            let mut sum = RunSum::default();
            for ends in starts.windows(2) {
                let got = &mut Vec::new();
                for tile in terms[ends[0] as usize..ends[1] as usize].chunks(tile_rows) {
                    simd::vectorised(|simd| sum.add(simd, tile, got));
                }
                sum.finish(got);
                let [(got, got_odd), (want, want_odd)]: [(Vec<f64>, Vec<f64>); 2] =
                    [&got[..], &terms[ends[0] as usize..ends[1] as usize]]
                        .map(|all| all.iter().partition(|it| it.is_finite()));
                assert_eq!(bits(&got_odd), bits(&want_odd), "seed {seed}");
                assert!(
                    top != 1023 || spread > 8 || got.len() < 40 + 4 * want.len() / (200 * tile_rows.min(32)),
                    "seed {seed}: {} are left",
                    got.len()
                );
                assert!(cancel_out(got.into_iter().chain(want.into_iter().map(|term| -term))), "seed {seed}");
            }
        });
    }
}

#[test]
fn a_tiny_term_among_large_ones_is_not_lost() {
    for (row, exponent) in
        (0..64).flat_map(|row| (0..1023).step_by(7).map(move |exponent| (row, exponent + row as u64 % 7)))
    {
        let mut terms = [1.0, -3.5, 0.0, -0.0].repeat(16);
        terms[row] = f64::from_bits((row as u64 & 1) << 63 | exponent << 52 | 1);
        at_each_level(|| {
            let (mut sum, mut got) = (RunSum::default(), Vec::new());
            simd::vectorised(|simd| sum.add(simd, &terms, &mut got));
            sum.finish(&mut got);
            assert!(cancel_out(got.into_iter().chain(terms.iter().map(|term| -term))), "{:e}", terms[row]);
        });
    }
}

#[test]
fn parts_and_remainders_make_up_their_terms() {
    // The units are 2^-40 and 2^-86, for terms below 32.
    let cutter = Cutter { anchors: [1.5 * 2f64.powi(12), 1.5 * 2f64.powi(-34)], limit: 1024.0 };
    let values = |[coarse, fine]: [i64; 2]| [coarse as f64 * 2f64.powi(-40), fine as f64 * 2f64.powi(-86)];
    for seed in super::seeds(600) {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut terms = [(); STEP_ROWS]
            .map(|()| random.random_range(-2.0..2.0) / 2f64.powi(random.random_range(0..=seed as i32 % 100)));
        terms[0] = *[terms[0], terms[0], terms[0], 32.0, f64::NAN, f64::NEG_INFINITY].choose(random).unwrap();
        at_each_level(|| {
            simd::vectorised(|simd| {
                for adds_up in [false, true] {
                    let most = if adds_up { Cuts::accumulated_rows(simd) } else { STEP_ROWS };
                    let (terms, mut cuts) = (&terms[..1 + seed as usize % most], Cuts::default());
                    let fit =
                        if adds_up { cuts.accumulate(simd, cutter, terms) } else { cuts.cut(simd, cutter, terms) };
                    assert_eq!(fit.are_small, terms[0].abs() < 32.0, "seed {seed}");
                    let mut remainders = vec![0.0; terms.len()];
                    cuts.remainders(terms.len(), |row, remainder| remainders[row] = remainder);
                    for row in (0..terms.len()).filter(|_| fit.are_small) {
                        let [before, after] = [row, row + 1].map(|row| cuts.total_before(simd, row));
                        let own = [0, 1].map(|at| after[at].wrapping_sub(before[at]));
                        let parts = values(if adds_up { own } else { cuts.parts(simd, row / 8, row % 8) });
                        assert!(fit.has_remainders || remainders[row] == 0.0);
                        assert!(cancel_out(parts.into_iter().chain([remainders[row], -terms[row]])), "seed {seed}");
                    }
                }
            })
        });
    }
}

#[test]
fn an_extreme_is_right_or_left_open() {
    let (mut random, mut found) = (StdRng::seed_from_u64(1), 0);
    for round in 0..2000 {
        let mut terms = Vec::from_iter(
            (0..[32, 64, 33][round % 3]).map(|_| random.random_range(-1.0..9.0) * [1.0, -1.0][round / 3 % 2]),
        );
        terms[round % 32] = *[&ODD[..], &[1.0; 11]].concat().choose(&mut random).unwrap();
        let all = || terms.iter().copied().map(one_nan);
        for (is_least, want) in [(true, all().min_by(f64::total_cmp)), (false, all().max_by(f64::total_cmp))] {
            at_each_level(|| {
                let got = simd::vectorised(|simd| simd::extreme(simd, &terms, is_least));
                found += usize::from(got.is_some());
                assert!(got.is_none() || got.map(f64::to_bits) == want.map(f64::to_bits), "{terms:?}");
            });
        }
    }
    assert!(found > 4000);
}
