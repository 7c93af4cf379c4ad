//! Random draws. Each is a function of its keys, such as a row's id, a seed and `$iteration`, and **must never change**.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, Float64Array},
    datatypes::{DataType, Float64Type, Int64Type},
};
use datafusion_common::Result;

use crate::{
    arguments::{Arguments, known},
    function::{Kind::*, Scalar},
    hash::{extended, of_rows},
};

pub(crate) const FUNCTIONS: &[Scalar] = &[
    Scalar::new("random_uniform", &[Any], |_| DataType::Float64, |it| floats(it, |key| uniform(key, 0)))
        .variadic()
        .cheap(),
    Scalar::new("random_normal", &[Any], |_| DataType::Float64, |it| floats(it, normal)).variadic().cheap(),
    Scalar::new("random_poisson", &[Number, Any], |_| DataType::Int64, poissons).variadic().cheap(),
];

/// Above it a count has no exact `DOUBLE` to be tested with.
const GREATEST_MEAN: f64 = 1e9;

fn floats(arguments: &Arguments, draw: impl Fn(u64) -> f64) -> Result<ArrayRef> {
    Ok(Arc::new(Float64Array::from_iter_values(of_rows(&arguments.all, arguments.rows)?.into_iter().map(draw))))
}

/// The `nth` number of a key's stream, strictly between 0 and 1. Each distribution has its own part of the stream.
#[inline]
fn uniform(key: u64, nth: u64) -> f64 {
    ((extended(key, nth) >> 12) as f64 + 0.5) / (1_u64 << 52) as f64
}

/// By Box and Muller.
fn normal(key: u64) -> f64 {
    (-2.0 * libm::log(uniform(key, 1))).sqrt() * libm::cos(std::f64::consts::TAU * uniform(key, 2))
}

fn poissons(arguments: &Arguments) -> Result<ArrayRef> {
    let (means, keys) = (arguments[0].values::<Float64Type>(), of_rows(&arguments.all[1..], arguments.rows)?);
    // A bootstrap has one mean for all rows.
    let usual = (arguments.rows > 0).then(|| means(0)).flatten().map(|mean| (mean, first_chances(mean)));
    arguments.values::<Int64Type>(|row| match known!(means(row)) {
        mean @ 0.0..10.0
            if let Some((_, chances)) = usual.as_ref().filter(|usual| usual.0 == mean)
                && let Some(count) = among_first(chances, uniform(keys[row], 3)) =>
        {
            Ok(Some(count))
        }
        mean @ 0.0..10.0 => Ok(Some(small_poisson(mean, uniform(keys[row], 3)))),
        mean @ 10.0..=GREATEST_MEAN => Ok(Some(large_poisson(mean, keys[row]))),
        mean => Err(format!("needs a mean from 0 to {GREATEST_MEAN}, and not {mean}")),
    })
}

/// The chances of the counts from zero on.
fn first_chances(mean: f64) -> [f64; 6] {
    let mut chances = [libm::exp(-mean); 6];
    (1..chances.len()).for_each(|count| chances[count] = chances[count - 1] * (mean / count as f64));
    chances
}

/// [`small_poisson`] without a branch that could be guessed wrong, if the count is one of those with these `chances`.
#[inline]
fn among_first(chances: &[f64; 6], mut rest: f64) -> Option<i64> {
    let (mut count, mut goes_on) = (0, true);
    for &chance in chances {
        goes_on &= (rest > chance) & (chance > 1e-18);
        (rest, count) = (rest - chance, count + i64::from(goes_on));
    }
    (!goes_on).then_some(count)
}

/// By inversion.
fn small_poisson(mean: f64, mut rest: f64) -> i64 {
    let (mut count, mut chance) = (0, libm::exp(-mean));
    while rest > chance && chance > 1e-18 {
        (rest, count) = (rest - chance, count + 1);
        chance *= mean / count as f64;
    }
    count
}

/// By Hörmann's transformed rejection, which accepts at least three of four tries.
fn large_poisson(mean: f64, key: u64) -> i64 {
    let b = 0.931 + 2.53 * mean.sqrt();
    let (a, scale) = (-0.059 + 0.02483 * b, 1.1239 + 1.1328 / (b - 3.4));
    let attempt = |nth: u64| {
        let (u, v) = (uniform(key, 2 * nth) - 0.5, uniform(key, 2 * nth + 1));
        let edge = 0.5 - u.abs();
        let count = ((2.0 * a / edge + b) * u + mean + 0.43).floor();
        let height = libm::log(v * scale / (a / (edge * edge) + b));
        (count >= 0.0 && height <= count * libm::log(mean) - mean - libm::lgamma(count + 1.0)).then_some(count as i64)
    };
    (2..).find_map(attempt).expect("the tries have no end")
}

#[test]
fn the_first_counts_are_those_of_inversion() {
    for mean in [0.0, 1e-20, 1e-7, 0.3, 1.0, 4.5, 9.99] {
        let draws = (0..5000).map(|key| uniform(key, 3)).chain([1e-16, 1.0 - 1e-16]);
        for (draw, count) in draws.map(|draw| (draw, small_poisson(mean, draw))) {
            assert_eq!(among_first(&first_chances(mean), draw), (count < 6).then_some(count), "{mean} {draw}");
        }
    }
}
