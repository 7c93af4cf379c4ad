//! Finds what a rule set's predicates compute from a text column, if that is the same in every version.
//!
//! A predicate such as `test || bound` is not known before the run, but its constant fragments are. Each fragment is
//! parsed with a placeholder column at the ends where more text will be attached. Whatever it then computes from the text
//! column alone is a fixed part.

use std::{collections::HashMap, sync::Arc};

use arrow::datatypes::DataType;
use baton_plan::{Expr, ExprKind, Fragment, PredicateParser, ScopeColumn, columns_of};

use super::vocabulary::Vocabulary;
use crate::analysis::is_free_text;

const PLACEHOLDER: &str = "unknown_part";
/// The parts that replace prose may take so many bits a row.
const MOST_BITS_FOR_PROSE: usize = 128;
/// Other texts mostly have few values, and are kept as codes of one byte.
const MOST_BITS_FOR_CODES: usize = 4;
/// Bounds the time that this adds to planning.
const MOST_PARSED: usize = 256;

pub(super) struct FixedParts {
    parser: Arc<dyn PredicateParser>,
    parsed: HashMap<(String, Arc<[ScopeColumn]>), Option<Expr>>,
}

impl FixedParts {
    pub fn new(parser: Arc<dyn PredicateParser>) -> Self {
        Self { parser, parsed: HashMap::new() }
    }

    /// Expressions that together can take the place of the column at `position`, if there are such and they are smaller.
    /// None of them can fail.
    pub fn of(&mut self, vocabulary: &Vocabulary, scope: &Arc<[ScopeColumn]>, position: usize) -> Option<Vec<Expr>> {
        let column = &scope[position];
        if column.data_type != DataType::Utf8 || vocabulary.may_name_unseen(column) {
            return None;
        }
        let is_prose = is_free_text(&column.name.to_lowercase(), &column.data_type);
        let most_bits = if is_prose { MOST_BITS_FOR_PROSE } else { MOST_BITS_FOR_CODES };
        let mut parts = Vec::new();
        for fragment in vocabulary.naming(column) {
            let predicate = self.parse(fragment, scope).filter(|it| columns_of([it]).contains(&position))?;
            collect(&predicate, position, &mut parts)?;
            (parts.iter().map(bits).sum::<usize>() <= most_bits).then_some(())?;
        }
        Some(parts)
    }

    fn parse(&mut self, fragment: &Fragment, scope: &Arc<[ScopeColumn]>) -> Option<Expr> {
        let key = (completed(fragment)?, scope.clone());
        if self.parsed.len() >= MOST_PARSED {
            return self.parsed.get(&key)?.clone();
        }
        let parse = |(text, scope): &(String, Arc<[ScopeColumn]>)| {
            let placeholder = ScopeColumn::new(None, PLACEHOLDER.into(), DataType::Int64);
            let scope: Arc<[_]> = scope.iter().cloned().chain([placeholder]).collect();
            self.parser.is_simple(text, &scope).then(|| self.parser.parse(text, &scope).ok())?
        };
        self.parsed.entry(key).or_insert_with_key(parse).clone()
    }
}

/// A whole predicate that has the fragment in it.
fn completed(Fragment { text, place }: &Fragment) -> Option<String> {
    let filler = |is_open: bool, neighbour: Option<&str>| match neighbour.map(str::to_lowercase).as_deref() {
        _ if !is_open => String::new(),
        Some("and" | "or" | "not") => format!("{PLACEHOLDER} IS NULL"),
        _ => PLACEHOLDER.into(),
    };
    let before = filler(place.follows_text, text.split_whitespace().next());
    let after = filler(place.precedes_text, text.split_whitespace().next_back());
    (!place.is_edited).then(|| format!("{before} {text} {after}"))
}

/// Adds the smallest parts of `expr` that turn the column into something other than text. Gives `None` if it uses the
/// column in any other way.
fn collect(expr: &Expr, column: usize, parts: &mut Vec<Expr>) -> Option<()> {
    let reads_column = |expr: &Expr| expr.any(&|part| part.as_column() == Some(column));
    let children = expr.children();
    if !children.iter().any(|child| child.data_type == DataType::Utf8 && reads_column(child)) {
        return children.into_iter().try_for_each(|child| collect(child, column, parts));
    }
    // Where the column holds an error, so must the part, and `CASE` might not look at it.
    let is_strict = !expr.any(&|part| matches!(part.kind, ExprKind::Case(..)));
    let is_small = expr.data_type == DataType::Boolean || expr.data_type.is_integer();
    let is_fixed = is_strict && is_small && !expr.can_fail() && columns_of([expr]).len() == 1;
    if is_fixed && !parts.contains(expr) {
        parts.push(expr.clone());
    }
    is_fixed.then_some(())
}

/// An integer, such as a length or a position, is stored as narrowly as its values allow.
fn bits(part: &Expr) -> usize {
    if part.data_type == DataType::Boolean { 1 } else { 16 }
}
