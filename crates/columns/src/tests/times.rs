//! The kernel that moves dates and timestamps, against the plain path.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, Date32Array, Int64Array, IntervalMonthDayNanoArray},
    compute::cast,
    datatypes::{DataType::*, IntervalMonthDayNano, TimeUnit},
};
use baton_expr::{Expr, ExprKind};
use datafusion_common::ScalarValue;
use datafusion_expr::Operator::{Minus, Plus};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::{build::iteration, kernels::check};
use crate::{Batch, Column};

#[test]
fn times_are_moved_as_on_the_plain_path() {
    let at = iteration(vec![], vec![]);
    for seed in super::seeds(2000) {
        let random = &mut StdRng::seed_from_u64(seed);
        let unit = *[TimeUnit::Second, TimeUnit::Microsecond, TimeUnit::Nanosecond].choose(random).unwrap();
        let zone = [None, Some("UTC"), Some("Europe/Berlin")].choose(random).unwrap().map(Into::into);
        let (data_type, bits) = if random.random_bool(0.3) { (Date32, 31) } else { (Timestamp(unit, zone), 63) };
        let most = i64::MAX >> (63 - random.random_range(1..=bits));
        let ticks = Int64Array::from_iter((0..9).map(|row| (row != 7).then(|| random.random_range(-most..=most))));
        let times = Column::from_arrow(&cast(&ticks, &data_type).unwrap());
        let [months, days] = [[0, 0, 0, 1], [0, 7, -200, 100_000]].map(|some| *some.choose(random).unwrap());
        let rest = *[0, 0, 1500, -3_600_000_000_000, 86_400_000_000_000].choose(random).unwrap();
        let interval = Expr::literal(ScalarValue::new_interval_mdn(months, days, rest));
        let operator = if random.random() { Plus } else { Minus };
        let kind = ExprKind::Binary(operator, Expr::column(0, data_type.clone()).into(), interval.into());
        check(&Expr { kind, data_type }, &Batch::new(vec![times], 9), &at, seed);
    }
}

#[test]
fn each_date_is_moved_by_its_own_days_as_on_the_plain_path() {
    let at = iteration(vec![], vec![]);
    for seed in super::seeds(1000) {
        let random = &mut StdRng::seed_from_u64(seed);
        let [dates, days] = [7, 2].map(|null| {
            let most = i32::MAX >> random.random_range(0..31);
            Vec::from_iter((0..9).map(|row| (row != null).then(|| random.random_range(-most..=most))))
        });
        let (months, rest) = *[(0, 0), (0, 0), (1, 0), (0, 86_400_000_000_000)].choose(random).unwrap();
        let spans = days.into_iter().map(|days| Some(IntervalMonthDayNano::new(months, days?, rest)));
        let arrays: [ArrayRef; 2] =
            [Arc::new(Date32Array::from(dates)), Arc::new(IntervalMonthDayNanoArray::from_iter(spans))];
        let [date, span] = [0, 1].map(|at| Expr::column(at, arrays[at].data_type().clone()).into());
        let kind = ExprKind::Binary(if random.random() { Plus } else { Minus }, date, span);
        let batch = Batch::new(arrays.iter().map(Column::from_arrow).collect(), 9);
        check(&Expr { kind, data_type: Date32 }, &batch, &at, seed);
    }
}
