//! Expressions as the numbers of a program. A part that a program cannot compute is left to the ordinary kernels, if it
//! reads only real columns.
//!
//! All rows are computed. Those that an expression is evaluated for are **live**, and only they can fail a guard.

use arrow::datatypes::DataType::{self, Boolean, Decimal128, Float64};
use baton_columns::{constant_int, simd::slice_kernel};
use baton_plan::{Expr, ExprKind};
use baton_vector::{Kernel, Op, Value};
use datafusion_common::ScalarValue;
use datafusion_expr::Operator;

use super::{
    number::{Number, is_number, is_whole, word_of},
    trace::{Field, Tracer},
};

/// A longer list is searched more quickly.
const MOST_LISTED: usize = 12;
/// A program has at most about so many values.
const MOST_VALUES: usize = 30_000;

/// Whether a program can compute the outermost step, and that is more than to read a column or a constant.
pub(super) fn is_computed(value: &Expr) -> bool {
    use {ExprKind::*, Operator::*};
    let (own, children) = (&value.data_type, value.children());
    let is_integer = |of: &DataType| of.is_integer() || matches!(of, Decimal128(..));
    let keeps_type = || children.iter().all(|child| child.data_type == *own);
    let is_arithmetic = *own == Float64 || is_integer(own);
    is_number(own)
        && children.iter().all(|child| is_number(&child.data_type))
        && match &value.kind {
            Not(_) | IsNull(_) | Case(..) | Likely(..) | Binary(And | Or, ..) => true,
            Binary(Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom, x, y) => {
                x.data_type == y.data_type
            }
            Binary(Plus | Minus | Multiply, x, y) if scale(own).is_some() => {
                scale(&x.data_type).and(scale(&y.data_type)).is_some()
            }
            Binary(Plus | Minus | Multiply | Divide, ..) => keeps_type() && (*own == Float64 || own.is_integer()),
            Binary(Modulo, ..) => keeps_type() && own.is_integer(),
            Negate(_) => is_arithmetic && !own.is_unsigned_integer(),
            Cast(from) => match &from.data_type {
                Float64 | Boolean => *own == Float64 || own.is_integer(),
                from => is_integer(from) && is_arithmetic && (!own.is_integer() || scale(from).unwrap_or(0) == 0),
            },
            InList(x, list) => {
                let suits = |item: &ScalarValue| item.data_type() == x.data_type && word_of(item).is_some();
                x.data_type != Boolean && (1..=MOST_LISTED).contains(&list.len()) && list.iter().all(suits)
            }
            Function(function, arguments) => match (function.name(), &arguments[..]) {
                ("round", [x, digits]) => *own == Float64 && x.data_type == Float64 && places(digits).is_some(),
                _ if !keeps_type() => false,
                ("abs", [_]) | ("least" | "greatest" | "coalesce", [_, ..]) | ("nullif", [_, _]) => is_arithmetic,
                ("floor" | "ceil" | "trunc" | "round" | "signum" | "sqrt", [_]) | ("nanvl" | "power", [_, _]) => {
                    *own == Float64
                }
                (name, [_]) => *own == Float64 && slice_kernel(name).is_some(),
                _ => false,
            },
            _ => false,
        }
}

fn scale(data_type: &DataType) -> Option<i32> {
    if let &Decimal128(_, scale) = data_type { Some(scale.into()) } else { None }
}

fn places(digits: &Expr) -> Option<i32> {
    let ExprKind::Literal(digits) = &digits.kind else { return None };
    constant_int(digits).filter(|digits| (0..=15).contains(digits)).map(|digits| digits as i32)
}

fn power_of_ten(exponent: i32) -> f64 {
    10u64.pow(exponent as u32) as f64
}

impl<'a> Tracer<'a, '_, '_, '_> {
    /// `value` of the columns `row`.
    pub(super) fn lower(&mut self, value: &Expr, row: &[Field<'a>], live: Value<'a>) -> Option<Number<'a>> {
        let builder = self.builder;
        (builder.size() < MOST_VALUES && is_number(&value.data_type)).then_some(())?;
        let is_for_all = live.as_word() == Some(u64::MAX);
        let is_looked_up = self.has_few_values(value, row) && (is_for_all || !value.can_fail());
        let own = match &value.kind {
            ExprKind::Column(position) => return self.number(&row[*position]),
            ExprKind::Literal(literal) => self.literal(literal),
            ExprKind::Last => Some(Number::new(builder.mask(self.is_last()))),
            ExprKind::IsNull(x) if let Some(at) = x.as_column() => Some(Number::new(!self.valid(&row[at])?)),
            _ if is_computed(value) && !is_looked_up => self.compute(value, row, live),
            _ => None,
        };
        // For other rows than its own it must neither fail nor take long.
        let is_harmless = || is_looked_up || (!value.can_fail() && value.effort() < 2 * Expr::CALL_EFFORT);
        own.or_else(|| {
            let [field] = &self.evaluate(&[value], row, is_for_all || is_harmless())?[..] else { return None };
            self.number(field)
        })
    }

    fn literal(&self, value: &ScalarValue) -> Option<Number<'a>> {
        let word = self.builder.word(if value.is_null() { 0 } else { word_of(value)? });
        let number = Number { valid: self.builder.mask(!value.is_null()), ..Number::new(word) };
        Some(if is_whole(&value.data_type()) { number.within([word; 2], &DataType::Int64) } else { number })
    }

    /// A step that [`is_computed`].
    fn compute(&mut self, value: &Expr, row: &[Field<'a>], live: Value<'a>) -> Option<Number<'a>> {
        let own = &value.data_type;
        match &value.kind {
            ExprKind::Binary(operator @ (Operator::And | Operator::Or), x, y) => {
                let (x, is_and) = (self.lower(x, row, live)?, *operator == Operator::And);
                let settles = |side: Number<'a>| if is_and { side.valid.unless(side.value) } else { side.is_true() };
                let y = self.lower(y, row, live.unless(settles(x)))?;
                let value = if is_and { !settles(x) & !settles(y) } else { settles(x) | settles(y) };
                let value = if is_and && x.is_never_null() && y.is_never_null() { x.value & y.value } else { value };
                return Some(Number { valid: x.valid & y.valid | settles(x) | settles(y), ..Number::new(value) });
            }
            ExprKind::Case(arms, otherwise) => {
                let (mut open, mut branches) = (live, Vec::new());
                for (condition, branch) in arms {
                    let chosen = self.lower(condition, row, open)?.is_true();
                    branches.push((chosen, self.lower(branch, row, open & chosen)?));
                    open = open.unless(chosen);
                }
                let last = self.lower(otherwise, row, open)?;
                return Some(branches.into_iter().rfold(last, |rest, (chosen, branch)| branch.or_else(chosen, rest)));
            }
            _ => {}
        }
        let children = value.children();
        let all = children.iter().map(|child| self.lower(child, row, live)).collect::<Option<Vec<_>>>()?;
        let (x, of) = (all[0], &children[0].data_type);
        match &value.kind {
            ExprKind::Likely(..) => Some(x),
            ExprKind::Not(_) => Some(x.with(!x.value)),
            ExprKind::IsNull(_) => Some(Number::new(!x.valid)),
            ExprKind::Negate(_) if *own == Float64 => Some(x.with(-x.value)),
            ExprKind::Negate(_) => constant(x, 0.0).arithmetic(Op::Subtract, x, own),
            ExprKind::Cast(_) => cast(x, of, own, live),
            ExprKind::InList(_, list) => {
                let mut tests = list.iter().map(|item| Some(x.compare(Operator::Eq, self.literal(item)?)));
                Some(x.with(tests.try_fold(self.builder.mask(false), |any, test| Some(any | test?))?))
            }
            ExprKind::Binary(operator, ..) => binary(*operator, [x, all[1]], [of, &children[1].data_type, own], live),
            ExprKind::Function(function, arguments)
                if let ("round", [_, digits]) = (function.name(), &arguments[..]) =>
            {
                let factor = power_of_ten(places(digits)?);
                let scaled = x.value * factor;
                Some(x.with(scaled.abs().zip(Op::Equal, f64::INFINITY).select(x.value, round(scaled) / factor)))
            }
            ExprKind::Function(function, _) => call(function.name(), &all, own, live),
            _ => None,
        }
    }
}

fn constant(like: Number, value: f64) -> Number {
    Number::whole(like.value.builder().float(value), [value; 2])
}

fn from_bool(x: Number) -> Number {
    Number { valid: x.valid, ..Number::whole(x.value.select(1.0, 0.0), [0.0, 1.0]) }
}

/// Halves go away from zero.
fn round(x: Value) -> Value {
    (x + x.sign_of(0.5f64.next_down())).map(Op::Truncate)
}

/// Units of `10^-from` as units of `10^-to`. Halves go away from zero.
fn rescale<'a>(x: Number<'a>, from: i32, to: i32, live: Value<'a>) -> Option<Number<'a>> {
    let factor = constant(x, power_of_ten((to - from).abs()));
    if from <= to {
        return if from == to { Some(x) } else { x.arithmetic(Op::Multiply, factor, &DataType::Int64) };
    }
    let half = power_of_ten(from - to) / 2.0;
    let moved = x.arithmetic(Op::Add, Number::whole(x.value.sign_of(half), [-half, half]), &DataType::Int64)?;
    Some(moved.divide(factor, live, &DataType::Int64)?[0])
}

fn cast<'a>(x: Number<'a>, from: &DataType, to: &DataType, live: Value<'a>) -> Option<Number<'a>> {
    let x = if *from == Boolean { from_bool(x) } else { x };
    Some(match (from, to, scale(from).unwrap_or(0)) {
        (Float64, Float64, _) => x,
        (Float64, ..) => x.to_whole(live, to),
        (_, Float64, 0) => x.to_float(),
        (_, Float64, scale) => x.to_float().over(constant(x, power_of_ten(scale))),
        (.., own_scale) => {
            let units = rescale(x, own_scale, scale(to).unwrap_or(0), live)?;
            units.within(units.range?, to)
        }
    })
}

/// `types` are those of both arguments and of the result.
fn binary<'a>(
    operator: Operator,
    [x, y]: [Number<'a>; 2],
    types: [&DataType; 3],
    live: Value<'a>,
) -> Option<Number<'a>> {
    use Operator::*;
    let own = types[2];
    if *own == Boolean {
        let (x, y) = if *types[0] == Boolean { (from_bool(x), from_bool(y)) } else { (x, y) };
        let is_distinct = || x.valid ^ y.valid | x.compare(NotEq, y) & x.valid;
        return Some(match operator {
            IsDistinctFrom => Number::new(is_distinct()),
            IsNotDistinctFrom => Number::new(!is_distinct()),
            _ => x.with_both(y, x.compare(operator, y)),
        });
    }
    let op = match operator {
        Plus => Op::Add,
        Minus => Op::Subtract,
        Multiply => Op::Multiply,
        _ if *own == Float64 => return Some(x.over(y)),
        _ => return Some(x.divide(y, live, own)?[usize::from(operator == Modulo)]),
    };
    match types.map(scale) {
        _ if *own == Float64 => Some(x.with_both(y, x.value.zip(op, y.value))),
        [Some(a), Some(b), Some(scale)] if op == Op::Multiply => (scale == a + b).then(|| x.arithmetic(op, y, own))?,
        [Some(a), Some(b), Some(scale)] => {
            (scale == a.max(b)).then(|| rescale(x, a, scale, live)?.arithmetic(op, rescale(y, b, scale, live)?, own))?
        }
        _ => x.arithmetic(op, y, own),
    }
}

fn call<'a>(name: &str, all: &[Number<'a>], own: &DataType, live: Value<'a>) -> Option<Number<'a>> {
    let (first, last) = (all[0], all[all.len() - 1]);
    let (x, y) = (first.value, last.value);
    let either = |x: Number<'a>, y: Number<'a>| x.or_else(x.valid, y);
    let value = match name {
        "coalesce" => return all.iter().copied().reduce(either),
        "least" | "greatest" => {
            let filled = |x: Number<'a>, y| if x.is_never_null() { x } else { either(x, y) };
            return all.iter().copied().reduce(|x, y| filled(x, y).extreme(name == "least", filled(y, x)));
        }
        "nullif" => {
            return Some(Number { valid: first.valid.unless(first.compare(Operator::Eq, last) & last.valid), ..first });
        }
        "abs" if let Some([low, high]) = first.range => {
            return Some(first.with(x.abs()).within([x.builder().float(0.0), low.abs().zip(Op::Max, high.abs())], own));
        }
        "abs" => x.abs(),
        "floor" => x.map(Op::Floor),
        "ceil" => x.map(Op::Ceiling),
        "trunc" => x.map(Op::Truncate),
        "round" => round(x),
        // Two factors make even the least float greater than one. A zero loses its sign, and a NaN stays.
        "signum" => {
            let (large, one) = ((x * 1e300).mul_add(1e300, 0.0), x.builder().float(1.0));
            one.zip(Op::Min, (-one).zip(Op::Max, large))
        }
        "nanvl" => last.is_never_null().then(|| x.zip(Op::NotEqual, x).select(y, x))?,
        "sqrt" => ((x.zip(Op::Less, 0.0) & live & first.valid).forbid(), x.map(Op::Root)).1,
        "power" if y.as_float() == Some(2.0) => return Some(first.with_both(last, x * x)),
        "power" => {
            (x.zip(Op::Equal, 0.0) & y.zip(Op::Less, 0.0) & live & first.valid & last.valid).forbid();
            return Some(first.with_both(last, x.call(Kernel(slice_kernel(name)?), Some(y))));
        }
        _ => x.call(Kernel(slice_kernel(name)?), None),
    };
    Some(first.with(value))
}
