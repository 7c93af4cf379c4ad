//! The covariance, the correlation, and the line of least squares. Their arguments are `y` and then `x`.

use super::moments::{OfMoments, Statistic, Sums};
use crate::{Aggregate, exact::Dyadic};

pub(super) const FUNCTIONS: &[&dyn Aggregate] = &[
    &OfMoments(&["covar_samp", "covar"], Pair::Covariance { is_sample: true }),
    &OfMoments(&["covar_pop"], Pair::Covariance { is_sample: false }),
    &OfMoments(&["corr"], Pair::Correlation),
    &OfMoments(&["regr_slope"], Pair::Slope),
    &OfMoments(&["regr_intercept"], Pair::Intercept),
];

const PRODUCTS: &[[usize; 2]] = &[[0, 1], [1, 1], [0, 0]];
// Their positions.
const XY: usize = 0;
const XX: usize = 1;
const YY: usize = 2;

#[derive(Clone, Copy, PartialEq)]
enum Pair {
    Covariance { is_sample: bool },
    Correlation,
    Slope,
    Intercept,
}

impl Statistic for Pair {
    const ARGUMENTS: usize = 2;

    fn products(&self) -> &'static [[usize; 2]] {
        match self {
            Self::Covariance { .. } => &PRODUCTS[..=XY],
            Self::Slope | Self::Intercept => &PRODUCTS[..=XX],
            Self::Correlation => PRODUCTS,
        }
    }

    fn result(&self, sums: &Sums) -> Option<f64> {
        let freedom = sums.count - i64::from(*self == Self::Covariance { is_sample: true });
        // As in DuckDB, an intercept that is not defined is NULL, and the others are NaN.
        let undefined = (*self != Self::Intercept).then_some(f64::NAN);
        if freedom < 1 {
            return None;
        } else if !sums.are_finite() {
            return undefined;
        }
        let (count, xy) = (Dyadic::from(sums.count), sums.spread(XY));
        let (dividend, divisor) = match self {
            Self::Covariance { .. } => (xy, count.times(&freedom.into())),
            Self::Correlation => {
                (xy.times(&Dyadic(xy.0.magnitude().clone().into(), xy.1)), sums.spread(XX).times(&sums.spread(YY)))
            }
            Self::Slope => (xy, sums.spread(XX)),
            Self::Intercept => {
                let xx = sums.spread(XX);
                (sums.of(0).times(&xx).minus(sums.of(1).times(&xy)), count.times(&xx))
            }
        };
        if divisor.is_zero() { undefined } else { Some(dividend.over(&divisor, *self == Self::Correlation)) }
    }
}
