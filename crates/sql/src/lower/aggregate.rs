//! `GROUP BY`. Grouping sets become a union of one aggregate for each set.

use std::rc::Rc;

use arrow::datatypes::DataType;
use baton_functions::{Failure, Typing};
use baton_plan::{AggregateCall, AggregateFunction, Expr};
use baton_types::in_plan;
use datafusion_expr::{self as df, GroupingSet, utils::grouping_set_to_exprlist};

use super::{
    Lowered, Lowering, Order, Result, Site,
    composite::Recipe,
    interval::{comparable, refuse_as_key},
    ties::Call,
};
use crate::{
    algebra::{Column, Op, Rel, expr::*},
    query::Composite,
    sql_error::SqlError,
    types::storable,
};

const MAX_GROUPING_SETS: usize = 256;
/// Of 76 digits this leaves 16 for the number of rows, and the four more places that `avg` has.
const MAX_TERM_DIGITS: u8 = 56;

/// One column of the result, after the keys.
enum Output {
    Call(Column, AggregateCall),
    Composite(Recipe),
    /// `grouping(..)`, of the keys at these positions.
    Grouping(Vec<usize>),
}

impl Lowering<'_> {
    pub(super) fn aggregate(&mut self, plan: &df::Aggregate) -> Result<Lowered> {
        let input = self.relation(&plan.input)?;
        let mut site = self.site(&input);
        let written = grouping_set_to_exprlist(&plan.group_expr)?;
        let fields = plan.schema.fields();
        let mut keys = vec![];
        for (key, field) in written.iter().zip(fields) {
            let key = stored(site.expr(key)?);
            refuse_as_key(&key.data_type, "GROUP BY")?;
            keys.push((Column::new(field.name(), key.data_type.clone()), key));
        }
        // With grouping sets DataFusion has a column of its own here, which no query can name.
        let hidden = fields.len() - keys.len() - plan.aggr_expr.len();
        let mut outputs: Vec<_> = (0..hidden).map(|_| Output::Grouping(vec![])).collect();
        let call = |call| match unaliased(call) {
            df::Expr::AggregateFunction(call) => Ok(call),
            _ => Err(SqlError::unsupported(&format!("`{call}`"))),
        };
        let calls = plan.aggr_expr.iter().map(call).collect::<Result<Vec<_>>>()?;
        let plain = calls.iter().map(|it| Call {
            name: it.func.name(),
            arguments: &it.params.args,
            is_distinct: it.params.distinct,
        });
        let implied = site.implied_keys(&input.order(), &Vec::from_iter(plain))?;
        for ((call, order), field) in calls.into_iter().zip(implied).zip(&fields[keys.len() + hidden..]) {
            let params = &call.params;
            outputs.push(if call.func.name() == "grouping" {
                Output::Grouping(positions(&params.args, &written)?)
            } else if let Some(composite) = Composite::named(call.func.name()) {
                Output::Composite(site.composite(
                    composite,
                    &params.args,
                    params.distinct,
                    params.filter.as_deref(),
                    &order,
                    false,
                )?)
            } else {
                let (filter, data_type) = (params.filter.as_deref(), field.data_type());
                let function = call.func.name();
                let call = site.aggregate_call(function, &params.args, params.distinct, filter, data_type)?;
                Output::Call(site.lowering.result_column(field.name(), function, &call.data_type), call)
            });
        }
        let rel = site.rel;
        let sets = grouping_sets(&plan.group_expr, &written)?;
        let mut parts: Vec<_> = sets.iter().map(|set| aggregate_set(&rel, &keys, set, &outputs)).collect();
        let (rel, columns) = if let [_] = parts[..] {
            let (rel, values) = parts.remove(0);
            rel.compute(fields.iter().map(|field| field.name().as_str()).zip(values))
        } else {
            let values = fields.iter().zip(&parts[0].1);
            let columns: Vec<_> = values.map(|(field, it)| Column::new(field.name(), it.data_type.clone())).collect();
            (Rel::new(Op::Union(parts, columns.clone())), columns)
        };
        // From here on a rule can name only the columns that the rows are grouped by.
        let from = input.scope.from.iter().filter_map(|(name, value)| {
            let position = keys.iter().position(|(_, key)| key == value);
            let grouped = position.map(|position| columns[position].expr());
            Some((name.clone(), if value.data_type.is_null() { value.clone() } else { grouped? }))
        });
        let from = Rc::new(from.collect());
        let mut grouped = input.then(rel, &plan.schema, columns);
        grouped.scope.from = from;
        Ok(Lowered { order: Order::default(), ..grouped })
    }
}

impl Site<'_, '_> {
    pub(super) fn aggregate_call(
        &mut self,
        name: &str,
        arguments: &[df::Expr],
        distinct: bool,
        filter: Option<&df::Expr>,
        data_type: &DataType,
    ) -> Result<AggregateCall> {
        let function = AggregateFunction::named(name).ok_or_else(|| SqlError::unknown_aggregate(name).near(name))?;
        let data_type = storable(&in_plan(data_type));
        let mut arguments = self.exprs(arguments)?;
        match &mut arguments[..] {
            [] => arguments.push(integer(1)),
            [only] if only.data_type.is_null() => *only = null(&data_type),
            [flag] if name == "sum" && flag.data_type == DataType::Boolean => *flag = cast(flag.clone(), &data_type),
            [_, _, ..] if function.ignores_values() => {
                return Err(SqlError::unsupported(&format!("`{name}` of several arguments")).near(name));
            }
            _ => {}
        }
        if matches!((function.typing(), &data_type), (Typing::DataFusionWithoutIntervals, DataType::Interval(_))) {
            return Err(SqlError::unsupported(&format!("`{name}` of an INTERVAL")).near(name));
        }
        if function.ignores_duplicates() {
            refuse_as_key(&data_type, &format!("`{name}`"))?;
        }
        match function.failure() {
            Failure::SumOverflows => arguments[0] = bounded_term(arguments[0].clone(), name)?,
            Failure::Never => {}
        }
        if function.ignores_values() && distinct {
            arguments = arguments.into_iter().map(comparable).collect();
        }
        self.refuse_outer_aggregate(name, &arguments)?;
        for argument in
            arguments.iter_mut().filter(|it| function.prefers_integers() && it.data_type == DataType::Float64)
        {
            if let baton_plan::ExprKind::Cast(integers) = &argument.kind
                && integers.data_type.is_signed_integer()
            {
                *argument = (**integers).clone();
            }
        }
        if let Some(filter) = filter {
            let filter = self.condition(filter)?;
            arguments = arguments.into_iter().map(|argument| only_if(filter.clone(), argument)).collect();
        }
        if function.ignores_values() && !distinct {
            arguments.retain(|argument| constant_of(argument).is_none_or(|value| value.is_null()));
        }
        Ok(AggregateCall { function, arguments, distinct: distinct && !function.ignores_duplicates(), data_type })
    }

    /// SQL gives such an aggregate to the outer query, and DataFusion to this one.
    pub(super) fn refuse_outer_aggregate(&self, name: &str, arguments: &[Expr]) -> Result<()> {
        if arguments.iter().any(|it| !columns_of(it).is_empty()) && !arguments.iter().any(|it| self.rel.feeds(it)) {
            let cause = format!("this `{name}` in a subquery names only columns of the outer query");
            return Err(SqlError::new(cause, "compute it in the outer query, or in a step of its own").near(name));
        }
        Ok(())
    }
}

/// No type is wider than 76 digits, so an overflow of those could not be carried as an error of its group alone, and
/// would fail the run or not by whether the plan computes that group. A term that is too long is the error instead.
fn bounded_term(term: Expr, function: &str) -> Result<Expr> {
    match term.data_type {
        DataType::Decimal256(_, scale) if scale > MAX_TERM_DIGITS as i8 => {
            let what = format!("`{function}` of a decimal with over {MAX_TERM_DIGITS} places");
            Err(SqlError::unsupported(&what).near(function))
        }
        DataType::Decimal256(digits, scale) if digits > MAX_TERM_DIGITS => {
            Ok(cast(term, &DataType::Decimal256(MAX_TERM_DIGITS, scale)))
        }
        _ => Ok(term),
    }
}

pub(super) fn unaliased(expr: &df::Expr) -> &df::Expr {
    match expr {
        df::Expr::Alias(alias) => unaliased(&alias.expr),
        other => other,
    }
}

/// The aggregate by the keys at the positions in `set`, and the value of each column of the whole result.
fn aggregate_set(input: &Rel, keys: &[(Column, Expr)], set: &[usize], outputs: &[Output]) -> (Rel, Vec<Expr>) {
    let (mut used, mut calls, mut values) = (vec![], vec![], vec![]);
    for (position, (column, key)) in keys.iter().enumerate() {
        values.push(if set.contains(&position) { column.expr() } else { null(&column.data_type) });
        used.extend(set.contains(&position).then(|| (column.clone(), key.clone())));
    }
    let (mut input, partition) = (input.clone(), Vec::from_iter(used.iter().map(|(_, key): &(_, Expr)| key.clone())));
    for output in outputs {
        values.push(match output {
            Output::Call(column, call) => {
                calls.push((column.clone(), call.clone()));
                column.expr()
            }
            Output::Composite(recipe) => recipe.value(&mut input, &partition, &mut |call| {
                let column = Column::new(call.function.name(), call.data_type.clone());
                calls.push((column.clone(), call));
                column.expr()
            }),
            Output::Grouping(of) => integer(of.iter().fold(0, |bits, key| bits << 1 | i64::from(!set.contains(key)))),
        });
    }
    (Rel::new(Op::Aggregate(input, used, calls)), values)
}

fn positions(of: &[df::Expr], keys: &[&df::Expr]) -> Result<Vec<usize>> {
    let position = |wanted: &df::Expr| {
        keys.iter().position(|key| unaliased(key) == unaliased(wanted)).ok_or_else(|| {
            SqlError::new(format!("`{wanted}` is not in the GROUP BY"), "give `grouping` only keys").near("grouping")
        })
    };
    of.iter().map(position).collect()
}

/// The positions of the keys in each set.
fn grouping_sets(group_by: &[df::Expr], keys: &[&df::Expr]) -> Result<Vec<Vec<usize>>> {
    let too_many = || SqlError::unsupported(&format!("a GROUP BY with over {MAX_GROUPING_SETS} sets")).near("group");
    let sets: Vec<_> = match group_by {
        [df::Expr::GroupingSet(GroupingSet::Rollup(of))] => {
            let of = positions(of, keys)?;
            (0..=of.len()).map(|length| of[..length].to_vec()).collect()
        }
        [df::Expr::GroupingSet(GroupingSet::Cube(of))] if of.len() > MAX_GROUPING_SETS.ilog2() as usize => {
            return Err(too_many());
        }
        [df::Expr::GroupingSet(GroupingSet::Cube(of))] => {
            let of = positions(of, keys)?;
            let subset = |bits: usize| (0..of.len()).filter(|at| bits >> at & 1 == 1).map(|at| of[at]).collect();
            (0..1 << of.len()).map(subset).collect()
        }
        [df::Expr::GroupingSet(GroupingSet::GroupingSets(sets))] => {
            sets.iter().map(|set| positions(set, keys)).collect::<Result<_>>()?
        }
        _ => vec![(0..keys.len()).collect()],
    };
    if (1..=MAX_GROUPING_SETS).contains(&sets.len()) { Ok(sets) } else { Err(too_many()) }
}
