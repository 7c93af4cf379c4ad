//! Claims like those of `examples/calibrate.yaml` after its joins, and rules over them.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, BooleanArray, Float64Array, Int64Array, RecordBatch, StringArray},
    datatypes::DataType::{self, *},
};
use baton_columns::{BATCH_ROWS, Batch, Column};
use baton_expr::{EvalError, Expr, ExprKind, PredicateParser, RuleCall, RuleFunction, ScopeColumn};
use datafusion_expr::Operator::{self, *};
use rand::{Rng, SeedableRng, rngs::SmallRng};

/// Each integer column's name, and the mean of its exponential distribution.
const INTS: [(&str, f64); 8] = [
    ("amount", 95e3),
    ("premium", 110e3),
    ("delay", 9.0),
    ("items", 4.0),
    ("prior", 1.5),
    ("tenure", 1100.0),
    ("years", 8.0),
    ("age", 8.0),
];
const TEXTS: [(&str, usize); 3] = [("type", 8), ("channel", 4), ("specialty", 6)];

pub fn scope() -> Vec<(&'static str, DataType)> {
    let (ints, texts) = (INTS.map(|(name, _)| (name, Int64)), TEXTS.map(|(name, _)| (name, Utf8)));
    ints.into_iter().chain(texts).chain([("sanctioned", Boolean), ("x", Float64)]).collect()
}

pub fn batch(seed: u64) -> Batch {
    let mut random = SmallRng::seed_from_u64(seed);
    let mut draw = || (0..BATCH_ROWS).map(|_| random.random::<f64>()).collect::<Vec<_>>().into_iter();
    let mut arrays: Vec<ArrayRef> = Vec::new();
    for (_, mean) in INTS {
        arrays.push(Arc::new(Int64Array::from_iter_values(draw().map(|u| (-mean * (1.0 - u).ln()) as i64))));
    }
    for (_, count) in TEXTS {
        let text = |u: f64| ["a", "b", "c", "d", "e", "f", "g", "h"][(u * count as f64) as usize];
        arrays.push(Arc::new(StringArray::from_iter_values(draw().map(text))));
    }
    arrays.push(Arc::new(draw().map(|u| Some(u < 0.01)).collect::<BooleanArray>()));
    arrays.push(Arc::new(Float64Array::from_iter_values(draw())));
    Batch::new(arrays.iter().map(Column::from_arrow).collect(), BATCH_ROWS).compact()
}

/// Reads expressions in postfix order, such as `amount 4 premium * - 0 >`, so that no SQL planner is measured.
#[derive(Debug)]
pub struct Postfix;

impl PredicateParser for Postfix {
    fn parse(&self, text: &str, _: &Arc<[ScopeColumn]>) -> Result<Expr, EvalError> {
        Ok(expression(text))
    }
}

pub fn expression(text: &str) -> Expr {
    let operators: [Operator; 10] = [Plus, Minus, Multiply, Divide, Modulo, Gt, Lt, Eq, And, Or];
    let (scope, mut stack) = (scope(), Vec::<Expr>::new());
    for word in text.split(' ') {
        let mut pop = || stack.pop().unwrap();
        let (kind, data_type) = if let Some(at) = operators.iter().position(|operator| operator.to_string() == word) {
            let (right, left) = (pop(), pop());
            let data_type = if at < 5 { left.data_type.clone() } else { Boolean };
            (ExprKind::Binary(operators[at], left.into(), right.into()), data_type)
        } else if let Some(at) = scope.iter().position(|(name, _)| *name == word) {
            (ExprKind::Column(at), scope[at].1.clone())
        } else {
            match word {
                "score" => (rules(RuleFunction::Score), Int64),
                "hits" => (rules(RuleFunction::Hit), DataType::new_list(Int64, true)),
                "float" => (ExprKind::Cast(pop().into()), Float64),
                "case" => {
                    let (otherwise, then, when) = (pop(), pop(), pop());
                    (ExprKind::Case(vec![(when, then)], otherwise.clone().into()), otherwise.data_type)
                }
                "least" => (ExprKind::Function(datafusion_functions::core::least(), vec![pop(), pop()]), Int64),
                "exp" => (ExprKind::Function(datafusion_functions::math::exp(), vec![pop()]), Float64),
                "ln" => (ExprKind::Function(datafusion_functions::math::ln(), vec![pop()]), Float64),
                _ if word.starts_with('\'') => (ExprKind::Literal(word[1..].into()), Utf8),
                _ if word.contains('.') => (ExprKind::Literal(word.parse::<f64>().unwrap().into()), Float64),
                _ => (ExprKind::Literal(word.parse::<i64>().unwrap().into()), Int64),
            }
        };
        stack.push(Expr { kind, data_type });
    }
    stack.remove(0)
}

fn rules(function: RuleFunction) -> ExprKind {
    let column = |(name, data_type): (&str, DataType)| ScopeColumn::new(None, name.into(), data_type);
    let arguments = scope().into_iter().map(|(name, _)| Some(expression(name))).collect();
    ExprKind::Rules(RuleCall {
        function,
        state: 0,
        is_newest: false,
        scope: scope().into_iter().map(column).collect(),
        arguments,
    })
}

/// Calibrate's twelve rules, of which six move their bounds in each version.
pub fn calibrate_rules(version: i64) -> Vec<String> {
    vec![
        format!("amount {} >", 400_000 + 2000 * version),
        "delay 30 >".into(),
        "items 9 >".into(),
        "prior 3 >".into(),
        format!("1000 tenure - {} >", 850 + version),
        format!("amount 4 premium * - {} >", 1000 * version),
        format!("sanctioned amount {} > AND", 50_000 + 500 * version),
        format!("type 'c = amount {} > AND", 200_000 + 1000 * version),
        "channel 'd = delay 14 > AND".into(),
        "years 3 < items 5 > AND".into(),
        format!("age 7 < amount {} > AND", 150_000 + 1000 * version),
        "specialty 'b = specialty 'c = OR items 6 > AND".into(),
    ]
}

/// 300 rules of three conditions each. The first `moving` of them change a bound in each version.
pub fn many_rules(version: i64, moving: usize) -> Vec<String> {
    let mut random = SmallRng::seed_from_u64(0);
    let rule = |at: usize| {
        let amount = random.random_range(50_000..400_000) + if at < moving { 100 * version } else { 0 };
        let (name, mean) = INTS[random.random_range(1..INTS.len())];
        let bound = (mean * random.random_range(0.5..3.0)) as i64;
        format!("amount {amount} > {name} {bound} > AND {} '{} = AND", TEXTS[at % 3].0, ["a", "b", "c", "d"][at % 4])
    };
    (0..300).map(rule).collect()
}

pub fn rule_table(predicates: Vec<String>, version: i64) -> RecordBatch {
    let ids = 0..predicates.len() as i64;
    let weights: ArrayRef = Arc::new(Int64Array::from_iter_values(ids.clone().map(|id| 50 + (id * 7 + version) % 50)));
    let (ids, predicates) = (Arc::new(Int64Array::from_iter_values(ids)), Arc::new(StringArray::from(predicates)));
    RecordBatch::try_from_iter([("weight", weights), ("rule_id", ids), ("predicate", predicates)]).unwrap()
}
