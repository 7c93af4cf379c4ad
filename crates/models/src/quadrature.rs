//! Gauss and Legendre's rules for an integral from 0 to 1. One with `n` points is exact for polynomials of a degree below `2n`.

use std::{collections::BTreeMap, f64::consts::PI};

/// More than Newton's method needs from this first guess. A fixed number leaves nothing to a comparison of floats.
const NEWTON_STEPS: usize = 8;

#[derive(Clone, Copy)]
pub(crate) struct Point {
    pub at: f64,
    pub weight: f64,
}

/// By their numbers of points.
#[derive(Clone)]
pub(crate) struct Rules(BTreeMap<usize, Vec<Point>>);

impl Rules {
    /// For paths with these numbers of distinct features.
    pub fn for_features(counts: impl Iterator<Item = usize>) -> Self {
        let mut rules = BTreeMap::new();
        for points in counts.map(points_for) {
            rules.entry(points).or_insert_with(|| (0..points).map(|root| point(root, points)).collect());
        }
        Self(rules)
    }

    pub fn get(&self, features: usize) -> &[Point] {
        &self.0[&points_for(features)]
    }
}

/// The integrand is a product of a linear factor for each feature but one. As none is negative, the error of `n` points
/// falls as `exp(-4 n² / features)`, so for a long path it is below a float's rounding well before the rule is exact.
fn points_for(features: usize) -> usize {
    features.div_ceil(2).min(3 * (features.isqrt() + 1))
}

/// From a root of Legendre's polynomial of this degree.
fn point(root: usize, degree: usize) -> Point {
    let (mut x, mut slope) = (libm::cos(PI * (root as f64 + 0.75) / (degree as f64 + 0.5)), 0.0);
    for _ in 0..NEWTON_STEPS {
        let (mut lower, mut value) = (1.0, x);
        for n in (2..=degree).map(|n| n as f64) {
            (lower, value) = (value, ((2.0 * n - 1.0) * x * value - (n - 1.0) * lower) / n);
        }
        slope = degree as f64 * (x * value - lower) / (x * x - 1.0);
        x -= value / slope;
    }
    Point { at: (1.0 + x) / 2.0, weight: 1.0 / ((1.0 - x * x) * slope * slope) }
}

#[test]
fn a_rule_integrates_the_steepest_products_of_a_path() {
    for features in (1..70).chain([255, 1000, 4096]) {
        let rules = Rules::for_features([features].into_iter());
        let integral = |ones: usize| -> f64 {
            let product = |at: f64| at.powi(ones as i32) * (1.0 - at).powi((features - 1 - ones) as i32);
            rules.get(features).iter().map(|point| point.weight * product(point.at)).sum()
        };
        let mut exact = 1.0 / features as f64;
        for ones in 0..features {
            assert!((integral(ones) - exact).abs() < 1e-13, "{ones} of {features}");
            exact *= (ones + 1) as f64 / (features - 1 - ones).max(1) as f64;
            if exact < 1e-200 {
                break;
            }
        }
    }
}
