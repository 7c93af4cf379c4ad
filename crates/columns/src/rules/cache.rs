//! Reads a version's rule set, and remembers the predicates that it has parsed.

use std::sync::{Arc, atomic::AtomicUsize};

use arrow::{
    array::{Array, ArrayRef, AsArray, RecordBatch},
    datatypes::{DataType, Float64Type, Int64Type},
};
use baton_expr::{EvalError, Expr, PredicateParser, ScopeColumn};
use hashbrown::HashMap;
use parking_lot::Mutex;

use super::{
    PreparedPredicates,
    predicate::Predicate,
    set::{RuleSet, Weights},
};
use crate::{check_wanted, column::conform};

/// The bytes of predicate text after which a generation is full. Parsed, a text takes some twenty times as much.
const GENERATION_BYTES: usize = 256 * 1024;

/// No more rules of a set remember their rows, so that they take at most eight bytes a row.
const MOST_STILL_RULES: usize = 64;

/// What one run knows of its rules across versions.
#[derive(Debug)]
pub struct RuleCache {
    parser: Arc<dyn PredicateParser>,
    state_names: Vec<String>,
    /// One for each scope in the workflow.
    scopes: Mutex<HashMap<Columns, Arc<Scope>>>,
    /// The bytes in which predicates may still remember their rows.
    room: Arc<AtomicUsize>,
}

type Columns = Arc<[ScopeColumn]>;

#[derive(Debug)]
struct Scope {
    parsed: Mutex<Parsed>,
    prepared: PreparedPredicates,
}

/// Predicates by their text. When the newer generation is full the older is dropped, so that one in use stays.
#[derive(Debug, Default)]
struct Parsed {
    newer: HashMap<String, Arc<Predicate>>,
    newer_bytes: usize,
    older: HashMap<String, Arc<Predicate>>,
    /// Those that may have rows to forget, by their address.
    still: HashMap<usize, Arc<Predicate>>,
    /// The newest version whose rules have all been parsed, or 0.
    newest_version: u64,
}

impl RuleCache {
    /// An empty cache, for state tables of these names.
    pub fn new(parser: Arc<dyn PredicateParser>, state_names: Vec<String>) -> Self {
        Self { parser, state_names, scopes: Mutex::default(), room: Arc::default() }
    }

    /// Lets the predicates that stand still remember their rows, in at most so many bytes.
    pub fn with_room(self, bytes: usize) -> Self {
        Self { room: Arc::new(bytes.into()), ..self }
    }

    pub(super) fn bind(
        &self,
        version: u64,
        state: usize,
        table: &RecordBatch,
        scope: &Arc<[ScopeColumn]>,
    ) -> Result<Arc<RuleSet>, EvalError> {
        let name = format!("rule set `{}`", self.state_names[state]);
        self.read(version, table, scope, &name).map(Arc::new).map_err(|error| error.within(&name))
    }

    fn read(
        &self,
        version: u64,
        table: &RecordBatch,
        scope: &Arc<[ScopeColumn]>,
        name: &str,
    ) -> Result<RuleSet, EvalError> {
        let ids = conform(column(table, "rule_id")?, &DataType::Int64)?;
        let ids = ids.as_primitive::<Int64Type>().values();
        let mut order: Vec<usize> = (0..ids.len()).collect();
        order.sort_unstable_by_key(|&row| ids[row]);
        if let Some(pair) = order.windows(2).find(|pair| ids[pair[0]] == ids[pair[1]]) {
            return Err(EvalError::Invalid(format!("two rules have the rule_id {}", ids[pair[0]])));
        }
        let weights = weights(column(table, "weight")?, &order)?;
        let texts = conform(column(table, "predicate")?, &DataType::Utf8)?;
        let new_scope = || {
            let prepared = PreparedPredicates::new(self.parser.clone(), named(scope).into());
            Arc::new(Scope { parsed: Mutex::default(), prepared })
        };
        let known = self.scopes.lock().entry(scope.clone()).or_insert_with(new_scope).clone();
        let Scope { parsed, prepared } = &*known;
        let text = |row: usize| texts.as_string::<i32>().value(row);
        let blame = |row: usize, error: EvalError| error.within(&format!("rule {}", ids[row]));
        let mut new_rows = Vec::new();
        for &row in &order {
            check_wanted()?;
            let is_known = parsed.lock().has(text(row));
            new_rows.extend((!is_known && !prepared.is_safe(text(row))).then_some(row));
        }
        let new_texts = Vec::from_iter(new_rows.iter().map(|&row| text(row)));
        // After a restart all rules are new to this worker, though the run has gained them a few at a time.
        let versions = version.saturating_sub(parsed.lock().newest_version).max(1);
        self.parser.vet(&new_texts, named(scope), versions).map_err(|(at, error)| blame(new_rows[at], error))?;
        let predicate = |&row: &usize| {
            check_wanted()?;
            self.parse(text(row), scope, &known).map_err(|error| blame(row, error))
        };
        let predicates = order.iter().map(predicate).collect::<Result<Vec<_>, _>>()?;
        let still = parsed.lock().note(version, &predicates);
        RuleSet::new(name, order.iter().map(|&row| ids[row]).collect(), weights, predicates, still)
    }

    fn parse(
        &self,
        text: &str,
        scope: &Arc<[ScopeColumn]>,
        Scope { parsed, prepared }: &Scope,
    ) -> Result<Arc<Predicate>, EvalError> {
        if let Some(known) = parsed.lock().get(text) {
            return Ok(known);
        }
        let mut expression = prepared.parse(text)?;
        read_fixed_parts(&mut expression, scope);
        let predicate = Arc::new(Predicate::new(expression, self.room.clone()));
        parsed.lock().insert(text.into(), predicate.clone());
        Ok(predicate)
    }
}

impl Parsed {
    /// Notes the predicates of a version. Gives each again, if it is to remember its rows.
    fn note(&mut self, version: u64, predicates: &[Arc<Predicate>]) -> Vec<Option<Arc<Predicate>>> {
        self.newest_version = self.newest_version.max(version);
        let are_still: Vec<bool> = predicates.iter().map(|predicate| predicate.is_still_in(version)).collect();
        self.still.retain(|_, predicate| predicate.outlasts(version));
        let admit = |(predicate, is_still): (&Arc<Predicate>, bool)| {
            let address = Arc::as_ptr(predicate).addr();
            if is_still && self.still.len() < MOST_STILL_RULES {
                self.still.insert(address, predicate.clone());
            }
            self.still.get(&address).cloned()
        };
        predicates.iter().zip(are_still).map(admit).collect()
    }

    fn has(&self, text: &str) -> bool {
        self.newer.contains_key(text) || self.older.contains_key(text)
    }

    fn get(&mut self, text: &str) -> Option<Arc<Predicate>> {
        if let Some(known) = self.newer.get(text) {
            return Some(known.clone());
        }
        let (text, known) = self.older.remove_entry(text)?;
        self.insert(text, known.clone());
        Some(known)
    }

    fn insert(&mut self, text: String, predicate: Arc<Predicate>) {
        if self.newer_bytes >= GENERATION_BYTES {
            self.older = std::mem::take(&mut self.newer);
            self.newer_bytes = 0;
        }
        self.newer_bytes += text.len();
        self.newer.insert(text, predicate);
    }
}

/// The columns that a predicate's text can name.
fn named(scope: &[ScopeColumn]) -> &[ScopeColumn] {
    &scope[..scope.partition_point(|column| column.stands_for.is_none())]
}

/// Replaces each part that the plan has computed ahead by the column that has its values.
fn read_fixed_parts(expr: &mut Expr, scope: &[ScopeColumn]) {
    match scope.iter().position(|column| column.stands_for.as_ref() == Some(expr)) {
        Some(position) => *expr = Expr::column(position, expr.data_type.clone()),
        None => expr.children_mut().into_iter().for_each(|child| read_fixed_parts(child, scope)),
    }
}

fn column(table: &RecordBatch, name: &str) -> Result<ArrayRef, EvalError> {
    match table.column_by_name(name) {
        None => Err(EvalError::Invalid(format!("it has no column `{name}`"))),
        Some(column) if column.logical_null_count() > 0 => Err(EvalError::Invalid(format!("a rule's {name} is NULL"))),
        Some(column) => Ok(column.clone()),
    }
}

fn weights(column: ArrayRef, order: &[usize]) -> Result<Weights, EvalError> {
    if column.data_type().is_integer() {
        let weights = conform(column, &DataType::Int64)?;
        Ok(Weights::Int(order.iter().map(|&row| weights.as_primitive::<Int64Type>().value(row)).collect()))
    } else {
        let weights = conform(column, &DataType::Float64)?;
        Ok(Weights::Float(order.iter().map(|&row| weights.as_primitive::<Float64Type>().value(row)).collect()))
    }
}
