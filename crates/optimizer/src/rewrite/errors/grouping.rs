//! Errors in the operators whose results depend on several rows: aggregates, windows, `LIMIT` and scalar subqueries.
//!
//! Of several errors that meet, the least message is kept. That does not depend on the order of the rows.

use arrow::datatypes::DataType;
use baton_functions::Failure;
use baton_plan::{
    AggregateCall, AggregateFunction, Aggregation, Expr, ExprKind, JoinKind, NodeId, Relation, SortKey, Top, Window,
    WindowFunction, both,
};
use datafusion_expr::Operator;

use super::rows::{Rows, attempt, first_error, is_set, only_if};
use crate::rewrite::builder::{Builder, aggregate, binary, count, integer, is_null};

impl Builder<'_> {
    /// An aggregate is an error if a row of its group has failed, or has an error for its argument. A group has failed
    /// if all its rows have. Rows with an error for a key form failed groups of their own.
    pub(super) fn tracked_aggregate(&mut self, input: &Rows, aggregation: &Aggregation) -> Rows {
        let keys: Vec<Expr> = aggregation.keys.iter().map(|key| input.bind(key)).collect();
        let key_errors: Vec<Option<Expr>> = keys.iter().map(|key| self.error_of(key)).collect();
        let failure = first_error([input.failure.clone()].into_iter().chain(key_errors.iter().cloned()));
        let grouped_by = keys.iter().map(attempt).chain(key_errors.iter().flatten().map(is_null));
        let mut groups = Groups::by(grouped_by.collect());

        let mut columns = Vec::new();
        for (at, (key, error)) in keys.iter().zip(key_errors).enumerate() {
            columns.push(self.or_error(Expr::column(at, key.data_type.clone()), groups.least(error)));
        }
        let any_failure = groups.least(failure.clone());
        for call in &aggregation.calls {
            let arguments: Vec<Expr> = call.arguments.iter().map(|argument| input.bind(argument)).collect();
            let error = first_error([any_failure.clone(), groups.least(self.any_error(&arguments))]);
            let (arguments, data_type) = (arguments.iter().map(attempt).collect(), wide_type(call));
            let result = groups.add(AggregateCall { arguments, data_type, ..call.clone() });
            columns.push(self.or_error(self.narrowed(result, &call.data_type), error));
        }
        let failure = failure.zip(any_failure).filter(|_| !keys.is_empty()).map(|(failure, message)| {
            let failed = groups.add(aggregate(AggregateFunction::COUNT, failure, &DataType::Int64));
            only_if(binary(Operator::Eq, &failed, &groups.add(count())), message)
        });
        Rows { node: groups.finish(self, input.node), columns, failure }
    }

    /// A window function is an error in a whole partition if a row of it has failed, or has an error for its order or
    /// for the function's argument. An error for the partition itself spoils them all, unless they are groups.
    pub(super) fn tracked_window(&mut self, input: Rows, window: &Window) -> Rows {
        let partition_by: Vec<Expr> = window.partition_by.iter().map(|key| input.bind(key)).collect();
        let (order_by, order_error) = self.tracked_order(&input, &window.order_by);
        let (of_groups, of_partitions) =
            partition_by.split_at(if window.is_of_groups { partition_by.len() } else { 0 });
        let are_sound = of_groups.iter().filter_map(|key| Some(is_null(&self.error_of(key)?)));
        let mut partitions = Groups::by(partition_by.iter().map(attempt).chain(are_sound).collect());
        let common = partitions.least(first_error([input.failure.clone(), order_error]));
        let (mut calls, mut errors) = (Vec::new(), Vec::new());
        for (call, field) in window.calls.iter().zip(&self.owner.schema.fields()[input.columns.len()..]) {
            let mut call = call.clone();
            call.function.arguments_mut().into_iter().for_each(|argument| *argument = input.bind(argument));
            errors.push(first_error([common.clone(), partitions.least(self.any_error(call.function.arguments()))]));
            call.function.arguments_mut().into_iter().for_each(|argument| *argument = attempt(argument));
            if let WindowFunction::Aggregate(sum) = &mut call.function
                && wide_type(sum) != sum.data_type
            {
                sum.data_type = wide_type(sum);
                call.data_type = sum.data_type.clone();
            }
            calls.push((field.name().clone(), call));
        }

        let (mut node, keys) = (input.node, partitions.keys.clone());
        let mut shape = Window { partition_by: keys.clone(), domain: vec![], order_by, ..window.clone() };
        // An error breaks ties as NULL does, and then the errors themselves tell such rows apart.
        let tied = window.tie_breakers.iter().filter(|_| window.pruned.is_none());
        shape.tie_breakers.extend(tied.filter_map(|column| self.error_of(&input.columns[*column])?.as_column()));
        let results = self.window(&mut node, shape, calls);
        let first_total = self.graph.width(node);
        if !partitions.calls.is_empty() {
            let totals = partitions.finish(self, input.node);
            self.join(&mut node, &keys, totals);
        }
        let domain: Vec<Expr> = window.domain.iter().map(|value| input.bind(value)).collect();
        let everywhere = self.broadcast_within(&mut node, input.node, [&domain; 2], self.any_error(of_partitions));
        let mut columns = input.columns;
        for ((result, error), call) in results.into_iter().zip(errors).zip(&window.calls) {
            let error = first_error([error.map(|error| error.renumbered(|at| first_total + at)), everywhere.clone()]);
            columns.push(self.or_error(self.narrowed(result, &call.data_type), error));
        }
        Rows { node, columns, failure: input.failure }
    }

    /// If a row has failed, or has an error for its order, no one can say which rows are the first.
    pub(super) fn tracked_top(&mut self, input: Rows, top: &Top) -> Rows {
        let (order_by, order_error) = self.tracked_order(&input, &top.order_by);
        let mut node = self.add(Relation::Top(input.node, Top { order_by, ..*top }), self.fields(input.node));
        let failure = self.broadcast_error(&mut node, input.node, first_error([input.failure, order_error]));
        let columns = input.columns.into_iter().map(|column| self.or_error(column, failure.clone())).collect();
        Rows { node, columns, failure }
    }

    /// Several rows make the value of a scalar subquery an error, and so does a failed row.
    pub(super) fn tracked_single(&mut self, input: &Rows) -> Rows {
        let mut all = Groups::by(Vec::new());
        let has_several = binary(Operator::Gt, &all.add(count()), &integer(1));
        let several = self.error_if(has_several, "a subquery that is used as a value gives more than one row");
        let mut columns = Vec::new();
        for column in &input.columns {
            let error = all.least(first_error([input.failure.clone(), self.error_of(column)]));
            let value = all.add(aggregate(AggregateFunction::MIN, attempt(column), &column.data_type));
            columns.push(self.or_error(value, first_error([error, Some(several.clone())])));
        }
        Rows { node: all.finish(self, input.node), columns, failure: None }
    }

    /// Moves `node` on to one whose rows all have the least `error` of the rows of `source`, and gives that column.
    pub(super) fn broadcast_error(&mut self, node: &mut NodeId, source: NodeId, error: Option<Expr>) -> Option<Expr> {
        let mut all = Groups::by(Vec::new());
        all.least(error)?;
        let total = all.finish(self, source);
        self.join(node, &[], total).pop()
    }

    /// Likewise, but a row gets the error only from rows with the same value of the [domain](baton_plan::Join::domain), which is given
    /// for `node` and for `source`. A row of `source` with an error for that value might have any.
    pub(super) fn broadcast_within(
        &mut self,
        node: &mut NodeId,
        source: NodeId,
        [own, theirs]: [&Vec<Expr>; 2],
        error: Option<Expr>,
    ) -> Option<Expr> {
        if own.is_empty() {
            return self.broadcast_error(node, source, error);
        }
        let source = self.filter(source, is_set(error.as_ref()?));
        let of_any = self.any_error(theirs).zip(error.clone()).map(|(lost, error)| only_if(is_set(&lost), error));
        let of_any = self.broadcast_error(node, source, of_any);
        let mut values = Groups::by(theirs.iter().map(attempt).collect());
        values.least(error);
        let (values, keys) = (values.finish(self, source), Vec::from_iter(own.iter().map(attempt)));
        first_error([of_any, self.look_up(JoinKind::Left, node, &keys, values).pop()])
    }

    fn tracked_order(&self, input: &Rows, order_by: &[SortKey]) -> (Vec<SortKey>, Option<Expr>) {
        let values: Vec<Expr> = order_by.iter().map(|key| input.bind(&key.value)).collect();
        let keys = order_by.iter().zip(&values).map(|(key, value)| SortKey { value: attempt(value), ..*key });
        (keys.collect(), self.any_error(&values))
    }

    /// A sum of its [`wide_type`], as a value of its own type that fails if it does not fit.
    fn narrowed(&self, sum: Expr, to: &DataType) -> Expr {
        if sum.data_type == *to {
            return sum;
        }
        let try_cast =
            |value: Expr, to: &DataType| Expr { kind: ExprKind::TryCast(value.into()), data_type: to.clone() };
        let is_duration = matches!(to, DataType::Duration(_));
        let narrow = try_cast(if is_duration { try_cast(sum.clone(), &DataType::Int64) } else { sum.clone() }, to);
        let overflow =
            self.error_if(both(is_set(&sum), is_null(&narrow)), &format!("overflow: a sum does not fit in {to}"));
        self.or_error(narrow, Some(overflow))
    }
}

/// A type in which the call's result cannot overflow.
fn wide_type(call: &AggregateCall) -> DataType {
    use DataType::*;
    match (call.function.failure(), &call.data_type) {
        (Failure::SumOverflows, own) => match own {
            Decimal32(_, scale) | Decimal64(_, scale) | Decimal128(_, scale) | Decimal256(_, scale) => {
                Decimal256(76, *scale)
            }
            _ if own.is_integer() || matches!(own, Duration(_)) => Decimal256(76, 0),
            _ => own.clone(),
        },
        (Failure::Never, own) => own.clone(),
    }
}

/// An aggregate under construction. Its methods give columns of the node that it will be.
struct Groups {
    keys: Vec<Expr>,
    calls: Vec<AggregateCall>,
}

impl Groups {
    fn by(keys: Vec<Expr>) -> Self {
        Self { keys, calls: Vec::new() }
    }

    fn add(&mut self, call: AggregateCall) -> Expr {
        let column = Expr::column(self.keys.len() + self.calls.len(), call.data_type.clone());
        self.calls.push(call);
        column
    }

    /// The least error of each group.
    fn least(&mut self, error: Option<Expr>) -> Option<Expr> {
        error.map(|error| self.add(aggregate(AggregateFunction::MIN, error, &DataType::Utf8)))
    }

    fn finish(self, builder: &mut Builder, input: NodeId) -> NodeId {
        let keys = self.keys.iter().map(|key| ("key".to_owned(), key.data_type.clone()));
        let fields = keys.chain(self.calls.iter().map(|call| ("total".to_owned(), call.data_type.clone()))).collect();
        builder.add(Relation::Aggregate(input, Aggregation { keys: self.keys, calls: self.calls }), fields)
    }
}
