//! Where in an order a quantile is.

/// A share that is written with up to 15 places is a whole number of these parts, so `0.07 * 100` is exactly 7.
pub const PARTS: i128 = 10_i128.pow(15);

/// Which value a quantile needs.
#[derive(Clone, Copy, Debug)]
pub enum Neighbour {
    /// The first that has the share at or below it.
    Reaching,
    /// The last at or below its [`position`].
    Below,
    /// The first at or above that.
    Above,
}

impl Neighbour {
    /// How many of `count` values come before that one.
    #[inline]
    pub fn values_before(self, count: i64, share: f64) -> i64 {
        match self {
            // The share may have been rounded up by half a part, as two thirds are.
            Self::Reaching => (i128::from(count) * (2 * parts(share) - 1) / (2 * PARTS)) as i64,
            Self::Below => position(count, share) as i64,
            Self::Above => {
                let position = position(count, share);
                position as i64 + i64::from(position > position as i64 as f64)
            }
        }
    }
}

/// The share in [`PARTS`].
#[inline]
pub fn parts(share: f64) -> i128 {
    (share * PARTS as f64).round() as i128
}

/// Counted from 0. It may lie between two values.
#[inline]
pub fn position(count: i64, share: f64) -> f64 {
    (count - 1) as f64 * share
}
