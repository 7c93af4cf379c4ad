use arrow::datatypes::DataType;
use baton_plan::{AggregateCall, AggregateFunction, Expr, Operator, SortKey, Window, WindowCall, WindowFunction};
use datafusion_common::ScalarValue;
use datafusion_expr::{WindowFrame, WindowFrameBound as Bound, WindowFrameUnits as Units};
use rand::{Rng, rngs::StdRng, seq::IndexedRandom};

use crate::{
    harness::Chain,
    model::{self, assert_same_rows},
    table::{Row, Table, any_types, for_seeds, null},
};

fn any_frame(random: &mut StdRng, first_key: Option<&DataType>) -> WindowFrame {
    let units = *[Units::Rows, Units::Range, Units::Groups].choose(random).unwrap();
    let mut bound = |unbounded: fn(ScalarValue) -> Bound| {
        let steps: i64 = random.random_range(0..4);
        let offset = match (units, first_key) {
            (Units::Range, Some(DataType::Int64)) => Some(ScalarValue::from(steps)),
            (Units::Range, Some(DataType::Float64)) => Some((steps as f64 / 4.0).into()),
            (Units::Range, Some(DataType::Date32)) => Some(ScalarValue::new_interval_mdn(0, steps as i32, 0)),
            (Units::Range, _) => None,
            _ => Some((steps as u64).into()),
        };
        match (random.random_range(0..4), offset) {
            (0, Some(offset)) => Bound::Preceding(offset),
            (1, Some(offset)) => Bound::Following(offset),
            (0 | 2, _) => Bound::CurrentRow,
            _ => unbounded(ScalarValue::UInt64(None)),
        }
    };
    WindowFrame::new_bounds(units, bound(Bound::Preceding), bound(Bound::Following))
}

pub fn any_call(random: &mut StdRng, value: Expr, first_key: Option<&DataType>) -> WindowCall {
    use WindowFunction::*;
    let own_type = value.data_type.clone();
    let (function, data_type) = match random.random_range(0..8) {
        0 => ([RowNumber, Rank, DenseRank, Ntile(3), Ntile(1000)].choose(random).unwrap().clone(), DataType::UInt64),
        1 => ([PercentRank, CumeDist].choose(random).unwrap().clone(), DataType::Float64),
        2 => {
            let default = if random.random() { value.clone() } else { Expr::literal(null(&own_type)) };
            (Shift { value, offset: random.random_range(-3..3), default, ignores_nulls: false }, own_type)
        }
        3 => (NthValue { value, position: *[1, 2, -1, -3].choose(random).unwrap(), ignores_nulls: false }, own_type),
        _ => {
            let call = model::any_call(random, value, true);
            (Aggregate(call.clone()), call.data_type)
        }
    };
    WindowCall { function, frame: any_frame(random, first_key), data_type }
}

/// One partition, sorted, with the number of each row's group of peers.
struct Partition<'a> {
    window: &'a Window,
    rows: Vec<Row>,
    groups: Vec<i64>,
}

impl<'a> Partition<'a> {
    fn new(window: &'a Window, mut rows: Vec<Row>) -> Self {
        rows.sort_by(|a, b| model::compare_by(&window.order_by, a, b).then(model::compare_rows(a, b)));
        let peers = rows.chunk_by(|a, b| model::compare_by(&window.order_by, a, b).is_eq());
        let groups = peers.zip(0..).flat_map(|(peers, group)| vec![group; peers.len()]).collect();
        Self { window, rows, groups }
    }

    /// Whether `other` is before, at or after a bound of the frame of `row`.
    fn side(&self, units: Units, bound: &Bound, row: usize, other: usize) -> std::cmp::Ordering {
        let (sign, offset) = match bound {
            Bound::CurrentRow if units == Units::Rows => return other.cmp(&row),
            Bound::CurrentRow => return self.groups[other].cmp(&self.groups[row]),
            Bound::Preceding(offset) => (-1, offset),
            Bound::Following(offset) => (1, offset),
        };
        match (units, offset) {
            _ if offset.is_null() => 0.cmp(&sign),
            (Units::Rows, &ScalarValue::UInt64(Some(steps))) => (other as i64 - row as i64).cmp(&(sign * steps as i64)),
            (_, &ScalarValue::UInt64(Some(steps))) => {
                (self.groups[other] - self.groups[row]).cmp(&(sign * steps as i64))
            }
            _ => {
                let key = &self.window.order_by[0];
                let (at, adds) = (model::position(&key.value), (sign > 0) != key.descending);
                let widen = |value: &ScalarValue| match value {
                    ScalarValue::Int64(int) => ScalarValue::Decimal128(int.map(i128::from), 30, 0),
                    other => other.clone(),
                };
                let (mut target, mut other) = (self.rows[row].clone(), self.rows[other].clone());
                let (own, offset) = (widen(&target[at]), widen(offset));
                target[at] =
                    if adds { own.add(offset) } else { own.sub(offset) }.unwrap().cast_to(&own.data_type()).unwrap();
                other[at] = widen(&other[at]);
                model::compare_by(std::slice::from_ref(key), &other, &target)
            }
        }
    }

    fn result(&self, call: &WindowCall, row: usize) -> Option<ScalarValue> {
        let (count, WindowFrame { units, start_bound, end_bound, .. }) = (self.rows.len(), &call.frame);
        let is_inside = |&other: &usize| {
            self.side(*units, start_bound, row, other).is_ge() && self.side(*units, end_bound, row, other).is_le()
        };
        let frame = || (0..count).filter(is_inside).map(|other| self.rows[other].clone()).collect::<Vec<_>>();
        let before = self.groups.iter().filter(|&&group| group < self.groups[row]).count();
        let pick = |rows: &[Row], at: i64, value| rows.get(at as usize).map(|row| row[model::position(value)].clone());
        Some(match &call.function {
            WindowFunction::RowNumber => (row as u64 + 1).into(),
            WindowFunction::Rank => (before as u64 + 1).into(),
            WindowFunction::DenseRank => (self.groups[row] as u64 + 1).into(),
            WindowFunction::PercentRank => (before as f64 / (count - 1).max(1) as f64).into(),
            WindowFunction::CumeDist => {
                (self.groups.iter().filter(|&&group| group <= self.groups[row]).count() as f64 / count as f64).into()
            }
            WindowFunction::Ntile(tiles) => {
                let mut dealt: Vec<u64> = (0..count as u64).map(|row| row % tiles + 1).collect();
                dealt.sort();
                dealt[row].into()
            }
            WindowFunction::Shift { value, offset, default, .. } => pick(&self.rows, row as i64 + offset, value)
                .or_else(|| pick(&self.rows, row as i64, value).filter(|_| default == value))
                .unwrap_or(null(&call.data_type)),
            WindowFunction::NthValue { value, position, .. } => {
                let at = if *position > 0 { position - 1 } else { frame().len() as i64 + position };
                pick(&frame(), at, value).unwrap_or(null(&call.data_type))
            }
            WindowFunction::Aggregate(call) => model::aggregate(call, &frame())?,
            WindowFunction::Continued { .. } | WindowFunction::Guarded { .. } => {
                unreachable!("only range buckets have these")
            }
        })
    }
}

#[test]
fn any_function_over_any_frame() {
    for_seeds(3000, |random| {
        let (mut types, keys, ordered) =
            (any_types(random, 5..6), random.random_range(0..3), random.random_range(0..3));
        if random.random() {
            types[keys] = [DataType::Int64, DataType::Float64, DataType::Date32].choose(random).unwrap().clone();
        }
        let table = Table::random(random, types, 40);
        let call = any_call(random, table.column(4), (ordered == 1).then(|| &table.types[keys]));
        // As in a plan, a call that is said not to need them gets none. The model breaks every tie all the same.
        let tie_breakers = (keys + ordered..5).filter(|_| call.tells_peers_apart()).collect();
        let window = Window {
            partition_by: table.columns(0..keys),
            order_by: table.any_order(random, keys..keys + ordered),
            pruned: None,
            domain: vec![],
            is_of_groups: false,
            implied_keys: 0,
            lane_share: None,
            tie_breakers,
            calls: vec![call.clone()],
        };
        let mut want = Vec::new();
        for partition in model::groups(&table.rows, keys).into_iter().map(|rows| Partition::new(&window, rows)) {
            let row = |(at, row): (usize, &Row)| Some([&row[..], &[partition.result(&call, at)?]].concat());
            want.extend(partition.rows.iter().enumerate().map(row));
        }
        let got = Chain::new(vec![Operator::Window(window)]).agreed_rows(random, &table);
        match want.into_iter().collect() {
            Some(want) => assert_same_rows(got.unwrap(), want),
            None => assert!(got.unwrap_err().to_string().contains("overflow")),
        }
    });
}

#[test]
fn over_a_whole_partition_only_a_call_that_picks_a_row_tells_peers_apart() {
    let table = Table::of_ints([[1, 30], [1, 10], [2, 5], [2, 7]]);
    let unbounded = ScalarValue::UInt64(None);
    let frame = WindowFrame::new_bounds(Units::Rows, Bound::Preceding(unbounded.clone()), Bound::Following(unbounded));
    let pick = |position| WindowFunction::NthValue { value: table.column(1), position, ignores_nulls: false };
    let (arguments, data_type) = (vec![table.column(1)], DataType::Int64);
    let sum = AggregateCall { function: AggregateFunction::SUM, arguments, distinct: false, data_type };
    for (function, tells, want) in
        [(pick(1), true, 10), (pick(-1), true, 7), (WindowFunction::Aggregate(sum), false, 52)]
    {
        let call = WindowCall { function, frame: frame.clone(), data_type: DataType::Int64 };
        assert_eq!(call.tells_peers_apart(), tells);
        let window = Window {
            partition_by: Vec::new(),
            order_by: vec![SortKey { value: table.column(0), descending: false, nulls_first: false }],
            pruned: None,
            domain: vec![],
            is_of_groups: false,
            implied_keys: 0,
            lane_share: None,
            tie_breakers: Vec::from_iter(tells.then_some(1)),
            calls: vec![call],
        };
        for_seeds(10, |random| {
            let rows = Chain::new(vec![Operator::Window(window.clone())]).agreed_rows(random, &table).unwrap();
            assert!(rows.iter().all(|row| row[2] == ScalarValue::Int64(Some(want))));
        });
    }
}

/// Random tables nearly always have a NULL or an infinity, and then take the general ways.
#[test]
fn sums_over_frames_of_ordinary_numbers_agree_on_both_paths() {
    for_seeds(200, |random| {
        let mut table = Table::of_ints((0..300).map(|row| [row % 7, random.random_range(-20..20), row, 0]));
        table.types[3] = DataType::Float64;
        let value = |random: &mut StdRng| Some(random.random_range(-1e4..1e4)).filter(|_| random.random_bool(0.9));
        table.rows.iter_mut().for_each(|row| row[3] = ScalarValue::Float64(value(random)));
        let (arguments, data_type) = (vec![table.column(3)], DataType::Float64);
        let sum = AggregateCall { function: AggregateFunction::SUM, arguments, distinct: false, data_type };
        let frame = any_frame(random, Some(&DataType::Int64));
        let window = Window {
            partition_by: table.columns(0..1),
            order_by: table.any_order(random, 1..2),
            pruned: None,
            domain: vec![],
            is_of_groups: false,
            implied_keys: 0,
            lane_share: None,
            tie_breakers: vec![2],
            calls: vec![WindowCall { function: WindowFunction::Aggregate(sum), frame, data_type: DataType::Float64 }],
        };
        Chain::new(vec![Operator::Window(window)]).agreed_rows(random, &table).unwrap();
    });
}

#[test]
fn many_rows_are_taken_a_few_partitions_at_a_time() {
    for partition_of in [|row| row / 7, |row| row % 9000, |row| if row % 3 > 0 { -1 } else { row % 500 }] {
        let table = Table::of_ints((0..50_000).map(|row: i64| [partition_of(row), row * 7919 % 1000, row]));
        for_seeds(4, |random| {
            let window = Window {
                partition_by: table.columns(0..1),
                order_by: table.any_order(random, 1..2),
                pruned: None,
                domain: vec![],
                is_of_groups: false,
                implied_keys: 0,
                lane_share: None,
                tie_breakers: vec![2],
                calls: vec![any_call(random, table.column(2), Some(&DataType::Int64))],
            };
            assert_eq!(Chain::new(vec![Operator::Window(window)]).agreed_rows(random, &table).unwrap().len(), 50_000);
        });
    }
}

/// The model has none of these, so the three ways to compute them are only compared with each other.
#[test]
fn skipped_nulls_and_distinct_peers() {
    for_seeds(300, |random| {
        let table = Table::random(random, vec![DataType::Boolean, DataType::Int64, DataType::Int64], 120);
        let (key, value, steps) = (table.column(1), table.column(2), *[-2, -1, 1, 3].choose(random).unwrap());
        let count = AggregateCall {
            function: AggregateFunction::COUNT,
            arguments: vec![key.clone()],
            distinct: true,
            data_type: DataType::Int64,
        };
        let condition = table.column(0);
        let functions = [
            WindowFunction::Shift { value: value.clone(), offset: steps, default: key.clone(), ignores_nulls: true },
            WindowFunction::NthValue { value, position: steps, ignores_nulls: true },
            WindowFunction::Guarded {
                call: AggregateCall { distinct: false, ..count.clone() },
                least_rows: 2,
                condition,
            },
            WindowFunction::Aggregate(count),
        ];
        let call = |function| WindowCall {
            function,
            frame: any_frame(random, Some(&DataType::Int64)),
            data_type: DataType::Int64,
        };
        let window = Window {
            calls: functions.map(call).into(),
            partition_by: table.columns(0..random.random_range(0..2)),
            order_by: vec![SortKey { value: key, descending: random.random(), nulls_first: random.random() }],
            tie_breakers: vec![0, 2],
            ..Default::default()
        };
        let rows = Chain::new(vec![Operator::Window(window)]).agreed_rows(random, &table).unwrap();
        assert_eq!(rows.len(), table.rows.len());
    });
}
