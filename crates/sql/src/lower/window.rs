//! Window functions.

use arrow::datatypes::DataType;
use baton_plan::{Expr, SortKey, Window, WindowCall, WindowFunction};
use baton_types::in_plan;
use datafusion_common::ScalarValue;
use datafusion_expr::{
    self as df, WindowFrame, WindowFrameBound, WindowFrameUnits, WindowFunctionDefinition, expr::NullTreatment,
};

use super::{
    Lowered, Lowering, Result, Site,
    aggregate::unaliased,
    frame::fitted_frame,
    interval::comparable,
    operation::{casts_a_leaf, check_cast, check_pairing, has_misfit, number_for_timestamp},
    ties::Call,
};
use crate::{
    algebra::{
        Column, Op, Rel,
        expr::*,
        fields::{ByName, with_names_of},
    },
    query::{Composite, from_digits},
    sql_error::SqlError,
    types::storable,
};

impl Lowering<'_> {
    pub(super) fn window(&mut self, plan: &df::Window) -> Result<Lowered> {
        let input = self.relation(&plan.input)?;
        let mut site = self.site(&input);
        let (mut columns, mut values) = (input.scope.columns.clone(), vec![]);
        let mut windows: Vec<(Window, Vec<Column>, bool)> = vec![];
        let call = |call| match unaliased(call) {
            df::Expr::WindowFunction(call) => Ok(call),
            _ => Err(SqlError::unsupported(&format!("`{call}`"))),
        };
        let calls = plan.window_expr.iter().map(call).collect::<Result<Vec<_>>>()?;
        let plain = calls.iter().map(|it| Call {
            name: it.fun.name(),
            arguments: &it.params.args,
            is_distinct: it.params.distinct,
        });
        let order = input.order();
        let implied = site.implied_keys(&order, &Vec::from_iter(plain))?;
        for ((written, implied), field) in calls.into_iter().zip(implied).zip(&plan.schema.fields()[columns.len()..]) {
            let partition_by: Vec<_> =
                site.exprs(&written.params.partition_by)?.into_iter().map(stored).map(comparable).collect();
            let mut order_by = site.sort_keys(&written.params.order_by)?;
            let mut calls = vec![];
            let name = site.lowering.result_column(field.name(), written.fun.name(), field.data_type()).name;
            let mut add = |call: WindowCall| {
                let column = Column::new(&name, call.data_type.clone());
                calls.push((call, column.clone()));
                column.expr()
            };
            let value = match Composite::named(written.fun.name()) {
                Some(composite) => {
                    site.composite_over(composite, written, &partition_by, [&order_by, &implied], add)?
                }
                None => add(site.window_call(written, &order_by, field.data_type())?),
            };
            values.push((name, value));
            let follows = order_by.iter().all(|key| constant_of(&key.value).is_some());
            if follows && calls.iter().any(|(call, _)| call.tells_peers_apart()) {
                order.check(written.fun.name())?;
                if !order.keys.is_empty() && calls.iter_mut().all(|(call, _)| count_rows(&mut call.frame)) {
                    order_by = order.keys.clone();
                }
            }
            let known = windows
                .iter()
                .position(|(it, _, its)| it.partition_by == partition_by && it.order_by == order_by && *its == follows);
            let position = known.unwrap_or_else(|| {
                windows.push((Window { partition_by, order_by, ..Default::default() }, vec![], follows));
                windows.len() - 1
            });
            for (call, column) in calls {
                windows[position].0.calls.push(call);
                windows[position].1.push(column);
            }
        }
        // Earlier windows' results come last among the tie breakers, so equal rows keep one order in all windows.
        let (mut rel, mut deciding) = (site.rel, Vec::from_iter(input.scope.columns.iter().map(Column::expr)));
        for (mut window, added, follows) in windows {
            if window.calls.iter().any(WindowCall::tells_peers_apart) {
                let ties = if follows { order.with_places(deciding.clone()) } else { deciding.clone() };
                window.tie_breakers = tie_breakers(&window, ties);
            }
            deciding.extend(added.iter().map(Column::expr));
            rel = Rel::new(Op::Window(rel, window, added));
        }
        let (rel, added) = rel.compute(values.iter().map(|(name, value)| (&**name, value.clone())));
        columns.extend(added);
        Ok(input.then(rel, &plan.schema, columns))
    }
}

impl Site<'_, '_> {
    fn composite_over(
        &mut self,
        composite: Composite,
        written: &df::expr::WindowFunction,
        partition_by: &[Expr],
        [order_by, implied]: [&[SortKey]; 2],
        mut add: impl FnMut(WindowCall) -> Expr,
    ) -> Result<Expr> {
        let (name, params) = (written.fun.name(), &written.params);
        let frame = fitted_frame(&params.window_frame, order_by)?;
        let is_whole = frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded();
        if composite.takes_two_passes() && !is_whole {
            let cause = format!("`{name}` over a part of a partition is not supported");
            return Err(SqlError::new(cause, "leave out the window's ORDER BY and frame").near(name));
        }
        let recipe =
            self.composite(composite, &params.args, params.distinct, params.filter.as_deref(), implied, true)?;
        let mut add = |call: baton_plan::AggregateCall| {
            let (frame, data_type) = (frame.clone(), call.data_type.clone());
            add(WindowCall { function: WindowFunction::Aggregate(call), frame, data_type })
        };
        let moving = if is_whole { None } else { recipe.moving_value(&mut add) };
        Ok(moving.unwrap_or_else(|| recipe.value(&mut self.rel, partition_by, &mut add)))
    }

    fn window_call(
        &mut self,
        written: &df::expr::WindowFunction,
        order_by: &[SortKey],
        data_type: &DataType,
    ) -> Result<WindowCall> {
        let (name, params) = (written.fun.name(), &written.params);
        let ignores_nulls = params.null_treatment == Some(NullTreatment::IgnoreNulls);
        let mut data_type = storable(&in_plan(data_type));
        let function = if let WindowFunctionDefinition::AggregateUDF(_) = written.fun {
            let filter = params.filter.as_deref();
            WindowFunction::Aggregate(self.aggregate_call(name, &params.args, params.distinct, filter, &data_type)?)
        } else if params.filter.is_some() || params.distinct {
            return Err(SqlError::unsupported(&format!("`{name}` with FILTER or DISTINCT")).near(name));
        } else {
            let mut arguments = params.args.clone();
            if let [_, _, default] = &mut arguments[..]
                && let Some(exact) = from_digits(default, &data_type, df::cast)
            {
                *default = exact;
            }
            window_function(name, &self.exprs(&arguments)?, ignores_nulls, &data_type)
                .map_err(|sql_error| sql_error.near(name))?
        };
        if let WindowFunction::RowNumber | WindowFunction::Rank | WindowFunction::DenseRank | WindowFunction::Ntile(_) =
            function
        {
            data_type = DataType::Int64;
        }
        Ok(WindowCall { function, frame: fitted_frame(&params.window_frame, order_by)?, data_type })
    }
}

fn window_function(
    name: &str,
    arguments: &[Expr],
    ignores_nulls: bool,
    data_type: &DataType,
) -> Result<WindowFunction> {
    let typed = |value: &Expr| cast(value.clone(), data_type);
    let whole = |value: &Expr, least: i64| match constant_of(&cast(value.clone(), &DataType::Int64)) {
        Some(&ScalarValue::Int64(Some(number))) if number >= least && value.data_type.is_integer() => Ok(number),
        _ => {
            let kind = if least > 0 { "positive whole" } else { "whole" };
            Err(SqlError::new(
                format!("`{name}` needs a constant, {kind} number"),
                "write the number itself, such as 4",
            ))
        }
    };
    Ok(match (name, arguments) {
        ("row_number", []) => WindowFunction::RowNumber,
        ("rank", []) => WindowFunction::Rank,
        ("dense_rank", []) => WindowFunction::DenseRank,
        ("percent_rank", []) => WindowFunction::PercentRank,
        ("cume_dist", []) => WindowFunction::CumeDist,
        ("ntile", [groups]) => WindowFunction::Ntile(whole(groups, 1)? as u64),
        ("lead" | "lag", [value, rest @ ..]) => {
            let rows = rest.first().map_or(Ok(1), |rows| whole(rows, -i64::MAX))?;
            if let Some(default) = rest.get(1) {
                check_pairing(&default.data_type, data_type, ByName::IfAllMatch)?;
                let given = &with_names_of(&default.data_type, data_type, ByName::IfAllMatch);
                if casts_a_leaf(given, data_type, false, |from, to| {
                    from.is_numeric() && matches!(to, DataType::Timestamp(..))
                }) {
                    return Err(number_for_timestamp());
                } else if has_misfit(given, data_type)
                    || casts_a_leaf(given, data_type, false, |_, to| *to == DataType::Date32)
                {
                    check_cast(given, data_type, false)?;
                }
            }
            let default = rest.get(1).map_or_else(|| null(data_type), typed);
            let offset = if name == "lag" { -rows } else { rows };
            WindowFunction::Shift { value: typed(value), offset, default, ignores_nulls }
        }
        ("first_value", [value]) => WindowFunction::NthValue { value: typed(value), position: 1, ignores_nulls },
        ("last_value", [value]) => WindowFunction::NthValue { value: typed(value), position: -1, ignores_nulls },
        ("nth_value", [value, nth]) => {
            let position =
                whole(nth, -i64::MAX).and_then(|position| if position == 0 { whole(nth, 1) } else { Ok(position) })?;
            WindowFunction::NthValue { value: typed(value), position, ignores_nulls }
        }
        _ => return Err(SqlError::unsupported(&format!("`{name}` with {} argument(s)", arguments.len()))),
    })
}

/// Makes the frame of a window without an order mean the same in any order, and says whether it does now.
fn count_rows(frame: &mut WindowFrame) -> bool {
    let is_of_peers = |bound: &WindowFrameBound| bound.is_unbounded() || *bound == WindowFrameBound::CurrentRow;
    if frame.units != WindowFrameUnits::Rows && is_of_peers(&frame.start_bound) && is_of_peers(&frame.end_bound) {
        *frame = WindowFrame::new(None);
    }
    frame.units == WindowFrameUnits::Rows
}

/// The columns in which peers can differ.
pub(super) fn tie_breakers(window: &Window, columns: impl IntoIterator<Item = Expr>) -> Vec<usize> {
    let mut ids = vec![];
    for column in columns {
        let mut equal = window.partition_by.iter().chain(window.order_by.iter().map(|key| &key.value));
        let can_differ = !equal.any(|key| *key == column);
        ids.extend(column.as_column().filter(|id| can_differ && !ids.contains(id)));
    }
    ids
}
