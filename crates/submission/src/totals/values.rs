//! What an expression makes of a row of which only some values are known.

use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet},
};

use arrow::datatypes::DataType;
use baton_columns::{Batch, Evaluator};
use baton_plan::{Expr, ExprKind, Graph, NodeId, Relation};
use datafusion_common::ScalarValue;
use datafusion_expr::Operator::{self, *};

use super::{Walk, feeders};

/// Functions whose names have one of these may make a value of an argument that is NULL.
const TAKING_NULLS: [&str; 7] = ["concat", "least", "greatest", "array", "struct", "map", "typeof"];
/// These are false of the text that they name.
const NEGATIONS: [Operator; 6] = [NotEq, IsDistinctFrom, NotLikeMatch, NotILikeMatch, RegexNotMatch, RegexNotIMatch];
/// A shorter part of a label, as in `LIKE 'T%'`, is meant for other rows.
const LEAST_NAME_BYTES: usize = 3;
/// A larger value is not kept.
const MOST_VALUE_BYTES: usize = 4096;
/// What one level of an expression may take.
const STACK_BYTES: usize = 512 << 10;

/// By column. Nothing is known of the others.
pub(super) type Row = BTreeMap<usize, Value>;

#[derive(Clone, PartialEq)]
pub(super) struct Value {
    /// A NULL has no type.
    pub known: Option<ScalarValue>,
    /// The least and the most that it can be as a condition.
    pub truths: (Truth, Truth),
    pub source: Source,
}

/// In this order `AND` gives the lesser, and `OR` the greater.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Truth {
    False,
    Null,
    True,
}

/// What a value is made from. Of several, the last in this order counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Source {
    Constant,
    Blank,
    /// It is a field as the file has it.
    Field,
    Other,
    Label,
    /// A test that names the label.
    Naming,
}

impl Value {
    pub const UNKNOWN: Self = Self { known: None, truths: (Truth::False, Truth::True), source: Source::Other };

    pub fn constant(known: ScalarValue) -> Self {
        let (truth, known) = match known {
            _ if known.is_null() => (Truth::Null, ScalarValue::Null),
            ScalarValue::Boolean(Some(true)) => (Truth::True, known),
            _ => (Truth::False, known),
        };
        Self { known: Some(known), truths: (truth, truth), source: Source::Constant }
    }

    pub fn field(known: ScalarValue, label: &str) -> Self {
        let value = Self::constant(known);
        let source = match value.text() {
            Some(text) if text.trim() == label.trim() => Source::Label,
            _ if value.is_null() => Source::Blank,
            _ => Source::Field,
        };
        Self { source, ..value }
    }

    fn between(truths: (Truth, Truth), source: Source) -> Self {
        let known = [false.into(), ScalarValue::Null, true.into()].into_iter().nth(truths.0 as usize);
        Self { known: known.filter(|_| truths.0 == truths.1), truths, source }
    }

    pub fn is_null(&self) -> bool {
        self.known == Some(ScalarValue::Null)
    }

    pub fn may_be_true(&self) -> bool {
        self.truths.1 == Truth::True
    }

    pub fn text(&self) -> Option<&str> {
        self.known.as_ref()?.try_as_str()?
    }

    /// How it compares with zero, if it is a number.
    pub fn sign(&self) -> Option<Ordering> {
        let number = self.known.as_ref().filter(|it| it.data_type().is_numeric())?;
        number.partial_cmp(&ScalarValue::new_zero(&number.data_type()).ok()?)
    }

    pub fn has_label(&self, label: &str) -> bool {
        let has_it = |text: &str| text.to_lowercase().contains(&label.trim().to_lowercase());
        self.source == Source::Label && !label.is_empty() && self.text().is_some_and(has_it)
    }
}

impl Walk<'_> {
    /// Of an expression over the columns of the nodes `below`.
    pub(super) fn value(&mut self, below: &[NodeId], expr: &Expr, row: &Row) -> Value {
        stacker::maybe_grow(STACK_BYTES, 8 * STACK_BYTES, || {
            let parts = Vec::from_iter(expr.children().into_iter().map(|part| self.value(below, part, row)));
            match &expr.kind {
                ExprKind::Column(at) => row.get(at).cloned().unwrap_or(Value::UNKNOWN),
                ExprKind::Literal(constant) => Value::constant(constant.clone()),
                ExprKind::Iteration | ExprKind::Last | ExprKind::Rules(_) => Value::UNKNOWN,
                ExprKind::Not(_) => {
                    let not = |truth: Truth| [Truth::True, Truth::Null, Truth::False][truth as usize];
                    Value::between((not(parts[0].truths.1), not(parts[0].truths.0)), parts[0].source)
                }
                ExprKind::Binary(operator @ (And | Or), ..) => {
                    let pick = if *operator == And { Truth::min } else { Truth::max };
                    let (one, other) = (parts[0].truths, parts[1].truths);
                    let truths = (pick(one.0, other.0), pick(one.1, other.1));
                    // A test that the other side overrules has not asked for the row.
                    let has_say = |part: &&Value| part.known.is_none() || part.truths.1 == truths.1;
                    Value::between(truths, source_of(parts.iter().filter(has_say)))
                }
                ExprKind::Case(..) => chosen(&parts),
                _ => {
                    let value = self.computed(expr, &parts).map_or(Value::UNKNOWN, Value::constant);
                    let names = self.names_label(below, expr, &parts, &value);
                    self.is_named |= names;
                    let is_test = expr.data_type == DataType::Boolean;
                    Value { source: if names && is_test { Source::Naming } else { source_of(&parts) }, ..value }
                }
            }
        })
    }

    /// One operator or function, of these `parts`.
    fn computed(&self, expr: &Expr, parts: &[Value]) -> Option<ScalarValue> {
        if parts.iter().any(|part| part.known.is_none()) {
            let decisive = match &expr.kind {
                ExprKind::Binary(IsDistinctFrom | IsNotDistinctFrom, ..) => &[],
                ExprKind::Function(function, _) if TAKING_NULLS.iter().any(|it| function.name().contains(it)) => &[],
                ExprKind::Function(function, _) if function.name() == "nullif" => &parts[..1],
                _ => parts,
            };
            return decisive.iter().any(Value::is_null).then_some(ScalarValue::Null);
        }
        let mut constant = expr.clone();
        for (child, part) in constant.children_mut().into_iter().zip(parts) {
            let known = if part.is_null() { ScalarValue::try_from(&child.data_type).ok() } else { part.known.clone() };
            child.kind = ExprKind::Literal(known?.cast_to(&child.data_type).ok()?);
        }
        let values = self.calculator.evaluate(&Evaluator::new(&[constant]), &Batch::new(Vec::new(), 1))?;
        let value = ScalarValue::try_from_array(&values, 0).and_then(|it| it.cast_to(&expr.data_type));
        value.ok().filter(|it| it.size() <= MOST_VALUE_BYTES)
    }

    /// Whether it holds the label against a constant, which its `outcome` shows to fit.
    fn names_label(&self, below: &[NodeId], expr: &Expr, parts: &[Value], outcome: &Value) -> bool {
        let Some(own) = parts.iter().find(|it| it.has_label(self.label)).and_then(Value::text) else { return false };
        let is_negated = matches!(&expr.kind, ExprKind::Binary(operator, ..) if NEGATIONS.contains(operator));
        let is_part = |text: &str| {
            let mut words = text.split(|it: char| !it.is_alphanumeric()).filter(|it| it.len() >= LEAST_NAME_BYTES);
            words.any(|word| self.label.to_lowercase().contains(&word.to_lowercase()))
        };
        let others = expr.children().into_iter().zip(parts).filter(|(_, part)| part.source != Source::Label);
        let mut texts = others.flat_map(|(other, _)| Constants::of(self.graph, below, other).texts);
        outcome.known != Some(is_negated.into())
            && match &expr.kind {
                ExprKind::InList(..) => is_part(own),
                ExprKind::Binary(Lt | LtEq | Gt | GtEq, ..) => false,
                ExprKind::Binary(LikeMatch | NotLikeMatch, ..) if outcome.known.is_none() => {
                    texts.any(|text| is_part(&text) && own.contains(text.trim_matches('%')))
                }
                ExprKind::Binary(Eq | NotEq | IsDistinctFrom | IsNotDistinctFrom, ..) if outcome.known.is_none() => {
                    is_part(own) && texts.any(|text| text == own)
                }
                _ => texts.any(|text| is_part(&text)),
            }
    }
}

/// Of a `CASE`, whose `parts` are pairs of a condition and a value, and then the `ELSE`.
fn chosen(parts: &[Value]) -> Value {
    let arm = parts.chunks(2).find(|arm| arm.len() == 1 || arm[0].may_be_true()).expect("there is an ELSE");
    let mut tested = parts.chunks_exact(2).map(|it| &it[0]).take_while(|when| !when.may_be_true());
    match arm {
        [when, _] if when.known.is_none() => Value { source: source_of(parts), ..Value::UNKNOWN },
        [.., value] if arm[0].source == Source::Naming || tested.any(|it| it.source == Source::Naming) => {
            Value { source: Source::Naming, ..value.clone() }
        }
        [.., value] if value.source == Source::Constant => {
            Value { source: source_of(tested.chain(arm)).min(Source::Other), ..value.clone() }
        }
        _ => arm[arm.len() - 1].clone(),
    }
}

fn source_of<'a>(parts: impl IntoIterator<Item = &'a Value>) -> Source {
    match parts.into_iter().map(|part| part.source).max() {
        None | Some(Source::Field) => Source::Other,
        Some(source) => source,
    }
}

/// The texts in the workflow that a value is made from.
pub(super) struct Constants {
    pub texts: BTreeSet<String>,
    /// Whether it is always one of them, or NULL.
    pub are_all: bool,
}

impl Constants {
    /// Of a `value` over the columns of the nodes `below`.
    pub fn of(graph: &Graph, below: &[NodeId], value: &Expr) -> Self {
        let (mut found, mut seen, mut pending) =
            (Self { texts: BTreeSet::new(), are_all: true }, BTreeSet::new(), vec![]);
        found.add(graph, below, value, &mut pending);
        while let Some((node, at)) = pending.pop() {
            match &graph.nodes[node].relation {
                _ if !seen.insert((node, at)) => {}
                Relation::Values(rows) => rows.iter().for_each(|row| found.note(&row[at])),
                Relation::Input(_) | Relation::State(_) | Relation::NewestState(_) | Relation::Carried(_) => {
                    found.are_all = false;
                    pending.extend(feeders(graph, node).into_iter().map(|feeder| (feeder, at)));
                }
                Relation::Aggregate(_, groups) if at >= groups.keys.len() => found.are_all = false,
                Relation::Window(below, _) if at >= graph.width(*below) => found.are_all = false,
                _ => {
                    graph.makers(node, at).iter().for_each(|(below, it)| found.add(graph, &[*below], it, &mut pending))
                }
            }
        }
        found
    }

    /// Takes the constants of a `value`, and adds its columns to those `pending`.
    fn add(&mut self, graph: &Graph, below: &[NodeId], value: &Expr, pending: &mut Vec<(NodeId, usize)>) {
        let columns = || below.iter().flat_map(|&node| (0..graph.width(node)).map(move |at| (node, at)));
        let mut parts = vec![value];
        while let Some(part) = parts.pop() {
            match &part.kind {
                ExprKind::Column(at) => pending.extend(columns().nth(*at)),
                ExprKind::Literal(constant) => self.note(constant),
                _ => {
                    self.are_all = false;
                    parts.extend(part.children().into_iter().filter(|it| it.data_type != DataType::Boolean));
                }
            }
        }
    }

    fn note(&mut self, constant: &ScalarValue) {
        self.texts.extend(constant.try_as_str().flatten().map(String::from));
    }
}
