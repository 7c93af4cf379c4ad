//! Goes through an expression from its leaves up, and applies to each part the rule for its kind.

use std::mem::discriminant;

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DECIMAL256_MAX_PRECISION, DataType, TimeUnit};
use baton_scalars::{JSON_PARTS, TIES_TO_EVEN, TRY_JSON_PARTS};
use baton_types::partly_cast;
use datafusion_common::{
    DFSchema, Result, ScalarValue,
    tree_node::{Transformed, TreeNode},
};
use datafusion_expr::{
    Cast, Expr, ExprSchemable, LogicalPlan, Operator, Projection, TryCast,
    binary::decimal_coercion,
    expr::{InSubquery, SetComparison},
    lit, try_cast, when,
};
use datafusion_functions::core::coalesce;

use super::{
    arithmetic,
    fractions::{as_decimal, exact_part, make_fractions_exact, outgrow_decimals, settle},
    items::Items,
    meeting::{Meeting, make_decimals_floats, meet, meet_in_queries, narrow_constants},
    operand::{Operand, Origin, item_type, written_decimal},
    untyped::{UNTYPED, read_texts},
    zones,
};
use crate::{
    kernels,
    query::{
        FIRST,
        functions::{REGISTRY, SERIES},
        long_numbers::{beside_floats, unpadded},
        overloads::{JOINED_LISTS, OfTextOrList},
        slashes::{Divisor, Sides},
        time_units::is_comparison,
    },
    sql_error::refusal,
    types::{has_places, with_leaves},
};

/// These give one of their arguments, or a list of them.
const CHOICES: [&str; 6] = ["coalesce", "nvl", "nullif", "least", "greatest", "make_array"];
/// These give decimals if their first argument has them.
const EXACT: &[&str] = &[
    "abs",
    "round",
    "trunc",
    "floor",
    "ceil",
    FIRST,
    TIES_TO_EVEN,
    "array_element",
    "array_min",
    "array_max",
    "array_compact",
    "array_sum",
];
/// In these the items of a list meet a value or the items of another list, which may end up in the result.
const ADDING_ITEMS: &[&str] = &[
    "array_append",
    "array_concat",
    JOINED_LISTS,
    "array_prepend",
    "array_replace",
    "array_replace_all",
    "array_replace_n",
    "array_resize",
    "array_union",
];
/// In these they are only compared.
const COMPARING_ITEMS: &str = "array_except array_has array_has_all array_has_any array_intersect array_position \
    array_positions array_remove array_remove_all array_remove_n";
/// These give a `DOUBLE`, also of a `FLOAT`.
const INEXACT: &str = "acos acosh asin asinh atan atan2 atanh cbrt cos cosh cot degrees exp ln log log10 log2 radians sin sinh sqrt tan tanh";

pub fn in_expression(expr: Expr, schema: &DFSchema) -> Result<Expr> {
    if let Expr::Alias(mut alias) = expr {
        *alias.expr = in_expression(*alias.expr, schema)?;
        return Ok(Expr::Alias(alias));
    }
    let mut value = typed(expr, schema)?;
    settle(&mut value, schema)?;
    Ok(value.expr)
}

/// Whether it is only arithmetic on constants.
fn is_constant(expr: &Expr) -> bool {
    let is_other = |part: &Expr| {
        Ok(!matches!(part, Expr::Literal(..) | Expr::Negative(_) | Expr::BinaryExpr(_)) && unpadded(part).is_none())
    };
    matches!(expr.exists(is_other), Ok(false))
}

/// `(SELECT 1.15)` is as exact as `1.15`.
#[inline(never)]
fn without_select(expr: Expr) -> Expr {
    if let Expr::ScalarSubquery(query) = &expr
        && let LogicalPlan::Projection(Projection { expr: items, input, schema, .. }) = &*query.subquery
        && let (LogicalPlan::EmptyRelation(nothing), [item]) = (&**input, &items[..])
        && let item = item.clone().unalias_nested().data
        && nothing.produce_one_row
        && schema.field(0).data_type().is_floating()
        && is_constant(&item)
    {
        return item;
    }
    expr
}

pub(super) fn typed(mut expr: Expr, schema: &DFSchema) -> Result<Operand> {
    if let Some(float) = exact_part(&expr).and_then(|_| expr.get_type(schema).ok()) {
        return Ok(Operand::new(expr, float));
    }
    // The divisor of an interval has become the argument of a function.
    if let Some(slash) = Divisor::take_from(&mut expr) {
        slash.judge(Sides::Other);
    }
    let slash = if let Expr::BinaryExpr(it) = &mut expr { Divisor::take_from(&mut it.right) } else { None };
    let (outline, parts) = take_apart(beside_floats(without_select(expr), schema).data)?;
    let mut operands = Vec::with_capacity(parts.len());
    for part in parts {
        operands.push(typed(part, schema)?);
    }
    if let Some(quotient) = slash.and_then(|slash| arithmetic::divide(&slash, &mut operands)) {
        return Ok(quotient);
    }
    of_operands(outline, operands, schema)
}

#[inline(never)] // Its frame would be on the stack once for each level of the tree.
fn of_operands(mut outline: Expr, mut operands: Vec<Operand>, schema: &DFSchema) -> Result<Operand> {
    match &mut outline {
        Expr::ScalarFunction(call) if call.name() == UNTYPED && operands.len() == 1 => return Ok(operands.remove(0)),
        // Coercion would make a float of the value, which is only compared with one.
        Expr::ScalarFunction(call)
            if let ("nullif", [value, other]) = (call.name(), &operands[..])
                && arithmetic::digits(&value.data_type).is_some()
                && other.data_type.is_floating()
                && (value.is_whole() || other.origin != Origin::Fractions) =>
        {
            let (value, is_equal) = (value.expr.clone(), value.expr.clone().eq(other.expr.clone()));
            let mut result = typed(when(is_equal, lit(ScalarValue::Null)).otherwise(value)?, schema)?;
            if result.data_type.is_integer() {
                result.origin = Origin::BesideFloat;
            }
            return Ok(result);
        }
        Expr::ScalarFunction(call)
            if let Some(meant) = OfTextOrList::choice(&call.func, operands.iter().map(|it| &it.data_type)) =>
        {
            let is_unsigned = meant.name() == "array_length";
            call.func = meant;
            let mut result = of_operands(outline, operands, schema)?;
            if is_unsigned {
                result.cast(DataType::Int64);
            }
            return Ok(result);
        }
        _ => {}
    }
    read_lists(&outline, &mut operands);
    let wanted = prepare(&mut outline, &mut operands, schema)?;
    let stand_in = put_together(outline.clone(), operands.iter().map(Operand::stand_in))?;
    let data_type = stand_in.get_type(schema).unwrap_or(DataType::Null);
    let terms = terms(&outline, operands.len());
    let origin = match &outline {
        Expr::ScalarSubquery(query) if query.subquery.schema().fields().len() == 1 => {
            Items::of(&query.subquery, 0)?.are_fractions.then_some(Origin::Fractions)
        }
        Expr::BinaryExpr(it) if it.op == Operator::Divide && data_type.is_floating() => None,
        Expr::BinaryExpr(it) if it.op == Operator::Multiply && outgrow_decimals(&operands, schema) => None,
        _ => origin(&data_type, terms.iter().map(|&place| &operands[place])),
    };
    for (place, operand) in operands.iter_mut().enumerate() {
        if origin != Some(Origin::Fractions) || terms.binary_search(&place).is_err() {
            settle(operand, schema)?;
        }
    }
    let mut result = Operand::new(put_together(outline, operands.into_iter().map(|it| it.expr))?, data_type);
    result.origin = origin.filter(|_| result.origin == Origin::Other).unwrap_or(result.origin);
    wanted.into_iter().for_each(|wanted| result.cast(wanted));
    Ok(result)
}

/// A text that is cast to a list is JSON. Arrow would make a list of the whole text.
fn read_lists(outline: &Expr, operands: &mut [Operand]) {
    if let (Expr::Cast(Cast { field, .. }) | Expr::TryCast(TryCast { field, .. }), [text]) = (outline, operands)
        && text.data_type.is_string()
        && field.data_type().is_nested()
    {
        let name = if let Expr::Cast(_) = outline { JSON_PARTS } else { TRY_JSON_PARTS };
        let model = datafusion_expr::cast(lit(ScalarValue::Null), field.data_type().clone());
        let parts = REGISTRY.scalars[name].call(vec![std::mem::take(&mut text.expr), model]);
        *text = Operand::new(parts, with_leaves(&baton_types::in_plan(field.data_type()), |_| DataType::Utf8));
    }
}

/// Casts the operands of one part, and gives the type that its result must be cast to, if any.
fn prepare(outline: &mut Expr, operands: &mut [Operand], schema: &DFSchema) -> Result<Option<DataType>> {
    use Operator::{BitwiseAnd, BitwiseOr, BitwiseShiftLeft, BitwiseShiftRight, BitwiseXor};
    let (terms, is_try) = (terms(outline, operands.len()), matches!(outline, Expr::TryCast(_)));
    match (outline, operands) {
        (Expr::BinaryExpr(it), [left, right]) if it.op.is_numerical_operators() => {
            return arithmetic::prepare(left, it.op, right, schema);
        }
        (Expr::BinaryExpr(it), sides)
            if matches!(it.op, BitwiseAnd | BitwiseOr | BitwiseXor | BitwiseShiftLeft | BitwiseShiftRight)
                && sides.iter().any(|side| side.data_type.is_floating() || has_places(&side.data_type)) =>
        {
            return Err(refusal("an operator on bits takes only integers", "write CAST(number AS BIGINT)"));
        }
        // This is `~bits`, and no unsigned number holds the -1.
        (Expr::BinaryExpr(it), [bits, ones])
            if it.op == BitwiseXor && bits.data_type == DataType::UInt64 && ones.expr == lit(-1_i64) =>
        {
            bits.cast(DataType::Int64);
        }
        (Expr::BinaryExpr(it), _) if !is_comparison(it.op) => {}
        (
            Expr::BinaryExpr(_),
            [float, Operand { expr: Expr::ScalarSubquery(query), origin: Origin::Fractions, .. }],
        )
        | (
            Expr::BinaryExpr(_),
            [Operand { expr: Expr::ScalarSubquery(query), origin: Origin::Fractions, .. }, float],
        ) if float.data_type == DataType::Float32 => {
            meet_in_queries(Some((float, schema)), std::slice::from_mut(&mut query.subquery), 0, Meeting::Comparison)?;
        }
        (Expr::BinaryExpr(_) | Expr::Between(_) | Expr::InList(_), all) => {
            meet(&mut Vec::from_iter(all), Meeting::Comparison, schema)?;
        }
        (
            Expr::InSubquery(InSubquery { subquery, .. }) | Expr::SetComparison(SetComparison { subquery, .. }),
            [value],
        ) if subquery.subquery.schema().fields().len() == 1 => {
            let query = std::slice::from_mut(&mut subquery.subquery);
            meet_in_queries(Some((value, schema)), query, 0, Meeting::Comparison)?;
        }
        (Expr::InSubquery(InSubquery { subquery, .. }), [Operand { expr: Expr::ScalarFunction(row), .. }])
            if row.name() == "struct" && row.args.len() == subquery.subquery.schema().fields().len() =>
        {
            for (column, field) in row.args.iter_mut().enumerate() {
                let (mut value, query) = (typed(field.clone(), schema)?, std::slice::from_mut(&mut subquery.subquery));
                meet_in_queries(Some((&mut value, schema)), query, column, Meeting::Comparison)?;
                *field = value.expr;
            }
        }
        (Expr::Case(case), all) => {
            let (mut results, mut tests) = (vec![], vec![]);
            for (place, operand) in all.iter_mut().enumerate() {
                if terms.binary_search(&place).is_ok() { &mut results } else { &mut tests }.push(operand);
            }
            if case.expr.is_some() {
                meet(&mut tests, Meeting::Comparison, schema)?;
            }
            read_texts(&mut results);
            meet(&mut results, Meeting::Choice, schema)?;
        }
        (Expr::ScalarFunction(call), [_, first, second]) if call.name() == "nvl2" => {
            meet(&mut [first, second], Meeting::Choice, schema)?;
        }
        (Expr::ScalarFunction(call), [value, other]) if call.name() == "nullif" => {
            return prepare_nullif(value, other, schema);
        }
        (Expr::ScalarFunction(call), all)
            if ADDING_ITEMS.contains(&call.name())
                || COMPARING_ITEMS.split_whitespace().any(|name| name == call.name()) =>
        {
            let values = &mut Vec::from_iter(&mut *all);
            if ADDING_ITEMS.contains(&call.name()) {
                zones::share(values)?
            } else {
                zones::follow_first(values)
            }
            make_fractions_exact(values, schema)?;
            make_decimals_floats(values);
            // Coercion would take a bare NULL for an item of the innermost lists.
            if let ("array_position" | "array_positions", [list, item, ..]) = (call.name(), &mut *all)
                && let (DataType::List(own), DataType::Null) = (&list.data_type, &item.data_type)
            {
                item.cast(own.data_type().clone());
            }
            // Coercion finds no common type for a list of decimals and one with other digits.
            if let ("array_has", [list, item]) = (call.name(), all)
                && let DataType::List(own) = &list.data_type
                && own.data_type().is_decimal()
                && let Some(common) =
                    decimal_coercion(own.data_type(), &item.data_type).filter(|_| item.data_type.is_decimal())
            {
                list.cast(with_leaves(&list.data_type, |_| common.clone()));
                item.cast(common);
            }
        }
        (Expr::ScalarFunction(call), all) if CHOICES.contains(&call.name()) => {
            let mut all = Vec::from_iter(all);
            if call.name() == "coalesce" {
                read_texts(&mut all);
            }
            meet(&mut all, Meeting::Choice, schema)?;
        }
        (Expr::ScalarFunction(call), all) if INEXACT.split(' ').any(|name| name == call.name()) => {
            all.iter_mut().filter(|it| it.data_type == DataType::Float32).for_each(|it| it.cast(DataType::Float64));
        }
        (Expr::ScalarFunction(call), [value, places @ ..]) if call.name() == "trunc" => {
            let places = places.first().map_or(Some(&ScalarValue::Int64(Some(0))), |it| it.expr.as_literal());
            if let (&DataType::Decimal128(digits, own @ 1..), Some(&ScalarValue::Int64(Some(places)))) =
                (&value.data_type, places)
            {
                return Ok(Some(DataType::Decimal128(digits, places.clamp(0, own.into()) as i8)));
            }
        }
        (Expr::ScalarFunction(call), [_, times @ ..])
            if matches!(call.name(), "date_bin" | "date_diff" | "date_sub") =>
        {
            zones::read_on_one_clock(&mut Vec::from_iter(times))?;
        }
        (Expr::ScalarFunction(call), [one, other, ..]) if call.name() == "age" || SERIES.contains(&call.name()) => {
            zones::read_on_one_clock(&mut [one, other])?;
        }
        (Expr::ScalarFunction(call), all)
            if call.name() == "concat_ws" && all.iter().any(|it| it.data_type.is_list()) =>
        {
            return Err(refusal("`concat_ws` takes no list", "write `array_to_string(list, separator)` for its items"));
        }
        (Expr::ScalarFunction(call), all) if matches!(call.name(), "concat" | "concat_ws") => {
            all.iter_mut().for_each(|value| escape_bytes(value, &DataType::Utf8, false));
        }
        (Expr::ScalarFunction(call), [list, ..])
            if call.name() == "array_to_string" && *item_type(&list.data_type) == DataType::Binary =>
        {
            let texts = with_leaves(&list.data_type, |_| DataType::Utf8);
            escape_bytes(list, &texts, false);
        }
        (Expr::ScalarFunction(call), [value, model]) if call.name().ends_with("cast_to_type") => {
            round_for_cast(value, &model.data_type);
        }
        (Expr::WindowFunction(call), [value, _, default, ..])
            if matches!(call.fun.name(), "lag" | "lead") && call.params.args.len() == 3 =>
        {
            make_room_for_default(value, default, schema)?;
        }
        (Expr::Cast(Cast { field, .. }) | Expr::TryCast(TryCast { field, .. }), [value]) => {
            let to = item_type(field.data_type());
            if to.is_integer() || to.is_string() || to.is_decimal() && written_decimal(&value.expr).is_none() {
                as_decimal(value, schema)?;
            }
            escape_bytes(value, field.data_type(), is_try);
            round_texts(value, field.data_type(), is_try);
            round_for_cast(value, field.data_type());
        }
        _ => {}
    }
    Ok(None)
}

/// `other` is only compared, so it gives the result neither more places nor a time of day.
fn prepare_nullif(value: &mut Operand, other: &mut Operand, schema: &DFSchema) -> Result<Option<DataType>> {
    meet(&mut [value, other], Meeting::FromFirst, schema)?;
    if value.data_type == DataType::Float32 {
        narrow_constants(&mut [value, other]);
    }
    Ok(match (arithmetic::digits(&value.data_type), &other.data_type) {
        (Some((digits @ ..=DECIMAL128_MAX_PRECISION, own)), &DataType::Decimal128(_, more)) if own < more => {
            Some(DataType::Decimal128(digits, own))
        }
        (_, DataType::Timestamp(..)) if value.data_type == DataType::Date32 => Some(DataType::Date32),
        _ => None,
    })
}

/// The default of `lag` is cast to the type of its value, which must not cut it.
fn make_room_for_default(value: &mut Operand, default: &mut Operand, schema: &DFSchema) -> Result<()> {
    let is_fraction = |it: &Operand| it.data_type.is_numeric() && !it.data_type.is_integer();
    if value.data_type.is_numeric() && value.data_type != DataType::Float32 && is_fraction(default) {
        meet(&mut [value, default], Meeting::Choice, schema)?;
        value.cast(coalesce().call(vec![value.stand_in(), default.stand_in()]).get_type(schema)?);
    } else if let (DataType::Date32, DataType::Timestamp(..)) = (&value.data_type, &default.data_type) {
        value.cast(default.data_type.clone());
    }
    Ok(())
}

/// Where coercion makes such a cast, as for a pattern, the bytes are UTF-8.
pub(super) fn escape_bytes(value: &mut Operand, to: &DataType, is_try: bool) {
    let wanted = partly_cast(&value.data_type, &baton_types::in_plan(to), is_try, kernels::needs_escapes);
    let is_plain = value.text().is_some_and(|text| !text.contains('\\'));
    if wanted != value.data_type && !is_plain {
        let escaped = kernels::escaping(&wanted, is_try).call(vec![std::mem::take(&mut value.expr)]);
        *value = Operand::new(escaped, baton_types::in_plan(&wanted));
    }
}

/// A text such as `12.5` that is cast to an integer is rounded, by way of a decimal. Where coercion makes the cast, as for
/// a comparison, such a text stays an error.
fn round_texts(value: &mut Operand, to: &DataType, is_try: bool) {
    let whole = |leaf: &DataType| {
        if leaf.is_integer() { DataType::Decimal128(DECIMAL128_MAX_PRECISION, 0) } else { DataType::Null }
    };
    let decimals =
        partly_cast(&value.data_type, &with_leaves(to, whole), is_try, |from, to| from.is_string() && to.is_decimal());
    if decimals != value.data_type && value.text().is_none_or(|text| text.parse::<i64>().is_err()) {
        let cast = if is_try { try_cast } else { datafusion_expr::cast };
        *value = Operand::new(cast(std::mem::take(&mut value.expr), decimals.clone()), decimals);
    }
}

/// Arrow would cut off the places of a decimal, and the digits of a timestamp's second.
fn round_for_cast(value: &mut Operand, to: &DataType) {
    for whole in [DataType::Decimal128(DECIMAL128_MAX_PRECISION, 0), DataType::Decimal256(DECIMAL256_MAX_PRECISION, 0)]
    {
        let for_integers = with_leaves(to, |leaf| if leaf.is_integer() { whole.clone() } else { DataType::Null });
        let is_as_wide = |from: &DataType, to: &DataType| has_places(from) && discriminant(from) == discriminant(to);
        value.cast(partly_cast(&value.data_type, &for_integers, false, is_as_wide));
    }
    match (&value.data_type, to) {
        (from, _) if from.is_nested() => {
            let is_coarser = |from: &DataType, to: &DataType| matches!((from, to), (DataType::Timestamp(own, a), DataType::Timestamp(unit, b)) if own > unit && a == b);
            let coarser = partly_cast(from, to, false, is_coarser);
            if coarser != *from {
                *value =
                    Operand::new(kernels::round_inside(&coarser).call(vec![std::mem::take(&mut value.expr)]), coarser);
            }
        }
        (DataType::Utf8, DataType::Timestamp(TimeUnit::Second | TimeUnit::Millisecond, zone)) => {
            value.cast(DataType::Timestamp(TimeUnit::Microsecond, zone.clone()));
            round_for_cast(value, to);
        }
        (DataType::Timestamp(own, _), DataType::Timestamp(unit, _)) if own > unit => {
            value.expr = kernels::round_timestamps(*unit).call(vec![std::mem::take(&mut value.expr)]);
        }
        _ => {}
    }
}

/// The places, among so many operands, of those that decide which kind of number a part gives.
pub(super) fn terms(outline: &Expr, operands: usize) -> Vec<usize> {
    let is_term = |&place: &usize| match outline {
        Expr::Alias(_) | Expr::Negative(_) => true,
        Expr::BinaryExpr(it) => it.op.is_numerical_operators(),
        Expr::Case(it) => {
            place > 0 && place % 2 == usize::from(it.expr.is_none()) || it.else_expr.is_some() && place + 1 == operands
        }
        Expr::ScalarFunction(call) => CHOICES.contains(&call.name()) || place == 0 && EXACT.contains(&call.name()),
        _ => false,
    };
    (0..operands).filter(is_term).collect()
}

/// The origin that a result has from its terms, if those of its own kind of number all have the same.
fn origin<'a>(result: &DataType, terms: impl Iterator<Item = &'a Operand>) -> Option<Origin> {
    let is_alike = |it: &DataType| {
        item_type(it).is_floating() && item_type(result).is_floating()
            || item_type(it).is_decimal() && result.is_decimal()
    };
    let terms = Vec::from_iter(terms);
    let mut origins = terms.iter().filter(|term| is_alike(&term.data_type)).map(|term| term.origin);
    match origins.next() {
        Some(first) => origins.all(|other| other == first).then_some(first),
        None => (result.is_decimal() && !terms.is_empty()).then_some(Origin::Integers),
    }
}

/// A part without its operands, and those.
pub(super) fn take_apart(expr: Expr) -> Result<(Expr, Vec<Expr>)> {
    let mut parts = vec![];
    let outline = expr.map_children(|part| {
        parts.push(part);
        Ok(Transformed::yes(Expr::default()))
    })?;
    Ok((outline.data, parts))
}

pub(super) fn put_together(outline: Expr, mut parts: impl Iterator<Item = Expr>) -> Result<Expr> {
    Ok(outline.map_children(|_| Ok(Transformed::yes(parts.next().expect("it was taken apart"))))?.data)
}
