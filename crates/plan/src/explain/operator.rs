//! An operator in one line.

use arrow::datatypes::Schema;

use super::{expr::sql, list};
use crate::{
    AggregateCall, Aggregation, EdgeId, Expr, Join, JoinKind, Limit, Operator, Partitioning, Pipe, Plan, Role, Route,
    SortKey, TableId, Target, Top, Window,
};

/// An expression is cut off after so many characters.
const LONGEST_EXPR: usize = 70;
/// An order is cut off after so many keys; the others only break ties.
const LONGEST_ORDER: usize = 3;

impl Plan {
    /// What an operator does to rows with the columns `input`.
    pub fn describe_operator(&self, pipe: &Pipe, input: &Schema) -> String {
        let words = Words { plan: self, input };
        match &pipe.operator {
            Operator::Project(exprs) => words.project(exprs, &pipe.schema),
            Operator::Filter(condition) => format!("keep rows where {}", words.expr(condition)),
            Operator::Join(table, join) => {
                let (right, width) = (&self.tables[*table].schema, input.fields().len());
                let ranges = pipe.ranges(width..width + right.fields().len());
                // One bound alone, or the state, is mostly a threshold, and has nothing to search.
                let ranges = ranges.filter(|it| it.bounds().count() > 1 && self.tables[*table].role == Role::Rows);
                let sorted = ranges.map(|it| Words { plan: self, input: right }.expr(&it.sorted[0].value.expr));
                words.join(*table, join) + &sorted.map(|value| format!(", searching it by {value}")).unwrap_or_default()
            }
            Operator::Fetch(table, join, partitioning) => {
                let holders =
                    if *partitioning == Partitioning::Range { "where they were read" } else { "their shards" };
                format!("{}, <=> fetching the matches from {holders}", words.join(*table, join))
            }
            Operator::Aggregate(aggregation) => words.aggregation(aggregation),
            Operator::PartialAggregate(aggregation) => format!("{}, over its own rows", words.aggregation(aggregation)),
            Operator::PartialMerge(_) => "combine the groups of its machine".into(),
            Operator::MergeAggregate(_) => "combine the groups".into(),
            Operator::Window(window) => words.window(window, &pipe.schema),
            Operator::PartialTopK { keys, order_by, limit, share } => {
                let limit = match limit {
                    Limit::Rows(rows) => rows.to_string(),
                    Limit::State { table, column } => {
                        format!("max({})", self.graph.state[*table].schema.field(*column).name())
                    }
                };
                let rows =
                    share.map_or(format!("{limit} rows"), |share| format!("{share} rows ({limit} after a miss)"));
                format!("keep its own first {rows}{} by {}", words.for_each(keys), words.order(order_by))
            }
            Operator::Unnest(lists) => format!("unnest {}", list(lists.iter().map(|list| input.field(*list).name()))),
            Operator::Top(top) => words.top(top),
            Operator::Single => "take the only row".into(),
            Operator::UnlessLast => "except in the last iteration:".into(),
            Operator::Send(edge) => words.send(*edge),
        }
    }
}

/// What an operator need not do again in each version, in brackets after a space; or nothing.
pub(super) fn reuse(Pipe { operator, reuse, .. }: &Pipe) -> String {
    let fixed = reuse.has_fixed_keys.then_some(match operator {
        Operator::Join(..) => "matched once",
        Operator::Send(_) => "fixed columns sent once",
        _ => "numbered once",
    });
    let notes = list(
        fixed
            .into_iter()
            .chain(reuse.is_streaming.then_some("streaming"))
            .chain(reuse.is_incremental.then_some("incremental"))
            .chain(reuse.row_key.first().map(|_| "in layers")),
    );
    if notes.is_empty() { notes } else { format!(" ({notes})") }
}

struct Words<'a> {
    plan: &'a Plan,
    input: &'a Schema,
}

impl Words<'_> {
    fn expr(&self, expr: &Expr) -> String {
        let text = sql(&self.plan.graph, expr, self.input);
        text.char_indices().nth(LONGEST_EXPR).map_or(text.clone(), |(end, _)| format!("{}...", &text[..end]))
    }

    fn for_each(&self, keys: &[Expr]) -> String {
        if keys.is_empty() {
            String::new()
        } else {
            format!(" for each {}", list(keys.iter().map(|key| self.expr(key))))
        }
    }

    fn order(&self, order_by: &[SortKey]) -> String {
        let key = |key: &SortKey| format!("{}{}", self.expr(&key.value), if key.descending { " DESC" } else { "" });
        let more = (order_by.len() > LONGEST_ORDER).then(|| "...".into());
        list(order_by.iter().take(LONGEST_ORDER).map(key).chain(more))
    }

    fn project(&self, exprs: &[Expr], output: &Schema) -> String {
        let computed = exprs.iter().zip(output.fields()).filter(|(expr, _)| expr.as_column().is_none());
        match list(computed.map(|(expr, field)| format!("{} = {}", field.name(), self.expr(expr)))) {
            _ if exprs.is_empty() => "keep no column".into(),
            computed if computed.is_empty() => format!("keep {}", list(exprs.iter().map(|expr| self.expr(expr)))),
            computed => format!("compute {computed}"),
        }
    }

    fn join(&self, table: TableId, join: &Join) -> String {
        let kind = match join.kind {
            JoinKind::Inner if join.keys.is_empty() => "cross join",
            JoinKind::Inner => "join",
            JoinKind::Left => "left join",
            JoinKind::Right => "right join",
            JoinKind::Full => "full join",
            JoinKind::Semi => "keep rows that match",
            JoinKind::Anti => "keep rows that do not match",
            JoinKind::Mark => "mark rows that match",
        };
        let pair = [self.input, &self.plan.tables[table].schema].map(|side| side.fields().to_vec()).concat();
        let pair = Words { plan: self.plan, input: &Schema::new(pair) };
        let terms =
            list(join.keys.iter().map(|key| self.expr(&key.0)).chain(join.condition.iter().map(|c| pair.expr(c))));
        format!("{kind} {}{}{terms}", self.plan.table_name(table), if terms.is_empty() { "" } else { " on " })
    }

    fn aggregation(&self, aggregation: &Aggregation) -> String {
        let call = |call: &AggregateCall| {
            let arguments = list(call.arguments.iter().map(|argument| self.expr(argument)));
            format!("{}({})", call.function.name(), if arguments.is_empty() { "*" } else { &arguments })
        };
        let calls =
            if aggregation.calls.is_empty() { "one row".into() } else { list(aggregation.calls.iter().map(call)) };
        format!("{calls}{}", self.for_each(&aggregation.keys))
    }

    fn window(&self, window: &Window, output: &Schema) -> String {
        let function = |name: &String| name.split([' ', '(']).next().unwrap_or_default().to_string();
        let calls = list(output.fields()[self.input.fields().len()..].iter().map(|field| function(field.name())));
        let order =
            if window.order_by.is_empty() { String::new() } else { format!(" by {}", self.order(&window.order_by)) };
        format!("window {calls}{}{order}", self.for_each(&window.partition_by))
    }

    fn top(&self, top: &Top) -> String {
        let skip = if top.skip > 0 { format!(", skip {} rows", top.skip) } else { String::new() };
        let limit = top.limit.map_or(String::new(), |limit| format!(", keep {limit} rows"));
        format!("sort by {}{skip}{limit}", self.order(&top.order_by))
    }

    fn send(&self, edge: EdgeId) -> String {
        let edge = &self.plan.edges[edge];
        let target = match edge.to {
            Target::Stage(stage) => format!("stage {stage}"),
            Target::Table(table) => self.plan.table_name(table),
        };
        let names = |keys: &[usize]| list(keys.iter().map(|key| self.input.field(*key).name()));
        match &edge.route {
            Route::Local => format!("--> {target}"),
            Route::Hash(keys) => format!("==> {target}, by {}", names(keys)),
            Route::Combine(keys) => format!("--> {target}, by {} within the machine", names(keys)),
            Route::Machines => format!("==> {target}, to one worker on each machine"),
            Route::Neighbours => format!("--> {target}, to every worker on the machine"),
            Route::Ask(_) => format!("==> {target}, to ask for the rows that match"),
            Route::Answer => format!("==> {target}, to the worker that asked"),
            Route::Broadcast => format!("==> {target}, to every worker"),
            Route::Coordinator => format!("==> {target}, to the coordinator worker"),
        }
    }
}
