//! Reads the predicates of rule sets while a run goes on.

use std::{collections::BTreeSet, ops::ControlFlow, sync::Arc};

use arrow::datatypes::{DataType, Field, Schema};
use baton_plan::{EvalError, Expr, PredicateParser, ScopeColumn};
use baton_protocol::params::{Param, Params};
use datafusion_common::DFSchema;
use datafusion_sql::sqlparser::{
    ast::{self, Ident, VisitMut, VisitorMut},
    dialect::GenericDialect,
    keywords::Keyword,
    tokenizer::{Token, Tokenizer},
};

use crate::{
    algebra::{Column, expr::cast},
    lower,
    query::{
        Binder, Declarations, EXPANDED_BYTES, FunctionText, Slash, folded, meant, meant_or_folded, parse_condition,
        path_of, quoted, separate_path, with_fields, with_stack_for,
    },
    sql_error::SqlError,
    types::{storable, type_name},
};

/// See `is_simple`.
const MAX_SIMPLE_BYTES: usize = 512;
const MAX_SIMPLE_AMBIGUITIES: usize = 4;

/// Reads a predicate exactly as the same words would be read after `WHERE`.
#[derive(Clone, Debug, Default)]
pub struct Predicates(pub(crate) Declarations);

impl Predicates {
    /// With a run's parameters, and the functions of its workflow.
    pub fn new(params: Params, functions: &[FunctionText]) -> Self {
        let bytes = if functions.is_empty() { 0 } else { EXPANDED_BYTES };
        Self(with_stack_for(bytes, || Declarations::new(params, functions).0))
    }

    /// What [`Self::new`] was given.
    pub fn parts(&self) -> (Params, Vec<FunctionText>) {
        (self.0.params.clone(), self.0.functions().cloned().collect())
    }

    /// The words, in small letters, by which a rule can read this parameter: its name, and those of the functions that read it.
    pub fn words_for(&self, param: &str) -> Vec<String> {
        let (mut words, mut rest) = (vec![format!("${}", param.to_lowercase())], Vec::from_iter(self.0.functions()));
        while let Some(at) = rest.iter().position(|it| words.iter().any(|word| it.sql.to_lowercase().contains(word))) {
            words.push(rest.swap_remove(at).name.to_lowercase());
        }
        words
    }

    /// The condition, and each `/` and `//` in it.
    pub(crate) fn read(&self, text: &str, scope: &[ScopeColumn]) -> Result<(Expr, Vec<Slash>), SqlError> {
        with_stack_for(self.bytes_of(text), || predicate(text, scope, &self.0))
    }

    /// How long a predicate counts as, for the stack that it needs.
    pub(crate) fn bytes_of(&self, text: &str) -> usize {
        if self.0.functions().next().is_some() { EXPANDED_BYTES } else { text.len() }
    }
}

impl PredicateParser for Predicates {
    /// Whether `text` is sure to be compiled in little time and memory: it is short, and only computes with columns and
    /// constants, by operators and a few functions. This lists what is known to be harmless, so whatever it overlooks is
    /// merely not simple.
    fn is_simple(&self, text: &str, scope: &[ScopeColumn]) -> bool {
        use Keyword::{AND, BETWEEN, FALSE, ILIKE, IN, IS, LIKE, NOT, NULL, NoKeyword, OR, TRUE};
        if text.len() > MAX_SIMPLE_BYTES {
            return false;
        }
        let Ok(tokens) = Tokenizer::new(&GenericDialect, text).tokenize() else { return false };
        let is_short = |param: &Param| param.to_string().len() <= MAX_SIMPLE_BYTES;
        // At each of these tokens the parser may try two readings of the rest, or an operand may be copied.
        let (mut ambiguities, mut follows_name) = (0, false);
        let mut tokens = tokens.iter().filter(|token| !matches!(token, Token::Whitespace(_))).peekable();
        while let Some(token) = tokens.next() {
            let mut is_name = false;
            match token {
                Token::Word(word) if is_simple_function(&word.value) && tokens.peek() == Some(&&Token::LParen) => {}
                Token::Word(word) => match word.keyword {
                    AND | OR | IS | IN | LIKE | ILIKE | NULL | TRUE | FALSE => {}
                    NOT | BETWEEN => ambiguities += 1,
                    NoKeyword => is_name = true,
                    _ if scope.iter().any(|column| column.name.eq_ignore_ascii_case(&word.value)) => {
                        (is_name, ambiguities) = (true, ambiguities + 1);
                    }
                    _ => return false,
                },
                Token::Placeholder(name) if self.0.params.get(&name[1..]).is_some_and(is_short) => {}
                Token::LParen if !follows_name => ambiguities += 1,
                Token::Number(..) | Token::SingleQuotedString(_) | Token::RParen | Token::Comma | Token::Period => {}
                Token::Eq | Token::Neq | Token::Lt | Token::LtEq | Token::Gt | Token::GtEq => {}
                Token::Plus | Token::Minus | Token::Mul | Token::Div | Token::DuckIntDiv | Token::Mod => {}
                _ => return false,
            }
            follows_name = is_name;
        }
        ambiguities <= MAX_SIMPLE_AMBIGUITIES
    }

    fn parse(&self, text: &str, scope: &Arc<[ScopeColumn]>) -> Result<Expr, EvalError> {
        let refuse_slash = |(condition, slashes): (Expr, Vec<Slash>)| {
            let Some(slash) = slashes.iter().find(|it| it.is_refused) else { return Ok(condition) };
            let function = self.0.functions().find(|it| Some(&it.name) == slash.function.as_ref());
            Err(slash.error(function.map_or(text, |it| &it.sql)))
        };
        self.read(text, scope).and_then(refuse_slash).map_err(|sql_error| {
            let shown: String = text.chars().take(200).collect();
            EvalError::Invalid(format!("bad predicate `{shown}`: {} ({})", sql_error.cause, sql_error.hint))
        })
    }
}

/// Of constants, these give a result that is hardly larger than their arguments, in one pass.
fn is_simple_function(name: &str) -> bool {
    let names =
        "lower upper length char_length character_length strpos contains starts_with ends_with left right substr";
    names.split(' ').any(|known| known.eq_ignore_ascii_case(name))
}

fn predicate(text: &str, scope: &[ScopeColumn], declared: &Declarations) -> Result<(Expr, Vec<Slash>), SqlError> {
    let (mut syntax, survey) = parse_condition(text, declared).map_err(|mut sql_errors| sql_errors.swap_remove(0))?;
    if survey.has_query || !survey.rule_sets.is_empty() || !survey.variables.is_empty() || !survey.models.is_empty() {
        let cause = "a predicate cannot hold a subquery, a rule set, a model, `$iteration` or `$last`";
        return Err(SqlError::new(cause, "compute that in a step, and name its column"));
    }
    // DataFusion sees only the columns that are named, so a wide `FROM` costs nothing.
    let mut names = Names { scope, named: BTreeSet::new() };
    syntax.visit(&mut names).break_value().map_or(Ok(()), Err)?;
    if let Some(refused) = names.named.iter().map(|&id| &scope[id]).find(|column| column.is_refused) {
        let cause =
            format!("`{}` cannot be read until its input says how, under `columns` or `optional`", refused.name);
        return Err(SqlError::new(cause, "select it in a sink, and `baton check` gives the lines to paste"));
    }
    let column = |&id: &usize| Column {
        id,
        name: name_of(&scope[id]).into(),
        data_type: storable(&scope[id].data_type),
        is_of_domain: false,
    };
    let columns: Vec<_> = names.named.iter().map(column).collect();
    let field = |column: &Column| Field::new(&*column.name, scope[column.id].data_type.clone(), true);
    let fields: Vec<_> = columns.iter().map(field).collect();
    let schema = Arc::new(DFSchema::try_from(Schema::new(fields))?);
    let (condition, slashes) = Binder::default().expression(syntax, &schema)?;
    let condition = lower::expression(&condition, schema, columns)?;
    condition.check_size()?;
    for (column, used) in condition.text_uses(None) {
        let ScopeColumn { name, first_refused, data_type, .. } = &scope[column];
        if let Some(first) = first_refused.filter(|first| used >= *first) {
            if data_type.is_primitive() {
                let cause =
                    format!("`{name}` cannot be {}, as it was a category with an order of its own", used.done());
                return Err(SqlError::new(cause, "rank it with CASE"));
            }
            let cause = format!("`{name}` cannot be {}, as its source would not do that by its text", used.done());
            return Err(SqlError::new(cause, first.advice(name)));
        }
    }
    match &condition.data_type {
        DataType::Boolean | DataType::Null => Ok((cast(condition, &DataType::Boolean), slashes)),
        other => {
            Err(SqlError::new(format!("it is a {}, not a condition", type_name(other)), "compare it with something"))
        }
    }
}

fn name_of(column: &ScopeColumn) -> String {
    column.table.as_ref().map_or_else(|| column.name.clone(), |table| format!("{table}.{}", column.name))
}

/// Binds the names in a predicate.
struct Names<'a> {
    scope: &'a [ScopeColumn],
    /// The positions of the columns that have been named.
    named: BTreeSet<usize>,
}

impl VisitorMut for Names<'_> {
    type Break = SqlError;

    fn pre_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<SqlError> {
        separate_path(expr);
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<SqlError> {
        let Some(path) = path_of(expr) else { return ControlFlow::Continue(()) };
        let (position, fields) = resolve(path, self.scope).map_or_else(ControlFlow::Break, ControlFlow::Continue)?;
        self.named.insert(position);
        *expr = with_fields(ast::Expr::Identifier(quoted(&name_of(&self.scope[position]))), fields);
        ControlFlow::Continue(())
    }
}

/// The position of the column with which a dotted name begins, and the fields that follow it.
fn resolve<'a>(path: &'a [Ident], scope: &[ScopeColumn]) -> Result<(usize, &'a [Ident]), SqlError> {
    let parts: Vec<_> = path.iter().map(folded).collect();
    let find = |table: Option<&str>, name: &Ident| {
        let is_in = |column: &ScopeColumn| column.table.as_deref() == table;
        let wanted = meant(name, scope.iter().filter(|it| is_in(it)).map(|it| &*it.name))?;
        Ok::<_, SqlError>(scope.iter().position(|column| Some(&*column.name) == wanted && is_in(column)))
    };
    if let [_, name, ..] = path
        && let Some(table) = meant_or_folded(&parts[0], scope.iter().filter_map(|it| it.table.as_deref()))
        && let Some(position) = find(Some(table), name)?
    {
        return Ok((position, &path[2..]));
    }
    // A `USING` column is in the scope once for each side, and once without a table.
    if let Some(position) = find(None, &path[0])? {
        return Ok((position, &path[1..]));
    }
    let wanted = meant(&path[0], scope.iter().map(|column| &*column.name))?;
    let mut candidates = (0..scope.len()).filter(|&at| Some(&*scope[at].name) == wanted);
    match (candidates.next(), candidates.next()) {
        (Some(position), None) => Ok((position, &path[1..])),
        (Some(_), Some(_)) => Err(SqlError::ambiguous_column(&parts[0])),
        (None, _) => {
            let known = scope.iter().map(|column| column.name.as_str());
            Err(SqlError::unknown_column(&parts.join("."), &parts[parts.len() - 1], known))
        }
    }
}
