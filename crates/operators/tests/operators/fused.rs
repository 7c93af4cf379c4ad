//! Random arithmetic on batches that are large enough for a vector program: the same bits and errors as the plain kernels.

use arrow::datatypes::DataType::{self, *};
use baton_columns::Kernels;
use baton_plan::{AggregateCall, AggregateFunction, Aggregation, Expr, ExprKind, Join, JoinKind, Operator};
use datafusion_common::ScalarValue;
use datafusion_expr::Operator::{self as Binary, *};
use rand::{Rng, rngs::StdRng, seq::IndexedRandom};

use crate::{
    harness::Chain,
    table::{Table, for_seeds, null, rows_of},
};

const MONEY: DataType = Decimal128(20, 2);
const TYPES: [DataType; 9] = [Int8, Int64, Int64, Int32, Float64, Float64, Boolean, MONEY, Utf8];

struct Maker<'a> {
    random: &'a mut StdRng,
    types: Vec<DataType>,
}

fn typed(kind: ExprKind, data_type: &DataType) -> Expr {
    Expr { kind, data_type: data_type.clone() }
}

fn binary(left: Expr, operator: Binary, right: Expr, data_type: &DataType) -> Expr {
    typed(ExprKind::Binary(operator, left.into(), right.into()), data_type)
}

fn call(name: &str, arguments: Vec<Expr>, data_type: &DataType) -> Expr {
    let function = datafusion_functions::all_default_functions().into_iter().find(|function| function.name() == name);
    typed(ExprKind::Function(function.unwrap(), arguments), data_type)
}

impl Maker<'_> {
    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices.choose(self.random).unwrap().clone()
    }

    fn literal(&mut self, of: &DataType) -> ScalarValue {
        match of {
            _ if self.random.random_bool(0.03) => null(of),
            Float64 => self.pick(&[0.0, -0.0, 0.5, 2.0, 3.0, -7.25, 0.1, 1e5, 1e-300, f64::NAN]).into(),
            Boolean => self.random.random::<bool>().into(),
            Utf8 => "é1".into(),
            &Decimal128(digits, scale) => ScalarValue::Decimal128(Some(self.pick(&[0, 115, -50])), digits, scale),
            _ => ScalarValue::from(self.pick(&[0, 1, 2, 3, 7, -1, -5, 100])).cast_to(of).unwrap(),
        }
    }

    fn many(&mut self, count: usize, of: &DataType, depth: usize) -> Vec<Expr> {
        (0..count).map(|_| self.any(of, depth)).collect()
    }

    fn any(&mut self, of: &DataType, depth: usize) -> Expr {
        let columns = Vec::from_iter((0..self.types.len()).filter(|&at| self.types[at] == *of));
        let Some(depth) = depth.checked_sub(1).filter(|_| *of != Utf8 && self.random.random_bool(0.85)) else {
            return match columns.choose(self.random).filter(|_| self.random.random_bool(0.75)) {
                Some(&at) => Expr::column(at, of.clone()),
                None => Expr::literal(self.literal(of)),
            };
        };
        let other = self.pick(&TYPES);
        match (of, self.random.random_range(0..12)) {
            (_, 0) => {
                let arms =
                    (0..self.pick(&[1, 1, 3])).map(|_| (self.any(&Boolean, depth), self.any(of, depth))).collect();
                typed(ExprKind::Case(arms, self.any(of, depth).into()), of)
            }
            (Boolean, 1..4) => binary(self.any(of, depth), self.pick(&[And, Or]), self.any(of, depth), of),
            (Boolean, 4) => typed(ExprKind::Not(self.any(of, depth).into()), of),
            (Boolean, 5) => typed(ExprKind::IsNull(self.any(&other, depth).into()), of),
            (Boolean, 6) => {
                let list = (0..3).map(|_| self.literal(&other)).collect();
                typed(ExprKind::InList(self.any(&other, depth).into(), list), of)
            }
            (Boolean, _) => {
                let test = self.pick(&[Eq, NotEq, Lt, LtEq, Gt, GtEq, IsDistinctFrom, IsNotDistinctFrom]);
                binary(self.any(&other, depth), test, self.any(&other, depth), of)
            }
            (_, 1) => call(self.pick(&["least", "greatest", "nullif"]), self.many(2, of, depth), of),
            (_, 2) => call("abs", self.many(1, of, depth), of),
            (_, 3) => typed(ExprKind::Negate(self.any(of, depth).into()), of),
            (_, 4 | 5) if other != Utf8 && (other != Boolean || *of != MONEY) => {
                typed(ExprKind::Cast(self.any(&other, depth).into()), of)
            }
            (Decimal128(..), _) => {
                let (operator, wide) = self.pick(&[(Plus, Decimal128(21, 2)), (Multiply, Decimal128(38, 4))]);
                typed(ExprKind::Cast(binary(self.any(of, depth), operator, self.any(of, depth), &wide).into()), of)
            }
            (Float64, 6 | 7) => {
                let names =
                    ["exp", "ln", "log2", "log10", "sqrt", "floor", "ceil", "trunc", "round", "signum", "tanh", "sin"];
                call(self.pick(&names), self.many(1, of, depth), of)
            }
            (Float64, 8) if self.random.random_bool(0.3) => {
                call("round", vec![self.any(of, depth), Expr::literal(self.pick(&[0, 2, 15]).into())], of)
            }
            (Float64, 8) => call(self.pick(&["power", "power", "nanvl"]), self.many(2, of, depth), of),
            (Float64, _) => {
                binary(self.any(of, depth), self.pick(&[Plus, Minus, Multiply, Divide]), self.any(of, depth), of)
            }
            (_, 6 | 7) => {
                let depth_of_divisor = self.pick(&[0, depth]);
                binary(self.any(of, depth), self.pick(&[Divide, Modulo]), self.any(of, depth_of_divisor), of)
            }
            _ => binary(self.any(of, depth), self.pick(&[Plus, Minus, Multiply]), self.any(of, depth), of),
        }
    }

    /// It keeps the columns so far.
    fn projection(&mut self) -> Operator {
        let mut values = Vec::from_iter(self.types.iter().enumerate().map(|(at, of)| Expr::column(at, of.clone())));
        // Arithmetic on floats is always worth a program.
        values.push(binary(Expr::column(4, Float64), Multiply, self.any(&Float64, 1), &Float64));
        for _ in 0..self.pick(&[1, 2]) {
            let of = self.pick(&TYPES[1..8]);
            values.push(self.any(&of, 3));
        }
        self.types = values.iter().map(|value| value.data_type.clone()).collect();
        Operator::Project(values)
    }

    fn aggregation(&mut self) -> Aggregation {
        let keys = match self.random.random_range(0..4) {
            0 => Vec::new(),
            1 => vec![self.any(&Int64, 2)],
            _ => vec![Expr::column(0, Int8)],
        };
        let call = |_| {
            let of = self.pick(&[Float64, Float64, Int64, MONEY]);
            let (name, data_type) = match self.pick(&["sum", "sum", "avg", "min", "max", "count", "var_pop", "corr"]) {
                "count" => ("count", Int64),
                "sum" if of == MONEY => ("sum", Decimal128(38, 2)),
                name @ ("avg" | "var_pop" | "corr") if of == Float64 => (name, Float64),
                "avg" if of == Int64 => ("avg", Float64),
                "avg" | "var_pop" | "corr" => ("max", of.clone()),
                name => (name, of.clone()),
            };
            let function = AggregateFunction::named(name).unwrap();
            AggregateCall {
                function,
                arguments: self.many(1 + usize::from(name == "corr"), &of, 2),
                distinct: false,
                data_type,
            }
        };
        Aggregation { keys, calls: (0..3).map(call).collect() }
    }
}

#[test]
fn programs_agree_with_the_plain_kernels() {
    for_seeds(1000, |random| {
        let mut table = Table::random(random, TYPES.to_vec(), 2500);
        // Most tables would fail some guard, and so test only the operators.
        if random.random_bool(0.7) {
            for row in &mut table.rows {
                for (value, of) in row.iter_mut().zip(&TYPES).filter(|(value, of)| !value.is_null() && of.is_numeric())
                {
                    let (number, sign) = (random.random_range(1..=9), if random.random_bool(0.7) { 1 } else { -1 });
                    *value = match *of {
                        Float64 => (f64::from(number) * random.random::<f64>()).into(),
                        _ => ScalarValue::from(number * sign).cast_to(of).unwrap(),
                    };
                }
            }
        }
        let kinds = *[1, 3, 40].choose(random).unwrap();
        table.rows.iter_mut().for_each(|row| row[0] = ScalarValue::from(random.random_range(0..kinds) as i8));
        let mut right = Table::random(random, vec![Int8, Float64, Int64], 200);
        right.rows.truncate(*[1, 40, 40].choose(random).unwrap());
        right.rows.iter_mut().zip(0i8..).for_each(|(row, key)| row[0] = key.into());

        let mut maker = Maker { random, types: TYPES.to_vec() };
        let mut chain = Chain::new(vec![maker.projection()]);
        if maker.random.random() {
            let keys = Vec::from_iter((right.rows.len() > 1).then(|| (table.column(0), right.column(0))));
            let kind = maker.pick(&[JoinKind::Inner, JoinKind::Left]);
            let join = Join { kind, keys, nulls_match: false, condition: None, is_subquery: false, domain: Vec::new() };
            maker.types.extend(right.types.clone());
            (chain.types, chain.lookups) = (maker.types.clone(), vec![right.part(maker.random)]);
            chain.operators.extend([Operator::Join(0, join), maker.projection()]);
        }
        if maker.random.random_bool(0.3) {
            chain.operators.push(Operator::Filter(maker.any(&Boolean, 3)));
        }
        if maker.random.random() {
            chain.operators.push(Operator::Aggregate(maker.aggregation()));
        }

        let batches = table.batches(random);
        let [fast, plain] = [Kernels::Fast, Kernels::Plain].map(|kernels| {
            let batches = chain.batches(kernels, batches.clone()).ok()?;
            for ints in batches.iter().flat_map(|batch| batch.columns()).filter_map(|column| column.ints()) {
                assert!((0..ints.len()).all(|row| (ints.min()..=ints.max()).contains(&ints.get(row))));
            }
            let mut lines = Vec::from_iter(batches.iter().flat_map(rows_of).map(|row| format!("{row:?}")));
            lines.sort();
            Some(lines)
        });
        assert_eq!(fast.as_ref().map(Vec::len), plain.as_ref().map(Vec::len), "{:?}", chain.operators);
        for (fast, plain) in fast.into_iter().flatten().zip(plain.into_iter().flatten()) {
            assert_eq!(fast, plain, "{:?}", chain.operators);
        }
    });
}
