//! Refuses to compare the values of a column whose type is in [`Doubt`].
//!
//! A doubt follows its column through the graph for as long as the values stay what they were. It ends where a query
//! converts them or takes them apart, so a workflow that does that, or only passes the column on, is not stopped.

mod padding;

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    sync::Arc,
};

use arrow::datatypes::DataType;
use baton_plan::{AggregateCall, Expr, ExprKind, Graph, Node, NodeId, Relation, ScopeColumn, WindowFunction};
use baton_types::{Comparison, Doubt, Suspicion};
use datafusion_common::ScalarValue;
use datafusion_expr::Operator;

pub use self::padding::{add_subtype, without_subtype};
use crate::{
    kernels::{spelt_like, with_separators},
    query::item_type,
    sql_error::SqlError,
};

/// These give their first argument, or a tidier form of it.
const TIDYING_FUNCTIONS: [&str; 8] =
    ["btrim", "ltrim", "rtrim", "lower", "upper", "replace", "regexp_replace", "translate"];

/// By column.
pub type Doubts = Vec<Option<Arc<Doubt>>>;

#[derive(Default)]
pub struct Tracker {
    /// Each with the origin of its query.
    refused: Vec<(Arc<str>, Arc<Doubt>, Comparison)>,
    /// The columns that some query examines as text. It may well leave the odd values out before it casts the others.
    examined: HashSet<Arc<Doubt>>,
    origin: Arc<str>,
    /// Whether some column may yet get a doubt.
    is_spreading: bool,
    /// By node and column: whether it adds no doubt and no spelling to a mixture, as NULL does, or is still unseen.
    is_neutral: Vec<Vec<bool>>,
    /// See [`Graph::doubts`].
    pub of_output: BTreeMap<String, Doubts>,
}

impl Tracker {
    /// Follows the doubts of the `inputs`. Rules' predicates are not known yet, so their scopes are told of the doubts.
    pub fn through(graph: &mut Graph, inputs: &[Doubts]) -> Self {
        let Graph { nodes, state, carried, sinks, .. } = graph;
        let mut known: Vec<Doubts> = nodes.iter().map(|node| vec![None; node.schema.fields().len()]).collect();
        // A doubt may come round the loop.
        let mut has_spread = true;
        let mut is_neutral = Vec::from_iter(known.iter().map(|columns| vec![true; columns.len()]));
        loop {
            let mut tracker = Self { is_spreading: std::mem::take(&mut has_spread), is_neutral, ..Self::default() };
            for (id, node) in nodes.iter_mut().enumerate() {
                let doubts = match node.relation {
                    Relation::Input(input) => inputs[input].clone(),
                    Relation::State(at) | Relation::NewestState(at) => {
                        tracker.any_of(&known, [state[at].start, state[at].next])
                    }
                    Relation::Carried(at) => {
                        tracker.any_of(&known, carried[at].update.into_iter().chain([carried[at].start]))
                    }
                    _ => tracker.node(node, &known),
                };
                tracker.is_neutral[id] = match &node.relation {
                    Relation::Project(_, values) => {
                        values.iter().map(|it| matches!(constant(it), [it] if !is_spelt(it))).collect()
                    }
                    _ => vec![false; known[id].len()],
                };
                for (known, doubt) in known[id].iter_mut().zip(doubts) {
                    if gravity(&doubt) > gravity(known) {
                        (*known, has_spread) = (doubt, true);
                    }
                }
            }
            if tracker.is_spreading {
                is_neutral = tracker.is_neutral;
                continue;
            }
            for table in carried {
                tracker.origin = nodes[table.start].origin.clone();
                let doubts = tracker.any_of(&known, table.update.into_iter().chain([table.start]));
                table.key.iter().for_each(|&key| tracker.note(&doubts[key], Comparison::Grouping));
            }
            for sink in &*sinks {
                tracker.origin = format!("sink `{}`", sink.name).into();
                // The further columns only break ties.
                let keys = if sink.order_by.is_empty() { &[0] } else { &sink.order_by[..] };
                let doubts = keys.iter().filter_map(|&key| known[sink.from].get(key));
                let may_be_listed =
                    |it: &Arc<Doubt>| sink.order_by.is_empty() && (it.is_certain() || it.is_about_order());
                let doubts = doubts.filter(|doubt| !doubt.as_ref().is_some_and(may_be_listed));
                doubts.for_each(|doubt| tracker.note(doubt, Comparison::Order));
            }
            let state =
                state.iter().map(|it| (format!("state/{}", it.name), tracker.any_of(&known, [it.start, it.next])));
            let sinks = sinks.iter().map(|it| (format!("sinks/{}", it.name), known[it.from].clone()));
            let of_output = state.chain(sinks).collect();
            return Self { of_output, ..tracker };
        }
    }

    /// The same for a rule's predicate.
    pub fn check_predicate(condition: &mut Expr, scope: &[ScopeColumn]) -> Result<(), SqlError> {
        let mut tracker = Self::default();
        if scope.iter().any(|column| column.doubt.is_some()) {
            tracker.expr(condition, &Vec::from_iter(scope.iter().map(|column| column.doubt.clone())));
        }
        drop_text_casts(condition);
        tracker.errors().into_iter().next().map_or(Ok(()), |(_, sql_error)| Err(sql_error))
    }

    /// One for each column, with the origin of the first query that compares it.
    pub fn errors(self) -> Vec<(Arc<str>, SqlError)> {
        let mut reported = HashSet::new();
        let errors = self.refused.into_iter().filter_map(|(origin, doubt, comparison)| {
            let done = match comparison {
                Comparison::Conversion if self.examined.contains(&doubt) => return None,
                Comparison::Grouping => "grouped",
                Comparison::Equality | Comparison::Conversion => "compared",
                Comparison::Order => "ordered",
            };
            let sql_error = SqlError::new(format!("{}; it cannot be {done}", doubt.cause()), doubt.hint());
            reported.insert(doubt.clone()).then(|| (origin, sql_error.near(&doubt.column)))
        });
        errors.collect()
    }

    /// Each doubt that refuses a comparison, with the first such.
    pub fn first_refused(mut self) -> HashMap<Arc<Doubt>, Comparison> {
        self.refused.sort_by_key(|(.., comparison)| std::cmp::Reverse(*comparison));
        self.refused.into_iter().map(|(_, doubt, comparison)| (doubt, comparison)).collect()
    }

    fn note(&mut self, doubt: &Option<Arc<Doubt>>, comparison: Comparison) {
        let doubt = doubt.clone().filter(|doubt| doubt.refuses(comparison));
        self.refused.extend(doubt.map(|doubt| (self.origin.clone(), doubt, comparison)));
    }

    /// The result depends on which values are NULL. As before a cast, some query may deal with the placeholders.
    fn note_nulls(&mut self, doubt: &Option<Arc<Doubt>>) {
        let doubt = doubt.clone().filter(|doubt| doubt.has_placeholders());
        self.refused.extend(doubt.map(|doubt| (self.origin.clone(), doubt, Comparison::Conversion)));
    }

    /// The doubts of a table that has the rows of all these nodes.
    fn any_of(&self, known: &[Doubts], nodes: impl IntoIterator<Item = NodeId>) -> Doubts {
        let nodes = Vec::from_iter(nodes);
        let of_column = |column: usize| {
            let others = nodes.iter().filter(|&&node| !self.is_neutral[node][column]);
            others.map(|&node| known[node][column].clone()).reduce(|one, other| merged(other, one))?
        };
        (0..known[nodes[0]].len()).map(of_column).collect()
    }

    /// The doubts of the node's first columns.
    fn node(&mut self, node: &mut Node, known: &[Doubts]) -> Doubts {
        self.origin = node.origin.clone();
        let inputs = node.relation.inputs();
        let mut columns = Vec::from_iter(inputs.iter().flat_map(|&input| known[input].clone()));
        match &mut node.relation {
            Relation::Project(_, exprs) => return exprs.iter_mut().map(|expr| self.expr(expr, &columns)).collect(),
            Relation::Union(_) => return self.any_of(known, inputs),
            Relation::Filter(_, condition) => _ = self.expr(condition, &columns),
            Relation::Join(left, right, join) => {
                for (left_key, right_key) in &mut join.keys {
                    let one = self.compared(left_key, &known[*left], Comparison::Equality);
                    let other = self.compared(right_key, &known[*right], Comparison::Equality);
                    self.paired((left_key, one), (right_key, other));
                }
                join.condition.iter_mut().for_each(|condition| _ = self.expr(condition, &columns));
                if !join.kind.gives_right_columns() {
                    columns.truncate(known[*left].len());
                }
            }
            Relation::Aggregate(_, groups) => {
                let keys = groups.keys.iter_mut().map(|key| self.compared(key, &columns, Comparison::Grouping));
                let keys = Vec::from_iter(keys).into_iter();
                return keys.chain(groups.calls.iter_mut().map(|call| self.aggregate(call, &columns))).collect();
            }
            Relation::Window(_, window) => {
                window.partition_by.iter_mut().for_each(|key| _ = self.compared(key, &columns, Comparison::Grouping));
                window
                    .order_by
                    .iter_mut()
                    .for_each(|key| _ = self.compared(&mut key.value, &columns, Comparison::Order));
                for call in &mut window.calls {
                    columns.push(match &mut call.function {
                        WindowFunction::Aggregate(call) => self.aggregate(call, &columns),
                        other => self.exprs(other.arguments_mut(), &columns),
                    });
                }
            }
            Relation::Top(_, top) => {
                let keys = top.order_by.iter_mut().take(top.written_keys);
                keys.for_each(|key| _ = self.compared(&mut key.value, &columns, Comparison::Order));
            }
            _ => {}
        }
        columns
    }

    fn aggregate(&mut self, call: &mut AggregateCall, columns: &Doubts) -> Option<Arc<Doubt>> {
        let doubt = self.exprs(&mut call.arguments, columns);
        if call.distinct {
            call.arguments.iter_mut().for_each(|argument| self.check_mixture(argument, &doubt));
            self.note(&doubt, Comparison::Grouping);
        }
        if call.function.name() != "count" {
            self.note(&doubt, Comparison::Order);
        }
        self.note_nulls(&doubt);
        doubt.filter(|it| it.has_spellings() && matches!(call.function.name(), "min" | "max"))
    }

    fn compared(&mut self, expr: &mut Expr, columns: &Doubts, comparison: Comparison) -> Option<Arc<Doubt>> {
        let doubt = self.expr(expr, columns);
        self.note(&doubt, comparison);
        if comparison <= Comparison::Equality {
            self.check_mixture(expr, &doubt);
        }
        doubt
    }

    /// How plain texts spell such values shows only in their rows, so they get a check.
    fn check_rows(&self, texts: &mut Expr, doubt: &Doubt) {
        if !self.is_spreading && texts.data_type == DataType::Utf8 {
            *texts = spelt_like(doubt).apply(vec![texts.clone()]);
        }
    }

    /// The same for a column that has both kinds, where it is compared. It may well be just passed on.
    fn check_mixture(&self, values: &mut Expr, doubt: &Option<Arc<Doubt>>) {
        doubt.iter().filter(|it| it.is_mixed()).for_each(|doubt| self.check_rows(values, doubt));
    }

    /// A constant takes the type of the values beside it, so unless those are mixed its digits are no digest.
    fn read_bare_digits(&self, value: &mut Expr, beside: &Doubt) {
        let has_digits = matches!(beside.suspicion, Suspicion::Uuids | Suspicion::Macs) && !beside.is_mixed();
        let mut texts = constant(value).iter().filter_map(|it| it.try_as_str()?);
        if !self.is_spreading && has_digits && texts.any(|text| beside.is_misspelt(text)) {
            value.kind = ExprKind::Function(Arc::new(with_separators().into()), vec![value.clone()]);
        }
    }

    /// One side of a comparison. If it is cast, that may be for no other reason than the other side's type.
    fn operand(&mut self, expr: &mut Expr, columns: &Doubts, comparison: Option<Comparison>) -> Option<Arc<Doubt>> {
        match (&mut expr.kind, comparison) {
            (ExprKind::Cast(text), _) if text.data_type == DataType::Utf8 && expr.data_type != DataType::Utf8 => {
                self.compared(text, columns, Comparison::Conversion);
            }
            (_, Some(comparison)) => return self.compared(expr, columns, comparison),
            (_, None) => {
                let doubt = self.expr(expr, columns);
                self.examine(doubt);
            }
        }
        None
    }

    /// The two sides of a comparison. One host has different texts as an `inet` and as a `cidr`.
    fn paired(
        &mut self,
        (left, one): (&mut Expr, Option<Arc<Doubt>>),
        (right, other): (&mut Expr, Option<Arc<Doubt>>),
    ) {
        let plain = match [&one, &other].map(|side| side.as_ref().filter(|it| it.has_spellings())) {
            [Some(doubt), None] => Some((right, doubt)),
            [None, Some(doubt)] => Some((left, doubt)),
            _ => None,
        };
        plain.into_iter().for_each(|(texts, doubt)| self.check_rows(texts, doubt));
        // Placeholders equal each other, as NULLs do not.
        if other.as_ref().is_some_and(|it| it.has_placeholders()) {
            self.note_nulls(&one);
        }
        let side = |suspicion| one.iter().chain(&other).find(|it| it.suspicion == suspicion);
        let network = side(Suspicion::Hosts).and(side(Suspicion::Networks));
        self.refused.extend(network.map(|it| (self.origin.clone(), it.clone(), Comparison::Equality)));
    }

    fn check_spelling(&mut self, doubt: &Option<Arc<Doubt>>, constants: &[ScalarValue]) {
        let is_missed =
            |doubt: &Arc<Doubt>| constants.iter().filter_map(|it| it.try_as_str()?).any(|it| doubt.is_misspelt(it));
        self.refused.extend(doubt.clone().filter(is_missed).map(|it| (self.origin.clone(), it, Comparison::Equality)));
    }

    /// One side of an equality with constants that [have one spelling](has_one_spelling) in a file.
    fn matched(&mut self, expr: &mut Expr, columns: &Doubts, constants: &[ScalarValue]) {
        if matches!(expr.kind, ExprKind::Cast(_)) && !is_text_cast(expr) {
            self.operand(expr, columns, None);
            return;
        }
        let doubt = self.expr(expr, columns);
        self.check_spelling(&doubt, constants);
        if constants.iter().any(is_spelt) {
            self.check_mixture(expr, &doubt);
        }
        if is_certain(&doubt) {
            self.note(&doubt, Comparison::Equality);
        }
        self.examine(doubt);
    }

    fn examine(&mut self, doubt: Option<Arc<Doubt>>) {
        self.note(&doubt.clone().filter(|it| it.suspicion == Suspicion::Caseless), Comparison::Equality);
        self.examined.extend(doubt);
    }

    fn exprs<'a>(&mut self, exprs: impl IntoIterator<Item = &'a mut Expr>, columns: &Doubts) -> Option<Arc<Doubt>> {
        let (others, constants): (Vec<_>, Vec<_>) = exprs.into_iter().partition(|it| constant(it).is_empty());
        let doubt = others.into_iter().map(|expr| self.expr(expr, columns)).reduce(merged)??;
        let mut texts = constants.iter().filter_map(|it| constant(it)[0].try_as_str()?);
        let mixed = merged(Some(doubt.clone()), None)?;
        Some(if texts.any(|text| mixed.is_other_spelling(text)) { mixed } else { doubt })
    }

    /// The doubt about the expression's values.
    fn expr(&mut self, expr: &mut Expr, columns: &Doubts) -> Option<Arc<Doubt>> {
        let is_text_cast = is_text_cast(expr);
        match &mut expr.kind {
            ExprKind::Column(column) => return columns[*column].clone(),
            // PostgreSQL's cast gives these the texts that they have here. It gives an `inet` a mask.
            ExprKind::Cast(value) if is_text_cast => {
                let doubt = self.expr(value, columns);
                return doubt
                    .filter(|it| !matches!(it.suspicion, Suspicion::Uuids | Suspicion::Networks | Suspicion::Macs));
            }
            ExprKind::Binary(Operator::StringConcat, left, right) => {
                let doubts = [left, right].map(|side| self.expr(side, columns));
                self.examined.extend(doubts.into_iter().flatten());
            }
            ExprKind::Binary(operator, left, right) => {
                use Operator::*;
                let is_safe = |it: &Expr| match &it.kind {
                    ExprKind::Cast(text) if it.data_type == text.data_type => {
                        constant(text).iter().any(has_one_spelling)
                    }
                    _ => constant(it).iter().any(has_one_spelling),
                };
                let comparison = match operator {
                    Lt | LtEq | Gt | GtEq => Some(Comparison::Order),
                    Eq | NotEq | IsDistinctFrom | IsNotDistinctFrom if is_safe(left) || is_safe(right) => {
                        self.matched(left, columns, constant(right));
                        self.matched(right, columns, constant(left));
                        return None;
                    }
                    Eq | NotEq | IsDistinctFrom | IsNotDistinctFrom => Some(Comparison::Equality),
                    _ => None,
                };
                let (one, other) = (self.operand(left, columns, comparison), self.operand(right, columns, comparison));
                self.check_spelling(&one, constant(right));
                self.check_spelling(&other, constant(left));
                self.paired((left, one), (right, other));
            }
            ExprKind::InList(value, list) if list.iter().all(has_one_spelling) => self.matched(value, columns, list),
            ExprKind::InList(value, list) => {
                let doubt = self.operand(value, columns, Some(Comparison::Equality));
                self.check_spelling(&doubt, list);
            }
            ExprKind::IsNull(value) => {
                let doubt = self.expr(value, columns);
                self.note_nulls(&doubt);
            }
            ExprKind::Case(arms, otherwise) => {
                self.exprs(arms.iter_mut().map(|(when, _)| when), columns);
                let mut results = Vec::from_iter(arms.iter_mut().map(|(_, then)| then).chain([&mut **otherwise]));
                let doubt = self.exprs(results.iter_mut().map(|it| &mut **it), columns)?;
                results.into_iter().for_each(|result| self.read_bare_digits(result, &doubt));
                return Some(doubt);
            }
            ExprKind::Function(function, arguments) => {
                let doubts = Vec::from_iter(arguments.iter_mut().map(|argument| self.expr(argument, columns)));
                if let ("nullif" | "array_has" | "array_position", [left, right, ..]) =
                    (function.name(), &mut arguments[..])
                {
                    self.paired((left, doubts[0].clone()), (right, doubts[1].clone()));
                }
                let doubt = match (function.name(), &arguments[..]) {
                    ("nullif", [_, other]) if !constant(other).is_empty() => doubts[0].clone(),
                    _ => doubts.into_iter().max_by_key(gravity)?,
                };
                self.examine(doubt.clone());
                if matches!(function.name(), "least" | "greatest" | "array_sort" | "array_min" | "array_max")
                    || function.name().starts_with("packed[")
                {
                    self.note(&doubt, Comparison::Order);
                }
                let name = function.name();
                let gives_items =
                    name.starts_with("array_") && name != "array_to_string" && item_type(&expr.data_type).is_string();
                let keeps_values = gives_items || matches!(name, "nullif" | "make_array");
                // What a function of texts makes of an address or a `uuid` is a text in the database too.
                return doubt.filter(|it| keeps_values || TIDYING_FUNCTIONS.contains(&name) && !it.has_spellings());
            }
            ExprKind::Rules(call) => {
                let mut scope = call.scope.to_vec();
                for (column, argument) in scope.iter_mut().zip(&mut call.arguments) {
                    column.doubt = self.exprs(argument, columns);
                }
                call.scope = scope.into();
            }
            _ => _ = self.exprs(expr.children_mut(), columns),
        }
        None
    }
}

/// Whether it is a written cast of a text to a text, which matters only to doubts.
pub fn is_text_cast(expr: &Expr) -> bool {
    expr.data_type == DataType::Utf8 && matches!(&expr.kind, ExprKind::Cast(text) if text.data_type == DataType::Utf8)
}

pub fn drop_text_casts(expr: &mut Expr) {
    expr.visit_mut(&mut |part| {
        if is_text_cast(part) {
            *part = part.children()[0].clone();
        }
    });
}

/// Whether the same fields equal this constant, whatever their type: it is zero, or a text that is no number or date.
fn has_one_spelling(constant: &ScalarValue) -> bool {
    match constant {
        ScalarValue::Float64(Some(number)) => *number == 0.0,
        other => other.try_as_str().flatten().is_none_or(|text| {
            let is_date = matches!(text.as_bytes(), [b'0'..=b'9', _, _, _, b'-', _, _, b'-', ..]);
            !is_date && !text.parse::<f64>().is_ok_and(f64::is_finite)
        }),
    }
}

fn constant(expr: &Expr) -> &[ScalarValue] {
    if let ExprKind::Literal(value) = &expr.kind { std::slice::from_ref(value) } else { &[] }
}

fn is_certain(doubt: &Option<Arc<Doubt>>) -> bool {
    doubt.as_ref().is_some_and(|doubt| doubt.is_certain())
}

/// Of two doubts that meet in one column, the graver stays.
fn gravity(doubt: &Option<Arc<Doubt>>) -> Option<(Option<std::cmp::Reverse<Comparison>>, bool, bool)> {
    doubt.as_ref().map(|it| (it.refused.map(std::cmp::Reverse), it.suspicion == Suspicion::Hosts, it.is_mixed()))
}

/// The doubt of a column that has values of both.
fn merged(one: Option<Arc<Doubt>>, other: Option<Arc<Doubt>>) -> Option<Arc<Doubt>> {
    let are_alike = one.as_ref().map(|it| it.suspicion) == other.as_ref().map(|it| it.suspicion);
    let graver = std::cmp::max_by_key(one, other, gravity)?;
    Some(if are_alike || !graver.has_spellings() || graver.is_mixed() { graver } else { graver.mixed().into() })
}

fn is_spelt(constant: &ScalarValue) -> bool {
    constant.try_as_str().flatten().is_some_and(baton_types::may_be_spelling)
}
