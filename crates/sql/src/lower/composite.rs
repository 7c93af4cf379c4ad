//! Quantiles, and the aggregates that take their rows in an order, in terms of windows and of simpler aggregates.
//!
//! So they are spread over the workers, spilled and cached like any other query. See journal/statistics.md.

use arrow::datatypes::DataType;
use baton_functions::{ordering::has_ordinals, quantiles::Neighbour};
use baton_plan::{AggregateCall, AggregateFunction, Expr, ExprKind, SortKey, Window, WindowCall, WindowFunction};
use datafusion_common::ScalarValue;
use datafusion_expr::{self as df, Operator, WindowFrame};

use super::{Result, Site, interval::comparable, refuse_as_key};
use crate::{
    algebra::{Column, Op, Rel, expr::*},
    kernels::{Packing, distances, escaping, interpolate, values_before},
    query::{Composite, DESCENDING, NULLS_FIRST, between, scalar_function},
    sql_error::SqlError,
};

/// How one call is computed.
pub(super) enum Recipe {
    Quantile {
        value: Expr,
        share: f64,
        is_continuous: bool,
        is_distinct: bool,
    },
    /// One of those that [take two passes](Composite::takes_two_passes), and its argument.
    TwoPasses(Composite, Expr),
    /// One aggregate, and an expression over its result, which is that column.
    Single(AggregateCall, Column, Expr),
}

impl Recipe {
    /// The call's value for the groups of `rel` that have these `keys`. It may add columns to `rel`. `add` is given
    /// each aggregate that it needs, and gives the column of its result.
    pub fn value(&self, rel: &mut Rel, keys: &[Expr], add: &mut dyn FnMut(AggregateCall) -> Expr) -> Expr {
        let (value, share, is_continuous, is_distinct) = match self {
            Self::Single(call, result, value) => return substituted(value, &[(result.id, add(call.clone()))].into()),
            Self::TwoPasses(composite, value) => return in_two_passes(*composite, value, rel, keys, add),
            &Self::Quantile { ref value, share, is_continuous, is_distinct } => {
                (value, share, is_continuous, is_distinct)
            }
        };
        // Several quantiles of one value share its window.
        let value = computed_before_window(rel, value).unwrap_or_else(|| value.clone());
        let (extended, columns) = rel.clone().compute([("value", value)]);
        let value = columns[0].expr();
        let (place, count);
        (*rel, [place, count]) = ranked(extended, keys, &value, is_distinct);
        let mut nth = |neighbour| {
            let is_reached =
                test(place.clone(), Operator::Gt, values_before(neighbour, share).apply(vec![count.clone()]));
            add(aggregate(AggregateFunction::MIN, Some(only_if(is_reached, value.clone()))))
        };
        let Some(result) = between(&value.data_type).filter(|_| is_continuous) else { return nth(Neighbour::Reaching) };
        let [low, high] = [Neighbour::Below, Neighbour::Above].map(|neighbour| cast(nth(neighbour), &result));
        interpolate(share).apply(vec![low, high, add(aggregate(AggregateFunction::MAX, Some(count)))])
    }

    /// The same for frames that move. `None` if it has only [`Self::value`].
    pub fn moving_value(&self, add: &mut dyn FnMut(AggregateCall) -> Expr) -> Option<Expr> {
        let &Self::Quantile { ref value, share, is_continuous, is_distinct: distinct } = self else { return None };
        let mut nth = |neighbour| {
            let (function, arguments) =
                (AggregateFunction::nth(neighbour), vec![value.clone(), Expr::literal(share.into())]);
            add(AggregateCall { function, arguments, distinct, data_type: value.data_type.clone() })
        };
        let Some(result) = between(&value.data_type).filter(|_| is_continuous) else {
            return Some(nth(Neighbour::Reaching));
        };
        let [low, high] = [Neighbour::Below, Neighbour::Above].map(|neighbour| cast(nth(neighbour), &result));
        let count = add(AggregateCall { distinct, ..aggregate(AggregateFunction::COUNT, Some(value.clone())) });
        Some(interpolate(share).apply(vec![low, high, count]))
    }
}

fn in_two_passes(
    composite: Composite,
    value: &Expr,
    rel: &mut Rel,
    keys: &[Expr],
    add: &mut dyn FnMut(AggregateCall) -> Expr,
) -> Expr {
    let float = |kind| Expr { kind, data_type: DataType::Float64 };
    let of_float = |name, value| {
        float(ExprKind::Function(
            scalar_function(name).expect("DataFusion has it"),
            vec![cast(value, &DataType::Float64)],
        ))
    };
    let minus = |one: Expr, other: Expr| float(ExprKind::Binary(Operator::Minus, one.into(), other.into()));
    if composite == Composite::Deviation {
        let median = |value| Recipe::Quantile { value, share: 0.5, is_continuous: true, is_distinct: false };
        let value = if value.data_type.is_decimal() { value.clone() } else { cast(value.clone(), &DataType::Float64) };
        let middle = over_groups(rel, keys.to_vec(), |rel, add| median(value.clone()).value(rel, keys, add));
        let data_type = value.data_type.clone();
        let distance = match data_type.is_decimal() {
            true => distances(&data_type).apply(vec![value, middle]),
            false => of_float("abs", minus(value, middle)),
        };
        return cast(median(distance).value(rel, keys, add), &data_type);
    }
    let count = || aggregate(AggregateFunction::COUNT, Some(value.clone()));
    let equals = over_groups(rel, [keys, std::slice::from_ref(value)].concat(), |_, add| add(count()));
    if composite == Composite::Mode {
        let mut call = aggregate(AggregateFunction::ARG_MAX, Some(value.clone()));
        call.arguments.push(equals);
        return add(call);
    } else if composite == Composite::Histogram {
        let packing = Packing::new(&[value.clone(), equals.clone()].map(ascending), true);
        let pair = packing.clone().pack(vec![0]).apply(vec![value.clone(), equals]);
        let pairs = add(AggregateCall { distinct: true, ..aggregate(AggregateFunction::GATHER, Some(pair)) });
        return packing.unpack_counts().apply(vec![pairs]);
    }
    let bits = |count: Expr| of_float("log2", only_if(test(count.clone(), Operator::Gt, integer(0)), count));
    let function = AggregateFunction::named("avg").expect("SQL has it");
    let mean =
        add(AggregateCall { function, arguments: vec![bits(equals)], distinct: false, data_type: DataType::Float64 });
    coalesce(minus(bits(add(count())), mean), Expr::literal(0.0_f64.into()))
}

/// Gives each row a value of the aggregates of its group.
fn over_groups(
    rel: &mut Rel,
    partition_by: Vec<Expr>,
    value: impl FnOnce(&mut Rel, &mut dyn FnMut(AggregateCall) -> Expr) -> Expr,
) -> Expr {
    let (mut window, mut columns) = (Window { partition_by, is_of_groups: true, ..Default::default() }, vec![]);
    let value = value(rel, &mut |call| {
        let (data_type, column) = (call.data_type.clone(), Column::new(call.function.name(), call.data_type.clone()));
        window.calls.push(WindowCall {
            function: WindowFunction::Aggregate(call),
            frame: WindowFrame::new(None),
            data_type,
        });
        columns.push(column.clone());
        column.expr()
    });
    *rel = Rel::new(Op::Window(rel.clone(), window, columns));
    value
}

fn computed_before_window(rel: &Rel, value: &Expr) -> Option<Expr> {
    let Op::Window(input, ..) = &rel.op else { return None };
    let Op::Extend(_, computed) = &input.op else { return None };
    computed.iter().find(|(_, it)| it == value).map(|(column, _)| column.expr())
}

/// Adds how many values of its group are at or below each row's, and how many the group has. Peers have the same.
fn ranked(rel: Rel, keys: &[Expr], value: &Expr, distinct: bool) -> (Rel, [Expr; 2]) {
    let count = WindowFunction::Aggregate(AggregateCall {
        distinct,
        ..aggregate(AggregateFunction::COUNT, Some(value.clone()))
    });
    let call = |function, frame| WindowCall { function, frame, data_type: DataType::Int64 };
    let calls = vec![call(count.clone(), WindowFrame::new(Some(false))), call(count, WindowFrame::new(None))];
    let (partition_by, order_by) = (keys.to_vec(), vec![ascending(value.clone())]);
    let window = Window { partition_by, is_of_groups: true, order_by, calls, ..Default::default() };
    if let Op::Window(_, known, columns) = &rel.op
        && *known == window
    {
        return (rel.clone(), [0, 1].map(|at| columns[at].expr()));
    }
    let columns = ["place", "values"].map(|name| Column::new(name, DataType::Int64));
    (Rel::new(Op::Window(rel, window, columns.to_vec())), columns.map(|column| column.expr()))
}

impl Site<'_, '_> {
    /// See [`Self::implied_keys`], of which the last is the call's value.
    pub(super) fn composite(
        &mut self,
        composite: Composite,
        arguments: &[df::Expr],
        is_distinct: bool,
        filter: Option<&df::Expr>,
        implied_order: &[SortKey],
        is_of_window: bool,
    ) -> Result<Recipe> {
        let (name, arguments) = (composite.names()[0], self.exprs(arguments)?);
        self.refuse_outer_aggregate(name, &arguments)?;
        let filter = filter.map(|filter| self.condition(filter)).transpose()?;
        let filtered = |value| filter.iter().fold(value, |value, filter| only_if(filter.clone(), value));
        let (own, order) = arguments.split_at(composite.arguments());
        let refuse = |cause: &str, hint: &str| SqlError::new(format!("`{name}` {cause}"), hint).near(name);
        let mut value = stored(own[0].clone());
        if is_distinct {
            refuse_as_key(&value.data_type, &format!("`{name}` with DISTINCT"))?;
        }
        if composite.is_quantile() {
            let share = match own.get(1).map(constant_of) {
                None => 0.5,
                Some(Some(&ScalarValue::Float64(Some(share)))) if (0.0..=1.0).contains(&share) => share,
                _ => return Err(refuse("needs a constant from 0 to 1", "write a number such as 0.9, or a parameter")),
            };
            let is_continuous = composite != Composite::Discrete;
            return Ok(Recipe::Quantile { value: filtered(value), share, is_continuous, is_distinct });
        } else if composite.takes_two_passes() {
            return Ok(Recipe::TwoPasses(composite, filtered(value)));
        }

        let mut keys = Vec::from_iter(order.as_chunks().0.iter().map(sort_key));
        if composite == Composite::Last {
            keys.iter_mut().for_each(|key| (key.descending, key.nulls_first) = (!key.descending, !key.nulls_first));
        }
        let mut implied = implied_order.to_vec();
        implied
            .pop_if(|last| last.value == value && (composite != Composite::Text || value.data_type == DataType::Utf8));
        keys.extend(implied);
        let is_extreme = matches!(composite, Composite::ArgMin | Composite::ArgMax);
        if is_distinct && !is_extreme && keys.iter().any(|key| key.value != value) {
            return Err(refuse(
                "with DISTINCT can only be ordered by its argument",
                "find the distinct rows in a step",
            ));
        }
        if is_extreme {
            let by = ascending(comparable(stored(own[1].clone())));
            let is_tie = |key: &SortKey| !is_of_window && !key.descending && !key.nulls_first;
            if keys.iter().all(is_tie) && has_ordinals(&by.value.data_type) {
                let function = match (composite == Composite::ArgMax, keys.is_empty()) {
                    (true, true) => AggregateFunction::ARG_MAX,
                    (false, true) => AggregateFunction::ARG_MIN,
                    (true, false) => AggregateFunction::ARG_MAX_TIED,
                    (false, false) => AggregateFunction::ARG_MIN_TIED,
                };
                let (result, mut call) =
                    (Column::new(name, value.data_type.clone()), aggregate(function, Some(filtered(value))));
                call.arguments.extend([by].into_iter().chain(keys).map(|key| filtered(key.value)));
                return Ok(Recipe::Single(call, result.clone(), result.expr()));
            }
            let descending = composite == Composite::ArgMax;
            keys.insert(0, SortKey { descending, nulls_first: descending, ..by });
        } else if composite == Composite::Text {
            if value.data_type == DataType::Binary {
                value = escaping(&DataType::Utf8, false).apply(vec![value]);
            }
            value = cast(value, &DataType::Utf8);
        }
        let mut keys = Vec::from_iter(keys.into_iter().flat_map(with_greatest_inner_nulls));
        let needed = match composite {
            Composite::Array | Composite::First | Composite::Last => vec![],
            Composite::Text => vec![keys.len()],
            _ => vec![0, keys.len()],
        };
        keys.push(ascending(value));
        let (distinct, result) = (is_distinct && !is_extreme, Column::new(name, DataType::Binary));
        let packing = Packing::new(&keys, distinct);
        let packed = filtered(packing.clone().pack(needed).apply(keys.into_iter().map(|key| key.value).collect()));
        let (function, unpack) = match (composite, own.get(1).and_then(constant_of)) {
            (Composite::Array, _) => (AggregateFunction::GATHER, packing.unpack_list()),
            (Composite::Text, Some(ScalarValue::Utf8(Some(separator)))) => {
                (AggregateFunction::GATHER, packing.unpack_text(separator.clone()))
            }
            (Composite::Text, _) => return Err(refuse("needs a constant text between its values", "write ', '")),
            _ => (AggregateFunction::MIN, packing.unpack()),
        };
        let value = unpack.apply(vec![result.expr()]);
        Ok(Recipe::Single(AggregateCall { distinct, ..aggregate(function, Some(packed)) }, result, value))
    }
}

/// Packing puts the NULLs inside a list or a struct where it puts the key's own. So those get a key of their own.
fn with_greatest_inner_nulls(key: SortKey) -> Vec<SortKey> {
    if !key.value.data_type.is_nested() || key.nulls_first == key.descending {
        return vec![key];
    }
    let nulls = SortKey { descending: key.nulls_first, ..ascending(is_null(key.value.clone())) };
    vec![nulls, SortKey { nulls_first: key.descending, ..key }]
}

pub(super) fn has_flag(direction: &Expr, flag: usize) -> bool {
    matches!(constant_of(direction), Some(ScalarValue::Int64(Some(it))) if it & flag as i64 != 0)
}

/// See [`Composite::take_in_order`].
fn sort_key([value, direction]: &[Expr; 2]) -> SortKey {
    let has = |flag| has_flag(direction, flag);
    SortKey { value: comparable(stored(value.clone())), descending: has(DESCENDING), nulls_first: has(NULLS_FIRST) }
}
