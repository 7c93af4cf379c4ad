//! Scalar expressions, fully typed: every coercion is an explicit [`ExprKind::Cast`].
//!
//! Text is always `Utf8`, and a list is always `List` with a nullable field named `item`. Views, large types and
//! dictionaries are ways to store a column, and never appear in a plan.
//!
//! Whether an expression fails depends on the row alone, never on the batch that it is in: the right side of `AND`
//! or `OR`, and a branch of `CASE`, can fail only for a row whose result is still open when it is reached. Inside
//! [`ExprKind::Try`] and [`ExprKind::ErrorOf`] the right side can also make up for an error on the left.

use std::{fmt::Debug, sync::Arc};

use arrow::datatypes::DataType;
use datafusion_common::ScalarValue;
use datafusion_expr::{Operator, ScalarUDF};

use crate::{EvalError, RangeBuckets};

/// The greatest value of `$iteration`. At 10,000 iterations a second, it takes over 30 years to reach.
pub const MAX_ITERATIONS: u64 = 10_000_000_000_000;

/// An expression over the columns of one row.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Expr {
    /// What is computed.
    pub kind: ExprKind,
    /// The type of the result.
    pub data_type: DataType,
}

/// The forms of an [`Expr`]. `BETWEEN`, `IS TRUE`, `coalesce` and the like are written with these.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum ExprKind {
    /// The input's column at this position.
    Column(usize),
    /// A constant.
    Literal(ScalarValue),
    /// `$iteration`, an `Int64`.
    Iteration,
    /// `$last`.
    Last,
    /// Arithmetic, comparison, logic, `||`, `LIKE` and regular expressions.
    Binary(Operator, Box<Expr>, Box<Expr>),
    /// `NOT x`.
    Not(Box<Expr>),
    /// `-x`.
    Negate(Box<Expr>),
    /// `x IS NULL`.
    IsNull(Box<Expr>),
    /// `CAST`, to [`Expr::data_type`].
    Cast(Box<Expr>),
    /// `TRY_CAST`: NULL where `CAST` would fail.
    TryCast(Box<Expr>),
    /// `CASE WHEN a THEN b ... ELSE c END`.
    Case(Vec<(Expr, Expr)>, Box<Expr>),
    /// `x IN (constants)`.
    InList(Box<Expr>, Vec<ScalarValue>),
    /// One of DataFusion's immutable scalar functions.
    Function(Arc<ScalarUDF>, Vec<Expr>),
    /// `rule_score` or `rules_hit`.
    Rules(RuleCall),
    /// The value, or NULL where it is an error. This and the next three occur only in a plan that tracks errors.
    Try(Box<Expr>),
    /// The message where the value is an error, and else NULL. A new error is blamed on the query with this name.
    ErrorOf(Box<Expr>, Arc<str>),
    /// The first expression, which is a message or NULL. One that quotes no row yet gets the others, with these names.
    InRow(Vec<Expr>, Arc<[String]>),
    /// The first expression, but an error with the second as its message wherever that is not NULL.
    Raise(Box<Expr>, Box<Expr>),
    /// The range bucket of a `Float64`, as an `Int32`. Only the optimizer writes this and the next.
    RangeBucket(Box<Expr>, RangeBuckets),
    /// The condition itself, with a hint for the estimates of row counts.
    Likely(Box<Expr>, Selectivity),
}

/// The fraction of the rows for which a condition is expected to be true, as the bits of an `f64`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Selectivity(u64);

/// A rule set applied to the current row.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RuleCall {
    /// Which function was called.
    pub function: RuleFunction,
    /// The position of the rule set in `Graph::state`.
    pub state: usize,
    /// Whether the rules are those of `Relation::NewestState`, and not those of the version at hand.
    pub is_newest: bool,
    /// The columns that a predicate may name: those of the query's `FROM`. After them come those that stand for
    /// [fixed parts](ScopeColumn::stands_for).
    pub scope: Arc<[ScopeColumn]>,
    /// The value of each column of `scope`, or `None` where the plan expects that no predicate names it.
    pub arguments: Vec<Option<Expr>>,
}

/// What a [`RuleCall`] gives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum RuleFunction {
    /// The weights of the true rules, added in the order of their ids: `Int64` for integer weights, else `Float64`.
    Score,
    /// The ids of the true rules, ascending, as a list of `Int64`.
    Hit,
}

/// A column that a rule's predicate may name.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ScopeColumn {
    /// The name or alias of its table, if it has one.
    pub table: Option<String>,
    /// Its name.
    pub name: String,
    /// Its type.
    pub data_type: DataType,
    /// Set if the plan has computed this expression of the other columns ahead. Such a column has no name. A predicate
    /// reads it wherever it has that very expression.
    pub stands_for: Option<Expr>,
    /// Whether it comes from an input's column that cannot be read. No predicate may name it.
    pub is_refused: bool,
    /// The first use of its texts that no predicate may make, as its [source](baton_types::UnlikeText) would answer otherwise.
    pub first_refused: Option<baton_types::TextUse>,
}

/// Reads a rule's predicate. Predicates are data, so this happens while the run goes on.
pub trait PredicateParser: Debug + Send + Sync {
    /// The boolean expression that `text` means. Its columns are positions in `scope`.
    fn parse(&self, text: &str, scope: &Arc<[ScopeColumn]>) -> Result<Expr, EvalError>;

    /// Whether `text` is known to be safe to parse without [`PredicateParser::vet`].
    fn is_simple(&self, _text: &str, _scope: &[ScopeColumn]) -> bool {
        false
    }

    /// Makes sure that it is safe to parse all of `texts`, which so many `versions` may have added to a rule set. An error
    /// comes with the position of the text to blame.
    fn vet(&self, _texts: &[&str], _scope: &[ScopeColumn], _versions: u64) -> Result<(), (usize, EvalError)> {
        Ok(())
    }
}

impl ScopeColumn {
    /// A column of a query's `FROM`.
    pub fn new(table: Option<String>, name: String, data_type: DataType) -> Self {
        Self { table, name, data_type, stands_for: None, is_refused: false, first_refused: None }
    }

    /// The value of a fixed part of some predicates.
    pub fn standing_for(part: Expr) -> Self {
        let unnamed = Self::new(None, String::new(), part.data_type.clone());
        Self { stands_for: Some(part), ..unnamed }
    }
}

impl RuleCall {
    /// The parts of predicates that it gets as its last arguments.
    pub fn fixed_parts(&self) -> impl Iterator<Item = &Expr> {
        self.scope.iter().filter_map(|column| column.stands_for.as_ref())
    }
}

impl Expr {
    /// The input's column at `position`.
    pub fn column(position: usize, data_type: DataType) -> Self {
        Self { kind: ExprKind::Column(position), data_type }
    }

    /// A constant.
    pub fn literal(value: ScalarValue) -> Self {
        Self { data_type: value.data_type(), kind: ExprKind::Literal(value) }
    }

    /// The same condition, which is known to be true of about this share of the rows.
    pub fn with_share(self, share: f64) -> Self {
        Self { kind: ExprKind::Likely(self.into(), Selectivity(share.to_bits())), data_type: DataType::Boolean }
    }

    /// The share of the rows of which it is true, if that is known.
    pub fn known_share(&self) -> Option<f64> {
        if let ExprKind::Likely(_, Selectivity(bits)) = self.kind { Some(f64::from_bits(bits)) } else { None }
    }

    /// The expressions directly below this one.
    pub fn children(&self) -> Vec<&Expr> {
        let mut children = Vec::new();
        self.any_child(|child| {
            children.push(child);
            false
        });
        children
    }

    /// Tests those from left to right, until `test` holds of one.
    #[inline]
    pub(crate) fn any_child<'a>(&'a self, mut test: impl FnMut(&'a Expr) -> bool) -> bool {
        use ExprKind::*;
        match &self.kind {
            Column(_) | Literal(_) | Iteration | Last => false,
            Binary(_, left, right) | Raise(left, right) => test(left) || test(right),
            Try(x) | ErrorOf(x, _) | RangeBucket(x, _) | Likely(x, _) => test(x),
            Not(x) | Negate(x) | IsNull(x) | Cast(x) | TryCast(x) | InList(x, _) => test(x),
            Case(arms, otherwise) => arms.iter().any(|(when, then)| test(when) || test(then)) || test(otherwise),
            Function(_, arguments) | InRow(arguments, _) => arguments.iter().any(test),
            Rules(call) => call.arguments.iter().flatten().any(test),
        }
    }

    /// The expressions directly below this one, to rewrite.
    pub fn children_mut(&mut self) -> Vec<&mut Expr> {
        use ExprKind::*;
        match &mut self.kind {
            Column(_) | Literal(_) | Iteration | Last => vec![],
            Binary(_, left, right) | Raise(left, right) => vec![left, right],
            Try(x) | ErrorOf(x, _) | RangeBucket(x, _) | Likely(x, _) => vec![x],
            Not(x) | Negate(x) | IsNull(x) | Cast(x) | TryCast(x) | InList(x, _) => vec![x],
            Case(arms, otherwise) => {
                arms.iter_mut().flat_map(|(when, then)| [when, then]).chain([&mut **otherwise]).collect()
            }
            Function(_, arguments) | InRow(arguments, _) => arguments.iter_mut().collect(),
            Rules(call) => call.arguments.iter_mut().flatten().collect(),
        }
    }
}

/// Whether two values of this type can be equal and yet differ in some bit.
pub fn has_floats(data_type: &DataType) -> bool {
    match data_type {
        DataType::List(item)
        | DataType::LargeList(item)
        | DataType::FixedSizeList(item, _)
        | DataType::Map(item, _) => has_floats(item.data_type()),
        DataType::Struct(fields) => fields.iter().any(|field| has_floats(field.data_type())),
        other => other.is_floating(),
    }
}
