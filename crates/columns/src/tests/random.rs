//! Seeded random columns, stored in every way, and random expressions over them.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, BooleanArray, DictionaryArray, Int32Array, make_array, new_empty_array},
    buffer::{BooleanBuffer, NullBuffer},
    datatypes::DataType::{self, *},
};
use baton_expr::{Expr, ExprKind};
use datafusion_common::ScalarValue;
use datafusion_expr::Operator::*;
use rand::{Rng, SeedableRng, rngs::StdRng};

use super::build::{binary, call, case, cast, lit, typed};
use crate::{Batch, Column, Selection};

/// The types of the columns of [`Random::batch`].
pub const COLUMNS: [DataType; 14] =
    [Int64, Int64, Int64, Int32, Int32, Int8, UInt8, UInt64, Float64, Float64, Boolean, Boolean, Utf8, Utf8];

pub struct Random(StdRng);

impl Random {
    pub fn new(seed: u64) -> Self {
        Self(StdRng::seed_from_u64(seed))
    }

    pub fn below(&mut self, limit: usize) -> usize {
        self.0.random_range(0..limit)
    }

    pub fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())].clone()
    }

    /// A value whose size grows with `spread`, which is from 0 to 7. Many lie on the edge of a width.
    pub fn value(&mut self, data_type: &DataType, spread: usize) -> ScalarValue {
        let limit = [2, 10, 127, 300, 32_767, i32::MAX.into(), 1 << 53, i64::MAX][spread];
        let int = match self.below(8) {
            0 => self.pick(&[limit, -limit - 1, limit.saturating_add(1), 0, 1, -1]),
            _ => self.0.random_range(-limit..=limit),
        };
        let words = ["", "a", "12", "-7", "é", "injury", "twelve bytes", "thirteen byte", "thirteen bytes and more"];
        match data_type {
            Int8 => (int as i8).into(),
            Int32 => (int as i32).into(),
            Int64 => int.into(),
            UInt8 => (int.unsigned_abs() as u8).into(),
            UInt64 => if spread == 7 { int as u64 } else { int.unsigned_abs() }.into(),
            Float64 if spread % 2 == 1 && self.below(4) == 0 => {
                self.pick(&[0.0, -0.0, f64::NAN, -f64::NAN, f64::INFINITY, -1e300, 5e-324]).into()
            }
            Float64 => (int as f64 / 4.0).into(),
            Boolean => (int > 0).into(),
            Utf8 if spread == 7 => int.to_string().into(),
            Utf8 => self.pick(&words[..spread + 3]).into(),
            Binary => ScalarValue::Binary(Some(self.pick(&words).into())),
            Decimal128(digits, scale) => ScalarValue::Decimal128(Some(i128::from(int) * 1000), *digits, *scale),
            List(item) => {
                let items: Vec<_> = (0..self.below(4)).map(|_| self.value(item.data_type(), spread)).collect();
                ScalarValue::List(ScalarValue::new_list_nullable(&items, item.data_type()))
            }
            _ => ScalarValue::from(int as i16 as i32).cast_to(&Int64).and_then(|int| int.cast_to(data_type)).unwrap(),
        }
    }

    /// Its NULLs hide values, as they may anywhere.
    pub fn array(&mut self, data_type: &DataType, rows: usize) -> ArrayRef {
        if rows == 0 {
            return new_empty_array(data_type);
        }
        let (spread, is_positive) = (self.below(8), self.below(3) == 0);
        let values = (0..rows).map(|_| match self.value(data_type, spread) {
            ScalarValue::Int64(Some(int)) if is_positive => int.saturating_abs().max(1).into(),
            value => value,
        });
        let array = ScalarValue::iter_to_array(values).unwrap();
        let nulls = (self.below(3) == 0).then(|| NullBuffer::from_iter((0..rows).map(|_| self.below(4) > 0)));
        make_array(array.to_data().into_builder().nulls(nulls).build().unwrap())
    }

    /// A column stored in any way, and the rows that it must have.
    pub fn column(&mut self, data_type: &DataType, rows: usize) -> (Column, ArrayRef) {
        match self.below(9) {
            0 => {
                let value = ScalarValue::try_from_array(&self.array(data_type, 1), 0).unwrap();
                (Column::constant(value.clone(), rows), value.to_array_of_size(rows).unwrap())
            }
            1 | 2 => {
                let source_rows = self.pick(&[1, 3, 20, 100, 300]);
                let (column, array) = self.column(data_type, source_rows);
                let (selection, positions) = self.selection(source_rows, rows);
                (column.take(&selection), arrow::compute::take(&array, &positions, None).unwrap())
            }
            3 => {
                let offset = self.pick(&[1, 8, 64]);
                let (column, array) = self.column(data_type, offset + rows + 5);
                (column.slice(offset, rows), array.slice(offset, rows))
            }
            4 | 5 => {
                let (column, array) = self.column(data_type, rows);
                (column.compact(), array)
            }
            6 => {
                let (entries, keys) = (self.array(data_type, 6), self.selection(6, rows).1);
                let array = arrow::compute::take(&entries, &keys, None).unwrap();
                (Column::from_arrow(&(Arc::new(DictionaryArray::new(keys, entries)) as ArrayRef)), array)
            }
            _ => {
                let array = self.array(data_type, rows);
                (Column::from_arrow(&array), array)
            }
        }
    }

    pub fn selection(&mut self, source_rows: usize, rows: usize) -> (Selection, Int32Array) {
        let nulls = (self.below(3) == 0).then(|| NullBuffer::from_iter((0..rows).map(|_| self.below(4) > 0)));
        let is_null = |row| nulls.as_ref().is_some_and(|nulls| nulls.is_null(row));
        let positions: Vec<i32> =
            (0..rows).map(|row| if is_null(row) { -1 } else { self.below(source_rows) as i32 }).collect();
        let selection = Selection::from_ints(crate::Ints::new(positions.clone()).narrowed(), nulls.clone());
        (selection, Int32Array::new(positions.into(), nulls))
    }

    pub fn rows(&mut self) -> usize {
        self.pick(&[0, 1, 2, 7, 63, 64, 65, 130, 200, 900])
    }

    pub fn batch(&mut self) -> Batch {
        let rows = self.rows();
        Batch::new(COLUMNS.iter().map(|data_type| self.column(data_type, rows).0).collect(), rows)
    }

    /// Columns of two small tables, as joins and filters leave them; and the same rows, taken by Arrow.
    pub fn joined_batch(&mut self) -> (Batch, Batch) {
        let tables = [0, 1].map(|_| {
            let rows = self.pick(&[2, 5, 17, 64, 65, 200]);
            (rows, self.selection(rows, 1500))
        });
        let mut join = |data_type: &DataType| {
            let (rows, (selection, positions)) = &tables[self.below(2)];
            let (column, array) = self.column(data_type, *rows);
            let column = if self.below(4) == 0 { column.take(selection).compact() } else { column.take(selection) };
            (column, arrow::compute::take(&array, positions, None).unwrap())
        };
        let (columns, mut arrays): (Vec<_>, Vec<_>) = COLUMNS.iter().map(&mut join).unzip();
        let mut batch = Batch::new(columns, 1500);
        for _ in 0..self.below(3) {
            let percent = self.pick(&[5, 50, 97]);
            let mask = BooleanBuffer::from_iter((0..batch.rows() + 3).map(|_| self.below(100) < percent));
            let mask = mask.slice(self.pick(&[0, 3]), batch.rows());
            batch = batch.filter(&mask);
            let mask = BooleanArray::from(mask);
            arrays = arrays.iter().map(|array| arrow::compute::filter(array, &mask).unwrap()).collect();
        }
        let plain = Batch::new(arrays.iter().map(Column::from_arrow).collect(), batch.rows());
        (batch, plain)
    }

    pub fn expression(&mut self, data_type: &DataType, depth: usize) -> Expr {
        if depth == 0 {
            return self.leaf(data_type);
        }
        let below = self.below(depth).max(self.below(depth));
        let same = |random: &mut Self| random.expression(data_type, below);
        match (self.below(10), data_type) {
            (0, _) => {
                let arms = (0..=self.below(3)).map(|_| (self.expression(&Boolean, below), same(self))).collect();
                case(arms, same(self))
            }
            (1, _) => {
                let from = self.pick(&COLUMNS);
                let value = self.expression(&from, below).into();
                typed(if self.below(2) == 0 { ExprKind::Cast(value) } else { ExprKind::TryCast(value) }, data_type)
            }
            (2, _) => call(self.pick(&["least", "greatest", "nullif"]), vec![same(self), same(self)], data_type),
            (_, Boolean) => self.condition(below),
            (6, _) if data_type.is_numeric() => (0..4).fold(same(self), |sum, _| {
                let (x, y) = (self.leaf(data_type), self.leaf(data_type));
                let term = match self.below(4) {
                    0 => x,
                    1 => binary(x, Multiply, cast(self.leaf(&Int8), data_type)),
                    _ => binary(x, Multiply, y),
                };
                binary(sum, self.pick(&[Plus, Minus]), term)
            }),
            (3..6, Utf8) => binary(same(self), StringConcat, same(self)),
            (_, Utf8) => call("upper", vec![same(self)], data_type),
            (3, Float64) => call(
                self.pick(&["floor", "ceil", "round", "trunc", "sqrt", "exp", "ln", "log2", "log10", "signum"]),
                vec![same(self)],
                data_type,
            ),
            (4, Float64) => match self.below(4) {
                3 => call("nanvl", vec![same(self), same(self)], data_type),
                0 => call("round", vec![same(self), lit(self.pick(&[0, 2, 15, -1]))], data_type),
                1 => call(
                    "power",
                    vec![same(self), if self.below(2) == 0 { lit(self.pick(&[2.0, 0.5])) } else { same(self) }],
                    data_type,
                ),
                _ => cast(self.expression(&Int64, below), data_type),
            },
            (5, _) if !data_type.is_unsigned_integer() && self.below(2) == 0 => {
                typed(ExprKind::Negate(same(self).into()), data_type)
            }
            (5, _) => call("abs", vec![same(self)], data_type),
            (_, Float64) => binary(same(self), self.pick(&[Plus, Minus, Multiply, Divide]), same(self)),
            _ => {
                binary(same(self), self.pick(&[Plus, Minus, Multiply, Divide, Divide, Modulo, BitwiseAnd]), same(self))
            }
        }
    }

    fn condition(&mut self, depth: usize) -> Expr {
        let data_type = self.pick(&COLUMNS);
        let value = self.expression(&data_type, depth);
        match self.below(10) {
            0 => typed(ExprKind::IsNull(value.into()), &Boolean),
            1 => typed(ExprKind::Not(self.expression(&Boolean, depth).into()), &Boolean),
            2 => {
                let list = (0..self.pick(&[1, 2, 3, 20, 140])).map(|_| self.literal(&data_type)).collect();
                typed(ExprKind::InList(value.into(), list), &Boolean)
            }
            3 => binary(self.expression(&Utf8, depth), self.pick(&[LikeMatch, NotLikeMatch]), lit("%e_%")),
            4..6 => binary(self.expression(&Boolean, depth), self.pick(&[And, Or]), self.expression(&Boolean, depth)),
            _ => {
                let operator = self.pick(&[Eq, NotEq, Lt, LtEq, Gt, GtEq, IsDistinctFrom, IsNotDistinctFrom]);
                binary(value, operator, self.expression(&data_type, depth))
            }
        }
    }

    fn leaf(&mut self, data_type: &DataType) -> Expr {
        if self.below(3) == 0 {
            return Expr::literal(self.literal(data_type));
        }
        let positions: Vec<usize> = (0..COLUMNS.len()).filter(|&at| COLUMNS[at] == *data_type).collect();
        Expr::column(self.pick(&positions), data_type.clone())
    }

    fn literal(&mut self, data_type: &DataType) -> ScalarValue {
        let spread = self.below(8).min(self.below(8));
        if self.below(40) == 0 { ScalarValue::try_new_null(data_type).unwrap() } else { self.value(data_type, spread) }
    }
}
