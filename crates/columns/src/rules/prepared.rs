//! Prepared predicates: those whose texts differ only in their numbers are parsed once, as a prepared statement is.
//!
//! The text is parsed with a column in place of each number that has varied. That is used only if, with the numbers put
//! back, it is the very expression that the text itself gives; and only where a constant's value has no say in a type.

use std::{fmt::Write, ops::Range, sync::Arc};

use arrow::datatypes::DataType;
use baton_expr::{EvalError, Expr, ExprKind, PredicateParser, ScopeColumn};
use datafusion_common::ScalarValue::{self, Float64, Int64};
use datafusion_expr::Operator;
use hashbrown::HashMap;
use parking_lot::Mutex;

/// All families are forgotten once their texts take more.
const MOST_BYTES: usize = 128 << 10;
/// A longer number counts as a part of the text.
const MOST_NUMBER_BYTES: usize = 24;
/// So do all numbers of a longer text. No dry run has tried it with a column for each.
const MOST_PREPARED_BYTES: usize = 1024;

/// Parses the predicates of one scope.
#[derive(Debug)]
pub struct PreparedPredicates {
    parser: Arc<dyn PredicateParser>,
    scope: Arc<[ScopeColumn]>,
    families: Mutex<Families>,
}

#[derive(Debug, Default)]
struct Families {
    by_key: HashMap<Vec<u8>, Arc<Family>>,
    text_bytes: usize,
}

/// The predicates whose texts differ only in their numbers.
#[derive(Debug)]
struct Family {
    /// Each number as it is written, unless it has varied.
    fixed: Vec<Option<String>>,
    is_simple: bool,
    /// It reads the other numbers from the columns after those of the scope.
    prepared: Option<Expr>,
}

/// A predicate's text, taken apart.
struct Written<'a> {
    text: &'a str,
    /// The text with a byte for each number's type, which no text can have.
    key: Vec<u8>,
    numbers: Vec<(Range<usize>, ScalarValue)>,
}

impl PreparedPredicates {
    /// For predicates that may name the columns of `scope`.
    pub fn new(parser: Arc<dyn PredicateParser>, scope: Arc<[ScopeColumn]>) -> Self {
        Self { parser, scope, families: Mutex::default() }
    }

    /// Whether [`Self::parse`] needs no [`PredicateParser::vet`] for this text.
    pub fn is_safe(&self, text: &str) -> bool {
        let written = Written::of(text);
        let family = self.family(&written);
        family.is_simple || family.prepared_for(&written).is_some()
    }

    /// As [`PredicateParser::parse`].
    pub fn parse(&self, text: &str) -> Result<Expr, EvalError> {
        let written = Written::of(text);
        let family = self.family(&written);
        if let Some(prepared) = family.prepared_for(&written) {
            return Ok(self.bind(prepared, &written));
        }
        let parsed = self.parser.parse(text, &self.scope)?;
        let stays = |(fixed, digits): (&Option<String>, &str)| fixed.clone().filter(|fixed| fixed == digits);
        let fixed = Vec::from_iter(family.fixed.iter().zip(written.digits()).map(stays));
        let has_proved_unfit = family.prepared.is_none() && family.fixed.contains(&None);
        if fixed != family.fixed && !has_proved_unfit {
            let prepared = self.prepare(&written, &fixed).filter(|it| self.bind(it, &written) == parsed);
            self.keep(&written, Family { fixed, is_simple: family.is_simple, prepared });
        }
        Ok(parsed)
    }

    fn family(&self, written: &Written) -> Arc<Family> {
        let known = self.families.lock().by_key.get(&written.key).cloned();
        known.unwrap_or_else(|| {
            let fixed = written.digits().map(|digits| Some(digits.into())).collect();
            let is_simple = self.parser.is_simple(written.text, &self.scope);
            self.keep(written, Family { fixed, is_simple, prepared: None })
        })
    }

    fn keep(&self, written: &Written, family: Family) -> Arc<Family> {
        let (families, family) = (&mut *self.families.lock(), Arc::new(family));
        if families.text_bytes > MOST_BYTES {
            *families = Families::default();
        }
        families.text_bytes += written.text.len();
        families.by_key.insert(written.key.clone(), family.clone());
        family
    }

    fn prepare(&self, written: &Written, fixed: &[Option<String>]) -> Option<Expr> {
        let (mut text, mut end, mut scope) = (String::new(), 0, self.scope.to_vec());
        for ((place, value), fixed) in written.numbers.iter().zip(fixed) {
            let name = format!("varying_number_{}", scope.len());
            if fixed.is_none() {
                _ = write!(text, "{}{name}", &written.text[end..place.start]);
                end = place.end;
            }
            scope.push(ScopeColumn::new(None, name, value.data_type()));
        }
        let prepared = self.parser.parse(&(text + &written.text[end..]), &scope.into()).ok()?;
        let has_number = |part: &Expr| part.any(&|it| it.as_column().is_some_and(|column| column >= self.scope.len()));
        // Arithmetic on fractions and integers is exact, which takes decimals for some values and not for others.
        let is_exact = |part: &Expr| {
            matches!(part.kind, ExprKind::Binary(..)) && part.data_type.is_floating() && !self.has_float(part)
        };
        let is_unfit =
            |part: &Expr| goes_by_values(&part.data_type) || ((!is_plain(part) || is_exact(part)) && has_number(part));
        (!prepared.any(&is_unfit)).then_some(prepared)
    }

    /// Whether it is a float for another reason than its constants.
    fn has_float(&self, part: &Expr) -> bool {
        part.data_type.is_floating()
            && match part.kind {
                ExprKind::Column(at) => at < self.scope.len(),
                ExprKind::Binary(Operator::Divide, ..) => true,
                _ => part.children().into_iter().any(|child| self.has_float(child)),
            }
    }

    /// Folds what the parser would, had it seen the numbers.
    fn bind(&self, prepared: &Expr, written: &Written) -> Expr {
        let mut bound = prepared.clone();
        bound.visit_mut(&mut |part| {
            let constant = match &part.kind {
                &ExprKind::Column(at) if at >= self.scope.len() => written.numbers[at - self.scope.len()].1.clone(),
                ExprKind::Negate(value) => match value.kind {
                    ExprKind::Literal(Int64(Some(int))) if int != i64::MIN => (-int).into(),
                    ExprKind::Literal(Float64(Some(float))) => (-float).into(),
                    _ => return,
                },
                ExprKind::Cast(value) if part.data_type == DataType::Float64 => match value.kind {
                    ExprKind::Literal(Int64(Some(int))) => (int as f64).into(),
                    _ => return,
                },
                _ => return,
            };
            *part = Expr::literal(constant);
        });
        bound
    }
}

/// Whether a constant that meets this type gets its own type by its value.
fn goes_by_values(data_type: &DataType) -> bool {
    data_type.is_numeric() && !data_type.is_signed_integer() && *data_type != DataType::Float64
}

/// Whether it does the same with a constant as with a column.
fn is_plain(part: &Expr) -> bool {
    use ExprKind::{Binary, Case, Cast, Column, Negate, Not};
    matches!(part.data_type, DataType::Boolean | DataType::Int64 | DataType::Float64)
        && matches!(part.kind, Column(_) | Binary(..) | Not(_) | Negate(_) | Cast(_) | Case(..))
}

impl Family {
    fn prepared_for(&self, written: &Written) -> Option<&Expr> {
        let mut numbers = self.fixed.iter().zip(written.digits());
        self.prepared.as_ref().filter(|_| numbers.all(|(fixed, digits)| fixed.as_ref().is_none_or(|it| it == digits)))
    }
}

impl<'a> Written<'a> {
    /// Digits between quotes count as a number too. If they vary, the predicate proves unfit to be prepared.
    fn of(text: &'a str) -> Self {
        let is_in_word = |byte: &u8| byte.is_ascii_alphanumeric() || !byte.is_ascii() || b"_.$".contains(byte);
        let (mut key, mut numbers, mut end) = (Vec::with_capacity(text.len()), Vec::new(), 0);
        for word in text.as_bytes().chunk_by(|one, next| is_in_word(one) == is_in_word(next)) {
            let place = end..end + word.len();
            end = place.end;
            match number(&text[place.clone()]).filter(|_| text.len() <= MOST_PREPARED_BYTES) {
                Some(value) => {
                    key.push(if matches!(value, Int64(_)) { 0xff } else { 0xfe });
                    numbers.push((place, value));
                }
                None => key.extend(word),
            }
        }
        Self { text, key, numbers }
    }

    fn digits(&self) -> impl Iterator<Item = &str> {
        self.numbers.iter().map(|(place, _)| &self.text[place.clone()])
    }
}

fn number(word: &str) -> Option<ScalarValue> {
    let is_digits = |part: &str| !part.is_empty() && part.bytes().all(|byte| byte.is_ascii_digit());
    match word.split_once('.') {
        _ if word.len() > MOST_NUMBER_BYTES => None,
        Some((whole, fraction)) if is_digits(whole) && is_digits(fraction) => {
            // One with more digits than its float has is compared with them all.
            word.parse::<f64>().ok().filter(|it| word.len() <= 16 || it.to_string() == word).map(Into::into)
        }
        None if is_digits(word) => Some(word.parse::<i64>().ok()?.into()),
        _ => None,
    }
}
