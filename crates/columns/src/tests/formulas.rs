//! Formulas of floats at each level of SIMD, against arithmetic on one value at a time.

use arrow::buffer::BooleanBuffer;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::{
    Column, Ints, Selection,
    column::{Step, tiles},
    condense_runs, each_tile,
    simd::{self, Op, Words, at_each_level},
};

const ODD: [f64; 11] = [0.0, -0.0, 5e-324, 1e-300, 1e-77, 1e77, -744.0, f64::MAX, f64::INFINITY, f64::NAN, -f64::NAN];

fn bits(values: &[f64]) -> Vec<u64> {
    values.iter().map(|value| one_nan(*value).to_bits()).collect()
}

fn one_nan(value: f64) -> f64 {
    if value.is_nan() { f64::NAN } else { value }
}

/// A column in one of the forms that a program reads, and its values.
fn source(random: &mut StdRng, period: usize, times: usize) -> (Column, Vec<f64>) {
    let rows = period * times;
    let mut float =
        |_| if random.random_bool(0.02) { *ODD.choose(random).unwrap() } else { random.random_range(-9.0..9.0) };
    let values = Vec::from_iter((0..rows).map(&mut float));
    let stored = |rows: usize| Column::from_floats(values[..rows].to_vec(), None);
    match random.random_range(0..6) {
        0 => (Column::constant(values[0].into(), rows), vec![values[0]; rows]),
        1 => (stored(period).take(&Selection::cycle(period, times)), values[..period].repeat(times)),
        2 => {
            let shift = *[0, 32, 48, 56].choose(random).unwrap();
            let ints = Vec::from_iter((0..rows).map(|_| random.random::<i64>() >> shift));
            let cast = Column::formula(Step::Cast(Ints::new(ints.clone()).narrowed()), &[], None);
            (cast, ints.into_iter().map(|int| int as f64).collect())
        }
        3 | 4 => {
            let (table_rows, longest) = (rows.min(random.random_range(1..24)), *[1, 600].choose(random).unwrap());
            let mut positions = Vec::new();
            while positions.len() < rows {
                let end = rows.min(positions.len() + random.random_range(1..=longest));
                positions.resize(end, random.random_range(0..table_rows as u32));
            }
            let found = positions.iter().map(|&at| values[at as usize]).collect();
            (stored(table_rows).take(&Selection::new(positions)), found)
        }
        _ => (stored(rows), values.clone()),
    }
}

/// A few formulas that share their steps, with their values.
fn formulas(seed: u64) -> Vec<(Column, Vec<f64>)> {
    type Meaning = fn(f64, f64) -> f64;
    let steps: [(Op, usize, Meaning); 15] = [
        (Op::Add, 2, |x, y| x + y),
        (Op::Subtract, 2, |x, y| x - y),
        (Op::Multiply, 2, |x, y| x * y),
        (Op::AddProduct, 2, |x, y| x + x * y),
        (Op::ProductError, 2, |x, y| x.mul_add(y, -(x * y))),
        (Op::Divide, 2, |x, y| x / y),
        (Op::Least, 2, |x, y| std::cmp::min_by(one_nan(x), one_nan(y), f64::total_cmp)),
        (Op::Greatest, 2, |x, y| std::cmp::max_by(one_nan(x), one_nan(y), f64::total_cmp)),
        (Op::Keep, 2, |x, _| x),
        (Op::Negate, 1, |x, _| -x),
        (Op::Abs, 1, |x, _| x.abs()),
        (Op::Root, 1, |x, _| x.sqrt()),
        (Op::Sign, 1, |x, _| if x == 0.0 { 0.0 } else { x.signum() }),
        (Op::Exp, 1, |x, _| simd::exp(x)),
        (Op::Ln, 1, |x, _| simd::ln(x)),
    ];
    let random = &mut StdRng::seed_from_u64(seed);
    let (period, times) = (*[1, 5, 64, 100, 128, 700].choose(random).unwrap(), random.random_range(1..4));
    let mut all = Vec::from_iter((0..6).map(|_| source(random, period, times)));
    for _ in 0..random.random_range(1..20) {
        let (&(op, arguments, meaning), [(x, xs), (y, ys)]) =
            (steps.choose(random).unwrap(), [(); 2].map(|()| all.choose(random).unwrap()));
        let mask = BooleanBuffer::collect_bool(xs.len(), |_| op != Op::Keep || random.random());
        let apply = |op, arguments: &[&Column]| Column::formula(Step::Apply(op), arguments, None);
        let column = match op {
            Op::Keep => Column::formula(Step::Blend(Words::new(&mask)), &[x, y], None),
            Op::AddProduct => apply(Op::Add, &[x, &apply(Op::Multiply, &[x, y])]),
            _ => apply(op, &[x, y][..arguments]),
        };
        let values = xs.iter().zip(ys).zip(&mask).map(|((&x, &y), is_set)| if is_set { meaning(x, y) } else { y });
        all.push((column, values.collect()));
    }
    let mut held = all.split_off(all.len() - 2);
    held.extend(all.into_iter().filter(|_| random.random_bool(0.3)));
    held
}

#[test]
fn every_way_to_read_formulas_gives_their_bits() {
    for seed in super::seeds(1500) {
        at_each_level(|| {
            let held = formulas(seed);
            let [(x, xs), (y, ys)] = [&held[0], &held[1]];
            let order = || xs.iter().zip(ys).map(|(x, y)| one_nan(x + 0.0).total_cmp(&one_nan(y + 0.0)));
            match seed % 4 {
                0 => assert_eq!(tiles::compare(Op::Greater, x, y), order().map(|it| it.is_gt()).collect()),
                1 => assert_eq!(tiles::compare(Op::Equal, x, y), order().map(|it| it.is_eq()).collect()),
                2 => each_tile(&[y, x, y], |rows, tiles| {
                    assert_eq!(bits(&tiles.concat()), bits(&[ys, xs, ys].map(|all| &all[rows.clone()]).concat()))
                }),
                _ => {}
            }
            for (column, values) in &held {
                assert_eq!(bits(column.floats().unwrap()), bits(values), "seed {seed}");
            }
        });
    }
}

#[test]
fn strips_of_usual_values_have_the_powers_and_logarithms_of_single_ones() {
    let mut random = StdRng::seed_from_u64(1);
    let edges = [699.0, 700.0, 709.0, 745.0, 1.0, 1e-17, f64::MIN_POSITIVE, 2.0 * f64::MIN_POSITIVE, f64::MAX];
    for around in edges.into_iter().chain([1e-9, 0.2, 19.0]).flat_map(|edge| [edge, -edge]) {
        let values = Vec::from_iter((0..259).map(|_| around * random.random_range(0.999..1.001)));
        for (op, single) in [(Op::Exp, simd::exp as fn(f64) -> f64), (Op::Ln, simd::ln)] {
            at_each_level(|| {
                let all = Column::formula(Step::Apply(op), &[&Column::from_floats(values.clone(), None)], None);
                assert_eq!(bits(all.floats().unwrap()), bits(&simd::map(&values, single)), "{op:?} of {around:e}");
            });
        }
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

#[test]
fn quotients_have_the_bits_of_a_division() {
    let mut random = StdRng::seed_from_u64(1);
    // Valgrind's fused multiply gives zeros the wrong sign. Adding 0.0 takes that sign away, and adding -0.0 changes nothing.
    let zero = if std::env::var_os("BATON_TEST_VALGRIND").is_some() { 0.0 } else { -0.0 };
    let bits = |values: &[f64]| bits(&Vec::from_iter(values.iter().map(|value| value + zero)));
    let odd = [&ODD[..], &[1e-149, 1e149]].concat();
    for round in super::seeds(3000).map(|round| round as usize) {
        // Long stretches of ones or of zeros are the hard cases for a reciprocal.
        let fraction = random.random::<u64>() >> random.random_range(12..64) ^ [0, (1 << 52) - 1][round % 2];
        let divisor =
            f64::from_bits(random.random::<u64>() & 1 << 63 | random.random_range(680..1370) << 52 | fraction);
        let mut dividends = vec![odd[round % odd.len()]];
        for _ in 0..100 {
            // The quotient is very near to the middle between two floats.
            let x = random.random_range(1.0..2.0f64).mul_add(divisor, divisor * f64::EPSILON / 2.0);
            dividends.extend([x, -x.next_up(), x.next_down(), f64::from(random.random::<i32>())]);
        }
        let ints = Vec::from_iter(dividends.iter().map(|&x| x as i64));
        for divisor in [divisor, odd[round / odd.len() % odd.len()], round as f64] {
            let check = |column: Column, dividend: &dyn Fn(usize) -> f64| {
                let by = Column::constant(divisor.into(), ints.len());
                let got = Column::formula(Step::Apply(Op::Divide), &[&column, &by], None);
                let want = Vec::from_iter((0..ints.len()).map(|row| dividend(row) / divisor));
                assert_eq!(bits(got.floats().unwrap()), bits(&want), "by {divisor:e}");
            };
            at_each_level(|| {
                check(Column::from_floats(dividends.clone(), None), &|row| dividends[row]);
                check(Column::formula(Step::Cast(Ints::new(ints.clone())), &[], None), &|row| ints[row] as f64);
            });
        }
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
        let top: u64 = *[0, 1, 140, 189, 190, 1023, 1023, 1023, 2019, 2025, 2030, 2047].choose(random).unwrap();
        let (spread, signs) = (*[0, 8, 30, 60, 2000].choose(random).unwrap(), random.random_range(0..3));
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
        let column = Column::from_floats(terms.clone(), None);
        at_each_level(|| {
            let mut condensed = [(); 2].map(|()| vec![Vec::new(); starts.len() - 1]);
            condense_runs(&[&column, &column], &starts, |at, run, term| condensed[at][run].push(term));
            assert_eq!(bits(&condensed[0].concat()), bits(&condensed[1].concat()));
            for (got, ends) in condensed[0].iter().zip(starts.windows(2)) {
                let [(got, got_odd), (want, want_odd)]: [(Vec<f64>, Vec<f64>); 2] =
                    [got, &terms[ends[0] as usize..ends[1] as usize]]
                        .map(|all| all.iter().partition(|it| it.is_finite()));
                assert_eq!(bits(&got_odd), bits(&want_odd), "seed {seed}");
                assert!(top != 1023 || spread > 8 || got.len() < 40, "seed {seed}: {} are left", got.len());
                assert!(cancel_out(got.into_iter().chain(want.into_iter().map(|term| -term))), "seed {seed}");
            }
        });
    }
}
