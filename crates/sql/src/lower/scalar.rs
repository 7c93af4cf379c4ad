//! Scalar expressions.

use arrow::datatypes::{DataType, TimeUnit};
use baton_plan::{Expr, ExprKind, RuleCall, ScopeColumn, SortKey};
use baton_types::in_plan;
use datafusion_common::{DFSchema, ScalarValue};
use datafusion_expr::{
    self as df, ExprSchemable, Operator, Volatility,
    expr::ScalarFunction,
    simplify::{ExprSimplifyResult, SimplifyContext},
};

use super::{
    Result, Scope, Site,
    aggregate::unaliased,
    formats::{apply_formats, constant_text},
    interval,
    operation::{
        binary, casts_a_leaf, check_cast, check_pairing, in_list, negative, number_for_timestamp, repeatable, try_cast,
    },
    row::compare,
    subquery::is_of_subqueries,
    trial::try_call,
};
use crate::{
    algebra::{
        Column, Rel,
        all_digits::may_drop_digits,
        expr::*,
        fields::{ByName, renamed},
        instants::unwidened,
    },
    kernels,
    query::{FIRST, Lambda, RuleSetFunction, ToTimestamp, from_digits, has_zone, is_written_in_full, own_function},
    sql_error::SqlError,
};

/// The functions that DataFusion cannot call, and expects to be rewritten as `CASE` or `CAST`.
const SHORTHANDS: [&str; 5] = ["nvl2", "arrow_cast", "arrow_try_cast", "cast_to_type", "try_cast_to_type"];

impl Site<'_, '_> {
    pub(super) fn expr(&mut self, expr: &df::Expr) -> Result<Expr> {
        self.expr_pairing(expr, ByName::IfAllMatch)
    }

    /// `by_name` applies if the expression itself is a cast.
    fn expr_pairing(&mut self, expr: &df::Expr, by_name: ByName) -> Result<Expr> {
        use df::Expr::*;
        let negate = |negated, value| if negated { not(value) } else { value };

        Ok(match expr {
            Alias(alias) => self.expr(&alias.expr)?,
            Column(column) => self.column(column)?,
            OuterReferenceColumn(field, column) => cast(self.outer_column(column)?, &in_plan(field.data_type())),
            Literal(value, _) => cast(Expr::literal(value.clone()), &in_plan(&value.data_type())),
            ScalarVariable(field, _) => {
                let kind = if *field.data_type() == DataType::Boolean { ExprKind::Last } else { ExprKind::Iteration };
                Expr { kind, data_type: field.data_type().clone() }
            }
            BinaryExpr(it) => {
                let left = self.expr(&it.left)?;
                let right = match it.op {
                    Operator::And => self.guarded(&it.right, || not(is_true(not(left.clone()))))?,
                    Operator::Or => self.guarded(&it.right, || not(is_true(left.clone())))?,
                    _ => self.expr(&it.right)?,
                };
                match it.op.negate().filter(|_| matches!(it.op, Operator::Eq | Operator::IsNotDistinctFrom)) {
                    // A subquery is joined in, but is no table. As a key, its error would make a failed row of its own.
                    Some(unequal) if is_of_subqueries(&it.left) || is_of_subqueries(&it.right) => {
                        not(binary(left, unequal, right)?)
                    }
                    _ => binary(left, it.op, right)?,
                }
            }
            Like(like) => self.like(like)?,
            SimilarTo(like) => self.similar_to(like)?,
            Not(value) => not(self.condition(value)?),
            IsNull(value) | IsUnknown(value) => is_null(self.expr(value)?),
            IsNotNull(value) | IsNotUnknown(value) => not(is_null(self.expr(value)?)),
            IsTrue(value) => is_true(self.condition(value)?),
            IsNotTrue(value) => not(is_true(self.condition(value)?)),
            IsFalse(value) => is_true(not(self.condition(value)?)),
            IsNotFalse(value) => not(is_true(not(self.condition(value)?))),
            Negative(value) => negative(self.expr(value)?)?,
            Between(it) => {
                let value = repeatable(self.expr(&it.expr)?, 2)?;
                let above = compare(value.clone(), Operator::GtEq, self.expr(&it.low)?)?;
                negate(it.negated, all(vec![above, compare(value, Operator::LtEq, self.expr(&it.high)?)?]))
            }
            Case(it) => self.case(it)?,
            // As for `TIMESTAMP`, DataFusion's planner has already made seconds of a `BIGINT` in a `CAST`.
            Cast(df::Cast { expr: value, field }) | TryCast(df::TryCast { expr: value, field })
                if (is_written_in_full(field) || field.data_type().is_nested())
                    && casts_a_leaf(
                        &value.get_type(&self.scope.schema)?,
                        field.data_type(),
                        matches!(expr, TryCast(_)),
                        is_number_to_nanoseconds,
                    ) =>
            {
                return Err(number_for_timestamp());
            }
            Cast(it) if let Some(exact) = from_digits(&it.expr, it.field.data_type(), df::cast) => {
                self.cast(&exact, it.field.data_type(), by_name)?
            }
            TryCast(it) if let Some(exact) = from_digits(&it.expr, it.field.data_type(), df::try_cast) => {
                try_cast(self.expr(&exact)?, in_plan(it.field.data_type()))?
            }
            Cast(it) => self.cast(&it.expr, it.field.data_type(), by_name)?,
            TryCast(it) => try_cast(self.expr(&it.expr)?, in_plan(it.field.data_type()))?,
            InList(it) => {
                let value = self.expr(&it.expr)?;
                let list = self.exprs(&it.list)?;
                negate(it.negated, in_list(value, list)?)
            }
            ScalarFunction(_) if let Some((cast, value)) = ToTimestamp::of(expr) => {
                self.timestamp(cast, value, &in_plan(&expr.get_type(&self.scope.schema)?), by_name)?
            }
            ScalarFunction(call) => self.function(call, &in_plan(&expr.get_type(&self.scope.schema)?))?,
            Exists(it) => negate(it.negated, self.exists(&it.subquery)?),
            InSubquery(it) => negate(it.negated, self.in_subquery(it)?),
            SetComparison(it) => self.set_comparison(it)?,
            ScalarSubquery(it) => self.scalar_subquery(it)?,
            AggregateFunction(call) => return Err(misplaced(call.func.name())),
            WindowFunction(call) => return Err(misplaced(call.fun.name())),
            other => return Err(SqlError::unsupported(&format!("`{other}` in this place"))),
        })
    }

    pub(super) fn exprs(&mut self, exprs: &[df::Expr]) -> Result<Vec<Expr>> {
        exprs.iter().map(|expr| self.expr(expr)).collect()
    }

    pub(super) fn condition(&mut self, expr: &df::Expr) -> Result<Expr> {
        Ok(cast(self.expr(expr)?, &DataType::Boolean))
    }

    pub(super) fn sort_keys(&mut self, keys: &[df::SortExpr]) -> Result<Vec<SortKey>> {
        let mut lower = |key: &df::SortExpr| {
            let value = interval::comparable(stored(self.uncast(&key.expr)?));
            Ok(SortKey { value, descending: !key.asc, nulls_first: key.nulls_first })
        };
        keys.iter().map(&mut lower).collect()
    }

    /// A select list, with the names in `schema`.
    pub(super) fn compute(mut self, exprs: &[df::Expr], schema: &DFSchema) -> Result<(Rel, Vec<Column>)> {
        let values = exprs.iter().map(|expr| self.uncast(expr)).collect::<Result<Vec<_>>>()?;
        Ok(self.rel.sealed().compute(schema.fields().iter().map(|field| readable(field.name())).zip(values)))
    }

    /// Leaves a bare column in the type that it has. That of a ranking is `Int64`, where DataFusion's is unsigned.
    fn uncast(&mut self, expr: &df::Expr) -> Result<Expr> {
        if let df::Expr::Column(column) = unaliased(expr)
            && let Some(position) = self.scope.position(column)
            && *self.scope.schema.field(position).data_type() == DataType::UInt64
        {
            return Ok(self.scope.columns[position].expr());
        }
        self.expr(expr)
    }

    fn column(&self, column: &datafusion_common::Column) -> Result<Expr> {
        self.scope.position(column).map(|position| self.scope.value(position)).ok_or_else(|| out_of_reach(column))
    }

    fn outer_column(&self, column: &datafusion_common::Column) -> Result<Expr> {
        // Beside an `unnest`, a subquery may name a column of the `FROM` that DataFusion has dropped.
        let find =
            |scope: &Scope| scope.position(column).map(|at| scope.columns[at].expr()).or_else(|| scope.in_from(column));
        self.lowering.outer.iter().rev().find_map(find).ok_or_else(|| out_of_reach(column))
    }

    fn timestamp(
        &mut self,
        cast: &ToTimestamp,
        value: &df::Expr,
        data_type: &DataType,
        by_name: ByName,
    ) -> Result<Expr> {
        if cast.is_try { try_cast(self.expr(value)?, data_type.clone()) } else { self.cast(value, data_type, by_name) }
    }

    fn cast(&mut self, value: &df::Expr, data_type: &DataType, by_name: ByName) -> Result<Expr> {
        // Texts that meet nanoseconds are read with all their digits, and not by way of microseconds.
        if let Some((inner, text)) = ToTimestamp::of(value)
            && in_plan(&inner.wanted) == in_plan(data_type)
            && !inner.is_try
            && (data_type.is_nested() || text.get_type(&self.scope.schema)?.is_string())
            && !matches!(text, df::Expr::Literal(..))
        {
            return self.cast(text, data_type, by_name);
        }
        // A date or a text that meets an instant is read in its zone, and not by way of a timestamp without one.
        if let Some((inner, own)) = ToTimestamp::of(value)
            && !inner.is_written
            && has_zone(data_type)
            && (data_type.is_nested() || !has_zone(&inner.wanted))
        {
            return self.cast(own, data_type, by_name);
        }
        let data_type = in_plan(data_type);
        let value = self.uncast(value)?;
        check_pairing(&value.data_type, &data_type, by_name)?;
        let value = renamed(value, &data_type, by_name);
        check_cast(&value.data_type, &data_type, false)?;
        Ok(cast_pairing(value, &data_type, by_name))
    }

    fn case(&mut self, written: &df::Case) -> Result<Expr> {
        let operand = written.expr.as_ref().map(|operand| self.expr(operand)).transpose()?;
        let operand = operand.map(|operand| repeatable(operand, written.when_then_expr.len())).transpose()?;
        let mut arms: Vec<(Expr, Expr)> = vec![];
        let is_open = |arms: &[(Expr, Expr)]| all(arms.iter().map(|(when, _)| not(is_true(when.clone()))).collect());
        for (when, then) in &written.when_then_expr {
            let when = match (&operand, self.guarded(when, || is_open(&arms))?) {
                (Some(operand), value) => compare(operand.clone(), Operator::Eq, value)?,
                (None, condition) => cast(condition, &DataType::Boolean),
            };
            let then = self.guarded(then, || all(vec![is_open(&arms), when.clone()]))?;
            arms.push((when, then));
        }
        let otherwise =
            written.else_expr.as_ref().map_or(Ok(null(&DataType::Null)), |it| self.guarded(it, || is_open(&arms)))?;
        let mut types = arms.iter().map(|(_, then)| &then.data_type);
        let data_type = types.find(|data_type| !data_type.is_null()).unwrap_or(&otherwise.data_type).clone();
        let arms = arms.into_iter().map(|(when, then)| (when, cast(then, &data_type))).collect();
        Ok(case(arms, cast(otherwise, &data_type)))
    }

    fn function(&mut self, call: &ScalarFunction, data_type: &DataType) -> Result<Expr> {
        let name = call.func.name();
        if let Some(rules) = call.func.inner().downcast_ref::<RuleSetFunction>() {
            return self.rules(rules, data_type);
        } else if let Some(kind) = Lambda::of(&call.func) {
            return self.lambda(kind, &call.args, data_type);
        }
        // Each cast to a struct that the query has written stands under this, and none that coercion has added.
        if name == FIRST {
            return self.expr_pairing(&call.args[0], ByName::IfOneMatches);
        }
        if call.func.signature().volatility != Volatility::Immutable {
            return Err(SqlError::unrepeatable(name).near(name));
        }
        if name == "coalesce" || name == "nvl" {
            let mut values = self.exprs(&call.args)?.into_iter().map(|value| cast(value, data_type));
            let last = values.next_back().unwrap_or_else(|| null(data_type));
            let arms = values.map(|value| Ok((not(is_null(repeatable(value.clone(), 2)?)), value)));
            return Ok(case(arms.collect::<Result<_>>()?, last));
        }
        if let ("least" | "greatest", DataType::Interval(_)) = (name, data_type) {
            let operator = if name == "least" { Operator::Lt } else { Operator::Gt };
            return interval::extreme(operator, self.exprs(&call.args)?, data_type);
        }
        if let ("nullif", DataType::Interval(_), [value, other]) = (name, data_type, &call.args[..]) {
            let value = repeatable(self.expr(value)?, 2)?;
            let is_equal = compare(value.clone(), Operator::Eq, self.expr(other)?)?;
            return Ok(case(vec![(is_equal, null(data_type))], cast(value, data_type)));
        }
        if SHORTHANDS.contains(&name) {
            let context = SimplifyContext::builder().with_schema(self.scope.schema.clone()).build();
            return match call.func.simplify(call.args.clone(), &context)? {
                // `arrow_cast` names Arrow's type, and so asks for its count of days.
                ExprSimplifyResult::Simplified(df::Expr::Cast(it))
                    if name == "arrow_cast"
                        && it.expr.get_type(&self.scope.schema)?.is_integer()
                        && *data_type == DataType::Date32 =>
                {
                    Ok(cast(self.expr(&it.expr)?, data_type))
                }
                ExprSimplifyResult::Simplified(df::Expr::Cast(it))
                    if may_drop_digits(&in_plan(&it.expr.get_type(&self.scope.schema)?), data_type) =>
                {
                    let texts = renamed(self.expr(&it.expr)?, data_type, ByName::IfOneMatches);
                    check_cast(&texts.data_type, data_type, false)?;
                    Ok(cutting_cast(texts, data_type))
                }
                ExprSimplifyResult::Simplified(simple) => {
                    Ok(cast(self.expr_pairing(&simple, ByName::IfOneMatches)?, data_type))
                }
                ExprSimplifyResult::Original(_) => Err(SqlError::unsupported(&format!("this `{name}`")).near(name)),
            };
        }
        if data_type.is_null() {
            return Ok(null(data_type));
        }
        let mut arguments = self.exprs(&call.args)?;
        // It takes any unit, but DataFusion casts every timestamp with a zone to nanoseconds for it.
        if name == "to_char"
            && let Some(own) = unwidened(&arguments[0])
        {
            arguments[0] = own;
        }
        // DuckDB reads such a constant as `','` or as a group that is not there, where it is NULL for any other function.
        if let ("array_to_string", [_, setting, ..]) | ("regexp_extract", [_, _, setting, ..]) = (name, &arguments[..])
            && constant_of(setting).is_some_and(ScalarValue::is_null)
        {
            let what = if name == "array_to_string" { "separator" } else { "group" };
            return Err(SqlError::new(format!("the {what} of `{name}` is NULL"), "give it a value").near(name));
        }
        if let ("array_to_string", [list, ..]) = (name, &mut arguments[..]) {
            *list = ready_for_cast(list.clone(), &DataType::new_list(DataType::Utf8, true));
        }
        if let ("array_sort", given @ 1..=2) = (name, arguments.len()) {
            arguments.extend(["ASC", "NULLS LAST"][given - 1..].iter().map(|&order| Expr::literal(order.into())));
        }
        // DataFusion's is PostgreSQL's, in which a negative start does not count from the end.
        if let ("substr", [text, numbers @ ..]) = (name, &arguments[..])
            && text.data_type == DataType::Utf8
            && !numbers.iter().all(|it| matches!(constant_of(it), Some(ScalarValue::Int64(Some(0..) | None))))
        {
            let kind = ExprKind::Function(own_function(baton_scalars::SIGNED_SUBSTRING), arguments);
            return Ok(Expr { kind, data_type: data_type.clone() });
        }
        apply_formats(name, &mut arguments)?;
        if let ("date_part", [part, span]) = (name, &mut arguments[..]) {
            let is_epoch =
                constant_text(part).is_some_and(|it| it.trim_matches(['\'', '"']).eq_ignore_ascii_case("epoch"));
            match span.data_type {
                DataType::Interval(_) if is_epoch => {
                    return Ok(kernels::seconds_of_intervals().apply(vec![span.clone()]));
                }
                // The minutes of a duration would be all its minutes.
                DataType::Duration(_) if !is_epoch => {
                    *span = kernels::durations_as_intervals().apply(vec![span.clone()])
                }
                _ => {}
            }
        }
        if self.lowering.is_submission {
            try_call(&call.func, &arguments, data_type)?;
        }
        // `AT TIME ZONE` is one cast or two, and only Baton's own casts know a zone's rules in every year.
        if let ("timezone", [zone, value], DataType::Timestamp(unit, _)) = (name, &arguments[..], data_type)
            && let Some(ScalarValue::Utf8(Some(zone))) = constant_of(zone)
        {
            if value.data_type.is_numeric() {
                return Err(number_for_timestamp());
            }
            return Ok(cast(cast(value.clone(), &DataType::Timestamp(*unit, Some(zone.as_str().into()))), data_type));
        }
        // The `DOUBLE` 2.01 would be 2.009999999 seconds.
        let is_of_floats = name == "to_timestamp" && arguments.first().is_some_and(|it| it.data_type.is_floating());
        let exception = duckdbs_exception(name, &arguments)?;
        let lists = (name == "cosine_distance").then(|| arguments.clone());
        let value = Expr { kind: ExprKind::Function(call.func.clone(), arguments), data_type: data_type.clone() };
        if let Some(lists) = lists {
            return Ok(kernels::nan_for_zeros().of_rows([vec![repeatable(value, 2)?], lists].concat()));
        }
        if let Some((when, then)) = exception {
            return Ok(case(vec![(when, cast(then, data_type))], value));
        }
        Ok(if is_of_floats { kernels::round_timestamps(TimeUnit::Microsecond).apply(vec![value]) } else { value })
    }

    fn rules(&self, call: &RuleSetFunction, data_type: &DataType) -> Result<Expr> {
        let (mut scope, mut arguments) = (vec![], vec![]);
        for column in &call.scope {
            let mut scopes = [self.scope].into_iter().chain(self.lowering.outer.iter().rev());
            let Some(value) = scopes.find_map(|scope| scope.in_from(&column.source)) else { continue };
            scope.push(ScopeColumn::new(column.table.clone(), column.name.clone(), value.data_type.clone()));
            // A predicate takes a column without a type for the constant NULL, and so never reads it.
            arguments.push(Some(stored(value)));
        }
        if scope.iter().all(|column| column.data_type.is_null()) && scope.len() < call.scope.len() {
            let cause = format!("`{}` is about one row, but here the rows are already grouped", call.name);
            let sql_error = SqlError::new(cause, format!("put it inside an aggregate, as in `sum({})`", call.name));
            return Err(sql_error.near(call.name.split('(').next().unwrap_or_default()));
        }
        let call =
            RuleCall { function: call.function, state: call.state, is_newest: false, scope: scope.into(), arguments };
        Ok(Expr { kind: ExprKind::Rules(call), data_type: data_type.clone() })
    }
}

/// The rows for which DuckDB's function of this name gives another value than DataFusion's, and that value.
fn duckdbs_exception(name: &str, arguments: &[Expr]) -> Result<Option<(Expr, Expr)>> {
    let own = |name, arguments, data_type| Expr { kind: ExprKind::Function(own_function(name), arguments), data_type };
    let twice = |value: &Expr| repeatable(value.clone(), 2);
    Ok(match (name, arguments) {
        ("split_part", [text, separator, place]) if constant_text(separator).is_none_or(str::is_empty) => {
            let is_empty = compare(twice(separator)?, Operator::Eq, Expr::literal("".into()))?;
            let letter = vec![twice(text)?, twice(place)?, integer(1)];
            Some((is_empty, own(baton_scalars::SIGNED_SUBSTRING, letter, DataType::Utf8)))
        }
        ("array_to_string", [list, _]) if matches!(list.data_type, DataType::List(_)) => {
            Some((own(baton_scalars::HAS_ONLY_NULLS, vec![twice(list)?], DataType::Boolean), null(&DataType::Utf8)))
        }
        _ => None,
    })
}

fn readable(name: &str) -> &str {
    if name.starts_with("__unnest_placeholder") { "list" } else { name }
}

fn misplaced(function: &str) -> SqlError {
    SqlError::new(format!("`{function}` cannot be used here"), "compute it in a subquery or a step of its own")
        .near(function)
}

fn out_of_reach(column: &datafusion_common::Column) -> SqlError {
    let hint = "after a GROUP BY, only its keys and aggregates can be named";
    SqlError::new(format!("the column `{column}` cannot be named here"), hint).near(&column.name)
}

fn is_number_to_nanoseconds(from: &DataType, to: &DataType) -> bool {
    from.is_numeric() && matches!(to, DataType::Timestamp(TimeUnit::Nanosecond, _))
}
