//! Guesses the size of each node. A wrong guess costs time, and never changes the answer.

use arrow::datatypes::{DataType, Field};
use baton_plan::{
    AggregateFunction, Expr, ExprKind, Graph, Join, JoinKind, Limit, NodeId, Relation, RuleFunction, Scope, columns_of,
};
use datafusion_common::ScalarValue;
use datafusion_expr::Operator;

use super::{
    counted::Known,
    domains::{Domains, MOST_STATE_ROWS},
    selectivity::{KeyValues, Statistics},
};
use crate::rewrite::Scoped;

/// The share of rows that pass a condition of which nothing is known.
pub(crate) const SELECTIVITY: f64 = 0.3;
/// The same inside the loop and ahead of any grouping, where a condition is there to pick out the few.
pub(crate) const FLAGGED: f64 = 0.05;
/// The same for rows that have been through such a condition already. To take each for as strict would leave none.
const FLAGGED_AGAIN: f64 = 0.5;
/// The least share of a join's larger side that finds a match.
const LEAST_MATCHED: f64 = 0.01;
/// A limit that is in the state.
const QUOTA: f64 = 500.0;
/// The items of a list.
const LIST_ITEMS: f64 = 3.0;
/// The different scores that a rule set gives.
pub(super) const SCORES: f64 = 1000.0;
/// A column with more values than this in one batch of a stream may well have new ones in each.
const MOST_CATEGORIES: f64 = 1000.0;
/// The smaller side of a cross join in the loop. Far more would hide every other cost of the plan.
const MOST_CROSSED_ROWS: f64 = 1000.0;
/// Keeps chains of cross joins finite.
const MOST_ROWS: f64 = 1e18;

/// The size of a node, in one version.
#[derive(Clone, Debug, Default)]
pub(crate) struct Estimate {
    /// How many rows it has; at least one.
    pub rows: f64,
    /// How many values each column has.
    pub(super) distinct: Vec<f64>,
    /// For each column that is a copy of a stored one, what the files show of that.
    pub(super) statistics: Vec<Option<Statistics>>,
    /// The share of the rows that have the most common value of a column, where a sample has shown it.
    pub(super) commonest: Vec<Option<f64>>,
    /// Of how many like it this is one: the batches of a stream, for rows that come from one.
    pub batches: f64,
    /// Whether its rows stand for groups, and not for rows of an input.
    is_grouped: bool,
    /// Whether they have been through a condition inside the loop.
    is_flagged: bool,
}

impl Estimate {
    /// The columns of several nodes, each followed by one for a mark, for estimates about their combinations.
    pub fn side_by_side<'a>(parts: impl Iterator<Item = &'a Self>) -> Self {
        let mut all = Self::default();
        for part in parts {
            all.distinct.extend(part.distinct.iter().chain([&2.0]));
            all.statistics.extend(part.statistics.iter().chain([&None]));
            all.rows = all.rows.max(part.rows);
        }
        all
    }

    /// How many different values `keys` have together.
    pub fn groups<'a>(&self, keys: impl IntoIterator<Item = &'a Expr>) -> f64 {
        keys.into_iter().map(|key| self.values(key)).product::<f64>().min(self.rows)
    }

    /// The share of the rows that have the most common value of `key`, if that is known.
    pub fn commonest(&self, key: &Expr) -> Option<f64> {
        *self.commonest.get(key.as_column()?)?
    }

    /// Whether they are an input's rows that have passed a condition in the loop. Nearly all may have.
    pub fn is_wild_guess(&self) -> bool {
        self.is_flagged && !self.is_grouped
    }

    fn values(&self, expr: &Expr) -> f64 {
        let combinations = || expr.children().into_iter().map(|child| self.values(child)).product::<f64>();
        let values = match &expr.kind {
            _ if expr.data_type == DataType::Boolean => 2.0,
            _ if let Some(range_buckets) = expr.range_buckets() => combinations().min(range_buckets),
            ExprKind::Rules(_) => SCORES,
            ExprKind::Column(column) => self.distinct[*column],
            ExprKind::Case(arms, otherwise) => {
                arms.iter().map(|(_, then)| self.values(then)).sum::<f64>() + self.values(otherwise)
            }
            ExprKind::Binary(Operator::Modulo, _, divisor) => combinations().min(number(divisor).unwrap_or(f64::MAX)),
            ExprKind::Binary(Operator::Divide, _, divisor) if expr.data_type.is_integer() => {
                combinations() / number(divisor).unwrap_or(1.0)
            }
            _ => combinations(),
        };
        values.min(self.rows).max(1.0)
    }
}

/// The size of a numeric constant, if it is at least one.
pub(super) fn number(expr: &Expr) -> Option<f64> {
    let ExprKind::Literal(value) = &expr.kind else { return None };
    let ScalarValue::Float64(value) = value.cast_to(&DataType::Float64).ok()? else { return None };
    value.map(f64::abs).filter(|value| *value >= 1.0)
}

/// What is assumed of a condition.
#[derive(Clone, Copy)]
pub(super) enum Outlook {
    /// That it drops most rows.
    Likely,
    /// That it drops none.
    Worst,
}

/// The estimates for a graph that is still being rewritten, given which of its nodes vary. Gives the graph back.
pub(crate) fn estimate_unscoped(graph: Graph, varies: &[bool]) -> (Graph, Vec<Estimate>) {
    let scopes = varies.iter().map(|varies| if *varies { Scope::EachVersion } else { Scope::Once }).collect();
    let scoped = Scoped { graph, scopes };
    let estimates = estimates(&scoped, &vec![None; varies.len()], Outlook::Likely, &Known::default());
    (scoped.graph, estimates)
}

/// Estimates each node from those that it reads.
pub(super) fn estimates(scoped: &Scoped, limits: &[Option<Limit>], outlook: Outlook, known: &Known) -> Vec<Estimate> {
    let graph = &scoped.graph;
    let domains = Domains::of(graph);
    let mut all = vec![Estimate::default(); graph.nodes.len()];
    // Each `start` comes first, since it tells the size of its table.
    let (once, later): (Vec<_>, Vec<_>) = (0..all.len()).partition(|node| scoped.scopes[*node] == Scope::Once);
    for id in once.into_iter().chain(later) {
        let counted = known.rows.get(&id).copied();
        let rows = counted.unwrap_or_else(|| rows(scoped, id, &all, limits[id], outlook)).clamp(1.0, MOST_ROWS);
        let values = |at| known.values.get(&at).copied().unwrap_or_else(|| distinct(graph, &domains, &all, at, rows));
        let mut distinct: Vec<_> = (0..graph.width(id)).map(|column| values((id, column)).min(rows)).collect();
        if counted.is_some() {
            make_key_unique(graph, id, rows, &mut distinct);
        }
        let mut statistics = statistics(graph, id, &all);
        if let (Relation::Filter(input, condition), Scope::Once, Outlook::Likely) =
            (&graph.nodes[id].relation, scoped.scopes[id], outlook)
        {
            for (column, (values, narrowed)) in all[*input].narrowed_by(condition) {
                (distinct[column], statistics[column]) = (values.min(rows), Some(narrowed));
            }
        }
        let is_grouped = match &graph.nodes[id].relation {
            Relation::Input(_) => false,
            Relation::Aggregate(..) | Relation::Window(..) => true,
            relation => relation.inputs().into_iter().all(|input| all[input].is_grouped),
        };
        let batches = match &graph.nodes[id].relation {
            Relation::Input(input) if graph.inputs[*input].is_stream => graph.iterations as f64,
            Relation::Aggregate(..) => 1.0,
            relation => relation.inputs().into_iter().map(|input| all[input].batches).fold(1.0, f64::max),
        };
        let is_flagged = has_condition(scoped, id) || is_input_flagged(graph, id, &all);
        all[id] = Estimate { rows, distinct, statistics, commonest: Vec::new(), batches, is_grouped, is_flagged };
    }
    all
}

fn statistics(graph: &Graph, node: NodeId, all: &[Estimate]) -> Vec<Option<Statistics>> {
    let picked =
        |input: &Estimate, exprs: &[Expr]| Vec::from_iter(exprs.iter().map(|expr| input.statistics[expr.as_column()?]));
    let mut statistics = match &graph.nodes[node].relation {
        Relation::Input(input) => {
            (0..graph.width(node)).map(|at| Statistics::of(&graph.inputs, (*input, at))).collect()
        }
        Relation::Project(input, exprs) => picked(&all[*input], exprs),
        Relation::Aggregate(input, aggregation) => picked(&all[*input], &aggregation.keys),
        Relation::Join(left, right, join) if join.kind.gives_right_columns() => {
            [&all[*left].statistics[..], &all[*right].statistics].concat()
        }
        // The first branch of a union stands for all.
        relation => relation.inputs().first().map_or_else(Vec::new, |input| all[*input].statistics.clone()),
    };
    statistics.resize(graph.width(node), None);
    statistics
}

/// An aggregate with more groups than were guessed has more values in its keys.
fn make_key_unique(graph: &Graph, node: NodeId, rows: f64, distinct: &mut [f64]) {
    let Relation::Aggregate(_, aggregation) = &graph.nodes[node].relation else { return };
    let keys = &mut distinct[..aggregation.keys.len()];
    let factor = libm::pow(rows / keys.iter().product::<f64>(), 1.0 / keys.len() as f64).max(1.0);
    keys.iter_mut().for_each(|values| *values *= factor);
}

fn has_condition(scoped: &Scoped, node: NodeId) -> bool {
    let condition = match &scoped.graph.nodes[node].relation {
        Relation::Filter(_, condition) if condition.known_share().is_none() => Some(condition),
        Relation::Join(_, _, join) => join.condition.as_ref(),
        _ => None,
    };
    scoped.scopes[node] != Scope::Once && !columns_of(condition).is_empty()
}

/// Goes by the largest input whose rows the node gives.
fn is_input_flagged(graph: &Graph, node: NodeId, all: &[Estimate]) -> bool {
    if let Relation::Join(left, _, join) = &graph.nodes[node].relation
        && !join.kind.gives_right_columns()
    {
        return all[*left].is_flagged;
    }
    let inputs = graph.nodes[node].relation.inputs().into_iter().map(|input| &all[input]);
    inputs.max_by(|a, b| a.rows.total_cmp(&b.rows)).is_some_and(|largest| largest.is_flagged)
}

fn distinct(graph: &Graph, domains: &Domains, all: &[Estimate], (node, column): (NodeId, usize), rows: f64) -> f64 {
    let field = graph.nodes[node].schema.field(column);
    match &graph.nodes[node].relation {
        Relation::Input(input) => {
            domains.distinct((node, column), field, rows, graph.inputs[*input].variety.get(column).copied())
        }
        Relation::Union(inputs) => {
            let counts = || inputs.iter().map(|input| all[*input].distinct[column]);
            let guess = domains.distinct((node, column), field, rows, None);
            counts().fold(counts().sum::<f64>().min(guess), f64::max)
        }
        Relation::Aggregate(_, aggregation) if column >= aggregation.keys.len() => rows,
        Relation::Carried(carried)
            if !graph.carried[*carried].key.contains(&column) && super::is_kept(graph, *carried, column) =>
        {
            let start = graph.carried[*carried].start;
            all[start].values(&graph.column(start, column))
        }
        Relation::Carried(carried) if !graph.carried[*carried].key.contains(&column) => graph.carried[*carried]
            .update
            .and_then(|update| copied_categories(graph, domains, update, column))
            .unwrap_or(rows),
        _ => graph.makers(node, column).first().map_or(rows, |(input, expr)| match &expr.kind {
            // The lists are nearly always unnested, and what counts then is the number of rules.
            ExprKind::Rules(call) if call.function == RuleFunction::Hit => state_rows(graph, call.state, all),
            _ => all[*input].values(expr),
        }),
    }
}

/// How many values a column has, if it only ever holds those of an input's column that has few.
fn copied_categories(graph: &Graph, domains: &Domains, node: NodeId, column: usize) -> Option<f64> {
    match &graph.nodes[node].relation {
        Relation::Input(input) => {
            let values = distinct(graph, domains, &[], (node, column), graph.inputs[*input].rows as f64);
            (values <= MOST_CATEGORIES).then_some(values.max(1.0))
        }
        Relation::Aggregate(input, aggregation) if column >= aggregation.keys.len() => {
            let call = &aggregation.calls[column - aggregation.keys.len()];
            [AggregateFunction::MIN, AggregateFunction::MAX].contains(&call.function).then_some(())?;
            copied_categories(graph, domains, *input, call.arguments[0].as_column()?)
        }
        Relation::Window(input, _) if column >= graph.width(*input) => None,
        _ => match &graph.makers(node, column)[..] {
            [(input, made)] => {
                let copied = if let ExprKind::Cast(value) = &made.kind { &**value } else { made };
                copied_categories(graph, domains, *input, copied.as_column()?)
            }
            _ => None,
        },
    }
}

fn state_rows(graph: &Graph, state: usize, all: &[Estimate]) -> f64 {
    all[graph.state[state].start].rows.clamp(1.0, MOST_STATE_ROWS)
}

fn rows(scoped: &Scoped, node: NodeId, all: &[Estimate], limit: Option<Limit>, outlook: Outlook) -> f64 {
    let graph = &scoped.graph;
    let selectivity = |is_grouped: bool| match outlook {
        Outlook::Worst => 1.0,
        Outlook::Likely if is_grouped || scoped.scopes[node] == Scope::Once => SELECTIVITY,
        Outlook::Likely if is_input_flagged(graph, node, all) => FLAGGED_AGAIN,
        Outlook::Likely => FLAGGED,
    };
    let limit = match (limit, outlook) {
        (Some(Limit::Rows(rows)), _) => rows as f64,
        (Some(Limit::State { .. }), Outlook::Likely) => QUOTA,
        _ => f64::INFINITY,
    };
    match &graph.nodes[node].relation {
        Relation::Input(input) => graph.inputs[*input].rows as f64,
        Relation::State(state) | Relation::NewestState(state) => state_rows(graph, *state, all),
        Relation::Carried(carried) => carried_rows(graph, *carried, all),
        Relation::Values(rows) => rows.len() as f64,
        Relation::Project(input, _) => all[*input].rows,
        Relation::Filter(input, condition) if let Some(share) = condition.known_share() => all[*input].rows * share,
        // The usual way to start a table empty.
        Relation::Filter(_, condition) if *condition == Expr::literal(false.into()) => 1.0,
        // A gate lets all rows pass, or none.
        Relation::Filter(input, condition) if columns_of([condition]).is_empty() => all[*input].rows,
        Relation::Filter(input, condition)
            if let (Scope::Once, Outlook::Likely) = (scoped.scopes[node], outlook)
                && let Some(share) = all[*input].share(condition) =>
        {
            all[*input].rows * share
        }
        Relation::Filter(input, _) => all[*input].rows * selectivity(all[*input].is_grouped),
        Relation::Join(left, right, join) => {
            let (left, right) = (&all[*left], &all[*right]);
            if join.kind == JoinKind::Inner
                && join.keys.is_empty()
                && join.condition.is_none()
                && let (Scope::EachVersion, Outlook::Likely) = (scoped.scopes[node], outlook)
            {
                return left.rows.max(right.rows) * left.rows.min(right.rows).min(MOST_CROSSED_ROWS);
            }
            join_rows(left, right, join, selectivity(left.is_grouped && right.is_grouped))
        }
        Relation::Aggregate(input, aggregation) => all[*input].groups(&aggregation.keys),
        Relation::Window(input, window) => all[*input].rows.min(all[*input].groups(&window.partition_by) * limit),
        Relation::Unnest(input, _) => all[*input].rows * LIST_ITEMS,
        Relation::Top(input, _) => all[*input].rows.min(limit),
        Relation::Union(inputs) => inputs.iter().map(|input| all[*input].rows).sum(),
        Relation::Single(_) => 1.0,
    }
}

/// A carried table is as large as its `start`; but one that starts with next to nothing is there to be filled.
fn carried_rows(graph: &Graph, carried: usize, all: &[Estimate]) -> f64 {
    let largest_input = graph.inputs.iter().map(|input| input.rows as f64).fold(1.0, f64::max);
    let start = all[graph.carried[carried].start].rows;
    if start >= 5.0 { start } else { largest_input / 10.0 }
}

fn join_rows(left: &Estimate, right: &Estimate, join: &Join, selectivity: f64) -> f64 {
    let left_values = left.groups(join.keys.iter().map(|key| &key.0));
    let right_values = right.groups(join.keys.iter().map(|key| &key.1));
    let keys = join.keys.iter().map(|key| KeyValues::of((left, &key.0), (right, &key.1)));
    let mut pairs = left.rows * right.rows / KeyValues::together(keys, [left.rows, right.rows]);
    if !join.keys.is_empty() {
        // Nearly always the key is unique on one side. A short list may grow, or name just the busiest keys.
        let larger = left.rows.max(right.rows);
        pairs = pairs.clamp(larger * LEAST_MATCHED, larger);
    }
    if join.condition.is_some() {
        pairs *= selectivity;
    }
    match join.kind {
        JoinKind::Inner => pairs,
        JoinKind::Left => pairs.max(left.rows),
        JoinKind::Right => pairs.max(right.rows),
        JoinKind::Full => pairs.max(left.rows).max(right.rows),
        JoinKind::Semi => left.rows * (right_values / left_values).clamp(LEAST_MATCHED, 0.5),
        JoinKind::Anti => left.rows / 2.0,
        JoinKind::Mark => left.rows,
    }
}

/// About how many bytes a value takes. Integers are stored narrow, and short texts in dictionaries.
pub(super) fn value_bytes(field: &Field) -> f64 {
    match field.data_type() {
        DataType::Boolean => 0.25,
        text if is_free_text(field.name(), text) => 150.0,
        integer if integer.is_integer() => 3.0,
        DataType::Utf8 => 8.0,
        other => other.primitive_width().map_or(16.0, |width| width as f64),
    }
}

/// Whether a column's name suggests prose, which is long and seldom repeats.
pub(crate) fn is_free_text(name: &str, data_type: &DataType) -> bool {
    const PROSE: [&str; 8] = ["note", "comment", "description", "text", "remark", "narrative", "message", "body"];
    *data_type == DataType::Utf8 && PROSE.iter().any(|word| name.contains(word))
}
